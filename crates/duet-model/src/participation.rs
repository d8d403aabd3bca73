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
    /// An SDK of 0.3.0 has counted the phone in this round. Until the ack, it is the version that the phone trained on.
    RaterSince(u64),
    /// The phone has contributed a rating, and a reversal or a restore has removed it from the count.
    Reversed,
    /// The phone has counted itself.
    Counted(CountRecord),
}

/// What a phone needs to tell whether a row's rater count still includes it.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CountRecord {
    /// The round of the ack. Without an ack, it is the version that the phone trained on.
    pub round: u64,
    /// The row's rater count in the version that the phone trained on.
    pub prior_count: u32,
    /// Whether the row was frequent in the phone's last session with it.
    pub was_frequent: bool,
    pub status: CountStatus,
}

/// The state of the contribution that counts a phone in a row.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum CountStatus {
    /// It is in the phone's latest upload with the row.
    Sealed,
    /// The same, and it replaces a contribution that had no ack.
    Resealed,
    Acked,
    /// Its upload has ended without an ack, and may have been applied all the same.
    Unacked,
    /// It had no ack, and the row lacks raters. The phone's next contribution replaces it.
    Missing,
    /// A restore has removed it. The phone counts itself again from its next session on.
    Removed,
}

impl Role {
    /// Returns the round in which the phone has counted itself, if that is recorded.
    pub fn get_count_round(self) -> Option<u64> {
        match self {
            Self::RaterSince(round) | Self::Counted(CountRecord { round, .. }) => Some(round),
            _ => None,
        }
    }

    pub fn get_count_status(self) -> Option<CountStatus> {
        match self {
            Self::Counted(record) => Some(record.status),
            _ => None,
        }
    }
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
            let Some(current) = self.histories.get_mut(row_index).filter(|current| current.role == history.role) else {
                continue;
            };
            match &mut current.role {
                Role::RaterSince(version) if *version == history.version => *version = round,
                Role::Counted(record @ CountRecord { status: CountStatus::Sealed | CountStatus::Resealed, .. }) => {
                    (record.round, record.status) = (round, CountStatus::Acked);
                }
                _ => {}
            }
        }
        self.min_version = self.min_version.max(round.saturating_add(1));
    }
}
