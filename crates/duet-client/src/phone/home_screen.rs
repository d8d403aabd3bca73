//! Recommendations from the stored cache, which need neither the network nor the phone's state.

use std::collections::HashSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_model::{Recommendation, TrackCache};
use duet_protocol::{Digest, MutableParameters, Payload, Version};
use parking_lot::Mutex;

use super::validation::{validate_ratings, validate_row_indices};
use crate::{Connection, Error, Rating};

/// The first byte of a stored cache. A cache of any other format counts as absent.
const CACHE_FORMAT_VERSION: u8 = 1;

/// Ranks the tracks that the last [`Phone::refresh_cache`](super::Phone::refresh_cache) has stored. Its calls take a few
/// milliseconds of processor time, and wait for no other call. Clones share the cache.
#[derive(Clone)]
pub struct HomeScreen {
    connection: Connection,
    cache: Arc<Mutex<Option<Arc<StoredCache>>>>,
}

/// Describes a phone's cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheInfo {
    /// The version of the index that it comes from.
    pub index_version: Version,
    /// When it was refreshed.
    pub refresh_unix_seconds: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StoredCache {
    pub deployment_id: Digest,
    pub index_version: Version,
    pub refresh_unix_seconds: u64,
    pub changed_parameters: Option<MutableParameters>,
    pub tracks: TrackCache,
    /// The encoded public part, which a refresh from the same index does not download again.
    pub public_part: Payload,
}

impl HomeScreen {
    /// `bytes` are the stored cache. A refresh can replace it, so one that is damaged or foreign is ignored.
    pub(super) fn open(connection: Connection, bytes: Option<&[u8]>) -> Self {
        let cache =
            bytes.and_then(|bytes| StoredCache::try_from_slice(bytes.strip_prefix(&[CACHE_FORMAT_VERSION])?).ok());
        let cache = cache.filter(|cache| cache.deployment_id == connection.get_deployment().get_id());
        Self { connection, cache: Arc::new(Mutex::new(cache.map(Arc::new))) }
    }

    /// Returns `None` before the first refresh.
    pub fn get_cache_info(&self) -> Option<CacheInfo> {
        self.get_cache().ok().map(|cache| cache.get_info())
    }

    /// Returns the best `count` tracks that are in neither `ratings` nor `excluded_rows`, best first, with predicted ratings.
    ///
    /// A rating that is new since the refresh counts at once if its track is in the cache, as every recommended one is.
    pub fn recommend_tracks(
        &self,
        ratings: &[Rating],
        excluded_rows: &[u32],
        count: usize,
    ) -> Result<Vec<Rating>, Error> {
        let deployment = self.connection.get_deployment();
        let mut skipped_rows = validate_ratings(deployment, ratings)?;
        skipped_rows.extend(collect_rows(excluded_rows)?);
        let cache = self.get_cache()?;
        let settings = deployment.get_parameters().apply_changes(cache.changed_parameters).learning;
        let (library, predictor) = (cache.tracks.select_library(ratings), cache.tracks.create_predictor(&settings));
        let best = predictor.rank_tracks(&library, |row| !skipped_rows.contains(&row), count);
        let values = predictor.predict_ratings(&library, best.iter().map(|track| Some(track.row)));
        Ok(best.iter().zip(values).map(|(track, value)| Rating { row: track.row, value }).collect())
    }

    /// Returns the `count` tracks that are nearest to the track `row` and not in `excluded_rows`, nearest first. A score is the
    /// cosine of two embeddings. The result is empty if `row` is not in the cache.
    pub fn find_similar_tracks(
        &self,
        row: u32,
        excluded_rows: &[u32],
        count: usize,
    ) -> Result<Vec<Recommendation>, Error> {
        validate_row_indices([row].into_iter())?;
        let excluded_rows = collect_rows(excluded_rows)?;
        Ok(self.get_cache()?.tracks.find_similar_tracks(row, |row| !excluded_rows.contains(&row), count))
    }

    pub(super) fn get_cache(&self) -> Result<Arc<StoredCache>, Error> {
        self.cache.lock().clone().ok_or(Error::MissingCache)
    }

    pub(super) fn set_cache(&self, cache: StoredCache) {
        *self.cache.lock() = Some(Arc::new(cache));
    }
}

impl StoredCache {
    pub(super) fn get_info(&self) -> CacheInfo {
        CacheInfo { index_version: self.index_version, refresh_unix_seconds: self.refresh_unix_seconds }
    }

    pub(super) fn encode(&self) -> std::io::Result<Vec<u8>> {
        borsh::to_vec(&(CACHE_FORMAT_VERSION, self))
    }
}

fn collect_rows(rows: &[u32]) -> Result<HashSet<u32>, Error> {
    validate_row_indices(rows.iter().copied())?;
    Ok(rows.iter().copied().collect())
}
