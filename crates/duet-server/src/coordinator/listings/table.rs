//! The last listed upload of every device.

use std::ops::Range;

use anyhow::{Result, bail};
use duet_protocol::{DeviceId, Round, UploadId};

use super::record::{Entry, Record, read_prefix};
use crate::api::{Listing, ListingCoverage, ListingPage};

/// A page visits about this many entries, for which it takes the table's lock for a millisecond or two.
pub(super) const PAGE_RECORD_COUNT: usize = 1 << 15;
pub(super) const ALL_ROUNDS: Range<Round> = Round(0)..Round(u64::MAX);

/// Keys are hashes, so each bucket has about 600 of 40 million entries, and an insertion moves a few kilobytes.
const BUCKET_COUNT: usize = 1 << u16::BITS;

pub(super) struct ListingTable {
    /// The entries by the highest 16 bits of their keys, each bucket in the order of its keys.
    buckets: Vec<Vec<Entry>>,
    device_count: usize,
    coverage: ListingCoverage,
    /// The records of the changed entries since [`Self::take_unsaved_records`].
    unsaved_records: Vec<u8>,
}

/// Collects entries in any order, several times faster than a table inserts them.
pub(super) struct TableBuilder(Vec<Vec<Entry>>);

impl TableBuilder {
    /// With `max_entry_count` few buckets need to grow, which would fragment the heap.
    pub(super) fn new(max_entry_count: usize) -> Self {
        let mean_count = max_entry_count / BUCKET_COUNT;
        Self((0..BUCKET_COUNT).map(|_| Vec::with_capacity(mean_count + 2 * mean_count.isqrt())).collect())
    }

    pub(super) fn add_entry(&mut self, entry: Entry) {
        let bucket = &mut self.0[get_bucket_index(entry.key)];
        reserve_entry(bucket);
        bucket.push(entry);
    }

    pub(super) fn build_table(self, coverage: ListingCoverage) -> ListingTable {
        let mut buckets = self.0;
        for bucket in buckets.iter_mut().filter(|bucket| !bucket.is_empty()) {
            bucket.sort_unstable_by_key(|entry| entry.key);
            bucket.dedup_by(|removed, kept| (removed.key == kept.key).then(|| *kept = kept.merge(*removed)).is_some());
            bucket.shrink_to(bucket.len() + bucket.len() / 8);
        }
        let device_count = buckets.iter().map(Vec::len).sum();
        ListingTable { buckets, device_count, coverage, unsaved_records: Vec::new() }
    }
}

impl ListingTable {
    pub(super) fn get_listing(&self, device: DeviceId) -> Option<Listing> {
        self.find_entry(read_prefix(device.0)).map(Entry::to_listing)
    }

    pub(super) fn get_coverage(&self) -> ListingCoverage {
        self.coverage
    }

    pub(super) fn count_devices(&self) -> usize {
        self.device_count
    }

    /// Returns the sum of all subjects' counts. It visits every entry.
    pub(super) fn count_uploads(&self) -> u64 {
        self.buckets.iter().flatten().map(|entry| u64::from(entry.upload_count)).sum()
    }

    /// Records that the table has every listing before `end`.
    pub(super) fn extend_coverage(&mut self, end: Round) {
        self.coverage = self.coverage.max(ListingCoverage::Before(end));
    }

    /// A repeated listing has no effect.
    pub(super) fn record_listing(&mut self, device: DeviceId, upload_id: UploadId, round: Round) {
        let mut entry = Entry::new(device, upload_id, round);
        if let Some(previous) = self.find_entry(entry.key).filter(|previous| previous.round < entry.round) {
            entry.upload_count = previous.upload_count.saturating_add(1);
        }
        self.merge_entry(entry);
    }

    /// Merges the `records` of a page, and fails at the first that is not an intact listing in `rounds`.
    pub(super) fn merge_records(&mut self, records: &[u8], rounds: &Range<Round>) -> Result<()> {
        for (index, bytes) in records.as_chunks().0.iter().enumerate() {
            match Record::decode(bytes) {
                Some(Record::Entry(entry)) if rounds.contains(&entry.get_round()) => self.merge_entry(entry),
                _ => bail!("record {index} of a page is no intact listing of the rounds {rounds:?}"),
            }
        }
        Ok(())
    }

    pub(super) fn take_unsaved_records(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.unsaved_records)
    }

    /// Returns the listings in `rounds` of the page that begins with `start_bucket`.
    pub(super) fn read_page(&self, rounds: &Range<Round>, start_bucket: u16) -> ListingPage {
        let (mut records, mut visited_count, mut next_bucket) = (Vec::new(), 0, Some(start_bucket));
        while let Some(index) = next_bucket.filter(|_| visited_count < PAGE_RECORD_COUNT) {
            let bucket = &self.buckets[usize::from(index)];
            for entry in bucket.iter().filter(|entry| rounds.contains(&entry.get_round())) {
                records.extend_from_slice(&Record::Entry(*entry).encode());
            }
            (visited_count, next_bucket) = (visited_count + bucket.len(), index.checked_add(1));
        }
        ListingPage { records: records.into(), next_bucket, coverage: self.coverage }
    }

    fn find_entry(&self, key: u64) -> Option<Entry> {
        let bucket = &self.buckets[get_bucket_index(key)];
        bucket.binary_search_by_key(&key, |entry| entry.key).ok().map(|index| bucket[index])
    }

    fn merge_entry(&mut self, mut entry: Entry) {
        let bucket = &mut self.buckets[get_bucket_index(entry.key)];
        match bucket.binary_search_by_key(&entry.key, |entry| entry.key) {
            Ok(index) => {
                entry = entry.merge(bucket[index]);
                if std::mem::replace(&mut bucket[index], entry) == entry {
                    return;
                }
            }
            Err(index) => {
                reserve_entry(bucket);
                bucket.insert(index, entry);
                self.device_count += 1;
            }
        }
        self.unsaved_records.extend_from_slice(&Record::Entry(entry).encode());
    }
}

fn get_bucket_index(key: u64) -> usize {
    (key >> (u64::BITS - u16::BITS)) as usize
}

/// All buckets grow at the same pace, so doubling them would double the table's memory.
fn reserve_entry(bucket: &mut Vec<Entry>) {
    if bucket.len() == bucket.capacity() {
        bucket.reserve_exact(bucket.len() / 8 + 4);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use duet_protocol::LastListing;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn create_table() -> ListingTable {
        TableBuilder::new(0).build_table(ListingCoverage::Unknown)
    }

    #[test]
    fn replayed_listings_and_the_pages_of_a_gap_give_the_exact_table() {
        let mut rng = StdRng::seed_from_u64(1);
        let devices = Vec::from_iter((0..2 * PAGE_RECORD_COUNT + 1).map(|_| DeviceId(rng.random())));
        let (mut table, mut stale_copy, mut expected) = (create_table(), create_table(), BTreeMap::new());
        for round in (0..4).map(Round) {
            for (index, &device) in devices.iter().enumerate() {
                if round.0 > 0 && rng.random() {
                    continue;
                }
                let upload_id = UploadId(rng.random());
                let upload_count = expected.get(&index).map_or(1, |listing: &Listing| listing.last.upload_count + 1);
                let upload_prefix = upload_id.0.first_chunk().copied();
                expected.insert(index, Listing { last: LastListing { round, upload_count }, upload_prefix });
                [round, Round(0), round].into_iter().for_each(|round| table.record_listing(device, upload_id, round));
                if round.0 < 2 {
                    stale_copy.record_listing(device, upload_id, round);
                }
            }
        }
        let (rounds, mut start_bucket) = (Round(2)..ALL_ROUNDS.end, Some(0));
        while let Some(page) = start_bucket.map(|bucket| table.read_page(&rounds, bucket)) {
            stale_copy.merge_records(&page.records, &rounds).unwrap();
            start_bucket = page.next_bucket;
        }
        assert_eq!(
            table.count_uploads(),
            expected.values().map(|listing| u64::from(listing.last.upload_count)).sum::<u64>()
        );
        for (index, listing) in expected {
            assert_eq!([&table, &stale_copy].map(|table| table.get_listing(devices[index])), [Some(listing); 2]);
        }
    }

    #[test]
    fn a_listing_names_no_upload_if_its_round_has_had_two() {
        let (mut table, device) = (create_table(), DeviceId([1; _]));
        for (byte, round, upload_prefix) in [(2, 0, Some([2; 8])), (3, 0, None), (2, 0, None), (4, 1, Some([4; 8]))] {
            table.record_listing(device, UploadId([byte; _]), Round(round));
            let last = LastListing { round: Round(round), upload_count: round as u32 + 1 };
            assert_eq!(table.get_listing(device), Some(Listing { last, upload_prefix }));
        }
    }

    #[test]
    fn a_page_cannot_add_a_listing_outside_the_requested_rounds() {
        let (mut source, mut table, device) = (create_table(), create_table(), DeviceId([1; _]));
        source.record_listing(device, UploadId([2; _]), Round(5));
        assert!(table.merge_records(&source.read_page(&ALL_ROUNDS, 0).records, &(Round(0)..Round(5))).is_err());
        assert_eq!(table.get_listing(device), None);
    }
}
