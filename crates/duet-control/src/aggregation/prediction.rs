//! Predicts the width of each row from its published changes. A wrong prediction costs only time.
//!
//! The history is stored in the row's annotations in the serving table, which both operators must compute bit for bit
//! alike. So the encoding and the scores are a stored format, and both operators must change a threshold in the same release.

use duet_dpf::{EMBEDDING_LANE_COUNT, Row, Width};
use duet_model::{NoiseSettings, Rule};
use duet_protocol::Version;

use super::verification::is_saturated;

/// A score is 0 for a change whose largest lane is up to 5/8 of a width's limit, and full from 10/8 of it. The largest
/// of 64 normal lanes varies by about a sixth, so this estimates the chance that the row's next change wraps.
const SCORE_RAMP_EIGHTHS: (u64, u64) = (5, 10);
const FULL_SCORE: u64 = u8::MAX as u64;
/// A row is widened at this average score. With the first value, few steady rounds of the reference workload have a row
/// with more wraps than its checksum corrects (`journal/correcting-wraps.md`).
const THRESHOLDS: [u8; 2] = [36, 102];
/// A single change says little about the next, so after it any score gives a row 16 bits.
const FIRST_CHANGE_THRESHOLD: u8 = 1;
/// The newest change weighs one in this many, once that many are known.
const MAX_AVERAGED_ROUNDS: u8 = 4;
/// Up to this many rows, 16 bits for all cost an upload about as much as opening it again for a further pass.
const MAX_SMALL_CATALOG_ROWS: u32 = 1 << 18;
/// If one row in this many has recently come near the limit of 8 bits, some other is bound to exceed it.
const NEAR_LIMIT_RATIO: usize = 8;
/// The meaning of each code in the annotations.
const WIDTH_CODES: [Width; 4] = [Width::Bits8, Width::Bits16, Width::Bits32, Width::Bits4];
/// A row's **power** is the mean square of its change's embedding lanes in these units, which for random signs is their number.
const POWER_UNITS: u64 = 4;
/// Element `i` is the largest average power for 4 bits, once `i + 1` changes are known. Fewer than one round in 50 of the
/// reference workload then has a row beyond correction (`journal/four-bit-rows.md`).
const MAX_POWERS: [u64; MAX_AVERAGED_ROUNDS as usize] = [3, 4, 5, 6];
/// Up to this many rows, 4 bits save an upload too little time to risk a further pass.
const MAX_UNPAIRED_CATALOG_ROWS: u32 = 1 << 16;
/// Above this, the operators' noise alone wraps two lanes of 16 bits in too many rows (`docs/design/totals.md`).
const MAX_16_BIT_NOISE_MULTIPLIER: f64 = 8.0;

/// What version N records about one row, to fix its width in the two rounds that can be unpublished while N is the
/// latest version. A table without history has all zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WidthHistory {
    /// The predictions for rounds N and N + 1, or 8 bits for a round that has none.
    widths: [Width; 2],
    /// The number of changes in `scores`, up to [`MAX_AVERAGED_ROUNDS`] - 1.
    round_count: u8,
    /// The moving averages of the scores against 8 and against 16 bits.
    scores: [u8; 2],
    /// The number of changes in `power`, up to [`MAX_AVERAGED_ROUNDS`] - 1. It is 0 unless the second score is.
    power_count: u8,
    /// The moving average of the power. The annotations hold it in place of the second score.
    power: u8,
}

impl WidthHistory {
    /// Decodes the annotations of a serving row.
    pub fn decode([flags, first_score, last_byte]: [u8; 3]) -> Self {
        let (widths, power_count) = ([0, 2].map(|shift| WIDTH_CODES[usize::from(flags >> shift & 3)]), flags >> 6);
        let (second_score, power) = if power_count == 0 { (last_byte, 0) } else { (0, last_byte) };
        Self { widths, round_count: flags >> 4 & 3, scores: [first_score, second_score], power_count, power }
    }

    /// Returns the annotations of a serving row.
    pub fn encode(self) -> [u8; 3] {
        let get_code =
            |width| WIDTH_CODES.iter().position(|other| *other == width).expect("each width has a code") as u8;
        let flags = get_code(self.widths[0]) | get_code(self.widths[1]) << 2 | self.round_count << 4;
        [flags | self.power_count << 6, self.scores[0], self.scores[1] | self.power]
    }

    /// Returns whether rows can have 4 bits, which suit only sums of signs.
    pub fn allows_4_bits(rule: Rule, catalog_rows: u32) -> bool {
        rule == Rule::Ranking && catalog_rows > MAX_UNPAIRED_CATALOG_ROWS
    }

    /// Returns the width that the operators' `noise` needs in every row, whatever the row's last changes were.
    pub fn get_min_width(noise: Option<&NoiseSettings>) -> Width {
        match noise {
            None => Width::Bits4,
            Some(noise) if noise.noise_multiplier <= MAX_16_BIT_NOISE_MULTIPLIER => Width::Bits16,
            Some(_) => Width::Bits32,
        }
    }

    /// Returns the widths in rounds N and N + 1, where N is the `version` that records this history.
    ///
    /// The first two rounds have no prediction, and get 16 bits. At 8 their widened pass could have a tenth of
    /// the rows. `round_count` does not identify those rounds, because a guard's mark resets it.
    pub fn get_widths(self, version: Version, min_width: Width) -> [Width; 2] {
        let mut widths = self.widths;
        let unpredicted_count = (widths.len() as u64).saturating_sub(version.0) as usize;
        widths[..unpredicted_count].fill(Width::Bits16);
        widths.map(|width| width.max(min_width))
    }

    /// Returns the history in version N + 1, given the row's `change` in round N and the result of [`Self::allows_4_bits`].
    pub fn advance(self, change: &Row, allows_4_bits: bool) -> Self {
        let (embedding, scalars) = change.split_at(EMBEDDING_LANE_COUNT);
        let find_peak = |lanes: &[i32]| u64::from(lanes.iter().fold(0, |peak, lane| lane.unsigned_abs().max(peak)));
        let peak = find_peak(embedding);
        let wide_score = compute_score(peak.max(find_peak(scalars)), 1 << 15);
        // A saturated row needs a further pass at 16 bits even if it fits.
        let wide_score = if peak > i8::MAX as u64 && is_saturated(change) { FULL_SCORE } else { wide_score };
        let new_scores = [compute_score(peak, 1 << 7), wide_score];
        let scores = [0, 1].map(|index| update_average(self.scores[index], self.round_count, new_scores[index]));
        let power = (allows_4_bits && scores == [0; 2])
            .then(|| update_average(self.power, self.power_count, compute_power(embedding, peak)));
        let is_narrow = |power| u64::from(power) <= POWER_UNITS * MAX_POWERS[usize::from(self.power_count)];
        let threshold = if self.round_count == 0 { FIRST_CHANGE_THRESHOLD } else { THRESHOLDS[0] };
        let width = match [scores[0] >= threshold, scores[1] >= THRESHOLDS[1]] {
            [_, true] => Width::Bits32,
            [true, false] => Width::Bits16,
            [false, false] if power.is_some_and(is_narrow) => Width::Bits4,
            [false, false] => Width::Bits8,
        };
        let increment_count = |count: u8| (count + 1).min(MAX_AVERAGED_ROUNDS - 1);
        let (power_count, power) = power.map_or((0, 0), |power| (increment_count(self.power_count), power));
        let round_count = increment_count(self.round_count);
        Self { widths: [self.widths[1], width], round_count, scores, power_count, power }
    }

    /// Gives all rows of one shard at least 16 bits in their newly predicted round, if that is likely to save a small
    /// catalog its widened pass.
    pub fn widen_shard(histories: &mut [Self], catalog_rows: u32) {
        let near_limit_count = histories.iter().filter(|history| history.scores[0] > 0).count();
        if catalog_rows <= MAX_SMALL_CATALOG_ROWS && near_limit_count * NEAR_LIMIT_RATIO >= histories.len() {
            histories.iter_mut().for_each(|history| history.widths[1] = history.widths[1].max(Width::Bits16));
        }
    }
}

/// Returns the average of `value` and of `count` values whose average is `average`.
fn update_average(average: u8, count: u8, value: u64) -> u8 {
    ((u64::from(average) * u64::from(count) + value) / (u64::from(count) + 1)) as u8
}

/// Saturates at 255. `peak` is the largest magnitude in `embedding`.
fn compute_power(embedding: &[i32], peak: u64) -> u64 {
    let sum_squares = || embedding.iter().map(|&lane| i32::from(lane as i16).pow(2)).sum::<i32>() as u64;
    match peak {
        0 => 0,
        1..128 => (POWER_UNITS * sum_squares() / EMBEDDING_LANE_COUNT as u64).min(FULL_SCORE),
        _ => FULL_SCORE,
    }
}

fn compute_score(peak: u64, limit: u64) -> u64 {
    let (start, end) = (SCORE_RAMP_EIGHTHS.0 * limit / 8, SCORE_RAMP_EIGHTHS.1 * limit / 8);
    (peak.clamp(start, end) - start) * FULL_SCORE / (end - start)
}

#[cfg(test)]
mod tests {
    use duet_dpf::Width::{Bits4, Bits8, Bits16, Bits32};
    use duet_dpf::{LANE_COUNT, ServingRow};

    use super::*;

    /// Returns the width of each round from 0 on, if `lane` changes by `changes` in those rounds.
    fn predict_widths(lane: usize, changes: &[i32]) -> Vec<Width> {
        let mut history = WidthHistory::decode([0; 3]);
        let predict = |&change: &i32| {
            let mut row = [0; LANE_COUNT];
            row[lane] = change;
            let next = WidthHistory::decode(history.advance(&row, false).encode());
            assert_eq!(next.widths[0], history.widths[1], "a round's width must not change once it is recorded");
            std::mem::replace(&mut history, next).widths[0]
        };
        changes.iter().map(predict).collect()
    }

    #[test]
    fn a_steady_row_has_its_width_from_the_third_round() {
        for (lane, change, expected) in
            [(0, 80, Bits8), (0, -130, Bits16), (65, 20_000, Bits8), (65, 70_000, Bits32), (3, i32::MIN, Bits32)]
        {
            assert_eq!(predict_widths(lane, &[change; 5]), [Bits8, Bits8, expected, expected, expected], "{change}");
        }
    }

    #[test]
    fn a_saturated_row_gets_32_bits_although_it_fits_16() {
        for (lane_count, expected) in [(11, Bits16), (12, Bits32)] {
            let change = std::array::from_fn(|lane| if lane < lane_count { 20_480 } else { 0 });
            assert_eq!(WidthHistory::decode([0; 3]).advance(&change, false).widths[1], expected);
        }
    }

    #[test]
    fn a_row_has_4_bits_only_while_its_power_is_low_and_the_rule_allows_them() {
        let predict = |changes: &[(i32, bool)]| {
            let advance = |history: &mut WidthHistory, &(change, allows_4_bits): &(i32, bool)| {
                let next = history.advance(&[change; LANE_COUNT], allows_4_bits);
                *history = WidthHistory::decode(next.encode());
                assert_eq!(*history, next);
                Some(next.widths[1])
            };
            Vec::from_iter(changes.iter().scan(WidthHistory::decode([0; 3]), advance))
        };
        assert_eq!(predict(&[(0, false), (0, true), (1, true), (1, false)]), [Bits8, Bits4, Bits4, Bits8]);
        assert_eq!(predict(&[(2, true); 3]), [Bits8, Bits4, Bits4]);
        assert_eq!(predict(&[(3, true); 5]), [Bits8; 5]);
        let widths = predict(&[0, 0, 0, 70, 0, 0, 0, 0].map(|change| (change, true)));
        assert_eq!(widths[2..], [Bits4, Bits8, Bits8, Bits8, Bits8, Bits4]);
        assert_eq!(predict(&[0, 70_000, 0].map(|change| (change, true))), [Bits4, Bits32, Bits16]);
    }

    #[test]
    fn a_row_near_the_limit_has_16_bits_only_while_one_change_is_known() {
        assert_eq!(predict_widths(0, &[90; 5])[2..], [Bits16, Bits8, Bits8]);
    }

    #[test]
    fn a_shard_is_widened_only_in_a_small_catalog_with_many_rows_near_the_limit() {
        for (catalog_rows, row_count, expected) in [(200_000, 8, Bits16), (200_000, 9, Bits8), (2_000_000, 8, Bits8)] {
            let mut histories = vec![WidthHistory::decode([0; 3]); row_count];
            histories[0] = histories[0].advance(&[i32::MAX; LANE_COUNT], false);
            WidthHistory::widen_shard(&mut histories, catalog_rows);
            assert_eq!([histories[0].widths, histories[1].widths], [[Bits8, Bits32], [Bits8, expected]]);
        }
    }

    #[test]
    fn any_catalog_has_16_bits_in_the_first_two_rounds_and_does_not_store_that() {
        let mut history = WidthHistory::decode([0; 3]);
        for (flags, expected) in [(0, [Bits16; 2]), (0x10, [Bits16, Bits8]), (0x20, [Bits8; 2]), (0x30, [Bits8; 2])] {
            let version = Version(u64::from(flags >> 4));
            assert_eq!(
                (history.encode(), history.get_widths(version, WidthHistory::get_min_width(None))),
                ([flags, 0, 0], expected)
            );
            history = history.advance(&[0; LANE_COUNT], false);
        }
    }

    #[test]
    fn noise_has_its_width_in_the_first_rounds_and_after_empty_ones() {
        for (noise_multiplier, expected) in [(8.0, Bits16), (8.1, Bits32)] {
            let width = WidthHistory::get_min_width(Some(&NoiseSettings { noise_multiplier, max_session_count: 1 }));
            let mut history = WidthHistory::decode([0; 3]);
            for version in 0..5 {
                assert_eq!(history.get_widths(Version(version), width), [expected; 2]);
                history = history.advance(&[0; LANE_COUNT], true);
            }
        }
    }

    #[test]
    fn consecutive_versions_agree_on_the_width_of_a_marked_row() {
        for (change, mark_mask) in
            [0, 200, 70_000].into_iter().flat_map(|change| (0..64).map(move |mask| (change, mask)))
        {
            let (mut history, row) = (WidthHistory::decode([0; 3]), [change; LANE_COUNT]);
            for version in 0..6 {
                let mut serving_row = ServingRow::new(&row, history.advance(&row, true).encode());
                if mark_mask >> version & 1 == 1 {
                    serving_row.set_mark(1);
                }
                let expected = history.get_widths(Version(version), Width::Bits4)[1];
                history = WidthHistory::decode(serving_row.get_annotations());
                let actual = history.get_widths(Version(version + 1), Width::Bits4)[0];
                assert_eq!(actual, expected, "change={change} mark_mask={mark_mask:#b} version={version}");
            }
        }
    }

    #[test]
    fn one_spike_gives_a_row_16_bits_for_two_rounds_and_a_row_that_calms_down_narrows_again() {
        assert_eq!(predict_widths(0, &[0, 0, 0, 0, 1 << 20, 0, 0, 0, 0])[5..], [Bits8, Bits16, Bits16, Bits8]);
        let widths = predict_widths(0, &[&[500; 4][..], &[0; 9]].concat());
        assert_eq!((widths[5], widths[12]), (Bits16, Bits8));
    }
}
