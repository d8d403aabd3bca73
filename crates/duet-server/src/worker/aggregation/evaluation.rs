//! Loads the batches that the primary assigns, and adds their keys to the round's accumulator.

use std::sync::Arc;

use anyhow::Result;
use duet_control::{Assignment, Event};
use duet_dpf::{TILE_ROWS, UPDATE_RANGE_ROWS, UpdateKey};
use duet_ledger::BlobId;
use duet_protocol::{Request, RequestKind};
use rayon::prelude::*;
use tokio::time::Instant;

use super::Aggregator;
use super::accumulators::{LoadedBatch, Sum};
use crate::Segment;
use crate::worker::compute::Priority;

/// A pass over fewer rows delays a fetch by little, and deferring it would leave more to evaluate after the seal.
const MIN_DEFERRED_ROWS: u32 = 1_000_000;

impl Aggregator {
    /// Loads the keys of `assignment` in the background, for the next pass.
    pub(crate) fn start_evaluation(self: &Arc<Self>, assignment: Assignment) {
        let Assignment { round, batch_index, segment, .. } = assignment;
        if let Some(age) = self.storage.store.get_age(&BlobId::Segment(segment)) {
            self.accumulators.throughput.lock().record_assignment(age, self.view.get_batch_interval());
        }
        let sum = self.accumulators.add_pending_batch(round, batch_index);
        let aggregator = self.clone();
        tokio::spawn(async move {
            let result = aggregator.load_batch(assignment).await;
            aggregator.accumulators.update_round(round, &sum, |state| match result {
                Ok(batch) => state.loaded.push(batch),
                Err(error) => {
                    tracing::warn!(%round, batch_index, error = format!("{error:#}"), "cannot load a batch");
                    state.pending.remove(&batch_index);
                    aggregator.events.push(Event::EvaluationFailed(round, batch_index), true);
                }
            });
            aggregator.accumulators.wake_evaluator();
        });
    }

    pub(crate) async fn run_evaluation(self: Arc<Self>) -> Result<()> {
        let get_open_round = || self.view.get_status().map(|status| status.open_round).unwrap_or_default();
        loop {
            let Some((round, sum, batches)) = self.accumulators.take_pass(get_open_round()) else {
                self.accumulators.evaluator_signal.notified().await;
                continue;
            };
            let indices: Vec<u32> = batches.iter().map(|batch| batch.index).collect();
            let pass_sum = sum.clone();
            let is_urgent = round < get_open_round() || self.is_evaluation_first();
            let priority = if is_urgent { Priority::Evaluation } else { Priority::DeferredEvaluation };
            self.compute
                .run_with(&self, priority, move |aggregator| aggregator.run_pass(&mut pass_sum.write(), batches))
                .await?;
            let is_sealed = round < get_open_round();
            self.accumulators.update_round(round, &sum, |state| {
                for index in indices {
                    state.pending.remove(&index);
                    state.evaluated.push(index);
                    self.events.push(Event::Evaluated(round, index), is_sealed);
                }
            });
        }
    }

    /// Returns whether fetches yield to evaluation, rather than the reverse.
    pub(crate) fn is_evaluation_first(&self) -> bool {
        self.identity.deployment.get_parameters().catalog_rows < MIN_DEFERRED_ROWS || self.accumulators.has_backlog()
    }

    fn run_pass(&self, sum: &mut Sum, batches: Vec<LoadedBatch>) -> Result<()> {
        let table = match &mut sum.table {
            Some(table) => table,
            None => sum.table.insert(self.tables.take(self.evaluator.catalog().row_count() as usize)?),
        };
        batches.iter().for_each(|batch| sum.multiset_hash += batch.multiset_hash);
        let keys: Vec<UpdateKey> = batches.into_iter().flat_map(|batch| batch.keys).collect();
        let start_time = Instant::now();
        let range_rows = choose_range_rows(table.len(), self.compute.thread_count);
        table.par_chunks_mut(range_rows).with_max_len(1).enumerate().for_each(|(index, rows)| {
            self.evaluator.accumulate_updates(&keys, (index * range_rows) as u32, rows);
        });
        self.accumulators.throughput.lock().record_pass(keys.len(), start_time.elapsed());
        self.metrics.record_batch("upload", keys.len());
        self.metrics.evaluated_uploads.inc_by(keys.len() as u64);
        Ok(())
    }

    /// Opens the uploads that the ledger included. The segment's hash shows that they are the bytes that were checked.
    async fn load_batch(self: &Arc<Self>, assignment: Assignment) -> Result<LoadedBatch> {
        let Assignment { batch_index, segment: id, mask, .. } = assignment;
        let segment = Segment { id, bytes: self.storage.load_blob(BlobId::Segment(id), &[]).await? };
        let decode = move |aggregator: &Self| -> Result<Vec<Request>> {
            let uploads = segment.split_uploads(&aggregator.identity.deployment)?.into_iter().enumerate();
            let included = uploads.filter(|(position, _)| mask >> position & 1 == 1);
            included
                .map(|(_, bytes)| Ok(Request::decode(&aggregator.identity.deployment, RequestKind::Upload, bytes)?))
                .collect()
        };
        let mut keyed = Vec::new();
        for request in self.compute.run_with(self, Priority::Check, decode).await? {
            keyed.push((self.keyring.get_opening_key(&request).await?, request));
        }
        self.compute
            .run_with(self, Priority::Check, move |aggregator| {
                let catalog = aggregator.identity.deployment.get_catalog();
                let keys = keyed
                    .iter()
                    .map(|(key, request)| request.open_update(catalog, aggregator.identity.party, key))
                    .collect::<Result<_, _>>()?;
                Ok(LoadedBatch {
                    index: batch_index,
                    keys,
                    multiset_hash: keyed.iter().map(|(_, request)| request.get_upload_id()).collect(),
                })
            })
            .await
    }
}

/// Returns the rows that a thread takes at a time: near the kernel's optimum, and an equal share for every thread.
fn choose_range_rows(row_count: usize, thread_count: usize) -> usize {
    let range_count = row_count.div_ceil(UPDATE_RANGE_ROWS).next_multiple_of(thread_count);
    row_count.div_ceil(range_count).next_multiple_of(TILE_ROWS).max(UPDATE_RANGE_ROWS / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_divide_evenly_among_threads_unless_they_would_be_too_small() {
        let count_ranges = |thread_count| 200_000_usize.div_ceil(choose_range_rows(200_000, thread_count));
        assert_eq!([1, 4, 5, 64].map(count_ranges), [7, 8, 10, 13]);
    }
}
