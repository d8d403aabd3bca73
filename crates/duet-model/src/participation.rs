//! What a phone remembers between training sessions.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

/// A phone's durable training state. It names rated rows, so it has no `Debug` output.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Participation {
    pub(crate) histories: BTreeMap<u32, RowHistory>,
    /// Number of sealed uploads.
    pub(crate) session_count: u32,
    min_version: u64,
}

/// The change to a [`Participation`] that takes effect when an upload is sealed.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PendingUpdate {
    pub(crate) histories: Vec<(u32, RowHistory)>,
    /// The session count with this upload.
    pub(crate) session_count: u32,
}

/// A phone's record of one row that it has trained on.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RowHistory {
    /// The index of the first session that could have included the row.
    pub first_session: u32,
    /// The version of the last fetch, and the row's activity lane in it. Fetches of a row that awaits a reversal do not
    /// count, and the version is [`Self::NO_VERSION`] if there was no other.
    pub version: u64,
    pub activity: i32,
    pub role: Role,
}

/// Whether a row's rater count includes the phone, and why. Version 0.1.0 stored the first two variants as a `bool`,
/// which has the same encoding.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Role {
    /// The count does not include the phone.
    Uncounted,
    /// The phone has contributed a rating, and the round that counted it, if any, is not recorded.
    Rater,
    /// The phone has contributed noise, and has not rated the row.
    Cover,
    /// The phone has counted itself in this round. Until the ack, it is the version that the phone trained on.
    RaterSince(u64),
    /// The phone has contributed a rating, and the guard has reversed that round's change to the row.
    Reversed,
}

impl RowHistory {
    pub const NO_VERSION: u64 = u64::MAX;
}

impl Participation {
    /// Returns the first version that includes the phone's last upload. The phone fetches at least
    /// this version before it trains again.
    pub fn get_min_version(&self) -> u64 {
        self.min_version
    }

    /// Records an update that may reach the operators, whatever they answer. Recording it again has no further effect.
    pub fn record_update(&mut self, pending: &PendingUpdate) {
        if pending.session_count > self.session_count {
            self.histories.extend(pending.histories.iter().copied());
            self.session_count = pending.session_count;
        }
    }

    /// Does the same as [`Self::record_update`], and records that the upload was acked for `round`.
    pub fn record_ack(&mut self, pending: &PendingUpdate, round: u64) {
        self.record_update(pending);
        for (row_index, history) in &pending.histories {
            if history.role == Role::RaterSince(history.version)
                && let Some(current) = self.histories.get_mut(row_index).filter(|current| current.role == history.role)
            {
                current.role = Role::RaterSince(round);
            }
        }
        self.min_version = self.min_version.max(round.saturating_add(1));
    }
}
