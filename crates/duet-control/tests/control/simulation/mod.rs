//! A deterministic simulation of both operators under virtual time.
//!
//! The ledgers, the proposer and the schedulers are the real code. Raft, the workers and the phones are models. One
//! seed fixes the settings, the workload and every fault, so a failure repeats exactly:
//!
//! ```text
//! DUET_SIMULATION_SEEDS=10000 cargo test -p duet-control simulation    # seeds 0 to 9999
//! DUET_SIMULATION_SEED=42 cargo test -p duet-control every_seed        # one seed, with a trace of its messages
//! ```

mod checker;
mod coordinator;
mod faults;
mod jobs;
mod network;
mod phone;
mod upload;
mod worker;
mod world;

use std::collections::BTreeMap;
use std::panic::catch_unwind;

use rayon::prelude::*;
use world::World;

/// About 5 s on two cores.
const DEFAULT_SEED_COUNT: u64 = 500;

/// A simulation in which one of these never happens has not tested it.
const EXPECTED_OCCURRENCES: [&str; 16] = [
    "ack",
    "ack from a published list",
    "discarded accumulator",
    "disk loss",
    "expired in the queue",
    "failover",
    "fetch",
    "helper adoption",
    "leader adoption",
    "lists deleted",
    "lost log entry",
    "refusal",
    "rejection",
    "restored from the other operator",
    "multiset_hash mismatch",
    "worker crash",
];

#[test]
fn every_seed_keeps_the_promises() {
    if let Some(seed) = read_variable("DUET_SIMULATION_SEED") {
        World::new(seed, true).run();
        return;
    }
    let seed_count = read_variable("DUET_SIMULATION_SEEDS").unwrap_or(DEFAULT_SEED_COUNT);
    let run_seed = |seed| catch_unwind(|| World::new(seed, false).run()).map_err(|_| seed);
    let reports: Vec<_> =
        (0..seed_count).into_par_iter().map(run_seed).collect::<Result<_, _>>().unwrap_or_else(|seed| {
            panic!(
                "seed {seed} failed; replay it with DUET_SIMULATION_SEED={seed} cargo test -p duet-control every_seed"
            )
        });
    let mut totals: BTreeMap<&str, u64> = BTreeMap::new();
    for (name, count) in reports.iter().flat_map(|report| &report.occurrences) {
        *totals.entry(name).or_default() += count;
    }
    println!("{seed_count} seeds: {totals:#?}");
    for name in EXPECTED_OCCURRENCES {
        assert!(totals.contains_key(name), "{name:?} never occurred in {seed_count} seeds");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let run_seeds = || (0..8).map(|seed| World::new(seed, false).run()).collect::<Vec<_>>();
    let reports = run_seeds();
    assert_eq!(reports, run_seeds());
    assert_ne!(reports[0], reports[1]);
}

fn read_variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|value| value.parse().unwrap_or_else(|_| panic!("{name}={value} is not an integer")))
}
