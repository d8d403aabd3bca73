//! The pace at which answers to fetches leave, so that their uploads keep the uploads' window just full.

use std::time::Duration;

use tokio::time::Instant;

use super::limit::ConcurrencyLimit;

/// For this long after a queue in the uploads' pipeline, answers leave at no more than twice its throughput. A gap in the
/// uploads would otherwise release all sessions that wait.
const SATURATION_MEMORY: Duration = Duration::from_secs(10);
/// The share of the answers that lead to an upload is measured over about this many limits.
const SHARE_LIMIT_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Pace {
    saturation_time: Option<Instant>,
    /// The recent answers and uploads. A recommendation, or a phone that goes offline, has only the former.
    answer_count: usize,
    upload_count: usize,
}

impl Pace {
    pub(super) fn record_counts(&mut self, limit: &ConcurrencyLimit, answer_count: usize, upload_count: usize) {
        (self.answer_count, self.upload_count) = (self.answer_count + answer_count, self.upload_count + upload_count);
        if self.answer_count.max(self.upload_count) > SHARE_LIMIT_COUNT * limit.get_limit() {
            (self.answer_count, self.upload_count) = (self.answer_count / 2, self.upload_count / 2);
        }
    }

    pub(super) fn record_saturation(&mut self) {
        self.saturation_time = Some(Instant::now());
    }

    pub(super) fn is_saturated(&self) -> bool {
        self.saturation_time.is_some_and(|time| time.elapsed() <= SATURATION_MEMORY)
    }

    /// Returns the time between two answers that causes the uploads' throughput, or zero if that is not known.
    pub(super) fn get_steady_interval(&self, limit: &ConcurrencyLimit) -> Duration {
        if !self.is_saturated() {
            return Duration::ZERO;
        }
        limit.get_interval().mul_f64(((self.upload_count + 1) as f64 / (self.answer_count + 1) as f64).min(1.0))
    }

    /// Returns the time between two answers while `request_count` uploads wait or are in progress.
    pub(super) fn get_interval(&self, limit: &ConcurrencyLimit, request_count: usize) -> Duration {
        let load = request_count as f64 / limit.get_current_limit() as f64;
        self.get_steady_interval(limit).mul_f64((2.0 * load - 1.0).max(0.5))
    }
}
