//! Obtains both operators' totals of one shard, pass after pass, until every row's change is verified.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::aggregation::{AggregationEvent, PassKind, RowWidths, ShardVerifier, TotalQuery};
use duet_control::{Event, TIMING};
use duet_dpf::Width;
use duet_io::Backoff;
use duet_protocol::{Party, Round};
use duet_transport::Side;
use futures::FutureExt;
use tokio::sync::Semaphore;

use super::plans::Plans;
use super::reduce::SUM_TIMEOUT;
use super::steps::{Step, StepLog};
use super::totals::Totals;
use crate::api::{GetTotal, SumError, Total};
use crate::monitor::WorkerMetrics;
use crate::worker::compute::{Compute, Priority};
use crate::worker::events::EventQueue;
use crate::worker::network::Network;
use crate::worker::view::View;
use crate::worker::{Identity, Shared};

/// The rows whose predicted totals are in transit at once, which bounds the memory of a reduce. In a large operator it covers
/// all shards of one owner, so that no sum waits for another.
const MAX_PREDICTED_ROWS: usize = 1 << 16;
const MIN_CONCURRENT_SHARDS: usize = 4;
/// How long one of the other operator's workers may fail to give a total before another is asked.
const OWNER_TIMEOUT: Duration = Duration::from_secs(3);
/// An eighth of the connections that a worker may keep.
const CHECKED_OWNER_COUNT: usize = 32;
/// Exceeds the time in which the primary replaces a faulty worker in the plan.
const SUM_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

pub(super) struct Exchange {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    view: Arc<View>,
    metrics: Arc<WorkerMetrics>,
    network: Arc<Network>,
    plans: Arc<Plans>,
    totals: Arc<Totals>,
    events: Arc<EventQueue>,
    steps: Arc<StepLog>,
    predicted_rows: Semaphore,
}

impl Exchange {
    pub(super) fn new(shared: &Shared, plans: Arc<Plans>, totals: Arc<Totals>, steps: Arc<StepLog>) -> Self {
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            view: shared.view.clone(),
            metrics: shared.metrics.clone(),
            network: shared.network.clone(),
            plans,
            totals,
            events: shared.events.clone(),
            steps,
            predicted_rows: Semaphore::new(MAX_PREDICTED_ROWS),
        }
    }

    /// Opens the totals of the shard in the first pass of `round`, which had the `predicted_widths`.
    pub(super) async fn open_first_totals(
        &self,
        round: Round,
        shard_index: u32,
        predicted_widths: Vec<Width>,
    ) -> Result<ShardVerifier> {
        let row_count = predicted_widths.len();
        if !self.plans.wait_for_plan(round).await.has_first_pass {
            return Ok(ShardVerifier::new(PassKind::Replicated, vec![Width::Bits32; row_count]));
        }
        let permit_count = row_count.min(MAX_PREDICTED_ROWS / MIN_CONCURRENT_SHARDS);
        let _permit = self.predicted_rows.acquire_many(permit_count as u32).await?;
        self.open_totals(round, shard_index, ShardVerifier::new(PassKind::Predicted, predicted_widths)).await
    }

    /// Returns whether the wraps in `round` may be corrected. With noise they may not: an error in bit 8 of the sample
    /// that goes into the checksum looks like a wrap.
    pub(super) async fn accepts_corrections(&self, round: Round) -> bool {
        self.identity.deployment.get_parameters().learning.noise.is_none()
            && self.plans.wait_for_plan(round).await.accepts_corrections
    }

    /// Takes the rows that `verifier` has not verified through further passes. Those start only when every shard has had its
    /// first, so the wait holds no permit.
    pub(super) async fn open_further_totals(
        &self,
        round: Round,
        shard_index: u32,
        mut verifier: ShardVerifier,
    ) -> Result<ShardVerifier> {
        while verifier.get_next_pass().is_some() {
            verifier = self.open_totals(round, shard_index, verifier).await?;
        }
        Ok(verifier)
    }

    /// Passes both operators' totals of its next pass to `verifier`.
    async fn open_totals(&self, round: Round, shard_index: u32, mut verifier: ShardVerifier) -> Result<ShardVerifier> {
        let (kind, widths) = verifier.get_next_pass().expect("a pass is needed");
        self.metrics.record_rows(kind, widths);
        let query = TotalQuery { round, shard_index, kind, widths: RowWidths::new(widths) };
        let record_step = |step| self.steps.record_step(round.get_output_version(), step);
        let own = self.get_own_total(&query).inspect(|_| record_step(Step::OwnTotal(kind)));
        let peer = self.request_peer_total(&query).inspect(|_| record_step(Step::PeerTotal(kind)));
        let (own, peer) = match tokio::try_join!(own, peer) {
            Err(SumError::OtherWidths) if kind == PassKind::Predicted => {
                tracing::warn!(%round, shard_index, "an accumulator has other widths than the version records");
                verifier.skip_predicted_pass();
                return Ok(verifier);
            }
            result => result?,
        };
        let [leader, helper] = if self.identity.party == Party::Leader { [own, peer] } else { [peer, own] };
        let events = self.events.clone();
        let open_totals = move || {
            if verifier.handle_totals(&leader.totals, &helper.totals)? {
                events.push(Event::Aggregation(AggregationEvent::PassesContradicted), false);
            }
            // Both operators use these bytes, so only an error in them would make both build a wrong shard.
            ensure!(
                kind != PassKind::Replicated
                    || [leader, helper].iter().all(|total| total.hash.is_some() && total.is_intact()),
                "a replicated total of round {round} does not have its hash"
            );
            Ok(verifier)
        };
        self.compute.run(Priority::Publication, open_totals).await
    }

    /// Fails after [`SUM_RETRY_TIMEOUT`] of failures under one plan. The loss of a member changes the plan sooner, so the
    /// cause is then likely this worker or one of its adders, which another owner of the shard does not need.
    async fn get_own_total(&self, query: &TotalQuery) -> Result<Total, SumError> {
        let mut plan = self.plans.plan.subscribe();
        let mut backoff = create_backoff(SUM_RETRY_TIMEOUT);
        loop {
            match self.totals.get_total(query.clone(), Side::Own).await {
                Err(SumError::Pending) => backoff = create_backoff(SUM_RETRY_TIMEOUT),
                Err(SumError::Failed(error)) => {
                    tracing::info!(round = %query.round, query.shard_index, error, "a sum has failed");
                    tokio::select! {
                        biased;
                        _ = plan.changed() => backoff = create_backoff(SUM_RETRY_TIMEOUT),
                        is_in_time = backoff.wait(Duration::ZERO) => if !is_in_time {
                            return Err(SumError::Failed(error));
                        }
                    }
                }
                result => return result,
            }
        }
    }

    /// Waits for the other operator for as long as it takes: nothing is published from one side alone.
    async fn request_peer_total(&self, query: &TotalQuery) -> Result<Total, SumError> {
        // Another worker has to compute the total anew, so one is tried only when the owner fails repeatedly, or no route
        // to it works. A repeated build starts at a later owner, because the first may have made the earlier build late.
        let directory = self.view.get_directory(Side::Own);
        let is_own_attempt = |attempt: &u32| {
            directory.get_shard_owner(query.shard_index, *attempt).is_some_and(|owner| owner.id == self.identity.id)
        };
        let mut attempt = (0..directory.members.len() as u32).find(is_own_attempt).unwrap_or(0);
        let mut backoff = create_backoff(OWNER_TIMEOUT);
        loop {
            if let Some(later_attempt) = self.find_routable_attempt(query, attempt).filter(|found| *found != attempt) {
                (attempt, backoff) = (later_attempt, create_backoff(OWNER_TIMEOUT));
                self.check_next_owners(query, attempt);
            }
            match self.call_peer_owner(query, attempt).await {
                Err(SumError::Pending) => backoff = create_backoff(OWNER_TIMEOUT),
                Err(SumError::Failed(_)) if backoff.wait(Duration::ZERO).await => {}
                Err(SumError::Failed(error)) => {
                    tracing::info!(round = %query.round, query.shard_index, error, "waiting for the other operator's total");
                    (attempt, backoff) = (attempt + 1, create_backoff(OWNER_TIMEOUT));
                }
                result => return result,
            }
        }
    }

    /// Returns the first attempt from `first_attempt` on whose owner is not known to have a broken link.
    fn find_routable_attempt(&self, query: &TotalQuery, first_attempt: u32) -> Option<u32> {
        let directory = self.view.get_directory(Side::Peer);
        (first_attempt..).take(directory.members.len()).find(|attempt| {
            let owner = directory.get_shard_owner(query.shard_index, *attempt);
            owner.is_some_and(|owner| !self.network.is_link_broken(Side::Peer, owner.id))
        })
    }

    /// Has the links to the owners from `first_attempt` on checked together, because broken links come in groups.
    fn check_next_owners(&self, query: &TotalQuery, first_attempt: u32) {
        let directory = self.view.get_directory(Side::Peer);
        let owners = (first_attempt..).map_while(|attempt| directory.get_shard_owner(query.shard_index, attempt));
        owners.take(CHECKED_OWNER_COUNT).for_each(|owner| self.network.request_check((Side::Peer, owner.id)));
    }

    async fn call_peer_owner(&self, query: &TotalQuery, attempt: u32) -> Result<Total, SumError> {
        let directory = self.view.get_directory(Side::Peer);
        let owner = directory.get_shard_owner(query.shard_index, attempt).context("it has no active workers")?;
        let request = GetTotal { query: query.clone() };
        self.network.call_worker(Side::Peer, owner.id, request, 3 * SUM_TIMEOUT).await.map_err(anyhow::Error::from)?
    }
}

fn create_backoff(timeout: Duration) -> Backoff {
    Backoff::new(TIMING.retry_delay, MAX_RETRY_DELAY).with_timeout(timeout)
}
