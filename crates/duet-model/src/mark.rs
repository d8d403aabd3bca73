//! The guard's mark on a row, which phones fetch with it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Row;
use crate::row::MARK_LANE;

const PENDING_BIT: u32 = 1;
const COUNT_SHIFT: u32 = 1;
const MAX_ROUND_COUNT: u32 = 7;
const ROUND_SHIFT: u32 = 4;
const ROUND_MASK: u32 = u16::MAX as u32;

/// Says that a row failed the guard, and which rounds' changes to it are reversed.
///
/// Bit 0 is set while the row still holds those changes. Bits 1 to 3 are the number of those rounds, and bits 4 to 19
/// are the last of them modulo 2^16.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark(u32);

impl Mark {
    /// The most rounds for which a row keeps its mark, so that the round in it stays unambiguous.
    pub(crate) const MAX_AGE: u64 = ROUND_MASK as u64 / 2;

    /// Returns the mark of a row as a phone has fetched it, if it has one.
    pub fn from_fetched_row(row: &Row) -> Option<Self> {
        (row[MARK_LANE] != 0).then_some(Self(row[MARK_LANE].cast_unsigned()))
    }

    /// Returns the 20 bits that a serving row holds. They are never all zero.
    pub fn encode(self) -> u32 {
        self.0
    }

    /// Returns whether the row still holds the implausible change. Phones do not use such a row.
    pub fn is_pending(self) -> bool {
        self.0 & PENDING_BIT != 0
    }

    /// Returns the pending mark for the rounds from `first_round` to `last_round`.
    pub(crate) fn new(first_round: u64, last_round: u64) -> Self {
        let round_count = (last_round - first_round + 1).min(MAX_ROUND_COUNT.into()) as u32;
        Self((last_round as u32 & ROUND_MASK) << ROUND_SHIFT | round_count << COUNT_SHIFT | PENDING_BIT)
    }

    pub(crate) fn clear_pending(&mut self) {
        self.0 &= !PENDING_BIT;
    }

    /// Returns `round` minus the last reversed round, modulo 2^16.
    pub(crate) fn count_rounds_until(self, round: u64) -> u32 {
        (round as u32).wrapping_sub(self.0 >> ROUND_SHIFT) & ROUND_MASK
    }

    /// Returns whether the row's change in `round` is reversed.
    pub(crate) fn reverses_round(self, round: u64) -> bool {
        (self.0 >> ROUND_SHIFT).wrapping_sub(round as u32) & ROUND_MASK < self.0 >> COUNT_SHIFT & MAX_ROUND_COUNT
    }
}

/// Returns whether a fetched row holds an implausible change.
pub(crate) fn awaits_reversal(row: &Row) -> bool {
    Mark::from_fetched_row(row).is_some_and(Mark::is_pending)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_names_its_rounds_across_the_wrap() {
        for first_round in [2, (1 << 16) - 1, 1 << 40] {
            let mut mark = Mark::new(first_round, first_round + 1);
            assert!(mark.is_pending() && mark.0 < 1 << 20);
            mark.clear_pending();
            assert!(!mark.is_pending() && mark.encode() != 0);
            let reversed = (first_round - 2..first_round + 4).filter(|&round| mark.reverses_round(round));
            assert_eq!(Vec::from_iter(reversed), [first_round, first_round + 1]);
            assert_eq!(mark.count_rounds_until(first_round + 4), 3);
        }
    }
}
