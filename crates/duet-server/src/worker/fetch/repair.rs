//! Finds damaged shards in the serving tables, and loads them again.
//!
//! No phone accepts rows from a damaged table, so this restores availability only. Every scan verifies the table's
//! checksums. This loop also recomputes the hashes, which finds an error that happened before the checksums were computed.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_protocol::Version;
use tokio::time::sleep;

use super::TableLoader;
use super::loader::create_backoff;

/// Verifying a row takes about 70 ns, so this pause keeps it under 1% of a core. A table of 2,000,000 rows takes 20 s.
const PAUSE_PER_ROW: Duration = Duration::from_micros(10);
/// The pause between two passes over all tables.
const PASS_INTERVAL: Duration = Duration::from_secs(1);

impl TableLoader {
    /// Verifies the tables shard by shard for ever, and without pauses after a scan has found one damaged.
    pub(crate) async fn run_repairs(self: Arc<Self>) -> Result<()> {
        loop {
            let slow_pass = async {
                sleep(PASS_INTERVAL).await;
                self.verify_tables(PAUSE_PER_ROW).await;
            };
            tokio::select! {
                () = slow_pass => {}
                () = self.tables.repair_signal.notified() => self.verify_tables(Duration::ZERO).await,
            }
        }
    }

    async fn verify_tables(&self, pause_per_row: Duration) {
        let versions: Vec<Version> = self.tables.loaded.borrow().iter().map(|table| table.get_version()).collect();
        let parameters = self.identity.deployment.get_parameters();
        for index in 0..parameters.get_shard_count() {
            for &version in &versions {
                self.verify_shard(version, index).await;
                if !pause_per_row.is_zero() {
                    sleep(pause_per_row * parameters.get_shard_rows(index).len() as u32).await;
                }
            }
        }
    }

    /// Returns once the shard is intact, has been loaded again, or is no longer in memory.
    async fn verify_shard(&self, version: Version, index: u32) {
        let Ok(table) = self.tables.get_table(version) else { return };
        if table.verify_shard(&self.compute, index).await {
            return;
        }
        drop(table);
        tracing::error!(%version, index, "a shard of the serving table is damaged in memory, and is loaded again");
        self.metrics.damaged_serving_shards.inc();
        let mut backoff = create_backoff();
        while let Ok(table) = self.tables.get_table(version) {
            let reload =
                async { table.write_shard(&self.compute, index, self.read_source(&table, index, None).await?).await };
            let Err(error) = reload.await else { return };
            tracing::warn!(%version, index, error = format!("{error:#}"), "cannot load a damaged shard again");
            drop(table);
            backoff.wait(Duration::ZERO).await;
        }
    }
}
