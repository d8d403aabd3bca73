//! The limits on one row of an upload. The SDK clips to them, and the range check and the guard rely on them.

use crate::differential_privacy::SENSITIVITIES;
use crate::row::get_max_increment;
use crate::{ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, MARK_LANE, Row, Rule, Settings};

/// The limit on the norm of an embedding's contribution under the rating rule, in units. What the range check admits is
/// proportional to it, so it is below the norm of the noisiest contributions. `journal/upload-limits.md` has its cost.
const MAX_NORM_UNITS: u32 = 8;
/// The same with one round an epoch, in which phones add less noise.
const SINGLE_ROUND_MAX_NORM_UNITS: u32 = 4;
/// The largest typical norm of random rounding, in lane units: a deviation of 1/2 in each embedding lane.
const ROUNDING_NORM: u32 = 4;

/// What each row of an upload satisfies under a built-in rule, in lane units. Its count lane is 0 or 1, and its spare
/// lane is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UploadLimits {
    /// The largest Euclidean norm of the embedding lanes.
    pub max_embedding_norm: u32,
    /// The largest magnitude of an embedding lane.
    pub max_embedding_lane: u32,
    /// The largest magnitude of the bias lane.
    pub max_bias: u32,
    /// The largest value of the activity lane, which is 0 or 1. The lane is never negative.
    pub max_activity: u32,
}

impl UploadLimits {
    /// Returns the limits of an upload that was trained with `settings`, or `None` if the app supplies the rule.
    pub fn from_settings(settings: &Settings) -> Option<Self> {
        let unit = settings.get_effective_unit();
        let max_lane = get_max_increment(unit).cast_unsigned();
        let (max_embedding_norm, max_embedding_lane) = match settings.rule {
            Rule::AppSupplied => return None,
            _ if settings.noise.is_some() => (SENSITIVITIES[0] as u32, max_lane),
            Rule::Ranking => (DIMENSION.isqrt() as u32, 1),
            Rule::BuiltIn => {
                let unit_count =
                    if settings.rounds_per_epoch == 1 { SINGLE_ROUND_MAX_NORM_UNITS } else { MAX_NORM_UNITS };
                (((unit_count * unit).pow(2) + ROUNDING_NORM.pow(2)).isqrt() + 1, max_lane)
            }
        };
        Some(Self {
            max_embedding_norm,
            max_embedding_lane,
            max_bias: max_lane,
            max_activity: settings.noise.is_none().into(),
        })
    }

    /// Brings `row` within the limits, and leaves it unchanged if it is within them. No lane grows in magnitude or changes
    /// its sign, so every bound that the rule has enforced still holds.
    pub fn clip_row(&self, row: &mut Row) {
        let clamp_magnitude = |lane: i32, limit: u32| lane.clamp(-limit.cast_signed(), limit.cast_signed());
        let embedding = &mut row[..DIMENSION];
        embedding.iter_mut().for_each(|lane| *lane = clamp_magnitude(*lane, self.max_embedding_lane));
        // Every row takes the same steps, because the time of a session must not depend on its values.
        let max_norm = i64::from(self.max_embedding_norm);
        let square = embedding.iter().map(|&lane| i64::from(lane).pow(2)).sum::<i64>().max(max_norm.pow(2));
        let norm_rounded_up = (square - 1).isqrt() + 1;
        embedding.iter_mut().for_each(|lane| *lane = (i64::from(*lane) * max_norm / norm_rounded_up) as i32);
        row[BIAS_LANE] = clamp_magnitude(row[BIAS_LANE], self.max_bias);
        row[COUNT_LANE] = row[COUNT_LANE].clamp(0, 1);
        row[ACTIVITY_LANE] = row[ACTIVITY_LANE].clamp(0, self.max_activity.cast_signed());
        row[MARK_LANE] = 0;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{LANE_COUNT, NoiseSettings};

    /// A phone and an operator of different releases must compute the same limits.
    #[test]
    fn limits_match_known_answers() {
        let noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 10 });
        for (settings, expected) in [
            (Settings::default(), [65, 31, 31, 1]),
            (Settings { rounds_per_epoch: 1, ..Settings::default() }, [33, 31, 31, 1]),
            (Settings { unit: 1, ..Settings::default() }, [9, 3, 3, 1]),
            (Settings::create_with_max_unit(), [513, 255, 255, 1]),
            (Settings { rule: Rule::Ranking, ..Settings::default() }, [8, 1, 31, 1]),
            (Settings { noise: noise.clone(), rule: Rule::Ranking, ..Settings::default() }, [640, 255, 255, 0]),
            (Settings { noise, ..Settings::default() }, [640, 255, 255, 0]),
        ] {
            let limits = UploadLimits::from_settings(&settings).unwrap();
            let actual = [limits.max_embedding_norm, limits.max_embedding_lane, limits.max_bias, limits.max_activity];
            assert_eq!(actual, expected, "{settings:?}");
        }
        assert_eq!(UploadLimits::from_settings(&Settings { rule: Rule::AppSupplied, ..Settings::default() }), None);
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn a_clipped_row_is_within_the_limits_and_no_lane_grows(
            lanes in prop::collection::vec(any::<i32>(), LANE_COUNT),
            shift in 0..32_u32,
            unit_exponent in 0..=6_u32,
            rounds_per_epoch in prop::sample::select(&[1, 2, 200]),
        ) {
            let settings = Settings { unit: 1 << unit_exponent, rounds_per_epoch, ..Settings::default() };
            let limits = UploadLimits::from_settings(&settings).unwrap();
            let original: Row = std::array::from_fn(|lane| lanes[lane] >> shift);
            let mut row = original;
            limits.clip_row(&mut row);
            let sum_squares = |row: &Row| row[..DIMENSION].iter().map(|&lane| i128::from(lane).pow(2)).sum::<i128>();
            let max_square = i128::from(limits.max_embedding_norm).pow(2);
            let has_small_lanes = |row: &Row| row[..DIMENSION].iter().all(|lane| lane.unsigned_abs() <= limits.max_embedding_lane);
            prop_assert!(sum_squares(&row) <= max_square && has_small_lanes(&row));
            prop_assert!(row[BIAS_LANE].unsigned_abs() <= limits.max_bias);
            prop_assert!(matches!(row[COUNT_LANE..], [0 | 1, 0 | 1, 0]));
            prop_assert!(row.iter().zip(original).all(|(lane, original)| (original.min(0)..=original.max(0)).contains(lane)));
            if sum_squares(&original) <= max_square && has_small_lanes(&original) {
                prop_assert_eq!(&row[..DIMENSION], &original[..DIMENSION]);
            }
        }
    }
}
