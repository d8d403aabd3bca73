//! When a phone repeats a request.

use std::time::Duration;

use crate::Error;

/// How a [`Phone`](crate::Phone) repeats a request after a transient error.
#[derive(Clone, Copy, Debug)]
pub struct RetryPolicy {
    /// The bound on the first random delay. It doubles with each retry.
    pub initial_backoff: Duration,
    /// The limit of that bound.
    pub max_backoff: Duration,
    /// The longest wait for a worker's `Retry-After` or retry window. The random delay is added to it.
    pub max_retry_after: Duration,
    /// No retry starts later than this after the first attempt. Zero means one attempt.
    pub timeout: Duration,
    /// No retry starts once the sessions and the deliveries of the outbox have sent this many bytes in one round, and no such
    /// call starts above 1.5 times as many. The count ends after a day. The recommendations of a round share a
    /// second count with the same bounds, and any other fetch has one of its own.
    pub max_sent_bytes: u64,
}

impl Default for RetryPolicy {
    fn default() -> Self {
        Self {
            initial_backoff: Duration::from_millis(100),
            max_backoff: Duration::from_secs(5),
            max_retry_after: Duration::from_secs(60),
            timeout: Duration::from_secs(120),
            max_sent_bytes: 500_000,
        }
    }
}

/// The retry state of one request.
pub(crate) struct Backoff {
    delays: duet_io::Backoff,
    policy: RetryPolicy,
}

impl Backoff {
    pub(crate) fn new(policy: RetryPolicy) -> Self {
        let delays = duet_io::Backoff::new(policy.initial_backoff, policy.max_backoff).with_timeout(policy.timeout);
        Self { delays, policy }
    }

    /// Waits until the next attempt is due, or returns `error` if there is to be none.
    pub(crate) async fn wait_after(&mut self, error: Error) -> Result<(), Error> {
        let requested_delay = match (&error, error.get_retry_window()) {
            (_, Some(window)) => window.get_start() + window.get_width().mul_f64(rand::random()),
            (Error::Server { retry_after: Some(delay), .. }, None) => *delay,
            _ => Duration::ZERO,
        };
        let is_retried =
            error.is_transient() && error.get_diagnosis().is_none() && requested_delay < self.policy.timeout;
        let delay = requested_delay.min(self.policy.max_retry_after);
        if is_retried && self.delays.wait(delay).await { Ok(()) } else { Err(error) }
    }
}
