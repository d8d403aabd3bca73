//! Writes a blob to several workers, and reads it from whichever node has it.

mod chain_search;
pub(crate) mod delta;
pub(crate) mod disk;
mod hang;
mod reconstruction;
mod repair;
mod scrubber;
mod shards;
pub(crate) mod store;
mod surplus;
#[cfg(test)]
mod tests;
mod timer;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::{DiskReserve, TIMING, WorkerId, WorkerInfo, may_use_reserve};
use duet_ledger::BlobId;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Payload, Version, hash_bytes};
use duet_transport::{Method, Router, RpcError, Side};
use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

pub(crate) use self::scrubber::run_scrubber;
use self::store::{BlobStore, format_name, is_out_of_space};
use crate::Failure;
use crate::api::{LocateBlob, ReadBlob, ReadList, StoreBlob};
use crate::gateway::Uplink;
use crate::worker::compute::Compute;
use crate::worker::network::Network;
use crate::worker::view::View;
use crate::worker::{Identity, Shared, route};

/// A read that is late by both of these also starts at the next holder.
const MIN_READ_HEDGE_DELAY: Duration = Duration::from_secs(1);
const READ_HEDGE_FACTOR: u32 = 4;
/// For each source of a restore. Sources share no permits.
const MAX_RESTORES: usize = 4;
/// Each reads whole files from the devices of other workers.
const MAX_SURPLUS_DELETIONS: usize = 2;

/// The blobs of both operators, as this worker reaches them.
pub(crate) struct Storage {
    pub(crate) store: Arc<BlobStore>,
    identity: Arc<Identity>,
    view: Arc<View>,
    uplink: Arc<Uplink>,
    network: Arc<Network>,
    compute: Arc<Compute>,
    /// The restores from this operator's nodes that are not cordoned.
    restores: Semaphore,
    /// The restores from the other operator.
    peer_restores: Semaphore,
    /// The restores from cordoned workers and from damaged copies, which can wait for hung disks.
    fallback_restores: Semaphore,
    deletions: Semaphore,
    /// That of the last successful read from another worker.
    read_duration: Mutex<Duration>,
}

impl Storage {
    pub(crate) fn new(shared: &Shared, network: Arc<Network>, store: BlobStore) -> Self {
        let (view, uplink, compute) = (shared.view.clone(), shared.uplink.clone(), shared.compute.clone());
        Self {
            store: Arc::new(store),
            identity: shared.identity.clone(),
            view,
            uplink,
            network,
            compute,
            restores: Semaphore::new(MAX_RESTORES),
            peer_restores: Semaphore::new(MAX_RESTORES),
            fallback_restores: Semaphore::new(MAX_RESTORES),
            deletions: Semaphore::new(MAX_SURPLUS_DELETIONS),
            read_duration: Mutex::default(),
        }
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        route(self, Self::handle_store_blob)
            .merge(route(self, Self::handle_store_shard))
            .merge(route(self, Self::handle_read_blob))
            .merge(route(self, Self::handle_read_delta))
            .merge(route(self, Self::handle_read_damaged_copy))
            .merge(route(self, Self::handle_read_damaged_copies))
            .merge(route(self, Self::handle_verify_copy))
    }

    /// Keeps the reserve at this worker's share of a catalog of `row_count` rows.
    pub(crate) async fn follow_catalog(self: Arc<Self>, row_count: u32) -> Result<()> {
        let mut directories = self.view.directory.subscribe();
        loop {
            let copy_count = self.view.wait_for_status(|_| true).await.copy_count as usize;
            let worker_count = directories.borrow_and_update().list_active().len();
            // A new primary's directory is empty until the workers have registered.
            if worker_count > 0 {
                self.store.set_reserve(DiskReserve::compute(row_count, worker_count, copy_count));
            }
            directories.changed().await?;
        }
    }

    /// Returns once `copy_count` workers have stored the blob durably. This worker is one of them, unless its copy would use
    /// the reserve while `copy_count` others have space.
    pub(crate) async fn store_copies(&self, id: BlobId, bytes: Payload) -> Result<(), Failure> {
        self.store_encoded_copies(id, bytes, None).await
    }

    /// Like [`Self::store_copies`], but the workers that have the base of `delta` get only that.
    pub(crate) async fn store_encoded_copies(
        &self,
        id: BlobId,
        bytes: Payload,
        delta: Option<Payload>,
    ) -> Result<(), Failure> {
        let status = self.view.get_status()?;
        let copy_count = status.copy_count as usize;
        if may_use_reserve(&id, status.next_version)
            && !self.store.has_space()
            && self.network.list_neighbors(Side::Own, |member| member.has_space).len() >= copy_count
        {
            return self.store_remotely(id, bytes, copy_count).await;
        }
        let store_own_copy = async {
            match delta.clone() {
                Some(delta) => self.store_own_copy(id, bytes.clone(), delta).await,
                None => self.store_locally(id, bytes.clone()).await,
            }
        };
        tokio::try_join!(self.store_encoded_replicas(id, (&bytes, delta.as_ref()), &[]), store_own_copy).map(|_| ())
    }

    /// Stores the copies of [`Self::store_copies`] that neither this worker nor the `other_holders` store.
    pub(crate) async fn store_replicas(
        &self,
        id: BlobId,
        bytes: Payload,
        other_holders: &[WorkerId],
    ) -> Result<(), Failure> {
        self.store_encoded_replicas(id, (&bytes, None), other_holders).await
    }

    async fn store_encoded_replicas(
        &self,
        id: BlobId,
        (bytes, delta): (&Payload, Option<&Payload>),
        other_holders: &[WorkerId],
    ) -> Result<(), Failure> {
        let status = self.view.get_status()?;
        let mut holders = other_holders.to_vec();
        while holders.len() + 1 < status.copy_count as usize {
            let list_candidates =
                |has_space| self.network.list_replica_targets(&holders, |member| member.has_space == has_space);
            let (mut candidates, full_workers) = (list_candidates(true), list_candidates(false));
            if may_use_reserve(&id, status.next_version) {
                candidates.extend(full_workers);
            } else if candidates.is_empty() && !full_workers.is_empty() {
                return Err(create_disk_full_failure());
            }
            if let Some(usual) = self.find_usual_holder(id, &holders) {
                candidates.retain(|candidate| candidate.address != usual.address);
                candidates.insert(0, usual);
            }
            let request = StoreBlob { id, bytes: bytes.clone() };
            holders.push(match (id, delta) {
                // Segments never stop arriving, so a worker with a slightly slow disk would always be awaited.
                (BlobId::Segment(_), _) => self.network.call_hedged(Side::Own, &candidates, request).await?.0,
                (_, None) => self.send_blob(&candidates, bytes.len(), request).await?.0,
                (_, Some(delta)) => self.send_delta(id, (bytes, delta), candidates).await?,
            });
        }
        Ok(())
    }

    /// Sends `request`, which has `byte_count` bytes, to one of `candidates`, and times the transfer to the first.
    async fn send_blob<M: Method<Response = Result<T, Failure>> + Clone, T>(
        &self,
        candidates: &[WorkerInfo],
        byte_count: usize,
        request: M,
    ) -> Result<(WorkerId, T), Failure> {
        let store = self.network.call_hedged(Side::Own, candidates, request);
        match candidates.first() {
            Some(first) => self.network.measure_write(first.get_id(), byte_count, store).await,
            None => store.await,
        }
    }

    /// Stores `copy_count` copies on other workers that have space. Full workers, this one first, replace late or failed ones.
    async fn store_remotely(&self, id: BlobId, bytes: Payload, copy_count: usize) -> Result<(), Failure> {
        let mut holders: Vec<WorkerInfo> = Vec::new();
        for _ in 0..copy_count {
            let list_candidates = |has_space, shares_zone| {
                self.network.list_neighbors(Side::Own, |member| {
                    member.has_space == has_space
                        && holders.iter().any(|holder| holder.shares_zone(&member.info)) == shares_zone
                })
            };
            let mut candidates = [
                list_candidates(true, false),
                list_candidates(true, true),
                vec![self.identity.info.clone()],
                list_candidates(false, false),
                list_candidates(false, true),
            ]
            .concat();
            candidates.retain(|candidate| holders.iter().all(|holder| holder.address != candidate.address));
            let (holder, ()) =
                self.network.call_hedged(Side::Own, &candidates, StoreBlob { id, bytes: bytes.clone() }).await?;
            holders.extend(candidates.into_iter().find(|candidate| candidate.get_id() == holder));
        }
        Ok(())
    }

    pub(crate) async fn handle_store_blob(
        self: Arc<Self>,
        StoreBlob { id, bytes }: StoreBlob,
    ) -> Result<Result<(), Failure>> {
        Ok(self.write_copy(id, (check_hash(id, bytes)?, None), false).await)
    }

    pub(crate) async fn handle_read_blob(
        self: Arc<Self>,
        ReadBlob { id, searches_operator }: ReadBlob,
    ) -> Result<Payload> {
        if !searches_operator {
            let store = self.store.clone();
            return self.store.hang_detector.serve_read(async move { store.read(id).await }).await?;
        }
        let mut cordoned_holders = BTreeSet::new();
        match self.search_operator(id, &[], &mut cordoned_holders).await {
            Ok(bytes) => Ok(bytes),
            Err(error) => self.read_from_cordoned(id, cordoned_holders).await.ok_or(error),
        }
    }

    /// Returns a verified blob from this disk, from `likely_holders`, from this operator or from the other.
    pub(crate) async fn load_blob(&self, id: BlobId, likely_holders: &[WorkerId]) -> Result<Payload> {
        let mut cordoned_holders = BTreeSet::new();
        let own_error = match self.search_operator(id, likely_holders, &mut cordoned_holders).await {
            Ok(bytes) => return Ok(bytes),
            Err(error) => error,
        };
        // A cordoned holder's disk can hang, and the other operator can be unreachable, so neither read waits for the other.
        let cordoned_read = self.read_from_cordoned(id, cordoned_holders);
        let result = match select(pin!(cordoned_read), pin!(self.read_from_peer(id))).await {
            Either::Left((Some(bytes), _)) | Either::Right((Ok(bytes), _)) => Ok(bytes),
            Either::Left((None, peer_read)) => peer_read.await,
            Either::Right((Err(error), cordoned_read)) => cordoned_read.await.ok_or(error),
        };
        result.with_context(|| format!("{own_error:#}; from the other operator"))
    }

    async fn read_from_peer(&self, id: BlobId) -> Result<Payload> {
        let peer = self.choose_peer().context("it has no workers")?;
        let request = ReadBlob { id, searches_operator: true };
        check_hash(id, self.network.call_worker(Side::Peer, peer, request, TIMING.attempt_timeout).await?)
    }

    pub(crate) async fn locate_blob(&self, id: BlobId) -> Result<Vec<WorkerId>> {
        Ok(self
            .uplink
            .call_with_retry(LocateBlob { id }, TIMING.query_timeout)
            .await?
            .iter()
            .map(WorkerInfo::get_id)
            .collect())
    }

    fn choose_peer(&self) -> Option<WorkerId> {
        self.network.list_neighbors(Side::Peer, |_| true).first().map(WorkerInfo::get_id)
    }

    pub(crate) async fn store_locally(&self, id: BlobId, bytes: Payload) -> Result<(), Failure> {
        self.write_copy(id, (bytes, None), self.view.get_role().evaluates_uploads()).await
    }

    /// A segment stays in the page cache only if `may_evaluate`. The next one then reuses the pages, which takes a fifth of the
    /// time of new ones in a virtual machine (`journal/cost-of-a-byte.md`).
    async fn write_copy(
        &self,
        id: BlobId,
        (bytes, delta): (Payload, Option<Payload>),
        may_evaluate: bool,
    ) -> Result<(), Failure> {
        self.check_space_for(&id)?;
        // The disk can become full while a segment waits for earlier ones.
        let is_allowed = || self.check_space_for(&id).is_ok();
        self.store.write_conditionally(id, (bytes, delta), is_allowed).await.map_err(|error| match is_out_of_space(
            &error,
        ) {
            true => create_disk_full_failure(),
            false => Failure::from_outage("a worker cannot write to its disk", error),
        })?;
        if matches!(id, BlobId::Segment(_)) && !may_evaluate {
            tokio::spawn(self.store.get_disk().evict_file(format_name(id)));
        }
        Ok(())
    }

    pub(crate) fn check_space(&self) -> Result<(), Failure> {
        if self.store.has_space() { Ok(()) } else { Err(create_disk_full_failure()) }
    }

    /// A full disk takes only what a publication writes, and what replaces a damaged copy.
    fn check_space_for(&self, id: &BlobId) -> Result<(), Failure> {
        let next_version = self.view.status.borrow().as_ref().map_or(Version(0), |status| status.next_version);
        if may_use_reserve(id, next_version) || self.store.has_damaged_copy(id) { Ok(()) } else { self.check_space() }
    }

    /// Reads from this operator's nodes that are not cordoned, and adds the other holders to `cordoned_holders`.
    async fn search_operator(
        &self,
        id: BlobId,
        likely_holders: &[WorkerId],
        cordoned_holders: &mut BTreeSet<WorkerId>,
    ) -> Result<Payload> {
        if let Ok(bytes) = self.store.read(id).await {
            return Ok(bytes);
        }
        if let Some(bytes) = self.read_from_any(id, likely_holders.to_vec(), cordoned_holders).await {
            return Ok(bytes);
        }
        if let Some(bytes) = self.read_from_any(id, self.locate_blob(id).await?, cordoned_holders).await {
            return Ok(bytes);
        }
        let list = match id {
            BlobId::List { round, .. } => self.uplink.direct.call(ReadList { round }, TIMING.attempt_timeout).await?,
            _ => None,
        };
        check_hash(id, list.with_context(|| format!("no worker has a readable copy of {id:?}"))?)
    }

    /// Asks `holders` in turn, the next whenever a read fails or takes several times as long as the last successful one.
    async fn read_from_any(
        &self,
        id: BlobId,
        holders: Vec<WorkerId>,
        cordoned_holders: &mut BTreeSet<WorkerId>,
    ) -> Option<Payload> {
        let read = async |holder| {
            let (request, start_time) = (ReadBlob { id, searches_operator: false }, Instant::now());
            // This call fails as soon as `holder` is cordoned.
            let result =
                self.network.read_from_worker(holder, request, TIMING.attempt_timeout, |bytes| bytes.len()).await;
            (holder, result, start_time.elapsed())
        };
        let (mut holders, mut reads) = (self.order_holders(holders).into_iter(), FuturesUnordered::new());
        loop {
            reads.extend(holders.next().map(read));
            let hedge_delay = MIN_READ_HEDGE_DELAY.max(READ_HEDGE_FACTOR * *self.read_duration.lock());
            let Ok(finished) = timeout(hedge_delay, reads.next()).await else { continue };
            let (holder, result, duration) = finished?;
            let directory = self.view.get_directory(Side::Own);
            if result.is_err() && directory.get_member(holder).is_some_and(|member| member.state.get_fault().is_some())
            {
                cordoned_holders.insert(holder);
            } else if let Some(bytes) = verify_response(id, result) {
                *self.read_duration.lock() = duration;
                return Some(bytes);
            }
        }
    }

    async fn read_from_cordoned(&self, id: BlobId, holders: BTreeSet<WorkerId>) -> Option<Payload> {
        for holder in self.order_holders(Vec::from_iter(holders)) {
            let request = ReadBlob { id, searches_operator: false };
            // The other operator has copies too, so a cordoned worker's is not worth a long wait.
            let result = self.network.call_cordoned_worker(Side::Own, holder, request, TIMING.max_hedge_delay).await;
            if let Some(bytes) = verify_response(id, result) {
                return Some(bytes);
            }
        }
        None
    }

    /// Returns `holders` in a random order, those with a working link first.
    fn order_holders(&self, mut holders: Vec<WorkerId>) -> Vec<WorkerId> {
        holders.shuffle(&mut rand::rng());
        holders.sort_by_cached_key(|holder| !self.network.is_link_working(*holder));
        holders
    }
}

/// Returns the blob `id` if `result` holds it, and logs the error otherwise.
fn verify_response(id: BlobId, result: Result<Payload, RpcError>) -> Option<Payload> {
    let result = result.map_err(Into::into).and_then(|bytes| check_hash(id, bytes));
    result.inspect_err(|error| tracing::info!(?id, %error, "cannot read a copy")).ok()
}

pub(crate) fn check_hash(id: BlobId, bytes: Payload) -> Result<Payload> {
    ensure!(hash_bytes(&bytes) == id.get_hash(), "the received bytes are not {id:?}");
    Ok(bytes)
}

pub(crate) fn create_disk_full_failure() -> Failure {
    Failure::new(ErrorCode::DiskFull, "an operator is short of disk space until the next publication")
}
