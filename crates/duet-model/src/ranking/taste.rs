//! The direction in which a listener's other tracks pull one track.

use crate::gram::{Gram, Ridge, Whitening};
use crate::linear::{Vector, add_scaled, dot, normalize};
use crate::ranking_row::RankedTrack;
use crate::row::{DIMENSION, Row};
use crate::settings::Settings;

/// Keeps whitening from amplifying the noise of the first rounds.
pub(super) const TRAINING_RIDGE: Ridge = Ridge { numerator: 50.0, limit: 1.0 };
/// The weight of the rated tracks that resemble the target, beside the weight 1 of all rated tracks.
const NEIGHBOR_WEIGHT: f32 = 0.5;
/// The weight of a rating below the mean. It still shows that the listener chose the track.
const LOW_RATING_WEIGHT: f32 = 0.5;
/// A rating's weight is multiplied by this for each session of its age, down to `MIN_AGE_WEIGHT`.
const AGE_DECAY: f32 = 0.8;
const MIN_AGE_WEIGHT: f32 = 0.1;

/// A listener's rated tracks, whitened.
pub(super) struct Taste {
    whitening: Whitening,
    entries: Vec<Entry>,
}

struct Entry {
    weight: f32,
    whitened: Vector,
    /// `whitened` with the norm 1.
    direction: Vector,
    mean_contribution: Vector,
}

/// Returns the weight of a standardized `rating` that is `age` sessions older than the listener's newest one.
pub(super) fn compute_weight(rating: f32, age: u32) -> f32 {
    /// From this age on the weight is `MIN_AGE_WEIGHT`.
    const MAX_AGE: u32 = 11;
    let age_weight = (0..age.min(MAX_AGE)).fold(1.0, |weight, _| weight * AGE_DECAY).max(MIN_AGE_WEIGHT);
    age_weight * if rating < 0.0 { LOW_RATING_WEIGHT } else { 1.0 }
}

impl Taste {
    /// Takes each rated row with its weight. A row of weight 0 changes no signal.
    pub fn new<'a>(settings: &Settings, gram: Option<&Gram>, rows: impl Iterator<Item = (&'a Row, f32)>) -> Self {
        let whitening = Whitening::new(gram, TRAINING_RIDGE);
        let create_entry = |(row, weight)| {
            let RankedTrack { embedding, mean_contribution, .. } = RankedTrack::decode(settings, row);
            let whitened = whitening.whiten(embedding);
            Entry { weight, whitened, direction: normalize(&whitened), mean_contribution }
        };
        Self { entries: rows.map(create_entry).collect(), whitening }
    }

    /// Returns the expected value of a contribution to the rated row `target`. Its norm is `signal_norm`, or 0 if the
    /// listener has no other track.
    ///
    /// The row's mean contribution is subtracted first. The signal then carries only what the row does not have yet.
    pub fn compute_signal(&self, target: usize, signal_norm: f32) -> Vector {
        let (mut all_tracks, mut neighbors) = ([0.0; DIMENSION], [0.0; DIMENSION]);
        let target_entry = &self.entries[target];
        for (index, entry) in self.entries.iter().enumerate() {
            let weight = if index == target { 0.0 } else { entry.weight };
            let similarity = dot(&entry.direction, &target_entry.direction).max(0.0);
            add_scaled(&mut all_tracks, weight, &entry.whitened);
            add_scaled(&mut neighbors, weight * similarity, &entry.direction);
        }
        let mut pull = normalize(&all_tracks);
        let norm = if pull == [0.0; DIMENSION] { 0.0 } else { signal_norm };
        add_scaled(&mut pull, NEIGHBOR_WEIGHT, &normalize(&neighbors));
        let mut signal = normalize(&self.whitening.convert_to_dual(pull));
        add_scaled(&mut signal, -1.0 / signal_norm, &target_entry.mean_contribution);
        normalize(&signal).map(|value| norm * value)
    }
}
