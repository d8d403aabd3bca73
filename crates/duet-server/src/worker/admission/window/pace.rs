//! The pace at which answers to fetches leave, so that their uploads keep the uploads' window just full.
//!
//! An upload follows its answer by seconds. So the pace follows the measured rate of acks, and the queue corrects it only
//! gently: a stronger correction would oscillate. See `journal/pace-of-answers.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::limit::ConcurrencyLimit;

/// Answers follow the acks for this long after a queue in the uploads' pipeline.
const SATURATION_MEMORY: Duration = Duration::from_secs(10);
/// The time constant of the rate of acks.
const ACK_MEMORY_SECONDS: f64 = 8.0;
/// That of the rates of answers and of uploads. It must be much longer than the time between the two.
const SESSION_MEMORY_SECONDS: f64 = 30.0;
/// Each second of uploads beyond the limit slows the pace by e to this power.
const QUEUE_GAIN: f64 = 0.7;
/// An empty queue at most doubles the pace, and a long one nearly stops it.
const QUEUE_EXPONENTS: (f64, f64) = (-0.7, 5.0);
/// After an interruption the mean rate of acks is too low, so the pace is at least the limit's throughput over this.
const MAX_SLOWDOWN: u32 = 2;
/// Without saturation answers may leave at this multiple of their mean rate, which then doubles in 3 s.
const MAX_SURGE_FACTOR: f64 = 8.0;

#[derive(Default)]
pub(super) struct Pace {
    /// The time between two answers before anything is measured.
    pub(super) initial_interval: Duration,
    saturation_time: Option<Instant>,
    /// A recommendation, or a phone that goes offline, has an answer and no upload.
    answers: DecayingCount,
    uploads: DecayingCount,
    acks: DecayingCount,
}

/// A number of events, in which each weighs less by a factor of e for every `memory_seconds` of its age.
#[derive(Default)]
struct DecayingCount {
    count: f64,
    update_time: Option<Instant>,
}

impl Pace {
    pub(super) fn record_answers(&mut self, count: usize) {
        self.answers.add_events(count, SESSION_MEMORY_SECONDS);
    }

    pub(super) fn record_upload(&mut self) {
        self.uploads.add_events(1, SESSION_MEMORY_SECONDS);
    }

    pub(super) fn record_acks(&mut self, count: usize) {
        self.acks.add_events(count, ACK_MEMORY_SECONDS);
    }

    pub(super) fn record_saturation(&mut self) {
        self.saturation_time = Some(Instant::now());
    }

    pub(super) fn is_saturated(&self) -> bool {
        self.saturation_time.is_some_and(|time| time.elapsed() <= SATURATION_MEMORY)
    }

    /// Returns the time between two answers while the uploads' window is just full.
    pub(super) fn get_steady_interval(&self, limit: &ConcurrencyLimit) -> Duration {
        let answer_interval = self.answers.get_interval(SESSION_MEMORY_SECONDS);
        if !self.is_saturated() {
            return answer_interval.div_f64(MAX_SURGE_FACTOR).min(self.initial_interval).min(limit.get_interval());
        }
        let upload_share = answer_interval.div_duration_f64(self.uploads.get_interval(SESSION_MEMORY_SECONDS));
        let ack_interval = self.acks.get_interval(ACK_MEMORY_SECONDS).min(MAX_SLOWDOWN * limit.get_interval());
        ack_interval.mul_f64(upload_share.min(1.0))
    }

    /// Returns the time between two answers while `request_count` uploads wait or are in progress.
    pub(super) fn get_interval(&self, limit: &ConcurrencyLimit, request_count: usize) -> Duration {
        let excess = request_count as f64 / limit.get_current_limit() as f64 - 1.0;
        let excess_seconds =
            if self.is_saturated() { excess * limit.get_target().as_secs_f64() } else { excess.max(0.0) };
        let exponent = (QUEUE_GAIN * excess_seconds).clamp(QUEUE_EXPONENTS.0, QUEUE_EXPONENTS.1);
        self.get_steady_interval(limit).mul_f64(exponent.exp())
    }
}

impl DecayingCount {
    fn add_events(&mut self, count: usize, memory_seconds: f64) {
        *self = Self { count: self.get_count(memory_seconds) + count as f64, update_time: Some(Instant::now()) };
    }

    fn get_count(&self, memory_seconds: f64) -> f64 {
        self.update_time.map_or(0.0, |time| self.count * (-time.elapsed().as_secs_f64() / memory_seconds).exp())
    }

    /// Returns the mean time between two recent events.
    fn get_interval(&self, memory_seconds: f64) -> Duration {
        Duration::from_secs_f64(memory_seconds / (self.get_count(memory_seconds) + 1.0))
    }
}
