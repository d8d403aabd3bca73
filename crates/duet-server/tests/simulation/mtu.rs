//! Links that pass small packets and drop large ones.

use std::sync::{Arc, OnceLock};

use duet_protocol::Party;
use duet_transport::{Role, RpcError, Side};

use crate::endpoint::Message;
use crate::publication::{PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS};
use crate::scenario::{Options, Scenario, assert_within_limit, start_servers};
use crate::system::get_time;
use crate::topology::NodeId;

const MAX_PACKET_BYTES: usize = 1400;

/// An MTU black hole between two of the leader's five workers, in which a call with a large request or response times out.
/// The control cuts that link.
#[test]
fn a_link_that_drops_large_packets_delays_no_round() {
    assert_within_limit(PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        let [first, second] = [0, 1].map(|index| NodeId::new(Party::Leader, Role::Worker, index));
        let options = Options { worker_count: 5, catalog_rows: 20_000, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            let is_on_link = [(first, second), (second, first)]
                .iter()
                .any(|(source, destination)| endpoint.source == *source && call.address == destination.get_address());
            let is_affected = has_trigger && is_on_link && get_time().as_secs() >= 10;
            let is_dropped = move |byte_count| is_affected && byte_count > MAX_PACKET_BYTES;
            Box::pin(async move {
                let timeout = call.timeout;
                if !is_dropped(call.request.len()) {
                    let response = endpoint.send(Message::Rpc(call)).await?;
                    if !is_dropped(response.len()) {
                        return Ok(response);
                    }
                }
                tokio::time::sleep(timeout).await;
                Err(RpcError::NoAnswer("timed out".into()))
            })
        });
        scenario.run_for(10);
        if !has_trigger {
            scenario.cut_links(&[first], &[second]);
        }
        scenario.run_for(60);
        scenario.max_publication_delay.as_secs()
    });
}

/// An MTU black hole between the leader's primary and both of its followers. Their bulk connections stall at the first large
/// packet, which blocks all later bytes, and their control connections pass small calls. The control run cuts those links.
#[test]
fn a_primary_whose_links_drop_large_packets_is_replaced() {
    assert_within_limit("seconds without a new version", 20, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options::default());
        let faulty_node = Arc::new(OnceLock::<NodeId>::new());
        let carrier_node = faulty_node.clone();
        start_servers(&mut scenario.world, Role::Coordinator, move |endpoint, call| {
            let is_end = |node: &NodeId| endpoint.source == *node || call.address == node.get_address();
            let is_dropped = (call.is_bulk || call.request.len() > MAX_PACKET_BYTES)
                && call.side == Side::Own
                && call.role == Role::Coordinator
                && carrier_node.get().is_some_and(is_end);
            Box::pin(async move {
                if is_dropped {
                    tokio::time::sleep(call.timeout).await;
                    return Err(RpcError::NoAnswer("timed out".into()));
                }
                endpoint.send(Message::Rpc(call)).await
            })
        });
        scenario.run_for(10);
        let primary = scenario.world.find_primary(Party::Leader).unwrap();
        if has_trigger {
            faulty_node.set(primary).unwrap();
        } else {
            scenario.cut_links(&[primary], &scenario.world.topology.list_nodes(Party::Leader, Role::Coordinator));
        }
        let versions = Vec::from_iter((0..60).map(|_| {
            scenario.run_for(1);
            scenario.world.checkers.lock().models.get_next_version()
        }));
        versions.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap() as u64
    });
}
