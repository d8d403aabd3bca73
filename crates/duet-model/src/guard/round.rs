//! Judges the rows of one round.

use std::collections::BTreeMap;

use super::change::{Change, get_count};
use super::limits::RowTerms;
use super::raters::RaterHistory;
use super::traffic::SurgeOutcome;
use super::{Guard, GuardState};
use crate::disclosure::Policy;
use crate::{ACTIVITY_LANE, ConfirmedRate, Mark, Row};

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
    /// The rows of the new version that are frequent by their lanes, but not by their [`RaterHistory`].
    closed_rows: Vec<u32>,
    /// The results of [`RaterHistory::get_rate_limit`] for rows that are frequent.
    rate_limits: Vec<(u32, f32)>,
    /// The rater count and the rate of each row that fails, without this round.
    failed_rows: Vec<(u32, u32, f32)>,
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
        let rounds_per_epoch = guard.bounds.rounds_per_epoch as u32;
        if upload_count > 0 {
            if state.period_round_count >= rounds_per_epoch {
                state.rater_histories.iter_mut().for_each(|history| history.start_period(rounds_per_epoch));
                state.period_round_count = 0;
            }
            state.period_round_count += 1;
        }
        Self {
            guard,
            state,
            round,
            upload_count: upload_count.into(),
            are_terms_known,
            findings: Findings::default(),
            closed_rows: Vec::new(),
            rate_limits: Vec::new(),
            failed_rows: Vec::new(),
        }
    }

    /// Tests the phones' `sum` for the row `index`, operators' noise included. `base` is the row that it is added to,
    /// which includes the round's operator updates. The indices must be ascending.
    pub fn inspect_row(&mut self, index: u32, base: &Row, sum: &Row) {
        let [current, preceding] = &mut self.state.terms[index as usize];
        *current = current.merge_terms(self.guard.limits.measure_terms(base));
        let terms = if self.are_terms_known { current.merge_terms(*preceding) } else { RowTerms::UNBOUNDED };
        let has_failed = self.upload_count > 0 && !self.guard.limits.is_possible(sum, self.upload_count, terms);
        let active_rater_count = match self.guard.bounds.max_count_noise {
            Some(_) => 0,
            None => self.track_raters(index, base, (!has_failed).then_some(sum)),
        };
        if self.upload_count == 0 {
            return;
        }
        if !has_failed {
            let change = Change::new(&self.guard.bounds, self.upload_count, base, sum);
            self.compare_with_history(index, active_rater_count, change);
        } else {
            self.findings.reversals.push((index, sum.map(i32::wrapping_neg)));
            self.state.reversal_marks.insert(index, Mark::from_failed_round(self.round));
        }
    }

    /// Completes the state.
    pub fn finish(mut self) -> Findings {
        let rounds_per_epoch = self.guard.bounds.rounds_per_epoch;
        let mut rates = self.state.traffic.finish_round(self.round, rounds_per_epoch);
        self.state.reversal_marks.retain(|_, mark| {
            let age = mark.count_rounds_until(self.round);
            if age > 0 {
                mark.clear_pending();
            }
            u64::from(age) <= (MARK_EPOCH_COUNT * rounds_per_epoch).min(Mark::MAX_AGE)
        });
        let create_limit = |rate| ConfirmedRate { rate, is_restored: false, is_closed: false };
        for index in self.closed_rows {
            rates.entry(index).or_insert(create_limit(f32::MAX)).is_closed = true;
        }
        for (index, rate) in self.rate_limits {
            // With one round an epoch, the raters of a reversed row need its mark to start again.
            if !self.state.reversal_marks.contains_key(&index) {
                rates.entry(index).or_insert(create_limit(rate));
            }
        }
        // A rate protects the phones' privacy, whereas the mark of a past reversal only corrects the rater count.
        self.findings.marks = self.state.reversal_marks.clone();
        self.findings.marks.extend(rates.iter().map(|(&index, &rate)| (index, Mark::from_rate(rate))));
        for (index, rater_count, rate) in self.failed_rows {
            let rate = rates.get(&index).map_or(rate, |confirmed| rate.min(confirmed.rate));
            self.findings.marks.insert(index, Mark::from_pending_traffic(rater_count, rate));
        }
        self.findings
    }

    /// Advances the [`RaterHistory`] of the row `index` by `sum`, which is `None` if it has failed, and records what the
    /// row's mark must say. Returns the number of active raters before this round.
    fn track_raters(&mut self, index: u32, base: &Row, sum: Option<&Row>) -> u32 {
        let (histories, rounds_per_epoch) =
            (&mut self.state.rater_histories, self.guard.bounds.rounds_per_epoch as u32);
        if histories.len() == index as usize {
            histories.push(RaterHistory::from_row(base, rounds_per_epoch));
        }
        let history = &mut histories[index as usize];
        let active_rater_count = history.count_raters(base).min(history.count_recent_contributions());
        let mut row = *base;
        match sum {
            None => history.record_failure(rounds_per_epoch),
            Some(_) if self.upload_count == 0 => {}
            Some(sum) => {
                history.record_sum(sum, rounds_per_epoch);
                row = std::array::from_fn(|lane| base[lane].wrapping_add(sum[lane]));
            }
        }
        let policy = Policy::new(rounds_per_epoch, self.round + 1);
        let is_open_by_lanes = policy.has_enough_raters(get_count(&row) as u32, row[ACTIVITY_LANE]);
        let is_open = is_open_by_lanes
            && policy.has_enough_raters(history.count_raters(&row), row[ACTIVITY_LANE])
            && history.has_lasting_traffic(rounds_per_epoch);
        let rate_limit = history.get_rate_limit().filter(|_| rounds_per_epoch == 1);
        if sum.is_none() {
            let rate = rate_limit.unwrap_or(history.count_recent_contributions() as f32 / rounds_per_epoch as f32);
            self.failed_rows.push((index, history.count_raters(&row), if is_open { rate } else { 0.0 }));
        } else if is_open {
            self.rate_limits.extend(rate_limit.map(|rate| (index, rate)));
        } else if is_open_by_lanes {
            self.closed_rows.push(index);
        }
        active_rater_count
    }

    fn compare_with_history(&mut self, index: u32, rater_count: u32, change: Change<&Row>) {
        let bounds = &self.guard.bounds;
        let counts = change.bound_contribution_count(bounds, self.round, self.upload_count);
        // Phones of 0.3.0 leave out a row with a pending mark, so little traffic in this round is no evidence.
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
