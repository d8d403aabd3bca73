//! Stores an administrator's blobs on the workers.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use duet_control::{WorkerState, WorkerStatus};
use duet_ledger::BlobId;
use duet_transport::Side;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::{Admin, CALL_TIMEOUT, TRANSFER_CONCURRENCY};
use crate::api::{GetLedgerStatus, StoreBlob};

/// Together the delays between the attempts outlast the registration of the workers with a new primary.
const ATTEMPT_COUNT: usize = 5;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The error of each worker that has failed in one attempt, by its address. It gets no further blob in that attempt.
type WorkerErrors = Mutex<BTreeMap<String, String>>;

impl Admin {
    /// Stores each of `blobs` on one active worker. The scheduler makes the other copies.
    pub(super) async fn distribute_blobs(&self, mut blobs: Vec<(BlobId, &[u8])>) -> Result<()> {
        let errors = WorkerErrors::default();
        for attempt_index in 0..ATTEMPT_COUNT {
            if attempt_index > 0 {
                tokio::time::sleep(RETRY_DELAY).await;
                errors.lock().clear();
            }
            let workers = self.primary.call_with_retry(GetLedgerStatus {}, CALL_TIMEOUT).await?.workers;
            let stores: Vec<_> = (blobs.iter())
                .map(|&(id, bytes)| self.store_blob(list_targets(&workers, id), id, bytes, &errors))
                .collect();
            let results: Vec<bool> = stream::iter(stores).buffered(TRANSFER_CONCURRENCY).collect().await;
            blobs =
                blobs.into_iter().zip(results).filter_map(|(blob, is_stored)| (!is_stored).then_some(blob)).collect();
            if blobs.is_empty() {
                return Ok(());
            }
        }
        let causes: String = errors.lock().iter().map(|(address, error)| format!("; {address}: {error}")).collect();
        ensure!(!causes.is_empty(), "no worker is running");
        bail!("no worker has stored {} of the files{causes}", blobs.len())
    }

    /// Tries the workers at `addresses` in order, and returns whether one has stored the blob.
    async fn store_blob(&self, addresses: Vec<&str>, id: BlobId, bytes: &[u8], errors: &WorkerErrors) -> bool {
        for address in addresses {
            if errors.lock().contains_key(address) {
                continue;
            }
            let request = StoreBlob { id, bytes: bytes.to_vec().into() };
            let error = match self.client.call(Side::Own, address, request, CALL_TIMEOUT).await {
                Ok(Ok(())) => return true,
                Ok(Err(failure)) => failure.to_string(),
                Err(error) => error.to_string(),
            };
            errors.lock().insert(address.into(), error);
        }
        false
    }
}

/// Returns the addresses of the active `workers`, in the order for the shard of the blob `id`. Full and faulty ones are last.
fn list_targets(workers: &[WorkerStatus], id: BlobId) -> Vec<&str> {
    let shard_index = id.get_file_id().map_or(0, |(_, index)| index as usize);
    let active = workers.iter().filter(|worker| worker.state == WorkerState::Active && !worker.is_draining);
    let (healthy, others): (Vec<_>, Vec<_>) =
        active.partition(|worker| worker.load.has_space && worker.deferred_fault.is_none());
    let rotated = [healthy, others].into_iter().flat_map(|mut group| {
        let offset = shard_index % group.len().max(1);
        group.rotate_left(offset);
        group
    });
    rotated.map(|worker| worker.info.address.as_str()).collect()
}
