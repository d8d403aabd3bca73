//! How the ranking rule reads and writes a row.
//!
//! Both operators decode rows for the [`Gram`](crate::Gram) matrix, so this uses only operations that IEEE 754 defines
//! exactly.

use crate::differential_privacy::DECODED_BIAS_NOISE;
use crate::linear::Vector;
use crate::mark::awaits_reversal;
use crate::row::{
    ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, LANE_COUNT, MAX_RATER_COUNT, Row, SATURATION, count_local_raters,
};
use crate::seed::MAX_SEED_PRIOR;
use crate::settings::Settings;
use crate::status::TrackStatus;

/// The reliability of a row whose sums are no longer than their noise.
const MIN_RELIABILITY: f64 = 0.05;
/// The weight of a bias that nobody has rated, in raters.
const BIAS_PRIOR: f32 = 10.0;
/// The largest magnitude of a decoded bias, in standard deviations of a rating.
const MAX_BIAS: f32 = 2.0;
/// The norm of imported sums is the first value plus the second times the rater count. An imported rater thus weighs
/// about as much as the signal of one contribution, and has none of its noise.
const IMPORTED_NORM: (f32, f32) = (16.0, 2.0);
/// In the differential-privacy mode, imported sums are longer by this many times the norm of a whole run's noise.
const IMPORTED_NOISE_RATIO: f64 = 3.0;
/// The lane value of a residual of 1 in that mode. The residuals of a typical library then fit its share of the sensitivity.
pub(crate) const NOISY_BIAS_UNIT: f32 = 24.0;
/// This many deviations of a count's noise are added to it, so that noise does not decide the ratio of two low counts.
const COUNT_PRIOR: f64 = 0.3;

/// The parameters that a row encodes under the ranking rule.
#[derive(Clone, Debug, PartialEq)]
pub struct RankedTrack {
    /// The direction of the sums, with the norm `(rater_count + 1)^(1/4) sqrt(reliability)`.
    pub embedding: Vector,
    /// The share of the sums' energy that is not noise.
    pub reliability: f32,
    /// The embedding sums divided by `rater_count + 1`, times `reliability`: an estimate of a contribution's expected value.
    /// It is zero in the differential-privacy mode, whose contributions differ in their norms.
    pub mean_contribution: Vector,
    /// The number of contributions, imported raters included, plus a prior in the differential-privacy mode.
    pub rater_count: u32,
}

impl RankedTrack {
    /// Decodes a served row. The result is finite for any lanes, and a row that awaits a reversal counts as zeros.
    pub fn decode(settings: &Settings, row: &Row) -> Self {
        Self::decode_with_prior(settings, row, 0)
    }

    /// Decodes a served row for recommendations. A seeded track has at least as many raters as the norm of its sums stands
    /// for, up to [`MAX_SEED_PRIOR`], so its prior falls if its first raters contradict the seed.
    pub(crate) fn decode_for_recommendation(settings: &Settings, row: &Row) -> Self {
        if TrackStatus::from_fetched_row(row) != TrackStatus::Seeded {
            return Self::decode(settings, row);
        }
        let norm = sum_squares(&std::array::from_fn(|lane| get_usable_lanes(row)[lane] as f32)).sqrt();
        let prior = (norm - compute_imported_norm(settings, 0)) / f64::from(IMPORTED_NORM.1);
        Self::decode_with_prior(settings, row, (prior as u32).clamp(1, MAX_SEED_PRIOR))
    }

    fn decode_with_prior(settings: &Settings, row: &Row, prior: u32) -> Self {
        let row = get_usable_lanes(row);
        let sums: Vector = std::array::from_fn(|lane| row[lane] as f32);
        let energy = sum_squares(&sums).max(1.0);
        // Each contribution, and the initial value, has the energy `DIMENSION`, nearly all of it noise.
        let [lane_noise, _, count_noise] = compute_operator_noise(settings);
        let noise_energy = DIMENSION as f64 * (f64::from(row[ACTIVITY_LANE].max(0)) + 1.0 + lane_noise * lane_noise);
        let reliability = (1.0 - noise_energy / energy).max(MIN_RELIABILITY);
        let rater_count =
            row[COUNT_LANE].max(0).cast_unsigned().max(prior).saturating_add((COUNT_PRIOR * count_noise) as u32);
        let scale = (f64::from(rater_count.min(MAX_RATER_COUNT) + 1).sqrt() * reliability / energy).sqrt() as f32;
        let mean_scale =
            if settings.noise.is_some() { 0.0 } else { (reliability / (f64::from(rater_count) + 1.0)) as f32 };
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
        let [_, bias_noise, _] = compute_operator_noise(settings);
        let unit = if settings.noise.is_some() { NOISY_BIAS_UNIT } else { settings.unit as f32 };
        unit * (count.max(0) as f32 + BIAS_PRIOR) + bias_noise as f32 / DECODED_BIAS_NOISE
    }

    /// Returns the embedding sums of an imported track that has `rater_count` raters and the direction of `embedding`.
    pub fn encode_direction(settings: &Settings, embedding: &Vector, rater_count: u32) -> [i32; DIMENSION] {
        scale_to_norm(embedding, compute_imported_norm(settings, rater_count))
    }

    /// Gives `row` the direction of `embedding`, with the weight of its raters or of `prior`, whichever is higher.
    ///
    /// Phones tell a frequent row by the activity lane, so that keeps the raters of this deployment. It also stands for the
    /// noise in the sums, which therefore get that energy too.
    pub fn write_direction(settings: &Settings, embedding: &Vector, prior: u32, row: &mut Row) {
        let rater_count = row[COUNT_LANE].max(0).cast_unsigned().max(prior).min(MAX_RATER_COUNT);
        let (norm, activity) = (compute_imported_norm(settings, rater_count), count_local_raters(row));
        let norm = (norm * norm + DIMENSION as f64 * f64::from(activity)).sqrt();
        row[..DIMENSION].copy_from_slice(&scale_to_norm(embedding, norm));
        row[ACTIVITY_LANE] = activity.cast_signed();
    }

    /// Shortens the sums of a `row` with contributions until it decodes to no more than the norm of `embedding`, or to the lowest
    /// reliability. An exported embedding shows by its norm how much of it is noise.
    pub fn limit_reliability(embedding: &Vector, row: &mut Row) {
        let count_factor = f64::from(row[COUNT_LANE].max(0).cast_unsigned().min(MAX_RATER_COUNT) + 1).sqrt();
        let reliability = (sum_squares(embedding) / count_factor).max(MIN_RELIABILITY);
        let sums = std::array::from_fn(|lane| row[lane] as f32);
        let noise_energy = DIMENSION as f64 * (f64::from(row[ACTIVITY_LANE]) + 1.0);
        if row[ACTIVITY_LANE] > 0 && reliability < 1.0 - noise_energy / sum_squares(&sums) {
            row[..DIMENSION].copy_from_slice(&scale_to_norm(embedding, (noise_energy / (1.0 - reliability)).sqrt()));
        }
    }
}

fn scale_to_norm(embedding: &Vector, norm: f64) -> [i32; DIMENSION] {
    let scale = norm / sum_squares(embedding).sqrt().max(f64::MIN_POSITIVE.sqrt());
    embedding.map(|value| (scale * f64::from(value)).round() as i32)
}

/// Returns the norm of the sums of an imported track that has `rater_count` raters.
fn compute_imported_norm(settings: &Settings, rater_count: u32) -> f64 {
    let [lane_noise, ..] = compute_operator_noise(settings);
    let margin = (IMPORTED_NOISE_RATIO * DIMENSION.isqrt() as f64 * lane_noise).min(f64::from(SATURATION / 2));
    f64::from(IMPORTED_NORM.0 + IMPORTED_NORM.1 * rater_count as f32) + margin
}

/// Returns the deviations of the operators' noise in an embedding lane, the bias lane and the count lane. A row does not
/// show how many rounds have added to it, so these are the deviations at the end of a run.
fn compute_operator_noise(settings: &Settings) -> [f64; 3] {
    settings.noise.as_ref().map_or([0.0; 3], |noise| noise.compute_total_deviations(settings.rounds_per_epoch))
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
