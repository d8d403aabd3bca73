//! Seeds: the values with which a new track starts, their bounds, and how much of them training sees.

use crate::linear::{Vector, clip_norm, dot};
use crate::ranking_row::RankedTrack;
use crate::row::{ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, LANE_COUNT, MAX_COMPONENT, Row, SATURATION, Track};
use crate::settings::{Rule, Settings};
use crate::status::TrackStatus;

/// The most raters that a seed stands for under the ranking rule.
pub const MAX_SEED_PRIOR: u32 = 16_384;
/// A prior does not decay, so one that is typical of a large deployment would put every new track above the long tail.
const MAX_DEFAULT_PRIOR: u32 = 1024;
/// The largest magnitude of a seed's bias, in standard deviations of a rating.
const MAX_SEED_BIAS: f32 = 2.0;
/// The most that rounding each lane adds to the norm of the embedding lanes.
const ROUNDING_NORM: f64 = DIMENSION.isqrt() as f64 / 2.0;
/// An unassigned row with more contributions is in use all the same, so it takes no seed.
const MAX_UNUSED_ACTIVITY: u32 = 8;
/// The norm that one contribution's signal adds to the embedding sums, and the most that it adds to the bias sum, in units.
const CONTRIBUTION_SIGNAL: f32 = 2.0;

/// The estimate of a track that nobody has rated.
#[derive(Clone, Debug, PartialEq)]
pub struct Seed {
    /// Under the ranking rule only its direction matters. Under the others its norm is clipped to [`MAX_COMPONENT`].
    pub embedding: Vector,
    /// In standard deviations of a rating. It is clamped to 2.
    pub bias: f32,
    /// Under the ranking rule, the number of raters as which the track ranks and resists contributions. It is clamped to
    /// [`MAX_SEED_PRIOR`], and sets the norm of the sums.
    pub prior: u32,
}

impl Seed {
    /// Returns the prior of a track whose rater count is unknown. It is the count for which an export would have the norm of
    /// `embedding`, but at least the lower of `typical_count` and 1,024.
    pub fn estimate_prior(embedding: &Vector, typical_count: u32) -> u32 {
        let squared_norm = dot(embedding, embedding);
        ((squared_norm * squared_norm) as u32).max(typical_count.min(MAX_DEFAULT_PRIOR))
    }

    /// Returns what the seed adds to its row. The count lanes are zero.
    pub fn encode(&self, settings: &Settings) -> Row {
        let (mut embedding, bias) = (self.embedding, self.bias.clamp(-MAX_SEED_BIAS, MAX_SEED_BIAS));
        if settings.rule != Rule::Ranking {
            clip_norm(&mut embedding, MAX_COMPONENT);
            return Track { embedding, bias, rater_count: 0 }.encode(settings);
        }
        let mut row = [0; LANE_COUNT];
        let sums = RankedTrack::encode_direction(settings, &embedding, self.prior.min(MAX_SEED_PRIOR));
        row[..DIMENSION].copy_from_slice(&sums);
        row[BIAS_LANE] = (bias * RankedTrack::compute_bias_divisor(settings, 0)).round() as i32;
        row
    }
}

/// The bounds that every result of [`Seed::encode`] satisfies.
pub struct SeedLimits {
    max_norm: f64,
    max_bias: u32,
}

impl SeedLimits {
    /// Returns the bounds under `settings`.
    pub fn new(settings: &Settings) -> Self {
        let mut embedding = [0.0; DIMENSION];
        embedding[0] = MAX_COMPONENT;
        let largest = Seed { embedding, bias: MAX_SEED_BIAS, prior: MAX_SEED_PRIOR }.encode(settings);
        // The factor covers the rounding errors of `f32` in the long sums of the differential-privacy mode.
        let max_norm = (f64::from(largest[0]) + ROUNDING_NORM + 1.0) * 1.001;
        Self { max_norm, max_bias: largest[BIAS_LANE].unsigned_abs() }
    }

    /// Returns the bound that `row` exceeds, if there is one.
    pub fn find_violation(&self, row: &Row) -> Option<String> {
        let (Self { max_norm, max_bias }, bias) = (self, row[BIAS_LANE]);
        let norm = row[..DIMENSION].iter().map(|&lane| f64::from(lane) * f64::from(lane)).sum::<f64>().sqrt();
        if row[COUNT_LANE..].iter().any(|&lane| lane != 0) {
            Some(format!("a value in a lane from {COUNT_LANE} on, expected no counts"))
        } else if norm > *max_norm {
            Some(format!("the norm {norm:.0}, expected at most {max_norm:.0}"))
        } else {
            (bias.unsigned_abs() > *max_bias).then(|| format!("the bias lane {bias}, expected at most {max_bias}"))
        }
    }
}

/// Returns whether an unassigned `row` is unused, so that a seed changes no track that listeners rate.
pub fn accepts_seed(row: &Row) -> bool {
    row[ACTIVITY_LANE].unsigned_abs() <= MAX_UNUSED_ACTIVITY
}

/// Returns a fetched row as training uses it.
///
/// The sums of a row that has or can get a seed are clipped to what its own contributions can have added, so before the first
/// one they are zero. An update thus does not show whether its base version had the seed. The differential-privacy mode
/// counts no contributions, and its bound holds for any rows.
pub(crate) fn clip_seed(settings: &Settings, row: &Row) -> Row {
    let status = TrackStatus::from_fetched_row(row);
    if matches!(status, TrackStatus::Active | TrackStatus::Removed) || settings.noise.is_some() {
        return *row;
    }
    // The rules must see a saturated sum, so that they do not overflow it. No seed comes near one.
    if row[..=BIAS_LANE].iter().any(|lane| lane.unsigned_abs() >= SATURATION.cast_unsigned()) {
        return *row;
    }
    let (count, unit) = (row[ACTIVITY_LANE].cast_unsigned() as f32, settings.unit as f32);
    // Signals add up linearly, and each contribution has noise of the energy `DIMENSION`.
    let signal = CONTRIBUTION_SIGNAL * count;
    let max_norm = (signal * signal + DIMENSION as f32 * count).sqrt();
    let max_norm = if settings.rule == Rule::Ranking { max_norm } else { unit * max_norm };
    let mut sums: Vector = std::array::from_fn(|lane| row[lane] as f32);
    clip_norm(&mut sums, max_norm.max(f32::MIN_POSITIVE));
    let (mut clipped, max_bias) = (*row, (unit * signal) as i32);
    clipped[..DIMENSION].copy_from_slice(&sums.map(|sum| sum.round() as i32));
    clipped[BIAS_LANE] = row[BIAS_LANE].clamp(-max_bias, max_bias);
    clipped
}
