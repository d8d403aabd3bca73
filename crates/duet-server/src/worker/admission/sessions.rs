//! Runs this worker's [`Credits`], and queues the fetches that wait for one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use duet_control::WorkerDirectory;
use duet_protocol::DeviceId;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, timeout};

use super::Window;
use super::credits::{Credit, Credits, UploadLoad};
use crate::Failure;
use crate::worker::batching::create_overload_failure;
use crate::worker::view::View;

/// The processor time that a session is assumed to take until the capacity is measured. An excess shows only after the phones
/// have trained, so these are the times of a slow processor.
const INITIAL_SESSION_TIME: Duration = Duration::from_micros(500);
const INITIAL_TIME_PER_ROW: Duration = Duration::from_nanos(60);
/// Waiting fetches start this many times in the uploads' target latency, so that they share scans and segments.
const GROUPS_PER_TARGET: u32 = 4;

pub(in crate::worker) struct SessionAdmission {
    view: Arc<View>,
    fetch_window: Arc<Window>,
    upload_window: Arc<Window>,
    /// The uploads a second that this worker is assumed to evaluate.
    initial_capacity: f64,
    /// The number of workers whose capacity this one may fill, until it has measured its own.
    worker_count: Mutex<f64>,
    start_time: Instant,
    credits: Mutex<Credits>,
    /// The first waiting fetch holds this lock.
    queue: tokio::sync::Mutex<()>,
    waiting_count: AtomicU32,
}

/// Returns its credit when it is dropped, unless the fetch is answered.
pub(in crate::worker) struct SessionPermit<'a> {
    admission: &'a SessionAdmission,
    credit: Option<Credit>,
}

impl SessionAdmission {
    pub(in crate::worker) fn new(
        view: Arc<View>,
        [fetch_window, upload_window]: [Arc<Window>; 2],
        row_count: u32,
        thread_count: usize,
    ) -> Self {
        let session_time = INITIAL_SESSION_TIME + INITIAL_TIME_PER_ROW * row_count;
        Self {
            view,
            fetch_window,
            upload_window,
            initial_capacity: thread_count as f64 / session_time.as_secs_f64(),
            worker_count: Mutex::new(1.0),
            start_time: Instant::now(),
            credits: Mutex::default(),
            queue: tokio::sync::Mutex::default(),
            waiting_count: AtomicU32::new(0),
        }
    }

    /// Records how a fetch has reached this worker. Only serving workers take uploads, unless a load balancer sends them to all.
    pub(in crate::worker) fn record_route(&self, directory: &WorkerDirectory, has_balancer: bool) {
        let worker_count = directory.list_active().len() as f64 / directory.list_serving().len().max(1) as f64;
        *self.worker_count.lock() = if has_balancer { 1.0 } else { worker_count.max(1.0) };
    }

    /// Waits for a credit. It fails at once if the fetches that already wait need more than `max_wait`.
    pub(in crate::worker) async fn admit_fetch(
        &self,
        device: DeviceId,
        max_wait: Duration,
    ) -> Result<SessionPermit<'_>, Failure> {
        if self.get_interval() * self.waiting_count.load(Ordering::Relaxed) > max_wait {
            return Err(create_overload_failure());
        }
        self.waiting_count.fetch_add(1, Ordering::Relaxed);
        let _guard = scopeguard::guard((), |()| _ = self.waiting_count.fetch_sub(1, Ordering::Relaxed));
        let target = self.upload_window.get_target();
        let take_credit = async {
            let _first = self.queue.lock().await;
            loop {
                if let Some(credit) = self.lock_credits().take_credit(device) {
                    return credit;
                }
                sleep(target / GROUPS_PER_TARGET).await;
            }
        };
        let credit = timeout(2 * max_wait, take_credit).await.map_err(|_| create_overload_failure())?;
        Ok(SessionPermit { admission: self, credit: Some(credit) })
    }

    /// Returns how long the present queues would delay a new session. That of the uploads shrinks while its phone trains.
    pub(in crate::worker) fn estimate_backlog(&self) -> Duration {
        let training_time = self.lock_credits().get_upload_delay();
        self.fetch_window.estimate_delay() + self.upload_window.estimate_delay().saturating_sub(training_time)
    }

    /// Returns whether a new upload would wait longer than `max_wait`. The window alone overstates that while its limit is low.
    pub(in crate::worker) fn exceeds_upload_wait(&self, max_wait: Duration) -> bool {
        let max_count = self.lock_credits().get_capacity() * max_wait.as_secs_f64();
        self.upload_window.count_requests() as f64 > max_count && self.upload_window.exceeds_delay(max_wait)
    }

    /// Returns the time between two credits.
    pub(in crate::worker) fn get_interval(&self) -> Duration {
        Duration::from_secs_f64(self.lock_credits().get_session_rate().recip())
    }

    /// Returns the credits at the current time.
    pub(in crate::worker) fn lock_credits(&self) -> MutexGuard<'_, Credits> {
        let load = UploadLoad {
            upload_count: self.upload_window.count_requests(),
            queued_fetch_count: self
                .fetch_window
                .count_requests()
                .saturating_sub(self.fetch_window.get_status().in_flight_count),
            target_latency: self.upload_window.get_target(),
            initial_capacity: self.initial_capacity * *self.worker_count.lock(),
            utilization_percent: self.view.get_status().map_or(0, |status| status.utilization_percent),
            are_rounds_full: self.view.are_rounds_full(),
        };
        let mut credits = self.credits.lock();
        credits.advance(self.start_time.elapsed(), load);
        credits
    }
}

impl SessionPermit<'_> {
    /// Leaves the credit with the phone.
    pub(in crate::worker) fn record_answer(mut self) {
        self.credit = None;
    }
}

impl Drop for SessionPermit<'_> {
    fn drop(&mut self) {
        if let Some(credit) = &self.credit {
            self.admission.lock_credits().return_credit(credit);
        }
    }
}
