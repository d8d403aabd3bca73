//! Names the uploads in a sum by their segment and their index in it. Upload IDs would not do, because a valid and an
//! invalid request can share one.

use std::ops::AddAssign;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_dpf::Sign;
use duet_ledger::{Batch, SegmentId};
use duet_protocol::{Digest, Domain, Secret};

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
///
/// Collisions in a sum of known values are easy to find, and the leader chooses the segments. So each operator has a secret key.
///
/// It holds the little-endian bytes of a `u128`. That type would align the enums that hold it to 16 bytes, and LLVM 22.1 can
/// copy those with aligned instructions to an unaligned stack slot (<https://github.com/llvm/llvm-project/issues/208092>).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MultisetHash([u8; 16]);

impl MultisetHash {
    /// Returns the hash of all of `sets` under `key`.
    pub fn from_uploads(key: &Secret, sets: impl IntoIterator<Item = UploadSet>) -> Self {
        let mut hash = Self::default();
        sets.into_iter().for_each(|uploads| hash.update(key, Sign::Plus, uploads));
        hash
    }

    /// Adds or removes `uploads`.
    pub fn update(&mut self, key: &Secret, sign: Sign, uploads: UploadSet) {
        for index in uploads.list_indices() {
            let digest = Digest(key.derive(Domain::SumElement, &(uploads.segment, index as u8)).0);
            let element = u128::from_le_bytes(digest.truncate());
            let sum = match sign {
                Sign::Plus => u128::from_le_bytes(self.0).wrapping_add(element),
                Sign::Minus => u128::from_le_bytes(self.0).wrapping_sub(element),
            };
            self.0 = sum.to_le_bytes();
        }
    }
}

impl AddAssign for MultisetHash {
    fn add_assign(&mut self, other: Self) {
        self.0 = u128::from_le_bytes(self.0).wrapping_add(u128::from_le_bytes(other.0)).to_le_bytes();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_hash(key: &Secret, epochs: &[u64]) -> MultisetHash {
        let create_set = |&epoch| UploadSet { segment: SegmentId { epoch, hash: Digest::default() }, mask: 1 };
        MultisetHash::from_uploads(key, epochs.iter().map(create_set))
    }

    /// Returns two disjoint sets of segments that have the same hash under `key`.
    fn find_collision(key: &Secret) -> (Vec<u64>, Vec<u64>) {
        // Each entry has two disjoint sets and the difference of their hashes. Subtracting neighbors shrinks the differences.
        let mut entries = Vec::from_iter(
            (0..1 << 18).map(|epoch| (u128::from_le_bytes(compute_hash(key, &[epoch]).0), vec![epoch], vec![])),
        );
        loop {
            entries.sort_unstable();
            if let (0, left, right) = &entries[0] {
                return (left.clone(), right.clone());
            }
            let differences =
                entries.as_chunks().0.iter().map(|[low, high]| {
                    (high.0 - low.0, [&high.1[..], &low.2].concat(), [&high.2[..], &low.1].concat())
                });
            entries = differences.collect();
        }
    }

    #[test]
    fn chosen_segments_give_no_collision() {
        let (leader_key, helper_key) = (Secret([1; 32]), Secret([2; 32]));
        let (left, right) = find_collision(&leader_key);
        assert_eq!(compute_hash(&leader_key, &left), compute_hash(&leader_key, &right));
        assert!(
            compute_hash(&helper_key, &left) != compute_hash(&helper_key, &right),
            "two disjoint sets of chosen segments have the same hash"
        );
    }
}
