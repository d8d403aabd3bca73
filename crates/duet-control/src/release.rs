//! The record that keeps an operator from releasing totals of two lists of one round.
//!
//! The difference of two such totals would be the sum of the few uploads that are in only one list, without noise. One
//! ledger holds one list for a round, but an operator that has lost its ledger could be given an old one to continue.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::Chain;
use duet_protocol::{Digest, Round};

/// A list whose totals a worker may have released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Release {
    /// The sealed round.
    pub round: Round,
    /// The hash of its list.
    pub list_hash: Digest,
}

impl Release {
    /// Returns whether `chain` has sealed the round with this list. A published round whose record is no longer retained
    /// counts, and so does an abandoned one, because no total of either can be released again.
    pub fn is_in_chain(&self, chain: &Chain) -> bool {
        let version = self.round.get_output_version();
        if chain.is_round_abandoned(self.round) {
            true
        } else if version < chain.get_next_version() {
            chain.get_version(version).is_none_or(|published| published.record.list.hash == self.list_hash)
        } else {
            chain.get_sealed_round(self.round).is_some_and(|sealed| sealed.summary.hash == self.list_hash)
        }
    }
}
