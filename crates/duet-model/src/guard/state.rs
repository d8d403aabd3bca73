//! What the guard remembers between rounds, and its stored form.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::checked_rows::{CheckPeriod, CheckedRows};
use super::raters::RaterHistory;
use super::splice::Splice;
use super::traffic::{HistoryLength, Traffic};
use super::volume::Volume;
use crate::{Mark, Row};

const FORMAT_VERSION: u8 = 3;
const FORMAT_VERSION_2: u8 = 2;
const FORMAT_VERSION_1: u8 = 1;

/// What the guard remembers of consecutive rows, such as a shard. The default is the state before any guarded round.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GuardState {
    /// It is stored first, so that [`Self::decode_checked_rows`] reads no other field.
    pub(super) checked_rows: CheckedRows,
    pub(super) history_length: HistoryLength,
    pub(super) traffic: Traffic,
    /// The history of each row. It is empty in the differential-privacy mode, which counts no contributions.
    pub(super) rater_histories: Vec<RaterHistory>,
    /// The number of rounds in the current period of those histories.
    pub(super) period_round_count: u32,
    pub(super) reversal_marks: BTreeMap<u32, Mark>,
}

/// The state of release 0.4.0.
#[derive(BorshDeserialize)]
struct GuardStateV2 {
    _first_version: Option<u64>,
    _terms: Vec<[u8; 4]>,
    traffic: Traffic,
    rater_histories: Vec<RaterHistory>,
    period_round_count: u32,
    _suspects: BTreeMap<u32, (u64, [Row; 2], u64)>,
    reversal_marks: BTreeMap<u32, Mark>,
}

/// The state of release 0.3.0.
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

    /// Decodes the output of [`Self::encode`], of this format version or an earlier one. No bytes stand for the default.
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        match bytes {
            [] => Ok(Self::default()),
            [FORMAT_VERSION, fields @ ..] => borsh::from_slice(fields),
            [FORMAT_VERSION_2, fields @ ..] => {
                let GuardStateV2 { traffic, rater_histories, period_round_count, reversal_marks, .. } =
                    borsh::from_slice(fields)?;
                let (checked_rows, history_length) = (CheckedRows::default(), HistoryLength::FULL);
                Ok(Self { checked_rows, history_length, traffic, rater_histories, period_round_count, reversal_marks })
            }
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

    /// Returns the checked rows of each period in an encoded state, as [`Self::get_checked_rows`] does, without decoding the
    /// rest of it. Periods without checked rows may be absent.
    pub fn decode_checked_rows(bytes: &[u8]) -> io::Result<BTreeMap<CheckPeriod, Vec<u32>>> {
        match bytes {
            [FORMAT_VERSION, fields @ ..] => Ok(CheckedRows::deserialize(&mut &*fields)?.0),
            _ => Ok(Self::decode(bytes)?.checked_rows.0),
        }
    }

    /// Returns the ascending indices of the public checked rows of `period`, which must hold this state's version or one of
    /// the `max_staleness` before it. They do not matter if every row is checked. A period
    /// has none if its first version is 0, or was built by 0.4.0 or under an app's own rule.
    pub fn get_checked_rows(&self, period: CheckPeriod) -> &[u32] {
        self.checked_rows.0.get(&period).map_or(&[], Vec::as_slice)
    }

    /// Appends the rows `indices` of `source` to this state, which covers `row_count` rows. Rows beyond the last appended
    /// one have no history.
    pub fn append_rows(&mut self, row_count: u32, source: &Self, indices: Range<u32>) {
        let splice = Splice { indices, row_count };
        for (&period, rows) in &source.checked_rows.0 {
            let rows = rows.iter().filter_map(|&index| splice.map_index(index));
            self.checked_rows.0.entry(period).or_default().extend(rows);
        }
        self.history_length = self.history_length.max(source.history_length);
        self.traffic.append_rows(&source.traffic, &splice);
        splice.append_values(&mut self.rater_histories, &source.rater_histories);
        self.period_round_count = self.period_round_count.max(source.period_round_count);
        splice.append_entries(&mut self.reversal_marks, &source.reversal_marks);
    }

    /// Records that the operators have replaced every lane of the row `index` in `round`, its counts included.
    pub fn record_restore(&mut self, index: u32, round: u64) {
        self.traffic.record_restore(index, round);
    }
}
