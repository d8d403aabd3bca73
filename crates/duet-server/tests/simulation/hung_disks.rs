//! Work that must not wait for a hung disk, because it needs no file from it. Each control stops those workers instead.

use std::time::Duration;

use duet_control::{Fault, WorkerStatus};
use duet_ledger::BlobId;
use duet_protocol::{Party, Version};
use duet_server::Admin;
use duet_server::api::ReadBlob;
use duet_transport::{Method, Role, RpcError};
use futures::FutureExt;
use futures::future::ready;

use crate::disk::DiskMode;
use crate::endpoint::Message;
use crate::publication::set_down;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::topology::{NodeId, PARTIES};

/// Only two of the leader's five workers store the first 100 lists, and the helper sends none of them, as with a shorter
/// retention. Those two disks hang, and a third worker is drained.
#[test]
fn a_drain_does_not_wait_for_restores_from_hung_disks() {
    const DELETED_LIST_COUNT: u64 = 100;
    assert_within_limit("seconds of the drain", 30, |directory, has_trigger| {
        let options = Options { worker_count: 5, round_deadline: Duration::from_secs(1), ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, |endpoint, call| {
            if call.method_name == ReadBlob::NAME
                && let Ok(ReadBlob { id: BlobId::List { round, .. }, searches_operator: true }) =
                    borsh::from_slice(&call.request)
                && round.0 < DELETED_LIST_COUNT
            {
                return ready(Err(RpcError::Failed("injected failure".into()))).boxed();
            }
            endpoint.send(Message::Rpc(call)).boxed()
        });
        let workers = scenario.list_workers(Party::Leader);
        let (faulty_workers, healthy_workers) = workers.split_at(2);
        for (is_paused, end_version) in [(true, DELETED_LIST_COUNT), (false, DELETED_LIST_COUNT + 20)] {
            for id in healthy_workers {
                scenario.world.nodes.get_mut(id).unwrap().conditions.is_paused = is_paused;
            }
            let is_published = |scenario: &Scenario| get_next_version(scenario) > end_version;
            assert!(run_until_condition(&mut scenario, 300, is_published) < 300, "version {end_version} is missing");
        }
        inject_fault(&mut scenario, faulty_workers, has_trigger);
        scenario.run_for(20);
        let drained_worker = healthy_workers[0];
        scenario.world.settings[Party::Leader as usize].lock().draining_addresses.insert(drained_worker.get_address());
        run_until_condition(&mut scenario, 90, |scenario| get_worker_status(scenario, drained_worker).is_drained)
    });
}

/// Every copy of the shards and the segments has one flipped bit, and one disk of each operator hangs. That can leave an
/// operator a single copy, so both share theirs.
#[test]
fn a_reconstruction_does_not_wait_for_a_cordoned_worker() {
    assert_within_limit("seconds until three new versions", 30, |directory, has_trigger| {
        let options = Options { catalog_rows: 60_000, shares_damaged_copies: true, ..Options::default() };
        let mut scenario = Scenario::start(directory, options);
        scenario.run_for(15);
        let workers = PARTIES.map(|party| scenario.list_workers(party));
        let all_workers = workers.concat();
        set_down(&mut scenario, &all_workers, true);
        for id in &all_workers {
            let mut files = scenario.world.nodes[id].files.lock();
            let is_selected =
                |name: &&String| ["shard-", "serving-", "segment-"].iter().any(|prefix| name.starts_with(prefix));
            for name in Vec::from_iter(files.contents.keys().filter(is_selected).cloned()) {
                files.corrupt_file(&name);
            }
        }
        let end_version = get_next_version(&scenario) + 3;
        set_down(&mut scenario, &all_workers, false);
        scenario.run_for(2);
        inject_fault(&mut scenario, &workers.map(|operator_workers| operator_workers[0]), has_trigger);
        run_until_condition(&mut scenario, 120, |scenario| get_next_version(scenario) >= end_version)
    });
}

/// One of the leader's two disks hangs. `copy_count` needs its worker, so the cordon is deferred.
#[test]
fn an_administrators_download_does_not_wait_for_a_worker_whose_cordon_is_deferred() {
    assert_within_limit("seconds of the download", 2, |directory, has_trigger| {
        let options = Options { worker_count: 2, phone_count: 0, catalog_rows: 30_000, ..Options::default() };
        let mut scenario = Scenario::start(directory, options);
        scenario.run_for(10);
        let worker = scenario.list_workers(Party::Leader)[0];
        inject_fault(&mut scenario, &[worker], has_trigger);
        scenario.run_for(10);
        if has_trigger {
            assert_eq!(get_worker_status(&scenario, worker).deferred_fault, Some(Fault::SlowDisk));
        }
        let (world, id) = (&scenario.world, NodeId::new(Party::Leader, Role::Admin, 0));
        let client = world.network.create_endpoint(id).create_client();
        let admin = Admin::new(client, world.topology.deployment.clone(), Party::Leader);
        let runtime = &world.nodes[&id].process.as_ref().unwrap().runtime;
        let download = runtime.spawn(async move { admin.download_model(Version(0)).await });
        let download_seconds = run_until_condition(&mut scenario, 120, |_| download.is_finished());
        assert_eq!(download.now_or_never().unwrap().unwrap().unwrap().len(), 30_000);
        download_seconds
    });
}

/// Makes the disks of `workers` hang if `has_trigger` is set, and otherwise stops `workers`.
fn inject_fault(scenario: &mut Scenario, workers: &[NodeId], has_trigger: bool) {
    if has_trigger { scenario.set_disk_mode(workers, DiskMode::Hung) } else { set_down(scenario, workers, true) }
}

/// Returns the seconds until `condition` holds, or `timeout_seconds`.
pub fn run_until_condition(
    scenario: &mut Scenario,
    timeout_seconds: u64,
    condition: impl Fn(&Scenario) -> bool,
) -> u64 {
    let mut elapsed_seconds = 0;
    while elapsed_seconds < timeout_seconds && !condition(scenario) {
        scenario.run_for(1);
        elapsed_seconds += 1;
    }
    elapsed_seconds
}

pub fn get_next_version(scenario: &Scenario) -> u64 {
    scenario.world.checkers.lock().models.get_next_version().0
}

pub fn get_worker_status(scenario: &Scenario, worker: NodeId) -> WorkerStatus {
    let checkers = scenario.world.checkers.lock();
    let workers = &checkers.statuses[worker.get_party() as usize].as_ref().unwrap().workers;
    workers.iter().find(|status| status.info.address == worker.get_address()).unwrap().clone()
}
