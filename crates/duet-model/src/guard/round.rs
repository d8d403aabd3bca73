//! Judges the rows of one round.

use std::collections::BTreeMap;

use super::change::Change;
use super::limits::RowTerms;
use super::traffic::SurgeOutcome;
use super::{Guard, GuardState};
use crate::row::count_local_raters;
use crate::{Mark, Row};

/// A mark stays for this many epochs after its reversal, so that phones learn which contributions were cancelled.
const MARK_EPOCH_COUNT: u64 = 4;

/// The guard's work on one round.
pub struct RoundCheck<'a> {
    guard: &'a Guard,
    state: &'a mut GuardState,
    round: u64,
    upload_count: u64,
    /// Whether the state covers every version that an upload of this round can have been trained on.
    are_terms_known: bool,
    findings: Findings,
}

/// The result of one round. Rows are named by the indices that were passed to [`RoundCheck::inspect_row`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// Each row whose sum the rule cannot produce, with the value that the next round must add to it. Those rows have
    /// pending marks, and no others do.
    pub reversals: Vec<(u32, Row)>,
    /// The rows that had an unusual change which this round does not confirm, by the last version before that change.
    /// They keep the change, which may be honest.
    pub suspects: BTreeMap<u64, Vec<u32>>,
    /// The marks of the new version.
    pub marks: BTreeMap<u32, Mark>,
}

impl<'a> RoundCheck<'a> {
    pub(super) fn new(
        guard: &'a Guard,
        state: &'a mut GuardState,
        round: u64,
        upload_count: u32,
        row_count: usize,
    ) -> Self {
        state.terms.resize(row_count, Default::default());
        if round.is_multiple_of(guard.max_staleness) {
            state.terms.iter_mut().for_each(|terms| *terms = [RowTerms::default(), terms[0]]);
        }
        state.traffic.start_round(upload_count.into(), row_count);
        let are_terms_known =
            *state.first_version.get_or_insert(round) <= round.saturating_sub(guard.max_staleness - 1);
        Self { guard, state, round, upload_count: upload_count.into(), are_terms_known, findings: Findings::default() }
    }

    /// Tests the phones' `sum` for the row `index`, operators' noise included. `base` is the row that it is added to,
    /// which includes the round's operator updates. The indices must be ascending.
    pub fn inspect_row(&mut self, index: u32, base: &Row, sum: &Row) {
        let [current, preceding] = &mut self.state.terms[index as usize];
        *current = current.merge_terms(self.guard.limits.measure_terms(base));
        let terms = if self.are_terms_known { current.merge_terms(*preceding) } else { RowTerms::UNBOUNDED };
        if self.upload_count == 0 {
            return;
        }
        if self.guard.limits.is_possible(sum, self.upload_count, terms) {
            let change = Change::new(&self.guard.bounds, self.upload_count, base, sum);
            self.compare_with_history(index, count_local_raters(base), change);
        } else {
            self.findings.reversals.push((index, sum.map(i32::wrapping_neg)));
            self.state.reversal_marks.insert(index, Mark::from_failed_round(self.round));
        }
    }

    /// Completes the state.
    pub fn finish(mut self) -> Findings {
        let rounds_per_epoch = self.guard.bounds.rounds_per_epoch;
        self.findings.marks = self.state.traffic.finish_round(self.round, rounds_per_epoch);
        self.state.reversal_marks.retain(|_, mark| {
            let age = mark.count_rounds_until(self.round);
            if age > 0 {
                mark.clear_pending();
            }
            u64::from(age) <= (MARK_EPOCH_COUNT * rounds_per_epoch).min(Mark::MAX_AGE)
        });
        for (&index, &mark) in &self.state.reversal_marks {
            // A rate protects the phones' privacy, whereas the mark of a past reversal only corrects the rater count.
            if mark.is_pending() || !self.findings.marks.contains_key(&index) {
                self.findings.marks.insert(index, mark);
            }
        }
        self.findings
    }

    fn compare_with_history(&mut self, index: u32, rater_count: u32, change: Change<&Row>) {
        let bounds = &self.guard.bounds;
        let counts = change.bound_contribution_count(bounds, self.round, self.upload_count);
        // Phones leave out a row with a pending mark, so little traffic in this round is no evidence.
        let is_withheld = self.state.reversal_marks.get(&index).is_some_and(|mark| mark.is_pending());
        if is_withheld && self.state.traffic.is_far_below_peak(index, counts[1]) {
            return;
        }
        let suspect = self.state.suspects.remove(&index);
        let suspect_round = match self.state.traffic.record_count(index, self.round, rater_count, counts) {
            // The raters of a real hit can differ from the row's earlier ones in any way.
            Some(SurgeOutcome::Confirmed) => None,
            Some(SurgeOutcome::Unconfirmed { round }) => Some(round),
            None => suspect
                .filter(|(_, earlier)| earlier.as_ref().is_contradicted_by(change, bounds))
                .map(|(round, _)| round),
        };
        if let Some(round) = suspect_round {
            self.findings.suspects.entry(round).or_default().push(index);
        }
        if change.is_unusual(bounds) {
            self.state.suspects.insert(index, (self.round, change.copy_rows()));
        }
    }
}
