//! Reads every blob from the disk in turn, so that damage is found while other copies are intact.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};

use super::store::BlobStore;

/// At this rate a pass over 100 GB takes 7 hours.
const MAX_BYTES_PER_SECOND: f64 = 4e6;
/// Bounds the operations a second when the blobs are small.
const MIN_PAUSE: Duration = Duration::from_millis(500);
/// A pause lasts at least this many times as long as the read before it, which spares a slow or busy disk.
const MIN_PAUSE_RATIO: u32 = 20;
/// A read that hung does not stop the scrubber for longer than this.
const MAX_PAUSE: Duration = Duration::from_secs(60);

pub(crate) async fn run_scrubber(store: Arc<BlobStore>) -> Result<()> {
    loop {
        sleep(MIN_PAUSE).await;
        // With a fixed start, a worker that is restarted more often than it ends a pass would never read the last blobs.
        let mut ids = store.list_blobs();
        let start_index = rand::random_range(0..=ids.len());
        ids.rotate_left(start_index);
        for id in ids.into_iter().filter(|id| store.contains(id)) {
            let start_time = Instant::now();
            let result = store.read_uncached(id).await;
            // The store has logged the error if the copy no longer counts.
            if let Err(error) = &result
                && store.contains(&id)
            {
                tracing::warn!(error = format!("{error:#}"), "the scrubber skips a copy");
            }
            let size_bytes = result.map_or(0, |bytes| bytes.len());
            sleep(compute_pause(size_bytes, start_time.elapsed())).await;
        }
    }
}

fn compute_pause(size_bytes: usize, read_duration: Duration) -> Duration {
    let rate_pause = Duration::from_secs_f64(size_bytes as f64 / MAX_BYTES_PER_SECOND);
    (MIN_PAUSE_RATIO * read_duration).clamp(MIN_PAUSE, MAX_PAUSE).max(rate_pause)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_bounds_the_operations_the_bytes_and_the_share_of_the_disks_time() {
        for (size_bytes, read_ms, expected_ms) in
            [(100, 1, 500), (12_000_000, 10, 3000), (1_000_000, 1000, 20_000), (100, 3_600_000, 60_000)]
        {
            assert_eq!(compute_pause(size_bytes, Duration::from_millis(read_ms)).as_millis(), expected_ms);
        }
    }
}
