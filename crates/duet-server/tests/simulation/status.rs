//! Whether a status shows a refusal exactly while no upload can be acked.

use std::ops::Range;
use std::path::Path;

use duet_protocol::Party;
use duet_server::api::RelaySegment;
use duet_transport::{Method, Role, RpcError};
use futures::FutureExt;
use futures::future::{pending, ready};

use crate::disk::DiskMode;
use crate::endpoint::Message;
use crate::hung_disks::run_until_condition;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::NodeId;

/// The helper's workers fail every relay and answer all other calls. In the control their disks are full, which they report.
#[test]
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

/// In the control the relays fail at once.
#[test]
fn both_statuses_show_a_refusal_while_every_relay_hangs() {
    assert_within_limit("seconds in which an operator shows no refusal", 12, |directory, has_trigger| {
        let mut scenario = start_with_relay_fault(directory, 10..u64::MAX, has_trigger);
        scenario.run_for(10);
        let is_accepting = |_: &u64| {
            scenario.run_for(1);
            count_refusals(&scenario) < 2
        };
        (0..60).filter(is_accepting).count() as u64
    });
}

/// In the control the relays fail at once, and with the trigger they hang.
#[test]
fn the_first_ack_after_a_fault_ends_the_refusal() {
    assert_within_limit("seconds of a refusal after an ack", 2, |directory, has_trigger| {
        let mut scenario = start_with_relay_fault(directory, 10..30, has_trigger);
        scenario.run_for(30);
        assert_eq!(count_refusals(&scenario), 2);
        let upload_count = scenario.count_uploads();
        assert!(run_until_condition(&mut scenario, 15, |scenario| scenario.count_uploads() > upload_count) < 15);
        run_until_condition(&mut scenario, 30, |scenario| count_refusals(scenario) == 0)
    });
}

/// The trigger stops all phones when the fault ends.
#[test]
fn the_refusal_ends_in_an_idle_deployment() {
    assert_within_limit("seconds of a refusal after the fault", 12, |directory, has_trigger| {
        let mut scenario = start_with_relay_fault(directory, 10..30, false);
        scenario.run_for(29);
        assert_eq!(count_refusals(&scenario), 2);
        if has_trigger {
            let phones = [NodeId::new(Party::Leader, Role::Admin, 0)];
            scenario.cut_links(&phones, &scenario.list_workers(Party::Leader));
        }
        let upload_count = scenario.count_uploads();
        let seconds = run_until_condition(&mut scenario, 30, |scenario| count_refusals(scenario) == 0);
        assert_eq!(scenario.count_uploads() == upload_count, has_trigger);
        seconds
    });
}

/// Starts a run in which every relay fails during `fault_seconds`, or is never answered if `is_hung`.
fn start_with_relay_fault(directory: &Path, fault_seconds: Range<u64>, is_hung: bool) -> Scenario {
    Scenario::start_with_carrier(directory, Options { phone_count: 20, ..Options::default() }, move |endpoint, call| {
        match call.method_name == RelaySegment::NAME && fault_seconds.contains(&get_time().as_secs()) {
            true if is_hung => pending().boxed(),
            true => ready(Err(RpcError::Failed("injected failure".into()))).boxed(),
            false => endpoint.send(Message::Rpc(call)).boxed(),
        }
    })
}

/// Returns the number of operators whose latest status shows a refusal.
fn count_refusals(scenario: &Scenario) -> usize {
    scenario.world.checkers.lock().statuses.iter().flatten().filter(|status| status.refusal.is_some()).count()
}
