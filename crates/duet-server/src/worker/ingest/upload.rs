//! The leader's side of an upload: check it, have both operators store it, and submit it to the ledger.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::{CheckOutcome, TIMING, WorkerId, WorkerShortage};
use duet_ledger::{CheckedUpload, SegmentId, Submission, SubmissionResult, Verdict};
use duet_protocol::http::ErrorCode;
use duet_protocol::{OutcomeQuery, Parameters, Request, Round, Version};
use duet_transport::{RpcError, Side};
use tokio::time::Instant;

use super::Ingest;
use super::ack::create_unknown_version_failure;
use super::delegation::StartedCheck;
use crate::api::{CheckTranscript, FinishRelay, HelperMessage, LeaderMessage, RelayResult, RelaySegment, Submit};
use crate::primary::create_backoff;
use crate::worker::admission::BatchPermit;
use crate::worker::batching::{Job, fail_batch, respond_to_failures};
use crate::worker::compute::Priority;
use crate::worker::keyring::{OpenedUpload, Token, authenticate_request};
use crate::worker::storage::create_disk_full_failure;
use crate::{Failure, Segment};

/// A segment has as many uploads as one core evaluates over this many rows in all, which takes about 200 ms.
const SEGMENT_ROWS_PER_CORE: usize = 32_000_000;
/// A smaller segment wastes calls and syncs, and a larger one takes too long to send.
const SEGMENT_UPLOADS: (usize, usize) = (16, 32);
/// A pass that checks every row takes about this many times as long as one that does not.
const FULL_CHECK_COST_FACTOR: u32 = 3;
/// That factor raises a thread's rows to at most this many, so that the target latency stays well below a call's timeout.
const MAX_WEIGHTED_ROWS: u32 = 4_000_000;
/// The helper answers at once, unless it has a failed check confirmed.
const FINISH_TIMEOUT: Duration = Duration::from_secs(5);

/// A segment that both operators have stored.
struct StoredSegment {
    submission: Submission,
    /// The result of each upload's checks, or why the helper did not check it.
    outcomes: Vec<Result<CheckOutcome, Failure>>,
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
    pub(crate) async fn handle_upload(self: &Arc<Self>, request: Request, token: Token) -> Result<Vec<u8>, Failure> {
        let base_version = request.get_header().version;
        if !self.has_expired(base_version)? {
            match self.check_and_submit(&request, &token).await {
                Err(failure) if failure.code == ErrorCode::KeyExpired => {
                    return self.answer_by_id(&request, token, failure).await;
                }
                Err(failure) if failure.code == ErrorCode::Unavailable && self.has_expired(base_version)? => {}
                result => return result,
            }
        }
        // The checked rows and the limits of so old a version are no longer known, and the upload needs no check.
        let (request, _) = authenticate_request(request, &token)?;
        let query = OutcomeQuery::from_request(request.get_upload_id(), request.as_bytes())?;
        match self.handle_outcome_query(query, token).await {
            Err(failure) if failure.code == ErrorCode::Expired => Err(self.create_expiry_failure(base_version)),
            result => result.map(|ack| ack.encode()),
        }
    }

    /// Returns whether an upload that was trained on `base_version` can no longer enter a round.
    fn has_expired(&self, base_version: Version) -> Result<bool, Failure> {
        let (status, parameters) = (self.view.get_status()?, self.identity.deployment.get_parameters());
        Ok(base_version < status.min_base_version
            || base_version.0.saturating_add(parameters.max_staleness.into()) <= status.open_round.0)
    }

    async fn check_and_submit(self: &Arc<Self>, request: &Request, token: &Token) -> Result<Vec<u8>, Failure> {
        // The ledger would decline it too, but only after both operators had built the check table of that version. The
        // status may be one publication behind.
        let base_version = request.get_header().version;
        if base_version > self.view.get_status()?.next_version {
            return Err(create_unknown_version_failure(base_version));
        }
        // An upload that must wait for its base version does so here, where it delays no segment.
        self.get_range_challenge(base_version).await?;
        self.queue.process_request(request.clone(), token.clone()).await
    }

    pub(crate) async fn run_uploads(self: Arc<Self>) -> Result<()> {
        let mut batches = self.batches.lock().await;
        let (window, row_count) = (&self.admission.upload_window, self.identity.deployment.get_geometry().row_count);
        loop {
            // The ranges evaluate a segment at the same time.
            let thread_count = self.compute.get_thread_count() as u32 * u32::from(self.view.get_range().count);
            let changes = self.view.get_status().ok().map(|status| status.parameters);
            let parameters = self.identity.deployment.get_parameters().apply_changes(changes);
            let rows_per_thread = weight_rows(row_count.div_ceil(thread_count), &parameters);
            let upload_count = choose_segment_size(rows_per_thread);
            // The screening and the submission each wait for half a batch interval at a gateway.
            window.set_target(rows_per_thread, self.view.get_batch_interval());
            let get_linger = || self.view.get_batch_interval().max(window.get_saturated_linger(upload_count));
            let (jobs, permit) = batches.gather_batch(upload_count, get_linger).await?;
            window.set_epoch(self.view.get_status().map_or(0, |status| status.epoch));
            self.metrics.record_window("upload", window.get_status().limit);
            tokio::spawn(self.clone().process_uploads(jobs, permit));
        }
    }

    async fn process_uploads(self: Arc<Self>, jobs: Vec<Job>, permit: BatchPermit) {
        // The segment's epoch must not be later than the status that accepts its HPKE keys.
        let epoch = self.view.get_status().map_or(0, |status| status.epoch);
        let requests = jobs.iter().map(|job| Ok((job.request.clone(), job.token.clone()))).collect();
        let opened = self.open_uploads(requests).await;
        let (jobs, opened) = respond_to_failures(jobs, opened);
        let ((jobs, opened), round) =
            self.metrics.time_stage("upload_screening", self.screen_uploads(jobs, opened)).await;
        if jobs.is_empty() {
            return;
        }
        let stored = tokio::select! {
            result = self.store_segment(epoch, round, &jobs, opened) => result,
            refusal = self.view.wait_for_outage() => Err(refusal),
        };
        let (result, outcomes) = match stored {
            Ok(stored) => (
                self.metrics.time_stage("upload_submission", self.submit_segment(stored.submission)).await,
                stored.outcomes,
            ),
            Err(failure) => (Err(failure), Vec::new()),
        };
        let result = match result {
            Ok(result) => result,
            Err(failure) => return fail_batch(jobs, permit, &failure),
        };
        permit.record_success();
        let responses = jobs.into_iter().zip(&result.verdicts).zip(outcomes).map(async |((job, verdict), outcome)| {
            let response = match (outcome, *verdict) {
                (Err(failure), _) => {
                    self.cancel_check(&job).await;
                    Err(failure)
                }
                (Ok(CheckOutcome::OutOfRange), Verdict::Invalid) => Err(Failure::new(
                    ErrorCode::OutOfRange,
                    "the update failed the range check: it has values that the deployment's training rule cannot produce",
                )),
                (Ok(_), verdict) => self
                    .create_ack(job.request.get_upload_id(), job.request.get_header().version, verdict, &result)
                    .await
                    .inspect(|_| self.admission.outcome_monitor.record_ack())
                    .map(|ack| ack.encode()),
            };
            job.respond(response);
        });
        futures::future::join_all(responses.collect::<Vec<_>>()).await;
    }

    /// Has both operators store, check and evaluate the uploads into `round` at the same time.
    async fn store_segment(
        self: &Arc<Self>,
        epoch: u64,
        round: Option<Round>,
        jobs: &[Job],
        uploads: Vec<OpenedUpload>,
    ) -> Result<StoredSegment, Failure> {
        let mut helpers =
            self.network.list_neighbors(Side::Peer, |member| member.has_space && member.role.evaluates_uploads());
        if helpers.is_empty() {
            helpers = self.network.list_neighbors(Side::Peer, |member| member.has_space);
        }
        if helpers.is_empty() && !self.network.list_neighbors(Side::Peer, |_| true).is_empty() {
            return Err(create_disk_full_failure());
        }
        let requests: Vec<Request> = jobs.iter().map(|job| job.request.clone()).collect();
        let base_versions: Vec<_> = requests.iter().map(|request| request.get_header().version).collect();
        let segment = self.compute.run(Priority::Check, move || Segment::new(epoch, &requests)).await;
        let tokens = jobs.iter().map(|job| job.token.get_helper_token()).collect();
        let fingerprints = self.list_fingerprints(&base_versions).await?;
        let relay =
            RelaySegment { segment: segment.bytes.clone(), continuations: Vec::new(), tokens, fingerprints, round };
        let (checks, messages) = tokio::try_join!(
            self.metrics.time_stage("upload_evaluation", self.store_and_evaluate(&segment, uploads, round)),
            self.metrics.time_stage("upload_relay", self.relay_segment(helpers, relay, jobs))
        )?;
        self.metrics.time_stage("upload_checks", self.finish_checks(segment.id, jobs, checks, messages)).await
    }

    /// Exchanges the other two messages of each check with `helper`, which has sent `helper_messages`.
    async fn finish_checks(
        &self,
        segment: SegmentId,
        jobs: &[Job],
        checks: Vec<StartedCheck>,
        (helper, helper_messages): (WorkerId, Vec<Result<HelperMessage, Failure>>),
    ) -> Result<StoredSegment, Failure> {
        let answer = |(check, message): (&StartedCheck, &Result<_, _>)| {
            message.as_ref().ok().map(|message| LeaderMessage::new(&check.state, message)).transpose()
        };
        let leader_messages = checks.iter().zip(&helper_messages).map(answer).collect::<Result<Vec<_>, _>>()?;
        let request = FinishRelay { segment, leader_messages: leader_messages.clone() };
        let result = self.network.call_worker(Side::Peer, helper, request, FINISH_TIMEOUT).await;
        let RelayResult { receipt, rejections } =
            result.map_err(|error| Failure::from_outage("a worker is unreachable", error))??;
        if receipt.value.segment != segment
            || [helper_messages.len(), rejections.len(), receipt.value.uploads.len()] != [jobs.len(); 3]
        {
            return Err(Failure::new(ErrorCode::Unavailable, "the helper's receipt is for another segment"));
        }
        let is_truthful = |(job, upload): (&Job, &Option<CheckedUpload>)| {
            upload.as_ref().is_none_or(|upload| upload.describes_request(&job.request, job.token.claims.get_subject()))
        };
        if !jobs.iter().zip(&receipt.value.uploads).all(is_truthful) {
            return Err(Failure::new(ErrorCode::Unavailable, "the helper's receipt names another upload or device"));
        }
        let (mut failed_checks, mut outcomes, mut leader_shares) = (Vec::new(), Vec::new(), Vec::new());
        for (index, messages) in helper_messages.into_iter().zip(leader_messages).enumerate() {
            let (helper_message, leader_message, upload) = match (messages, &receipt.value.uploads[index]) {
                ((Ok(helper_message), Some(leader_message)), Some(upload)) => (helper_message, leader_message, upload),
                ((Err(failure), _), None) => {
                    outcomes.push(Err(failure));
                    leader_shares.push(Default::default());
                    continue;
                }
                _ => {
                    let detail = "the helper's receipt does not name exactly the uploads that it has checked";
                    return Err(Failure::new(ErrorCode::Unavailable, detail));
                }
            };
            let is_in_range = rejections[index].is_none_or(|rejection| rejection.is_in_range);
            let transcript =
                CheckTranscript { helper_message, leader_message, helper_share: upload.helper_share, is_in_range };
            let outcome = transcript.get_outcome();
            if outcome != CheckOutcome::Valid {
                if rejections[index].is_none_or(|rejection| rejection.transcript_hash != transcript.compute_hash()) {
                    return Err(Failure::new(
                        ErrorCode::Unavailable,
                        "the operators disagree on the messages of a check",
                    ));
                }
                failed_checks.push((&jobs[index].request, &checks[index], transcript));
            }
            outcomes.push(Ok(outcome));
            leader_shares.push(outcome.create_leader_share(upload));
        }
        self.confirm_checks(failed_checks).await?;
        Ok(StoredSegment { submission: Submission { receipt, leader_shares }, outcomes })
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

/// Returns the number of unchecked rows that take as long to evaluate as `row_count` rows under `parameters`.
fn weight_rows(row_count: u32, parameters: &Parameters) -> u32 {
    if parameters.get_range_limits().is_some() && parameters.is_every_row_checked() {
        row_count.saturating_mul(FULL_CHECK_COST_FACTOR).min(MAX_WEIGHTED_ROWS).max(row_count)
    } else {
        row_count
    }
}

/// Returns a number of uploads that fills the kernel's vectors, and of which a pass takes a whole multiple.
fn choose_segment_size(rows_per_thread: u32) -> usize {
    (SEGMENT_ROWS_PER_CORE / rows_per_thread as usize).next_power_of_two().clamp(SEGMENT_UPLOADS.0, SEGMENT_UPLOADS.1)
}

#[cfg(test)]
mod tests {
    use duet_model::Rule;

    use super::*;

    #[test]
    fn only_a_check_of_every_row_weights_the_rows_and_up_to_a_limit() {
        let mut parameters = Parameters::new(2_000_000, 1, 100);
        let list_weights =
            |parameters: &Parameters| [500_000, 2_000_000, 8_000_000].map(|count| weight_rows(count, parameters));
        assert_eq!(list_weights(&parameters), [1_500_000, 4_000_000, 8_000_000]);
        parameters.options.checks_every_row = Some(false);
        assert_eq!(list_weights(&parameters), [500_000, 2_000_000, 8_000_000]);
        (parameters.options.checks_every_row, parameters.learning.rule) = (None, Rule::AppSupplied);
        assert_eq!(list_weights(&parameters), [500_000, 2_000_000, 8_000_000]);
    }

    #[test]
    fn a_segment_is_a_whole_pass_or_half_of_one() {
        assert_eq!([1, 1_500_000, 2_000_000, u32::MAX].map(choose_segment_size), [32, 32, 16, 16]);
    }
}
