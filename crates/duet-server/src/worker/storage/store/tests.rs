use std::fs;
use std::path::{Path, PathBuf};

use duet_protocol::Digest;
use futures::future::BoxFuture;
use tempfile::NamedTempFile;

use super::*;
use crate::worker::storage::disk::FileSystemDisk;
use crate::worker::storage::run_scrubber;

const CONTENTS: &[u8] = b"contents";

fn open_store(data_directory: &Path, max_bytes: Option<u64>) -> Result<Arc<BlobStore>> {
    let limits = DiskLimits { max_bytes, model_bytes: 0 };
    let disk = Box::new(FileSystemDisk::open(data_directory, Digest::default())?);
    BlobStore::open(WorkerId(1), disk, limits, Arc::default(), Counter::default()).map(Arc::new)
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
            Box::pin(async { Err(rustix::io::Errno::IO.into()) })
        }
        fn remove_file(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
            panic!("{name} was deleted")
        }
    }

    let id = BlobId::List { round: Round(0), hash: hash_bytes(CONTENTS) };
    let limits = DiskLimits { max_bytes: None, model_bytes: 0 };
    let store = BlobStore::open(WorkerId(1), Box::new(CachingDisk(id)), limits, Arc::default(), Counter::default());
    let store = Arc::new(store.unwrap());
    assert!(store.read(id).await.is_ok());
    tokio::time::timeout(Duration::from_secs(10), run_scrubber(store.clone())).await.unwrap_err();
    assert_eq!(store.events.take(), [Event::Damaged(id)]);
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
    ] {
        assert_eq!(parse_name(&format_name(id)), Some(id));
    }
}
