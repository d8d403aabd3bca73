//! The operator's agreed time, and the check-ins by which a worker learns it.
//!
//! A worker checks in with every coordinator, not only the primary. That also shows each of them whether it could serve
//! the workers.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use duet_control::{CheckInPadding, ClockEstimate, TIMING, WorkerCondition, compute_check_in_interval};
use duet_transport::{Client, Padding, Side};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::api::CheckIn;

/// A clock that is further from the agreed time is logged. It is far below the leeway of a token.
const MAX_SILENT_SKEW: Duration = Duration::from_secs(60);

/// The time that most machines of the operator agree on.
pub(crate) struct Clock {
    start_time: Instant,
    estimate: Mutex<ClockEstimate>,
    is_skewed: Mutex<bool>,
}

impl Default for Clock {
    fn default() -> Self {
        Self { start_time: Instant::now(), estimate: Mutex::default(), is_skewed: Mutex::default() }
    }
}

impl Clock {
    /// Returns the agreed Unix time, or this machine's own until another has been heard.
    pub(crate) fn get_unix_time(&self) -> Duration {
        self.find_agreed_time().unwrap_or_else(read_system_clock)
    }

    /// Returns the agreed Unix time, once a clock has been heard.
    pub(crate) fn find_agreed_time(&self) -> Option<Duration> {
        self.estimate.lock().get_unix_time(self.start_time.elapsed())
    }

    pub(crate) fn record_reading(&self, source: &str, unix_time_ms: u64) {
        self.estimate.lock().handle_reading(self.start_time.elapsed(), source, Duration::from_millis(unix_time_ms));
    }

    /// Logs when this machine's clock starts or stops being wrong.
    pub(crate) fn log_skew(&self) {
        let skew_seconds = read_system_clock().as_secs() as i64 - self.get_unix_time().as_secs() as i64;
        let is_skewed = skew_seconds.unsigned_abs() > MAX_SILENT_SKEW.as_secs();
        match (std::mem::replace(&mut *self.is_skewed.lock(), is_skewed), is_skewed) {
            (false, true) => {
                tracing::warn!(skew_seconds, "this machine's clock is wrong; using the operator's median time")
            }
            (true, false) => tracing::info!("this machine's clock agrees with the others again"),
            _ => {}
        }
    }
}

/// Returns this machine's own Unix time.
pub(crate) fn read_system_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Checks the worker at `address` in with all `coordinators` at once, so that they can compare what they hear.
/// While it `lacks_session`, the check-ins are padded, so that they fail wherever a registration would.
pub(crate) async fn run_check_ins(
    client: Client,
    address: String,
    coordinators: Vec<String>,
    clock: Arc<Clock>,
    count_workers: impl Fn() -> usize,
    get_condition: impl Fn() -> WorkerCondition,
    lacks_session: impl Fn() -> bool,
) -> Result<()> {
    let (client, address, clock) = (&client, &address, &clock);
    let mut were_answered = vec![false; coordinators.len()];
    let mut paddings = vec![CheckInPadding::default(); coordinators.len()];
    loop {
        let (condition, lacks_session) = (get_condition(), lacks_session());
        let are_padded = Vec::from_iter(paddings.iter_mut().map(|padding| padding.start_check_in(lacks_session)));
        let check_in = |((coordinator, was_answered), is_padded)| async move {
            let unix_time_ms = read_system_clock().as_millis() as u64;
            let request = CheckIn {
                address: address.clone(),
                unix_time_ms,
                was_answered,
                condition,
                padding: Padding::new(is_padded),
            };
            let result = client.call(Side::Own, coordinator, request, TIMING.check_in_timeout).await;
            result.map(|(unix_time_ms, _)| clock.record_reading(coordinator, unix_time_ms)).is_ok()
        };
        let calls = join_all(coordinators.iter().map(String::as_str).zip(were_answered).zip(are_padded).map(check_in));
        let interval = compute_check_in_interval(count_workers());
        (were_answered, ()) = tokio::join!(calls, sleep(interval.mul_f64(rand::random_range(0.5..1.5))));
        paddings.iter_mut().zip(&were_answered).for_each(|(padding, is_answered)| padding.end_check_in(*is_answered));
        // In a large operator a failure would be reported long after the coordinator has recovered.
        if interval > TIMING.fitness_window {
            were_answered.fill(true);
        }
        clock.log_skew();
    }
}
