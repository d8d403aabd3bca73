//! How much a phone of the ranking rule discloses. It follows from the co-signed `min_round_size` alone, so neither the
//! leader's choice of a round's size nor the phone's history can change it. `journal/ranking-rule.md` has the measurements.

use crate::row::DIMENSION;
use crate::settings::SAFE_RANKING_ROUND_SIZE;

/// The share of a contribution's energy that is signal. It is halved below [`SAFE_RANKING_ROUND_SIZE`].
pub const MAX_RANKING_SIGNAL_SHARE: f32 = 0.05;
/// The most rows of a session without a library. Each needs [`SAFE_RANKING_ROUND_SIZE`] more devices in a round.
pub(crate) const MAX_SESSION_ROW_COUNT: u32 = 4;
/// The cover rows in the smallest round, for each row that a session may send. They hide the few phones that have ratings
/// left to send, so they continue for life.
const ROUND_COVER_ROW_COUNT: f32 = 250.0;
/// The quality reports in the smallest round. They take a slot of the key, so larger rounds have a smaller share of them.
const ROUND_REPORT_COUNT: f64 = 4_000.0;

/// The limits of one session.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Policy {
    /// The norm of a contribution's expected value.
    pub signal_norm: f32,
    /// The most rows of a session without a library.
    pub max_row_count: usize,
    /// The probability that a session with a free slot adds a cover row.
    pub cover_probability: f32,
    /// The probability that a session reports for the quality signal.
    pub report_probability: f64,
}

impl Policy {
    pub fn new(min_round_size: u32) -> Self {
        let signal_share = MAX_RANKING_SIGNAL_SHARE * if min_round_size < SAFE_RANKING_ROUND_SIZE { 0.5 } else { 1.0 };
        let max_row_count = (min_round_size / SAFE_RANKING_ROUND_SIZE).clamp(1, MAX_SESSION_ROW_COUNT);
        Self {
            signal_norm: (signal_share * DIMENSION as f32).sqrt(),
            max_row_count: max_row_count as usize,
            cover_probability: (ROUND_COVER_ROW_COUNT * max_row_count as f32 / min_round_size.max(1) as f32).min(1.0),
            report_probability: (ROUND_REPORT_COUNT / f64::from(min_round_size.max(1))).min(1.0),
        }
    }
}
