//! Format 1, which releases 0.1.0 to 0.2.2 wrote. All its blocks have [`Rules::V1`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{
    BlockHeader, CosignedHeader, Digest, Round, SealingKeyId, Signature, Signed, SignedVersion, UploadId, Version,
};

use super::v3_settings::Change;
use crate::chain::Counters;
use crate::{Attestation, Batch, Manifest, Publication, Rules, Submission};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) enum Command {
    Propose(BlockBody),
    Append(BlockBody, Box<Signed<BlockHeader>>),
    Commit(Signature),
    Adopt(Box<Checkpoint>),
    Configure(Change),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockBody {
    publication: Option<(Vec<Digest>, Signed<Attestation>)>,
    round_size: u32,
    submissions: Vec<Submission>,
    seal: Option<Round>,
    advances_epoch: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    head: Option<CosignedHeader>,
    counters: Counters,
    batches: BTreeMap<Round, Vec<Arc<Batch>>>,
    segments: BTreeMap<u64, Vec<Digest>>,
    lists: BTreeMap<Round, Arc<Vec<UploadId>>>,
    history: Vec<Arc<SignedVersion>>,
    manifests: BTreeMap<Version, Vec<Digest>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Snapshot {
    checkpoint: Checkpoint,
    pending: Option<BlockBody>,
    settings: Settings,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct Settings {
    is_paused: bool,
    sealing_key_id: SealingKeyId,
    draining_addresses: BTreeSet<String>,
}

impl From<BlockBody> for crate::BlockBody {
    fn from(BlockBody { publication, round_size, submissions, seal, advances_epoch }: BlockBody) -> Self {
        let publication = publication
            .map(|(shards, attestation)| Publication { manifest: Manifest::from_shards(shards), attestation });
        Self { rules: Rules::V1, publication, round_size, submissions, seal, advances_epoch, ..Self::default() }
    }
}

impl From<crate::BlockBody> for BlockBody {
    fn from(body: crate::BlockBody) -> Self {
        let crate::BlockBody { publication, round_size, submissions, seal, advances_epoch, .. } = body;
        let publication = publication.map(|Publication { manifest, attestation }| (manifest.shards, attestation));
        Self { publication, round_size, submissions, seal, advances_epoch }
    }
}

impl From<Checkpoint> for crate::Checkpoint {
    fn from(Checkpoint { head, counters, batches, segments, lists, history, manifests }: Checkpoint) -> Self {
        let history = history.into_iter().map(|version| (version.record.version, version)).collect();
        let manifests =
            manifests.into_iter().map(|(version, shards)| (version, Arc::new(Manifest::from_shards(shards)))).collect();
        Self { head, summary: counters.into(), batches, segments, lists, history, manifests, ..Self::default() }
    }
}

impl From<Snapshot> for super::Snapshot {
    fn from(Snapshot { checkpoint, pending, settings }: Snapshot) -> Self {
        let Settings { is_paused, sealing_key_id, draining_addresses } = settings;
        let checkpoint = crate::Checkpoint::from(checkpoint);
        let mut settings = crate::Settings { is_paused, sealing_key_id, draining_addresses, ..Default::default() };
        settings.set_legacy_revisions(checkpoint.get_height());
        Self {
            checkpoint,
            pending: pending.map(|body| (body.into(), None)),
            settings,
            round_age: Default::default(),
            confirmed_block: None,
            voidable_agreement: None,
            retention: Default::default(),
        }
    }
}
