//! Holds answers to fetches while many of this worker's uploads wait to be evaluated.
//!
//! Each answer leads to an upload. So under saturation sessions wait before their fetch, where they can still be refused at
//! no cost, and an upload finds short queues.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::{sleep, timeout};

/// One segment is evaluated while another is on its way.
const UPLOADS_PER_CORE: usize = 64;
/// Two thirds of the uploads that a worker stores at once.
const MAX_WINDOW_UPLOADS: usize = 128;
/// Waiting batches resume at random times within this, so that each sees the uploads that the one before has caused.
const MAX_POLL_DELAY: Duration = Duration::from_millis(200);
/// Fetches go on, slowly, while uploads hang.
const MAX_DELAY: Duration = Duration::from_secs(2);

/// The number of uploads that both operators are storing and evaluating for this worker.
#[derive(Default)]
pub(crate) struct UploadWindow(AtomicUsize);

impl UploadWindow {
    /// Counts `upload_count` uploads until the result is dropped.
    pub(crate) fn add_uploads(&self, upload_count: usize) -> impl Drop {
        self.0.fetch_add(upload_count, Ordering::Relaxed);
        scopeguard::guard(&self.0, move |count| _ = count.fetch_sub(upload_count, Ordering::Relaxed))
    }

    pub(crate) fn count_uploads(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) async fn wait_for_capacity(&self, core_count: usize) {
        let poll = async {
            while self.count_uploads() >= (UPLOADS_PER_CORE * core_count).min(MAX_WINDOW_UPLOADS) {
                sleep(MAX_POLL_DELAY.mul_f64(rand::random())).await;
            }
        };
        let _ = timeout(MAX_DELAY, poll).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_window_delays_answers_for_a_bounded_time() {
        let (window, start_time) = (UploadWindow::default(), Instant::now());
        let guard = window.add_uploads(UPLOADS_PER_CORE);
        assert!(window.wait_for_capacity(2).now_or_never().is_some());
        window.wait_for_capacity(1).await;
        assert_eq!(start_time.elapsed(), MAX_DELAY);
        drop(guard);
        assert!(window.wait_for_capacity(1).now_or_never().is_some());
    }
}
