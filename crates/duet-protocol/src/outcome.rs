//! What a phone asks about its earlier uploads, and the answers that the helper signs.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Deployment, Domain, Error, Party, PublicKey, RequestHeader, Signable, Signature, UploadId, Version};

/// The length of an encoded [`Signature`], with its version byte.
pub const SIGNED_EXPIRY_BYTES: usize = 1 + size_of::<Signature>();

/// Asks for the ack or the [`Expiry`] of an upload. It never adds the upload to a round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeQuery {
    /// The key that the device token certifies.
    pub device_key: PublicKey,
    /// The upload.
    pub upload_id: UploadId,
    /// The version that the upload was trained on, which limits the rounds that can hold it.
    pub base_version: Version,
}

impl OutcomeQuery {
    /// The length of the encoding, with its version byte.
    pub const ENCODED_BYTES: usize = 1 + 32 + 16 + 8;

    /// Returns the query for the encoded `request`, which may have any wire version: all of them share the header.
    pub fn from_request(upload_id: UploadId, mut request: &[u8]) -> Result<Self, Error> {
        let (_, header) = <(u8, RequestHeader)>::deserialize(&mut request)?;
        Ok(Self { device_key: header.device_key, upload_id, base_version: header.version })
    }
}

/// The helper's statement that an upload is in no round and can enter none. It signs this with its receipt key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Expiry(pub OutcomeQuery);

impl Signable for Expiry {
    const DOMAIN: Domain = Domain::ExpirySignature;
    const NAME: &'static str = "expiry";
}

impl Expiry {
    /// Checks that the helper has signed this very device key, upload ID and base version for `deployment`.
    pub fn verify(&self, deployment: &Deployment, signature: &Signature) -> Result<(), Error> {
        deployment.get_profile(Party::Helper).keys.receipt.verify(deployment.get_id(), self, signature)
    }
}
