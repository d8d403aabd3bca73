//! An accumulator together with the hash of the uploads that were really evaluated into it.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use duet_control::aggregation::{MultisetHash, UploadSet};
use duet_dpf::{Accumulator, Layout, RowTotal, Sign, UpdateKey, Width};
use duet_protocol::Secret;

use super::segment_keys::SegmentKeys;

pub(super) struct Sum {
    pub(super) accumulator: Accumulator,
    /// The rows of the layout's range.
    rows: Range<u32>,
    pub(super) multiset_hash: MultisetHash,
    pub(super) multiset_key: Secret,
}

impl Sum {
    pub(super) fn new(layout: Arc<Layout>, rows: Range<u32>, multiset_key: Secret) -> Result<Self> {
        let accumulator = Accumulator::new(layout).context("cannot allocate an accumulator")?;
        Ok(Self { accumulator, rows, multiset_hash: MultisetHash::default(), multiset_key })
    }

    /// Counts `batches` as added or subtracted, and returns their keys for the caller to evaluate.
    pub(super) fn record_batches<'a>(
        &mut self,
        sign: Sign,
        batches: impl IntoIterator<Item = (UploadSet, &'a SegmentKeys)>,
    ) -> Vec<&'a UpdateKey> {
        let record_batch = |(uploads, keys): (UploadSet, &'a SegmentKeys)| {
            self.multiset_hash.update(
                &self.multiset_key,
                sign,
                UploadSet { mask: uploads.mask & keys.get_mask(), ..uploads },
            );
            keys.select_keys(uploads)
        };
        batches.into_iter().flat_map(record_batch).collect()
    }

    /// Returns the widths of `rows`, unless some are outside the accumulator's range.
    pub(super) fn get_widths(&self, rows: Range<u32>) -> Option<&[Option<Width>]> {
        let offset = rows.start.checked_sub(self.rows.start)? as usize;
        self.accumulator.get_layout().get_widths().get(offset..offset + rows.len())
    }

    /// Returns whether `other` sums the same uploads, but has another value in one of the `rows` that both have.
    pub(super) fn contradicts_sum(&self, other: &Self, rows: Range<u32>) -> bool {
        let widths = self
            .get_widths(rows.clone())
            .into_iter()
            .flatten()
            .zip(other.get_widths(rows.clone()).into_iter().flatten());
        let mut common_rows = rows.zip(widths).filter_map(|(row, (left, right))| Some((row, (*left)?, (*right)?)));
        self.multiset_hash == other.multiset_hash
            && common_rows.any(|(row, own_width, other_width)| {
                let read_row = |sum: &Self, width| RowTotal::decode(width, &sum.accumulator.read_totals(row..row + 1));
                let (own, other) = (read_row(self, own_width), read_row(other, other_width));
                own.checksum != other.checksum || !own.is_congruent(&other, own_width.min(other_width))
            })
    }
}
