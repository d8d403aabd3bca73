//! The file in which uploads are relayed and stored: the version byte, the epoch, a nonce, and uploads without their check shares.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use duet_ledger::{MAX_SEGMENT_UPLOADS, SegmentId};
use duet_protocol::{Deployment, LegacyUpload, Party, Payload, Request, RequestKind, SealingKeyId, hash_bytes};

/// Every version has the same layout, and holds uploads of the wire version with its number.
const FORMAT_VERSION: u8 = 3;
/// The version byte, the epoch and the nonce.
const PREFIX_BYTES: usize = 1 + 8 + 16;

/// Uploads that are checked, stored and submitted together.
#[derive(Clone, Debug)]
pub struct Segment {
    /// The name of the segment.
    pub id: SegmentId,
    /// The contents of the file.
    pub bytes: Payload,
}

/// An upload in a stored segment of any version.
pub(crate) enum StoredUpload {
    Current(Request),
    Legacy(LegacyUpload),
}

impl Segment {
    /// Concatenates `uploads`. The nonce makes each attempt a new segment, because only a segment's first submission
    /// counts.
    pub fn new<'a>(epoch: u64, uploads: impl IntoIterator<Item = &'a Request>) -> Self {
        let (epoch_bytes, nonce) = (epoch.to_le_bytes(), rand::random::<[u8; 16]>());
        let prefix = [&[FORMAT_VERSION][..], &epoch_bytes, &nonce];
        let parts: Vec<&[u8]> =
            prefix.into_iter().chain(uploads.into_iter().map(|upload| upload.get_stored_bytes())).collect();
        let bytes = parts.concat();
        Self { id: SegmentId { epoch, hash: hash_bytes(&bytes) }, bytes: bytes.into() }
    }

    /// Reads the epoch from a new segment's `bytes` and hashes them.
    pub fn from_bytes(bytes: Payload) -> Result<Self> {
        let (version, epoch, _): (u8, u64, [u8; 16]) =
            borsh::from_slice(bytes.get(..PREFIX_BYTES).context("the segment is shorter than its prefix")?)?;
        ensure!(version == FORMAT_VERSION, "the segment has format version {version}, expected {FORMAT_VERSION}");
        Ok(Self { id: SegmentId { epoch, hash: hash_bytes(&bytes) }, bytes })
    }

    /// Returns the offset of each of `uploads` in the segment that [`Self::new`] creates from them.
    pub(crate) fn locate_uploads<'a>(uploads: impl Iterator<Item = &'a Request>) -> Vec<usize> {
        let advance =
            |end: &mut usize, upload: &Request| Some(std::mem::replace(end, *end + upload.get_stored_bytes().len()));
        uploads.scan(PREFIX_BYTES, advance).collect()
    }

    /// Returns the encoding of each upload.
    pub fn split_uploads(&self, deployment: &Deployment) -> Result<Vec<Bytes>> {
        let (catalog, mut uploads) = (deployment.get_catalog(), Vec::new());
        let mut body = self.bytes.0.slice(PREFIX_BYTES.min(self.bytes.len())..);
        while !body.is_empty() {
            let upload_bytes = match self.bytes[0] {
                1 => LegacyUpload::get_length(catalog),
                2 => Request::get_version_2_upload_length(catalog),
                _ => Request::get_stored_length(catalog, &body),
            };
            ensure!(uploads.len() < MAX_SEGMENT_UPLOADS, "the segment has more than {MAX_SEGMENT_UPLOADS} uploads");
            ensure!(
                upload_bytes <= body.len(),
                "the segment's last upload has {} bytes, expected {upload_bytes}",
                body.len()
            );
            uploads.push(body.split_to(upload_bytes));
        }
        Ok(uploads)
    }

    /// Decodes one element of [`Self::split_uploads`].
    pub(crate) fn decode_upload(&self, deployment: &Deployment, bytes: Bytes) -> Result<StoredUpload> {
        Ok(match self.bytes.first() {
            Some(1) => StoredUpload::Legacy(LegacyUpload::decode(deployment.get_catalog(), bytes)?),
            Some(2) => StoredUpload::Current(Request::decode_version_2_upload(deployment.get_catalog(), bytes)?),
            _ => StoredUpload::Current(Request::decode_stored(deployment, RequestKind::Upload, bytes)?),
        })
    }
}

impl StoredUpload {
    pub(crate) fn get_key_id(&self, party: Party) -> SealingKeyId {
        match self {
            Self::Current(request) => request.get_key_id(party),
            Self::Legacy(upload) => upload.get_key_id(party),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{create_compact_upload, create_deployment, create_upload};

    #[test]
    fn a_received_segment_has_the_same_id_and_uploads() {
        let deployment = create_deployment();
        let uploads =
            [create_compact_upload(&deployment), create_upload(&deployment, 1), create_compact_upload(&deployment)];
        let segment = Segment::new(7, &uploads);
        let received = Segment::from_bytes(segment.bytes).unwrap();
        assert_eq!((received.id, received.id.epoch), (segment.id, 7));
        assert!(received.split_uploads(&deployment).unwrap().iter().eq(uploads.iter().map(Request::get_stored_bytes)));
        for (offset, upload) in Segment::locate_uploads(uploads.iter()).into_iter().zip(&uploads) {
            assert!(received.bytes[offset..].starts_with(upload.get_stored_bytes()), "offset={offset}");
        }
        assert_ne!(Segment::new(7, &uploads).id, segment.id, "a retry must be a new segment");
    }

    #[test]
    fn a_truncated_or_oversized_segment_is_an_error() {
        let deployment = create_deployment();
        let upload = create_upload(&deployment, 0);
        let create_segment = |upload_count| Segment::new(0, std::iter::repeat_n(&upload, upload_count));
        let bytes = create_segment(1).bytes.0;
        let truncate = |length| Segment::from_bytes(Payload(bytes.slice(..length)));
        assert!((0..PREFIX_BYTES).all(|length| truncate(length).is_err()));
        assert!(truncate(bytes.len() - 1).unwrap().split_uploads(&deployment).is_err());
        assert!(create_segment(MAX_SEGMENT_UPLOADS).split_uploads(&deployment).is_ok());
        assert!(create_segment(MAX_SEGMENT_UPLOADS + 1).split_uploads(&deployment).is_err());
    }
}
