//! Compares the reported hit rate with held-out NDCG@10, while a model learns and after some of its rows are damaged.
//!
//! Usage: `measure_quality TRAIN TEST [--log-transform]`

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail};
use duet_model::{DIMENSION, QualityTrend, QualityWindow, Rule};
use duet_training::{Dataset, PlaintextBackend, Plan, PlanOptions, ReadOptions, measure_ranking};
use rand::rngs::ChaCha12Rng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

/// Each measurement pools the rounds of one step.
const STEPS_PER_EPOCH: u64 = 10;
const DAMAGED_SHARES: [f64; 4] = [0.1, 0.25, 0.5, 1.0];

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [training_path, test_path, flags @ ..] = &arguments[..] else {
        bail!("usage: measure_quality TRAIN TEST [--log-transform]");
    };
    let options = ReadOptions { log_transform: flags == ["--log-transform"], ..ReadOptions::default() };
    let (dataset, _) = Dataset::read(Path::new(training_path), Some(Path::new(test_path)), options)?;
    let options = PlanOptions::from_rule(Rule::Ranking, false, &dataset);
    let plan = &Plan::new(dataset, options)?.with_quality_row();
    let mut backend = PlaintextBackend::new(plan);
    let get_step_start = |step: u64| step * u64::from(plan.schedule.rounds_per_epoch) / STEPS_PER_EPOCH;
    println!("step,damaged_share,ndcg_at_10,hit_rate,standard_error,drop");
    for step in 0..STEPS_PER_EPOCH + 2 {
        let rounds = get_step_start(step)..get_step_start(step + 1);
        // Phones hold out unsent ratings in the first epoch, and sent ones in the second.
        if step == STEPS_PER_EPOCH - 1 || step == STEPS_PER_EPOCH + 1 {
            for share in DAMAGED_SHARES {
                println!("{step},{share},{}", measure_rounds(plan, &mut damage_rows(&backend, share), rounds.clone())?);
            }
        }
        println!("{step},0,{}", measure_rounds(plan, &mut backend, rounds)?);
    }
    Ok(())
}

/// Shuffles the embedding lanes of `share` of the rows, which keeps their norms and their counts.
fn damage_rows<'a>(backend: &PlaintextBackend<'a>, share: f64) -> PlaintextBackend<'a> {
    let (mut backend, mut rng) = (backend.clone(), ChaCha12Rng::seed_from_u64(1));
    let mut rows = backend.get_latest_rows().to_vec();
    for row in &mut rows {
        if rng.random_bool(share) {
            row[..DIMENSION].shuffle(&mut rng);
        }
    }
    backend.restore_rows(rows);
    backend
}

/// Runs `rounds`. Returns the NDCG halfway, their hit rate with its standard error, and the drop of the whole trend.
fn measure_rounds(plan: &Plan, backend: &mut PlaintextBackend, rounds: Range<u64>) -> Result<String> {
    let (first_index, middle) = (backend.get_quality_counts().len(), rounds.start.midpoint(rounds.end));
    backend.run_rounds(rounds.start..middle);
    let rows = &backend.get_latest_rows()[..plan.dataset.track_ids.len()];
    let ndcg = measure_ranking(&plan.dataset, &plan.settings, rows).context("no rating is held out")?.ndcg_at_10;
    backend.run_rounds(middle..rounds.end);
    let counts = backend.get_quality_counts();
    let QualityWindow { hit_rate, standard_error, .. } =
        QualityWindow::from_rounds(&counts[first_index..]).context("no phone has reported")?;
    Ok(format!("{ndcg:.4},{hit_rate:.3},{standard_error:.3},{:.3}", QualityTrend::from_rounds(counts).compute_drop()))
}
