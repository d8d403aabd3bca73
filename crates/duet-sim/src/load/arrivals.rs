//! The times at which sessions start.

use std::sync::Arc;
use std::time::Duration;

use duet_protocol::RequestKind;
use rand::RngExt;
use rand::rngs::ChaCha8Rng;
use rand_distr::Exp1;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until};

use super::Shard;
use super::slots::Slots;
use crate::random::{Stream, create_rng};
use crate::scenario::{Pattern, Scenario};

/// The start of one session.
pub(super) struct Arrival {
    /// The scheduled time, so that a delay in the simulator counts as latency and does not lower the rate.
    pub time: Instant,
    /// The slot whose release caused a closed arrival.
    pub slot: Option<OwnedSemaphorePermit>,
}

pub(super) struct Arrivals {
    pattern: Pattern,
    rate_per_second: f64,
    burst_interval_seconds: f64,
    slots: Arc<Slots>,
    rng: ChaCha8Rng,
    origin: Instant,
    resumed_at: Instant,
    /// The time of the next arrival from `origin`, before it is rounded down to its burst.
    next_seconds: f64,
}

impl Arrivals {
    pub fn new(scenario: &Scenario, shard: Shard, slots: Arc<Slots>) -> Self {
        Self {
            pattern: scenario.arrival.pattern,
            rate_per_second: scenario.arrival.rate_per_second / f64::from(shard.count),
            burst_interval_seconds: scenario.arrival.burst_interval_seconds,
            slots,
            rng: create_rng(scenario.seed, Stream::Arrivals, shard.index.into()),
            origin: Instant::now(),
            resumed_at: Instant::now(),
            next_seconds: 0.0,
        }
    }

    /// Waits for the next arrival. If the future is dropped, no arrival is lost.
    pub async fn wait_for_arrival(&mut self) -> Arrival {
        let seconds = match self.pattern {
            Pattern::Closed => {
                let slot = Some(self.slots.acquire_slot(RequestKind::Fetch).await);
                return Arrival { time: Instant::now(), slot };
            }
            Pattern::Poisson => self.next_seconds,
            Pattern::Burst => self.next_seconds - self.next_seconds % self.burst_interval_seconds,
        };
        let time = (self.origin + Duration::from_secs_f64(seconds)).max(self.resumed_at);
        sleep_until(time).await;
        self.next_seconds += self.rng.sample::<f64, _>(Exp1) / self.rate_per_second;
        Arrival { time, slot: None }
    }

    /// Drops the arrivals up to now, for which no session was needed.
    pub fn skip_past_arrivals(&mut self) {
        self.resumed_at = Instant::now();
        self.next_seconds = self.next_seconds.max((self.resumed_at - self.origin).as_secs_f64());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::scenario::tests::parse_tables;

    #[tokio::test(start_paused = true)]
    async fn open_arrivals_keep_their_mean_rate() {
        for (pattern, expected_time_counts) in [("poisson", 4000..=4000), ("burst", 19..=21)] {
            let scenario = parse_tables(&format!("[arrival]\npattern = '{pattern}'\nrate_per_second = 200")).unwrap();
            let mut arrivals = Arrivals::new(&scenario, Shard { index: 0, count: 2 }, Arc::new(Slots::new(0)));
            let mut times = HashSet::new();
            for _ in 0..4000 {
                times.insert(arrivals.wait_for_arrival().await.time);
            }
            assert!((37.0..43.0).contains(&arrivals.origin.elapsed().as_secs_f64()), "{pattern}");
            assert!(expected_time_counts.contains(&times.len()), "{pattern}: {}", times.len());
        }
    }
}
