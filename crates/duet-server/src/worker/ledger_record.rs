//! Keeps this worker's [`LedgerRecord`] on its disk.
//!
//! The file holds the encoded record, the [`DiskId`], the receipt of a witness and their hash. A damaged one is ignored,
//! as if the disk were new.
//! One that cannot be read may be intact, so the worker neither registers nor writes the file until a read succeeds.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use duet_control::{DiskId, LedgerRecord, TIMING};
use duet_ledger::{AckedBlock, WitnessSetId};
use duet_protocol::hash_bytes;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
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
    /// What would survive a loss of power. It is `None` until this process has written the file, because one that an
    /// earlier process left may not be synced.
    durable: watch::Sender<Option<(LedgerRecord, Option<WitnessSetId>)>>,
    /// It is `None` until the worker may register.
    disk_id: watch::Sender<Option<DiskId>>,
    /// Whether this process has generated `disk_id`, because it found no valid file.
    is_new_disk: AtomicBool,
    witness_receipt: Mutex<Option<WitnessSetId>>,
}

impl LedgerRecorder {
    /// Reads the file, and then writes each later record, including those in the primary's statuses.
    pub(super) async fn run(self: Arc<Self>, store: Arc<BlobStore>, view: Arc<View>) -> Result<()> {
        let stored = read_record(&store).await.unwrap_or_else(|error| {
            tracing::error!(error = format!("{error:#}"), "ignoring the file {LEDGER_RECORD_FILE}");
            None
        });
        let is_new_disk = stored.is_none();
        self.is_new_disk.store(is_new_disk, Ordering::Relaxed);
        let (record, disk_id, receipt) =
            stored.unwrap_or_else(|| (LedgerRecord::default(), DiskId(rand::random()), None));
        *self.witness_receipt.lock() = receipt;
        self.merge_record(&record);
        let follow_statuses = async {
            if is_new_disk {
                // A worker that cannot write must register too. Until its ID is durable, it confirms no record and
                // becomes no witness.
                let wait = wait_for_value(&self.durable, |durable| durable.as_ref().map(drop));
                _ = timeout(TIMING.report_interval, wait).await;
            }
            self.disk_id.send_replace(Some(disk_id));
            loop {
                let status = view.wait_for_status(|status| !self.latest.borrow().covers(&status.ledger_record)).await;
                self.merge_record(&status.ledger_record);
            }
        };
        tokio::select! {
            never = follow_statuses => never,
            never = self.write_records(&store, disk_id) => never,
        }
    }

    /// Returns the record and the disk's ID once the file has been read.
    pub(super) async fn get_record(&self) -> (LedgerRecord, DiskId) {
        let disk_id = self.get_disk_id().await;
        (self.latest.borrow().clone(), disk_id)
    }

    /// Returns whether a restart would change the disk's ID, because the file has never been written.
    pub(super) fn is_disk_id_volatile(&self) -> bool {
        self.is_new_disk.load(Ordering::Relaxed) && self.durable.borrow().is_none()
    }

    pub(super) fn get_witness_receipt(&self) -> Option<WitnessSetId> {
        *self.witness_receipt.lock()
    }

    /// Returns the latest known block of the term of `block`, whose record covers `block` too.
    pub(crate) fn find_latest_block(&self, block: AckedBlock) -> AckedBlock {
        self.latest.borrow().acked_blocks.iter().filter(|other| other.term_id == block.term_id).fold(block, Ord::max)
    }

    /// Returns once `record`, or one that covers it, would survive a loss of power.
    pub(crate) async fn store_record(&self, record: &LedgerRecord) -> Result<()> {
        self.merge_record(record);
        let wait = wait_for_value(&self.durable, |durable| self.is_covered(record, durable).then_some(()));
        timeout(TIMING.attempt_timeout, wait).await.with_context(|| format!("cannot write {LEDGER_RECORD_FILE}"))
    }

    pub(super) async fn handle_store_record(
        self: Arc<Self>,
        request: StoreLedgerRecord,
    ) -> Result<Result<DiskId, Failure>> {
        if request.witness_receipt.is_some() {
            *self.witness_receipt.lock() = request.witness_receipt;
        }
        let result = self.store_record(&request.record).and_then(|()| self.get_disk_id().map(Ok)).await;
        Ok(result.map_err(|error| Failure::from_outage("a worker cannot write to its disk", error)))
    }

    /// Returns whether `durable` covers `record` and has the latest receipt.
    fn is_covered(&self, record: &LedgerRecord, durable: &Option<(LedgerRecord, Option<WitnessSetId>)>) -> bool {
        durable
            .as_ref()
            .is_some_and(|(stored, receipt)| stored.covers(record) && *receipt == self.get_witness_receipt())
    }

    async fn get_disk_id(&self) -> DiskId {
        wait_for_value(&self.disk_id, |disk_id| *disk_id).await
    }

    fn merge_record(&self, record: &LedgerRecord) {
        self.latest.send_modify(|latest| latest.merge(record));
    }

    async fn write_records(&self, store: &BlobStore, disk_id: DiskId) -> Result<()> {
        loop {
            let durable = self.durable.borrow().clone();
            let needs_write = |latest: &LedgerRecord| !self.is_covered(latest, &durable);
            let record = wait_for_value(&self.latest, |latest| needs_write(latest).then(|| latest.clone())).await;
            let receipt = self.get_witness_receipt();
            let content = borsh::to_vec(&(&record, disk_id, receipt))?;
            let bytes = [&content[..], &hash_bytes(&content).0].concat();
            match store.write_file(LEDGER_RECORD_FILE.into(), bytes.into()).await {
                Ok(()) => _ = self.durable.send_replace(Some((record, receipt))),
                Err(_) => sleep(TIMING.report_interval).await,
            }
        }
    }
}

/// Fails only if the file's bytes are invalid. Repeats the read after any I/O error, because an ignored file is overwritten.
pub(super) async fn read_record(store: &BlobStore) -> Result<Option<(LedgerRecord, DiskId, Option<WitnessSetId>)>> {
    let mut logged_error = String::new();
    let bytes = loop {
        match store.get_disk().read_file(LEDGER_RECORD_FILE.into()).await {
            Ok(bytes) => break bytes,
            Err(error) if is_file_absent(&error) => return Ok(None),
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
    Ok(Some(borsh::from_slice(content)?))
}
