//! `duet demo`.

use std::sync::Arc;

use anyhow::Result;
use duet_model::{Rating, Rule};
use duet_training::{Dataset, GeneratorOptions, Plan, PlanOptions, run_training};

use crate::runtime;
use crate::training::{ClusterBackend, ProgressDisplay, print_plan};

/// Enough listeners for the embeddings to learn, and few enough for a short run on two cores.
const RATINGS: GeneratorOptions =
    GeneratorOptions { seed: 1, user_count: 1_200, track_count: 300, ratings_per_user: 40..=100, zipf_exponent: 0.85 };
/// Every phone uploads once, in one of 6 rounds.
const ROUND_SIZE: u32 = RATINGS.user_count / 6;
/// The listener whose tracks are shown, and the lengths of the two lists.
const SHOWN_USER: usize = 0;
const FAVORITE_COUNT: usize = 5;
const RECOMMENDATION_COUNT: usize = 10;

/// Start a local cluster, train privately on generated ratings, and recommend tracks to one phone
#[derive(clap::Args)]
#[command(after_help = "Example:\n  duet demo")]
pub struct Arguments {}

pub fn run(Arguments {}: Arguments) -> Result<()> {
    let options =
        PlanOptions { rule: Rule::Ranking, epoch_count: 1, max_round_size: ROUND_SIZE, ..PlanOptions::default() };
    let plan = Arc::new(Plan::new(Dataset::generate(&RATINGS), options)?);
    print_plan(&plan);
    let recommendations = runtime::block_on(async {
        let display = ProgressDisplay::new(&plan);
        let mut backend = ClusterBackend::start(plan.clone(), display.clone()).await?;
        println!("Each phone of a round fetches its rows and uploads an update. Neither operator sees which rows.\n");
        run_training(&plan, &mut backend, |progress| display.show_progress(progress)).await?;
        backend.recommend_tracks(SHOWN_USER, RECOMMENDATION_COUNT).await
    })?;

    let mut favorites = plan.dataset.ratings[SHOWN_USER].clone();
    favorites.sort_by(|left, right| right.value.total_cmp(&left.value));
    println!("\n{} rated these tracks highest:", plan.dataset.user_ids[SHOWN_USER]);
    print_tracks(&plan.dataset, &favorites[..FAVORITE_COUNT], "stars");
    println!("\nTheir phone searched the index privately. Its top {RECOMMENDATION_COUNT} from the whole catalog:");
    print_tracks(&plan.dataset, &recommendations, "stars predicted");
    println!("\nThe cluster has stopped. To train on your own ratings, run `duet train RATINGS --test FILE`.");
    Ok(())
}

fn print_tracks(dataset: &Dataset, ratings: &[Rating], unit: &str) {
    for rating in ratings {
        println!("  {:<10} {:.1} {unit}", dataset.track_ids[rating.row as usize], rating.value);
    }
}
