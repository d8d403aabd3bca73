//! Single queries about a phone's earlier uploads.

use std::time::Instant;

use borsh::BorshSerialize;
use bytes::Bytes;
use duet_protocol::http::{EXPIRY_PATH, FINAL_EXPIRY_QUERY, NAMED_LISTING_PATH, OUTCOME_PATH};
use duet_protocol::{
    ACK_BYTES, Expiry, NamedListing, NamedListingQuery, OutcomeQuery, Party, Request, SIGNED_EXPIRY_BYTES,
    SignedListing, decode, encode, select_token,
};
use futures::{StreamExt, stream};

use super::exchange::Traffic;
use super::{AttemptGuard, Connection, VerifiedAck, Worker, create_post};
use crate::Error;

impl Connection {
    /// Asks once for the ack of an upload that can no longer be sent. [`ErrorCode::Expired`](crate::ErrorCode::Expired)
    /// means that it is in no round.
    pub async fn query_outcome(
        &self,
        worker: &Worker,
        token: &str,
        query: &OutcomeQuery,
    ) -> Result<VerifiedAck, Error> {
        let body = self.post_query(worker, OUTCOME_PATH, token, query, ACK_BYTES).await?;
        self.verify_ack(&body, query.upload_id).map_err(|cause| worker.reject_response(cause))
    }

    /// Does the same as [`Self::query_outcome`], as an attempt of `request` that the interceptor observes.
    pub(crate) async fn query_outcome_of(
        &self,
        worker: &Worker,
        token: &str,
        (request, query): (&Request, &OutcomeQuery),
    ) -> Result<VerifiedAck, Error> {
        let mut guard = AttemptGuard { connection: self, worker, request, started_at: Instant::now(), is_open: true };
        let result = self.query_outcome(worker, token, query).await;
        guard.report_attempt(result.as_ref().map(|ack| Some(ack.get_round())).map_err(Some), Traffic::default());
        result
    }

    /// Asks once for the [`Expiry`] of an upload, and succeeds only if the helper has signed it.
    pub async fn query_expiry(&self, worker: &Worker, token: &str, query: &OutcomeQuery) -> Result<(), Error> {
        let path = format!("{EXPIRY_PATH}?{FINAL_EXPIRY_QUERY}");
        let body = self.post_query(worker, &path, token, query, SIGNED_EXPIRY_BYTES).await?;
        let result =
            decode(&body).and_then(|signature| Expiry(query.clone()).verify(self.get_deployment(), &signature));
        result.map_err(|cause| worker.reject_response(cause))
    }

    /// Asks once for the last listed upload of the token's subject. Returns it only if both operators have it in
    /// `query.min_round` or later.
    pub async fn query_last_listing(
        &self,
        worker: &Worker,
        token: &str,
        query: NamedListingQuery,
    ) -> Result<Option<NamedListing>, Error> {
        let body =
            self.post_query(worker, NAMED_LISTING_PATH, token, &query, SignedListing::MAX_RESPONSE_BYTES).await?;
        let verify = |signed: SignedListing<NamedListing>| {
            signed.verify(self.get_deployment(), select_token(token, Party::Helper))
        };
        let result = decode(&body).and_then(|signed: Option<_>| signed.map(verify).transpose());
        Ok(result.map_err(|cause| worker.reject_response(cause))?.filter(|listing| listing.round >= query.min_round))
    }

    async fn post_query(
        &self,
        worker: &Worker,
        path: &str,
        token: &str,
        query: &impl BorshSerialize,
        max_body_bytes: usize,
    ) -> Result<Bytes, Error> {
        let bytes = Bytes::from(encode(query));
        let message = create_post(path, token, bytes.len(), stream::iter([Ok(bytes)]).boxed())?;
        worker.send(self.get_pool(), message, max_body_bytes, &mut Traffic::default()).await
    }
}
