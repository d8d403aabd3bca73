//! Domain-separated BLAKE3.

use borsh::BorshSerialize;

use crate::Digest;

/// One use of the hash function. The discriminant is the first byte of the hashed or signed input, so it is part of
/// the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
#[expect(missing_docs, reason = "each variant is named after the value that it hashes, signs or derives")]
pub enum Domain {
    Deployment = 1,
    SlotSeed = 2,
    Device = 3,
    Message = 4,
    RequestSignature = 5,
    SealingKeySignature = 6,
    FetchMask = 7,
    MerkleLeaf = 9,
    MerkleNode = 10,
    BlockHeader = 11,
    BlockSignature = 12,
    VersionRecord = 13,
    Model = 14,
    BlockBody = 15,
    LedgerState = 16,
    LedgerRound = 17,
    LedgerEpoch = 18,
    ReceiptSignature = 19,
    AttestationSignature = 20,
    OperatorKey = 21,
    SealingKey = 22,
    VerifyKey = 23,
    NoiseSeed = 24,
    NoiseCommitment = 25,
    NoiseContribution = 26,
    SumElement = 27,
    ServedModel = 28,
    Gram = 48,
    GramModel = 49,
    IndexSignature = 50,
    IndexPages = 51,
    IndexPlane = 52,
    PageMask = 53,
    VersionedBlockBody = 64,
    VersionedLedgerState = 65,
    LedgerHour = 66,
    LedgerDevices = 67,
    OperatorUpdate = 80,
    Approval = 81,
    EndorsementSignature = 82,
    ChangedModel = 83,
    ChangedParameters = 84,
    RetentionSignature = 85,
    Losses = 86,
    CatalogUpdate = 87,
    CatalogModel = 88,
    QualityModel = 89,
    ExpirySignature = 96,
    ListingSignature = 97,
    FinalExpirySignature = 98,
}

/// Hashes the domain byte followed by the Borsh encoding of `value`.
pub fn hash_value(domain: Domain, value: &impl BorshSerialize) -> Digest {
    let input = borsh::to_vec(&(domain as u8, value)).expect("hashed values have a Borsh encoding");
    hash_bytes(&input)
}

/// Hashes the contents of a file, exactly as `b3sum` does.
pub fn hash_bytes(bytes: &[u8]) -> Digest {
    Digest(blake3::hash(bytes).into())
}
