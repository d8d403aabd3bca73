//! A primary's review of the catalog update that the leader's administrator proposes.
//!
//! Nothing here outlasts the term. The administrator's command repeats its proposal until the chain has the update.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{BlobId, CatalogUpdate, Chain, Endorsement, Ledger};
use duet_protocol::{Error, Party};

use super::Cosigner;
use crate::Scheduler;

/// A proposal that is not repeated for this long is dropped. Until then it excludes any other.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) struct CatalogReview {
    update: Arc<CatalogUpdate>,
    expiry_time: Duration,
    /// Whether each part has a copy to start from. The leader's have none until the administrator's command has stored them.
    has_sources: bool,
    /// The number of removed rows in each part that follows the policy.
    verified_parts: BTreeMap<BlobId, usize>,
}

/// Why a primary does not endorse a catalog update now.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum CatalogObstacle {
    #[error("another catalog update or co-signed change is in progress")]
    Conflict,
    #[error("no worker of the leader has some of the update's files")]
    MissingParts,
    #[error("the leader's workers lack copy_count copies of the update's files")]
    MissingLeaderCopies,
    #[error("the helper's workers lack copy_count copies of the update's files")]
    MissingHelperCopies,
    #[error("{0}")]
    Refused(String),
}

impl Cosigner {
    /// Has the parts of `update` copied, and returns those that must still be passed to [`Self::record_catalog_part`].
    pub fn review_catalog_update(
        &mut self,
        now: Duration,
        ledger: &Ledger,
        scheduler: &Scheduler,
        update: &Arc<CatalogUpdate>,
    ) -> Result<Vec<BlobId>, CatalogObstacle> {
        let (chain, party) = (ledger.get_chain(), self.party);
        if party == Party::Helper && self.has_own_pause(ledger.get_settings()) {
            return Err(CatalogObstacle::Refused(
                "the helper takes no catalog update while it pauses the rounds".into(),
            ));
        }
        // The leader's primary orders concurrent commands, so the helper's follows it.
        let is_replaced = |review: &CatalogReview| party == Party::Helper && review.update != *update;
        self.catalog_review.take_if(|review| !review.is_current(now, chain) || is_replaced(review));
        if !chain.is_next_catalog_update(update) {
            return Err(CatalogObstacle::Conflict);
        }
        chain.check_catalog_update(update).map_err(|error| CatalogObstacle::Refused(error.to_string()))?;
        let create_review = || CatalogReview {
            update: update.clone(),
            expiry_time: now,
            has_sources: false,
            verified_parts: BTreeMap::new(),
        };
        let review = self.catalog_review.get_or_insert_with(create_review);
        if review.update != *update {
            return Err(CatalogObstacle::Conflict);
        }
        review.expiry_time = now + PROPOSAL_TIMEOUT;
        let blobs = update.list_blobs();
        review.has_sources = party == Party::Helper || blobs.iter().all(|blob| scheduler.has_intact_copy(blob));
        match (scheduler.stores_blobs(&blobs), party) {
            (true, _) => Ok(blobs.into_iter().filter(|blob| !review.verified_parts.contains_key(blob)).collect()),
            (false, Party::Helper) => Err(CatalogObstacle::MissingHelperCopies),
            _ if review.has_sources => Err(CatalogObstacle::MissingLeaderCopies),
            _ => Err(CatalogObstacle::MissingParts),
        }
    }

    /// Records that the part `blob` of `update` follows the policy, and removes `removed_row_count` rows.
    pub fn record_catalog_part(&mut self, update: &Arc<CatalogUpdate>, blob: BlobId, removed_row_count: usize) {
        if let Some(review) = self.catalog_review.as_mut().filter(|review| review.update == *update) {
            review.verified_parts.insert(blob, removed_row_count);
        }
    }

    /// Returns what this operator can state about `update`, once all its parts are recorded.
    pub fn endorse_catalog_update(
        &self,
        chain: &Chain,
        update: &Arc<CatalogUpdate>,
    ) -> Result<Endorsement, CatalogObstacle> {
        let review = (self.catalog_review.as_ref())
            .filter(|review| review.update == *update && review.verified_parts.len() == update.parts.len())
            .ok_or(CatalogObstacle::Conflict)?;
        let (actual, expected) = (review.verified_parts.values().sum::<usize>(), update.change.count_removed_rows());
        if actual != expected as usize {
            let error = Error::CatalogUpdate(format!("its files remove {actual} rows, expected {expected}"));
            return Err(CatalogObstacle::Refused(error.to_string()));
        }
        Ok(Endorsement { approval_hash: update.compute_hash(), epoch: chain.get_epoch() })
    }

    /// Returns the parts of the update under review, once they can be copied.
    pub(super) fn list_catalog_blobs(&self, now: Duration, chain: &Chain) -> Vec<BlobId> {
        let review = self.catalog_review.as_ref().filter(|review| review.has_sources && review.is_current(now, chain));
        review.map(|review| review.update.list_blobs()).unwrap_or_default()
    }
}

impl CatalogReview {
    fn is_current(&self, now: Duration, chain: &Chain) -> bool {
        now < self.expiry_time && chain.is_next_catalog_update(&self.update)
    }
}
