//! A whole model as phones fetch it, and what the SDK computes from it.

use duet_dpf::serve_row;
use duet_model::{Library, Participation, Predictor, Rating, Recommendation, Row, Settings};
use rayon::prelude::*;

/// The rows of one version, ready to predict and to recommend for any listener.
pub struct ServedModel {
    settings: Settings,
    predictor: Predictor,
}

impl ServedModel {
    /// Rounds the embeddings of `rows` and drops their spare lane, as a fetch does. A phone would take what a faulty one has
    /// added to that lane for a mark.
    pub fn new(settings: &Settings, rows: &[Row]) -> Self {
        let rows = (0..rows.len() as u32, rows.par_iter().map(serve_row)).into_par_iter().collect();
        Self { settings: settings.clone(), predictor: Predictor::new(settings, None, rows) }
    }

    /// Predicts a listener's rating of each track in `row_indices`. `None` is a track that nobody has rated.
    pub fn predict_ratings(&self, ratings: &[Rating], row_indices: impl IntoIterator<Item = Option<u32>>) -> Vec<f32> {
        self.predictor.predict_ratings(&self.select_library(ratings), row_indices)
    }

    /// Returns the best `count` tracks that are not in `ratings`, which are sorted by row.
    pub fn recommend_tracks(&self, ratings: &[Rating], count: usize) -> Vec<Recommendation> {
        let is_unrated = |row| ratings.binary_search_by_key(&row, |rating| rating.row).is_err();
        self.predictor.rank_tracks(&self.select_library(ratings), is_unrated, count)
    }

    /// A rating file has no times, so all ratings are equally new.
    fn select_library(&self, ratings: &[Rating]) -> Library {
        Library::select_ratings(&self.settings, &Participation::default(), ratings)
    }
}
