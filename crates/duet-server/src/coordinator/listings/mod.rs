//! Remembers the last listed upload of every device for good, so that a phone can learn that it has lost its history.
//!
//! The table is too large for the ledger's snapshots. Each coordinator derives its own from the blocks that it applies, and
//! merges the others' after it may have skipped blocks.

mod file;
mod table;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use duet_consensus::spawn_blocking;
use duet_control::TIMING;
use duet_ledger::{Batch, Chain};
use duet_protocol::{DeviceId, LastListing, Round};
use duet_transport::{Client, Router, Side};
use futures::future::join_all;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::time::sleep;

use self::file::ListingFile;
use self::table::ListingTable;
use crate::api::ReadListings;

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// The wait after a failed write, or a failed call to another coordinator.
const RETRY_DELAY: Duration = Duration::from_secs(5);

pub(super) struct Listings {
    directory: PathBuf,
    /// Set once the file is loaded, which must not delay the ledger.
    table: OnceLock<Mutex<ListingTable>>,
    queue: Mutex<BatchQueue>,
    /// Changes when the ledger has skipped blocks.
    gap_signal: watch::Sender<()>,
}

#[derive(Default)]
struct BatchQueue {
    /// The batches that the table lacks, in the order of the ledger.
    batches: Vec<(Round, Arc<Batch>)>,
    /// For each unpublished round, the number of batches seen and the last of them.
    cursors: BTreeMap<Round, (usize, Arc<Batch>)>,
}

impl Listings {
    pub(super) fn new(directory: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            directory,
            table: OnceLock::new(),
            queue: Mutex::default(),
            gap_signal: watch::Sender::new(()),
        })
    }

    /// Takes the new batches of `chain`. Call it after every command, because a publication removes its round's batches.
    pub(super) fn observe_chain(&self, chain: &Chain) {
        let BatchQueue { batches: queued_batches, cursors } = &mut *self.queue.lock();
        cursors.retain(|round, _| chain.get_batches().contains_key(round));
        for (&round, batches) in chain.get_batches() {
            // An adoption can replace the batches that were seen.
            let cursor = cursors.get(&round).filter(|(count, last)| batches.get(count - 1) == Some(last));
            let start = cursor.map_or(0, |(count, _)| *count);
            queued_batches.extend(batches[start..].iter().map(|batch| (round, batch.clone())));
            cursors.extend(batches.last().map(|last| (round, (batches.len(), last.clone()))));
        }
    }

    /// Does the same as [`Self::observe_chain`] for a chain from a snapshot.
    pub(super) fn observe_snapshot(&self, chain: &Chain) {
        self.observe_chain(chain);
        self.gap_signal.send_replace(());
    }

    pub(super) fn get_listing(&self, device: DeviceId) -> Result<Option<LastListing>> {
        Ok(self.lock_table()?.get_listing(device))
    }

    pub(super) fn create_router(self: &Arc<Self>) -> Router {
        let listings = self.clone();
        Router::new().route(move |ReadListings { start_key }| {
            let page = listings.lock_table().map(|table| table.read_page(start_key));
            std::future::ready(page.map(|(records, next_key)| (records.into(), next_key)))
        })
    }

    /// Loads the file, keeps it current, and merges the tables of the coordinators at `addresses`. It ends only if the file cannot
    /// be read.
    pub(super) async fn run(self: &Arc<Self>, client: &Client, addresses: Vec<String>) -> Result<()> {
        let directory = self.directory.clone();
        let result = spawn_blocking(move || ListingFile::open(&directory)).await?;
        let (file, table) =
            result.with_context(|| format!("cannot read the listings in {}", self.directory.display()))?;
        self.table.get_or_init(|| Mutex::new(table));
        let copies = join_all(addresses.iter().map(|address| self.run_copies(client, address)));
        tokio::join!(self.run_saves(file), copies).0
    }

    async fn run_saves(self: &Arc<Self>, mut file: ListingFile) -> Result<()> {
        loop {
            sleep(SAVE_INTERVAL).await;
            let listings = self.clone();
            let result;
            (file, result) = spawn_blocking(move || {
                drop(listings.lock_table());
                let result = listings.table.get().map_or(Ok(()), |table| file.save_changes(table));
                (file, result)
            })
            .await?;
            if let Err(error) = result {
                tracing::warn!(%error, directory = %self.directory.display(), "cannot save the listings");
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Merges the table of the coordinator at `address`, now and after each gap.
    async fn run_copies(&self, client: &Client, address: &str) {
        let (mut gap_signal, mut start_key) = (self.gap_signal.subscribe(), 0);
        loop {
            let page = client.call(Side::Own, address, ReadListings { start_key }, TIMING.query_timeout).await;
            let merge_page = |(records, next_key): (duet_io::Payload, _)| {
                self.lock_table().ok()?.merge_records(&records);
                Some(next_key)
            };
            match page.ok().and_then(merge_page) {
                None => sleep(RETRY_DELAY).await,
                Some(Some(next_key)) => start_key = next_key,
                Some(None) => {
                    start_key = 0;
                    let _ = gap_signal.changed().await;
                }
            }
        }
    }

    /// Returns the table with every batch that has been observed.
    fn lock_table(&self) -> Result<MutexGuard<'_, ListingTable>> {
        let mut table = self.table.get().context("this coordinator is still loading its listings")?.lock();
        let batches = std::mem::take(&mut self.queue.lock().batches);
        for (round, batch) in batches {
            batch.uploads.iter().for_each(|(_, device)| table.record_listing(*device, round));
        }
        Ok(table)
    }
}
