//! The state file.

use std::path::Path;
use std::sync::mpsc;
use std::{fs, io};

use bytes::Bytes;
use duet_client::*;

use crate::mock::*;

fn open_directory(cluster: &MockCluster, directory: &Path) -> Result<Phone, Error> {
    Phone::open(cluster.connect(), FileStorage::open(directory).map_err(Error::Storage)?, create_phone_options())
}

fn assert_open_fails(cluster: &MockCluster, directory: &Path, expected: &str) {
    let error = open_directory(cluster, directory).err().unwrap();
    assert!(error.to_string().contains(expected), "{error}");
}

#[tokio::test]
async fn state_is_private_exclusive_and_bound_to_its_deployment() {
    let (cluster, root) = (MockCluster::start(1), tempfile::tempdir().unwrap());
    let directory = root.path().join("new/phone");
    let phone = open_directory(&cluster, &directory).unwrap();
    let public_key = phone.get_public_key();
    assert_open_fails(&cluster, &directory, "in use by another phone");
    drop(phone);
    #[cfg(unix)]
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&fs::metadata(directory.join("state")).unwrap()) & 0o777, 0o600);
    assert_open_fails(&MockCluster::start(1), &directory, "it belongs to deployment");

    fs::write(directory.join("state.tmp"), "an interrupted write").unwrap();
    assert_eq!(open_directory(&cluster, &directory).unwrap().get_public_key(), public_key);
}

#[tokio::test]
async fn damaged_state_is_an_error_and_not_a_new_device() {
    let (cluster, directory) = (MockCluster::start(1), tempfile::tempdir().unwrap());
    drop(open_directory(&cluster, directory.path()).unwrap());
    let path = directory.path().join("state");
    let contents = fs::read(&path).unwrap();
    for index in (0..256).step_by(7).chain((256..contents.len()).step_by(997)) {
        let mut flipped = contents.clone();
        flipped[index] ^= 1;
        for damaged in [&flipped, &contents[..index]] {
            fs::write(&path, damaged).unwrap();
            assert_open_fails(&cluster, directory.path(), "checksum mismatch");
        }
    }
    FileStorage::open(&directory).unwrap().store(vec![200].into()).unwrap();
    assert_open_fails(&cluster, directory.path(), "format version 200 is unsupported");
}

#[tokio::test]
async fn the_size_of_the_state_does_not_depend_on_the_number_of_ratings() {
    let cluster = MockCluster::start(1);
    let mut sizes = Vec::new();
    for rating_count in [0, 1, 300, 500] {
        let (mut storage, mut rng) = (MemoryStorage::default(), rand::SeedableRng::seed_from_u64(1));
        let mut phone = open_phone(cluster.connect(), storage.clone());
        let input = phone.fetch_training_input(&create_ratings(rating_count), &mut rng).await.unwrap();
        phone.prepare_upload(input, rng).await.unwrap();
        let full_size_bytes = storage.load().unwrap().unwrap().len();
        phone.flush_outbox().await.unwrap();
        sizes.push((full_size_bytes, storage.load().unwrap().unwrap().len()));
    }
    sizes.dedup();
    assert!(matches!(sizes[..], [(_, 65_536)]), "{sizes:?}");
}

/// Records the size of each read and write, which decides the time that a slow phone takes for it.
struct MeasuredStorage {
    inner: MemoryStorage,
    sizes: mpsc::Sender<usize>,
}

impl Storage for MeasuredStorage {
    fn load(&mut self) -> io::Result<Option<Bytes>> {
        self.inner.load().inspect(|state| self.sizes.send(state.as_ref().map_or(0, Bytes::len)).unwrap())
    }

    fn store(&mut self, bytes: Bytes) -> io::Result<()> {
        self.sizes.send(bytes.len()).unwrap();
        self.inner.store(bytes)
    }
}

#[tokio::test]
async fn a_phone_that_outlasts_upload_delay_does_not_show_its_number_of_ratings() {
    let (cluster, mut transfers) = (MockCluster::start(1), Vec::new());
    for rating_count in [0, 300] {
        let (sizes, receiver) = mpsc::channel();
        let storage = MeasuredStorage { inner: MemoryStorage::default(), sizes };
        let mut phone = open_phone_with(cluster.connect(), storage, create_phone_options());
        let mut rng = rand::SeedableRng::seed_from_u64(1);
        let input = phone.fetch_training_input(&create_ratings(rating_count), &mut rng).await.unwrap();
        receiver.try_iter().for_each(drop);
        phone.prepare_upload(input, rng).await.unwrap();
        phone.flush_outbox().await.unwrap();
        transfers.push(Vec::from_iter(receiver.try_iter()));
    }
    assert!(!transfers[0].is_empty());
    assert_eq!(transfers[0], transfers[1], "the time of the upload shows the number of ratings");
}
