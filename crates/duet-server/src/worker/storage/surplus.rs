//! Deletes this worker's copy of a blob once `copy_count` other workers have read and verified theirs.

use std::sync::Arc;

use anyhow::{Result, ensure};
use duet_control::{TIMING, WorkerInfo};
use duet_ledger::BlobId;
use duet_transport::Side;
use futures::future::join_all;

use super::Storage;
use crate::api::VerifyCopy;

impl Storage {
    /// Fails and keeps the copy unless enough others are intact, in as many zones as with this one.
    pub(crate) async fn delete_surplus_copy(&self, id: BlobId) -> Result<()> {
        let _permit = self.deletions.acquire().await?;
        self.store.delete_surplus_copy(id, self.verify_other_copies(id)).await
    }

    pub(super) async fn handle_verify_copy(self: Arc<Self>, VerifyCopy { id }: VerifyCopy) -> Result<()> {
        self.store.verify_copy(id).await
    }

    async fn verify_other_copies(&self, id: BlobId) -> Result<()> {
        let (copy_count, holders) = (self.view.get_status()?.copy_count as usize, self.locate_blob(id).await?);
        let directory = self.view.get_directory(Side::Own);
        let members = holders.iter().filter_map(|holder| directory.get_member(*holder));
        let members = Vec::from_iter(members.filter(|member| member.is_active() && member.id != self.identity.id));
        let mut calls = Vec::new();
        for member in &members {
            calls.push(self.network.call_worker(Side::Own, member.id, VerifyCopy { id }, TIMING.attempt_timeout));
        }
        let results = members.iter().zip(join_all(calls).await);
        let verified: Vec<&WorkerInfo> =
            results.filter_map(|(member, result)| result.ok().map(|()| &member.info)).collect();
        ensure!(
            verified.len() >= copy_count,
            "{} other copies are intact, and copy_count={copy_count}",
            verified.len()
        );
        ensure!(
            !self.store.contains(&id) || !self.identity.info.adds_zone(&verified, copy_count),
            "the other intact copies are in fewer than copy_count={copy_count} zones, and none is in this worker's"
        );
        Ok(())
    }
}
