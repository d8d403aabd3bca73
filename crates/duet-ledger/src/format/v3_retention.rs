//! What format 3 stored about retention, which each operator chose alone.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::Version;

use super::transcode;

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetentionPolicy {
    retained_models: u64,
    retained_hourly_models: u32,
    retained_daily_models: u32,
    retained_lists: u64,
    retained_list_days: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct MissingVersions {
    pub(super) list_end: Version,
    models: BTreeSet<Version>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Eviction {
    end: Version,
    worker_count: u32,
    is_suspended: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeptVersions {
    first_listed_version: Version,
    first_recent_version: Version,
    periodic_versions: BTreeSet<Version>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetentionRecord {
    policy: Option<RetentionPolicy>,
    unconfirmed_list_end: Version,
    kept: KeptVersions,
    missing: MissingVersions,
    peer_kept: Option<KeptVersions>,
    eviction: Eviction,
    eviction_version: Version,
}

impl From<RetentionRecord> for crate::chain::RetentionRecord {
    fn from(RetentionRecord { policy, kept, missing, peer_kept, .. }: RetentionRecord) -> Self {
        Self {
            policy: transcode(&policy),
            undeleted: transcode(&kept),
            missing_list_end: missing.list_end,
            peer_kept: peer_kept.as_ref().map(transcode).unwrap_or_default(),
        }
    }
}
