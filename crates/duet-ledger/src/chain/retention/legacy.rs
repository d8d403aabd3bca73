//! What one operator retained under the rules before [`Rules::V4`](crate::Rules::V4), in which each chose alone.
//!
//! Only the logs and snapshots of formats 1 to 3 change it. It applies until a block holds an
//! [`InheritedRetention`](crate::InheritedRetention).

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Round, Version};

use super::policy::RetentionPolicy;
use super::state::RetentionState;
use super::versions::{KeptVersions, count_recent_lists};
use crate::Checkpoint;

/// What the logs of earlier formats have established. A snapshot stores it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetentionRecord {
    /// The last logged policy. Formats 1 and 2 logged none.
    pub(crate) policy: Option<RetentionPolicy>,
    /// What the earlier logged policies have kept.
    pub(crate) undeleted: KeptVersions,
    /// The end of the lists that release 0.4.0 found on no running worker. A stopped one may have had them.
    pub(crate) missing_list_end: Version,
    /// The other operator's last report. Before its first, it may keep any version.
    pub(crate) peer_kept: KeptVersions,
}

impl RetentionRecord {
    /// Returns what this operator retains of `state`. `configured_policy` stands in for a policy that was not logged, and
    /// raises one that was.
    pub(super) fn derive_state(
        &self,
        configured_policy: Option<RetentionPolicy>,
        max_staleness: u32,
        state: &Checkpoint,
    ) -> RetentionState {
        let policy = self.policy.or(configured_policy).unwrap_or_default();
        if state.summary.extension_v4.losses.first_listed_round > Round(0) {
            // The lost blocks went past the upgrade, so their last record has the values that were changed since.
            let options = state.summary.extension.changes.parameters.map(|changed| changed.options).unwrap_or_default();
            let policy = policy.unite_with(configured_policy.unwrap_or(policy)).apply_options(options);
            return RetentionState { policy, undeleted: self.undeleted.clone() };
        }
        // The releases of the first rules, which marked no hours, deleted all but the latest `retained_lists` lists.
        let first_marked = state.hour_marks.first().map_or(state.summary.counters.next_version, |mark| mark.version);
        let mut deleted_end = Version(first_marked.0.saturating_sub(count_recent_lists(policy, max_staleness)));
        // A logged policy may have been lowered since then, so its release must also have found the lists to be gone.
        if self.policy.is_some() {
            deleted_end = deleted_end.min(self.missing_list_end);
        }
        let mut undeleted = self.undeleted.clone();
        undeleted.first_listed_version = undeleted.first_listed_version.max(deleted_end);
        let mut retention = RetentionState { policy, undeleted };
        if let Some(raised) = configured_policy.map(|other| policy.unite_with(other)).filter(|raised| *raised != policy)
        {
            retention.apply_options(raised.into(), max_staleness, state);
        }
        retention
    }
}
