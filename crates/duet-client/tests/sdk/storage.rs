//! The state file.

use std::fs;
use std::path::Path;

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
    for index in (0..contents.len()).step_by(7) {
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

/// Each later format appends one optional field, which is a zero byte in this state.
#[tokio::test]
async fn a_state_of_an_earlier_format_delivers_its_outbox() {
    for (format_version, later_field_count) in [(1, 2), (2, 2), (3, 1)] {
        let (cluster, mut storage) = (MockCluster::start(1), MemoryStorage::default());
        let mut phone = open_phone(cluster.connect(), storage.clone());
        let upload = phone.prepare_rows(Default::default(), vec![(7, [1; 68])]).await.unwrap();
        let mut bytes = storage.load().unwrap().unwrap().to_vec();
        bytes[0] = format_version;
        bytes.truncate(bytes.len() - later_field_count);
        storage.store(bytes.into()).unwrap();
        let ack = open_phone(cluster.connect(), storage).flush_outbox().await.unwrap().unwrap();
        assert_eq!(ack.get_upload_id(), upload.upload_id);
    }
}
