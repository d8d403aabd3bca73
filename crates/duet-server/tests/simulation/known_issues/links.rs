//! Links that answer pings, and carry large messages slowly.

use duet_protocol::Party;
use duet_transport::Role;

use crate::publication::{PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS};
use crate::scenario::{CappedLink, Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::NodeId;

/// One of the helper's four workers has 0.5 Mbit/s. In the control it has none, because its links are cut.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "seconds from a seal to its publication")]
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
