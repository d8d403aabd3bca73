//! Keeps other nodes from waiting for a disk whose reads hang.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::timer::OperationTimer;

/// A disk counts as hung while a read is this old, and none has ended for as long.
const HANG_DURATION: Duration = Duration::from_secs(10);
/// The wait for a read from a hung disk, which the page cache may still answer.
const HUNG_READ_TIMEOUT: Duration = Duration::from_millis(100);
const HANG_ERROR: &str = "this worker's disk hangs";

#[derive(Default)]
pub(super) struct HangDetector {
    timer: OperationTimer,
    end_time: Mutex<Option<Instant>>,
    trial_time: Mutex<Option<Instant>>,
}

impl HangDetector {
    pub(super) async fn watch_read<T>(&self, read: impl Future<Output = T>) -> T {
        let output = self.timer.watch(read).await;
        *self.end_time.lock() = Some(Instant::now());
        output
    }

    /// Runs another node's `read`, unless the disk hangs. Each read that hangs keeps a thread, so only one in
    /// [`HANG_DURATION`] is then started. It outlasts this call, so that its end shows that the disk works.
    pub(super) async fn serve_read<T: Send + 'static>(
        &self,
        read: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        if self.is_hung() {
            if self.admit_trial() {
                return Ok(timeout(HUNG_READ_TIMEOUT, tokio::spawn(read)).await.ok().context(HANG_ERROR)??);
            }
            sleep(HUNG_READ_TIMEOUT).await;
            ensure!(!self.is_hung(), HANG_ERROR);
        }
        Ok(read.await)
    }

    fn is_hung(&self) -> bool {
        self.timer.get_duration() >= HANG_DURATION && is_expired(*self.end_time.lock())
    }

    fn admit_trial(&self) -> bool {
        let mut trial_time = self.trial_time.lock();
        let is_due = is_expired(*trial_time);
        if is_due {
            *trial_time = Some(Instant::now());
        }
        is_due
    }
}

fn is_expired(time: Option<Instant>) -> bool {
    time.is_none_or(|time| time.elapsed() >= HANG_DURATION)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    async fn read_file(detector: Arc<HangDetector>, seconds: u64) {
        detector.watch_read(sleep(Duration::from_secs(seconds))).await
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

    mod known_issues {
        use super::*;

        #[tokio::test(start_paused = true)]
        #[ignore = "known issue"]
        #[should_panic(expected = "the caller waits for a hung disk")]
        async fn a_cached_read_does_not_hide_a_hung_disk() {
            let detector = Arc::<HangDetector>::default();
            tokio::spawn(read_file(detector.clone(), 3600));
            sleep(2 * HANG_DURATION).await;
            detector.serve_read(read_file(detector.clone(), 0)).await.unwrap();
            let result = timeout(10 * HUNG_READ_TIMEOUT, detector.serve_read(read_file(detector.clone(), 3600))).await;
            assert!(result.is_ok(), "the caller waits for a hung disk");
        }
    }
}
