//! How long a sealed upload stays on the disks.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use duet_protocol::Party;
use duet_server::api::RelaySegment;
use duet_transport::{Method, Role, RpcError};
use futures::FutureExt;

use crate::endpoint::Message;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::PARTIES;

/// For 3 s no relay reaches the helper, so only the leader stores those segments. With `has_outage`, the helper's
/// coordinators then stop for 72 s. Returns the most seconds for which a segment was at the leader alone. Those in which
/// the helper had no primary count only if `counts_outage`.
fn measure_stored_seconds(directory: &Path, has_outage: bool, counts_outage: bool) -> u64 {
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
        if has_outage && [18, 90].contains(&second) {
            for id in scenario.world.topology.list_nodes(Party::Helper, Role::Coordinator) {
                if second == 18 {
                    scenario.world.stop_process(id, false);
                }
                scenario.world.nodes.get_mut(&id).unwrap().conditions.is_down = second == 18;
            }
        }
        scenario.run_for(1);
        let is_outage = has_outage && second >= 18 && scenario.world.find_primary(Party::Helper).is_none();
        let [leader_segments, helper_segments] = PARTIES.map(|party| list_segments(&scenario, party));
        for name in leader_segments.difference(&helper_segments) {
            *stored_seconds.entry(name.clone()).or_default() += u64::from(counts_outage || !is_outage);
        }
    }
    let max_seconds = stored_seconds.into_values().max().unwrap();
    assert!(max_seconds > 10, "no segment has stayed at the leader alone");
    max_seconds
}

fn list_segments(scenario: &Scenario, party: Party) -> BTreeSet<String> {
    let list_files = |id| Vec::from_iter(scenario.world.nodes[&id].files.lock().contents.keys().cloned());
    scenario.list_workers(party).into_iter().flat_map(list_files).filter(|name| name.starts_with("segment-")).collect()
}

/// The limit is 30 s, and the epoch of 10 s that the helper's new primary starts again. The control run has no such change.
#[test]
fn a_change_of_primary_delays_the_deletion_of_a_one_sided_upload_by_at_most_10_seconds() {
    assert_within_limit("seconds on the disks of one operator outside the outage", 40, |directory, has_trigger| {
        let seconds = measure_stored_seconds(directory, has_trigger, false);
        assert!(has_trigger || seconds <= 30, "seconds={seconds} without a change of primary, expected at most 30");
        seconds
    });
}

mod known_issues {
    use super::*;

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "seconds on the disks of one operator")]
    fn an_upload_that_reached_one_operator_is_deleted_within_30_seconds_in_an_outage() {
        assert_within_limit("seconds on the disks of one operator", 30, |directory, has_trigger| {
            measure_stored_seconds(directory, has_trigger, true)
        });
    }
}
