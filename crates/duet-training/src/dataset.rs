//! Ratings grouped by user, with tracks mapped to rows.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use duet_model::{Rating, Settings};

/// The training ratings of every user, and optional held-out ratings.
#[derive(Clone, Default)]
pub struct Dataset {
    /// The identifier of each user, by user index.
    pub user_ids: Vec<String>,
    /// The identifier of each track, by row index.
    pub track_ids: Vec<String>,
    /// Each user's training ratings, sorted by row, with distinct rows.
    pub ratings: Vec<Vec<Rating>>,
    /// Held-out ratings by user index. `None` collects the users who have no training ratings.
    pub test_ratings: BTreeMap<Option<u32>, Vec<TestRating>>,
}

/// A held-out rating.
#[derive(Clone, Copy)]
pub struct TestRating {
    /// The track's row, or `None` if the track has no training ratings.
    pub row: Option<u32>,
    /// A number that distinguishes the tracks without a `row` from each other.
    pub unseen_track_id: Option<u32>,
    /// The rating.
    pub value: f32,
}

impl Dataset {
    /// Renumbers the rows in the order of their track IDs.
    pub(crate) fn sort_tracks(&mut self) {
        let mut tracks: Vec<(String, usize)> = self.track_ids.drain(..).zip(0..).collect();
        tracks.sort_unstable();
        let mut new_rows = vec![0; tracks.len()];
        for (new_row, (id, old_row)) in (0..).zip(tracks) {
            new_rows[old_row] = new_row;
            self.track_ids.push(id);
        }
        for ratings in &mut self.ratings {
            ratings.iter_mut().for_each(|rating| rating.row = new_rows[rating.row as usize]);
            ratings.sort_unstable_by_key(|rating| rating.row);
        }
        for rating in self.test_ratings.values_mut().flatten() {
            rating.row = rating.row.map(|row| new_rows[row as usize]);
        }
    }

    /// Renumbers the users in the order of their IDs.
    pub(crate) fn sort_users(&mut self) {
        let mut users: Vec<_> = self.user_ids.drain(..).zip(self.ratings.drain(..)).zip(0..).collect();
        users.sort_by(|((left, _), _), ((right, _), _)| left.cmp(right));
        let mut old_test_ratings = std::mem::take(&mut self.test_ratings);
        for (new_user, ((id, ratings), old_user)) in (0..).zip(users) {
            self.user_ids.push(id);
            self.ratings.push(ratings);
            self.test_ratings.extend(old_test_ratings.remove(&Some(old_user)).map(|ratings| (Some(new_user), ratings)));
        }
        self.test_ratings.append(&mut old_test_ratings);
    }

    /// Returns every row, starting with the one that has the most training ratings. Track IDs break ties.
    pub fn list_rows_by_popularity(&self) -> Vec<u32> {
        let mut rating_counts = vec![0_u32; self.track_ids.len()];
        for rating in self.ratings.iter().flatten() {
            rating_counts[rating.row as usize] += 1;
        }
        let mut rows: Vec<u32> = (0..self.track_ids.len() as u32).collect();
        rows.sort_by_key(|&row| (Reverse(rating_counts[row as usize]), &self.track_ids[row as usize]));
        rows
    }

    /// Returns the number of training ratings.
    pub fn count_ratings(&self) -> usize {
        self.ratings.iter().map(Vec::len).sum()
    }

    /// Returns the number of held-out ratings.
    pub fn count_test_ratings(&self) -> usize {
        self.test_ratings.values().map(Vec::len).sum()
    }

    /// Returns the default settings with the mean, deviation and range of the training ratings.
    pub fn derive_settings(&self) -> Settings {
        let values = || self.ratings.iter().flatten().map(|rating| f64::from(rating.value));
        let count = self.count_ratings() as f64;
        let min_rating = values().fold(f64::INFINITY, f64::min);
        let max_rating = values().fold(f64::NEG_INFINITY, f64::max);
        let rating_mean = (values().sum::<f64>() / count).max(min_rating).min(max_rating);
        let deviation = (values().map(|value| (value - rating_mean).powi(2)).sum::<f64>() / count).sqrt();
        // If all ratings are equal, any positive deviation gives the same predictions.
        let rating_deviation = if deviation > 0.0 { deviation } else { 1.0 };
        Settings { rating_mean, rating_deviation, min_rating, max_rating, ..Settings::default() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::GeneratorOptions;

    #[test]
    fn sorting_the_tracks_and_users_keeps_every_rating() {
        let list_ratings = |dataset: &Dataset| -> BTreeSet<_> {
            let training = (dataset.user_ids.iter())
                .zip(&dataset.ratings)
                .flat_map(|(user, ratings)| ratings.iter().map(move |rating| (user, false, rating.row, rating.value)));
            let test = dataset.test_ratings.iter().flat_map(|(user, ratings)| {
                let user = &dataset.user_ids[user.unwrap() as usize];
                ratings.iter().map(move |rating| (user, true, rating.row.unwrap(), rating.value))
            });
            let ratings = training.chain(test);
            ratings
                .map(|(user, is_test, row, value)| {
                    (user.clone(), is_test, dataset.track_ids[row as usize].clone(), value as u8)
                })
                .collect()
        };
        let options =
            GeneratorOptions { seed: 1, user_count: 20, track_count: 30, ratings_per_user: 5..=15, zipf_exponent: 0.5 };
        let mut dataset = Dataset::generate(&options);
        let expected = list_ratings(&dataset);
        dataset.sort_tracks();
        dataset.sort_users();
        assert_eq!(list_ratings(&dataset), expected);
        assert!(dataset.track_ids.is_sorted() && dataset.user_ids.is_sorted());
        assert!(dataset.ratings.iter().all(|ratings| ratings.is_sorted_by_key(|rating| rating.row)));
    }
}
