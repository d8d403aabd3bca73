//! Ed25519 signatures over domain-separated hashes.

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::Signer;
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

use crate::ids::define_bytes;
use crate::{Digest, Domain, Error, Secret, hash_value};

define_bytes! {
    /// An Ed25519 public key.
    PublicKey, 32
}

define_bytes! {
    /// An Ed25519 signature.
    Signature, 64
}

/// A value that is signed. The signed message is the hash of its domain, the deployment ID and its encoding.
pub trait Signable: BorshSerialize {
    /// Separates this type's signatures from all others.
    const DOMAIN: Domain;
    /// Names the type in errors.
    const NAME: &'static str;
}

/// An Ed25519 private key, which is overwritten when it is dropped.
#[derive(Clone, ZeroizeOnDrop)]
pub struct SigningKey(pub(crate) ed25519_dalek::SigningKey);

impl SigningKey {
    /// Expands `seed` into a key.
    pub fn from_seed(seed: &Secret) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(&seed.0))
    }

    /// Returns the key that verifies this key's signatures.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs `value` for the deployment `deployment_id`. The result is deterministic.
    pub fn sign<T: Signable>(&self, deployment_id: Digest, value: &T) -> Signature {
        Signature(self.0.sign(&hash_value(T::DOMAIN, &(deployment_id, value)).0).to_bytes())
    }
}

impl PublicKey {
    /// Checks a signature made by [`SigningKey::sign`].
    pub fn verify<T: Signable>(&self, deployment_id: Digest, value: &T, signature: &Signature) -> Result<(), Error> {
        let message = hash_value(T::DOMAIN, &(deployment_id, value));
        ed25519_dalek::VerifyingKey::from_bytes(&self.0)
            .and_then(|key| key.verify_strict(&message.0, &ed25519_dalek::Signature::from_bytes(&signature.0)))
            .map_err(|_| Error::Signature(T::NAME))
    }
}

/// A value with one signature.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signed<T> {
    /// The signed value.
    pub value: T,
    /// The signature over `value`.
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    /// Signs `value` with `key`.
    pub fn new(key: &SigningKey, deployment_id: Digest, value: T) -> Self {
        Self { signature: key.sign(deployment_id, &value), value }
    }

    /// Returns the value if `key` signed it.
    pub fn verify(&self, key: &PublicKey, deployment_id: Digest) -> Result<&T, Error> {
        key.verify(deployment_id, &self.value, &self.signature).map(|()| &self.value)
    }
}
