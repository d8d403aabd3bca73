//! Finds damage in the serving tables, and repairs it.
//!
//! No phone accepts rows from a damaged table, so this restores availability only. Every scan verifies the table's
//! checksums. This loop also recomputes the hashes, which finds an error that happened before the checksums were computed.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::Fault;
use duet_protocol::Version;
use tokio::time::timeout;

use super::TableLoader;
use super::loader::create_backoff;
use super::table::Table;
use crate::worker::compute::Priority;

/// Verifying a row takes about 70 ns, so this pause keeps it under 1% of a core. A table of 2,000,000 rows takes 20 s.
const PAUSE_PER_ROW: Duration = Duration::from_micros(10);
/// The pause between two passes over all tables.
const PASS_INTERVAL: Duration = Duration::from_secs(1);

impl TableLoader {
    /// Verifies the tables shard by shard for ever, and without pauses after a scan has found one damaged.
    pub(crate) async fn run_repairs(self: Arc<Self>) -> Result<()> {
        let mut is_urgent = false;
        loop {
            is_urgent = is_urgent || self.wait_for_repair_request(PASS_INTERVAL).await;
            is_urgent = self.verify_tables(is_urgent).await;
        }
    }

    /// Makes one pass over the tables. Returns true if a request for an urgent pass has ended it early.
    async fn verify_tables(&self, is_urgent: bool) -> bool {
        let versions: Vec<Version> = self.tables.loaded.borrow().iter().map(|table| table.get_version()).collect();
        let parameters = self.identity.deployment.get_parameters();
        let get_scope = |table: &Arc<Table>| (table.evaluator.clone(), table.shard_indices.clone());
        let Some((evaluator, shard_indices)) = self.tables.loaded.borrow().last().map(get_scope) else { return false };
        // The primary counts incidents, and one can damage several tables.
        let mut is_reported = false;
        let mut report_once = || {
            if !std::mem::replace(&mut is_reported, true) {
                self.events.report_fault(self.identity.id, Fault::WrongResult);
            }
        };
        if self.compute.run(Priority::Fetch, move || evaluator.repair_order()).await {
            tracing::error!("the scan order of the serving tables was damaged in memory, and has been computed again");
            report_once();
        }
        for index in shard_indices {
            for &version in &versions {
                if self.is_part_damaged(version, index).await {
                    report_once();
                    self.repair_table(version).await;
                }
                let pause = PAUSE_PER_ROW * parameters.get_shard_rows(index).len() as u32;
                if !is_urgent && self.wait_for_repair_request(pause).await {
                    return true;
                }
            }
        }
        false
    }

    async fn wait_for_repair_request(&self, duration: Duration) -> bool {
        timeout(duration, self.tables.repair_signal.notified()).await.is_ok()
    }

    /// Tests the rows of shard `index`, and the hashes at the positions with the same numbers.
    async fn is_part_damaged(&self, version: Version, index: u32) -> bool {
        let Some(table) = self.find_table(version, index) else { return false };
        let positions = self.identity.deployment.get_parameters().get_shard_rows(index);
        !(table.verify_rows(&self.compute, index).await && table.verify_hashes(&self.compute, positions).await)
    }

    /// Loads each damaged shard again. The rows of a shard are spread over the table, so all of it is then hashed again.
    async fn repair_table(&self, version: Version) {
        tracing::error!(%version, "a serving table is damaged in memory, and is repaired");
        self.metrics.damaged_serving_shards.inc();
        let get_scope = |table: Arc<Table>| (table.memory.clone(), table.shard_indices.clone());
        let Ok((memory, shard_indices)) = self.tables.get_table(version).map(get_scope) else { return };
        let mut memory = memory.write_owned().await;
        self.compute.run(Priority::Check, move || memory.restore_positions()).await;
        for index in shard_indices {
            let Some(table) = self.find_table(version, index) else { return };
            if !table.verify_rows(&self.compute, index).await {
                drop(table);
                self.reload_shard(version, index).await;
            }
        }
        if let Ok(table) = self.tables.get_table(version) {
            self.hash_table(&table).await;
        }
    }

    /// Returns the table of `version` if it has the shard `index`. This worker's range can change during a pass.
    fn find_table(&self, version: Version, index: u32) -> Option<Arc<Table>> {
        self.tables.get_table(version).ok().filter(|table| table.shard_indices.contains(&index))
    }

    /// Returns once the shard has been loaded again, or is no longer in memory.
    async fn reload_shard(&self, version: Version, index: u32) {
        let mut backoff = create_backoff();
        while let Some(table) = self.find_table(version, index) {
            let Err(error) = self.copy_shard(&table, index, None).await else { return };
            tracing::warn!(%version, index, error = format!("{error:#}"), "cannot load a damaged shard again");
            drop(table);
            backoff.wait(Duration::ZERO).await;
        }
    }
}
