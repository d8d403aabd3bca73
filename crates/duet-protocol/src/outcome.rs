//! What a phone asks about its earlier uploads, and the answers that the helper signs.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Deployment, Digest, Domain, Error, Party, PublicKey, RequestHeader, Round, Signable, Signature, SigningKey,
    UploadId, Version, hash_bytes,
};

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

/// The helper's statement that an upload is in no round and can enter none, under any subject. It signs this with its
/// receipt key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Expiry(pub OutcomeQuery);

impl Signable for Expiry {
    const DOMAIN: Domain = Domain::FinalExpirySignature;
    const NAME: &'static str = "expiry";
}

impl Expiry {
    /// Checks that the helper has signed this very device key, upload ID and base version for `deployment`.
    pub fn verify(&self, deployment: &Deployment, signature: &Signature) -> Result<(), Error> {
        deployment.get_profile(Party::Helper).keys.receipt.verify(deployment.get_id(), self, signature)
    }
}

/// What phones of 0.5.0 get instead of an [`Expiry`]. It holds only for the subject of the query's token, which it does not name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct SubjectExpiry(pub OutcomeQuery);

impl Signable for SubjectExpiry {
    const DOMAIN: Domain = Domain::ExpirySignature;
    const NAME: &'static str = "expiry for one subject";
}

/// Asks whether the subject of the bearer token has an upload that the phone's state does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListingQuery {
    /// Every upload that the state knows can only be in an earlier round.
    pub min_round: Round,
}

impl ListingQuery {
    /// The length of the encoding, with its version byte.
    pub const ENCODED_BYTES: usize = 1 + 8;
}

/// A [`ListingQuery`] for a [`NamedListing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NamedListingQuery {
    /// Every upload that the state knows can only be in an earlier round.
    pub min_round: Round,
    /// The version that the session trains on. A ledger that lacks it does not answer.
    pub fetched_version: Version,
}

impl NamedListingQuery {
    /// The length of the encoding, with its version byte.
    pub const ENCODED_BYTES: usize = 1 + 8 + 8;
}

/// The latest listed upload of one subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LastListing {
    /// The round that holds it.
    pub round: Round,
    /// A lower bound on the subject's listed uploads, with this one.
    pub upload_count: u32,
}

/// A [`LastListing`] that names its upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NamedListing {
    /// The round that holds the upload.
    pub round: Round,
    /// A lower bound on the subject's listed uploads, with this one.
    pub upload_count: u32,
    /// The start of the upload's ID. It is absent if release 0.5.0 has recorded the listing.
    pub upload_prefix: Option<[u8; 8]>,
}

/// A [`LastListing`] or a [`NamedListing`] that the helper has signed with its receipt key, for the holder of one token.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedListing<T = LastListing> {
    listing: T,
    signature: Signature,
}

/// It names the helper's token, so that the leader cannot pass off another subject's listing. The two kinds differ in length.
#[derive(BorshSerialize)]
struct ListingStatement<T>(Digest, T);

impl<T: BorshSerialize> Signable for ListingStatement<T> {
    const DOMAIN: Domain = Domain::ListingSignature;
    const NAME: &'static str = "last listing";
}

impl SignedListing<NamedListing> {
    /// The greatest length of an encoded `Option` of this type, with its version byte.
    pub const MAX_RESPONSE_BYTES: usize = 1 + 1 + 8 + 4 + 9 + size_of::<Signature>();
}

impl<T: BorshSerialize + Copy> SignedListing<T> {
    /// Signs that `listing` is that of the subject of `helper_token`.
    pub fn new(receipt_key: &SigningKey, deployment: &Deployment, helper_token: &str, listing: T) -> Self {
        let statement = ListingStatement(hash_bytes(helper_token.as_bytes()), listing);
        Self { listing, signature: receipt_key.sign(deployment.get_id(), &statement) }
    }

    /// Returns the listing if the helper has signed it for `helper_token`.
    pub fn verify(&self, deployment: &Deployment, helper_token: &str) -> Result<T, Error> {
        let statement = ListingStatement(hash_bytes(helper_token.as_bytes()), self.listing);
        let key = &deployment.get_profile(Party::Helper).keys.receipt;
        key.verify(deployment.get_id(), &statement, &self.signature).map(|()| self.listing)
    }
}
