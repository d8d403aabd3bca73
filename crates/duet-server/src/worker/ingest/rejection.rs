//! Has a second worker confirm this operator's part in each rejection.
//!
//! A rejection tells the phone that its upload is never applied. A memory error in one worker could otherwise reject an
//! upload of which another copy is in a round, or soon will be.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::{Event, WorkerId, WorkerInfo};
use duet_dpf::CheckState;
use duet_protocol::http::{ErrorCode, Outcome};
use duet_protocol::{Payload, Request, RequestKind};
use duet_transport::Side;
use futures::future::join_all;

use super::Ingest;
use crate::Failure;
use crate::api::{CheckOpening, CheckResult, RepeatCheck};
use crate::worker::compute::Priority;
use crate::worker::keyring::{Keyring, OpenedUpload, Token};

const CALL_TIMEOUT: Duration = Duration::from_secs(4);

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
                self.confirm_result(self.identity.id, &request, CheckOpening::default(), Err(failure.clone())).await?;
            }
            result
        };
        join_all(opened.into_iter().zip(copies).map(confirm).collect::<Vec<_>>()).await
    }

    /// Confirms the messages of `checker` in each of the `failed` sparsity checks, given with the other operator's opening.
    pub(super) async fn confirm_checks(
        &self,
        checker: WorkerId,
        failed: Vec<(&Request, &CheckState, CheckOpening)>,
    ) -> Result<(), Failure> {
        let confirm = |(request, check, peer_opening): (_, &CheckState, _)| {
            self.confirm_result(checker, request, peer_opening, Ok((check.opening(), check.finish(&peer_opening))))
        };
        join_all(failed.into_iter().map(confirm).collect::<Vec<_>>()).await.into_iter().collect()
    }

    pub(super) async fn handle_repeat_check(
        self: Arc<Self>,
        RepeatCheck { upload, peer_opening }: RepeatCheck,
    ) -> Result<CheckResult> {
        let request = Request::decode(&self.identity.deployment, RequestKind::Upload, upload.0)?;
        // If the caller has damaged the bytes since it authenticated them, this result outvotes its own.
        if let Err(error) = request.verify_signature() {
            return Ok(Err(error.into()));
        }
        let opening_key = self.keyring.get_opening_key(request.get_key_id(self.identity.party)).await?;
        let challenge = self.get_challenge(request.get_header().version).await?;
        let check = move |ingest: &Self| {
            let key =
                request.open_update(ingest.identity.deployment.get_catalog(), ingest.identity.party, &opening_key)?;
            let check = ingest.evaluator.start_checks(&challenge, &[&key]).remove(0);
            Ok((check.opening(), check.finish(&peer_opening)))
        };
        Ok(self.compute.run_with(&self, Priority::Check, check).await)
    }

    /// Returns a refusal unless a worker other than `checker` also computes `result` for `request`.
    async fn confirm_result(
        &self,
        checker: WorkerId,
        request: &Request,
        peer_opening: CheckOpening,
        result: CheckResult,
    ) -> Result<(), Failure> {
        let own_id = self.identity.id;
        let neighbors = self.network.list_neighbors(Side::Own, |member| member.id != checker);
        let mut candidates: Vec<_> =
            neighbors.iter().map(WorkerInfo::get_id).take(3).chain([own_id, checker]).collect();
        candidates.dedup();
        let repeat_check = async |worker: WorkerId| {
            let call = RepeatCheck { upload: Payload(request.as_bytes().clone()), peer_opening };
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
