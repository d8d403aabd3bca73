//! The ratings from which a phone predicts and recommends.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::participation::Participation;
use crate::session::{MAX_RATING_COUNT, Rating};
use crate::settings::{Rule, Settings};

/// At most [`MAX_RATING_COUNT`] of a listener's ratings, in ascending order of rows. It has no `Debug` output.
#[derive(Clone)]
pub struct Library {
    pub(crate) ratings: Vec<Rating>,
    /// The number of sessions by which each rating is older than the newest.
    pub(crate) ages: Vec<u32>,
    /// The number of ratings before the selection.
    pub(crate) total_rating_count: usize,
}

/// The session in which a phone first saw each rating, copied from its history. It has no `Debug` output.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct RatingSessions {
    sessions: BTreeMap<u32, u32>,
    /// The session of any other rating.
    next_session: u32,
}

impl RatingSessions {
    /// Copies the sessions of `ratings` from `participation`.
    pub fn new(participation: &Participation, ratings: &[Rating]) -> Self {
        let sessions =
            ratings.iter().map(|rating| (rating.row, participation.get_rating_session(rating.row))).collect();
        // No catalog has this row.
        Self { sessions, next_session: participation.get_rating_session(u32::MAX) }
    }

    /// Does the same as [`Library::select_ratings`] under the ranking rule.
    pub fn select_library(&self, ratings: &[Rating]) -> Library {
        Library::select_newest(ratings, |rating| self.sessions.get(&rating.row).copied().unwrap_or(self.next_session))
    }
}

impl Library {
    /// Selects from `ratings`, whose rows must be distinct. Their order has no effect. Under the ranking rule newer ratings
    /// come first. Like [`select_rows`](crate::select_rows), it follows the rule of the phone's last session.
    pub fn select_ratings(first_settings: &Settings, participation: &Participation, ratings: &[Rating]) -> Self {
        let is_ranking = participation.rule.unwrap_or(first_settings.rule) == Rule::Ranking;
        Self::select_newest(ratings, |rating| if is_ranking { participation.get_rating_session(rating.row) } else { 0 })
    }

    fn select_newest(ratings: &[Rating], get_session: impl Fn(&Rating) -> u32 + Copy) -> Self {
        let mut sorted_ratings = ratings.to_vec();
        sorted_ratings.sort_by_cached_key(|rating| Reverse(get_session(rating)));
        let newest_session = sorted_ratings.first().map_or(0, get_session);
        let mut selected_ratings = Vec::new();
        for group in sorted_ratings.chunk_by(|left, right| get_session(left) == get_session(right)) {
            selected_ratings.extend(select_quantiles(group, MAX_RATING_COUNT - selected_ratings.len()));
        }
        selected_ratings.sort_unstable_by_key(|rating| rating.row);
        let ages = selected_ratings.iter().map(|rating| newest_session - get_session(rating)).collect();
        Self { ratings: selected_ratings, ages, total_rating_count: ratings.len() }
    }

    /// Returns the selected ratings, whose rows the phone fetches.
    pub fn get_ratings(&self) -> &[Rating] {
        &self.ratings
    }
}

/// Evenly spaced quantiles have the mean and the variance of all `ratings`, which a random sample only estimates.
fn select_quantiles(ratings: &[Rating], max_count: usize) -> Vec<Rating> {
    let mut sorted_ratings = ratings.to_vec();
    sorted_ratings.sort_unstable_by(|left, right| left.value.total_cmp(&right.value).then(left.row.cmp(&right.row)));
    let count = ratings.len().min(max_count) as u64;
    let indices = (0..count).map(|index| (2 * index + 1) * ratings.len() as u64 / (2 * count));
    indices.map(|index| sorted_ratings[index as usize]).collect()
}
