//! What the administrators approve in order to continue after every copy of some data is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Digest, FileGroup, IndexSet, Round, UpdateOrigin, Version};

use crate::{AckedBlock, BlobId, SegmentId, SignedModel};

/// The most ranges of files in one abandonment. It bounds a record, which phones download.
pub(crate) const MAX_RANGE_COUNT: usize = 4096;

/// A file other than a segment, without its hash.
pub type FileId = (FileGroup, u64);

/// A co-signed change that applies in the block that holds it, ahead of every unpublished round.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Abandonment {
    /// Continues without files that the chain requires.
    Files {
        /// The files.
        files: LostFiles,
        /// The hash of a part with all rows of each of [`LostFiles::list_replaced_shards`], by the shard's index.
        replacement: BTreeMap<u32, Digest>,
    },
    /// Continues a chain that lacks acked blocks.
    Blocks(LostBlocks),
}

/// Required files without a readable copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LostFiles {
    /// The segments of unpublished rounds.
    pub segments: BTreeSet<SegmentId>,
    /// All other files.
    pub others: FileSet,
}

/// A compact set of [`FileId`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FileSet(BTreeMap<FileGroup, IndexSet>);

/// What the workers know of the blocks that a ledger lacks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LostBlocks {
    /// The result of [`Chain::find_missing_block`](crate::Chain::find_missing_block).
    pub block: AckedBlock,
    /// The latest version that a worker or a ledger has.
    pub model: SignedModel,
    /// The first round that no lost block can have given an upload.
    pub end_round: Round,
}

impl BlobId {
    /// Returns the name under which an [`Abandonment`] lists the blob, unless it is a segment.
    pub fn get_file_id(&self) -> Option<FileId> {
        Some(match *self {
            Self::Segment(_) => return None,
            Self::Shard { version, index, .. } => (FileGroup::Shards(version), index.into()),
            Self::ServingShard { version, index, .. } => (FileGroup::ServingShards(version), index.into()),
            Self::UpdatePart { origin, index, .. } => (FileGroup::UpdateParts(origin), index.into()),
            Self::List { round, .. } => (FileGroup::Lists, round.0),
        })
    }
}

impl FileSet {
    /// Returns whether `file` is in the set.
    pub fn contains(&self, (group, index): FileId) -> bool {
        self.0.get(&group).is_some_and(|indices| indices.contains(index))
    }

    /// Returns the files in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = FileId> {
        self.0.iter().flat_map(|(group, indices)| indices.iter().map(|index| (*group, index)))
    }

    /// Returns the indices of each group that has any.
    pub fn get_groups(&self) -> &BTreeMap<FileGroup, IndexSet> {
        &self.0
    }
}

impl FromIterator<FileId> for FileSet {
    fn from_iter<I: IntoIterator<Item = FileId>>(files: I) -> Self {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        files.into_iter().for_each(|(group, index)| groups.entry(group).or_default().push(index));
        Self(groups.into_iter().map(|(group, indices)| (group, IndexSet::from_iter(indices))).collect())
    }
}

impl LostFiles {
    /// Returns the set of `blobs` and of the records of `versions`.
    pub fn new(blobs: impl IntoIterator<Item = BlobId>, versions: impl IntoIterator<Item = Version>) -> Self {
        let mut segments = BTreeSet::new();
        let others = blobs.into_iter().filter_map(|blob| {
            if let BlobId::Segment(segment) = blob {
                segments.insert(segment);
            }
            blob.get_file_id()
        });
        let others = others.chain(versions.into_iter().map(|version| (FileGroup::Records, version.0))).collect();
        Self { segments, others }
    }

    /// Returns whether the set has no file.
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty() && self.others.0.is_empty()
    }

    /// Returns whether `blob` is in the set.
    pub fn contains_blob(&self, blob: &BlobId) -> bool {
        matches!(blob, BlobId::Segment(segment) if self.segments.contains(segment))
            || blob.get_file_id().is_some_and(|file| self.others.contains(file))
    }

    /// Returns the files that are in `other` too if `is_common`, and else those that are not.
    pub fn select_files(&self, other: &Self, is_common: bool) -> Self {
        let segments = self.segments.iter().filter(|segment| other.segments.contains(segment) == is_common);
        let others = self.others.iter().filter(|file| other.others.contains(*file) == is_common);
        Self { segments: segments.copied().collect(), others: others.collect() }
    }

    /// Returns whether [`Self::truncate_ranges`] can have omitted files.
    pub fn may_be_truncated(&self) -> bool {
        self.others.0.values().map(IndexSet::count_ranges).sum::<usize>() >= MAX_RANGE_COUNT
    }

    /// Returns as many of the files as fit in one abandonment. Those that stop the version after `latest` come first.
    pub fn truncate_ranges(mut self, latest: Version) -> Self {
        let mut groups = Vec::from_iter(self.others.0.iter_mut());
        groups.sort_by_key(|(group, _)| !list_model_groups(latest).contains(group));
        let mut remaining_count = MAX_RANGE_COUNT;
        for (_, indices) in groups {
            indices.truncate_ranges(remaining_count);
            remaining_count -= indices.count_ranges();
        }
        self.others.0.retain(|_, indices| indices.count_ranges() > 0);
        self
    }

    /// Returns the shards of which the successor of the version `latest` lacks an input. `replacement` holds the
    /// sequence number of each shard's earlier replacement.
    pub fn list_replaced_shards(
        &self,
        latest: Version,
        replacement: impl Iterator<Item = (u32, u64)>,
    ) -> BTreeSet<u32> {
        let groups = list_model_groups(latest);
        let indices = groups.iter().filter_map(|group| self.others.0.get(group)).flat_map(IndexSet::iter);
        let is_lost = |&(index, number): &(u32, u64)| {
            self.others.contains((FileGroup::UpdateParts(UpdateOrigin::Restore(number)), index.into()))
        };
        indices.map(|index| index as u32).chain(replacement.filter(is_lost).map(|(index, _)| index)).collect()
    }
}

/// Returns the groups of the files from which the successor of `version` is built.
fn list_model_groups(version: Version) -> [FileGroup; 3] {
    let reversal = FileGroup::UpdateParts(UpdateOrigin::Reversal(version));
    [FileGroup::Shards(version), FileGroup::ServingShards(version), reversal]
}

impl fmt::Display for LostFiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let segments =
            (!self.segments.is_empty()).then(|| format!("{} segments of acked uploads", self.segments.len()));
        let others = self.others.0.iter().map(|(group, indices)| group.describe_files(indices));
        formatter.write_str(&Vec::from_iter(segments.into_iter().chain(others)).join("; "))
    }
}

impl fmt::Display for Abandonment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Files { files, .. } => files.fmt(formatter),
            Self::Blocks(blocks) => blocks.fmt(formatter),
        }
    }
}

impl fmt::Display for LostBlocks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (height, first_round, last_round) =
            (self.block.height, self.model.get_version(), self.end_round.0.saturating_sub(1));
        if self.block.is_agreement() {
            return write!(
                formatter,
                "the blocks up to block {height}, and with them an agreed change or catalog update"
            );
        }
        write!(
            formatter,
            "the blocks up to block {height}, and with them the uploads of rounds {first_round} to {last_round}"
        )
    }
}
