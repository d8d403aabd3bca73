//! How fast this worker evaluates, and whether that is fast enough.

use std::time::Duration;

use duet_dpf::UPDATE_BATCH_SIZE;
use tokio::time::Instant;

/// A rate is reported for this long after its last pass. A worker on standby then gets work again, and a new rate.
const RATE_LIFETIME: Duration = Duration::from_secs(180);
/// The weight of the newest pass in the moving average.
const RATE_SMOOTHING: f64 = 0.25;
/// A batch waits while its holders' queues are full. A publication causes shorter waits than this at any load.
const LATE_ASSIGNMENT_DELAY: Duration = Duration::from_millis(500);
/// Even without a wait, a segment's submission, block, report and command each take up to one batch interval.
const ASSIGNMENT_BATCH_INTERVAL_COUNT: u32 = 4;
/// Old batches are also assigned after a worker's loss, which must not stop fetches for long.
const MAX_LATENESS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Throughput {
    /// The uploads per second during a pass, and the time of the last measurement.
    rate: Option<(f64, Instant)>,
    /// How late the latest assignment was, if it was, and when it arrived.
    late_assignment: Option<(Duration, Instant)>,
}

impl Throughput {
    /// Returns the uploads per second, or 0 if they are unknown.
    pub(crate) fn get_rate(&self) -> u32 {
        self.get_current_rate().map_or(0, |rate| rate.round().max(1.0) as u32)
    }

    /// Returns whether the latest batch had to wait for room in a queue.
    pub(crate) fn is_assignment_late(&self) -> bool {
        self.late_assignment.is_some()
    }

    /// Returns how long the next batch of fetches should wait. The pause grows with the backlog, until sessions start
    /// only as fast as their uploads are evaluated.
    pub(crate) fn get_fetch_pause(&self) -> Duration {
        self.late_assignment.map_or(Duration::ZERO, |(lateness, time)| lateness.saturating_sub(time.elapsed()))
    }

    /// Ignores a small pass, whose time is mostly the fixed cost of reading and writing the table.
    pub(crate) fn record_pass(&mut self, key_count: usize, duration: Duration) {
        if key_count < UPDATE_BATCH_SIZE / 2 {
            return;
        }
        let rate = key_count as f64 / duration.as_secs_f64();
        let average = self.get_current_rate().map_or(rate, |previous| previous + RATE_SMOOTHING * (rate - previous));
        self.rate = Some((average, Instant::now()));
    }

    /// Records that a batch was assigned `segment_age` after this worker stored its segment.
    pub(crate) fn record_assignment(&mut self, segment_age: Duration, batch_interval: Duration) {
        let lateness =
            segment_age.checked_sub(LATE_ASSIGNMENT_DELAY + ASSIGNMENT_BATCH_INTERVAL_COUNT * batch_interval);
        self.late_assignment = lateness.map(|lateness| (lateness.min(MAX_LATENESS), Instant::now()));
    }

    fn get_current_rate(&self) -> Option<f64> {
        self.rate.filter(|(_, time)| time.elapsed() < RATE_LIFETIME).map(|(rate, _)| rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records a full pass at `rate` uploads per second.
    fn record_rate(throughput: &mut Throughput, rate: u32) {
        throughput.record_pass(UPDATE_BATCH_SIZE, Duration::from_secs(UPDATE_BATCH_SIZE as u64) / rate);
    }

    #[tokio::test(start_paused = true)]
    async fn the_rate_averages_large_passes_until_it_expires() {
        let mut throughput = Throughput::default();
        throughput.record_pass(1, Duration::from_secs(1));
        assert_eq!(throughput.get_rate(), 0);
        record_rate(&mut throughput, 100);
        record_rate(&mut throughput, 500);
        assert_eq!(throughput.get_rate(), 200);
        tokio::time::advance(RATE_LIFETIME).await;
        assert_eq!(throughput.get_rate(), 0);
        record_rate(&mut throughput, 10);
        assert_eq!(throughput.get_rate(), 10);
    }

    #[tokio::test(start_paused = true)]
    async fn the_fetch_pause_is_the_lateness_up_to_a_limit_and_ends_by_itself() {
        let mut throughput = Throughput::default();
        throughput.record_assignment(LATE_ASSIGNMENT_DELAY + MAX_LATENESS / 4, Duration::ZERO);
        assert_eq!(throughput.get_fetch_pause(), MAX_LATENESS / 4);
        throughput.record_assignment(Duration::from_secs(60), Duration::ZERO);
        assert_eq!(throughput.get_fetch_pause(), MAX_LATENESS);
        tokio::time::advance(MAX_LATENESS).await;
        assert_eq!(throughput.get_fetch_pause(), Duration::ZERO);
    }

    #[test]
    fn only_a_wait_beyond_the_batch_interval_is_late() {
        let mut throughput = Throughput::default();
        throughput.record_assignment(2 * LATE_ASSIGNMENT_DELAY, Duration::ZERO);
        assert!(throughput.is_assignment_late());
        throughput.record_assignment(2 * LATE_ASSIGNMENT_DELAY, LATE_ASSIGNMENT_DELAY);
        assert!(!throughput.is_assignment_late());
    }
}
