//! The question whether an upload is in a round, for a phone that can no longer send the upload itself.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Error, PublicKey, RequestHeader, UploadId, Version};

/// Asks for the ack of an upload. It never adds the upload to a round.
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
