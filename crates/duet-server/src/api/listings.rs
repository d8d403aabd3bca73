//! The calls with which coordinators complete their tables of listings.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_io::Payload;
use duet_protocol::{LastListing, Round};

use super::method::{COORDINATOR, PEER_COORDINATOR, define_methods};

define_methods! {
    /// Returns the coverage of this coordinator's table, or `None` while it loads.
    Coordinator GetListingCoverage {} -> Option<ListingCoverage>, callers: [COORDINATOR];
    /// Returns one page of this coordinator's listings in `rounds`, whether or not its table is complete.
    Coordinator ReadListingPage { rounds: Range<Round>, start_bucket: u16 } -> ListingPage, callers: [COORDINATOR], bulk: true;
    /// Does the same for the other operator, once this primary's table has all that its own operator can supply.
    Primary ReadPeerListingPage { rounds: Range<Round>, start_bucket: u16 } -> ListingPage,
        callers: [PEER_COORDINATOR], bulk: true;
}

/// The latest listed upload of one subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    /// Its round, and the subject's number of uploads.
    pub last: LastListing,
    /// The first bytes of its ID. They are unknown if release 0.5.0 recorded it, or if an abandonment has let the subject
    /// upload twice in that round.
    pub upload_prefix: Option<[u8; 8]>,
}

/// The rounds of which a table has every listing that still exists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ListingCoverage {
    /// The table is new or from release 0.5.0, and has not been compared with the other coordinators'.
    #[default]
    Unknown,
    /// All rounds before this one.
    Before(Round),
}

/// A part of a table.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListingPage {
    /// The listings, as in the table's file.
    pub records: Payload,
    /// The start of the next page, if there is one.
    pub next_bucket: Option<u16>,
    /// The table's coverage when the page was read.
    pub coverage: ListingCoverage,
}
