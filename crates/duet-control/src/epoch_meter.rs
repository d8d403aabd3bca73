//! Measures what `rounds_per_epoch` should be: the active devices divided by the size of a round.

use std::collections::{BTreeSet, VecDeque};

use duet_protocol::{DeviceId, Round};

/// A sample of this many devices counts them with a standard error of 3%.
const SAMPLE_SIZE: usize = 1024;
/// Fewer configured epochs than this cannot contain the devices of an epoch that is twice as long.
const MIN_PERIOD_COUNT: usize = 3;
/// A device is active if it has uploaded in this many configured epochs. That bounds the result too.
const MAX_PERIOD_COUNT: usize = 4;

/// Counts the distinct devices of the latest rounds, in constant memory.
#[derive(Default)]
pub struct EpochMeter {
    rounds_per_epoch: u32,
    last_round: Option<Round>,
    /// The last complete periods of `rounds_per_epoch` rounds with uploads.
    periods: VecDeque<Period>,
    current_period: Period,
    estimate: Option<f64>,
}

#[derive(Default)]
struct Period {
    round_count: u32,
    upload_count: u64,
    /// The smallest [`SAMPLE_SIZE`] IDs. They are hashes, so the density of the smallest gives the number of all.
    sample: BTreeSet<u64>,
}

impl EpochMeter {
    /// Returns whether `round` follows every recorded one.
    pub fn is_new(&self, round: Round) -> bool {
        Some(round) > self.last_round
    }

    /// Records the `devices` of a sealed round. A new value of `rounds_per_epoch` restarts the measurement.
    pub fn record_round(&mut self, round: Round, rounds_per_epoch: u32, devices: impl Iterator<Item = DeviceId>) {
        if rounds_per_epoch != self.rounds_per_epoch {
            *self = Self { rounds_per_epoch, ..Self::default() };
        }
        self.last_round = Some(round);
        let period = &mut self.current_period;
        let previous_upload_count = period.upload_count;
        for DeviceId(bytes) in devices {
            period.upload_count += 1;
            insert_id(&mut period.sample, u128::from_le_bytes(bytes) as u64);
        }
        period.round_count += u32::from(period.upload_count > previous_upload_count);
        if period.round_count == rounds_per_epoch {
            self.periods.push_front(std::mem::take(period));
            self.periods.truncate(MAX_PERIOD_COUNT);
            self.estimate = (self.periods.len() >= MIN_PERIOD_COUNT).then(|| self.compute_estimate());
        }
    }

    /// Returns the observed value, once three configured epochs have been recorded.
    pub fn get_estimate(&self) -> Option<f64> {
        self.estimate
    }

    fn compute_estimate(&self) -> f64 {
        let mut sample = BTreeSet::new();
        self.periods.iter().flat_map(|period| &period.sample).for_each(|id| insert_id(&mut sample, *id));
        let device_count = match sample.last() {
            Some(&last) if sample.len() == SAMPLE_SIZE => (SAMPLE_SIZE - 1) as f64 * u64::MAX as f64 / last as f64,
            _ => sample.len() as f64,
        };
        let upload_count: u64 = self.periods.iter().map(|period| period.upload_count).sum();
        device_count * self.periods.len() as f64 * f64::from(self.rounds_per_epoch) / upload_count as f64
    }
}

fn insert_id(sample: &mut BTreeSet<u64>, id: u64) {
    if (sample.len() < SAMPLE_SIZE || sample.last() > Some(&id)) && sample.insert(id) && sample.len() > SAMPLE_SIZE {
        sample.pop_last();
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const CONFIGURED_VALUE: u32 = 20;

    /// Returns the estimate after each configured epoch. Devices take turns, or upload at random times. Every other
    /// round is empty.
    fn list_estimates(true_value: usize, round_size: usize, is_random: bool) -> Vec<Option<f64>> {
        let (mut rng, mut meter) = (StdRng::seed_from_u64(0), EpochMeter::default());
        let devices = Vec::from_iter((0..true_value * round_size).map(|_| DeviceId(rng.random())));
        let mut estimates = Vec::new();
        for (index, turn) in (1..=6 * CONFIGURED_VALUE).zip(devices.chunks(round_size).cycle()) {
            let round = if is_random { devices.sample(&mut rng, round_size).copied().collect() } else { turn.to_vec() };
            meter.record_round(Round(2 * u64::from(index)), CONFIGURED_VALUE, round.into_iter());
            meter.record_round(Round(2 * u64::from(index) + 1), CONFIGURED_VALUE, [].into_iter());
            estimates.extend((index % CONFIGURED_VALUE == 0).then(|| meter.get_estimate()));
        }
        estimates
    }

    #[test]
    fn the_estimate_is_near_a_true_value_that_is_within_twice_the_configured_one() {
        for (true_value, round_size) in [(1, 7), (8, 5), (20, 5), (20, 500), (30, 100)] {
            for is_random in [false, true] {
                let estimates = list_estimates(true_value, round_size, is_random);
                assert_eq!(estimates[..2], [None, None]);
                let is_near = |estimate: &Option<f64>| (0.8..1.1).contains(&(estimate.unwrap() / true_value as f64));
                assert!(estimates[2..].iter().all(is_near), "{true_value}: {estimates:?}");
            }
        }
    }

    #[test]
    fn a_far_larger_true_value_is_estimated_at_more_than_twice_the_configured_one() {
        for (true_value, is_random) in [(45, false), (60, true), (2000, false), (2000, true)] {
            assert!(list_estimates(true_value, 100, is_random)[3..].iter().all(|estimate| estimate.unwrap() > 40.0));
        }
    }

    #[test]
    fn a_change_of_the_parameter_restarts_the_measurement() {
        let mut meter = EpochMeter::default();
        for (round, rounds_per_epoch, expected) in [(0, 1, None), (1, 1, None), (2, 1, Some(1.0)), (3, 2, None)] {
            meter.record_round(Round(round), rounds_per_epoch, [DeviceId([1; 16])].into_iter());
            assert_eq!((meter.get_estimate(), meter.is_new(Round(round))), (expected, false));
        }
    }
}
