//! Turns signals and residuals into lanes: with the phone's own noise, or within the sensitivity of the operators' noise.

use rand::{Rng, RngExt};

use crate::differential_privacy::SENSITIVITIES;
use crate::linear::{Vector, clip_norm, normalize};
use crate::ranking_row::{NOISY_BIAS_UNIT, RankedTrack, get_usable_lanes};
use crate::row::{ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, LANE_COUNT, Row, limit_increment};
use crate::settings::{MAX_UNIT, Settings};

/// The largest magnitude of an embedding lane's expected value, so that either sign has a probability of at least 0.1.
const MAX_LANE_MEAN: f32 = 0.8;
/// The largest magnitude of a residual, in standard deviations of a rating.
const MAX_RESIDUAL: f32 = 3.0;
/// The deviation of the noise on a residual. Without it, the residuals of one phone differ by whole rating steps.
const RESIDUAL_NOISE: f32 = 0.38;
/// The deviation of a typical residual, which cover imitates.
const TYPICAL_RESIDUAL: f32 = 0.85;
/// The sum of an update's squared norms, each relative to its sensitivity. It is 3, less a margin for rounding errors.
const SENSITIVITY_BUDGET: f32 = 2.999;
/// The most of that budget that the biases take.
const BIAS_BUDGET: f32 = 0.6;

/// What a listener has to contribute to one row.
#[derive(Clone, Copy)]
pub(super) struct Contribution<'a> {
    pub fetched: &'a Row,
    /// The expected value of the embedding lanes.
    pub signal: Vector,
    pub residual: f32,
    /// Whether the row's count lacks the phone.
    pub is_uncounted: bool,
}

impl<'a> Contribution<'a> {
    /// Returns a contribution to `fetched` that says nothing of the listener. Like a rating's, its residual has the row's
    /// bias as its mean, so it does not dilute that bias.
    pub fn sample_cover(settings: &Settings, fetched: &'a Row, rng: &mut dyn Rng) -> Self {
        let residual = RankedTrack::decode_bias(settings, fetched) + TYPICAL_RESIDUAL * sample_normal(rng);
        Self { fetched, signal: [0.0; DIMENSION], residual, is_uncounted: true }
    }
}

/// Returns the lanes of a contribution with the phone's noise. Each embedding lane is -1 or 1.
pub(super) fn encode_contribution(settings: &Settings, contribution: &Contribution, rng: &mut dyn Rng) -> Row {
    let Contribution { fetched, signal, residual, .. } = contribution;
    let mut lanes = [0; LANE_COUNT];
    for (lane, mean) in lanes.iter_mut().zip(signal) {
        let is_positive = 2.0 * rng.random::<f32>() - 1.0 < mean.clamp(-MAX_LANE_MEAN, MAX_LANE_MEAN);
        *lane = 2 * i32::from(is_positive) - 1;
    }
    // With likes alone, every residual is zero.
    if settings.min_rating < settings.max_rating {
        let noisy_residual = residual.clamp(-MAX_RESIDUAL, MAX_RESIDUAL) + RESIDUAL_NOISE * sample_normal(rng);
        let increment = (settings.unit as f32 * noisy_residual + rng.random::<f32>()).floor() as i32;
        lanes[BIAS_LANE] = limit_increment(settings.unit, increment, get_usable_lanes(fetched)[BIAS_LANE]);
    }
    lanes[COUNT_LANE..=ACTIVITY_LANE].fill(1);
    lanes
}

/// Returns the lanes of a session in the differential-privacy mode. The first `row_count` contributions are sent, and the
/// others only pad the work.
///
/// A row gets a count and a bias once. The embeddings share equally what those leave of the budget. Lanes are truncated, so
/// no norm grows.
pub(super) fn encode_within_sensitivity(contributions: &[Contribution], row_count: usize) -> Vec<Row> {
    let [embedding_sensitivity, bias_sensitivity, count_sensitivity] = SENSITIVITIES;
    let counts = contributions.iter().enumerate().map(|(index, row)| f32::from((index < row_count) & row.is_uncounted));
    let counts = Vec::from_iter(counts);
    let residuals = contributions.iter().map(|row| row.residual.clamp(-MAX_RESIDUAL, MAX_RESIDUAL));
    let mut biases = Vec::from_iter(residuals.zip(&counts).map(|(residual, count)| count * NOISY_BIAS_UNIT * residual));
    let bias_ratio = clip_norm(&mut biases, BIAS_BUDGET.sqrt() * bias_sensitivity) / bias_sensitivity;
    let count_budget = counts.iter().sum::<f32>() / (count_sensitivity * count_sensitivity);
    let embedding_budget = SENSITIVITY_BUDGET - bias_ratio * bias_ratio - count_budget;
    let norm = embedding_sensitivity * (embedding_budget / row_count.max(1) as f32).sqrt();
    let encode_row = |(contribution, (bias, count)): (&Contribution, (f32, f32))| {
        let (sums, mut lanes) = (get_usable_lanes(contribution.fetched), [0; LANE_COUNT]);
        let values = normalize(&contribution.signal).map(|value| norm * value).into_iter().chain([bias]);
        for (lane, value) in values.enumerate() {
            lanes[lane] = limit_increment(MAX_UNIT, value as i32, sums[lane]);
        }
        lanes[COUNT_LANE] = count as i32;
        lanes
    };
    contributions.iter().zip(biases.into_iter().zip(counts)).map(encode_row).collect()
}

/// Returns a nearly normal value of variance 1. Unlike an exact sampler, it needs no function whose rounding depends on
/// the platform.
fn sample_normal(rng: &mut dyn Rng) -> f32 {
    (0..12).map(|_| rng.random::<f32>() - 0.5).sum()
}
