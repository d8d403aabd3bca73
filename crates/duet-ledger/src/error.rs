//! Why a command had no effect.

use std::time::Duration;

use duet_protocol::{Party, Round, Version};

use crate::{CosignedChange, EPOCH_DURATION, Rules};

/// Why a command had no effect. After [`LedgerError::Diverged`] the replica must stop.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum LedgerError {
    #[error(
        "the stored ledger does not reproduce what was signed, at height {height}: {cause}. Start this coordinator \
         with the release, the deployment and the keys that wrote its data directory"
    )]
    Diverged { height: u64, cause: Box<LedgerError> },
    #[error("the command is not for the {0:?}")]
    WrongParty(Party),
    #[error("block {0} still awaits the helper's signature")]
    BlockPending(u64),
    #[error("no block awaits the helper's signature")]
    NoBlockPending,
    #[error("the block or checkpoint has height {actual}, expected more than {current}")]
    Stale { current: u64, actual: u64 },
    #[error("the previous_hash of block {0} is not the hash of this ledger's last block")]
    WrongPredecessor(u64),
    #[error("the signed header of block {actual} differs from the computed header of block {expected}")]
    HeaderMismatch { expected: u64, actual: u64 },
    #[error("the checkpoint's {0} is not what the operators signed")]
    Checkpoint(&'static str),
    #[error("the manifest of version {0} does not match its record")]
    ManifestMismatch(Version),
    #[error("version {0} is not published")]
    UnknownVersion(Version),
    #[error("round {round} is not open yet; the open round is {open_round}")]
    RoundNotOpen { round: Round, open_round: Round },
    #[error(
        "round {round} has {upload_count} uploads, expected min_round_size={min_round_size}; outside development the \
         minimum is also at least a quarter of the recent rounds' size"
    )]
    RoundTooSmall { round: Round, upload_count: u32, min_round_size: u32 },
    #[error(
        "max_round_size={max_round_size} is below {min_round_size}, the minimum that follows from the recent rounds; \
         lower it in steps as that minimum falls"
    )]
    MaximumBelowMinimum { max_round_size: u32, min_round_size: u32 },
    #[error("the catalog can only grow, but it has {agreed}, and the change sets {requested}")]
    NoGrowth { agreed: duet_protocol::Geometry, requested: duet_protocol::Geometry },
    #[error("the catalog cannot grow until the agreed restore is published")]
    GrowthDuringRestore,
    #[error("block {height} has the rules {rules:?}, expected {:?}", Rules::LATEST)]
    OutdatedRules { height: u64, rules: Rules },
    #[error("block {height} ends an epoch after {duration:?} on the helper's clock, expected {EPOCH_DURATION:?}")]
    EarlyEpoch { height: u64, duration: Duration },
    #[error("the approval has sequence_number={actual}, expected {expected}; run the command again")]
    StaleApproval { expected: u64, actual: u64 },
    #[error("this operator has already approved another change ({0}); withdraw that approval first")]
    ApprovalPending(Box<CosignedChange>),
    #[error("the abandonment does not apply, because {0}")]
    InvalidAbandonment(String),
    #[error(transparent)]
    Protocol(#[from] duet_protocol::Error),
}

impl LedgerError {
    /// Returns whether a valid command fails in this way when another one was committed before it.
    pub(crate) fn is_superseded(&self) -> bool {
        matches!(self, Self::BlockPending(_) | Self::Stale { .. } | Self::WrongPredecessor(_))
    }
}
