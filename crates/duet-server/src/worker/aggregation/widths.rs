//! Gives the first pass the widths of each version, and the range check its checked rows: from this worker's serving table,
//! or from a worker that has one.
//!
//! That worker has verified the table's shards against the version's manifest. The owner of each shard reads the widths from
//! the verified shard again, and every accumulator must match them, so an error on the way costs only a further pass. The
//! operators compare a hash of the checked rows in each check.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::TIMING;
use duet_control::aggregation::VersionWidths;
use duet_io::Backoff;
use duet_model::CheckPeriod;
use duet_protocol::Version;
use duet_transport::Side;
use tokio::sync::watch;
use tokio::time::timeout;

use super::FirstPass;
use crate::api::ReadWidths;
use crate::worker::fetch::ServingTables;
use crate::worker::network::Network;
use crate::worker::view::{View, wait_for_value};
use crate::worker::{Identity, Shared};

/// How long a request waits for one worker to load the version. The next request may go to a faster one.
const LOAD_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct WidthLoader {
    identity: Arc<Identity>,
    view: Arc<View>,
    network: Arc<Network>,
    tables: Arc<ServingTables>,
    first_pass: Arc<FirstPass>,
    /// Those of the newest version.
    loaded: watch::Sender<Option<VersionWidths>>,
}

impl WidthLoader {
    pub(super) fn new(shared: &Shared, tables: Arc<ServingTables>, first_pass: Arc<FirstPass>) -> Self {
        let (identity, view, network) = (shared.identity.clone(), shared.view.clone(), shared.network.clone());
        Self { identity, view, network, tables, first_pass, loaded: watch::Sender::default() }
    }

    pub(crate) fn get_loaded_version(&self) -> Option<Version> {
        self.loaded.borrow().as_ref().map(|widths| widths.version)
    }

    /// Returns the public checked rows of `base_version`, once a version of its period or a later one is loaded. Returns
    /// `None` if the loaded version no longer keeps them, because an upload with that base can enter no round.
    pub(crate) async fn wait_for_checked_rows(&self, base_version: Version) -> Option<Vec<u32>> {
        let period = CheckPeriod::from_version(base_version.0);
        let has_period = |widths: &VersionWidths| widths.version.0 >= period.get_first_version();
        let widths = wait_for_value(&self.loaded, |loaded| loaded.clone().filter(has_period)).await;
        let max_staleness = self.identity.deployment.get_parameters().max_staleness;
        let is_kept = base_version.0 >= widths.version.0.saturating_sub(max_staleness.into());
        is_kept.then(|| widths.checked_rows.get(&period).cloned().unwrap_or_default())
    }

    /// Follows the published versions in every role, because a worker can be assigned batches after its role has changed.
    pub(crate) async fn run_loader(self: Arc<Self>) -> Result<()> {
        let mut min_version = Version(0);
        loop {
            let widths = tokio::select! {
                biased;
                widths = self.tables.wait_for_widths(min_version) => widths,
                widths = self.request_widths(min_version) => widths,
            };
            self.loaded.send_replace(Some(widths.clone()));
            min_version = Version(widths.version.0 + 1);
            self.first_pass.prepare_layouts(widths).await;
        }
    }

    pub(super) async fn handle_read_widths(self: Arc<Self>, request: ReadWidths) -> Result<Option<VersionWidths>> {
        Ok(timeout(LOAD_TIMEOUT, self.tables.wait_for_widths(request.min_version)).await.ok())
    }

    /// Asks other workers once `min_version` is published, and only while this worker loads no tables.
    async fn request_widths(&self, min_version: Version) -> VersionWidths {
        self.view.wait_for_status(|status| status.next_version > min_version).await;
        let mut backoff = Backoff::new(TIMING.retry_delay, LOAD_TIMEOUT);
        loop {
            wait_for_value(&self.view.role, |role| (!role.serves_fetches()).then_some(())).await;
            match self.request_from_neighbor(min_version).await {
                Ok(Some(widths)) => return widths,
                Ok(None) => {}
                Err(error) => {
                    tracing::info!(%min_version, error = format!("{error:#}"), "cannot read a version's widths");
                    backoff.wait(Duration::ZERO).await;
                }
            }
        }
    }

    async fn request_from_neighbor(&self, min_version: Version) -> Result<Option<VersionWidths>> {
        let neighbors = self.network.list_neighbors(Side::Own, |member| member.role.serves_fetches());
        let neighbor = neighbors.first().context("no active worker serves fetches")?.get_id();
        let widths =
            self.network.call_worker(Side::Own, neighbor, ReadWidths { min_version }, TIMING.query_timeout).await?;
        let expected = self.identity.deployment.get_parameters().catalog_rows as usize;
        for actual in widths.iter().flat_map(|widths| &widths.rounds).map(|widths| widths.count_rows()) {
            ensure!(actual == expected, "{neighbor:?} has sent the widths of {actual} rows, expected {expected}");
        }
        Ok(widths)
    }
}
