//! Measures the range check, the device limit and the guard on a rating file, in plaintext.
//!
//! Usage: `measure_guard TRAIN TEST (rating | ranking) ROUNDS_PER_EPOCH MODE`. The mode is `honest EPOCHS`, `one-upload ROUND...` or
//! `persistent FIRST_ROUND ROUND_COUNT`.

use std::path::Path;

use anyhow::{Result, bail};
use duet_model::{DIMENSION, MAX_RATING_COUNT, MAX_UNIT, NoiseSettings, Rule, UploadLimits};
use duet_protocol::ParameterOptions;
use duet_training::hostile::{HostileValues, select_target_rows};
use duet_training::{Dataset, PlaintextBackend, Plan, PlanOptions, ReadOptions, measure_rmse};

const USAGE: &str = "usage: measure_guard TRAIN TEST (rating | ranking) ROUNDS_PER_EPOCH \
    (honest EPOCHS | one-upload ROUND... | persistent FIRST_ROUND ROUND_COUNT)";
/// RMSE is measured hundreds of times, so it covers a sample of the users.
const MAX_TEST_USER_COUNT: usize = 3_000;
/// The rounds that follow the faulty upload's before the model is measured.
const RECOVERY_ROUND_COUNT: u64 = 5;

const fn scale_limits(embedding: f64, bias: f64, count: f64, activity: f64) -> HostileValues {
    HostileValues::Scaled { embedding, bias, count, activity }
}

/// Each kind of upload, and its number of rows. The multiples are about the largest that the check usually admits.
const UPLOADS: [(&str, HostileValues, usize); 12] = [
    ("random", HostileValues::Random, 300),
    ("128 units", HostileValues::Large(128.0), 300),
    ("negative counts", HostileValues::NegativeCounts, 300),
    ("hit with usual values", HostileValues::create_hit(0.33, 0.1, 1.0), 300),
    ("hit with large values", HostileValues::create_hit(0.33, 0.5, 3.0), 300),
    ("at the limits", scale_limits(1.0, 1.0, 1.0, 1.0), 300),
    ("4 times the limits", scale_limits(4.0, 4.0, 4.0, 3.0), 300),
    ("4 times, no counts", scale_limits(4.0, 4.0, 0.0, 0.0), 300),
    ("4 times, counts of -4", scale_limits(4.0, 4.0, -4.0, 0.0), 300),
    ("6 times the bias alone", scale_limits(0.0, 6.0, 0.0, 0.0), 300),
    ("20 times in 10 rows", scale_limits(15.0, 20.0, 0.0, 0.0), 10),
    ("28 times in 1 row", scale_limits(25.0, 28.0, 0.0, 0.0), 1),
];

/// Uploads that only a check of some rows admits.
const UNCHECKED_UPLOADS: [(&str, HostileValues, usize); 2] = [
    ("unchecked, 120 times", scale_limits(120.0, 120.0, 0.0, 0.0), 50),
    ("unchecked, garbage", scale_limits(1e6, 1e6, 1.0, 1.0), 50),
];

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [training_path, test_path, rule, rounds_per_epoch, mode, numbers @ ..] = &arguments[..] else { bail!(USAGE) };
    let rule = match rule.as_str() {
        "rating" => Rule::BuiltIn,
        "ranking" => Rule::Ranking,
        _ => bail!(USAGE),
    };
    let numbers: Vec<u32> = numbers.iter().map(|number| number.parse()).collect::<Result<_, _>>()?;
    let (mut dataset, _) = Dataset::read(Path::new(training_path), Some(Path::new(test_path)), ReadOptions::default())?;
    let stride = dataset.test_ratings.len().div_ceil(MAX_TEST_USER_COUNT).max(1);
    dataset.test_ratings = std::mem::take(&mut dataset.test_ratings).into_iter().step_by(stride).collect();
    let max_round_size = (dataset.ratings.len() as u32).div_ceil(rounds_per_epoch.parse()?);
    let options = PlanOptions { max_round_size, epoch_count: 60, rule, ..PlanOptions::default() };
    match (mode.as_str(), &numbers[..]) {
        ("honest", &[epoch_count]) => measure_honest_runs(&dataset, PlanOptions { epoch_count, ..options })?,
        ("one-upload", rounds) => {
            let plan = Plan::new(dataset, options)?;
            rounds.iter().for_each(|&round| measure_forgeries(&plan, round.into(), 1));
        }
        ("persistent", &[first_round, round_count]) => {
            measure_forgeries(&Plan::new(dataset, options)?, first_round.into(), round_count.into());
        }
        _ => bail!(USAGE),
    }
    Ok(())
}

/// Prints what stops or reverses each kind of honest traffic, and the norms of its contributions.
fn measure_honest_runs(dataset: &Dataset, options: PlanOptions) -> Result<()> {
    let print_run = |name: &str, plan: Plan, max_staleness| {
        // The guard tests nothing in a catalog whose rows are all checked.
        let options = ParameterOptions { checks_every_row: Some(false), ..ParameterOptions::default() };
        let mut backend = PlaintextBackend::new(&plan).with_staleness(max_staleness).with_options(options);
        let (mut norms, mut reversal_count) = (Vec::new(), 0);
        for (round, users) in (0..).zip(&plan.schedule.rounds) {
            backend.run_observed_round(round, users, |_, update| {
                let squares = update.rows.iter().map(|(_, row)| row[..DIMENSION].iter().map(|lane| lane * lane).sum());
                norms.extend(squares.map(i32::isqrt));
            });
            reversal_count += backend.get_findings().reversals.len();
        }
        norms.sort_unstable();
        let quantiles = [0.5, 0.9, 0.99].map(|share| norms[(share * norms.len() as f64) as usize]);
        let limit = UploadLimits::from_settings(&plan.settings).map_or(0, |limits| limits.max_embedding_norm);
        println!(
            "{name:<14} RMSE {:.4}, {reversal_count} reversals, {:?}, limit {limit}, p50, p90 and p99 of norms {quantiles:?}",
            get_rmse(&plan, &backend),
            backend.get_unlisted_counts()
        );
    };
    let create_plan = || Plan::new(dataset.clone(), options.clone());
    print_run("default", create_plan()?, 0);
    let mut plan = create_plan()?;
    plan.settings.unit = MAX_UNIT;
    print_run("unit 64", plan, 0);
    print_run("churn", create_plan()?.with_churn(), 0);
    print_run("staleness 15", create_plan()?, 15);
    if options.rule == Rule::BuiltIn {
        let noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: options.epoch_count });
        print_run("noise 1", Plan::new(dataset.clone(), PlanOptions { noise, ..options })?, 0);
    }
    Ok(())
}

/// Prints how far test RMSE is above the clean run's after one device has uploaded in `round_count` rounds from `first_round`.
fn measure_forgeries(plan: &Plan, first_round: u64, round_count: u64) {
    let first_ranks = [0, MAX_RATING_COUNT, (plan.get_row_count() as usize).saturating_sub(MAX_RATING_COUNT)];
    let targets = first_ranks.map(|first_rank| select_target_rows(&plan.dataset, first_rank));
    let (mut backend, end_round) = (PlaintextBackend::new(plan), first_round + round_count);
    backend.run_rounds(0..first_round);
    let run_device = |upload: Option<Vec<_>>, checks_every_row| {
        let options = ParameterOptions { checks_every_row: Some(checks_every_row), ..ParameterOptions::default() };
        let mut backend = backend.clone().with_options(options);
        for round in first_round..end_round + RECOVERY_ROUND_COUNT {
            upload.iter().filter(|_| round < end_round).for_each(|rows| backend.add_upload(0, rows.clone()));
            backend.run_rounds(round..round + 1);
        }
        let counts = backend.get_unlisted_counts();
        (get_rmse(plan, &backend), round_count - counts.rejected_count - counts.deferred_count)
    };
    let (clean_rmse, _) = run_device(None, true);
    println!("round {first_round}: excess RMSE (listed uploads) on the most popular, the next and the rarest rows");
    let uploads =
        UPLOADS.map(|upload| (upload, true)).into_iter().chain(UNCHECKED_UPLOADS.map(|upload| (upload, false)));
    for ((name, values, row_count), checks_every_row) in uploads {
        let cells = targets.each_ref().map(|indices| {
            let (rmse, listed_count) = run_device(
                Some(values.create_upload(plan, &indices[..row_count.min(indices.len())])),
                checks_every_row,
            );
            format!("{:>8.2}% ({listed_count:>3})", 100.0 * (rmse / clean_rmse - 1.0))
        });
        println!("{name:<24}{}", cells.concat());
    }
}

fn get_rmse(plan: &Plan, backend: &PlaintextBackend) -> f64 {
    measure_rmse(&plan.dataset, &plan.settings, backend.get_latest_rows()).expect("the test file has ratings")
}
