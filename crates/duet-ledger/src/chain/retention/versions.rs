//! A set of retained versions, and the set that a policy selects.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{ParameterOptions, Version};

use super::policy::RetentionPolicy;
use crate::Checkpoint;
use crate::time::HOURS_PER_DAY;

/// The number of latest rounds with operator updates whose parts are kept. Hostile phones can cause a part for each shard
/// in every round, which would be too many files to keep for as long as the lists.
const RETAINED_UPDATE_ROUND_COUNT: usize = 64;

/// A set of retained versions, which includes all future ones. The default includes every version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeptVersions {
    /// The oldest version whose list is kept.
    pub(super) first_listed_version: Version,
    /// The oldest of the `retained_models` latest versions.
    first_recent_version: Version,
    /// The hourly and the daily versions.
    periodic_versions: BTreeSet<Version>,
}

impl KeptVersions {
    /// Returns what `policy` alone keeps of `state`. Any policy keeps what phones and the deduplication need.
    pub(super) fn select_versions(policy: RetentionPolicy, max_staleness: u32, state: &Checkpoint) -> Self {
        let retained_models = policy.retained_models.max(ParameterOptions::MIN_RETAINED_MODELS);
        let next_version = state.summary.counters.next_version;
        let days = state.hour_marks.chunk_by(|left, right| left.hour / HOURS_PER_DAY == right.hour / HOURS_PER_DAY);
        let daily_marks = days.rev().take(policy.retained_daily_models as usize).map(|marks| &marks[0]);
        let hourly_marks = state.hour_marks.iter().rev().take(policy.retained_hourly_models as usize);
        Self {
            first_listed_version: Version(next_version.0.saturating_sub(count_recent_lists(policy, max_staleness)))
                .min(find_first_unexpired_version(state, policy.retained_list_days)),
            first_recent_version: Version(next_version.0.saturating_sub(retained_models)),
            periodic_versions: daily_marks.chain(hourly_marks).map(|mark| mark.version).collect(),
        }
    }

    pub(in crate::chain) fn keeps_model(&self, version: Version) -> bool {
        version >= self.first_recent_version || self.periodic_versions.contains(&version)
    }

    /// Returns whether the list or the model of any version up to `last` is kept.
    pub(super) fn keeps_any_version(&self, last: Version) -> bool {
        self.first_listed_version.min(self.first_recent_version) <= last
            || self.periodic_versions.first().is_some_and(|first| *first <= last)
    }

    /// Returns the oldest version whose operator updates in `state` are kept.
    pub(in crate::chain) fn find_first_updated_version(&self, state: &Checkpoint) -> Version {
        let oldest_updated = state.operator_updates.keys().nth_back(RETAINED_UPDATE_ROUND_COUNT - 1);
        self.first_listed_version.max(oldest_updated.copied().unwrap_or_default()).min(self.first_recent_version)
    }

    pub(super) fn unite_with(&self, other: &Self) -> Self {
        Self {
            first_listed_version: self.first_listed_version.min(other.first_listed_version),
            first_recent_version: self.first_recent_version.min(other.first_recent_version),
            periodic_versions: &self.periodic_versions | &other.periodic_versions,
        }
    }

    pub(super) fn intersect_with(&self, other: &Self) -> Self {
        let candidates = self.periodic_versions.union(&other.periodic_versions).copied();
        Self {
            first_listed_version: self.first_listed_version.max(other.first_listed_version),
            first_recent_version: self.first_recent_version.max(other.first_recent_version),
            periodic_versions: candidates
                .filter(|version| self.keeps_model(*version) && other.keeps_model(*version))
                .collect(),
        }
    }
}

/// Returns the number of latest versions whose lists `policy` keeps, whatever their age.
pub(super) fn count_recent_lists(policy: RetentionPolicy, max_staleness: u32) -> u64 {
    let min_count = ParameterOptions::MIN_RETAINED_MODELS.max(u64::from(max_staleness) + 1);
    policy.retained_lists.max(policy.retained_models).max(min_count)
}

/// Returns a version whose predecessors were all published at least `retained_list_days` ago.
fn find_first_unexpired_version(state: &Checkpoint, retained_list_days: u32) -> Version {
    let hour_count = u64::from(retained_list_days) * HOURS_PER_DAY;
    if hour_count == 0 {
        return state.summary.counters.next_version;
    }
    let hour = state.summary.counters.get_hour();
    let expired_count = state.hour_marks.partition_point(|mark| mark.hour + hour_count < hour);
    state.hour_marks[..expired_count].last().map_or(Version(0), |mark| mark.version)
}
