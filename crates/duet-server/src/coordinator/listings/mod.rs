//! Remembers the last listed upload of every device for good, so that a phone can learn that it has lost its history.
//!
//! The table is too large for the ledger's snapshots. Each coordinator derives its own from the blocks that it applies, and
//! syncs it before a snapshot replaces them. A table knows which rounds it covers, and answers only while those include
//! every published round. Otherwise [`repair`] completes it. `journal/durable-listings.md` has the reasons.

mod file;
mod observer;
mod record;
mod repair;
mod table;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_consensus::spawn_blocking;
use duet_ledger::Chain;
use duet_protocol::{DeviceId, Round};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::sleep;

use self::file::ListingFile;
use self::observer::ChainObserver;
use self::table::ListingTable;
use crate::api::Listing;

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// The wait after a failed write.
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Locks are taken in the order of the fields.
pub(super) struct Listings {
    directory: PathBuf,
    /// Empty until it is loaded, which must not delay the ledger. Only blocking tasks lock it.
    file: Mutex<Option<ListingFile>>,
    table: OnceLock<Mutex<ListingTable>>,
    observer: Mutex<ChainObserver>,
    /// Whether the table has a gap that no other coordinator of this operator can fill.
    needs_peer: AtomicBool,
}

impl Listings {
    pub(super) fn new(directory: PathBuf) -> Arc<Self> {
        let (file, table, observer, needs_peer) = Default::default();
        Arc::new(Self { directory, file, table, observer, needs_peer })
    }

    /// Call it after every command and snapshot.
    pub(super) fn observe_chain(&self, chain: &Chain) {
        self.observer.lock().observe_chain(chain);
    }

    /// Returns the last listing of `device` in the observed chain. It fails unless the table is complete.
    pub(super) fn find_listing(&self, device: DeviceId) -> Result<Option<Listing>> {
        let (table, gap) = self.lock_table()?;
        ensure!(gap.is_none(), "this coordinator is still copying its listings");
        Ok(table.get_listing(device))
    }

    pub(super) fn is_complete(&self) -> bool {
        self.lock_table().is_ok_and(|(_, gap)| gap.is_none())
    }

    /// Makes everything that has been observed or copied durable. It blocks.
    pub(super) fn sync_file(&self) -> Result<()> {
        self.use_file(|file, table| file.save_changes(table, true))
    }

    /// Loads the file, and keeps it current. It ends only if the file cannot be read.
    pub(super) async fn run_saves(self: &Arc<Self>) -> Result<()> {
        let listings = self.clone();
        spawn_blocking(move || listings.use_file(|_, _| Ok(()))).await??;
        loop {
            sleep(SAVE_INTERVAL).await;
            let listings = self.clone();
            let save = move || {
                listings
                    .use_file(|file, table| file.save_changes(table, false).and_then(|()| file.compact_records(table)))
            };
            if let Err(error) = spawn_blocking(save).await? {
                tracing::warn!(error = format!("{error:#}"), "cannot save the listings");
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Loads the file if necessary, and calls `write` with it and the current table. It blocks.
    fn use_file(
        &self,
        write: impl FnOnce(&mut ListingFile, &Mutex<ListingTable>) -> std::io::Result<()>,
    ) -> Result<()> {
        let (mut slot, directory) = (self.file.lock(), self.directory.display());
        let file = match &mut *slot {
            Some(file) => file,
            None => {
                let (file, table) = ListingFile::open(&self.directory)
                    .with_context(|| format!("cannot read the listings in {directory}"))?;
                tracing::info!(device_count = table.count_devices(), "loaded the listings");
                self.table.get_or_init(|| Mutex::new(table));
                slot.insert(file)
            }
        };
        let table = MutexGuard::mutex(&self.lock_table()?.0);
        write(file, table).with_context(|| format!("cannot write the listings in {directory}"))
    }

    /// Returns the table with everything that has been observed, and its gap. See [`ChainObserver::update_table`].
    fn lock_table(&self) -> Result<(MutexGuard<'_, ListingTable>, Option<Range<Round>>)> {
        let mut table = self.table.get().context("this coordinator is still loading its listings")?.lock();
        let gap = self.observer.lock().update_table(&mut table);
        Ok((table, gap))
    }
}
