//! The unit in which workers store the version records.
//!
//! A checkpoint has only the latest 256 records. If each operator adopts one in turn, only the pages hold the others. They
//! also hold the records of lost blocks.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::Version;

/// Half of the records in a checkpoint, which leaves a worker as many rounds to store a complete page.
pub(crate) const RECORDS_PER_PAGE: u64 = 128;

/// The index of a run of 128 versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RecordPage(pub u64);

impl RecordPage {
    pub(crate) fn from_version(version: Version) -> Self {
        Self(version.0 / RECORDS_PER_PAGE)
    }

    pub(crate) fn get_versions(self) -> Range<Version> {
        let start = self.0.saturating_mul(RECORDS_PER_PAGE);
        Version(start)..Version(start.saturating_add(RECORDS_PER_PAGE))
    }
}
