//! Open bugs, whose tests are expected to fail. Each also has a control run without the trigger, which must pass.

use std::sync::Arc;

use duet_server::api::RelaySegment;
use duet_transport::{Method, Side};
use futures::FutureExt;
use parking_lot::Mutex;

use crate::scenario::{CappedLink, Options, Scenario, assert_within_limit};

/// A relay that is repeated or times out uses the link for nothing. The control has fewer phones than the link can carry.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "relays for each 100 answers")]
fn a_saturated_link_between_the_operators_carries_no_abandoned_relays() {
    assert_within_limit("relays for each 100 answers", 150, |directory, has_trigger| {
        let (link, counts) = (CappedLink::new(1_000_000), Arc::new(Mutex::new((0_u64, 0_u64))));
        let observed_counts = counts.clone();
        let options = Options { phone_count: if has_trigger { 200 } else { 2 }, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            let side_index = (call.side == Side::Peer).then_some(endpoint.source.get_party() as usize);
            let (is_relay, counts) = (call.method_name == RelaySegment::NAME, observed_counts.clone());
            counts.lock().0 += u64::from(is_relay);
            let response = link.send_call(endpoint, call, side_index);
            response.inspect(move |response| counts.lock().1 += u64::from(is_relay && response.is_ok())).boxed()
        });
        scenario.run_for(60);
        let (relay_count, answer_count) = *counts.lock();
        100 * relay_count / answer_count.max(1)
    });
}
