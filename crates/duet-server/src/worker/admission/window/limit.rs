//! The number of requests that a pipeline may have in progress, derived from their latency.
//!
//! By Little's law, the requests in progress divided by their latency are the pipeline's throughput, whichever stage limits
//! it. The limit is that throughput times a target latency, as in FAST TCP. So it grows until a queue forms somewhere, and
//! then keeps that queue short. See `journal/flow-control.md`.

use std::time::Duration;

/// Two batches of two. A limit starts here, and at least doubles in each round trip that meets no queue.
const MIN_LIMIT: usize = 4;
/// A higher limit implies a latency near the target. A lower one means a narrow bottleneck or a base that has risen.
const MAX_PROBED_LIMIT: usize = 32;
/// The base is a minimum, and so is below the usual latency without a queue. The target must be twice the latter.
const BASE_LATENCY_FACTOR: u32 = 3;
/// The most that the target exceeds the base, so that no call times out in a queue.
const MAX_QUEUEING_DELAY: Duration = Duration::from_secs(4);

/// What one batch has shown about its pipeline.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub(super) batch_size: usize,
    /// The requests in progress when the batch started, including its own.
    pub(super) in_flight_count: usize,
    /// The limit at that time.
    pub(super) limit: usize,
    pub(super) latency: Duration,
    /// Whether the batch started during a probe.
    pub(super) is_probe: bool,
}

#[derive(Default)]
pub(super) struct ConcurrencyLimit {
    limit: usize,
    /// The target latency, unless `base_latency` requires more.
    pub(super) min_target: Duration,
    /// The shortest latency since a probe last found it to have risen.
    base_latency: Option<Duration>,
    /// The number of the last period in which a probe was considered.
    probe_period: u64,
    /// Means over about the last round trip.
    mean_latency: Duration,
    mean_in_flight_count: f64,
    probe: Option<Probe>,
}

/// Measures the base latency with two requests, one at a time. The first may still meet the queue of other workers.
#[derive(Default)]
struct Probe {
    first_latency: Option<Duration>,
}

impl ConcurrencyLimit {
    pub(super) fn get_limit(&self) -> usize {
        self.limit.max(MIN_LIMIT)
    }

    /// Returns the number of requests that may be in progress now.
    pub(super) fn get_current_limit(&self) -> usize {
        if self.is_probing() { 1 } else { self.get_limit() }
    }

    pub(super) fn is_probing(&self) -> bool {
        self.probe.is_some()
    }

    /// Starts a probe in a new `period` if the base may be wrong. All workers do so at once, which drains the queues that
    /// they share. A probe by one worker would take the others' queue for the base.
    pub(super) fn set_probe_period(&mut self, period: u64) {
        if std::mem::replace(&mut self.probe_period, period) != period {
            let target = self.get_target();
            let is_in_doubt = self.limit < MAX_PROBED_LIMIT && self.has_queue() || target > 2 * self.min_target;
            self.probe = is_in_doubt.then(Probe::default);
        }
    }

    /// Returns whether requests wait somewhere in the pipeline.
    pub(super) fn has_queue(&self) -> bool {
        self.mean_latency > self.get_target() / 2
    }

    pub(super) fn get_latency(&self) -> Duration {
        self.mean_latency
    }

    pub(super) fn get_target(&self) -> Duration {
        let base = self.base_latency.unwrap_or_default();
        self.min_target.max((BASE_LATENCY_FACTOR * base).min(base + MAX_QUEUEING_DELAY))
    }

    pub(super) fn get_interval(&self) -> Duration {
        self.get_target() / self.get_limit() as u32
    }

    /// Records that a batch has timed out or was refused. The loss of all requests in progress halves the limit.
    pub(super) fn record_loss(&mut self, batch_size: usize) {
        self.limit = self.limit.saturating_sub(batch_size.div_ceil(2));
    }

    pub(super) fn record_sample(&mut self, sample: Sample) {
        let (is_first, latency) = (self.base_latency.is_none(), sample.latency);
        self.base_latency = Some(self.base_latency.map_or(latency, |base| base.min(latency)));
        if let Some(probe) = self.probe.as_mut().filter(|_| sample.is_probe) {
            let Some(first_latency) = probe.first_latency.replace(latency) else { return };
            // The workers that do not probe keep a shared queue near the target, so only a longer latency is the base.
            if 8 * first_latency.min(latency) >= 9 * self.get_target() {
                self.base_latency = Some(first_latency.min(latency));
            }
            self.probe = None;
            return;
        }
        let weight = if is_first { 1.0 } else { sample.batch_size as f64 / sample.in_flight_count as f64 };
        self.mean_latency = self.mean_latency.mul_f64(1.0 - weight) + latency.mul_f64(weight);
        // Batches never fill a limit evenly. That must not lower it, or the workers with small limits would starve.
        let count = sample.limit.min(sample.in_flight_count * 3 / 2).max(sample.in_flight_count);
        self.mean_in_flight_count += weight * (count as f64 - self.mean_in_flight_count);
        let (count, target) = (self.mean_in_flight_count, self.get_target());
        let ratio = target.div_duration_f64(self.mean_latency.max(Duration::from_millis(1)));
        // The square root favors small limits, so the workers that share a bottleneck converge to equal shares.
        let estimate = (count * ratio + count.sqrt() / 2.0).round() as usize;
        // Timely requests that do not use the limit say nothing against it.
        let is_unused = count < self.limit as f64 / 2.0 && self.mean_latency <= target;
        self.limit = if is_unused { self.limit.max(estimate) } else { estimate };
    }
}
