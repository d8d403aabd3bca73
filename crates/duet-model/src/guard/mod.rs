//! The plausibility guard: a public test, in integers, of what the phones of a round added to each row.
//!
//! The range check rejects an upload before its ack, but in a large catalog it tests all lanes only in the rows that
//! `checked_rows` selects. In the other rows, the guard reverses a sum that is far beyond the rule (`sum_limits`). It also
//! keeps the few contributions that an admitted upload can forge from lowering the phones' noise (`traffic`, `raters`).
//! `docs/design/guard.md` describes each part.

mod checked_rows;
mod raters;
mod round;
mod splice;
mod state;
mod sum_limits;
mod traffic;
mod volume;

pub use self::checked_rows::{CheckPeriod, MAX_FULLY_CHECKED_ROWS};
pub use self::round::{Findings, Guard, GuardOptions, RoundCheck};
pub use self::state::GuardState;
