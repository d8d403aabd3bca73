//! The ranking rule: each track's embedding moves toward the other tracks of the listeners who chose it.
//!
//! A contribution is one noisy bit for each component, and a phone contributes to a row once in its life.
//! `docs/reference/ranking.md` has the formulas. Every operation is exactly defined, so all platforms compute the same update.

mod contribution;
mod density;
mod index;
mod policy;
mod prediction;
mod record;
mod report;
mod retrieval;
mod taste;
mod update;

pub(crate) use self::index::TrackIndex;
pub use self::policy::MAX_RANKING_SIGNAL_SHARE;
pub(crate) use self::policy::MAX_SESSION_ROW_COUNT;
pub use self::report::CHANCE_HIT_RATE;
pub use self::retrieval::*;
pub use self::update::MAX_RANKING_RATING_COUNT;
pub(crate) use self::update::RankingRule;
