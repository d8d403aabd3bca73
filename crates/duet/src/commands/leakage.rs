//! `duet leakage`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::value_parser;
use duet_training::leakage::{
    LeakageReport, MAX_LINKING_RATE, MAX_NAMING_ADVANTAGE, MAX_RARE_TRACK_EXCESS, evaluate_leakage,
};
use duet_training::{Dataset, GeneratorOptions, PlanOptions};

use crate::training::{PlanArguments, ProgressDisplay, print_plan};

/// Measure what one operator can infer from the lists and the published versions
///
/// Trains in plaintext, then tries to group rows by phone and to name their devices. Fails if more than 1% of the links
/// are right, if naming is right more than twice as often as chance, or if a device's rare tracks are named more than 2
/// percentage points above chance.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  duet leakage ratings.csv --round-size 2000\n  \
    duet leakage --listeners 200000 --tracks 10000 --json")]
pub struct Arguments {
    /// A rating file, as for `duet train` [default: generated listeners with 50 to 300 Zipf-distributed ratings]
    ratings: Option<PathBuf>,
    #[command(flatten)]
    plan: PlanArguments,
    /// The most phones in a round [default: the rule's safe minimum, which is 4000 for ranking and 1000 for rating]
    #[arg(long, value_name = "PHONES", value_parser = value_parser!(u32).range(1..))]
    round_size: Option<u32>,
    /// The number of generated listeners
    #[arg(long, default_value_t = 10_000, conflicts_with = "ratings", value_parser = value_parser!(u32).range(1..=2_000_000))]
    listeners: u32,
    /// The number of generated tracks
    #[arg(long, default_value_t = 10_000, conflicts_with = "ratings", value_parser = value_parser!(u32).range(100..=2_000_000))]
    tracks: u32,
    /// Let phones join late and upload unevenly, add ratings during the run, and let some tracks lose most raters
    #[arg(long)]
    churn: bool,
    /// Print one JSON object instead of tables
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let dataset = match &arguments.ratings {
        Some(path) => {
            let (dataset, summary) = arguments.plan.read_dataset(path)?;
            eprint!("{summary}");
            dataset
        }
        None => Dataset::generate(&GeneratorOptions {
            seed: arguments.plan.get_seed(),
            user_count: arguments.listeners,
            track_count: arguments.tracks,
            ratings_per_user: 50..=300,
            zipf_exponent: 1.0,
        }),
    };
    let max_round_size = arguments.round_size.unwrap_or(arguments.plan.get_rule().get_safe_round_size());
    let plan = arguments.plan.create_plan(dataset, PlanOptions { max_round_size, ..PlanOptions::default() })?;
    let plan = if arguments.churn { plan.with_churn() } else { plan };
    if !arguments.json {
        print_plan(&plan);
    }
    let display = ProgressDisplay::new(&plan);
    let report = evaluate_leakage(&plan, move |progress| display.show_progress(progress));
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print_report(&report);
    }
    let (linking_rate, naming_advantage) = (report.get_max_linking_rate(), report.get_max_naming_advantage());
    ensure!(
        linking_rate <= MAX_LINKING_RATE,
        "the linking rate is {linking_rate:.4}, above the limit of {MAX_LINKING_RATE}"
    );
    ensure!(
        naming_advantage <= MAX_NAMING_ADVANTAGE,
        "naming succeeds {naming_advantage:.2} times as often as chance, above the limit of {MAX_NAMING_ADVANTAGE}"
    );
    let excess = report.get_max_rare_track_excess();
    ensure!(
        excess <= MAX_RARE_TRACK_EXCESS,
        "rare tracks are named at a rate {excess:.4} above chance, above the limit of {MAX_RARE_TRACK_EXCESS}"
    );
    Ok(())
}

fn print_report(report: &LeakageReport) {
    if let Some(test_rmse) = report.test_rmse {
        println!("test RMSE {test_rmse:.4}");
    }
    println!("{} times a row had a single contributor in a round", report.singleton_update_count);
    for (title, outcomes) in [
        ("Linking singleton updates", &report.linking),
        ("Linking from ratings only (no limit applies)", &report.rated_linking),
        ("Naming a contributor", &report.naming),
        ("Naming ten rare tracks of a device", &report.rare_tracks),
    ] {
        if outcomes.is_empty() {
            continue;
        }
        println!("\n{title:<50}{:>9}{:>9}{:>9}{:>7}", "guesses", "right", "chance", "ratio");
        for outcome in outcomes {
            let (success, chance) = (100.0 * outcome.success_rate, 100.0 * outcome.chance_rate);
            let advantage = outcome.get_advantage();
            println!("  {:<48}{:>9}{success:>8.2}%{chance:>8.2}%{advantage:>7.2}", outcome.method, outcome.guess_count);
        }
    }
}
