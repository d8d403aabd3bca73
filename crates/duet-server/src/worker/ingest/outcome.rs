//! Finds out whether an upload is in a round, without the upload.
//!
//! Only a block can ack an upload of an unpublished round. So the helper signs a receipt that names the upload, for a
//! segment whose epoch never opens. The ledger acks an upload of such a segment if it is listed, and never lists one.

use std::sync::Arc;

use anyhow::Result;
use duet_ledger::{CheckShare, CheckedUpload, Receipt, SegmentId, Submission, Verdict};
use duet_model::UploadClass;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Ack, DeviceId, OutcomeQuery, Request, Signed};
use duet_transport::Side;

use super::Ingest;
use crate::Failure;
use crate::api::SignQueryReceipt;
use crate::worker::keyring::Token;

const UNOPENED_EPOCH: u64 = u64::MAX;
/// The shares differ, so an unlisted upload has the verdict of a failed check, and a void receipt has another.
const LEADER_SHARE: CheckShare = [0; 8];
const HELPER_SHARE: CheckShare = [1; 8];

impl Ingest {
    /// Leader: returns the ack of the upload, or [`ErrorCode::Expired`] if it is in no round.
    pub(crate) async fn handle_outcome_query(&self, query: OutcomeQuery, token: Token) -> Result<Ack, Failure> {
        let device = token.claims.authorize_key(&query.device_key)?;
        let helpers = self.network.list_neighbors(Side::Peer, |_| true);
        let request = SignQueryReceipt { query: query.clone(), token: token.get_helper_token() };
        let (_, receipt) = tokio::select! {
            result = self.network.call_hedged(Side::Peer, &helpers, request) => result?,
            refusal = self.view.wait_for_outage() => return Err(refusal),
        };
        // With an open segment and the leader's share, a receipt would list an upload that the leader has not checked.
        if receipt.value != create_query_receipt(&query, device) {
            return Err(Failure::new(ErrorCode::Unavailable, "the helper's receipt does not match the query"));
        }
        let result = self.submit_segment(Submission { receipt, leader_shares: vec![LEADER_SHARE] }).await?;
        let verdict = match result.verdicts[..] {
            [Verdict::Invalid] => return Err(Failure::new(ErrorCode::Expired, "the upload is in no round")),
            [verdict] => verdict,
            _ => return Err(Failure::new(ErrorCode::NoVerdict, "the ledger sent no verdict")),
        };
        self.create_ack(query.upload_id, query.base_version, verdict, &result).await
    }

    /// Leader: returns the encoded ack of an upload that has met `key_failure`, because its HPKE key has expired.
    pub(super) async fn answer_by_id(
        &self,
        request: &Request,
        token: Token,
        key_failure: Failure,
    ) -> Result<Vec<u8>, Failure> {
        let _permit = self.admission.admit_public_read().await?;
        let query = OutcomeQuery::from_request(request.get_upload_id(), request.as_bytes())?;
        let max_staleness = self.identity.deployment.get_parameters().max_staleness;
        // A copy that was accepted just before the expiry may still be on its way to the ledger.
        let may_enter_round = self.view.get_status()?.open_round.0 < query.base_version.0 + u64::from(max_staleness);
        match self.handle_outcome_query(query, token).await {
            Err(failure) if failure.code == ErrorCode::Expired && may_enter_round => Err(key_failure),
            result => result.map(|ack| ack.encode()),
        }
    }

    /// Helper: signs the receipt that puts the query to the ledger.
    pub(super) async fn handle_sign_query_receipt(
        self: Arc<Self>,
        SignQueryReceipt { query, token }: SignQueryReceipt,
    ) -> Result<Result<Signed<Receipt>, Failure>> {
        Ok(self.keyring.verify_token(token).and_then(|token| {
            let device = token.claims.authorize_key(&query.device_key)?;
            let receipt_key = self.keyring.get_secrets()?.derive_receipt_key();
            Ok(Signed::new(&receipt_key, self.identity.deployment.get_id(), create_query_receipt(&query, device)))
        }))
    }
}

/// Returns the only receipt that the helper signs, and the leader submits, for a `query` of `device`.
fn create_query_receipt(query: &OutcomeQuery, device: DeviceId) -> Receipt {
    let upload = CheckedUpload {
        id: query.upload_id,
        device,
        base_version: query.base_version,
        helper_share: HELPER_SHARE,
        class: UploadClass::Undeclared,
    };
    Receipt { segment: SegmentId { epoch: UNOPENED_EPOCH, hash: Default::default() }, uploads: vec![Some(upload)] }
}
