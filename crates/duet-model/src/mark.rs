//! The guard's mark on a row, which phones fetch with it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Row;
use crate::row::{ACTIVITY_LANE, COUNT_LANE, MARK_LANE};
use crate::status::STATUS_SHIFT;

const PENDING_BIT: u32 = 1;
const COUNT_SHIFT: u32 = 1;
const MAX_ROUND_COUNT: u32 = 7;
const ROUND_SHIFT: u32 = 4;
const ROUND_MASK: u32 = u16::MAX as u32;
/// Keeps phones that know only reversals from reading a rate as a recent round.
const RATE_BIT: u32 = 1 << 19;
const RESTORED_BIT: u32 = 1 << 18;
const CLOSED_BIT: u32 = 1 << 17;
const EXPONENT_BIT_COUNT: u32 = 5;
const RATE_FIELD: FloatField = FloatField { shift: 4, fraction_bit_count: 8 };
const PENDING_RATE_FIELD: FloatField = FloatField { shift: 4, fraction_bit_count: 3 };
const PENDING_COUNT_FIELD: FloatField = FloatField { shift: 12, fraction_bit_count: 3 };

/// Says that a row awaits a reversal, or which rounds' changes to it are reversed, or gives its [`ConfirmedRate`].
///
/// `docs/reference/fetch.md` has the layout of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark(u32);

/// The operators' measurement of a row whose count and activity lanes are unreliable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ConfirmedRate {
    /// The recent number of contributions in a round, without any that only a single round attests.
    pub rate: f32,
    /// Whether a restore has replaced the activity lane, so that a difference of that lane is no measurement.
    pub is_restored: bool,
    /// Whether the row is rare, whatever its lanes and its rate say.
    pub is_closed: bool,
}

/// The position of an unsigned floating-point number in a mark. Zero stands for any value below 1.
struct FloatField {
    shift: u32,
    fraction_bit_count: u32,
}

impl Mark {
    /// The most rounds for which a row keeps its mark, so that the round in it stays unambiguous.
    pub(crate) const MAX_AGE: u64 = ROUND_MASK as u64 / 2;

    /// Returns the mark of a row as a phone has fetched it, if it has one.
    pub fn from_fetched_row(row: &Row) -> Option<Self> {
        let bits = row[MARK_LANE].cast_unsigned() % (1 << STATUS_SHIFT);
        (bits != 0).then_some(Self(bits))
    }

    /// Returns the 20 bits that a serving row holds. They are never all zero.
    pub fn encode(self) -> u32 {
        self.0
    }

    /// Returns whether the row still holds the implausible change. Phones do not use the lanes of such a row.
    pub fn is_pending(self) -> bool {
        self.0 & PENDING_BIT != 0
    }

    /// Returns the rate in the mark, unless it is that of a reversal.
    pub fn get_rate(self) -> Option<ConfirmedRate> {
        (!self.is_pending() && self.get_round_count() == 0).then_some(ConfirmedRate {
            rate: RATE_FIELD.decode(self.0),
            is_restored: self.0 & RESTORED_BIT != 0,
            is_closed: self.0 & CLOSED_BIT != 0,
        })
    }

    /// Returns the rater count and the rate of a row that awaits a reversal, from before the failed round. The rate of a
    /// rare row is zero. So are both values in a pending mark of version 0.3.0, which names its round instead.
    pub(crate) fn get_pending_traffic(self) -> Option<(u32, f32)> {
        let bits = if self.get_round_count() == 0 { self.0 } else { 0 };
        self.is_pending().then(|| (PENDING_COUNT_FIELD.decode(bits) as u32, PENDING_RATE_FIELD.decode(bits)))
    }

    /// Returns the pending mark that holds `rater_count` and `rate`, rounded down.
    pub(crate) fn from_pending_traffic(rater_count: u32, rate: f32) -> Self {
        Self(PENDING_COUNT_FIELD.encode(rater_count as f32) | PENDING_RATE_FIELD.encode(rate) | PENDING_BIT)
    }

    /// Returns the mark that names `round`. It is pending, and is served only after [`Self::clear_pending`].
    pub(crate) fn from_failed_round(round: u64) -> Self {
        Self((round as u32 & ROUND_MASK) << ROUND_SHIFT | 1 << COUNT_SHIFT | PENDING_BIT)
    }

    /// Returns the mark that holds `rate`, rounded down.
    pub(crate) fn from_rate(ConfirmedRate { rate, is_restored, is_closed }: ConfirmedRate) -> Self {
        let flags = if is_restored { RESTORED_BIT } else { 0 } | if is_closed { CLOSED_BIT } else { 0 };
        Self(RATE_BIT | flags | RATE_FIELD.encode(rate))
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

impl FloatField {
    /// The bits of 0.5, so that 1 has the exponent 1.
    const OFFSET: u32 = 0.5_f32.to_bits();

    fn encode(&self, value: f32) -> u32 {
        let code = if value < 1.0 { 0 } else { (value.to_bits() - Self::OFFSET) >> self.count_dropped_bits() };
        code.min(self.get_mask()) << self.shift
    }

    fn decode(&self, bits: u32) -> f32 {
        match bits >> self.shift & self.get_mask() {
            0 => 0.0,
            code => f32::from_bits((code << self.count_dropped_bits()) + Self::OFFSET),
        }
    }

    fn count_dropped_bits(&self) -> u32 {
        f32::MANTISSA_DIGITS - 1 - self.fraction_bit_count
    }

    fn get_mask(&self) -> u32 {
        (1 << (EXPONENT_BIT_COUNT + self.fraction_bit_count)) - 1
    }
}

/// Returns the lanes that a phone trains with. For a row that awaits a reversal, they depend on its mark alone: the
/// sums are zero, and each rater has contributed once.
pub(crate) fn replace_pending_lanes(row: &Row) -> Row {
    let Some((rater_count, _)) = Mark::from_fetched_row(row).and_then(Mark::get_pending_traffic) else { return *row };
    let mut lanes: Row = [0; _];
    lanes[COUNT_LANE..=ACTIVITY_LANE].fill(rater_count.cast_signed());
    lanes[MARK_LANE] = row[MARK_LANE];
    lanes
}

/// Returns whether a fetched row holds an implausible change.
pub(crate) fn awaits_reversal(row: &Row) -> bool {
    Mark::from_fetched_row(row).is_some_and(Mark::is_pending)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_with_rates_match_known_answers() {
        let mark = Mark::from_pending_traffic(1 << 20, 19.0);
        assert_eq!((mark.encode(), mark.get_pending_traffic()), (0xa8291, Some((1 << 20, 18.0))));
        let rate = ConfirmedRate { rate: 3.0, is_restored: false, is_closed: true };
        assert_eq!((Mark::from_rate(rate).encode(), Mark::from_rate(rate).get_rate()), (0xa2800, Some(rate)));
    }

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
