//! The quality signal: what moves it, and what a forger can do to it.

use std::ops::Range;

use duet_model::{
    ACTIVITY_LANE, CHANCE_HIT_RATE, COUNT_LANE, DIMENSION, LANE_COUNT, MAX_FULLY_CHECKED_ROWS, QualityTrend,
    QualityWindow, Rule,
};
use duet_protocol::ParameterOptions;
use duet_training::{PlaintextBackend, Plan, PlanOptions, measure_ranking};
use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;
use rand::seq::SliceRandom;

use crate::ranking::generate_likes;

fn create_plan(dataset: duet_training::Dataset, max_round_size: u32) -> Plan {
    let options = PlanOptions { rule: Rule::Ranking, epoch_count: 1, max_round_size, ..PlanOptions::default() };
    Plan::new(dataset, options).unwrap().with_quality_row()
}

/// Runs `rounds`, and returns their hit rate and the NDCG after them.
fn measure_rounds(plan: &Plan, backend: &mut PlaintextBackend, rounds: Range<u64>) -> (f64, f64) {
    let first_index = backend.get_quality_counts().len();
    assert!(backend.run_rounds(rounds).is_empty(), "the guard has reversed honest rows");
    let window = QualityWindow::from_rounds(&backend.get_quality_counts()[first_index..]).unwrap();
    let rows = &backend.get_latest_rows()[..plan.dataset.track_ids.len()];
    (window.hit_rate, measure_ranking(&plan.dataset, &plan.settings, rows).unwrap().ndcg_at_10)
}

#[test]
fn the_hit_rate_rises_with_ndcg_and_drops_when_rows_are_damaged() {
    let plan = &create_plan(generate_likes(30_000), 500);
    let mut backend = PlaintextBackend::new(plan);
    let (first_rate, first_ndcg) = measure_rounds(plan, &mut backend, 0..1);
    backend.run_rounds(1..52);
    let mut damaged = backend.clone();
    let (rate, ndcg) = measure_rounds(plan, &mut backend, 52..56);
    assert!((first_rate - CHANCE_HIT_RATE).abs() < 0.1, "{first_rate}");
    assert!(rate > first_rate + 0.3 && ndcg > 2.0 * first_ndcg, "{rate} and {ndcg}, from {first_ndcg}");
    assert_eq!(QualityTrend::from_rounds(backend.get_quality_counts()).compute_drop(), 0.0);

    let (mut rows, mut rng) = (damaged.get_latest_rows().to_vec(), ChaCha12Rng::seed_from_u64(1));
    rows.iter_mut().for_each(|row| row[..DIMENSION].shuffle(&mut rng));
    damaged.restore_rows(rows);
    let (damaged_rate, damaged_ndcg) = measure_rounds(plan, &mut damaged, 52..56);
    assert!(damaged_rate < rate - 0.3 && damaged_ndcg < ndcg / 2.0, "{damaged_rate} and {damaged_ndcg}");
    assert!(QualityTrend::from_rounds(damaged.get_quality_counts()).compute_drop() > 0.1);
}

#[test]
fn with_a_sampled_check_a_round_counts_only_if_the_range_check_bounds_its_reports() {
    let mut dataset = generate_likes(2_000);
    dataset.track_ids.resize(MAX_FULLY_CHECKED_ROWS as usize + 1_000, String::new());
    let plan = &create_plan(dataset, 100);
    let options = ParameterOptions { checks_every_row: Some(false), ..ParameterOptions::default() };
    let (mut backend, quality_row) =
        (PlaintextBackend::new(plan).with_options(options), plan.get_quality_row().unwrap());
    // An upload of an earlier round can be from version 0, which has no public checked rows.
    for round in 0..17 {
        backend.run_rounds(round..round + 1);
        assert!(!backend.get_findings().suspects.values().flatten().any(|&row| row == quality_row));
    }
    assert!(matches!(backend.get_quality_counts(), [(17, counts)] if counts.report_count == 100));

    let run_forged_round = |hit_count: Option<i32>| {
        let (mut backend, mut lanes) = (backend.clone(), [0; LANE_COUNT]);
        (lanes[COUNT_LANE], lanes[ACTIVITY_LANE]) = (hit_count.unwrap_or_default(), hit_count.is_some().into());
        backend.add_upload(0, vec![(quality_row, lanes)]);
        backend.run_rounds(17..18);
        let track_rows = backend.get_latest_rows()[..quality_row as usize].to_vec();
        (backend.get_findings().quality.unwrap().hit_count, track_rows)
    };
    let (honest_count, honest_rows) = run_forged_round(None);
    for (forged_count, expected) in [(20, 20), (88, 0), (-88, 0), (1 << 16, 0)] {
        let (hit_count, track_rows) = run_forged_round(Some(forged_count));
        assert!(hit_count == honest_count + expected && track_rows == honest_rows, "{forged_count}: {hit_count}");
    }
}
