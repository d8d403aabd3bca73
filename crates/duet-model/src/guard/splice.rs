//! Moves the values of consecutive rows from one state to the end of another, when the bounds of shards change.

use std::collections::BTreeMap;
use std::ops::Range;

/// The source's rows `indices` follow the first `row_count` rows of the target.
pub(super) struct Splice {
    pub indices: Range<u32>,
    pub row_count: u32,
}

impl Splice {
    /// Returns the target's index of the source's row `index`, if that row moves.
    pub fn map_index(&self, index: u32) -> Option<u32> {
        self.indices.contains(&index).then(|| index - self.indices.start + self.row_count)
    }

    /// Appends the values of a vector that has one for each row. A vector without values stays so.
    pub fn append_values<T: Copy>(&self, target: &mut Vec<T>, source: &[T]) {
        if target.len() == self.row_count as usize {
            target.extend(source.iter().skip(self.indices.start as usize).take(self.indices.len()));
        }
    }

    pub fn append_entries<T: Copy>(&self, target: &mut BTreeMap<u32, T>, source: &BTreeMap<u32, T>) {
        target.extend(source.iter().filter_map(|(&index, &value)| Some((self.map_index(index)?, value))));
    }
}
