//! The listener's choice to contribute nothing.

use super::Phone;
use super::state::State;
use crate::Error;

impl Phone {
    /// Durably stops all uploads and discards the outbox, without any request. Fetches and recommendations keep working.
    ///
    /// The discarded upload may already be in a round, so the history keeps it until the helper has signed its expiry.
    pub async fn opt_out(&mut self) -> Result<(), Error> {
        self.tree_holder = None;
        let change = self.store.update(|state| {
            if let Some(query) = state.outbox.as_ref().map(|outbox| outbox.get_query()).transpose()? {
                state.abandon_outbox(query);
            }
            state.is_opted_out = true;
            Ok(())
        });
        change.await
    }

    /// Reverses [`Phone::opt_out`]. No rating that the phone has contributed is counted again.
    pub async fn opt_in(&mut self) -> Result<(), Error> {
        let change = self.store.update(|state| {
            state.is_opted_out = false;
            Ok(())
        });
        change.await
    }

    /// Returns whether [`Phone::opt_out`] is in force.
    pub async fn is_opted_out(&self) -> Result<bool, Error> {
        self.store.read(|state| Ok(state.is_opted_out)).await
    }
}

pub(super) fn check_consent(state: &State) -> Result<(), Error> {
    if state.is_opted_out { Err(Error::OptedOut) } else { Ok(()) }
}
