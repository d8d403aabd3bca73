//! The keys that an operator derives from its root secret.

use borsh::{BorshDeserialize, BorshSerialize};
use x25519_dalek::StaticSecret;

use crate::{
    Deployment, Digest, Domain, OpeningKey, OperatorKeys, Party, Round, SealingKey, SealingKeyId, Secret, Signed,
    SigningKey, Version,
};

/// Each verify key costs a table of 8 bytes a row, so many versions share one. An upload names its base version and is
/// therefore only ever opened under one verify key.
const VERSIONS_PER_VERIFY_KEY: u64 = 1024;

/// The root of all protocol keys of one operator. Only its coordinators hold it.
#[derive(Clone, Debug)]
pub struct OperatorSecret(pub Secret);

impl OperatorSecret {
    /// Returns the public keys for the operator's profile.
    pub fn derive_public_keys(&self) -> OperatorKeys {
        OperatorKeys {
            identity: self.derive_identity_key().get_public_key(),
            receipt: SigningKey::from_seed(&self.derive_seed("receipt")).get_public_key(),
            exchange: x25519_dalek::PublicKey::from(&self.derive_exchange_key()).to_bytes(),
            noise_commitment: Digest(self.derive_seed("noise").derive(Domain::NoiseCommitment, &()).0),
        }
    }

    /// Returns the key that signs block headers and sealing keys.
    pub fn derive_identity_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.derive_seed("identity"))
    }

    /// Returns the seed of the HPKE key `id`. Deriving it means that no rotation or disk loss can orphan an upload.
    pub fn derive_opening_seed(&self, id: SealingKeyId) -> Secret {
        self.0.derive(Domain::SealingKey, &id)
    }

    /// Returns the public half of the HPKE key `id`, signed for phones.
    pub fn sign_sealing_key(&self, deployment: &Deployment, id: SealingKeyId) -> Signed<SealingKey> {
        let sealing_key = OpeningKey::from_seed(id, &self.derive_opening_seed(id)).get_sealing_key().clone();
        Signed::new(&self.derive_identity_key(), deployment.get_id(), sealing_key)
    }

    /// Returns what the workers of `party` need, which excludes the identity key.
    pub fn derive_worker_secrets(&self, deployment: &Deployment, party: Party) -> WorkerSecrets {
        let peer_key = deployment.get_peer_profile(party).keys.exchange.into();
        WorkerSecrets {
            receipt_seed: self.derive_seed("receipt"),
            shared_secret: Secret(self.derive_exchange_key().diffie_hellman(&peer_key).to_bytes()),
            noise_seed: self.derive_seed("noise"),
        }
    }

    fn derive_exchange_key(&self) -> StaticSecret {
        self.derive_seed("exchange").0.into()
    }

    fn derive_seed(&self, purpose: &str) -> Secret {
        self.0.derive(Domain::OperatorKey, &purpose)
    }
}

/// The secrets that a coordinator gives to each worker. Workers keep them in memory only.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct WorkerSecrets {
    receipt_seed: Secret,
    shared_secret: Secret,
    noise_seed: Secret,
}

impl WorkerSecrets {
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

    /// Returns the seed of the noise in one shard of a round's total. A repeated release thus repeats the same noise.
    pub fn derive_noise_seed(&self, deployment: &Deployment, round: Round, shard_index: u32) -> Secret {
        self.noise_seed.derive(Domain::NoiseSeed, &(deployment.get_id(), round, shard_index))
    }
}
