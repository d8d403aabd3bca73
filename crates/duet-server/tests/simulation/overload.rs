//! Goodput under overload, which virtual time makes independent of the machine.

use std::time::Duration;

use crate::scenario::{Options, Scenario, assert_within_limit};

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
