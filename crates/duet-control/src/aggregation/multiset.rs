//! Names the uploads in a sum by their segment and their index in it. Upload IDs would not do, because a valid and an
//! invalid request can share one.

use std::ops::AddAssign;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_dpf::Sign;
use duet_ledger::{Batch, SegmentId};
use duet_protocol::{Domain, hash_value};

/// Some uploads of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadSet {
    /// The segment that holds the uploads.
    pub segment: SegmentId,
    /// Bit `i` is set if upload `i` of the segment is in the set.
    pub mask: u64,
}

impl UploadSet {
    /// Returns the number of uploads.
    pub fn count_uploads(self) -> usize {
        self.mask.count_ones() as usize
    }

    /// Returns the index of each upload in its segment.
    pub fn list_indices(self) -> impl Iterator<Item = usize> {
        (0..u64::BITS as usize).filter(move |index| self.mask >> index & 1 == 1)
    }
}

impl From<&Batch> for UploadSet {
    fn from(batch: &Batch) -> Self {
        Self { segment: batch.segment, mask: batch.mask }
    }
}

/// Every partial sum carries this hash of its uploads, so that a missing, repeated or unlisted one is detected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MultisetHash(u128);

impl MultisetHash {
    /// Adds or removes `uploads`.
    pub fn update(&mut self, sign: Sign, uploads: UploadSet) {
        for index in uploads.list_indices() {
            let element =
                u128::from_le_bytes(hash_value(Domain::SumElement, &(uploads.segment, index as u8)).truncate());
            self.0 = match sign {
                Sign::Plus => self.0.wrapping_add(element),
                Sign::Minus => self.0.wrapping_sub(element),
            };
        }
    }
}

impl FromIterator<UploadSet> for MultisetHash {
    fn from_iter<I: IntoIterator<Item = UploadSet>>(sets: I) -> Self {
        let mut hash = Self::default();
        sets.into_iter().for_each(|uploads| hash.update(Sign::Plus, uploads));
        hash
    }
}

impl AddAssign for MultisetHash {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

#[cfg(test)]
mod known_issues {
    use duet_protocol::Digest;

    use super::*;

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "two disjoint sets of chosen segments have the same hash")]
    fn chosen_segments_give_no_collision() {
        let create_set = |epoch| UploadSet { segment: SegmentId { epoch, hash: Digest::default() }, mask: 1 };
        let compute_hash = |epochs: &[u64]| MultisetHash::from_iter(epochs.iter().copied().map(create_set));
        // Each entry has two disjoint sets and the difference of their hashes. Subtracting neighbors shrinks the differences.
        let mut entries = Vec::from_iter((0..1 << 18).map(|epoch| (compute_hash(&[epoch]).0, vec![epoch], vec![])));
        while entries.len() > 1 {
            entries.sort_unstable();
            let (_, left, right) = &entries[0];
            assert!(
                compute_hash(left) != compute_hash(right),
                "two disjoint sets of chosen segments have the same hash"
            );
            let differences =
                entries.as_chunks().0.iter().map(|[low, high]| {
                    (high.0 - low.0, [&high.1[..], &low.2].concat(), [&high.2[..], &low.1].concat())
                });
            entries = differences.collect();
        }
    }
}
