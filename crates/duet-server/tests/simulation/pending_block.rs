//! A pending block that publishes a version is replaced, or is lost after the helper has signed it.

use std::path::Path;
use std::time::Duration;

use duet_control::Objection;
use duet_protocol::Party;
use duet_server::api::{Cosign, ExchangeStatus};
use duet_transport::{Method, Role, RpcError};
use futures::FutureExt;
use futures::future::ready;

use crate::endpoint::Message;
use crate::scenario::{Options, Scenario, assert_within_limit, start_servers};
use crate::system::get_time;
use crate::topology::{NodeId, PARTIES};

pub const REPUBLICATION_DELAY: &str = "seconds until the leader has two more versions";
pub const REPUBLICATION_TIMEOUT_SECONDS: u64 = 25;

/// The block also ends the epoch, to which the restored helper's new primary objects. The control restores no ledger.
#[test]
fn publication_continues_after_a_restored_helper_objects_to_a_publishing_block() {
    assert_within_limit(REPUBLICATION_DELAY, REPUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        measure_republication_delay(directory, if has_trigger { &[Party::Helper] } else { &[] }, &[], 0)
    });
}

/// The version is built already, and the workers report their builds again. The control restores no ledger.
#[test]
fn publication_continues_after_both_ledgers_lose_a_publishing_block() {
    assert_within_limit(REPUBLICATION_DELAY, REPUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        measure_republication_delay(directory, if has_trigger { &PARTIES } else { &[] }, &[], 0)
    });
}

/// A replacement with the publication would have the `AckedBlock` of its original, and could conceal the loss of that
/// block's acks. The helper's objections are injected, and the control has none.
#[test]
fn an_empty_block_replaces_a_refused_publication() {
    assert_within_limit("seconds without a block", 10, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options::default());
        start_servers(&mut scenario.world, Role::Coordinator, move |endpoint, call| {
            let is_refused = has_trigger
                && get_time().as_secs() >= 15
                && call.method_name == Cosign::NAME
                && borsh::from_slice::<Cosign>(&call.request).unwrap().proposal.body.publication.is_some();
            if !is_refused {
                return endpoint.send(Message::Rpc(call)).boxed();
            }
            let response: <Cosign as Method>::Response = Some(Err(Objection::Paused));
            ready(Ok(borsh::to_vec(&response).unwrap().into())).boxed()
        });
        scenario.run_for(15);
        let (_, next_version) = read_position(&scenario, Party::Leader);
        scenario.run_for(10);
        assert_eq!(read_position(&scenario, Party::Leader).1 == next_version, has_trigger);
        let height = scenario.world.get_ledger_height(Party::Leader);
        let has_no_block = |_: &u64| {
            scenario.run_for(1);
            scenario.world.get_ledger_height(Party::Leader) == height
        };
        (0..20).take_while(has_no_block).count() as u64
    });
}

/// Has the helper sign a block that publishes a version and ends the epoch, and drops the signature. Then restores the
/// coordinators of `restored_parties`: the leader's to the block before it, and the helper's to an earlier version.
/// The workers of `restarted_parties` restart before the restore, the leader's together with its coordinators.
/// The leader gets no attestation for `attestation_delay_seconds` after the restore.
pub fn measure_republication_delay(
    directory: &Path,
    restored_parties: &[Party],
    restarted_parties: &[Party],
    attestation_delay_seconds: u64,
) -> u64 {
    let mut scenario = Scenario::start(directory, Options::default());
    start_servers(&mut scenario.world, Role::Coordinator, move |endpoint, call| {
        let is_exchange = call.method_name == ExchangeStatus::NAME;
        let is_publication = call.method_name == Cosign::NAME
            && borsh::from_slice::<Cosign>(&call.request).unwrap().proposal.body.publication.is_some();
        Box::pin(async move {
            let response = endpoint.send(Message::Rpc(call)).await?;
            // The leader gets the attestation only once the end of the epoch is due too.
            let is_dropped = match get_time().as_secs() {
                35..38 => is_publication,
                seconds if (15..38 + attestation_delay_seconds).contains(&seconds) => {
                    is_exchange && {
                        let status: <ExchangeStatus as Method>::Response = borsh::from_slice(&response).unwrap();
                        status.is_some_and(|status| status.attestation.is_some())
                    }
                }
                _ => false,
            };
            if is_dropped { Err(RpcError::NoAnswer("timed out".into())) } else { Ok(response) }
        })
    });
    for image_time in [3, 34].map(Duration::from_secs) {
        scenario.run_until(image_time);
        scenario.world.images.take_image(&scenario.world.nodes, &[]);
    }
    let (epoch, next_version) = read_position(&scenario, Party::Leader);
    scenario.run_for(2);
    for id in Vec::from_iter(restarted_parties.iter().flat_map(|party| scenario.list_workers(*party))) {
        scenario.world.stop_process(id, false);
    }
    scenario.run_for(2);
    assert_eq!(read_position(&scenario, Party::Leader), (epoch, next_version), "the leader has committed the block");
    assert_eq!(read_position(&scenario, Party::Helper), (epoch + 1, next_version + 1), "the helper lacks the block");

    let world = &mut scenario.world;
    if restarted_parties.contains(&Party::Leader) {
        for id in world.topology.list_nodes(Party::Leader, Role::Coordinator) {
            world.stop_process(id, false);
        }
    }
    for &party in restored_parties {
        for id in world.topology.list_nodes(party, Role::Coordinator) {
            world.stop_process(id, false);
            world.images.restore_disk(&world.nodes[&id], Some(usize::from(party == Party::Leader)));
        }
    }
    if !restored_parties.is_empty() {
        world.checkers.lock().discard_publishing_block();
    }
    if restored_parties == PARTIES || !restarted_parties.is_empty() {
        // This administrator has seen the version that neither ledger has any more.
        let admin = world.nodes.get_mut(&NodeId::new(Party::Helper, Role::Admin, 0)).unwrap();
        (admin.process, admin.conditions.is_down) = (None, true);
    }
    let is_waiting = |_: &u64| {
        scenario.run_for(1);
        read_position(&scenario, Party::Leader).1 < next_version + 2
    };
    (0..60).take_while(is_waiting).count() as u64
}

/// Returns the latest epoch and next version among the running coordinators of `party`.
fn read_position(scenario: &Scenario, party: Party) -> (u64, u64) {
    let ids = scenario.world.topology.list_nodes(party, Role::Coordinator);
    let coordinators = ids.iter().filter_map(|id| scenario.world.nodes[id].get_coordinator());
    let positions = coordinators.map(|node| node.read_chain(|chain| (chain.get_epoch(), chain.get_next_version().0)));
    positions.max().unwrap_or_default()
}
