//! The helper's side of an upload: check it, store it and sign a receipt.

use std::sync::Arc;

use anyhow::{Result, ensure};
use duet_ledger::{BlobId, CheckedUpload, Receipt};
use duet_protocol::{Request, RequestKind, Signed};

use super::Ingest;
use crate::api::{CheckOpening, RelayReply, RelaySegment};
use crate::worker::compute::Priority;
use crate::worker::keyring::Keyring;
use crate::{Failure, Segment};

impl Ingest {
    pub(crate) async fn handle_relay_segment(
        self: Arc<Self>,
        request: RelaySegment,
    ) -> Result<Result<RelayReply, Failure>> {
        let _slot = match self.admission.admit_relay() {
            Ok(slot) => slot,
            Err(failure) => return Ok(Err(failure)),
        };
        let RelaySegment { segment, tokens, openings } = request;
        let segment = self.compute.run(Priority::Check, || Segment::from_bytes(segment)).await?;
        let uploads = segment.split_uploads(&self.identity.deployment)?;
        ensure!(
            tokens.len() == uploads.len() && openings.len() == uploads.len(),
            "the segment has {} uploads, {} tokens and {} openings",
            uploads.len(),
            tokens.len(),
            openings.len()
        );
        let requests =
            self.keyring.decode_requests(RequestKind::Upload, uploads.into_iter().zip(tokens).collect()).await;
        let result = tokio::try_join!(
            self.check_uploads(requests, openings),
            self.storage.store_copies(BlobId::Segment(segment.id), segment.bytes.clone())
        );
        Ok(result.and_then(|(checked, ())| {
            let uploads = checked.iter().map(|result| result.as_ref().ok().map(|(upload, _)| upload.clone())).collect();
            let receipt_key = self.keyring.get_secrets()?.derive_receipt_key();
            Ok(RelayReply {
                receipt: Signed::new(
                    &receipt_key,
                    self.identity.deployment.get_id(),
                    Receipt { segment: segment.id, uploads },
                ),
                openings: checked.into_iter().map(|result| result.map(|(_, opening)| opening)).collect(),
            })
        }))
    }

    /// Finishes the sparsity check of each upload that opens, and returns the helper's output and opening.
    async fn check_uploads(
        self: &Arc<Self>,
        requests: Vec<Result<(Request, String), Failure>>,
        leader_openings: Vec<CheckOpening>,
    ) -> Result<Vec<Result<(CheckedUpload, CheckOpening), Failure>>, Failure> {
        let mut keys = Vec::new();
        let mut uploads = Vec::new();
        for opened in self.keyring.open_requests(requests, Keyring::open_upload).await {
            uploads.push(opened.map(|upload| {
                keys.push((upload.base_version, upload.key));
                (upload.id, upload.device, upload.base_version)
            }));
        }
        let mut checks = self.start_checks(keys).await?.into_iter();
        let finish = |(upload, leader_opening): (Result<_, Failure>, CheckOpening)| {
            let (id, device, base_version) = upload?;
            let check = checks.next().expect("each opened upload has a check");
            Ok((
                CheckedUpload { id, device, base_version, helper_share: check.finish(&leader_opening) },
                check.opening(),
            ))
        };
        Ok(uploads.into_iter().zip(leader_openings).map(finish).collect())
    }
}
