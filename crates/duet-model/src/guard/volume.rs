//! Compares the numbers of contributions to one row in rounds of any sizes.
//!
//! The square root of a Poisson count has a standard deviation of about 1/2 at any rate, so counts are compared by
//! their roots.

use borsh::{BorshDeserialize, BorshSerialize};

use super::change::{ROOT_SCALE, compute_root};

/// The square root of the share of a round's uploads that contributed to a row, where `u16::MAX` stands for 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Volume(u16);

/// The size of a round, as the result of [`compute_root`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct RoundSize(u32);

const FULL_VOLUME: u32 = u16::MAX as u32;

impl Volume {
    /// Returns the history after a round with the volume `latest`. It rises at once and falls by a quarter of the gap.
    pub fn advance_history(self, latest: Self) -> Self {
        latest.max(Self(self.0 - self.0.saturating_sub(latest.0).div_ceil(4)))
    }

    /// Raises a volume of the `later` round by the most that general traffic can have fallen since the `earlier` one.
    /// Each argument has the contributions to some other rows. Returns `None` if those are too few, or have fallen by a
    /// quarter, because the most popular rows can then have fallen much further.
    pub fn correct_for_traffic(self, earlier: (u64, RoundSize), later: (u64, RoundSize)) -> Option<Self> {
        /// The two margins together are 5.7 standard deviations of the difference of the roots.
        const MARGIN: u64 = 2 * ROOT_SCALE;
        let (earlier_root, later_root) = (compute_root(earlier.0), compute_root(later.0));
        let (earlier_size, later_size) = (u64::from(earlier.1.0), u64::from(later.1.0));
        // The square of 13/15 is 3/4.
        if 15 * later_root * earlier_size <= 13 * earlier_root * later_size || later_root <= MARGIN {
            return None;
        }
        let volume = u64::from(self.0) * (earlier_root + MARGIN) * later_size / ((later_root - MARGIN) * earlier_size);
        Some(self.max(Self(u16::try_from(volume).unwrap_or(u16::MAX))))
    }
}

impl RoundSize {
    pub fn new(upload_count: u64) -> Self {
        Self(compute_root(upload_count.max(1)) as u32)
    }

    pub fn measure_volume(self, contribution_count: u64) -> Volume {
        Volume(((compute_root(contribution_count) as u32).min(self.0) * FULL_VOLUME / self.0) as u16)
    }

    /// Returns whether, in a round of this size, the root of the count at `volume` is at least `margin` above the root
    /// of 1 plus 5/4 of the count at `reference`. Roots are those of [`compute_root`].
    pub fn is_surge(self, volume: Volume, reference: Volume, margin: u64) -> bool {
        let get_root = |volume: Volume| u64::from(volume.0) * u64::from(self.0) / u64::from(FULL_VOLUME);
        get_root(volume).saturating_sub(margin).pow(2) > get_root(reference).pow(2) * 5 / 4 + ROOT_SCALE.pow(2)
    }
}
