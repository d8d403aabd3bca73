//! Adds up the accumulators of one pass for one shard. These sums never leave the operator.
//!
//! In a replicated pass each sum carries its producer's hash, which the next adder verifies. Two trees that read the same
//! accumulators therefore have the same inputs, and a difference in their results is an adder's.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use duet_control::aggregation::{PassKind, Source, SumNode, TotalQuery};
use duet_control::{Fault, WorkerId};
use duet_dpf::{Sign, Width, combine_totals, count_total_bytes};
use duet_protocol::{Digest, hash_bytes};
use duet_transport::Side;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::first_pass::FirstPass;
use super::further_passes::FurtherPasses;
use super::sum::Sum;
use crate::api::{PartialSum, SumAccumulators, SumError};
use crate::worker::events::EventQueue;
use crate::worker::memory_faults::{MemoryFaults, MemoryRegion};
use crate::worker::network::Network;
use crate::worker::{Identity, Shared};

/// The partial sums that one summation has in transit.
const FAN_IN: usize = 8;
/// The accumulator bytes that a worker has requested and not yet received. More would only queue in the network, ahead of
/// the calls that keep sessions alive.
const READ_BUDGET_BYTES: usize = 12 << 20;
pub(super) const SUM_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Reducer {
    identity: Arc<Identity>,
    events: Arc<EventQueue>,
    faults: Arc<MemoryFaults>,
    network: Arc<Network>,
    first_pass: Arc<FirstPass>,
    further_passes: Arc<FurtherPasses>,
    read_budget: Semaphore,
}

/// A query together with its unpacked widths.
pub(super) struct ShardQuery {
    pub(super) query: TotalQuery,
    pub(super) rows: std::ops::Range<u32>,
    pub(super) widths: Vec<Option<Width>>,
}

impl ShardQuery {
    pub(super) fn new(identity: &Identity, query: TotalQuery) -> Self {
        let rows = identity.deployment.get_parameters().get_shard_rows(query.shard_index);
        Self { widths: query.widths.unpack(rows.len()), rows, query }
    }

    /// Returns the hash of `totals` if the pass is replicated.
    pub(super) fn hash_totals(&self, totals: &[u8]) -> Option<Digest> {
        (self.query.kind == PassKind::Replicated).then(|| hash_bytes(totals))
    }
}

impl Reducer {
    pub(super) fn new(
        shared: &Shared,
        network: Arc<Network>,
        first_pass: Arc<FirstPass>,
        further_passes: Arc<FurtherPasses>,
    ) -> Self {
        Self {
            identity: shared.identity.clone(),
            events: shared.events.clone(),
            faults: shared.faults.clone(),
            network,
            first_pass,
            further_passes,
            read_budget: Semaphore::new(READ_BUDGET_BYTES),
        }
    }

    pub(super) async fn handle_sum_accumulators(
        self: Arc<Self>,
        SumAccumulators { query, sources }: SumAccumulators,
    ) -> anyhow::Result<Result<PartialSum, SumError>> {
        let shard = ShardQuery::new(&self.identity, query);
        Ok(match sources[..] {
            [source] if source.worker == self.identity.id => self.read_own_accumulator(&shard, source).await,
            _ => self.sum_sources(&shard, &sources).await,
        })
    }

    /// Returns the sum of `inputs`, and the hash of each in a replicated pass.
    pub(super) async fn sum_inputs(
        &self,
        shard: &ShardQuery,
        inputs: &[SumNode],
    ) -> Result<(PartialSum, Vec<Option<Digest>>), SumError> {
        let sum_input = async |SumNode { adder, sources }: &SumNode| match *adder == self.identity.id {
            true => self.sum_sources(shard, sources).await,
            false => self.request_sum(*adder, shard, sources.clone()).await,
        };
        self.add_sums(shard, inputs.iter().map(sum_input).collect()).await
    }

    async fn sum_sources(&self, shard: &ShardQuery, sources: &[Source]) -> Result<PartialSum, SumError> {
        let byte_count = READ_BUDGET_BYTES.min(count_total_bytes(&shard.widths)) as u32;
        let read_source = async |source: &Source| {
            if source.worker == self.identity.id {
                return self.read_own_accumulator(shard, *source).await;
            }
            // Only the last hop takes from a read budget, so two workers never wait for each other's.
            let _permit = self.read_budget.acquire_many(byte_count).await.context("the worker is stopping")?;
            self.request_sum(source.worker, shard, vec![*source]).await
        };
        Ok(self.add_sums(shard, sources.iter().map(read_source).collect()).await?.0)
    }

    async fn request_sum(
        &self,
        callee: WorkerId,
        shard: &ShardQuery,
        sources: Vec<Source>,
    ) -> Result<PartialSum, SumError> {
        let request = SumAccumulators { query: shard.query.clone(), sources };
        let sum =
            self.network.call_worker(Side::Own, callee, request, SUM_TIMEOUT).await.map_err(anyhow::Error::from)??;
        if shard.hash_totals(&sum.totals) != sum.hash {
            self.events.report_fault(callee, Fault::TaskFailed);
            return Err(anyhow!("the partial sum from {callee:?} does not have its hash").into());
        }
        Ok(sum)
    }

    async fn read_own_accumulator(&self, shard: &ShardQuery, source: Source) -> Result<PartialSum, SumError> {
        let read_sum = |sum: &Sum| {
            if sum.get_widths(shard.rows.clone()) != shard.widths {
                return Err(SumError::OtherWidths);
            }
            let totals = sum.accumulator.read_totals(shard.rows.clone());
            Ok(PartialSum { multiset_hash: sum.multiset_hash, hash: shard.hash_totals(&totals), totals: totals.into() })
        };
        let Some(digest) = source.digest else {
            let sum = self.first_pass.wait_for_sum(shard.query.round).await?;
            let sum = sum.try_read().context("this worker has been assigned further batches")?;
            return read_sum(sum.as_ref().context("the accumulator is empty")?);
        };
        let part = self.further_passes.get_part(digest)?;
        if !part.pass.answers_query(&shard.query) {
            return Err(anyhow!("the part with digest {digest} belongs to another pass").into());
        }
        let expected = (part.id.multiset_hash, part.shard_hashes.get(&shard.query.shard_index));
        let sum = read_sum(&part.sum).ok().filter(|sum| (sum.multiset_hash, sum.hash.as_ref()) == expected);
        sum.ok_or_else(|| {
            self.further_passes.discard_damaged_part(digest);
            anyhow!("the part with digest {digest} has changed in memory").into()
        })
    }

    /// Returns the sum of `sums`, and the hash of each.
    async fn add_sums(
        &self,
        shard: &ShardQuery,
        sums: Vec<impl Future<Output = Result<PartialSum, SumError>>>,
    ) -> Result<(PartialSum, Vec<Option<Digest>>), SumError> {
        let mut hashes = vec![None; sums.len()];
        let mut sums: Vec<_> = sums.into_iter().enumerate().map(async |(index, sum)| Ok((index, sum.await?))).collect();
        // Different summations start at different workers.
        let offset = rand::random_range(0..sums.len().max(1));
        sums.rotate_left(offset);
        let mut sums = stream::iter(sums).buffer_unordered(FAN_IN).map_ok(|(index, sum): (usize, PartialSum)| {
            hashes[index] = sum.hash;
            sum
        });
        let first: Result<_, SumError> = sums.try_next().await;
        let PartialSum { mut multiset_hash, totals, .. } = first?.context("the sum has no inputs")?;
        let mut totals = Vec::from(totals.0);
        while let Some(sum) = sums.try_next().await? {
            combine_totals(&shard.widths, &mut totals, Sign::Plus, &sum.totals).map_err(anyhow::Error::from)?;
            multiset_hash += sum.multiset_hash;
        }
        drop(sums);
        self.faults.corrupt_bytes(MemoryRegion::PartialSum, &mut totals);
        Ok((PartialSum { multiset_hash, hash: shard.hash_totals(&totals), totals: totals.into() }, hashes))
    }
}
