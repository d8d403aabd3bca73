//! Synthetic ratings with low-rank structure and Zipf-distributed track popularity.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use duet_model::Rating;
use rand::{Rng, RngExt};
use rand_distr::{StandardNormal, Zipf};
use rayon::prelude::*;

use crate::plan::derive_rng;
use crate::{Dataset, TestRating};

/// Number of latent factors behind the ratings.
const FACTOR_COUNT: usize = 4;
/// The share of each user's ratings that is held out.
const TEST_SHARE: f64 = 0.1;

/// The shape of a generated data set.
#[derive(Clone, Debug)]
pub struct GeneratorOptions {
    /// Determines the whole data set.
    pub seed: u64,
    /// Number of users.
    pub user_count: u32,
    /// Number of tracks. Row 0 is the most popular.
    pub track_count: u32,
    /// Ratings of one user, held-out ones included. At most half of the tracks are used.
    pub ratings_per_user: RangeInclusive<u32>,
    /// Exponent of the track popularity distribution. Must not be negative.
    pub zipf_exponent: f64,
}

/// The latent parameters of a user or a track.
struct Latent {
    bias: f32,
    factors: [f32; FACTOR_COUNT],
}

impl Dataset {
    /// Generates ratings of 1 to 5 stars, and holds out a tenth of them.
    ///
    /// # Panics
    ///
    /// If there are no tracks, `ratings_per_user` is empty or `zipf_exponent` is negative.
    pub fn generate(options: &GeneratorOptions) -> Self {
        let mut track_rng = derive_rng(options.seed, "tracks", [0, 0]);
        let tracks: Vec<Latent> = (0..options.track_count).map(|_| Latent::sample(&mut track_rng)).collect();
        let (ratings, held_out): (Vec<_>, Vec<_>) =
            (0..options.user_count).into_par_iter().map(|user| generate_user(options, &tracks, user)).unzip();
        Self {
            user_ids: (0..options.user_count).map(|user| format!("listener-{user}")).collect(),
            track_ids: (0..options.track_count).map(|row| format!("track-{row}")).collect(),
            ratings,
            test_ratings: (0..).map(Some).zip(held_out).collect(),
        }
    }
}

/// Returns one user's training ratings and held-out ratings.
fn generate_user(options: &GeneratorOptions, tracks: &[Latent], user: u32) -> (Vec<Rating>, Vec<TestRating>) {
    let mut rng = derive_rng(options.seed, "user", [user.into(), 0]);
    let popularity = Zipf::new(options.track_count.into(), options.zipf_exponent).expect("valid generator options");
    let rating_count = rng.random_range(options.ratings_per_user.clone()).min(options.track_count.div_ceil(2));
    let listener = Latent::sample(&mut rng);
    let mut affinities = BTreeMap::new();
    while affinities.len() < rating_count as usize {
        let row = rng.sample::<f64, _>(popularity) as u32 - 1;
        let affinity: f32 =
            listener.factors.iter().zip(tracks[row as usize].factors).map(|(left, right)| left * right).sum();
        // Listeners more often play the tracks that suit them.
        if rng.random::<f32>() < (0.3 + 0.3 * affinity).max(0.05) {
            affinities.insert(row, affinity);
        }
    }
    let (mut training, mut held_out) = (Vec::new(), Vec::new());
    for (row, affinity) in affinities {
        let track = &tracks[row as usize];
        let noise = 0.6 * rng.sample::<f32, _>(StandardNormal);
        let value = (3.1 + listener.bias + track.bias + affinity + noise).round().clamp(1.0, 5.0);
        if rng.random_bool(TEST_SHARE) {
            held_out.push(TestRating { row: Some(row), unseen_track_id: None, value });
        } else {
            training.push(Rating { row, value });
        }
    }
    (training, held_out)
}

impl Latent {
    fn sample(rng: &mut impl Rng) -> Self {
        let mut sample_normal = |deviation: f32| deviation * rng.sample::<f32, _>(StandardNormal);
        Self { bias: sample_normal(0.4), factors: std::array::from_fn(|_| sample_normal(0.6)) }
    }
}
