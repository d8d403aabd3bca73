//! Builds one shard of the next version from the preceding version and both operators' totals.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use duet_control::WorkerId;
use duet_dpf::Row;
use duet_ledger::BlobId;
use duet_protocol::{Digest, Party, Payload, Round, Version, hash_bytes};
use duet_transport::{RpcError, Side};
use tokio::time::{Instant, sleep, timeout};

use super::Aggregator;
use super::reduce::{SUM_TIMEOUT, combine_lanes};
use crate::Failure;
use crate::api::GetTotal;
use crate::worker::compute::Priority;

/// How long one of the other operator's workers may fail to give a total before another is asked.
const OWNER_TIMEOUT: Duration = Duration::from_secs(3);
/// Exceeds the time in which the primary times out a dead worker, and that in which a link is found to be broken.
const SUM_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const SUM_RETRY_DELAY: Duration = Duration::from_secs(1);
const PEER_RETRY_DELAY: Duration = Duration::from_millis(400);

impl Aggregator {
    /// Computes the shard `index` of `version` and stores `copy_count` copies. Only version 0 has no `base_hash`.
    pub(crate) async fn build_shard(
        self: &Arc<Self>,
        version: Version,
        index: u32,
        base_hash: Option<Digest>,
    ) -> Result<()> {
        let shard = match version.get_source_round().zip(base_hash) {
            Some((round, base_hash)) => self.add_round(round, index, base_hash).await?,
            None => {
                self.compute
                    .run_with(self, Priority::Evaluation, move |aggregator| aggregator.generate_shard(index))
                    .await
            }
        };
        Ok(self.storage.store_copies(BlobId::Shard { version, index, hash: hash_bytes(&shard) }, shard.into()).await?)
    }

    fn generate_shard(&self, index: u32) -> Vec<u8> {
        let parameters = self.identity.deployment.get_parameters();
        let range = parameters.get_shard_rows(index);
        let mut rows: Vec<Row> = bytemuck::zeroed_vec(range.len());
        duet_model::generate_initial_rows(&parameters.learning, parameters.seed, range.start, &mut rows);
        bytemuck::cast_slice(&rows).to_vec()
    }

    /// Returns the preceding version's shard plus the leader's total minus the helper's.
    async fn add_round(self: &Arc<Self>, round: Round, index: u32, base_hash: Digest) -> Result<Vec<u8>> {
        // Without the other operator's total this one's would be computed in vain. The delay limits the reassignments.
        if self.check_peer_access().is_err() {
            sleep(OWNER_TIMEOUT).await;
            self.check_peer_access()?;
        }
        let version = round.get_input_version();
        let load_base = self.storage.load_blob(BlobId::Shard { version, index, hash: base_hash }, &[]);
        let (base, own_total, peer_total) =
            tokio::try_join!(load_base, self.get_own_total(round, index), self.request_peer_total(round, index))?;
        let (leader_total, helper_total) = match self.identity.party {
            Party::Leader => (own_total, peer_total),
            Party::Helper => (peer_total, own_total),
        };
        let mut shard = Vec::from(base.0);
        combine_lanes(&mut shard, &leader_total, i32::wrapping_add)?;
        combine_lanes(&mut shard, &helper_total, i32::wrapping_sub)?;
        Ok(shard)
    }

    /// Fails after [`SUM_RETRY_TIMEOUT`] of failures under one plan. The loss of a member changes the plan sooner, so the
    /// cause is then likely this worker or one of its relays, which another owner of the shard does not need.
    async fn get_own_total(self: &Arc<Self>, round: Round, index: u32) -> Result<Payload> {
        let mut plan = self.view.plan.subscribe();
        let mut plan_time = Instant::now();
        loop {
            let error = match self.get_total(round, index).await {
                Ok(Some(total)) => return Ok(total),
                Ok(None) => anyhow!("the primary has sent no plan"),
                Err(error) => error,
            };
            if timeout(SUM_RETRY_DELAY, plan.changed()).await.is_ok() {
                plan_time = Instant::now();
            } else if plan_time.elapsed() >= SUM_RETRY_TIMEOUT {
                return Err(error);
            }
            tracing::info!(%round, index, error = format!("{error:#}"), "retrying a sum");
        }
    }

    /// Waits for the other operator for as long as it takes: nothing is published from one side alone.
    async fn request_peer_total(&self, round: Round, shard_index: u32) -> Result<Payload> {
        // Another worker has to compute the total anew, so one is tried only when the owner fails repeatedly.
        let (mut attempt, mut attempt_time) = (0, Instant::now());
        loop {
            let result = match self.find_peer_owner(shard_index, attempt) {
                Some((owner_attempt, owner)) => {
                    attempt = owner_attempt;
                    self.network.call_worker(Side::Peer, owner, GetTotal { round, shard_index }, 2 * SUM_TIMEOUT).await
                }
                None => Err(RpcError::NotSent("the other operator has no reachable workers".into())),
            };
            match result {
                Ok(Some(total)) => return Ok(total),
                Ok(None) => attempt_time = Instant::now(),
                Err(error) => {
                    if attempt_time.elapsed() >= OWNER_TIMEOUT {
                        tracing::info!(%round, shard_index, %error, "waiting for the other operator's total");
                        self.check_peer_access()?;
                        (attempt, attempt_time) = (attempt + 1, Instant::now());
                    }
                    sleep(PEER_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Fails if this worker cannot reach the other operator while its primary can, so that another gets the shard.
    fn check_peer_access(&self) -> Result<(), Failure> {
        if self.view.has_outage() { Ok(()) } else { self.network.check_peer_links() }
    }

    /// Returns the first attempt, from `first_attempt` on, whose owner in the other operator has no broken link.
    fn find_peer_owner(&self, shard_index: u32, first_attempt: u32) -> Option<(u32, WorkerId)> {
        let directory = self.view.get_directory(Side::Peer);
        let get_owner = |attempt| Some((attempt, directory.get_shard_owner(shard_index, attempt)?.id));
        let mut owners = (first_attempt..).take(directory.members.len()).filter_map(get_owner);
        owners.next()
    }
}
