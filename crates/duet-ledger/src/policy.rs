//! The settings that each operator chooses alone.

use std::time::Duration;

use crate::{Chain, RetentionPolicy};

/// An operator's own settings. None of them affects whether a block is valid, so they may change at any restart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Policy {
    /// The leader seals a round at this many uploads. It is clamped to the chain's minimum and the deployment's maximum.
    pub round_size: u32,
    /// The leader seals a round that has been open this long, if it has the minimum size.
    pub round_deadline: Duration,
    /// The leader defers sessions so that a round takes this long to fill. Zero fills rounds as fast as phones come.
    pub round_interval: Duration,
    /// The number of workers that store each segment, shard and list.
    pub copy_count: usize,
    /// The retention that this operator chose alone under an earlier release, if it was not the default. Only the upgrade
    /// of a ledger that has logged none uses it.
    pub legacy_retention: Option<RetentionPolicy>,
    /// A worker that is silent for this long loses its work, and its copies are restored elsewhere.
    pub worker_timeout: Duration,
    /// From this many workers on, some only serve fetches and the others only evaluate uploads.
    pub min_workers_for_roles: usize,
    /// The rows are divided into this many ranges even if the workers' memory would allow fewer.
    pub min_range_count: u16,
    /// From this many rows on, workers store and send a shard as a delta against another version. By default a smaller model
    /// has under 18 MB, and whole files keep its versions independent of each other's damage.
    pub min_rows_for_deltas: u32,
}

impl Policy {
    /// Returns whether the catalog of `chain` has [`Self::min_rows_for_deltas`].
    pub fn uses_deltas(&self, chain: &Chain) -> bool {
        chain.get_geometry().row_count >= self.min_rows_for_deltas
    }

    /// Returns the default policy for rounds of `round_size` uploads.
    pub fn new(round_size: u32) -> Self {
        Self {
            round_size,
            round_deadline: Duration::from_secs(600),
            round_interval: Duration::ZERO,
            copy_count: 2,
            legacy_retention: None,
            worker_timeout: Duration::from_secs(4),
            min_workers_for_roles: 32,
            min_range_count: 1,
            min_rows_for_deltas: 1 << 16,
        }
    }
}
