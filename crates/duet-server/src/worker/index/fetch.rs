//! Both operators' sides of a page fetch. It is like a fetch of rows, but names the one version that it accepts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use duet_control::{RangeId, WorkerRole};
use duet_dpf::add_answer;
use duet_protocol::http::ErrorCode;
use duet_protocol::{
    DeviceId, MaskSecret, MaskedAnswer, OpeningKey, PLANE_COUNT, Party, Payload, Request, RequestKind, Version, encode,
};
use duet_transport::{Router, Side};
use futures::future::try_join_all;
use tokio::sync::Mutex;

use super::loaded::LoadedIndex;
use super::store::IndexStore;
use crate::Failure;
use crate::api::{ForwardPageFetch, RelayPageFetches, ScanPlanes};
use crate::worker::admission::{AdmissionControl, BatchPermit, Window};
use crate::worker::batching::{Batches, Job, Queue, create_queue, respond_to_failures};
use crate::worker::compute::{Compute, Priority};
use crate::worker::fetch::OpenedFetch;
use crate::worker::keyring::{Keyring, Token};
use crate::worker::network::Network;
use crate::worker::view::View;
use crate::worker::{Identity, Shared, route};

/// The answers to a batch take 13 MB.
const BATCH_SIZE: usize = 32;
/// A scan reads all pages, at about 0.3 microseconds each however few keys it serves. This wait keeps that fixed cost near 2% of
/// a core, until [`MAX_LINGER`] limits it. No screen waits for a refresh.
const LINGER_PER_PAGE: Duration = Duration::from_micros(15);
const MAX_LINGER: Duration = Duration::from_secs(1);

type BatchResult = Result<Vec<Result<MaskedAnswer, Failure>>, Failure>;

pub(super) struct PageFetcher {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    keyring: Arc<Keyring>,
    admission: Arc<AdmissionControl>,
    network: Arc<Network>,
    view: Arc<View>,
    store: Arc<IndexStore>,
    pub(super) window: Arc<Window>,
    queue: Queue,
    /// Locked by the loop that takes them.
    batches: Mutex<Batches>,
}

impl PageFetcher {
    pub(super) fn new(shared: &Shared, store: Arc<IndexStore>) -> Self {
        let window = Arc::default();
        let (queue, batches) = create_queue(&window);
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            keyring: shared.keyring.clone(),
            admission: shared.admission.clone(),
            view: shared.view.clone(),
            network: shared.network.clone(),
            store,
            window,
            queue,
            batches: Mutex::new(batches),
        }
    }

    pub(super) fn create_router(self: &Arc<Self>) -> Router {
        route(self, Self::handle_scan_planes).merge(match self.identity.party {
            Party::Leader => route(self, Self::handle_forwarded_fetch),
            Party::Helper => route(self, Self::handle_relayed_fetches),
        })
    }

    /// A worker without any index passes the fetch on, because a load balancer does not know the roles.
    pub(super) async fn handle_fetch(&self, request: Request, token: Token) -> Result<Vec<u8>, Failure> {
        let servers = self.network.list_neighbors(Side::Own, |member| member.role.serves_fetches());
        if servers.is_empty() || self.store.get_newest().is_some() {
            return self.queue_fetch(request, token).await;
        }
        let call = ForwardPageFetch { request: Payload(request.as_bytes().clone()), token: token.text };
        Ok(self.network.call_hedged(Side::Own, &servers, call).await?.1.0.into())
    }

    pub(super) async fn run_batches(self: &Arc<Self>) -> Result<()> {
        let mut batches = self.batches.lock().await;
        self.window.set_target(2 * PLANE_COUNT as u32 * self.store.get_catalog().row_count(), Duration::ZERO);
        let linger = MAX_LINGER.min(LINGER_PER_PAGE * self.store.get_catalog().row_count());
        loop {
            let (jobs, permit) = batches.gather_batch(BATCH_SIZE, || linger).await?;
            self.window.set_epoch(self.view.get_status().map_or(0, |status| status.epoch));
            tokio::spawn(self.clone().process_batch(jobs, permit));
        }
    }

    async fn handle_forwarded_fetch(self: Arc<Self>, call: ForwardPageFetch) -> Result<Result<Payload, Failure>> {
        let answer = async {
            let _permit = self.admission.admit_relay(1)?;
            let requests = vec![(call.request.0, call.token)];
            let (request, token) = self.keyring.decode_requests(RequestKind::PageFetch, requests).await.remove(0)?;
            self.queue_fetch(request, token).await.map(Payload::from)
        };
        Ok(answer.await)
    }

    async fn queue_fetch(&self, request: Request, token: Token) -> Result<Vec<u8>, Failure> {
        self.store.wait_for_index(request.get_header().version).await?;
        let _request = self.window.add_request();
        self.queue.process_request(request, token).await
    }

    async fn process_batch(self: Arc<Self>, jobs: Vec<Job>, permit: BatchPermit) {
        let requests = jobs.iter().map(|job| Ok((job.request.clone(), job.token.clone()))).collect();
        let (jobs, opened) = respond_to_failures(jobs, self.keyring.open_requests(requests, open_fetch).await);
        let mut groups = BTreeMap::<Version, (Vec<Job>, Vec<OpenedFetch>)>::new();
        for (job, (key, _)) in jobs.into_iter().zip(opened) {
            groups.entry(job.request.get_header().version).or_default().extend([(job, key)]);
        }
        let mut last_failure = None;
        for (version, (jobs, keys)) in groups {
            match self.answer_with_helper(version, &jobs, keys).await {
                Ok(responses) => jobs.into_iter().zip(responses).for_each(|(job, response)| job.respond(response)),
                Err(failure) => {
                    jobs.into_iter().for_each(|job| job.respond(Err(failure.clone())));
                    last_failure = Some(failure);
                }
            }
        }
        match last_failure {
            Some(failure) => permit.record_failure(failure.code == ErrorCode::Overloaded),
            None => permit.record_success(),
        }
    }

    async fn answer_with_helper(
        &self,
        version: Version,
        jobs: &[Job],
        keys: Vec<OpenedFetch>,
    ) -> Result<Vec<Result<Vec<u8>, Failure>>, Failure> {
        let index = self.store.wait_for_index(version).await?;
        let fetches = jobs.iter().map(|job| (Payload(job.request.as_bytes().clone()), job.token.get_helper_token()));
        let request = RelayPageFetches { version, fetches: fetches.collect() };
        let helpers = self.network.list_neighbors(Side::Peer, |member| member.role.serves_fetches());
        let ((_, helper_answers), answers) = tokio::try_join!(
            biased;
            self.network.call_hedged(Side::Peer, &helpers, request),
            self.scan_planes(index, keys)
        )?;
        let combine = |(mut answer, helper_answer): (Vec<u8>, Result<MaskedAnswer, Failure>)| {
            let MaskedAnswer { nonce, bytes } = helper_answer?;
            add_answer(&mut answer, &bytes);
            Ok(encode(&MaskedAnswer { nonce, bytes: answer.into() }))
        };
        let combine_all = move || answers.into_iter().zip(helper_answers).map(combine).collect();
        Ok(self.compute.run(Priority::Fetch, combine_all).await)
    }

    /// Returns this operator's answer to each of `fetches`: from the planes of `index`, and from a worker of each other range.
    async fn scan_planes(&self, index: Arc<LoadedIndex>, fetches: Vec<OpenedFetch>) -> Result<Vec<Vec<u8>>, Failure> {
        let (keys, shares): (Vec<_>, Vec<_>) = fetches.into_iter().map(|fetch| (fetch.key, fetch.shares)).unzip();
        let (version, own_range) = (index.signed.record.version, index.range);
        let call_range = async |range: RangeId| {
            let servers = self.network.list_range_neighbors(range, WorkerRole::serves_fetches);
            let call = ScanPlanes { version, range, keys: shares.clone() };
            Ok((range, self.network.call_hedged(Side::Own, &servers, call).await?.1))
        };
        let ranges = RangeId::list_all(own_range.count).filter(|range| *range != own_range);
        let calls = Vec::from_iter(ranges.filter(|range| !range.get_planes().is_empty()).map(call_range));
        let (own_answers, mut parts) =
            tokio::try_join!(biased; self.store.scan_index(index, keys), try_join_all(calls))?;
        if parts.is_empty() {
            return Ok(own_answers);
        }
        parts.push((own_range, own_answers.into_iter().map(Payload::from).collect()));
        parts.sort_by_key(|(range, _)| *range);
        let join_parts = move |key_index: usize| {
            Vec::from_iter(parts.iter().filter_map(|(_, answers)| Some(&answers.get(key_index)?[..]))).concat()
        };
        let key_count = shares.len();
        Ok(self.compute.run(Priority::Fetch, move || (0..key_count).map(join_parts).collect()).await)
    }

    async fn handle_scan_planes(self: Arc<Self>, call: ScanPlanes) -> Result<Result<Vec<Payload>, Failure>> {
        let (ScanPlanes { version, range, keys }, party) = (call, self.identity.party);
        ensure!(keys.len() <= BATCH_SIZE, "the batch has {} keys, expected at most {BATCH_SIZE}", keys.len());
        let decode_keys = move |fetcher: &Self| -> Result<Vec<_>, _> {
            keys.iter().map(|shares| shares.decode_key(fetcher.store.get_catalog(), party)).collect()
        };
        let keys = self.compute.run_with(&self, Priority::Check, decode_keys).await?;
        let answer = async {
            let _permit = self.admission.admit_relay(keys.len())?;
            let index = Some(self.store.wait_for_index(version).await?).filter(|index| index.range == range);
            let index = index.ok_or_else(|| Failure::new(ErrorCode::Unavailable, "a worker's range has changed"))?;
            Ok(self.store.scan_index(index, keys).await?.into_iter().map(Payload::from).collect())
        };
        Ok(answer.await)
    }

    async fn handle_relayed_fetches(self: Arc<Self>, batch: RelayPageFetches) -> Result<BatchResult> {
        let fetch_count = batch.fetches.len();
        ensure!(fetch_count <= BATCH_SIZE, "the batch has {fetch_count} page fetches, expected at most {BATCH_SIZE}");
        Ok(self.answer_batch(batch).await)
    }

    async fn answer_batch(&self, RelayPageFetches { version, fetches }: RelayPageFetches) -> BatchResult {
        let _permit = self.admission.admit_relay(fetches.len())?;
        let index = self.store.wait_for_index(version).await?;
        let fetches = fetches.into_iter().map(|(bytes, token)| (bytes.0, token)).collect();
        let requests = self.keyring.decode_requests(RequestKind::PageFetch, fetches).await;
        let (mut keys, mut secrets) = (Vec::new(), Vec::new());
        for opened in self.keyring.open_requests(requests, open_fetch).await {
            secrets.push(opened.map(|(key, secret)| {
                keys.push(key);
                secret.expect("the helper's share holds a mask secret")
            }));
        }
        let record = index.signed.record.clone();
        let mut answers = self.scan_planes(index, keys).await?.into_iter();
        let mut mask_answer = move |secret: MaskSecret| {
            secret.mask_page_answer(&record, answers.next().expect("each opened key has an answer"), &mut rand::rng())
        };
        let mask_answers = move || secrets.into_iter().map(|secret| secret.map(&mut mask_answer)).collect();
        Ok(self.compute.run(Priority::Fetch, mask_answers).await)
    }
}

fn open_fetch(
    identity: &Identity,
    request: &Request,
    _: DeviceId,
    key: &OpeningKey,
) -> Result<(OpenedFetch, Option<MaskSecret>), duet_protocol::Error> {
    OpenedFetch::open(request, identity.deployment.get_key_catalog(RequestKind::PageFetch), identity.party, key)
}
