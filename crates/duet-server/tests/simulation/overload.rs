//! Goodput and repeated work under overload, which virtual time makes independent of the machine.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use duet_control::aggregation::PassKind;
use duet_protocol::{Party, hash_bytes};
use duet_server::api::{GetTotal, RelaySegment};
use duet_transport::Method;
use futures::FutureExt;
use parking_lot::Mutex;

use crate::disk::DiskMode;
use crate::endpoint::Message;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::updates::UpdateKind;

/// Slow passes limit the rate of rounds. The control's phones already exceed it, and the trigger has five times as many.
/// Both take about 43 s, so the limit requires about 70% of that rate.
#[test]
fn goodput_holds_with_five_times_as_many_phones() {
    assert_within_limit("seconds for 100 uploads", 60, |directory, has_trigger| {
        let phone_count = if has_trigger { 150 } else { 30 };
        let options =
            Options { phone_count, round_size: 5, pass_duration: Duration::from_secs(3), ..Options::default() };
        let mut scenario = Scenario::start(directory, options);
        scenario.run_for(20);
        let end_count = scenario.count_uploads() + 100;
        let is_incomplete = |_: &u64| {
            scenario.run_for(1);
            scenario.count_uploads() < end_count
        };
        (0..200).take_while(is_incomplete).count() as u64
    });
}

/// A widened pass evaluates every upload of the round again, after the seal. The control counts the next two rounds.
#[test]
fn the_first_two_rounds_need_no_widened_pass() {
    assert_within_limit("rounds with a widened pass", 0, |directory, has_trigger| {
        let widened_rounds = Arc::<Mutex<BTreeSet<u64>>>::default();
        let observed_rounds = widened_rounds.clone();
        let options = Options { phone_count: 20, update_kind: UpdateKind::PopularRow, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            if call.method_name == GetTotal::NAME {
                let GetTotal { query } = borsh::from_slice(&call.request).unwrap();
                observed_rounds.lock().extend((query.kind == PassKind::Widened).then_some(query.round.0));
            }
            endpoint.send(Message::Rpc(call)).boxed()
        });
        scenario.run_for(30);
        assert!(scenario.world.checkers.lock().models.get_next_version().0 > 4, "fewer than 4 rounds are published");
        widened_rounds.lock().range(if has_trigger { 0..2 } else { 2..4 }).count() as u64
    });
}

/// All of the helper's disks are equally slow, so each repeated relay only adds to their queues.
#[test]
fn hedged_calls_do_not_multiply_the_writes_of_saturated_disks() {
    assert_within_limit("relays for each 100 segments", 150, |directory, has_trigger| {
        let relay_hashes = Arc::<Mutex<Vec<_>>>::default();
        let observed_hashes = relay_hashes.clone();
        let options = Options { phone_count: 20, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            if call.method_name == RelaySegment::NAME && get_time().as_secs() >= 10 {
                observed_hashes.lock().push(hash_bytes(&call.request));
            }
            endpoint.send(Message::Rpc(call)).boxed()
        });
        scenario.run_for(10);
        if has_trigger {
            scenario
                .set_disk_mode(&scenario.list_workers(Party::Helper), DiskMode::FixedLatency(Duration::from_secs(5)));
        }
        scenario.run_for(60);
        let relay_hashes = relay_hashes.lock();
        (100 * relay_hashes.len() / BTreeSet::from_iter(&*relay_hashes).len()) as u64
    });
}
