//! The checkers. Each compares the history with what the operators published, and does no I/O.

mod cordons;
mod delays;
mod fetches;
mod outages;
#[cfg(test)]
pub(crate) mod tests;
mod uploads;
mod versions;

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use duet_protocol::{Digest, Round, UploadId, Version, VersionRecord};
use rayon::prelude::*;
use serde::Serialize;

pub(crate) use self::delays::estimate_seals_us;
use crate::fingerprint::Fingerprint;
use crate::history::History;
use crate::scenario::Expectations;

/// One broken run can violate a check for every upload. The first few show the cause.
const MAX_EXAMPLE_COUNT: usize = 5;

/// The input of the checkers.
#[derive(Clone)]
pub(crate) struct Evidence {
    pub history: History,
    pub expectations: Expectations,
    /// What each operator served, for consecutive versions.
    pub leader_versions: BTreeMap<Version, Download>,
    pub helper_versions: BTreeMap<Version, Download>,
    /// For each fetch, the checksum of its rows in the leader's copy of its version, if that version exists.
    pub expected_crc32s: Vec<Option<u32>>,
    /// The number of restores that the administrators approved, if it is known.
    pub restore_count: Option<u64>,
    /// The run's last round, if it is too small to be sealed.
    pub open_round: Option<OpenRound>,
}

/// A round that is below its minimum size. It has no list yet, so its acks cannot be checked against one.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct OpenRound {
    /// The round.
    pub round: Round,
    /// The uploads that the leader's ledger has in it.
    pub upload_count: u32,
    /// The uploads that a seal requires.
    pub min_round_size: u32,
}

impl fmt::Display for OpenRound {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { round, upload_count, min_round_size } = self;
        write!(
            output,
            "round {round} cannot be sealed: it has {upload_count} uploads, and min_round_size={min_round_size}"
        )
    }
}

/// A summary of one version as one operator served it.
#[derive(Clone)]
pub(crate) struct Download {
    /// Signed by both operators.
    pub record: VersionRecord,
    /// The hash of the downloaded rows.
    pub model_hash: Digest,
    /// Absent if that round is not checked.
    pub source: Option<SourceRound>,
}

/// The round that produced a version.
#[derive(Clone)]
pub(crate) struct SourceRound {
    pub round: Round,
    pub list: Vec<UploadId>,
    /// The fingerprint of what the round's operator updates add.
    pub operator_sum: Fingerprint,
    /// The fingerprint of this version minus the preceding one and the operators' noise.
    pub difference: Fingerprint,
}

/// A check that failed.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// The name of the check, which starts with its promise.
    pub check: &'static str,
    /// How often the check failed.
    pub count: usize,
    /// The first cases.
    pub examples: Vec<String>,
}

/// Describes every case in which a property does not hold.
type Checker = fn(&Evidence) -> Vec<String>;

const CHECKERS: [(&str, Checker); 21] = [
    ("p1_acked_uploads_are_listed", uploads::check_acks),
    ("p1_no_upload_is_listed_twice", uploads::check_uniqueness),
    ("p1_only_valid_uploads_are_listed", uploads::check_validity),
    ("p1_valid_uploads_are_not_rejected", uploads::check_rejections),
    ("p1_operator_updates_are_listed_once", versions::check_operator_updates),
    ("p2_operators_agree", versions::check_agreement),
    ("p2_records_match_the_data", versions::check_records),
    ("p2_sums_are_exact", versions::check_sums),
    ("p2_heads_never_roll_back", versions::check_head_order),
    ("p2_heads_match_the_records", versions::check_head_hashes),
    ("p3_fetches_never_go_back", fetches::check_order),
    ("p3_fetched_rows_match_their_version", fetches::check_rows),
    ("p4_no_ack_in_an_outage", outages::check_acks),
    ("p4_rounds_pause_in_an_outage", outages::check_publications),
    ("expect_max_refusal_seconds", outages::check_refusals),
    ("expect_max_publish_seconds", delays::check_publications),
    ("expect_max_phone_seconds", delays::check_phones),
    ("expect_max_ack_gap_seconds", delays::check_ack_gaps),
    ("expect_cordoned", cordons::check_required),
    ("expect_never_cordoned", cordons::check_forbidden),
    ("expect_error_codes", uploads::check_error_codes),
];

impl Evidence {
    /// Runs every checker.
    pub fn find_violations(&self) -> Vec<Violation> {
        let run = |(check, checker): (&'static str, Checker)| {
            let cases = checker(self);
            let count = cases.len();
            (count > 0).then(|| Violation {
                check,
                count,
                examples: cases.into_iter().take(MAX_EXAMPLE_COUNT).collect(),
            })
        };
        CHECKERS.into_par_iter().filter_map(run).collect()
    }

    /// Returns the rounds as the leader published them, in order.
    pub fn list_rounds(&self) -> impl Iterator<Item = &SourceRound> {
        self.leader_versions.values().filter_map(|download| download.source.as_ref())
    }

    /// Maps each recorded upload's ID to its index in the history.
    pub fn index_uploads(&self) -> HashMap<UploadId, usize> {
        self.history.uploads.iter().enumerate().map(|(index, upload)| (upload.id, index)).collect()
    }

    /// Returns every list entry with its round.
    fn list_entries(&self) -> impl Iterator<Item = (UploadId, Round)> {
        self.list_rounds().flat_map(|source| source.list.iter().map(|id| (*id, source.round)))
    }
}
