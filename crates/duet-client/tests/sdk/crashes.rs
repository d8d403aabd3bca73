//! A phone that is killed at each storage write, and restarted.

use std::io;

use bytes::Bytes;
use duet_client::*;
use duet_protocol::RequestKind;

use crate::mock::*;

/// Fails the write after `remaining_writes`, before or after it takes effect, and every call after that.
struct CrashingStorage {
    storage: MemoryStorage,
    remaining_writes: Option<usize>,
    is_last_write_durable: bool,
}

impl Storage for CrashingStorage {
    fn load(&mut self) -> io::Result<Option<Bytes>> {
        self.remaining_writes.ok_or_else(|| io::Error::other("crashed"))?;
        self.storage.load()
    }

    fn store(&mut self, bytes: Bytes) -> io::Result<()> {
        let remaining_writes = self.remaining_writes.ok_or_else(|| io::Error::other("crashed"))?;
        if remaining_writes > 0 || self.is_last_write_durable {
            self.storage.store(bytes)?;
        }
        self.remaining_writes = remaining_writes.checked_sub(1);
        self.remaining_writes.map(drop).ok_or_else(|| io::Error::other("crashed"))
    }
}

#[tokio::test]
async fn update_counts_once_wherever_the_phone_is_killed() {
    // A first session writes the device key, the count of sent bytes, the version seen, the outbox and the ack.
    const WRITE_COUNT: usize = 5;
    const COUNT_LANE: usize = duet_model::DIMENSION + 1;
    let ratings = create_ratings(20);
    for (crash_index, is_last_write_durable) in (0..=WRITE_COUNT).flat_map(|index| [(index, false), (index, true)]) {
        let case = format!("crash_index={crash_index}, is_last_write_durable={is_last_write_durable}");
        let cluster = MockCluster::start(1);
        cluster.lock().publish_version();
        let storage = MemoryStorage::default();
        let crashing =
            CrashingStorage { storage: storage.clone(), remaining_writes: Some(crash_index), is_last_write_durable };
        let run_until_crash = async {
            let mut phone = Phone::open(cluster.connect(), crashing, create_phone_options())?;
            phone.set_token(TOKEN);
            phone.run_session(&ratings).await
        };
        assert_eq!(run_until_crash.await.is_ok(), crash_index == WRITE_COUNT, "{case}");
        let is_ack_stored = crash_index + usize::from(is_last_write_durable) >= WRITE_COUNT;

        // The restart comes a round later, when the ledger would accept a second upload from the device.
        cluster.lock().publish_version();
        let mut phone = open_phone(cluster.connect(), storage);
        if !is_ack_stored {
            phone.run_session(&ratings).await.unwrap();
            cluster.lock().publish_version();
        }
        assert_eq!(cluster.lock().lists.concat().len(), 1, "{case}");
        let counts: Vec<i32> = cluster.lock().get_latest_rows().iter().map(|row| row[COUNT_LANE]).collect();
        assert_eq!(counts.iter().max(), Some(&1), "{case}");

        assert!(!phone.run_session(&ratings).await.unwrap().is_resumed, "{case}");
        cluster.lock().publish_version();
        assert!(cluster.lock().get_latest_rows().iter().all(|row| row[COUNT_LANE] <= 1), "{case}");
    }
}

#[tokio::test]
async fn rows_are_withheld_until_their_version_is_stored() {
    let cluster = MockCluster::start(1);
    cluster.lock().publish_version();
    let storage =
        CrashingStorage { storage: MemoryStorage::default(), remaining_writes: Some(1), is_last_write_durable: false };
    let result = open_phone(cluster.connect(), storage).fetch_rows(&[1]).await;
    assert!(matches!(result, Err(Error::Storage(_))));
}

#[tokio::test]
async fn restarted_phone_resumes_the_upload_whose_ack_was_lost() {
    let cluster = MockCluster::start(1);
    let directory = tempfile::tempdir().unwrap();
    let mut phone = open_phone(cluster.connect(), FileStorage::open(&directory).unwrap());
    let upload_id = phone.prepare_rows(Version(0), vec![(3, [5; 68])]).await.unwrap().upload_id;
    let (connection, request) = (cluster.connect(), phone.get_outbox().await.unwrap().unwrap());
    connection.send_upload(&connection.choose_worker(None).await.unwrap(), TOKEN, &request).await.unwrap();
    drop(phone);
    cluster.lock().publish_version();

    let mut phone = open_phone(cluster.connect(), FileStorage::open(&directory).unwrap());
    assert!(matches!(phone.prepare_rows(Version(1), Vec::new()).await, Err(Error::OutboxFull)));
    let report = phone.run_session(&create_ratings(5)).await.unwrap();
    assert!(report.is_resumed);
    assert_eq!((report.ack.get_upload_id(), report.ack.get_round()), (upload_id, Round(0)));
    assert!(cluster.lock().list_requests(RequestKind::Fetch).is_empty());
}
