//! How the ranking rule reads and writes a row.
//!
//! Both operators decode rows for the [`Gram`](crate::Gram) matrix, so this uses only operations that IEEE 754 defines
//! exactly.

use crate::linear::Vector;
use crate::mark::awaits_reversal;
use crate::row::{ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, LANE_COUNT, MAX_RATER_COUNT, Row};
use crate::settings::Settings;

/// The reliability of a row whose sums are no longer than their noise.
const MIN_RELIABILITY: f64 = 0.05;
/// The weight of a bias that nobody has rated, in raters.
const BIAS_PRIOR: f32 = 10.0;
/// The largest magnitude of a decoded bias, in standard deviations of a rating.
const MAX_BIAS: f32 = 2.0;
/// The norm of imported sums is the first value plus the second times the rater count. An imported rater thus weighs
/// about as much as the signal of one contribution, and has none of its noise.
const IMPORTED_NORM: (f32, f32) = (16.0, 2.0);

/// The parameters that a row encodes under the ranking rule.
#[derive(Clone, Debug, PartialEq)]
pub struct RankedTrack {
    /// The direction of the sums, with the norm `(rater_count + 1)^(1/4) sqrt(reliability)`.
    pub embedding: Vector,
    /// The share of the sums' energy that is not the phones' noise.
    pub reliability: f32,
    /// The embedding sums divided by `rater_count + 1`, times `reliability`: an estimate of a contribution's expected value.
    pub mean_contribution: Vector,
    /// The number of contributions, imported raters included.
    pub rater_count: u32,
}

impl RankedTrack {
    /// Decodes a served row. The result is finite for any lanes, and a row that awaits a reversal counts as zeros.
    pub fn decode(row: &Row) -> Self {
        let row = get_usable_lanes(row);
        let sums: Vector = std::array::from_fn(|lane| row[lane] as f32);
        let energy = sum_squares(&sums).max(1.0);
        // Each contribution, and the initial value, has the energy `DIMENSION`, nearly all of it noise.
        let noise_energy = DIMENSION as f64 * (f64::from(row[ACTIVITY_LANE].max(0)) + 1.0);
        let reliability = (1.0 - noise_energy / energy).max(MIN_RELIABILITY);
        let rater_count = row[COUNT_LANE].max(0).cast_unsigned();
        let scale = (f64::from(rater_count.min(MAX_RATER_COUNT) + 1).sqrt() * reliability / energy).sqrt() as f32;
        let mean_scale = (reliability / (f64::from(rater_count) + 1.0)) as f32;
        Self {
            embedding: sums.map(|sum| scale * sum),
            reliability: reliability as f32,
            mean_contribution: sums.map(|sum| mean_scale * sum),
            rater_count,
        }
    }

    /// Returns how much higher than others the track of a served row is rated, in standard deviations.
    pub fn decode_bias(settings: &Settings, row: &Row) -> f32 {
        let row = get_usable_lanes(row);
        (row[BIAS_LANE] as f32 / Self::compute_bias_divisor(settings, row[COUNT_LANE])).clamp(-MAX_BIAS, MAX_BIAS)
    }

    /// Returns the lane value that stands for a bias of 1 in a row whose count lane is `count`.
    pub fn compute_bias_divisor(settings: &Settings, count: i32) -> f32 {
        settings.unit as f32 * (count.max(0) as f32 + BIAS_PRIOR)
    }

    /// Returns the embedding sums of an imported track that has `rater_count` raters and the direction of `embedding`.
    pub fn encode_direction(embedding: &Vector, rater_count: u32) -> [i32; DIMENSION] {
        let norm = f64::from(IMPORTED_NORM.0 + IMPORTED_NORM.1 * rater_count as f32);
        let scale = norm / sum_squares(embedding).sqrt().max(f64::MIN_POSITIVE.sqrt());
        embedding.map(|value| (scale * f64::from(value)).round() as i32)
    }
}

/// Returns `row`, or zeros if it awaits a reversal.
pub(crate) fn get_usable_lanes(row: &Row) -> &Row {
    if awaits_reversal(row) { &[0; LANE_COUNT] } else { row }
}

/// Four partial sums in a fixed order let the compiler vectorize it.
fn sum_squares(values: &Vector) -> f64 {
    let mut sums = [0.0; 4];
    for chunk in values.as_chunks::<4>().0 {
        sums.iter_mut().zip(chunk).for_each(|(sum, &value)| *sum += f64::from(value) * f64::from(value));
    }
    sums.iter().sum()
}
