//! Limits the bytes that a phone's sessions send in one round, however often the app repeats a call that fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Party, Version};

use super::Phone;
use super::state::State;
use crate::Error;
use crate::connection::read_unix_time;

/// A count also ends after this time, because its round may be unable to fill without this phone.
const MAX_COUNT_AGE: Duration = Duration::from_mins(10);
/// The longest wait for the latest version, without which a count continues.
const VERSION_TIMEOUT: Duration = Duration::from_secs(5);

/// The stored form of a [`SendBudget`].
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct SentCount {
    sent_bytes: u64,
    start_unix_seconds: u64,
    /// The latest version after the first failed call, once the phone has asked for it. A later one ends the count.
    version: Option<Version>,
}

impl SentCount {
    fn write_to_state(self, state: &mut State) -> Result<(), Error> {
        state.sent_count = Some(self);
        Ok(())
    }
}

/// What the sessions since the last ack have sent in the current round.
pub(super) struct SendBudget {
    /// The field `sent_bytes` below replaces its own.
    count: SentCount,
    sent_bytes: Arc<AtomicU64>,
    stored_count: Option<SentCount>,
    /// A forked child that drops its copy of the phone must not write to the storage.
    process_id: u32,
}

impl SendBudget {
    pub(super) fn new(stored_count: Option<SentCount>) -> Self {
        let count = stored_count.unwrap_or_default();
        Self { count, sent_bytes: Arc::new(count.sent_bytes.into()), stored_count, process_id: std::process::id() }
    }

    fn get_unstored_count(&self) -> Option<SentCount> {
        let count = SentCount { sent_bytes: self.get_sent_bytes(), ..self.count };
        (count.sent_bytes > 0 && self.stored_count != Some(count)).then_some(count)
    }

    fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }
}

impl Phone {
    /// Adds the following requests to the round's count, or fails if that count allows none.
    pub(super) async fn resume_sent_count(&mut self) -> Result<(), Error> {
        let (unix_seconds, max_sent_bytes) = (read_unix_time().as_secs(), self.options.retry.max_sent_bytes);
        let is_too_old = unix_seconds.abs_diff(self.budget.count.start_unix_seconds) >= MAX_COUNT_AGE.as_secs();
        let sent_bytes = self.budget.get_sent_bytes();
        if sent_bytes == 0 || is_too_old || sent_bytes >= max_sent_bytes && self.has_round_ended().await {
            self.budget = SendBudget::new(Some(SentCount { start_unix_seconds: unix_seconds, ..SentCount::default() }));
        }
        self.connection.set_sent_counter(self.budget.sent_bytes.clone());
        // Retries end at `max_sent_bytes`. The rest is for single attempts, after the fault may have ended.
        match self.budget.get_sent_bytes() {
            sent_bytes if sent_bytes > max_sent_bytes.saturating_add(max_sent_bytes / 2) => {
                Err(Error::SendLimit { sent_bytes, max_sent_bytes })
            }
            _ => Ok(()),
        }
    }

    /// Stores the round's count, so that it outlasts the process.
    pub(super) async fn store_sent_count(&mut self) -> Result<(), Error> {
        if let Some(count) = self.budget.get_unstored_count() {
            self.store.update(move |state| count.write_to_state(state)).await?;
            self.budget.stored_count = Some(count);
        }
        Ok(())
    }

    async fn has_round_ended(&mut self) -> bool {
        let read = Box::pin(tokio::time::timeout(VERSION_TIMEOUT, self.connection.get_version(Party::Leader, None)));
        let result = read.await;
        // The time to the next request must not show the work that depends on the ratings.
        self.draw_resume_time();
        let Ok(Ok(latest)) = result else { return false };
        latest.record.version > *self.budget.count.version.get_or_insert(latest.record.version)
    }
}

impl Drop for Phone {
    /// Stores the bytes of cancelled calls, which do not reach [`Phone::store_sent_count`].
    fn drop(&mut self) {
        if let Some(count) = self.budget.get_unstored_count().filter(|_| self.budget.process_id == std::process::id()) {
            self.store.update_on_drop(move |state| count.write_to_state(state));
        }
    }
}
