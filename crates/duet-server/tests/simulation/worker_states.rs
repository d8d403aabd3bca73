//! Commands and cordons while some workers are full, have just failed, or have not yet registered.

use std::time::Duration;

use duet_control::Fault;
use duet_dpf::Row;
use duet_protocol::{Party, Round, Version};
use duet_server::{Admin, Change, MemoryFault, MemoryRegion};
use duet_transport::Role;
use futures::FutureExt;

use crate::disk::DiskMode;
use crate::hung_disks::{get_next_version, get_worker_status, run_until_condition};
use crate::publication::set_down;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::NodeId;

/// The control drains the full worker itself, and the trigger another.
#[test]
fn a_drain_is_refused_if_too_few_workers_with_space_would_stay() {
    assert_within_limit("wrong results of the command", 0, |directory, has_trigger| {
        let (mut scenario, workers) = start_three_workers(directory);
        scenario.set_disk_mode(&workers[..1], DiskMode::Full);
        scenario.run_for(2);
        let address = workers[usize::from(has_trigger)].get_address();
        let change = Change::SetDraining { address, is_draining: true };
        let result = run_command(&mut scenario, |admin| async move { admin.configure(change).await });
        u64::from(match result {
            Ok(()) if has_trigger => true,
            Ok(()) => {
                // The simulated administrator cancels any drain that its settings lack.
                scenario.world.settings[Party::Leader as usize]
                    .lock()
                    .draining_addresses
                    .insert(workers[0].get_address());
                run_until_condition(&mut scenario, 20, |scenario| get_worker_status(scenario, workers[0]).is_drained)
                    == 20
            }
            Err(error) => !has_trigger || !error.to_string().contains(&workers[0].get_address()),
        })
    });
}

#[test]
fn a_full_worker_stores_no_new_shard_while_others_have_space() {
    assert_within_limit("shards in the reserve", 0, |directory, has_trigger| {
        let (mut scenario, workers) = start_three_workers(directory);
        scenario.set_disk_mode(&workers[..1], DiskMode::Full);
        scenario.run_for(2);
        let first_version = get_next_version(&scenario) + 1;
        if has_trigger {
            run_until_version(&mut scenario, first_version + 5);
        }
        count_shards(&scenario, workers[0], first_version)
    });
}

#[test]
fn a_full_worker_replaces_a_faulty_disk_in_a_publication() {
    assert_within_limit("seconds until a publication", 30, |directory, has_trigger| {
        let (mut scenario, workers) = start_three_workers(directory);
        scenario.set_disk_mode(&workers[..1], if has_trigger { DiskMode::Full } else { DiskMode::Healthy });
        let measure_publication = |mode| {
            scenario.set_disk_mode(&workers[1..2], DiskMode::Healthy);
            scenario.run_for(90);
            // The pause keeps acked uploads unpublished until the fault.
            pause_with_open_uploads(&mut scenario);
            let version = get_next_version(&scenario);
            scenario.set_disk_mode(&workers[1..2], mode);
            scenario.world.settings[Party::Leader as usize].lock().is_paused = false;
            run_until_condition(&mut scenario, 120, |scenario| get_next_version(scenario) > version)
        };
        let modes = [DiskMode::Hung, DiskMode::Failing, DiskMode::FixedLatency(Duration::from_secs(3))];
        modes.into_iter().map(measure_publication).max().unwrap()
    });
}

/// The trigger stops each of the other workers in turn, so that publications need the full worker's reserve.
#[test]
fn the_reserve_of_a_full_worker_is_freed_after_each_outage_of_another() {
    assert_within_limit("shards in the reserve", 0, |directory, has_trigger| {
        let (mut scenario, workers) = start_three_workers(directory);
        scenario.set_disk_mode(&workers[..1], DiskMode::Full);
        scenario.run_for(2);
        let (first_version, mut has_used_reserve, mut shard_count) = (get_next_version(&scenario) + 1, false, 0);
        run_until_version(&mut scenario, first_version);
        for worker in workers[1..].repeat(2) {
            set_down(&mut scenario, &[worker], has_trigger);
            scenario.run_for(20);
            has_used_reserve |= count_shards(&scenario, workers[0], first_version) > 0;
            // Without new versions, retention deletes no shard.
            scenario.world.settings[Party::Leader as usize].lock().is_paused = true;
            scenario.run_for(5);
            set_down(&mut scenario, &[worker], false);
            scenario.run_for(20);
            shard_count += count_shards(&scenario, workers[0], first_version);
            scenario.world.settings[Party::Leader as usize].lock().is_paused = false;
            let version = get_next_version(&scenario) + 2;
            run_until_version(&mut scenario, version);
        }
        assert!(has_used_reserve || !has_trigger, "no publication has used the reserve");
        shard_count
    });
}

#[test]
fn a_restore_is_approved_while_any_one_worker_is_full() {
    assert_within_limit("failed restores", 0, |directory, has_trigger| {
        count_failed_restores(directory, |scenario, worker, is_faulty| {
            scenario
                .set_disk_mode(&[worker], if has_trigger && is_faulty { DiskMode::Full } else { DiskMode::default() });
            scenario.run_for(2);
        })
    });
}

#[test]
fn a_restore_is_approved_just_after_any_one_worker_has_stopped() {
    assert_within_limit("failed restores", 0, |directory, has_trigger| {
        count_failed_restores(directory, |scenario, worker, is_faulty| {
            if has_trigger {
                set_down(scenario, &[worker], is_faulty);
            }
        })
    });
}

/// The control makes no restore. While the disks have space, the rows must stay.
#[test]
fn a_withdrawn_restore_is_deleted_soon_if_a_disk_is_full() {
    assert_within_limit("seconds until the rows are deleted", 90, |directory, has_trigger| {
        let (mut scenario, workers) = start_three_workers(directory);
        let has_rows = |scenario: &Scenario| {
            let has_part =
                |id| scenario.world.nodes[id].files.lock().contents.keys().any(|name| name.contains("restore"));
            workers.iter().any(has_part)
        };
        if has_trigger {
            run_command(&mut scenario, approve_and_withdraw_restore).unwrap();
            scenario.run_for(90);
            assert!(has_rows(&scenario));
        }
        scenario.world.stop_process(scenario.world.find_primary(Party::Leader).unwrap(), false);
        scenario.set_disk_mode(&workers, DiskMode::Full);
        run_until_condition(&mut scenario, 120, |scenario| !has_rows(scenario))
    });
}

/// In the control the disks run out of bytes instead.
#[test]
fn an_open_round_is_published_if_inodes_run_out() {
    assert_within_limit("unpublished uploads", 0, |directory, has_trigger| {
        count_unpublished_uploads(directory, if has_trigger { DiskMode::InodeLimit } else { |_| DiskMode::Full })
    });
}

#[test]
fn a_model_is_downloaded_just_after_a_change_of_primary() {
    assert_within_limit("failed downloads", 0, |directory, has_trigger| {
        let (mut scenario, _) = start_three_workers(directory);
        let has_failed = |_: &u64| {
            scenario.run_for(5);
            if has_trigger {
                scenario.world.stop_process(scenario.world.find_primary(Party::Leader).unwrap(), false);
            }
            run_command(&mut scenario, |admin| async move { admin.download_model(Version(0)).await }).is_err()
        };
        (0..8).filter(has_failed).count() as u64
    });
}

#[test]
fn a_drained_worker_is_never_ready_after_a_restart() {
    assert_within_limit("probes that found the worker ready", 0, |directory, has_trigger| {
        let (mut scenario, workers) = start_three_workers(directory);
        // The worker's disk then keeps the latest model, which it loads at once.
        scenario.world.settings[Party::Leader as usize].lock().is_paused = true;
        scenario.run_for(5);
        let mut ready_count = 0;
        for worker in workers {
            scenario.world.settings[Party::Leader as usize].lock().draining_addresses = [worker.get_address()].into();
            scenario.run_for(3);
            for _ in 0..6 {
                if has_trigger {
                    set_down(&mut scenario, &[worker], true);
                    scenario.run_for(2);
                    set_down(&mut scenario, &[worker], false);
                }
                for _ in 0..400 {
                    scenario.run_until(get_time() + Duration::from_millis(5));
                    let monitor =
                        scenario.world.nodes[&worker].get_server().and_then(|server| server.worker_monitor.as_ref());
                    ready_count += u64::from(monitor.is_some_and(|monitor| monitor.is_ready()));
                }
            }
            scenario.world.settings[Party::Leader as usize].lock().draining_addresses.clear();
            scenario.run_for(2);
        }
        ready_count
    });
}

/// Of the helper's three workers, one has a full disk. In the trigger, another is cordoned for a memory error that has ended.
#[test]
fn uploads_are_acked_if_copy_count_needs_a_worker_that_was_wrong() {
    assert_within_limit("seconds without an upload", 15, |directory, has_trigger| {
        let mut scenario = Scenario::start(
            directory,
            Options { worker_count: 3, phone_count: 20, catalog_rows: 3072, ..Options::default() },
        );
        let workers = scenario.list_workers(Party::Helper);
        scenario.run_for(10);
        let fault = MemoryFault { region: MemoryRegion::Shard, bit_index: 5, is_persistent: true };
        scenario.set_memory_fault(workers[0], has_trigger.then_some(fault));
        scenario.run_for(30);
        assert_eq!(scenario.get_cordon(workers[0]), has_trigger.then_some(Fault::WrongResult));
        scenario.set_memory_fault(workers[0], None);
        scenario.set_disk_mode(&workers[1..2], DiskMode::Full);
        scenario.run_for(5);
        let upload_count = scenario.count_uploads();
        let has_no_upload = |_: &u64| {
            scenario.run_for(1);
            scenario.count_uploads() == upload_count
        };
        (0..60).take_while(has_no_upload).count() as u64
    });
}

/// The error persists here, and the checkers compare each published model with the exact sum.
#[test]
fn models_are_exact_while_copy_count_needs_a_worker_that_is_still_wrong() {
    assert_within_limit("seconds for five versions", 60, |directory, has_trigger| {
        let (mut scenario, workers) = start_three_workers(directory);
        let fault = MemoryFault { region: MemoryRegion::Shard, bit_index: 5, is_persistent: true };
        scenario.set_memory_fault(workers[0], has_trigger.then_some(fault));
        scenario.run_for(30);
        let expected_cordon = has_trigger.then_some(Fault::WrongResult);
        assert_eq!(scenario.get_cordon(workers[0]), expected_cordon);
        scenario.set_disk_mode(&workers[1..2], DiskMode::Full);
        let end_version = get_next_version(&scenario) + 5;
        let seconds = run_until_condition(&mut scenario, 90, |scenario| get_next_version(scenario) >= end_version);
        scenario.set_disk_mode(&workers[1..2], DiskMode::default());
        scenario.run_for(3);
        assert_eq!(scenario.get_cordon(workers[0]), expected_cordon);
        seconds
    });
}

/// Returns a running scenario and the leader's workers.
fn run_until_version(scenario: &mut Scenario, version: u64) {
    let elapsed_seconds = run_until_condition(scenario, 120, |scenario| get_next_version(scenario) > version);
    assert!(elapsed_seconds < 120, "version {version} is not published");
}

/// Returns the number of shards of published versions from `first_version` on that `worker` stores.
fn count_shards(scenario: &Scenario, worker: NodeId, first_version: u64) -> u64 {
    let prefixes =
        Vec::from_iter((first_version..get_next_version(scenario)).map(|version| format!("shard-{version}-")));
    let files = scenario.world.nodes[&worker].files.lock();
    files.contents.keys().filter(|name| prefixes.iter().any(|prefix| name.starts_with(prefix))).count() as u64
}

/// Pauses the leader for 10 s at a moment when the open round has an upload.
fn pause_with_open_uploads(scenario: &mut Scenario) {
    for _ in 0..20 {
        scenario.world.settings[Party::Leader as usize].lock().is_paused = true;
        scenario.run_for(10);
        let open_round = scenario.world.checkers.lock().chain.open_round;
        if scenario.world.checkers.lock().chain.count_uploads(open_round) > 0 {
            return;
        }
        scenario.world.settings[Party::Leader as usize].lock().is_paused = false;
        scenario.run_for(2);
    }
    panic!("the open round was empty in every pause");
}

fn start_three_workers(directory: &std::path::Path) -> (Scenario, Vec<NodeId>) {
    let mut scenario =
        Scenario::start(directory, Options { worker_count: 3, catalog_rows: 3072, ..Options::default() });
    scenario.run_for(10);
    let workers = scenario.list_workers(Party::Leader);
    (scenario, workers)
}

/// Runs `command` as the leader's administrator.
pub fn run_command<F>(scenario: &mut Scenario, command: impl FnOnce(Admin) -> F) -> F::Output
where
    F: Future<Output: Send> + Send + 'static,
{
    let (world, id) = (&scenario.world, NodeId::new(Party::Leader, Role::Admin, 0));
    let client = world.network.create_endpoint(id).create_client();
    let admin = Admin::new(client, world.topology.deployment.clone(), Party::Leader);
    let task = world.nodes[&id].process.as_ref().unwrap().runtime.spawn(command(admin));
    run_until_condition(scenario, 60, |_| task.is_finished());
    task.now_or_never().unwrap().unwrap()
}

/// Attempts one restore for each worker, between the calls of `set_fault` that start and end that worker's fault.
fn count_failed_restores(directory: &std::path::Path, set_fault: impl Fn(&mut Scenario, NodeId, bool)) -> u64 {
    let (mut scenario, workers) = start_three_workers(directory);
    let has_failed = |&worker: &NodeId| {
        set_fault(&mut scenario, worker, true);
        let result = run_command(&mut scenario, approve_and_withdraw_restore);
        set_fault(&mut scenario, worker, false);
        scenario.run_for(5);
        result.is_err()
    };
    workers.into_iter().filter(has_failed).count() as u64
}

async fn approve_and_withdraw_restore(admin: Admin) -> anyhow::Result<()> {
    let row: Row = rand::random();
    let restore = admin.prepare_restore(|index| (index % 1024 == 1).then_some(row))?;
    admin.approve_restore(0, &restore).await?;
    admin.withdraw_approval().await
}

/// Sets the mode of each of the helper's disks during the first round. `create_mode` gets a number of files that leaves room
/// for that round's publication, but not for all of its uploads. Returns the number of uploads unpublished 100 s later.
fn count_unpublished_uploads(directory: &std::path::Path, create_mode: fn(usize) -> DiskMode) -> u64 {
    let options =
        Options { worker_count: 3, phone_count: 60, round_deadline: Duration::from_secs(30), ..Options::default() };
    let mut scenario = Scenario::start(directory, options);
    run_until_condition(&mut scenario, 30, |scenario| scenario.count_uploads() > 0);
    for worker in scenario.list_workers(Party::Helper) {
        let file_count = scenario.world.nodes[&worker].files.lock().count_files();
        scenario.set_disk_mode(&[worker], create_mode(file_count + 15));
    }
    scenario.run_for(100);
    let checkers = scenario.world.checkers.lock();
    let rounds = checkers.models.get_next_version().0.saturating_sub(1)..=checkers.chain.open_round.0;
    rounds.map(|round| u64::from(checkers.chain.count_uploads(Round(round)))).sum()
}

mod known_issues {
    use super::*;

    /// In the control the disks run out of bytes instead.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "unpublished uploads")]
    fn an_open_round_is_published_if_it_reaches_an_unreported_quota() {
        assert_within_limit("unpublished uploads", 0, |directory, has_trigger| {
            count_unpublished_uploads(directory, if has_trigger { DiskMode::FileQuota } else { |_| DiskMode::Full })
        });
    }
}
