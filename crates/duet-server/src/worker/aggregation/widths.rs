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

    /// Returns the public checked rows of `base_version`, or `None` if an upload with that base can enter no round.
    pub(crate) async fn wait_for_checked_rows(&self, base_version: Version) -> Option<Vec<u32>> {
        let max_staleness = self.identity.deployment.get_parameters().max_staleness;
        wait_for_checked_rows(&self.view, &self.loaded, base_version, max_staleness.into()).await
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

/// Waits for a loaded version that is in the period of `base_version` or a later one, with no change of the parameters
/// between the two. A change of the rule can select the rows of a period again.
async fn wait_for_checked_rows(
    view: &View,
    loaded: &watch::Sender<Option<VersionWidths>>,
    base_version: Version,
    max_staleness: u64,
) -> Option<Vec<u32>> {
    let wait_for_min_base_version =
        async |version: Version| view.wait_for_status(|status| status.open_round.0 >= version.0).await.min_base_version;
    let period = CheckPeriod::from_version(base_version.0);
    let min_version = wait_for_min_base_version(base_version).await.max(Version(period.get_first_version()));
    let widths = wait_for_value(loaded, |loaded| loaded.clone().filter(|widths| widths.version >= min_version)).await;
    let is_admissible = base_version >= wait_for_min_base_version(widths.version).await
        && base_version.0 >= widths.version.0.saturating_sub(max_staleness);
    is_admissible.then(|| widths.checked_rows.get(&period).cloned().unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::Poll;

    use borsh::BorshDeserialize;
    use duet_control::RoundStatus;
    use duet_control::aggregation::RowWidths;
    use duet_protocol::Round;
    use futures::poll;

    use super::*;

    fn set_status(view: &View, open_round: u64, min_base_version: u64) {
        let (open_round, min_base_version) = (Round(open_round), Version(min_base_version));
        let empty_status = RoundStatus::deserialize(&mut &[0; 1024][..]).unwrap();
        view.status.send_replace(Some(Arc::new(RoundStatus { open_round, min_base_version, ..empty_status })));
    }

    fn create_widths(version: u64, checked_row: u32) -> Option<VersionWidths> {
        let checked_rows = Arc::new([(CheckPeriod::from_version(version), vec![checked_row])].into());
        Some(VersionWidths { version: Version(version), rounds: [(); 2].map(|()| RowWidths::new(&[])), checked_rows })
    }

    #[tokio::test]
    async fn a_version_from_before_a_change_does_not_give_the_checked_rows() {
        let (view, loaded) = (View::default(), watch::Sender::new(create_widths(17, 1)));
        set_status(&view, 21, 20);
        let mut rows = pin!(wait_for_checked_rows(&view, &loaded, Version(21), 16));
        assert_eq!(poll!(&mut rows), Poll::Pending);
        loaded.send_replace(create_widths(20, 2));
        assert_eq!(rows.await, Some(vec![2]));
    }

    #[tokio::test]
    async fn a_version_from_after_a_change_does_not_give_the_checked_rows() {
        let (view, loaded) = (View::default(), watch::Sender::new(create_widths(20, 2)));
        set_status(&view, 17, 0);
        let mut rows = pin!(wait_for_checked_rows(&view, &loaded, Version(17), 16));
        assert_eq!(poll!(&mut rows), Poll::Pending);
        set_status(&view, 20, 20);
        assert_eq!(rows.await, None);
    }
}
