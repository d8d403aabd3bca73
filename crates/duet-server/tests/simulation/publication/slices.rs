//! Further passes on workers that have only the minimum memory. The model's checker compares every row with the uploads.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use duet_control::WorkerCommand;
use duet_control::aggregation::FURTHER_PASS_SLICE_COUNT;
use duet_server::api::PollCommands;
use duet_transport::Method;

use crate::endpoint::Message;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::updates::UpdateKind;

const QUANTITY: &str = "milliseconds from a seal to its publication";
/// Less than the shortest timeout between two slices.
const MAX_DELAY_MS: u64 = 1999;
const SHARD_COUNT: usize = 4;
const CATALOG_ROWS: usize = 4096;

/// Each shard fails in more than half of a slice. In the control the workers have memory for one pass over all.
#[test]
fn a_round_is_published_if_its_further_passes_need_several_slices() {
    assert_within_limit(QUANTITY, MAX_DELAY_MS, |directory, is_sliced| measure_delay(directory, is_sliced, [1, 1]));
}

/// The operators take the shards in different orders.
#[test]
fn slices_wait_for_no_timeout_if_the_operators_have_different_ranges() {
    assert_within_limit(QUANTITY, MAX_DELAY_MS, |directory, is_sliced| measure_delay(directory, is_sliced, [1, 2]));
}

/// Returns the longest time from a seal to its publication, in milliseconds.
fn measure_delay(directory: &Path, is_sliced: bool, range_counts: [u16; 2]) -> u64 {
    let options = Options {
        lacks_memory_for_wide_rows: is_sliced,
        range_counts,
        update_kind: UpdateKind::Garbage,
        catalog_rows: CATALOG_ROWS as u32,
        phone_count: 10,
        ..Options::default()
    };
    // The most rows of simultaneous passes over all shards.
    let max_row_count = Arc::new(AtomicUsize::new(0));
    let carrier_count = max_row_count.clone();
    let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
        let (is_poll, max_row_count) = (call.method_name == PollCommands::NAME, carrier_count.clone());
        Box::pin(async move {
            let response = endpoint.send(Message::Rpc(call)).await?;
            if is_poll {
                let commands: <PollCommands as Method>::Response = borsh::from_slice(&response).unwrap();
                for command in commands.iter().flatten() {
                    if let WorkerCommand::SetPasses(passes) = command {
                        let shards = BTreeSet::from_iter(passes.iter().flat_map(|pass| pass.shards.keys()));
                        if shards.len() == SHARD_COUNT {
                            max_row_count
                                .fetch_max(passes.iter().map(|pass| pass.count_rows()).sum(), Ordering::Relaxed);
                        }
                    }
                }
            }
            Ok(response)
        })
    });
    scenario.run_for(45);
    assert!(scenario.world.checkers.lock().models.get_next_version().0 >= 3, "fewer than 2 rounds are published");
    let max_row_count = max_row_count.load(Ordering::Relaxed);
    assert!((max_row_count <= CATALOG_ROWS / FURTHER_PASS_SLICE_COUNT) == is_sliced, "max_row_count={max_row_count}");
    scenario.max_publication_delay.as_millis() as u64
}
