//! Submits signed receipts for random uploads, and verifies the acks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use duet_ledger::{BlobId, CheckShare, CheckedUpload, Receipt, SegmentId, Submission, SubmissionResult, Verdict};
use duet_local::LocalCluster;
use duet_protocol::{Ack, Deployment, DeviceId, Digest, Party, Signed, SigningKey, UploadId, Version};
use duet_server::api::Submit;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, sleep_until};

use super::LedgerBenchmark;
use super::audit::Audit;
use super::stub::{CALL_TIMEOUT, RETRY_DELAY, StubWorker};

/// The number of workers of each operator that store a segment.
const COPY_COUNT: usize = 2;

pub(super) struct Uploader {
    benchmark: LedgerBenchmark,
    deployment: Deployment,
    receipt_key: SigningKey,
    leader_workers: Vec<Arc<StubWorker>>,
    helper_workers: Vec<Arc<StubWorker>>,
    audit: Arc<Audit>,
    start_time: Instant,
    started_upload_count: AtomicU64,
}

impl Uploader {
    pub(super) fn new(
        cluster: &LocalCluster,
        benchmark: &LedgerBenchmark,
        leader_workers: Vec<Arc<StubWorker>>,
        helper_workers: Vec<Arc<StubWorker>>,
        audit: Arc<Audit>,
    ) -> Result<Self> {
        let deployment = cluster.get_deployment().clone();
        let helper_secret = cluster.get_operator(Party::Helper).load_secret(&deployment)?;
        Ok(Self {
            benchmark: benchmark.clone(),
            receipt_key: helper_secret.derive_worker_secrets(&deployment, Party::Helper).derive_receipt_key(),
            deployment,
            leader_workers,
            helper_workers,
            audit,
            start_time: Instant::now(),
            started_upload_count: AtomicU64::new(0),
        })
    }

    /// Returns the number of rounds that both operators have announced as published.
    pub(super) fn count_published_rounds(&self) -> u64 {
        let get_next_version =
            |workers: &[Arc<StubWorker>]| workers[0].get_status().map_or(0, |status| status.next_version.0);
        get_next_version(&self.leader_workers).min(get_next_version(&self.helper_workers)).saturating_sub(1)
    }

    /// Submits one batch after another through the leader's worker `worker_index`, until all uploads have started.
    pub(super) async fn run(self: Arc<Self>, worker_index: usize) -> Result<()> {
        let LedgerBenchmark { round_size, round_count, batch_size, uploads_per_second, .. } = self.benchmark;
        let upload_count = u64::from(round_size).saturating_mul(round_count);
        loop {
            let first_index = self.started_upload_count.fetch_add(batch_size as u64, Ordering::Relaxed);
            if first_index >= upload_count {
                return Ok(());
            }
            if let Some(rate) = uploads_per_second {
                sleep_until(self.start_time + Duration::from_secs(first_index) / rate).await;
            }
            let ids = (first_index..upload_count).take(batch_size).map(|_| UploadId(rand::random()));
            self.submit_until_acked(&self.leader_workers[worker_index], ids.collect()).await?;
        }
    }

    async fn submit_until_acked(&self, worker: &StubWorker, mut ids: Vec<UploadId>) -> Result<()> {
        let start_time = Instant::now();
        let base_version = Version(worker.wait_until_open().await?.next_version.0 - 1);
        loop {
            let submission = self.store_segment(worker.wait_until_open().await?.epoch, base_version, &ids);
            if let Ok(Ok(result)) = worker.primary.call(Submit { submission }, CALL_TIMEOUT).await {
                ids = self.verify_acks(&ids, &result)?;
            }
            if ids.is_empty() {
                self.audit.record_latency(start_time.elapsed());
                return Ok(());
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Has workers of both operators report a new segment, and returns its submission.
    fn store_segment(&self, epoch: u64, base_version: Version, ids: &[UploadId]) -> Submission {
        let segment = SegmentId { epoch, hash: Digest(rand::random()) };
        for workers in [&self.leader_workers, &self.helper_workers] {
            let holders: Vec<_> = workers.sample(&mut rand::rng(), COPY_COUNT).collect();
            holders.iter().for_each(|worker| worker.store_blob(BlobId::Segment(segment)));
            holders[0].claim_segment(segment);
        }
        let share = CheckShare::default();
        let check = |&id: &UploadId| {
            Some(CheckedUpload {
                id,
                device: DeviceId(id.0),
                base_version,
                helper_share: share,
                class: duet_model::UploadClass::Ordinary,
            })
        };
        let receipt = Receipt { segment, uploads: ids.iter().map(check).collect() };
        Submission {
            receipt: Signed::new(&self.receipt_key, self.deployment.get_id(), receipt),
            leader_shares: vec![share; ids.len()],
        }
    }

    /// Records the acked uploads, and returns the declined ones.
    fn verify_acks(&self, ids: &[UploadId], result: &SubmissionResult) -> Result<Vec<UploadId>> {
        // An ack that verifies for one upload of its leaf proves the whole leaf.
        for proof in &result.proofs {
            let ack = Ack { header: result.header.clone(), record: None, proof: proof.clone() };
            ack.verify(&self.deployment, *proof.uploads.first().context("a proof has no uploads")?)?;
        }
        let mut declined_ids = Vec::new();
        for (index, &id) in ids.iter().enumerate() {
            let proof = result.proofs.iter().find(|proof| proof.uploads.contains(&id));
            match (result.verdicts.get(index), proof) {
                (Some(Verdict::Included(round)), Some(proof)) if proof.round == *round => {
                    self.audit.record_ack(*round, id)
                }
                (Some(Verdict::Declined(_)), None) => declined_ids.push(id),
                (Some(Verdict::Expired), None) => bail!(
                    "upload {id} waited for more than max_staleness rounds; raise round_size={} or lower the \
                     workers or their submissions",
                    self.benchmark.round_size
                ),
                (verdict, proof) => bail!("upload {id} has the verdict {verdict:?} and the proof {proof:?}"),
            }
        }
        Ok(declined_ids)
    }
}
