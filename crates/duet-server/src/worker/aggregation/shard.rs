//! Computes the blobs of one shard of the next version from the preceding version and the round's changes.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use duet_control::BaseShard;
use duet_control::aggregation::WidthHistory;
use duet_dpf::{LANE_COUNT, Row, ServingRow};
use duet_ledger::BlobId;
use duet_model::{
    Findings, GramSums, Guard, GuardOptions, GuardState, QualityCounts, RowAssignment, Rule, RuleConversion, Settings,
    TrackStatus,
};
use duet_protocol::{Parameters, Payload, Round, UpdateOrigin, UpdatePart, Version, hash_bytes};

use super::fingerprint::Fingerprint;
use crate::monitor::WorkerMetrics;
use crate::serving_shard::{derive_status, split_serving_shard};
use crate::worker::memory_faults::{MemoryFaults, MemoryRegion};
use crate::worker::storage::Storage;
use crate::worker::{Identity, Shared};

pub(super) struct ShardUpdater {
    pub(super) identity: Arc<Identity>,
    metrics: Arc<WorkerMetrics>,
    faults: Arc<MemoryFaults>,
    storage: Arc<Storage>,
}

/// One shard of the preceding version, and its parts of the round's operator updates.
pub(super) struct ShardInputs {
    round: Round,
    upload_count: u32,
    guard: Option<Guard>,
    allows_4_bits: bool,
    first_row: u32,
    assignment: RowAssignment,
    /// The rows that become unassigned.
    released_rows: Range<u32>,
    base_bytes: Payload,
    updates: Vec<(UpdateOrigin, UpdatePart)>,
    /// In the round of a change of rule, it follows the updates.
    conversion: Option<RuleConversion>,
}

/// What the preceding version's serving shard records about earlier rounds.
pub(super) struct ShardHistory {
    pub(super) widths: Vec<WidthHistory>,
    /// They are `None` without that shard.
    statuses: Option<Vec<TrackStatus>>,
    guard_state: GuardState,
}

/// One shard of the next version.
pub(super) struct ComputedShard {
    pub(super) blobs: Vec<(BlobId, Payload)>,
    pub(super) gram_sums: Option<Arc<GramSums>>,
    pub(super) quality: Option<QualityCounts>,
    /// Whether the shard has the fingerprint of its base plus its changes, as it does without a memory error.
    pub(super) is_correct: bool,
}

/// Lends rows to a [`Payload`], which cannot take over an allocation with their alignment.
struct RowBytes(Vec<Row>);

impl AsRef<[u8]> for RowBytes {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}

impl ShardInputs {
    pub(super) fn get_base_bytes(&self) -> Payload {
        self.base_bytes.clone()
    }
}

impl ShardUpdater {
    pub(super) fn new(shared: &Shared, storage: Arc<Storage>) -> Self {
        Self {
            identity: shared.identity.clone(),
            metrics: shared.metrics.clone(),
            faults: shared.faults.clone(),
            storage,
        }
    }

    pub(super) fn generate_shard(&self, index: u32) -> (BlobId, Payload) {
        let parameters = self.identity.deployment.get_parameters();
        let range = parameters.get_shard_rows(index);
        let mut rows: Vec<Row> = bytemuck::zeroed_vec(range.len());
        duet_model::generate_initial_rows(&parameters.learning, parameters.seed, range.start, &mut rows);
        let bytes = Payload(Bytes::from_owner(RowBytes(rows)));
        (BlobId::Shard { version: Version(0), index, hash: hash_bytes(&bytes) }, bytes)
    }

    pub(super) async fn load_history(&self, round: Round, index: u32, base: BaseShard) -> Result<ShardHistory> {
        let row_count = self.identity.deployment.get_parameters().get_shard_rows(index).len();
        let Some(hash) = base.serving_hash else {
            let widths = vec![WidthHistory::decode([0; 3]); row_count];
            return Ok(ShardHistory { widths, statuses: None, guard_state: GuardState::default() });
        };
        let has_reversal = base.reversal_hash.is_some();
        let id = BlobId::ServingShard { version: round.get_input_version(), index, hash, has_reversal };
        let bytes = self.storage.load_blob(id, &[]).await?;
        let (rows, trailer) = split_serving_shard(&bytes, row_count)?;
        let widths = rows.iter().map(|row| WidthHistory::decode(row.get_annotations())).collect();
        let statuses = Some(rows.iter().map(|row| TrackStatus::decode(row.get_status())).collect());
        Ok(ShardHistory { widths, statuses, guard_state: GuardState::decode(trailer)? })
    }

    pub(super) async fn load_inputs(&self, round: Round, index: u32, base: BaseShard) -> Result<ShardInputs> {
        let (version, range) =
            (round.get_input_version(), self.identity.deployment.get_parameters().get_shard_rows(index));
        let bytes = match base.replacement {
            Some(_) => vec![0; range.len() * size_of::<Row>()].into(),
            None => self.storage.load_blob(BlobId::Shard { version, index, hash: base.hash }, &[]).await?,
        };
        let BaseShard { rule, rounds_per_epoch, checks_every_row, has_unchecked_uploads, .. } = base;
        let &Parameters { catalog_rows, max_staleness, ref learning, .. } = self.identity.deployment.get_parameters();
        let settings = Settings { rule, rounds_per_epoch, ..learning.clone() };
        let update_rule = if base.is_unguarded { Rule::AppSupplied } else { rule };
        let options = GuardOptions { catalog_rows, max_staleness, checks_every_row, has_unchecked_uploads };
        let mut inputs = ShardInputs {
            round,
            upload_count: base.upload_count,
            guard: Guard::from_settings(&Settings { rule: update_rule, ..settings.clone() }, options),
            // A round without uploads says nothing about the next ones.
            allows_4_bits: base.upload_count > 0 && WidthHistory::allows_4_bits(update_rule, catalog_rows),
            first_row: range.start,
            assignment: base.assignment,
            released_rows: base.assignment.assigned_row_count..base.previous_assigned_row_count,
            base_bytes: bytes,
            updates: Vec::new(),
            conversion: RuleConversion::new(&settings, &Settings { rule: base.next_rule, ..settings.clone() }),
        };
        let reversal = base.reversal_hash.map(|hash| (UpdateOrigin::Reversal(version), hash));
        let replacement = base.replacement.map(|(number, hash)| (UpdateOrigin::Restore(number), hash));
        for (origin, hash) in [reversal, replacement, base.update].into_iter().flatten() {
            let bytes = self.storage.load_blob(BlobId::UpdatePart { origin, index, hash }, &[]).await?;
            inputs.updates.push((origin, UpdatePart::decode(&bytes, range.clone())?));
        }
        Ok(inputs)
    }

    /// Returns the new shard, whose version has `rule`, given what the round's uploads add to each row in turn.
    pub(super) fn compute_shard(
        &self,
        (index, rule): (u32, Rule),
        inputs: ShardInputs,
        history: ShardHistory,
        get_change: impl FnMut(&Row) -> Row,
    ) -> Result<ComputedShard> {
        let (blobs, expected, quality) = self.apply_changes(index, inputs, history, get_change);
        let gram_sums = (rule == Rule::Ranking).then(|| self.sum_gram(index, &blobs[1].1)).transpose()?;
        let quality = quality.filter(|_| rule == Rule::Ranking);
        Ok(ComputedShard { is_correct: Fingerprint::from_bytes(&blobs[0].1) == expected, blobs, gram_sums, quality })
    }

    /// Returns the blobs of the new shard, the fingerprint that the first must have, and the sum in the quality row.
    fn apply_changes(
        &self,
        index: u32,
        ShardInputs {
            round,
            upload_count,
            guard,
            allows_4_bits,
            first_row,
            assignment,
            released_rows,
            base_bytes,
            updates,
            conversion,
        }: ShardInputs,
        ShardHistory { mut widths, statuses, mut guard_state }: ShardHistory,
        mut get_change: impl FnMut(&Row) -> Row,
    ) -> (Vec<(BlobId, Payload)>, Fingerprint, Option<QualityCounts>) {
        let mut fingerprint = Fingerprint::from_bytes(&base_bytes);
        let mut rows: Vec<Row> = bytemuck::pod_collect_to_vec(&base_bytes);
        drop(base_bytes);
        let derive_statuses = || rows.iter().map(|row| derive_status(round.get_input_version(), row)).collect();
        let mut statuses = statuses.unwrap_or_else(derive_statuses);
        for (origin, part) in updates {
            let replaces_counts = matches!(origin, UpdateOrigin::Restore(_)) && part.rescaling.is_none();
            for offset in part.removed_rows.iter().map(|row_index| (row_index - first_row) as usize) {
                statuses[offset] = statuses[offset].add_removal();
            }
            let changes = part.apply_to(origin, first_row, &mut rows);
            if let UpdateOrigin::Catalog(_) = origin {
                changes
                    .iter()
                    .for_each(|(row_index, _)| statuses[(row_index - first_row) as usize] = TrackStatus::Seeded);
            }
            changes.iter().for_each(|(row_index, change)| fingerprint.add_change(row_index - first_row, change));
            if replaces_counts {
                changes.iter().for_each(|(row_index, _)| guard_state.record_restore(row_index - first_row, round.0));
            }
        }
        if let Some(conversion) = conversion {
            for ((offset, row), status) in (0..).zip(&mut rows).zip(&statuses) {
                let converted = conversion.convert_row(row, status.update_assignment(first_row + offset, assignment));
                fingerprint.add_change(offset, &std::array::from_fn(|lane| converted[lane].wrapping_sub(row[lane])));
                // A phone's last measurement of the activity lane can be from before a conversion lowered it.
                guard_state.record_restore(offset, round.0);
                *row = converted;
            }
        }
        // These rows have received cover, which would keep them from taking a seed.
        for ((offset, row), status) in (0..).zip(&mut rows).zip(&statuses) {
            if released_rows.contains(&(first_row + offset)) && !status.is_removed() {
                fingerprint.add_change(offset, &std::mem::replace(row, [0; LANE_COUNT]).map(i32::wrapping_neg));
                guard_state.record_restore(offset, round.0);
            }
        }
        let mut check = guard.as_ref().map(|guard| {
            let check = guard.start_round(&mut guard_state, round.0, upload_count, rows.len());
            check.with_quality_row(assignment.quality_row, first_row..first_row + rows.len() as u32)
        });
        for ((offset, row), history) in (0..).zip(&mut rows).zip(&mut widths) {
            let change = get_change(row);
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
        for ((row_index, row), status) in (first_row..).zip(&mut serving_rows).zip(statuses) {
            row.set_status(status.update_assignment(row_index, assignment) as u8);
        }
        let (mut next_reversal, mut trailer, mut quality) = (UpdatePart::default(), Vec::new(), None);
        if let Some(findings) = check.map(|check| check.finish()) {
            self.report_findings(&findings, first_row);
            next_reversal
                .rows
                .extend(findings.reversals.into_iter().map(|(offset, lanes)| (first_row + offset, lanes)));
            for (offset, mark) in findings.marks {
                serving_rows[offset as usize].set_mark(mark.encode());
            }
            (trailer, quality) = (guard_state.encode(), findings.quality);
        }
        self.faults.corrupt_bytes(MemoryRegion::Shard, bytemuck::cast_slice_mut(&mut rows));
        (
            encode_blobs((round.get_output_version(), index), rows, (serving_rows, trailer), &next_reversal),
            fingerprint,
            quality,
        )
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
}

/// Returns the rows, the serving rows and, if it has any rows, the part of the next reversal of the shard `index`.
pub(super) fn encode_blobs(
    (version, index): (Version, u32),
    rows: Vec<Row>,
    (serving_rows, trailer): (Vec<ServingRow>, Vec<u8>),
    next_reversal: &UpdatePart,
) -> Vec<(BlobId, Payload)> {
    let rows = Payload(Bytes::from_owner(RowBytes(rows)));
    let mut serving_bytes: Vec<u8> = bytemuck::allocation::cast_vec(serving_rows);
    serving_bytes.reserve_exact(trailer.len());
    serving_bytes.extend(trailer);
    let has_reversal = !next_reversal.rows.is_empty();
    let mut blobs = vec![
        (BlobId::Shard { version, index, hash: hash_bytes(&rows) }, rows),
        (BlobId::ServingShard { version, index, hash: hash_bytes(&serving_bytes), has_reversal }, serving_bytes.into()),
    ];
    if has_reversal {
        let (origin, bytes) = (UpdateOrigin::Reversal(version), next_reversal.encode());
        blobs.push((BlobId::UpdatePart { origin, index, hash: hash_bytes(&bytes) }, bytes.into()));
    }
    blobs
}
