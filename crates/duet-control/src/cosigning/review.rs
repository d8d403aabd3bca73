//! The helper's test that its workers have the files of a block that it has not signed yet.
//!
//! A receipt, an attestation or an endorsement says that they had the files when it was signed. That suffices while the
//! ledger advances. A block that has waited through an outage is signed only once a worker holds each of its files.

use std::time::Duration;

use duet_ledger::{BlobId, EPOCH_DURATION};
use duet_protocol::BlockHeader;

use super::{Cosigner, Objection};
use crate::{Scheduler, TIMING};

/// An idle ledger has one block in each epoch.
const MAX_BLOCK_GAP: Duration = EPOCH_DURATION.saturating_add(TIMING.peer_outage_delay);
/// The time for the workers to register, and to copy a block's files from the leader.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ReviewState {
    /// When this primary last appended a block.
    append_time: Option<Duration>,
    /// The header of the block under review, and the start of its `COPY_TIMEOUT`.
    block: Option<(BlockHeader, Duration)>,
    /// The blobs of that block, which the scheduler copies.
    pub(super) blobs: Vec<BlobId>,
}

/// What the helper does with a valid block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// It commits and signs the block.
    Sign,
    /// It decides later.
    Wait,
    /// It asks for the block's replacement.
    Refuse(Objection),
}

impl Cosigner {
    /// Helper: returns whether the next block may have waited through an outage, and so needs [`Self::review_blobs`].
    pub fn needs_review(&self, now: Duration) -> bool {
        self.review.append_time.is_none_or(|time| now >= time + MAX_BLOCK_GAP)
    }

    /// Helper: has the `blobs` of the block with `header` copied, and decides by whether the workers hold them.
    pub fn review_blobs(
        &mut self,
        now: Duration,
        header: &BlockHeader,
        blobs: &[BlobId],
        scheduler: &Scheduler,
    ) -> Decision {
        let missing_count = blobs.iter().filter(|blob| !scheduler.has_intact_copy(blob)).count();
        // The files may be on workers that have not started, and no upload can be taken without those anyway.
        let has_workers =
            scheduler.count_workers() > 0 && self.get_peer_status(now).is_some_and(|status| status.worker_count > 0);
        let review = &mut self.review;
        review.block.take_if(|(reviewed, _)| reviewed != header || !has_workers);
        let (_, start_time) = review.block.get_or_insert_with(|| (header.clone(), now));
        blobs.clone_into(&mut review.blobs);
        match missing_count {
            0 => Decision::Sign,
            _ if now < *start_time + COPY_TIMEOUT => Decision::Wait,
            _ => Decision::Refuse(Objection::MissingBlobs(missing_count as u32)),
        }
    }

    /// Helper: records that this primary has appended a block.
    pub fn record_append(&mut self, now: Duration) {
        self.review = ReviewState { append_time: Some(now), ..ReviewState::default() };
    }
}
