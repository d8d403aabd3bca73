//! Links that answer pings, and carry large messages slowly.

use std::sync::{Arc, OnceLock};

use duet_control::Fault;
use duet_ledger::BlobId;
use duet_protocol::Party;
use duet_server::api::StoreBlob;
use duet_transport::{Method, Role};

use crate::network::Bottleneck;
use crate::publication::{PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS};
use crate::scenario::{CappedLink, Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::NodeId;
use crate::trace::create_report;

/// One of the helper's four workers has 0.5 Mbit/s. In the control it has none, because its links are cut.
#[test]
fn a_worker_with_a_slow_network_card_delays_no_round() {
    assert_within_limit(PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        let (link, worker) = (CappedLink::new(62_500), NodeId::new(Party::Helper, Role::Worker, 0));
        let options = Options { catalog_rows: 20_000, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            let side_index =
                [endpoint.source == worker, call.address == worker.get_address()].iter().position(|is_end| *is_end);
            let is_capped = has_trigger && get_time().as_secs() >= 10 && endpoint.source.get_address() != call.address;
            link.send_call(endpoint, call, side_index.filter(|_| is_capped))
        });
        scenario.run_for(10);
        if !has_trigger {
            scenario.cut_links(&[worker], &scenario.world.topology.nodes.clone());
        }
        scenario.run_for(60);
        scenario.max_publication_delay.as_secs()
    });
}

/// A builder's card drops to 0.16 Mbit/s while it has the only copy of a new shard. In the control it stays fast.
#[test]
fn a_shard_whose_only_copy_is_behind_a_slow_network_card_delays_no_round() {
    assert_within_limit(PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        let link = CappedLink::new(if has_trigger { 20_000 } else { 125_000_000 });
        let builder = Arc::new(OnceLock::<NodeId>::new());
        let carrier_builder = builder.clone();
        let mut scenario = Scenario::start_with_carrier(directory, Options::default(), move |endpoint, call| {
            if get_time().as_secs() >= 10
                && call.method_name == StoreBlob::NAME
                && matches!(borsh::from_slice::<StoreBlob>(&call.request).unwrap().id, BlobId::Shard { .. })
            {
                carrier_builder.get_or_init(|| endpoint.source);
            }
            let side_index = carrier_builder.get().and_then(|worker| {
                [endpoint.source == *worker, call.address == worker.get_address()].iter().position(|is_end| *is_end)
            });
            let is_remote = endpoint.source.get_address() != call.address;
            link.send_call(endpoint, call, side_index.filter(|_| is_remote))
        });
        scenario.run_for(50);
        assert!(builder.get().is_some(), "no worker stored a shard after 10 s");
        scenario.max_publication_delay.as_secs()
    });
}

/// Phones and control calls share the card too. In the control it is fast.
#[test]
fn a_leader_worker_with_a_slow_network_card_is_cordoned_until_it_recovers() {
    assert_within_limit(PUBLICATION_DELAY, 5, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options { catalog_rows: 20_000, ..Options::default() });
        let worker = NodeId::new(Party::Leader, Role::Worker, 0);
        scenario.run_for(10);
        limit_cards(&mut scenario, &[worker], if has_trigger { 250_000 } else { 125_000_000 });
        scenario.run_for(60);
        assert_eq!(scenario.get_cordon(worker), has_trigger.then_some(Fault::MissedLeases));
        scenario.world.network.links.bottlenecks.clear();
        scenario.run_for(40);
        assert_eq!(scenario.get_cordon(worker), None);
        scenario.max_publication_delay.as_secs()
    });
}

/// The cards slow down between two publications. In the control they are four times as fast.
#[test]
fn workers_whose_network_cards_are_all_slow_are_not_cordoned() {
    assert_within_limit("cordons", 0, |directory, has_trigger| {
        let options = Options { worker_count: 6, catalog_rows: 20_000, ..Options::default() };
        let mut scenario = Scenario::start(directory, options);
        let workers = scenario.list_workers(Party::Helper);
        scenario.run_for(8);
        limit_cards(&mut scenario, &workers, if has_trigger { 500_000 } else { 2_000_000 });
        scenario.run_for(90);
        assert!(scenario.world.checkers.lock().models.get_next_version().0 > 4, "too few rounds were published");
        let occurrences = create_report(Default::default()).occurrences;
        occurrences.iter().filter(|(name, _)| name.ends_with(" cordon")).map(|(_, count)| count).sum()
    });
}

/// Gives each of `workers` a network card of `bytes_per_second`.
fn limit_cards(scenario: &mut Scenario, workers: &[NodeId], bytes_per_second: usize) {
    let nodes = &scenario.world.nodes;
    let cards = workers.iter().map(|worker| Bottleneck::for_card(*worker, nodes.keys().copied(), bytes_per_second));
    scenario.world.network.links.bottlenecks = cards.collect();
}
