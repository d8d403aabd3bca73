//! What follows an upload that gets no ack.
//!
//! The history records an upload when it is sealed, and a rejection is not signed. Only the helper's signed expiry shows that
//! the upload is in no sum, so that sending its rows again discloses nothing twice.

use std::time::Duration;

use duet_protocol::{OutcomeQuery, Round};

use super::{Phone, wait_for_deadline};
use crate::connection::read_unix_time;
use crate::{Connection, Error, ErrorCode};

/// An upload that can no longer enter a round leaves the outbox once its outcome has been unavailable for this long.
const MAX_STALE_AGE: Duration = Duration::from_hours(24);

impl Phone {
    /// Asks once for the expiry of each unacked upload, and undoes those that have one. A failed request is left to the
    /// next session.
    pub(super) async fn undo_expired_uploads(&mut self) -> Result<(), Error> {
        // The newest comes first, because only the last session can be taken off the session count.
        for query in self.list_unacked_uploads().await?.into_iter().rev() {
            wait_for_deadline(self.resume_at).await;
            let Ok(worker) = self.connection.choose_worker(None).await else { break };
            let result = self.connection.query_expiry(&worker, self.get_token()?, &query).await;
            self.record_expiry(query, result).await?;
        }
        Ok(())
    }

    /// Empties the outbox, whose upload has met `error`. If it has expired, this waits for the helper's signature, which follows
    /// the publication of the last round that could have held it.
    pub(super) async fn abandon_upload(&mut self, query: &OutcomeQuery, error: &Error) -> Result<(), Error> {
        // A new session may follow, and its start must not show the time of this write.
        self.draw_resume_time();
        self.tree_holder = None;
        let (abandoned_query, next_worker_url) = (query.clone(), self.connection.draw_worker_url());
        let change = self.store.update(move |state| {
            state.next_worker_url = next_worker_url;
            state.abandon_outbox(abandoned_query);
            Ok(())
        });
        change.await?;
        if error.get_code() != Some(ErrorCode::Expired) || !self.list_unacked_uploads().await?.contains(query) {
            return Ok(());
        }
        wait_for_deadline(self.resume_at).await;
        let (connection, token) = (&self.connection, self.get_token()?);
        let send = |worker| async move { connection.query_expiry(&worker, token, query).await };
        let result = self.retry_attempt(None, send).await;
        self.record_expiry(query.clone(), result).await
    }

    /// Returns whether the outbox is to be abandoned, after the operators have failed to give its upload a verdict.
    pub(super) async fn record_unavailable_outcome(&mut self, query: &OutcomeQuery) -> Result<bool, Error> {
        if self.request_latest_version().await < Some(compute_end_round(&self.connection, query).get_input_version()) {
            return Ok(false);
        }
        let unix_seconds = read_unix_time().as_secs();
        let change = self.store.update(move |state| {
            let start = state.outbox.as_mut().map(|outbox| *outbox.stale_unix_seconds.get_or_insert(unix_seconds));
            Ok(start.is_some_and(|start| unix_seconds.abs_diff(start) >= MAX_STALE_AGE.as_secs()))
        });
        change.await
    }

    /// Returns none while the outbox is full, because its update is computed from the history with them.
    async fn list_unacked_uploads(&self) -> Result<Vec<OutcomeQuery>, Error> {
        let read = self.store.read(|state| match state.outbox {
            Some(_) => Ok(Vec::new()),
            None => Ok(state.unacked_uploads.into_iter().map(|upload| upload.query).collect()),
        });
        read.await
    }

    /// Forgets the unacked upload of `query` if `result` is final, and undoes it if that is a verified signature.
    async fn record_expiry(&mut self, query: OutcomeQuery, result: Result<(), Error>) -> Result<(), Error> {
        // The next request must show neither the time of this write nor that of the selection of rows.
        self.draw_resume_time();
        let is_expired = match result.map_err(|error| error.get_code()) {
            Ok(()) => true,
            Err(Some(ErrorCode::NotFound | ErrorCode::ListsDeleted)) => false,
            Err(_) => return Ok(()),
        };
        let settings = self.connection.get_deployment().get_parameters().learning.clone();
        let change = self.store.update(move |state| {
            let upload = state.unacked_uploads.extract_if(.., |upload| upload.query == query).next();
            if let Some(upload) = upload.filter(|_| is_expired) {
                state.undo_upload(&upload, &settings);
            }
            Ok(())
        });
        change.await
    }
}

/// Returns the round after the last one that can hold the upload of `query`.
pub(super) fn compute_end_round(connection: &Connection, query: &OutcomeQuery) -> Round {
    let max_staleness = connection.get_deployment().get_parameters().max_staleness;
    Round(query.base_version.0.saturating_add(max_staleness.into()))
}
