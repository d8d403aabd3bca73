//! Computes this operator's answers to a batch: from this worker's table, and from one worker of each other range.
//!
//! A scan has a fixed cost for each row. With several ranges, a worker therefore merges the keys that many others send it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use duet_control::{RangeId, WorkerRole};
use duet_dpf::{FETCH_BATCH_SIZE, FETCH_RANGE_ROWS, FetchKey, add_answer};
use duet_protocol::Payload;
use duet_protocol::http::ErrorCode;
use duet_transport::Side;
use futures::TryStreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use rayon::prelude::*;
use tokio::sync::{Mutex, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::Fetcher;
use super::table::Table;
use crate::Failure;
use crate::api::{FetchShares, ScanRange};
use crate::worker::compute::Priority;

/// Each part of a scan has sums of its own to clear and to merge, which is a fixed cost.
const MIN_SCAN_PART_ROWS: u32 = 500_000;
/// A scan reads the whole table, at about 40 ns a row however few keys it serves. Waiting this long for each row and
/// thread keeps that fixed cost near 2% of the worker's cores, until [`MAX_LINGER`] limits it.
const LINGER_PER_ROW: Duration = Duration::from_nanos(2000);
/// Leaves more than half of a second for both operators' scans.
const MAX_LINGER: Duration = Duration::from_millis(400);
/// A saturated serving worker's fetches would wait in any case, and fuller batches let it answer more.
const SATURATED_MAX_LINGER: Duration = Duration::from_secs(1);
const SATURATED_UTILIZATION_PERCENT: u8 = 80;
/// One merged scan runs while the next decodes its keys. Later keys wait, so that batches grow with the load.
const MAX_MERGED_SCANS: usize = 2;
/// A key with its partial answer takes under half the memory of a relayed upload.
const KEYS_PER_RELAYED_REQUEST: usize = 2;

type Answers = Vec<Vec<u8>>;

/// The keys that await a merged scan. The permits of their senders bound it.
pub(super) struct ScanQueue {
    sender: mpsc::UnboundedSender<QueuedKey>,
    /// Locked by the loop that takes them.
    receiver: Mutex<mpsc::UnboundedReceiver<QueuedKey>>,
}

struct QueuedKey {
    table: Arc<Table>,
    shares: FetchShares,
    arrival_time: Instant,
    answer: oneshot::Sender<Result<Vec<u8>, Failure>>,
}

impl Default for ScanQueue {
    fn default() -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self { sender, receiver: Mutex::new(receiver) }
    }
}

impl Fetcher {
    /// Returns this operator's answer to each of `keys` from the version of `table`. `shares` has their encodings.
    pub(super) async fn scan_ranges(
        self: &Arc<Self>,
        table: Arc<Table>,
        keys: Arc<Vec<FetchKey>>,
        shares: &[FetchShares],
    ) -> Result<Answers, Failure> {
        let ranges = RangeId::list_nonempty(table.range.count, self.identity.deployment.get_geometry());
        let other_ranges = Vec::from_iter(ranges.filter(|range| *range != table.range));
        if other_ranges.is_empty() || keys.is_empty() {
            return self.scan_table(table, keys).await;
        }
        let (version, answer_bytes) = (table.get_version(), table.evaluator.catalog().fetch_answer_bytes());
        let call_range = async |range: RangeId| {
            let servers = self.network.list_range_neighbors(range, WorkerRole::serves_fetches);
            let request = ScanRange { version, range, keys: shares.to_vec() };
            self.network.call_least_busy(Side::Own, servers, request, shares.len()).await
        };
        let add_terms = |mut sums: Answers, (_, terms): (_, Vec<Payload>)| {
            sums.iter_mut().zip(&terms).for_each(|(sum, term)| add_answer(sum, term));
            std::future::ready(Ok(sums))
        };
        let calls = FuturesUnordered::from_iter(other_ranges.into_iter().map(call_range));
        let other_sums = calls.try_fold(vec![vec![0; answer_bytes]; shares.len()], add_terms);
        let (sums, terms) = tokio::try_join!(biased; other_sums, self.queue_keys(table, shares.to_vec()))?;
        Ok(add_answers(sums, terms))
    }

    pub(super) async fn handle_scan_range(self: Arc<Self>, call: ScanRange) -> Result<Result<Vec<Payload>, Failure>> {
        let ScanRange { version, range, keys } = call;
        let key_count = keys.len();
        ensure!(key_count <= FETCH_BATCH_SIZE, "the batch has {key_count} keys, expected at most {FETCH_BATCH_SIZE}");
        let create_range_failure = || Failure::new(ErrorCode::Unavailable, "a worker's range of rows has changed");
        let answer = async {
            let _permit = self.admit_relay(key_count.div_ceil(KEYS_PER_RELAYED_REQUEST))?;
            (self.view.get_range() == range).then_some(()).ok_or_else(create_range_failure)?;
            self.tables.request_version(version);
            self.tables.wait_for_version(version).await?;
            let table = Some(self.tables.get_table(version)?).filter(|table| table.range == range);
            let answers = self.queue_keys(table.ok_or_else(create_range_failure)?, keys).await?;
            Ok(answers.into_iter().map(Payload::from).collect())
        };
        Ok(answer.await)
    }

    /// Returns how long a fetch waits for others that can share its scan.
    pub(super) fn get_scan_linger(&self) -> Duration {
        let is_saturated = self.view.get_role() == WorkerRole::Serving
            && (self.utilization_meter)(self.metrics.get_key_counts()).0 >= SATURATED_UTILIZATION_PERCENT;
        (LINGER_PER_ROW * self.count_rows_per_thread()).min(if is_saturated {
            SATURATED_MAX_LINGER
        } else {
            MAX_LINGER
        })
    }

    pub(super) fn count_rows_per_thread(&self) -> u32 {
        (self.view.get_range().get_rows(self.identity.deployment.get_geometry()).len()
            / self.compute.get_thread_count()) as u32
    }

    /// Gathers the queued keys into batches, and starts their scans.
    pub(super) async fn run_merged_scans(self: &Arc<Self>) -> Result<()> {
        let (mut receiver, slots) = (self.scan_queue.receiver.lock().await, Arc::new(Semaphore::new(MAX_MERGED_SCANS)));
        loop {
            let mut batch = Vec::new();
            ensure!(receiver.recv_many(&mut batch, FETCH_BATCH_SIZE).await > 0, "the queue is closed");
            let deadline = batch[0].arrival_time + self.get_scan_linger();
            while let room @ 1.. = FETCH_BATCH_SIZE - batch.len()
                && timeout_at(deadline, receiver.recv_many(&mut batch, room)).await.is_ok_and(|count| count > 0)
            {
            }
            let slot = Arc::new(slots.clone().acquire_owned().await?);
            let room = FETCH_BATCH_SIZE - batch.len();
            batch.extend(std::iter::from_fn(|| receiver.try_recv().ok()).take(room));
            batch.retain(|key| !key.answer.is_closed());
            while let Some(table) = batch.first().map(|key| key.table.clone()) {
                let keys = batch.extract_if(.., |key| Arc::ptr_eq(&key.table, &table)).collect();
                let (fetcher, slot) = (self.clone(), slot.clone());
                tokio::spawn(async move {
                    fetcher.scan_merged_keys(table, keys).await;
                    drop(slot);
                });
            }
        }
    }

    async fn queue_keys(&self, table: Arc<Table>, keys: Vec<FetchShares>) -> Result<Answers, Failure> {
        let arrival_time = Instant::now();
        let queue_key = |shares| {
            let (answer, receiver) = oneshot::channel();
            let _ = self.scan_queue.sender.send(QueuedKey { table: table.clone(), shares, arrival_time, answer });
            async { receiver.await.unwrap_or_else(|_| Err(Failure::new(ErrorCode::Unavailable, "a scan was dropped"))) }
        };
        try_join_all(Vec::from_iter(keys.into_iter().map(queue_key))).await
    }

    async fn scan_merged_keys(self: &Arc<Self>, table: Arc<Table>, queued: Vec<QueuedKey>) {
        let decode_keys = move |fetcher: &Self| -> Vec<_> {
            let (catalog, party) = (fetcher.identity.deployment.get_catalog(), fetcher.identity.party);
            queued.into_par_iter().map(|key| (key.shares.decode_key(catalog, party), key.answer)).collect()
        };
        let (mut keys, mut senders) = (Vec::new(), Vec::new());
        for (key, sender) in self.compute.run_with(self, Priority::Check, decode_keys).await {
            match key {
                Ok(key) => _ = (keys.push(key), senders.push(sender)),
                Err(error) => _ = sender.send(Err(create_memory_failure(error))),
            }
        }
        match self.scan_table(table, Arc::new(keys)).await {
            Ok(answers) => senders.into_iter().zip(answers).for_each(|(sender, answer)| _ = sender.send(Ok(answer))),
            Err(failure) => senders.into_iter().for_each(|sender| _ = sender.send(Err(failure.clone()))),
        }
    }

    /// Returns the term of `table` in the answer to each key. Each thread scans one part of its rows.
    async fn scan_table(self: &Arc<Self>, table: Arc<Table>, keys: Arc<Vec<FetchKey>>) -> Result<Answers, Failure> {
        self.metrics.record_batch("fetch", keys.len());
        let memory = table.memory.clone().read_owned().await;
        let scan = move |fetcher: &Self| {
            let (rows, row_count) = (memory.rows(), memory.row_count());
            let part_count = (row_count / MIN_SCAN_PART_ROWS).clamp(1, fetcher.compute.get_thread_count() as u32);
            let part_rows = row_count.div_ceil(part_count).next_multiple_of(FETCH_RANGE_ROWS);
            let scan_part = |index: u32| {
                let start = rows.start + index * part_rows;
                table.evaluator.answer_range(&keys, &memory, start..rows.end.min(start + part_rows))
            };
            let parts = (0..row_count.div_ceil(part_rows)).into_par_iter().map(scan_part);
            parts.try_reduce_with(|sums, terms| Ok(add_answers(sums, terms))).expect("a table has rows")
        };
        self.compute.run_with(self, Priority::Fetch, scan).await.map_err(|error| {
            self.tables.request_repair();
            create_memory_failure(error)
        })
    }
}

fn add_answers(mut sums: Answers, terms: Answers) -> Answers {
    sums.iter_mut().zip(&terms).for_each(|(sum, term)| add_answer(sum, term));
    sums
}

fn create_memory_failure(error: duet_dpf::Error) -> Failure {
    Failure::new(ErrorCode::Unavailable, format!("a worker cannot answer from its memory: {error}"))
}
