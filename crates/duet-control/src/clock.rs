//! An estimate of the Unix time that a minority of wrong clocks cannot move.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::TIMING;

/// The latest reading of each of several clocks. `now` is a monotonic time, and a reading is a Unix time.
#[derive(Default)]
pub struct ClockEstimate {
    /// When each source's reading arrived, and the reading.
    readings: BTreeMap<String, (Duration, Duration)>,
}

impl ClockEstimate {
    /// Records that the clock of `source` shows `unix_time`.
    pub fn handle_reading(&mut self, now: Duration, source: &str, unix_time: Duration) {
        self.readings.retain(|_, (time, _)| now < *time + TIMING.clock_reading_lifetime);
        self.readings.insert(source.to_owned(), (now, unix_time));
    }

    /// Returns the median of the clocks. Of two middle values it takes the earlier, by which no valid token has expired.
    pub fn get_unix_time(&self, now: Duration) -> Option<Duration> {
        let advance = |(time, unix_time): &(Duration, Duration)| unix_time.saturating_add(now.saturating_sub(*time));
        let mut times: Vec<_> = self.readings.values().map(advance).collect();
        let middle = times.len().checked_sub(1)? / 2;
        Some(*times.select_nth_unstable(middle).1)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const START_TIME: Duration = Duration::from_secs(1_800_000_000);

    #[test]
    fn a_minority_of_wrong_clocks_does_not_move_the_estimate() {
        for seed in 0..200 {
            let (mut random, mut estimate) = (StdRng::seed_from_u64(seed), ClockEstimate::default());
            let clock_count = random.random_range(1..12);
            for index in 0..clock_count {
                let now = Duration::from_secs(index);
                let is_wrong = 2 * (index + 1) < clock_count;
                let reading =
                    if is_wrong { START_TIME.mul_f64(random.random_range(0.0..2.0)) } else { START_TIME + now };
                // A source counts once, however often it is heard.
                (0..random.random_range(1..9)).for_each(|_| estimate.handle_reading(now, &index.to_string(), reading));
            }
            let now = Duration::from_secs(3600);
            assert_eq!(estimate.get_unix_time(now), Some(START_TIME + now), "seed {seed}");
        }
    }

    #[test]
    fn a_silent_source_is_forgotten() {
        let mut estimate = ClockEstimate::default();
        assert_eq!(estimate.get_unix_time(Duration::ZERO), None);
        estimate.handle_reading(Duration::ZERO, "silent", Duration::ZERO);
        estimate.handle_reading(TIMING.clock_reading_lifetime, "live", START_TIME);
        assert_eq!(estimate.get_unix_time(TIMING.clock_reading_lifetime), Some(START_TIME));
    }
}
