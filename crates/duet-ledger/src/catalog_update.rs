//! Catalog updates, which add or remove tracks, and which only the leader's administrator asks for.
//!
//! 1. The leader's workers store the update's parts, and the helper's copy them.
//! 2. Each primary reads the parts and tests them against the policy. The helper's then signs an [`Endorsement`].
//! 3. The leader puts both in a block. The chain tests the rest of the policy, and gives the update the open round.
//!
//! Unlike a co-signed change, an update shares its round with uploads, and expires none.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{CatalogChange, Digest, Domain, OperatorUpdate, Round, Signed, UpdateOrigin, hash_value};

use crate::{BlobId, Endorsement};

/// An addition or a removal of tracks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CatalogUpdate {
    /// The number of earlier catalog updates, so that this one applies at most once.
    pub sequence_number: u64,
    /// The number of earlier co-signed changes, which fix the shards and the rule that the parts are tested for.
    pub change_count: u64,
    /// Identifies the administrator's input, so that a repeated command finds its earlier result.
    pub input_hash: Digest,
    /// What the update does.
    pub change: CatalogChange,
    /// See [`OperatorUpdate::parts`].
    pub parts: BTreeMap<u32, Digest>,
}

/// A catalog update that the helper has endorsed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CatalogAgreement {
    /// The update.
    pub update: Arc<CatalogUpdate>,
    /// Names [`CatalogUpdate::compute_hash`], and is signed with the helper's identity key.
    pub endorsement: Signed<Endorsement>,
}

/// What the chain remembers of a recent catalog update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AgreedCatalogUpdate {
    /// See [`CatalogUpdate::input_hash`].
    pub input_hash: Digest,
    /// What the update does.
    pub change: CatalogChange,
    /// The round that applies it.
    pub round: Round,
}

impl CatalogUpdate {
    /// Returns the hash that an [`Endorsement`] names.
    pub fn compute_hash(&self) -> Digest {
        hash_value(Domain::CatalogUpdate, self)
    }

    /// Returns the operator update that applies it.
    pub fn get_update(&self) -> OperatorUpdate {
        OperatorUpdate { origin: UpdateOrigin::Catalog(self.sequence_number), parts: self.parts.clone() }
    }

    /// Returns its parts.
    pub fn list_blobs(&self) -> Vec<BlobId> {
        BlobId::list_update_parts(&self.get_update()).collect()
    }
}
