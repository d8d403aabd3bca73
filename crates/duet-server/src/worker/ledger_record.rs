//! Keeps this worker's [`LedgerRecord`] on its disk.
//!
//! The file holds the encoded record and its hash. A damaged one is ignored, because the other workers have the record too.
//! One that cannot be read may be intact, so the worker neither registers nor writes the file until a read succeeds.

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

/// The name of the file. The number is the format version.
pub const LEDGER_RECORD_FILE: &str = "ledger-record-v1";

#[derive(Default)]
pub(crate) struct LedgerRecorder {
    latest: watch::Sender<LedgerRecord>,
    /// What would survive a loss of power. It is `None` until the file has been read.
    durable: watch::Sender<Option<LedgerRecord>>,
}

impl LedgerRecorder {
    /// Reads the file, and then writes each later record, including those in the primary's statuses.
    pub(super) async fn run(self: Arc<Self>, store: Arc<BlobStore>, view: Arc<View>) -> Result<()> {
        match read_record(&store).await {
            Ok(stored) => self.merge_record(&stored),
            Err(error) => tracing::error!(error = format!("{error:#}"), "ignoring the file {LEDGER_RECORD_FILE}"),
        }
        // A file that an earlier process left may not be synced, so it is written again.
        self.durable.send_replace(Some(LedgerRecord::default()));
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
        wait_for_value(&self.durable, |durable| durable.as_ref().map(drop)).await;
        self.latest.borrow().clone()
    }

    /// Returns the latest known block of the term of `block`, whose record covers `block` too.
    pub(crate) fn find_latest_block(&self, block: AckedBlock) -> AckedBlock {
        self.latest.borrow().acked_blocks.iter().filter(|other| other.term_id == block.term_id).fold(block, Ord::max)
    }

    /// Returns once `record`, or one that covers it, would survive a loss of power.
    pub(crate) async fn store_record(&self, record: &LedgerRecord) -> Result<()> {
        self.merge_record(record);
        let wait = wait_for_value(&self.durable, |durable| durable.as_ref()?.covers(record).then_some(()));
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

    async fn write_records(&self, store: &BlobStore) -> Result<()> {
        loop {
            let durable = self.durable.borrow().clone().unwrap_or_default();
            let record = wait_for_value(&self.latest, |latest| (!durable.covers(latest)).then(|| latest.clone())).await;
            let content = borsh::to_vec(&record)?;
            let bytes = [&content[..], &hash_bytes(&content).0].concat();
            match store.write_file(LEDGER_RECORD_FILE.into(), bytes.into()).await {
                Ok(()) => _ = self.durable.send_replace(Some(record)),
                Err(_) => sleep(TIMING.report_interval).await,
            }
        }
    }
}

/// Fails only if the file's bytes are invalid. Repeats the read after any I/O error, because an ignored file is overwritten.
pub(super) async fn read_record(store: &BlobStore) -> Result<LedgerRecord> {
    let mut logged_error = String::new();
    let bytes = loop {
        match store.get_disk().read_file(LEDGER_RECORD_FILE.into()).await {
            Ok(bytes) => break bytes,
            Err(error) if is_file_absent(&error) => return Ok(LedgerRecord::default()),
            Err(error) if error.to_string() == logged_error => {}
            Err(error) => {
                tracing::error!(
                    %error,
                    "cannot read the file {LEDGER_RECORD_FILE}, and does not register until it can; if the error lasts, \
                     repair the disk, or delete the file unless coordinators were restored since this worker last registered"
                );
                logged_error = error.to_string();
            }
        }
        sleep(TIMING.probe_interval).await;
    };
    let (content, hash) = bytes.split_last_chunk().context("it is truncated")?;
    ensure!(hash_bytes(content).0 == *hash, "it does not match its hash");
    Ok(borsh::from_slice(content)?)
}
