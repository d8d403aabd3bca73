//! What a scenario requires beyond the promises.

use anyhow::Result;
use duet_protocol::http::ErrorCode;
use serde::Deserialize;

use super::{MAX_SECONDS, check_range};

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
    /// Each of these error codes must have answered at least one upload attempt.
    pub error_codes: Vec<ErrorCode>,
}

impl Expectations {
    pub(super) fn validate(&self) -> Result<()> {
        for (key, seconds) in [
            ("expect.max_refusal_seconds", self.max_refusal_seconds),
            ("expect.max_publish_seconds", self.max_publish_seconds),
            ("expect.max_phone_seconds", self.max_phone_seconds),
            ("expect.max_ack_gap_seconds", self.max_ack_gap_seconds),
        ] {
            check_range(key, seconds.unwrap_or(0.0), 0.0, MAX_SECONDS)?;
        }
        Ok(())
    }
}
