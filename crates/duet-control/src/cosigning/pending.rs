//! The block that the leader has committed and the helper has not signed: what it needs, and what excludes it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{Approval, BlobId, Block, BlockBody, Chain, Ledger, Verdict};

use super::may_be_acked;

/// Why an operator does not sign a valid block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum Objection {
    #[error("{0} of the block's files cannot be copied")]
    MissingBlobs(u32),
    #[error("the block's change is no longer approved")]
    Unapproved,
    #[error("the rounds are paused")]
    Paused,
    #[error("a new primary does not know when the epoch began")]
    UnknownEpochAge,
}

/// Returns the blobs that `chain` may require after its next `block`, which has `body`, and that no coordinator can compute.
pub fn list_block_blobs(chain: &Chain, body: &BlockBody, block: &Block) -> Vec<BlobId> {
    let may_add_upload =
        |verdict: &Verdict| matches!(verdict, Verdict::Included(round) if *round >= chain.get_open_round());
    let submissions = body.submissions.iter().zip(&block.verdicts);
    let segments = submissions
        .filter(|(_, verdicts)| verdicts.iter().any(may_add_upload))
        .map(|(submission, _)| submission.receipt.value.segment)
        .filter(|segment| segment.epoch <= chain.get_epoch());
    let mut blobs: Vec<BlobId> = segments.map(BlobId::Segment).collect();
    blobs.extend(find_change(chain, body).into_iter().flat_map(|approval| approval.list_blobs()));
    let catalog_update = body.catalog_agreement.as_ref().map(|agreement| &agreement.update);
    blobs.extend(
        catalog_update
            .filter(|update| chain.is_next_catalog_update(update))
            .iter()
            .flat_map(|update| update.list_blobs()),
    );
    if let Some(publication) = &body.publication {
        let (version, manifest) = (chain.get_next_version(), &publication.manifest);
        blobs.extend(BlobId::list_shards(version, &manifest.shards));
        blobs.extend(manifest.list_serving_shards(version));
        blobs.extend(manifest.get_reversal(version).iter().flat_map(BlobId::list_update_parts));
    }
    blobs
}

/// Returns the blobs that `approval` and the pending block of `ledger` need. Its chain does not require them yet.
pub(super) fn list_proposed_blobs(ledger: &Ledger, approval: Option<&Arc<Approval>>) -> impl Iterator<Item = BlobId> {
    let approved = approval.map(|approval| approval.list_blobs());
    let pending = ledger.get_pending().map(|pending| list_block_blobs(ledger.get_chain(), &pending.0.body, &pending.1));
    approved.into_iter().chain(pending).flatten()
}

/// Returns the change in the pending block of `ledger`, if there is one.
pub(super) fn find_proposed_change(ledger: &Ledger) -> Option<&Arc<Approval>> {
    find_change(ledger.get_chain(), &ledger.get_pending()?.0.body)
}

/// Fails if this operator `is_paused`, and `body` has an entry that a pause holds back. Agreed changes and reversals proceed.
pub fn check_pause(ledger: &Ledger, body: &BlockBody, is_paused: bool) -> Result<(), Objection> {
    let chain = ledger.get_chain();
    let is_change_waiting = chain.get_scheduled_change().is_some_and(|scheduled| scheduled.round.is_none());
    let is_held_back =
        !body.submissions.is_empty() || body.seal.is_some() && !is_change_waiting && !chain.has_reversal_only();
    if is_paused && is_held_back && !may_be_acked(chain, body) { Err(Objection::Paused) } else { Ok(()) }
}

/// Returns the change that `body` can schedule as the next block of `chain`.
pub(super) fn find_change<'a>(chain: &Chain, body: &'a BlockBody) -> Option<&'a Arc<Approval>> {
    Some(&body.agreement.as_ref()?.approval).filter(|approval| chain.is_next_approval(approval))
}
