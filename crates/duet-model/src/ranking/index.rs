//! Ranks tracks in two stages: by inner product with the listener's taste, and then by similarity to each rated track.

use std::sync::OnceLock;

use super::density::Landmarks;
use super::prediction::predict_standardized;
use super::record::{Record, compute_similarities};
use super::taste::compute_weight;
use crate::gram::{Gram, Ridge, Whitening};
use crate::linear::{BLOCK_VECTOR_COUNT, VectorBlock, add_scaled, dot, normalize};
use crate::row::{DIMENSION, LANE_COUNT, Row};
use crate::scorer::{RatedPositions, Scorer, retain_best};
use crate::settings::Settings;

/// Stronger than in training, because a small model's minor directions are mostly noise.
pub(super) const INDEX_RIDGE: Ridge = Ridge { numerator: 400.0, limit: 16.0 };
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
        Self::from_records(settings, rows.map(|row| (Record::new(settings, &whitening, &row), None)), None)
    }

    /// Takes each record with its scale, if that is known, and appends the record of a row of zeros. Without `landmarks`, the
    /// other scales are estimated from a sample of `tracks`.
    pub(super) fn from_records(
        settings: &Settings,
        tracks: impl Iterator<Item = (Record, Option<f32>)>,
        landmarks: Option<Landmarks>,
    ) -> Self {
        let unrated = Record::new(settings, &Whitening::new(None, INDEX_RIDGE), &[0; LANE_COUNT]);
        let tracks = tracks.chain([(unrated, None)]);
        let (records, scales) =
            tracks.map(|(record, scale)| (record, scale.map(OnceLock::from).unwrap_or_default())).unzip();
        Self {
            settings: settings.clone(),
            records,
            landmarks: landmarks.map(OnceLock::from).unwrap_or_default(),
            scales,
        }
    }

    pub(super) fn get_scale(&self, position: usize) -> f32 {
        let get_direction = |id: u32| self.records[id as usize].direction;
        let sample_landmarks = || Landmarks::new(self.records.iter().map(|record| record.popularity), get_direction);
        *self.scales[position].get_or_init(|| {
            self.landmarks
                .get_or_init(sample_landmarks)
                .compute_scale(position as u32, &self.records[position].direction)
        })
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
        let (mut taste, mut weights) = ([0.0; DIMENSION], Vec::new());
        for rating in &listener.ratings {
            let record = &self.records[rating.position];
            let weight = compute_weight(self.settings.standardize_rating(rating.value), rating.age);
            add_scaled(&mut taste, weight * record.length, &record.direction);
            weights.push(weight * self.get_scale(rating.position));
        }
        let blocks =
            VectorBlock::from_vectors(listener.ratings.iter().map(|rating| self.records[rating.position].direction));
        let taste = normalize(&taste);
        let compute_affinity = |record: &Record| record.length * dot(&record.direction, &taste).max(MIN_TASTE_COSINE);
        let mut scored = Vec::from_iter(
            candidates.into_iter().map(|position| (position, compute_affinity(&self.records[position]))),
        );
        retain_best(&mut scored, count.max(RERANK_COUNT));
        for (position, score) in &mut scored {
            let (record, affinity) = (&self.records[*position], score.max(f32::MIN_POSITIVE));
            let mut similarity = 0.0;
            for (block, weights) in blocks.iter().zip(weights.chunks(BLOCK_VECTOR_COUNT)) {
                for (weight, term) in weights.iter().zip(compute_similarities(&record.direction, block)) {
                    similarity += weight * term;
                }
            }
            *score = libm::logf((similarity + BASE_SIMILARITY) * self.get_scale(*position))
                + POPULARITY_WEIGHT * libm::logf(record.popularity)
                + AFFINITY_WEIGHT * libm::logf(affinity)
                + BIAS_WEIGHT * record.bias;
        }
        scored
    }
}
