//! Finds out that the state lacks sessions of its subject, as after a reinstall or a restored backup.

use duet_protocol::{ListingQuery, Round};

use super::{Phone, wait_for_deadline};
use crate::Error;

impl Phone {
    /// Asks the operators for the subject's last listed upload. If the state does not know it, any of `rated_row_indices` may
    /// have been sent, so the history records them all as sent. It fails unless the outbox is empty.
    pub(super) async fn record_lost_sessions(&mut self, rated_row_indices: Vec<u32>) -> Result<(), Error> {
        let read = self.store.read(|state| match state.outbox {
            Some(_) => Err(Error::OutboxFull),
            None => Ok((ListingQuery { min_round: state.find_end_round() }, state.awaits_ratings)),
        });
        let (query, awaits_ratings) = read.await?;
        let (connection, token) = (&self.connection, self.get_token()?);
        let send = |worker| async move { connection.query_last_listing(&worker, token, query).await };
        let listing = self.retry_attempt(None, send).await?;
        if listing.is_none() && !awaits_ratings {
            return Ok(());
        }
        // The operators' count is only a lower bound, so nothing of a privacy budget is known to remain.
        let noise = &connection.get_deployment().get_parameters().learning.noise;
        let max_session_count = noise.as_ref().map_or(0, |noise| noise.max_session_count);
        let min_session_count = listing.map_or(0, |listing| listing.upload_count).max(max_session_count);
        // The time to record the rows must not add to that of the upload.
        self.draw_resume_time();
        let change = self.store.update(move |state| {
            // A lost session may have sent the rows of an expired upload again.
            while !state.unacked_uploads.is_empty() {
                state.remove_unacked_upload(0, false);
            }
            let end_round = listing.map_or(Round(0), |listing| Round(listing.round.0.saturating_add(1)));
            state.unknown_end_round = state.unknown_end_round.max(end_round);
            state.awaits_ratings = rated_row_indices.is_empty();
            state.participation.record_lost_sessions(min_session_count, &rated_row_indices);
            Ok(())
        });
        change.await?;
        wait_for_deadline(self.resume_at).await;
        Ok(())
    }
}
