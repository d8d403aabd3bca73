//! Generated ratings. They are a function of the seed, the phone and the round of its hits, so a checker can regenerate the fetched rows.

use duet_model::{MAX_RANKING_RATING_COUNT, MAX_RATING_COUNT, Rating, Rule};
use duet_protocol::Round;
use itertools::Itertools;
use rand::seq::{IndexedRandom, SliceRandom, index};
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
    /// The most rated rows that one session fetches.
    max_rating_count: usize,
    /// Every row, from the most popular to the least.
    rows_by_rank: Vec<u32>,
    ranks: Zipf<f64>,
}

impl RatingGenerator {
    /// `rule` is the deployment's.
    pub fn new(scenario: &Scenario, rule: Rule) -> Self {
        let settings = scenario.ratings.clone();
        let mut rows_by_rank: Vec<u32> = (0..scenario.catalog_rows).collect();
        if settings.layout != Layout::Sorted {
            rows_by_rank.shuffle(&mut create_rng(scenario.seed, Stream::Layout, 0));
        }
        let ranks = Zipf::new(scenario.catalog_rows.into(), settings.zipf_exponent).expect("the scenario is validated");
        let max_rating_count = if rule == Rule::Ranking { MAX_RANKING_RATING_COUNT } else { MAX_RATING_COUNT };
        Self { seed: scenario.seed, settings, max_rating_count, rows_by_rank, ranks }
    }

    /// Returns the generator of the scenario's first catalog, and then that after each of its growths.
    pub fn list_generators(scenario: &Scenario, rule: Rule) -> Vec<Self> {
        let mut generators = vec![Self::new(scenario, rule)];
        for change in &scenario.catalog_changes {
            generators.push(generators[generators.len() - 1].grow_catalog(change.catalog_rows));
        }
        generators
    }

    /// The earlier rows keep their order of popularity. Unless the layout is sorted, the new ones get random ranks.
    fn grow_catalog(&self, row_count: u32) -> Self {
        let (mut earlier_rows, mut rng) =
            (self.rows_by_rank.iter().copied(), create_rng(self.seed, Stream::Layout, row_count.into()));
        let mut rows_by_rank = Vec::from_iter(0..row_count);
        if self.settings.layout != Layout::Sorted {
            rows_by_rank.shuffle(&mut rng);
        }
        for row in rows_by_rank.iter_mut().filter(|row| (**row as usize) < self.rows_by_rank.len()) {
            *row = earlier_rows.next().expect("each earlier row has a rank");
        }
        let ranks = Zipf::new(row_count.into(), self.settings.zipf_exponent).expect("the scenario is validated");
        Self { settings: self.settings.clone(), rows_by_rank, ranks, ..*self }
    }

    /// Returns the ratings of `phone` in the order of their rows. There are at most as many as one session uses.
    /// With a `hit_round`, they include that round's new hits.
    pub fn generate_ratings(&self, phone: PhoneId, hit_round: Option<Round>) -> Vec<Rating> {
        let mut rng = create_rng(self.seed, Stream::Ratings, phone.0.into());
        let rows = self.draw_rows(hit_round, &mut rng);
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
    pub fn generate_rows(&self, phone: PhoneId, hit_round: Option<Round>) -> Vec<u32> {
        self.draw_rows(hit_round, &mut create_rng(self.seed, Stream::Ratings, phone.0.into()))
    }

    /// Returns the `count` most popular rows, in ascending order.
    pub fn list_popular_rows(&self, count: usize) -> Vec<u32> {
        self.rows_by_rank.iter().copied().take(count).sorted_unstable().collect()
    }

    /// Draws up to `count` distinct rows from the less popular half of the catalog.
    pub fn draw_unpopular_rows(&self, count: usize, rng: &mut impl Rng) -> Vec<u32> {
        self.rows_by_rank[self.rows_by_rank.len() / 2..].sample(rng, count).copied().sorted_unstable().collect()
    }

    fn list_new_hits(&self, round: Round) -> impl Iterator<Item = u32> {
        let row_count = self.rows_by_rank.len();
        let count = row_count.min(self.max_rating_count).min(self.settings.new_hit_count as usize);
        index::sample(&mut create_rng(self.seed, Stream::Hits, round.0), row_count, count)
            .into_iter()
            .map(|row| row as u32)
    }

    /// Hits come on top of the phone's own count, and displace other rows only at the limit of a session.
    fn draw_rows(&self, hit_round: Option<Round>, rng: &mut impl Rng) -> Vec<u32> {
        let Ratings { min_count, max_count, hot_row_count, layout, .. } = self.settings;
        let row_count = self.rows_by_rank.len();
        let hits: Vec<u32> = hit_round.into_iter().flat_map(|round| self.list_new_hits(round)).collect();
        let own_count = rng.random_range(min_count..=max_count).max(hot_row_count) as usize;
        let count = (own_count + hits.len()).min(self.max_rating_count).min(row_count);
        let mut popular_rows = self.rows_by_rank.iter().copied();
        let mut rows = FxHashSet::with_capacity_and_hasher(2 * count, FxBuildHasher);
        rows.extend(hits);
        rows.extend(popular_rows.by_ref().take((count - rows.len()).min(hot_row_count as usize)));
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
        RatingGenerator::new(scenario, Rule::BuiltIn)
            .generate_ratings(PhoneId(phone), None)
            .iter()
            .map(|rating| rating.row)
            .collect()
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
            let ratings = Ratings { min_count: count, max_count: count, zipf_exponent, layout, ..Ratings::default() };
            let scenario = Scenario { catalog_rows, ratings, ..parse_tables("").unwrap() };
            let rows = list_rows(&scenario, phone);
            prop_assert_eq!(rows.len() as u32, count.min(catalog_rows).min(300));
            prop_assert!(rows.is_sorted_by(|left, right| left < right) && rows.iter().all(|&row| row < catalog_rows));
            prop_assert_eq!(rows, RatingGenerator::new(&scenario, Rule::BuiltIn).generate_rows(PhoneId(phone), None));
        }
    }

    #[test]
    fn every_phone_rates_the_hot_rows() {
        let scenario = parse_tables("[ratings]\nhot_row_count = 3\nlayout = 'sorted'\nzipf_exponent = 0").unwrap();
        assert!((0..50).all(|phone| list_rows(&scenario, phone).starts_with(&[0, 1, 2])));
    }

    #[test]
    fn the_hits_of_a_round_are_the_same_for_every_phone_and_new_in_the_next() {
        let tables = "[ratings]\nnew_hit_count = 5\nzipf_exponent = 0\n[updates]\nsource = 'uniform'";
        let generator =
            RatingGenerator::new(&Scenario { catalog_rows: 100_000, ..parse_tables(tables).unwrap() }, Rule::BuiltIn);
        let find_common_rows = |hit_round| {
            let rated_rows: Vec<_> = (0..50).map(|phone| generator.generate_rows(PhoneId(phone), hit_round)).collect();
            assert!(rated_rows.iter().all(|rows| rows.len() <= MAX_RATING_COUNT));
            rated_rows[0].iter().copied().filter(|row| rated_rows.iter().all(|rows| rows.contains(row))).collect()
        };
        let common_rows: [Vec<u32>; 3] = [None, Some(Round(0)), Some(Round(1))].map(find_common_rows);
        assert_eq!(common_rows.each_ref().map(Vec::len), [0, 5, 5]);
        assert!(common_rows.iter().flatten().all_unique());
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
