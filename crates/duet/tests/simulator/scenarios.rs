//! One test for each file in `scenarios/`. The logs of a failed run stay in `target/tmp/scenarios/`.

use std::path::{Path, PathBuf};

use duet_sim::Scenario;

use crate::{describe_output, read_report, run_simulation};

/// Defines a test for each name. Its file has hyphens in place of underscores.
macro_rules! test_scenarios {
    ($($name:ident),* $(,)?) => {
        const TESTED_NAMES: &[&str] = &[$(stringify!($name)),*];
        $(
            #[test]
            fn $name() {
                run_scenario(&get_directory().join(stringify!($name).replace('_', "-")).with_extension("toml"));
            }
        )*
    };
}

test_scenarios! {
    both_operators_killed,
    broken_links,
    catalog_growth,
    compact_keys,
    corrupt_files,
    cross_operator_links,
    differential_privacy,
    every_phase,
    example,
    failing_disks,
    false_checksums,
    faulty_evaluation,
    faulty_reduction,
    faulty_serving,
    flipped_keys,
    flipped_noise,
    flipped_sums,
    full_disk,
    gateways,
    helper_disks_lost,
    helper_unreachable,
    hostile_values_in_cells,
    hostile_values,
    hung_disks,
    leader_disks_lost,
    leader_unreachable,
    narrow_link,
    operator_updates,
    overload,
    partial_failures,
    permanent_faults,
    power_loss,
    primary_cut_from_peer,
    primary_cut_from_workers,
    primary_disk_faults,
    primary_inbound_cut,
    primary_starved,
    quorum_lost,
    range_failures,
    range_memory_errors,
    range_passes,
    range_roles,
    range_serving,
    ranking_updates,
    role_outages,
    round_exceeds_disk,
    single_links,
    slow_link,
    slow_workers,
    smallest,
    split_workers,
    sudden_hits,
    three_disks_lost,
    two_stage_links,
    uniform_updates,
    unreliable_phones,
}

#[test]
fn every_scenario_is_tested_or_valid() {
    let get_name = |path: &PathBuf| path.file_stem().unwrap().to_str().unwrap().replace('-', "_");
    assert_eq!(list_scenarios("").iter().map(get_name).collect::<Vec<_>>(), TESTED_NAMES);
    for path in ["long", "phases", "../benchmarks/scenarios"].into_iter().flat_map(list_scenarios) {
        Scenario::load(&path).unwrap();
    }
}

fn run_scenario(path: &Path) {
    let scenario = Scenario::load(path).unwrap();
    let output_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("scenarios").join(&scenario.name);
    let output = run_simulation(path, &output_directory, &[]);
    assert!(output.status.success(), "{}\nSee {}.", describe_output(&output), output_directory.display());
    assert!(read_report(&output_directory)["published_updates"].as_u64().unwrap() >= scenario.get_upload_count());
}

fn get_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn list_scenarios(subdirectory: &str) -> Vec<PathBuf> {
    let paths = get_directory().join(subdirectory).read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<PathBuf> = paths.filter(|path| path.extension() == Some("toml".as_ref())).collect();
    paths.sort();
    assert!(!paths.is_empty());
    paths
}
