//! Limits the bytes that a phone's sessions send in one round, however often the app repeats a call that fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Party, Version};

use super::state::State;
use super::{Phone, wait_for_deadline};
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
    /// The first version that the phone fetched or asked for during this count. A later one ends the count.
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
}

impl SendBudget {
    pub(super) fn new(stored_count: Option<SentCount>) -> Self {
        let count = stored_count.unwrap_or_default();
        Self { count, sent_bytes: Arc::new(count.sent_bytes.into()), stored_count }
    }

    /// Assigns the count to the round after `version`, unless it has a round.
    pub(super) fn record_version(&mut self, version: Option<Version>) {
        self.count.version = self.count.version.or(version);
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
        let latest_version = if is_too_old { None } else { self.read_latest_version().await };
        let has_round_ended = self.budget.count.version.is_some_and(|version| latest_version > Some(version));
        if self.budget.get_sent_bytes() == 0 || is_too_old || has_round_ended {
            self.budget = SendBudget::new(Some(SentCount { start_unix_seconds: unix_seconds, ..SentCount::default() }));
        }
        self.budget.record_version(latest_version);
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
        if self.budget.count.version.is_none() && self.budget.get_unstored_count().is_some() {
            let latest_version = self.read_latest_version().await;
            self.budget.record_version(latest_version);
        }
        if let Some(count) = self.budget.get_unstored_count() {
            self.store.update(move |state| count.write_to_state(state)).await?;
            self.budget.stored_count = Some(count);
        }
        Ok(())
    }

    /// Returns the latest version, or `None` if no count depends on it or the leader does not answer.
    async fn read_latest_version(&mut self) -> Option<Version> {
        if self.budget.get_sent_bytes() == 0 || self.options.retry.max_sent_bytes == u64::MAX {
            return None;
        }
        // Neither the time of this request nor that of the next may show the work that depends on the ratings.
        wait_for_deadline(self.resume_at).await;
        let read = Box::pin(tokio::time::timeout(VERSION_TIMEOUT, self.connection.get_version(Party::Leader, None)));
        let result = read.await;
        self.draw_resume_time();
        Some(result.ok()?.ok()?.record.version)
    }
}

impl Drop for Phone {
    /// Stores the bytes of cancelled calls, which do not reach [`Phone::store_sent_count`].
    fn drop(&mut self) {
        if let Some(count) = self.budget.get_unstored_count() {
            self.store.update_on_drop(move |state| count.write_to_state(state));
        }
    }
}
