//! The plausibility guard: a public test, in integers, of what the phones of a round added to each row.
//!
//! A change that honest phones cannot make fails at once. One that is only unlike the row's history, in its number of
//! contributions or in their values, makes the row a *suspect*. A suspect fails if the next round is unlike it too,
//! because a real change of taste lasts and one upload does not. `docs/guard.md` describes each test.

mod bounds;
mod change;
mod round;
mod volume;

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::bounds::{RuleBounds, StepBounds};
use self::change::Change;
pub use self::round::RoundCheck;
use self::volume::{RoundSize, Volume};
use crate::{Mark, Row, Rule, Settings};

/// The guard's result for a row depends only on the rows of its block. Any division of the catalog at multiples of this
/// row count therefore gives the same result.
pub const GUARD_BLOCK_ROWS: usize = 1024;

const STATE_FORMAT_VERSION: u8 = 1;

/// Tests changes against the bounds of one training rule.
#[derive(Clone, Debug)]
pub struct Guard {
    bounds: RuleBounds,
}

/// What the guard remembers of consecutive rows, such as a shard. The default is the state before any guarded round.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GuardState {
    /// The number of rounds that were tested.
    round_count: u64,
    /// The recent volume of each row.
    histories: Vec<Volume>,
    /// For each block, the last round's contributions to rows that are not suspects.
    block_counts: Vec<u64>,
    suspects: BTreeMap<u32, Suspect>,
    marks: BTreeMap<u32, Mark>,
}

/// An unusual change that awaits the evidence of a later round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Suspect {
    round: u64,
    round_size: RoundSize,
    change: Change<Row>,
    surge: Option<Surge>,
}

/// A `volume` far above the `reference` that the row's past suggests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Surge {
    volume: Volume,
    reference: Volume,
    /// The margin of [`RoundSize::is_surge`] that a row must exceed to fail on its own.
    margin: u64,
}

impl Guard {
    /// Returns the guard of a rule with the given `bounds`.
    pub fn new(bounds: RuleBounds) -> Self {
        Self { bounds }
    }

    /// Returns the guard of a deployment, or `None` if its app supplies the rule.
    pub fn from_settings(settings: &Settings) -> Option<Self> {
        match settings.rule {
            Rule::BuiltIn => Some(Self::new(RuleBounds::from_settings(settings))),
            Rule::AppSupplied => None,
        }
    }

    /// Returns the bounds that the guard enforces.
    pub fn get_bounds(&self) -> &RuleBounds {
        &self.bounds
    }

    /// Starts to advance `state`, which covers `row_count` rows, by a `round` that has `upload_count` uploads of phones.
    /// The caller passes every row to [`RoundCheck::inspect_row`] once, and then calls [`RoundCheck::finish`].
    pub fn start_round<'a>(
        &'a self,
        state: &'a mut GuardState,
        round: u64,
        upload_count: u32,
        row_count: usize,
    ) -> RoundCheck<'a> {
        RoundCheck::new(&self.bounds, state, round, upload_count, row_count)
    }
}

impl GuardState {
    /// Returns the stored form of the state.
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(&(STATE_FORMAT_VERSION, self)).expect("the state has a Borsh encoding")
    }

    /// Decodes the output of [`Self::encode`]. No bytes stand for the default.
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        match bytes {
            [] => Ok(Self::default()),
            [STATE_FORMAT_VERSION, fields @ ..] => borsh::from_slice(fields),
            [version, ..] => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("the guard's state has the format version {version}, expected {STATE_FORMAT_VERSION}"),
            )),
        }
    }

    /// Returns the marks by row index.
    pub fn get_marks(&self) -> &BTreeMap<u32, Mark> {
        &self.marks
    }

    /// Discards the suspected change of the row `index`, whose value the operators have replaced.
    pub fn forget_row(&mut self, index: u32) {
        self.suspects.remove(&index);
    }
}
