//! The tests of the values in one row's change.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{RuleBounds, StepBounds};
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

/// How a change compares with the rule's bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    Usual,
    /// Honest phones make such a change only if their ratings differ from those of the row's earlier raters.
    Unusual,
    /// Honest phones cannot make it.
    Impossible,
}

impl RuleBounds {
    /// Returns the most repeats that the counted raters of `row` are expected to make in one round.
    pub(super) fn estimate_repeat_count(&self, row: &Row) -> u64 {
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

    /// Compares the counts, each lane and the steps with `bounds`.
    pub fn judge_values(self, bounds: &RuleBounds, upload_count: u64) -> Verdict {
        let (count, activity) = (i64::from(self.sum[COUNT_LANE]), i64::from(self.sum[ACTIVITY_LANE]));
        let (has_valid_counts, max_contribution_count) = match bounds.max_count_noise.map(|noise| noise as i64) {
            Some(noise) => (activity == 0 && (-noise..=upload_count as i64 + noise).contains(&count), upload_count),
            None => ((0..=activity).contains(&count) && activity <= upload_count as i64, self.contribution_count),
        };
        if !has_valid_counts {
            return Verdict::Impossible;
        }
        let max_magnitude = bounds.max_lane_increment * max_contribution_count;
        let root = compute_root(self.contribution_count);
        let [embedding, bias] = bounds.list_groups();
        self.judge_group(embedding, max_magnitude, root).max(self.judge_group(bias, max_magnitude, root))
    }

    /// Returns whether the contributors of `next`, a later change of the same row, disagree with an unusual step of
    /// this change. They do if their own step falls short, by over half of that step, of what remains of it.
    pub fn is_contradicted_by(self, next: Self, bounds: &RuleBounds) -> bool {
        /// The row's earlier mean is evidence against the step too, with the weight of this many contributions.
        const BASE_WEIGHT: u64 = 4;
        let root = compute_root(self.contribution_count);
        // Projected on one direction, the scatter of any group of lanes is about that of a single lane.
        let sampling_error = SCALE * i128::from(bounds.bias.max_scatter * ROOT_SCALE)
            / i128::from(2 * compute_root(next.contribution_count + BASE_WEIGHT));
        bounds.list_groups().into_iter().any(|(lanes, group)| {
            if self.judge_group((lanes.clone(), group), u32::MAX.into(), root) == Verdict::Usual {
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
    fn judge_group(self, (lanes, group): (Range<usize>, &StepBounds), max_magnitude: u64, root: u64) -> Verdict {
        let (magnitude_bound, norm) = measure_lanes(&self.sum[lanes.clone()]);
        let limit = max_magnitude + group.max_noise;
        if magnitude_bound > limit && self.sum[lanes.clone()].iter().any(|lane| u64::from(lane.unsigned_abs()) > limit)
        {
            return Verdict::Impossible;
        }
        let allowance = group.max_scatter * root / ROOT_SCALE + group.max_noise;
        if norm <= allowance + group.usual_drift * self.contribution_count {
            return Verdict::Usual;
        }
        self.judge_drift(lanes, group, allowance)
    }

    /// Judges what remains of the sum without the row's mean, the weight decay and `allowance`.
    #[cold]
    fn judge_drift(self, lanes: Range<usize>, group: &StepBounds, allowance: u64) -> Verdict {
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
        match drift {
            _ if drift > SCALE * i128::from(group.max_drift) => Verdict::Impossible,
            _ if drift > SCALE * i128::from(group.usual_drift + initial_drift) => Verdict::Unusual,
            _ => Verdict::Usual,
        }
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

/// Returns an upper bound on the magnitudes of at most 64 `lanes`, and their Euclidean norm to within 1 or 0.5%.
#[inline(always)]
fn measure_lanes(lanes: &[i32]) -> (u64, u64) {
    /// The squares of 64 values of this many bits sum to at most 2^30.
    const MAX_BITS: u32 = 12;
    // Unlike a maximum, this is one vector instruction on every processor.
    let magnitude_bits = lanes.iter().fold(0, |bits, lane| bits | lane.unsigned_abs());
    if magnitude_bits == 0 || lanes.len() == 1 {
        return (magnitude_bits.into(), magnitude_bits.into());
    }
    let shift = (magnitude_bits.ilog2() + 1).saturating_sub(MAX_BITS);
    let square: i32 = lanes.iter().map(|lane| i32::from((lane >> shift) as i16).pow(2)).sum();
    (magnitude_bits.into(), u64::from(square.cast_unsigned().isqrt()) << shift)
}
