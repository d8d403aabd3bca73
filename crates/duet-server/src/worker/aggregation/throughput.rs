//! How fast this worker evaluates.

use std::time::Duration;

use duet_dpf::UPDATE_BATCH_SIZE;
use tokio::time::Instant;

/// A rate is reported for this long after its last pass.
const RATE_LIFETIME: Duration = Duration::from_secs(180);
/// The weight of the newest pass in the moving average.
const RATE_SMOOTHING: f64 = 0.25;
/// The time of a smaller pass is mostly the fixed cost of reading and writing the accumulator.
const MIN_MEASURED_KEYS: usize = UPDATE_BATCH_SIZE / 8;

/// The uploads per second during a pass, and the time of the last measurement.
#[derive(Default)]
pub(super) struct Throughput(Option<(f64, Instant)>);

impl Throughput {
    /// Returns the uploads per second, or 0 if they are unknown.
    pub(super) fn get_rate(&self) -> u32 {
        self.get_current_rate().map_or(0, |rate| rate.round().max(1.0) as u32)
    }

    pub(super) fn record_pass(&mut self, key_count: usize, duration: Duration) {
        if key_count < MIN_MEASURED_KEYS || duration.is_zero() {
            return;
        }
        let rate = key_count as f64 / duration.as_secs_f64();
        let average = self.get_current_rate().map_or(rate, |previous| previous + RATE_SMOOTHING * (rate - previous));
        self.0 = Some((average, Instant::now()));
    }

    fn get_current_rate(&self) -> Option<f64> {
        self.0.filter(|(_, time)| time.elapsed() < RATE_LIFETIME).map(|(rate, _)| rate)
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
}
