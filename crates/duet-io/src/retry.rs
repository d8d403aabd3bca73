//! Exponential backoff with jitter, within a time limit.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use tokio::time::{Instant, sleep};

/// The delays between the attempts at one operation.
pub struct Backoff {
    delays: ExponentialBackoff,
    start_time: Instant,
    timeout: Duration,
}

impl Backoff {
    /// Returns delays that are each between half of a bound and all of it. The bound starts at `initial_bound`, and
    /// doubles up to `max_bound`.
    pub fn new(initial_bound: Duration, max_bound: Duration) -> Self {
        let builder = ExponentialBuilder::new().with_min_delay(initial_bound / 2).with_max_delay(max_bound / 2);
        let delays = builder.with_jitter().with_jitter_seed(rand::random()).without_max_times().build();
        Self { delays, start_time: Instant::now(), timeout: Duration::MAX }
    }

    /// Starts no attempt later than `timeout` after [`Self::new`].
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Waits for `extra_delay` and the next delay. It returns `false` at once if the timeout would end first.
    pub async fn wait(&mut self, extra_delay: Duration) -> bool {
        let delay = self.delays.next().expect("the delays never end").saturating_add(extra_delay);
        let is_in_time = self.start_time.elapsed().saturating_add(delay) < self.timeout;
        if is_in_time {
            sleep(delay).await;
        }
        is_in_time
    }
}

/// Repeats `attempt` for as long as its error `is_transient` and `backoff` allows, and returns its last result.
pub async fn retry<T, E, F: Future<Output = Result<T, E>>>(
    mut backoff: Backoff,
    mut attempt: impl FnMut() -> F,
    mut is_transient: impl FnMut(&E) -> bool,
) -> Result<T, E> {
    loop {
        let error = match attempt().await {
            Err(error) if is_transient(&error) => error,
            result => return result,
        };
        if !backoff.wait(Duration::ZERO).await {
            return Err(error);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn the_bound_doubles_up_to_its_limit() {
        let mut backoff = Backoff::new(SECOND, 8 * SECOND);
        for bound in [1, 2, 4, 8, 8, 8].map(|seconds| seconds * SECOND) {
            let start_time = Instant::now();
            assert!(backoff.wait(SECOND).await);
            let delay = start_time.elapsed() - SECOND;
            assert!(bound / 2 <= delay && delay <= bound + Duration::from_millis(1), "{delay:?} for {bound:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn retries_end_at_a_success_a_permanent_error_or_the_timeout() {
        // Each attempt takes 10 s, so the third ends after the timeout.
        for (results, expected) in
            [([Err(1), Ok(2), Ok(3)], Ok(2)), ([Err(1), Err(0), Ok(3)], Err(0)), ([Err(1), Err(2), Err(3)], Err(3))]
        {
            let mut results = results.into_iter();
            let attempt = || {
                let result: Result<u32, u32> = results.next().unwrap();
                async move {
                    sleep(10 * SECOND).await;
                    result
                }
            };
            let backoff = Backoff::new(SECOND, SECOND).with_timeout(30 * SECOND);
            assert_eq!(retry(backoff, attempt, |error| *error > 0).await, expected);
        }
    }
}
