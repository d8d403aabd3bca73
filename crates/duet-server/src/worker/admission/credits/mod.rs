//! One leader worker's credits, of which each session needs one to start. See `journal/credits.md`.
//!
//! An upload follows its fetch by seconds or minutes, so the queue of uploads shows an excess too late. A session therefore
//! counts from its fetch. By Little's law, a worker with a capacity of `c` uploads a second may have `c * (delay + latency)`
//! uploads expected or queued, where `delay` is the mean time from a fetch to its upload. Credits are also spaced evenly,
//! because sessions that start together upload together.

mod capacity;
mod forecast;
#[cfg(test)]
mod tests;

use std::time::Duration;

use duet_protocol::DeviceId;

use self::capacity::CapacityEstimate;
use self::forecast::{AGE_COUNT, UploadForecast};

/// The resolution of all measurements.
const TICK: Duration = Duration::from_millis(250);
/// The credits that exist at any capacity. They also move the workers that share a bottleneck toward equal shares.
const MIN_CREDIT_COUNT: f64 = 4.0;
/// The credits cover this part of the target latency, so that uploads queue in the pipeline and not before it.
const QUEUE_FRACTION: f64 = 0.9;
/// A burst of this many sessions starts at once at any capacity.
const MIN_BURST_SIZE: f64 = 8.0;

/// What a worker currently observes of its uploads.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct UploadLoad {
    /// The uploads that wait or are in progress.
    pub(crate) upload_count: usize,
    /// The fetches that have a credit and wait for their scan. The forecast takes one that waits long for abandoned.
    pub(crate) queued_fetch_count: usize,
    /// The latency of an upload at which the pipeline is just full.
    pub(crate) target_latency: Duration,
    /// The uploads a second that the worker assumes until it has measured its capacity.
    pub(crate) initial_capacity: f64,
    /// See [`RoundStatus::utilization_percent`](duet_control::RoundStatus::utilization_percent).
    pub(crate) utilization_percent: u8,
    /// Whether uploads wait for a publication.
    pub(crate) are_rounds_full: bool,
}

/// Decides when a session may start. [`Self::advance`] sets the time of the other methods.
#[derive(Default)]
pub(crate) struct Credits {
    tick: u64,
    time: Duration,
    load: UploadLoad,
    capacity: CapacityEstimate,
    forecast: UploadForecast,
    /// The level of a leaky bucket: the sessions that have started ahead of the even spacing.
    burst_size: f64,
}

/// The right of one session to start.
pub(crate) struct Credit {
    device: DeviceId,
    tick: u64,
}

impl Credits {
    /// Moves the time to `now`, from which `load` applies.
    pub(crate) fn advance(&mut self, now: Duration, load: UploadLoad) {
        let tick = (now.as_millis() / TICK.as_millis()) as u64;
        for ended_tick in self.tick.max(tick.saturating_sub(AGE_COUNT as u64))..tick {
            self.forecast.end_tick(ended_tick);
            self.capacity.end_tick(&self.load, self.forecast.get_mean_delay());
        }
        let elapsed_seconds = now.saturating_sub(self.time).as_secs_f64();
        (self.tick, self.time, self.load) = (tick, now, load);
        self.burst_size = (self.burst_size - elapsed_seconds * self.get_session_rate()).max(0.0);
    }

    /// Returns a credit for a fetch of `device`, if one is free.
    pub(crate) fn take_credit(&mut self, device: DeviceId) -> Option<Credit> {
        let (capacity, target_seconds) = (self.get_capacity(), self.load.target_latency.as_secs_f64());
        let credit_count =
            MIN_CREDIT_COUNT + capacity * (self.forecast.get_mean_delay() + QUEUE_FRACTION * target_seconds);
        let upload_share = self.forecast.get_upload_share();
        let max_burst_size = MIN_BURST_SIZE.max(capacity * target_seconds / upload_share);
        let queued_count = self.load.upload_count as f64 + upload_share * self.load.queued_fetch_count as f64;
        if self.forecast.count_expected_uploads() + queued_count >= credit_count
            || self.burst_size + 1.0 > max_burst_size
        {
            return None;
        }
        self.burst_size += 1.0;
        self.forecast.add_session(device, self.tick);
        Some(Credit { device, tick: self.tick })
    }

    /// Takes back the `credit` of a fetch that has failed.
    pub(crate) fn return_credit(&mut self, credit: &Credit) {
        self.burst_size = (self.burst_size - 1.0).max(0.0);
        self.forecast.remove_session(credit.device, credit.tick, self.tick);
    }

    /// Records an attempt of `device` to upload, which needs no credit.
    pub(crate) fn record_upload(&mut self, device: DeviceId) {
        self.forecast.record_upload(device, self.tick);
    }

    /// Records that an upload of `device` is acked, `latency` after its arrival.
    pub(crate) fn record_ack(&mut self, device: DeviceId, latency: Duration) {
        self.forecast.end_session(device);
        self.capacity.record_ack(latency);
    }

    /// Returns the sessions that may start in a second. Their uploads exceed the capacity by at most one target latency in
    /// the time that the excess takes to show.
    pub(crate) fn get_session_rate(&self) -> f64 {
        let gain = 1.0 + self.load.target_latency.as_secs_f64() / self.forecast.get_feedback_delay();
        gain * self.get_capacity() / self.forecast.get_upload_share()
    }

    /// Returns the mean time from a credit to its upload.
    pub(crate) fn get_upload_delay(&self) -> Duration {
        Duration::from_secs_f64(self.forecast.get_mean_delay())
    }

    /// Returns the uploads that the worker can take in a second.
    pub(crate) fn get_capacity(&self) -> f64 {
        self.capacity.get_rate(&self.load)
    }
}
