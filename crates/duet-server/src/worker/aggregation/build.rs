//! Takes one shard of the next version from both operators' totals to its stored copies, and reports it to the primary.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use duet_control::aggregation::{AggregationEvent, ShardVerifier, Verification, WidthHistory};
use duet_control::{BaseShard, Event, GrowthInputs, ShardBuild};
use duet_dpf::{ROW_BYTES, Width};
use duet_ledger::BlobId;
use duet_protocol::{Payload, Round, Version};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::exchange::Exchange;
use super::growth::grow_shard;
use super::plans::Plans;
use super::shard::{ComputedShard, ShardHistory, ShardUpdater};
use crate::worker::Shared;
use crate::worker::compute::{Compute, Priority};
use crate::worker::events::EventQueue;
use crate::worker::storage::Storage;
use crate::worker::storage::delta::encode_delta;

/// The builds that hold whole shards at once.
const MAX_BULK_BUILDS: usize = 8;
/// Fewer run if their shards would exceed this. A build holds about three times its shard.
const MAX_BULK_BYTES: usize = 96 << 20;

pub(super) struct Builder {
    compute: Arc<Compute>,
    events: Arc<EventQueue>,
    plans: Arc<Plans>,
    updater: Arc<ShardUpdater>,
    storage: Arc<Storage>,
    exchange: Exchange,
    catalog_rows: u32,
    min_width: Width,
    bulk_slots: Semaphore,
    /// This worker's builds of the version that it last built.
    builds: Mutex<Vec<(ShardBuild, Verification)>>,
    /// The stored builds with corrected rows by their version and index, until that version is published.
    corrected_builds: Mutex<BTreeMap<(Version, u32), CorrectedBuild>>,
}

/// What a further pass needs to confirm a build with corrected rows.
struct CorrectedBuild {
    build: ShardBuild,
    /// The state before the correction.
    verifier: ShardVerifier,
}

impl Builder {
    pub(super) fn new(shared: &Shared, storage: Arc<Storage>, plans: Arc<Plans>, exchange: Exchange) -> Self {
        let shard_bytes = shared.identity.deployment.get_geometry().get_shard_rows(0).len() * ROW_BYTES;
        Self {
            compute: shared.compute.clone(),
            events: shared.events.clone(),
            plans,
            updater: Arc::new(ShardUpdater::new(shared, storage.clone())),
            storage,
            exchange,
            catalog_rows: shared.identity.deployment.get_geometry().row_count,
            min_width: WidthHistory::get_min_width(shared.identity.deployment.get_parameters().learning.noise.as_ref()),
            bulk_slots: Semaphore::new((MAX_BULK_BYTES / shard_bytes).clamp(2, MAX_BULK_BUILDS)),
            builds: Mutex::default(),
            corrected_builds: Mutex::default(),
        }
    }

    /// Computes the shard `index` of `version` and stores `copy_count` copies. Only version 0 has no `base`.
    pub(super) async fn build_shard(
        &self,
        version: Version,
        index: u32,
        base: Option<BaseShard>,
        growth: Option<Arc<GrowthInputs>>,
    ) -> Result<()> {
        let Some((round, base)) = version.get_source_round().zip(base) else {
            let _slot = self.bulk_slots.acquire().await?;
            let generate = move |updater: &ShardUpdater| updater.generate_shard(index);
            let blob = self.compute.run_with(&self.updater, Priority::Publication, generate).await;
            let build = ShardBuild { version, index, base: None, blobs: vec![blob.0], gram_sums: None, quality: None };
            return self.store_build(build, Verification::Checksum, vec![blob]).await;
        };
        ensure!(
            base.catalog_rows == self.catalog_rows,
            "the base version has catalog_rows={}, but this worker has {}",
            base.catalog_rows,
            self.catalog_rows
        );
        if let Some(inputs) = growth {
            let _slot = self.bulk_slots.acquire().await?;
            let shard = grow_shard(&self.updater, &self.compute, (round, index, base), &inputs).await?;
            return self.finish_build((round, index, base), (shard, None), Verification::Checksum).await.map(drop);
        }
        tokio::select! {
            biased;
            () = self.plans.wait_until_first_pass_is_dropped(round) => {}
            result = self.update_shard(round, index, base) => return result,
        }
        // The totals that continue a first pass are no longer released, so the build starts over.
        self.corrected_builds.lock().remove(&(version, index));
        self.update_shard(round, index, base).await
    }

    async fn update_shard(&self, round: Round, index: u32, base: BaseShard) -> Result<()> {
        let version = round.get_output_version();
        let corrected = self.corrected_builds.lock().remove(&(version, index));
        if let Some(corrected) = corrected.filter(|corrected| corrected.build.base == Some(base))
            && !self.exchange.accepts_corrections(round).await
        {
            return self.confirm_build(round, base, corrected).await;
        }
        let shard = (round, index, base);
        let history = self.load_history(shard).await?;
        if base.upload_count == 0 {
            return self.build_verified_shard(shard, history, None, Verification::Checksum).await;
        }
        let predicted_widths =
            history.widths.iter().map(|row| row.get_widths(round.get_input_version(), self.min_width)[0]).collect();
        let mut verifier = self.exchange.open_first_totals(round, index, predicted_widths).await?;
        if verifier.get_next_pass().is_none() {
            return self.build_verified_shard(shard, history, Some(verifier), Verification::Checksum).await;
        }
        if self.exchange.accepts_corrections(round).await {
            let corrected;
            (corrected, verifier) =
                self.compute.run(Priority::Publication, move || (verifier.correct_wraps(), verifier)).await;
            if corrected.is_some()
                && let Some(slot) = self.wait_for_correction_slot(round).await
            {
                let build = self.compute_build(slot, shard, history, corrected, Verification::Correction).await?;
                let entry = build.map(|build| ((version, index), CorrectedBuild { build, verifier }));
                self.corrected_builds.lock().extend(entry);
                return Ok(());
            }
        }
        let verifier = self.exchange.open_further_totals(round, index, verifier).await?;
        self.build_verified_shard(shard, history, Some(verifier), Verification::FurtherPass).await
    }

    /// Queues an event for each build of the latest version, so that a new primary need not repeat them. If
    /// `version` is another one, it queues none.
    pub(super) fn report_builds(&self, version: Option<Version>) {
        for (build, verification) in self.builds.lock().iter() {
            if version.is_none_or(|version| version == build.version) {
                self.report_build(build.clone(), *verification);
            }
        }
    }

    /// Drops the totals of the versions before `next_version`.
    pub(super) fn discard_totals(&self, next_version: Version) {
        self.corrected_builds.lock().retain(|(version, _), _| *version >= next_version);
    }

    /// Takes the corrected rows of a build through a further pass, and builds the shard again only if that contradicts them.
    async fn confirm_build(
        &self,
        round: Round,
        base: BaseShard,
        CorrectedBuild { build, verifier }: CorrectedBuild,
    ) -> Result<()> {
        let confirmed = self.exchange.open_further_totals(round, build.index, verifier.clone()).await?;
        let compare = move || {
            let is_equal = |corrected: ShardVerifier| corrected.list_changes().eq(confirmed.list_changes());
            (verifier.correct_wraps().is_some_and(is_equal), confirmed)
        };
        let (is_confirmed, confirmed) = self.compute.run(Priority::Publication, compare).await;
        if is_confirmed {
            return self.store_build(build, Verification::FurtherPass, Vec::new()).await;
        }
        tracing::warn!(%round, build.index, "a further pass contradicts a corrected row");
        let shard = (round, build.index, base);
        let history = self.load_history(shard).await?;
        self.build_verified_shard(shard, history, Some(confirmed), Verification::FurtherPass).await
    }

    /// Returns `None` as soon as corrections no longer count in `round`. A shard that learned that only after its build
    /// could miss the further pass, and cause a second one.
    async fn wait_for_correction_slot(&self, round: Round) -> Option<SemaphorePermit<'_>> {
        tokio::select! {
            biased;
            () = self.plans.wait_until_corrections_are_rejected(round) => None,
            slot = self.bulk_slots.acquire() => slot.ok(),
        }
    }

    async fn load_history(&self, (round, index, base): (Round, u32, BaseShard)) -> Result<ShardHistory> {
        let _slot = self.bulk_slots.acquire().await?;
        self.updater.load_history(round, index, base).await
    }

    async fn build_verified_shard(
        &self,
        shard: (Round, u32, BaseShard),
        history: ShardHistory,
        verifier: Option<ShardVerifier>,
        verification: Verification,
    ) -> Result<()> {
        self.compute_build(self.bulk_slots.acquire().await?, shard, history, verifier, verification).await.map(drop)
    }

    /// Applies the changes of `verifier` to `base`, and returns the stored build, or `None` after a memory error.
    async fn compute_build(
        &self,
        _slot: SemaphorePermit<'_>,
        (round, index, base): (Round, u32, BaseShard),
        history: ShardHistory,
        verifier: Option<ShardVerifier>,
        verification: Verification,
    ) -> Result<Option<ShardBuild>> {
        let inputs = self.updater.load_inputs(round, index, base).await?;
        let base_id = BlobId::Shard { version: round.get_input_version(), index, hash: base.hash };
        let base_bytes = (self.storage.uses_deltas() && base.replacement.is_none()).then(|| inputs.get_base_bytes());
        let compute = move |updater: &ShardUpdater| {
            // A round without uploads has no `verifier`.
            let mut changes = verifier.iter().flat_map(ShardVerifier::list_changes);
            let get_change = |_: &_| changes.next().unwrap_or([0; _]);
            let shard = updater.compute_shard((index, base.next_rule), inputs, history, get_change)?;
            let (id, bytes) = &shard.blobs[0];
            let delta =
                base_bytes.and_then(|base| encode_delta((*id, bytes), (base_id, &base), bytes.len() / ROW_BYTES));
            anyhow::Ok((shard, delta))
        };
        let (shard, delta) = self.compute.run_with(&self.updater, Priority::Publication, compute).await?;
        self.finish_build((round, index, base), (shard, delta), verification).await
    }

    /// Stores a computed shard, whose exact rows may have a `delta`. Returns its build, or `None` after a memory error.
    async fn finish_build(
        &self,
        (round, index, base): (Round, u32, BaseShard),
        (ComputedShard { blobs, gram_sums, quality, is_correct }, delta): (ComputedShard, Option<Payload>),
        verification: Verification,
    ) -> Result<Option<ShardBuild>> {
        let (version, ids) = (round.get_output_version(), blobs.iter().map(|(id, _)| *id).collect());
        let build = ShardBuild { version, index, base: Some(base), blobs: ids, gram_sums: None, quality: None };
        if !is_correct {
            // A build without copies is repeated on another worker, and the publication then proves this one wrong.
            tracing::error!(%version, index, "a built shard is not its base plus the verified changes");
            self.report_build(build, verification);
            return Ok(None);
        }
        let build = ShardBuild { gram_sums, quality, ..build };
        match delta {
            Some(delta) => self.store_sparse_build(build.clone(), verification, (round, base), blobs, delta).await?,
            None => self.store_build(build.clone(), verification, blobs).await?,
        }
        Ok(Some(build))
    }

    /// Like [`Self::store_build`], if few rows differ from `base`. The exact shard, which is the first of `blobs`, has `delta`.
    async fn store_sparse_build(
        &self,
        build: ShardBuild,
        verification: Verification,
        (round, base): (Round, BaseShard),
        mut blobs: Vec<(BlobId, Payload)>,
        delta: Payload,
    ) -> Result<()> {
        let ((id, bytes), (serving_id, serving_bytes)) = (blobs.remove(0), blobs.remove(0));
        let (version, index, row_count) = (round.get_input_version(), build.index, bytes.len() / ROW_BYTES);
        let store_serving_shard = async {
            let mut delta = None;
            if let Some(hash) = base.serving_hash {
                let base_id = BlobId::ServingShard { version, index, hash, has_reversal: base.reversal_hash.is_some() };
                let (base_bytes, bytes) = (self.storage.load_blob(base_id, &[]).await?, serving_bytes.clone());
                let encode = move || encode_delta((serving_id, &bytes), (base_id, &base_bytes), row_count);
                delta = self.compute.run(Priority::Publication, encode).await;
            }
            anyhow::Ok(self.storage.store_encoded_copies(serving_id, serving_bytes, delta).await?)
        };
        let store_shard = async { Ok(self.storage.store_encoded_copies(id, bytes, Some(delta)).await?) };
        tokio::try_join!(self.store_build(build, verification, blobs), store_shard, store_serving_shard).map(drop)
    }

    /// Reports `build`, and stores the copies of its `blobs`.
    async fn store_build(
        &self,
        build: ShardBuild,
        verification: Verification,
        blobs: Vec<(BlobId, Payload)>,
    ) -> Result<()> {
        {
            let mut builds = self.builds.lock();
            builds.retain(|(other, _)| other.version == build.version && *other != build);
            builds.push((build.clone(), verification));
        }
        self.report_build(build, verification);
        try_join_all(blobs.into_iter().map(|(id, bytes)| self.storage.store_copies(id, bytes))).await?;
        Ok(())
    }

    fn report_build(&self, build: ShardBuild, verification: Verification) {
        self.events.push(Event::Aggregation(AggregationEvent::Built(Box::new(build), verification)), false);
    }
}
