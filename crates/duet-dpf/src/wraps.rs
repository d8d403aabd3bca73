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
    /// The result is certain if at most 4 lanes or pairs have wrapped, each once. For any other row there is a wrong result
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
        let (mut total, mut corrected_lane_mask) = (*self, 0_u64);
        for (_, correction) in corrections.into_iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1) {
            // Residuals are known to be distinct only with one correction of each pair.
            if corrected_lane_mask >> correction[0].0 & 1 == 1 {
                return None;
            }
            corrected_lane_mask |= 1 << correction[0].0;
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
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::{LANE_COUNT, Row};

    fn open_total(lanes: Row) -> RowTotal {
        let mut bytes = Vec::new();
        RowTotal::new(lanes).encode(Width::Bits8, &mut bytes);
        RowTotal::decode(Width::Bits8, &bytes)
    }

    /// Appends `residual`, and its sum with one term of each of up to `wrap_count` elements of `terms`.
    fn append_residuals(terms: &[Vec<u64>], wrap_count: usize, residual: u64, residuals: &mut Vec<u64>) {
        residuals.push(residual);
        for (index, choices) in terms.iter().enumerate().filter(|_| wrap_count > 0) {
            for &term in choices {
                append_residuals(&terms[..index], wrap_count - 1, residual.wrapping_add(term), residuals);
            }
        }
    }

    /// Returns the sorted residuals of up to 4 wraps, and asserts that they are distinct. So no 8 wraps have the residual 0.
    fn list_distinct_residuals(terms: &[Vec<u64>]) -> Vec<u64> {
        let mut residuals = Vec::new();
        append_residuals(terms, SEARCHED_LANE_COUNTS.len(), 0, &mut residuals);
        residuals.sort_unstable();
        assert!(residuals.is_sorted_by(|left, right| left < right));
        residuals
    }

    fn weigh_error(lane: usize, error: i32) -> u64 {
        CHECKSUM_WEIGHTS[lane].wrapping_mul(error as u64)
    }

    /// Returns the residuals of one wrap by `modulus` in each of the first `lane_count` lanes.
    fn list_wrap_terms(lane_count: usize, modulus: i32) -> Vec<Vec<u64>> {
        (0..lane_count).map(|lane| vec![weigh_error(lane, modulus), weigh_error(lane, -modulus)]).collect()
    }

    #[test]
    fn up_to_four_wraps_at_16_bits_have_distinct_residuals() {
        assert_eq!(list_distinct_residuals(&list_wrap_terms(LANE_COUNT - 1, 1 << 16)).len(), 12_655_899);
    }

    /// A round has fewer than 2^22 uploads, which wrap the count and the activity at most 64 times.
    #[test]
    fn no_wraps_of_the_scalar_lanes_alone_pass_the_checksum() {
        let weigh_wraps = |lane, count: i64| weigh_error(lane, 1 << 16).wrapping_mul(count as u64);
        let bias_terms = BTreeSet::from_iter((-1 << 15..=1 << 15).map(|count| weigh_wraps(64, count)));
        for counts in (-64..=64).flat_map(|count| (-64..=64).map(move |activity| [count, activity])) {
            let residual = weigh_wraps(65, counts[0]).wrapping_add(weigh_wraps(66, counts[1]));
            assert_eq!(bias_terms.contains(&residual), counts == [0, 0], "counts={counts:?}");
        }
    }

    #[test]
    fn up_to_four_wraps_at_4_bits_have_distinct_residuals() {
        let rows = (0..=u8::MAX).map(|byte| RowTotal::decode(Width::Bits4, &[byte; 48]).lanes);
        let changes = BTreeSet::from_iter(rows.flat_map(|lanes| list_next_pairs(&lanes).map(|(_, changes)| changes)));
        let list_terms = |pair| {
            let weigh_pair = |&[lower, upper]: &[i32; 2]| {
                weigh_error(pair, lower).wrapping_add(weigh_error(pair + PAIR_COUNT, upper))
            };
            changes.iter().map(weigh_pair).collect()
        };
        assert_eq!(list_distinct_residuals(&Vec::from_iter((0..PAIR_COUNT).map(list_terms))).len(), 47_693_569);
    }

    #[test]
    fn no_pair_is_corrected_twice() {
        let mut total = RowTotal::new(std::array::from_fn(|lane| if lane == 0 { 10 } else { 0 }));
        let mut lanes = total.lanes;
        for (pair, [lower, upper]) in list_next_pairs(&total.lanes).into_iter().filter(|(pair, _)| *pair == 0) {
            (lanes[pair], lanes[pair + PAIR_COUNT]) = (lanes[pair] + lower, lanes[pair + PAIR_COUNT] + upper);
        }
        total.checksum = RowTotal::new(lanes).checksum;
        assert!(total.compute_residual() != 0 && total.correct_wraps(Width::Bits4).is_none());
    }

    #[test]
    fn the_search_has_fewer_than_2_to_the_14_candidates() {
        let count_subsets =
            |(size, count): (usize, usize)| (0..size).fold(1, |product, i| product * (count - i) / (i + 1));
        assert_eq!((1..).zip(SEARCHED_LANE_COUNTS).map(count_subsets).sum::<usize>(), 14_355);
    }

    #[test]
    fn up_to_four_wraps_have_a_residual_that_no_other_such_wraps_and_no_flipped_bit_have() {
        let residuals = list_distinct_residuals(&list_wrap_terms(EMBEDDING_LANE_COUNT, MODULUS));
        assert_eq!(residuals.len(), 10_507_521);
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
