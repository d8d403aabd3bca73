//! Turns a signal and a residual into the noisy lanes of one contribution.

use rand::{Rng, RngExt};

use crate::linear::Vector;
use crate::ranking_row::get_usable_lanes;
use crate::row::{ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, LANE_COUNT, Row, limit_increment};
use crate::settings::Settings;

/// The largest magnitude of an embedding lane's expected value, so that either sign has a probability of at least 0.1.
const MAX_LANE_MEAN: f32 = 0.8;
/// The largest magnitude of a residual, in standard deviations of a rating.
const MAX_RESIDUAL: f32 = 3.0;
/// The deviation of the noise on a residual. Without it, the residuals of one phone differ by whole rating steps.
const RESIDUAL_NOISE: f32 = 0.38;
/// The deviation of a typical residual, which cover imitates.
const TYPICAL_RESIDUAL: f32 = 0.85;

/// Returns the lanes to add to `fetched`. Each embedding lane is -1 or 1, and has the expected value in `signal`.
pub(super) fn encode_contribution(
    settings: &Settings,
    fetched: &Row,
    signal: &Vector,
    residual: f32,
    rng: &mut dyn Rng,
) -> Row {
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

pub(super) fn sample_cover_residual(rng: &mut dyn Rng) -> f32 {
    TYPICAL_RESIDUAL * sample_normal(rng)
}

/// Returns a nearly normal value of variance 1. Unlike an exact sampler, it needs no function whose rounding depends on
/// the platform.
fn sample_normal(rng: &mut dyn Rng) -> f32 {
    (0..12).map(|_| rng.random::<f32>() - 0.5).sum()
}
