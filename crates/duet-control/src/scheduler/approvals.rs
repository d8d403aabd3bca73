//! The blobs that an approval or a block needs before both operators have signed it.
//!
//! The chain cannot tell whether a blob of the next restore is garbage, because an administrator stores it before
//! approving the restore, and may withdraw the approval.

use std::collections::{BTreeMap, BTreeSet};

use duet_ledger::{BlobId, EPOCHS_PER_HOUR, OPEN_EPOCH_COUNT};

/// A blob that no approval names is deleted after this time. That is longer than an administrator takes to store a whole
/// model, and than an endorsement stays valid.
const UNAPPROVED_EPOCH_COUNT: u64 = EPOCHS_PER_HOUR;
/// While a disk is full, all such blobs are deleted once none has been stored or approved for this time, about a minute.
const IDLE_EPOCH_COUNT: u64 = EPOCHS_PER_HOUR / 60;
const _: () = assert!(IDLE_EPOCH_COUNT > OPEN_EPOCH_COUNT, "an endorsement must expire before its blobs");

#[derive(Default)]
pub(super) struct ProposedBlobs {
    /// See [`Conditions::proposed_blobs`](super::Conditions::proposed_blobs).
    pub(super) approved: BTreeSet<BlobId>,
    /// The epoch since which each other blob has been stored without an approval.
    start_epochs: BTreeMap<BlobId, u64>,
}

impl ProposedBlobs {
    /// Records that `blob` has been stored again.
    pub(super) fn renew_blob(&mut self, blob: &BlobId) {
        self.start_epochs.remove(blob);
    }

    /// Records the `proposed` blobs, and returns those of the `stored` blobs that are to be deleted in `epoch`.
    pub(super) fn find_expired(
        &mut self,
        epoch: u64,
        proposed: &[BlobId],
        stored: impl Iterator<Item = BlobId>,
        is_disk_full: bool,
    ) -> BTreeSet<BlobId> {
        self.approved = proposed.iter().copied().collect();
        let unapproved = stored.filter(|blob| !self.approved.contains(blob));
        self.start_epochs = unapproved.map(|blob| (blob, *self.start_epochs.get(&blob).unwrap_or(&epoch))).collect();
        let is_abandoned = is_disk_full && self.start_epochs.values().all(|start| epoch >= start + IDLE_EPOCH_COUNT);
        let expired =
            self.start_epochs.iter().filter(|(_, start)| is_abandoned || epoch >= *start + UNAPPROVED_EPOCH_COUNT);
        expired.map(|(blob, _)| *blob).collect()
    }
}

#[cfg(test)]
mod tests {
    use duet_ledger::{Approval, CosignedChange};
    use duet_protocol::Digest;

    use super::*;

    #[test]
    fn a_blob_expires_an_hour_after_it_was_last_stored_or_approved() {
        let change = CosignedChange::Restore { row_count: 1, parts: [(0, Digest::default())].into() };
        let approval = Approval { sequence_number: 0, change };
        let (mut blobs, blob) = (ProposedBlobs::default(), approval.list_blobs()[0]);
        let is_expired = |blobs: &mut ProposedBlobs, hour, approval: Option<&Approval>| {
            let proposed = approval.map(Approval::list_blobs).unwrap_or_default();
            blobs.find_expired(hour * EPOCHS_PER_HOUR, &proposed, [blob].into_iter(), false).contains(&blob)
        };
        assert!(!is_expired(&mut blobs, 0, None));
        assert!(!is_expired(&mut blobs, 5, Some(&approval)));
        assert!(!is_expired(&mut blobs, 6, None));
        blobs.renew_blob(&blob);
        assert!(!is_expired(&mut blobs, 7, None));
        assert!(is_expired(&mut blobs, 8, None));
    }
}
