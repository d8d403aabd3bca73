//! Reads the parts of a proposed catalog update, tests them against the policy, and takes the update to its block.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use duet_control::CatalogObstacle;
use duet_ledger::{BlobId, CatalogAgreement, CatalogUpdate, Endorsement};
use duet_protocol::{Party, Payload, Signed, UpdatePart, hash_bytes};
use duet_transport::Side;
use futures::{StreamExt, stream};

use super::term::PrimaryState;
use crate::api::{CatalogStatus, EndorseCatalogUpdate, GetCatalogStatus, ProposeCatalogUpdate, ReadBlob};

const READ_CONCURRENCY: usize = 4;
/// Allows for a part of 16 MB, the largest at 30,000,000 rows, at 50 Mbit/s.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// The helper keeps the parts that it has verified, so a later call continues where one has timed out.
const ENDORSEMENT_TIMEOUT: Duration = Duration::from_secs(5);

impl PrimaryState {
    pub(super) async fn handle_get_catalog_status(self: Arc<Self>, _: GetCatalogStatus) -> Result<CatalogStatus> {
        Ok(self.coordinator.read_chain(|chain| CatalogStatus {
            update_count: chain.get_catalog_update_count(),
            change_count: chain.get_change_count(),
            is_settled: chain.is_catalog_settled(),
            awaits_phones: (1..chain.get_min_round_size()).contains(&chain.get_open_upload_count()),
            parameters: (&chain.get_published_parameters()).into(),
            unassigned_rows: chain.get_unassigned_rows(),
            recent_updates: chain.get_recent_catalog_updates().to_vec(),
        }))
    }

    pub(super) async fn handle_propose_catalog_update(
        self: Arc<Self>,
        ProposeCatalogUpdate { update }: ProposeCatalogUpdate,
    ) -> Result<Result<(), CatalogObstacle>> {
        ensure!(self.coordinator.party == Party::Leader, "only the leader proposes catalog updates");
        if let Err(obstacle) = self.review_catalog_update(&update).await? {
            return Ok(Err(obstacle));
        }
        let request = EndorseCatalogUpdate { update: update.clone() };
        Ok(self.coordinator.peer.call(request, ENDORSEMENT_TIMEOUT).await?.map(|endorsement| {
            self.proposer.lock().set_catalog_agreement(CatalogAgreement { update, endorsement });
            self.proposer.wake_loop();
        }))
    }

    pub(super) async fn handle_endorse_catalog_update(
        self: Arc<Self>,
        EndorseCatalogUpdate { update }: EndorseCatalogUpdate,
    ) -> Result<Result<Signed<Endorsement>, CatalogObstacle>> {
        ensure!(self.coordinator.party == Party::Helper, "only the helper endorses catalog updates");
        Ok(self.review_catalog_update(&update).await?.map(|endorsement| {
            tracing::info!(change = %update.change, update.sequence_number, "endorsing a catalog update");
            self.sign_statement(endorsement)
        }))
    }

    async fn review_catalog_update(&self, update: &Arc<CatalogUpdate>) -> Result<Result<Endorsement, CatalogObstacle>> {
        let (blobs, parameters, assigned_row_count) = {
            let (scheduler, mut cosigner) = (self.scheduler.lock(), self.cosigner.lock());
            self.coordinator.read_ledger(|ledger| {
                let (blobs, chain) =
                    (cosigner.review_catalog_update(self.get_time(), ledger, &scheduler, update), ledger.get_chain());
                (blobs, chain.get_published_parameters(), chain.get_unassigned_rows().start)
            })
        };
        self.scheduler.wake_loop();
        let reads = match blobs {
            Ok(blobs) => {
                Vec::from_iter(blobs.into_iter().map(|blob| async move { (blob, self.read_blob(blob).await) }))
            }
            Err(obstacle) => return Ok(Err(obstacle)),
        };
        let mut reads = stream::iter(reads).buffered(READ_CONCURRENCY);
        while let Some((blob @ BlobId::UpdatePart { index, .. }, bytes)) = reads.next().await {
            let part = UpdatePart::decode(&bytes?, parameters.get_shard_rows(index)).and_then(|part| {
                update.change.check_part(&part, &parameters.learning, assigned_row_count).map(|()| part)
            });
            match part {
                Ok(part) => self.cosigner.lock().record_catalog_part(update, blob, part.removed_rows.len()),
                Err(error) => return Ok(Err(CatalogObstacle::Refused(error.to_string()))),
            }
        }
        let cosigner = self.cosigner.lock();
        Ok(self.coordinator.read_chain(|chain| cosigner.endorse_catalog_update(chain, update)))
    }

    async fn read_blob(&self, id: BlobId) -> Result<Payload> {
        let holders = self.scheduler.lock().locate_blob(&id);
        for holder in holders {
            let request = ReadBlob { id, searches_operator: false };
            match self.coordinator.client.call(Side::Own, &holder.address, request, READ_TIMEOUT).await {
                Ok(bytes) if hash_bytes(&bytes) == id.get_hash() => return Ok(bytes),
                _ => tracing::warn!(holder.address, "cannot read a part of a catalog update"),
            }
        }
        bail!("no worker has a readable copy of {id:?}")
    }
}
