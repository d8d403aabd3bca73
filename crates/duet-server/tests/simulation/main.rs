//! A deterministic simulation of both operators' production workers and coordinators, under virtual time.
//!
//! One seed fixes the deployment, the workload, every fault and every scheduling decision, so a failure repeats exactly.
//! `docs/reference/seeded-simulation.md` describes the faults and the checkers.
//!
//! ```text
//! DUET_SIMULATION_SEEDS=1000 cargo test --workspace --test simulation              # seeds 0 to 999
//! DUET_SIMULATION_SEED=42 cargo test --workspace --test simulation every_seed -- --nocapture   # one, with its log
//! ```

#![cfg(target_os = "linux")]

mod abandonment;
mod admin;
mod approvals;
mod changes;
mod checkers;
mod cut_off_workers;
mod deletion;
mod deltas;
mod disk;
mod elections;
mod endpoint;
mod faults;
mod faulty_workers;
mod hung_disks;
mod listings;
mod mtu;
mod network;
mod node;
mod overload;
mod pending_block;
mod phone;
mod publication;
mod recovery;
mod scenario;
mod status;
mod system;
mod topology;
mod trace;
mod updates;
mod voidable_agreement;
mod worker_secrets;
mod worker_states;
mod world;

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::topology::Topology;
use crate::trace::Report;
use crate::world::World;

const SEED_VARIABLE: &str = "DUET_SIMULATION_SEED";

/// Under a minute on two cores.
const DEFAULT_SEED_COUNT: u64 = 24;

/// Start the lines in which a seed's process states its result.
const REPORT_PREFIX: &str = "REPORT ";
const FAILURE_PREFIX: &str = "FAILURE ";

/// A simulation in which one of these never happens has not tested it. Each is an event or a log message, with a number of
/// seeds in which it is all but certain.
const EXPECTED_OCCURRENCES: &[(&str, u64)] = &[
    ("ack", 1),
    ("fetch", 1),
    ("page fetch", 200),
    ("Expired answer", 24),
    ("InvalidProof answer", 24),
    ("OutOfRange answer", 100),
    ("DeviceLimit answer", 100),
    ("copied the device counts", 400),
    ("copied lost listings from the other operator", 400),
    ("Malformed answer", 24),
    ("DeviceBusy answer", 24),
    ("ListsDeleted answer", 400),
    ("KeyExpired answer", 400),
    ("no round needs an earlier HPKE key", 400),
    ("NoVerdict answer", 400),
    ("ack from a published list", 400),
    ("restore", 24),
    ("reversal", 24),
    ("fetch of a marked row", 100),
    ("parameter change", 100),
    ("growth", 100),
    ("catalog update", 100),
    ("catalog update with uploads", 100),
    ("CatalogGrown answer", 100),
    ("subtraction pass", 24),
    ("this worker's range changed", 24),
    ("Widened total", 24),
    ("Replicated total", 400),
    ("publication with noise", 400),
    ("fault during further", 400),
    ("fault during subtraction", 400),
    ("round with a memory error", 400),
    ("memory errors at both operators", 400),
    ("WrongResult cordon", 400),
    ("SlowDisk cordon", 400),
    ("DiskFailed cordon", 400),
    ("Stalled cordon", 400),
    ("Unreachable cordon", 400),
    ("promoting a learner", 400),
    ("using a proxy around a broken link", 400),
    ("discarding an accumulator whose batches were reassigned", 400),
    ("the helper's ledger is behind; sending it the co-signed checkpoint", 400),
    ("this ledger is behind; adopting the other operator's checkpoint", 400),
    ("a stored copy is damaged or missing", 400),
    ("deleted a surplus copy", 24),
    ("reconstructed a blob from damaged copies", 400),
];

#[test]
fn every_seed_keeps_the_promises() {
    if let Some(seed) = read_variable(SEED_VARIABLE) {
        return simulate_seed(seed, |directory| World::draw(Topology::draw(), directory).run());
    }
    let first_seed = read_variable("DUET_SIMULATION_FIRST_SEED").unwrap_or(0);
    let seed_count = read_variable("DUET_SIMULATION_SEEDS").unwrap_or(DEFAULT_SEED_COUNT);
    let results: Vec<_> = (first_seed..first_seed + seed_count)
        .into_par_iter()
        .map(|seed| run_process(seed).inspect_err(|failure| println!("{failure}")))
        .collect();

    let (mut seed_counts, mut longest_waits) = (BTreeMap::<&str, u64>::new(), BTreeMap::<&str, u64>::new());
    for report in results.iter().flatten() {
        report.occurrences.keys().for_each(|name| *seed_counts.entry(name).or_default() += 1);
        for (kind, wait_ms) in &report.longest_waits {
            longest_waits.insert(kind, *wait_ms.max(longest_waits.get(&**kind).unwrap_or(&0)));
        }
    }
    println!("Of {seed_count} seeds, those with each event: {seed_counts:#?}\nLongest waits in ms: {longest_waits:?}");

    let failures: Vec<_> = results.iter().filter_map(|result| result.as_ref().err().cloned()).collect();
    assert!(
        failures.is_empty(),
        "{} of {seed_count} seeds failed:\n{}\nReplay one with \
         {SEED_VARIABLE}=N cargo test --workspace --test simulation every_seed -- --nocapture",
        failures.len(),
        failures.join("\n")
    );
    for (name, _) in EXPECTED_OCCURRENCES.iter().filter(|(_, min_seed_count)| seed_count >= *min_seed_count) {
        assert!(seed_counts.contains_key(name), "{name:?} never occurred in {seed_count} seeds");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let reports: Vec<_> = [0, 0, 1, 1, 2, 2].into_par_iter().map(|seed| run_process(seed).unwrap()).collect();
    reports.chunks(2).for_each(|pair| assert_eq!(pair[0], pair[1]));
    assert_ne!(reports[0].trace_hash, reports[2].trace_hash);
}

/// Runs `seed` in a new process, because libraries keep counters and random generators in global variables.
fn run_process(seed: u64) -> Result<Report, String> {
    run_test_process(&["every_seed_keeps_the_promises"], &[], seed)
}

/// Runs the test that `arguments` select with the environment `variables`, and returns the result of its [`simulate_seed`].
fn run_test_process<T: DeserializeOwned>(
    arguments: &[&str],
    variables: &[(&str, &str)],
    seed: u64,
) -> Result<T, String> {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(arguments).arg("--nocapture").envs(variables.iter().copied()).env(SEED_VARIABLE, seed.to_string());
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    let find_line = |prefix| text.lines().find_map(|line| line.strip_prefix(prefix));
    match find_line(REPORT_PREFIX) {
        Some(report) if output.status.success() => Ok(serde_json::from_str(report).unwrap()),
        _ => Err(format!("seed {seed}: {}", find_line(FAILURE_PREFIX).unwrap_or(&output.status.to_string()))),
    }
}

fn simulate_seed<T: Serialize + Send>(seed: u64, run: impl FnOnce(&Path) -> T + Send) {
    let directory = tempfile::tempdir().unwrap();
    // A runtime would catch the panic of a task, whereas a released binary aborts.
    let (path, print_panic) = (directory.path().to_owned(), std::panic::take_hook());
    std::panic::set_hook(Box::new(move |info| {
        println!("{FAILURE_PREFIX}at {:?}, {}", system::get_time(), info.to_string().replace('\n', " "));
        print_panic(info);
        _ = std::fs::remove_dir_all(&path);
        std::process::exit(1);
    }));
    let simulate = || {
        system::take_over_thread(seed);
        trace::capture_logs();
        duet_consensus::run_storage_inline(node::wait_for_sync);
        run(directory.path())
    };
    let report = std::thread::scope(|scope| scope.spawn(simulate).join().unwrap());
    println!("{REPORT_PREFIX}{}", serde_json::to_string(&report).unwrap());
}

fn read_variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|value| value.parse().unwrap_or_else(|_| panic!("{name}={value} is not an integer")))
}
