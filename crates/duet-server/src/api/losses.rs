//! The calls that find the data of which neither operator has a copy.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_control::BaseShard;
use duet_ledger::{Abandonment, AckedBlock, FileId, LostBlocks, LostFiles, SignedModel};
use duet_protocol::{Digest, Loss, Round, Version};

use super::method::{ADMIN, PEER_COORDINATOR, WORKER, define_methods};

define_methods! {
    /// Returns what the running nodes of both operators lack, if anything. If `skips_new_primary`, it returns `None` instead
    /// of waiting for a new primary's workers and first block.
    Primary FindLostData { skips_new_primary: bool } -> Option<LostData>, callers: [ADMIN], bulk: true;
    /// Returns all files that both operators lack, including those that do not fit in one abandonment.
    Primary ListLostFiles {} -> LostFiles, callers: [ADMIN], bulk: true;
    /// Returns what `abandonment` would give up now, each loss with the version whose record would list it.
    Primary PreviewAbandonment { abandonment: Abandonment } -> Vec<(Version, Loss)>, callers: [ADMIN], bulk: true;
    /// Returns what this operator's running nodes lack.
    Primary GetLossReport {} -> LossReport, callers: [PEER_COORDINATOR], bulk: true;
    /// Returns the inputs from which the shard `index` of the published `version` was built, and the hash of its exact rows.
    Primary GetRebuildInputs { version: Version, index: u32 } -> Option<(BaseShard, Digest)>, callers: [WORKER];
    /// Returns whether both operators have abandoned a file.
    Primary IsFileAbandoned { file: FileId } -> bool, callers: [WORKER, ADMIN];
}

/// What the administrators can abandon.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LostData {
    /// These files, for which the shards with these indices need new rows.
    Files(LostFiles, BTreeSet<u32>),
    /// Acked blocks. Files are examined only once the ledgers continue.
    Blocks(LostBlocks),
}

/// What one operator lacks.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LossReport {
    /// Its ledger is current.
    Files {
        /// The required files without a readable copy.
        lost: LostFiles,
        /// The files that its administrator's pending approval abandons, unless that is obsolete.
        approved: Option<LostFiles>,
    },
    /// Its ledger lacks a block that a worker has recorded.
    Blocks {
        /// The highest such block.
        block: AckedBlock,
        /// The latest version that its workers or its ledger have, and the first round that can have no upload.
        latest: Option<(SignedModel, Round)>,
    },
}

impl std::fmt::Display for LostData {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Files(files, _) => files.fmt(formatter),
            Self::Blocks(blocks) => blocks.fmt(formatter),
        }
    }
}
