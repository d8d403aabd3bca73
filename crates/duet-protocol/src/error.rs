//! The reasons for which a message or a deployment is invalid.

use crate::{Digest, Party, UploadId, Version};

/// An invalid message or deployment. No variant carries secret data.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum Error {
    #[error("unsupported wire version {actual}, expected {expected}")]
    WireVersion { expected: u8, actual: u8 },
    #[error("invalid encoding: {0}")]
    Encoding(#[from] std::io::Error),
    #[error("{name} has {actual} bytes, expected {expected}")]
    Length { name: &'static str, expected: usize, actual: usize },
    #[error("the message is for deployment {actual}, expected {expected}")]
    WrongDeployment { expected: Digest, actual: Digest },
    #[error("the message is for a catalog of {actual} rows, expected {expected}")]
    WrongGeometry { expected: u32, actual: u32 },
    #[error("the request kind does not match the endpoint")]
    WrongKind,
    #[error("invalid signature on the {0}")]
    Signature(&'static str),
    #[error("the share for the {0:?} cannot be sealed or opened with the named sealing key")]
    Sealing(Party),
    #[error("the sealing key of the {0:?} has expired")]
    ExpiredKey(Party),
    #[error("the sealing key of the {0:?} expires more than {max} days ahead, so that operator's clock is fast or this one is slow", max = crate::sealing::MAX_VALIDITY_DAYS)]
    DistantKeyExpiry(Party),
    #[error("the record of version {0} is not the one that the co-signed header names")]
    RecordMismatch(Version),
    #[error("the Gram matrix of version {0} is not the one that its record names")]
    GramMismatch(Version),
    #[error("the public part of index {0} is not the one that its record names")]
    IndexMismatch(Version),
    #[error("the ack does not prove the inclusion of upload {0}")]
    NotIncluded(UploadId),
    #[error("the response is from version {actual}, expected at least {minimum}")]
    StaleVersion { minimum: Version, actual: Version },
    #[error(transparent)]
    Answer(duet_dpf::Error),
    #[error("invalid key: {0}")]
    Key(#[from] duet_dpf::Error),
    #[error("invalid token issuer key, expected {expected}")]
    IssuerKey { expected: &'static str },
    #[error("invalid deployment: {0}")]
    Deployment(String),
    #[error("the catalog update is refused, because {0}")]
    CatalogUpdate(String),
}
