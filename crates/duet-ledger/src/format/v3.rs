//! Format 3, which releases 0.3.0 and 0.4.0 wrote. The commands of format 2 are a prefix of its commands.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{BlockHeader, CosignedHeader, SignedVersion, Version};

use super::v3_retention::{Eviction, KeptVersions, MissingVersions, RetentionPolicy, RetentionRecord};
use super::v3_settings::{Change, Format3Settings};
use crate::{AckedBlock, BlockBody, Checkpoint, Proposal, RoundAge, SignedModel, TermId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "most commands carry a block")]
pub(crate) enum Command {
    Propose(BlockBody),
    Append(Box<Proposal>),
    Commit(Box<CosignedHeader>),
    Adopt(Box<Checkpoint>),
    /// Only logs of format 2 hold it.
    Configure(Change),
    Backfill(Vec<Arc<SignedVersion>>),
    SetRetention(RetentionPolicy),
    SetMissing(MissingVersions),
    ChangeSetting(Change, TermId),
    MergeSettings(Box<Format3Settings>),
    SetRoundAge(RoundAge),
    ConfirmLists(Version),
    SetPeerKeptVersions(KeptVersions),
    BackfillModels(Vec<SignedModel>),
    SetEviction(Eviction),
    ConfirmWithdrawal(Box<Format3Settings>),
    ConfirmBlock(AckedBlock),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Snapshot {
    checkpoint: Checkpoint,
    pending: Option<(BlockBody, Option<BlockHeader>)>,
    settings: Format3Settings,
    round_age: RoundAge,
    retention: RetentionRecord,
    confirmed_block: Option<AckedBlock>,
}

impl Command {
    /// Returns today's command with the same effect, or `None` if there is none.
    pub(super) fn into_current(self) -> Option<crate::Command> {
        use crate::Command as Current;
        Some(match self {
            Self::Propose(body) => Current::Propose(body),
            Self::Append(proposal) => Current::Append(proposal),
            Self::Commit(head) => Current::Commit(head),
            Self::Adopt(checkpoint) => Current::Adopt(checkpoint),
            Self::Backfill(versions) => Current::Backfill(versions),
            Self::BackfillModels(models) => Current::BackfillModels(models),
            Self::SetRoundAge(age) => Current::SetRoundAge(age),
            Self::ConfirmBlock(block) => Current::ConfirmBlock(block),

            // An evicted version is copied again, and a missing one is unavailable.
            Self::SetRetention(_)
            | Self::SetMissing(_)
            | Self::ConfirmLists(_)
            | Self::SetPeerKeptVersions(_)
            | Self::SetEviction(_) => return None,

            Self::Configure(_) => return None,
            Self::ChangeSetting(change, term_id) => Current::ChangeSetting(change.into_current()?, term_id),
            Self::MergeSettings(settings) => Current::MergeSettings(Box::new((*settings).into())),
            Self::ConfirmWithdrawal(settings) => Current::MergeSettings(Box::new(settings.create_confirmation())),
        })
    }
}

impl From<Snapshot> for super::Snapshot {
    fn from(Snapshot { checkpoint, pending, settings, round_age, retention, confirmed_block }: Snapshot) -> Self {
        Self {
            checkpoint,
            pending,
            settings: settings.into(),
            round_age,
            retention: retention.into(),
            confirmed_block,
            voidable_agreement: None,
        }
    }
}
