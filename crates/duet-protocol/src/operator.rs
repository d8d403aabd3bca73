//! The keys that an operator derives from its root secret.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use x25519_dalek::StaticSecret;

use crate::{
    Day, Deployment, Digest, Domain, NoiseContext, OpeningKey, OperatorKeys, Party, SealingKey, SealingKeyId, Secret,
    Signed, SigningKey, Version, hash_bytes,
};

/// Each verify key costs a table of 8 bytes a row, so many versions share one. An upload names its base version and is
/// therefore only ever opened under one verify key.
const VERSIONS_PER_VERIFY_KEY: u64 = 1024;

/// The first day of every operator's chain of seeds: 1 January 2026.
const FIRST_CHAIN_DAY: Day = Day(20_454);

/// All protocol keys of one operator. Only its coordinators hold it.
///
/// HPKE keys derive from a hash chain with one seed for each day of expiry, so no disk loss can orphan an upload.
/// Advancing the chain deletes the keys of the earlier days. The serialized form omits the root, from which the chain starts.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorSecret {
    identity_seed: Secret,
    receipt_seed: Secret,
    exchange_seed: Secret,
    noise_seed: Secret,
    /// The day to which `chain_seed` belongs.
    chain_day: Day,
    chain_seed: Secret,
    /// Derives the HPKE keys of 0.2.2 and earlier, which have no expiry.
    #[serde(skip)]
    root: Option<Secret>,
}

impl OperatorSecret {
    /// Derives all keys from `root`.
    pub fn from_root(root: Secret) -> Self {
        let derive_seed = |purpose: &str| root.derive(Domain::OperatorKey, &purpose);
        Self {
            identity_seed: derive_seed("identity"),
            receipt_seed: derive_seed("receipt"),
            exchange_seed: derive_seed("exchange"),
            noise_seed: derive_seed("noise"),
            chain_day: FIRST_CHAIN_DAY,
            chain_seed: derive_seed("chain"),
            root: Some(root),
        }
    }

    /// Returns the public keys for the operator's profile.
    pub fn derive_public_keys(&self) -> OperatorKeys {
        OperatorKeys {
            identity: self.derive_identity_key().get_public_key(),
            receipt: SigningKey::from_seed(&self.receipt_seed).get_public_key(),
            exchange: x25519_dalek::PublicKey::from(&self.derive_exchange_key()).to_bytes(),
            noise_commitment: Digest(self.noise_seed.derive(Domain::NoiseCommitment, &()).0),
        }
    }

    /// Returns the key that signs block headers and sealing keys.
    pub fn derive_identity_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.identity_seed)
    }

    /// Returns the ID of the HPKE key that expires at `expiry`. Without this secret nobody can predict it, so a stolen
    /// worker's credential obtains no future key.
    pub fn derive_sealing_key_id(&self, expiry: Day, salt: SealingKeyId) -> SealingKeyId {
        SealingKeyId::new(expiry, Digest(self.identity_seed.derive(Domain::SealingKey, &(expiry, salt)).0).truncate())
    }

    /// Returns the seed of the HPKE key `id`, unless that key is deleted.
    pub fn derive_opening_seed(&self, id: SealingKeyId) -> Option<Secret> {
        let parent = id.get_expiry().map_or_else(|| self.root.clone(), |expiry| self.derive_chain_seed(expiry))?;
        Some(parent.derive(Domain::SealingKey, &id))
    }

    /// Returns the public half of the HPKE key `id`, signed for phones, unless that key is deleted.
    pub fn sign_sealing_key(&self, deployment: &Deployment, id: SealingKeyId) -> Option<Signed<SealingKey>> {
        let sealing_key = OpeningKey::from_seed(id, &self.derive_opening_seed(id)?).get_sealing_key().clone();
        Some(Signed::new(&self.derive_identity_key(), deployment.get_id(), sealing_key))
    }

    /// Returns the earliest expiry of an HPKE key that is not deleted.
    pub fn get_first_expiry(&self) -> Day {
        self.chain_day
    }

    /// Irreversibly deletes the HPKE keys that expire before `first_expiry`, and those without an expiry.
    pub fn delete_sealing_keys(&mut self, first_expiry: Day) {
        self.root = None;
        if let Some(seed) = self.derive_chain_seed(first_expiry) {
            (self.chain_day, self.chain_seed) = (first_expiry, seed);
        }
    }

    /// Returns what the workers of `party` need, which excludes the identity key.
    pub fn derive_worker_secrets(&self, deployment: &Deployment, party: Party) -> WorkerSecrets {
        let peer_key = deployment.get_peer_profile(party).keys.exchange.into();
        let secrets = WorkerSecrets {
            receipt_seed: self.receipt_seed.clone(),
            shared_secret: Secret(self.derive_exchange_key().diffie_hellman(&peer_key).to_bytes()),
            noise_seed: self.noise_seed.clone(),
            checksum: Digest::default(),
        };
        WorkerSecrets { checksum: secrets.compute_checksum(), ..secrets }
    }

    fn derive_exchange_key(&self) -> StaticSecret {
        self.exchange_seed.0.into()
    }

    fn derive_chain_seed(&self, day: Day) -> Option<Secret> {
        let step_count = day.0.checked_sub(self.chain_day.0)?;
        Some((0..step_count).fold(self.chain_seed.clone(), |seed, _| seed.derive(Domain::OperatorKey, &"chain")))
    }
}

/// The secrets that a coordinator gives to each worker. Workers keep them in memory only.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct WorkerSecrets {
    receipt_seed: Secret,
    shared_secret: Secret,
    noise_seed: Secret,
    checksum: Digest,
}

impl WorkerSecrets {
    /// Returns whether no memory error has changed the secrets since the coordinator derived them.
    pub fn is_intact(&self) -> bool {
        self.checksum == self.compute_checksum()
    }

    /// Returns the key that signs storage receipts.
    pub fn derive_receipt_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.receipt_seed)
    }

    /// Returns the number of the verify key for `base_version`. Later keys have higher numbers.
    pub fn get_verify_key_index(base_version: Version) -> u64 {
        base_version.0 / VERSIONS_PER_VERIFY_KEY
    }

    /// Returns the key of the sparsity check for uploads with `base_version`. It is the same for both operators.
    pub fn derive_verify_key(&self, deployment: &Deployment, base_version: Version) -> Secret {
        self.shared_secret.derive(Domain::VerifyKey, &(deployment.get_id(), Self::get_verify_key_index(base_version)))
    }

    /// Returns the secret of the range check for uploads with `base_version`. It is the same for both operators.
    pub fn derive_range_secret(&self, deployment: &Deployment, base_version: Version) -> Secret {
        self.shared_secret.derive(Domain::VerifyKey, &(deployment.get_id(), base_version, "range check"))
    }

    /// Returns the key of the hash that names the uploads in this operator's sums. The other operator does not know it.
    pub fn derive_multiset_key(&self) -> Secret {
        self.noise_seed.derive(Domain::OperatorKey, &"multiset")
    }

    /// Returns the key that authenticates the refusal tickets of this operator's workers.
    pub fn derive_ticket_key(&self) -> Secret {
        self.noise_seed.derive(Domain::OperatorKey, &"refusal ticket")
    }

    /// Returns the seed of the noise in one shard of a round's total. A repeated release thus repeats the same noise.
    pub fn derive_noise_seed(&self, deployment: &Deployment, context: NoiseContext, shard_index: u32) -> Secret {
        let input = (deployment.get_id(), context.round, shard_index);
        match context.list_hash {
            Some(list_hash) => self.noise_seed.derive(Domain::NoiseSeed, &(input, list_hash)),
            None => self.noise_seed.derive(Domain::NoiseSeed, &input),
        }
    }

    fn compute_checksum(&self) -> Digest {
        let secrets = [&self.receipt_seed, &self.shared_secret, &self.noise_seed];
        hash_bytes(secrets.map(|secret| secret.derive(Domain::OperatorKey, &"checksum").0).as_flattened())
    }
}
