//! The listener's own parameters under the rating rule, which never leave the phone.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::calibration::Calibration;
use crate::linear::{Vector, dot, normalize};
use crate::mark::awaits_reversal;
use crate::regression::Regression;
use crate::rule::select_usable_rows;
use crate::scorer::{RatedPositions, Scorer};
use crate::{MAX_RATING_COUNT, Rating, Row, Settings, Track};

/// The weight in a ranking of the cosine between a track and the rated tracks (`journal/training-rule.md`).
const SIMILARITY_WEIGHT: f32 = 1.5;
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
        Self { settings: settings.clone(), vector, bias, calibration, history_direction: normalize(&center) }
    }

    /// Predicts the listener's rating of a track, clamped to the rating range.
    pub fn predict(&self, row: &Row) -> f32 {
        self.settings.convert_to_rating(self.predict_standardized(&self.decode_track(row)))
    }

    /// Returns the `count` candidates that the listener is most likely to play and like, best first, each with
    /// its predicted rating. The order also weighs popularity and similarity to the rated tracks, because a
    /// predicted rating says nothing about whether the listener would choose the track.
    pub fn rank<'a>(&self, candidates: impl IntoIterator<Item = (u32, &'a Row)>, count: usize) -> Vec<Rating> {
        let mut scored: Vec<_> =
            candidates.into_iter().map(|(row, lanes)| (self.score_row(lanes), row, lanes)).collect();
        scored.sort_by(|left, right| right.0.total_cmp(&left.0));
        scored.into_iter().take(count).map(|(_, row, lanes)| Rating { row, value: self.predict(lanes) }).collect()
    }

    /// A row that awaits a reversal counts as a track that nobody has rated.
    fn decode_track(&self, row: &Row) -> Track {
        Track::decode(&self.settings, if awaits_reversal(row) { &[0; _] } else { row })
    }

    fn predict_standardized(&self, track: &Track) -> f32 {
        self.bias + track.bias + self.calibration.compute_correction(track) + dot(&track.embedding, &self.vector)
    }

    fn score_row(&self, row: &Row) -> f32 {
        let track = self.decode_track(row);
        let similarity = dot(&normalize(&track.embedding), &self.history_direction);
        (track.rater_count as f32).ln_1p() + self.predict_standardized(&track) + SIMILARITY_WEIGHT * similarity
    }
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
        let listener = self.fit_listener(listener);
        candidates.into_iter().map(|position| (position, listener.score_row(&self.rows[position]))).collect()
    }
}
