//! The leader's side of an upload: check it, have both operators store it, and submit it to the ledger.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_dpf::UpdateKey;
use duet_ledger::{BlobId, Submission, SubmissionResult};
use duet_protocol::Request;
use duet_protocol::http::ErrorCode;
use duet_transport::{RpcError, Side};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use super::Ingest;
use super::ack::create_unknown_version_failure;
use crate::api::{RelayReply, RelaySegment, Submit};
use crate::worker::batching::{Job, respond_to_failures};
use crate::worker::compute::Priority;
use crate::worker::keyring::Keyring;
use crate::worker::storage::create_disk_full_failure;
use crate::{Failure, Segment};

/// Segments of about 6 MB keep the latency of one stage to tens of milliseconds.
const MAX_BATCH_UPLOADS: usize = 32;
/// Enough batches to keep the checks, the disks and the link to the helper busy at once.
const BATCH_SLOTS: usize = 6;
/// Outlasts an election, and stays within the time for which the segment's epoch is open.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// A segment that both operators have stored.
struct StoredSegment {
    submission: Submission,
    /// Why the helper did not check each upload, where it did not.
    helper_failures: Vec<Option<Failure>>,
}

impl Ingest {
    /// Returns the encoded ack of `request`.
    pub(crate) async fn handle_upload(&self, request: Request, token: String) -> Result<Vec<u8>, Failure> {
        if let Some(refusal) = self.view.find_refusal().await {
            return Err(refusal);
        }
        // The ledger would decline it too, but only after both operators had built the check table of that version. The
        // status may be one publication behind.
        let base_version = request.get_header().version;
        if base_version > self.view.get_status()?.next_version {
            return Err(create_unknown_version_failure(base_version));
        }
        self.storage.check_space()?;
        self.network.check_peer_links()?;
        self.queue.process_request(request, token).await
    }

    pub(crate) async fn run_uploads(self: Arc<Self>) -> Result<()> {
        let mut batches = self.batches.lock().await;
        let slots = Arc::new(Semaphore::new(BATCH_SLOTS));
        loop {
            let (jobs, slot) =
                batches.gather_batch(MAX_BATCH_UPLOADS, || self.view.get_batch_interval(), &slots).await?;
            tokio::spawn(self.clone().process_uploads(jobs, slot));
        }
    }

    async fn process_uploads(self: Arc<Self>, jobs: Vec<Job>, slot: OwnedSemaphorePermit) {
        let requests = jobs.iter().map(|job| Ok((job.request.clone(), job.token.clone()))).collect();
        let opened = self.keyring.open_requests(requests, Keyring::open_upload).await;
        let (jobs, opened) = respond_to_failures(jobs, opened);
        if jobs.is_empty() {
            return;
        }
        let stored = tokio::select! {
            result = self.store_segment(&jobs, opened.into_iter().map(|upload| upload.key).collect()) => result,
            refusal = self.view.wait_for_outage() => Err(refusal),
        };
        drop(slot);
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
                    None => self.create_ack(&job.request, *verdict, &result).await.map(|ack| ack.encode()),
                };
                job.respond(response);
            },
        );
        futures::future::join_all(responses.collect::<Vec<_>>()).await;
    }

    /// Stores the uploads on this operator while they are checked, relayed and stored on the other.
    async fn store_segment(self: &Arc<Self>, jobs: &[Job], keys: Vec<UpdateKey>) -> Result<StoredSegment, Failure> {
        let helpers = self.network.list_neighbors(Side::Peer, |member| member.has_space);
        if helpers.is_empty() && !self.network.list_neighbors(Side::Peer, |_| true).is_empty() {
            return Err(create_disk_full_failure());
        }
        let epoch = self.view.get_status()?.epoch;
        let requests: Vec<Request> = jobs.iter().map(|job| job.request.clone()).collect();
        let keys = requests.iter().map(|request| request.get_header().version).zip(keys).collect();
        let segment = self.compute.run(Priority::Check, move || Segment::new(epoch, &requests)).await;
        let check_and_relay = async {
            let checks = self.start_checks(keys).await?;
            let request = RelaySegment {
                segment: segment.bytes.clone(),
                tokens: jobs.iter().map(|job| job.token.clone()).collect(),
                openings: checks.iter().map(|check| check.opening()).collect(),
            };
            let (_, RelayReply { receipt, openings }) = self.network.call_hedged(Side::Peer, &helpers, request).await?;
            if receipt.value.segment != segment.id || openings.len() != checks.len() {
                return Err(Failure::new(ErrorCode::Unavailable, "the helper's receipt is for another segment"));
            }
            let finish = |(check, opening): (&duet_dpf::CheckState, &Result<_, _>)| {
                opening.as_ref().map(|opening| check.finish(opening)).unwrap_or_default()
            };
            let leader_shares = checks.iter().zip(&openings).map(finish).collect();
            let helper_failures = openings.into_iter().map(Result::err).collect();
            Ok(StoredSegment { submission: Submission { receipt, leader_shares }, helper_failures })
        };
        let (stored, ()) = tokio::try_join!(
            check_and_relay,
            self.storage.store_copies(BlobId::Segment(segment.id), segment.bytes.clone())
        )?;
        Ok(stored)
    }

    /// Returns the ledger's verdicts. A failure is a refusal only if no call can have reached the ledger.
    async fn submit_segment(&self, submission: Submission) -> Result<SubmissionResult, Failure> {
        let deadline = Instant::now() + SUBMIT_TIMEOUT;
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
            if Instant::now() >= deadline {
                break Failure::from_outage("the ledger is unreachable", error);
            }
            sleep(RETRY_DELAY + self.view.get_batch_interval().mul_f64(rand::random())).await;
        };
        Err(if is_ambiguous {
            Failure::new(ErrorCode::NoVerdict, format!("the upload may be saved, but {refusal}"))
        } else {
            refusal
        })
    }
}
