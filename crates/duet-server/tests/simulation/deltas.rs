//! Runs random seeds in which workers store and send shards as deltas, which the small catalogs of other tests do not.

use rayon::prelude::*;

use crate::topology::Topology;
use crate::trace::Report;
use crate::world::World;
use crate::{SEED_VARIABLE, read_variable, run_test_process, simulate_seed};

const DEFAULT_SEED_COUNT: u64 = 12;

#[test]
fn seeds_with_deltas_keep_the_promises() {
    if let Some(seed) = read_variable(SEED_VARIABLE) {
        return simulate_seed(seed, |directory| {
            let mut topology = Topology::draw();
            topology.policy.min_rows_for_deltas = 0;
            World::draw(topology, directory).run()
        });
    }
    let seed_count = read_variable("DUET_SIMULATION_DELTA_SEEDS").unwrap_or(DEFAULT_SEED_COUNT);
    let run_seed = |seed| run_test_process::<Report>(&["seeds_with_deltas_keep_the_promises"], &[], seed);
    let (reports, failures): (Vec<_>, Vec<_>) = (0..seed_count).into_par_iter().map(run_seed).partition(Result::is_ok);
    assert_eq!(Vec::from_iter(failures.into_iter().filter_map(Result::err)).join("\n"), "");
    for name in ["delta file", "deletion of a base"] {
        assert!(reports.iter().flatten().any(|report| report.occurrences.contains_key(name)), "no {name} occurred");
    }
}
