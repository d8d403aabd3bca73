//! The helper's side of an upload: check it, store it and sign a receipt.
//!
//! It takes two calls, so that both operators evaluate the keys at the same time.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use duet_control::aggregation::CLAIM_LIFETIME;
use duet_control::{CheckOutcome, MAX_EPOCH_LEAD, RangeId};
use duet_ledger::{BlobId, CheckedUpload, Receipt, SegmentId};
use duet_protocol::http::ErrorCode;
use duet_protocol::{DeviceId, Request, RequestKind, Signed};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Ingest;
use super::delegation::{StartedCheck, StartedChecks};
use crate::Failure;
use crate::api::{CheckTranscript, FinishRelay, HelperMessage, Rejection, RelayResult, RelaySegment};
use crate::worker::aggregation::SegmentKeys;
use crate::worker::keyring::OpenedUpload;

/// The stored segments that await the leader's half of their checks.
#[derive(Default)]
pub(super) struct PendingRelays(Mutex<BTreeMap<SegmentId, PendingRelay>>);

struct PendingRelay {
    expiry_time: Instant,
    /// See [`StartedChecks::own_keys`].
    keys: Option<(RangeId, SegmentKeys)>,
    /// One element for each upload, with `None` for those that did not open.
    uploads: Vec<Option<(Request, DeviceId, StartedCheck)>>,
}

impl Ingest {
    pub(super) async fn handle_relay_segment(
        self: Arc<Self>,
        RelaySegment { segment, continuations, tokens, fingerprints, round }: RelaySegment,
    ) -> Result<Result<Vec<Result<HelperMessage, Failure>>, Failure>> {
        // Each continuation allocates the levels of one upload, and the admission counts the tokens.
        ensure!(
            continuations.len() <= tokens.len(),
            "the segment has {} continuations, expected at most one for each of its {} tokens",
            continuations.len(),
            tokens.len()
        );
        let _slot = match self.admission.admit_relay(tokens.len()) {
            Ok(slot) => slot,
            Err(failure) => return Ok(Err(failure)),
        };
        let Some(segment) = self.join_segment(segment, continuations).await.transpose()? else {
            let failure = Failure::new(ErrorCode::UnknownTree, "the helper lacks levels that the segment omits");
            return Ok(Ok(vec![Err(failure); tokens.len()]));
        };
        // A receipt for a later epoch could list an upload after its HPKE key is deleted.
        if !self.view.get_status().is_ok_and(|status| segment.id.epoch <= status.epoch + MAX_EPOCH_LEAD) {
            return Ok(Err(Failure::new(ErrorCode::Unavailable, "a helper worker is behind the ledger")));
        }
        let uploads = segment.split_uploads(&self.identity.deployment)?;
        ensure!(tokens.len() == uploads.len(), "the segment has {} uploads and {} tokens", uploads.len(), tokens.len());
        let check = async {
            let requests =
                self.keyring.decode_requests(RequestKind::Upload, uploads.into_iter().zip(tokens).collect()).await;
            let split = |opened: Result<_, Failure>| match opened {
                Ok(OpenedUpload { request, device, secret_share }) => {
                    let base_version = request.get_header().version;
                    (Ok((request, device)), Some((base_version, secret_share)))
                }
                Err(failure) => (Err(failure), None),
            };
            let (uploads, shares): (Vec<_>, _) = self.open_uploads(requests).await.into_iter().map(split).unzip();
            let encodings = uploads.iter().flatten().map(|(request, _)| request.as_bytes().clone()).collect();
            Ok((uploads, self.start_checks(&segment, shares, encodings, round, None).await?))
        };
        let store = self.storage.store_copies(BlobId::Segment(segment.id), segment.bytes.clone());
        Ok(tokio::try_join!(check, store).map(|((uploads, StartedChecks { checks, own_keys: keys }), ())| {
            let mut checks = checks.into_iter();
            let split = |upload: Result<(Request, DeviceId), Failure>| match upload {
                Ok((request, device)) => {
                    let check = checks.next().expect("each open key has a check");
                    let message = HelperMessage::new(&check.state, fingerprints.get(&request.get_header().version));
                    let upload = message.is_ok().then_some((request, device, check));
                    (message, upload)
                }
                Err(failure) => (Err(failure), None),
            };
            let (messages, uploads) = uploads.into_iter().map(split).unzip();
            let (now, mut relays) = (Instant::now(), self.pending_relays.0.lock());
            relays.retain(|_, relay| now < relay.expiry_time);
            relays.insert(segment.id, PendingRelay { expiry_time: now + CLAIM_LIFETIME, keys, uploads });
            messages
        }))
    }

    pub(super) async fn handle_finish_relay(
        self: Arc<Self>,
        FinishRelay { segment, leader_messages }: FinishRelay,
    ) -> Result<Result<RelayResult, Failure>> {
        let relay = self.pending_relays.0.lock().remove(&segment);
        let PendingRelay { keys, uploads, .. } =
            relay.with_context(|| format!("no relay of {segment:?} is pending"))?;
        ensure!(
            leader_messages.len() == uploads.len(),
            "the segment has {} uploads, and the leader sent {} checks",
            uploads.len(),
            leader_messages.len()
        );
        let (mut failed_checks, mut checked_uploads, mut rejections) = (Vec::new(), Vec::new(), Vec::new());
        for (upload, leader_message) in uploads.iter().zip(leader_messages) {
            let mut rejection = None;
            let checked_upload = upload.as_ref().zip(leader_message).map(|((request, device, check), message)| {
                let transcript = CheckTranscript::new(&check.state, message)?;
                let CheckTranscript { helper_share, is_in_range, .. } = transcript;
                if transcript.get_outcome() != CheckOutcome::Valid {
                    rejection = Some(Rejection { is_in_range, transcript_hash: transcript.compute_hash() });
                    failed_checks.push((request, check, transcript));
                }
                let (base_version, class) = (request.get_header().version, request.get_header().class);
                Ok(CheckedUpload { id: request.get_upload_id(), device: *device, base_version, helper_share, class })
            });
            match checked_upload.transpose() {
                Ok(upload) => checked_uploads.push(upload),
                Err(failure) => return Ok(Err(failure)),
            }
            rejections.push(rejection);
        }
        Ok(self.confirm_checks(failed_checks).await.and_then(|()| {
            let receipt_key = self.keyring.get_secrets()?.derive_receipt_key();
            keys.into_iter().for_each(|(range, keys)| self.first_pass.claim_segment(range, segment, keys));
            let receipt = Receipt { segment, uploads: checked_uploads };
            Ok(RelayResult {
                receipt: Signed::new(&receipt_key, self.identity.deployment.get_id(), receipt),
                rejections,
            })
        }))
    }
}
