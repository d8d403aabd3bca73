//! Predictions and recommendations from fetched rows, for whichever rule is in force.

use std::sync::Arc;

use crate::gram::{Gram, GramSums};
use crate::library::Library;
use crate::listener::RatingScorer;
use crate::ranking::TrackIndex;
use crate::row::{LANE_COUNT, Row};
use crate::scorer::{RatedPosition, RatedPositions, Scorer, retain_best};
use crate::settings::{Rule, Settings};
use crate::status::is_available;

/// Some or all rows of one version, decoded once for any number of listeners.
pub struct Predictor {
    /// Ascending. The scorer has one more row, of zeros, which stands for every other track.
    row_indices: Vec<u32>,
    scorer: Arc<dyn Scorer>,
}

/// A recommended track. It has no `Debug` output.
#[derive(Clone, Copy, PartialEq)]
pub struct Recommendation {
    /// The track's row index.
    pub row: u32,
    /// Higher is better. Only the scores of one call are comparable.
    pub score: f32,
}

impl Predictor {
    /// Takes served rows with their indices, in any order, and the Gram matrix of their version. Of rows with the same index
    /// it keeps the first, and it omits those without an available track.
    /// Without `gram`, the ranking rule uses the Gram matrix of `rows`.
    pub fn new(settings: &Settings, gram: Option<&Gram>, mut rows: Vec<(u32, Row)>) -> Self {
        if !rows.is_sorted_by_key(|(index, _)| *index) {
            rows.sort_by_cached_key(|(index, _)| *index);
        }
        // The fetches of one call can come from both sides of a removal.
        let is_unavailable = |(_, row): &&(u32, Row)| !is_available(row);
        let unavailable_indices = Vec::from_iter(rows.iter().filter(is_unavailable).map(|(index, _)| *index));
        rows.retain(|(index, _)| unavailable_indices.binary_search(index).is_err());
        rows.dedup_by_key(|(index, _)| *index);
        let row_indices = rows.iter().map(|(index, _)| *index).collect();
        let own_gram = (settings.rule == Rule::Ranking && gram.is_none())
            .then(|| GramSums::from_rows(settings, rows.iter().map(|(_, row)| *row)).compute_gram());
        let rows = rows.into_iter().map(|(_, row)| row);
        let scorer: Arc<dyn Scorer> = match settings.rule {
            Rule::Ranking => Arc::new(TrackIndex::new(settings, gram.or(own_gram.as_ref()), rows)),
            Rule::BuiltIn | Rule::AppSupplied => Arc::new(RatingScorer::new(settings, rows.chain([[0; LANE_COUNT]]))),
        };
        Self { row_indices, scorer }
    }

    pub(crate) fn from_scorer(row_indices: Vec<u32>, scorer: Arc<dyn Scorer>) -> Self {
        Self { row_indices, scorer }
    }

    /// Predicts the listener's rating of each track in `row_indices`. An index that is `None` or not among the rows is a track
    /// that nobody has rated.
    pub fn predict_ratings(&self, library: &Library, row_indices: impl IntoIterator<Item = Option<u32>>) -> Vec<f32> {
        let get_position = |index: Option<u32>| self.find_position(index?);
        let positions = row_indices.into_iter().map(|index| get_position(index).unwrap_or(self.row_indices.len()));
        self.scorer.predict_ratings(&self.locate_ratings(library), &Vec::from_iter(positions))
    }

    /// Returns the `count` tracks that the listener is most likely to play and like, best first, among the rows whose
    /// indices satisfy `is_candidate`.
    pub fn rank_tracks(
        &self,
        library: &Library,
        is_candidate: impl Fn(u32) -> bool,
        count: usize,
    ) -> Vec<Recommendation> {
        let candidates = (0..self.row_indices.len()).filter(|&position| is_candidate(self.row_indices[position]));
        self.rank_positions(library, candidates.collect(), count)
    }

    /// Does the same as [`Self::rank_tracks`], among the rows at the distinct positions `candidates`.
    pub(crate) fn rank_positions(
        &self,
        library: &Library,
        candidates: Vec<usize>,
        count: usize,
    ) -> Vec<Recommendation> {
        let mut scored = self.scorer.score_candidates(&self.locate_ratings(library), candidates, count);
        retain_best(&mut scored, count);
        scored.into_iter().map(|(position, score)| Recommendation { row: self.row_indices[position], score }).collect()
    }

    /// Omits the ratings whose rows are missing.
    fn locate_ratings(&self, library: &Library) -> RatedPositions {
        let ratings = library.ratings.iter().zip(&library.ages).filter_map(|(rating, &age)| {
            Some(RatedPosition { position: self.find_position(rating.row)?, value: rating.value, age })
        });
        RatedPositions { ratings: ratings.collect(), total_rating_count: library.total_rating_count }
    }

    fn find_position(&self, row_index: u32) -> Option<usize> {
        self.row_indices.binary_search(&row_index).ok()
    }
}
