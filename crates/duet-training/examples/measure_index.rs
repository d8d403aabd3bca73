//! Compares the index with an exhaustive scan, on a catalog made of rotated copies of a trained model.
//!
//! Usage: `measure_index TRAIN TEST MODEL_DIR COPY_COUNT LISTENER_COUNT [--log-transform]`
//!
//! Each listener belongs to one copy. The head is the most popular 1% of the tracks.

use std::path::Path;
use std::time::Instant;

use anyhow::{Result, bail};
use duet_dpf::serve_row;
use duet_model::{
    DIMENSION, GramSums, IndexedPredictor, Library, Participation, Predictor, Rating, Recommendation, Row, Settings,
    Vector, add_scaled, dot,
};
use duet_training::model_file::read_rows;
use duet_training::{Dataset, Plan, PlanOptions, ReadOptions, compute_ndcg, list_scored_users};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

type Ranker<'a> = dyn Fn(&Library, &dyn Fn(u32) -> bool) -> Vec<Recommendation> + Sync + 'a;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [training_path, test_path, model_directory, copy_count, listener_count, flags @ ..] = &arguments[..] else {
        bail!("usage: measure_index TRAIN TEST MODEL_DIR COPY_COUNT LISTENER_COUNT [--log-transform]");
    };
    let (copy_count, listener_count): (u32, usize) = (copy_count.parse()?, listener_count.parse()?);
    let options = ReadOptions { log_transform: flags == ["--log-transform"], ..ReadOptions::default() };
    let (dataset, _) = Dataset::read(Path::new(training_path), Some(Path::new(test_path)), options)?;
    let plan = Plan::new(dataset, PlanOptions { rule: duet_model::Rule::Ranking, ..PlanOptions::default() })?;
    let Plan { dataset, settings, .. } = &plan;
    let model = read_rows(&Path::new(model_directory).join("model.npy"))?;
    let rows: Vec<Row> = (0..copy_count).into_par_iter().flat_map_iter(|copy| rotate_rows(&model, copy)).collect();
    let gram = GramSums::from_rows(settings, rows.iter().copied()).compute_gram();
    let measure = |name: &str, rank: &Ranker| {
        let [all, tail_hits, tail_list] = measure_ndcg(dataset, settings, copy_count, listener_count, rank);
        println!("{name:<12}{all:>12.4}{tail_hits:>20.4}{tail_list:>16.4}");
    };
    let start_time = Instant::now();
    let indexed = IndexedPredictor::new(settings, &gram, rows.iter().copied());
    println!("{} rows, indexed in {:.1?}", rows.len(), start_time.elapsed());
    println!("NDCG@10       all tracks  head is irrelevant  head excluded");
    measure("index", &|library, is_candidate| indexed.rank_tracks(library, is_candidate, 10));
    drop(indexed);
    let predictor = Predictor::new(settings, Some(&gram), (0..).zip(rows).collect());
    measure("exhaustive", &|library, is_candidate| predictor.rank_tracks(library, is_candidate, 10));
    Ok(())
}

/// Returns `rows` as they are served, after a random rotation unless `copy` is 0.
fn rotate_rows(rows: &[Row], copy: u32) -> Vec<Row> {
    let (mut rng, mut basis) = (StdRng::seed_from_u64(copy.into()), Vec::<Vector>::new());
    for index in 0..DIMENSION {
        let mut axis: Vector =
            std::array::from_fn(|lane| if copy == 0 { f32::from(lane == index) } else { rng.random_range(-1.0..1.0) });
        basis.iter().for_each(|other| {
            let projection = dot(&axis, other);
            add_scaled(&mut axis, -projection, other);
        });
        basis.push(axis.map(|value| value / dot(&axis, &axis).sqrt()));
    }
    let rotate_row = |row: &Row| {
        let sums: Vector = std::array::from_fn(|lane| row[lane] as f32);
        serve_row(&std::array::from_fn(|lane| {
            basis.get(lane).map_or(row[lane], |axis| dot(axis, &sums).round() as i32)
        }))
    };
    rows.iter().map(rotate_row).collect()
}

/// Returns the NDCG over all tracks, with no hit in the head, and with the head excluded from the lists too.
fn measure_ndcg(
    dataset: &Dataset,
    settings: &Settings,
    copy_count: u32,
    listener_count: usize,
    rank: &Ranker,
) -> [f64; 3] {
    let track_count = dataset.track_ids.len() as u32;
    let mut is_head = vec![false; track_count as usize];
    dataset.list_rows_by_popularity()[..track_count as usize / 100]
        .iter()
        .for_each(|&row| is_head[row as usize] = true);
    let is_tail = |row: u32| !is_head[(row % track_count) as usize];
    let users = list_scored_users(dataset, settings, listener_count);
    let score_user = |(user, relevant_rows): &(usize, Vec<Option<u32>>)| {
        let offset = *user as u32 % copy_count * track_count;
        let ratings =
            Vec::from_iter(dataset.ratings[*user].iter().map(|rating| Rating { row: rating.row + offset, ..*rating }));
        let library = Library::select_ratings(settings, &Participation::default(), &ratings);
        let is_unrated = |row: u32| {
            row.wrapping_sub(offset) >= track_count || ratings.binary_search_by_key(&row, |rating| rating.row).is_err()
        };
        let relevant_rows = Vec::from_iter(relevant_rows.iter().map(|row| row.map(|row| row + offset)));
        let tail_rows = Vec::from_iter(relevant_rows.iter().copied().filter(|row| row.is_none_or(is_tail)));
        let (list, tail_list) = (rank(&library, &is_unrated), rank(&library, &|row| is_unrated(row) && is_tail(row)));
        [(&list, &relevant_rows), (&list, &tail_rows), (&tail_list, &tail_rows)].map(|(list, relevant)| {
            (!relevant.is_empty()).then(|| compute_ndcg(list.iter().map(|track| track.row), relevant))
        })
    };
    let scores: Vec<_> = users.par_iter().map(score_user).collect();
    std::array::from_fn(|column| {
        let values = Vec::from_iter(scores.iter().filter_map(|scores| scores[column]));
        values.iter().sum::<f64>() / values.len() as f64
    })
}
