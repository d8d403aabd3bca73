//! The log of a [`ListingTable`]: its changed entries, and after them each extension of its coverage.
//!
//! Every prefix of the log is an earlier state of the table. So a crash or damage lowers the coverage along with the entries.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::record::{RECORD_BYTES, Record, V1_RECORD_BYTES};
use super::table::{ALL_ROUNDS, ListingTable, PAGE_RECORD_COUNT, TableBuilder};
use crate::api::ListingCoverage;

/// The number is the format version.
const FILE_NAME: &str = "listings-v2";
/// The file of release 0.5.0, which states no coverage. It is deleted once its entries are synced in the other.
const V1_FILE_NAME: &str = "listings-v1";

/// All methods block.
pub(super) struct ListingFile {
    path: PathBuf,
    record_count: usize,
    coverage: ListingCoverage,
    /// False if the file is missing or damaged, or may lack entries that the table no longer reports as unsaved.
    is_appendable: bool,
}

impl ListingFile {
    /// Returns the file in `directory` and its table, which is empty if there is no file yet.
    pub(super) fn open(directory: &Path) -> io::Result<(Self, ListingTable)> {
        let (path, v1_path) = (directory.join(FILE_NAME), directory.join(V1_FILE_NAME));
        let get_size = |path: &Path| path.metadata().map_or(0, |metadata| metadata.len() as usize);
        let mut builder = TableBuilder::new(get_size(&path) / RECORD_BYTES + get_size(&v1_path) / V1_RECORD_BYTES);
        let (mut coverage, mut damaged_count) = (ListingCoverage::Unknown, 0_u64);
        let mut add_record = |record| match record {
            Some(Record::Entry(entry)) => builder.add_entry(entry),
            Some(Record::Coverage(end)) if damaged_count == 0 => coverage = ListingCoverage::Before(end),
            Some(Record::Coverage(_)) => {}
            None => damaged_count += 1,
        };
        let record_count = read_records(&path, |bytes| add_record(Record::decode(bytes)))?;
        let v1_record_count = read_records(&v1_path, |bytes| add_record(Record::decode_v1(bytes)))?;
        if damaged_count > 0 {
            tracing::warn!(directory = %directory.display(), damaged_count, "skipped damaged listing records");
        }
        let is_appendable = record_count.is_some() && v1_record_count.is_none() && damaged_count == 0;
        let file = Self { path, record_count: record_count.unwrap_or(0), coverage, is_appendable };
        Ok((file, builder.build_table(coverage)))
    }

    /// Writes the changes of `table`. With `must_sync`, its whole state at the time of the call is durable afterwards.
    pub(super) fn save_changes(&mut self, table: &Mutex<ListingTable>, must_sync: bool) -> io::Result<()> {
        let (records, coverage) = {
            let mut table = table.lock();
            (table.take_unsaved_records(), table.get_coverage())
        };
        let result = match self.is_appendable {
            true => self.append_records(records, coverage, must_sync),
            false => self.rewrite_file(table),
        };
        self.is_appendable = result.is_ok();
        result
    }

    /// Rewrites the file if most of its records are outdated. Changes can still be appended if the disk has no space for that.
    pub(super) fn compact_records(&mut self, table: &Mutex<ListingTable>) -> io::Result<()> {
        let max_record_count = 2 * table.lock().count_devices() + PAGE_RECORD_COUNT;
        if self.record_count > max_record_count { self.rewrite_file(table) } else { Ok(()) }
    }

    fn append_records(&mut self, mut records: Vec<u8>, coverage: ListingCoverage, must_sync: bool) -> io::Result<()> {
        records.extend(encode_coverage(coverage).filter(|_| coverage != self.coverage).into_iter().flatten());
        if records.is_empty() && !must_sync {
            return Ok(());
        }
        let file = File::options().write(true).open(&self.path)?;
        let (record_count, expected_count) = (file.metadata()?.len() as usize / RECORD_BYTES, self.record_count);
        if record_count != expected_count {
            return Err(io::Error::other(format!("the file has {record_count} records, expected {expected_count}")));
        }
        file.write_all_at(&records, (record_count * RECORD_BYTES) as u64)?;
        (self.record_count, self.coverage) = (record_count + records.len() / RECORD_BYTES, coverage);
        if must_sync { file.sync_data() } else { Ok(()) }
    }

    fn rewrite_file(&mut self, table: &Mutex<ListingTable>) -> io::Result<()> {
        // A later coverage could rest on changes of the pages that are already written.
        let (coverage, mut size_bytes) = (table.lock().get_coverage(), 0);
        duet_io::replace_file(&self.path, &self.path.with_extension("tmp"), |file| {
            let mut start_bucket = Some(0);
            while let Some(page) = start_bucket.map(|bucket| table.lock().read_page(&ALL_ROUNDS, bucket)) {
                file.write_all(&page.records)?;
                // One sync of the whole file would delay those of the Raft log.
                file.sync_data()?;
                start_bucket = page.next_bucket;
            }
            encode_coverage(coverage).map_or(Ok(()), |record| file.write_all(&record))?;
            file.metadata().map(|metadata| size_bytes = metadata.len() as usize)
        })?;
        (self.record_count, self.coverage) = (size_bytes / RECORD_BYTES, coverage);
        match fs::remove_file(self.path.with_file_name(V1_FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}

fn encode_coverage(coverage: ListingCoverage) -> Option<[u8; RECORD_BYTES]> {
    let ListingCoverage::Before(end) = coverage else { return None };
    Some(Record::Coverage(end).encode())
}

/// Calls `visit` with each whole record at `path`. Returns their number, or `None` if there is no such file.
fn read_records<const N: usize>(path: &Path, mut visit: impl FnMut(&[u8; N])) -> io::Result<Option<usize>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let (mut record_count, mut page) = (0, Vec::new());
    while (&file).take((PAGE_RECORD_COUNT * N) as u64).read_to_end(&mut page)? > 0 {
        record_count += page.len() / N;
        page.as_chunks().0.iter().for_each(&mut visit);
        page.clear();
    }
    Ok(Some(record_count))
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use duet_protocol::{DeviceId, LastListing, Round, UploadId, hash_bytes};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::api::Listing;

    const DEVICE_COUNT: u8 = 200;

    /// Lists every device in each of `rounds`.
    fn save_rounds(directory: &Path, rounds: Range<u64>) {
        let (mut file, table) = ListingFile::open(directory).unwrap();
        let table = Mutex::new(table);
        for round in rounds {
            for index in 0..DEVICE_COUNT {
                table.lock().record_listing(DeviceId([index; _]), UploadId([7; _]), Round(round));
            }
            table.lock().extend_coverage(Round(round + 1));
            file.save_changes(&table, false).unwrap();
            file.compact_records(&table).unwrap();
        }
    }

    fn load_table(directory: &Path) -> (ListingCoverage, Vec<Option<Listing>>) {
        let (_, table) = ListingFile::open(directory).unwrap();
        (table.get_coverage(), (0..DEVICE_COUNT).map(|index| table.get_listing(DeviceId([index; _]))).collect())
    }

    fn create_expected_table(round_count: u32) -> (ListingCoverage, Vec<Option<Listing>>) {
        let last = LastListing { round: Round(u64::from(round_count) - 1), upload_count: round_count };
        let listing = Listing { last, upload_prefix: Some([7; 8]) };
        (ListingCoverage::Before(Round(round_count.into())), vec![Some(listing); DEVICE_COUNT.into()])
    }

    #[test]
    fn the_file_keeps_every_listing_and_stays_bounded() {
        let directory = tempfile::tempdir().unwrap();
        [0..50, 40..300].into_iter().for_each(|rounds| save_rounds(directory.path(), rounds));
        assert_eq!(load_table(directory.path()), create_expected_table(300));
        let size_bytes = directory.path().join(FILE_NAME).metadata().unwrap().len() as usize;
        assert!(size_bytes <= (2 * 200 + PAGE_RECORD_COUNT) * RECORD_BYTES, "{size_bytes}");
    }

    #[test]
    fn damage_and_a_torn_end_lose_only_their_own_records_and_the_coverage_from_there_on() {
        let directory = tempfile::tempdir().unwrap();
        let (path, round_bytes) = (directory.path().join(FILE_NAME), (usize::from(DEVICE_COUNT) + 1) * RECORD_BYTES);
        save_rounds(directory.path(), 0..3);
        let original = fs::read(&path).unwrap();
        for seed in 0..60 {
            let (mut bytes, mut rng) = (original.clone(), StdRng::seed_from_u64(seed));
            let offset = rng.random_range(0..bytes.len());
            let (_, mut expected) = create_expected_table(3);
            if seed % 2 == 0 {
                bytes[offset] ^= 1 << rng.random_range(0..8);
                let index = offset.checked_sub(2 * round_bytes).map(|offset| offset / RECORD_BYTES);
                if let Some(listing) = index.and_then(|index| expected.get_mut(index)) {
                    *listing = create_expected_table(2).1[0];
                }
            } else {
                bytes.truncate(offset);
            }
            fs::write(&path, bytes).unwrap();
            let ((coverage, listings), round_count) = (load_table(directory.path()), (offset / round_bytes) as u64);
            let expected_coverage = (round_count > 0).then_some(ListingCoverage::Before(Round(round_count)));
            assert_eq!(coverage, expected_coverage.unwrap_or_default(), "seed {seed}");
            assert!(seed % 2 == 1 || listings == expected, "seed {seed}");
            save_rounds(directory.path(), round_count..4);
            assert_eq!(load_table(directory.path()), create_expected_table(4), "seed {seed}");
        }
    }

    #[test]
    fn a_file_that_is_truncated_while_it_is_open_is_written_again() {
        let directory = tempfile::tempdir().unwrap();
        save_rounds(directory.path(), 0..2);
        let (mut file, table) = ListingFile::open(directory.path()).unwrap();
        let table = Mutex::new(table);
        fs::write(directory.path().join(FILE_NAME), []).unwrap();
        assert!(file.save_changes(&table, true).is_err());
        file.save_changes(&table, true).unwrap();
        assert_eq!(load_table(directory.path()), create_expected_table(2));
    }

    #[test]
    fn a_file_of_format_1_is_converted_and_covers_no_round() {
        let directory = tempfile::tempdir().unwrap();
        let fields = [[3; 8].as_slice(), &9_u32.to_le_bytes(), &2_u32.to_le_bytes()].concat();
        fs::write(directory.path().join(V1_FILE_NAME), [&fields, &hash_bytes(&fields).0[..4]].concat()).unwrap();
        let (mut file, table) = ListingFile::open(directory.path()).unwrap();
        file.save_changes(&Mutex::new(table), false).unwrap();
        assert!(!directory.path().join(V1_FILE_NAME).exists());
        let mut expected = vec![None; DEVICE_COUNT.into()];
        expected[3] = Some(Listing { last: LastListing { round: Round(9), upload_count: 2 }, upload_prefix: None });
        assert_eq!(load_table(directory.path()), (ListingCoverage::Unknown, expected));
    }
}
