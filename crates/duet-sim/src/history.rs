//! What the phones sent and got back, and what happened to the cluster meanwhile. Times are microseconds.

use std::collections::BTreeMap;
use std::fmt;

use duet_local::NodeId;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Digest, Party, Round, UploadId, Version};
use duet_server::MemoryRegion;
use serde::{Deserialize, Serialize};

use crate::fingerprint::Fingerprint;
use crate::scenario::Action;

/// Everything that the checkers know from outside the cluster.
#[derive(Clone, Default)]
pub(crate) struct History {
    pub fetches: Vec<Fetch>,
    pub failed_fetches: Vec<FailedFetch>,
    pub uploads: Vec<Upload>,
    pub attempts: Vec<Attempt>,
    /// When each version was first seen to be published.
    pub publications_us: BTreeMap<Version, u64>,
    /// The largest session with no retry.
    pub traffic: Traffic,
    /// The rounds that were sealed on request, and when.
    pub requested_seals_us: BTreeMap<Round, u64>,
    /// The CPU time that had been used when each version was seen to be published.
    pub cpu_samples: BTreeMap<Version, CpuSample>,
    pub faults: Vec<FaultInterval>,
    pub cordons: Vec<Cordon>,
    pub heads: Vec<Head>,
}

/// Identifies a phone among all machines of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub(crate) struct PhoneId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) struct Interval {
    pub start_us: u64,
    pub end_us: u64,
}

/// A successful fetch of all the phone's rated rows. The interval includes its retries.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Fetch {
    pub phone: PhoneId,
    pub interval: Interval,
    /// The round whose new hits the phone also rated.
    pub hit_round: Option<Round>,
    /// The number of growths whose rows the phone may have rated.
    pub growth_count: usize,
    pub version: Version,
    pub crc32: u32,
}

/// One attempt of a fetch that returned no rows.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct FailedFetch {
    pub end_us: u64,
    pub result: AttemptResult,
}

#[derive(Clone)]
pub(crate) struct Upload {
    pub phone: PhoneId,
    pub id: UploadId,
    pub fingerprint: Fingerprint,
    pub kind: UploadKind,
}

/// What the operators must make of an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum UploadKind {
    Valid,
    Malformed,
    Truncated,
    OneSided,
    /// The range check must reject it.
    OutOfRange,
    /// It has impossible values in a few rows. The range check rejects it only if it covers one of them.
    Forged,
}

impl UploadKind {
    /// Returns whether such an upload may be acked and listed.
    pub fn may_be_listed(self) -> bool {
        matches!(self, Self::Valid | Self::Forged)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Attempt {
    /// The index in [`History::uploads`].
    pub upload_index: usize,
    pub interval: Interval,
    pub result: AttemptResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AttemptResult {
    Acked(Round),
    /// The code is absent if no worker could be reached.
    Refused(Option<ErrorCode>),
    Rejected(Option<ErrorCode>),
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// User and system time since the start.
#[derive(Clone, Copy)]
pub(crate) struct CpuSample {
    pub server_seconds: f64,
    pub simulator_seconds: f64,
}

/// A fault that was fully in force from `start_us` to `end_us`.
#[derive(Clone)]
pub(crate) struct FaultInterval {
    pub action: Action,
    pub memory: Option<MemoryRegion>,
    pub target: String,
    pub nodes: Vec<NodeId>,
    pub peers: Option<FaultPeers>,
    pub start_us: u64,
    pub end_us: Option<u64>,
    pub is_outage: bool,
    /// Whether phones could reach all the leader's workers.
    pub is_leader_reachable: bool,
}

/// The other ends of the links to which a partition was limited.
#[derive(Clone)]
pub(crate) struct FaultPeers {
    pub target: String,
    pub nodes: Vec<NodeId>,
}

/// A worker that its operator's status showed as cordoned from `start_us` on.
#[derive(Clone)]
pub(crate) struct Cordon {
    pub node: NodeId,
    /// As in the JSON form of the status.
    pub reason: String,
    pub start_us: u64,
}

/// One operator's answer to a linearizable query for its latest version.
#[derive(Clone)]
pub(crate) struct Head {
    pub party: Party,
    pub interval: Interval,
    pub version: Version,
    pub model_hash: Digest,
}

impl History {
    /// Appends the history of another machine.
    pub fn merge(&mut self, other: Self) {
        self.fetches.extend(other.fetches);
        self.failed_fetches.extend(other.failed_fetches);
        let shift = |attempt: Attempt| Attempt { upload_index: attempt.upload_index + self.uploads.len(), ..attempt };
        self.attempts.extend(other.attempts.into_iter().map(shift));
        self.uploads.extend(other.uploads);
        for (version, time_us) in other.publications_us {
            let earliest_us = self.publications_us.entry(version).or_insert(u64::MAX);
            *earliest_us = time_us.min(*earliest_us);
        }
        self.traffic.keep_maximum(other.traffic);
    }

    /// Returns the attempts that were acked, each with its round.
    pub fn list_acks(&self) -> impl Iterator<Item = (&Attempt, Round)> {
        self.attempts.iter().filter_map(|attempt| match attempt.result {
            AttemptResult::Acked(round) => Some((attempt, round)),
            _ => None,
        })
    }

    /// Returns, for each upload, when its first ack arrived.
    pub fn list_first_acks_us(&self) -> Vec<Option<u64>> {
        let mut acks_us = vec![None; self.uploads.len()];
        for (attempt, _) in self.list_acks() {
            let ack_us = acks_us[attempt.upload_index].get_or_insert(u64::MAX);
            *ack_us = attempt.interval.end_us.min(*ack_us);
        }
        acks_us
    }

    /// Returns, for each upload that was acked, the interval from its first attempt to its first ack.
    pub fn list_upload_intervals(&self) -> Vec<Option<Interval>> {
        let bounds = self.list_upload_starts_us().into_iter().zip(self.list_first_acks_us());
        bounds.map(|(start_us, ack_us)| Some(Interval { start_us, end_us: ack_us? })).collect()
    }

    /// Returns, for each upload, the time at which its first attempt started.
    pub fn list_upload_starts_us(&self) -> Vec<u64> {
        let mut starts_us = vec![u64::MAX; self.uploads.len()];
        for attempt in &self.attempts {
            starts_us[attempt.upload_index] = starts_us[attempt.upload_index].min(attempt.interval.start_us);
        }
        starts_us
    }
}

impl Interval {
    pub fn get_duration_us(self) -> u64 {
        self.end_us.saturating_sub(self.start_us)
    }
}

impl AttemptResult {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Acked(_) => "acked",
            Self::Refused(_) => "refused",
            Self::Rejected(_) => "rejected",
            Self::Unknown => "unknown",
        }
    }

    pub fn get_code(self) -> Option<ErrorCode> {
        match self {
            Self::Refused(code) | Self::Rejected(code) => code,
            Self::Acked(_) | Self::Unknown => None,
        }
    }
}

impl Traffic {
    pub fn keep_maximum(&mut self, other: Self) {
        self.sent_bytes = self.sent_bytes.max(other.sent_bytes);
        self.received_bytes = self.received_bytes.max(other.received_bytes);
    }
}

impl FaultInterval {
    pub fn contains(&self, interval: Interval) -> bool {
        self.start_us <= interval.start_us && self.end_us.is_none_or(|end_us| interval.end_us <= end_us)
    }
}

impl fmt::Display for FaultInterval {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:8.2} s  {:?} {}", self.start_us as f64 / 1e6, self.action, self.target)?;
        match self.nodes[..] {
            [node] if node.to_string() != self.target => write!(formatter, " ({node})")?,
            _ => {}
        }
        self.memory.map_or(Ok(()), |region| write!(formatter, " in {region:?}"))?;
        self.peers.as_ref().map_or(Ok(()), |peers| write!(formatter, " from {}", peers.target))
    }
}
