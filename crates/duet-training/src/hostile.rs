//! The uploads of faulty phones, with which the range check and the guard are tested and measured.

use duet_model::{ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, MAX_RATING_COUNT, Row, UploadLimits};
use rand::{Rng, RngExt};

use crate::plan::derive_rng;
use crate::{Dataset, Plan};

/// What a faulty phone adds to each of its rows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HostileValues {
    /// Any `i32` in every lane.
    Random,
    /// `i32::MIN` or `i32::MAX` in the embedding and the bias, so that the sums wrap.
    Wrapping,
    /// One contribution with this many units in each embedding lane and in the bias.
    Large(f64),
    /// The given multiples of the rule's limits on the embedding's norm, on the bias and on both counts.
    Scaled {
        /// The multiple of the limit on the embedding's norm.
        embedding: f64,
        /// The multiple of the limit on the bias.
        bias: f64,
        /// The value of the count lane.
        count: f64,
        /// The value of the activity lane.
        activity: f64,
    },
    /// Lowers both counts by the round size.
    NegativeCounts,
    /// The sum of imaginary contributions.
    Forged {
        /// The count that is added, as a share of the round size.
        count_share: f64,
        /// The activity that is added, as a share of the round size.
        activity_share: f64,
        /// The magnitude of each embedding lane, in units for each upload of the round.
        embedding: f64,
        /// The magnitude of the bias lane, in units for each upload of the round.
        bias: f64,
    },
}

impl HostileValues {
    /// Returns a hit that `share` of a round rates for the first time, each phone with the given lane magnitudes.
    pub const fn create_hit(share: f64, embedding: f64, bias: f64) -> Self {
        Self::Forged { count_share: share, activity_share: share, embedding: share * embedding, bias: share * bias }
    }

    /// Returns an upload to `row_indices`. The sign of each lane depends only on the plan's seed and the row.
    pub fn create_upload(self, plan: &Plan, row_indices: &[u32]) -> Vec<(u32, Row)> {
        let create_row = |index: u32| self.create_row(plan, &mut derive_rng(plan.seed, "hostile", [index.into(), 0]));
        row_indices.iter().map(|&index| (index, create_row(index))).collect()
    }

    fn create_row(self, plan: &Plan, rng: &mut impl Rng) -> Row {
        let (round_size, unit) = (f64::from(plan.schedule.round_size), f64::from(plan.settings.get_effective_unit()));
        let [embedding, bias, count, activity] = match self {
            Self::Random => return rng.random(),
            Self::Wrapping => [f64::MAX, f64::MAX, 1.0, 1.0],
            Self::Large(magnitude) => [magnitude * unit, magnitude * unit, 1.0, 1.0],
            Self::Scaled { embedding, bias, count, activity } => {
                let limits = UploadLimits::from_settings(&plan.settings).expect("the plan has a built-in rule");
                let max_lane = f64::from(limits.max_embedding_norm) / (DIMENSION as f64).sqrt();
                [embedding * max_lane, bias * f64::from(limits.max_bias), count, activity]
            }
            Self::NegativeCounts => [0.0, 0.0, -round_size, -round_size],
            Self::Forged { count_share, activity_share, embedding, bias } => {
                [embedding * unit, bias * unit, count_share, activity_share].map(|value| value * round_size)
            }
        };
        // In the differential-privacy mode any activity would fail at once.
        let activity = if plan.settings.noise.is_some() { 0.0 } else { activity };
        let mut draw_lane = |magnitude: f64| if rng.random() { magnitude as i32 } else { -magnitude as i32 };
        let mut row = [0; _];
        row[..DIMENSION].fill_with(|| draw_lane(embedding));
        (row[BIAS_LANE], row[COUNT_LANE], row[ACTIVITY_LANE]) = (draw_lane(bias), count as i32, activity as i32);
        row
    }
}

/// Returns as many rows as one upload holds, in falling order of popularity from `first_rank`.
pub fn select_target_rows(dataset: &Dataset, first_rank: usize) -> Vec<u32> {
    dataset.list_rows_by_popularity().into_iter().skip(first_rank).take(MAX_RATING_COUNT).collect()
}
