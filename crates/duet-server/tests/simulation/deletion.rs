//! How long a sealed upload stays on the disks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_ledger::EPOCH_DURATION;
use duet_protocol::Party;
use duet_server::api::RelaySegment;
use duet_transport::{Method, Role, RpcError};
use futures::FutureExt;

use crate::endpoint::Message;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::PARTIES;

/// For 3 s no relay reaches the helper, so only the leader stores those segments. The trigger then stops the
/// helper's coordinators for 72 s. Seconds in which the helper has no primary do not count, nor does the
/// epoch that its new primary starts again.
#[test]
fn an_upload_that_reached_one_operator_is_deleted_within_30_seconds_outside_an_outage() {
    assert_within_limit("seconds on the disks of one operator", 30, |directory, has_trigger| {
        let options = Options { phone_count: 20, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, |endpoint, call| {
            if call.method_name == RelaySegment::NAME && (15..18).contains(&get_time().as_secs()) {
                return tokio::time::sleep(Duration::from_secs(1))
                    .map(|()| Err(RpcError::Failed("injected failure".into())))
                    .boxed();
            }
            endpoint.send(Message::Rpc(call)).boxed()
        });
        let mut stored_seconds = BTreeMap::<String, u64>::new();
        for second in 0..150 {
            if has_trigger && [18, 90].contains(&second) {
                for id in scenario.world.topology.list_nodes(Party::Helper, Role::Coordinator) {
                    if second == 18 {
                        scenario.world.stop_process(id, false);
                    }
                    scenario.world.nodes.get_mut(&id).unwrap().conditions.is_down = second == 18;
                }
            }
            scenario.run_for(1);
            let is_outage = has_trigger && second >= 18 && scenario.world.find_primary(Party::Helper).is_none();
            let [leader_segments, helper_segments] = PARTIES.map(|party| list_segments(&scenario, party));
            for name in leader_segments.difference(&helper_segments) {
                *stored_seconds.entry(name.clone()).or_default() += u64::from(!is_outage);
            }
        }
        let max_seconds = stored_seconds.into_values().max().unwrap();
        assert!(max_seconds > 10, "no segment has stayed at the leader alone");
        max_seconds - if has_trigger { EPOCH_DURATION.as_secs() } else { 0 }
    });
}

fn list_segments(scenario: &Scenario, party: Party) -> BTreeSet<String> {
    let list_files = |id| Vec::from_iter(scenario.world.nodes[&id].files.lock().contents.keys().cloned());
    scenario.list_workers(party).into_iter().flat_map(list_files).filter(|name| name.starts_with("segment-")).collect()
}
