//! Has a second worker confirm this operator's part in each rejection.
//!
//! A rejection tells the phone that its upload is never applied. A memory error in one worker could otherwise reject an
//! upload of which another copy is in a round, or soon will be. Each operator confirms the hash of the whole transcript, and
//! the leader compares the two, so a message that is damaged after its transfer rejects nobody either.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::{CheckOutcome, Event, WorkerId, WorkerInfo};
use duet_protocol::http::{ErrorCode, Outcome};
use duet_protocol::{Digest, Party, Payload, Request, RequestKind};
use duet_transport::Side;
use futures::future::join_all;

use super::Ingest;
use crate::Failure;
use crate::api::{CheckTranscript, RepeatCheck};
use crate::worker::compute::Priority;
use crate::worker::keyring::{Keyring, OpenedUpload, Token};

const CALL_TIMEOUT: Duration = Duration::from_secs(4);

/// The hash of a transcript if there is one, or why the upload does not open.
type CheckResult = Result<Option<Digest>, Failure>;

impl Ingest {
    /// Authenticates and opens `requests`. A failure that would reject an upload is confirmed first.
    pub(super) async fn open_uploads(
        self: &Arc<Self>,
        requests: Vec<Result<(Request, Token), Failure>>,
    ) -> Vec<Result<OpenedUpload, Failure>> {
        let copies: Vec<_> =
            requests.iter().map(|result| result.as_ref().ok().map(|(request, _)| request.clone())).collect();
        let opened = self.keyring.open_requests(requests, Keyring::open_upload).await;
        let confirm = async |(result, request): (Result<OpenedUpload, Failure>, Option<Request>)| {
            if let (Err(failure), Some(request)) = (&result, request)
                && failure.code.get_outcome() == Outcome::Rejected
            {
                self.confirm_result(self.identity.id, &request, None, Err(failure.clone())).await?;
            }
            result
        };
        join_all(opened.into_iter().zip(copies).map(confirm).collect::<Vec<_>>()).await
    }

    /// Confirms the messages of `checker` in each of the `failed` checks.
    pub(super) async fn confirm_checks(
        &self,
        checker: WorkerId,
        failed: Vec<(&Request, CheckTranscript)>,
    ) -> Result<(), Failure> {
        let confirm = async |(request, transcript): (&Request, CheckTranscript)| {
            let (outcome, hash) = (transcript.get_outcome(), transcript.compute_hash());
            self.confirm_result(checker, request, Some(Box::new(transcript)), Ok(Some(hash))).await?;
            self.metrics.record_failed_check(if outcome == CheckOutcome::OutOfRange { "range" } else { "sparsity" });
            Ok(())
        };
        join_all(failed.into_iter().map(confirm).collect::<Vec<_>>()).await.into_iter().collect()
    }

    pub(super) async fn handle_repeat_check(
        self: Arc<Self>,
        RepeatCheck { upload, transcript }: RepeatCheck,
    ) -> Result<CheckResult> {
        let decode = if self.identity.party == Party::Leader { Request::decode } else { Request::decode_stored };
        let request = decode(&self.identity.deployment, RequestKind::Upload, upload.0)?;
        // If the caller has damaged the bytes since it authenticated them, this result outvotes its own.
        if let Err(error) = request.verify_signature() {
            return Ok(Err(error.into()));
        }
        let opening_key = self.keyring.get_opening_key(request.get_key_id(self.identity.party)).await?;
        let (party, version) = (self.identity.party, request.get_header().version);
        let open = move |ingest: &Self| request.open_update(ingest.evaluator.catalog(), party, &opening_key);
        let (key, transcript) = match (self.compute.run_with(&self, Priority::Check, open).await, transcript) {
            (Ok(key), Some(transcript)) => (key, transcript),
            (result, _) => return Ok(result.map(|_| None).map_err(Failure::from)),
        };
        let (sparsity, range) = (self.get_sparsity_challenge(version).await?, self.get_range_challenge(version).await?);
        let check = move |ingest: &Self| {
            let check = ingest.evaluator.check_keys(&sparsity, &[(&key, &range)], None)?.remove(0);
            anyhow::Ok(transcript.recompute(party, &check)?)
        };
        Ok(Ok(Some(self.compute.run_with(&self, Priority::Check, check).await?.compute_hash())))
    }

    /// Returns a refusal unless a worker other than `checker` also computes `result` for `request`.
    async fn confirm_result(
        &self,
        checker: WorkerId,
        request: &Request,
        transcript: Option<Box<CheckTranscript>>,
        result: CheckResult,
    ) -> Result<(), Failure> {
        let own_id = self.identity.id;
        let neighbors = self.network.list_neighbors(Side::Own, |member| member.id != checker);
        let mut candidates: Vec<_> =
            neighbors.iter().map(WorkerInfo::get_id).take(3).chain([own_id, checker]).collect();
        candidates.dedup();
        let repeat_check = async |worker: WorkerId| {
            let call = RepeatCheck { upload: Payload(request.as_bytes().clone()), transcript: transcript.clone() };
            Ok(self.network.call_worker(Side::Own, worker, call, CALL_TIMEOUT).await?)
        };
        let known = Some((checker, result.clone()));
        match self
            .voting
            .decide_result(known, &candidates, repeat_check, |worker, _, _| Event::WrongCheck(worker))
            .await
        {
            Ok(agreed) if agreed == result => Ok(()),
            Ok(_) => Err(Failure::new(ErrorCode::Unavailable, "a worker has made an error in checking an upload")),
            Err(error) => Err(Failure::from_outage("no second worker can confirm that an upload is invalid", error)),
        }
    }
}
