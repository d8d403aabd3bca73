//! The last listed upload of every device, and its records.

use std::collections::BTreeMap;

use duet_protocol::{DeviceId, LastListing, Round, hash_bytes};

/// The key, the round, the count and a checksum of these, as little-endian integers.
pub(super) const RECORD_BYTES: usize = 8 + 4 + 4 + 4;
/// A page takes the table's lock for a few milliseconds.
pub(super) const PAGE_RECORD_COUNT: usize = 1 << 14;

/// Both fields only grow, so copies merge in any order, and a repeated listing has no effect.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Entry {
    /// At a round a second it saturates after 136 years.
    round: u32,
    upload_count: u32,
}

#[derive(Default)]
pub(super) struct ListingTable {
    /// A key is the first 8 bytes of a [`DeviceId`]. Among 40 million devices, two share one with a probability of 4e-5.
    entries: BTreeMap<u64, Entry>,
    /// The records of the changes since [`Self::take_unsaved_records`].
    unsaved_records: Vec<u8>,
}

impl ListingTable {
    pub(super) fn get_listing(&self, device: DeviceId) -> Option<LastListing> {
        let Entry { round, upload_count } = *self.entries.get(&get_key(device))?;
        Some(LastListing { round: Round(round.into()), upload_count })
    }

    pub(super) fn count_devices(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn record_listing(&mut self, device: DeviceId, round: Round) {
        let (key, round) = (get_key(device), round.0.try_into().unwrap_or(u32::MAX));
        let previous = self.entries.get(&key);
        if previous.is_none_or(|previous| previous.round < round) {
            let upload_count = previous.map_or(1, |previous| previous.upload_count.saturating_add(1));
            self.merge_entry(key, Entry { round, upload_count });
        }
    }

    /// Merges the intact ones of `records`, and returns the number of the others.
    pub(super) fn merge_records(&mut self, records: &[u8]) -> usize {
        let mut damaged_count = 0;
        for record in records.as_chunks().0 {
            match decode_record(record) {
                Some((key, entry)) => self.merge_entry(key, entry),
                None => damaged_count += 1,
            }
        }
        damaged_count
    }

    pub(super) fn take_unsaved_records(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.unsaved_records)
    }

    /// Returns the records of one page from `start_key` on, and the start of the next page.
    pub(super) fn read_page(&self, start_key: u64) -> (Vec<u8>, Option<u64>) {
        let mut entries = self.entries.range(start_key..);
        let page = entries.by_ref().take(PAGE_RECORD_COUNT).flat_map(|(key, entry)| encode_record(*key, *entry));
        (page.collect(), entries.next().map(|(key, _)| *key))
    }

    fn merge_entry(&mut self, key: u64, other: Entry) {
        let entry = self.entries.entry(key).or_default();
        let merged =
            Entry { round: entry.round.max(other.round), upload_count: entry.upload_count.max(other.upload_count) };
        if std::mem::replace(entry, merged) != merged {
            self.unsaved_records.extend(encode_record(key, merged));
        }
    }
}

fn get_key(device: DeviceId) -> u64 {
    u64::from_le_bytes(*device.0.first_chunk().expect("a device ID has 16 bytes"))
}

fn encode_record(key: u64, Entry { round, upload_count }: Entry) -> [u8; RECORD_BYTES] {
    let fields = (u128::from(key) | u128::from(round) << 64 | u128::from(upload_count) << 96).to_le_bytes();
    let mut record = [0; RECORD_BYTES];
    record[..fields.len()].copy_from_slice(&fields);
    record[fields.len()..].copy_from_slice(&hash_bytes(&fields).0[..RECORD_BYTES - fields.len()]);
    record
}

fn decode_record(record: &[u8; RECORD_BYTES]) -> Option<(u64, Entry)> {
    let fields = u128::from_le_bytes(*record.first_chunk()?);
    let (key, entry) = (fields as u64, Entry { round: (fields >> 64) as u32, upload_count: (fields >> 96) as u32 });
    (encode_record(key, entry) == *record).then_some((key, entry))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn replayed_listings_and_merged_pages_give_the_exact_table() {
        let mut rng = StdRng::seed_from_u64(1);
        let devices = Vec::from_iter((0..2 * PAGE_RECORD_COUNT + 1).map(|_| DeviceId(rng.random())));
        let (mut table, mut stale_copy, mut expected) =
            (ListingTable::default(), ListingTable::default(), BTreeMap::new());
        for round in (0..4).map(Round) {
            for (index, &device) in devices.iter().enumerate().filter(|_| round.0 == 0 || rng.random()) {
                let upload_count = expected.get(&index).map_or(1, |listing: &LastListing| listing.upload_count + 1);
                expected.insert(index, LastListing { round, upload_count });
                [round, Round(0), round].into_iter().for_each(|round| table.record_listing(device, round));
                stale_copy.record_listing(device, Round(round.0.min(1)));
            }
        }
        let mut start_key = Some(0);
        while let Some((records, next_key)) = start_key.map(|key| table.read_page(key)) {
            assert_eq!(stale_copy.merge_records(&records), 0);
            start_key = next_key;
        }
        for (index, listing) in expected {
            assert_eq!([&table, &stale_copy].map(|table| table.get_listing(devices[index])), [Some(listing); 2]);
        }
    }
}
