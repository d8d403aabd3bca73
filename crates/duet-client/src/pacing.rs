//! The time of a phone's next session. The leader only suggests a window: the phone draws its own time in it, within
//! limits that keep the leader from making chosen phones return at once, from draining a battery or from silencing a phone.

use std::ops::RangeInclusive;
use std::time::Duration;

use duet_protocol::http::Window;
use rand::RngExt;

use crate::phone::create_secret_rng;

/// The bounds that a phone applies to a [`Window`] before it draws a delay.
#[derive(Clone, Copy, Debug)]
pub struct PacingLimits {
    /// The earliest start of a window.
    pub min_interval: Duration,
    /// The least width of a window.
    pub min_width: Duration,
    /// The latest end of a window.
    pub max_delay: Duration,
}

impl PacingLimits {
    /// The limits after an ack.
    pub const AFTER_ACK: Self = Self {
        min_interval: Duration::from_hours(4),
        min_width: Duration::from_hours(4),
        max_delay: Duration::from_hours(3 * 24),
    };
    /// The limits after a session that was deferred or failed.
    pub const AFTER_FAILURE: Self = Self {
        min_interval: Duration::from_mins(1),
        min_width: Duration::from_mins(15),
        max_delay: Duration::from_hours(24),
    };

    /// Returns a uniformly random delay in `window`, after applying the limits.
    pub fn draw_delay(&self, window: Window, rng: &mut impl rand::Rng) -> Duration {
        rng.random_range(self.limit_window(window))
    }

    /// Returns the delay after a session that ends without a window from the leader, as a cancelled one does.
    pub fn draw_failure_delay() -> Duration {
        Self::AFTER_FAILURE.draw_delay(Window::default(), &mut create_secret_rng())
    }

    fn limit_window(&self, window: Window) -> RangeInclusive<Duration> {
        let start = window.get_start().max(self.min_interval).min(self.max_delay.saturating_sub(self.min_width));
        start..=self.max_delay.min(start + window.get_width().max(self.min_width))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::ChaCha12Rng;

    use super::*;

    #[test]
    fn every_window_is_held_to_the_limits() {
        let rng = &mut ChaCha12Rng::seed_from_u64(1);
        for limits in [PacingLimits::AFTER_ACK, PacingLimits::AFTER_FAILURE] {
            for _ in 0..10_000 {
                let [start_seconds, width_seconds] = [(); 2].map(|()| rng.random::<u32>() >> rng.random_range(0..32));
                let (start, end) = limits.limit_window(Window { start_seconds, width_seconds }).into_inner();
                assert!(start >= limits.min_interval && end - start >= limits.min_width && end <= limits.max_delay);
            }
        }
    }

    #[test]
    fn a_window_within_the_limits_is_kept() {
        let window = Window { start_seconds: 12 * 3600, width_seconds: 6 * 3600 };
        assert_eq!(PacingLimits::AFTER_ACK.limit_window(window), Duration::from_hours(12)..=Duration::from_hours(18));
    }
}
