//! What the guard remembers between rounds, and its stored form.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::change::Change;
use super::limits::RowTerms;
use super::raters::RaterHistory;
use super::traffic::Traffic;
use super::volume::Volume;
use crate::{Mark, Row};

const FORMAT_VERSION: u8 = 2;
const FORMAT_VERSION_1: u8 = 1;

/// What the guard remembers of consecutive rows, such as a shard. The default is the state before any guarded round.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GuardState {
    /// The first version that `terms` covers.
    pub(super) first_version: Option<u64>,
    /// For each row, its terms in the current period of `max_staleness` versions and in the preceding one.
    pub(super) terms: Vec<[RowTerms; 2]>,
    pub(super) traffic: Traffic,
    /// The history of each row. It is empty in the differential-privacy mode, where no phone judges a row's rate.
    pub(super) rater_histories: Vec<RaterHistory>,
    /// The number of rounds in the current period of those histories.
    pub(super) period_round_count: u32,
    /// Unusual values that await the evidence of a later round, each with its own round.
    pub(super) suspects: BTreeMap<u32, (u64, Change<Row>)>,
    pub(super) reversal_marks: BTreeMap<u32, Mark>,
}

#[derive(BorshDeserialize)]
struct GuardStateV1 {
    _round_count: u64,
    volumes: Vec<Volume>,
    _block_counts: Vec<u64>,
    _suspects: BTreeMap<u32, SuspectV1>,
    marks: BTreeMap<u32, Mark>,
}

type SuspectV1 = (u64, u32, [Row; 2], u64, Option<(u16, u16, u64)>);

impl GuardState {
    /// Returns the stored form of the state.
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(&(FORMAT_VERSION, self)).expect("the state has a Borsh encoding")
    }

    /// Decodes the output of [`Self::encode`], of this format version or the first. No bytes stand for the default.
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        match bytes {
            [] => Ok(Self::default()),
            [FORMAT_VERSION, fields @ ..] => borsh::from_slice(fields),
            [FORMAT_VERSION_1, fields @ ..] => {
                let GuardStateV1 { volumes, marks, .. } = borsh::from_slice(fields)?;
                Ok(Self { traffic: Traffic::from_peaks(volumes), reversal_marks: marks, ..Self::default() })
            }
            [version, ..] => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("the guard's state has the format version {version}, expected at most {FORMAT_VERSION}"),
            )),
        }
    }

    /// Records that the operators have replaced the value of the row `index` in `round`.
    pub fn record_restore(&mut self, index: u32, round: u64) {
        self.suspects.remove(&index);
        self.traffic.record_restore(index, round);
    }
}
