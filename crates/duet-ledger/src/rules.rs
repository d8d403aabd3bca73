//! The versions of the rules that decide what a block does.
//!
//! Released rules never change, because stored logs are executed again at every start. To change execution:
//!
//! 1. Add a variant to [`Rules`], make it [`Rules::LATEST`], and run the new code only from that variant on.
//! 2. Derive any new state in `Execution::upgrade_rules`, and hash it only under the new rules.
//! 3. If a stored type changes, keep its old layout in `format/`, and raise the format version there.
//! 4. Add a recording to `tests/recordings/`.

use borsh::{BorshDeserialize, BorshSerialize};

/// A version of the execution rules. A chain never returns to earlier rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum Rules {
    /// The rules of releases 0.1.0 to 0.2.2.
    V1 = 1,
    /// Adds serving shards, the hour marks and a minimum round size that follows the recent rounds. A listed upload
    /// keeps its verdict when a later submission of it fails the sparsity check.
    V2 = 2,
    /// An upload that was trained before a co-signed change enters no round after it. A block names its primary's
    /// term, and the state lists the terms' last acked blocks. No change puts the maximum round size below the minimum.
    /// The noise of a round depends on its list.
    V3 = 3,
    /// An agreed `min_round_size` applies to an open round that has waited for a day.
    /// Both operators have one retention, which is part of the state. They can abandon lost data, and agree on parameters
    /// while another change awaits its round.
    V4 = 4,
    /// Every row is range-checked by default, and the chain decides which rounds take whole libraries. Under a built-in rule, an
    /// upload enters no round if its subject has another one that its base version lacks. An abandonment keeps the agreed changes.
    #[default]
    V5 = 5,
}

impl Rules {
    /// The rules of new blocks.
    pub const LATEST: Self = Self::V5;
}
