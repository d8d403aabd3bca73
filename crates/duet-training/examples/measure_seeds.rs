//! Measures where seeded copies of tracks rank on the home screen, for several priors.
//!
//! Usage: `measure_seeds TRAIN MODEL_DIR LISTENER_COUNT [--log-transform]`

use std::path::Path;

use anyhow::{Result, bail};
use duet_dpf::serve_row;
use duet_model::{
    GramSums, IndexedPredictor, Library, Participation, RankedTrack, Rating, Row, Rule, Seed, Settings, TrackStatus,
};
use duet_training::model_file::read_rows;
use duet_training::{Dataset, Plan, PlanOptions, ReadOptions};
use rayon::prelude::*;

/// Every track at this interval gets a copy, as do the listeners' best tracks.
const COPY_INTERVAL: usize = 100;

type GetPrior<'a> = dyn Fn(&RankedTrack) -> u32 + 'a;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [training_path, model_directory, listener_count, flags @ ..] = &arguments[..] else {
        bail!("usage: measure_seeds TRAIN MODEL_DIR LISTENER_COUNT [--log-transform]");
    };
    let options = ReadOptions { log_transform: flags == ["--log-transform"], ..ReadOptions::default() };
    let (dataset, _) = Dataset::read(Path::new(training_path), None, options)?;
    let Plan { dataset, settings, .. } =
        &Plan::new(dataset, PlanOptions { rule: Rule::Ranking, ..Default::default() })?;
    let rows = Vec::from_iter(read_rows(&Path::new(model_directory).join("model.npy"))?.iter().map(serve_row));
    let gram = GramSums::from_rows(settings, rows.iter().copied()).compute_gram();
    let (listeners, row_count) = (&dataset.ratings[..listener_count.parse()?], rows.len() as u32);
    let rank_tracks = |predictor: &IndexedPredictor, ratings: &[Rating], copies: std::ops::Range<u32>| {
        let is_unrated = |row| row < row_count && ratings.binary_search_by_key(&row, |rating| rating.row).is_err();
        let library = Library::select_ratings(settings, &Participation::default(), ratings);
        let tracks = predictor.rank_tracks(&library, |row| is_unrated(row) || copies.contains(&row), 600);
        Vec::from_iter(tracks.iter().map(|track| track.row))
    };
    let predictor = IndexedPredictor::new(settings, &gram, rows.iter().copied());
    let best_rows: Vec<u32> = listeners.par_iter().map(|ratings| rank_tracks(&predictor, ratings, 0..0)[0]).collect();
    let sources = Vec::from_iter(best_rows.iter().copied().chain((0..row_count).step_by(COPY_INTERVAL)));
    let sample = row_count + best_rows.len() as u32..row_count + sources.len() as u32;
    let get_priors: [(&str, &GetPrior); _] = [
        ("1", &|_| 1),
        ("256", &|_| 256),
        ("1,024", &|_| 1024),
        ("default", &|track| Seed::estimate_prior(&track.embedding, gram.get_typical_rater_count())),
        ("own count", &|track| track.rater_count),
    ];
    println!(
        "prior     the copy of the best track: median rank, in the top 10    1% of new tracks: share of the top 10"
    );
    for (name, get_prior) in get_priors {
        let copies = sources.iter().map(|&source| seed_copy(settings, &rows[source as usize], get_prior));
        let predictor = IndexedPredictor::new(settings, &gram, rows.iter().copied().chain(copies));
        let measure_listener = |(index, ratings): (usize, &Vec<Rating>)| {
            let copy = row_count + index as u32;
            let rank = rank_tracks(&predictor, ratings, copy..copy + 1).iter().position(|&row| row == copy);
            let best = &rank_tracks(&predictor, ratings, sample.clone())[..10];
            (rank.unwrap_or(600) + 1, best.iter().filter(|row| sample.contains(row)).count())
        };
        let (mut ranks, counts): (Vec<_>, Vec<_>) = listeners.par_iter().enumerate().map(measure_listener).unzip();
        ranks.sort_unstable();
        let get_percentage = |count: usize| 100.0 * count as f64 / ranks.len() as f64;
        println!(
            "{name:<10}{:>39}{:>14.1}%{:>40.1}%",
            ranks[ranks.len() / 2],
            get_percentage(ranks.partition_point(|&rank| rank <= 10)),
            get_percentage(counts.iter().sum()) / 10.0
        );
    }
    Ok(())
}

/// Returns a row that is seeded with the embedding of `row`.
fn seed_copy(settings: &Settings, row: &Row, get_prior: &GetPrior) -> Row {
    let (track, bias) = (RankedTrack::decode(settings, row), RankedTrack::decode_bias(settings, row));
    let seed = Seed { embedding: track.embedding, bias, prior: get_prior(&track) };
    TrackStatus::Seeded.attach_to_row(serve_row(&seed.encode(settings)))
}
