//! Judges the rows of one round.

use std::collections::BTreeMap;
use std::ops::Range;

use super::checked_rows::{CheckPeriod, Popularity};
use super::raters::RaterHistory;
use super::state::GuardState;
use super::sum_limits::SumLimits;
use crate::disclosure::Policy;
use crate::{ACTIVITY_LANE, COUNT_LANE, ConfirmedRate, Mark, QualityCounts, Row, Rule, Settings};

/// A mark stays for this many epochs after its reversal, so that phones learn which contributions were cancelled. The
/// row is checked for as long.
const MARK_EPOCH_COUNT: u64 = 4;

/// Tests one round's sums against a built-in training rule.
#[derive(Clone, Debug)]
pub struct Guard {
    limits: SumLimits,
    options: GuardOptions,
    rounds_per_epoch: u32,
    /// Whether phones count their contributions in the activity lane.
    has_activity: bool,
    /// Whether a phone's noise and repeats depend on a row's rate.
    has_rate_marks: bool,
}

/// What the guard knows about the range check of a round's uploads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GuardOptions {
    /// The number of rows in all shards.
    pub catalog_rows: u32,
    /// An upload in round `n` was trained on one of this many versions up to `n`.
    pub max_staleness: u32,
    /// Whether the check tests all lanes of every row, by a co-signed setting or by default.
    pub checks_every_row: bool,
    /// Whether the round has an upload that 0.4.0 or an earlier release acked, without a range check.
    pub has_unchecked_uploads: bool,
}

/// The guard's work on one round.
pub struct RoundCheck<'a> {
    guard: &'a Guard,
    state: &'a mut GuardState,
    round: u64,
    upload_count: u32,
    quality_index: Option<u32>,
    findings: Findings,
    /// The period that the new version starts, if the guard must select its checked rows.
    new_period: Option<CheckPeriod>,
    /// The popularity of each row in the new version, if there is a `new_period`.
    popularities: Vec<Popularity>,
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
    /// Each row whose sum is beyond the limits, with the value that the next round must add to it. Those rows have
    /// pending marks, and no others do.
    pub reversals: Vec<(u32, Row)>,
    /// The rows that keep a suspect change, by the last version before it: a surge that this round does not confirm, or a sum
    /// beyond the limits in a checked row.
    pub suspects: BTreeMap<u64, Vec<u32>>,
    /// The marks of the new version.
    pub marks: BTreeMap<u32, Mark>,
    /// The reports in the quality row, if it has any and the range check has bounded every one.
    pub quality: Option<QualityCounts>,
}

impl Guard {
    /// Returns the guard of a round whose uploads were trained with `settings`, or `None` if the app supplies the rule.
    pub fn from_settings(settings: &Settings, options: GuardOptions) -> Option<Self> {
        Some(Self {
            limits: SumLimits::from_settings(settings, options.has_unchecked_uploads)?,
            options,
            rounds_per_epoch: settings.rounds_per_epoch,
            has_activity: settings.noise.is_none(),
            has_rate_marks: settings.noise.is_none() && settings.rule == Rule::BuiltIn,
        })
    }

    /// Starts to advance `state`, which covers `row_count` rows, by a `round` that has `upload_count` uploads of phones.
    /// With an `upload_count` of 0 no sum is tested. The caller passes every row of every round to
    /// [`RoundCheck::inspect_row`] once, and then calls [`RoundCheck::finish`].
    pub fn start_round<'a>(
        &'a self,
        state: &'a mut GuardState,
        round: u64,
        upload_count: u32,
        row_count: usize,
    ) -> RoundCheck<'a> {
        state.traffic.start_round(upload_count.into(), row_count, &mut state.history_length);
        if upload_count > 0 {
            if state.period_round_count >= self.rounds_per_epoch {
                state.rater_histories.iter_mut().for_each(|history| history.start_period(self.rounds_per_epoch));
                state.period_round_count = 0;
            }
            state.period_round_count += 1;
        }
        let period = CheckPeriod::from_version(round + 1);
        RoundCheck {
            guard: self,
            state,
            round,
            upload_count,
            quality_index: None,
            findings: Findings::default(),
            new_period: (self.has_activity && period.get_first_version() == round + 1).then_some(period),
            popularities: Vec::new(),
            closed_rows: Vec::new(),
            rate_limits: Vec::new(),
            failed_rows: Vec::new(),
        }
    }
}

impl RoundCheck<'_> {
    /// Names the quality row, if it is one of the `row_indices` that the state covers. Every later period checks it.
    pub fn with_quality_row(self, quality_row: Option<u32>, row_indices: Range<u32>) -> Self {
        let quality_index = quality_row.filter(|row| row_indices.contains(row)).map(|row| row - row_indices.start);
        Self { quality_index, ..self }
    }

    /// Tests the phones' `sum` for the row `index`, operators' noise included. `base` is the row that it is added to,
    /// which includes the round's operator updates. The indices must be ascending.
    pub fn inspect_row(&mut self, index: u32, base: &Row, sum: &Row) {
        let exceeds_limits = self.upload_count > 0 && !self.guard.limits.contains_sum(sum, self.upload_count);
        let has_failed = exceeds_limits && !self.is_checked_in_every_upload(index);
        if has_failed {
            self.findings.reversals.push((index, sum.map(i32::wrapping_neg)));
            self.state.reversal_marks.insert(index, Mark::from_failed_round(self.round));
        } else if exceeds_limits {
            // Many admitted uploads, values that cancel in the check by chance, or an operator's false total can cause this.
            self.findings.suspects.entry(self.round).or_default().push(index);
        }
        if Some(index) == self.quality_index && self.is_checked_in_every_upload(index) {
            self.findings.quality = QualityCounts::from_sum(sum, self.upload_count);
        }
        if self.guard.has_activity {
            self.track_contributions(index, base, (!has_failed).then_some(sum));
        }
    }

    /// Completes the state.
    pub fn finish(mut self) -> Findings {
        let rounds_per_epoch = u64::from(self.guard.rounds_per_epoch);
        let mut rates = self.state.traffic.finish_round(self.round, rounds_per_epoch);
        self.state.reversal_marks.retain(|_, mark| {
            let age = mark.count_rounds_until(self.round);
            if age > 0 {
                mark.clear_pending();
            }
            u64::from(age) <= (MARK_EPOCH_COUNT * rounds_per_epoch).min(Mark::MAX_AGE)
        });
        let (GuardOptions { catalog_rows, max_staleness, .. }, version) = (self.guard.options, self.round + 1);
        self.state.checked_rows.remove_before(version.saturating_sub(max_staleness.into()));
        if let Some(period) = self.new_period {
            let required_indices = self.state.reversal_marks.keys().copied().chain(self.quality_index);
            self.state.checked_rows.select_rows(period, catalog_rows, &self.popularities, required_indices);
        }
        self.findings.marks = self.state.reversal_marks.clone();
        if !self.guard.has_rate_marks {
            return self.findings;
        }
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
        self.findings.marks.extend(rates.iter().map(|(&index, &rate)| (index, Mark::from_rate(rate))));
        for (index, rater_count, rate) in self.failed_rows {
            let rate = rates.get(&index).map_or(rate, |confirmed| rate.min(confirmed.rate));
            self.findings.marks.insert(index, Mark::from_pending_traffic(rater_count, rate));
        }
        self.findings
    }

    /// Returns whether the range check has tested the row `index` in every upload that this round can have.
    fn is_checked_in_every_upload(&self, index: u32) -> bool {
        let GuardOptions { max_staleness, checks_every_row, has_unchecked_uploads, .. } = self.guard.options;
        let versions = (self.round + 1).saturating_sub(max_staleness.max(1).into())..=self.round;
        !has_unchecked_uploads && (checks_every_row || self.state.checked_rows.is_always_checked(index, versions))
    }

    /// Advances the histories of the row `index` by `sum`, which is `None` if it has failed.
    fn track_contributions(&mut self, index: u32, base: &Row, sum: Option<&Row>) {
        let (histories, rounds_per_epoch) = (&mut self.state.rater_histories, self.guard.rounds_per_epoch);
        if histories.len() == index as usize {
            histories.push(RaterHistory::from_row(base, rounds_per_epoch));
        }
        let history = &mut histories[index as usize];
        let mut row = *base;
        match sum {
            None => history.record_failure(rounds_per_epoch),
            Some(_) if self.upload_count == 0 => {}
            Some(sum) => {
                // An admitted upload can hold counts that no phone sends, negative ones included.
                let contribution_count = sum[ACTIVITY_LANE].max(0).cast_unsigned().min(self.upload_count);
                let first_count = sum[COUNT_LANE].max(0).cast_unsigned().min(contribution_count);
                let active_rater_count = history.count_raters(base).min(history.count_recent_contributions());
                history.record_sum(contribution_count, first_count, rounds_per_epoch);
                let (traffic, length) = (&mut self.state.traffic, self.state.history_length);
                if let Some(round) =
                    traffic.record_count(index, self.round, active_rater_count, contribution_count, length)
                {
                    self.findings.suspects.entry(round).or_default().push(index);
                }
                row = std::array::from_fn(|lane| base[lane].wrapping_add(sum[lane]));
            }
        }
        let history = *history;
        if self.new_period.is_some() {
            self.popularities.push(Popularity {
                contribution_count: history.count_recent_contributions(),
                rater_count: row[COUNT_LANE].max(0).cast_unsigned(),
                volume: self.state.traffic.get_peak(index),
            });
        }
        if self.guard.has_rate_marks {
            self.record_rate(index, &row, history, sum.is_none());
        }
    }

    /// Records what the mark of the row `index` must say about its rate. `row` lacks this round's sum if it `has_failed`.
    fn record_rate(&mut self, index: u32, row: &Row, history: RaterHistory, has_failed: bool) {
        let rounds_per_epoch = self.guard.rounds_per_epoch;
        let policy = Policy::new(rounds_per_epoch, self.round + 1);
        let is_open_by_lanes = policy.has_enough_raters(row[COUNT_LANE].max(0).cast_unsigned(), row[ACTIVITY_LANE]);
        let is_open = is_open_by_lanes
            && policy.has_enough_raters(history.count_raters(row), row[ACTIVITY_LANE])
            && history.has_lasting_traffic(rounds_per_epoch);
        let rate_limit = history.get_rate_limit().filter(|_| rounds_per_epoch == 1);
        if has_failed {
            let rate = rate_limit.unwrap_or(history.count_recent_contributions() as f32 / rounds_per_epoch as f32);
            self.failed_rows.push((index, history.count_raters(row), if is_open { rate } else { 0.0 }));
        } else if is_open {
            self.rate_limits.extend(rate_limit.map(|rate| (index, rate)));
        } else if is_open_by_lanes {
            self.closed_rows.push(index);
        }
    }
}
