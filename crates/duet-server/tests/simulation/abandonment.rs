//! Seeded disasters under load, after which both administrators abandon whatever is lost, while workers return with copies.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use duet_ledger::{Abandonment, BlobId, LostFiles};
use duet_protocol::{Party, Version};
use duet_server::api::LostData;
use duet_server::embedded::format_blob_name;
use duet_server::{Admin, Approval, CosignedChange};
use duet_transport::Role;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rayon::prelude::*;

use crate::checkers::SharedCheckers;
use crate::disk::DiskMode;
use crate::hung_disks::get_next_version;
use crate::pending_block::start_fetch;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::{NodeId, PARTIES, Topology, choose, draw_duration};
use crate::trace::{self, Report, count_occurrence, print_line};
use crate::{SEED_VARIABLE, read_variable, run_test_process, simulate_seed};

const TEST_NAME: &str = "abandonment::every_disaster_keeps_the_remaining_promises";
/// One disaster is run for this many of the seeds of `DUET_SIMULATION_SEEDS`.
const SEEDS_PER_DISASTER: u64 = 50;
const MIN_DISASTER_COUNT: u64 = 4;
/// From this many disasters on, each of [`EXPECTED_OCCURRENCES`] is all but certain.
const COVERING_DISASTER_COUNT: u64 = 100;
const EXPECTED_OCCURRENCES: [&str; 7] = [
    "void round",
    "removed uploads",
    "abandoned files",
    "replaced shards",
    "abandoned blocks",
    "copy that returns after its abandonment",
    "publication with noise",
];
/// After the last fault, three more rounds with uploads must be published in this time.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
/// A worker that has run for this long has reported its files.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(6);
const STEP: Duration = Duration::from_millis(250);

/// The files in the leader's latest approval, by its sequence number.
type Approvals = Arc<Mutex<BTreeMap<u64, LostFiles>>>;

#[test]
fn every_disaster_keeps_the_remaining_promises() {
    if let Some(seed) = read_variable(SEED_VARIABLE) {
        let inject_loss = |run: &mut Run| if rand::random_bool(0.3) { run.lose_blocks() } else { run.lose_files() };
        return simulate_seed(seed, |directory| simulate_disaster(directory, inject_loss));
    }
    let first_seed = read_variable("DUET_SIMULATION_FIRST_SEED").unwrap_or(0);
    let count = (read_variable("DUET_SIMULATION_SEEDS").unwrap_or(0) / SEEDS_PER_DISASTER).max(MIN_DISASTER_COUNT);
    let run_seed = |seed| run_test_process::<Report>(&["--exact", TEST_NAME], &[], seed);
    let results: Vec<_> = (first_seed..first_seed + count).into_par_iter().map(run_seed).collect();
    let failures = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
    assert!(failures.is_empty(), "{failures:#?}");
    for name in EXPECTED_OCCURRENCES {
        let seed_count = results.iter().flatten().filter(|report| report.occurrences.contains_key(name)).count();
        println!("{seed_count} of {count} disasters: {name}");
        assert!(seed_count > 0 || count < COVERING_DISASTER_COUNT, "{name:?} never occurred");
    }
}

/// The first pass cannot finish without the lost shard, so the builds of the intact shards wait for its totals.
#[test]
fn builds_of_intact_shards_continue_after_another_shard_is_abandoned() {
    const NAME: &str = "abandonment::builds_of_intact_shards_continue_after_another_shard_is_abandoned";
    if let Some(seed) = read_variable(SEED_VARIABLE) {
        return simulate_seed(seed, |directory| simulate_disaster(directory, Run::lose_first_serving_shard));
    }
    (0..6).into_par_iter().for_each(|seed| {
        let report = run_test_process::<Report>(&["--exact", NAME], &[], seed).unwrap();
        // A build that keeps asking for a total of the first pass causes at least 60.
        let failure_count = report.occurrences.get("a sum has failed").copied().unwrap_or(0);
        assert!(failure_count < 20, "{failure_count} sums failed with seed {seed}");
    });
}

/// From the moment of a publication, no worker can write a file. In the control the helper's workers can, and their records
/// let the leader's workers serve the version.
#[test]
fn a_version_is_served_only_once_workers_have_recorded_it() {
    assert_within_limit("versions served without a record, or withheld despite one", 0, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options::default());
        scenario.run_for(10);
        let version = get_next_version(&scenario);
        while get_next_version(&scenario) == version {
            scenario.run_until(get_time() + Duration::from_millis(5));
        }
        for party in PARTIES.into_iter().filter(|party| has_trigger || *party == Party::Leader) {
            scenario.set_disk_mode(&scenario.list_workers(party), DiskMode::NoInodes);
        }
        start_fetch(&scenario, 100, Version(version));
        scenario.run_for(5);
        let is_served = scenario.world.checkers.lock().models.fetched_version >= Version(version);
        u64::from(is_served == has_trigger)
    });
}

fn simulate_disaster(directory: &Path, inject_loss: fn(&mut Run)) -> Report {
    let options = Options {
        worker_count: choose(&[3, 4, 5]),
        phone_count: 8,
        round_size: choose(&[3, 5, 1000, 1000]),
        round_deadline: Duration::from_secs(choose(&[4, 18])),
        has_noise: rand::random_bool(0.3),
        ..Options::default()
    };
    let (scenario, approvals) = (Scenario::start(directory, options), Approvals::default());
    scenario.world.checkers.lock().losses = Some(Default::default());
    for party in PARTIES {
        let (id, world) = (NodeId::new(party, Role::Admin, 0), &scenario.world);
        let admin =
            Admin::new(world.network.create_endpoint(id).create_client(), world.topology.deployment.clone(), party);
        let run = run_abandonments(admin, party, world.topology.clone(), world.checkers.clone(), approvals.clone());
        world.nodes[&id].process.as_ref().unwrap().runtime.spawn(run);
    }
    let mut run =
        Run { scenario, approvals, return_times: BTreeMap::new(), required_blobs: Vec::new(), change_count: 0 };
    run.run_for(draw_duration(6000..12_000));
    run.scenario.world.images.take_image(&run.scenario.world.nodes, &[]);
    for _ in 0..choose(&[1, 1, 2]) {
        run.run_for(draw_duration(1000..15_000));
        inject_loss(&mut run);
        run.run_for(draw_duration(0..8000));
        if let Some(primary) = run.scenario.world.find_primary(choose(&PARTIES)).filter(|_| rand::random_bool(0.5)) {
            run.scenario.world.stop_process(primary, false);
        }
    }
    run.run_for(run.return_times.values().max().copied().unwrap_or_default().saturating_sub(get_time()));
    let (deadline, expected_count) = (get_time() + RECOVERY_TIMEOUT, run.count_summed_versions() + 3);
    while run.count_summed_versions() < expected_count {
        let refusals = run.scenario.world.checkers.lock().statuses.clone().map(|status| status?.refusal);
        assert!(get_time() < deadline, "publication does not continue: {refusals:?}");
        run.run_for(STEP);
    }
    run.scenario.world.checkers.lock().losses.as_ref().unwrap().check_history();
    trace::create_report(BTreeMap::new())
}

struct Run {
    scenario: Scenario,
    approvals: Approvals,
    /// When each worker that was stopped starts again.
    return_times: BTreeMap<NodeId, Duration>,
    /// Those of the leader's primary, at its `change_count`.
    required_blobs: Vec<BlobId>,
    change_count: u64,
}

impl Run {
    fn run_for(&mut self, duration: Duration) {
        let end_time = get_time() + duration;
        while get_time() < end_time {
            for (id, time) in &self.return_times {
                self.scenario.world.nodes.get_mut(id).unwrap().conditions.is_down = get_time() < *time;
            }
            self.scenario.run_until(get_time() + STEP);
            self.check_abandoned_files();
        }
    }

    /// Checks that no running worker had a copy of what the last step has abandoned.
    fn check_abandoned_files(&mut self) {
        let world = &self.scenario.world;
        let Some(primary) = world.find_primary(Party::Leader).and_then(|id| world.nodes[&id].get_coordinator()) else {
            return;
        };
        let (change_count, blobs) =
            primary.read_chain(|chain| (chain.get_change_count(), chain.list_required_blobs().collect()));
        let earlier_blobs = std::mem::replace(&mut self.required_blobs, blobs);
        let earlier_count = std::mem::replace(&mut self.change_count, change_count);
        let files = self.approvals.lock().get(&earlier_count).filter(|_| change_count > earlier_count).cloned();
        let is_abandoned = |blob: &BlobId| {
            files.as_ref().is_some_and(|files| files.contains_blob(blob)) && !self.required_blobs.contains(blob)
        };
        for name in earlier_blobs.into_iter().filter(is_abandoned).map(format_blob_name) {
            for node in world.nodes.values().filter(|node| node.files.lock().has_intact_copy(&name)) {
                let start_time = self.return_times.get(&node.id).copied().unwrap_or_default();
                assert!(
                    get_time() < start_time + REGISTRATION_TIMEOUT,
                    "{name} is abandoned, but {:?} has it",
                    node.id
                );
                count_occurrence("copy that returns after its abandonment");
            }
        }
    }

    /// Stops all holders of a few required files. Each loses those files or all its files, or stays down for a while.
    fn lose_files(&mut self) {
        let prefix = choose(&["segment", "segment", "segment", "shard", "serving", "list", ""]);
        let names = self.required_blobs.iter().copied().map(format_blob_name).filter(|name| name.starts_with(prefix));
        let names = names.sample(&mut rand::rng(), choose(&[1, 2, 4]));
        print_line(format_args!("the disaster hits {names:?}"));
        let world = &mut self.scenario.world;
        let is_holder = |id: &NodeId| names.iter().any(|name| world.nodes[id].files.lock().contents.contains_key(name));
        let holders = Vec::from_iter(world.topology.nodes.iter().copied().filter(is_holder));
        let (survivor, loses_disks) = (holders.iter().copied().choose(&mut rand::rng()), rand::random_bool(0.3));
        for id in holders {
            world.stop_process(id, false);
            let is_survivor = Some(id) == survivor && rand::random_bool(0.7);
            self.return_times.insert(id, get_time() + draw_duration(if is_survivor { 2000..30_000 } else { 0..2000 }));
            // A disk that loses its records too would hide lost blocks, which is a fork.
            let is_blob =
                |name: &str| ["segment", "shard", "serving", "list"].iter().any(|kind| name.starts_with(kind));
            let is_lost = |name: &String| !is_survivor && (names.contains(name) || loses_disks && is_blob(name));
            world.nodes[&id].files.lock().contents.retain(|name, _| !is_lost(name));
        }
    }

    /// Restarts all workers without any copy of the serving shard 0.
    fn lose_first_serving_shard(&mut self) {
        let is_first = |blob: &BlobId| matches!(blob, BlobId::ServingShard { index: 0, .. });
        let names = Vec::from_iter(self.required_blobs.iter().copied().filter(is_first).map(format_blob_name));
        let world = &mut self.scenario.world;
        for id in world.topology.nodes.clone().into_iter().filter(|id| id.get_role() == Role::Worker) {
            world.stop_process(id, false);
            world.nodes[&id].files.lock().contents.retain(|name, _| !names.contains(name));
        }
    }

    /// Restores all coordinators from the image. One worker stays down for a while, with the latest records.
    fn lose_blocks(&mut self) {
        print_line(format_args!("the disaster hits all coordinators"));
        let world = &mut self.scenario.world;
        for id in world.topology.nodes.clone().into_iter().filter(|id| id.get_role() == Role::Coordinator) {
            world.stop_process(id, false);
            world.images.restore_disk(&world.nodes[&id], Some(0));
        }
        let worker = choose(&world.topology.list_nodes(choose(&PARTIES), Role::Worker));
        world.stop_process(worker, false);
        self.return_times.insert(worker, get_time() + draw_duration(0..30_000));
        self.approvals.lock().clear();
    }

    fn count_summed_versions(&self) -> usize {
        let checkers = self.scenario.world.checkers.lock();
        checkers.losses.as_ref().unwrap().versions.iter().filter(|(_, list)| !list.is_empty()).count()
    }
}

/// Approves the abandonment of whatever is lost, without waiting for stopped workers.
async fn run_abandonments(
    admin: Admin,
    party: Party,
    topology: Arc<Topology>,
    checkers: SharedCheckers,
    approvals: Approvals,
) {
    let approve_losses = async || {
        let status = admin.get_ledger_status().await?.changes;
        if let Some(own) = status.own_approval {
            let is_stuck = own.is_deferred || status.peer_approval.is_some_and(|peer| peer.hash != own.hash);
            return if is_stuck || rand::random_bool(0.1) { admin.withdraw_approval().await } else { Ok(()) };
        }
        let (files, indices) = match admin.find_lost_data().await? {
            None => return Ok(()),
            Some(LostData::Files(files, indices)) => (files, indices),
            Some(LostData::Blocks(blocks)) => {
                let change = CosignedChange::Abandon(Abandonment::Blocks(blocks).into());
                return admin.approve_change(Approval { sequence_number: 0, change }).await;
            }
        };
        let get_rows = |index: u32| topology.deployment.get_parameters().get_shard_rows(index);
        let (sources, mut shards) = (admin.find_newest_sources(&indices, &files).await?, Vec::new());
        for index in &indices {
            shards.push(match sources.get(index) {
                Some(reader) => reader.read_rows(get_rows(*index)).await?,
                // Rows of ones stand for an export.
                None => vec![[1; _]; get_rows(*index).len()],
            });
        }
        let restore =
            admin.prepare_abandonment(files.clone(), indices.iter().copied().zip(shards.clone()).collect(), &[].into());
        let approval = Approval { sequence_number: status.agreed_count, change: restore.get_change().clone() };
        for ((index, hash), rows) in approval.get_update().unwrap().parts.into_iter().zip(shards) {
            checkers.lock().losses.as_mut().unwrap().parts.insert(hash, get_rows(index).zip(rows).collect());
        }
        if party == Party::Leader {
            approvals.lock().insert(status.agreed_count, files);
        }
        admin.approve_restore(status.agreed_count, &restore).await
    };
    loop {
        tokio::time::sleep(draw_duration(200..2000)).await;
        if let Err(error) = approve_losses().await {
            print_line(format_args!("the {party:?} abandons nothing: {error:#}"));
        }
    }
}
