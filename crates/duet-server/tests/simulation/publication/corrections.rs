//! Rounds in which rows without a history wrap at 8 bits. The model's checker compares every row with the uploads.

use std::path::Path;

use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::updates::UpdateKind;

/// Runs at least 4 rounds that have predicted widths.
fn run_rounds(directory: &Path, update_kind: UpdateKind) -> Scenario {
    let mut scenario = Scenario::start(directory, Options { update_kind, catalog_rows: 8192, ..Options::default() });
    scenario.run_for(30);
    let next_version = scenario.world.checkers.lock().models.get_next_version();
    assert!(next_version.0 > 6, "next_version={next_version}");
    scenario
}

/// In the control no lane wraps.
#[test]
fn a_round_with_a_few_wrapped_lanes_needs_no_further_pass() {
    assert_within_limit("rounds with a further pass", 0, |directory, has_wraps| {
        let update_kind = if has_wraps { UpdateKind::RareWrap { has_hits: false } } else { UpdateKind::Small };
        run_rounds(directory, update_kind).world.checkers.lock().totals.count_repeated_rounds() as u64
    });
}

/// In the control no row is beyond correction.
#[test]
fn corrected_rows_are_confirmed_without_delay_in_a_round_with_a_hit() {
    assert_within_limit("seconds from a seal to its publication", 3, |directory, has_hits| {
        let scenario = run_rounds(directory, UpdateKind::RareWrap { has_hits });
        assert_eq!(scenario.world.checkers.lock().totals.count_repeated_rounds() > 0, has_hits);
        scenario.max_publication_delay.as_secs()
    });
}
