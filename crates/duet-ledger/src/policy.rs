//! The settings that each operator chooses alone.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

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
    /// The number of latest versions whose models stay on disk. At least 2 are kept.
    pub retained_models: u64,
    /// The number of latest hours whose first version also stays on disk. Hours without a publication do not count.
    pub retained_hourly_models: u32,
    /// The number of latest days whose first version also stays on disk. Days without a publication do not count.
    pub retained_daily_models: u32,
    /// The number of latest rounds whose records and lists are kept. More than `max_staleness` are always kept.
    pub retained_lists: u64,
    /// Older records and lists are also kept, for at least this many days after their publication.
    pub retained_list_days: u32,
    /// A worker that is silent for this long loses its work, and its copies are restored elsewhere.
    pub worker_timeout: Duration,
    /// From this many workers on, some only serve fetches and the others only evaluate uploads.
    pub min_workers_for_roles: usize,
}

/// The fields of a [`Policy`] that decide what is deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RetentionPolicy {
    pub(crate) retained_models: u64,
    pub(crate) retained_hourly_models: u32,
    pub(crate) retained_daily_models: u32,
    pub(crate) retained_lists: u64,
    pub(crate) retained_list_days: u32,
}

impl Policy {
    /// Returns the fields that decide what is deleted.
    pub fn get_retention(&self) -> RetentionPolicy {
        let Self {
            retained_models,
            retained_hourly_models,
            retained_daily_models,
            retained_lists,
            retained_list_days,
            ..
        } = *self;
        RetentionPolicy {
            retained_models,
            retained_hourly_models,
            retained_daily_models,
            retained_lists,
            retained_list_days,
        }
    }

    /// Returns the default policy for rounds of `round_size` uploads.
    pub fn new(round_size: u32) -> Self {
        Self {
            round_size,
            round_deadline: Duration::from_secs(600),
            round_interval: Duration::ZERO,
            copy_count: 2,
            retained_models: 2,
            retained_hourly_models: 24,
            retained_daily_models: 7,
            retained_lists: 4096,
            retained_list_days: 30,
            worker_timeout: Duration::from_secs(4),
            min_workers_for_roles: 32,
        }
    }
}
