//! A linear fingerprint of a shard, which shows whether a built shard is its base plus its changes.

use duet_dpf::{LANE_COUNT, Row};

/// The sum of all lanes modulo 2^32, each times another odd weight. An error in one lane always changes it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Fingerprint(i32);

impl Fingerprint {
    /// Returns the fingerprint of an encoded shard.
    pub(super) fn from_bytes(bytes: &[u8]) -> Self {
        let mut fingerprint = Self::default();
        fingerprint.add_lanes(0, bytes.as_chunks().0.iter().map(|lane| i32::from_le_bytes(*lane)));
        fingerprint
    }

    /// Adds `change` to the row at `offset` in the shard.
    pub(super) fn add_change(&mut self, offset: u32, change: &Row) {
        self.add_lanes(offset as usize * LANE_COUNT, change.iter().copied());
    }

    fn add_lanes(&mut self, first_index: usize, lanes: impl Iterator<Item = i32>) {
        let terms = lanes.zip(first_index..).map(|(lane, index)| lane.wrapping_mul((2 * index + 1) as i32));
        self.0 = terms.fold(self.0, i32::wrapping_add);
    }
}
