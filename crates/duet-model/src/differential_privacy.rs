//! The sensitivity bound and the privacy accounting of the differential-privacy mode.
//!
//! An update has three groups of lanes: embeddings, biases and counts. Each group has a sensitivity, and each operator adds
//! noise of `sqrt(3) * noise_multiplier` times that. The phone divides each group's Euclidean norm over all its rows by the
//! sensitivity, and keeps the sum of the three squares within 3.
//! One session therefore satisfies `1 / (2 * noise_multiplier^2)`-concentrated differential privacy (zCDP).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::linear::clip_norm;
use crate::row::COUNT_LANE;
use crate::rule::Contribution;
use crate::settings::require;
use crate::{DIMENSION, Error, MAX_RATING_COUNT, MAX_UNIT};

/// The unit of the rows in this mode.
const UNIT: f32 = MAX_UNIT as f32;
/// The sensitivity, in lane units, of an update's embedding lanes, of its bias lanes and of its count lanes.
pub(crate) const SENSITIVITIES: [f32; 3] = [10.0 * UNIT, 4.0 * UNIT, COUNT_SENSITIVITY];
/// An update adds at most 1 to the count of each of its rows.
const COUNT_SENSITIVITY: f32 = 17.33;
const _: () = assert!(COUNT_SENSITIVITY * COUNT_SENSITIVITY >= MAX_RATING_COUNT as f32);
/// The number of lanes, from the first, that phones write and that get noise.
pub(crate) const NOISY_LANE_COUNT: usize = COUNT_LANE + 1;
/// Bounds the statistical distance between one sample and the discrete Gaussian, plus the probability that a shifted
/// sample leaves the sampler's range. It is 2^-105.
pub(crate) const MAX_STATISTICAL_DISTANCE: f64 = 1.0 / (1_u128 << 105) as f64;
/// No value in the sampler's range is less likely than in the discrete Gaussian by more than this fraction, 2^-88.
pub(crate) const MAX_RELATIVE_DEFICIT: f64 = 1.0 / (1_u128 << 88) as f64;
/// After a whole run, noise alone gives a decoded embedding component, or a bias, this standard deviation.
const DECODED_EMBEDDING_NOISE: f32 = 0.04;
pub(crate) const DECODED_BIAS_NOISE: f32 = 0.2;

/// Parameters of the differential-privacy mode.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoiseSettings {
    /// The standard deviation of one operator's noise, divided by the sensitivity of an update.
    pub noise_multiplier: f64,
    /// Number of sessions in which a phone contributes. Its later uploads are empty, which bounds its epsilon.
    pub max_session_count: u32,
}

impl NoiseSettings {
    /// Returns the epsilon, at `delta`, of everything that the published versions reveal about one listener's
    /// ratings, compared with that listener having none. It counts the noise of one operator only.
    ///
    /// This is the conversion from Rényi divergence that is minimized over a grid of orders. It includes the
    /// sampler's error in every lane that the listener can change, and is infinite if that error alone exceeds `delta`.
    pub fn compute_epsilon(&self, delta: f64) -> f64 {
        let sample_count = f64::from(self.max_session_count) * (MAX_RATING_COUNT * NOISY_LANE_COUNT) as f64;
        let delta = (delta - sample_count * MAX_STATISTICAL_DISTANCE).max(0.0);
        let rho = f64::from(self.max_session_count) / (2.0 * self.noise_multiplier.powi(2));
        let orders = (-800..=1_200).map(|exponent| 1.0 + 1.01_f64.powi(exponent));
        let epsilons = orders.map(|order| order * rho + (-1.0 / order).ln_1p() - (delta * order).ln() / (order - 1.0));
        epsilons.fold(f64::INFINITY, f64::min).max(0.0) + sample_count * MAX_RELATIVE_DEFICIT
    }

    pub(crate) fn validate(&self) -> Result<(), Error> {
        // At the upper limit, the noise of a million rounds is still 20 standard deviations from an overflow.
        let multiplier = self.noise_multiplier;
        require((0.01..=64.0).contains(&multiplier), "noise_multiplier", multiplier, "between 0.01 and 64")?;
        require(self.max_session_count > 0, "max_session_count", self.max_session_count.into(), "positive")
    }

    /// Returns the standard deviation of one operator's noise in the embedding lanes, bias lane and count lane.
    pub(crate) fn compute_deviations(&self) -> [f64; 3] {
        SENSITIVITIES.map(|sensitivity| 3_f64.sqrt() * self.noise_multiplier * f64::from(sensitivity))
    }

    /// Returns the standard deviations of the sum of both operators' noise, which each samples at a whole number.
    pub(crate) fn compute_combined_deviations(&self) -> [f64; 3] {
        self.compute_deviations().map(|deviation| deviation.ceil() * std::f64::consts::SQRT_2)
    }

    /// Returns the weights, in raters, that are added to the divisors of an embedding and of a bias, so that a
    /// row with nothing but noise decodes to nearly zero. They are proportional to the noise of a whole run.
    pub(crate) fn compute_priors(&self, rounds_per_epoch: u32) -> (f32, f32) {
        let [embedding, bias, _] = self.compute_total_deviations(rounds_per_epoch).map(|total| total as f32 / UNIT);
        (embedding / DECODED_EMBEDDING_NOISE, bias / DECODED_BIAS_NOISE)
    }

    /// Returns the standard deviations of both operators' noise in a whole run, which has `max_session_count` epochs.
    pub(crate) fn compute_total_deviations(&self, rounds_per_epoch: u32) -> [f64; 3] {
        let draw_count = 2.0 * f64::from(self.max_session_count) * f64::from(rounds_per_epoch);
        self.compute_deviations().map(|deviation| deviation * draw_count.sqrt())
    }
}

/// Scales a session's contributions down to the sensitivities.
pub(crate) fn clip_contributions(contributions: &mut [Contribution]) {
    /// Covers the rounding error of the scaling.
    const MARGIN: f32 = 0.9999;
    let [embedding_norm, bias_norm, _] = SENSITIVITIES.map(|sensitivity| MARGIN * sensitivity / UNIT);
    let (mut embeddings, mut biases): (Vec<[f32; DIMENSION]>, Vec<f32>) =
        contributions.iter().map(|contribution| (contribution.embedding, contribution.bias)).unzip();
    clip_norm(embeddings.as_flattened_mut(), embedding_norm);
    clip_norm(&mut biases, bias_norm);
    for (contribution, (embedding, bias)) in contributions.iter_mut().zip(embeddings.into_iter().zip(biases)) {
        (contribution.embedding, contribution.bias) = (embedding, bias);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The exact epsilon of the Gaussian mechanism with noise multiplier 1 at delta 1e-6 is 4.887, and
    /// the simple bound `rho + 2 * sqrt(rho * ln(1 / delta))` is 5.757.
    #[test]
    fn epsilon_lies_between_the_exact_value_and_the_simple_bound() {
        let one_session = NoiseSettings { noise_multiplier: 1.0, max_session_count: 1 }.compute_epsilon(1e-6);
        assert!((4.887..5.3).contains(&one_session), "{one_session}");
        assert_eq!(NoiseSettings { noise_multiplier: 2.0, max_session_count: 4 }.compute_epsilon(1e-6), one_session);
    }

    /// The sampler's error over the 198,000 lanes of 10 sessions is 4.9e-27.
    #[test]
    fn epsilon_accounts_for_the_sampler_error() {
        let settings = NoiseSettings { noise_multiplier: 5.0, max_session_count: 10 };
        assert!((3.6..3.8).contains(&settings.compute_epsilon(1e-8)));
        assert!(settings.compute_epsilon(5e-27).is_finite());
        assert_eq!(settings.compute_epsilon(4.8e-27), f64::INFINITY);
    }
}
