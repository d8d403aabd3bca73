//! Finds out that the state lacks uploads of its subject, as after a reinstall or a restored backup.
//!
//! A session asks for the subject's last listing after its fetch, and the ledger lists its upload only if no other one follows
//! the fetched version. So the state that seals an upload accounts for all earlier ones, and the last listing decides alone.

use duet_model::Settings;
use duet_protocol::{NamedListing, NamedListingQuery, OutcomeQuery, Round, Version};

use super::Phone;
use super::expiry::compute_end_round;
use super::state::State;
use crate::{Error, ErrorCode};

/// What a session adds to the history before it trains.
pub(super) struct HistoryCheck {
    /// The subject's last listing, unless the history already accounts for it.
    listing: Option<NamedListing>,
    /// If another state has sealed that upload, the number of sessions that the subject may have run.
    lost_session_count: Option<u32>,
    has_complete_ratings: bool,
    settings: Settings,
}

impl Phone {
    /// Declares that later sessions get all of the listener's ratings, even if there are none. It is not stored.
    ///
    /// A phone that has lost its history otherwise takes an empty list for one that the app has yet to load, and records
    /// the first ratings that it gets as sent.
    pub fn declare_complete_ratings(&mut self) {
        self.has_complete_ratings = true;
    }

    /// Asks the operators for the subject's last listed upload, as of `fetched_version` or later. It fails unless the outbox is empty.
    pub(super) async fn check_history(&self, fetched_version: Version) -> Result<HistoryCheck, Error> {
        let read = self.store.read(|state| match state.outbox {
            Some(_) => Err(Error::OutboxFull),
            None => {
                Ok((Round(state.participation.get_min_version()), state.unknown_end_round, state.abandoned_uploads))
            }
        });
        let (min_round, unknown_end_round, abandoned_uploads) = read.await?;
        let (query, connection, token) =
            (NamedListingQuery { min_round, fetched_version }, &self.connection, self.get_token()?);
        let send = |worker| async move { connection.query_last_listing(&worker, token, query).await };
        let listing = self.retry_attempt(None, send).await?;
        let settings = connection.get_deployment().get_parameters().learning.clone();
        let lost_session_count = match listing {
            Some(listing) if listing.round < unknown_end_round => None,
            Some(listing) if !self.is_own_listing(listing, &abandoned_uploads).await? => {
                // The operators' count is only a lower bound, so nothing of a privacy budget is known to remain.
                Some(listing.upload_count.max(settings.noise.as_ref().map_or(0, |noise| noise.max_session_count)))
            }
            _ => None,
        };
        Ok(HistoryCheck { listing, lost_session_count, has_complete_ratings: self.has_complete_ratings, settings })
    }

    /// Returns whether `listing` is of one of the uploads that `queries` name.
    async fn is_own_listing(&self, listing: NamedListing, queries: &[OutcomeQuery]) -> Result<bool, Error> {
        if let Some(prefix) = listing.upload_prefix {
            return Ok(queries.iter().any(|query| query.upload_id.0.starts_with(&prefix)));
        }
        // A listing of 0.5.0 names no upload, but a round holds only one of each subject.
        let (connection, token) = (&self.connection, self.get_token()?);
        for query in queries {
            if !(Round(query.base_version.0)..compute_end_round(connection, query)).contains(&listing.round) {
                continue;
            }
            let send = |worker| async move { connection.query_outcome(&worker, token, query).await };
            match self.retry_attempt(None, send).await {
                Ok(ack) if ack.get_round() == listing.round => return Ok(true),
                Err(error) if !matches!(error.get_code(), Some(ErrorCode::Expired | ErrorCode::ListsDeleted)) => {
                    return Err(error);
                }
                _ => {}
            }
        }
        Ok(false)
    }
}

impl HistoryCheck {
    /// Returns the round of the listing that the history lacks.
    pub(super) fn get_round(&self) -> Option<Round> {
        self.listing.map(|listing| listing.round)
    }

    /// Makes `state` account for the listing. Any of `rated_row_indices` may be in the uploads of another state.
    pub(super) fn apply_to_state(&self, state: &mut State, rated_row_indices: &[u32]) {
        if let Some(round) = self.get_round() {
            state.participation.record_listing(round.0);
        }
        if self.lost_session_count.is_none() && !state.awaits_ratings {
            return;
        }
        let mut acked_history = state.participation.clone();
        if self.lost_session_count.is_some() {
            // A lost session may have sent the rows of these uploads, so they are never undone, and count as withheld.
            for upload in state.unacked_uploads.drain(..).rev() {
                acked_history.undo_update(&upload.undo, &self.settings);
            }
        }
        let min_session_count = self.lost_session_count.unwrap_or_default();
        let row_count = acked_history.record_lost_sessions(min_session_count, rated_row_indices);
        state.participation.record_lost_sessions(min_session_count, rated_row_indices);
        state.withheld_rating_count = state.withheld_rating_count.saturating_add(row_count);
        state.awaits_ratings = rated_row_indices.is_empty() && !self.has_complete_ratings;
    }
}
