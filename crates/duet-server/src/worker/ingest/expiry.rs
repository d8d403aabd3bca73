//! Has the helper sign that an upload is in no round and can enter none, so that its phone may send the rows again.

use std::sync::Arc;

use anyhow::Result;
use duet_control::TIMING;
use duet_ledger::UploadStatus;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Expiry, OutcomeQuery, Signature, SubjectExpiry};
use duet_transport::Side;

use super::Ingest;
use crate::Failure;
use crate::api::{GetUploadStatus, SignExpiry};
use crate::worker::keyring::Token;

/// The inner failure is what the operator has established, and is the same at each of its workers.
type Finding<T> = Result<Result<T, Failure>, Failure>;

impl Ingest {
    /// Leader: returns the helper's signature of the [`Expiry`] of `query`, or of its [`SubjectExpiry`] unless `is_final`.
    /// It checks the statement first, because the helper alone could otherwise collect the rows of a listed upload again.
    pub(crate) async fn handle_expiry_query(
        &self,
        query: OutcomeQuery,
        is_final: bool,
        token: Token,
    ) -> Result<Signature, Failure> {
        self.check_expiry(&query, is_final, &token).await??;
        let helpers = self.network.list_neighbors(Side::Peer, |_| true);
        let request = SignExpiry { query, is_final, token: token.get_helper_token() };
        self.network.call_hedged(Side::Peer, &helpers, request).await?.1
    }

    pub(super) async fn handle_sign_expiry(self: Arc<Self>, request: SignExpiry) -> Result<Finding<Signature>> {
        let SignExpiry { query, is_final, token } = request;
        let sign = async {
            let finding = self.check_expiry(&query, is_final, &self.keyring.verify_token(token)?).await?;
            let receipt_key = self.keyring.get_secrets()?.derive_receipt_key();
            let deployment_id = self.identity.deployment.get_id();
            Ok(finding.map(|()| match is_final {
                true => receipt_key.sign(deployment_id, &Expiry(query)),
                false => receipt_key.sign(deployment_id, &SubjectExpiry(query)),
            }))
        };
        Ok(sign.await)
    }

    /// Succeeds only if this operator's own ledger and lists show that the upload is in no round and can enter none.
    async fn check_expiry(&self, query: &OutcomeQuery, is_final: bool, token: &Token) -> Finding<()> {
        let &OutcomeQuery { device_key, upload_id, base_version } = query;
        let request = GetUploadStatus { upload_id, device: token.claims.authorize_key(&device_key)?, base_version };
        let status = self.uplink.call_with_retry(request, TIMING.query_timeout);
        let is_listed = match status.await.map_err(|error| Failure::from_outage("the ledger is unreachable", error))? {
            UploadStatus::Listed => true,
            UploadStatus::Undecided => {
                let detail = format!("a round that may hold an upload of version {base_version} is not published");
                return Ok(Err(Failure::new(ErrorCode::UnknownVersion, detail)));
            }
            // Unlike `UnknownVersion`, this does not make a session wait for the end of the upload's window.
            UploadStatus::Superseded { .. } if is_final => {
                let detail = format!("upload {upload_id} has expired only for the token's subject");
                return Ok(Err(Failure::new(ErrorCode::Expired, detail)));
            }
            UploadStatus::Closed { end } | UploadStatus::Superseded { end } => {
                match self.search_lists(upload_id, base_version, end).await {
                    Err(failure) if failure.code == ErrorCode::ListsDeleted => return Ok(Err(failure)),
                    result => result?.is_some(),
                }
            }
        };
        if is_listed {
            return Ok(Err(Failure::new(ErrorCode::NotFound, format!("upload {upload_id} is in a round"))));
        }
        Ok(Ok(()))
    }
}
