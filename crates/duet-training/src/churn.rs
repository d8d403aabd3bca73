//! A population that changes during a run.
//!
//! Every choice is a function of the seed, so nothing is stored for each rating.

use duet_model::Rating;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_distr::StandardNormal;

use crate::plan::derive_rng;
use crate::{Plan, Schedule};

/// The share of users who join in a uniformly random round.
const LATE_USER_SHARE: f64 = 0.3;
/// The standard deviation of the logarithm of a user's upload frequency. The 95th percentile is 10 times the 5th.
const LOG_FREQUENCY_DEVIATION: f64 = 0.7;
/// The share of ratings that are added in a uniformly random round.
const LATE_RATING_SHARE: f64 = 0.2;
/// One track in this many loses most of its raters, in a round in the first half of the run.
const DECLINING_ROW_INTERVAL: u32 = 10;
/// The share of a declining track's raters who remove it.
const REMOVED_RATING_SHARE: f64 = 0.95;

impl Schedule {
    /// Replaces the users of each round by a weighted sample of those who have joined.
    pub(crate) fn apply_churn(&mut self, seed: u64, user_count: u32) {
        let mut rng = derive_rng(seed, "churn of users", [0, 0]);
        let round_count = self.rounds.len();
        let create_user = |user| {
            // The first round must be full.
            let is_late = user >= self.round_size && rng.random_bool(LATE_USER_SHARE);
            let first_round = if is_late { rng.random_range(0..round_count) } else { 0 };
            (user, first_round, (LOG_FREQUENCY_DEVIATION * rng.sample::<f64, _>(StandardNormal)).exp())
        };
        let users: Vec<(u32, usize, f64)> = (0..user_count).map(create_user).collect();
        for (round, list) in self.rounds.iter_mut().enumerate() {
            let get_weight =
                |&(_, first_round, weight): &(u32, usize, f64)| if first_round <= round { weight } else { 0.0 };
            let sample = users.sample_weighted(&mut rng, list.len(), get_weight).expect("no weight is negative");
            *list = sample.map(|&(user, ..)| user).collect();
        }
    }
}

/// Returns the ratings that `user` has added, and not removed, by `round`.
pub(crate) fn filter_ratings(plan: &Plan, round: u64, user: u32) -> Vec<Rating> {
    let progress = round as f64 / plan.schedule.rounds.len() as f64;
    let mut rng = derive_rng(plan.seed, "churn of ratings", [user.into(), 0]);
    let is_present = |rating: &&Rating| {
        let (is_late, added_at) = (rng.random_bool(LATE_RATING_SHARE), rng.random::<f64>());
        let is_removed = rng.random_bool(REMOVED_RATING_SHARE)
            && rating.row.is_multiple_of(DECLINING_ROW_INTERVAL)
            && progress >= derive_rng(plan.seed, "decline", [rating.row.into(), 0]).random_range(0.2..0.5);
        !is_removed && (!is_late || progress >= added_at)
    };
    plan.dataset.ratings[user as usize].iter().filter(is_present).copied().collect()
}
