//! The free disk space below which a worker refuses uploads, so that the rounds with acked ones can still be published.

use duet_dpf::{ROW_BYTES, SERVING_ROW_BYTES};

use crate::{WorkerState, WorkerStatus};

/// For lists, reversals and the writes in progress when the disk becomes full.
const FIXED_BYTES: u64 = 64 << 20;
/// For three lists, 256 segments that are being written, and 256 records, damage markers and temporary files.
const FIXED_INODE_COUNT: u64 = VERSION_COUNT + 256 + 256;
/// Two sealed rounds and the open one can hold acked uploads. Their publications may delete no model, and change every row.
const VERSION_COUNT: u64 = 3;
/// A shard, a serving shard and a part of a reversal for each of 512 shards.
const MAX_VERSION_FILE_COUNT: u64 = 3 * 512;
/// A worker reserves this many times its even share of the copies, so that half of the workers can store them all.
const SHARE_FACTOR: u64 = 2;

/// What one worker keeps free.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskReserve {
    /// The free bytes.
    pub size_bytes: u64,
    /// The free inodes, on a file system that reports them.
    pub inode_count: u64,
}

impl DiskReserve {
    /// Returns the reserve of each of `worker_count` active workers, for a catalog of `row_count` rows.
    pub fn compute(row_count: u32, worker_count: usize, copy_count: usize) -> Self {
        let version_bytes = u64::from(row_count) * (ROW_BYTES + SERVING_ROW_BYTES) as u64;
        let get_share =
            |amount: u64| amount.min((amount * SHARE_FACTOR * copy_count as u64).div_ceil(worker_count.max(1) as u64));
        Self {
            size_bytes: FIXED_BYTES + VERSION_COUNT * get_share(version_bytes),
            inode_count: FIXED_INODE_COUNT + VERSION_COUNT * get_share(MAX_VERSION_FILE_COUNT),
        }
    }

    /// Returns an error message if an active one of `workers` would lack its reserve in a catalog of `row_count` rows, once
    /// it has stored its share of one more version.
    pub fn find_shortage(workers: &[WorkerStatus], row_count: u32, copy_count: usize) -> Option<String> {
        let active = workers.iter().filter(|worker| worker.state == WorkerState::Active);
        let reserve_bytes = Self::compute(row_count, active.clone().count(), copy_count).size_bytes;
        let required_mib = (reserve_bytes + (reserve_bytes - FIXED_BYTES) / VERSION_COUNT).div_ceil(1 << 20);
        let worker = active.min_by_key(|worker| worker.load.free_disk_mib)?;
        let (address, free_mib) = (&worker.info.address, worker.load.free_disk_mib);
        (u64::from(free_mib) < required_mib).then(|| {
            format!("the worker {address} has {free_mib} MiB of free disk space, and needs {required_mib} MiB for catalog_rows={row_count}")
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_worker_of_a_small_operator_reserves_three_whole_versions() {
        for worker_count in 0..=4 {
            let expected = DiskReserve { size_bytes: (64 << 20) + 1056 * 2_000_000, inode_count: 5123 };
            assert_eq!(DiskReserve::compute(2_000_000, worker_count, 2), expected);
        }
    }

    #[test]
    fn one_of_56_workers_reserves_a_fourteenth() {
        let reserve = DiskReserve::compute(30_000_000, 56, 2);
        assert_eq!((reserve.size_bytes / 1_000_000, reserve.inode_count), (2329, 845));
    }

    proptest! {
        #[test]
        fn half_of_the_workers_have_room_for_all_copies(
            row_count in 1..=duet_dpf::MAX_CATALOG_ROWS, copy_count in 1..=3_usize, further_count in 0..500_usize
        ) {
            let half_count = copy_count + further_count;
            let reserve = DiskReserve::compute(row_count, 2 * half_count, copy_count);
            let (half_count, file_count) = (half_count as u64, 3 * copy_count as u64);
            prop_assert!(half_count * (reserve.size_bytes - FIXED_BYTES) >= file_count * 352 * u64::from(row_count));
            prop_assert!(half_count * (reserve.inode_count - FIXED_INODE_COUNT) >= file_count * 3 * 512);
        }
    }
}
