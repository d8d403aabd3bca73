//! Limits the bytes that a phone's sessions send in one round, however often the app repeats a call that fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use duet_protocol::{Party, Version};

use super::state::SentCount;
use super::{Phone, wait_for_deadline};
use crate::Error;
use crate::connection::read_unix_time;

/// For this long after an upload was prepared, its base version is taken for the latest.
const MAX_PREPARED_VERSION_AGE: Duration = Duration::from_secs(10);
/// The longest wait for the latest version, without which a count continues.
const VERSION_TIMEOUT: Duration = Duration::from_secs(5);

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
    fn record_version(&mut self, version: Option<Version>) {
        self.count.version = self.count.version.or(version);
    }

    fn get_unstored_count(&self) -> Option<SentCount> {
        let count = self.count.with_sent_bytes(self.get_sent_bytes());
        (count.sent_bytes > 0 && self.stored_count != Some(count)).then_some(count)
    }

    fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }
}

impl Phone {
    /// Adds the following requests to the round's count, or fails if that count allows none or cannot be stored.
    pub(super) async fn resume_sent_count(&mut self) -> Result<(), Error> {
        let unix_time = read_unix_time();
        let is_too_old = self.budget.count.is_too_old(unix_time);
        let latest_version = if is_too_old { None } else { self.read_latest_version().await };
        let has_round_ended = self.budget.count.version.is_some_and(|version| latest_version > Some(version));
        if self.budget.get_sent_bytes() == 0 || is_too_old || has_round_ended {
            self.budget =
                SendBudget::new(Some(SentCount { start_unix_seconds: unix_time.as_secs(), ..SentCount::default() }));
        }
        self.assign_count(latest_version).await?;
        let sent_bytes = self.budget.get_sent_bytes();
        self.check_send_limit(sent_bytes)?;
        if self.has_send_limit() {
            // Otherwise each new process would start from the last count that was stored.
            self.store.persist_count(self.budget.count.with_sent_bytes(sent_bytes)).await?;
        }
        Ok(())
    }

    /// Assigns the count to the round after `version` unless it has a round, and makes the following attempts store it.
    pub(super) async fn assign_count(&mut self, version: Option<Version>) -> Result<(), Error> {
        self.budget.record_version(version);
        let recorder = self.has_send_limit().then(|| self.store.create_recorder(self.budget.count)).transpose()?;
        self.connection.set_sent_counter(self.budget.sent_bytes.clone(), recorder);
        if self.budget.get_unstored_count().is_some() {
            self.connection.record_sent_bytes().await;
        }
        Ok(())
    }

    /// Assigns a count that starts with an upload to its round, which a cancelled or killed call cannot do afterwards.
    pub(super) async fn assign_empty_count(&mut self) -> Result<(), Error> {
        if self.budget.get_sent_bytes() > 0 || self.budget.count.version.is_some() || !self.has_send_limit() {
            return Ok(());
        }
        let version = match self.prepared_version {
            Some((version, time)) if read_unix_time().abs_diff(time) < MAX_PREPARED_VERSION_AGE => Some(version),
            _ => self.request_latest_version().await,
        };
        self.assign_count(version).await
    }

    /// Stores the round's count in the state, so that it outlasts a power loss.
    pub(super) async fn store_sent_count(&mut self) -> Result<(), Error> {
        if self.budget.count.version.is_none() && self.budget.get_unstored_count().is_some() {
            let latest_version = self.read_latest_version().await;
            self.budget.record_version(latest_version);
        }
        if let Some(count) = self.budget.get_unstored_count() {
            self.store.update_sent_count(move |state| count.write_to_state(state)).await?;
            self.budget.stored_count = Some(count);
        }
        Ok(())
    }

    /// Returns the latest version, or `None` if no count depends on it or the leader does not answer.
    async fn read_latest_version(&mut self) -> Option<Version> {
        if self.budget.get_sent_bytes() == 0 || !self.has_send_limit() {
            return None;
        }
        // Neither the time of this request nor that of the next may show the work that depends on the ratings.
        wait_for_deadline(self.resume_at).await;
        let version = self.request_latest_version().await;
        self.draw_resume_time();
        version
    }

    pub(super) async fn request_latest_version(&self) -> Option<Version> {
        let read = Box::pin(tokio::time::timeout(VERSION_TIMEOUT, self.connection.get_version(Party::Leader, None)));
        Some(read.await.ok()?.ok()?.record.version)
    }

    pub(super) fn check_send_limit(&self, sent_bytes: u64) -> Result<(), Error> {
        let max_sent_bytes = self.options.retry.max_sent_bytes;
        if sent_bytes > self.get_call_limit() { Err(Error::SendLimit { sent_bytes, max_sent_bytes }) } else { Ok(()) }
    }

    /// Returns the count above which no call starts. Retries end at `max_sent_bytes`, and the rest is for single attempts,
    /// after the fault may have ended.
    pub(super) fn get_call_limit(&self) -> u64 {
        self.options.retry.max_sent_bytes.saturating_add(self.options.retry.max_sent_bytes / 2)
    }

    fn has_send_limit(&self) -> bool {
        self.options.retry.max_sent_bytes < u64::MAX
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
