//! Ranks tracks in two stages: by inner product with the listener's taste, and then by similarity to each rated track.

use std::sync::OnceLock;

use super::density::Landmarks;
use super::prediction::predict_standardized;
use super::record::Record;
use super::taste::compute_weight;
use crate::gram::{Gram, Ridge, Whitening};
use crate::linear::{add_scaled, dot, normalize};
use crate::row::{DIMENSION, Row};
use crate::scorer::{RatedPositions, Scorer, retain_best};
use crate::settings::Settings;

/// Stronger than in training, because a small model's minor directions are mostly noise.
const INDEX_RIDGE: Ridge = Ridge { numerator: 400.0, limit: 16.0 };
/// The number of candidates that reach the second stage, unless more are requested.
const RERANK_COUNT: usize = 600;
/// The lowest cosine between a track and the taste, so that a listener without ratings gets popular tracks.
const MIN_TASTE_COSINE: f32 = 1e-3;
/// The similarity of every track to a library, which is that of one track at a cosine of 0.4.
const BASE_SIMILARITY: f32 = 6.5536e-4;
/// The weights in a score of the logarithms of popularity and of affinity, and of the bias.
const POPULARITY_WEIGHT: f32 = 0.75;
const AFFINITY_WEIGHT: f32 = 0.625;
const BIAS_WEIGHT: f32 = 0.45;

/// The records of a sequence of rows. A scale is computed when a ranking first needs it.
pub(crate) struct TrackIndex {
    settings: Settings,
    records: Vec<Record>,
    landmarks: OnceLock<Landmarks>,
    scales: Vec<OnceLock<f32>>,
}

impl TrackIndex {
    pub fn new(settings: &Settings, gram: Option<&Gram>, rows: impl Iterator<Item = Row>) -> Self {
        let whitening = Whitening::new(gram, INDEX_RIDGE);
        let records = Vec::from_iter(rows.map(|row| Record::new(settings, &whitening, &row)));
        let scales = vec![OnceLock::new(); records.len()];
        Self { settings: settings.clone(), records, landmarks: OnceLock::new(), scales }
    }

    fn get_scale(&self, position: usize) -> f32 {
        let landmarks = self.landmarks.get_or_init(|| Landmarks::new(&self.records));
        *self.scales[position].get_or_init(|| landmarks.compute_scale(&self.records, position))
    }
}

impl Scorer for TrackIndex {
    fn predict_ratings(&self, listener: &RatedPositions, positions: &[usize]) -> Vec<f32> {
        let rated = listener.ratings.iter();
        let rated =
            rated.map(|rating| (&self.records[rating.position], self.settings.standardize_rating(rating.value)));
        let predictions =
            predict_standardized(&Vec::from_iter(rated), positions.iter().map(|&position| &self.records[position]));
        predictions.into_iter().map(|value| self.settings.convert_to_rating(value)).collect()
    }

    fn score_candidates(&self, listener: &RatedPositions, candidates: Vec<usize>, count: usize) -> Vec<(usize, f32)> {
        let (mut taste, mut rated) = ([0.0; DIMENSION], Vec::new());
        for rating in &listener.ratings {
            let record = &self.records[rating.position];
            let weight = compute_weight(self.settings.standardize_rating(rating.value), rating.age);
            add_scaled(&mut taste, weight * record.length, &record.direction);
            rated.push((record, weight * self.get_scale(rating.position)));
        }
        let taste = normalize(&taste);
        let compute_affinity = |record: &Record| record.length * dot(&record.direction, &taste).max(MIN_TASTE_COSINE);
        let mut scored = Vec::from_iter(
            candidates.into_iter().map(|position| (position, compute_affinity(&self.records[position]))),
        );
        retain_best(&mut scored, count.max(RERANK_COUNT));
        for (position, score) in &mut scored {
            let (record, affinity) = (&self.records[*position], score.max(f32::MIN_POSITIVE));
            let similarity: f32 = rated.iter().map(|(other, weight)| weight * record.compute_similarity(other)).sum();
            *score = libm::logf((similarity + BASE_SIMILARITY) * self.get_scale(*position))
                + POPULARITY_WEIGHT * libm::logf(record.popularity)
                + AFFINITY_WEIGHT * libm::logf(affinity)
                + BIAS_WEIGHT * record.bias;
        }
        scored
    }
}
