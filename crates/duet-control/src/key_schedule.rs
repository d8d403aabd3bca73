//! Which of an operator's HPKE keys it advertises, accepts and still needs. Keys are identified by their expiry.
//!
//! The ledger does not know which key an upload uses. But a worker accepts a key only for a segment whose epoch is at most
//! [`MAX_EPOCH_LEAD`] after that of a status that accepts the key. Once those epochs are closed and the rounds that they
//! filled are published, no listed upload can need the key.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{Chain, OPEN_EPOCH_COUNT};
use duet_protocol::{Day, SealingKeyId, Version};

/// A helper worker's status may be this many epochs older than that of the leader worker that wrote a segment.
pub const MAX_EPOCH_LEAD: u64 = 1;
/// A key is advertised for one day and stays valid for two more, which allows for phones' clocks and outboxes.
const VALIDITY_DAYS: u16 = 3;
/// The last term covers the statuses that a replaced primary sends before it notices.
const CLOSING_EPOCH_COUNT: u64 = MAX_EPOCH_LEAD + OPEN_EPOCH_COUNT + 1;

/// The expiries of the keys that are in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyWindow {
    /// No round needs an earlier key, or one without an expiry. It is `None` until the primary has established that.
    pub first_needed: Option<Day>,
    /// Requests may name no earlier key.
    pub first_accepted: Day,
    /// Phones get this key.
    pub advertised: Day,
}

impl KeyWindow {
    /// Returns whether a new request may name the key `id`. An earlier primary may have started the next day already.
    pub fn accepts_key(&self, id: SealingKeyId) -> bool {
        id.get_expiry().is_some_and(|expiry| (self.first_accepted..=self.advertised.add_days(1)).contains(&expiry))
    }

    /// Returns whether workers may hold the key `id`.
    pub fn needs_key(&self, id: SealingKeyId) -> bool {
        id.get_expiry() >= self.first_needed
    }
}

/// Returns the first expiry that has not passed on the clock of the operator that advertises the key `id`.
pub(crate) fn derive_first_valid_expiry(id: SealingKeyId) -> Option<Day> {
    id.get_expiry().map(|expiry| Day(expiry.0.saturating_sub(VALIDITY_DAYS - 1)))
}

/// Moves the [`KeyWindow`] during one primary's term.
#[derive(Default)]
pub struct KeySchedule {
    window: KeyWindow,
    retirement: Option<Retirement>,
    /// The argument of [`Self::start_deletion`], which the ledger may not hold yet.
    first_undeleted: Day,
}

/// Awaits the last use of the keys that expire before `first_expiry`.
struct Retirement {
    first_expiry: Day,
    /// From this epoch on, no such key can enter a round.
    closing_epoch: u64,
    /// The version of the last round that had uploads in `closing_epoch`.
    last_version: Option<Version>,
}

impl KeySchedule {
    /// Returns the window for `today`, given that the keys before `first_derivable` are deleted. `chain` is `None` while
    /// the ledger may be an old copy.
    pub fn advance_window(&mut self, today: Day, first_derivable: Day, chain: Option<&Chain>) -> KeyWindow {
        let first_derivable = first_derivable.max(self.first_undeleted);
        let first_accepted = today.add_days(1).max(first_derivable);
        // A clock that goes back makes keys valid again.
        self.retirement.take_if(|retirement| retirement.first_expiry > first_accepted);
        self.window = KeyWindow {
            first_needed: self.window.first_needed.min(Some(first_accepted)),
            first_accepted,
            advertised: today.add_days(VALIDITY_DAYS).max(first_derivable),
        };
        if let Some(chain) = chain.filter(|_| self.window.first_needed < Some(first_accepted)) {
            self.advance_retirement(chain);
        }
        self.window
    }

    /// Returns whether no round needs a key that expires before `first_expiry`. If so, none is accepted for the rest of
    /// the term, whatever the clock does, so the answer still holds when the ledger records the deletion.
    pub fn start_deletion(&mut self, first_expiry: Day) -> bool {
        let is_unneeded = self.window.first_needed >= Some(first_expiry);
        if is_unneeded {
            self.first_undeleted = self.first_undeleted.max(first_expiry);
        }
        is_unneeded
    }

    /// Returns the last result of [`Self::advance_window`].
    pub fn get_window(&self) -> KeyWindow {
        self.window
    }

    fn advance_retirement(&mut self, chain: &Chain) {
        let retirement = self.retirement.get_or_insert(Retirement {
            first_expiry: self.window.first_accepted,
            closing_epoch: chain.get_epoch() + CLOSING_EPOCH_COUNT,
            last_version: None,
        });
        if chain.get_epoch() < retirement.closing_epoch {
            return;
        }
        let last_version = chain.get_batches().keys().next_back().map(|round| round.get_output_version());
        if chain.get_next_version() > *retirement.last_version.get_or_insert(last_version.unwrap_or_default()) {
            self.window.first_needed = self.retirement.take().map(|retirement| retirement.first_expiry);
        }
    }
}
