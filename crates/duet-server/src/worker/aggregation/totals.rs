//! This operator's total for one shard, which is the only sum that the other operator gets.
//!
//! Whatever the plan, a total is released only if its multiset hash matches the co-signed list, and that list is in
//! the release log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use duet_control::aggregation::{
    AggregationEvent, PassKind, ReducePlan, RowWidths, Source, SumNode, SumTrees, TotalQuery,
};
use duet_control::{Event, Fault, Member, WorkerId};
use duet_dpf::{RowTotal, Width};
use duet_model::NoiseSampler;
use duet_protocol::Round;
use duet_transport::Side;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::plans::Plans;
use super::reduce::{Reducer, SUM_TIMEOUT, ShardQuery};
use crate::api::{ComputeTotal, GetTotal, SumError, Total};
use crate::worker::compute::{Compute, Priority};
use crate::worker::events::EventQueue;
use crate::worker::keyring::Keyring;
use crate::worker::memory_faults::{MemoryFaults, MemoryRegion};
use crate::worker::network::Network;
use crate::worker::release_log::ReleaseLog;
use crate::worker::view::View;
use crate::worker::voting::Voting;
use crate::worker::{Identity, Shared};

/// How long a request for a total waits for its pass. The next request asks the primary again.
const PLAN_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Totals {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    keyring: Arc<Keyring>,
    releases: Arc<ReleaseLog>,
    view: Arc<View>,
    events: Arc<EventQueue>,
    faults: Arc<MemoryFaults>,
    network: Arc<Network>,
    voting: Voting,
    reducer: Arc<Reducer>,
    plans: Arc<Plans>,
    cache: Mutex<BTreeMap<TotalQuery, CachedTotal>>,
}

/// A total that is kept until both operators have got it. A later request has it computed again, with the same noise.
#[derive(Default)]
struct CachedTotal {
    cell: Arc<OnceCell<Total>>,
    /// The operator that has got it so far.
    recipient: Option<Side>,
}

impl Totals {
    pub(super) fn new(shared: &Shared, network: Arc<Network>, reducer: Arc<Reducer>, plans: Arc<Plans>) -> Self {
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            keyring: shared.keyring.clone(),
            releases: shared.releases.clone(),
            view: shared.view.clone(),
            events: shared.events.clone(),
            faults: shared.faults.clone(),
            network,
            voting: Voting::new(shared),
            reducer,
            plans,
            cache: Mutex::default(),
        }
    }

    pub(super) async fn handle_get_total(
        self: Arc<Self>,
        request: GetTotal,
    ) -> anyhow::Result<Result<Total, SumError>> {
        let shard = ShardQuery::new(&self.identity, request.query);
        ensure!(
            shard.widths.iter().any(Option::is_some) && RowWidths::new(&shard.widths) == shard.query.widths,
            "the widths are not those of shard {}",
            shard.query.shard_index
        );
        let (round, shard_index) = (shard.query.round, shard.query.shard_index);
        Ok(self.get_total(shard.query.clone(), Side::Peer).await.map_err(|error| match error {
            // The cause can hold the hash of a partial sum, against which the other operator could test guesses.
            SumError::Failed(error) => {
                tracing::info!(%round, shard_index, error, "cannot give the other operator a total");
                SumError::Failed("the sum has failed; the cause is in the log of the operator that computes it".into())
            }
            error => error,
        }))
    }

    pub(super) async fn handle_compute_total(
        self: Arc<Self>,
        ComputeTotal { query, inputs }: ComputeTotal,
    ) -> anyhow::Result<Result<Total, SumError>> {
        Ok(self.compute_total(query, &inputs).await)
    }

    pub(super) fn discard_rounds(&self, predicate: impl Fn(Round) -> bool) {
        self.cache.lock().retain(|query, _| !predicate(query.round));
    }

    /// Returns the total that `query` asks for, or [`SumError::Pending`] while its pass has not ended.
    pub(super) async fn get_total(self: &Arc<Self>, query: TotalQuery, recipient: Side) -> Result<Total, SumError> {
        let total = match self.find_intact_total(&query) {
            Some(total) => total,
            None => self.cache_total(query.clone()).await?,
        };
        let mut cache = self.cache.lock();
        if cache.get_mut(&query).is_some_and(|cached| *cached.recipient.get_or_insert(recipient) != recipient) {
            cache.remove(&query);
        }
        Ok(total)
    }

    async fn cache_total(self: &Arc<Self>, query: TotalQuery) -> Result<Total, SumError> {
        let sources = timeout(PLAN_TIMEOUT, self.wait_for_sources(&query)).await.map_err(|_| SumError::Pending)??;
        let cell = self.cache.lock().entry(query.clone()).or_default().cell.clone();
        // The task outlives its caller, so that the other caller and a retry find the result.
        let (totals, task_query) = (self.clone(), query.clone());
        let task = async move {
            let total = cell.get_or_try_init(|| totals.sum_sources(&task_query, &sources)).await?.clone();
            let TotalQuery { round, shard_index, kind, .. } = task_query;
            if kind != PassKind::Predicted {
                totals.events.push(Event::Aggregation(AggregationEvent::TotalComputed(round, shard_index, kind)), true);
            }
            Ok(total)
        };
        let was_running = self.plans.read_pass(&query, |pass| pass.is_running).unwrap_or(true);
        match tokio::spawn(task).await.context("the worker is stopping")? {
            // A pass may take longer than the calls that wait for it.
            Err(SumError::Failed(_)) if was_running => {
                let end = self.plans.wait_for_pass(&query, |pass| (!pass?.is_running).then_some(()));
                let _ = timeout(PLAN_TIMEOUT, end).await;
                Err(SumError::Pending)
            }
            result => result,
        }
    }

    fn find_intact_total(&self, query: &TotalQuery) -> Option<Total> {
        let total = self.cache.lock().get(query)?.cell.get()?.clone();
        if !total.is_intact() {
            self.events.report_fault(self.identity.id, Fault::WrongResult);
            self.cache.lock().remove(query);
            return None;
        }
        Some(total)
    }

    async fn wait_for_sources(&self, query: &TotalQuery) -> anyhow::Result<Vec<Source>> {
        let plan = self.plans.wait_for_plan(query.round).await;
        let is_full_width =
            || ShardQuery::new(&self.identity, query.clone()).widths.iter().all(|width| *width == Some(Width::Bits32));
        ensure!(
            plan.has_first_pass || query.kind == PassKind::Replicated && is_full_width(),
            "round {} has no first pass, so only its replicated total of all rows is released",
            query.round
        );
        if query.kind != PassKind::Predicted && self.plans.read_pass(query, |_| ()).is_none() {
            self.events.push(Event::Aggregation(AggregationEvent::TotalRequested(query.clone())), true);
        }
        Ok(self.plans.wait_for_pass(query, |pass| Some(pass?.sources.to_vec())).await)
    }

    async fn sum_sources(self: &Arc<Self>, query: &TotalQuery, sources: &[Source]) -> Result<Total, SumError> {
        // A slow worker only sends its accumulator, unless a vote may need it.
        let is_adder =
            |member: &&Member| member.is_active() && (!member.is_slow() || query.kind == PassKind::Replicated);
        let adders =
            self.view.get_directory(Side::Own).members.iter().filter(is_adder).map(|member| member.id).collect();
        let trees = SumTrees::new(adders, self.identity.id);
        let compute = async {
            match query.kind {
                PassKind::Replicated => Ok(self.compute_replicated_total(query, &trees, sources).await?),
                _ => self.compute_total(query.clone(), &trees.list_inputs(self.identity.id, sources)).await,
            }
        };
        let replacement =
            self.plans.wait_for_pass(query, |pass| pass.is_none_or(|pass| pass.sources != sources).then_some(()));
        tokio::select! {
            biased;
            () = replacement => Err(SumError::Pending),
            total = compute => total,
        }
    }

    /// Has the total computed by trees with no adder in common until two agree, and reports the adder that made one differ.
    async fn compute_replicated_total(
        &self,
        query: &TotalQuery,
        trees: &SumTrees,
        sources: &[Source],
    ) -> anyhow::Result<Total> {
        let compute_total = async |root: WorkerId| {
            let request = ComputeTotal { query: query.clone(), inputs: trees.list_inputs(root, sources) };
            let total = self.network.call_worker(Side::Own, root, request, 2 * SUM_TIMEOUT).await??;
            ensure!(total.hash.is_some() && total.is_intact(), "the total from {root:?} does not have its hash");
            Ok(total)
        };
        let find_wrong_adder = |root: WorkerId, wrong: &Total, right: &Total| {
            let index = wrong.input_hashes.iter().zip(&right.input_hashes).position(|(wrong, right)| wrong != right);
            Event::Fault(index.map_or(root, |index| trees.list_inputs(root, sources)[index].adder), Fault::WrongResult)
        };
        let (mut roots, directory) = (trees.list_disjoint_roots(self.identity.id), self.view.get_directory(Side::Own));
        // A root must write the release record.
        roots.sort_by_key(|root| directory.get_member(*root).is_some_and(|member| member.is_out_of_space));
        let total = self.voting.decide_result(None, &roots, compute_total, find_wrong_adder).await?;
        // The hashes of partial sums would let the other operator test guesses about a few uploads.
        Ok(Total { input_hashes: Vec::new(), ..total })
    }

    /// Adds up `inputs` as the root of a tree, and prepares the sum for its release.
    async fn compute_total(self: &Arc<Self>, query: TotalQuery, inputs: &[SumNode]) -> Result<Total, SumError> {
        let shard = ShardQuery::new(&self.identity, query);
        let round = shard.query.round;
        let (sum, input_hashes) = self.reducer.sum_inputs(&shard, inputs).await?;
        let plan = self.plans.wait_for_plan(round).await;
        if sum.multiset_hash != plan.multiset_hash {
            self.events.push(Event::Aggregation(AggregationEvent::SumMismatched(round, sum.multiset_hash)), false);
            return Err(anyhow!("the accumulators do not hold exactly the uploads of round {round}").into());
        }
        self.releases.wait_until_recorded(round).await?;
        let sampler = self.create_sampler(&plan, shard.query.shard_index)?;
        if sampler.is_none() && shard.query.kind != PassKind::Replicated {
            return Ok(Total { totals: sum.totals, hash: None, input_hashes: Vec::new() });
        }
        let finish = move |this: &Self| {
            let totals = this.finish_rows(&shard, sampler.as_ref(), &sum.totals)?;
            Ok(Total { hash: shard.hash_totals(&totals), totals: totals.into(), input_hashes })
        };
        self.compute.run_with(self, Priority::Publication, finish).await
    }

    /// In the differential-privacy mode, returns noise that depends only on the operator's secret, the plan's
    /// `noise_context` and the row.
    fn create_sampler(&self, plan: &ReducePlan, shard_index: u32) -> anyhow::Result<Option<NoiseSampler>> {
        let deployment = &self.identity.deployment;
        let Some(settings) = &deployment.get_parameters().learning.noise else { return Ok(None) };
        let seed = self.keyring.get_secrets()?.derive_noise_seed(deployment, plan.noise_context, shard_index);
        Ok(Some(NoiseSampler::new(settings, seed.0)))
    }

    /// Adds the noise of `sampler`, and erases the checksums of a replicated pass. The lanes and the checksum each get a
    /// sample of their own, so that an error in one fails the checksum.
    fn finish_rows(
        &self,
        shard: &ShardQuery,
        sampler: Option<&NoiseSampler>,
        mut sum: &[u8],
    ) -> anyhow::Result<Vec<u8>> {
        let (mut totals, mut has_wrong_noise) = (Vec::with_capacity(sum.len()), false);
        for (row, width) in shard.rows.clone().zip(&shard.widths).filter_map(|(row, width)| Some((row, (*width)?))) {
            let mut total =
                RowTotal::decode(width, sum.split_off(..width.get_total_bytes()).context("the sum is short")?);
            if let Some(sampler) = sampler {
                let mut noise = sampler.sample_row(row);
                if totals.is_empty() {
                    self.faults.corrupt_bytes(MemoryRegion::Noise, bytemuck::bytes_of_mut(&mut noise[0]));
                }
                total.lanes.iter_mut().zip(noise).for_each(|(lane, noise)| *lane = lane.wrapping_add(noise));
                let second_noise = sampler.sample_row(std::hint::black_box(row));
                total.checksum = total.checksum.wrapping_add(RowTotal::new(second_noise).checksum);
                has_wrong_noise |= noise != second_noise;
            }
            if shard.query.kind == PassKind::Replicated {
                total.checksum = 0;
            }
            total.encode(width, &mut totals);
        }
        if has_wrong_noise {
            self.events.report_fault(self.identity.id, Fault::WrongResult);
        }
        Ok(totals)
    }
}
