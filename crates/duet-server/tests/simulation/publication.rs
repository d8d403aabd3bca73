//! Rounds are published in time under one scripted fault. Each test also has a control run without that fault.

mod corrections;
mod slices;
mod unusable_workers;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use duet_control::WorkerCommand;
use duet_control::aggregation::{AggregationCommand, MultisetHash};
use duet_ledger::BlobId;
use duet_protocol::{Party, Round};
use duet_server::api::{PollCommands, ReadBlob};
use duet_transport::{Method, RpcError};
use futures::FutureExt;
use futures::future::ready;

use crate::disk::DiskMode;
use crate::endpoint::Message;
use crate::node::Conditions;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::{NodeId, PARTIES};

pub const PUBLICATION_DELAY: &str = "seconds from a seal to its publication";
pub const PUBLICATION_TIMEOUT_SECONDS: u64 = 10;

/// The holders of one segment lose their links to their operator's other workers. The control splits only the leader.
#[test]
fn rounds_are_published_while_both_operators_workers_are_split() {
    assert_within_limit(PUBLICATION_DELAY, 30, |directory, has_trigger| {
        let options =
            Options { worker_count: 5, phone_count: 40, round_deadline: Duration::from_secs(25), ..Options::default() };
        let mut scenario = Scenario::start(directory, options);
        scenario.run_for(15);
        let needed_files: Vec<_> = scenario.world.checkers.lock().storage.list_needed_files().cloned().collect();
        let split_workers = |name: &String| {
            let is_holder = |id: &NodeId| scenario.world.nodes[id].files.lock().has_intact_copy(name);
            PARTIES.map(|party| scenario.list_workers(party).into_iter().partition::<Vec<_>, _>(is_holder))
        };
        let mut splits = needed_files.iter().filter(|name| name.starts_with("segment-")).map(split_workers);
        let splits = splits.find(|splits| splits.iter().all(|(holders, _)| holders.len() == 2)).unwrap();
        for (holders, other_workers) in &splits[..if has_trigger { 2 } else { 1 }] {
            scenario.cut_links(holders, other_workers);
        }
        scenario.run_for(75);
        scenario.max_publication_delay.as_secs()
    });
}

/// The leader's plan of the first round has a wrong hash, as after a memory error in the primary, which computes it once.
#[test]
fn a_round_is_published_after_a_multiset_mismatch() {
    assert_within_limit(PUBLICATION_DELAY, 60, |directory, has_trigger| {
        let mut scenario = Scenario::start_with_carrier(directory, Options::default(), move |endpoint, call| {
            let is_affected =
                has_trigger && endpoint.source.get_party() == Party::Leader && call.method_name == PollCommands::NAME;
            Box::pin(async move {
                let response = endpoint.send(Message::Rpc(call)).await?;
                if !is_affected {
                    return Ok(response);
                }
                let mut commands: <PollCommands as Method>::Response = borsh::from_slice(&response).unwrap();
                for command in commands.iter_mut().flatten() {
                    if let WorkerCommand::SetPlan(plan) = command
                        && plan.round == Round(0)
                    {
                        Arc::get_mut(plan).unwrap().multiset_hash = MultisetHash::default();
                    }
                }
                Ok(borsh::to_vec(&commands).unwrap().into())
            })
        });
        scenario.run_for(100);
        scenario.max_publication_delay.as_secs()
    });
}

/// The leader's primary takes the first round's second batch for its first, so it has no reason to reject an accumulator.
#[test]
fn a_round_is_published_after_a_wrong_assignment() {
    assert_within_limit(PUBLICATION_DELAY, 30, |directory, has_trigger| {
        let first_batch = Arc::new(OnceLock::new());
        let mut scenario = Scenario::start_with_carrier(directory, Options::default(), move |endpoint, call| {
            let is_affected =
                has_trigger && endpoint.source.get_party() == Party::Leader && call.method_name == PollCommands::NAME;
            let first_batch = first_batch.clone();
            Box::pin(async move {
                let response = endpoint.send(Message::Rpc(call)).await?;
                if !is_affected || get_time().as_secs() >= 15 {
                    return Ok(response);
                }
                let mut commands: <PollCommands as Method>::Response = borsh::from_slice(&response).unwrap();
                for command in commands.iter_mut().flatten() {
                    match command {
                        WorkerCommand::Aggregate(AggregationCommand::Evaluate(assignment))
                            if assignment.round == Round(0) && assignment.batch_index < 2 =>
                        {
                            assignment.uploads = *first_batch.get_or_init(|| assignment.uploads);
                        }
                        WorkerCommand::Aggregate(AggregationCommand::VerifyAccumulator(Round(0), _)) => {
                            *command = WorkerCommand::SetPasses(Arc::default());
                        }
                        _ => {}
                    }
                }
                Ok(borsh::to_vec(&commands).unwrap().into())
            })
        });
        scenario.run_for(60);
        let delay_seconds = scenario.max_publication_delay.as_secs();
        assert_eq!(delay_seconds > PUBLICATION_TIMEOUT_SECONDS, has_trigger, "only the trigger restarts the round");
        delay_seconds
    });
}

/// Two of seven workers are healthy, which is `copy_count`. In the control the other five have no free bytes instead.
#[test]
fn workers_without_free_inodes_delay_no_round() {
    assert_within_limit(PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        let mut scenario =
            Scenario::start(directory, Options { worker_count: 7, catalog_rows: 7168, ..Options::default() });
        scenario.run_for(10);
        let mode = if has_trigger { DiskMode::NoInodes } else { DiskMode::Full };
        scenario.set_disk_mode(&scenario.list_workers(Party::Helper)[..5], mode);
        scenario.run_for(90);
        scenario.max_publication_delay.as_secs()
    });
}

/// The disks of two of the leader's four workers hang, so some blobs have no other copy there. The control stops the two.
#[test]
fn workers_with_hung_disks_delay_no_round() {
    assert_within_limit(PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options { catalog_rows: 30_000, ..Options::default() });
        scenario.run_for(15);
        let workers = &scenario.list_workers(Party::Leader)[..2];
        if has_trigger {
            scenario.set_disk_mode(workers, DiskMode::Hung);
        } else {
            for id in workers {
                let node = scenario.world.nodes.get_mut(id).unwrap();
                node.set_conditions(Conditions { is_down: true, ..node.conditions });
                scenario.world.stop_process(*id, false);
            }
        }
        scenario.run_for(45);
        scenario.max_publication_delay.as_secs()
    });
}

/// The helper sends none of the first 60 lists, as with a shorter retention, so the restores of those whose copies are both
/// on the two hung disks fail slowly. In the control the helper sends them.
#[test]
fn failing_restores_from_hung_disks_delay_no_round() {
    const DELETED_LIST_COUNT: u64 = 60;
    assert_within_limit(PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        let options = Options { round_deadline: Duration::from_secs(1), ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            if has_trigger
                && call.method_name == ReadBlob::NAME
                && let Ok(ReadBlob { id: BlobId::List { round, .. }, searches_operator: true }) =
                    borsh::from_slice(&call.request)
                && round.0 < DELETED_LIST_COUNT
            {
                return ready(Err(RpcError::Failed("injected failure".into()))).boxed();
            }
            endpoint.send(Message::Rpc(call)).boxed()
        });
        while scenario.world.checkers.lock().models.get_next_version().0 < DELETED_LIST_COUNT + 10 {
            scenario.run_for(1);
        }
        scenario.set_disk_mode(&scenario.list_workers(Party::Leader)[..2], DiskMode::Hung);
        scenario.run_for(45);
        scenario.max_publication_delay.as_secs()
    });
}

/// Two of the leader's disks hang during an outage of the helper, so urgent restores fail too. The control stops the two.
#[test]
fn restores_that_start_in_an_outage_delay_no_round_after_it() {
    assert_within_limit("seconds from the outage to two new versions", 15, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options { catalog_rows: 30_000, ..Options::default() });
        scenario.run_for(15);
        let (workers, helpers) = (&scenario.list_workers(Party::Leader)[..2], scenario.list_workers(Party::Helper));
        set_down(&mut scenario, &helpers, true);
        if has_trigger {
            scenario.set_disk_mode(workers, DiskMode::Hung);
        } else {
            set_down(&mut scenario, workers, true);
        }
        scenario.run_for(8);
        set_down(&mut scenario, &helpers, false);
        let end_version = scenario.world.checkers.lock().models.get_next_version().0 + 2;
        let is_unpublished = |_: &u64| {
            scenario.run_for(1);
            scenario.world.checkers.lock().models.get_next_version().0 < end_version
        };
        (0..60).take_while(is_unpublished).count() as u64
    });
}

/// Stops `nodes`, or lets them start again.
pub fn set_down(scenario: &mut Scenario, nodes: &[NodeId], is_down: bool) {
    for id in nodes {
        let node = scenario.world.nodes.get_mut(id).unwrap();
        node.set_conditions(Conditions { is_down, ..node.conditions });
        scenario.world.stop_process(*id, false);
    }
}

/// The link is cut in one direction. The control has a third worker, which is the proxy.
#[test]
fn rounds_are_published_with_a_broken_link_between_an_operators_only_two_workers() {
    assert_within_limit("seconds without a new version", 15, |directory, has_trigger| {
        let options = Options { worker_count: if has_trigger { 2 } else { 3 }, phone_count: 20, ..Options::default() };
        let mut scenario = Scenario::start(directory, options);
        scenario.run_for(10);
        let workers = scenario.list_workers(Party::Helper);
        scenario.world.network.links.cuts.insert((workers[0], workers[1]));
        scenario.run_for(5);
        let version = scenario.world.checkers.lock().models.get_next_version();
        let has_no_new_version = |_: &u64| {
            scenario.run_for(1);
            scenario.world.checkers.lock().models.get_next_version() == version
        };
        (0..60).take_while(has_no_new_version).count() as u64
    });
}
