//! Sums the accumulators of a sealed round, one shard at a time.
//!
//! Workers form groups of about the square root of their number. A shard's owner asks one member of each
//! group for the group's sum. Any worker can sum any accumulators, so a broken link is bypassed through a third.
//! Whatever the plan, a total is used only if its multiset hash matches the co-signed list.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use duet_control::{ReducePlan, WorkerDirectory, WorkerId};
use duet_dpf::Row;
use duet_protocol::{Payload, Round};
use duet_transport::Side;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::timeout;

use super::Aggregator;
use crate::api::{GetTotal, PartialSum, SumAccumulators};
use crate::worker::compute::Priority;
use crate::worker::view::wait_for_value;

/// Up to this many workers all call each other directly.
const MAX_SINGLE_GROUP_SIZE: usize = 12;
/// The partial sums that one summation has in transit.
const FAN_IN: usize = 8;
/// The accumulator bytes that a worker has requested and not yet received. More would only queue in the network, for
/// seconds at 2,000,000 rows, ahead of the calls that keep sessions alive.
const READ_BUDGET_BYTES: usize = 12 << 20;
pub(crate) const SUM_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a request for a total waits for the plan.
const PLAN_TIMEOUT: Duration = Duration::from_secs(5);

/// The totals of the shards that this worker was asked for, which both operators need.
pub(crate) struct Totals {
    cells: Mutex<BTreeMap<(Round, u32), TotalCell>>,
    read_budget: Semaphore,
}

impl Default for Totals {
    fn default() -> Self {
        Self { cells: Mutex::default(), read_budget: Semaphore::new(READ_BUDGET_BYTES) }
    }
}

type TotalCell = Arc<OnceCell<Payload>>;

impl Totals {
    pub(crate) fn discard_rounds(&self, predicate: impl Fn(Round) -> bool) {
        self.cells.lock().retain(|(round, _), _| !predicate(*round));
    }
}

pub(crate) fn get_group_size(worker_count: usize) -> usize {
    if worker_count <= MAX_SINGLE_GROUP_SIZE { worker_count.max(1) } else { (worker_count - 1).isqrt() + 1 }
}

/// Combines two arrays of little-endian `i32` lane by lane.
pub(crate) fn combine_lanes(target: &mut [u8], source: &[u8], operation: impl Fn(i32, i32) -> i32) -> Result<()> {
    ensure!(target.len() == source.len(), "a shard has {} bytes, expected {}", source.len(), target.len());
    for (target, source) in target.as_chunks_mut().0.iter_mut().zip(source.as_chunks().0) {
        *target = operation(i32::from_le_bytes(*target), i32::from_le_bytes(*source)).to_le_bytes();
    }
    Ok(())
}

impl Aggregator {
    /// The only call that releases a sum to the other operator.
    pub(crate) async fn handle_get_total(
        self: Arc<Self>,
        GetTotal { round, shard_index }: GetTotal,
    ) -> Result<Option<Payload>> {
        let shard_count = self.identity.deployment.get_parameters().get_shard_count();
        ensure!(shard_index < shard_count, "shard_index={shard_index} must be below {shard_count}");
        self.get_total(round, shard_index).await
    }

    pub(crate) async fn handle_sum_accumulators(self: Arc<Self>, request: SumAccumulators) -> Result<PartialSum> {
        let SumAccumulators { round, shard_index, members } = request;
        match members[..] {
            // The request may itself be a proxy, and a second one could lead in a circle.
            [member] => self.read_accumulator(round, shard_index, member).await,
            _ => self.sum_group(round, shard_index, &members).await,
        }
    }

    /// Returns this operator's total for one shard, or `None` while the primary has sent no plan for `round`. It sends
    /// one only for a round whose seal both operators have signed.
    pub(crate) async fn get_total(self: &Arc<Self>, round: Round, shard_index: u32) -> Result<Option<Payload>> {
        let select = |plan: &Option<Arc<ReducePlan>>| plan.clone().filter(|plan| plan.round == round);
        let Ok(plan) = timeout(PLAN_TIMEOUT, wait_for_value(&self.view.plan, select)).await else { return Ok(None) };
        let cell = self.totals.cells.lock().entry((round, shard_index)).or_default().clone();
        // The noise can take longer than a call's timeout, so the task outlives its caller and a retry finds the result.
        let aggregator = self.clone();
        let task = async move { cell.get_or_try_init(|| aggregator.compute_total(&plan, shard_index)).await.cloned() };
        tokio::spawn(task).await?.map(Some)
    }

    async fn compute_total(self: &Arc<Self>, plan: &ReducePlan, shard_index: u32) -> Result<Payload> {
        let is_replaced = |current: &Option<Arc<ReducePlan>>| (current.as_deref() != Some(plan)).then_some(());
        let sum = tokio::select! {
            biased;
            () = wait_for_value(&self.view.plan, is_replaced) => bail!("the plan of round {} was replaced", plan.round),
            sum = self.sum_members(plan, shard_index) => sum?,
        };
        self.add_noise(plan.round, shard_index, sum).await
    }

    async fn sum_members(&self, plan: &ReducePlan, shard_index: u32) -> Result<Payload> {
        let round = plan.round;
        let groups = list_groups(&self.view.get_directory(Side::Own), &plan.members, self.identity.id, shard_index);
        let sum_group = async |(relay, members): (WorkerId, Vec<WorkerId>)| {
            if relay == self.identity.id {
                return self.sum_group(round, shard_index, &members).await;
            }
            self.request_sum(relay, round, shard_index, members).await
        };
        let total = add_sums(groups.into_iter().map(sum_group).collect()).await?;
        ensure!(
            total.multiset_hash == plan.multiset_hash,
            "the accumulators hold {} uploads that are not the {} of round {round}",
            total.multiset_hash.upload_count,
            plan.multiset_hash.upload_count
        );
        Ok(total.rows)
    }

    async fn sum_group(&self, round: Round, shard_index: u32, members: &[WorkerId]) -> Result<PartialSum> {
        let read_member = async |member: WorkerId| self.read_accumulator(round, shard_index, member).await;
        add_sums(members.iter().copied().map(read_member).collect()).await
    }

    async fn read_accumulator(&self, round: Round, shard_index: u32, member: WorkerId) -> Result<PartialSum> {
        let rows = self.identity.deployment.get_parameters().get_shard_rows(shard_index);
        if member == self.identity.id {
            return self.accumulators.read_rows(round, rows);
        }
        let byte_count = READ_BUDGET_BYTES.min(rows.len() * size_of::<Row>());
        let _permit = self.totals.read_budget.acquire_many(byte_count as u32).await?;
        self.request_sum(member, round, shard_index, vec![member]).await
    }

    async fn request_sum(
        &self,
        callee: WorkerId,
        round: Round,
        shard_index: u32,
        members: Vec<WorkerId>,
    ) -> Result<PartialSum> {
        Ok(self
            .network
            .call_worker(Side::Own, callee, SumAccumulators { round, shard_index, members }, SUM_TIMEOUT)
            .await?)
    }

    /// In the differential-privacy mode, adds noise that depends only on the operator's secret, the round and the shard.
    async fn add_noise(self: &Arc<Self>, round: Round, shard_index: u32, total: Payload) -> Result<Payload> {
        let Some(settings) = self.identity.deployment.get_parameters().learning.noise.clone() else { return Ok(total) };
        let seed = self.keyring.get_secrets()?.derive_noise_seed(&self.identity.deployment, round, shard_index);
        let add = move || {
            let mut rows: Vec<Row> = bytemuck::pod_collect_to_vec(&total);
            duet_model::NoiseSampler::new(&settings, seed.0).add_to_rows(0, &mut rows);
            bytemuck::cast_slice(&rows).to_vec().into()
        };
        Ok(self.compute.run(Priority::Evaluation, add).await)
    }
}

/// Splits the sorted `members` into groups, each with the worker that sums it for `owner`. That is the one at the owner's
/// position in its group. Groups follow the directory and not the plan, so each round uses the same few connections.
fn list_groups(
    directory: &WorkerDirectory,
    members: &[WorkerId],
    owner: WorkerId,
    shard_index: u32,
) -> Vec<(WorkerId, Vec<WorkerId>)> {
    let group_size = get_group_size(directory.members.len());
    let locate = |id: WorkerId| {
        let index = directory.locate_member(id);
        (index / group_size, index % group_size)
    };
    let (own_group, own_position) = locate(owner);
    let add_relay = |group: &[WorkerId]| {
        let counterpart = group.iter().find(|member| locate(**member).1 == own_position);
        let relay = *counterpart.unwrap_or(&group[shard_index as usize % group.len()]);
        (if locate(relay).0 == own_group { owner } else { relay }, group.to_vec())
    };
    members.chunk_by(|left, right| locate(*left).0 == locate(*right).0).map(add_relay).collect()
}

async fn add_sums(mut sums: Vec<impl Future<Output = Result<PartialSum>>>) -> Result<PartialSum> {
    // Different summations start at different workers.
    let offset = rand::random_range(0..sums.len().max(1));
    sums.rotate_left(offset);
    let mut sums = stream::iter(sums).buffer_unordered(FAN_IN);
    let PartialSum { mut multiset_hash, rows } = sums.try_next().await?.context("the sum has no members")?;
    let mut rows = Vec::from(rows.0);
    while let Some(sum) = sums.try_next().await? {
        combine_lanes(&mut rows, &sum.rows, i32::wrapping_add)?;
        multiset_hash += sum.multiset_hash;
    }
    Ok(PartialSum { multiset_hash, rows: rows.into() })
}

#[cfg(test)]
mod tests {
    use duet_protocol::UploadId;

    use super::*;

    fn create_sum(upload_ids: &[u8], lanes: &[i32]) -> PartialSum {
        PartialSum {
            multiset_hash: upload_ids.iter().map(|byte| UploadId([*byte; 16])).collect(),
            rows: bytemuck::cast_slice(lanes).to_vec().into(),
        }
    }

    async fn add_ready_sums(sums: Vec<PartialSum>) -> Result<PartialSum> {
        add_sums(sums.into_iter().map(futures::future::ok).collect()).await
    }

    #[test]
    fn many_workers_form_groups_of_their_square_root() {
        assert_eq!([0, 1, 12, 13, 16, 17, 400, 401].map(get_group_size), [1, 1, 12, 4, 4, 5, 20, 21]);
    }

    #[test]
    fn groups_cover_the_plan_and_a_missing_member_changes_only_its_own() {
        let directory = crate::fixture::create_directory(16);
        let mut ids: Vec<WorkerId> = directory.members.iter().map(|member| member.id).collect();
        let owner = ids[5];
        let mut expected = [0, 4, 8, 12].map(|first| (ids[first + 1], ids[first..first + 4].to_vec()));
        assert_eq!(list_groups(&directory, &ids, owner, 2), expected);
        ids.remove(1);
        expected[0] = (ids[2], ids[..3].to_vec());
        assert_eq!(list_groups(&directory, &ids, owner, 2), expected);
    }

    #[tokio::test]
    async fn lanes_wrap_independently_and_multiset_hashes_add_up() {
        let total = add_ready_sums((0..9).map(|byte| create_sum(&[byte], &[i32::MAX, -1, 2])).collect()).await.unwrap();
        let expected = create_sum(&Vec::from_iter(0..9), &[i32::MAX - 8, -9, 18]);
        assert_eq!((total.multiset_hash, &total.rows[..]), (expected.multiset_hash, &expected.rows[..]));
    }

    #[tokio::test]
    async fn no_sums_or_sums_of_different_lengths_are_an_error() {
        assert!(add_ready_sums(Vec::new()).await.is_err());
        assert!(add_ready_sums(vec![create_sum(&[0], &[1, 2]), create_sum(&[1], &[1])]).await.is_err());
    }
}
