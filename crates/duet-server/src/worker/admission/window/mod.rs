//! Keeps as many fetches, or uploads, in progress as their [`ConcurrencyLimit`] allows, and measures the queue before it.

mod limit;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use self::limit::{ConcurrencyLimit, Sample};

/// The target latency of a pipeline whose kernels take no time. It covers the variance of its queues.
const BASE_TARGET: Duration = Duration::from_secs(1);
/// A worker of one core needs about 2 s of requests in progress at 2,000,000 rows, or its batches shrink.
const TARGET_PER_ROW_AND_THREAD: Duration = Duration::from_nanos(500);
/// The keys that a pass evaluates in one vector.
pub(crate) const VECTOR_KEY_COUNT: usize = 4;
/// A window counts as saturated for this long after a queue in its pipeline.
const SATURATION_MEMORY: Duration = Duration::from_secs(10);
/// The base latency is measured again at most once in this many epochs of 10 s.
const PROBE_PERIOD_EPOCHS: u64 = 3;

pub(crate) struct Window {
    state: Mutex<State>,
    /// Wakes the waiters when a count falls or the limit changes.
    change_signal: Notify,
}

struct State {
    limit: ConcurrencyLimit,
    saturation_time: Option<Instant>,
    /// The requests in progress, and those that wait to start.
    request_count: usize,
    in_flight_count: usize,
    /// When a batch last ended, or started as the only one.
    progress_time: Instant,
}

pub(crate) struct WindowStatus {
    pub(crate) limit: usize,
    pub(crate) in_flight_count: usize,
}

/// A batch in progress.
pub(crate) struct BatchPermit {
    window: Arc<Window>,
    batch_size: usize,
    in_flight_count: usize,
    limit: usize,
    start_time: Instant,
    is_probe: bool,
}

impl Default for Window {
    fn default() -> Self {
        let mut limit = ConcurrencyLimit::default();
        limit.min_target = BASE_TARGET;
        Self {
            state: Mutex::new(State {
                limit,
                saturation_time: None,
                request_count: 0,
                in_flight_count: 0,
                progress_time: Instant::now(),
            }),
            change_signal: Notify::new(),
        }
    }
}

impl Window {
    /// Sets the target latency for kernels that have `rows_per_thread`, and for `batching_delay` on the way.
    pub(crate) fn set_target(&self, rows_per_thread: u32, batching_delay: Duration) {
        self.state.lock().limit.min_target = BASE_TARGET + TARGET_PER_ROW_AND_THREAD * rows_per_thread + batching_delay;
    }

    pub(crate) fn get_target(&self) -> Duration {
        self.state.lock().limit.get_target()
    }

    /// Passes on the ledger's `epoch`, which changes at the same time at all workers.
    pub(crate) fn set_epoch(&self, epoch: u64) {
        self.state.lock().limit.set_probe_period(epoch / PROBE_PERIOD_EPOCHS);
    }

    /// Counts a request, whether it waits or is in progress, until the result is dropped.
    pub(crate) fn add_request(&self) -> impl Drop {
        self.state.lock().request_count += 1;
        scopeguard::guard(self, |window| window.update_state(|state| state.request_count -= 1))
    }

    /// Returns the requests that wait or are in progress.
    pub(crate) fn count_requests(&self) -> usize {
        self.state.lock().request_count
    }

    pub(crate) fn get_status(&self) -> WindowStatus {
        let State { limit, in_flight_count, .. } = &*self.state.lock();
        WindowStatus { limit: limit.get_current_limit(), in_flight_count: *in_flight_count }
    }

    /// Returns how long a new request would wait to start.
    pub(crate) fn estimate_delay(&self) -> Duration {
        self.compute_delay(Duration::ZERO)
    }

    /// Returns whether a new request would wait longer than `max_delay`. A shorter stall, such as a worker's first pass, does
    /// not count as the latency of every request.
    pub(crate) fn exceeds_delay(&self, max_delay: Duration) -> bool {
        self.compute_delay(max_delay) > max_delay
    }

    fn compute_delay(&self, min_stall_time: Duration) -> Duration {
        let state = self.state.lock();
        let stall_time =
            Some(state.progress_time.elapsed()).filter(|time| state.in_flight_count > 0 && *time >= min_stall_time);
        let latency = state.limit.get_latency().max(stall_time.unwrap_or_default());
        let window_count = (state.request_count as f64 / state.limit.get_limit() as f64).max(1.0);
        // Without a queue in the pipeline, the limit at least doubles in each round trip.
        let is_growing = latency <= state.limit.get_target() / 2;
        latency.mul_f64(if is_growing { window_count.log2() } else { window_count - 1.0 })
    }

    /// Returns the time between two requests at the highest throughput that the pipeline has recently shown.
    pub(crate) fn get_interval(&self) -> Duration {
        self.state.lock().limit.get_interval()
    }

    /// Returns half of the limit, so that two batches overlap. A kernel rounds a batch up to its vectors, so this rounds down.
    pub(crate) fn get_max_batch_size(&self) -> usize {
        let size = self.get_status().limit.div_ceil(2);
        if size < 2 * VECTOR_KEY_COUNT { size } else { size - size % VECTOR_KEY_COUNT }
    }

    /// Returns how long a batch may wait to reach `batch_size`. That costs nothing while it would wait in a queue instead.
    pub(crate) fn get_saturated_linger(&self, batch_size: usize) -> Duration {
        let State { limit, saturation_time, .. } = &*self.state.lock();
        if saturation_time.is_some_and(|time| time.elapsed() <= SATURATION_MEMORY) {
            (limit.get_interval() * batch_size as u32).min(limit.get_target() / 4)
        } else {
            Duration::ZERO
        }
    }

    /// Waits until a batch of as many requests as `count_requests` returns can start, and returns the room in the window.
    pub(crate) async fn wait_for_room(&self, count_requests: impl Fn() -> usize) -> usize {
        loop {
            let change = self.change_signal.notified();
            let WindowStatus { limit, in_flight_count, .. } = self.get_status();
            let room = limit.saturating_sub(in_flight_count);
            if room >= count_requests().min(self.get_max_batch_size()) {
                return room;
            }
            change.await;
        }
    }

    pub(crate) fn start_batch(self: &Arc<Self>, batch_size: usize) -> BatchPermit {
        let (mut state, start_time) = (self.state.lock(), Instant::now());
        if state.in_flight_count == 0 {
            state.progress_time = start_time;
        }
        state.in_flight_count += batch_size;
        BatchPermit {
            window: self.clone(),
            batch_size,
            in_flight_count: state.in_flight_count,
            limit: state.limit.get_limit(),
            start_time,
            is_probe: state.limit.is_probing() && state.in_flight_count == batch_size,
        }
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        update(&mut self.state.lock());
        self.change_signal.notify_waiters();
    }
}

impl BatchPermit {
    /// Ends a batch that has passed the whole pipeline.
    pub(crate) fn record_success(self) {
        let Self { batch_size, in_flight_count, limit, start_time, is_probe, .. } = self;
        let sample = Sample { batch_size, in_flight_count, limit, latency: start_time.elapsed(), is_probe };
        let State { limit, saturation_time, request_count, .. } = &mut *self.window.state.lock();
        limit.record_sample(sample);
        if limit.has_queue() && *request_count > limit.get_limit() / 2 {
            *saturation_time = Some(Instant::now());
        }
    }

    /// Ends a failed batch. A timeout or a refusal for overload lowers the limit, and any other failure measures nothing.
    pub(crate) fn record_failure(self, is_overloaded: bool) {
        let limit = &mut self.window.state.lock().limit;
        if is_overloaded || self.start_time.elapsed() >= 2 * limit.get_target() {
            limit.record_loss(self.batch_size);
        }
    }
}

impl Drop for BatchPermit {
    fn drop(&mut self) {
        self.window.update_state(|state| {
            state.in_flight_count -= self.batch_size;
            state.progress_time = Instant::now();
        });
    }
}
