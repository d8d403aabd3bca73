//! Which versions are published, and which of them this worker has in memory.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use duet_control::aggregation::{RowWidths, VersionWidths};
use duet_control::{ModelLocations, RangeId};
use duet_dpf::ServingRow;
use duet_protocol::http::ErrorCode;
use duet_protocol::{SignedVersion, Version};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use super::table::Table;
use crate::Failure;
use crate::worker::Shared;
use crate::worker::compute::{Compute, Priority};
use crate::worker::view::wait_for_value;

/// A fetch waits this long for a version that is still being loaded.
pub(super) const VERSION_TIMEOUT: Duration = Duration::from_secs(3);
/// Copying this many rows takes about 2 ms.
const COPY_ROW_COUNT: u32 = 32_768;

/// The rows of one range of a published version.
pub(crate) struct RowCopy {
    pub(crate) locations: Arc<ModelLocations>,
    pub(crate) range: RangeId,
    /// Each with its first row.
    pub(crate) parts: Vec<(u32, Vec<ServingRow>)>,
}

/// The serving tables of this worker, which the [`TableLoader`](super::TableLoader) fills.
pub(crate) struct ServingTables {
    /// The latest published version.
    pub(super) announced: watch::Sender<Option<Arc<ModelLocations>>>,
    /// A later version that has another geometry than these tables.
    other_geometry: watch::Sender<Option<Arc<ModelLocations>>>,
    deployment: duet_protocol::Deployment,
    /// The latest version that another worker has asked for before it was announced here, until it has been looked up.
    pub(super) requested: watch::Sender<Option<Version>>,
    /// The complete tables, oldest first.
    pub(super) loaded: watch::Sender<Vec<Arc<Table>>>,
    pub(super) repair_signal: Notify,
    /// Those of the newest complete table.
    widths: watch::Sender<Option<VersionWidths>>,
}

impl ServingTables {
    pub(crate) fn new(shared: &Shared) -> Self {
        Self {
            announced: watch::Sender::default(),
            other_geometry: watch::Sender::default(),
            deployment: shared.identity.deployment.clone(),
            requested: watch::Sender::default(),
            loaded: watch::Sender::default(),
            repair_signal: Notify::new(),
            widths: watch::Sender::default(),
        }
    }

    /// Records a published version, unless a later one is known.
    pub(crate) fn announce_version(&self, locations: Arc<ModelLocations>) {
        let get_version = |locations: &Arc<ModelLocations>| locations.version.record.version;
        if self.announced.borrow().as_ref().map(get_version) >= Some(get_version(&locations)) {
            return;
        }
        let has_geometry = locations.version.record.get_geometry(&self.deployment) == self.deployment.get_geometry();
        (if has_geometry { &self.announced } else { &self.other_geometry }).send_if_modified(|announced| {
            let is_newer = announced.as_ref().map(get_version) < Some(get_version(&locations));
            if is_newer {
                *announced = Some(locations);
            }
            is_newer
        });
    }

    /// Returns the latest published version once these tables cannot hold it.
    pub(crate) async fn wait_for_other_geometry(&self) -> Arc<ModelLocations> {
        wait_for_value(&self.other_geometry, Option::clone).await
    }

    /// Has the [`VersionResolver`](super::VersionResolver) look up `version`, unless it or a later one is announced.
    pub(super) fn request_version(&self, version: Version) {
        if self.announced.borrow().as_ref().is_none_or(|latest| latest.version.record.version < version) {
            self.requested.send_modify(|requested| *requested = Some(version).max(*requested));
        }
    }

    pub(crate) fn get_announced_version(&self) -> Option<SignedVersion> {
        self.announced.borrow().as_ref().map(|locations| (*locations.version).clone())
    }

    /// Returns the latest published version once `predicate` accepts its record.
    pub(crate) async fn wait_for_announcement(
        &self,
        predicate: impl Fn(&Arc<SignedVersion>) -> bool,
    ) -> Arc<ModelLocations> {
        wait_for_value(&self.announced, |locations| locations.clone().filter(|locations| predicate(&locations.version)))
            .await
    }

    pub(crate) fn get_loaded_version(&self) -> Option<Version> {
        self.loaded.borrow().last().map(|table| table.get_version())
    }

    pub(crate) fn get_loaded_record(&self) -> Option<Arc<SignedVersion>> {
        self.loaded.borrow().last().map(|table| table.locations.version.clone())
    }

    /// Returns the widths of the newest loaded version, once that is `min_version` or a later one and has `rows`.
    pub(crate) async fn wait_for_widths(&self, min_version: Version, rows: Range<u32>) -> VersionWidths {
        let is_expected = |widths: &VersionWidths| widths.version >= min_version && widths.rows == rows;
        wait_for_value(&self.widths, |widths| widths.clone().filter(is_expected)).await
    }

    /// Waits a little until `min_version` or a later one is loaded.
    pub(super) async fn wait_for_version(&self, min_version: Version) -> Result<(), Failure> {
        let is_loaded = |tables: &Vec<Arc<Table>>| (tables.last()?.get_version() >= min_version).then_some(());
        timeout(VERSION_TIMEOUT, wait_for_value(&self.loaded, is_loaded))
            .await
            .map_err(|_| create_version_failure(min_version))
    }

    /// Returns the oldest version from `preferred` on or, failing that, the newest from `min_version` on.
    pub(super) fn choose_table(&self, preferred: Version, min_version: Version) -> Result<Arc<Table>, Failure> {
        let tables = self.loaded.borrow();
        let table = tables.iter().find(|table| table.get_version() >= preferred).or(tables.last());
        table
            .filter(|table| table.get_version() >= min_version)
            .cloned()
            .ok_or_else(|| create_version_failure(min_version))
    }

    pub(super) fn get_table(&self, version: Version) -> Result<Arc<Table>, Failure> {
        let table = self.loaded.borrow().iter().find(|table| table.get_version() == version).cloned();
        table.ok_or_else(|| create_version_failure(version))
    }

    /// Copies this worker's rows of `version`, in parts, once it is loaded. The short jobs of the highest priority release its table
    /// soon, which a later version may need.
    pub(crate) async fn copy_version(&self, compute: &Compute, version: Version) -> Result<RowCopy, Failure> {
        self.wait_for_version(version).await?;
        let (table, mut parts) = (self.get_table(version)?, Vec::new());
        let Range { start, end } = table.evaluator.get_range().rows();
        for start in (start..end).step_by(COPY_ROW_COUNT as usize) {
            let (memory, rows) = (table.memory.clone().read_owned().await, start..end.min(start + COPY_ROW_COUNT));
            parts.push((start, compute.run(Priority::Check, move || memory.read_rows(rows).collect()).await));
        }
        Ok(RowCopy { locations: table.locations.clone(), range: table.range, parts })
    }

    /// Starts to answer from `table`, which is complete and newer than the others.
    pub(super) fn add_table(&self, table: Arc<Table>) {
        let shards = Vec::from_iter(table.shards.iter().filter_map(|shard| shard.widths.get()));
        let rounds = [0, 1].map(|offset| RowWidths::concatenate(shards.iter().map(|widths| &widths[offset])));
        let checked_rows = Arc::new(table.list_checked_rows());
        let rows = table.evaluator.get_range().rows();
        self.widths.send_replace(Some(VersionWidths { version: table.get_version(), rows, rounds, checked_rows }));
        self.loaded.send_modify(|loaded| loaded.push(table));
    }

    /// Drops all tables but the newest.
    pub(super) fn release_old_tables(&self) {
        self.loaded.send_modify(|loaded| drop(loaded.drain(..loaded.len().saturating_sub(1))));
    }

    /// Has the tables verified and repaired at once, because a scan has found one damaged.
    pub(super) fn request_repair(&self) {
        self.repair_signal.notify_one();
    }
}

pub(super) fn create_version_failure(version: Version) -> Failure {
    Failure::new(
        ErrorCode::UnknownVersion,
        format!("version {version} is not published, or a worker does not have it in memory"),
    )
}
