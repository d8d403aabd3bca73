//! The number of requests that a pipeline may have in progress, derived from their latency.
//!
//! By Little's law, the requests in progress divided by their latency are the pipeline's throughput, whichever stage limits
//! it. The limit is that throughput times a target latency, as in FAST TCP. So it grows until a queue forms somewhere, and
//! then keeps that queue short. See `journal/flow-control.md`.

use std::time::Duration;

/// One segment. The limit at least doubles in each round trip that meets no queue.
const INITIAL_LIMIT: usize = 32;
/// Two batches of two, which keep measuring a pipeline that has nearly stopped.
const MIN_LIMIT: usize = 4;
/// The base is a minimum, and so is below the usual latency without a queue. The target must be twice the latter.
const BASE_LATENCY_FACTOR: u32 = 3;

/// What one batch has shown about its pipeline.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub(super) batch_size: usize,
    /// The requests in progress when the batch started, including its own.
    pub(super) in_flight_count: usize,
    pub(super) latency: Duration,
    /// The part of `latency` for which this worker has held the results.
    pub(super) hold_time: Duration,
}

pub(super) struct ConcurrencyLimit {
    limit: usize,
    /// The target latency, unless `base_latency` requires more.
    pub(super) min_target: Duration,
    /// The latency without any queue, once one is measured.
    base_latency: Option<Duration>,
    /// Means over about the last round trip.
    mean_latency: Duration,
    mean_in_flight_count: f64,
}

impl Default for ConcurrencyLimit {
    fn default() -> Self {
        Self {
            limit: INITIAL_LIMIT,
            min_target: Duration::ZERO,
            base_latency: None,
            mean_latency: Duration::ZERO,
            mean_in_flight_count: 0.0,
        }
    }
}

impl ConcurrencyLimit {
    pub(super) fn get_limit(&self) -> usize {
        self.limit
    }

    pub(super) fn get_latency(&self) -> Duration {
        self.mean_latency
    }

    pub(super) fn get_target(&self) -> Duration {
        self.min_target.max(BASE_LATENCY_FACTOR * self.base_latency.unwrap_or_default())
    }

    pub(super) fn get_interval(&self) -> Duration {
        self.get_target() / self.limit as u32
    }

    /// Records that a batch has timed out or was refused. The loss of all requests in progress halves the limit.
    pub(super) fn record_loss(&mut self, batch_size: usize) {
        self.limit = self.limit.saturating_sub(batch_size.div_ceil(2)).max(MIN_LIMIT);
    }

    pub(super) fn record_sample(&mut self, sample: Sample) {
        let is_first = self.base_latency.is_none();
        let weight = if is_first { 1.0 } else { sample.batch_size as f64 / sample.in_flight_count as f64 };
        self.mean_latency = self.mean_latency.mul_f64(1.0 - weight) + sample.latency.mul_f64(weight);
        self.mean_in_flight_count += weight * (sample.in_flight_count as f64 - self.mean_in_flight_count);
        // A latency that persists at the minimum limit is not caused by this worker's requests, so the base has risen.
        let has_base_risen = self.limit == MIN_LIMIT && self.mean_latency >= 2 * self.get_target();
        let (service_time, base_latency) = (sample.latency - sample.hold_time, self.base_latency);
        self.base_latency =
            Some(base_latency.filter(|_| !has_base_risen).map_or(service_time, |base| base.min(service_time)));
        let (count, target) = (self.mean_in_flight_count, self.get_target());
        let ratio = target.div_duration_f64(self.mean_latency.max(Duration::from_millis(1)));
        // The square root favors small limits, so the workers that share a bottleneck converge to equal shares.
        let estimate = ((count * ratio + count.sqrt()).round() as usize).max(MIN_LIMIT);
        // Timely requests that do not use the limit say nothing against it.
        let is_unused = count < self.limit as f64 / 2.0 && self.mean_latency <= target;
        self.limit = if is_unused { self.limit.max(estimate) } else { estimate };
    }
}
