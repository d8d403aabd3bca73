//! Decides which deleted files are kept, so that later writes can overwrite them.
//!
//! Such a spare file already has its inode, its blocks and its page cache. In a virtual machine, allocating those costs
//! several times as much processor time as the write itself. See `journal/file-recycling.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// A publication deletes the segments of its round at once, and the next round needs as many files.
pub(super) const SPARE_LIFETIME: Duration = Duration::from_secs(90);
/// Spare files take at most this fraction of the free space, so that a disk that is nearly full has next to none.
const FREE_SPACE_DIVISOR: u64 = 8;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SpareFile {
    pub(super) size_bytes: u64,
    pub(super) name: String,
}

#[derive(Default)]
pub(super) struct SpareFiles {
    /// Each file, with a time at which it already had its temporary name.
    files: BTreeMap<SpareFile, Instant>,
    total_bytes: u64,
    /// Every rename before this time is durable.
    sync_time: Option<Instant>,
}

impl SpareFiles {
    pub(super) fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// Returns whether `file` is kept on a file system that has `free_bytes`.
    pub(super) fn offer_file(&mut self, file: &SpareFile, free_bytes: u64) -> bool {
        let has_capacity = self.total_bytes + file.size_bytes <= free_bytes / FREE_SPACE_DIVISOR;
        if has_capacity {
            self.total_bytes += file.size_bytes;
            self.files.insert(file.clone(), Instant::now());
        }
        has_capacity
    }

    /// Records a sync of the directory that started after `start_time`.
    pub(super) fn record_sync(&mut self, start_time: Instant) {
        self.sync_time = self.sync_time.max(Some(start_time));
    }

    /// Removes the file whose size is nearest to `size_bytes`, and returns its name. Its rename is durable, so a loss of
    /// power cannot leave new contents under its former name.
    pub(super) fn take_nearest(&mut self, size_bytes: u64) -> Option<String> {
        let create_bound = |size_bytes| SpareFile { size_bytes, name: String::new() };
        let is_durable = |(_, time): &(&SpareFile, &Instant)| Some(**time) < self.sync_time;
        let smaller = self.files.range(..create_bound(size_bytes)).rfind(is_durable);
        // A small write would free most of a large file.
        let larger = self.files.range(create_bound(size_bytes)..create_bound(4 * size_bytes)).find(is_durable);
        let (file, _) =
            smaller.into_iter().chain(larger).min_by_key(|(file, _)| file.size_bytes.abs_diff(size_bytes))?;
        let file = file.clone();
        self.remove_file(&file).then_some(file.name)
    }

    /// Returns whether `file` was still spare.
    pub(super) fn remove_file(&mut self, file: &SpareFile) -> bool {
        self.files.remove(file).inspect(|_| self.total_bytes -= file.size_bytes).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_write_takes_the_nearest_file_whose_rename_is_durable() {
        let mut spares = SpareFiles::default();
        for (size_bytes, expected) in [(10, true), (20, true), (970, true), (1, false)] {
            let file = SpareFile { size_bytes, name: size_bytes.to_string() };
            assert_eq!(spares.offer_file(&file, 1000 * FREE_SPACE_DIVISOR), expected);
        }
        spares.record_sync(Instant::now());
        assert_eq!(spares.take_nearest(10), None);
        spares.record_sync(Instant::now() + Duration::from_millis(1));
        for (size_bytes, expected) in [(16, Some("20")), (200, Some("10")), (200, None), (970, Some("970"))] {
            assert_eq!(spares.take_nearest(size_bytes), expected.map(String::from));
        }
        assert_eq!(spares.get_total_bytes(), 0);
    }
}
