//! Decides when the loss of a quorum ends a primary's term.
//!
//! A busy primary can miss its quorum for a moment. Ending the term then would make every worker register again, which
//! keeps it busy.

use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// How long a primary keeps its workers without a quorum. It commits nothing meanwhile.
const QUORUM_GRACE_BATCH_INTERVALS: u32 = 8;
/// How often a primary without a quorum looks for a successor.
const POLLS_PER_BATCH_INTERVAL: u32 = 8;

/// Resolves when this coordinator has stopped being the primary of the Raft term `number`: another term or another
/// primary has begun, or `raft_term` has been `None` for [`QUORUM_GRACE_BATCH_INTERVALS`]. It fails if `raft_term` closes.
pub(super) async fn wait_for_term_end(
    raft_term: &mut watch::Receiver<Option<u64>>,
    number: Option<u64>,
    get_primary_address: impl Fn() -> Option<String>,
    get_batch_interval: impl Fn() -> Duration,
) -> Result<()> {
    let own_address = get_primary_address();
    loop {
        raft_term.wait_for(|current| *current != number).await?;
        let batch_interval = get_batch_interval();
        let deadline = Instant::now() + QUORUM_GRACE_BATCH_INTERVALS * batch_interval;
        while *raft_term.borrow() != number {
            let has_successor = get_primary_address().is_some_and(|address| Some(address) != own_address);
            if has_successor || raft_term.borrow().is_some() || Instant::now() >= deadline {
                return Ok(());
            }
            sleep(batch_interval / POLLS_PER_BATCH_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const BATCH_INTERVAL: Duration = Duration::from_millis(400);
    const GRACE_PERIOD_MS: u64 = QUORUM_GRACE_BATCH_INTERVALS as u64 * BATCH_INTERVAL.as_millis() as u64;
    const POLL_INTERVAL_MS: u64 = BATCH_INTERVAL.as_millis() as u64 / POLLS_PER_BATCH_INTERVAL as u64;

    /// What the replica reports: its term as the primary, and the primary's address.
    type ReplicaState = (Option<u64>, Option<&'static str>);
    const PRIMARY: ReplicaState = (Some(7), Some("own"));
    const NO_QUORUM: ReplicaState = (None, None);

    /// Applies each of `changes` at its virtual time in milliseconds. Returns the time at which the term ends, or
    /// `None` if it outlasts the last change by an hour.
    async fn find_end_time_ms(changes: &[(u64, ReplicaState)]) -> Option<u64> {
        let (sender, mut raft_term) = watch::channel(PRIMARY.0);
        let (primary_address, start_time) = (Cell::new(PRIMARY.1), Instant::now());
        let apply_changes = async {
            for &(time_ms, (term, address)) in changes {
                tokio::time::sleep_until(start_time + Duration::from_millis(time_ms)).await;
                primary_address.set(address);
                sender.send_replace(term);
            }
            sleep(Duration::from_hours(1)).await;
        };
        let get_primary_address = || primary_address.get().map(String::from);
        tokio::select! {
            biased;
            result = wait_for_term_end(&mut raft_term, PRIMARY.0, get_primary_address, || BATCH_INTERVAL) => {
                result.unwrap();
                Some(start_time.elapsed().as_millis() as u64)
            }
            () = apply_changes => None,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_term_without_a_quorum_ends_after_the_grace_period() {
        assert_eq!(find_end_time_ms(&[(1000, NO_QUORUM)]).await, Some(1000 + GRACE_PERIOD_MS));
    }

    #[tokio::test(start_paused = true)]
    async fn a_quorum_that_returns_keeps_the_term_and_resets_the_grace_period() {
        let changes = [(0, NO_QUORUM), (GRACE_PERIOD_MS - 1, PRIMARY), (GRACE_PERIOD_MS + 1000, NO_QUORUM)];
        assert_eq!(find_end_time_ms(&changes[..2]).await, None);
        assert_eq!(find_end_time_ms(&changes).await, Some(2 * GRACE_PERIOD_MS + 1000));
    }

    #[tokio::test(start_paused = true)]
    async fn another_primary_or_a_later_term_ends_the_term_at_the_next_poll() {
        for state in [(None, Some("other")), (Some(8), Some("own"))] {
            assert_eq!(find_end_time_ms(&[(1000, state)]).await, Some(1000));
            assert_eq!(find_end_time_ms(&[(0, NO_QUORUM), (1, state)]).await, Some(POLL_INTERVAL_MS));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_own_address_is_not_a_successor() {
        assert_eq!(find_end_time_ms(&[(0, (None, PRIMARY.1))]).await, Some(GRACE_PERIOD_MS));
    }
}
