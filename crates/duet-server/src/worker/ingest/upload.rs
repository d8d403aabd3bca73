//! The leader's side of an upload: check it, have both operators store it, and submit it to the ledger.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::TIMING;
use duet_control::{WorkerId, WorkerShortage};
use duet_dpf::{CheckState, UpdateKey};
use duet_ledger::{CheckedUpload, SegmentId, Submission, SubmissionResult};
use duet_protocol::Request;
use duet_protocol::http::ErrorCode;
use duet_transport::{RpcError, Side};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::Ingest;
use super::ack::create_unknown_version_failure;
use super::delegation::StartedChecks;
use crate::api::{CheckOpening, FinishRelay, RelaySegment, Submit};
use crate::primary::create_backoff;
use crate::worker::batching::{Job, respond_to_failures};
use crate::worker::compute::Priority;
use crate::worker::keyring::Token;
use crate::worker::storage::create_disk_full_failure;
use crate::{Failure, Segment};

/// A segment has as many uploads as one core evaluates over this many rows in all, which takes about 200 ms.
const SEGMENT_ROWS_PER_CORE: usize = 32_000_000;
/// A smaller segment wastes calls and syncs, and a larger one takes too long to send.
const SEGMENT_UPLOADS: (usize, usize) = (16, 32);
/// Enough uploads to keep the checks, the disks and the link to the helper busy at once.
const MAX_STORING_UPLOADS: usize = 192;
/// The helper answers at once, unless it has a failed check confirmed.
const FINISH_TIMEOUT: Duration = Duration::from_secs(5);

/// A segment that both operators have stored.
struct StoredSegment {
    submission: Submission,
    /// Why the helper did not check each upload, where it did not.
    helper_failures: Vec<Option<Failure>>,
}

impl Ingest {
    /// Fails if any upload would be refused.
    pub(crate) fn check_availability(&self) -> Result<(), Failure> {
        if let Some(refusal) = self.view.find_refusal() {
            return Err(refusal);
        }
        self.storage.check_space()?;
        self.network.check_peer_links()?;
        match self.view.get_status()?.worker_shortage {
            Some(WorkerShortage::TooFew) => {
                Err(Failure::new(ErrorCode::Unavailable, "an operator has fewer workers than its copy_count"))
            }
            Some(WorkerShortage::DisksFull) => Err(create_disk_full_failure()),
            None => Ok(()),
        }
    }

    /// Returns the encoded ack of `request`.
    pub(crate) async fn handle_upload(&self, request: Request, token: Token) -> Result<Vec<u8>, Failure> {
        // The ledger would decline it too, but only after both operators had built the check table of that version. The
        // status may be one publication behind.
        let base_version = request.get_header().version;
        if base_version > self.view.get_status()?.next_version {
            return Err(create_unknown_version_failure(base_version));
        }
        match self.queue.process_request(request.clone(), token.clone()).await {
            Err(failure) if failure.code == ErrorCode::KeyExpired => self.answer_by_id(&request, token, failure).await,
            result => result,
        }
    }

    pub(crate) async fn run_uploads(self: Arc<Self>) -> Result<()> {
        let mut batches = self.batches.lock().await;
        let upload_count =
            SEGMENT_ROWS_PER_CORE * self.compute.thread_count / self.evaluator.catalog().row_count() as usize;
        let upload_count = upload_count.clamp(SEGMENT_UPLOADS.0, SEGMENT_UPLOADS.1);
        let slots = Arc::new(Semaphore::new(MAX_STORING_UPLOADS / upload_count));
        loop {
            let (jobs, slot) = batches.gather_batch(upload_count, || self.view.get_batch_interval(), &slots).await?;
            tokio::spawn(self.clone().process_uploads(jobs, slot));
        }
    }

    async fn process_uploads(self: Arc<Self>, jobs: Vec<Job>, slot: OwnedSemaphorePermit) {
        // The segment's epoch must not be later than the status that accepts its HPKE keys.
        let epoch = self.view.get_status().map_or(0, |status| status.epoch);
        let requests = jobs.iter().map(|job| Ok((job.request.clone(), job.token.clone()))).collect();
        let opened = self.open_uploads(requests).await;
        let (jobs, opened) = respond_to_failures(jobs, opened);
        if jobs.is_empty() {
            return;
        }
        let window_guard = self.admission.upload_window.add_uploads(jobs.len());
        let stored = tokio::select! {
            result = self.store_segment(epoch, &jobs, opened.into_iter().map(|upload| upload.key).collect()) => result,
            refusal = self.view.wait_for_outage() => Err(refusal),
        };
        drop((slot, window_guard));
        let (result, helper_failures) = match stored {
            Ok(stored) => (self.submit_segment(stored.submission).await, stored.helper_failures),
            Err(failure) => (Err(failure), Vec::new()),
        };
        let result = match result {
            Ok(result) => result,
            Err(failure) => return jobs.into_iter().for_each(|job| job.respond(Err(failure.clone()))),
        };
        let responses = jobs.into_iter().zip(&result.verdicts).zip(helper_failures).map(
            async |((job, verdict), helper_failure)| {
                let response = match helper_failure {
                    Some(failure) => Err(failure),
                    None => self
                        .create_ack(job.request.get_upload_id(), job.request.get_header().version, *verdict, &result)
                        .await
                        .map(|ack| ack.encode()),
                };
                job.respond(response);
            },
        );
        futures::future::join_all(responses.collect::<Vec<_>>()).await;
    }

    /// Has both operators store, check and evaluate the uploads at the same time.
    async fn store_segment(
        self: &Arc<Self>,
        epoch: u64,
        jobs: &[Job],
        keys: Vec<UpdateKey>,
    ) -> Result<StoredSegment, Failure> {
        let mut helpers =
            self.network.list_neighbors(Side::Peer, |member| member.has_space && member.role.evaluates_uploads());
        if helpers.is_empty() {
            helpers = self.network.list_neighbors(Side::Peer, |member| member.has_space);
        }
        if helpers.is_empty() && !self.network.list_neighbors(Side::Peer, |_| true).is_empty() {
            return Err(create_disk_full_failure());
        }
        let status = self.view.get_status()?;
        let requests: Vec<Request> = jobs.iter().map(|job| job.request.clone()).collect();
        let base_versions: Vec<_> = requests.iter().map(|request| request.get_header().version).collect();
        let round = status.arrival_round;
        let segment = self.compute.run(Priority::Check, move || Segment::new(epoch, &requests)).await;
        let tokens = jobs.iter().map(|job| job.token.get_helper_token()).collect();
        let relay = RelaySegment { segment: segment.bytes.clone(), tokens, round };
        let (checks, openings) = tokio::try_join!(
            self.store_and_evaluate(&segment, (keys, base_versions), round),
            self.network.call_least_busy(Side::Peer, helpers, relay, jobs.len())
        )?;
        self.finish_checks(segment.id, jobs, checks, openings).await
    }

    /// Exchanges the second half of each check with `helper`, which has sent its `openings`.
    async fn finish_checks(
        &self,
        segment: SegmentId,
        jobs: &[Job],
        (checker, checks): StartedChecks,
        (helper, openings): (WorkerId, Vec<Result<CheckOpening, Failure>>),
    ) -> Result<StoredSegment, Failure> {
        let finish = |(check, opening): (&CheckState, &Result<_, _>)| {
            opening.as_ref().map(|opening| (check.opening(), check.finish(opening))).unwrap_or_default()
        };
        let leader_messages: Vec<_> = checks.iter().zip(&openings).map(finish).collect();
        let leader_shares: Vec<_> = leader_messages.iter().map(|(_, share)| *share).collect();
        let receipt =
            self.network.call_worker(Side::Peer, helper, FinishRelay { segment, leader_messages }, FINISH_TIMEOUT);
        let receipt = receipt.await.map_err(|error| Failure::from_outage("a worker is unreachable", error))??;
        if receipt.value.segment != segment || [openings.len(), receipt.value.uploads.len()] != [jobs.len(); 2] {
            return Err(Failure::new(ErrorCode::Unavailable, "the helper's receipt is for another segment"));
        }
        let is_truthful = |(job, upload): (&Job, &Option<CheckedUpload>)| {
            upload.as_ref().is_none_or(|upload| upload.describes_request(&job.request, job.token.claims.get_subject()))
        };
        if !jobs.iter().zip(&receipt.value.uploads).all(is_truthful) {
            return Err(Failure::new(ErrorCode::Unavailable, "the helper's receipt names another upload or device"));
        }
        if openings.iter().zip(&receipt.value.uploads).any(|(opening, upload)| opening.is_err() && upload.is_some()) {
            return Err(Failure::new(
                ErrorCode::Unavailable,
                "the helper's receipt names an upload that it has not checked",
            ));
        }
        let get_failed_check = |index: usize| {
            let has_failed = receipt.value.uploads[index].as_ref()?.helper_share != leader_shares[index];
            has_failed.then_some((&jobs[index].request, &checks[index], *openings[index].as_ref().ok()?))
        };
        self.confirm_checks(checker, (0..jobs.len()).filter_map(get_failed_check).collect()).await?;
        let helper_failures = openings.into_iter().map(Result::err).collect();
        Ok(StoredSegment { submission: Submission { receipt, leader_shares }, helper_failures })
    }

    /// Returns the ledger's verdicts. A failure is a refusal only if no call can have reached the ledger.
    pub(super) async fn submit_segment(&self, submission: Submission) -> Result<SubmissionResult, Failure> {
        let deadline = Instant::now() + TIMING.submit_timeout;
        let mut backoff = create_backoff().with_timeout(TIMING.submit_timeout);
        let mut is_ambiguous = false;
        let refusal = loop {
            // Once the outage is known there is no point in waiting for a primary, or for the helper's signature.
            tokio::select! {
                biased;
                refusal = self.view.wait_for_outage() => break refusal,
                () = self.uplink.wait_for_route() => {}
            }
            let result = tokio::select! {
                result = self.uplink.call(Submit { submission: submission.clone() }, deadline - Instant::now()) => result,
                refusal = self.view.wait_for_outage() => Err(RpcError::NoAnswer(refusal.detail)),
            };
            let error = match result {
                Ok(Ok(result)) => return Ok(result),
                Ok(Err(refusal)) => break refusal,
                Err(error) => error,
            };
            is_ambiguous |= !matches!(error, RpcError::NotSent(_));
            if !backoff.wait(self.view.get_batch_interval().mul_f64(rand::random())).await {
                break Failure::from_outage("the ledger is unreachable", error);
            }
        };
        Err(if is_ambiguous {
            Failure::new(ErrorCode::NoVerdict, format!("the upload may be saved, but {refusal}"))
        } else {
            refusal
        })
    }
}
