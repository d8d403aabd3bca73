//! Keeps as many fetches, or uploads, in progress as their [`ConcurrencyLimit`] allows, and measures the queue before it.
//!
//! Each answer to a fetch leads to an upload, so answers leave at the pace of the uploads' window. Under saturation sessions
//! therefore wait before their fetch, where a refusal costs nothing, and an upload finds short queues.

mod limit;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use self::limit::{ConcurrencyLimit, Sample};

/// The target latency of a pipeline whose kernels take no time. It covers the variance of its queues.
const BASE_TARGET: Duration = Duration::from_secs(1);
/// A worker of one core needs about 2 s of requests in progress at 2,000,000 rows, or its batches shrink.
const TARGET_PER_ROW_AND_THREAD: Duration = Duration::from_nanos(500);

pub(crate) struct Window {
    state: Mutex<State>,
    /// Wakes the waiters when a count falls or the limit changes.
    change_signal: Notify,
    /// When answers last left, and how many. Its lock is the queue of the answers that are held.
    last_release: tokio::sync::Mutex<(Instant, usize)>,
}

struct State {
    limit: ConcurrencyLimit,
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
    start_time: Instant,
}

impl Default for Window {
    fn default() -> Self {
        let mut limit = ConcurrencyLimit::default();
        limit.min_target = BASE_TARGET;
        Self {
            state: Mutex::new(State { limit, request_count: 0, in_flight_count: 0, progress_time: Instant::now() }),
            change_signal: Notify::new(),
            last_release: tokio::sync::Mutex::new((Instant::now(), 0)),
        }
    }
}

impl Window {
    /// Sets the target latency for kernels that have `rows_per_thread`, and for `batching_delay` on the way.
    pub(crate) fn set_target(&self, rows_per_thread: u32, batching_delay: Duration) {
        self.state.lock().limit.min_target = BASE_TARGET + TARGET_PER_ROW_AND_THREAD * rows_per_thread + batching_delay;
    }

    /// Counts a request, whether it waits or is in progress, until the result is dropped.
    pub(crate) fn add_request(&self) -> impl Drop {
        self.state.lock().request_count += 1;
        scopeguard::guard(self, |window| window.update_state(|state| state.request_count -= 1))
    }

    pub(crate) fn get_status(&self) -> WindowStatus {
        let State { limit, in_flight_count, .. } = &*self.state.lock();
        WindowStatus { limit: limit.get_limit(), in_flight_count: *in_flight_count }
    }

    /// Returns how long a new request would wait to start.
    pub(crate) fn estimate_delay(&self) -> Duration {
        let state = self.state.lock();
        let stall_time = if state.in_flight_count == 0 { Duration::ZERO } else { state.progress_time.elapsed() };
        let latency = state.limit.get_latency().max(stall_time);
        let window_count = (state.request_count as f64 / state.limit.get_limit() as f64).max(1.0);
        // Without a queue in the pipeline, the limit at least doubles in each round trip.
        let is_growing = latency <= state.limit.get_target() / 2;
        latency.mul_f64(if is_growing { window_count.log2() } else { window_count - 1.0 })
    }

    /// Returns the time between two requests at the highest throughput that the pipeline has recently shown.
    pub(crate) fn get_interval(&self) -> Duration {
        self.state.lock().limit.get_interval()
    }

    /// Returns half of the limit, so that two batches overlap.
    pub(crate) fn get_max_batch_size(&self) -> usize {
        self.get_status().limit / 2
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
        BatchPermit { window: self.clone(), batch_size, in_flight_count: state.in_flight_count, start_time }
    }

    /// Calls `release` for each of `answers`, at the pace at which this window takes the requests that they cause. Those
    /// that remain at `deadline` leave at once, so that fetches go on while uploads hang.
    pub(crate) async fn pace_answers<T>(&self, answers: Vec<T>, deadline: Instant, mut release: impl FnMut(T)) {
        let mut answers = answers.into_iter();
        let pace = async {
            let mut last_release = self.last_release.lock().await;
            while answers.len() > 0 {
                let change = self.change_signal.notified();
                let (interval, group_size) = self.state.lock().compute_pace();
                let release_time = last_release.0 + interval * last_release.1 as u32;
                if Instant::now() < release_time {
                    let _ = timeout_at(release_time, change).await;
                    continue;
                }
                *last_release = (Instant::now(), answers.by_ref().take(group_size).map(&mut release).count());
            }
        };
        let _ = timeout_at(deadline, pace).await;
        answers.for_each(release);
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        update(&mut self.state.lock());
        self.change_signal.notify_waiters();
    }
}

impl State {
    /// Returns the time between two answers, and how many leave together, so that their uploads share segments. The time is
    /// zero up to half of the limit, and that of the pipeline's throughput at the limit.
    fn compute_pace(&self) -> (Duration, usize) {
        let limit = self.limit.get_limit();
        let pressure = (2 * self.request_count).saturating_sub(limit) as f64 / limit as f64;
        (self.limit.get_interval().mul_f64(pressure), limit.div_ceil(4))
    }
}

impl BatchPermit {
    /// Returns the time at which the batch has taken twice its target latency.
    pub(crate) fn get_deadline(&self) -> Instant {
        self.start_time + 2 * self.window.state.lock().limit.get_target()
    }

    /// Ends a batch that has passed the whole pipeline, and whose results were then held for `hold_time`.
    pub(crate) fn record_success(self, hold_time: Duration) {
        let Self { batch_size, in_flight_count, start_time, .. } = self;
        let sample = Sample { batch_size, in_flight_count, latency: start_time.elapsed(), hold_time };
        self.window.state.lock().limit.record_sample(sample);
    }

    /// Ends a failed batch. A timeout or a refusal for overload lowers the limit, and any other failure measures nothing.
    pub(crate) fn record_failure(self, is_overloaded: bool) {
        if is_overloaded || Instant::now() >= self.get_deadline() {
            self.window.state.lock().limit.record_loss(self.batch_size);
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
