//! The app's ratings, and the delay that hides the time to pass them to the SDK.
//!
//! That time grows with their number, and precedes the call. Between two consecutive calls the leader could measure it.

use std::sync::Arc;
use std::time::Duration;

use duet_client::{Error, RatingSource};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The longest `min_interval`. It is the default `upload_delay_ms`.
const MAX_MIN_INTERVAL: Duration = Duration::from_secs(1);

/// A given or a predicted rating of one track.
#[derive(uniffi::Record)]
pub struct Rating {
    /// The track's row index in the catalog.
    pub row: u32,
    /// The rating, on the deployment's scale.
    pub value: f32,
}

type Ratings = Arc<[duet_client::Rating]>;

pub(crate) struct RatingStore {
    /// After new ratings, a call starts 1 to 2 times this long after the end of the last one at the earliest.
    min_interval: Duration,
    state: Arc<Mutex<StoreState>>,
}

#[derive(Default)]
struct StoreState {
    ratings: Option<Ratings>,
    last_call_end: Option<Instant>,
    /// The time before which no call with ratings starts.
    resume_at: Option<Instant>,
}

/// Records the end of a call when it is dropped.
pub(crate) struct CallGuard<'a>(&'a RatingStore);

impl RatingStore {
    pub(crate) fn new(upload_delay: Duration) -> Self {
        Self { min_interval: upload_delay.min(MAX_MIN_INTERVAL), state: Arc::default() }
    }

    pub(crate) fn set_ratings(&self, ratings: Vec<Rating>) {
        let ratings = self.convert_ratings(ratings);
        self.state.lock().ratings = Some(ratings);
    }

    /// Returns `ratings`, or else those of [`Self::set_ratings`], once the call may send its first request.
    pub(crate) async fn start_call(&self, ratings: Option<Vec<Rating>>) -> Result<(Ratings, CallGuard<'_>), Error> {
        let ratings = self.get_ratings(ratings)?;
        let resume_at = self.state.lock().resume_at;
        if let Some(resume_at) = resume_at.filter(|resume_at| *resume_at > Instant::now()) {
            sleep_until(resume_at).await;
        }
        Ok((ratings, self.track_call()))
    }

    /// Returns `ratings`, or else those of [`Self::set_ratings`], for a call that sends nothing.
    pub(crate) fn get_ratings(&self, ratings: Option<Vec<Rating>>) -> Result<Ratings, Error> {
        let ratings =
            ratings.map(|ratings| self.convert_ratings(ratings)).or_else(|| self.state.lock().ratings.clone());
        let message = "the phone has no ratings: call set_ratings, or pass them to this call";
        ratings.ok_or_else(|| Error::InvalidArgument(message.into()))
    }

    /// Returns a function that reads the ratings of the latest [`Self::set_ratings`].
    pub(crate) fn create_source(&self) -> RatingSource {
        let state = self.state.clone();
        Arc::new(move || state.lock().ratings.clone().unwrap_or_default())
    }

    pub(crate) fn track_call(&self) -> CallGuard<'_> {
        CallGuard(self)
    }

    fn convert_ratings(&self, ratings: Vec<Rating>) -> Ratings {
        let ratings = ratings.into_iter().map(|Rating { row, value }| duet_client::Rating { row, value }).collect();
        let interval = rand::random_range(self.min_interval..=2 * self.min_interval);
        let mut state = self.state.lock();
        state.resume_at = state.last_call_end.map(|end| end + interval);
        ratings
    }
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().last_call_end = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_ratings() -> Vec<Rating> {
        vec![Rating { row: 3, value: 5.0 }]
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_call_that_follows_another_with_new_ratings_is_delayed() {
        let store = RatingStore::new(Duration::from_hours(1));
        let measure_delay = async |ratings| {
            let start_time = Instant::now();
            assert_eq!(store.start_call(ratings).await.unwrap().0.len(), 1);
            start_time.elapsed()
        };
        assert!(store.start_call(None).await.is_err());
        store.set_ratings(create_ratings());
        assert_eq!([measure_delay(None).await, measure_delay(None).await], [Duration::ZERO; 2]);
        assert!(measure_delay(Some(create_ratings())).await >= MAX_MIN_INTERVAL);
        store.set_ratings(create_ratings());
        assert!(measure_delay(None).await >= MAX_MIN_INTERVAL);
        tokio::time::advance(2 * MAX_MIN_INTERVAL).await;
        assert_eq!(measure_delay(Some(create_ratings())).await, Duration::ZERO);
    }
}
