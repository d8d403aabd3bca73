//! Has the helper sign that an upload is in no round and can enter none, so that its phone may send the rows again.

use std::sync::Arc;

use anyhow::Result;
use duet_control::TIMING;
use duet_ledger::UploadStatus;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Expiry, OutcomeQuery, Signature};
use duet_transport::Side;

use super::Ingest;
use crate::Failure;
use crate::api::{GetUploadStatus, SignExpiry};
use crate::worker::keyring::Token;

/// What the helper has established. Unlike a failure, each of these is the same at every worker.
type Finding = Result<Signature, Failure>;

impl Ingest {
    /// Leader: returns the helper's signature of the [`Expiry`] of `query`.
    pub(crate) async fn handle_expiry_query(&self, query: OutcomeQuery, token: Token) -> Result<Signature, Failure> {
        token.claims.authorize_key(&query.device_key)?;
        let helpers = self.network.list_neighbors(Side::Peer, |_| true);
        let request = SignExpiry { query, token: token.get_helper_token() };
        self.network.call_hedged(Side::Peer, &helpers, request).await?.1
    }

    /// Helper: signs the expiry only on the evidence of its own ledger and its own lists.
    pub(super) async fn handle_sign_expiry(self: Arc<Self>, request: SignExpiry) -> Result<Result<Finding, Failure>> {
        Ok(self.sign_expiry(request).await)
    }

    async fn sign_expiry(&self, SignExpiry { query, token }: SignExpiry) -> Result<Finding, Failure> {
        let OutcomeQuery { device_key, upload_id, base_version } = query;
        self.keyring.verify_token(token)?.claims.authorize_key(&device_key)?;
        let status = self.uplink.call_with_retry(GetUploadStatus { upload_id, base_version }, TIMING.query_timeout);
        let is_listed = match status.await.map_err(|error| Failure::from_outage("the ledger is unreachable", error))? {
            UploadStatus::Listed => true,
            UploadStatus::Undecided => {
                let detail = format!("a round that may hold an upload of version {base_version} is not published");
                return Ok(Err(Failure::new(ErrorCode::UnknownVersion, detail)));
            }
            UploadStatus::Closed { end } => match self.search_lists(upload_id, base_version, end).await {
                Err(failure) if failure.code == ErrorCode::ListsDeleted => return Ok(Err(failure)),
                result => result?.is_some(),
            },
        };
        if is_listed {
            return Ok(Err(Failure::new(ErrorCode::NotFound, format!("upload {upload_id} is in a round"))));
        }
        let receipt_key = self.keyring.get_secrets()?.derive_receipt_key();
        Ok(Ok(receipt_key.sign(self.identity.deployment.get_id(), &Expiry(query))))
    }
}
