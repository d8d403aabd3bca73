//! A coordinator that answers with a subject's last listing knows every upload in its chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use duet_ledger::Batch;
use duet_protocol::{DeviceId, Round, UploadId};
use duet_server::embedded::EmbeddedCoordinator;

use crate::topology::NodeId;

#[derive(Default)]
pub struct ListingChecker {
    batches: BTreeMap<Round, Vec<Arc<Batch>>>,
}

impl ListingChecker {
    pub fn observe_batch(&mut self, round: Round, batch: Arc<Batch>) {
        self.batches.entry(round).or_default().push(batch);
    }

    pub fn check_coordinator(&self, id: NodeId, coordinator: &EmbeddedCoordinator) {
        let (end_round, unpublished) = coordinator.read_chain(|chain| {
            (chain.get_next_version().get_source_round().unwrap_or_default(), chain.get_batches().clone())
        });
        let mut expected = BTreeMap::<DeviceId, (Round, UploadId)>::new();
        for (round, batches) in self.batches.range(..end_round).chain(&unpublished) {
            let uploads = batches.iter().flat_map(|batch| &batch.uploads);
            expected.extend(uploads.map(|&(upload_id, device)| (device, (*round, upload_id))));
        }
        for (device, (round, upload_id)) in expected {
            let Ok(listing) = coordinator.find_listing(device) else { return };
            // A table can be ahead of its chain, during a replay or after a copy.
            let is_current = listing.is_some_and(|listing| {
                listing.last.round > round
                    || listing.last.round == round && listing.upload_prefix.as_ref() == upload_id.0.first_chunk()
            });
            assert!(is_current, "{id:?} answers {listing:?} for the device of {upload_id}, which is in round {round}");
        }
    }
}
