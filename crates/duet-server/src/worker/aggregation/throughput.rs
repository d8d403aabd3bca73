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
/// One pass can be slow because its thread was preempted, and a worker with a low rate is cordoned.
const MIN_PASS_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct Throughput(Option<Average>);

#[derive(Clone, Copy)]
struct Average {
    /// The uploads per second during a pass.
    rate: f64,
    pass_count: u32,
    last_pass_time: Instant,
}

impl Throughput {
    /// Returns the uploads per second, or 0 if they are unknown.
    pub(super) fn get_rate(&self) -> u32 {
        let average = self.get_current_average().filter(|average| average.pass_count >= MIN_PASS_COUNT);
        average.map_or(0, |average| average.rate.round().max(1.0) as u32)
    }

    pub(super) fn record_pass(&mut self, key_count: usize, duration: Duration) {
        if key_count < MIN_MEASURED_KEYS || duration.is_zero() {
            return;
        }
        let rate = key_count as f64 / duration.as_secs_f64();
        let (rate, pass_count) = self.get_current_average().map_or((rate, 1), |previous| {
            (previous.rate + RATE_SMOOTHING * (rate - previous.rate), previous.pass_count.saturating_add(1))
        });
        self.0 = Some(Average { rate, pass_count, last_pass_time: Instant::now() });
    }

    fn get_current_average(&self) -> Option<Average> {
        self.0.filter(|average| average.last_pass_time.elapsed() < RATE_LIFETIME)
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
    async fn the_rate_averages_three_or_more_large_passes_until_it_expires() {
        let mut throughput = Throughput::default();
        throughput.record_pass(1, Duration::from_secs(1));
        (0..2).for_each(|_| record_rate(&mut throughput, 100));
        assert_eq!(throughput.get_rate(), 0);
        record_rate(&mut throughput, 500);
        assert_eq!(throughput.get_rate(), 200);
        tokio::time::advance(RATE_LIFETIME).await;
        assert_eq!(throughput.get_rate(), 0);
        (0..3).for_each(|_| record_rate(&mut throughput, 10));
        assert_eq!(throughput.get_rate(), 10);
    }
}
