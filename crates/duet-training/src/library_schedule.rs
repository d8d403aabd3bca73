//! Which rounds of a training run take libraries.

use std::collections::HashSet;

use duet_model::LibraryPhase;

/// Opens exactly the rounds in which at least half of the users have a library to send. A ledger guarantees the same share,
/// but cannot see ahead, and so opens somewhat fewer rounds.
#[derive(Clone, Debug, Default)]
pub struct LibrarySchedule {
    sent_users: HashSet<u32>,
}

impl LibrarySchedule {
    /// Returns the phase of the next round, which has `users`.
    pub fn start_round(&mut self, users: &[u32]) -> LibraryPhase {
        let unsent_count = users.iter().filter(|user| !self.sent_users.contains(user)).count();
        if 2 * unsent_count < users.len() {
            return LibraryPhase::Closed;
        }
        self.sent_users.extend(users);
        LibraryPhase::Open
    }
}
