//! Recovers the lanes of a total that wrapped at 4 or 8 bits from the residual of its checksum.
//!
//! A lane that has wrapped once is off by 256, towards the opposite sign. The residual is then the sum of a few signed
//! weights. `docs/design/totals.md` derives the probability of a wrong result from the two properties that the tests below verify.
//! At 4 bits, a wrap replaces a pair of lanes by one of the two next larger pairs with the same byte.

use std::cmp::Reverse;

use crate::lane_pairs::{PAIR_COUNT, list_next_pairs};
use crate::totals::CHECKSUM_WEIGHTS;
use crate::{EMBEDDING_LANE_COUNT, RowTotal, Width};

const MODULUS: i32 = 1 << u8::BITS;
/// Element `i` is the number of possible wraps, likeliest first, among which `i + 1` are sought. A lane that has
/// barely wrapped still has a large magnitude.
const SEARCHED_LANE_COUNTS: [usize; 4] = [64, 64, 32, 22];

/// What undoes one wrap: the index and the change of two lanes.
type Correction = [(usize, i32); 2];

impl RowTotal {
    /// Returns the total that matches the checksum, and differs by up to 4 wraps from this one, which was decoded at `width`.
    /// Only 4 and 8 bits have such a correction.
    ///
    /// At 8 bits the result is certain if at most 4 lanes have wrapped, each once. For any other row there is a wrong result
    /// with probability up to 2^-41, so the caller must not rely on several results if any row has none.
    pub fn correct_wraps(&self, width: Width) -> Option<Self> {
        let residual = self.compute_residual();
        // The range check tests the low 32 bits of a checksum, so the others alone must not change a row.
        if residual as u32 == 0 {
            return None;
        }
        let corrections: [Correction; EMBEDDING_LANE_COUNT] = match width {
            Width::Bits4 => {
                list_next_pairs(&self.lanes).map(|(lane, [lower, upper])| [(lane, lower), (lane + PAIR_COUNT, upper)])
            }
            Width::Bits8 if residual.is_multiple_of(MODULUS as u64) => {
                let mut lanes = std::array::from_fn(|lane| lane);
                lanes.sort_by_key(|&lane| Reverse(self.lanes[lane].unsigned_abs()));
                lanes.map(|lane| [(lane, if self.lanes[lane] < 0 { MODULUS } else { -MODULUS }), (lane, 0)])
            }
            _ => return None,
        };
        let weigh_change = |(lane, change): (usize, i32)| CHECKSUM_WEIGHTS[lane].wrapping_mul(change as u64);
        let terms = corrections.map(|[first, second]| weigh_change(first).wrapping_add(weigh_change(second)));
        let mask = (1..)
            .zip(SEARCHED_LANE_COUNTS)
            .find_map(|(term_count, lane_count)| find_subset(&terms[..lane_count], term_count, residual))?;
        let mut total = *self;
        for (_, correction) in corrections.into_iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1) {
            correction.into_iter().for_each(|(lane, change)| total.lanes[lane] += change);
        }
        // A memory error during the search must not reach the row.
        (total.compute_residual() == 0).then_some(total)
    }
}

/// Returns the mask of `term_count` of the `terms` that add up to `sum`.
fn find_subset(terms: &[u64], term_count: usize, sum: u64) -> Option<u64> {
    if term_count == 1 {
        return terms.iter().position(|term| *term == sum).map(|index| 1 << index);
    }
    (term_count - 1..terms.len())
        .find_map(|last| Some(find_subset(&terms[..last], term_count - 1, sum.wrapping_sub(terms[last]))? | 1 << last))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{LANE_COUNT, Row};

    fn open_total(lanes: Row) -> RowTotal {
        let mut bytes = Vec::new();
        RowTotal::new(lanes).encode(Width::Bits8, &mut bytes);
        RowTotal::decode(Width::Bits8, &bytes)
    }

    /// Appends `residual`, and its sum with the residual of each choice of up to `wrap_count` wraps among `weights`.
    fn list_residuals(weights: &[u64], wrap_count: usize, residual: u64, residuals: &mut Vec<u64>) {
        residuals.push(residual);
        for (lane, weight) in weights.iter().enumerate().filter(|_| wrap_count > 0) {
            for error in [MODULUS, -MODULUS] {
                let residual = residual.wrapping_add(weight.wrapping_mul(error as u64));
                list_residuals(&weights[..lane], wrap_count - 1, residual, residuals);
            }
        }
    }

    #[test]
    fn the_search_has_fewer_than_2_to_the_14_candidates() {
        let count_subsets =
            |(size, count): (usize, usize)| (0..size).fold(1, |product, i| product * (count - i) / (i + 1));
        assert_eq!((1..).zip(SEARCHED_LANE_COUNTS).map(count_subsets).sum::<usize>(), 14_355);
    }

    #[test]
    fn up_to_four_wraps_have_a_residual_that_no_other_such_wraps_and_no_flipped_bit_have() {
        let mut residuals = Vec::new();
        list_residuals(&CHECKSUM_WEIGHTS[..EMBEDDING_LANE_COUNT], SEARCHED_LANE_COUNTS.len(), 0, &mut residuals);
        residuals.sort_unstable();
        assert_eq!(residuals.len(), 10_507_521);
        assert!(residuals.is_sorted_by(|left, right| left < right));
        let field_bits = (0..LANE_COUNT).map(|lane| (CHECKSUM_WEIGHTS[lane], Width::Bits8.get_lane_bits(lane)));
        for (weight, bit_count) in field_bits.chain([(1, u64::BITS)]) {
            assert!((0..bit_count).all(|bit| residuals.binary_search(&(weight << bit)).is_err()), "weight={weight:#x}");
        }
    }

    proptest! {
        #[test]
        fn a_row_is_corrected_exactly_if_at_most_four_lanes_have_wrapped(
            values in prop::array::uniform::<_, LANE_COUNT>(-60..60),
            wraps in prop::collection::btree_map(0..EMBEDDING_LANE_COUNT, (129..190_i32, any::<bool>()), 1..9),
        ) {
            let mut lanes = values;
            lanes[LANE_COUNT - 1] = 0;
            wraps.iter().for_each(|(&lane, &(value, is_negative))| lanes[lane] = if is_negative { -value } else { value });
            let corrected = open_total(lanes).correct_wraps(Width::Bits8).map(|total| total.lanes);
            prop_assert_eq!(corrected, (wraps.len() <= SEARCHED_LANE_COUNTS.len()).then_some(lanes));
        }

        #[test]
        fn a_correction_is_exact_for_any_values_and_refused_after_a_flipped_bit(
            values in prop::array::uniform::<_, LANE_COUNT>(any::<i32>()),
            lane_count in 1..LANE_COUNT,
            shift in 0..25,
            flipped_bit in 0..8 * (Width::Bits8.get_total_bytes() - size_of::<i16>()),
        ) {
            let lanes = std::array::from_fn(|lane| if lane < lane_count { values[lane] >> shift } else { 0 });
            let mut total = open_total(lanes);
            prop_assert!(total.correct_wraps(Width::Bits8).is_none_or(|corrected| corrected.lanes == lanes));
            match flipped_bit.checked_sub(u64::BITS as usize) {
                None => total.checksum ^= 1 << flipped_bit,
                Some(bit @ ..512) => total.lanes[bit / 8] = (total.lanes[bit / 8] as i8 ^ 1 << (bit % 8)).into(),
                Some(bit) => total.lanes[32 + bit / 16] = (total.lanes[32 + bit / 16] as i16 ^ 1 << (bit % 16)).into(),
            }
            prop_assert!(total.correct_wraps(Width::Bits8).is_none());
        }
    }
}
