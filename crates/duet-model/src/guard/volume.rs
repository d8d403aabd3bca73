//! Compares the numbers of contributions to one row in rounds of any sizes.
//!
//! The square root of a Poisson count has a standard deviation of about 1/2 at any rate, so counts are compared by
//! their roots.

use borsh::{BorshDeserialize, BorshSerialize};

/// The square root of the share of a round's uploads that contributed to a row, where `u16::MAX` stands for 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Volume(u16);

/// The size of a round, as the result of [`compute_root`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct RoundSize(u32);

/// The factor in the result of [`compute_root`].
const ROOT_SCALE: u64 = 16;
const FULL_VOLUME: u32 = u16::MAX as u32;
/// The margin of [`RoundSize::is_surge`], which is 6 standard deviations of a Poisson count.
const SURGE_MARGIN: u64 = 3 * ROOT_SCALE;
/// The margin of [`RoundSize::is_far_above_sample`], which is over 6 standard deviations of the difference of two such counts.
const SAMPLE_MARGIN: u64 = 9 * ROOT_SCALE / 2;

impl Volume {
    /// Returns the volume of a row to which `contribution_count` of `upload_count` uploads contribute.
    pub fn from_share(contribution_count: u32, upload_count: u32) -> Self {
        RoundSize::new(upload_count.into()).measure_volume(contribution_count.into())
    }

    /// Returns the history after a round with the volume `latest`. It rises at once and falls by a quarter of the gap.
    pub fn advance_history(self, latest: Self) -> Self {
        latest.max(Self(self.0 - self.0.saturating_sub(latest.0).div_ceil(4)))
    }

    pub fn compute_midpoint(self, other: Self) -> Self {
        Self(self.0.midpoint(other.0))
    }
}

impl RoundSize {
    pub fn new(upload_count: u64) -> Self {
        Self(compute_root(upload_count.max(1)) as u32)
    }

    pub fn measure_volume(self, contribution_count: u64) -> Volume {
        Volume(((compute_root(contribution_count) as u32).min(self.0) * FULL_VOLUME / self.0) as u16)
    }

    /// Returns the number of contributions at `volume` in a round of this size.
    pub fn compute_rate(self, volume: Volume) -> f32 {
        let root = self.convert_to_root(volume) as f32 / ROOT_SCALE as f32;
        root * root
    }

    /// Returns whether, in a round of this size, the root of the count at `volume` is [`SURGE_MARGIN`] above the root of 1
    /// plus 5/4 of the count at `reference`. Roots are those of [`compute_root`].
    pub fn is_surge(self, volume: Volume, reference: Volume) -> bool {
        self.exceeds_margin(volume, reference, SURGE_MARGIN)
    }

    /// Like [`Self::is_surge`], for a `sample` that is the volume of one round, and may be low by chance.
    pub fn is_far_above_sample(self, volume: Volume, sample: Volume) -> bool {
        self.exceeds_margin(volume, sample, SAMPLE_MARGIN)
    }

    fn exceeds_margin(self, volume: Volume, reference: Volume, margin: u64) -> bool {
        let (root, reference_root) = (self.convert_to_root(volume), self.convert_to_root(reference));
        root.saturating_sub(margin).pow(2) > reference_root.pow(2) * 5 / 4 + ROOT_SCALE.pow(2)
    }

    fn convert_to_root(self, volume: Volume) -> u64 {
        (u64::from(volume.0) * u64::from(self.0) + u64::from(FULL_VOLUME / 2)) / u64::from(FULL_VOLUME)
    }
}

/// Returns [`ROOT_SCALE`] times the square root of `count`, which saturates above the size of any round.
fn compute_root(count: u64) -> u64 {
    u32::try_from(count * ROOT_SCALE * ROOT_SCALE).unwrap_or(u32::MAX).isqrt().into()
}
