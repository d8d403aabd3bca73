//! What a version's record says about the data that both operators have abandoned.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, ListSummary, UpdateOrigin, Version, VersionRecord};

/// The most ranges that the description of an [`IndexSet`] shows.
const MAX_SHOWN_RANGES: usize = 8;

/// One item that both operators have abandoned.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    /// The round of this version is void: none of its uploads is applied, and an operator may have seen their sum. The
    /// list is absent if it was lost with its blocks.
    Round(Option<ListSummary>),
    /// These uploads were removed from the round of this version, before any total of it was computed.
    Uploads(ListSummary),
    /// These files are deleted ahead of their retention.
    Files(FileGroup, IndexSet),
    /// This version does not start from its predecessor in these shards, but from the operator update with this hash.
    ReplacedShards(IndexSet, Digest),
    /// The ledger continues from an old copy, which lacked the later blocks.
    Blocks {
        /// The last block of that copy.
        height: u64,
        /// The first version that it lacked.
        next_version: Version,
        /// The last lost block that a worker had recorded.
        acked_height: u64,
    },
}

impl Loss {
    /// Returns whether this is [`Loss::Round`].
    pub fn voids_round(&self) -> bool {
        matches!(self, Self::Round(_))
    }
}

impl VersionRecord {
    /// Returns the hash of the list whose sum the operators may have seen in this version's round, unless it is lost. That of
    /// a void round stays on the workers, and shows which uploads were in no sum.
    pub fn find_summed_list(&self) -> Option<Digest> {
        self.losses.iter().try_fold(self.list.hash, |hash, loss| match loss {
            Loss::Round(list) => list.map(|list| list.hash),
            _ => Some(hash),
        })
    }
}

/// Files that differ only in one index.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum FileGroup {
    /// The exact shards of a version, by their index.
    Shards(Version),
    /// The serving shards of a version, by their index.
    ServingShards(Version),
    /// The parts of an operator update, by the index of their shard.
    UpdateParts(UpdateOrigin),
    /// The published lists, by their round.
    Lists,
    /// The signed records, by their version. A list is abandoned with its record.
    Records,
}

/// A set of indices, as the first and the last of each run in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct IndexSet(Vec<[u64; 2]>);

impl IndexSet {
    /// Returns whether `index` is in the set.
    pub fn contains(&self, index: u64) -> bool {
        self.0.get(self.0.partition_point(|[_, last]| *last < index)).is_some_and(|[first, _]| *first <= index)
    }

    /// Returns the indices in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.0.iter().flat_map(|&[first, last]| first..=last)
    }

    /// Returns the runs in ascending order.
    pub fn list_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().map(|&[first, last]| first..last.saturating_add(1))
    }

    /// Returns the highest index.
    pub fn get_last(&self) -> Option<u64> {
        self.0.iter().map(|[_, last]| *last).max()
    }

    /// Returns the number of runs, which determines the size of the encoding.
    pub fn count_ranges(&self) -> usize {
        self.0.len()
    }

    /// Keeps the first `range_count` runs.
    pub fn truncate_ranges(&mut self, range_count: usize) {
        self.0.truncate(range_count);
    }
}

impl FromIterator<u64> for IndexSet {
    fn from_iter<I: IntoIterator<Item = u64>>(indices: I) -> Self {
        let indices = Vec::from_iter(BTreeSet::from_iter(indices));
        Self(indices.chunk_by(|left, right| left + 1 == *right).map(|run| [run[0], run[run.len() - 1]]).collect())
    }
}

impl fmt::Display for IndexSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (position, [first, last]) in self.0.iter().take(MAX_SHOWN_RANGES).enumerate() {
            write!(formatter, "{}{first}", if position > 0 { "," } else { "" })?;
            if last > first {
                write!(formatter, "-{last}")?;
            }
        }
        match self.0.len().saturating_sub(MAX_SHOWN_RANGES) {
            0 => Ok(()),
            omitted_count => write!(formatter, " and {omitted_count} more ranges"),
        }
    }
}

impl FileGroup {
    /// Describes the files of this group that have `indices`.
    pub fn describe_files(self, indices: &IndexSet) -> String {
        match self {
            Self::Shards(version) => format!("shards {indices} of version {version}"),
            Self::ServingShards(version) => format!("serving shards {indices} of version {version}"),
            Self::UpdateParts(UpdateOrigin::Reversal(version)) => {
                format!("parts {indices} of the reversal of version {version}")
            }
            Self::UpdateParts(UpdateOrigin::Restore(number)) => format!("parts {indices} of change {number}"),
            Self::UpdateParts(UpdateOrigin::Catalog(number)) => format!("parts {indices} of catalog update {number}"),
            Self::Lists => format!("the lists of rounds {indices}"),
            Self::Records => format!("the records of versions {indices}"),
        }
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Round(None) => write!(formatter, "its whole round, whose list is unknown"),
            Self::Round(Some(ListSummary { upload_count, hash, .. })) => {
                write!(formatter, "its whole round of {upload_count} uploads (list {hash})")
            }
            Self::Uploads(ListSummary { upload_count, hash, .. }) => {
                write!(formatter, "{upload_count} uploads of its round (list {hash})")
            }
            Self::Files(group, indices) => formatter.write_str(&group.describe_files(indices)),
            Self::ReplacedShards(indices, hash) => {
                write!(formatter, "the preceding rows of shards {indices}, which update {hash} replaces")
            }
            Self::Blocks { height, acked_height, .. } => {
                write!(formatter, "the blocks after block {height}, up to at least block {acked_height}")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_set_holds_exactly_its_indices() {
        for mask in 0..1_u64 << 10 {
            let indices = Vec::from_iter((0..10).filter(|index| mask >> index & 1 == 1));
            let set = IndexSet::from_iter(indices.iter().rev().copied());
            assert!(set.iter().eq(indices.iter().copied()));
            assert!((0..12).all(|index| set.contains(index) == indices.contains(&index)));
            assert_eq!(set.count_ranges() as u32, (mask & !(mask << 1)).count_ones());
        }
        assert_eq!(IndexSet::from_iter([7, 1, 2, 3]).to_string(), "1-3,7");
    }
}
