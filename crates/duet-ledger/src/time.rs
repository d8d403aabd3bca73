//! The ledger's time, which counts epochs, and the helper's check that it does not run fast.
//!
//! No wall clock is involved. Time stands still while the ledger does, so whatever expires by it expires late rather
//! than early.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::Round;

use crate::{LedgerError, Proposal, Rules};

/// The leader starts an epoch this long after the previous one was co-signed. With three open epochs, a worker has 20 to
/// 30 s to submit a segment, and an orphan is deleted after that.
pub const EPOCH_DURATION: Duration = Duration::from_secs(10);
/// The shortest epoch that the helper co-signs. It allows for two clocks whose rates differ by 0.1%.
const MIN_EPOCH_DURATION: Duration = Duration::from_millis(9990);
/// The epochs in one hour of the ledger's time. It is part of [`Rules::V2`].
pub const EPOCHS_PER_HOUR: u64 = 361;
pub(crate) const HOURS_PER_DAY: u64 = 24;

const _: () = assert!(EPOCHS_PER_HOUR as u128 * MIN_EPOCH_DURATION.as_millis() >= 3_600_000);

/// The time for which the leader has had a primary since a round opened. A later value is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct RoundAge {
    pub(crate) round: Round,
    pub(crate) age_ms: u64,
}

impl RoundAge {
    /// Returns the age.
    pub fn get_duration(&self) -> Duration {
        Duration::from_millis(self.age_ms)
    }
}

/// What the helper's primary checks before it appends a block, besides the block's execution. These checks cannot be
/// execution rules, because they depend on the helper's clock and on its release. Time counts from the start of the term.
#[derive(Default)]
pub struct ProposalGuard {
    /// The height of the last accepted block that advances the epoch, and when it was first accepted.
    last_advance: Option<(u64, Duration)>,
    /// The height of the one accepted block with earlier rules.
    outdated_height: Option<u64>,
}

impl ProposalGuard {
    /// Lets `proposal` end the epoch at once, because the helper may have signed it in a log that it has lost.
    pub fn exempt_proposal(&mut self, now: Duration, proposal: &Proposal) {
        if proposal.body.advances_epoch {
            self.last_advance.get_or_insert((proposal.header.value.height, now));
        }
    }

    /// Accepts `proposal` unless it ends an epoch early, or is a second block with earlier rules. The first may have
    /// been pending when the leader was upgraded. A proposal may be repeated, and an early one is accepted later.
    pub fn check_proposal(&mut self, now: Duration, proposal: &Proposal) -> Result<(), LedgerError> {
        let (height, rules) = (proposal.header.value.height, proposal.body.rules);
        if rules < Rules::LATEST && *self.outdated_height.get_or_insert(height) != height {
            return Err(LedgerError::OutdatedRules { height, rules });
        }
        if !proposal.body.advances_epoch {
            return Ok(());
        }
        if self.last_advance.is_some_and(|(last_height, _)| height == last_height) {
            return Ok(());
        }
        // An earlier primary may have accepted an advance just before this term.
        let duration = now.saturating_sub(self.last_advance.map_or(Duration::ZERO, |(_, time)| time));
        if duration < MIN_EPOCH_DURATION {
            return Err(LedgerError::EarlyEpoch { height, duration });
        }
        self.last_advance = Some((height, now));
        Ok(())
    }
}
