//! What a scenario requires beyond the promises.

use anyhow::{Result, ensure};
use duet_local::NodeRole;
use duet_protocol::http::ErrorCode;
use serde::Deserialize;

use super::{Cluster, MAX_SECONDS, Selector, Target, check_range};

/// Limits on what the faults may cost, and signs that a scenario exercised what it is meant to.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expectations {
    /// In an outage that leaves the leader's workers reachable, each attempt is refused within this time.
    pub max_refusal_seconds: Option<f64>,
    /// Each round is published within this time of its seal.
    pub max_publish_seconds: Option<f64>,
    /// Each successful fetch, and each acked upload, takes at most this long with its retries.
    pub max_phone_seconds: Option<f64>,
    /// While an upload waits for its ack, some upload is acked within this time.
    pub max_ack_gap_seconds: Option<f64>,
    /// Each of these workers must be cordoned at some time.
    pub cordoned: Vec<Target>,
    /// They must be cordoned for this reason, as the status names it.
    pub cordon_reason: Option<String>,
    /// No worker among these nodes may ever be cordoned, unless it is in `cordoned`.
    pub never_cordoned: Vec<Target>,
    /// Each of these error codes must have answered at least one upload attempt.
    pub error_codes: Vec<ErrorCode>,
}

impl Expectations {
    pub(super) fn validate(&self, cluster: &Cluster) -> Result<()> {
        for (key, seconds) in [
            ("expect.max_refusal_seconds", self.max_refusal_seconds),
            ("expect.max_publish_seconds", self.max_publish_seconds),
            ("expect.max_phone_seconds", self.max_phone_seconds),
            ("expect.max_ack_gap_seconds", self.max_ack_gap_seconds),
        ] {
            check_range(key, seconds.unwrap_or(0.0), 0.0, MAX_SECONDS)?;
        }
        for target in &self.cordoned {
            let is_worker = matches!(target.selector, Selector::Index(NodeRole::Worker, _));
            ensure!(is_worker, "expect.cordoned has {target}, expected single workers");
        }
        ensure!(
            self.cordon_reason.is_none() || !self.cordoned.is_empty(),
            "expect.cordon_reason requires expect.cordoned"
        );
        self.cordoned.iter().chain(&self.never_cordoned).try_for_each(|target| target.validate(cluster))
    }
}
