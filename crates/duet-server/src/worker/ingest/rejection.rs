//! Has a second worker confirm this operator's part in each rejection.
//!
//! A rejection tells the phone that its upload is never applied. A memory error in one worker could otherwise reject an
//! upload of which another copy is in a round, or soon will be. Each operator confirms the hash of the whole transcript, and
//! the leader compares the two, so a message that is damaged after its transfer rejects nobody either.
//!
//! A repetition has each range computed by another worker than the first time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use duet_control::{CheckOutcome, Event, RangeId, WorkerId, WorkerInfo};
use duet_dpf::{PartialCheck, UpdateKey};
use duet_protocol::http::{ErrorCode, Outcome};
use duet_protocol::{Digest, Party, Payload, Request, RequestKind, Version, encode, hash_bytes};
use duet_transport::Side;
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;

use super::Ingest;
use super::delegation::StartedCheck;
use crate::Failure;
use crate::api::{CheckTranscript, RepeatCheck, RepeatRangeCheck, RepeatedCheck, SecretShare};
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
                self.confirm_result(&request, None, Vec::new(), RepeatedCheck::new(Err(failure.clone()), &[])).await?;
            }
            result
        };
        join_all(opened.into_iter().zip(copies).map(confirm).collect::<Vec<_>>()).await
    }

    /// Confirms this operator's messages in each of the `failed` checks.
    pub(super) async fn confirm_checks(
        &self,
        failed: Vec<(&Request, &StartedCheck, CheckTranscript)>,
    ) -> Result<(), Failure> {
        let confirm = async |(request, check, transcript): (&Request, &StartedCheck, CheckTranscript)| {
            let (outcome, hash) = (transcript.get_outcome(), transcript.compute_hash());
            let checkers = check.parts.iter().map(|(range, worker, _)| (*range, *worker)).collect();
            let result = RepeatedCheck::new(Ok(Some(hash)), &check.parts);
            self.confirm_result(request, Some(Box::new(transcript)), checkers, result).await?;
            self.metrics.record_failed_check(if outcome == CheckOutcome::OutOfRange { "range" } else { "sparsity" });
            Ok(())
        };
        join_all(failed.into_iter().map(confirm).collect::<Vec<_>>()).await.into_iter().collect()
    }

    pub(super) async fn handle_repeat_check(
        self: Arc<Self>,
        RepeatCheck { upload, transcript, checkers }: RepeatCheck,
    ) -> Result<RepeatedCheck> {
        let ((version, share, key), transcript) = match (self.open_key(upload.clone()).await?, transcript) {
            (Ok(opened), Some(transcript)) => (opened, transcript),
            (result, _) => return Ok(RepeatedCheck::new(result.map(|_| None), &[])),
        };
        // This worker's result then replaces the first in the vote, so it may repeat its own terms.
        let is_first_voter = checkers.first().is_some_and(|(_, checker)| *checker == self.identity.id);
        let repeat_range = async |(range, checker): (RangeId, WorkerId)| {
            let workers = match is_first_voter && checker == self.identity.id {
                true => Vec::new(),
                false => self.list_repeaters(range, checker)?,
            };
            if workers.is_empty() {
                return Ok((range, self.identity.id, self.check_key(version, key.clone(), range).await?));
            }
            let request = RepeatRangeCheck { upload: upload.clone(), range };
            let (worker, part) = self.network.call_hedged(Side::Own, &workers, request).await?;
            anyhow::Ok((range, worker, part))
        };
        let parts = try_join_all(Vec::from_iter(checkers.into_iter().map(repeat_range))).await?;
        let key_terms = self.compute_key_terms(vec![(upload.0, (version, share))]).await?;
        let check = StartedCheck::combine(&key_terms[0], parts)?;
        let hash = transcript.recompute(self.identity.party, &check.state)?.compute_hash();
        Ok(RepeatedCheck::new(Ok(Some(hash)), &check.parts))
    }

    pub(super) async fn handle_repeat_range_check(
        self: Arc<Self>,
        RepeatRangeCheck { upload, range }: RepeatRangeCheck,
    ) -> Result<Result<PartialCheck, Failure>> {
        let (version, _, key) = self.open_key(upload).await??;
        Ok(Ok(self.check_key(version, key, range).await?))
    }

    /// Returns the workers other than `checker` to ask for the terms of `range`, or none if this one should compute them.
    /// Those of other ranges come last, so that the confirmation depends on no single worker.
    fn list_repeaters(&self, range: RangeId, checker: WorkerId) -> Result<Vec<WorkerInfo>> {
        let is_checker = checker == self.identity.id;
        let mut workers =
            self.network.list_neighbors(Side::Own, |member| member.id != checker && member.range == range);
        workers.retain(|worker| self.network.is_healthy(Side::Own, worker.get_id()));
        if !is_checker && (workers.is_empty() || range == self.view.get_range()) {
            return Ok(Vec::new());
        }
        workers.extend((!is_checker).then(|| self.identity.info.clone()));
        let mut others = self.network.list_neighbors(Side::Own, |member| member.id != checker);
        others.retain(|other| !workers.contains(other));
        workers.extend(others);
        ensure!(!workers.is_empty(), "no other worker can repeat the check of range {range}");
        Ok(workers)
    }

    /// Returns the base version, the secret share and the key of `upload`, or why it does not open.
    async fn open_key(
        self: &Arc<Self>,
        upload: Payload,
    ) -> Result<Result<(Version, SecretShare, Arc<UpdateKey>), Failure>> {
        let decode = if self.identity.party == Party::Leader { Request::decode } else { Request::decode_stored };
        let request = decode(&self.identity.deployment, RequestKind::Upload, upload.0)?;
        // If the caller has damaged the bytes since it authenticated them, this result outvotes its own.
        if let Err(error) = request.verify_signature() {
            return Ok(Err(error.into()));
        }
        let opening_key = self.keyring.get_opening_key(request.get_key_id(self.identity.party)).await?;
        let (party, version) = (self.identity.party, request.get_header().version);
        let open = move |ingest: &Self| {
            let catalog = ingest.identity.deployment.get_catalog();
            let share = request.open_update_share(catalog, party, &opening_key)?;
            let key = UpdateKey::decode(catalog, party, request.get_public_share(), &share)?;
            Ok::<_, duet_protocol::Error>((version, SecretShare::new(share), Arc::new(key)))
        };
        Ok(self.compute.run_with(self, Priority::Check, open).await.map_err(Failure::from))
    }

    async fn check_key(
        self: &Arc<Self>,
        version: Version,
        key: Arc<UpdateKey>,
        range: RangeId,
    ) -> Result<PartialCheck> {
        let (evaluator, sparsity) = (self.get_evaluator(range)?, self.get_sparsity_challenge(version, range).await?);
        let range_challenge = self.get_range_challenge(version).await?;
        let check = move || evaluator.check_range(&sparsity, &[(&key, &range_challenge)], None);
        Ok(self.compute.run(Priority::Check, check).await?.remove(0))
    }

    /// Returns the workers to ask in turn in a vote that starts from the result of `first_voter`.
    fn list_voters(&self, first_voter: WorkerId) -> Vec<WorkerId> {
        let neighbors = self.network.list_neighbors(Side::Own, |member| member.id != first_voter);
        let mut voters: Vec<_> =
            neighbors.iter().map(WorkerInfo::get_id).take(3).chain([self.identity.id, first_voter]).collect();
        voters.dedup();
        voters
    }

    /// Reports the worker that is wrong, given that `checker` has evaluated `range` of `upload` with a key whose ID is not
    /// `own_key_id`. Either worker may have erred, so a vote decides.
    pub(super) async fn report_key_mismatch(
        &self,
        upload: Bytes,
        own_key_id: [u8; 16],
        range: RangeId,
        (checker, checker_key_id): (WorkerId, [u8; 16]),
    ) {
        let compute_key_id = async |worker: WorkerId| {
            let call = RepeatRangeCheck { upload: Payload(upload.clone()), range };
            Ok(self.network.call_worker(Side::Own, worker, call, CALL_TIMEOUT).await??.get_key_id())
        };
        let (known, voters) = (Some((checker, checker_key_id)), self.list_voters(checker));
        let vote = self.voting.decide_result(known, &voters, compute_key_id, |voter, _, _| Event::WrongCheck(voter));
        // The refusal of the segment waits for the vote.
        match timeout(CALL_TIMEOUT, vote).await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(key_id) if key_id != own_key_id => self.events.push(Event::WrongCheck(self.identity.id), false),
            Ok(_) => {}
            Err(error) => tracing::warn!(error = format!("{error:#}"), "cannot find the worker with a wrong key ID"),
        }
    }

    /// Returns a refusal unless workers other than the `checkers` of each range also compute `result` for `request`.
    async fn confirm_result(
        &self,
        request: &Request,
        transcript: Option<Box<CheckTranscript>>,
        checkers: Vec<(RangeId, WorkerId)>,
        result: RepeatedCheck,
    ) -> Result<(), Failure> {
        let own_id = self.identity.id;
        let first_voter = checkers.first().map_or(own_id, |(_, checker)| *checker);
        let candidates = self.list_voters(first_voter);
        let repeat_check = async |worker: WorkerId| {
            let upload = Payload(request.as_bytes().clone());
            let call = RepeatCheck { upload, transcript: transcript.clone(), checkers: checkers.clone() };
            Ok(self.network.call_worker(Side::Own, worker, call, CALL_TIMEOUT).await?)
        };
        let find_wrong_worker = |voter, wrong: &RepeatedCheck, right: &RepeatedCheck| {
            let part = wrong.parts.iter().zip(&right.parts).find(|((_, wrong), (_, right))| wrong != right);
            // If all terms were right, the error is in the messages that were computed from them.
            let combiner = if *wrong == result { own_id } else { voter };
            Event::WrongCheck(part.map_or(combiner, |((worker, _), _)| *worker))
        };
        let known = Some((first_voter, result.clone()));
        match self.voting.decide_result(known, &candidates, repeat_check, find_wrong_worker).await {
            Ok(agreed) if agreed == result => Ok(()),
            Ok(_) => Err(Failure::new(ErrorCode::Unavailable, "a worker has made an error in checking an upload")),
            Err(error) => Err(Failure::from_outage("no second worker can confirm that an upload is invalid", error)),
        }
    }
}

impl RepeatedCheck {
    fn new(result: Result<Option<Digest>, Failure>, parts: &[(RangeId, WorkerId, PartialCheck)]) -> Self {
        Self { result, parts: parts.iter().map(|(_, worker, part)| (*worker, hash_bytes(&encode(part)))).collect() }
    }
}
