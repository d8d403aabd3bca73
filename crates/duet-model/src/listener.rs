//! The listener's own parameters under the rating rule, which never leave the phone.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::calibration::Calibration;
use crate::linear::{Vector, add_scaled, dot, normalize};
use crate::mark::awaits_reversal;
use crate::regression::Regression;
use crate::row::EMBEDDING_PRIOR;
use crate::rule::select_usable_rows;
use crate::scorer::{RatedPositions, Scorer, retain_best};
use crate::status::is_available;
use crate::{DIMENSION, MAX_RATING_COUNT, Rating, Row, Settings, Track, TrackStatus};

/// The lowest weight in a ranking of the cosine between a track and the rated tracks (`journal/training-rule.md`).
const MIN_SIMILARITY_WEIGHT: f32 = 1.5;
/// The number of unrelated tracks, with random directions, that are added to the candidates and to the rated tracks when
/// that weight is estimated.
const SIMILARITY_PRIOR_COUNTS: (f32, f32) = (32.0, 1.0);
/// Keeps the ridge of a very large library well above the rounding errors of the regression.
const MIN_SAMPLE_SHARE: f32 = 0.1;

/// One listener's taste, fitted to their ratings and one model version. It has no `Debug` output.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Listener {
    settings: Settings,
    vector: Vector,
    bias: f32,
    calibration: Calibration,
    /// The direction of the mean rated embedding.
    history_direction: Vector,
    /// The mean cosine between a rated embedding and the mean of the others.
    history_similarity: f32,
}

/// Rows that are scored by fitting a [`Listener`].
pub(crate) struct RatingScorer {
    settings: Settings,
    rows: Vec<Row>,
}

impl Listener {
    /// Fits a listener to any number of ratings. `fetched[i]` is the row of `ratings[i]`.
    pub fn fit(settings: &Settings, ratings: &[Rating], fetched: &[Row]) -> Self {
        Self::fit_sample(settings, ratings, fetched, ratings.len())
    }

    /// Like [`Self::fit`] for the ratings of a [`Library`](crate::Library), which were selected from
    /// `total_rating_count` ratings. The vector is shrunk no more than in a fit to all of them.
    pub fn fit_sample(settings: &Settings, ratings: &[Rating], fetched: &[Row], total_rating_count: usize) -> Self {
        let sample_size = ratings.len().max(MAX_RATING_COUNT);
        let sample_share = (sample_size as f32 / total_rating_count as f32).clamp(MIN_SAMPLE_SHARE, 1.0);
        let (ratings, fetched) = &select_usable_rows(ratings, fetched);
        let Regression { vector, bias, center, calibration, .. } =
            Regression::solve_for_prediction(settings, ratings, fetched, sample_share);
        let (history_direction, history_similarity) = (normalize(&center), measure_similarity(settings, fetched));
        Self { settings: settings.clone(), vector, bias, calibration, history_direction, history_similarity }
    }

    /// Predicts the listener's rating of a track, clamped to the rating range.
    pub fn predict(&self, row: &Row) -> f32 {
        self.settings.convert_to_rating(self.predict_standardized(&self.decode_track(row)))
    }

    /// Returns the `count` candidates that the listener is most likely to play and like, best first, each with
    /// its predicted rating. The order also weighs popularity and similarity to the rated tracks, because a
    /// predicted rating says nothing about whether the listener would choose the track.
    pub fn rank<'a>(&self, candidates: impl IntoIterator<Item = (u32, &'a Row)>, count: usize) -> Vec<Rating> {
        let (indices, rows): (Vec<u32>, Vec<&Row>) =
            candidates.into_iter().filter(|(_, row)| is_available(row)).unzip();
        let mut scored = Vec::from_iter(self.score_rows(rows.iter().copied()).into_iter().enumerate());
        retain_best(&mut scored, count);
        scored
            .into_iter()
            .map(|(position, _)| Rating { row: indices[position], value: self.predict(rows[position]) })
            .collect()
    }

    /// A row that awaits a reversal counts as a track that nobody has rated.
    fn decode_track(&self, row: &Row) -> Track {
        Track::decode(&self.settings, if awaits_reversal(row) { &[0; _] } else { row })
    }

    fn predict_standardized(&self, track: &Track) -> f32 {
        self.bias + track.bias + self.calibration.compute_correction(track) + dot(&track.embedding, &self.vector)
    }

    /// Popularity is the prior that the listener chooses a track, and similarity is the evidence. Its weight is the slope of
    /// the log-likelihood ratio between the rated tracks and a random rating's track, if both have normal similarities. So
    /// embeddings that separate the two well, as imported ones do, outweigh popularity.
    fn score_rows<'a>(&self, rows: impl Iterator<Item = &'a Row>) -> Vec<f32> {
        let (mut weight_sum, mut sum, mut square_sum) = (0.0, 0.0, 0.0);
        let terms = Vec::from_iter(rows.map(|row| {
            let track = self.decode_track(row);
            let similarity = dot(&normalize(&track.embedding), &self.history_direction);
            let prior = if TrackStatus::from_fetched_row(row) == TrackStatus::Seeded { EMBEDDING_PRIOR } else { 0.0 };
            let popularity = (track.rater_count as f32).max(prior) + 1.0;
            weight_sum += f64::from(popularity);
            sum += f64::from(popularity * similarity);
            square_sum += f64::from(popularity * similarity * similarity);
            (libm::logf(popularity) + self.predict_standardized(&track), similarity)
        }));
        let share = terms.len() as f32 / (terms.len() as f32 + SIMILARITY_PRIOR_COUNTS.0);
        let [mean, mean_square] = [sum, square_sum].map(|sum| share * (sum / weight_sum) as f32);
        let variance = mean_square + (1.0 - share) / DIMENSION as f32 - mean * mean;
        let weight = ((self.history_similarity - mean) / variance.max(f32::EPSILON)).max(MIN_SIMILARITY_WEIGHT);
        terms.into_iter().map(|(score, similarity)| score + weight * similarity).collect()
    }
}

/// Returns the mean cosine between the embedding of one of `rows` and the sum of the others, shrunk toward zero.
fn measure_similarity(settings: &Settings, rows: &[Row]) -> f32 {
    let embeddings = Vec::from_iter(rows.iter().map(|row| Track::decode(settings, row).embedding));
    let mut sum = [0.0; DIMENSION];
    embeddings.iter().for_each(|embedding| add_scaled(&mut sum, 1.0, embedding));
    let compute_cosine = |embedding: &Vector| {
        let mut others = sum;
        add_scaled(&mut others, -1.0, embedding);
        dot(&normalize(embedding), &normalize(&others))
    };
    embeddings.iter().map(compute_cosine).sum::<f32>() / (rows.len() as f32 + SIMILARITY_PRIOR_COUNTS.1)
}

impl RatingScorer {
    pub fn new(settings: &Settings, rows: impl Iterator<Item = Row>) -> Self {
        Self { settings: settings.clone(), rows: rows.collect() }
    }

    fn fit_listener(&self, listener: &RatedPositions) -> Listener {
        let (ratings, rows): (Vec<_>, Vec<_>) = (listener.ratings.iter())
            .map(|rating| (Rating { row: rating.position as u32, value: rating.value }, self.rows[rating.position]))
            .unzip();
        Listener::fit_sample(&self.settings, &ratings, &rows, listener.total_rating_count)
    }
}

impl Scorer for RatingScorer {
    fn predict_ratings(&self, listener: &RatedPositions, positions: &[usize]) -> Vec<f32> {
        let listener = self.fit_listener(listener);
        positions.iter().map(|&position| listener.predict(&self.rows[position])).collect()
    }

    fn score_candidates(&self, listener: &RatedPositions, candidates: Vec<usize>, _: usize) -> Vec<(usize, f32)> {
        let scores = self.fit_listener(listener).score_rows(candidates.iter().map(|&position| &self.rows[position]));
        candidates.into_iter().zip(scores).collect()
    }
}
