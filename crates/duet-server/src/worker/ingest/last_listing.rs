//! Tells a phone that its subject has a later upload than its state knows, as after a reinstall or a restore.
//!
//! The phone then withholds its rows. Both operators must agree on that, or one of them could empty every upload of a round
//! but one.

use std::sync::Arc;

use anyhow::Result;
use duet_control::TIMING;
use duet_protocol::{LastListing, NamedListing, NamedListingQuery, SignedListing, Version};
use duet_transport::Side;

use super::Ingest;
use super::ack::create_unknown_version_failure;
use crate::Failure;
use crate::api::{GetLastListing, Listing, SignLastListing};
use crate::worker::keyring::Token;

/// One listing as phones of 0.5.0 read it, and as later ones do.
type SignedListings = (SignedListing, SignedListing<NamedListing>);

impl Ingest {
    /// Leader: returns the helper's last listing if the leader's own is in `min_round` or later.
    pub(crate) async fn handle_listing_query(
        &self,
        NamedListingQuery { min_round, fetched_version }: NamedListingQuery,
        token: Token,
    ) -> Result<Option<SignedListings>, Failure> {
        if self.get_last_listing(&token, fetched_version).await?.is_none_or(|listing| listing.last.round < min_round) {
            return Ok(None);
        }
        let helpers = self.network.list_neighbors(Side::Peer, |_| true);
        let request = SignLastListing { token: token.get_helper_token(), fetched_version };
        Ok(self.network.call_hedged(Side::Peer, &helpers, request).await?.1)
    }

    pub(super) async fn handle_sign_last_listing(
        self: Arc<Self>,
        SignLastListing { token, fetched_version }: SignLastListing,
    ) -> Result<Result<Option<SignedListings>, Failure>> {
        let sign = async {
            let listing = self.get_last_listing(&self.keyring.verify_token(token.clone())?, fetched_version).await?;
            let receipt_key = self.keyring.get_secrets()?.derive_receipt_key();
            Ok(listing.map(|Listing { last, upload_prefix }| {
                let (deployment, LastListing { round, upload_count }) = (&self.identity.deployment, last);
                let named = NamedListing { round, upload_count, upload_prefix };
                (
                    SignedListing::new(&receipt_key, deployment, &token, last),
                    SignedListing::new(&receipt_key, deployment, &token, named),
                )
            }))
        };
        Ok(sign.await)
    }

    /// Fails unless the ledger has `fetched_version`, because this worker may be cut off with a former primary.
    async fn get_last_listing(&self, token: &Token, fetched_version: Version) -> Result<Option<Listing>, Failure> {
        let request =
            GetLastListing { device: token.claims.get_subject(), next_version: self.view.get_status()?.next_version };
        let result = self.uplink.call_with_retry(request, TIMING.query_timeout).await;
        let (next_version, listing) =
            result.map_err(|error| Failure::from_outage("the ledger is unreachable", error))?;
        if fetched_version < next_version { Ok(listing) } else { Err(create_unknown_version_failure(fetched_version)) }
    }
}
