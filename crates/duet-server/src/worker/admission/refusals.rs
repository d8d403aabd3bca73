//! Remembers since when each device has been refused, so that the longest wait gets the highest priority.

use std::collections::BTreeMap;
use std::time::Duration;

use duet_protocol::DeviceId;
use tokio::time::Instant;

/// Two full generations take about 4 MiB.
const GENERATION_DEVICE_COUNT: usize = 1 << 15;
/// Outlasts the 16 minutes within which the SDK repeats a failed session.
const GENERATION_DURATION: Duration = Duration::from_mins(20);
/// A quarter of the time for which the SDK repeats a request.
const HALF_PRIORITY_WAIT: Duration = Duration::from_secs(30);

/// The time of the first refusal of each recently refused device.
pub(super) struct RefusalLog {
    /// The current generation, which receives every refusal, and the one before it.
    generations: [BTreeMap<DeviceId, Instant>; 2],
    rotation_time: Instant,
}

impl RefusalLog {
    pub(super) fn new() -> Self {
        Self { generations: Default::default(), rotation_time: Instant::now() }
    }

    /// Keeps the earlier time if `device` already has one.
    pub(super) fn insert_device(&mut self, device: DeviceId, waiting_since: Instant) {
        let waiting_since = self.remove_device(device).map_or(waiting_since, |time| time.min(waiting_since));
        if self.generations[0].len() >= GENERATION_DEVICE_COUNT {
            self.rotate_generations(Instant::now());
        }
        self.generations[0].insert(device, waiting_since);
    }

    pub(super) fn remove_device(&mut self, device: DeviceId) -> Option<Instant> {
        while self.rotation_time.elapsed() >= GENERATION_DURATION {
            self.rotate_generations(self.rotation_time + GENERATION_DURATION);
        }
        self.generations.iter_mut().find_map(|generation| generation.remove(&device))
    }

    fn rotate_generations(&mut self, rotation_time: Instant) {
        self.generations[1] = std::mem::take(&mut self.generations[0]);
        self.rotation_time = rotation_time;
    }
}

/// Returns a number that rises from 0 toward 1 with `wait`.
pub(super) fn compute_priority(wait: Duration) -> f64 {
    wait.div_duration_f64(wait + HALF_PRIORITY_WAIT)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_device(number: usize) -> DeviceId {
        DeviceId((number as u128).to_le_bytes())
    }

    #[tokio::test(start_paused = true)]
    async fn the_log_is_bounded_and_keeps_the_first_time_of_a_device_that_retries() {
        let (mut log, start_time) = (RefusalLog::new(), Instant::now());
        for number in 0..5 * GENERATION_DEVICE_COUNT {
            log.insert_device(create_device(number), Instant::now());
            if number.is_multiple_of(GENERATION_DEVICE_COUNT / 2) {
                tokio::time::advance(Duration::from_secs(1)).await;
                log.insert_device(create_device(0), Instant::now());
            }
            assert!(log.generations.iter().all(|generation| generation.len() <= GENERATION_DEVICE_COUNT));
        }
        assert_eq!([0, 0, 1].map(|number| log.remove_device(create_device(number))), [Some(start_time), None, None]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_device_that_does_not_return_expires() {
        let (mut log, start_time) = (RefusalLog::new(), Instant::now());
        (0..2).for_each(|number| log.insert_device(create_device(number), start_time));
        for (number, expected) in [(0, Some(start_time)), (1, None)] {
            tokio::time::advance(GENERATION_DURATION).await;
            assert_eq!(log.remove_device(create_device(number)), expected);
        }
    }
}
