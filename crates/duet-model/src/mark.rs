//! The guard's mark on a row, which phones fetch with it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Row;
use crate::row::MARK_LANE;

const PENDING_BIT: u32 = 1;
const COUNT_SHIFT: u32 = 1;
const MAX_ROUND_COUNT: u32 = 7;
const ROUND_SHIFT: u32 = 4;
const ROUND_MASK: u32 = u16::MAX as u32;
/// Keeps phones that know only reversals from reading a rate as a recent round.
const RATE_BIT: u32 = 1 << 19;
const RESTORED_BIT: u32 = 1 << 18;
const ROOT_MASK: u32 = (1 << 14) - 1;
const ROOT_SCALE: f32 = 4.0;

/// Says that a row failed the guard and which rounds' changes to it are reversed, or gives its [`ConfirmedRate`].
///
/// Bit 0 is set while the row still holds the changes. Bits 1 to 3 are the number of those rounds, and bits 4 to 19
/// are the last of them modulo 2^16. If bits 0 to 3 are zero, bits 4 to 17 are 4 times the square root of a rate, bit 18
/// says that the row was restored, and bit 19 is set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark(u32);

/// The operators' measurement of a row whose count and activity lanes are unreliable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ConfirmedRate {
    /// The recent number of contributions in a round, without any that only a single round attests.
    pub rate: f32,
    /// Whether a restore has replaced the activity lane, so that a difference of that lane is no measurement.
    pub is_restored: bool,
}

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

    /// Returns the rate in the mark, unless it is that of a reversal.
    pub fn get_rate(self) -> Option<ConfirmedRate> {
        let root = (self.0 >> ROUND_SHIFT & ROOT_MASK) as f32 / ROOT_SCALE;
        (self.get_round_count() == 0)
            .then_some(ConfirmedRate { rate: root * root, is_restored: self.0 & RESTORED_BIT != 0 })
    }

    /// Returns the pending mark for `round`.
    pub(crate) fn from_failed_round(round: u64) -> Self {
        Self((round as u32 & ROUND_MASK) << ROUND_SHIFT | 1 << COUNT_SHIFT | PENDING_BIT)
    }

    /// Returns the mark that holds `rate`, rounded down.
    pub(crate) fn from_rate(ConfirmedRate { rate, is_restored }: ConfirmedRate) -> Self {
        let root = ((ROOT_SCALE * rate.sqrt()) as u32).min(ROOT_MASK);
        Self(RATE_BIT | if is_restored { RESTORED_BIT } else { 0 } | root << ROUND_SHIFT)
    }

    pub(crate) fn clear_pending(&mut self) {
        self.0 &= !PENDING_BIT;
    }

    /// Returns `round` minus the last reversed round, modulo 2^16.
    pub(crate) fn count_rounds_until(self, round: u64) -> u32 {
        (round as u32).wrapping_sub(self.0 >> ROUND_SHIFT) & ROUND_MASK
    }

    /// Returns `version` minus the last reversed round, if this is the mark of a reversal in `version`.
    pub(crate) fn get_reversal_age(self, version: u64) -> Option<u64> {
        (self.get_round_count() > 0).then(|| self.count_rounds_until(version).into())
    }

    /// Returns whether this mark in `version` says that the row's change in `round` is reversed.
    pub(crate) fn reverses_round(self, round: u64, version: u64) -> bool {
        let Some(age) = self.get_reversal_age(version) else { return false };
        (age..age + u64::from(self.get_round_count())).contains(&version.wrapping_sub(round))
    }

    fn get_round_count(self) -> u32 {
        self.0 >> COUNT_SHIFT & MAX_ROUND_COUNT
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
            let mut mark = Mark::from_failed_round(first_round);
            assert!(mark.is_pending() && mark.0 < 1 << 20);
            mark.clear_pending();
            assert!(!mark.is_pending() && mark.encode() != 0);
            let rounds = (first_round - 2..first_round + 4).chain(first_round.checked_sub(1 << 16));
            let reversed = rounds.filter(|&round| mark.reverses_round(round, first_round + 4));
            assert_eq!(Vec::from_iter(reversed), [first_round]);
            assert_eq!(mark.count_rounds_until(first_round + 4), 4);
        }
    }
}
