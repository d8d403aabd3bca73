//! Gives the first pass the widths of each version, and the range check its checked rows: from this worker's serving table,
//! or from a worker of its range that has one. The challenge of the range check also names the other ranges' checked rows.
//!
//! That worker has verified the table's shards against the version's manifest. The owner of each shard reads the widths from
//! the verified shard again, and every accumulator must match them, so an error on the way costs only a further pass. The
//! operators compare a hash of the checked rows in each check.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::aggregation::VersionWidths;
use duet_control::{RangeId, TIMING, WorkerRole};
use duet_io::Backoff;
use duet_model::CheckPeriod;
use duet_protocol::Version;
use duet_protocol::http::ErrorCode;
use duet_transport::Side;
use futures::future::try_join_all;
use tokio::sync::watch;
use tokio::time::timeout;

use super::FirstPass;
use crate::Failure;
use crate::api::{ReadCheckedRows, ReadWidths};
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
    /// Those of the newest version, in this worker's range.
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

    /// Returns the public checked rows of `base_version` in all ranges, or `None` if an upload with that base can enter no round.
    pub(crate) async fn gather_checked_rows(&self, base_version: Version) -> Result<Option<Vec<u32>>, Failure> {
        let own_range = self.view.get_range();
        let read_range = async |range: RangeId| {
            if range == own_range {
                return self.read_checked_rows(base_version, range).await;
            }
            let mut neighbors = self.network.list_range_neighbors(range, WorkerRole::serves_fetches);
            neighbors.extend(self.network.list_range_neighbors(range, |role| !role.serves_fetches()));
            Ok(self.network.call_hedged(Side::Own, &neighbors, ReadCheckedRows { base_version, range }).await?.1)
        };
        let ranges = RangeId::list_nonempty(own_range.count, self.identity.deployment.get_geometry());
        let parts = try_join_all(Vec::from_iter(ranges.map(read_range))).await?;
        Ok(parts.into_iter().collect::<Option<Vec<_>>>().map(|parts| parts.concat()))
    }

    /// Follows the published versions in every role, because a worker can be assigned batches after its role has changed.
    pub(crate) async fn run_loader(self: Arc<Self>) -> Result<()> {
        loop {
            let range = self.view.get_range();
            tokio::select! {
                biased;
                () = self.wait_for_other_range(range) => self.loaded.send_replace(None),
                never = self.load_versions(range) => match never {},
            };
        }
    }

    pub(super) async fn handle_read_widths(self: Arc<Self>, request: ReadWidths) -> Result<Option<VersionWidths>> {
        let rows = request.range.get_rows(self.identity.deployment.get_geometry());
        Ok(timeout(LOAD_TIMEOUT, self.tables.wait_for_widths(request.min_version, rows)).await.ok())
    }

    pub(super) async fn handle_read_checked_rows(
        self: Arc<Self>,
        request: ReadCheckedRows,
    ) -> Result<Result<Option<Vec<u32>>, Failure>> {
        Ok(self.read_checked_rows(request.base_version, request.range).await)
    }

    /// Fails unless `range` is this worker's until the rows are known.
    async fn read_checked_rows(&self, base_version: Version, range: RangeId) -> Result<Option<Vec<u32>>, Failure> {
        let parameters = self.identity.deployment.get_parameters();
        let (rows, max_staleness) = (range.get_rows(parameters.get_geometry()), parameters.max_staleness.into());
        tokio::select! {
            biased;
            () = self.wait_for_other_range(range) => {
                Err(Failure::new(ErrorCode::Unavailable, "a worker's range of rows has changed"))
            }
            rows = wait_for_checked_rows(&self.view, &self.loaded, (base_version, rows), max_staleness) => Ok(rows),
        }
    }

    async fn wait_for_other_range(&self, range: RangeId) {
        wait_for_value(&self.view.range, |current| (*current != range).then_some(())).await
    }

    async fn load_versions(&self, range: RangeId) -> Infallible {
        let (mut min_version, rows) = (Version(0), range.get_rows(self.identity.deployment.get_geometry()));
        loop {
            let widths = tokio::select! {
                biased;
                widths = self.tables.wait_for_widths(min_version, rows.clone()) => widths,
                widths = self.request_widths(min_version, range) => widths,
            };
            self.loaded.send_replace(Some(widths.clone()));
            min_version = Version(widths.version.0 + 1);
            self.first_pass.prepare_layouts(widths).await;
        }
    }

    /// Asks other workers once `min_version` is published, and only while this worker loads no tables.
    async fn request_widths(&self, min_version: Version, range: RangeId) -> VersionWidths {
        self.view.wait_for_status(|status| status.next_version > min_version).await;
        let mut backoff = Backoff::new(TIMING.retry_delay, LOAD_TIMEOUT);
        loop {
            wait_for_value(&self.view.role, |role| (!role.serves_fetches()).then_some(())).await;
            match self.request_from_neighbor(min_version, range).await {
                Ok(Some(widths)) => return widths,
                Ok(None) => {}
                Err(error) => {
                    tracing::info!(%min_version, error = format!("{error:#}"), "cannot read a version's widths");
                    backoff.wait(Duration::ZERO).await;
                }
            }
        }
    }

    async fn request_from_neighbor(&self, min_version: Version, range: RangeId) -> Result<Option<VersionWidths>> {
        let neighbors = self.network.list_range_neighbors(range, WorkerRole::serves_fetches);
        let neighbor = neighbors.first().with_context(|| format!("no active worker serves range {range}"))?.get_id();
        let request = ReadWidths { min_version, range };
        let widths = self.network.call_worker(Side::Own, neighbor, request, TIMING.query_timeout).await?;
        let expected = range.get_rows(self.identity.deployment.get_geometry());
        if let Some(VersionWidths { rows, rounds, .. }) = &widths {
            let row_counts = rounds.each_ref().map(|widths| widths.count_rows());
            ensure!(
                *rows == expected && row_counts == [expected.len(); 2],
                "{neighbor:?} has sent {row_counts:?} widths of the rows {rows:?}, expected those of {expected:?}"
            );
        }
        Ok(widths)
    }
}

/// Waits for `rows` of a loaded version that is in the period of `base_version` or a later one, with no change of the parameters
/// between the two. A change of the rule can select the rows of a period again.
async fn wait_for_checked_rows(
    view: &View,
    loaded: &watch::Sender<Option<VersionWidths>>,
    (base_version, rows): (Version, Range<u32>),
    max_staleness: u64,
) -> Option<Vec<u32>> {
    let wait_for_min_base_version =
        async |version: Version| view.wait_for_status(|status| status.open_round.0 >= version.0).await.min_base_version;
    let period = CheckPeriod::from_version(base_version.0);
    let min_version = wait_for_min_base_version(base_version).await.max(Version(period.get_first_version()));
    let is_expected = |widths: &VersionWidths| widths.version >= min_version && widths.rows == rows;
    let widths = wait_for_value(loaded, |loaded| loaded.clone().filter(is_expected)).await;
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
        let rounds = [(); 2].map(|()| RowWidths::new(&[]));
        Some(VersionWidths { version: Version(version), rows: 0..0, rounds, checked_rows })
    }

    #[tokio::test]
    async fn a_version_from_before_a_change_does_not_give_the_checked_rows() {
        let (view, loaded) = (View::default(), watch::Sender::new(create_widths(17, 1)));
        set_status(&view, 21, 20);
        let mut rows = pin!(wait_for_checked_rows(&view, &loaded, (Version(21), 0..0), 16));
        assert_eq!(poll!(&mut rows), Poll::Pending);
        loaded.send_replace(create_widths(20, 2));
        assert_eq!(rows.await, Some(vec![2]));
    }

    #[tokio::test]
    async fn a_version_from_after_a_change_does_not_give_the_checked_rows() {
        let (view, loaded) = (View::default(), watch::Sender::new(create_widths(20, 2)));
        set_status(&view, 17, 0);
        let mut rows = pin!(wait_for_checked_rows(&view, &loaded, (Version(17), 0..0), 16));
        assert_eq!(poll!(&mut rows), Poll::Pending);
        set_status(&view, 20, 20);
        assert_eq!(rows.await, None);
    }
}
