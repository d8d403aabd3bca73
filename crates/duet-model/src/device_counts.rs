//! Limits how often one device is listed, and how often it fails the range check, in one epoch.
//!
//! The range check admits an upload that is worth several honest ones, and a forgery passes it with some probability. Without
//! this limit a device could add the former in every round, and repeat the latter until it passes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

/// A period also ends once its devices have this many listings on average. The population is then smaller than
/// `rounds_per_epoch` implies, and the limit would defer devices that follow the rule.
const MAX_MEAN_LISTING_COUNT: u64 = 2;
const COUNT_BITS: u32 = u8::BITS;
const MAX_COUNT: u32 = u8::MAX as u32;
/// A bucket grows by this many entries, because doubling would waste a third of the memory.
const BUCKET_GROWTH: usize = 16;

/// The co-signed limits of one device in one period. 0 is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeviceLimits {
    /// The number of its uploads that may be listed.
    pub max_listings: u8,
    /// The number of its uploads that may fail the range check.
    pub max_failures: u8,
}

impl DeviceLimits {
    /// A phone that follows the rule has one listing in an epoch, and no failure.
    pub const DEFAULT: Self = Self { max_listings: 4, max_failures: 2 };
}

/// The listings and failures of each device in the current period, in 4 bytes for each listed device. It is cheap to clone.
///
/// A device is any 64-bit number that identifies it. Listings are counted under a 40-bit hash, so among 40 million listed
/// devices one in 27,000 shares its count with another. Failures are exact, because a phone chooses the IDs of its uploads.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct DeviceCounts {
    /// By the first 16 bits of the hash: the other 24 bits and the count, in ascending order.
    buckets: BTreeMap<u16, Arc<Vec<u32>>>,
    listing_count: u64,
    listed_device_count: u64,
    /// The IDs of each device's failed uploads. A limited device adds none, and one without a limit at most [`MAX_COUNT`].
    failed_uploads: Arc<BTreeMap<u64, BTreeSet<u128>>>,
}

impl DeviceCounts {
    /// Returns whether `device` must wait for the next period, if it has `pending_count` listings besides the recorded ones.
    pub fn is_limited(&self, limits: DeviceLimits, device: u64, pending_count: u32) -> bool {
        let has_reached = |limit: u8, count: u32| limit > 0 && count >= limit.into();
        has_reached(limits.max_listings, self.get_count(device) + pending_count)
            || has_reached(limits.max_failures, self.count_failures(device))
    }

    /// Returns the number of distinct uploads of `device` that have failed the range check.
    pub fn count_failures(&self, device: u64) -> u32 {
        self.failed_uploads.get(&device).map_or(0, BTreeSet::len) as u32
    }

    /// Records that an upload of `device` has entered a round.
    pub fn record_listing(&mut self, device: u64) {
        self.listing_count += 1;
        self.listed_device_count += u64::from(self.increment_count(device) == 1);
    }

    /// Records that `upload` has failed the range check. Its retries do not count.
    pub fn record_failure(&mut self, device: u64, upload: u128) {
        let uploads = Arc::make_mut(&mut self.failed_uploads).entry(device).or_default();
        if uploads.len() < MAX_COUNT as usize {
            uploads.insert(upload);
        }
    }

    /// Returns whether [`Self::record_failure`] was called for `upload` in this period.
    pub fn has_failed(&self, device: u64, upload: u128) -> bool {
        self.failed_uploads.get(&device).is_some_and(|uploads| uploads.contains(&upload))
    }

    /// Clears the counts if a period ends before `round`. Call it once for each round, before any of its uploads.
    pub fn start_round(&mut self, round: u64, rounds_per_epoch: u32) {
        let has_small_population = self.listing_count >= MAX_MEAN_LISTING_COUNT * self.listed_device_count.max(1);
        if round.is_multiple_of(rounds_per_epoch.into()) || has_small_population {
            *self = Self::default();
        }
    }

    fn get_count(&self, device: u64) -> u32 {
        let (bucket_index, fingerprint) = hash_device(device);
        let find_count = |bucket: &Arc<Vec<u32>>| Some(bucket[search_bucket(bucket, fingerprint).ok()?] & MAX_COUNT);
        self.buckets.get(&bucket_index).and_then(find_count).unwrap_or(0)
    }

    /// Returns the new count, which saturates.
    fn increment_count(&mut self, device: u64) -> u32 {
        let (bucket_index, fingerprint) = hash_device(device);
        let bucket = Arc::make_mut(self.buckets.entry(bucket_index).or_default());
        let index = search_bucket(bucket, fingerprint).unwrap_or_else(|index| {
            if bucket.len() == bucket.capacity() {
                bucket.reserve_exact(BUCKET_GROWTH);
            }
            bucket.insert(index, fingerprint << COUNT_BITS);
            index
        });
        bucket[index] += u32::from(bucket[index] & MAX_COUNT < MAX_COUNT);
        bucket[index] & MAX_COUNT
    }
}

/// Returns the index of the device's bucket, and its fingerprint in that bucket.
fn hash_device(device: u64) -> (u16, u32) {
    let [first, second, third, fourth, fifth, ..] = *blake3::hash(&device.to_le_bytes()).as_bytes();
    (u16::from_le_bytes([first, second]), u32::from_le_bytes([third, fourth, fifth, 0]))
}

fn search_bucket(bucket: &[u32], fingerprint: u32) -> Result<usize, usize> {
    bucket.binary_search_by_key(&fingerprint, |entry| entry >> COUNT_BITS)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const LIMITS: DeviceLimits = DeviceLimits::DEFAULT;
    const FORGER: u64 = u64::MAX;

    /// Returns the rounds that list [`FORGER`], which tries every one, while `population` devices take turns in rounds of 10.
    fn list_forged_rounds(population: u64, rounds_per_epoch: u32, round_count: u64) -> Vec<u64> {
        let mut counts = DeviceCounts::default();
        let run_round = |&round: &u64| {
            counts.start_round(round, rounds_per_epoch);
            for device in (10 * round..10 * (round + 1)).map(|index| index % population) {
                assert!(!counts.is_limited(LIMITS, device, 0), "device {device} is deferred in round {round}");
                counts.record_listing(device);
            }
            let is_listed = !counts.is_limited(LIMITS, FORGER, 0);
            if is_listed {
                counts.record_listing(FORGER);
            }
            is_listed
        };
        (0..round_count).filter(run_round).collect()
    }

    #[test]
    fn a_device_has_four_listings_in_each_epoch() {
        assert_eq!(list_forged_rounds(200, 20, 45), [0, 1, 2, 3, 20, 21, 22, 23, 40, 41, 42, 43]);
    }

    #[test]
    fn a_period_ends_early_if_the_population_is_smaller_than_an_epoch() {
        assert_eq!(list_forged_rounds(100, 200, 30), [0, 1, 2, 3, 20, 21, 22, 23]);
    }

    #[test]
    fn two_failed_uploads_limit_a_device_and_their_retries_do_not_count() {
        let mut counts = DeviceCounts::default();
        (0..300).for_each(|_| counts.record_failure(1, 10));
        assert!(counts.has_failed(1, 10) && !counts.has_failed(1, 11) && !counts.is_limited(LIMITS, 1, 0));
        counts.record_failure(1, 11);
        assert_eq!([1, 2].map(|device| counts.is_limited(LIMITS, device, 0)), [true, false]);
        assert!(!counts.is_limited(DeviceLimits { max_failures: 0, ..LIMITS }, 1, 0));
        counts.start_round(199, 200);
        assert!(counts.is_limited(LIMITS, 1, 0));
        counts.start_round(200, 200);
        assert!(!counts.is_limited(LIMITS, 1, 0));
    }

    #[test]
    fn a_listed_device_takes_4_bytes_and_is_rarely_confused_with_another() {
        let (mut counts, device_count) = (DeviceCounts::default(), 500_000);
        (0..device_count).for_each(|device| counts.record_listing(device));
        assert!(counts.listed_device_count >= device_count - 2);
        assert!(borsh::object_length(&counts).unwrap() <= 4 * device_count as usize + (6 << 16) + 24);
    }

    #[test]
    fn failed_uploads_change_no_listing_count() {
        let mut counts = DeviceCounts::default();
        (0..100).for_each(|upload| counts.record_failure(1, upload));
        assert!(counts.buckets.is_empty());
    }

    #[test]
    fn a_device_without_a_limit_has_a_bounded_set_of_failures() {
        let mut counts = DeviceCounts::default();
        (0..1000).for_each(|upload| counts.record_failure(1, upload));
        assert_eq!(counts.failed_uploads[&1].len(), 255);
        assert!(counts.is_limited(DeviceLimits { max_failures: u8::MAX, ..LIMITS }, 1, 0));
    }

    proptest! {
        #[test]
        fn devices_that_take_turns_are_never_deferred(population in 10..400u64, rounds_per_epoch in 1..300u32) {
            list_forged_rounds(population, rounds_per_epoch, 150);
        }

        #[test]
        fn counts_equal_those_of_a_map(devices in prop::collection::vec(0..20u64, 0..200), max_listings in 1..20u8) {
            let (mut counts, limits) = (DeviceCounts::default(), DeviceLimits { max_listings, ..LIMITS });
            devices.iter().for_each(|device| counts.record_listing(*device));
            for device in 0..20 {
                let expected = devices.iter().filter(|other| **other == device).count() + 1 >= max_listings.into();
                prop_assert_eq!(counts.is_limited(limits, device, 1), expected);
            }
        }
    }
}
