//! How an operator finds a worker that is alive but does not do its work, and how calls avoid a broken link.
//!
//! The primary runs the [`FailureDetector`] and the [`LinkTable`], and each worker one [`RouteSelector`] for each operator.
//! Work is late only if it takes several times as long as the same work elsewhere, so a cluster that is slow as a whole has no faults.

mod detector;
mod links;
mod routes;

use std::fmt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
pub use detector::FailureDetector;
pub use links::{Candidate, LinkReport, LinkTable};
pub use routes::{LinkState, Route, RouteSelector};
use serde::Serialize;

/// Why a worker is suspected or cordoned. The variants are ordered from the most harmful to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// A recomputation has proved one of its results wrong.
    WrongResult,
    /// Its disk returns errors other than a lack of space.
    DiskFailed,
    /// Other workers of its operator cannot connect to it, directly or through a proxy.
    Unreachable,
    /// Its process runs for a far smaller share of the time than its peers'. That also makes its disk look slow.
    Stalled,
    /// Its disk operations hang, or take far longer than its peers'.
    SlowDisk,
    /// It cannot connect to the other operator, and its peers can.
    PeerUnreachable,
    /// It is repeatedly late with work that its peers finish in time.
    MissedLeases,
    /// Its tasks fail far more often than its peers'.
    TaskFailed,
}

impl Fault {
    /// Returns whether the [`LinkTable`] decides this fault.
    pub fn is_link_fault(self) -> bool {
        matches!(self, Self::Unreachable | Self::PeerUnreachable)
    }
}

/// The length of a worker's latest cordon. The worker keeps it for the next primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CordonPeriod {
    /// The least duration, which the next cordon doubles.
    pub duration_ms: u32,
    /// The time since its start.
    pub elapsed_ms: u32,
}

impl CordonPeriod {
    /// Returns this period as it is after `elapsed`.
    pub fn add_elapsed_time(self, elapsed: Duration) -> Self {
        Self { elapsed_ms: self.elapsed_ms.saturating_add(elapsed.as_millis().try_into().unwrap_or(u32::MAX)), ..self }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::WrongResult => "it computed a wrong result",
            Self::DiskFailed => "its disk returns errors",
            Self::Unreachable => "other workers cannot connect to it",
            Self::SlowDisk => "its disk is slow or hangs",
            Self::Stalled => "its process rarely runs",
            Self::PeerUnreachable => "it cannot connect to the other operator",
            Self::MissedLeases => "it is late with its work",
            Self::TaskFailed => "its tasks fail",
        })
    }
}
