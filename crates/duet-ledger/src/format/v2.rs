//! Format 2, whose commands are in [`super::v3`].

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{BlockHeader, SealingKeyId};

use crate::{Approval, BlockBody, Checkpoint};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Snapshot {
    checkpoint: Checkpoint,
    pending: Option<(BlockBody, Option<BlockHeader>)>,
    settings: Settings,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct Settings {
    is_paused: bool,
    sealing_key_id: SealingKeyId,
    draining_addresses: BTreeSet<String>,
    approval: Option<Arc<Approval>>,
}

impl From<Snapshot> for super::Snapshot {
    fn from(Snapshot { checkpoint, pending, settings }: Snapshot) -> Self {
        let Settings { is_paused, sealing_key_id, draining_addresses, .. } = settings;
        let mut settings = crate::Settings { is_paused, sealing_key_id, draining_addresses, ..Default::default() };
        settings.set_legacy_revisions(checkpoint.get_height());
        Self {
            checkpoint,
            pending,
            settings,
            round_age: Default::default(),
            retention: Default::default(),
            confirmed_block: None,
            voidable_agreement: None,
        }
    }
}
