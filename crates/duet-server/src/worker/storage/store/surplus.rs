//! Deletes a copy of a blob that is still needed.
//!
//! A worker first withdraws its copy, and then has others verify theirs. A withdrawn copy fails that verification. So of any
//! workers that delete one blob at once, for one primary or for several, the last to withdraw has verified copies that stay.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use duet_control::Event;
use duet_ledger::BlobId;

use super::BlobStore;

impl BlobStore {
    /// Fails unless the device holds an intact copy that is not being deleted.
    pub(crate) async fn verify_copy(&self, id: BlobId) -> Result<()> {
        ensure!(self.contains(&id), "this worker does not store {id:?}");
        self.read_uncached(id).await?;
        let is_kept = self.inventory.lock().entries.get(&id).is_some_and(|entry| entry.deletion_id.is_none());
        ensure!(is_kept, "this worker is deleting its copy of {id:?}");
        Ok(())
    }

    /// Deletes this worker's copy, intact or not, if `verify_others` succeeds and no write has replaced the copy meanwhile.
    pub(crate) async fn delete_surplus_copy(
        self: &Arc<Self>,
        id: BlobId,
        verify_others: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let deletion_id = Some(rand::random());
        self.inventory.lock().entries.get_mut(&id).context("this worker has no copy")?.deletion_id = deletion_id;
        let store = scopeguard::guard(self.clone(), move |store| {
            let mut inventory = store.inventory.lock();
            if let Some(entry) = inventory.entries.get_mut(&id).filter(|entry| entry.deletion_id == deletion_id) {
                entry.deletion_id = None;
            }
        });
        verify_others.await?;
        // A deletion cannot be cancelled, so it keeps the lock even if its caller gives up.
        let task = async move {
            let _guard = store.get_file_lock(&id).write().await;
            {
                let mut inventory = store.inventory.lock();
                let is_unchanged = inventory.entries.get(&id).is_some_and(|entry| entry.deletion_id == deletion_id);
                ensure!(is_unchanged, "the copy was replaced or deleted during the verification of the others");
                inventory.remove(&id);
                store.events.push(Event::Lost(id), false);
            }
            store.remove_unlisted_file(id).await;
            tracing::info!(?id, "deleted a surplus copy");
            Ok(())
        };
        tokio::spawn(task).await?
    }
}
