//! Fills the cache of the [`HomeScreen`] from the index, with two fetches that do not depend on the ratings.

use std::sync::Arc;

use bytes::Bytes;
use duet_model::{Library, OwnTracks, Page, PublicIndex, RatingSessions, TrackCache};
use duet_protocol::{IndexRecord, MutableParameters, Payload, RemovedRows, Version};
use tokio::time::Instant;

use super::home_screen::StoredCache;
use super::store::run_blocking;
use super::validation::validate_ratings;
use super::{CacheInfo, HomeScreen, Phone, create_secret_rng, wait_for_deadline};
use crate::connection::read_unix_time;
use crate::{Error, ErrorCode, Rating};

/// A refresh starts again if its index is replaced before the pages arrive.
const MAX_ATTEMPT_COUNT: usize = 3;
/// The choice of pages takes constant work. It is also padded to a random `upload_delay` divided by this.
const SELECTION_DELAY_DIVISOR: u32 = 4;

/// What the requests of a refresh have returned.
struct Candidates {
    record: IndexRecord,
    public: Arc<PublicIndex>,
    public_part: Bytes,
    changed_parameters: Option<MutableParameters>,
    own: OwnTracks,
    pages: Vec<Page>,
    /// The rows that were removed after the index, in ascending order.
    removed_rows: Vec<u32>,
}

impl Phone {
    /// Returns what ranks from this phone's cache, also while the phone runs another call.
    pub fn get_home_screen(&self) -> &HomeScreen {
        &self.home_screen
    }

    /// Returns the path of the newest index's public part, such as `/v2/index/HASH`. Its bytes never change, so an app may
    /// download them from a CDN and pass them to [`Self::refresh_cache`]. It is `None` if the phone has those bytes already.
    pub async fn get_public_index_path(&self) -> Result<Option<String>, Error> {
        let record = self.get_index_record().await?;
        let is_stored = self
            .home_screen
            .get_cache()
            .is_ok_and(|cache| duet_protocol::hash_bytes(&cache.public_part) == record.public_hash);
        Ok((!is_stored).then(|| record.get_public_path()))
    }

    /// Replaces the cache with the tracks of the whole catalog that are nearest to `ratings`. After an error the cache is as it was.
    ///
    /// It fetches the rated rows as a session does, and then 300 pages of the index. It also downloads the index's public part,
    /// unless the phone has that already or `public_part` holds it. Any other bytes in `public_part` are ignored.
    pub async fn refresh_cache(&mut self, ratings: &[Rating], public_part: Option<Bytes>) -> Result<CacheInfo, Error> {
        validate_ratings(self.connection.get_deployment(), ratings)?;
        self.get_token()?;
        self.connection.reset_sent_bytes();
        let participation = self.store.read(|state| Ok(state.participation)).await?;
        let sessions = RatingSessions::new(&participation, ratings);
        let library = Arc::new(sessions.select_library(ratings));
        let mut attempt_count = 1;
        let Candidates { record, public, public_part, changed_parameters, own, pages, removed_rows } = loop {
            match self.fetch_candidates(&library, public_part.clone()).await {
                Err(Error::ReplacedIndex(_)) if attempt_count < MAX_ATTEMPT_COUNT => attempt_count += 1,
                result => break result?,
            }
        };
        let (deployment_id, refresh_unix_seconds) =
            (self.connection.get_deployment().get_id(), read_unix_time().as_secs());
        let ratings = ratings.to_vec();
        let create_cache = move || {
            Ok(StoredCache {
                deployment_id,
                index_version: record.version,
                refresh_unix_seconds,
                changed_parameters,
                tracks: TrackCache::new(&public, own, &pages, &ratings, sessions).exclude_rows(&removed_rows),
                public_part: Payload(public_part),
            })
        };
        let (cache, home_screen) = (run_blocking(create_cache).await?, self.home_screen.clone());
        let store_cache = self.store.run_operation(move |storage, _| {
            // A concurrent refresh may have stored a later index.
            if home_screen.get_cache_info().is_none_or(|info| info.index_version <= cache.index_version) {
                cache.encode().and_then(|bytes| storage.store_cache(bytes.into())).map_err(Error::Storage)?;
                home_screen.set_cache(cache);
            }
            Ok(home_screen.get_cache()?.get_info())
        });
        store_cache.await
    }

    async fn fetch_candidates(
        &mut self,
        library: &Arc<Library>,
        supplied_part: Option<Bytes>,
    ) -> Result<Candidates, Error> {
        let record = self.get_index_record().await?;
        let convert_error = |error: Error| match error.get_code() {
            Some(ErrorCode::NotFound) => Error::ReplacedIndex(record.version),
            _ => error,
        };
        let (public, public_part) = self.load_public_index(&record, supplied_part).await.map_err(convert_error)?;
        let rated_rows = Vec::from_iter(library.get_ratings().iter().map(|rating| rating.row));
        let (fetched, _) = self.fetch_rows_and_tree(&rated_rows).await?;
        if fetched.change_count != record.change_count {
            return Err(Error::ReplacedIndex(record.version));
        }
        let send_at = Instant::now() + rand::random_range(self.options.upload_delay.clone()) / SELECTION_DELAY_DIVISOR;
        let settings =
            self.connection.get_deployment().get_parameters().apply_changes(fetched.changed_parameters).learning;
        let (library, rows, public) = (library.clone(), fetched.rows.clone(), Arc::new(public));
        let selecting_public = public.clone();
        let own = run_blocking(move || Ok(selecting_public.locate_tracks(&settings, &library, &rows))).await?;
        wait_for_deadline(send_at).await;
        let removed_rows = self.get_removed_rows(&record, fetched.version).await.map_err(convert_error)?;
        let pages = self.fetch_pages(&record, &own.page_indices).await.map_err(convert_error)?;
        Ok(Candidates {
            record,
            public,
            public_part,
            changed_parameters: fetched.changed_parameters,
            own,
            pages,
            removed_rows,
        })
    }

    /// Returns a record that is at least as new as any that this phone has seen, and stores its version.
    async fn get_index_record(&self) -> Result<IndexRecord, Error> {
        let min_version = self.store.read(|state| Ok(state.min_index_version)).await?;
        let get_record = |worker| async move { self.connection.get_index_record(&worker, min_version).await };
        let record = self.retry_attempt(None, get_record).await?;
        let version = record.version;
        if version > min_version {
            let change = self.store.update(move |state| {
                state.min_index_version = state.min_index_version.max(version);
                state.min_version = state.min_version.max(version);
                Ok(())
            });
            change.await?;
        }
        Ok(record)
    }

    /// Returns the rows that were removed after the index of `record`, from a worker that knows `min_version`. No later fetch gets
    /// a version that still has them.
    async fn get_removed_rows(&mut self, record: &IndexRecord, min_version: Version) -> Result<Vec<u32>, Error> {
        let connection = &self.connection;
        let get_rows = |worker| async move { connection.get_removed_rows(&worker, record.version, min_version).await };
        let RemovedRows { rows, version } = self.retry_attempt(None, get_rows).await?;
        if !rows.is_empty() {
            self.raise_min_version(version).await?;
        }
        Ok(rows)
    }

    async fn load_public_index(
        &self,
        record: &IndexRecord,
        supplied_part: Option<Bytes>,
    ) -> Result<(PublicIndex, Bytes), Error> {
        let stored_part = self.home_screen.get_cache().ok().map(|cache| cache.public_part.0.clone());
        let open_part = |bytes: Bytes| Some((record.open_public_part(&bytes).ok()?, bytes));
        match stored_part.into_iter().chain(supplied_part).find_map(open_part) {
            Some(part) => Ok(part),
            None => {
                self.retry_attempt(
                    None,
                    |worker| async move { self.connection.get_public_index(&worker, record).await },
                )
                .await
            }
        }
    }

    async fn fetch_pages(&self, record: &IndexRecord, page_indices: &[u32]) -> Result<Vec<Page>, Error> {
        let token = self.get_token()?;
        let seal = || {
            let page_indices = page_indices.to_vec();
            self.seal_fetch_key(Some(record.version), move |catalog| {
                duet_dpf::generate_fetch(catalog, &page_indices, &mut create_secret_rng())
                    .map(|(shares, decoder)| (shares, decoder, ()))
            })
        };
        let send = |worker, fetch: Arc<_>| async move {
            self.connection.send_page_fetch(&worker, token, record, &fetch).await
        };
        Ok(self.repeat_fetch(seal, send).await?.0)
    }
}
