//! Tells the files of which no copy can be read from those that this operator can still repair.

use std::collections::BTreeMap;
use std::ops::Range;

use duet_ledger::{Abandonment, BlobId, Chain, LostFiles};
use duet_protocol::{Digest, FileGroup, Round, UpdateOrigin, Version};

use super::Scheduler;
use crate::BaseShard;

/// The restores that must fail after a copy is reported as damaged. The first may have started before the report.
const RECONSTRUCTION_ATTEMPT_COUNT: u32 = 2;

/// The remaining attempts for each blob whose damaged copies may yet determine it.
#[derive(Default)]
pub(super) struct Reconstructions(BTreeMap<BlobId, u32>);

impl Reconstructions {
    pub(super) fn record_damaged_copy(&mut self, blob: BlobId) {
        self.0.insert(blob, RECONSTRUCTION_ATTEMPT_COUNT);
    }

    pub(super) fn record_failed_restore(&mut self, blob: BlobId) {
        if let Some(count) = self.0.remove(&blob).filter(|count| *count > 1) {
            self.0.insert(blob, count - 1);
        }
    }
}

impl Scheduler {
    /// Returns the files that `chain` requires, and that no registered worker has or may reconstruct.
    pub fn list_lost_files(&self, chain: &Chain) -> LostFiles {
        let is_lost = |blob: &BlobId| match blob {
            _ if self.is_blob_readable(blob) => false,
            // Under load, the reports of the latest segments are still on their way.
            BlobId::Segment(_) => self.storage.count_repair_attempts(blob) > 0,
            BlobId::List { round, .. } => chain.derive_list(*round).is_none(),
            // The first attempt, which has ended when the second starts, also searches the serving tables and tries a rebuild.
            BlobId::ServingShard { .. } | BlobId::UpdatePart { origin: UpdateOrigin::Reversal(_), .. } => {
                self.storage.count_repair_attempts(blob) > 1
            }
            _ => true,
        };
        // The last scan has counted the blobs without a copy, and most calls find none.
        let blobs = (self.storage.sum_deficits().unavailable_count > 0).then(|| chain.list_required_blobs());
        let versions = chain.list_record_gaps().into_iter().flat_map(|gap| gap.start.0..gap.end.0);
        LostFiles::new(blobs.into_iter().flatten().filter(is_lost), versions.map(Version))
    }

    /// Returns the inputs of the shard `index` of the published `version` as far as the records show them, and the hash of its
    /// exact rows. They do not show those of a growth, a replacement or an upgrade, so the result's hash must be verified.
    pub fn derive_rebuild_inputs(chain: &Chain, version: Version, index: u32) -> Option<(BaseShard, Digest)> {
        let (round, deployment) = (version.get_source_round()?, chain.get_deployment());
        let versions = [round.get_input_version(), version];
        let [previous, record] = versions.map(|version| chain.get_version(version).map(|signed| &signed.record));
        let [previous_manifest, manifest] = versions.map(|version| chain.get_manifest(version));
        let (record, previous_manifest) = (record?, previous_manifest?);
        let [parameters, next_parameters] =
            [previous?, record].map(|record| deployment.get_parameters().apply_changes(record.changes.parameters));
        let mut updates = chain.get_operator_updates(version).into_iter().flat_map(|updates| updates.iter());
        let base = BaseShard {
            catalog_rows: parameters.catalog_rows,
            hash: *previous_manifest.shards.get(index as usize)?,
            serving_hash: previous_manifest.serving_shards.get(index as usize).copied(),
            list_hash: record.list.hash,
            upload_count: record.list.upload_count,
            rule: parameters.learning.rule,
            next_rule: next_parameters.learning.rule,
            rounds_per_epoch: parameters.learning.rounds_per_epoch,
            checks_every_row: chain.is_round_fully_checked(round),
            is_unguarded: chain.holds_app_updates(round),
            has_unchecked_uploads: false,
            previous_assigned_row_count: previous?.get_unassigned_rows(deployment).start,
            reversal_hash: previous_manifest.reversal_parts.get(&index).copied(),
            replacement: None,
            update: updates.find_map(|update| match update.origin {
                UpdateOrigin::Reversal(_) => None,
                origin => Some((origin, *update.parts.get(&index)?)),
            }),
            assignment: deployment.get_row_assignment(
                record.changes.parameters,
                record.catalog.map_or(0, |catalog| catalog.added_row_end),
            ),
        };
        let hash = *manifest?.shards.get(index as usize)?;
        (parameters.get_geometry() == next_parameters.get_geometry()).then_some((base, hash))
    }

    /// Returns the first round that cannot have an upload, if `version` or the successor of a released round is the latest.
    pub fn find_end_round(&self, version: Version) -> Round {
        let released = self.releases.last().map(|release| release.round.get_output_version());
        Round(version.max(released.unwrap_or_default()).0 + duet_ledger::MAX_UNPUBLISHED_ROUNDS)
    }

    /// Returns why this operator's workers or its ledger contradict `abandonment`, if they do.
    pub fn find_contradiction(&self, chain: &Chain, abandonment: &Abandonment) -> Option<String> {
        let (worker_count, copy_count) = (self.count_workers(), self.policy.copy_count);
        if self.last_scan.is_none() || worker_count < copy_count {
            return Some(format!("{worker_count} workers have reported their files, and copy_count={copy_count}"));
        }
        match abandonment {
            Abandonment::Files { files, .. } => {
                let readable = self.find_readable_files(chain, files);
                (!readable.is_empty()).then(|| format!("a copy can be read or may be reconstructed: {readable}"))
            }
            Abandonment::Blocks(blocks) => {
                let end_round = self.find_end_round(blocks.model.get_version());
                (end_round > blocks.end_round).then(|| format!("a worker knows of rounds up to round {end_round}"))
            }
        }
    }

    /// A cordoned worker's copy counts, because the worker may return.
    fn is_blob_readable(&self, blob: &BlobId) -> bool {
        self.has_intact_copy(blob)
            || self.reconstructions.0.contains_key(blob) && self.storage.list_damaged_holders(blob).next().is_some()
    }

    /// Returns those of `files` that are not lost. It takes one lookup for each range of files.
    fn find_readable_files(&self, chain: &Chain, files: &LostFiles) -> LostFiles {
        let groups = files.others.get_groups();
        let ranges = groups.iter().flat_map(|(group, indices)| indices.list_ranges().map(move |range| (*group, range)));
        let others = ranges.filter_map(|(group, range)| get_blob_range(group, range));
        let others = others.flat_map(|range| self.storage.list_stored_blobs(range));
        let segments = files.segments.iter().copied().map(BlobId::Segment);
        let blobs = segments.chain(others).filter(|blob| self.is_blob_readable(blob) && !chain.is_garbage(blob));
        let records = groups.get(&FileGroup::Records).into_iter().flat_map(|indices| indices.list_ranges());
        let records = records.flat_map(|range| chain.list_records(Version(range.start)..Version(range.end)));
        LostFiles::new(blobs, records.map(|signed| signed.record.version))
    }
}

/// Returns the blobs of `group` that have `indices`, whatever their hashes.
fn get_blob_range(group: FileGroup, indices: Range<u64>) -> Option<Range<BlobId>> {
    let get_first_blob = |number: u64| {
        let (index, hash) = (number as u32, Digest::default());
        Some(match group {
            FileGroup::Shards(version) => BlobId::Shard { version, index, hash },
            FileGroup::ServingShards(version) => BlobId::ServingShard { version, index, hash, has_reversal: false },
            FileGroup::UpdateParts(origin) => BlobId::UpdatePart { origin, index, hash },
            FileGroup::Lists => BlobId::List { round: Round(number), hash },
            FileGroup::Records => return None,
        })
    };
    Some(get_first_blob(indices.start)?..get_first_blob(indices.end)?).filter(|range| !range.is_empty())
}
