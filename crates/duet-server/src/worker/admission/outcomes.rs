//! Classifies the results of uploads for the worker's [`UploadOutcomes`].

use std::pin::pin;
use std::time::Duration;

use duet_control::{UploadOutcomes, UploadReport, WorkerState};
use duet_protocol::http::ErrorCode;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::Failure;
use crate::worker::view::View;

/// Records which uploads are acked, and which the servers fail for a cause that the primary does not know.
pub(crate) struct UploadMonitor {
    creation_time: Instant,
    outcomes: Mutex<UploadOutcomes>,
}

impl UploadMonitor {
    pub(super) fn new() -> Self {
        Self { creation_time: Instant::now(), outcomes: Mutex::default() }
    }

    /// Records the result of `upload`, whose body has arrived, and a failure whenever it stalls.
    pub(crate) async fn observe_upload<T>(
        &self,
        upload: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let (start_time, mut upload) = (self.get_time(), pin!(upload));
        let result = loop {
            match timeout(UploadOutcomes::STALL_INTERVAL, &mut upload).await {
                Ok(result) => break result,
                Err(_) => self.outcomes.lock().record_failure(self.get_time(), start_time),
            }
        };
        match &result {
            Ok(_) => self.outcomes.lock().record_ack(self.get_time()),
            Err(failure) => self.record_failure(failure, start_time),
        }
        result
    }

    /// Records that an upload was refused before its body was read.
    pub(crate) fn record_refusal(&self, failure: &Failure) {
        self.record_failure(failure, self.get_time());
    }

    pub(crate) fn create_report(&self, view: &View) -> UploadReport {
        let is_cause_unknown = view.get_state() == WorkerState::Active
            && view.get_status().is_ok_and(|status| status.refusal.is_none() && status.worker_shortage.is_none());
        let mut outcomes = self.outcomes.lock();
        if !is_cause_unknown {
            outcomes.clear_failures();
        }
        outcomes.create_report(self.get_time())
    }

    /// A phone can cause every other code by itself.
    fn record_failure(&self, failure: &Failure, start_time: Duration) {
        if matches!(failure.code, ErrorCode::Unavailable | ErrorCode::NoVerdict | ErrorCode::DiskFull) {
            self.outcomes.lock().record_failure(self.get_time(), start_time);
        }
    }

    fn get_time(&self) -> Duration {
        self.creation_time.elapsed()
    }
}
