//! Compares the values in one row's change with the usual ones, and with the row's next change.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::bounds::{RuleBounds, StepBounds};
use super::limits::measure_norm;
use crate::row::{ACTIVITY_LANE, BIAS_LANE, COUNT_LANE};
use crate::{DIMENSION, Row};

/// Means and steps are multiplied by this before they are rounded to integers.
const SCALE: i128 = 1 << 8;

/// The phones' sum for one row in one round. `R` is a row or a reference to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Change<R> {
    /// The row before the round.
    pub base: R,
    pub sum: R,
    /// The number of contributions that `sum` claims, or an estimate if the rule does not count them.
    pub contribution_count: u64,
}

impl RuleBounds {
    /// Returns the most repeats that the counted raters of `row` are expected to make in one round.
    fn estimate_repeat_count(&self, row: &Row) -> u64 {
        /// So small a share of the raters cannot move a row far, however long an epoch is.
        const MAX_DIVISOR: u64 = 64;
        get_count(row) / (self.rounds_per_epoch / 2).clamp(1, MAX_DIVISOR)
    }

    fn list_groups(&self) -> [(Range<usize>, &StepBounds); 2] {
        [(0..DIMENSION, &self.embedding), (BIAS_LANE..COUNT_LANE, &self.bias)]
    }
}

impl Change<Row> {
    pub fn as_ref(&self) -> Change<&Row> {
        Change { base: &self.base, sum: &self.sum, contribution_count: self.contribution_count }
    }
}

impl<'a> Change<&'a Row> {
    pub fn new(bounds: &RuleBounds, upload_count: u64, base: &'a Row, sum: &'a Row) -> Self {
        let contribution_count = match bounds.max_count_noise {
            // A quarter of the largest noise is 2 standard deviations. The limits on values have margins of their own.
            Some(noise) => get_count(sum) + noise / 4 + bounds.estimate_repeat_count(base),
            None => sum[ACTIVITY_LANE].max(0) as u64,
        };
        Self { base, sum, contribution_count: contribution_count.min(upload_count) }
    }

    pub fn copy_rows(self) -> Change<Row> {
        Change { base: *self.base, sum: *self.sum, contribution_count: self.contribution_count }
    }

    /// Returns the least and the most contributions that the change counts, given the operators' noise.
    pub fn bound_contribution_count(self, bounds: &RuleBounds, round: u64, upload_count: u64) -> [u64; 2] {
        let Some(noise) = bounds.max_count_noise else { return [self.contribution_count; 2] };
        // Only first contributions are counted, and in an epoch of one round or in the first, all can be in one round.
        if bounds.rounds_per_epoch == 1 || round < bounds.rounds_per_epoch {
            return [0, upload_count];
        }
        [get_count(self.sum).saturating_sub(noise), get_count(self.sum) + noise]
    }

    /// Returns whether honest phones make this change only if their ratings differ from those of the earlier raters.
    pub fn is_unusual(self, bounds: &RuleBounds) -> bool {
        bounds.list_groups().into_iter().any(|(lanes, group)| self.has_unusual_steps(lanes, group))
    }

    /// Returns whether the contributors of `next`, a later change of the same row, disagree with an unusual step of
    /// this change. They do if their own step falls short, by over half of that step, of what remains of it.
    pub fn is_contradicted_by(self, next: Self, bounds: &RuleBounds) -> bool {
        /// The row's earlier mean is evidence against the step too, with the weight of this many contributions.
        const BASE_WEIGHT: u64 = 4;
        // Projected on one direction, the scatter of any group of lanes is about that of a single lane.
        let sampling_error = SCALE * i128::from(bounds.bias.max_scatter * ROOT_SCALE)
            / i128::from(2 * compute_root(next.contribution_count + BASE_WEIGHT));
        bounds.list_groups().into_iter().any(|(lanes, group)| {
            if !self.has_unusual_steps(lanes.clone(), group) {
                return false;
            }
            let (mut square, mut product) = (0, 0);
            for lane in lanes {
                let step = self.compute_mean_step(lane, group);
                let movement = next.compute_mean(lane, group) - self.compute_mean(lane, group);
                let remaining_step = if group.initial_drift == 0 { step - movement } else { step };
                square += step * step;
                product += step * (remaining_step - next.compute_mean_step(lane, group));
            }
            product > (square / 2).max(sampling_error * square.isqrt())
        })
    }

    #[inline(always)]
    fn has_unusual_steps(self, lanes: Range<usize>, group: &StepBounds) -> bool {
        let allowance = group.max_scatter * compute_root(self.contribution_count) / ROOT_SCALE + group.max_noise;
        measure_norm(&self.sum[lanes.clone()]) as u64 > allowance + group.usual_drift * self.contribution_count
            && self.has_unusual_drift(lanes, group, allowance)
    }

    /// Judges what remains of the sum without the row's mean, the weight decay and `allowance`.
    #[cold]
    fn has_unusual_drift(self, lanes: Range<usize>, group: &StepBounds, allowance: u64) -> bool {
        let measure_norm =
            |get_value: &dyn Fn(usize) -> i128| lanes.clone().map(|lane| get_value(lane).pow(2)).sum::<i128>().isqrt();
        let rater_count = get_count(self.base).max(1);
        let repeat_count = self.contribution_count.saturating_sub(get_count(self.sum)).min(2 * rater_count);
        let decay = measure_norm(&|lane| self.compute_mean(lane, group)) * i128::from(group.max_decay * repeat_count)
            / i128::from(rater_count);
        let drift = measure_norm(&|lane| self.compute_mean_step(lane, group))
            - (decay + SCALE * i128::from(allowance)) / i128::from(self.contribution_count.max(1));
        let weight = get_count(self.base) + get_count(self.sum) + group.prior;
        let age = (u64::from(self.base[ACTIVITY_LANE].cast_unsigned()) / rater_count).max(1);
        let initial_drift = if get_count(self.base) < group.min_trained_count {
            0
        } else {
            group.initial_drift * self.contribution_count.min(weight) / (weight * age)
        };
        drift > SCALE * i128::from(group.usual_drift + initial_drift)
    }

    fn compute_mean(self, lane: usize, group: &StepBounds) -> i128 {
        SCALE * i128::from(self.base[lane]) / i128::from(get_count(self.base) + group.prior)
    }

    fn compute_mean_step(self, lane: usize, group: &StepBounds) -> i128 {
        let first_count = get_count(self.sum).min(self.contribution_count);
        (SCALE * i128::from(self.sum[lane]) - i128::from(first_count) * self.compute_mean(lane, group))
            / i128::from(self.contribution_count.max(1))
    }
}

/// The factor in the result of [`compute_root`].
pub(super) const ROOT_SCALE: u64 = 16;

/// Returns [`ROOT_SCALE`] times the square root of `count`, which saturates above the size of any round.
pub(super) fn compute_root(count: u64) -> u64 {
    u32::try_from(count * ROOT_SCALE * ROOT_SCALE).unwrap_or(u32::MAX).isqrt().into()
}

pub(super) fn get_count(row: &Row) -> u64 {
    row[COUNT_LANE].max(0) as u64
}
