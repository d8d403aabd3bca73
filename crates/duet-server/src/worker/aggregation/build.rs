//! Builds one shard of the next version from the preceding version and both operators' verified totals.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use duet_control::aggregation::{AggregationEvent, ShardVerifier, Verification, WidthHistory};
use duet_control::{BaseShard, Event, ShardBuild};
use duet_dpf::{LANE_COUNT, Row, ServingRow};
use duet_ledger::BlobId;
use duet_model::{Findings, GramSums, Guard, GuardOptions, GuardState, Rule, Settings};
use duet_protocol::{Parameters, Payload, Round, UpdateOrigin, UpdatePart, Version, hash_bytes};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::exchange::Exchange;
use super::fingerprint::Fingerprint;
use crate::monitor::WorkerMetrics;
use crate::worker::compute::{Compute, Priority};
use crate::worker::events::EventQueue;
use crate::worker::fetch::split_serving_shard;
use crate::worker::memory_faults::{MemoryFaults, MemoryRegion};
use crate::worker::storage::Storage;
use crate::worker::{Identity, Shared};

/// The builds that hold whole shards at once.
const MAX_BULK_BUILDS: usize = 8;

/// One shard of the preceding version, and its parts of the round's operator updates.
struct ShardInputs {
    round: Round,
    upload_count: u32,
    guard: Option<Guard>,
    allows_4_bits: bool,
    first_row: u32,
    base_bytes: Payload,
    updates: Vec<(UpdateOrigin, UpdatePart)>,
}

/// What the preceding version's serving shard records about earlier rounds.
struct ShardHistory {
    widths: Vec<WidthHistory>,
    guard_state: GuardState,
}

pub(super) struct Builder {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    events: Arc<EventQueue>,
    metrics: Arc<WorkerMetrics>,
    faults: Arc<MemoryFaults>,
    storage: Arc<Storage>,
    exchange: Exchange,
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

/// Lends rows to a [`Payload`], which cannot take over an allocation with their alignment.
struct RowBytes(Vec<Row>);

impl AsRef<[u8]> for RowBytes {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}

impl Builder {
    pub(super) fn new(shared: &Shared, storage: Arc<Storage>, exchange: Exchange) -> Self {
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            events: shared.events.clone(),
            metrics: shared.metrics.clone(),
            faults: shared.faults.clone(),
            storage,
            exchange,
            bulk_slots: Semaphore::new(MAX_BULK_BUILDS),
            builds: Mutex::default(),
            corrected_builds: Mutex::default(),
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
            let blob = self.compute.run_with(self, Priority::Publication, generate).await;
            let build = ShardBuild { version, index, base: None, blobs: vec![blob.0], gram_sums: None };
            return self.store_build(build, Verification::Checksum, vec![blob]).await;
        };
        let corrected = self.corrected_builds.lock().remove(&(version, index));
        if let Some(corrected) = corrected.filter(|corrected| corrected.build.base == Some(base))
            && !self.exchange.accepts_corrections(round).await
        {
            return self.confirm_build(round, base, corrected).await;
        }
        let history = self.load_history(round, index, base).await?;
        if base.upload_count == 0 {
            return self.compute_build((round, index, base), history, None, Verification::Checksum).await.map(drop);
        }
        let predicted_widths = history.widths.iter().map(|row| row.get_widths(round.get_input_version())[0]).collect();
        let mut verifier = self.exchange.open_first_totals(round, index, predicted_widths).await?;
        let mut verification = Verification::Checksum;
        if verifier.get_next_pass().is_some() {
            if self.exchange.accepts_corrections(round).await {
                let corrected;
                (corrected, verifier) =
                    self.compute.run(Priority::Publication, move || (verifier.correct_wraps(), verifier)).await;
                if corrected.is_some() {
                    let build =
                        self.compute_build((round, index, base), history, corrected, Verification::Correction).await?;
                    let entry = build.map(|build| ((version, index), CorrectedBuild { build, verifier }));
                    self.corrected_builds.lock().extend(entry);
                    return Ok(());
                }
            }
            verifier = self.exchange.open_further_totals(round, index, verifier).await?;
            verification = Verification::FurtherPass;
        }
        self.compute_build((round, index, base), history, Some(verifier), verification).await.map(drop)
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
        self: &Arc<Self>,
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
        let history = self.load_history(round, build.index, base).await?;
        self.compute_build((round, build.index, base), history, Some(confirmed), Verification::FurtherPass)
            .await
            .map(drop)
    }

    /// Applies the changes of `verifier` to `base`, and returns the stored build, or `None` after a memory error.
    async fn compute_build(
        self: &Arc<Self>,
        (round, index, base): (Round, u32, BaseShard),
        history: ShardHistory,
        verifier: Option<ShardVerifier>,
        verification: Verification,
    ) -> Result<Option<ShardBuild>> {
        let _slot = self.bulk_slots.acquire().await?;
        let inputs = self.load_inputs(round, index, base).await?;
        let apply = move |builder: &Self| {
            let (blobs, expected) = builder.apply_changes(index, inputs, history, verifier.as_ref());
            let gram_sums = (base.rule == Rule::Ranking).then(|| builder.sum_gram(index, &blobs[1].1)).transpose();
            (Fingerprint::from_bytes(&blobs[0].1) == expected, blobs, gram_sums)
        };
        let (is_correct, blobs, gram_sums) = self.compute.run_with(self, Priority::Publication, apply).await;
        let (version, ids) = (round.get_output_version(), blobs.iter().map(|(id, _)| *id).collect());
        let build = ShardBuild { version, index, base: Some(base), blobs: ids, gram_sums: None };
        if !is_correct {
            // A build without copies is repeated on another worker, and the publication then proves this one wrong.
            tracing::error!(%version, index, "a built shard is not its base plus the verified changes");
            self.report_build(build, verification);
            return Ok(None);
        }
        let build = ShardBuild { gram_sums: gram_sums?, ..build };
        self.store_build(build.clone(), verification, blobs).await?;
        Ok(Some(build))
    }

    fn generate_shard(&self, index: u32) -> (BlobId, Payload) {
        let parameters = self.identity.deployment.get_parameters();
        let range = parameters.get_shard_rows(index);
        let mut rows: Vec<Row> = bytemuck::zeroed_vec(range.len());
        duet_model::generate_initial_rows(&parameters.learning, parameters.seed, range.start, &mut rows);
        let bytes = Payload(Bytes::from_owner(RowBytes(rows)));
        (BlobId::Shard { version: Version(0), index, hash: hash_bytes(&bytes) }, bytes)
    }

    async fn load_history(&self, round: Round, index: u32, base: BaseShard) -> Result<ShardHistory> {
        let row_count = self.identity.deployment.get_parameters().get_shard_rows(index).len();
        let Some(hash) = base.serving_hash else {
            let widths = vec![WidthHistory::decode([0; 3]); row_count];
            return Ok(ShardHistory { widths, guard_state: GuardState::default() });
        };
        let _slot = self.bulk_slots.acquire().await?;
        let has_reversal = base.reversal_hash.is_some();
        let id = BlobId::ServingShard { version: round.get_input_version(), index, hash, has_reversal };
        let bytes = self.storage.load_blob(id, &[]).await?;
        let (rows, trailer) = split_serving_shard(&bytes, row_count)?;
        let widths = rows.iter().map(|row| WidthHistory::decode(row.get_annotations())).collect();
        Ok(ShardHistory { widths, guard_state: GuardState::decode(trailer)? })
    }

    async fn load_inputs(&self, round: Round, index: u32, base: BaseShard) -> Result<ShardInputs> {
        let (version, range) =
            (round.get_input_version(), self.identity.deployment.get_parameters().get_shard_rows(index));
        let bytes = match base.replacement {
            Some(_) => vec![0; range.len() * size_of::<Row>()].into(),
            None => self.storage.load_blob(BlobId::Shard { version, index, hash: base.hash }, &[]).await?,
        };
        let BaseShard { rule, rounds_per_epoch, checks_every_row, has_unchecked_uploads, .. } = base;
        let &Parameters { catalog_rows, max_staleness, ref learning, .. } = self.identity.deployment.get_parameters();
        let settings = Settings { rule, rounds_per_epoch, ..learning.clone() };
        let options = GuardOptions { catalog_rows, max_staleness, checks_every_row, has_unchecked_uploads };
        let mut inputs = ShardInputs {
            round,
            upload_count: base.upload_count,
            guard: Guard::from_settings(&settings, options),
            // A round without uploads says nothing about the next ones.
            allows_4_bits: base.upload_count > 0 && WidthHistory::allows_4_bits(rule, catalog_rows),
            first_row: range.start,
            base_bytes: bytes,
            updates: Vec::new(),
        };
        let reversal = base.reversal_hash.map(|hash| (UpdateOrigin::Reversal(version), hash));
        let restores = base.replacement.into_iter().chain(base.restore);
        for (origin, hash) in
            reversal.into_iter().chain(restores.map(|(number, hash)| (UpdateOrigin::Restore(number), hash)))
        {
            let bytes = self.storage.load_blob(BlobId::UpdatePart { origin, index, hash }, &[]).await?;
            inputs.updates.push((origin, UpdatePart::decode(&bytes, range.clone())?));
        }
        Ok(inputs)
    }

    /// Returns the blobs of the new shard, and the fingerprint that the first must have. A round without uploads has no `verifier`.
    fn apply_changes(
        &self,
        index: u32,
        ShardInputs { round, upload_count, guard, allows_4_bits, first_row, base_bytes, updates }: ShardInputs,
        ShardHistory { mut widths, mut guard_state }: ShardHistory,
        verifier: Option<&ShardVerifier>,
    ) -> (Vec<(BlobId, Payload)>, Fingerprint) {
        let mut fingerprint = Fingerprint::from_bytes(&base_bytes);
        let mut rows: Vec<Row> = bytemuck::pod_collect_to_vec(&base_bytes);
        drop(base_bytes);
        for (origin, part) in updates {
            let replaces_counts = matches!(origin, UpdateOrigin::Restore(_)) && part.rescaling.is_none();
            let changes = part.apply_to(origin, first_row, &mut rows);
            changes.iter().for_each(|(row_index, change)| fingerprint.add_change(row_index - first_row, change));
            if replaces_counts {
                changes.iter().for_each(|(row_index, _)| guard_state.record_restore(row_index - first_row, round.0));
            }
        }
        let mut check =
            guard.as_ref().map(|guard| guard.start_round(&mut guard_state, round.0, upload_count, rows.len()));
        let changes =
            verifier.into_iter().flat_map(ShardVerifier::list_changes).chain(std::iter::repeat([0; LANE_COUNT]));
        for ((offset, row), (change, history)) in (0..).zip(&mut rows).zip(changes.zip(&mut widths)) {
            if let Some(check) = &mut check {
                check.inspect_row(offset, row, &change);
            }
            fingerprint.add_change(offset, &change);
            *row = std::array::from_fn(|lane| row[lane].wrapping_add(change[lane]));
            *history = history.advance(&change, allows_4_bits);
        }
        WidthHistory::widen_shard(&mut widths, self.identity.deployment.get_parameters().catalog_rows);
        let mut serving_rows: Vec<_> =
            rows.iter().zip(widths).map(|(row, history)| ServingRow::new(row, history.encode())).collect();
        let (mut next_reversal, mut trailer) = (UpdatePart::default(), Vec::new());
        if let Some(findings) = check.map(|check| check.finish()) {
            self.report_findings(&findings, first_row);
            next_reversal
                .rows
                .extend(findings.reversals.into_iter().map(|(offset, lanes)| (first_row + offset, lanes)));
            for (offset, mark) in findings.marks {
                serving_rows[offset as usize].set_mark(mark.encode());
            }
            trailer = guard_state.encode();
        }
        self.faults.corrupt_bytes(MemoryRegion::Shard, bytemuck::cast_slice_mut(&mut rows));
        let rows = Payload(Bytes::from_owner(RowBytes(rows)));
        let mut serving_bytes: Vec<u8> = bytemuck::allocation::cast_vec(serving_rows);
        serving_bytes.reserve_exact(trailer.len());
        serving_bytes.extend(trailer);
        let (version, has_reversal) = (round.get_output_version(), !next_reversal.rows.is_empty());
        let mut blobs = vec![
            (BlobId::Shard { version, index, hash: hash_bytes(&rows) }, rows),
            (
                BlobId::ServingShard { version, index, hash: hash_bytes(&serving_bytes), has_reversal },
                serving_bytes.into(),
            ),
        ];
        if has_reversal {
            let (origin, bytes) = (UpdateOrigin::Reversal(version), next_reversal.encode());
            blobs.push((BlobId::UpdatePart { origin, index, hash: hash_bytes(&bytes) }, bytes.into()));
        }
        (blobs, fingerprint)
    }

    /// Returns the part of the Gram matrix that the serving shard `index` contributes.
    fn sum_gram(&self, index: u32, serving_bytes: &[u8]) -> Result<Arc<GramSums>> {
        let row_count = self.identity.deployment.get_parameters().get_shard_rows(index).len();
        let (rows, _) = split_serving_shard(serving_bytes, row_count)?;
        Ok(Arc::new(GramSums::from_rows(
            &self.identity.deployment.get_parameters().learning,
            rows.iter().map(|row| row.decode()),
        )))
    }

    fn report_findings(&self, findings: &Findings, first_row: u32) {
        self.metrics.guard_failed_rows.inc_by(findings.reversals.len() as u64);
        for (version, offsets) in &findings.suspects {
            self.metrics.guard_suspect_rows.inc_by(offsets.len() as u64);
            let rows = Vec::from_iter(offsets.iter().map(|offset| (first_row + offset).to_string())).join(",");
            tracing::warn!(
                "rows keep an unconfirmed surge or an impossible sum; if it is forged, both operators run \
                 `duet model restore --exact --model-version {version} --rows {rows}`"
            );
        }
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
