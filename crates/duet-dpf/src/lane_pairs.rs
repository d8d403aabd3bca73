//! The form in which keys and accumulators hold an embedding: lane `j` below 32 carries `v(j) + 12 v(j + 32)`, and the
//! other lanes are unchanged.
//!
//! The map is linear, and invertible modulo every power of two, so it commutes with sums at every width. Its purpose is
//! that the low bytes of lanes 0 to 31 alone determine a small sum of signs.

use crate::{EMBEDDING_LANE_COUNT, Row, RowTotal, Sign, Width};

/// The weight of a pair's upper lane. Among all weights, it keeps the sums of signs with equal bytes farthest apart.
pub(crate) const PAIR_RADIX: i32 = 12;

/// Converts lanes of `width` to their paired form with [`Sign::Plus`], and back with [`Sign::Minus`]. The first half of
/// `bytes` has lower lanes, and the second half their upper ones in the same order.
#[inline(always)]
pub(crate) fn convert_pairs(bytes: &mut [u8], width: Width, sign: Sign) {
    let (lower, upper) = bytes.split_at_mut(bytes.len() / 2);
    let factor = if matches!(sign, Sign::Plus) { PAIR_RADIX } else { -PAIR_RADIX };
    macro_rules! convert_lanes {
        ($type:ty) => {{
            let (lower, upper) = (lower.as_chunks_mut().0, upper.as_chunks().0);
            let mut index = 0;
            while index < lower.len() {
                let term = <$type>::from_le_bytes(upper[index]).wrapping_mul(factor as $type);
                lower[index] = <$type>::from_le_bytes(lower[index]).wrapping_add(term).to_le_bytes();
                index += 1;
            }
        }};
    }
    match width {
        Width::Bits8 => convert_lanes!(i8),
        Width::Bits16 => convert_lanes!(i16),
        Width::Bits32 => convert_lanes!(i32),
    }
}

/// Returns the paired form of `lanes`.
pub(crate) fn pair_lanes(mut lanes: Row) -> Row {
    convert_pairs(bytemuck::cast_slice_mut(&mut lanes[..EMBEDDING_LANE_COUNT]), Width::Bits32, Sign::Plus);
    lanes
}

/// Returns `total` with paired lanes. The checksum stays that of the plain lanes.
pub(crate) fn pair_total(total: RowTotal) -> RowTotal {
    RowTotal { lanes: pair_lanes(total.lanes), ..total }
}
