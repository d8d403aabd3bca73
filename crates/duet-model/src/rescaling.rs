//! Restores a row's embedding and bias, and keeps its counts.
//!
//! A phone counts itself in a row once, and sending a rare row again would identify it. A restore that lowered the count
//! would therefore lose those raters for good, and a frequent row could turn rare and stop learning.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BIAS_LANE, COUNT_LANE, DIMENSION, Row, SATURATION, Settings, Track};

/// The weights, in raters, that the rating rule adds to a row's count when it decodes the embedding and the bias.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rescaling {
    embedding_prior: u32,
    bias_prior: u32,
}

impl Rescaling {
    /// Returns the weights of `settings`. Those of the differential-privacy mode are rounded down.
    pub fn from_settings(settings: &Settings) -> Self {
        let (embedding_prior, bias_prior) = Track::compute_weights(settings, 0);
        Self { embedding_prior: embedding_prior as u32, bias_prior: bias_prior as u32 }
    }

    /// Returns the row that has the counts of `current`, and that decodes to the embedding and the bias of `restored`.
    /// Each sum is rounded half away from zero, and saturates as in training.
    pub fn rescale_row(self, restored: &Row, current: &Row) -> Row {
        let rescale_lane = |lane: usize, prior: u32| {
            let [old_weight, new_weight] =
                [restored, current].map(|row| (i128::from(row[COUNT_LANE].max(0)) + i128::from(prior)).max(1));
            let magnitude = i128::from(restored[lane]).abs();
            let rescaled = (2 * magnitude * new_weight + old_weight) / (2 * old_weight);
            (i128::from(restored[lane].signum()) * rescaled.min(magnitude.max(SATURATION.into()))) as i32
        };
        std::array::from_fn(|lane| match lane {
            ..DIMENSION => rescale_lane(lane, self.embedding_prior),
            BIAS_LANE => rescale_lane(lane, self.bias_prior),
            _ => current[lane],
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{ACTIVITY_LANE, LANE_COUNT, MAX_RATER_COUNT, NoiseSettings};

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn a_rescaled_row_has_the_restored_values_and_the_current_counts(
            value in -4.0..4.0_f32,
            [old_count, new_count] in prop::array::uniform2((0..=MAX_RATER_COUNT, 0..20_u32).prop_map(|(count, shift)| count >> shift)),
            has_noise: bool,
        ) {
            let noise = has_noise.then_some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 10 });
            let settings = Settings { noise, ..Settings::default() };
            let restored = Track { embedding: [value; _], bias: -value, rater_count: old_count }.encode(&settings);
            let mut current = [7; LANE_COUNT];
            current[COUNT_LANE..=ACTIVITY_LANE].copy_from_slice(&[new_count as i32, -9]);
            let row = Rescaling::from_settings(&settings).rescale_row(&restored, &current);
            prop_assert_eq!(&row[COUNT_LANE..], &current[COUNT_LANE..]);
            let [expected, actual] = [restored, row].map(|row| Track::decode(&settings, &row));
            // Half a step of the bias of a row without raters is 1/80.
            prop_assert!((actual.bias - expected.bias).abs() <= 0.0126);
            prop_assert!((actual.embedding[0] - expected.embedding[0]).abs() <= 0.001);
        }

        #[test]
        fn any_lanes_are_rescaled_without_overflow_and_equal_counts_change_none(
            lanes in prop::collection::vec(prop_oneof![any::<i32>(), Just(i32::MIN), Just(i32::MAX)], LANE_COUNT),
            count: i32,
            [embedding_prior, bias_prior] in prop::array::uniform2(prop_oneof![any::<u32>(), Just(0)]),
        ) {
            let (rescaling, restored) = (Rescaling { embedding_prior, bias_prior }, Row::try_from(lanes).unwrap());
            prop_assert_eq!(rescaling.rescale_row(&restored, &restored), restored);
            let row = rescaling.rescale_row(&restored, &[count; _]);
            for (lane, original) in row.into_iter().zip(restored).take(COUNT_LANE) {
                prop_assert!(lane == 0 || lane.signum() == original.signum());
                prop_assert!(lane.unsigned_abs() <= original.unsigned_abs().max(SATURATION as u32));
            }
        }
    }
}
