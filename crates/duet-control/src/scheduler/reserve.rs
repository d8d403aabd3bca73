//! The copies that publications have written into the reserves of full workers.
//!
//! They are moved to workers with space, so that a reserve is available for the next publications. No other copy of a full
//! worker is moved, because two nearly full workers would exchange copies without end.

use std::collections::BTreeSet;

use duet_ledger::BlobId;
use duet_protocol::Version;

use super::membership::Membership;
use crate::{WorkerId, may_use_reserve};

/// A registration does not say which copies are in the reserve. Those of this many published versions are presumed to be:
/// the two sealed rounds and the open one, which can be published after uploads have stopped.
const PRESUMED_VERSION_COUNT: u64 = 3;

#[derive(Default)]
pub(super) struct ReserveCopies(BTreeSet<(BlobId, WorkerId)>);

impl ReserveCopies {
    /// Records that the full `worker` has stored `blob` before the publication of `next_version`.
    pub(super) fn record_write(&mut self, blob: BlobId, worker: WorkerId, next_version: Version) {
        if may_use_reserve(&blob, next_version) {
            self.0.insert((blob, worker));
        }
    }

    /// Records that the full `worker` has registered with `blobs`.
    pub(super) fn record_registration(&mut self, blobs: &[BlobId], worker: WorkerId, next_version: Version) {
        let first_version = Version(next_version.0.saturating_sub(PRESUMED_VERSION_COUNT));
        blobs.iter().for_each(|blob| self.record_write(*blob, worker, first_version));
    }

    /// Removes the copies of the registered workers that have space again, or for which `is_stored` is false.
    pub(super) fn remove_freed_copies(
        &mut self,
        membership: &Membership,
        is_stored: impl Fn(&BlobId, &WorkerId) -> bool,
    ) {
        self.0.retain(|(blob, id)| {
            membership.workers.get(id).is_none_or(|worker| !worker.load.has_space && is_stored(blob, id))
        });
    }

    pub(super) fn list_holders(&self, blob: &BlobId) -> impl Iterator<Item = WorkerId> {
        self.0.range((*blob, WorkerId(0))..=(*blob, WorkerId(u64::MAX))).map(|(_, holder)| *holder)
    }
}
