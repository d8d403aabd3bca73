//! Generated ratings. They are a function of the seed and the phone, so a checker can regenerate the fetched rows.

use duet_model::{MAX_RATING_COUNT, Rating};
use itertools::Itertools;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use rand_distr::Zipf;
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::history::PhoneId;
use crate::random::{Stream, create_rng, hash_index};
use crate::scenario::{Layout, Ratings, Scenario};

/// The longest run of adjacent rows in the clustered layout: a double album.
const MAX_RUN_LENGTH: u32 = 24;
/// After this many draws of rated rows, a phone rates the most popular row that it has not rated. This bounds the work
/// when the exponent is large or the catalog is small.
const MAX_DRAW_COUNT: usize = 4;

pub(crate) struct RatingGenerator {
    seed: u64,
    settings: Ratings,
    /// Every row, from the most popular to the least.
    rows_by_rank: Vec<u32>,
    ranks: Zipf<f64>,
}

impl RatingGenerator {
    pub fn new(scenario: &Scenario) -> Self {
        let settings = scenario.ratings.clone();
        let mut rows_by_rank: Vec<u32> = (0..scenario.catalog_rows).collect();
        if settings.layout != Layout::Sorted {
            rows_by_rank.shuffle(&mut create_rng(scenario.seed, Stream::Layout, 0));
        }
        let ranks = Zipf::new(scenario.catalog_rows.into(), settings.zipf_exponent).expect("the scenario is validated");
        Self { seed: scenario.seed, settings, rows_by_rank, ranks }
    }

    /// Returns the ratings of `phone` in the order of their rows. There are at most as many as one session uses.
    pub fn generate_ratings(&self, phone: PhoneId) -> Vec<Rating> {
        let mut rng = create_rng(self.seed, Stream::Ratings, phone.0.into());
        let rows = self.draw_rows(&mut rng);
        let taste: f32 = rng.random_range(-1.5..1.5);
        let rate = |row: u32| {
            let [quality, style, ..] =
                hash_index(self.seed, row).to_le_bytes().map(|byte| f32::from(byte) / 128.0 - 1.0);
            let value = 3.5 + quality + taste * style + rng.random_range(-0.7..0.7);
            Rating { row, value: value.round().clamp(1.0, 5.0) }
        };
        rows.into_iter().map(rate).collect()
    }

    /// Returns the rows of [`Self::generate_ratings`].
    pub fn generate_rows(&self, phone: PhoneId) -> Vec<u32> {
        self.draw_rows(&mut create_rng(self.seed, Stream::Ratings, phone.0.into()))
    }

    fn draw_rows(&self, rng: &mut impl Rng) -> Vec<u32> {
        let Ratings { min_count, max_count, hot_row_count, layout, .. } = self.settings;
        let row_count = self.rows_by_rank.len();
        let count = (rng.random_range(min_count..=max_count).max(hot_row_count) as usize).min(MAX_RATING_COUNT);
        let count = count.min(row_count);
        let mut popular_rows = self.rows_by_rank.iter().copied();
        let mut rows = FxHashSet::with_capacity_and_hasher(2 * count, FxBuildHasher);
        rows.extend(popular_rows.by_ref().take(count.min(hot_row_count as usize)));
        while rows.len() < count {
            let first_row =
                std::iter::repeat_with(|| self.rows_by_rank[(rng.sample(self.ranks) as usize - 1) % row_count])
                    .take(MAX_DRAW_COUNT)
                    .chain(&mut popular_rows)
                    .find(|row| !rows.contains(row))
                    .expect("fewer rows are rated than exist");
            let run_length = if layout == Layout::Clustered { rng.random_range(1..=MAX_RUN_LENGTH) } else { 1 };
            rows.extend((first_row..row_count as u32).take((count - rows.len()).min(run_length as usize)));
        }
        rows.into_iter().sorted_unstable().collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::scenario::tests::parse_tables;

    fn list_rows(scenario: &Scenario, phone: u32) -> Vec<u32> {
        RatingGenerator::new(scenario).generate_ratings(PhoneId(phone)).iter().map(|rating| rating.row).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn rows_are_distinct_repeatable_and_within_bounds(
            catalog_rows in 1..700u32,
            count in 0..400u32,
            zipf_exponent in 0.0..5.0,
            layout in prop::sample::select(&[Layout::Sorted, Layout::Shuffled, Layout::Clustered]),
            phone: u32,
        ) {
            let ratings = Ratings { min_count: count, max_count: count, zipf_exponent, hot_row_count: 0, layout };
            let scenario = Scenario { catalog_rows, ratings, ..parse_tables("").unwrap() };
            let rows = list_rows(&scenario, phone);
            prop_assert_eq!(rows.len() as u32, count.min(catalog_rows).min(300));
            prop_assert!(rows.is_sorted_by(|left, right| left < right) && rows.iter().all(|&row| row < catalog_rows));
            prop_assert_eq!(rows, RatingGenerator::new(&scenario).generate_rows(PhoneId(phone)));
        }
    }

    #[test]
    fn every_phone_rates_the_hot_rows() {
        let scenario = parse_tables("[ratings]\nhot_row_count = 3\nlayout = 'sorted'\nzipf_exponent = 0").unwrap();
        assert!((0..50).all(|phone| list_rows(&scenario, phone).starts_with(&[0, 1, 2])));
    }

    #[test]
    fn layouts_arrange_the_popular_rows() {
        let sample_rows = |layout: &str| {
            let tables = format!("[ratings]\nmin_count = 300\nzipf_exponent = 1\nlayout = '{layout}'");
            list_rows(&Scenario { catalog_rows: 100_000, ..parse_tables(&tables).unwrap() }, 0)
        };
        let count_adjacent = |rows: Vec<u32>| rows.windows(2).filter(|pair| pair[0] + 1 == pair[1]).count();
        assert!(sample_rows("sorted")[150] < 5_000);
        assert!(sample_rows("shuffled")[150] > 30_000);
        assert!(count_adjacent(sample_rows("shuffled")) < 10);
        assert!(count_adjacent(sample_rows("clustered")) > 240);
    }
}
