//! A whole model as phones fetch it, and what the SDK computes from it.

use std::sync::OnceLock;

use duet_dpf::serve_row;
use duet_model::{
    GramSums, IndexedPredictor, Library, Participation, Predictor, Rating, Recommendation, Row, Rule, Settings,
};
use rayon::prelude::*;

/// The rows of one version, ready to predict and to recommend for any listener.
pub struct ServedModel {
    settings: Settings,
    predictor: Predictor,
    /// Under the ranking rule, the rows from which `indexed_predictor` is built when it is first needed.
    ranking_rows: Option<Vec<Row>>,
    indexed_predictor: OnceLock<IndexedPredictor>,
}

impl ServedModel {
    /// Rounds the embeddings of `rows` and drops their spare lane, as a fetch does. A phone would take what a faulty one has
    /// added to that lane for a mark.
    pub fn new(settings: &Settings, rows: &[Row]) -> Self {
        let rows: Vec<Row> = rows.par_iter().map(serve_row).collect();
        Self {
            settings: settings.clone(),
            predictor: Predictor::new(settings, None, (0..).zip(rows.iter().copied()).collect()),
            ranking_rows: (settings.rule == Rule::Ranking).then_some(rows),
            indexed_predictor: OnceLock::new(),
        }
    }

    /// Predicts a listener's rating of each track in `row_indices`. `None` is a track that nobody has rated.
    pub fn predict_ratings(&self, ratings: &[Rating], row_indices: impl IntoIterator<Item = Option<u32>>) -> Vec<f32> {
        self.predictor.predict_ratings(&self.select_library(ratings), row_indices)
    }

    /// Returns the best `count` tracks that are not in `ratings`, which are sorted by row. Under the ranking rule they come
    /// from the index, as on a home screen, and otherwise from a scan of all rows.
    pub fn recommend_tracks(&self, ratings: &[Rating], count: usize) -> Vec<Recommendation> {
        let is_unrated = |row| ratings.binary_search_by_key(&row, |rating| rating.row).is_err();
        let library = self.select_library(ratings);
        let Some(rows) = &self.ranking_rows else { return self.predictor.rank_tracks(&library, is_unrated, count) };
        let build_index = || {
            let gram = GramSums::from_rows(&self.settings, rows.iter().copied()).compute_gram();
            IndexedPredictor::new(&self.settings, &gram, rows.iter().copied())
        };
        self.indexed_predictor.get_or_init(build_index).rank_tracks(&library, is_unrated, count)
    }

    /// A rating file has no times, so all ratings are equally new.
    fn select_library(&self, ratings: &[Rating]) -> Library {
        Library::select_ratings(&self.settings, &Participation::default(), ratings)
    }
}
