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
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::first_pass::FirstPass;
use super::further_passes::FurtherPasses;
use super::plans::Plans;
use super::reads::AccumulatorReader;
use super::sum::Sum;
use crate::api::{PartialSum, ReadAccumulators, SumAccumulators, SumError};
use crate::worker::compute::{Compute, Priority};
use crate::worker::events::EventQueue;
use crate::worker::memory_faults::{MemoryFaults, MemoryRegion};
use crate::worker::network::Network;
use crate::worker::view::View;
use crate::worker::{Identity, Shared};

/// The size of the partial sums that one summation has in transit, which is 8 shards of 2,000,000 narrow rows.
const FAN_IN_BYTES: usize = 3 << 20;
const MIN_FAN_IN: usize = 2;
pub(super) const SUM_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Reducer {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    view: Arc<View>,
    events: Arc<EventQueue>,
    faults: Arc<MemoryFaults>,
    network: Arc<Network>,
    first_pass: Arc<FirstPass>,
    further_passes: Arc<FurtherPasses>,
    reader: Arc<AccumulatorReader>,
    plans: Arc<Plans>,
}

/// A query together with its unpacked widths.
pub(super) struct ShardQuery {
    pub(super) query: TotalQuery,
    pub(super) rows: std::ops::Range<u32>,
    pub(super) widths: Vec<Option<Width>>,
    /// The size of the totals.
    size_bytes: usize,
}

impl ShardQuery {
    pub(super) fn new(identity: &Identity, query: TotalQuery) -> Arc<Self> {
        let rows = identity.deployment.get_parameters().get_shard_rows(query.shard_index);
        let widths = query.widths.unpack(rows.len());
        Arc::new(Self { size_bytes: count_total_bytes(&widths), widths, rows, query })
    }

    /// Returns the hash of `totals` if the pass is replicated.
    pub(super) fn hash_totals(&self, totals: &[u8]) -> Option<Digest> {
        (self.query.kind == PassKind::Replicated).then(|| hash_bytes(totals))
    }

    fn read_sum(&self, sum: &Sum) -> Result<PartialSum, SumError> {
        if sum.get_widths(self.rows.clone()).context("the accumulator is of another range")? != self.widths {
            return Err(SumError::OtherWidths);
        }
        let totals = sum.accumulator.read_totals(self.rows.clone());
        Ok(PartialSum { multiset_hash: sum.multiset_hash, hash: self.hash_totals(&totals), totals: totals.into() })
    }
}

impl Reducer {
    pub(super) fn new(
        shared: &Shared,
        network: Arc<Network>,
        plans: Arc<Plans>,
        first_pass: Arc<FirstPass>,
        further_passes: Arc<FurtherPasses>,
    ) -> Self {
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            view: shared.view.clone(),
            events: shared.events.clone(),
            faults: shared.faults.clone(),
            reader: Arc::new(AccumulatorReader::new(network.clone())),
            network,
            first_pass,
            further_passes,
            plans,
        }
    }

    pub(super) async fn handle_sum_accumulators(
        self: Arc<Self>,
        SumAccumulators { query, sources }: SumAccumulators,
    ) -> anyhow::Result<Result<PartialSum, SumError>> {
        Ok(self.sum_sources(&ShardQuery::new(&self.identity, query), &sources).await)
    }

    pub(super) async fn handle_read_accumulators(
        self: Arc<Self>,
        ReadAccumulators { reads }: ReadAccumulators,
    ) -> anyhow::Result<Vec<Result<PartialSum, SumError>>> {
        let read = async |(query, digest): (TotalQuery, _)| {
            let round = query.round;
            // A read that would wait for ever must not hold up the others of its batch.
            tokio::select! {
                biased;
                sum = self.read_own_accumulator(ShardQuery::new(&self.identity, query), digest) => sum,
                _ = self.view.wait_for_status(|status| status.next_version > round.get_output_version()) => {
                    Err(anyhow!("round {round} is published").into())
                }
            }
        };
        Ok(join_all(reads.into_iter().map(read)).await)
    }

    /// Returns the sum of `inputs`, and the hash of each in a replicated pass.
    pub(super) async fn sum_inputs(
        &self,
        shard: &Arc<ShardQuery>,
        inputs: &[SumNode],
    ) -> Result<(PartialSum, Vec<Option<Digest>>), SumError> {
        let sum_input = async |SumNode { adder, sources }: &SumNode| {
            if *adder == self.identity.id {
                return self.sum_sources(shard, sources).await;
            }
            let request = SumAccumulators { query: shard.query.clone(), sources: sources.clone() };
            let sum = self.network.call_worker(Side::Own, *adder, request, SUM_TIMEOUT).await;
            self.verify_hash(*adder, shard, sum.map_err(anyhow::Error::from)??)
        };
        self.add_sums(shard, inputs.iter().map(sum_input).collect()).await
    }

    async fn sum_sources(&self, shard: &Arc<ShardQuery>, sources: &[Source]) -> Result<PartialSum, SumError> {
        let read_source = async |source: &Source| {
            if source.worker == self.identity.id {
                return self.read_own_accumulator(shard.clone(), source.digest).await;
            }
            let sum = self.reader.read_accumulator(shard.query.clone(), *source, shard.size_bytes).await?;
            self.verify_hash(source.worker, shard, sum)
        };
        Ok(self.add_sums(shard, sources.iter().map(read_source).collect()).await?.0)
    }

    fn verify_hash(&self, sender: WorkerId, shard: &ShardQuery, sum: PartialSum) -> Result<PartialSum, SumError> {
        if shard.hash_totals(&sum.totals) != sum.hash {
            self.events.report_fault(sender, Fault::TaskFailed);
            return Err(anyhow!("the partial sum from {sender:?} does not have its hash").into());
        }
        Ok(sum)
    }

    /// Reads the part `digest` of a further pass or, with `None`, the accumulator of the first pass.
    async fn read_own_accumulator(
        &self,
        shard: Arc<ShardQuery>,
        digest: Option<Digest>,
    ) -> Result<PartialSum, SumError> {
        let Some(digest) = digest else {
            // The caller may have got the plan sooner. It follows the last of this worker's assignments.
            self.plans.wait_for_pass(&shard.query, |pass| pass.map(drop)).await;
            let sum = self.first_pass.wait_for_sum(shard.query.round).await?;
            let read = move || {
                let sum = sum.try_read().context("this worker has been assigned further batches")?;
                shard.read_sum(sum.as_ref().context("the accumulator is empty")?)
            };
            return self.compute.run(Priority::Publication, read).await;
        };
        let source = Source { worker: self.identity.id, digest: Some(digest) };
        let part = tokio::select! {
            biased;
            part = self.further_passes.wait_for_part(digest) => part,
            () = self.plans.wait_for_pass(&shard.query, |pass| (!pass?.sources.contains(&source)).then_some(())) => {
                return Err(anyhow!("this worker has no part with digest {digest}").into());
            }
        };
        let id = part.id;
        if !part.pass.answers_query(&shard.query) {
            return Err(anyhow!("the part with digest {digest} belongs to another pass").into());
        }
        let read = move || {
            let expected = (id.multiset_hash, part.shard_hashes.get(&shard.query.shard_index));
            shard.read_sum(&part.sum).ok().filter(|sum| (sum.multiset_hash, sum.hash.as_ref()) == expected)
        };
        self.compute.run(Priority::Publication, read).await.ok_or_else(|| {
            self.further_passes.discard_damaged_part(id, digest);
            anyhow!("the part with digest {digest} has changed in memory").into()
        })
    }

    /// Reports this worker unless `totals` is the sum of `inputs`. In an operator of two workers no vote can name it.
    async fn check_addition(&self, shard: Arc<ShardQuery>, mut totals: Vec<u8>, inputs: Vec<Vec<u8>>) {
        let subtract = move || {
            let result =
                inputs.iter().try_for_each(|input| combine_totals(&shard.widths, &mut totals, Sign::Minus, input));
            result.is_ok() && totals.iter().any(|byte| *byte != 0)
        };
        if self.compute.run(Priority::Publication, subtract).await {
            self.events.report_fault(self.identity.id, Fault::WrongResult);
        }
    }

    /// Returns the sum of `sums`, and the hash of each.
    async fn add_sums(
        &self,
        shard: &Arc<ShardQuery>,
        sums: Vec<impl Future<Output = Result<PartialSum, SumError>>>,
    ) -> Result<(PartialSum, Vec<Option<Digest>>), SumError> {
        let mut hashes = vec![None; sums.len()];
        let mut sums: Vec<_> = sums.into_iter().enumerate().map(async |(index, sum)| Ok((index, sum.await?))).collect();
        // Different summations start at different workers.
        let offset = rand::random_range(0..sums.len().max(1));
        sums.rotate_left(offset);
        let fan_in = MIN_FAN_IN.max(FAN_IN_BYTES / shard.size_bytes.max(1));
        let mut replicated_inputs = Vec::new();
        let mut sums = stream::iter(sums).buffer_unordered(fan_in).map_ok(|(index, sum): (usize, PartialSum)| {
            hashes[index] = sum.hash;
            // A copy, because the received bytes count against the budget of reads.
            replicated_inputs.extend(sum.hash.map(|_| sum.totals.to_vec()));
            sum
        });
        let first: Result<_, SumError> = sums.try_next().await;
        let PartialSum { mut multiset_hash, totals, .. } = first?.context("the sum has no inputs")?;
        let mut totals = Vec::from(totals.0);
        while let Some(sum) = sums.try_next().await? {
            let shard = shard.clone();
            let add = move || combine_totals(&shard.widths, &mut totals, Sign::Plus, &sum.totals).map(|()| totals);
            totals = self.compute.run(Priority::Publication, add).await.map_err(anyhow::Error::from)?;
            multiset_hash += sum.multiset_hash;
        }
        drop(sums);
        self.faults.corrupt_bytes(MemoryRegion::PartialSum, &mut totals);
        if !replicated_inputs.is_empty() {
            self.check_addition(shard.clone(), totals.clone(), replicated_inputs).await;
        }
        Ok((PartialSum { multiset_hash, hash: shard.hash_totals(&totals), totals: totals.into() }, hashes))
    }
}
