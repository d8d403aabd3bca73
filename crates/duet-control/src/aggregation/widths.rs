//! Which rows of a shard a total covers, and how wide.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_dpf::Width;
use duet_model::CheckPeriod;
use duet_protocol::{Round, Version};

const BITS_PER_ROW: usize = 2;
const ROWS_PER_BYTE: usize = u8::BITS as usize / BITS_PER_ROW;
/// The meaning of each value of a row's bits, but see [`RowWidths::dense_row_count`].
const CODES: [Option<Width>; 1 << BITS_PER_ROW] = [None, Some(Width::Bits8), Some(Width::Bits16), Some(Width::Bits32)];

/// Asks for one operator's total of one shard.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TotalQuery {
    /// The sealed round.
    pub round: Round,
    /// The shard's index.
    pub shard_index: u32,
    /// How the total is computed.
    pub kind: PassKind,
    /// The rows and their widths.
    pub widths: RowWidths,
}

/// The kinds of pass over a round's uploads, in the order in which a row that keeps failing goes through them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum PassKind {
    /// All rows at their predicted widths, mostly before the seal. The checksum verifies the result.
    Predicted,
    /// The rows that failed, at a greater width. The checksum verifies the result.
    Widened,
    /// The rows that failed again, at 32 bits. An upload can carry a false checksum, so none is released, and two workers
    /// must instead compute the same result at each step.
    Replicated,
}

/// The widths and the checked rows that a published version fixes, for the rows of one range.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VersionWidths {
    /// The version N.
    pub version: Version,
    /// The rows of the range.
    pub rows: Range<u32>,
    /// The widths in rounds N and N + 1.
    pub rounds: [RowWidths; 2],
    /// The public checked rows of the versions from N - `max_staleness` to N. A period that is absent has none.
    pub checked_rows: Arc<BTreeMap<CheckPeriod, Vec<u32>>>,
}

/// The width of each of some consecutive rows, or `None` for a row that is not evaluated. It is cheap to clone.
///
/// A further pass has few rows, and is sent to every worker. So each zero byte is followed by the number of its repetitions.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RowWidths {
    bytes: Arc<[u8]>,
    /// The number of rows if each has a width, and otherwise 0. Among these rows, code 0 stands for 4 bits.
    dense_row_count: u32,
}

impl RowWidths {
    /// Packs `widths`. If a row is not evaluated, those of 4 bits get 8: only the predicted pass has 4 bits.
    pub fn new(widths: &[Option<Width>]) -> Self {
        let is_dense = !widths.contains(&None);
        let get_code = |width: &Option<Width>| match width {
            Some(Width::Bits4) if is_dense => 0,
            _ => CODES.partition_point(|other| other < width) as u8,
        };
        let pack_byte =
            |widths: &[_]| widths.iter().rev().fold(0, |byte, width| byte << BITS_PER_ROW | get_code(width));
        let packed: Vec<u8> = widths.chunks(ROWS_PER_BYTE).map(pack_byte).collect();
        let mut bytes = Vec::with_capacity(packed.len());
        for run in packed.chunk_by(|left, right| (*left == 0) == (*right == 0)) {
            match run[0] {
                0 => bytes.extend(run.chunks(1 << u8::BITS).flat_map(|zeros| [0, (zeros.len() - 1) as u8])),
                _ => bytes.extend_from_slice(run),
            }
        }
        Self { bytes: bytes.into(), dense_row_count: if is_dense { widths.len() as u32 } else { 0 } }
    }

    /// Joins the widths of consecutive shards in which each row has one. All shards but the last consist of whole tiles.
    pub fn concatenate<'a>(shards: impl IntoIterator<Item = &'a Self>) -> Self {
        let (parts, row_counts): (Vec<_>, Vec<u32>) =
            shards.into_iter().map(|shard| (&shard.bytes[..], shard.dense_row_count)).unzip();
        Self { bytes: parts.concat().into(), dense_row_count: row_counts.iter().sum() }
    }

    /// Returns the widths of the first `row_count` rows. Rows beyond those that were packed are not evaluated.
    pub fn unpack(&self, row_count: usize) -> Vec<Option<Width>> {
        let mut widths = vec![[None; ROWS_PER_BYTE]; row_count.div_ceil(ROWS_PER_BYTE)];
        for (index, byte) in self.list_nonzero_bytes() {
            let Some(widths) = widths.get_mut(index) else { break };
            *widths = std::array::from_fn(|row| CODES[usize::from(byte >> (BITS_PER_ROW * row)) % CODES.len()]);
        }
        let mut widths = widths.into_flattened();
        widths.truncate(row_count);
        for width in widths.iter_mut().take(self.dense_row_count as usize) {
            *width = width.or(Some(Width::Bits4));
        }
        widths
    }

    /// Returns whether every evaluated row has 32 bits.
    pub fn are_all_32_bits(&self) -> bool {
        self.list_nonzero_bytes().all(|(_, byte)| (byte ^ byte >> 1) & 0b0101_0101 == 0)
            && self.count_nonzero_codes() == self.count_rows()
    }

    /// Returns the number of evaluated rows.
    pub fn count_rows(&self) -> usize {
        self.count_nonzero_codes().max(self.dense_row_count as usize)
    }

    fn count_nonzero_codes(&self) -> usize {
        self.list_nonzero_bytes().map(|(_, byte)| ((byte | byte >> 1) & 0b0101_0101).count_ones() as usize).sum()
    }

    /// Returns the packed bytes that have a nonzero code, each with its index.
    fn list_nonzero_bytes(&self) -> impl Iterator<Item = (usize, u8)> {
        let (mut bytes, mut byte_count) = (self.bytes.iter().copied(), 0);
        std::iter::from_fn(move || {
            loop {
                byte_count += 1;
                match bytes.next()? {
                    0 => byte_count += usize::from(bytes.next()?),
                    byte => return Some((byte_count - 1, byte)),
                }
            }
        })
    }
}

impl fmt::Debug for RowWidths {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RowWidths({} rows)", self.count_rows())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn few_rows_take_few_bytes_at_any_distance() {
        for distance in [1, 1023, 1024, 1027, 1028, 1032, 4000] {
            let mut widths = vec![None; 4096];
            [widths[0], widths[distance]] = [Some(Width::Bits16); 2];
            let packed = RowWidths::new(&widths);
            assert_eq!(packed.unpack(widths.len()), widths);
            assert!(packed.bytes.len() <= 12, "distance={distance}");
        }
    }

    proptest! {
        #[test]
        fn packed_widths_unpack_to_the_same(codes in prop::collection::vec(prop::sample::select(&CODES), 0..50), is_dense: bool) {
            let widths = Vec::from_iter(codes.iter().map(|code| code.or(is_dense.then_some(Width::Bits4))));
            let packed = RowWidths::new(&widths);
            prop_assert_eq!(packed.count_rows(), widths.iter().flatten().count());
            prop_assert_eq!(packed.are_all_32_bits(), widths.iter().flatten().all(|width| *width == Width::Bits32));
            prop_assert_eq!(packed.unpack(widths.len() + 5), [&widths[..], &[None; 5]].concat());
            prop_assert_eq!(packed.unpack(widths.len() / 2), &widths[..widths.len() / 2]);
            let shards = Vec::from_iter(widths.chunks(2 * ROWS_PER_BYTE).map(RowWidths::new));
            prop_assert!(!is_dense || RowWidths::concatenate(&shards).unpack(widths.len()) == widths);
        }
    }
}
