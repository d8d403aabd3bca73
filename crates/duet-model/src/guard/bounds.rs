//! What the built-in rule's contributions usually stay within. Honest phones can exceed these bounds.

use crate::rule::{EMBEDDING_STEP, MAX_GRADIENT_NORM, WEIGHT_DECAY};
use crate::{Settings, Track, compute_rare_update_norm};

/// The drifts of the built-in rule, in standard deviations of a rating. `journal/guard.md` has the measurements.
const USUAL_EMBEDDING_DRIFT: f32 = 0.5;
const INITIAL_EMBEDDING_DRIFT: f32 = 5.0;
const USUAL_BIAS_DRIFT: f32 = 0.25;

/// All values are in lane units.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct RuleBounds {
    /// The limits on lanes 0 to 63.
    pub embedding: StepBounds,
    /// The limits on lane 64.
    pub bias: StepBounds,
    /// The number of rounds in which each phone uploads about once.
    pub rounds_per_epoch: u64,
    /// In the differential-privacy mode, the largest magnitude of the operators' noise in the count lane. Phones then
    /// leave the activity lane unchanged.
    pub max_count_noise: Option<u64>,
}

/// Limits on the Euclidean norm of the steps in one group of lanes.
///
/// The *mean* of a row is its sums divided by its count plus `prior`. A first contribution adds that mean and a *step*,
/// and a later one adds only a step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct StepBounds {
    /// The weight of a row whose count is zero. It is positive.
    pub prior: u64,
    /// The independent parts of `n` steps sum to at most this times the square root of `n`.
    pub max_scatter: u64,
    /// What the steps of a round usually have in common at most. A row that exceeds it is judged by the next round.
    pub usual_drift: u64,
    /// Added to `usual_drift` for a round that holds all of a row's weight, and divided by the number of contributions
    /// that each rater has made. It is zero for lanes that one step takes to their target without oscillating.
    pub initial_drift: u64,
    /// The count below which steps are too small to need `initial_drift`.
    pub min_trained_count: u64,
    /// If every counted phone repeats, their weight decay sums to at most this times the mean.
    pub max_decay: u64,
    /// The largest norm of the operators' noise in one round.
    pub max_noise: u64,
}

impl RuleBounds {
    /// Returns the bounds of the built-in rule. IEEE 754 defines every operation here exactly, so all platforms agree.
    pub fn from_settings(settings: &Settings) -> Self {
        /// A normal value exceeds this many standard deviations with probability 10^-15.
        const SCALAR_TAIL: f32 = 8.0;
        /// The norm of 64 normal values exceeds this multiple of its typical value with probability 10^-15.
        const VECTOR_TAIL: f32 = 1.77;
        /// The standard deviation of random rounding, at its largest.
        const ROUNDING_DEVIATION: f32 = 0.5;

        let unit = settings.get_effective_unit();
        let convert_to_lanes = |value: f32| (value * unit as f32).ceil() as u64;
        let add_rounding = |norm: f32, lane_count: f32| {
            let deviation = ROUNDING_DEVIATION / unit as f32;
            (norm * norm + lane_count * deviation * deviation).sqrt()
        };
        let (embedding_prior, bias_prior) = Track::compute_weights(settings, 0);
        let phone_noise = if settings.noise.is_some() { 0.0 } else { compute_rare_update_norm(settings, u32::MAX) };
        let deviations = settings.noise.as_ref().map(|noise| noise.compute_combined_deviations());
        let [embedding_noise, bias_noise, count_noise] =
            deviations.unwrap_or_default().map(|deviation| deviation as f32);
        Self {
            embedding: StepBounds {
                prior: embedding_prior as u64,
                max_scatter: convert_to_lanes(VECTOR_TAIL * add_rounding(phone_noise.max(MAX_GRADIENT_NORM), 64.0)),
                usual_drift: convert_to_lanes(USUAL_EMBEDDING_DRIFT),
                initial_drift: convert_to_lanes(INITIAL_EMBEDDING_DRIFT),
                min_trained_count: if settings.noise.is_some() { 0 } else { 2 },
                max_decay: (EMBEDDING_STEP * WEIGHT_DECAY).ceil() as u64,
                max_noise: (VECTOR_TAIL * 8.0 * embedding_noise).ceil() as u64,
            },
            bias: StepBounds {
                prior: bias_prior as u64,
                max_scatter: convert_to_lanes(SCALAR_TAIL * add_rounding(1.0, 1.0)),
                usual_drift: convert_to_lanes(USUAL_BIAS_DRIFT),
                initial_drift: 0,
                min_trained_count: 0,
                max_decay: bias_prior as u64,
                max_noise: (SCALAR_TAIL * bias_noise).ceil() as u64,
            },
            rounds_per_epoch: settings.rounds_per_epoch.into(),
            max_count_noise: deviations.map(|_| (SCALAR_TAIL * count_noise).ceil() as u64),
        }
    }
}
