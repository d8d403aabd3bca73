//! The log of a [`ListingTable`]: its changed records, appended without a sync.
//!
//! A crash or damage loses only whole records. The ledger's replay and the other coordinators supply them again.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::table::{ListingTable, PAGE_RECORD_COUNT, RECORD_BYTES};

/// The number is the format version.
const FILE_NAME: &str = "listings-v1";

/// All methods block.
pub(super) struct ListingFile {
    path: PathBuf,
    record_count: usize,
    /// False if the file may lack records that the table no longer reports as unsaved.
    is_complete: bool,
}

impl ListingFile {
    /// Returns the file in `directory` and its table, which is empty if there is no file yet.
    pub(super) fn open(directory: &Path) -> io::Result<(Self, ListingTable)> {
        let (path, mut table) = (directory.join(FILE_NAME), ListingTable::default());
        let (mut record_count, mut damaged_count, mut page) = (0, 0, Vec::new());
        if path.try_exists()? {
            let file = File::open(&path)?;
            while (&file).take((PAGE_RECORD_COUNT * RECORD_BYTES) as u64).read_to_end(&mut page)? > 0 {
                record_count += page.len() / RECORD_BYTES;
                damaged_count += table.merge_records(&page);
                table.take_unsaved_records();
                page.clear();
            }
        }
        if damaged_count > 0 {
            tracing::warn!(path = %path.display(), damaged_count, "skipped damaged listing records");
        }
        Ok((Self { path, record_count, is_complete: damaged_count == 0 }, table))
    }

    /// Appends the changes of `table`. It rewrites the file once most records are outdated, and after an error.
    pub(super) fn save_changes(&mut self, table: &Mutex<ListingTable>) -> io::Result<()> {
        let (records, device_count) = {
            let mut table = table.lock();
            (table.take_unsaved_records(), table.count_devices())
        };
        let is_appendable = self.is_complete && self.record_count <= 2 * device_count + PAGE_RECORD_COUNT;
        let result = if is_appendable { self.append_records(&records) } else { self.rewrite_file(table) };
        self.is_complete = result.is_ok();
        result
    }

    fn append_records(&mut self, records: &[u8]) -> io::Result<()> {
        if !records.is_empty() {
            let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.path)?;
            file.write_all_at(records, (self.record_count * RECORD_BYTES) as u64)?;
            self.record_count += records.len() / RECORD_BYTES;
        }
        Ok(())
    }

    fn rewrite_file(&mut self, table: &Mutex<ListingTable>) -> io::Result<()> {
        self.record_count = 0;
        duet_io::replace_file(&self.path, &self.path.with_extension("tmp"), |file| {
            let mut start_key = Some(0);
            while let Some((records, next_key)) = start_key.map(|key| table.lock().read_page(key)) {
                file.write_all(&records)?;
                // One sync of the whole file would delay those of the Raft log.
                file.sync_data()?;
                (self.record_count, start_key) = (self.record_count + records.len() / RECORD_BYTES, next_key);
            }
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use duet_protocol::{DeviceId, LastListing, Round};

    use super::*;

    fn save_rounds(directory: &Path, rounds: std::ops::Range<u64>) {
        let (mut file, table) = ListingFile::open(directory).unwrap();
        let table = Mutex::new(table);
        for round in rounds {
            (0..200).for_each(|index| table.lock().record_listing(DeviceId([index; _]), Round(round)));
            file.save_changes(&table).unwrap();
        }
    }

    fn list_listings(directory: &Path) -> Vec<Option<LastListing>> {
        let (_, table) = ListingFile::open(directory).unwrap();
        (0..200).map(|index| table.get_listing(DeviceId([index; _]))).collect()
    }

    #[test]
    fn the_file_keeps_every_listing_and_stays_bounded() {
        let directory = tempfile::tempdir().unwrap();
        [0..50, 40..300].into_iter().for_each(|rounds| save_rounds(directory.path(), rounds));
        assert_eq!(list_listings(directory.path()), [Some(LastListing { round: Round(299), upload_count: 300 }); 200]);
        let size_bytes = directory.path().join(FILE_NAME).metadata().unwrap().len() as usize;
        assert!(size_bytes <= (3 * 200 + PAGE_RECORD_COUNT) * RECORD_BYTES, "{size_bytes}");
    }

    #[test]
    fn damage_and_a_torn_end_lose_only_their_own_records() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        save_rounds(directory.path(), 0..1);
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[9] ^= 1;
        std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        let mut expected = [Some(LastListing { round: Round(0), upload_count: 1 }); 200];
        (expected[0], expected[199]) = (None, None);
        assert_eq!(list_listings(directory.path()), expected);
        save_rounds(directory.path(), 1..3);
        assert!(list_listings(directory.path()).iter().all(|listing| listing.unwrap().round == Round(2)));
    }
}
