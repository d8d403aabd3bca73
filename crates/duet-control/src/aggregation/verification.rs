//! Tests the opened totals of one shard against their checksums, and chooses the rows of each further pass.

use duet_dpf::{EMBEDDING_LANE_COUNT, Error, LANE_COUNT, Row, RowTotal, Sign, Width, combine_totals};

use super::PassKind;

/// A row is **near its limit** if a lane reaches this many eighths of it. The lanes of a row that is far beyond its width are
/// about uniform, and all stay below that with probability 2^-43.
const NEAR_LIMIT_EIGHTHS: u32 = 5;
/// The lane that is near the limit of 4 bits. Uniform pairs all stay below it with probability 2^-16.
const NEAR_LIMIT_PAIRED_LANE: u32 = 10;
/// A row with this many lanes near the limit of 16 bits is **saturated**. A row with more than 8 wraps of Gaussian lanes has
/// fewer with probability below 2^-8, whatever their deviation.
const MIN_SATURATED_LANE_COUNT: usize = 12;
const ZERO_TOTAL: &[u8] = &[0; Width::Bits32.get_total_bytes()];

/// Turns both operators' totals of one shard into the exact change of each row.
///
/// While [`Self::get_next_pass`] names a pass, the caller obtains its totals and passes them to [`Self::handle_totals`].
#[derive(Clone)]
pub struct ShardVerifier {
    /// A total of zero, which all unchanged rows share, and then the other opened totals of all passes so far.
    totals: Vec<u8>,
    rows: Vec<RowState>,
    next_pass: Option<(PassKind, Vec<Option<Width>>)>,
}

#[derive(Clone, Copy)]
struct RowState {
    /// The offset in `totals` and the width of the row's latest total.
    latest: Option<(u32, Width)>,
    verdict: Verdict,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Failed,
    /// A lane wrapped at 32 bits, which leaves only the low 32 bits of the checksum to test.
    WeaklyVerified,
    Verified,
}

impl ShardVerifier {
    /// Starts with a pass of `kind` over rows with `widths`.
    pub fn new(kind: PassKind, widths: Vec<Width>) -> Self {
        Self {
            totals: ZERO_TOTAL.to_vec(),
            rows: vec![RowState { latest: None, verdict: Verdict::Failed }; widths.len()],
            next_pass: Some((kind, widths.into_iter().map(Some).collect())),
        }
    }

    /// Returns the pass whose totals are needed next, with the width of each row in it.
    pub fn get_next_pass(&self) -> Option<(PassKind, &[Option<Width>])> {
        self.next_pass.as_ref().map(|(kind, widths)| (*kind, &widths[..]))
    }

    /// Opens and tests the totals of the next pass, and returns whether they contradict an earlier pass, as they do only
    /// after a hardware error. After an error nothing has changed.
    ///
    /// # Panics
    /// If no pass is needed.
    pub fn handle_totals(&mut self, leader_total: &[u8], helper_total: &[u8]) -> Result<bool, Error> {
        let (kind, widths) = self.next_pass.clone().expect("a pass is needed");
        let mut opened = leader_total.to_vec();
        combine_totals(&widths, &mut opened, Sign::Minus, helper_total)?;
        let mut opened = &opened[..];
        self.totals.reserve_exact(opened.len());
        let mut is_contradicted = false;
        for (row, width) in self.rows.iter_mut().zip(widths).filter_map(|(row, width)| Some((row, width?))) {
            let bytes = opened.split_off(..width.get_total_bytes()).expect("the length was checked");
            let is_zero = ZERO_TOTAL.starts_with(bytes);
            let offset = if is_zero { 0 } else { self.totals.len() };
            self.totals.extend_from_slice(if is_zero { &[] } else { bytes });
            let total = RowTotal::decode(width, bytes);
            let earlier = row.latest.map(|earlier| (decode_total(&self.totals, earlier), earlier.1.min(width)));
            is_contradicted |= earlier.is_some_and(|(earlier, common_width)| {
                !total.is_congruent(&earlier, common_width)
                    || kind != PassKind::Replicated && total.checksum != earlier.checksum
            });
            // A wider pass that finds the same lanes has not explained why the row failed.
            let may_have_wrapped = earlier.is_none_or(|(earlier, _)| earlier.lanes != total.lanes);
            let verdict = match total.compute_residual() {
                _ if kind == PassKind::Replicated => Verdict::Verified,
                // Wraps at 16 bits leave 47 bits of the checksum, too few for one such row in each of 512 shards.
                0 if width == Width::Bits16 && is_saturated(&total.lanes) => Verdict::Failed,
                0 => Verdict::Verified,
                residual if width == Width::Bits32 && residual as u32 == 0 && may_have_wrapped => {
                    Verdict::WeaklyVerified
                }
                _ => Verdict::Failed,
            };
            *row = RowState { latest: Some((offset as u32, width)), verdict };
        }
        self.totals.shrink_to_fit();
        self.plan_next_pass(kind, is_contradicted);
        Ok(is_contradicted)
    }

    /// Returns a finished verifier, if the predicted pass has failed only in rows that [`RowTotal::correct_wraps`] corrects.
    /// Its changes may be published only if no shard of the round needs a further pass.
    pub fn correct_wraps(&self) -> Option<Self> {
        self.next_pass.as_ref().filter(|(kind, _)| *kind == PassKind::Widened)?;
        let correct_row = |(index, row): (usize, &RowState)| {
            let total @ (_, width) = row.latest?;
            Some((index, decode_total(&self.totals, total).correct_wraps(width)?))
        };
        let failed_rows = self.rows.iter().enumerate().filter(|(_, row)| row.verdict == Verdict::Failed);
        let corrections: Vec<_> = failed_rows.map(correct_row).collect::<Option<_>>()?;
        let mut totals = Vec::with_capacity(self.totals.len() + corrections.len() * Width::Bits16.get_total_bytes());
        totals.extend_from_slice(&self.totals);
        let mut rows = self.rows.clone();
        for (index, total) in corrections {
            rows[index] = RowState { latest: Some((totals.len() as u32, Width::Bits16)), verdict: Verdict::Verified };
            total.encode(Width::Bits16, &mut totals);
        }
        Some(Self { totals, rows, next_pass: None })
    }

    /// Gives up the first pass, because an operator has evaluated it at other widths. All rows are evaluated again.
    pub fn skip_predicted_pass(&mut self) {
        self.plan_next_pass(PassKind::Predicted, false);
    }

    /// Returns the change of each row.
    ///
    /// # Panics
    /// If a pass is still needed.
    pub fn list_changes(&self) -> impl Iterator<Item = Row> {
        assert!(self.next_pass.is_none(), "the shard has rows that are not verified");
        self.rows.iter().map(|row| row.latest.map_or([0; LANE_COUNT], |total| decode_total(&self.totals, total).lanes))
    }

    /// Every further pass has 32 bits, so honest uploads never need a second one.
    ///
    /// Two passes contradict each other only after a hardware error, which may also have hit a weakly verified row. And if one
    /// row is beyond correction, many may be. Each has a small chance to pass its checksum, so all that might have are repeated.
    fn plan_next_pass(&mut self, previous_kind: PassKind, is_contradicted: bool) {
        let kind = if previous_kind == PassKind::Predicted { PassKind::Widened } else { PassKind::Replicated };
        let get_total = |row: &RowState| row.latest.map(|total| (decode_total(&self.totals, total), total.1));
        let mut failed_totals = self.rows.iter().filter(|row| row.verdict == Verdict::Failed).filter_map(get_total);
        let repeats_near_limit =
            kind == PassKind::Widened && failed_totals.any(|(total, width)| total.correct_wraps(width).is_none());
        let is_needed = |row: &RowState| match row.verdict {
            Verdict::Failed => true,
            Verdict::WeaklyVerified => is_contradicted,
            Verdict::Verified => repeats_near_limit && get_total(row).is_some_and(is_near_limit),
        };
        let get_widths = || self.rows.iter().map(|row| is_needed(row).then_some(Width::Bits32)).collect();
        self.next_pass = self.rows.iter().any(is_needed).then(|| (kind, get_widths()));
    }
}

/// Returns whether a row of 16 bits with `lanes` resembles one with many wraps, so that only 32 bits can verify it.
pub(super) fn is_saturated(lanes: &Row) -> bool {
    count_lanes_near_limit(lanes, Width::Bits16) >= MIN_SATURATED_LANE_COUNT
}

fn is_near_limit((total, width): (RowTotal, Width)) -> bool {
    count_lanes_near_limit(&total.lanes, width) > 0
}

fn count_lanes_near_limit(lanes: &Row, width: Width) -> usize {
    let min_magnitude = match width {
        Width::Bits4 => NEAR_LIMIT_PAIRED_LANE,
        Width::Bits8 | Width::Bits16 => (NEAR_LIMIT_EIGHTHS << (width as u32 - 1)) / 8,
        // These lanes are exact.
        Width::Bits32 => return 0,
    };
    lanes[..EMBEDDING_LANE_COUNT].iter().filter(|lane| lane.unsigned_abs() >= min_magnitude).count()
}

fn decode_total(totals: &[u8], (offset, width): (u32, Width)) -> RowTotal {
    RowTotal::decode(width, &totals[offset as usize..][..width.get_total_bytes()])
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::rngs::ChaCha8Rng;
    use rand::{RngExt, SeedableRng};

    use super::PassKind::{Predicted, Replicated, Widened};
    use super::*;

    /// The kind of a pass, and the index and the width of each of its rows.
    type PassRecord = (PassKind, Vec<(usize, Width)>);

    /// Runs a verifier to its end. `corrupt` may change the total of each row in each pass.
    fn verify_shard(
        totals: &[RowTotal],
        widths: Vec<Width>,
        corrupt: impl Fn(PassKind, usize, &mut RowTotal),
    ) -> (Vec<Row>, Vec<PassRecord>) {
        let (mut verifier, mut passes) = (ShardVerifier::new(Predicted, widths), Vec::new());
        while let Some((kind, widths)) = verifier.get_next_pass() {
            let rows: Vec<_> = widths.iter().enumerate().filter_map(|(row, width)| Some((row, (*width)?))).collect();
            let mut leader_total = Vec::new();
            for &(row, width) in &rows {
                let mut total = totals[row];
                corrupt(kind, row, &mut total);
                total.encode(width, &mut leader_total);
            }
            let helper_total: Vec<u8> = (0..leader_total.len()).map(|index| (index * 37 + 11) as u8).collect();
            combine_totals(widths, &mut leader_total, Sign::Plus, &helper_total).unwrap();
            assert!(verifier.handle_totals(&leader_total, &helper_total[1..]).is_err());
            verifier.handle_totals(&leader_total, &helper_total).unwrap();
            passes.push((kind, rows));
        }
        (verifier.list_changes().collect(), passes)
    }

    /// Returns the total of updates that each add one of `values` to `lane`.
    fn sum_updates(lane: usize, values: &[i32]) -> RowTotal {
        values.iter().fold(RowTotal::new([0; LANE_COUNT]), |mut sum, &value| {
            let update = RowTotal::new(std::array::from_fn(|index| if index == lane { value } else { 0 }));
            sum.lanes[lane] = sum.lanes[lane].wrapping_add(value);
            sum.checksum = sum.checksum.wrapping_add(update.checksum);
            sum
        })
    }

    #[test]
    fn a_row_takes_a_further_pass_exactly_if_it_wraps() {
        for (width, lane, bit_count) in [(Width::Bits8, 0, 8), (Width::Bits8, 66, 16), (Width::Bits16, 63, 16)] {
            let limit = 1 << (bit_count - 1);
            let fitting = [limit - 1, -limit, 0];
            let wrapping = [limit, -limit - 1, 2 * limit, -4 * limit, 1 << 30, i32::MIN];
            for value in fitting.into_iter().chain(wrapping) {
                let total = sum_updates(lane, &[value]);
                let (changes, passes) = verify_shard(&[total], vec![width], |_, _, _| {});
                assert_eq!((changes[0], passes.len() == 1), (total.lanes, fitting.contains(&value)), "value={value}");
            }
        }
    }

    #[test]
    fn a_shard_is_corrected_only_if_each_of_its_failed_rows_is() {
        let correct_shard = |values: &[i32], width| {
            let (mut verifier, mut total) = (ShardVerifier::new(Predicted, vec![width; values.len()]), Vec::new());
            values.iter().for_each(|&value| sum_updates(7, &[value]).encode(width, &mut total));
            verifier.handle_totals(&total, &vec![0; total.len()]).unwrap();
            verifier.correct_wraps().map(|corrected| Vec::from_iter(corrected.list_changes().map(|row| row[7])))
        };
        assert_eq!(correct_shard(&[5, 200, 0, -129], Width::Bits8), Some(vec![5, 200, 0, -129]));
        assert_eq!(correct_shard(&[5, 200, 700], Width::Bits8), None);
        assert_eq!(correct_shard(&[0, 10, 14, -16], Width::Bits4), Some(vec![0, 10, 14, -16]));
        assert_eq!(correct_shard(&[14, 1], Width::Bits4), None);
        assert_eq!(correct_shard(&[40_000], Width::Bits16), None);
        assert_eq!(correct_shard(&[5], Width::Bits8), None, "a verified shard needs no correction");
    }

    #[test]
    fn only_a_false_checksum_needs_the_replicated_pass() {
        let mut totals = [1, 200, 1 << 20, 5].map(|value| sum_updates(7, &[value]));
        totals[3].checksum ^= 1;
        let (changes, passes) = verify_shard(&totals, vec![Width::Bits8; 4], |_, _, _| {});
        assert_eq!(changes, totals.map(|total| total.lanes));
        let widened = (Widened, Vec::from([1, 2, 3].map(|row| (row, Width::Bits32))));
        assert_eq!(passes[1..], [widened, (Replicated, vec![(3, Width::Bits32)])]);
    }

    #[test]
    fn a_row_beyond_correction_has_the_rows_near_their_limits_repeated() {
        let list_widened_rows = |first_value| {
            let totals = [first_value, 79, -80, 20_479, 20_480, 1 << 30].map(|value| sum_updates(7, &[value]));
            let widths = [[Width::Bits8; 3], [Width::Bits16, Width::Bits16, Width::Bits32]].concat();
            let (changes, passes) = verify_shard(&totals, widths, |_, _, _| {});
            assert_eq!(changes, totals.map(|total| total.lanes));
            Vec::from_iter(passes[1..].iter().flat_map(|(_, rows)| rows).map(|(row, _)| *row))
        };
        assert_eq!([100, 200, 700].map(list_widened_rows), [vec![], vec![0], vec![0, 2, 4]]);
    }

    #[test]
    fn a_wrapped_row_that_passes_its_checksum_among_failed_rows_is_exact() {
        let totals = [700, 356].map(|value| sum_updates(7, &[value]));
        let forge_match = |kind, row, total: &mut RowTotal| {
            if (kind, row) == (Predicted, 1) {
                *total = sum_updates(7, &[356 - 256]);
            }
        };
        assert_eq!(verify_shard(&totals, vec![Width::Bits8; 2], forge_match).0, totals.map(|total| total.lanes));
    }

    /// Returns a row whose embedding lanes are Gaussian with `deviation`.
    fn draw_gaussian_row(deviation: f64, rng: &mut ChaCha8Rng) -> RowTotal {
        let mut lanes = [0; LANE_COUNT];
        lanes[..EMBEDDING_LANE_COUNT].fill_with(|| {
            let radius = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt();
            (deviation * radius * (std::f64::consts::TAU * rng.random::<f64>()).cos()) as i32
        });
        RowTotal::new(lanes)
    }

    /// Returns the lanes that `total` has at `width`, with a checksum that matches them as it can by chance.
    fn create_false_match(total: &RowTotal, width: Width) -> RowTotal {
        let mut bytes = Vec::new();
        total.encode(width, &mut bytes);
        RowTotal::new(RowTotal::decode(width, &bytes).lanes)
    }

    /// `docs/design/totals.md` multiplies this rate by that of a false match and by the number of shards.
    #[test]
    fn the_only_row_of_a_shard_with_many_wraps_at_16_bits_is_widened_although_its_checksum_matches() {
        const SHARD_COUNT: usize = 1 << 13;
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for deviation in [16_000.0, 18_000.0, 20_000.0, 22_000.0, 26_000.0, 33_000.0, 1e5, 1e8] {
            let is_published_wrong = |total: &RowTotal| {
                let wraps = total.lanes.map(|lane| (lane - i32::from(lane as i16)).unsigned_abs() >> 16);
                let force_match = |kind, _, total: &mut RowTotal| {
                    if kind == Predicted && (wraps.iter().sum::<u32>() > 8 || wraps.iter().any(|&count| count > 1)) {
                        *total = create_false_match(total, Width::Bits16);
                    }
                };
                verify_shard(&[*total], vec![Width::Bits16], force_match).0 != [total.lanes]
            };
            let wrong_count =
                (0..SHARD_COUNT).map(|_| draw_gaussian_row(deviation, rng)).filter(is_published_wrong).count();
            assert!(wrong_count < SHARD_COUNT >> 8, "deviation={deviation} wrong_count={wrong_count}");
        }
    }

    /// The first deviation is that of the most noise at 16 bits, and the second the largest that is predicted to fit.
    #[test]
    fn rows_that_are_predicted_to_fit_16_bits_are_rarely_saturated() {
        let rng = &mut ChaCha8Rng::seed_from_u64(2);
        for (deviation, max_count) in [(7_000.0, 0), (11_000.0, 10)] {
            let count = (0..10_000).filter(|_| is_saturated(&draw_gaussian_row(deviation, rng).lanes)).count();
            assert!(count <= max_count, "deviation={deviation} count={count}");
        }
    }

    #[test]
    fn a_false_match_among_failed_rows_of_4_bits_is_widened_and_small_rows_are_not() {
        let rng = &mut ChaCha8Rng::seed_from_u64(3);
        let mut totals = Vec::from_iter((0..1000).map(|_| draw_gaussian_row(100.0, rng)));
        totals.push(RowTotal::new(std::array::from_fn(|lane| 9 * i32::from(lane < EMBEDDING_LANE_COUNT))));
        let force_match = |kind, row, total: &mut RowTotal| {
            if kind == Predicted && row > 0 {
                *total = create_false_match(total, Width::Bits4);
            }
        };
        let (changes, passes) = verify_shard(&totals, vec![Width::Bits4; totals.len()], force_match);
        assert!(changes.iter().eq(totals.iter().map(|total| &total.lanes)));
        assert_eq!(passes[1].1.len(), 1000);
    }

    #[test]
    fn a_contradiction_has_the_weakly_verified_rows_recomputed() {
        let totals = [sum_updates(0, &[i32::MAX, 9]), sum_updates(0, &[3])];
        assert_eq!(verify_shard(&totals, vec![Width::Bits32; 2], |_, _, _| {}).1.len(), 1);
        // The errors in the top bits of two lanes cancel in the low half of the checksum.
        let corrupt = |kind, row, total: &mut RowTotal| match (kind, row) {
            (Predicted, 0) => [1, 2].into_iter().for_each(|lane| total.lanes[lane] ^= i32::MIN),
            (Predicted, _) => total.lanes[1] ^= 1,
            _ => {}
        };
        let (changes, passes) = verify_shard(&totals, vec![Width::Bits32; 2], corrupt);
        assert_eq!(changes, totals.map(|total| total.lanes));
        assert_eq!(passes[1..], [(Widened, vec![(1, Width::Bits32)]), (Replicated, vec![(0, Width::Bits32)])]);
    }

    #[test]
    fn a_repeated_error_in_the_high_half_of_a_checksum_reaches_the_replicated_pass() {
        let mut totals = vec![sum_updates(0, &[3]); 2];
        totals[0].checksum ^= 1 << 41;
        let (_, passes) = verify_shard(&totals, vec![Width::Bits8; totals.len()], |_, _, _| {});
        assert_eq!(passes[1..], [Widened, Replicated].map(|kind| (kind, vec![(0, Width::Bits32)])));
    }

    #[test]
    fn an_error_in_a_lane_or_a_checksum_is_a_contradiction_and_a_wrap_is_none() {
        for (flipped_byte, expected) in [(None, false), (Some(5), true), (Some(20), true)] {
            let mut verifier = ShardVerifier::new(Predicted, vec![Width::Bits8]);
            let results = [flipped_byte, None].map(|flipped_byte| {
                let mut total = Vec::new();
                sum_updates(0, &[700]).encode(verifier.get_next_pass().unwrap().1[0].unwrap(), &mut total);
                flipped_byte.into_iter().for_each(|index| total[index] ^= 1);
                verifier.handle_totals(&total, &vec![0; total.len()]).unwrap()
            });
            assert_eq!(results, [false, expected], "flipped_byte={flipped_byte:?}");
        }
    }

    #[test]
    fn a_skipped_first_pass_is_followed_by_all_rows_at_full_width() {
        let mut verifier = ShardVerifier::new(Predicted, vec![Width::Bits8; 2]);
        verifier.skip_predicted_pass();
        assert!(verifier.correct_wraps().is_none());
        assert_eq!(verifier.get_next_pass(), Some((Widened, &[Some(Width::Bits32); 2][..])));
    }

    proptest! {
        #[test]
        fn honest_uploads_need_at_most_one_further_pass(
            rows in prop::collection::vec((0..LANE_COUNT, any::<[i32; 3]>(), 0..32, prop::sample::select(&Width::ALL)), 1..20),
        ) {
            let totals: Vec<_> =
                rows.iter().map(|(lane, values, shift, _)| sum_updates(*lane, &values.map(|value| value >> shift >> 2))).collect();
            let (changes, passes) = verify_shard(&totals, rows.iter().map(|row| row.3).collect(), |_, _, _| {});
            prop_assert_eq!(changes, Vec::from_iter(totals.iter().map(|total| total.lanes)));
            prop_assert!(passes.iter().all(|(kind, _)| *kind != Replicated));
        }

        #[test]
        fn changes_are_exact_with_a_flipped_bit_in_each_unreplicated_pass(
            rows in prop::collection::vec(
                (0..LANE_COUNT, any::<[i32; 3]>(), 0..32, prop::sample::select(&Width::ALL), any::<bool>()),
                1..8,
            ),
            (flipped_lane, flipped_bit) in (0..LANE_COUNT, 0..32),
        ) {
            let totals: Vec<_> =
                rows.iter().map(|(lane, values, shift, ..)| sum_updates(*lane, &values.map(|value| value >> shift))).collect();
            let corrupt = |kind, row: usize, total: &mut RowTotal| {
                total.lanes[flipped_lane] ^= i32::from(kind != Replicated && rows[row].4) << flipped_bit;
            };
            let (changes, _) = verify_shard(&totals, rows.iter().map(|row| row.3).collect(), corrupt);
            prop_assert_eq!(changes, Vec::from_iter(totals.iter().map(|total| total.lanes)));
        }
    }
}
