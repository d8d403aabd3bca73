//! One operator's totals of rows, each only as wide as its row needs, and the checksum that verifies them.
//!
//! The encoding of a range of rows is that of each evaluated row in turn: the checksum, lanes 64 to 67, and lanes 0 to
//! 63, all little-endian. It holds no bit above a lane's width, because such carries would identify the uploads that
//! changed the row.

use std::sync::LazyLock;

use crate::error::check_length;
use crate::lane_pairs::{PAIR_COUNT, lift_pairs, reduce_pairs};
use crate::prg::{context, derive_bytes};
use crate::{EMBEDDING_LANE_COUNT, Error, LANE_COUNT, Row};

const CHECKSUM_BYTES: usize = size_of::<u64>();
const SCALAR_LANE_COUNT: usize = LANE_COUNT - EMBEDDING_LANE_COUNT;
const LAST_LANE: usize = LANE_COUNT - 1;

/// Odd weights detect every error that is confined to one lane.
pub(crate) static CHECKSUM_WEIGHTS: LazyLock<[u64; LANE_COUNT]> = LazyLock::new(|| {
    let mut weights = [0_u64; LANE_COUNT];
    derive_bytes(context::CHECKSUM_WEIGHTS, &[], bytemuck::bytes_of_mut(&mut weights));
    weights.map(|weight| weight | 1)
});

/// The number of low bits of lanes 0 to 63 that are evaluated. Lanes 64 to 66 have at least 16.
///
/// Lane 67 is evaluated only at 32 bits. At the other widths its field is zero, so the checksum fails unless the lane is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Width {
    /// One byte for each pair of lanes `j` and `j + 32`: their sum with the weights 1 and 12. It determines a pair of equal
    /// parity whose Euclidean norm is up to 11, and so any sum of up to 9 rows of signs.
    Bits4 = 4,
    /// One byte for each lane.
    Bits8 = 8,
    /// Two bytes for each lane.
    Bits16 = 16,
    /// Whole lanes.
    Bits32 = 32,
}

impl Width {
    /// All widths, narrowest first.
    pub const ALL: [Self; 4] = [Self::Bits4, Self::Bits8, Self::Bits16, Self::Bits32];

    /// Returns the size of one row's encoded total: 48, 80, 144 or 280 bytes.
    pub const fn get_total_bytes(self) -> usize {
        let [checksum_bytes, scalar_bytes, embedding_bytes] = self.get_field_bytes();
        checksum_bytes + scalar_bytes + embedding_bytes
    }

    /// Returns the sizes of the checksum, of lanes 64 to 67, and of lanes 0 to 63.
    pub(crate) const fn get_field_bytes(self) -> [usize; 3] {
        [CHECKSUM_BYTES, SCALAR_LANE_COUNT * self.get_scalar_bytes(), EMBEDDING_LANE_COUNT * self as usize / 8]
    }

    /// Returns the number of low bits of `lane` that are evaluated. A pair of lanes shares them at [`Self::Bits4`].
    pub const fn get_lane_bits(self, lane: usize) -> u32 {
        match (lane, self) {
            (..EMBEDDING_LANE_COUNT, _) => self as u32,
            (LAST_LANE, Self::Bits4 | Self::Bits8 | Self::Bits16) => 0,
            _ => 8 * self.get_scalar_bytes() as u32,
        }
    }

    /// Returns `lanes` with a zero in the one that is not evaluated.
    fn clear_unevaluated_lane(self, mut lanes: Row) -> Row {
        if self.get_lane_bits(LAST_LANE) == 0 {
            lanes[LAST_LANE] = 0;
        }
        lanes
    }

    /// Returns the size of the integers in which lanes 0 to 63 are summed.
    pub(crate) const fn get_lane_bytes(self) -> usize {
        (self as usize).div_ceil(8)
    }

    const fn get_scalar_bytes(self) -> usize {
        if matches!(self, Self::Bits32) { 4 } else { 2 }
    }
}

/// The lanes and the checksum of one row: an update, a share of a total, or an opened total.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RowTotal {
    /// The signed lanes.
    pub lanes: Row,
    /// The sum of the updates' checksums.
    pub checksum: u64,
}

impl RowTotal {
    /// Returns `lanes` with their checksum.
    pub fn new(lanes: Row) -> Self {
        let terms = lanes.iter().zip(&*CHECKSUM_WEIGHTS).map(|(&lane, weight)| weight.wrapping_mul(lane as u64));
        Self { lanes, checksum: terms.fold(0, u64::wrapping_add) }
    }

    /// Decodes one row of `width`, and lifts each lane to the signed integer of that many bits, or each pair to the
    /// smallest of equal parity.
    ///
    /// # Panics
    /// If `bytes` is not [`Width::get_total_bytes`] long.
    pub fn decode(width: Width, bytes: &[u8]) -> Self {
        assert_eq!(bytes.len(), width.get_total_bytes());
        let (checksum, bytes) = bytes.split_first_chunk().expect("a total starts with its checksum");
        let (scalars, embedding) = bytes.split_at(SCALAR_LANE_COUNT * width.get_scalar_bytes());
        let mut lanes = [0; LANE_COUNT];
        let (embedding_lanes, scalar_lanes) = lanes.split_at_mut(EMBEDDING_LANE_COUNT);
        match width {
            Width::Bits4 => lift_pairs(embedding_lanes, embedding),
            _ => lift_lanes(embedding_lanes, embedding),
        }
        lift_lanes(scalar_lanes, scalars);
        Self { lanes: width.clear_unevaluated_lane(lanes), checksum: u64::from_le_bytes(*checksum) }
    }

    /// Appends the encoding at `width`, which reduces each lane modulo 2 to the power of its bits.
    pub fn encode(&self, width: Width, output: &mut Vec<u8>) {
        let lanes = width.clear_unevaluated_lane(self.lanes);
        let (embedding, scalars) = lanes.split_at(EMBEDDING_LANE_COUNT);
        output.extend(self.checksum.to_le_bytes());
        for (lanes, lane_bytes) in [(scalars, width.get_scalar_bytes()), (embedding, width.get_lane_bytes())] {
            match lane_bytes {
                1 if width == Width::Bits4 => output.extend(reduce_pairs(lanes)),
                1 => output.extend(lanes.iter().map(|&lane| lane as u8)),
                2 => output.extend(lanes.iter().flat_map(|&lane| (lane as u16).to_le_bytes())),
                _ => output.extend_from_slice(bytemuck::cast_slice(lanes)),
            }
        }
    }

    /// Returns whether the lanes equal those of `other` in the bits that `width` evaluates.
    pub fn is_congruent(&self, other: &Self, width: Width) -> bool {
        let first_lane = if width == Width::Bits4 { EMBEDDING_LANE_COUNT } else { 0 };
        let mut lanes = self.lanes.iter().zip(&other.lanes).enumerate().skip(first_lane);
        lanes.all(|(lane, (left, right))| (left ^ right).trailing_zeros() >= width.get_lane_bits(lane))
            && (width != Width::Bits4 || reduce_pairs(&self.lanes) == reduce_pairs(&other.lanes))
    }

    /// Returns the difference of the checksum and the checksum of the lanes. It is zero unless a lane wrapped, a
    /// machine erred or an upload had a false checksum. A lane that wrapped at 32 bits leaves the low 32 bits zero.
    pub fn compute_residual(&self) -> u64 {
        self.checksum.wrapping_sub(Self::new(self.lanes).checksum)
    }
}

/// Whether a value is added to a sum or subtracted from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    /// The value is added.
    Plus,
    /// The value is subtracted.
    Minus,
}

/// Returns the size of the encoded totals of rows with `widths`. A row with `None` is not evaluated.
pub fn count_total_bytes(widths: &[Option<Width>]) -> usize {
    widths.iter().flatten().map(|width| width.get_total_bytes()).sum()
}

/// Adds `source` to `target`, or subtracts it. Both are encoded totals of rows with `widths`.
pub fn combine_totals(widths: &[Option<Width>], target: &mut [u8], sign: Sign, source: &[u8]) -> Result<(), Error> {
    let expected_bytes = count_total_bytes(widths);
    check_length("totals", target, expected_bytes)?;
    check_length("totals", source, expected_bytes)?;
    match sign {
        Sign::Plus => combine_rows::<false>(widths, target, source),
        Sign::Minus => combine_rows::<true>(widths, target, source),
    }
    Ok(())
}

fn combine_rows<const SUBTRACTS: bool>(widths: &[Option<Width>], mut target: &mut [u8], mut source: &[u8]) {
    macro_rules! combine_lanes {
        ($type:ty, $lane_count:expr) => {{
            const LENGTH: usize = $lane_count * size_of::<$type>();
            let (left, target_rest) = target.split_first_chunk_mut::<LENGTH>().expect("the length was checked");
            let (right, source_rest) = source.split_first_chunk::<LENGTH>().expect("the length was checked");
            for (left, right) in left.as_chunks_mut().0.iter_mut().zip(right.as_chunks().0) {
                let (a, b) = (<$type>::from_le_bytes(*left), <$type>::from_le_bytes(*right));
                *left = if SUBTRACTS { a.wrapping_sub(b) } else { a.wrapping_add(b) }.to_le_bytes();
            }
            (target, source) = (target_rest, source_rest);
        }};
    }
    for width in widths.iter().flatten() {
        combine_lanes!(u64, 1);
        match width {
            Width::Bits4 => {
                combine_lanes!(u16, SCALAR_LANE_COUNT);
                combine_lanes!(u8, PAIR_COUNT);
            }
            Width::Bits8 => {
                combine_lanes!(u16, SCALAR_LANE_COUNT);
                combine_lanes!(u8, EMBEDDING_LANE_COUNT);
            }
            Width::Bits16 => combine_lanes!(u16, LANE_COUNT),
            Width::Bits32 => combine_lanes!(u32, LANE_COUNT),
        }
    }
}

/// Sign-extends the little-endian integers in `bytes`, of which there is one for each of `lanes`.
fn lift_lanes(lanes: &mut [i32], bytes: &[u8]) {
    match bytes.len() / lanes.len() {
        1 => lanes.iter_mut().zip(bytes).for_each(|(lane, &byte)| *lane = (byte as i8).into()),
        2 => {
            lanes.iter_mut().zip(bytes.as_chunks().0).for_each(|(lane, half)| *lane = i16::from_le_bytes(*half).into())
        }
        _ => bytemuck::cast_slice_mut(lanes).copy_from_slice(bytes),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn encode_total(total: &RowTotal, width: Width) -> Vec<u8> {
        let mut bytes = Vec::new();
        total.encode(width, &mut bytes);
        bytes
    }

    /// Returns the narrowest width at which `lanes` do not wrap.
    fn find_narrowest(lanes: &Row) -> Width {
        let total = RowTotal::new(*lanes);
        Width::ALL.into_iter().find(|&width| RowTotal::decode(width, &encode_total(&total, width)) == total).unwrap()
    }

    #[test]
    fn the_narrowest_width_changes_at_each_signed_limit() {
        let cases = [
            (32, [-10, 10], Width::Bits4),
            (0, [-1, 14], Width::Bits8),
            (0, [-128, 127], Width::Bits8),
            (63, [-129, 128], Width::Bits16),
            (0, [-32_768, 32_767], Width::Bits16),
            (64, [-32_768, 32_767], Width::Bits4),
            (66, [-32_769, 32_768], Width::Bits32),
            (67, [-1, 1], Width::Bits32),
            (5, [i32::MIN, 32_768], Width::Bits32),
        ];
        for (lane, values, expected) in cases {
            for value in values {
                let mut lanes = [0; LANE_COUNT];
                lanes[lane] = value;
                assert_eq!(find_narrowest(&lanes), expected, "lane {lane} is {value}");
            }
        }
    }

    proptest! {
        #[test]
        fn the_residual_of_an_opened_total_is_zero_unless_a_lane_wraps(
            values in prop::array::uniform::<_, LANE_COUNT>(any::<i32>()),
            share in prop::collection::vec(any::<u8>(), Width::Bits32.get_total_bytes()),
            shift in 0..32,
            has_last_lane: bool,
            width in prop::sample::select(&Width::ALL),
        ) {
            let mut lanes = values.map(|value| value >> shift);
            lanes[LAST_LANE] *= i32::from(has_last_lane);
            let total = RowTotal::new(lanes);
            let share = &share[..width.get_total_bytes()];
            let mut opened = encode_total(&total, width);
            combine_totals(&[None, Some(width)], &mut opened, Sign::Plus, share).unwrap();
            combine_totals(&[Some(width), None], &mut opened, Sign::Minus, share).unwrap();
            let opened = RowTotal::decode(width, &opened);
            let fits = find_narrowest(&total.lanes) <= width;
            prop_assert_eq!((opened == total, opened.compute_residual() == 0), (fits, fits));
        }
    }

    #[test]
    fn lanes_carry_nothing_into_their_neighbors() {
        for width in Width::ALL {
            let create_total = |value: i32| RowTotal::new(width.clear_unevaluated_lane([value; LANE_COUNT]));
            let (mut sum, addend) = (encode_total(&create_total(-1), width), encode_total(&create_total(3), width));
            combine_totals(&[Some(width)], &mut sum, Sign::Plus, &addend).unwrap();
            assert!(RowTotal::decode(width, &sum) == create_total(2));
            assert!(combine_totals(&[Some(width)], &mut sum, Sign::Plus, &addend[1..]).is_err());
        }
    }
}
