//! Judges the rows of one round, and the suspects of earlier rounds.

use super::change::{Change, ROOT_SCALE, Verdict, get_count};
use super::volume::{RoundSize, Volume};
use super::{GUARD_BLOCK_ROWS, GuardState, RuleBounds, Surge, Suspect};
use crate::{Mark, Row};

/// The margin of [`RoundSize::is_surge`], which is 6 standard deviations of a Poisson count.
const SURGE_MARGIN: u64 = 3 * ROOT_SCALE;
/// The margin while the history has fewer than [`MIN_HISTORY_ROUND_COUNT`] rounds, and so excuses no chance surge.
const INITIAL_SURGE_MARGIN: u64 = 5 * ROOT_SCALE;
const MIN_HISTORY_ROUND_COUNT: u64 = 2;
/// The *narrow* limits have the margin of a surge and the scatter of the bias divided by this. An honest row exceeds
/// them now and then, so they apply only to a *cluster*: many rows of one block that exceed them in the same round.
const NARROW_DIVISOR: u64 = 2;
/// A cluster has this many rows, and one more for each [`ROWS_PER_OUTLIER`] rows with several contributions.
const MIN_CLUSTER_SIZE: u64 = 10;
const ROWS_PER_OUTLIER: u64 = 64;
/// A mark stays for this many epochs after its reversal, so that phones learn which contributions were cancelled.
const MARK_EPOCH_COUNT: u64 = 4;

/// The guard's work on one round.
pub struct RoundCheck<'a> {
    bounds: &'a RuleBounds,
    narrow_bounds: RuleBounds,
    state: &'a mut GuardState,
    round: u64,
    upload_count: u64,
    round_size: RoundSize,
    blocks: Vec<BlockCounts>,
    /// The suspects of earlier rounds, each with its row's index and change in this round.
    due_suspects: Vec<(u32, Suspect, Change<Row>)>,
    reversals: Vec<(u32, Row)>,
}

/// Sums over the rows of one block in this round.
#[derive(Clone, Default)]
struct BlockCounts {
    /// The contributions to rows that were not suspects before this round.
    former_count: u64,
    /// The contributions to rows that are not suspects after it.
    current_count: u64,
    /// The rows with several contributions.
    active_row_count: u64,
    /// The suspects that this round refutes under the narrow limits.
    outlier_count: u64,
}

impl<'a> RoundCheck<'a> {
    pub(super) fn new(
        bounds: &'a RuleBounds,
        state: &'a mut GuardState,
        round: u64,
        upload_count: u32,
        row_count: usize,
    ) -> Self {
        let block_count = row_count.div_ceil(GUARD_BLOCK_ROWS);
        state.histories.resize(row_count, Volume::default());
        state.block_counts.resize(block_count, 0);
        let mut narrow_bounds = bounds.clone();
        narrow_bounds.bias.max_scatter /= NARROW_DIVISOR;
        Self {
            bounds,
            narrow_bounds,
            state,
            round,
            upload_count: upload_count.into(),
            round_size: RoundSize::new(upload_count.into()),
            blocks: vec![BlockCounts::default(); block_count],
            due_suspects: Vec::new(),
            reversals: Vec::new(),
        }
    }

    /// Tests the phones' `sum` for the row `index`, operators' noise included. `base` is the row that it is added to,
    /// which includes the reversal that the preceding round returned.
    pub fn inspect_row(&mut self, index: u32, base: &Row, sum: &Row) {
        if self.upload_count == 0 {
            return;
        }
        let change = Change::new(self.bounds, self.upload_count, base, sum);
        let verdict = change.judge_values(&self.narrow_bounds, self.upload_count);
        if verdict == Verdict::Impossible {
            return self.reverse_changes(index, (self.round, base), change);
        }
        // Phones leave out a row with a pending mark, so this round says nothing about its usual traffic.
        let is_withheld = self.state.marks.get(&index).is_some_and(|mark| mark.is_pending());
        if !is_withheld {
            let [min_count, _] = self.bound_contribution_count(change);
            let block = &mut self.blocks[index as usize / GUARD_BLOCK_ROWS];
            block.active_row_count += u64::from(change.contribution_count > 1);
            match self.state.suspects.remove(&index) {
                Some(suspect) => return self.due_suspects.push((index, suspect, change.copy_rows())),
                None => block.former_count += min_count,
            }
        } else if let Some(surge) = self.state.suspects.get(&index).and_then(|suspect| suspect.surge)
            && self.has_surge_lasted(surge, change)
        {
            // Phones that fetched the row before its mark can still confirm a surge.
            self.state.suspects.remove(&index);
            self.state.histories[index as usize] = surge.volume;
        }
        self.accept_change(index, change, verdict, is_withheld);
    }

    /// Returns the index of each row that failed, in order, with the value that the next round must add to it. Those
    /// rows now have pending marks, and no others do.
    pub fn finish(mut self) -> Vec<(u32, Row)> {
        self.judge_suspects();
        if self.upload_count > 0 {
            self.state.round_count += 1;
            self.state.block_counts = self.blocks.iter().map(|block| block.current_count).collect();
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

    /// Makes the row a suspect if `change` exceeds a narrow limit, and adds a usual volume to its history.
    fn accept_change(&mut self, index: u32, change: Change<&Row>, verdict: Verdict, is_withheld: bool) {
        let [min_count, _] = self.bound_contribution_count(change);
        let Self { round, round_size, .. } = *self;
        let volume = round_size.measure_volume(min_count);
        let margin = if self.state.round_count < MIN_HISTORY_ROUND_COUNT { INITIAL_SURGE_MARGIN } else { SURGE_MARGIN };
        let history = &mut self.state.histories[index as usize];
        // The raters of a row that becomes frequent again all repeat, possibly for one round only.
        let get_reference = || round_size.measure_volume(self.bounds.estimate_repeat_count(change.base)).max(*history);
        let surge = (volume > *history)
            .then(|| Surge { volume, reference: get_reference(), margin })
            .filter(|surge| round_size.is_surge(volume, surge.reference, margin / NARROW_DIVISOR));
        if surge.is_none() && !is_withheld {
            *history = history.advance_history(volume);
        }
        if surge.is_some() || verdict == Verdict::Unusual {
            self.state.suspects.entry(index).or_insert(Suspect {
                round,
                round_size,
                change: change.copy_rows(),
                surge,
            });
        } else {
            self.blocks[index as usize / GUARD_BLOCK_ROWS].current_count += min_count;
        }
    }

    fn judge_suspects(&mut self) {
        let due_suspects = std::mem::take(&mut self.due_suspects);
        let mut outlier_flags = Vec::new();
        for (index, suspect, change) in &due_suspects {
            let is_outlier = self.is_refuted(*index, suspect, change.as_ref(), true);
            self.blocks[*index as usize / GUARD_BLOCK_ROWS].outlier_count += u64::from(is_outlier);
            outlier_flags.push(is_outlier);
        }
        for ((index, suspect, change), is_outlier) in due_suspects.into_iter().zip(outlier_flags) {
            let (change, block) = (change.as_ref(), &self.blocks[index as usize / GUARD_BLOCK_ROWS]);
            let has_cluster = block.outlier_count >= MIN_CLUSTER_SIZE + block.active_row_count / ROWS_PER_OUTLIER;
            if is_outlier && (has_cluster || self.is_refuted(index, &suspect, change, false)) {
                self.reverse_changes(index, (suspect.round, &suspect.change.base), change);
                continue;
            }
            if let Some(surge) = suspect.surge {
                self.state.histories[index as usize] = surge.volume;
            }
            self.accept_change(index, change, change.judge_values(&self.narrow_bounds, self.upload_count), false);
        }
    }

    /// Returns whether the suspected change exceeds a limit, and `change`, the row's next one, shows that it did not last.
    fn is_refuted(&self, index: u32, suspect: &Suspect, change: Change<&Row>, has_narrow_limits: bool) -> bool {
        let (bounds, divisor) =
            if has_narrow_limits { (&self.narrow_bounds, NARROW_DIVISOR) } else { (self.bounds, 1) };
        if let Some(surge @ Surge { volume, reference, margin }) = suspect.surge {
            let [_, max_count] = self.bound_contribution_count(change);
            let max_volume = self.round_size.measure_volume(max_count);
            // The smaller round has the larger sampling error.
            let has_ended = |next| self.round_size.min(suspect.round_size).is_surge(volume, next, margin / divisor);
            if suspect.round_size.is_surge(volume, reference, margin / divisor)
                && self.correct_for_new_phones(index, suspect, max_volume).is_some_and(has_ended)
            {
                return true;
            }
            // The raters of a real hit can differ from the row's earlier ones in any way.
            if self.state.round_count > MIN_HISTORY_ROUND_COUNT && self.has_surge_lasted(surge, change) {
                return false;
            }
        }
        suspect.change.as_ref().is_contradicted_by(change, bounds)
    }

    fn has_surge_lasted(&self, surge: Surge, change: Change<&Row>) -> bool {
        let [min_count, _] = self.bound_contribution_count(change);
        let volume = self.round_size.measure_volume(min_count);
        self.round_size.is_surge(volume, surge.reference, SURGE_MARGIN / NARROW_DIVISOR)
    }

    /// Returns the most that `volume` would be if this round had as many new phones as the suspect's, or `None` if that
    /// cannot be estimated.
    fn correct_for_new_phones(&self, index: u32, suspect: &Suspect, volume: Volume) -> Option<Volume> {
        let RuleBounds { rounds_per_epoch, max_count_noise, .. } = *self.bounds;
        let is_first_epoch = suspect.round < rounds_per_epoch;
        if max_count_noise.is_some() {
            // Only first contributions are counted, and every phone can make them in the same round.
            return (!is_first_epoch && rounds_per_epoch > 1).then_some(volume);
        }
        if !is_first_epoch {
            return Some(volume);
        }
        // A new phone sends many rows in the first epoch, so a round with fewer new phones has less traffic in all rows.
        let block = index as usize / GUARD_BLOCK_ROWS;
        volume.correct_for_traffic(
            (self.state.block_counts[block], suspect.round_size),
            (self.blocks[block].former_count, self.round_size),
        )
    }

    /// Returns the least and the most contributions that `change` counts, given the operators' noise.
    fn bound_contribution_count(&self, change: Change<&Row>) -> [u64; 2] {
        match self.bounds.max_count_noise {
            Some(noise) => [get_count(change.sum).saturating_sub(noise), get_count(change.sum) + noise],
            None => [change.contribution_count; 2],
        }
    }

    /// Marks the row, and returns it from its value after `change` to `original`, its value before `first_round`.
    fn reverse_changes(&mut self, index: u32, (first_round, original): (u64, &Row), change: Change<&Row>) {
        let get_lane = |lane: usize| original[lane].wrapping_sub(change.base[lane]).wrapping_sub(change.sum[lane]);
        self.reversals.push((index, std::array::from_fn(get_lane)));
        self.state.marks.insert(index, Mark::new(first_round, self.round));
    }
}
