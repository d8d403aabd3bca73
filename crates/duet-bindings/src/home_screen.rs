//! Recommendations from the whole catalog: the refresh of the cache, and the calls that read it.

use std::sync::Arc;

use crate::{Cancellation, DuetError, Phone, Rating};

/// Describes a phone's cache.
#[derive(uniffi::Record)]
pub struct CacheInfo {
    /// The version of the index that it comes from.
    pub index_version: u64,
    /// When it was refreshed.
    pub refresh_unix_seconds: u64,
}

/// A track that resembles another.
#[derive(uniffi::Record)]
pub struct SimilarTrack {
    /// The track's row index in the catalog.
    pub row: u32,
    /// The cosine of the two embeddings, from -1 to 1.
    pub similarity: f32,
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// Privately fetches the tracks of the whole catalog that are nearest to `ratings`, and stores them. Without `ratings` it
    /// uses those of `set_ratings`. `public_part` is what a CDN has returned for `get_public_index_path`.
    #[uniffi::method(default(ratings = None, public_part = None, cancellation = None))]
    pub async fn refresh_cache(
        self: Arc<Self>,
        ratings: Option<Vec<Rating>>,
        public_part: Option<Vec<u8>>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<CacheInfo, DuetError> {
        let call = self.start_call(cancellation, async move |device| {
            let mut recommender = device.lock_recommender().await?;
            let (ratings, _call) = device.ratings.start_call(ratings).await?;
            Ok(recommender.refresh_cache(&ratings, public_part.map(Into::into)).await?.into())
        });
        call.await
    }

    /// Returns the path of the index's public part, which a CDN may serve, or nothing if the phone has that part already.
    #[uniffi::method(default(cancellation = None))]
    pub async fn get_public_index_path(
        self: Arc<Self>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<Option<String>, DuetError> {
        let call = self.start_call(cancellation, async |device| {
            let _call = device.ratings.track_call();
            Ok(device.lock_recommender().await?.get_public_index_path().await?)
        });
        call.await
    }

    /// Returns nothing before the first `refresh_cache`.
    pub fn get_cache_info(&self) -> Result<Option<CacheInfo>, DuetError> {
        Ok(self.device.get_clients()?.home_screen.get_cache_info().map(CacheInfo::from))
    }

    /// Returns the best `count` cached tracks that are in neither `ratings` nor `excluded_rows`, best first, with predicted
    /// ratings. Without `ratings` it uses those of `set_ratings`. It needs no network, and waits for no other call.
    #[uniffi::method(default(excluded_rows = [], ratings = None))]
    pub fn recommend_tracks(
        &self,
        count: u32,
        excluded_rows: Vec<u32>,
        ratings: Option<Vec<Rating>>,
    ) -> Result<Vec<Rating>, DuetError> {
        let (home_screen, ratings) =
            (self.device.get_clients()?.home_screen, self.device.ratings.get_ratings(ratings)?);
        let tracks = home_screen.recommend_tracks(&ratings, &excluded_rows, count as usize)?;
        Ok(tracks.into_iter().map(|rating| Rating { row: rating.row, value: rating.value }).collect())
    }

    /// Returns the `count` cached tracks that are nearest to the track `row` and not in `excluded_rows`, nearest first, or none
    /// if `row` is not cached. It needs no network, and waits for no other call.
    #[uniffi::method(default(excluded_rows = []))]
    pub fn find_similar_tracks(
        &self,
        row: u32,
        count: u32,
        excluded_rows: Vec<u32>,
    ) -> Result<Vec<SimilarTrack>, DuetError> {
        let tracks = self.device.get_clients()?.home_screen.find_similar_tracks(row, &excluded_rows, count as usize)?;
        Ok(tracks.into_iter().map(|track| SimilarTrack { row: track.row, similarity: track.score }).collect())
    }
}

impl From<duet_client::CacheInfo> for CacheInfo {
    fn from(info: duet_client::CacheInfo) -> Self {
        Self { index_version: info.index_version.0, refresh_unix_seconds: info.refresh_unix_seconds }
    }
}
