//! Builds one shard of the next version from the preceding version and both operators' verified totals.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::aggregation::{AggregationEvent, PassKind, RowWidths, ShardVerifier, TotalQuery, WidthHistory};
use duet_control::{BaseShard, Event};
use duet_dpf::{LANE_COUNT, Row, ServingRow, Width};
use duet_ledger::BlobId;
use duet_protocol::{Party, Round, UpdateOrigin, UpdatePart, Version, hash_bytes};
use duet_transport::Side;
use futures::future::try_join_all;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::reduce::SUM_TIMEOUT;
use super::totals::Totals;
use crate::api::{GetTotal, SumError, Total};
use crate::monitor::WorkerMetrics;
use crate::worker::compute::{Compute, Priority};
use crate::worker::events::EventQueue;
use crate::worker::memory_faults::{MemoryFaults, MemoryRegion};
use crate::worker::network::Network;
use crate::worker::storage::Storage;
use crate::worker::view::View;
use crate::worker::{Identity, Shared};

/// The builds that move whole shards at once. With the fan-in of a sum, this bounds the memory of a reduce.
const MAX_BULK_BUILDS: usize = 8;
/// How long one of the other operator's workers may fail to give a total before another is asked.
const OWNER_TIMEOUT: Duration = Duration::from_secs(3);
/// Exceeds the time in which the primary replaces a faulty worker in the plan.
const SUM_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(400);

/// One shard of the preceding version, and its parts of the round's operator updates.
struct ShardInputs {
    first_row: u32,
    rows: Vec<Row>,
    updates: Vec<(UpdateOrigin, UpdatePart)>,
}

pub(super) struct Builder {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    view: Arc<View>,
    events: Arc<EventQueue>,
    metrics: Arc<WorkerMetrics>,
    faults: Arc<MemoryFaults>,
    network: Arc<Network>,
    storage: Arc<Storage>,
    totals: Arc<Totals>,
    bulk_slots: Semaphore,
}

impl Builder {
    pub(super) fn new(shared: &Shared, network: Arc<Network>, storage: Arc<Storage>, totals: Arc<Totals>) -> Self {
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            view: shared.view.clone(),
            events: shared.events.clone(),
            metrics: shared.metrics.clone(),
            faults: shared.faults.clone(),
            network,
            storage,
            totals,
            bulk_slots: Semaphore::new(MAX_BULK_BUILDS),
        }
    }

    /// Computes the shard `index` of `version` and stores `copy_count` copies. Only version 0 has no `base`.
    pub(super) async fn build_shard(
        self: &Arc<Self>,
        version: Version,
        index: u32,
        base: Option<BaseShard>,
    ) -> Result<()> {
        let Some((round, base)) = version.get_source_round().zip(base) else {
            let _slot = self.bulk_slots.acquire().await?;
            let generate = move |builder: &Self| builder.generate_shard(index);
            return self.store_blob(self.compute.run_with(self, Priority::Publication, generate).await).await;
        };
        let histories = self.load_histories(round, index, base).await?;
        let verifier = match base.upload_count {
            0 => None,
            _ => Some(self.verify_totals(round, index, &histories).await?),
        };

        let _slot = self.bulk_slots.acquire().await?;
        let inputs = self.load_inputs(round, index, base).await?;
        let apply =
            move |builder: &Self| builder.apply_changes((version, index), inputs, &histories, verifier.as_ref());
        let blobs = self.compute.run_with(self, Priority::Publication, apply).await;
        try_join_all(blobs.into_iter().map(|blob| self.store_blob(blob))).await.map(drop)
    }

    fn generate_shard(&self, index: u32) -> (BlobId, Vec<u8>) {
        let parameters = self.identity.deployment.get_parameters();
        let range = parameters.get_shard_rows(index);
        let mut rows: Vec<Row> = bytemuck::zeroed_vec(range.len());
        duet_model::generate_initial_rows(&parameters.learning, parameters.seed, range.start, &mut rows);
        let bytes = bytemuck::cast_slice(&rows).to_vec();
        (BlobId::Shard { version: Version(0), index, hash: hash_bytes(&bytes) }, bytes)
    }

    async fn load_histories(&self, round: Round, index: u32, base: BaseShard) -> Result<Vec<WidthHistory>> {
        let Some(hash) = base.serving_hash else {
            let row_count = self.identity.deployment.get_parameters().get_shard_rows(index).len();
            return Ok(vec![WidthHistory::decode([0; 3]); row_count]);
        };
        let _slot = self.bulk_slots.acquire().await?;
        let has_reversal = base.reversal_hash.is_some();
        let id = BlobId::ServingShard { version: round.get_input_version(), index, hash, has_reversal };
        let bytes = self.storage.load_blob(id, &[]).await?;
        let rows: &[ServingRow] = bytemuck::cast_slice(&bytes);
        Ok(rows.iter().map(|row| WidthHistory::decode(row.get_annotations())).collect())
    }

    async fn load_inputs(&self, round: Round, index: u32, base: BaseShard) -> Result<ShardInputs> {
        let (version, range) =
            (round.get_input_version(), self.identity.deployment.get_parameters().get_shard_rows(index));
        let bytes = self.storage.load_blob(BlobId::Shard { version, index, hash: base.hash }, &[]).await?;
        let mut inputs =
            ShardInputs { first_row: range.start, rows: bytemuck::pod_collect_to_vec(&bytes), updates: Vec::new() };
        let reversal = base.reversal_hash.map(|hash| (UpdateOrigin::Reversal(version), hash));
        let restore = base.restore.map(|(sequence_number, hash)| (UpdateOrigin::Restore(sequence_number), hash));
        for (origin, hash) in reversal.into_iter().chain(restore) {
            let bytes = self.storage.load_blob(BlobId::UpdatePart { origin, index, hash }, &[]).await?;
            inputs.updates.push((origin, UpdatePart::decode(&bytes, range.clone())?));
        }
        Ok(inputs)
    }

    /// Exchanges the totals of one pass after another, until every row's change is verified.
    async fn verify_totals(&self, round: Round, shard_index: u32, histories: &[WidthHistory]) -> Result<ShardVerifier> {
        let mut verifier = match self.totals.wait_for_plan(round).await.holds_legacy_uploads {
            true => ShardVerifier::new(PassKind::Replicated, vec![Width::Bits32; histories.len()]),
            false => ShardVerifier::new(PassKind::Predicted, histories.iter().map(|row| row.widths[0]).collect()),
        };
        while let Some((kind, widths)) = verifier.get_next_pass() {
            self.metrics.record_rows(kind, widths);
            let query = TotalQuery { round, shard_index, kind, widths: RowWidths::new(widths) };
            // A further pass starts only when every shard has had its first, so a wait for one must not hold a slot.
            let slot = self.bulk_slots.acquire_many((kind == PassKind::Predicted).into()).await?;
            let (own, peer) = match tokio::try_join!(self.get_own_total(&query), self.request_peer_total(&query)) {
                Err(SumError::OtherWidths) if kind == PassKind::Predicted => {
                    tracing::warn!(%round, shard_index, "an accumulator has other widths than the version records");
                    verifier.skip_predicted_pass();
                    continue;
                }
                result => result?,
            };
            drop(slot);
            let [leader, helper] = if self.identity.party == Party::Leader { [own, peer] } else { [peer, own] };
            verifier.handle_totals(&leader.totals, &helper.totals)?;
            // Both operators use these bytes, so an error in them is the only one that would make both build a wrong shard.
            ensure!(
                kind != PassKind::Replicated
                    || [leader, helper].iter().all(|total| total.hash.is_some() && total.is_intact()),
                "a replicated total of round {round} does not have its hash"
            );
        }
        Ok(verifier)
    }

    /// Returns the blobs of the new shard. A round without uploads has no `verifier`.
    fn apply_changes(
        &self,
        (version, index): (Version, u32),
        ShardInputs { first_row, mut rows, updates }: ShardInputs,
        histories: &[WidthHistory],
        verifier: Option<&ShardVerifier>,
    ) -> Vec<(BlobId, Vec<u8>)> {
        for (origin, part) in updates {
            part.apply_to(origin, first_row, &mut rows);
        }
        let next_reversal = UpdatePart::default();
        let mut serving_rows = Vec::with_capacity(histories.len());
        let changes =
            verifier.into_iter().flat_map(ShardVerifier::list_changes).chain(std::iter::repeat([0; LANE_COUNT]));
        for (row, (change, history)) in rows.iter_mut().zip(changes.zip(histories)) {
            *row = std::array::from_fn(|lane| row[lane].wrapping_add(change[lane]));
            serving_rows.push(ServingRow::new(row, history.advance(&change).encode()));
        }
        self.faults.corrupt_bytes(MemoryRegion::Shard, bytemuck::cast_slice_mut(&mut rows));
        let rows = bytemuck::cast_slice(&rows).to_vec();
        let serving_rows: Vec<u8> = bytemuck::allocation::cast_vec(serving_rows);
        let has_reversal = !next_reversal.0.is_empty();
        let mut blobs = vec![
            (BlobId::Shard { version, index, hash: hash_bytes(&rows) }, rows),
            (BlobId::ServingShard { version, index, hash: hash_bytes(&serving_rows), has_reversal }, serving_rows),
        ];
        if has_reversal {
            let (origin, bytes) = (UpdateOrigin::Reversal(version), next_reversal.encode());
            blobs.push((BlobId::UpdatePart { origin, index, hash: hash_bytes(&bytes) }, bytes));
        }
        blobs
    }

    async fn store_blob(&self, (id, bytes): (BlobId, Vec<u8>)) -> Result<()> {
        self.events.push(Event::Aggregation(AggregationEvent::Built(id)), false);
        Ok(self.storage.store_copies(id, bytes.into()).await?)
    }

    /// Fails after [`SUM_RETRY_TIMEOUT`] of failures under one plan. The loss of a member changes the plan sooner, so the
    /// cause is then likely this worker or one of its adders, which another owner of the shard does not need.
    async fn get_own_total(&self, query: &TotalQuery) -> Result<Total, SumError> {
        let mut plan = self.totals.plan.subscribe();
        let mut plan_time = Instant::now();
        loop {
            match self.totals.get_total(query.clone()).await {
                Err(SumError::Pending) => plan_time = Instant::now(),
                Err(SumError::Failed(error)) if plan_time.elapsed() < SUM_RETRY_TIMEOUT => {
                    tracing::info!(round = %query.round, query.shard_index, error, "retrying a sum");
                    if timeout(RETRY_DELAY, plan.changed()).await.is_ok() {
                        plan_time = Instant::now();
                    }
                }
                result => return result,
            }
        }
    }

    /// Waits for the other operator for as long as it takes: nothing is published from one side alone.
    async fn request_peer_total(&self, query: &TotalQuery) -> Result<Total, SumError> {
        // Another worker has to compute the total anew, so one is tried only when the owner fails repeatedly.
        let (mut attempt, mut attempt_time) = (0, Instant::now());
        loop {
            let request_total = async {
                let directory = self.view.get_directory(Side::Peer);
                let owner =
                    directory.get_shard_owner(query.shard_index, attempt).context("it has no active workers")?;
                let request = GetTotal { query: query.clone() };
                self.network
                    .call_worker(Side::Peer, owner.id, request, 3 * SUM_TIMEOUT)
                    .await
                    .map_err(anyhow::Error::from)?
            };
            match request_total.await {
                Err(SumError::Pending) => attempt_time = Instant::now(),
                Err(SumError::Failed(error)) => {
                    if attempt_time.elapsed() >= OWNER_TIMEOUT {
                        tracing::info!(round = %query.round, query.shard_index, error, "waiting for the other operator's total");
                        (attempt, attempt_time) = (attempt + 1, Instant::now());
                    }
                    sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }
}
