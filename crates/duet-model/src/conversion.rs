//! Converts a row between the layouts of the rating rule and the ranking rule.
//!
//! Both operators convert every row in the round of a change of rule, so this uses only operations that IEEE 754 defines
//! exactly.

use crate::linear::clip_norm;
use crate::ranking_row::RankedTrack;
use crate::row::{BIAS_LANE, COUNT_LANE, DIMENSION, EMBEDDING_PRIOR, MARK_LANE, MAX_COMPONENT, Row, SATURATION, Track};
use crate::settings::{Rule, Settings};
use crate::status::TrackStatus;

/// The conversion of rows from the rule of their source to another. A row keeps its direction, its bias and its rater count.
#[derive(Clone, Debug)]
pub struct RuleConversion {
    source: Settings,
    target: Settings,
}

impl RuleConversion {
    /// Returns `None` if `target` takes the lanes of `source` as they are. An app's own rule takes any lanes, and its rows
    /// decode as those of the rating rule.
    pub fn new(source: &Settings, target: &Settings) -> Option<Self> {
        let has_other_layout = (source.rule == Rule::Ranking) != (target.rule == Rule::Ranking);
        (has_other_layout && target.rule != Rule::AppSupplied)
            .then(|| Self { source: source.clone(), target: target.clone() })
    }

    /// Returns the settings under which the rows decode before the conversion.
    pub fn get_source(&self) -> &Settings {
        &self.source
    }

    /// Returns the exact `row`, which has `status`, in the layout of the target.
    pub fn convert_row(&self, row: &Row, status: TrackStatus) -> Row {
        match self.target.rule {
            Rule::Ranking => self.convert_to_ranking(row, status),
            Rule::BuiltIn | Rule::AppSupplied => self.convert_to_rating(row),
        }
    }

    fn convert_to_ranking(&self, row: &Row, status: TrackStatus) -> Row {
        let mut converted = *row;
        let prior = if status.is_seeded() { EMBEDDING_PRIOR as u32 } else { 0 };
        RankedTrack::write_direction(
            &self.target,
            &std::array::from_fn(|lane| row[lane] as f32),
            prior,
            &mut converted,
        );
        if status == TrackStatus::Unassigned && row[COUNT_LANE] == 0 {
            // The sums are only initial values, which this rule keeps no longer than their noise.
            converted[..DIMENSION].iter_mut().zip(row).for_each(|(lane, sum)| *lane = sum.signum());
        }
        let divisor = RankedTrack::compute_bias_divisor(&self.target, row[COUNT_LANE]);
        let bias_sum = (Track::decode(&self.source, row).bias * divisor).round() as i32;
        converted[BIAS_LANE] = bias_sum.clamp(-SATURATION, SATURATION);
        converted
    }

    fn convert_to_rating(&self, row: &Row) -> Row {
        let mut converted = *row;
        // In an exact row that lane is no mark.
        converted[MARK_LANE] = 0;
        let mut embedding = RankedTrack::decode(&self.source, &converted).embedding;
        clip_norm(&mut embedding, MAX_COMPONENT);
        let bias = RankedTrack::decode_bias(&self.source, &converted);
        let track = Track { embedding, bias, rater_count: row[COUNT_LANE].max(0).cast_unsigned() };
        converted = track.encode(&self.target);
        converted[COUNT_LANE..].copy_from_slice(&row[COUNT_LANE..]);
        converted
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::linear::{dot, normalize};
    use crate::row::{ACTIVITY_LANE, LANE_COUNT, MAX_RATER_COUNT, generate_initial_rows};

    fn create_conversions(unit: u32) -> [RuleConversion; 2] {
        let [rating, ranking] =
            [Rule::BuiltIn, Rule::Ranking].map(|rule| Settings { rule, unit, ..Settings::default() });
        [RuleConversion::new(&rating, &ranking).unwrap(), RuleConversion::new(&ranking, &rating).unwrap()]
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn a_track_keeps_its_direction_bias_and_local_raters_in_both_conversions(
            embedding in prop::collection::vec(-1.0..1.0_f32, DIMENSION),
            bias in -2.0..2.0_f32,
            [rater_count, activity] in prop::array::uniform2((0..=MAX_RATER_COUNT, 0..21_u32).prop_map(|(count, shift)| count >> shift)),
            unit in prop_oneof![Just(8), Just(64)],
        ) {
            let [to_ranking, to_rating] = create_conversions(unit);
            let track = Track { embedding: embedding.try_into().unwrap(), bias, rater_count };
            let mut row = track.encode(&to_ranking.source);
            row[ACTIVITY_LANE] = activity as i32;
            let ranking_row = to_ranking.convert_row(&row, TrackStatus::Active);
            let rating_row = to_rating.convert_row(&ranking_row, TrackStatus::Active);
            let ranked = RankedTrack::decode(&to_ranking.target, &ranking_row);
            let rated = Track::decode(&to_rating.target, &rating_row);
            prop_assert!(ranked.reliability > 0.5);
            for (lanes, embedding, actual_bias) in [
                (ranking_row, ranked.embedding, RankedTrack::decode_bias(&to_ranking.target, &ranking_row)),
                (rating_row, rated.embedding, rated.bias),
            ] {
                prop_assert!(dot(&normalize(&embedding), &normalize(&track.embedding)) > 0.98);
                prop_assert!((actual_bias - bias).abs() < 0.04);
                prop_assert_eq!(&lanes[COUNT_LANE..MARK_LANE], &[rater_count as i32, rater_count.min(activity) as i32]);
            }
        }

        #[test]
        fn any_lanes_convert_to_sums_within_the_saturation(
            lanes in prop::collection::vec(prop_oneof![any::<i32>(), Just(i32::MIN), Just(i32::MAX), Just(0)], LANE_COUNT),
            code in 0..5_u8,
        ) {
            for conversion in create_conversions(64) {
                let row = conversion.convert_row(&lanes.clone().try_into().unwrap(), TrackStatus::decode(code));
                prop_assert!(row[..=BIAS_LANE].iter().all(|lane| lane.unsigned_abs() <= SATURATION as u32));
                prop_assert_eq!([row[COUNT_LANE], row[MARK_LANE]], [lanes[COUNT_LANE], lanes[MARK_LANE]]);
            }
        }
    }

    #[test]
    fn a_seed_keeps_its_prior_and_an_unassigned_row_has_no_reliability() {
        let ([conversion, _], mut rows) = (create_conversions(64), [[0; LANE_COUNT]]);
        generate_initial_rows(&conversion.source, 1, 0, &mut rows);
        let decode_track = |status: TrackStatus| {
            let row = status.attach_to_row(conversion.convert_row(&rows[0], status));
            RankedTrack::decode_for_recommendation(&conversion.target, &row)
        };
        assert!(decode_track(TrackStatus::Seeded).rater_count.abs_diff(128) <= 1);
        assert_eq!(decode_track(TrackStatus::Unassigned).reliability, 0.05);
    }

    #[test]
    fn only_a_built_in_rule_with_another_layout_converts_the_rows() {
        let rules = [Rule::BuiltIn, Rule::AppSupplied, Rule::Ranking];
        let settings = rules.map(|rule| Settings { rule, ..Settings::default() });
        let has_conversion = |source| settings.each_ref().map(|target| RuleConversion::new(source, target).is_some());
        let expected = [[false, false, true], [false, false, true], [true, false, false]];
        assert_eq!(settings.each_ref().map(has_conversion), expected);
    }
}
