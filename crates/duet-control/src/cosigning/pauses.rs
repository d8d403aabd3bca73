//! Each primary reminds the other of its pause, which a restored ledger lacks until a worker that stored it registers.
//!
//! A reminder never changes a setting, so a false one does no more than the other operator's own pause.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{PauseId, Settings};

use super::Cosigner;

/// The pauses that the sender of a status knows of.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct PauseReport {
    sender_pause: Option<PauseId>,
    receiver_pause: Option<PauseId>,
    /// Whether the sender has received a status in its term. Before that, it neither ends nor replaces a known pause.
    is_informed: bool,
}

#[derive(Default)]
pub(super) struct KnownPauses {
    /// This operator's pause, as the other primary has reported it.
    own_pause: Option<PauseId>,
    peer_pause: Option<PauseId>,
    /// Whether an administrator has paused or resumed in this term, which supersedes any lost pause.
    has_command: bool,
}

impl KnownPauses {
    pub(super) fn handle_report(&mut self, report: PauseReport) {
        self.own_pause = self.own_pause.filter(|_| !report.is_informed).or(report.receiver_pause);
        self.peer_pause = self.peer_pause.filter(|_| !report.is_informed).or(report.sender_pause);
    }
}

impl Cosigner {
    /// Records that this primary has committed a pause or its end, and returns the reported pause that this supersedes.
    pub fn handle_pause_command(&mut self) -> Option<PauseId> {
        self.pauses.has_command = true;
        self.pauses.own_pause
    }

    /// Returns whether this operator has paused the rounds, in `settings` or in a change that they lack.
    pub fn has_own_pause(&self, settings: &Settings) -> bool {
        settings.is_paused || self.find_lost_pause(settings).is_some()
    }

    /// Returns whether the other primary has reported the pauses in this term.
    pub fn has_pause_report(&self) -> bool {
        self.peer_status.is_some()
    }

    /// Returns whether the other primary is reachable, and has yet to confirm the pause in `settings` or its end.
    pub fn is_pause_report_pending(&self, now: Duration, settings: &Settings) -> bool {
        self.get_peer_status(now).is_some() && self.pauses.own_pause != settings.get_pause_id()
    }

    pub(super) fn create_pause_report(&self, settings: &Settings) -> PauseReport {
        PauseReport {
            sender_pause: self.find_lost_pause(settings).or(settings.get_pause_id()),
            receiver_pause: self.pauses.peer_pause,
            is_informed: self.has_pause_report(),
        }
    }

    fn find_lost_pause(&self, settings: &Settings) -> Option<PauseId> {
        self.pauses.own_pause.filter(|id| !self.pauses.has_command && !settings.covers_pause(*id))
    }
}
