//! Further passes on workers that have only the minimum memory. The model's checker compares every row with the uploads.

use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::updates::UpdateKind;

/// Each of the four shards fails in more than half of a slice. In the control the workers have memory for one pass over all.
#[test]
fn a_round_is_published_if_its_further_passes_need_several_slices() {
    assert_within_limit("seconds from a seal to its publication", 25, |directory, lacks_memory_for_wide_rows| {
        let options = Options {
            lacks_memory_for_wide_rows,
            update_kind: UpdateKind::Garbage,
            catalog_rows: 4096,
            phone_count: 10,
            ..Options::default()
        };
        let mut scenario = Scenario::start(directory, options);
        scenario.run_for(45);
        assert!(scenario.world.checkers.lock().models.get_next_version().0 >= 3, "fewer than 2 rounds are published");
        let delay_seconds = scenario.max_publication_delay.as_secs();
        assert_eq!(delay_seconds >= 6, lacks_memory_for_wide_rows, "delay_seconds={delay_seconds}");
        delay_seconds
    });
}
