//! Faults during which no upload is acked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_protocol::Party;
use duet_server::api::RelaySegment;
use duet_transport::{Method, Role, RpcError};
use futures::FutureExt;
use futures::future::ready;

use crate::disk::DiskMode;
use crate::endpoint::Message;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::PARTIES;

/// The helper's workers fail every relay and answer all other calls. In the control their disks are full, which they report.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "seconds of accepting uploads without an ack")]
fn the_status_shows_a_refusal_while_every_upload_fails_at_the_workers() {
    assert_within_limit("seconds of accepting uploads without an ack", 10, |directory, has_trigger| {
        let options = Options { phone_count: 20, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            if has_trigger && call.method_name == RelaySegment::NAME && get_time().as_secs() >= 10 {
                return ready(Err(RpcError::Failed("injected failure".into()))).boxed();
            }
            endpoint.send(Message::Rpc(call)).boxed()
        });
        scenario.run_for(10);
        if !has_trigger {
            scenario.set_disk_mode(&scenario.list_workers(Party::Helper), DiskMode::Full);
        }
        scenario.run_for(5);
        let upload_count = scenario.count_uploads();
        let is_accepting = |_: &u64| {
            scenario.run_for(1);
            scenario.world.checkers.lock().statuses[Party::Leader as usize].as_ref().unwrap().refusal.is_none()
        };
        let accepting_seconds = (0..60).filter(is_accepting).count() as u64;
        assert_eq!(scenario.count_uploads(), upload_count, "an upload has entered a round during the fault");
        accepting_seconds
    });
}

/// For 3 s no relay reaches the helper, so only the leader stores those segments. The trigger then stops the helper's coordinators.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "seconds on the disks of one operator")]
fn an_upload_that_reached_one_operator_is_deleted_within_30_seconds_in_an_outage() {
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
        for second in 0..90 {
            if has_trigger && second == 18 {
                for id in scenario.world.topology.list_nodes(Party::Helper, Role::Coordinator) {
                    scenario.world.stop_process(id, false);
                    scenario.world.nodes.get_mut(&id).unwrap().conditions.is_down = true;
                }
            }
            scenario.run_for(1);
            let [leader_segments, helper_segments] = PARTIES.map(|party| list_segments(&scenario, party));
            for name in leader_segments.difference(&helper_segments) {
                *stored_seconds.entry(name.clone()).or_default() += 1;
            }
        }
        let max_seconds = stored_seconds.into_values().max().unwrap();
        assert!(max_seconds > 10, "no segment has stayed at the leader alone");
        max_seconds
    });
}

fn list_segments(scenario: &Scenario, party: Party) -> BTreeSet<String> {
    let list_files = |id| Vec::from_iter(scenario.world.nodes[&id].files.lock().contents.keys().cloned());
    scenario.list_workers(party).into_iter().flat_map(list_files).filter(|name| name.starts_with("segment-")).collect()
}
