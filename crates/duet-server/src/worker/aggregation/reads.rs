//! Requests shards of other workers' accumulators.
//!
//! One call to each worker is in progress at a time, and takes the reads that have queued behind the one before. In a further
//! pass or a small catalog a shard's totals are a few KB, so a call for each would cost more than its bytes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use duet_control::WorkerId;
use duet_control::aggregation::{Source, TotalQuery};
use duet_protocol::{Digest, Payload};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::reduce::SUM_TIMEOUT;
use crate::api::{PartialSum, ReadAccumulators, SumError};
use crate::worker::network::Network;

/// The most that a call requests, unless a single read is larger.
const MAX_BATCH_BYTES: usize = 1 << 20;
/// The accumulator bytes that a worker has requested and not yet added. More would only queue in memory, or in the network
/// ahead of the calls that keep sessions alive.
const READ_BUDGET_BYTES: usize = 12 << 20;
/// The budget admits this many calls of any size. One shard of a large catalog would otherwise take all of it.
const MIN_CONCURRENT_CALLS: usize = 8;

pub(super) struct AccumulatorReader {
    network: Arc<Network>,
    /// A worker has an entry exactly while a task sends its reads.
    queues: Mutex<BTreeMap<WorkerId, VecDeque<Read>>>,
    budget: Arc<Semaphore>,
}

struct Read {
    request: (TotalQuery, Option<Digest>),
    size_bytes: usize,
    response: oneshot::Sender<Result<PartialSum, SumError>>,
}

/// Received totals, which count against the budget until they are dropped.
struct BudgetedTotals {
    totals: Payload,
    _permit: Arc<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for BudgetedTotals {
    fn as_ref(&self) -> &[u8] {
        &self.totals
    }
}

impl AccumulatorReader {
    pub(super) fn new(network: Arc<Network>) -> Self {
        Self { network, queues: Mutex::default(), budget: Arc::new(Semaphore::new(READ_BUDGET_BYTES)) }
    }

    /// Returns the totals of `query` in the accumulator `source`, which are expected to have `size_bytes`.
    pub(super) async fn read_accumulator(
        self: &Arc<Self>,
        query: TotalQuery,
        Source { worker, digest }: Source,
        size_bytes: usize,
    ) -> Result<PartialSum, SumError> {
        let (response, receiver) = oneshot::channel();
        let start_sender = || {
            tokio::spawn(self.clone().send_reads(worker));
            VecDeque::new()
        };
        let read = Read { request: (query, digest), size_bytes, response };
        self.queues.lock().entry(worker).or_insert_with(start_sender).push_back(read);
        receiver.await.with_context(|| format!("{worker:?} has answered too few reads"))?
    }

    async fn send_reads(self: Arc<Self>, worker: WorkerId) {
        while let Some(mut reads) = self.take_reads(worker) {
            let size_bytes = reads.iter().map(|read| read.size_bytes).sum();
            let request = ReadAccumulators { reads: reads.iter().map(|read| read.request.clone()).collect() };
            let result = tokio::select! {
                biased;
                _ = join_all(reads.iter_mut().map(|read| read.response.closed())) => continue,
                result = self.call_within_budget(worker, request, size_bytes) => result,
            };
            let sums = result.unwrap_or_else(|error| vec![Err(error.into()); reads.len()]);
            for (read, sum) in reads.into_iter().zip(sums) {
                let _ = read.response.send(sum);
            }
        }
    }

    /// Only this last hop of a sum takes from a budget, so two workers never wait for each other's.
    async fn call_within_budget(
        &self,
        worker: WorkerId,
        request: ReadAccumulators,
        size_bytes: usize,
    ) -> anyhow::Result<Vec<Result<PartialSum, SumError>>> {
        let permit_count = size_bytes.min(READ_BUDGET_BYTES / MIN_CONCURRENT_CALLS);
        let permit = Arc::new(self.budget.clone().acquire_many_owned(permit_count as u32).await?);
        let mut sums = self.network.read_from_worker(worker, request, SUM_TIMEOUT, |_| size_bytes).await?;
        for sum in sums.iter_mut().flatten() {
            let totals = std::mem::take(&mut sum.totals);
            sum.totals = Payload(Bytes::from_owner(BudgetedTotals { totals, _permit: permit.clone() }));
        }
        Ok(sums)
    }

    /// Returns the next batch for `worker`, or removes its queue if that is empty.
    fn take_reads(&self, worker: WorkerId) -> Option<Vec<Read>> {
        let mut queues = self.queues.lock();
        let reads = take_batch(queues.get_mut(&worker)?);
        if reads.is_empty() {
            queues.remove(&worker);
            return None;
        }
        Some(reads)
    }
}

/// Removes the oldest reads that are still awaited, up to [`MAX_BATCH_BYTES`].
fn take_batch(queue: &mut VecDeque<Read>) -> Vec<Read> {
    queue.retain(|read| !read.response.is_closed());
    let mut batch_bytes = 0;
    let fits = |read: &&Read| {
        batch_bytes += read.size_bytes;
        batch_bytes <= MAX_BATCH_BYTES
    };
    let read_count = queue.iter().take_while(fits).count().max(1).min(queue.len());
    queue.drain(..read_count).collect()
}

#[cfg(test)]
mod tests {
    use duet_control::aggregation::{PassKind, RowWidths};
    use duet_protocol::Round;

    use super::*;

    #[test]
    fn a_batch_has_the_awaited_reads_that_fit_or_one_large_read() {
        const HALF: usize = MAX_BATCH_BYTES / 2;
        let create_read = |(shard_index, size_bytes)| {
            let query =
                TotalQuery { round: Round(0), shard_index, kind: PassKind::Widened, widths: RowWidths::new(&[]) };
            let (response, receiver) = oneshot::channel();
            (Read { request: (query, None), size_bytes, response }, receiver)
        };
        let (mut queue, mut receivers): (VecDeque<_>, Vec<_>) =
            (0..).zip([HALF, 1, HALF, 1, 3 * HALF]).map(create_read).unzip();
        receivers.remove(1);
        for expected in [&[0, 2][..], &[3], &[4], &[]] {
            assert_eq!(Vec::from_iter(take_batch(&mut queue).iter().map(|read| read.request.0.shard_index)), expected);
        }
    }
}
