//! Keeps other nodes from waiting for a disk whose reads hang.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::timer::OperationTimer;

/// A disk counts as hung while a read is this old, and the device has answered none for as long.
const HANG_DURATION: Duration = Duration::from_secs(10);
/// The wait for a read from a hung disk. One that ends in this time may come from the page cache.
const HUNG_READ_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct HangDetector {
    timer: OperationTimer,
    /// When a read last ended that cannot have come from the page cache.
    end_time: Mutex<Option<Instant>>,
    /// Held by the read that is tried while the disk hangs.
    trial_lock: Arc<tokio::sync::Mutex<()>>,
}

impl HangDetector {
    pub(super) async fn watch_read<T>(&self, read: impl Future<Output = T>) -> T {
        let start_time = Instant::now();
        let output = self.timer.watch(read).await;
        if start_time.elapsed() >= HUNG_READ_TIMEOUT {
            *self.end_time.lock() = Some(Instant::now());
        }
        output
    }

    /// Runs another node's `read`, but only for [`HUNG_READ_TIMEOUT`] if the disk hangs. Each read that hangs keeps a thread,
    /// so the next then starts after its end or after [`HANG_DURATION`]. Its end shows that the disk works.
    pub(super) async fn serve_read<T: Send + 'static>(
        &self,
        read: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        if !self.is_hung() {
            return Ok(read.await);
        }
        let try_read = async {
            let guard = self.trial_lock.clone().lock_owned().await;
            let mut task = tokio::spawn(read);
            let wait_for_trial = async move {
                let _guard = guard;
                timeout(HANG_DURATION, &mut task).await.ok()?.ok()
            };
            tokio::spawn(wait_for_trial).await.ok()?
        };
        timeout(HUNG_READ_TIMEOUT, try_read).await.ok().flatten().context("this worker's disk hangs")
    }

    fn is_hung(&self) -> bool {
        self.timer.get_duration() >= HANG_DURATION
            && self.end_time.lock().is_none_or(|time| time.elapsed() >= HANG_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    async fn read_file(detector: Arc<HangDetector>, seconds: u64) {
        detector.watch_read(sleep(Duration::from_secs(seconds))).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_disk_stays_readable_even_if_one_file_hangs() {
        let detector = Arc::<HangDetector>::default();
        tokio::spawn(read_file(detector.clone(), 3600));
        sleep(2 * HANG_DURATION).await;
        let reads = (0..30).map(|_| detector.serve_read(read_file(detector.clone(), 0)));
        futures::future::try_join_all(reads).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_disk_stays_readable_even_if_one_file_hangs() {
        let detector = Arc::<HangDetector>::default();
        detector.serve_read(read_file(detector.clone(), 14)).await.unwrap();
        tokio::spawn(read_file(detector.clone(), 3600));
        sleep(2 * HANG_DURATION).await;
        for _ in 0..2 {
            detector.serve_read(read_file(detector.clone(), 1)).await.unwrap_err();
        }
        sleep(Duration::from_secs(1)).await;
        for _ in 0..30 {
            detector.serve_read(read_file(detector.clone(), 1)).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_cached_read_does_not_hide_a_hung_disk() {
        let detector = Arc::<HangDetector>::default();
        tokio::spawn(read_file(detector.clone(), 3600));
        sleep(2 * HANG_DURATION).await;
        detector.serve_read(read_file(detector.clone(), 0)).await.unwrap();
        let result = timeout(10 * HUNG_READ_TIMEOUT, detector.serve_read(read_file(detector.clone(), 3600))).await;
        assert!(result.is_ok(), "the caller waits for a hung disk");
    }
}
