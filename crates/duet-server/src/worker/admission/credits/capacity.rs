//! Estimates the uploads that a worker can take in a second, wherever the bottleneck is.
//!
//! While uploads queue, that is the rate of acks. Otherwise it is at least that rate, times the factor by which the
//! operator's utilization is below that of the last saturation.

use std::time::Duration;

use super::{TICK, UploadLoad};

/// Fewer uploads are no sign of saturation, however long they take.
const MIN_QUEUED_COUNT: usize = 8;
/// Uploads queue if their latency exceeds this part of the target.
const QUEUED_LATENCY_FRACTION: f64 = 0.75;
/// Rates are means over the phones' delay, within these seconds.
const MEMORY_SECONDS: (f64, f64) = (3.0, 30.0);
/// The utilization at which saturation is expected until one is measured.
const MAX_UTILIZATION: f64 = 0.9;
/// A measured one returns to that within this many times the memory, because a bottleneck can disappear.
const SATURATION_MEMORY_FACTOR: f64 = 40.0;
/// The utilization shows neither the other operator nor a link, so it predicts at most this multiple of the rate of acks.
const MAX_HEADROOM: f64 = 1.5;
/// A publication that takes longer is a fault, and says nothing about later ones.
const MAX_PUBLICATION_WAIT: Duration = Duration::from_secs(20);
/// The estimate stays above this many uploads a second, or above the initial capacity if that is lower.
const MIN_RATE: f64 = 2.0;

#[derive(Default)]
pub(super) struct CapacityEstimate {
    rate: Option<f64>,
    /// The acks of the current tick.
    ack_count: u32,
    last_latency: Duration,
    /// The time since the last ack.
    silence: Duration,
    mean_ack_rate: f64,
    mean_utilization: f64,
    /// By how much the utilization at saturation is below [`MAX_UTILIZATION`].
    unusable_utilization: f64,
    /// `rate` and `unusable_utilization` when the silence began.
    last_estimates: (Option<f64>, f64),
}

impl CapacityEstimate {
    pub(super) fn get_rate(&self, load: &UploadLoad) -> f64 {
        self.rate.unwrap_or(load.initial_capacity).max(MIN_RATE.min(load.initial_capacity))
    }

    pub(super) fn record_ack(&mut self, latency: Duration) {
        self.ack_count += 1;
        self.last_latency = latency;
    }

    pub(super) fn end_tick(&mut self, load: &UploadLoad, mean_delay_seconds: f64) {
        let ack_rate = f64::from(std::mem::take(&mut self.ack_count)) / TICK.as_secs_f64();
        self.silence = if ack_rate > 0.0 { Duration::ZERO } else { self.silence + TICK };
        if self.silence == TICK {
            self.last_estimates = (self.rate, self.unusable_utilization);
        } else if load.are_rounds_full && self.silence > MAX_PUBLICATION_WAIT {
            (self.rate, self.unusable_utilization) = self.last_estimates;
        }
        // An outage, a stall or a lack of uploads measures nothing.
        if self.silence > if load.are_rounds_full { MAX_PUBLICATION_WAIT } else { 2 * load.target_latency } {
            return;
        }
        let min_memory_seconds = MEMORY_SECONDS.0.max(load.target_latency.as_secs_f64());
        let weight = TICK.as_secs_f64() / mean_delay_seconds.min(MEMORY_SECONDS.1).max(min_memory_seconds);
        let utilization = f64::from(load.utilization_percent) / 100.0;
        self.mean_ack_rate += weight * (ack_rate - self.mean_ack_rate);
        self.mean_utilization += weight * (utilization - self.mean_utilization);
        let rate = self.get_rate(load);
        let is_late = load.are_rounds_full || self.last_latency > load.target_latency.mul_f64(QUEUED_LATENCY_FRACTION);
        if is_late && load.upload_count >= MIN_QUEUED_COUNT {
            self.rate = Some(rate + weight * (ack_rate - rate));
            self.unusable_utilization += weight * (MAX_UTILIZATION - utilization - self.unusable_utilization);
            return;
        }
        self.unusable_utilization *= 1.0 - weight / SATURATION_MEMORY_FACTOR;
        let max_utilization = MAX_UTILIZATION - self.unusable_utilization.max(0.0);
        let headroom = (max_utilization / self.mean_utilization.max(utilization).max(0.01)).clamp(1.0, MAX_HEADROOM);
        if headroom * self.mean_ack_rate > rate {
            self.rate = Some(headroom * self.mean_ack_rate);
        }
    }
}
