//! `duet plan`.

use std::path::Path;

use serde_json::Value;

use crate::support::{assert_failure, run_duet};

async fn compute_plan(arguments: &str) -> Value {
    serde_json::from_str(&run_duet(Path::new("."), &format!("plan --json {arguments}")).await).unwrap()
}

/// The runs are those of `journal/sizing-model.md`. Each saturated 132 cores of an operator, with a sampled range check.
#[tokio::test]
async fn a_plan_is_within_a_quarter_of_the_measured_runs() {
    for (rule, core_speed, round_seconds, egress_bytes) in
        [("app_supplied", 1.0, 36.4, 274e3), ("ranking", 1.0, 42.4, 293e3), ("app_supplied", 0.6, 61.2, 276e3)]
    {
        let listener_count = (200_000.0 / round_seconds * 86_400.0) as u64;
        let demand = format!("--listeners {listener_count} --peak-ratio 1 --refreshes 0 --round-size 200000");
        let machines = format!("--checks-every-row false --worker-memory-gib 16 --core-speed {core_speed}");
        let plan = compute_plan(&format!("--rows 2000000 --rule {rule} {demand} {machines}")).await;
        for (key, measured) in [("saturated_core_count", 132.0), ("egress_bytes_per_update", egress_bytes)] {
            assert!((0.75..1.25).contains(&(plan[key].as_f64().unwrap() / measured)), "{key} in {plan}");
        }
    }
}

#[tokio::test]
async fn smaller_workers_get_more_ranges_and_recommendations_cost_cores_and_egress() {
    let demand = "--listeners 40000000 --rows 30000000 --round-size 60000";
    let (plan, small_plan) =
        (compute_plan(demand).await, compute_plan(&format!("{demand} --worker-memory-gib 4")).await);
    let get_number = |plan: &Value, pointer| plan.pointer(pointer).unwrap().as_f64().unwrap();
    assert!(get_number(&plan, "/worker_memory_bytes") <= 6.0 * 2_f64.powi(30), "{plan}");
    assert!(get_number(&small_plan, "/range_count") > get_number(&plan, "/range_count"), "{small_plan}");
    let training_plan = compute_plan(&format!("{demand} --refreshes 0")).await;
    for pointer in ["/worker_count", "/egress_bytes_per_day", "/daily_cost/total"] {
        assert!(get_number(&training_plan, pointer) < get_number(&plan, pointer), "{pointer}");
    }
    assert!(run_duet(Path::new("."), &format!("plan {demand}")).await.contains("at 0.04 a core-hour"));
}

#[tokio::test]
async fn the_default_plan_has_the_cores_for_the_check_of_every_row() {
    let demand = "--listeners 40000000 --rows 2000000 --round-size 200000 --refreshes 0";
    let (plan, sampled_plan) =
        (compute_plan(demand).await, compute_plan(&format!("{demand} --checks-every-row false")).await);
    let [core_count, sampled_core_count] =
        [plan, sampled_plan].map(|plan| plan["saturated_core_count"].as_f64().unwrap());
    assert!(core_count > 2.0 * sampled_core_count, "{core_count} and {sampled_core_count}");
}

#[tokio::test]
async fn the_planned_memory_includes_a_thread_for_each_core() {
    let compute_bytes = async |core_count: u32| {
        let demand = format!("--listeners 100000 --rows 400000 --round-size 5000 --worker-cores {core_count}");
        compute_plan(&demand).await["worker_memory_bytes"].as_f64().unwrap()
    };
    assert_eq!(compute_bytes(64).await - compute_bytes(4).await, f64::from(60 * (24 << 20)));
}

#[tokio::test]
async fn the_printed_memory_is_never_below_the_required_one() {
    for row_count in [150_000, 400_000, 2_000_000, 3_000_000] {
        let demand = format!("--listeners 100000 --rows {row_count} --round-size 5000");
        let text = run_duet(Path::new("."), &format!("plan {demand}")).await;
        let printed_gib: f64 = text.split_once("at least ").unwrap().1.split_once(" GiB").unwrap().0.parse().unwrap();
        assert!(
            printed_gib * 2_f64.powi(30) >= compute_plan(&demand).await["worker_memory_bytes"].as_f64().unwrap(),
            "{text}"
        );
    }
}

#[tokio::test]
async fn an_impossible_plan_is_refused_with_its_cause() {
    for (arguments, expected) in [
        ("--rows 70000000 --round-size 100", "row_count=70000000"),
        ("--rows 0 --round-size 100", "row_count=0"),
        ("--rows 1000 --round-size 4000000000", "max_round_size"),
        ("--rows 30000000 --round-size 100 --worker-memory-gib 0.5", "MiB of memory for catalog_rows=30000000"),
        ("--rows 1000 --round-size 100 --core-speed 0.000001", "over 1000 workers"),
        ("--rows 1000 --round-size 100 --egress-gb-price nan", "expected a finite number"),
        ("--rows 1000 --round-size 100 --rule app_supplied --refreshes 1", "need --rule ranking"),
    ] {
        assert_failure(Path::new("."), &format!("plan --listeners 1000000 {arguments}"), expected).await;
    }
    assert_failure(Path::new("."), "plan --listeners 4999 --rows 1000 --round-size 5000", "exceeds --listeners").await;
}
