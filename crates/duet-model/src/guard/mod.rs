//! The plausibility guard: a public test, in integers, of what the phones of a round added to each row.
//!
//! A change that honest phones cannot make fails at once. One that is only unlike the row's history, in its number of
//! contributions or in their values, makes the row a *suspect*. A suspect fails if the next round is unlike it too,
//! because a real change of taste lasts and one upload does not. `docs/guard.md` describes each test.

mod bounds;
mod change;
mod volume;

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::bounds::{RuleBounds, StepBounds};
use self::change::{Change, Verdict, get_count};
use self::volume::{RoundSize, Volume};
use crate::{Mark, Row, Rule, Settings};

/// The guard's result for a row depends only on the rows of its block. Any division of the catalog at multiples of this
/// row count therefore gives the same result.
pub const GUARD_BLOCK_ROWS: usize = 1024;

/// The margin of [`RoundSize::is_surge`], which is 6 standard deviations of a Poisson count.
const SURGE_MARGIN: u64 = 3;
/// The margin while the history has fewer than [`MIN_HISTORY_ROUND_COUNT`] rounds, and so excuses no chance surge.
const INITIAL_SURGE_MARGIN: u64 = 5;
const MIN_HISTORY_ROUND_COUNT: u64 = 2;
/// A mark stays for this many epochs after its reversal, so that phones learn which contributions were cancelled.
const MARK_EPOCH_COUNT: u64 = 4;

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
    /// For each block, the last round's contributions to rows that are not suspects, for each 2^16 uploads.
    block_rates: Vec<u64>,
    suspects: BTreeMap<u32, Suspect>,
    marks: BTreeMap<u32, Mark>,
}

/// An unusual change that awaits the evidence of a later round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Suspect {
    round: u64,
    round_size: RoundSize,
    change: Change<Row>,
    /// If the change has far more contributions than the history, their volume and the margin that it exceeded.
    surge: Option<(Volume, u64)>,
}

/// The guard's work on one round.
pub struct RoundCheck<'a> {
    bounds: &'a RuleBounds,
    state: &'a mut GuardState,
    round: u64,
    upload_count: u64,
    round_size: RoundSize,
    /// For each block, the contributions to rows that were not suspects before this round, and that are not after it.
    block_counts: Vec<[u64; 2]>,
    /// The suspects of earlier rounds, each with its row's index and change in this round.
    witnessed: Vec<(u32, Suspect, Change<Row>)>,
    reversals: Vec<(u32, Row)>,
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
        let block_count = row_count.div_ceil(GUARD_BLOCK_ROWS);
        state.histories.resize(row_count, Volume::default());
        state.block_rates.resize(block_count, 0);
        RoundCheck {
            bounds: &self.bounds,
            state,
            round,
            upload_count: upload_count.into(),
            round_size: RoundSize::new(upload_count.into()),
            block_counts: vec![[0; 2]; block_count],
            witnessed: Vec::new(),
            reversals: Vec::new(),
        }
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

impl RoundCheck<'_> {
    /// Tests the phones' `sum` for the row `index`, operators' noise included. `base` is the row that it is added to,
    /// which includes the reversal that the preceding round returned.
    pub fn inspect_row(&mut self, index: u32, base: &Row, sum: &Row) {
        if self.upload_count == 0 {
            return;
        }
        let change = Change::new(self.bounds, self.upload_count, base, sum);
        let verdict = change.judge_values(self.bounds, self.upload_count);
        if verdict == Verdict::Impossible {
            return self.reverse_changes(index, (self.round, base), change);
        }
        // Phones leave out a row with a pending mark, so this round says nothing about its usual traffic.
        let is_withheld = self.state.marks.get(&index).is_some_and(|mark| mark.is_pending());
        let [min_count, _] = self.bound_contribution_count(change);
        let block_counts = &mut self.block_counts[index as usize / GUARD_BLOCK_ROWS];
        if !is_withheld {
            match self.state.suspects.remove(&index) {
                Some(suspect) => return self.witnessed.push((index, suspect, change.copy_rows())),
                None => block_counts[0] += min_count,
            }
        }
        self.accept_change(index, change, verdict, is_withheld);
    }

    /// Judges the suspects of earlier rounds. Returns the index of each row that failed, in order, with the value that
    /// the next round must add to it. Those rows now have pending marks, and no others do.
    pub fn finish(mut self) -> Vec<(u32, Row)> {
        for (index, suspect, change) in std::mem::take(&mut self.witnessed) {
            let change = change.as_ref();
            if self.is_refuted(index, &suspect, change) {
                self.reverse_changes(index, (suspect.round, &suspect.change.base), change);
                continue;
            }
            let history = &mut self.state.histories[index as usize];
            *history = suspect.surge.map_or(*history, |(volume, _)| volume);
            self.accept_change(index, change, change.judge_values(self.bounds, self.upload_count), false);
        }
        if self.upload_count > 0 {
            self.state.round_count += 1;
            self.state.block_rates = self.block_counts.iter().map(|counts| self.compute_rate(counts[1])).collect();
        }
        self.state.marks.retain(|_, mark| {
            let age = mark.count_rounds_until(self.round);
            if age > 0 {
                mark.clear_pending();
            }
            u64::from(age) <= (MARK_EPOCH_COUNT * self.bounds.rounds_per_epoch).min(Mark::MAX_AGE)
        });
        self.reversals.sort_unstable_by_key(|&(index, _)| index);
        self.reversals
    }

    /// Makes the row a suspect if `change` is unusual, and adds a usual volume to its history.
    fn accept_change(&mut self, index: u32, change: Change<&Row>, verdict: Verdict, is_withheld: bool) {
        let [min_count, _] = self.bound_contribution_count(change);
        let Self { round, round_size, .. } = *self;
        let volume = round_size.measure_volume(min_count);
        let margin = if self.state.round_count < MIN_HISTORY_ROUND_COUNT { INITIAL_SURGE_MARGIN } else { SURGE_MARGIN };
        let history = &mut self.state.histories[index as usize];
        // The raters of a row that becomes frequent again all repeat, possibly for one round only.
        let is_surge = round_size.is_surge(volume, *history, margin) && {
            let repeat_volume = round_size.measure_volume(self.bounds.estimate_repeat_count(change.base));
            round_size.is_surge(volume, repeat_volume, margin)
        };
        if !is_surge && !is_withheld {
            *history = history.advance_history(volume);
        }
        if is_surge || verdict == Verdict::Unusual {
            let surge = is_surge.then_some((volume, margin));
            let suspect = Suspect { round, round_size, change: change.copy_rows(), surge };
            self.state.suspects.entry(index).or_insert(suspect);
        } else {
            self.block_counts[index as usize / GUARD_BLOCK_ROWS][1] += min_count;
        }
    }

    /// Returns whether `change`, the row's next one, shows that the suspected change did not last.
    fn is_refuted(&self, index: u32, suspect: &Suspect, change: Change<&Row>) -> bool {
        let [min_volume, max_volume] =
            self.bound_contribution_count(change).map(|count| self.round_size.measure_volume(count));
        // The smaller round has the larger sampling error.
        let round_size = self.round_size.min(suspect.round_size);
        let has_surge_ended =
            suspect.surge.is_some_and(|(volume, margin)| round_size.is_surge(volume, max_volume, margin));
        // The raters of a real hit can differ from the row's earlier ones in any way.
        let is_hit = self.state.round_count > MIN_HISTORY_ROUND_COUNT
            && suspect.surge.is_some()
            && self.round_size.is_surge(min_volume, self.state.histories[index as usize], SURGE_MARGIN);
        has_surge_ended && !self.can_honest_surge_end(index, suspect.round)
            || !is_hit && suspect.change.as_ref().is_contradicted_by(change, self.bounds)
    }

    /// Returns whether honest phones can have made a surge in `surge_round` that this round lacks.
    fn can_honest_surge_end(&self, index: u32, surge_round: u64) -> bool {
        let RuleBounds { rounds_per_epoch, max_count_noise, .. } = *self.bounds;
        let is_first_epoch = surge_round < rounds_per_epoch;
        if max_count_noise.is_some() {
            // Only first contributions are counted, and every phone can make them in the same round.
            return is_first_epoch || rounds_per_epoch == 1;
        }
        // A new phone sends many rows in the first epoch, so a round with fewer new phones has less traffic in all rows.
        let block = index as usize / GUARD_BLOCK_ROWS;
        is_first_epoch && 4 * self.compute_rate(self.block_counts[block][0]) <= 3 * self.state.block_rates[block]
    }

    /// Returns the least and the most contributions that `change` counts, given the operators' noise.
    fn bound_contribution_count(&self, change: Change<&Row>) -> [u64; 2] {
        match self.bounds.max_count_noise {
            Some(noise) => [get_count(change.sum).saturating_sub(noise), get_count(change.sum) + noise],
            None => [change.contribution_count; 2],
        }
    }

    fn compute_rate(&self, contribution_count: u64) -> u64 {
        (contribution_count << 16) / self.upload_count
    }

    /// Marks the row, and returns it from its value after `change` to `original`, its value before `first_round`.
    fn reverse_changes(&mut self, index: u32, (first_round, original): (u64, &Row), change: Change<&Row>) {
        let get_lane = |lane: usize| original[lane].wrapping_sub(change.base[lane]).wrapping_sub(change.sum[lane]);
        self.reversals.push((index, std::array::from_fn(get_lane)));
        self.state.marks.insert(index, Mark::new(first_round, self.round));
    }
}
