//! Keeps this worker's [`LedgerRecord`] on its disk.
//!
//! The file holds the encoded record and its hash. A damaged one is ignored, as if the disk were new.
//! One that cannot be read may be intact, so the worker neither registers nor writes the file until a read succeeds.

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use duet_control::{LedgerRecord, TIMING};
use duet_ledger::AckedBlock;
use duet_protocol::hash_bytes;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::storage::disk::is_file_absent;
use super::storage::store::BlobStore;
use super::view::{View, wait_for_value};
use crate::Failure;
use crate::api::StoreLedgerRecord;
use crate::legacy::{LEDGER_RECORD_V1_FILE, decode_ledger_record_v1};

/// The name of the file. The number is the format version.
pub const LEDGER_RECORD_FILE: &str = "ledger-record-v2";

#[derive(Default)]
pub(crate) struct LedgerRecorder {
    latest: watch::Sender<LedgerRecord>,
    /// What would survive a loss of power. It is `None` until this process has written the file, because one that an
    /// earlier process left may not be synced.
    durable: watch::Sender<Option<LedgerRecord>>,
    /// The height of the latest block on the disk, or 0. It is `None` until the file has been read, after which the worker
    /// may register.
    durable_height: watch::Sender<Option<u64>>,
}

impl LedgerRecorder {
    /// Reads the file, and then writes each later record, including those in the primary's statuses.
    pub(super) async fn run(self: Arc<Self>, store: Arc<BlobStore>, view: Arc<View>) -> Result<()> {
        let stored = read_record(&store).await;
        self.merge_record(&stored);
        self.set_durable_height(&stored);
        let follow_statuses = async {
            loop {
                let status = view.wait_for_status(|status| !self.latest.borrow().covers(&status.ledger_record)).await;
                self.merge_record(&status.ledger_record);
            }
        };
        tokio::select! {
            never = follow_statuses => never,
            never = self.write_records(&store) => never,
        }
    }

    /// Returns the record once the file has been read.
    pub(super) async fn get_record(&self) -> LedgerRecord {
        self.wait_for_durable_height(0).await;
        self.latest.borrow().clone()
    }

    /// Returns once the disk has a block of at least `min_height`.
    pub(super) async fn wait_for_durable_height(&self, min_height: u64) {
        wait_for_value(&self.durable_height, |height| (*height >= Some(min_height)).then_some(())).await
    }

    /// Returns the latest known block of the term of `block`, whose record covers `block` too.
    pub(crate) fn find_latest_block(&self, block: AckedBlock) -> AckedBlock {
        self.latest.borrow().acked_blocks.iter().filter(|other| other.term_id == block.term_id).fold(block, Ord::max)
    }

    /// Returns once `record`, or one that covers it, would survive a loss of power.
    pub(crate) async fn store_record(&self, record: &LedgerRecord) -> Result<()> {
        self.merge_record(record);
        let wait = wait_for_value(&self.durable, |durable| is_covered(record, durable).then_some(()));
        timeout(TIMING.attempt_timeout, wait).await.with_context(|| format!("cannot write {LEDGER_RECORD_FILE}"))
    }

    pub(super) async fn handle_store_record(
        self: Arc<Self>,
        request: StoreLedgerRecord,
    ) -> Result<Result<(), Failure>> {
        let result = self.store_record(&request.record).await;
        Ok(result.map_err(|error| Failure::from_outage("a worker cannot write to its disk", error)))
    }

    fn merge_record(&self, record: &LedgerRecord) {
        self.latest.send_modify(|latest| latest.merge(record));
    }

    fn set_durable_height(&self, record: &LedgerRecord) {
        self.durable_height.send_replace(Some(record.acked_blocks.get_latest().map_or(0, |block| block.height)));
    }

    async fn write_records(&self, store: &BlobStore) -> Result<()> {
        loop {
            let durable = self.durable.borrow().clone();
            let record =
                wait_for_value(&self.latest, |latest| (!is_covered(latest, &durable)).then(|| latest.clone())).await;
            let content = borsh::to_vec(&record)?;
            let bytes = [&content[..], &hash_bytes(&content).0].concat();
            if store.write_file(LEDGER_RECORD_FILE.into(), bytes.into()).await.is_err() {
                sleep(TIMING.report_interval).await;
                continue;
            }
            self.set_durable_height(&record);
            if self.durable.send_replace(Some(record)).is_none() && store.has_ledger_record_v1() {
                // A file that stays is merged again at the next start.
                _ = store.get_disk().remove_file(LEDGER_RECORD_V1_FILE.into()).await;
            }
        }
    }
}

fn is_covered(record: &LedgerRecord, durable: &Option<LedgerRecord>) -> bool {
    durable.as_ref().is_some_and(|stored| stored.covers(record))
}

/// Returns the facts in the valid files of both formats.
pub(super) async fn read_record(store: &BlobStore) -> LedgerRecord {
    let record = read_file(store, LEDGER_RECORD_FILE, borsh::from_slice).await;
    if !store.has_ledger_record_v1() {
        return record;
    }
    let mut earlier = read_file(store, LEDGER_RECORD_V1_FILE, decode_ledger_record_v1).await;
    earlier.merge(&record);
    earlier
}

/// Returns an empty record if the file is absent or its bytes are invalid. Repeats the read after any I/O error, because
/// an ignored file is overwritten.
async fn read_file(store: &BlobStore, name: &str, decode: impl Fn(&[u8]) -> io::Result<LedgerRecord>) -> LedgerRecord {
    let mut logged_error = String::new();
    let bytes = loop {
        match store.get_disk().read_file(name.into()).await {
            Ok(bytes) => break bytes,
            Err(error) if is_file_absent(&error) => return LedgerRecord::default(),
            Err(error) if error.to_string() == logged_error => {}
            Err(error) => {
                tracing::error!(
                    %error,
                    "cannot read the file {name}, and does not register until it can; if the error lasts, \
                     repair the disk, or delete the file unless coordinators were restored since this worker last registered"
                );
                logged_error = error.to_string();
            }
        }
        sleep(TIMING.probe_interval).await;
    };
    let verify_and_decode = || {
        let (content, hash) = bytes.split_last_chunk().context("it is truncated")?;
        ensure!(hash_bytes(content).0 == *hash, "it does not match its hash");
        Ok(decode(content)?)
    };
    verify_and_decode().unwrap_or_else(|error| {
        tracing::error!(error = format!("{error:#}"), "ignoring the file {name}");
        LedgerRecord::default()
    })
}
