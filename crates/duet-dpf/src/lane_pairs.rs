//! The form in which keys and accumulators hold an embedding: lane `j` below 32 carries `v(j) + 12 v(j + 32)`, and the
//! other lanes are unchanged.
//!
//! The map is linear, and invertible modulo every power of two, so it commutes with sums at every width. Its purpose is
//! that the low bytes of lanes 0 to 31 alone determine a small sum of signs.

use std::sync::LazyLock;

use crate::{EMBEDDING_LANE_COUNT, Row, RowTotal, Sign, Width};

/// The weight of a pair's upper lane. Two pairs of equal parity with the same byte then have a distance of at least 24.
pub(crate) const PAIR_RADIX: i32 = 12;
pub(crate) const PAIR_COUNT: usize = EMBEDDING_LANE_COUNT / 2;
/// Exceeds every lane in [`SMALLEST_PAIRS`].
const MAX_LIFTED_LANE: i32 = 40;

/// For each byte, the three pairs of equal parity with the least Euclidean norms that [`reduce_pair`] maps to it. A sum of
/// signs has the parity of their number in every lane.
static SMALLEST_PAIRS: LazyLock<[[[i32; 2]; 3]; 256]> = LazyLock::new(|| {
    let lanes = -MAX_LIFTED_LANE..MAX_LIFTED_LANE;
    let pairs = lanes.clone().flat_map(|lower| lanes.clone().map(move |upper| [lower, upper]));
    let mut pairs = Vec::from_iter(pairs.filter(|[lower, upper]| (lower - upper) % 2 == 0));
    pairs.sort_by_key(|&pair| (reduce_pair(pair), sum_squares(pair)));
    let mut classes = pairs.chunk_by(|a, b| reduce_pair(*a) == reduce_pair(*b));
    std::array::from_fn(|_| *classes.next().and_then(<[_]>::first_chunk).expect("each byte has several pairs"))
});

/// Returns the byte of each pair of the first 64 of `lanes`.
pub(crate) fn reduce_pairs(lanes: &[i32]) -> [u8; PAIR_COUNT] {
    std::array::from_fn(|pair| reduce_pair([lanes[pair], lanes[pair + PAIR_COUNT]]))
}

/// Fills the 64 `lanes` with the smallest pairs of equal parity that have `bytes`.
pub(crate) fn lift_pairs(lanes: &mut [i32], bytes: &[u8]) {
    let smallest_pairs = &*SMALLEST_PAIRS;
    for (pair, &byte) in bytes.iter().enumerate() {
        [lanes[pair], lanes[pair + PAIR_COUNT]] = smallest_pairs[usize::from(byte)][0];
    }
}

/// Returns the next two values of each pair of `lanes`, which are a result of [`lift_pairs`], those with the least increase of
/// the norm first. Each is the index of its pair, and the changes of both lanes.
pub(crate) fn list_next_pairs(lanes: &Row) -> [(usize, [i32; 2]); 2 * PAIR_COUNT] {
    let bytes = reduce_pairs(lanes);
    let mut candidates: [_; 2 * PAIR_COUNT] = std::array::from_fn(|index| {
        let pairs = &SMALLEST_PAIRS[usize::from(bytes[index / 2])];
        let (smallest, next) = (pairs[0], pairs[1 + index % 2]);
        (sum_squares(next) - sum_squares(smallest), index / 2, [next[0] - smallest[0], next[1] - smallest[1]])
    });
    candidates.sort_unstable();
    candidates.map(|(_, pair, changes)| (pair, changes))
}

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
        // A total of this width is the paired form.
        Width::Bits4 => {}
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

fn reduce_pair([lower, upper]: [i32; 2]) -> u8 {
    lower.wrapping_add(upper.wrapping_mul(PAIR_RADIX)) as u8
}

fn sum_squares([lower, upper]: [i32; 2]) -> i32 {
    lower * lower + upper * upper
}

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha8Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::LANE_COUNT;

    fn open_total(lanes: Row) -> RowTotal {
        let mut bytes = Vec::new();
        RowTotal::new(lanes).encode(Width::Bits4, &mut bytes);
        RowTotal::decode(Width::Bits4, &bytes)
    }

    /// Returns the sum of `count` rows of random signs.
    fn sum_signs(count: u32, rng: &mut ChaCha8Rng) -> Row {
        let mut lanes = [0; LANE_COUNT];
        lanes[..EMBEDDING_LANE_COUNT]
            .fill_with(|| 2 * (rng.random::<u128>() >> (128 - count)).count_ones() as i32 - count as i32);
        lanes
    }

    #[test]
    fn any_sum_of_up_to_9_signs_is_the_smallest_pair_of_its_byte() {
        for pair in (-9..=9).flat_map(|lower| (-9..=9).map(move |upper| [lower, upper])) {
            let is_smallest = SMALLEST_PAIRS[usize::from(reduce_pair(pair))][0] == pair;
            assert_eq!(is_smallest, (pair[0] - pair[1]) % 2 == 0, "pair={pair:?}");
        }
        assert!(SMALLEST_PAIRS.as_flattened().iter().all(|&pair| sum_squares(pair) < MAX_LIFTED_LANE.pow(2)));
    }

    #[test]
    fn sums_of_signs_are_corrected_at_the_documented_rates_and_never_wrongly() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for (count, expected_failures) in [(16, 0..1), (24, 1..20), (32, 120..220), (128, 1000..1001)] {
            let has_failed = |_: &u32| {
                let lanes = sum_signs(count, rng);
                let total = open_total(lanes);
                assert_eq!(total.compute_residual() == 0, total.lanes == lanes);
                let corrected = total.correct_wraps(Width::Bits4);
                assert!(corrected.is_none_or(|corrected| corrected.lanes == lanes));
                total.lanes != lanes && corrected.is_none()
            };
            let failure_count = (0..1000).filter(has_failed).count();
            assert!(expected_failures.contains(&failure_count), "count={count} failure_count={failure_count}");
        }
    }

    #[test]
    fn other_values_and_flipped_bits_fail_the_checksum_and_have_no_correction() {
        let rng = &mut ChaCha8Rng::seed_from_u64(2);
        for bit in 0..8 * (Width::Bits4.get_total_bytes()) {
            let (mut lanes, mut bytes) = (sum_signs(20, rng), Vec::new());
            RowTotal::new(lanes).encode(Width::Bits4, &mut bytes);
            bytes[bit / 8] ^= 1 << (bit % 8);
            let flipped = RowTotal::decode(Width::Bits4, &bytes);
            // Bytes 14 and 15 are the unused field of lane 67.
            assert!(
                matches!(bit / 8, 14 | 15)
                    || flipped.compute_residual() != 0 && flipped.correct_wraps(Width::Bits4).is_none()
            );
            lanes[bit % EMBEDDING_LANE_COUNT] ^= 1 << [0, 6, 8, 16, 31][bit % 5];
            assert!(
                open_total(lanes).compute_residual() != 0 && open_total(lanes).correct_wraps(Width::Bits4).is_none(),
                "bit={bit}"
            );
        }
    }
}
