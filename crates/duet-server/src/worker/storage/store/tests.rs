use std::fs;
use std::path::{Path, PathBuf};

use duet_control::LedgerRecord;
use duet_protocol::{Digest, Parameters};
use futures::future::{BoxFuture, join_all};
use rustix::io::Errno;
use tempfile::NamedTempFile;

use super::*;
use crate::worker::ledger_record::read_record;
use crate::worker::storage::disk::FileSystemDisk;
use crate::worker::storage::run_scrubber;

const CONTENTS: &[u8] = b"contents";

fn open_store(data_directory: &Path, max_bytes: Option<u64>) -> Result<Arc<BlobStore>> {
    let limits = DiskLimits { max_bytes, reserve: DiskReserve::compute(0, 1, 1) };
    let disk = Box::new(FileSystemDisk::open(data_directory, Digest::default())?);
    BlobStore::open(
        WorkerId(1),
        disk,
        limits,
        Arc::new(Compute::create_inline(|| Duration::ZERO)),
        Arc::default(),
        Counter::default(),
    )
    .map(Arc::new)
}

fn get_blob_directory(data_directory: &Path) -> PathBuf {
    data_directory.join(format!("blobs-v1-{}", Digest::default()))
}

/// Writes one blob of each kind, and returns their IDs in order.
async fn write_blobs(store: &Arc<BlobStore>) -> [BlobId; 4] {
    let hash = hash_bytes(CONTENTS);
    let ids = [
        BlobId::Segment(SegmentId { epoch: u64::MAX, hash }),
        BlobId::Shard { version: Version(2), index: 3, hash },
        BlobId::List { round: Round(4), hash },
        BlobId::ServingShard { version: Version(2), index: 3, hash, has_reversal: false },
    ];
    for id in ids {
        store.write(id, CONTENTS.to_vec().into()).await.unwrap();
    }
    ids
}

#[tokio::test]
async fn a_reopened_store_has_its_blobs_and_no_partial_files() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), None).unwrap();
    let ids = write_blobs(&store).await;
    assert_eq!(store.events.take(), ids.map(Event::Stored));
    assert!(open_store(directory.path(), None).is_err(), "the directory must be locked");
    let (_, partial_path) = NamedTempFile::new_in(get_blob_directory(directory.path())).unwrap().keep().unwrap();
    let foreign_path = get_blob_directory(directory.path()).join(format!("list-04-{}", hash_bytes(CONTENTS)));
    fs::write(&foreign_path, CONTENTS).unwrap();
    drop(store);

    let store = open_store(directory.path(), None).unwrap();
    assert_eq!((store.list_blobs(), store.get_stored_bytes()), (ids.to_vec(), 4 * CONTENTS.len() as u64));
    assert_eq!(&store.read(ids[1]).await.unwrap()[..], CONTENTS);
    assert_eq!((partial_path.exists(), foreign_path.exists()), (false, true));
}

#[tokio::test]
async fn a_damaged_copy_is_reported_once_and_kept_until_it_is_replaced_or_garbage() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), None).unwrap();
    let get_path = |id| get_blob_directory(directory.path()).join(format_name(id));
    let [replaced, garbage, missing, intact] = write_blobs(&store).await;
    store.events.take();
    fs::write(get_path(replaced), b"Contents").unwrap();
    fs::write(get_path(garbage), b"cont").unwrap();
    fs::remove_file(get_path(missing)).unwrap();
    for id in [replaced, garbage, missing] {
        assert!(store.read(id).await.is_err() && store.read_uncached(id).await.is_err());
    }
    assert_eq!(store.events.take(), [Event::Damaged(replaced), Event::Damaged(garbage), Event::Lost(missing)]);
    assert_eq!(store.list_blobs(), [intact]);
    assert_eq!(&store.salvage(replaced).await.unwrap()[..], b"Contents");

    store.write(replaced, CONTENTS.to_vec().into()).await.unwrap();
    store.report_damaged_copies();
    assert_eq!(store.events.take(), [Event::Stored(replaced), Event::Damaged(garbage)]);
    assert_eq!(&store.read(replaced).await.unwrap()[..], CONTENTS);
    store.remove_file(garbage).await;
    assert_eq!((get_path(garbage).exists(), store.get_stored_bytes()), (false, 2 * CONTENTS.len() as u64));
}

#[tokio::test(start_paused = true)]
async fn the_scrubber_finds_damage_that_the_page_cache_hides() {
    struct CachingDisk(BlobId);

    impl Disk for CachingDisk {
        fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
            Ok(vec![(format_name(self.0), CONTENTS.len() as u64)])
        }
        fn get_free_bytes(&self) -> u64 {
            0
        }
        fn write_file(&self, name: String, _: Payload) -> BoxFuture<'_, io::Result<()>> {
            panic!("{name} was overwritten")
        }
        fn read_file(&self, _: String) -> BoxFuture<'_, io::Result<Payload>> {
            Box::pin(async { Ok(CONTENTS.to_vec().into()) })
        }
        fn read_uncached_file(&self, _: String) -> BoxFuture<'_, io::Result<Payload>> {
            Box::pin(async { Err(Errno::IO.into()) })
        }
        fn remove_file(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
            panic!("{name} was deleted")
        }
    }

    let id = BlobId::List { round: Round(0), hash: hash_bytes(CONTENTS) };
    let limits = DiskLimits { max_bytes: None, reserve: DiskReserve::compute(0, 1, 1) };
    let store = BlobStore::open(
        WorkerId(1),
        Box::new(CachingDisk(id)),
        limits,
        Arc::new(Compute::create_inline(|| Duration::ZERO)),
        Arc::default(),
        Counter::default(),
    );
    let store = Arc::new(store.unwrap());
    assert!(store.read(id).await.is_ok());
    tokio::time::timeout(Duration::from_secs(10), run_scrubber(store.clone())).await.unwrap_err();
    assert_eq!(store.events.take(), [Event::Fault(WorkerId(1), Fault::DiskFailed), Event::Damaged(id)]);
}

#[tokio::test]
async fn a_rewritten_blob_counts_once_against_max_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), Some(4 * CONTENTS.len() as u64)).unwrap();
    write_blobs(&store).await;
    let [id, ..] = write_blobs(&store).await;
    assert!(!store.has_space());
    store.remove_file(id).await;
    assert!(store.has_space());
}

#[tokio::test]
async fn a_failed_write_is_reported_as_a_fault_and_a_probe_leaves_no_blob() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), None).unwrap();
    assert!(store.probe_disk(1).await && store.has_written_within(Duration::from_secs(3600)));
    assert_eq!((store.list_blobs(), store.events.take()), (Vec::new(), Vec::new()));
    fs::remove_dir_all(get_blob_directory(directory.path())).unwrap();
    assert!(!store.probe_disk(1).await && !store.has_written_within(Duration::from_secs(3600)));
    assert_eq!(store.events.take(), [Event::Fault(WorkerId(1), Fault::DiskFailed)]);
}

#[test]
fn the_blobs_of_operator_updates_are_identified_by_their_names() {
    let (version, index, hash) = (Version(2), 3, hash_bytes(CONTENTS));
    for id in [
        BlobId::ServingShard { version, index, hash, has_reversal: true },
        BlobId::UpdatePart { origin: UpdateOrigin::Reversal(version), index, hash },
        BlobId::UpdatePart { origin: UpdateOrigin::Restore(2), index, hash },
        BlobId::UpdatePart { origin: UpdateOrigin::Catalog(2), index, hash },
    ] {
        assert_eq!(parse_name(&format_name(id)), Some(id));
    }
}

/// Keeps its files in memory, and fails reads or writes on demand.
#[derive(Default)]
struct FaultyDisk {
    files: Mutex<BTreeMap<String, Payload>>,
    read_error: Mutex<Option<Errno>>,
    write_error: Mutex<Option<Errno>>,
}

const FAULTY_DISK_BYTES: u64 = 1 << 30;
const FAULTY_DISK_INODE_COUNT: u64 = 10_000;

impl Disk for Arc<FaultyDisk> {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.files.lock().iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect())
    }
    fn get_free_bytes(&self) -> u64 {
        FAULTY_DISK_BYTES
    }
    fn get_free_inode_count(&self) -> Option<u64> {
        Some(FAULTY_DISK_INODE_COUNT.saturating_sub(self.files.lock().len() as u64))
    }
    fn write_file(&self, name: String, bytes: Payload) -> BoxFuture<'_, io::Result<()>> {
        let result = self.write_error.lock().map_or(Ok(()), |errno| Err(errno.into()));
        Box::pin(std::future::ready(result.map(|()| _ = self.files.lock().insert(name, bytes))))
    }
    fn read_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        let bytes = self.files.lock().get(&name).cloned().ok_or(Errno::NOENT);
        Box::pin(std::future::ready(self.read_error.lock().map_or(bytes, Err).map_err(Into::into)))
    }
    fn remove_file(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        self.files.lock().remove(&name);
        Box::pin(std::future::ready(Ok(())))
    }
}

fn open_faulty_store(disk: &Arc<FaultyDisk>, row_count: u32) -> Arc<BlobStore> {
    let limits = DiskLimits { max_bytes: None, reserve: DiskReserve::compute(row_count, 1, 1) };
    Arc::new(
        BlobStore::open(
            WorkerId(1),
            Box::new(disk.clone()),
            limits,
            Arc::new(Compute::create_inline(|| Duration::ZERO)),
            Arc::default(),
            Counter::default(),
        )
        .unwrap(),
    )
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_fails_reads_is_reported_fails_its_probe_and_confirms_no_copy() {
    let disk = Arc::<FaultyDisk>::default();
    let store = open_faulty_store(&disk, 0);
    let [id, ..] = write_blobs(&store).await;
    let new_id = BlobId::List { round: Round(99), hash: id.get_hash() };
    let fault = Event::Fault(WorkerId(1), Fault::DiskFailed);
    store.events.take();
    *disk.read_error.lock() = Some(Errno::MFILE);
    assert!(store.read(id).await.is_err() && store.events.take().is_empty());

    *disk.read_error.lock() = Some(Errno::IO);
    assert!(!store.probe_disk(1).await);
    assert_eq!(store.events.take(), std::slice::from_ref(&fault));
    for id in [id, new_id] {
        assert!(store.write(id, CONTENTS.to_vec().into()).await.is_err());
        assert_eq!(store.events.take(), [fault.clone(), Event::Damaged(id)]);
    }
    *disk.read_error.lock() = None;
    assert!(store.probe_disk(1).await && store.write(id, CONTENTS.to_vec().into()).await.is_ok());
    assert_eq!(store.events.take(), [Event::Stored(id)]);
}

#[tokio::test]
async fn a_damaged_copy_does_not_count_after_a_restart_until_it_is_replaced() {
    let disk = Arc::<FaultyDisk>::default();
    let store = open_faulty_store(&disk, 0);
    let ids = write_blobs(&store).await;
    disk.files.lock().insert(format_name(ids[0]), b"Contents".to_vec().into());
    assert!(store.read(ids[0]).await.is_err());
    store.update_markers().await;

    let store = open_faulty_store(&disk, 0);
    assert_eq!(store.list_blobs(), ids[1..]);
    store.write(ids[0], CONTENTS.to_vec().into()).await.unwrap();
    store.update_markers().await;
    assert_eq!((open_faulty_store(&disk, 0).list_blobs(), disk.files.lock().len()), (ids.to_vec(), ids.len()));
}

#[tokio::test]
async fn a_quota_error_counts_as_a_full_disk_until_a_probe_succeeds() {
    let disk = Arc::<FaultyDisk>::default();
    let store = open_faulty_store(&disk, 0);
    *disk.write_error.lock() = Some(Errno::DQUOT);
    assert!(store.has_space() && store.probe_disk(1).await);
    assert!(!store.has_space() && store.events.take().is_empty());
    *disk.write_error.lock() = None;
    assert!(store.probe_disk(1).await && store.has_space());
}

#[test]
fn the_reserve_holds_the_versions_of_two_sealed_rounds_and_the_open_one() {
    let has_space = |version_bytes: u64| open_faulty_store(&Arc::default(), (version_bytes / 352) as u32).has_space();
    assert_eq!([FAULTY_DISK_BYTES / 4, FAULTY_DISK_BYTES / 3].map(has_space), [true, false]);
}

#[tokio::test]
async fn a_burst_of_small_segments_leaves_inodes_for_three_versions_of_the_largest_catalog() {
    let disk = Arc::<FaultyDisk>::default();
    let store = open_faulty_store(&disk, 0);
    let write_segment = |epoch| {
        let id = BlobId::Segment(SegmentId { epoch, hash: hash_bytes(CONTENTS) });
        store.write_conditionally(id, (CONTENTS.to_vec().into(), None), || store.has_space())
    };
    // Outside of the runtime's budget for one poll, so that all writes are queued before the first one starts.
    let results = tokio::task::unconstrained(join_all((0..FAULTY_DISK_INODE_COUNT).map(write_segment))).await;
    assert!(results[0].is_ok() && !store.has_space());
    let shard_count = u64::from(Parameters::new(duet_dpf::MAX_CATALOG_ROWS, 1, 1).get_shard_count());
    let free_count = disk.get_free_inode_count().unwrap();
    assert!(free_count > 3 * (1 + 3 * shard_count), "free_count={free_count}");
}

#[tokio::test]
async fn two_workers_that_each_rely_on_the_others_copy_do_not_both_delete_theirs() {
    let stores = [(); 2].map(|()| open_faulty_store(&Arc::default(), 0));
    let ([id, ..], _) = (write_blobs(&stores[0]).await, write_blobs(&stores[1]).await);
    let delete = |index: usize| {
        let (store, other) = (&stores[index], &stores[1 - index]);
        store.delete_surplus_copy(id, async move {
            let result = other.verify_copy(id).await;
            tokio::task::yield_now().await;
            result
        })
    };
    let (first, second) = tokio::join!(delete(0), delete(1));
    assert_eq!([first.is_ok(), second.is_ok()], [true, false]);
    assert!(!stores[0].contains(&id) && stores[1].verify_copy(id).await.is_ok());
}

#[tokio::test]
async fn a_surplus_copy_stays_if_the_other_is_damaged_or_it_is_written_again() {
    let disks = [(); 2].map(|()| Arc::<FaultyDisk>::default());
    let [store, other] = disks.each_ref().map(|disk| open_faulty_store(disk, 0));
    let ([id, ..], _) = (write_blobs(&store).await, write_blobs(&other).await);
    disks[1].files.lock().insert(format_name(id), b"Contents".to_vec().into());
    assert!(store.delete_surplus_copy(id, other.verify_copy(id)).await.is_err());
    let rewrite = async { Ok(store.write(id, CONTENTS.to_vec().into()).await?) };
    assert!(store.delete_surplus_copy(id, rewrite).await.is_err());
    store.verify_copy(id).await.unwrap();
}

#[tokio::test]
async fn a_file_that_was_read_while_its_volume_was_detached_stays_listed() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), None).unwrap();
    let [segment, ..] = write_blobs(&store).await;
    let (path, detached_path) = (get_blob_directory(directory.path()), directory.path().join("detached"));
    fs::rename(&path, &detached_path).unwrap();
    assert!(store.read(segment).await.is_err());
    store.recover_leftovers().await;
    fs::rename(&detached_path, &path).unwrap();
    store.recover_leftovers().await;
    assert!(store.list_blobs().contains(&segment), "the store has forgotten a file that it must delete later");
}

const PROCESS_ERRORS: [Errno; 6] = [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::NOBUFS, Errno::AGAIN, Errno::INTR];

#[tokio::test]
async fn a_copy_stops_counting_after_any_read_error_but_those_of_the_process() {
    for errno in (1..=133).map(Errno::from_raw_os_error).filter(|errno| *errno != Errno::NOENT) {
        let disk = Arc::<FaultyDisk>::default();
        let store = open_faulty_store(&disk, 0);
        let [id, ..] = write_blobs(&store).await;
        store.events.take();
        *disk.read_error.lock() = Some(errno);
        assert!(store.read_uncached(id).await.is_err());
        let expected = match PROCESS_ERRORS.contains(&errno) {
            true => Vec::new(),
            false => vec![Event::Fault(WorkerId(1), Fault::DiskFailed), Event::Damaged(id)],
        };
        assert_eq!((store.contains(&id), store.events.take()), (expected.is_empty(), expected), "{errno:?}");
    }
}

#[tokio::test]
async fn an_error_of_the_process_marks_neither_a_written_copy_nor_a_leftover_as_damaged() {
    for errno in PROCESS_ERRORS {
        let disk = Arc::<FaultyDisk>::default();
        let store = open_faulty_store(&disk, 0);
        let [id, ..] = write_blobs(&store).await;
        let new_id = BlobId::List { round: Round(99), hash: id.get_hash() };
        // After this failure, each write is read back.
        *disk.read_error.lock() = Some(Errno::IO);
        assert!(!store.probe_disk(1).await);
        store.events.take();

        *disk.read_error.lock() = Some(errno);
        for id in [id, new_id] {
            assert!(store.write(id, CONTENTS.to_vec().into()).await.is_err());
        }
        store.recover_leftovers().await;
        assert_eq!((store.contains(&id), store.events.take()), (true, Vec::new()), "{errno:?}");
        *disk.read_error.lock() = None;
        store.recover_leftovers().await;
        assert_eq!(store.events.take(), [Event::Stored(new_id)]);
    }
}

#[tokio::test(start_paused = true)]
async fn no_read_error_discards_the_ledger_record() {
    let disk = Arc::<FaultyDisk>::default();
    let store = open_faulty_store(&disk, 0);
    let mut record = LedgerRecord::default();
    record.settings.is_paused = true;
    let content = borsh::to_vec(&record).unwrap();
    disk.files.lock().insert(LEDGER_RECORD_FILE.into(), [&content[..], &hash_bytes(&content).0].concat().into());
    for errno in (1..=133).map(Errno::from_raw_os_error).filter(|errno| *errno != Errno::NOENT) {
        *disk.read_error.lock() = Some(errno);
        let end_fault = async {
            tokio::time::sleep(Duration::from_secs(10)).await;
            *disk.read_error.lock() = None;
        };
        assert_eq!(tokio::join!(read_record(&store), end_fault).0, record, "{errno:?}");
    }
    disk.files.lock().insert(LEDGER_RECORD_FILE.into(), [&content[..], &[0; 32]].concat().into());
    assert_eq!(read_record(&store).await, LedgerRecord::default());
}

#[tokio::test]
async fn a_ledger_record_of_0_4_0_keeps_its_blocks_and_its_settings() {
    let disk = Arc::<FaultyDisk>::default();
    let bytes = include_bytes!("../../../../../duet-ledger/tests/recordings/ledger-record-v1");
    disk.files.lock().insert(LEDGER_RECORD_V1_FILE.into(), bytes.to_vec().into());
    let LedgerRecord { acked_blocks, settings } = read_record(&open_faulty_store(&disk, 0)).await;
    assert_eq!(acked_blocks.get_latest().map(|block| block.height), Some(23));
    assert!(settings.get_pause_id().is_some() && settings.draining_addresses.contains("a"), "{settings:?}");
    assert_eq!((settings.sealing_key_id.0, settings.first_key_expiry.0), ([1; 16], 7));
}

#[tokio::test(start_paused = true)]
async fn a_ledger_record_is_not_absent_while_its_volume_is_detached() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), None).unwrap();
    assert_eq!(read_record(&store).await, LedgerRecord::default());
    fs::rename(get_blob_directory(directory.path()), directory.path().join("detached")).unwrap();
    tokio::time::timeout(Duration::from_secs(10), read_record(&store)).await.unwrap_err();
}

#[tokio::test]
async fn a_store_opens_with_a_file_whose_size_cannot_be_read_and_does_not_count_it() {
    let directory = tempfile::tempdir().unwrap();
    let ids = write_blobs(&open_store(directory.path(), None).unwrap()).await;
    let release_name = format!("{RELEASE_FILE_PREFIX}1-{}", hash_bytes(CONTENTS));
    fs::remove_file(get_blob_directory(directory.path()).join(format_name(ids[0]))).unwrap();
    for name in [format_name(ids[0]), release_name.clone()] {
        // A symbolic link to itself fails `stat` and `open`, as a corrupt inode does.
        std::os::unix::fs::symlink(&name, get_blob_directory(directory.path()).join(&name)).unwrap();
    }
    let store = open_store(directory.path(), None).unwrap();
    store.report_damaged_copies();
    assert_eq!((store.list_blobs(), store.events.take()), (ids[1..].to_vec(), vec![Event::Damaged(ids[0])]));
    assert_eq!(store.get_release_files(), [release_name]);
}

#[tokio::test(start_paused = true)]
async fn a_store_opens_with_a_temporary_file_that_it_cannot_delete_and_deletes_it_later() {
    let directory = tempfile::tempdir().unwrap();
    // A directory fails `unlink`, as a corrupt inode does.
    let path = get_blob_directory(directory.path()).join(format!("{TEMPORARY_PREFIX}0"));
    fs::create_dir_all(&path).unwrap();
    let _store = open_store(directory.path(), None).unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;
    fs::remove_dir(&path).unwrap();
    fs::write(&path, CONTENTS).unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert!(!path.exists());
}

#[tokio::test]
async fn a_marker_that_cannot_be_deleted_blocks_no_other_marker() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |prefix, id| get_blob_directory(directory.path()).join(format!("{prefix}{}", format_name(id)));
    let [replaced, damaged, ..] = write_blobs(&open_store(directory.path(), None).unwrap()).await;
    fs::create_dir(get_path(MARKER_PREFIX, replaced)).unwrap();
    fs::write(get_path("", damaged), b"Contents").unwrap();
    let store = open_store(directory.path(), None).unwrap();
    store.write(replaced, CONTENTS.to_vec().into()).await.unwrap();
    assert!(store.read(damaged).await.is_err());
    store.update_markers().await;
    assert!(get_path(MARKER_PREFIX, damaged).exists());
}

#[tokio::test]
async fn a_file_that_is_larger_than_any_blob_is_damaged_and_is_not_loaded() {
    let directory = tempfile::tempdir().unwrap();
    let ids = write_blobs(&open_store(directory.path(), None).unwrap()).await;
    let extend_file = |id| {
        let file = fs::File::options().write(true).open(get_blob_directory(directory.path()).join(format_name(id)));
        file.unwrap().set_len(1 << 40).unwrap();
    };
    extend_file(ids[0]);
    let store = open_store(directory.path(), None).unwrap();
    assert_eq!((store.list_blobs(), store.get_stored_bytes()), (ids[1..].to_vec(), 3 * CONTENTS.len() as u64));
    ids[1..3].iter().copied().for_each(extend_file);
    assert!(store.read(ids[1]).await.is_err() && store.read_uncached(ids[2]).await.is_err());
    assert_eq!(store.list_blobs(), ids[3..]);
    assert!(store.salvage(ids[0]).await.is_none());
}
