//! Plays a leader worker that fails after only one operator has stored an upload.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use duet_config::Operator;
use duet_ledger::{BlobId, EPOCH_DURATION};
use duet_protocol::{Party, Request, Round};
use duet_server::api::{RelaySegment, StoreBlob};
use duet_server::{Failure, Segment};
use duet_transport::{Client, Role, Side};
use rand::seq::IndexedRandom;
use tokio::sync::Mutex;

use super::Shard;
use crate::operators::{Operators, retry_request};

/// All shards together ask each primary for its status this often. It is also the lifetime of a failed query.
const STATUS_INTERVAL: Duration = Duration::from_secs(2);
/// A shard uses at least this many workers of each operator. Each costs a connection.
const MIN_WORKER_COUNT: usize = 4;
/// Below the 5 s within which an attempt ends in an outage.
const STORE_TIMEOUT: Duration = Duration::from_secs(4);

/// Stores uploads on one operator, and never submits them to the ledger.
pub struct OneSidedSender {
    operators: Operators,
    shard: Shard,
    /// Holds the credential of the leader's workers.
    client: Client,
    /// The leader's and the helper's last status.
    statuses: [Mutex<Option<CachedStatus>>; 2],
}

/// A failure is cached too, so that the sessions behind the lock do not each wait for a timeout.
struct CachedStatus {
    result: Result<Status>,
    received_at: Instant,
}

struct Status {
    epoch: u64,
    open_round: Round,
    geometry: duet_protocol::Geometry,
    has_changes: bool,
    /// Starts with this shard's workers. A worker is removed when a call to it fails.
    worker_addresses: Vec<String>,
}

impl OneSidedSender {
    /// Loads the credentials of the leader's workers and of both administrators.
    pub fn connect(leader: &Operator, helper: &Operator, shard: Shard) -> Result<Self> {
        let operators = Operators::connect(leader, helper)?;
        let client = Client::new(leader.load_tls(&operators.deployment, Role::Worker)?, None);
        Ok(Self { operators, shard, client, statuses: Default::default() })
    }

    /// Queries both primaries, so that they are not asked once the load has started.
    pub(crate) async fn load_statuses(&self) -> Result<()> {
        let load = |party| retry_request(move || self.choose_worker(party));
        tokio::try_join!(load(Party::Leader), load(Party::Helper)).map(drop)
    }

    /// Has a worker of `party` store `request` durably for `round`, and returns the start of the call that succeeded.
    /// Any earlier calls waited for an outage to end, which is no part of the phone's attempt.
    pub(super) async fn store_upload(
        &self,
        party: Party,
        round: Round,
        token: &str,
        request: &Request,
    ) -> Result<Instant> {
        let store = async || {
            let (epoch, address) = self.choose_worker(party).await?;
            let started_at = Instant::now();
            let result = self.send_segment(party, &address, (Segment::new(epoch, [request]), round), token).await;
            let is_refused = |error: &anyhow::Error| error.is::<Failure>();
            // The helper refuses an upload for ever once it can enter no round, because it cannot check its range.
            if result.as_ref().is_err_and(is_refused) && self.may_be_expired(party, request).await
                || result.is_err() && self.is_outgrown(party, request).await
            {
                return Ok(started_at);
            }
            if result.is_err() {
                self.remove_worker(party, &address).await;
            }
            result.map(|()| started_at)
        };
        retry_request(store).await.with_context(|| format!("cannot store a one-sided upload on {party:?}"))
    }

    async fn send_segment(
        &self,
        party: Party,
        address: &str,
        (segment, round): (Segment, Round),
        token: &str,
    ) -> Result<()> {
        let Segment { id, bytes } = segment;
        match party {
            Party::Leader => {
                let request = StoreBlob { id: BlobId::Segment(id), bytes };
                self.client.call(Side::Own, address, request, STORE_TIMEOUT).await??;
            }
            Party::Helper => {
                // The helper evaluates the upload, and must subtract it again because no second call follows.
                let request = RelaySegment {
                    segment: bytes,
                    continuations: Vec::new(),
                    tokens: vec![token.into()],
                    fingerprints: [].into(),
                    round: Some(round),
                };
                let openings = self.client.call(Side::Peer, address, request, STORE_TIMEOUT).await??;
                ensure!(openings.iter().all(Result::is_ok), "the helper did not open it: {openings:?}");
            }
        }
        Ok(())
    }

    /// Returns the current epoch and the address of one of this shard's workers of `party`.
    async fn choose_worker(&self, party: Party) -> Result<(u64, String)> {
        let mut cache = self.statuses[party as usize].lock().await;
        let cached = match &mut *cache {
            Some(cached) if cached.is_usable(self.shard) => cached,
            stale => {
                let result = self.query_status(party).await;
                stale.insert(CachedStatus { result, received_at: Instant::now() })
            }
        };
        let status = cached.result.as_ref().map_err(|error| anyhow!("{error:#}"))?;
        let addresses = &status.worker_addresses;
        let count = addresses.len().div_ceil(self.shard.count as usize).max(MIN_WORKER_COUNT).min(addresses.len());
        let address = addresses[..count].choose(&mut rand::rng()).context("no worker is running")?;
        Ok((status.epoch + cached.received_at.elapsed().as_secs() / EPOCH_DURATION.as_secs(), address.clone()))
    }

    async fn query_status(&self, party: Party) -> Result<Status> {
        let status = self.operators.get_admin(party).get_ledger_status().await?;
        let workers = status.workers.into_iter().filter(|worker| worker.role.evaluates_uploads());
        let mut worker_addresses: Vec<_> = workers.map(|worker| worker.info.address).collect();
        let first_index = worker_addresses.len() * self.shard.index as usize / self.shard.count as usize;
        worker_addresses.rotate_left(first_index);
        Ok(Status {
            epoch: status.epoch,
            open_round: status.open_round,
            geometry: status.geometry,
            has_changes: status.changes.agreed_count > 0,
            worker_addresses,
        })
    }

    /// Returns whether the base version of `request` is too old, or may precede a co-signed change.
    async fn may_be_expired(&self, party: Party, request: &Request) -> bool {
        let Some(CachedStatus { result: Ok(status), .. }) = &*self.statuses[party as usize].lock().await else {
            return false;
        };
        let age = status.open_round.0.saturating_sub(request.get_header().version.0);
        age >= if status.has_changes { 1 } else { self.operators.deployment.get_parameters().max_staleness.into() }
    }

    /// Returns whether the catalog has grown since `request` was sealed, so that no worker can decode it.
    async fn is_outgrown(&self, party: Party, request: &Request) -> bool {
        let Some(CachedStatus { result: Ok(status), .. }) = &*self.statuses[party as usize].lock().await else {
            return false;
        };
        let deployment = self.operators.deployment.with_geometry(status.geometry);
        let result = deployment.and_then(|deployment| Request::check_prefix(&deployment, request.as_bytes()));
        matches!(result, Err(duet_protocol::Error::WrongGeometry { expected, actual }) if actual < expected)
    }

    async fn remove_worker(&self, party: Party, address: &str) {
        if let Some(CachedStatus { result: Ok(status), .. }) = &mut *self.statuses[party as usize].lock().await {
            status.worker_addresses.retain(|other| other != address);
        }
    }
}

impl CachedStatus {
    fn is_usable(&self, shard: Shard) -> bool {
        let has_worker = self.result.as_ref().is_ok_and(|status| !status.worker_addresses.is_empty());
        self.received_at.elapsed() < STATUS_INTERVAL * if has_worker { shard.count } else { 1 }
    }
}
