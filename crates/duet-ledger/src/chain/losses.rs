//! What the chain has abandoned, and what follows from that for files, rounds and blocks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Digest, FileGroup, Loss, OperatorUpdate, Round, UpdateOrigin, UploadId, Version};

use super::{Chain, Checkpoint};
use crate::{Abandonment, BlobId, FileId, FileSet, LedgerError};

/// The part of the hashed state that abandonments produce.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct LossState {
    /// What the record of each unpublished version will list.
    pub(super) unpublished: BTreeMap<Version, Vec<Loss>>,
    /// The abandoned files, until the retention of all of them has ended.
    pub(super) files: Arc<FileSet>,
    /// The last version that `files` can belong to.
    pub(super) last_file_version: Version,
    /// The sequence number and the hash of the part that replaces each lost shard in the next version.
    pub(super) replacement: BTreeMap<u32, (u64, Digest)>,
    /// The lists of earlier rounds were in lost blocks.
    pub(super) first_listed_round: Round,
    /// Every earlier round was published or void when blocks were last abandoned.
    pub(super) end_round: Round,
    /// The height of the first block after that abandonment. It is above every lost block.
    pub(super) min_height: u64,
}

impl LossState {
    /// Removes what `version` has published. `chain` precedes that publication.
    pub(super) fn record_publication(&mut self, version: Version, chain: &Chain) {
        self.unpublished.remove(&version);
        self.replacement.clear();
        if !self.files.get_groups().is_empty() && !chain.retains_any_version(self.last_file_version) {
            self.files = Arc::default();
        }
    }

    /// Returns each loss that the record of an unpublished version will list, with that version.
    pub(super) fn list_losses(&self, next_version: Version) -> impl Iterator<Item = (Version, Loss)> {
        let mut updates = BTreeMap::<u64, BTreeMap<u32, Digest>>::new();
        for (&index, &(number, hash)) in &self.replacement {
            updates.entry(number).or_default().insert(index, hash);
        }
        let replacements = updates.into_iter().map(move |(number, parts)| {
            let indices = parts.keys().map(|&index| u64::from(index)).collect();
            let hash = OperatorUpdate { origin: UpdateOrigin::Restore(number), parts }.compute_hash();
            (next_version, Loss::ReplacedShards(indices, hash))
        });
        let others = self
            .unpublished
            .iter()
            .flat_map(|(&version, losses)| losses.iter().map(move |loss| (version, loss.clone())));
        others.chain(replacements)
    }
}

impl Checkpoint {
    /// Returns the height of the next block of its chain.
    pub fn get_next_height(&self) -> u64 {
        let min_height =
            self.summary.extension_v4.losses.min_height.max(self.summary.extension_v5.min_agreement_height);
        (self.get_height() + 1).max(min_height)
    }
}

impl Chain {
    /// Returns the height of the next block.
    pub fn get_next_height(&self) -> u64 {
        self.state.get_next_height()
    }

    /// Returns the version from which the chain last continued after lost blocks that had published it, or 0.
    pub fn get_resumed_version(&self) -> Version {
        self.get_losses().first_listed_round.get_input_version()
    }

    /// Returns the runs of versions whose records are retained, missing and not abandoned, the latest first.
    pub fn list_record_gaps(&self) -> Vec<Range<Version>> {
        let gaps = std::iter::successors(self.find_missing_records(Version(u64::MAX)), |gap| {
            self.find_missing_records(gap.start)
        });
        let versions = gaps.flat_map(|gap| (gap.start.0..gap.end.0).rev());
        let versions =
            Vec::from_iter(versions.filter(|version| !self.is_file_abandoned((FileGroup::Records, *version))));
        let runs = versions.chunk_by(|later, earlier| earlier + 1 == *later);
        runs.map(|run| Version(run[run.len() - 1])..Version(run[0] + 1)).collect()
    }

    /// Returns the list of `round` if the chain holds it, or its record shows that it is empty. Such a list cannot be lost.
    pub fn derive_list(&self, round: Round) -> Option<Arc<Vec<UploadId>>> {
        let is_empty =
            self.get_version(round.get_output_version()).is_some_and(|signed| signed.record.list.upload_count == 0);
        self.get_list(round).cloned().or_else(|| is_empty.then(Arc::default))
    }

    /// Returns what `abandonment` would give up if it were in the next block, each loss with the version whose record would
    /// list it.
    pub fn preview_abandonment(&self, abandonment: &Abandonment) -> Result<Vec<(Version, Loss)>, LedgerError> {
        self.check_abandonment(abandonment)?;
        let mut summary = self.state.summary.clone();
        self.execute_abandonment(abandonment, &mut summary);
        let mut losses = Vec::from_iter(summary.extension_v4.losses.list_losses(summary.counters.next_version));
        for earlier in self.get_losses().list_losses(self.get_next_version()) {
            if let Some(index) = losses.iter().position(|loss| *loss == earlier) {
                losses.remove(index);
            }
        }
        losses.sort_by_key(|(version, _)| *version);
        Ok(losses)
    }

    /// Returns whether `file` is abandoned. That may be forgotten once its retention has ended.
    pub fn is_file_abandoned(&self, file: FileId) -> bool {
        let files = &self.get_losses().files;
        files.contains(file)
            || file.0 == FileGroup::Lists && files.contains((FileGroup::Records, file.1.saturating_add(1)))
    }

    /// Returns whether `round` is void, or precedes abandoned blocks. No total of it is ever computed again.
    pub fn is_round_abandoned(&self, round: Round) -> bool {
        round < self.get_losses().end_round || self.is_round_void(round)
    }

    /// Returns the sequence number and the hash of the part that replaces each lost shard in the next version.
    pub fn get_replacement(&self) -> &BTreeMap<u32, (u64, Digest)> {
        &self.get_losses().replacement
    }

    /// Returns whether the unpublished `round` is evaluated at the widths that its input version predicts.
    pub fn has_first_pass(&self, round: Round) -> bool {
        let lacks_widths = round.get_output_version() == self.get_next_version() && !self.get_replacement().is_empty();
        !lacks_widths && !self.holds_legacy_uploads(round)
    }

    pub(super) fn is_round_void(&self, round: Round) -> bool {
        let version = round.get_output_version();
        let published = self.get_version(version).map(|signed| &signed.record.losses);
        published.or(self.get_losses().unpublished.get(&version)).into_iter().flatten().any(Loss::voids_round)
    }

    pub(super) fn is_blob_abandoned(&self, blob: &BlobId) -> bool {
        blob.get_file_id().is_some_and(|file| self.is_file_abandoned(file))
    }

    pub(super) fn list_replacement_parts(&self) -> impl Iterator<Item = BlobId> {
        (self.get_replacement().iter()).map(|(&index, &(number, hash))| BlobId::UpdatePart {
            origin: UpdateOrigin::Restore(number),
            index,
            hash,
        })
    }

    /// Returns the losses in the record of the next version.
    pub(super) fn derive_next_losses(&self) -> Vec<Loss> {
        let version = self.get_next_version();
        self.get_losses().list_losses(version).filter(|(other, _)| *other == version).map(|(_, loss)| loss).collect()
    }

    pub(super) fn get_losses(&self) -> &LossState {
        &self.state.summary.extension_v4.losses
    }
}
