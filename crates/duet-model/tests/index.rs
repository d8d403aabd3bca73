//! The index: its limits, its bytes, and what a phone finds in it.

use std::collections::BTreeSet;

use duet_model::{
    ACTIVITY_LANE, COUNT_LANE, DIMENSION, FETCHED_PAGE_COUNT, Gram, GramSums, Index, IndexShape, IndexedPredictor,
    Page, Predictor, PublicIndex, Rating, RatingSessions, Recommendation, Row, Rule, Settings, TrackCache,
};
use proptest::prelude::*;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

/// The tracks of a genre have the same row index modulo this.
const GENRE_COUNT: u32 = 500;

fn create_settings() -> Settings {
    Settings { rule: Rule::Ranking, ..Settings::default() }
}

/// Returns rows whose rater counts fall with their indices.
fn generate_rows(row_count: u32) -> Vec<Row> {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut draw_vector = || -> [i32; DIMENSION] { std::array::from_fn(|_| rng.random_range(-100..=100)) };
    let genres = Vec::from_iter((0..GENRE_COUNT).map(|_| draw_vector()));
    let create_row = |index: u32| {
        let (genre, noise, mut row) = (&genres[(index % GENRE_COUNT) as usize], draw_vector(), [0; _]);
        let rater_count = 20 + 4_000_000 / (index as i32 + 20_000);
        (0..DIMENSION).for_each(|lane| row[lane] = (3 * genre[lane] + 2 * noise[lane]) * rater_count / 1000);
        (row[COUNT_LANE], row[ACTIVITY_LANE]) = (rater_count, rater_count);
        row
    };
    (0..row_count).map(create_row).collect()
}

fn compute_gram(rows: &[Row]) -> Gram {
    GramSums::from_rows(&Settings::default(), rows.iter().copied()).compute_gram()
}

fn refresh_cache(index: &Index, rows: &[Row], ratings: &[Rating]) -> TrackCache {
    let library = RatingSessions::default().select_library(ratings);
    let own_rows = Vec::from_iter(library.get_ratings().iter().map(|rating| Some(rows[rating.row as usize])));
    let own = index.public.locate_tracks(&create_settings(), &library, &own_rows);
    assert!(own.page_indices.len() <= FETCHED_PAGE_COUNT);
    let pages: Vec<Page> = own.page_indices.iter().map(|&page| index.pages[page as usize]).collect();
    TrackCache::new(&index.public, own, &pages, ratings, RatingSessions::default())
}

fn list_rows(tracks: &[Recommendation]) -> BTreeSet<u32> {
    tracks.iter().map(|track| track.row).collect()
}

fn list_indexed_rows(index: &Index) -> Vec<u32> {
    index.public.list_rows().chain(index.pages.iter().flatten().filter_map(|entry| entry.get_row())).collect()
}

#[test]
fn a_cache_finds_the_tracks_of_an_exhaustive_scan_also_outside_the_public_part() {
    let (settings, rows) = (create_settings(), generate_rows(60_000));
    let gram = compute_gram(&rows);
    let index = Index::build(&settings, &gram, rows.iter().copied());
    let indexed = IndexedPredictor::new(&settings, &gram, rows.iter().copied());
    let exhaustive = Predictor::new(&settings, Some(&gram), (0..).zip(rows.iter().copied()).collect());
    let public_rows = BTreeSet::from_iter(index.public.list_rows());
    assert!(borsh::object_length(&index.public).unwrap() <= PublicIndex::MAX_SIZE_BYTES);
    for rating_count in [1, 20, 400] {
        let rate = |index: u32| Rating {
            row: 7 + index % 5 + GENRE_COUNT * (119 - index / 5),
            value: 1.0 + (index % 4) as f32,
        };
        let ratings = Vec::from_iter((0..rating_count).map(rate));
        let cache = refresh_cache(&index, &rows, &ratings);
        let (library, predictor) = (cache.select_library(&ratings), cache.create_predictor(&settings));
        for excludes_public_rows in [false, true] {
            let is_candidate = |row| {
                !(excludes_public_rows && public_rows.contains(&row)) && ratings.iter().all(|rating| rating.row != row)
            };
            let actual = predictor.rank_tracks(&library, is_candidate, 10);
            assert!(
                actual == indexed.rank_tracks(&RatingSessions::default().select_library(&ratings), is_candidate, 10)
            );
            let expected = list_rows(&exhaustive.rank_tracks(&library, is_candidate, 20));
            let shared_count = list_rows(&actual).intersection(&expected).count();
            assert!(shared_count >= 9, "shared_count={shared_count} at rating_count={rating_count}");
        }
        let similar_rows = list_rows(&cache.find_similar_tracks(ratings[0].row, |_| true, 50));
        assert_eq!(similar_rows.iter().filter(|&&row| row % GENRE_COUNT == 7 && row != ratings[0].row).count(), 50);
    }
    let mut indexed_rows = list_indexed_rows(&index);
    indexed_rows.sort_unstable();
    assert!(indexed_rows.into_iter().eq(0..60_000));
}

/// Operators with different processors, or with different releases of one RPC version, must build the same bytes.
#[test]
fn an_index_has_the_same_bytes_on_every_platform() {
    let rows = generate_rows(5_000);
    let Index { public, pages } = Index::build(&create_settings(), &compute_gram(&rows), rows.into_iter());
    assert_eq!(blake3::hash(&borsh::to_vec(&(public, pages)).unwrap()).to_hex()[..16], *"43bb4a7289a960c9");
}

#[test]
fn an_index_is_the_same_from_parts_and_on_any_number_of_threads() {
    let (settings, rows) = (create_settings(), generate_rows(5_000));
    let gram = compute_gram(&rows);
    let encode_index = |Index { public, pages }| borsh::to_vec(&(public, pages)).unwrap();
    let expected = encode_index(Index::build(&settings, &gram, rows.iter().copied()));
    for (part_rows, thread_count) in [(1024, 3), (4999, 8)] {
        let mut entries = Index::allocate_entries(rows.len() as u32);
        for ((entries, rows), first_row) in
            entries.chunks_mut(part_rows).zip(rows.chunks(part_rows)).zip((0..).step_by(part_rows))
        {
            entries.copy_from_slice(&Index::encode_rows(&settings, &gram, (first_row..).zip(rows.iter().copied())));
        }
        assert!(
            encode_index(Index::from_entries(&gram, entries, thread_count)) == expected,
            "thread_count={thread_count}"
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn any_rows_give_an_index_that_holds_each_rated_track_once(seed: u64, row_count in 1..400_u32, shift in 0..32) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut draw_row = || std::array::from_fn(|lane| if lane > ACTIVITY_LANE { 0 } else { rng.random::<i32>() >> shift });
        let rows: Vec<Row> = (0..row_count).map(|_| draw_row()).collect();
        let index = Index::build(&create_settings(), &compute_gram(&rows), rows.iter().copied());
        prop_assert_eq!(index.pages.len() as u32, IndexShape::new(row_count).page_count);
        let indexed_rows = list_indexed_rows(&index);
        let distinct_rows = BTreeSet::from_iter(indexed_rows.iter().copied());
        prop_assert_eq!(distinct_rows.len(), indexed_rows.len());
        prop_assert!((0..row_count).all(|row| rows[row as usize][COUNT_LANE] <= 0 || distinct_rows.contains(&row)));
        for ratings in [&[][..], &[Rating { row: 0, value: 5.0 }]] {
            let cache = refresh_cache(&index, &rows, ratings);
            let best = cache.create_predictor(&create_settings()).rank_tracks(&cache.select_library(ratings), |_| true, 10);
            prop_assert!(!best.is_empty() && best.iter().all(|track| track.score.is_finite()));
        }
    }
}
