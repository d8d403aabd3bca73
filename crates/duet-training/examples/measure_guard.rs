//! Measures the guard on a rating file, in plaintext.
//!
//! Usage: `measure_guard TRAIN TEST ROUNDS_PER_EPOCH honest EPOCHS SEED_COUNT`, or with `one-upload ROUND...`,
//! `one-upload-with-noise ROUND...` or `persistent ROUND` as the last arguments.

use std::path::Path;

use anyhow::{Result, bail};
use duet_model::{MAX_RATING_COUNT, MAX_UNIT, NoiseSettings};
use duet_training::hostile::{HostileValues, select_target_rows};
use duet_training::{Dataset, PlaintextBackend, Plan, PlanOptions, ReadOptions, measure_rmse};

const USAGE: &str = "usage: measure_guard TRAIN TEST ROUNDS_PER_EPOCH \
    (honest EPOCHS SEED_COUNT | one-upload ROUND... | one-upload-with-noise ROUND... | persistent ROUND)";
/// RMSE is measured hundreds of times, so it covers a sample of the users.
const MAX_TEST_USER_COUNT: usize = 6_000;
/// The rounds that follow the faulty upload's before the model is measured.
const RECOVERY_ROUND_COUNT: u64 = 5;

const UPLOADS: [(&str, HostileValues); 12] = [
    ("random", HostileValues::Random),
    ("wrapping", HostileValues::Wrapping),
    ("1,000,000 units", HostileValues::Large(1e6)),
    ("128 units", HostileValues::Large(128.0)),
    ("32 units", HostileValues::Large(32.0)),
    ("8 units", HostileValues::Large(8.0)),
    ("negative counts", HostileValues::NegativeCounts),
    ("forged counts", HostileValues::create_hit(0.4, 0.0, 0.0)),
    ("forged activity", HostileValues::Forged { count_share: 0.0, activity_share: 0.4, embedding: 0.0, bias: 0.0 }),
    ("hit at the lane limit", HostileValues::create_hit(0.33, 3.8, 3.8)),
    ("hit with large values", HostileValues::create_hit(0.33, 0.5, 3.0)),
    ("hit with usual values", HostileValues::create_hit(0.33, 0.1, 1.0)),
];

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [training_path, test_path, rounds_per_epoch, mode, numbers @ ..] = &arguments[..] else { bail!(USAGE) };
    let numbers: Vec<u32> = numbers.iter().map(|number| number.parse()).collect::<Result<_, _>>()?;
    let (mut dataset, _) = Dataset::read(Path::new(training_path), Some(Path::new(test_path)), ReadOptions::default())?;
    let stride = dataset.test_ratings.len().div_ceil(MAX_TEST_USER_COUNT).max(1);
    dataset.test_ratings = std::mem::take(&mut dataset.test_ratings).into_iter().step_by(stride).collect();
    let max_round_size = (dataset.ratings.len() as u32).div_ceil(rounds_per_epoch.parse()?);
    let options = PlanOptions { max_round_size, epoch_count: 60, ..PlanOptions::default() };
    match (mode.as_str(), &numbers[..]) {
        ("honest", &[epoch_count, seed_count]) => (0..seed_count.into())
            .try_for_each(|seed| measure_honest_runs(&dataset, PlanOptions { seed, epoch_count, ..options.clone() }))?,
        ("one-upload", rounds) => measure_single_uploads(&Plan::new(dataset, options)?, rounds),
        ("one-upload-with-noise", rounds) => {
            let noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 10 });
            measure_single_uploads(&Plan::new(dataset, PlanOptions { noise, ..options })?, rounds);
        }
        ("persistent", &[round]) => measure_persistent_devices(&Plan::new(dataset, options)?, round.into()),
        _ => bail!(USAGE),
    }
    Ok(())
}

/// Prints the number of rows that fail under each kind of honest traffic.
fn measure_honest_runs(dataset: &Dataset, options: PlanOptions) -> Result<()> {
    let create_plan = |noise_multiplier: Option<f64>| {
        let create_noise =
            |noise_multiplier| NoiseSettings { noise_multiplier, max_session_count: options.epoch_count };
        Plan::new(dataset.clone(), PlanOptions { noise: noise_multiplier.map(create_noise), ..options.clone() })
    };
    let print_run = |name: &str, plan: Plan, max_staleness| {
        let mut backend = PlaintextBackend::new(&plan).with_staleness(max_staleness).with_public_noise_seed(plan.seed);
        let round_count = plan.schedule.rounds.len() as u64;
        let failed_count = backend.run_rounds(0..round_count).len();
        println!("{name:<16} seed {} {round_count:>6} rounds {failed_count:>6} failed rows", plan.seed);
    };
    print_run("default", create_plan(None)?, 0);
    let mut plan = create_plan(None)?;
    plan.settings.unit = MAX_UNIT;
    print_run("unit 64", plan, 0);
    print_run("churn", create_plan(None)?.with_churn(), 0);
    print_run("staleness 15", create_plan(None)?, 15);
    print_run("varying sizes", create_plan(None)?.with_varying_round_sizes(), 0);
    print_run("noise 0.05", create_plan(Some(0.05))?, 0);
    print_run("noise 2", create_plan(Some(2.0))?, 0);
    Ok(())
}

/// Prints how far test RMSE is above the clean run's after each kind of upload, in each of the ascending `rounds`.
fn measure_single_uploads(plan: &Plan, rounds: &[u32]) {
    let first_ranks = [0, MAX_RATING_COUNT, (plan.get_row_count() as usize).saturating_sub(MAX_RATING_COUNT)];
    let targets = first_ranks.map(|first_rank| select_target_rows(&plan.dataset, first_rank));
    let (mut backend, mut version) = (PlaintextBackend::new(plan).with_public_noise_seed(0), 0);
    println!(
        "round upload                  excess RMSE (failed rows) on the most popular, the next and the rarest rows"
    );
    for round in rounds.iter().map(|&round| u64::from(round)) {
        backend.run_rounds(std::mem::replace(&mut version, round)..round);
        let finish_run = |mut backend: PlaintextBackend| {
            let failed_count = backend.run_rounds(round..round + 1 + RECOVERY_ROUND_COUNT).len();
            (get_rmse(plan, &backend), failed_count)
        };
        let (clean_rmse, _) = finish_run(backend.clone());
        for (name, values) in UPLOADS {
            let cells = targets.each_ref().map(|row_indices| {
                let (mut trial, upload) = (backend.clone(), values.create_upload(plan, row_indices));
                trial.add_upload(upload);
                let (rmse, failed_count) = finish_run(trial);
                format!("{:>8.2}% ({failed_count:>3})", 100.0 * (rmse / clean_rmse - 1.0))
            });
            println!("{round:>5} {name:<24}{}", cells.concat());
        }
    }
}

/// Prints the excess RMSE after devices have uploaded in each round from `first_round` on.
fn measure_persistent_devices(plan: &Plan, first_round: u64) {
    const ROUND_COUNT: u64 = 40;
    let mut backend = PlaintextBackend::new(plan);
    backend.run_rounds(0..first_round);
    let rows = plan.dataset.list_rows_by_popularity();
    // Each device moves on to other rows after `dwell_round_count` rounds.
    let run_devices = |values: HostileValues, dwell_round_count: u64, device_count: usize| {
        let mut backend = backend.clone();
        for round in first_round..first_round + ROUND_COUNT {
            let move_count = ((round - first_round) / dwell_round_count) as usize;
            for row_indices in rows.chunks(MAX_RATING_COUNT).cycle().skip(move_count * device_count).take(device_count)
            {
                backend.add_upload(values.create_upload(plan, row_indices));
            }
            backend.run_rounds(round..round + 1);
        }
        backend.run_rounds(first_round + ROUND_COUNT..first_round + ROUND_COUNT + RECOVERY_ROUND_COUNT);
        get_rmse(plan, &backend)
    };
    let clean_rmse = run_devices(HostileValues::Random, ROUND_COUNT, 0);
    let hit = HostileValues::create_hit(0.2, 0.5, 3.0);
    println!("uploads                 excess RMSE with 1, 10 and 100 devices");
    for (name, values, dwell_round_count) in
        [("random", HostileValues::Random, ROUND_COUNT), ("lasting hit", hit, ROUND_COUNT), ("moving hit", hit, 2)]
    {
        let rmses = [1, 10, 100].map(|device_count| run_devices(values, dwell_round_count, device_count));
        println!("{name:<24}{}", rmses.map(|rmse| format!("{:>8.2}%", 100.0 * (rmse / clean_rmse - 1.0))).concat());
    }
}

fn get_rmse(plan: &Plan, backend: &PlaintextBackend) -> f64 {
    measure_rmse(&plan.dataset, &plan.settings, backend.get_latest_rows()).expect("the test file has ratings")
}
