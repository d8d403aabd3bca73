//! Admits requests within fixed limits of memory and time.

mod body;
mod budget;
mod credits;
mod leases;
mod outcomes;
mod refusals;
mod sessions;
mod trees;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use duet_protocol::{Deployment, DeviceId, IndexRecord, RequestKind};
use duet_transport::{ConnectionHandle, ProtectionGuard, Source};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use self::body::BufferPool;
use self::budget::{Budget, Reservation};
use self::leases::{LeaseRecords, LeaseStore};
use self::outcomes::OutcomeMonitor;
use self::refusals::UsedTickets;
pub(super) use self::refusals::{TicketIssuer, TicketUse};
pub(super) use self::sessions::{SessionAdmission, SessionPermit};
use self::trees::TreeCache;
pub(super) use self::trees::parse_header;
pub(super) use self::window::{BatchPermit, VECTOR_KEY_COUNT, Window};
use super::batching::create_overload_failure;
use super::limits::Limits;
use crate::Failure;
use crate::failure::LocalLimit;

/// A phone has one request in progress. The others are attempts whose connections broke, and that have yet to time out.
const MAX_REQUESTS_PER_DEVICE: usize = 4;
/// One part in this many of the memory for bodies is reserved for devices that have been refused.
const RETRY_BUDGET_DIVISOR: usize = 8;
/// The answers to page fetches may fill this part of the memory for bodies, so that slow refreshes stop no session.
const PAGE_ANSWER_FRACTION: f64 = 0.5;
/// Covers the record and the Gram matrix that come with an answer.
const MAX_ANSWER_HEADER_BYTES: usize = 12 << 10;
/// The memory for the lists that clients have yet to read: 20 lists of 200,000 uploads.
const RESPONSE_BUDGET_BYTES: usize = 64 << 20;
/// Reads of records and lists need no token, so only this many run at once.
const MAX_PUBLIC_READS: usize = 8;

/// The number of requests in progress for each device that has any.
type RequestCounts = Arc<Mutex<BTreeMap<DeviceId, usize>>>;

pub(super) struct AdmissionControl {
    request_counts: RequestCounts,
    pub(super) outcome_monitor: OutcomeMonitor,
    body_budget: Arc<Budget>,
    /// A request that `body_budget` refuses may use the fraction of this that equals its priority.
    retry_budget: Arc<Budget>,
    buffers: Arc<BufferPool>,
    response_budget: Arc<Budget>,
    public_reads: Semaphore,
    relays: Semaphore,
    pub(super) upload_window: Arc<Window>,
    pub(super) fetch_window: Arc<Window>,
    max_relayed_requests: usize,
    pub(super) used_tickets: UsedTickets,
    pub(super) trees: TreeCache,
    /// It has the budget of `trees`, which a helper does not use.
    pub(super) lease_store: LeaseStore,
    pub(super) lease_records: LeaseRecords,
}

/// An authenticated request's claim to its connection and to the memory for its body.
pub(super) struct RequestPermit<'a> {
    admission: &'a AdmissionControl,
    slot: Arc<RequestSlot>,
    source: Option<Source>,
    priority: f64,
    max_bytes: usize,
    _memory: Reservation,
    _protection: Option<ProtectionGuard>,
}

impl Default for AdmissionControl {
    fn default() -> Self {
        Self::new(Limits::MAX)
    }
}

impl AdmissionControl {
    pub(super) fn new(limits: Limits) -> Self {
        let retry_bytes = limits.body_bytes / RETRY_BUDGET_DIVISOR;
        Self {
            request_counts: Arc::default(),
            outcome_monitor: OutcomeMonitor::new(),
            body_budget: Budget::new(limits.body_bytes - retry_bytes),
            retry_budget: Budget::new(retry_bytes),
            buffers: BufferPool::new(limits.body_bytes / 4),
            response_budget: Budget::new(RESPONSE_BUDGET_BYTES),
            public_reads: Semaphore::new(MAX_PUBLIC_READS),
            upload_window: Arc::default(),
            fetch_window: Arc::default(),
            relays: Semaphore::new(limits.relayed_request_count),
            max_relayed_requests: limits.relayed_request_count,
            used_tickets: UsedTickets::new(),
            trees: TreeCache::new(limits.tree_bytes),
            lease_store: LeaseStore::new(limits.tree_bytes),
            lease_records: LeaseRecords::new(),
        }
    }

    /// Returns empty budgets for `limits`, with the same windows. The requests that hold the present budgets must have ended.
    pub(super) fn with_limits(&self, limits: Limits) -> Self {
        Self { upload_window: self.upload_window.clone(), fetch_window: self.fetch_window.clone(), ..Self::new(limits) }
    }

    /// Reserves all that a body of `max_bytes` needs, so that no request fails for lack of memory once it is being sent.
    /// A worker that is embedded without sockets has no `connection`.
    /// `priority` is from 0 for a device that has not been refused, toward 1 for the longest wait.
    pub(super) fn admit_request(
        &self,
        device: DeviceId,
        connection: Option<&ConnectionHandle>,
        max_bytes: usize,
        priority: f64,
    ) -> Result<RequestPermit<'_>, Failure> {
        let mut request_counts = self.request_counts.lock();
        if request_counts.get(&device) >= Some(&MAX_REQUESTS_PER_DEVICE) {
            return Err(create_request_limit_failure());
        }
        let source = connection.map(ConnectionHandle::get_source);
        let _memory = self.reserve_bytes(source, max_bytes, (1.0, priority))?;
        *request_counts.entry(device).or_default() += 1;
        let _protection = connection.map(ConnectionHandle::protect);
        let slot = Arc::new(RequestSlot { request_counts: self.request_counts.clone(), device });
        Ok(RequestPermit { admission: self, slot, source, priority, max_bytes, _memory, _protection })
    }

    /// Reserves within `fraction` of the budget for bodies, or else within `priority` of that part of the one for retries.
    fn reserve_bytes(
        &self,
        source: Option<Source>,
        size_bytes: usize,
        (fraction, priority): (f64, f64),
    ) -> Result<Reservation, Failure> {
        (self.body_budget.reserve_bytes_within(fraction, source, size_bytes))
            .or_else(|_| self.retry_budget.reserve_bytes_within(fraction * priority, source, size_bytes))
    }

    /// Returns `bytes`, which count against the budget for responses until the connection has sent or dropped them.
    pub(super) fn admit_response(&self, connection: Option<&ConnectionHandle>, bytes: Bytes) -> Result<Bytes, Failure> {
        let size_bytes = bytes.len().min(RESPONSE_BUDGET_BYTES / 2);
        let _memory = self.response_budget.reserve_bytes(connection.map(ConnectionHandle::get_source), size_bytes)?;
        Ok(Bytes::from_owner(AdmittedResponse { bytes, _memory, _slot: None }))
    }

    pub(super) fn admit_relay(&self, request_count: usize) -> Result<SemaphorePermit<'_>, Failure> {
        let permit_count = request_count.try_into().unwrap_or(u32::MAX);
        self.relays.try_acquire_many(permit_count).map_err(|_| create_overload_failure())
    }

    pub(super) fn count_relayed_requests(&self) -> u32 {
        (self.max_relayed_requests - self.relays.available_permits()) as u32
    }

    pub(super) async fn admit_public_read(&self) -> Result<SemaphorePermit<'_>, Failure> {
        let permit = tokio::time::timeout(Duration::from_secs(1), self.public_reads.acquire()).await;
        permit.ok().and_then(Result::ok).ok_or_else(create_overload_failure)
    }
}

fn create_request_limit_failure() -> Failure {
    let detail = format!("the device already has {MAX_REQUESTS_PER_DEVICE} requests in progress at this worker");
    Failure::from_limit(LocalLimit::Device, detail)
}

impl RequestPermit<'_> {
    /// Reserves the memory of the answer to a request of `kind`, which a slow phone holds long after the request has ended. An
    /// ack fits the buffers of its connection.
    pub(super) fn reserve_answer(&self, deployment: &Deployment, kind: RequestKind) -> Result<AnswerPermit, Failure> {
        let (size_bytes, fraction) = match kind {
            RequestKind::Upload => return Ok(AnswerPermit(None)),
            RequestKind::Fetch => (deployment.get_catalog().fetch_answer_bytes() + MAX_ANSWER_HEADER_BYTES, 1.0),
            RequestKind::PageFetch => (IndexRecord::get_response_length(deployment), PAGE_ANSWER_FRACTION),
        };
        let memory = self.admission.reserve_bytes(self.source, size_bytes, (fraction, self.priority))?;
        Ok(AnswerPermit(Some((memory, self.slot.clone()))))
    }

    /// Returns the request's body. A client that expects `100 Continue` sends it only now.
    ///
    /// `sent_bytes` is the length that the client has declared, or 0.
    pub(super) async fn read_body(
        &self,
        deployment: &Deployment,
        body: Body,
        sent_bytes: u64,
    ) -> Result<Bytes, Failure> {
        self.admission.buffers.read_body(deployment, body, self.max_bytes, sent_bytes).await
    }
}

/// One of a device's requests in progress, which lasts until its answer is sent.
struct RequestSlot {
    request_counts: RequestCounts,
    device: DeviceId,
}

impl Drop for RequestSlot {
    fn drop(&mut self) {
        let mut request_counts = self.request_counts.lock();
        if let Some(count @ 2..) = request_counts.remove(&self.device) {
            request_counts.insert(self.device, count - 1);
        }
    }
}

/// The memory of an answer.
pub(super) struct AnswerPermit(Option<(Reservation, Arc<RequestSlot>)>);

impl AnswerPermit {
    /// Returns `answer`, which keeps the reservation until the connection has sent or dropped it.
    pub(super) fn attach_answer(self, mut answer: Vec<u8>) -> Bytes {
        let Some((_memory, slot)) = self.0 else { return answer.into() };
        answer.shrink_to_fit();
        Bytes::from_owner(AdmittedResponse { bytes: answer.into(), _memory, _slot: Some(slot) })
    }
}

struct AdmittedResponse {
    bytes: Bytes,
    _memory: Reservation,
    _slot: Option<Arc<RequestSlot>>,
}

impl AsRef<[u8]> for AdmittedResponse {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use duet_protocol::http::ErrorCode;

    use super::*;

    #[test]
    fn a_device_has_a_few_requests_at_once_and_a_refusal_uses_up_none() {
        let admission = AdmissionControl::default();
        let admit = |byte, max_bytes| admission.admit_request(DeviceId([byte; 16]), None, max_bytes, 0.0);
        assert!(admit(0, Limits::MAX.body_bytes).is_err());
        let mut permits = Vec::from_iter((0..MAX_REQUESTS_PER_DEVICE).map(|_| admit(0, 1).unwrap()));
        assert_eq!(admit(0, 1).err().unwrap().code, ErrorCode::Overloaded);
        assert!(admit(1, 1).is_ok());
        permits.pop();
        assert!(admit(0, 1).is_ok());
        drop(permits);
        assert!(admission.request_counts.lock().is_empty());
    }

    #[test]
    fn unread_answers_stay_within_the_memory_for_bodies_and_those_of_pages_leave_room_for_sessions() {
        let (admission, deployment) = (AdmissionControl::default(), crate::fixture::create_deployment());
        let answer = |kind| {
            let permit = admission.admit_request(DeviceId(rand::random()), None, 1, 0.0)?;
            Ok::<_, Failure>(permit.reserve_answer(&deployment, kind)?.attach_answer(Vec::new()))
        };
        let answers = Vec::from_iter((0..100_000).map_while(|_| answer(RequestKind::PageFetch).ok()));
        let size_bytes = answers.len() * IndexRecord::get_response_length(&deployment);
        assert!((Limits::MAX.body_bytes / 4..=Limits::MAX.body_bytes / 2).contains(&size_bytes), "{size_bytes}");
        assert!(answer(RequestKind::Fetch).is_ok() && answer(RequestKind::Upload).is_ok());
        drop(answers);
        assert!(answer(RequestKind::PageFetch).is_ok());
    }

    #[test]
    fn an_unread_answer_counts_as_a_request_of_its_device() {
        let (admission, deployment) = (AdmissionControl::default(), crate::fixture::create_deployment());
        let create_answer = || {
            let permit = admission.admit_request(DeviceId([0; 16]), None, 1, 0.0).ok()?;
            Some(permit.reserve_answer(&deployment, RequestKind::Fetch).unwrap().attach_answer(Vec::new()))
        };
        let mut answers = Vec::from_iter((0..10).map_while(|_| create_answer()));
        assert_eq!(answers.len(), MAX_REQUESTS_PER_DEVICE);
        answers.pop();
        assert!(create_answer().is_some());
    }

    #[test]
    fn a_refused_device_gets_memory_that_later_ones_do_not() {
        let admission = AdmissionControl::default();
        let admit = |byte, priority| {
            admission.admit_request(DeviceId([byte; 16]), None, Limits::MAX.body_bytes / 64, priority).ok()
        };
        let _permits = Vec::from_iter((1..100).map_while(|byte| admit(byte, 0.0)));
        assert!(admit(0, 0.0).is_none() && admit(0, 0.5).is_some());
    }

    /// One request ends in each second, and a new device asks just before the one that was refused first.
    /// Returns whether that device is admitted within 120 s.
    fn is_admitted_during_churn(sends_ticket: bool) -> bool {
        let admission = AdmissionControl::default();
        let admit = |byte, priority| {
            admission.admit_request(DeviceId([byte; 16]), None, Limits::MAX.body_bytes / 16, priority).ok()
        };
        let create_issuer = |unix_seconds| TicketIssuer {
            key: duet_protocol::Secret([0; 32]),
            device: DeviceId([0; 16]),
            unix_time: Duration::from_secs(unix_seconds),
        };
        let mut permits = Vec::from_iter((1..100).map_while(|byte| admit(byte, 0.0)));
        assert!(admit(0, 0.0).is_none());
        let mut ticket = create_issuer(1000).issue_ticket(None);
        (100..220).zip(1001..).any(|(byte, unix_seconds)| {
            permits.pop().expect("a request is in progress");
            permits.extend(admit(byte, 0.0));
            let (issuer, sent_ticket) = (create_issuer(unix_seconds), sends_ticket.then_some(ticket.as_str()));
            let is_admitted = admit(0, issuer.compute_priority(sent_ticket)).is_some();
            ticket = issuer.issue_ticket(sent_ticket);
            is_admitted
        })
    }

    #[test]
    fn a_refused_device_is_admitted_before_later_ones() {
        assert!(is_admitted_during_churn(true), "later devices were admitted for 120 s, and the first was not");
        assert!(!is_admitted_during_churn(false), "the workload does not starve a device that sends no ticket");
    }

    #[test]
    fn a_response_counts_against_the_budget_until_its_last_part_is_dropped() {
        let admission = AdmissionControl::default();
        let bytes = Bytes::from(vec![0; RESPONSE_BUDGET_BYTES + 1]);
        let unsent_part = admission.admit_response(None, bytes.clone()).unwrap().slice(1..);
        assert!(admission.admit_response(None, bytes.clone()).is_err());
        drop(unsent_part);
        assert!(admission.admit_response(None, bytes).is_ok());
    }
}
