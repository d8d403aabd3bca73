//! Recommendations, and the limit on the bytes that they send in one round.

use std::collections::VecDeque;
use std::iter;
use std::sync::Arc;

use bytes::Bytes;
use duet_model::{Library, Predictor};
use duet_protocol::{Request, RequestKind, Version};

use super::state::{SentCount, State};
use super::validation::{validate_ratings, validate_row_indices};
use super::{CacheInfo, Phone};
use crate::connection::read_unix_time;
use crate::{Error, FetchedRows, Rating};

/// The most candidates in one call of [`Phone::recommend`], whatever `max_sent_bytes` allows: 100 fetches.
pub const MAX_CANDIDATE_COUNT: usize = 100 * duet_dpf::MAX_ROWS;

/// Recommends for a [`Phone`] while that runs another call. The storage stays open until both are dropped.
pub struct Recommender(Phone);

impl Recommender {
    /// See [`Phone::set_token`]. The phone's own token is not changed.
    pub fn set_token(&mut self, token: impl Into<String>) {
        self.0.set_token(token);
    }

    /// See [`Phone::recommend`].
    pub async fn recommend(
        &mut self,
        ratings: &[Rating],
        candidates: &[u32],
        count: usize,
    ) -> Result<Vec<Rating>, Error> {
        self.0.recommend(ratings, candidates, count).await
    }

    /// See [`Phone::get_public_index_path`].
    pub async fn get_public_index_path(&self) -> Result<Option<String>, Error> {
        self.0.get_public_index_path().await
    }

    /// See [`Phone::refresh_cache`].
    pub async fn refresh_cache(&mut self, ratings: &[Rating], public_part: Option<Bytes>) -> Result<CacheInfo, Error> {
        self.0.refresh_cache(ratings, public_part).await
    }
}

impl Phone {
    /// Returns a recommender that shares this phone's state, and starts with its token.
    pub fn create_recommender(&self) -> Recommender {
        let (connection, options) = (self.connection.clone(), self.options.clone());
        let mut phone =
            Self::new(connection, options, self.store.clone(), self.home_screen.clone(), self.device_key.clone(), None);
        phone.token = self.token.clone();
        Recommender(phone)
    }

    /// Returns the best `count` of the `candidates` that are not in `ratings`, best first, with predicted ratings.
    ///
    /// It makes one fetch for the ratings and one for each 300 candidates. Each is like a training session's fetch.
    /// If the operators restore rows or change parameters during the call, it repeats the fetches that preceded that.
    /// On one version, the same set of ratings and the same candidates give the same result.
    ///
    /// The calls of one round share a count of sent bytes. See [`RetryPolicy::max_sent_bytes`](crate::RetryPolicy).
    pub async fn recommend(
        &mut self,
        ratings: &[Rating],
        candidates: &[u32],
        count: usize,
    ) -> Result<Vec<Rating>, Error> {
        self.check_candidate_count(candidates.len())?;
        validate_row_indices(candidates.iter().copied())?;
        let rated_rows = validate_ratings(self.connection.get_deployment(), ratings)?;
        let participation = self.store.read(|state| Ok(state.participation)).await?;
        let library = Library::select_ratings(
            &self.connection.get_deployment().get_parameters().learning,
            &participation,
            ratings,
        );
        let rated_indices = Vec::from_iter(library.get_ratings().iter().map(|rating| rating.row));
        // Candidates are filtered only after the last fetch, so that no fetch depends on the ratings.
        let batches = Vec::from_iter(iter::once(&rated_indices[..]).chain(candidates.chunks(duet_dpf::MAX_ROWS)));
        let fetches = self.fetch_within_limit(&batches).await?;
        let parameters = self.connection.get_deployment().get_parameters().apply_changes(fetches[0].changed_parameters);
        let rows = rated_indices.iter().chain(candidates).zip(fetches.iter().flat_map(|fetched| &fetched.rows));
        let rows = rows.filter_map(|(&index, row)| Some((index, (*row)?))).collect();
        let predictor = Predictor::new(&parameters.learning, fetches[0].gram.as_deref(), rows);
        let best = predictor.rank_tracks(&library, |index| !rated_rows.contains(&index), count);
        let values = predictor.predict_ratings(&library, best.iter().map(|track| Some(track.row)));
        Ok(best.iter().zip(values).map(|(track, value)| Rating { row: track.row, value }).collect())
    }

    /// Fails if no round's limit allows one fetch for the ratings and the fetches of `candidate_count` candidates.
    fn check_candidate_count(&self, candidate_count: usize) -> Result<(), Error> {
        let max_fetch_count = self.get_call_limit() / self.get_fetch_size_bytes();
        let max_count = max_fetch_count.saturating_sub(1).saturating_mul(duet_dpf::MAX_ROWS as u64);
        let (max_count, max_sent_bytes) =
            (max_count.min(MAX_CANDIDATE_COUNT as u64), self.options.retry.max_sent_bytes);
        if candidate_count as u64 > max_count {
            return Err(Error::InvalidArgument(format!(
                "there are {candidate_count} candidates, expected at most {max_count} with max_sent_bytes={max_sent_bytes}"
            )));
        }
        Ok(())
    }

    /// Does the same as [`Self::fetch_batches`], and adds the fetches to the round's count. They count before they are sent,
    /// so a call that is cancelled or killed counts too.
    async fn fetch_within_limit(&mut self, batches: &[&[u32]]) -> Result<Vec<FetchedRows>, Error> {
        self.get_token()?;
        let planned_bytes = batches.len() as u64 * self.get_fetch_size_bytes();
        let mut count = self.store.read(|state| Ok(get_current_count(&state))).await?;
        if self.check_send_limit(count.sent_bytes + planned_bytes).is_err()
            && let Some(version) = self.request_latest_version().await
        {
            self.raise_min_version(version).await?;
            count = self.store.read(|state| Ok(get_current_count(&state))).await?;
        }
        self.check_send_limit(count.sent_bytes + planned_bytes)?;
        self.store_recommendation_count(count, planned_bytes).await?;
        self.connection.set_sent_counter(Arc::new(count.sent_bytes.into()), None);
        let result = self.fetch_batches(batches).await;
        self.store_recommendation_count(count, self.connection.get_sent_bytes() - count.sent_bytes).await?;
        result
    }

    /// Stores `count` with the `call_bytes` of this call, or only those if the phone has seen a later version since.
    async fn store_recommendation_count(&self, count: SentCount, call_bytes: u64) -> Result<(), Error> {
        let change = self.store.update(move |state| {
            let count = if count.version == Some(state.min_version) { count } else { start_count(state.min_version) };
            state.recommendation_count = Some(count.with_sent_bytes(count.sent_bytes + call_bytes));
            Ok(())
        });
        change.await
    }

    /// Returns one fetch for each of `batches`, none of them from before the highest `change_count` seen.
    ///
    /// A change repeats every earlier fetch, whichever rows it has affected. No fetch accepts a lower version than the
    /// preceding one, and each further pass needs a higher count that both operators have signed.
    async fn fetch_batches(&mut self, batches: &[&[u32]]) -> Result<Vec<FetchedRows>, Error> {
        let mut fetches = VecDeque::<FetchedRows>::with_capacity(batches.len());
        let (mut next_index, mut change_count) = (0, 0);
        while fetches.len() < batches.len() {
            self.check_send_limit(self.connection.get_sent_bytes())?;
            let (fetched, _) = self.fetch_rows_and_tree(batches[next_index]).await?;
            if fetched.change_count > change_count {
                change_count = fetched.change_count;
                fetches.clear();
            }
            fetches.push_back(fetched);
            next_index = (next_index + 1) % batches.len();
        }
        // The oldest remaining fetch is that of `batches[next_index]`.
        fetches.rotate_right(next_index);
        Ok(fetches.into())
    }

    fn get_fetch_size_bytes(&self) -> u64 {
        Request::get_length(self.connection.get_current_deployment().get_catalog(), RequestKind::Fetch) as u64
    }
}

/// Returns the count of the round after the highest version seen.
fn get_current_count(state: &State) -> SentCount {
    let is_current =
        |count: &SentCount| count.version == Some(state.min_version) && !count.is_too_old(read_unix_time());
    state.recommendation_count.filter(is_current).unwrap_or_else(|| start_count(state.min_version))
}

fn start_count(version: Version) -> SentCount {
    SentCount { sent_bytes: 0, start_unix_seconds: read_unix_time().as_secs(), version: Some(version) }
}
