//! The limits that no sum of honest contributions exceeds, whatever the ratings and the schedule.
//!
//! Given the fetched rows and the ratings, each lane of a contribution is its expected value plus independent
//! sub-Gaussian noise, from the phone and from random rounding. The expected values have deterministic bounds. The noise
//! of the phones and of the operators exceeds its limits in any of 2^32 rows with a probability below 2^-40 a round.

use borsh::{BorshDeserialize, BorshSerialize};

use super::change::get_count;
use crate::row::{ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, SATURATION, get_max_increment};
use crate::rule::{EMBEDDING_STEP, MAX_GRADIENT_NORM, WEIGHT_DECAY};
use crate::{DIMENSION, Row, Settings, Track, compute_rare_update_norm};

/// A sub-Gaussian value exceeds this many standard deviations with a probability below 2^-86.
const SCALAR_TAIL: f64 = 11.0;
/// The norm of 64 independent sub-Gaussian values exceeds this many standard deviations with a probability below 2^-76
/// (Hsu, Kakade and Zhang, 2012).
const VECTOR_TAIL: f64 = 17.0;
/// The largest sub-Gaussian deviation of random rounding, in lane units.
const ROUNDING_DEVIATION: f64 = 0.5;
/// A served lane is off by at most 1/127 of the row's largest, so a served norm is below this multiple of the exact one.
const SERVED_NORM_FACTOR: f64 = 1.07;
/// Covers the rounding errors of a phone's `f32` arithmetic.
const STEP_FACTOR: f64 = 1.001;
/// Norms are rounded up to multiples of the inverse of this.
const NORM_SCALE: u64 = 8;
/// Phones repeat only on a row with at least this many raters.
const MIN_REPEATED_COUNT: u64 = 2;

/// The limits of the built-in rule. IEEE 754 defines every operation on them exactly, so all platforms agree.
#[derive(Clone, Debug)]
pub(super) struct Limits {
    unit: f64,
    /// The most that one contribution adds to the magnitude of an embedding lane or of the bias lane.
    max_lane_increment: u64,
    /// The weight of an embedding whose count is zero.
    embedding_prior: f64,
    /// The variance that one contribution adds to an embedding lane, at most.
    phone_variance: f64,
    /// The deviation of both operators' noise in the embedding lanes, the bias lane and the count lane.
    operator_deviations: Option<[f64; 3]>,
}

/// Upper bounds on the terms that a contribution takes from the fetched row, as norms in units of 1 / [`NORM_SCALE`]. At
/// `u8::MAX` a term and a step together exceed the norm of any lanes within the limit on a lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct RowTerms {
    /// The embedding, which a first contribution adds.
    embedding: u8,
    /// The weight decay of a repeat.
    decay: u8,
}

impl RowTerms {
    pub const UNBOUNDED: Self = Self { embedding: u8::MAX, decay: u8::MAX };

    /// Returns bounds that hold for both rows.
    pub fn merge_terms(self, other: Self) -> Self {
        Self { embedding: self.embedding.max(other.embedding), decay: self.decay.max(other.decay) }
    }
}

impl Limits {
    pub fn from_settings(settings: &Settings) -> Self {
        let unit = f64::from(settings.get_effective_unit());
        // A rare row has the lowest signal share. If that is zero, a frequent row's noise is below the norm of a step.
        let noise_norm = compute_rare_update_norm(settings, u32::MAX).max(EMBEDDING_STEP * MAX_GRADIENT_NORM);
        let noise_deviation = STEP_FACTOR * unit * f64::from(noise_norm) / (DIMENSION as f64).sqrt();
        let operator_deviations = settings.noise.as_ref().map(|noise| noise.compute_combined_deviations());
        Self {
            unit,
            max_lane_increment: get_max_increment(settings.get_effective_unit()) as u64,
            embedding_prior: Track::compute_weights(settings, 0).0.into(),
            phone_variance: match operator_deviations {
                Some(_) => 0.0,
                None => noise_deviation * noise_deviation + ROUNDING_DEVIATION * ROUNDING_DEVIATION,
            },
            operator_deviations,
        }
    }

    /// Returns the terms of a phone that fetches `row`.
    pub fn measure_terms(&self, row: &Row) -> RowTerms {
        // A phone clamps its increment to a saturated lane on one side, which gives its noise a mean.
        if measure_magnitude(&row[..DIMENSION]) >= SATURATION as u64 / 2 {
            return RowTerms::UNBOUNDED;
        }
        let count = get_count(row);
        let weight = count as f64 + self.embedding_prior;
        let norm = SERVED_NORM_FACTOR * measure_norm(&row[..DIMENSION]) / (self.unit * weight);
        let decay = match count {
            ..MIN_REPEATED_COUNT => 0.0,
            _ => f64::from(EMBEDDING_STEP * WEIGHT_DECAY) * norm / count as f64,
        };
        let round_up = |norm: f64| ((norm * NORM_SCALE as f64) as u8).saturating_add(1);
        RowTerms { embedding: round_up(norm), decay: round_up(decay) }
    }

    /// Returns whether `upload_count` honest uploads can add `sum` to a row. `terms` covers each version of the row that
    /// they can have been trained on.
    pub fn is_possible(&self, sum: &Row, upload_count: u64, terms: RowTerms) -> bool {
        let [embedding_deviation, bias_deviation, count_deviation] = self.operator_deviations.unwrap_or_default();
        let get_max_noise = |deviation: f64| (SCALAR_TAIL * deviation) as u64;
        let (count, activity) = (i64::from(sum[COUNT_LANE]), i64::from(sum[ACTIVITY_LANE]));
        let (first_count, repeat_count) = if self.operator_deviations.is_some() {
            let noise = get_max_noise(count_deviation) as i64;
            if activity != 0 || !(-noise..=upload_count as i64 + noise).contains(&count) {
                return false;
            }
            // Contributions are not counted in this mode, and the weight decay is less than the embedding.
            (upload_count, 0)
        } else {
            if !(0..=activity).contains(&count) || activity > upload_count as i64 {
                return false;
            }
            (count as u64, (activity - count) as u64)
        };
        let contribution_count = first_count + repeat_count;
        let max_magnitude = self.max_lane_increment * contribution_count;
        let term_sum = first_count * u64::from(terms.embedding) + repeat_count * u64::from(terms.decay);
        let step_sum = STEP_FACTOR * f64::from(EMBEDDING_STEP * MAX_GRADIENT_NORM) * contribution_count as f64;
        let variance = self.phone_variance * contribution_count as f64 + embedding_deviation * embedding_deviation;
        let max_norm = self.unit * (step_sum + term_sum as f64 / NORM_SCALE as f64) + VECTOR_TAIL * variance.sqrt();
        measure_magnitude(&sum[..DIMENSION]) <= max_magnitude + get_max_noise(embedding_deviation)
            && measure_magnitude(&sum[BIAS_LANE..COUNT_LANE]) <= max_magnitude + get_max_noise(bias_deviation)
            && measure_norm(&sum[..DIMENSION]) <= max_norm
    }
}

fn measure_magnitude(lanes: &[i32]) -> u64 {
    lanes.iter().fold(0, |largest, lane| lane.unsigned_abs().max(largest)).into()
}

pub(super) fn measure_norm(lanes: &[i32]) -> f64 {
    /// Independent partial sums, which the compiler keeps in vector registers.
    const PART_COUNT: usize = 8;
    let mut squares = [0.0; PART_COUNT];
    for chunk in lanes.chunks(PART_COUNT) {
        squares.iter_mut().zip(chunk).for_each(|(square, &lane)| *square += f64::from(lane) * f64::from(lane));
    }
    squares.iter().sum::<f64>().sqrt()
}
