//! This version continues from the files that each release wrote. See `tests/releases/README.md`.
//!
//! A cluster's directory fixes its loopback address, and only Linux has one other than 127.0.0.1.
#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use duet_client::{Error, ErrorCode, FileStorage, MemoryStorage, Outcome, Storage};
use duet_config::{DEFAULT_CREDENTIAL_DAYS, PARTIES};
use duet_local::{LocalCluster, LocalOptions, NodeRole};
use duet_protocol::{Domain, Parameters, Request, RequestKind, Round, UploadId, hash_bytes, hash_value};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::support::phones::Phones;
use crate::support::{PROGRAM, TEST_TIMEOUT, run_duet, start_cluster_with, wait_until};

const CATALOG_ROWS: u32 = 16;
pub const ROUND_SIZE: u32 = 2;
pub const PUBLISHED_UPLOAD_COUNT: usize = 2 * ROUND_SIZE as usize;
/// An archive holds one acked upload in this round, from the phone in [`PHONE_DIRECTORY`].
pub const OPEN_ROUND: Round = Round(2);
const PHONE_DIRECTORY: &str = "phone";
/// That upload as its phone sealed it. Up to 0.4.0 an archive has no such file, because a segment holds whole uploads.
const UPLOAD_FILE: &str = "upload.bin";
/// Below the ports of every local cluster.
const LOCK_PORT: u16 = 9999;

#[tokio::test]
async fn the_files_of_version_0_1_0_are_usable() {
    continue_from_archive(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.1.0.tar.gz")).await;
}

#[tokio::test]
async fn the_files_of_version_0_2_0_are_usable() {
    continue_from_archive(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.2.0.tar.gz")).await;
}

#[tokio::test]
async fn the_files_of_version_0_2_1_are_usable() {
    continue_from_archive(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.2.1.tar.gz")).await;
}

#[tokio::test]
async fn the_files_of_version_0_2_2_are_usable() {
    continue_from_archive(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.2.2.tar.gz")).await;
}

#[tokio::test]
async fn the_files_of_version_0_3_0_are_usable() {
    continue_from_archive(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.3.0.tar.gz")).await;
}

#[tokio::test]
async fn the_files_of_version_0_4_0_are_usable() {
    continue_from_archive(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.4.0.tar.gz")).await;
}

#[tokio::test]
async fn the_files_of_version_0_5_0_are_usable() {
    continue_from_archive(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.5.0.tar.gz")).await;
}

#[tokio::test]
async fn the_files_of_this_version_are_usable() {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(concat!(env!("CARGO_PKG_VERSION"), ".tar.gz"));
    write_archive(&path).await;
    continue_from_archive(&path).await;
}

async fn write_archive(path: &Path) {
    let (directory, cluster) = start_cluster_with(|options| {
        options.parameters = Parameters::new(CATALOG_ROWS, ROUND_SIZE, ROUND_SIZE);
        (options.round_size, options.workers_per_operator, options.coordinators_per_operator) = (ROUND_SIZE, 1, 1);
    })
    .await;
    let phones = Phones::open(directory.path());
    for round in (0..OPEN_ROUND.0).map(Round) {
        for _ in 0..ROUND_SIZE {
            assert_eq!(phones.upload().await.unwrap().get_round(), round);
        }
        phones.count_updates(round.get_output_version()).await;
    }
    // Uploads do not compress, and would be most of the archive.
    wait_until("the published uploads are deleted", async || list_segments(&cluster).is_empty()).await;
    let storage = FileStorage::open(directory.path().join(PHONE_DIRECTORY)).unwrap();
    let mut phone = phones.prepare_upload_in(storage).await;
    // The fetch may return the previous version, until the workers have reported that they loaded the latest.
    phone.raise_min_version(OPEN_ROUND.get_input_version()).await.unwrap();
    fs::write(directory.path().join(UPLOAD_FILE), phone.get_outbox().await.unwrap().unwrap().as_bytes()).unwrap();
    assert_eq!(phone.flush_outbox().await.unwrap().unwrap().get_round(), OPEN_ROUND);
    cluster.stop_all().unwrap();

    fs::remove_dir_all(directory.path().join("logs")).unwrap();
    let mut builder = tar::Builder::new(GzEncoder::new(File::create(path).unwrap(), Compression::best()));
    builder.sparse(false);
    builder.append_dir_all(".", directory.path()).unwrap();
    builder.into_inner().unwrap().finish().unwrap();
}

pub fn list_segments(cluster: &LocalCluster) -> Vec<PathBuf> {
    let list_entries = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten();
    let workers = cluster.list_nodes().iter().filter(|node| node.id.role == NodeRole::Worker);
    let blobs =
        workers.flat_map(|node| list_entries(&node.data_directory)).flat_map(|entry| list_entries(&entry.path()));
    blobs
        .filter(|entry| entry.file_name().to_string_lossy().starts_with("segment-"))
        .map(|entry| entry.path())
        .collect()
}

/// Returns the stopped cluster in the archive at `path`, and the result of [`lock_address`].
pub async fn open_archive(path: &Path) -> (TempDir, LocalCluster, TcpListener) {
    let temporary_directory = TempDir::new().unwrap();
    let directory = temporary_directory.path();
    tar::Archive::new(GzDecoder::new(File::open(path).unwrap())).unpack(directory).unwrap();
    let mut options = LocalOptions::new(PROGRAM, directory, Parameters::new(CATALOG_ROWS, ROUND_SIZE, ROUND_SIZE));
    options.worker_thread_count = 1;
    assert!(options.load_existing().unwrap());
    let cluster = LocalCluster::create(options).unwrap();
    let address_lock = lock_address(&cluster).await;
    for party in PARTIES {
        // The certificates in an archive expire after a year.
        cluster.get_operator(party).renew_credentials(DEFAULT_CREDENTIAL_DAYS).unwrap();
    }
    (temporary_directory, cluster, address_lock)
}

async fn continue_from_archive(path: &Path) {
    let (directory, cluster, _address_lock) = open_archive(path).await;
    let directory = directory.path();
    let upload = read_stored_upload(&cluster, directory);
    let phone_state = FileStorage::open(directory.join(PHONE_DIRECTORY)).unwrap().load().unwrap().unwrap();
    cluster.start_all().unwrap();
    // Since 0.5.0, whose phone state has format 5, a coordinator notices that its unpacked directory is a copy.
    if phone_state[0] >= 5 {
        crate::old_ledgers::confirm_ledgers(&cluster).await;
    }
    cluster.wait_until_ready().await.unwrap();

    let phones = Phones::open(directory);
    let mut phone = phones.open_phone(FileStorage::open(directory.join(PHONE_DIRECTORY)).unwrap());
    assert_eq!(phone.get_min_version().await.unwrap(), OPEN_ROUND.get_input_version());
    assert_eq!(phones.count_updates(OPEN_ROUND.get_input_version()).await, PUBLISHED_UPLOAD_COUNT);

    assert_eq!(resend_upload(&phones, &phone_state, &upload).await.unwrap(), OPEN_ROUND);

    assert_eq!(phones.upload().await.unwrap().get_round(), OPEN_ROUND);
    let update_count = phones.count_updates(OPEN_ROUND.get_output_version()).await;
    assert_eq!(update_count, PUBLISHED_UPLOAD_COUNT + ROUND_SIZE as usize);
    phone.wait_for_publication().await.unwrap();
    assert_eq!(phone.get_min_version().await.unwrap(), OPEN_ROUND.get_output_version());
    assert_eq!(resend_upload(&phones, &phone_state, &upload).await.unwrap(), OPEN_ROUND);
    let unlisted_upload = StoredUpload { id: UploadId([7; 16]), bytes: [&[1], &upload.bytes[1..]].concat() };
    let error = resend_upload(&phones, &phone_state, &unlisted_upload).await.unwrap_err();
    assert_eq!((error.get_code(), error.get_outcome()), (Some(ErrorCode::Expired), Outcome::Rejected), "{error}");

    let version = crate::growth::grow_catalog(directory, &cluster, 3000).await;
    assert_eq!(phones.count_updates(version).await, update_count);
    assert_eq!(phone.fetch_rows(&[2999]).await.unwrap().rows[0].unwrap()[..67], [0; 67]);
    assert_eq!(resend_upload(&phones, &phone_state, &upload).await.unwrap(), OPEN_ROUND);
    let (first_ack, _) = (phones.upload().await.unwrap(), phones.upload().await.unwrap());
    assert_eq!(phones.count_updates(first_ack.get_round().get_output_version()).await, update_count + 2);
    assert!(run_duet(directory, "audit deployment.json").await.contains("no violation"));
    cluster.stop_all().unwrap();
}

/// An upload as its phone sealed it.
struct StoredUpload {
    id: UploadId,
    bytes: Vec<u8>,
}

/// Returns the only upload that the archive's workers store.
fn read_stored_upload(cluster: &LocalCluster, directory: &Path) -> StoredUpload {
    // The sizes are those of `docs/reference/protocol.md`: a segment's prefix, and an upload's sealed shares and signature.
    let bytes = fs::read(directory.join(UPLOAD_FILE))
        .unwrap_or_else(|_| fs::read(&list_segments(cluster)[0]).unwrap().split_off(25));
    if let Ok(request) = Request::decode(cluster.get_deployment(), RequestKind::Upload, bytes.clone().into()) {
        return StoredUpload { id: request.get_upload_id(), bytes };
    }
    let leader_share_bytes = if bytes[0] == 1 { 7336 } else { 7352 };
    let message_id =
        hash_value(Domain::Message, &hash_bytes(&bytes[..bytes.len() - (leader_share_bytes + 48) - (16 + 48) - 64]));
    StoredUpload { id: UploadId(message_id.0[..16].try_into().unwrap()), bytes }
}

/// Flushes the outbox of a phone that has `state`, but lost the ack of `upload`. Asserts that the phone can then upload again.
async fn resend_upload(phones: &Phones, state: &[u8], upload: &StoredUpload) -> Result<Round, Error> {
    // The state ends with its empty outbox, or since format 3 with that and a URL, after the URL's tag and length.
    let url_index = state.windows(8).rposition(|bytes| bytes == b"https://");
    let (state, url) = state.split_at(url_index.map_or(state.len(), |index| index - 5));
    // The update has no row and no session count. Format 5 appends three optional fields.
    let empty_update = vec![0; if state[0] >= 5 { 11 } else { 8 }];
    let outbox = borsh::to_vec(&Some((upload.id, &upload.bytes))).unwrap();
    let mut storage = MemoryStorage::default();
    storage.store([state.strip_suffix(&[0]).unwrap(), &outbox, &empty_update, url].concat().into()).unwrap();
    let result = phones.open_phone(storage.clone()).flush_outbox().await;
    assert!(!result.as_ref().is_err_and(Error::is_transient), "{result:?}");
    phones.prepare_upload_in(storage).await;
    result.map(|ack| ack.unwrap().get_round())
}

/// Makes concurrent test runs on one machine use the address of an archive one at a time.
async fn lock_address(cluster: &LocalCluster) -> TcpListener {
    let address = (cluster.list_nodes()[0].monitor.ip(), LOCK_PORT);
    // Several tests share an address, and each has its own timeouts while it holds the lock.
    let deadline = Instant::now() + 10 * TEST_TIMEOUT;
    loop {
        assert!(Instant::now() < deadline, "{address:?} stays in use");
        match TcpListener::bind(address) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => sleep(Duration::from_millis(25)).await,
            result => return result.unwrap(),
        }
    }
}
