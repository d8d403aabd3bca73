//! Recommendation quality on held-out ratings, from the ratings that a phone samples and the rows that it fetches.

use std::collections::BTreeSet;

use duet_model::{Row, Settings};
use rayon::prelude::*;
use serde::Serialize;

use crate::Dataset;
use crate::served_model::ServedModel;

/// Length of the recommendation lists that are scored.
const LIST_LENGTH: usize = 10;
/// The most users whose lists are scored, selected by the hash of their IDs. Each ranks the whole catalog.
const MAX_RANKED_USER_COUNT: usize = 10_000;

/// Normalized discounted cumulative gain of ten recommendations, averaged over users. Every track that
/// the user has not rated is a candidate, and a held-out rating of at least the mean is relevant.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct RankingQuality {
    /// The score of [`ServedModel::recommend_tracks`].
    pub ndcg_at_10: f64,
    /// The score of recommending the tracks with the most training ratings.
    pub popularity_ndcg_at_10: f64,
}

/// Returns the root mean squared error over all held-out ratings, or `None` if there are none. An unseen
/// user is a listener with no ratings, and an unseen track is a row of zeros.
pub fn measure_rmse(dataset: &Dataset, settings: &Settings, rows: &[Row]) -> Option<f64> {
    let model = ServedModel::new(settings, rows);
    // Summed in a fixed order, so that the result does not depend on thread scheduling.
    let squared_errors: Vec<f64> = (dataset.test_ratings.par_iter())
        .map(|(user, held_out)| {
            let ratings = user.map_or(&[][..], |user| &dataset.ratings[user as usize]);
            let predictions = model.predict_ratings(ratings, held_out.iter().map(|test| test.row));
            predictions.iter().zip(held_out).map(|(prediction, test)| f64::from(prediction - test.value).powi(2)).sum()
        })
        .collect();
    let count = dataset.count_test_ratings();
    (count > 0).then(|| (squared_errors.iter().sum::<f64>() / count as f64).sqrt())
}

/// Scores the model's recommendations and a popularity baseline. Returns `None` if no known user has a
/// relevant held-out rating.
pub fn measure_ranking(dataset: &Dataset, settings: &Settings, rows: &[Row]) -> Option<RankingQuality> {
    let model = ServedModel::new(settings, rows);
    let rows_by_popularity = dataset.list_rows_by_popularity();
    let users = list_scored_users(dataset, settings, MAX_RANKED_USER_COUNT);
    let scores: Vec<[f64; 2]> = (users.par_iter())
        .map(|(user, relevant_rows)| {
            let ratings = &dataset.ratings[*user];
            let is_unrated = |row: &u32| ratings.binary_search_by_key(row, |rating| rating.row).is_err();
            let ranked = model.recommend_tracks(ratings, LIST_LENGTH);
            [
                compute_ndcg(ranked.iter().map(|track| track.row), relevant_rows),
                compute_ndcg(rows_by_popularity.iter().copied().filter(is_unrated), relevant_rows),
            ]
        })
        .collect();
    let average_column = |column: usize| scores.iter().map(|pair| pair[column]).sum::<f64>() / scores.len() as f64;
    (!scores.is_empty())
        .then(|| RankingQuality { ndcg_at_10: average_column(0), popularity_ndcg_at_10: average_column(1) })
}

/// Returns up to `max_count` known users, selected by the hash of their IDs, each with the rows of its relevant held-out ratings.
pub fn list_scored_users(dataset: &Dataset, settings: &Settings, max_count: usize) -> Vec<(usize, Vec<Option<u32>>)> {
    let users = dataset.test_ratings.iter().filter_map(|(user, held_out)| {
        let liked = held_out.iter().filter(|test| f64::from(test.value) >= settings.rating_mean);
        let relevant_tracks = BTreeSet::from_iter(liked.map(|test| (test.row, test.unseen_track_id)));
        let relevant_rows = Vec::from_iter(relevant_tracks.into_iter().map(|(row, _)| row));
        (!relevant_rows.is_empty()).then_some(((*user)? as usize, relevant_rows))
    });
    let mut users = Vec::from_iter(users);
    users.sort_by_cached_key(|(user, _)| *blake3::hash(dataset.user_ids[*user].as_bytes()).as_bytes());
    users.truncate(max_count);
    users
}

/// Returns the NDCG@10 of one list. `None` is a relevant track that no list can hold.
pub fn compute_ndcg(ranked_rows: impl Iterator<Item = u32>, relevant_rows: &[Option<u32>]) -> f64 {
    let discounts = || (0..LIST_LENGTH).map(|index| 1.0 / (index as f64 + 2.0).log2());
    let hits = ranked_rows.zip(discounts()).filter(|(row, _)| relevant_rows.contains(&Some(*row)));
    hits.map(|(_, discount)| discount).sum::<f64>() / discounts().take(relevant_rows.len()).sum::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TestRating;

    #[test]
    fn ndcg_discounts_by_position() {
        assert_eq!(compute_ndcg([7, 8].into_iter(), &[Some(8), Some(7)]), 1.0);
        assert_eq!(compute_ndcg([1, 2, 7].into_iter(), &[Some(7)]), 0.5);
        assert_eq!(compute_ndcg(0..20, &[Some(10), None]), 0.0);
    }

    #[test]
    fn rmse_includes_unseen_users_and_tracks() {
        let settings = Settings { rating_mean: 3.0, ..Settings::default() };
        let mut dataset = Dataset::default();
        assert_eq!(measure_rmse(&dataset, &settings, &[]), None);
        let held_out = vec![
            TestRating { row: None, unseen_track_id: Some(1), value: 5.0 },
            TestRating { row: Some(0), unseen_track_id: None, value: 3.0 },
        ];
        dataset.test_ratings.insert(None, held_out);
        assert_eq!(measure_rmse(&dataset, &settings, &[[0; _]]), Some(2_f64.sqrt()));
    }
}
