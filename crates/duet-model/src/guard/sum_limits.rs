//! The limits on one row's sum in a round. Neither honest uploads nor one that passes the range check come near them.

use crate::{ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, Row, Settings, UploadLimits};

/// The contributions by which a sum may exceed what its activity lane counts. In a checked row, the range check admits
/// less than this many times the limit on a contribution, so a value that it could admit cancels no honest ones.
const SLACK_CONTRIBUTION_COUNT: i64 = 128;
/// A sub-Gaussian value exceeds this many standard deviations with a probability below 2^-86.
const SCALAR_TAIL: f64 = 11.0;
/// The norm of 64 independent sub-Gaussian values exceeds this many standard deviations with a probability below 2^-76
/// (Hsu, Kakade and Zhang, 2012).
const VECTOR_TAIL: f64 = 17.0;

/// The limits of a built-in rule, in lane units.
#[derive(Clone, Debug)]
pub(super) struct SumLimits {
    upload_limits: UploadLimits,
    /// The most that both operators' noise adds to the embedding's norm, to the bias lane and to the count lane.
    max_noise: [i64; 3],
}

impl SumLimits {
    /// Returns the limits, or `None` if the app supplies the rule. Phones of 0.4.0 and earlier limit each lane but not
    /// the norm, so `has_unchecked_uploads` allows any norm that those lanes can have.
    pub fn from_settings(settings: &Settings, has_unchecked_uploads: bool) -> Option<Self> {
        let mut upload_limits = UploadLimits::from_settings(settings)?;
        if has_unchecked_uploads {
            upload_limits.max_embedding_norm = DIMENSION.isqrt() as u32 * upload_limits.max_embedding_lane;
        }
        let [embedding, bias, count] =
            settings.noise.as_ref().map(|noise| noise.compute_combined_deviations()).unwrap_or_default();
        let max_noise = [VECTOR_TAIL * embedding, SCALAR_TAIL * bias, SCALAR_TAIL * count].map(|noise| noise as i64);
        Some(Self { upload_limits, max_noise })
    }

    /// Returns whether a row may keep the `sum` of `upload_count` uploads.
    pub fn contains_sum(&self, sum: &Row, upload_count: u32) -> bool {
        let UploadLimits { max_embedding_norm, max_bias, max_activity, .. } = self.upload_limits;
        let [embedding_noise, bias_noise, count_noise] = self.max_noise;
        let [bias, count, activity] = [BIAS_LANE, COUNT_LANE, ACTIVITY_LANE].map(|lane| i64::from(sum[lane]));
        let (upload_count, slack) = (i64::from(upload_count), SLACK_CONTRIBUTION_COUNT);
        // The differential-privacy mode does not count contributions.
        let max_contribution_count = slack + if max_activity == 0 { upload_count } else { activity.max(0) };
        let max_norm = i64::from(max_embedding_norm) * max_contribution_count + embedding_noise;
        (-slack..=upload_count * i64::from(max_activity) + slack).contains(&activity)
            && (-slack - count_noise..=max_contribution_count + count_noise).contains(&count)
            && bias.abs() <= i64::from(max_bias) * max_contribution_count + bias_noise
            && has_norm_within(&sum[..DIMENSION], max_norm.cast_unsigned())
    }
}

fn has_norm_within(lanes: &[i32], max_norm: u64) -> bool {
    let max_lane = lanes.iter().fold(0, |largest, lane| lane.unsigned_abs().max(largest));
    // Nearly every row passes the first test, which needs no wide multiplications.
    u64::from(max_lane) * DIMENSION.isqrt() as u64 <= max_norm
        || lanes.iter().map(|lane| u128::from(lane.unsigned_abs()).pow(2)).sum::<u128>() <= u128::from(max_norm).pow(2)
}
