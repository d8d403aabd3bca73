//! Trains in plaintext at several units, and prints the quality and the share of round totals that fit in 8 bits.
//!
//! Usage: `compare_units TRAIN TEST ROUND_SIZE SEED_COUNT [--log-transform]`

use std::path::Path;

use anyhow::{Context, Result, bail};
use duet_model::{DIMENSION, Row};
use duet_training::{Dataset, PlaintextBackend, Plan, PlanOptions, ReadOptions, measure_ranking, measure_rmse};

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [training_path, test_path, round_size, seed_count, flags @ ..] = &arguments[..] else {
        bail!("usage: compare_units TRAIN TEST ROUND_SIZE SEED_COUNT [--log-transform]");
    };
    let (max_round_size, seed_count): (u32, u32) = (round_size.parse()?, seed_count.parse()?);
    let options = ReadOptions { log_transform: flags == ["--log-transform"], ..ReadOptions::default() };
    let (dataset, _) = Dataset::read(Path::new(training_path), Some(Path::new(test_path)), options)?;
    println!("unit     RMSE  NDCG@10  fit, all epochs  fit, worst epoch  fit, changed rows");
    for unit in [64, 16, 8, 4] {
        let mut means = [0.0; 5];
        for seed in 0..seed_count.into() {
            let mut plan = Plan::new(dataset.clone(), PlanOptions { seed, max_round_size, ..PlanOptions::default() })?;
            plan.settings.unit = unit;
            for (mean, figure) in means.iter_mut().zip(measure_run(&plan)?) {
                *mean += figure / f64::from(seed_count);
            }
        }
        let [rmse, ndcg, overall, worst, changed] = means;
        println!("{unit:>4}{rmse:>9.5}{ndcg:>9.4}{overall:>17.4}{worst:>18.4}{changed:>19.4}");
    }
    Ok(())
}

/// Returns the figures of one line of the table.
fn measure_run(plan: &Plan) -> Result<[f64; 5]> {
    let mut backend = PlaintextBackend::new(plan);
    let (mut changed_count, mut overflow_counts) = (0, Vec::new());
    for (round, users) in plan.schedule.rounds.iter().enumerate() {
        let previous_rows = backend.get_latest_rows().to_vec();
        backend.run_observed_round(round as u64, users, |_, _| {});
        let changes = || previous_rows.iter().zip(backend.get_latest_rows()).filter(|(before, after)| before != after);
        changed_count += changes().count();
        overflow_counts.push(changes().filter(|(before, after)| !is_narrow(before, after)).count());
    }
    let compute_fit_share = |counts: &[usize]| {
        1.0 - counts.iter().sum::<usize>() as f64 / (counts.len() as f64 * f64::from(plan.get_row_count()))
    };
    let epochs = overflow_counts.chunks(plan.settings.rounds_per_epoch as usize);
    let (Plan { dataset, settings, .. }, rows) = (plan, backend.get_latest_rows());
    Ok([
        measure_rmse(dataset, settings, rows).context("the test file has no ratings")?,
        measure_ranking(dataset, settings, rows).context("the test file has no relevant ratings")?.ndcg_at_10,
        compute_fit_share(&overflow_counts),
        epochs.map(compute_fit_share).fold(1.0, f64::min),
        1.0 - overflow_counts.iter().sum::<usize>() as f64 / changed_count as f64,
    ])
}

/// Returns whether a row's total fits in 8 bits in the embedding lanes, and in 16 in the others.
fn is_narrow(before: &Row, after: &Row) -> bool {
    let mut totals = before.iter().zip(after).map(|(before, after)| after.wrapping_sub(*before));
    totals.by_ref().take(DIMENSION).all(|total| i8::try_from(total).is_ok())
        && totals.all(|total| i16::try_from(total).is_ok())
}
