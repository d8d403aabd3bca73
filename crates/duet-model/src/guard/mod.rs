//! The plausibility guard: a public test, in integers, of what the phones of a round added to each row.
//!
//! Only a sum that the training rule cannot produce is reversed (`limits`). Honest traffic can have any shape, so the
//! tests of a row's history (`change`, `traffic`) only report the row and make phones cautious. `docs/guard.md`
//! describes each test.

mod bounds;
mod change;
mod limits;
mod raters;
mod round;
mod state;
mod traffic;
mod volume;

use self::bounds::RuleBounds;
use self::limits::Limits;
pub use self::round::{Findings, RoundCheck};
pub use self::state::GuardState;
use crate::{Rule, Settings};

/// Tests changes against the built-in training rule.
#[derive(Clone, Debug)]
pub struct Guard {
    limits: Limits,
    bounds: RuleBounds,
    max_staleness: u64,
}

impl Guard {
    /// Returns the guard of a deployment, or `None` if its app supplies the rule. An upload in round `n` was trained with
    /// `settings`, on one of the `max_staleness` versions up to `n`.
    pub fn from_settings(settings: &Settings, max_staleness: u32) -> Option<Self> {
        (settings.rule != Rule::AppSupplied).then(|| Self {
            limits: Limits::from_settings(settings),
            bounds: RuleBounds::from_settings(settings),
            max_staleness: max_staleness.max(1).into(),
        })
    }

    /// Starts to advance `state`, which covers `row_count` rows, by a `round` that has `upload_count` uploads of phones.
    /// With an `upload_count` of 0 no sum is tested. The caller passes every row of every round to
    /// [`RoundCheck::inspect_row`] once, and then calls [`RoundCheck::finish`].
    pub fn start_round<'a>(
        &'a self,
        state: &'a mut GuardState,
        round: u64,
        upload_count: u32,
        row_count: usize,
    ) -> RoundCheck<'a> {
        RoundCheck::new(self, state, round, upload_count, row_count)
    }
}
