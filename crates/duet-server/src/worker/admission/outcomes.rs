//! Classifies the results of phones' requests for the worker's [`Outcomes`].

use std::pin::pin;
use std::time::Duration;

use duet_control::{OutcomeReport, Outcomes, WorkerState};
use duet_protocol::http::ErrorCode;
use duet_protocol::{DeviceId, Party, RequestKind};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::Failure;
use crate::worker::view::View;

/// Records which requests succeed, and which fail for a cause that the primary does not know. It sees only those whose
/// token this worker has verified.
pub(crate) struct OutcomeMonitor {
    creation_time: Instant,
    /// Whether the servers ack uploads.
    uploads: Mutex<Outcomes>,
    /// Whether the helper accepts tokens.
    tokens: Mutex<Outcomes>,
}

impl OutcomeMonitor {
    pub(super) fn new() -> Self {
        Self { creation_time: Instant::now(), uploads: Mutex::default(), tokens: Mutex::default() }
    }

    /// Records the result of `response` to a request whose body has arrived, and a failure whenever an upload stalls.
    pub(crate) async fn observe_response<T>(
        &self,
        kind: RequestKind,
        device: DeviceId,
        response: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let (start_time, mut response) = (self.get_time(), pin!(response));
        let result = loop {
            match (timeout(Outcomes::STALL_INTERVAL, &mut response).await, kind) {
                (Ok(result), _) => break result,
                (_, RequestKind::Upload) => self.uploads.lock().record_failure(self.get_time(), start_time, device),
                (_, RequestKind::Fetch | RequestKind::PageFetch) => {}
            }
        };
        match &result {
            Ok(_) => self.tokens.lock().record_success(self.get_time()),
            Err(failure) => self.record_failure(kind, device, failure, start_time),
        }
        result
    }

    /// Records the ack of an upload that both operators have just stored. An ack by ID does not show that they can store one.
    pub(crate) fn record_ack(&self) {
        self.uploads.lock().record_success(self.get_time());
    }

    /// Records that a request was refused before its body was read.
    pub(crate) fn record_refusal(&self, kind: RequestKind, device: DeviceId, failure: &Failure) {
        self.record_failure(kind, device, failure, self.get_time());
    }

    /// Returns the reports on uploads and on tokens.
    pub(crate) fn create_reports(&self, view: &View) -> [OutcomeReport; 2] {
        let is_cause_unknown = view.get_state() == WorkerState::Active
            && view.get_status().is_ok_and(|status| status.refusal.is_none() && status.worker_shortage.is_none());
        [&self.uploads, &self.tokens].map(|outcomes| {
            let mut outcomes = outcomes.lock();
            if !is_cause_unknown {
                outcomes.clear_failures();
            }
            outcomes.create_report(self.get_time())
        })
    }

    /// Every other failure is the fault of the phone.
    fn record_failure(&self, kind: RequestKind, device: DeviceId, failure: &Failure, start_time: Duration) {
        let outcomes = match (kind, failure.code) {
            (RequestKind::Upload, ErrorCode::Unavailable | ErrorCode::NoVerdict | ErrorCode::DiskFull) => &self.uploads,
            _ if failure.is_token_refusal_by(Party::Helper) => &self.tokens,
            _ => return,
        };
        outcomes.lock().record_failure(self.get_time(), start_time, device);
    }

    fn get_time(&self) -> Duration {
        self.creation_time.elapsed()
    }
}
