//! Both operators' sides of a fetch. The leader batches the requests and pins one version for each batch.

pub(crate) mod model;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_dpf::{Evaluator, FETCH_BATCH_SIZE, FetchKey, Row, TILE_ROWS};
use duet_protocol::http::ErrorCode;
use duet_protocol::{DeviceId, FetchResponse, MaskSecret, OpeningKey, Party, Payload, Request, RequestKind, encode};
use duet_transport::{Router, Side};
use rayon::prelude::*;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use self::model::{Model, Models};
use crate::Failure;
use crate::api::{MaskedAnswer, RelayFetches};
use crate::monitor::WorkerMetrics;
use crate::worker::admission::AdmissionControl;
use crate::worker::aggregation::Aggregator;
use crate::worker::batching::{Batches, Job, Queue, create_queue, respond_to_failures};
use crate::worker::compute::{Compute, Priority};
use crate::worker::keyring::Keyring;
use crate::worker::network::Network;
use crate::worker::view::View;
use crate::worker::{Identity, Shared, route};

/// One batch is scanned while others wait for the helper.
const BATCH_SLOTS: usize = 3;
/// A scan reads the whole model, at about 45 ns a row however few keys it serves. Waiting this long for each row that a
/// thread scans keeps that fixed cost under 2% of the worker's cores.
const LINGER_PER_ROW: Duration = Duration::from_nanos(2500);
const MAX_LINGER: Duration = Duration::from_millis(600);
/// Each range of a scan costs one more answer to write and merge for each key.
const MIN_SCAN_RANGE_ROWS: usize = 250_000;

/// Answers phones' fetches.
pub(crate) struct Fetcher {
    identity: Arc<Identity>,
    evaluator: Arc<Evaluator>,
    compute: Arc<Compute>,
    keyring: Arc<Keyring>,
    view: Arc<View>,
    metrics: Arc<WorkerMetrics>,
    admission: Arc<AdmissionControl>,
    network: Arc<Network>,
    models: Arc<Models>,
    aggregator: Arc<Aggregator>,
    queue: Queue,
    /// Locked by the loop that takes them.
    batches: Mutex<Batches>,
}

impl Fetcher {
    pub(crate) fn new(
        shared: &Shared,
        network: Arc<Network>,
        models: Arc<Models>,
        aggregator: Arc<Aggregator>,
    ) -> Self {
        let (queue, batches) = create_queue();
        Self {
            identity: shared.identity.clone(),
            evaluator: shared.evaluator.clone(),
            compute: shared.compute.clone(),
            keyring: shared.keyring.clone(),
            view: shared.view.clone(),
            metrics: shared.metrics.clone(),
            admission: shared.admission.clone(),
            network,
            models,
            aggregator,
            queue,
            batches: Mutex::new(batches),
        }
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        match self.identity.party {
            Party::Leader => Router::new(),
            Party::Helper => route(self, Self::handle_relay_fetches),
        }
    }

    /// Returns the encoded response to `request`.
    pub(crate) async fn handle_fetch(&self, request: Request, token: String) -> Result<Vec<u8>, Failure> {
        // Under overload, sessions are refused at their start, before any work is spent on them.
        if let Some(refusal) = self.view.find_refusal().await.filter(|refusal| refusal.code == ErrorCode::Overloaded) {
            return Err(refusal);
        }
        self.network.check_peer_links()?;
        self.models.wait_for_version(request.get_header().version).await?;
        self.queue.process_request(request, token).await
    }

    pub(crate) async fn run_fetches(self: Arc<Self>) -> Result<()> {
        let mut batches = self.batches.lock().await;
        let slots = Arc::new(Semaphore::new(BATCH_SLOTS));
        let rows_per_thread = self.identity.deployment.get_parameters().catalog_rows / self.compute.thread_count as u32;
        let linger = (LINGER_PER_ROW * rows_per_thread).min(MAX_LINGER);
        loop {
            tokio::time::sleep(self.aggregator.accumulators.get_fetch_pause()).await;
            let (jobs, slot) = batches.gather_batch(FETCH_BATCH_SIZE, || linger, &slots).await?;
            tokio::spawn(self.clone().process_fetches(jobs, slot));
        }
    }

    async fn process_fetches(self: Arc<Self>, jobs: Vec<Job>, _slot: OwnedSemaphorePermit) {
        let requests = jobs.iter().map(|job| Ok((job.request.clone(), job.token.clone()))).collect();
        let opened = self.keyring.open_requests(requests, Self::open_fetch).await;
        let (jobs, opened) = respond_to_failures(jobs, opened);
        if jobs.is_empty() {
            return;
        }
        let keys = Arc::new(opened.into_iter().map(|(key, _)| key).collect());
        let mut result = self.answer_with_helper(&jobs, &keys, false).await;
        if result.as_ref().is_err_and(|failure| failure.code == ErrorCode::UnknownVersion) {
            // The helper has moved on to a newer version.
            result = self.answer_with_helper(&jobs, &keys, true).await;
        }
        match result {
            Ok(responses) => jobs.into_iter().zip(responses).for_each(|(job, response)| job.respond(response)),
            Err(failure) => jobs.into_iter().for_each(|job| job.respond(Err(failure.clone()))),
        }
    }

    async fn answer_with_helper(
        self: &Arc<Self>,
        jobs: &[Job],
        keys: &Arc<Vec<FetchKey>>,
        needs_latest: bool,
    ) -> Result<Vec<Result<Vec<u8>, Failure>>, Failure> {
        let status = self.view.get_status()?;
        let mut min_version = jobs.iter().map(|job| job.request.get_header().version).max().unwrap_or_default();
        if needs_latest && let Some(latest) = self.models.get_announced_version() {
            min_version = min_version.max(latest.record.version);
        }
        self.models.wait_for_version(min_version).await?;
        let model =
            self.models.choose_version(min_version.max(status.serving_version.unwrap_or_default()), min_version)?;
        let version = model.get_signed_version().clone();
        let request = RelayFetches {
            version: version.record.version,
            fetches: jobs.iter().map(|job| (Payload(job.request.as_bytes().clone()), job.token.clone())).collect(),
        };
        let helpers = self.network.list_neighbors(Side::Peer, |_| true);
        let scan = async { Ok(self.scan_model(model, keys.clone()).await) };
        let ((_, helper_answers), answers) =
            tokio::try_join!(self.network.call_hedged(Side::Peer, &helpers, request), scan)?;
        let combine = |(mut answer, helper_answer): (Vec<u8>, Result<MaskedAnswer, Failure>)| {
            let MaskedAnswer { answer: helper_answer, tag } = helper_answer?;
            xor_into(&mut answer, &helper_answer);
            Ok(encode(&FetchResponse { version: (*version).clone(), helper_tag: tag, answer: answer.into() }))
        };
        Ok(answers.into_iter().zip(helper_answers).map(combine).collect())
    }

    pub(crate) async fn handle_relay_fetches(
        self: Arc<Self>,
        RelayFetches { version, fetches }: RelayFetches,
    ) -> Result<Result<Vec<Result<MaskedAnswer, Failure>>, Failure>> {
        anyhow::ensure!(
            fetches.len() <= FETCH_BATCH_SIZE,
            "the batch has {} fetches, expected at most {FETCH_BATCH_SIZE}",
            fetches.len()
        );
        let answer = async {
            let _slot = self.admission.admit_relay()?;
            self.models.wait_for_version(version).await?;
            let model = self.models.get_exact(version)?;
            let fetches = fetches.into_iter().map(|(bytes, token)| (bytes.0, token)).collect();
            let requests = self.keyring.decode_requests(RequestKind::Fetch, fetches).await;
            let mut keys = Vec::new();
            let mut secrets = Vec::new();
            for opened in self.keyring.open_requests(requests, Self::open_fetch).await {
                secrets.push(opened.map(|(key, secret)| {
                    keys.push(key);
                    secret.expect("the helper's share holds a mask secret")
                }));
            }
            let version = model.get_signed_version().clone();
            let mut answers = self.scan_model(model, Arc::new(keys)).await.into_iter();
            let mut mask = move |secret: MaskSecret| {
                let mut answer = answers.next().expect("each opened key has an answer");
                secret.apply_mask(&version.record, &mut answer);
                MaskedAnswer { answer: answer.into(), tag: secret.compute_tag(&version.record) }
            };
            let mask_all = move || secrets.into_iter().map(|secret| secret.map(&mut mask)).collect();
            Ok(self.compute.run(Priority::Check, mask_all).await)
        };
        Ok(answer.await)
    }

    fn open_fetch(
        identity: &Identity,
        request: &Request,
        _: DeviceId,
        key: &OpeningKey,
    ) -> Result<(FetchKey, Option<MaskSecret>), duet_protocol::Error> {
        request.open_fetch(identity.deployment.get_catalog(), identity.party, key)
    }

    /// Returns this operator's answer to each key. Each thread scans one range of rows.
    async fn scan_model(self: &Arc<Self>, model: Arc<Model>, keys: Arc<Vec<FetchKey>>) -> Vec<Vec<u8>> {
        let priority = if self.aggregator.is_evaluation_first() { Priority::DeferredFetch } else { Priority::Fetch };
        self.compute
            .run_with(self, priority, move |fetcher| {
                fetcher.metrics.record_batch("fetch", keys.len());
                let table = model.table.read();
                let range_rows = table.len().div_ceil(fetcher.count_scan_ranges()).next_multiple_of(TILE_ROWS);
                let scan_range = |(range_index, rows): (usize, &[Row])| {
                    fetcher.evaluator.answer_fetches(
                        &keys,
                        (range_index * range_rows) as u32,
                        bytemuck::cast_slice(rows),
                    )
                };
                let merge = |mut left: Vec<Vec<u8>>, right: Vec<Vec<u8>>| {
                    left.iter_mut().zip(&right).for_each(|(left, right)| xor_into(left, right));
                    left
                };
                table.par_chunks(range_rows).enumerate().map(scan_range).reduce_with(merge).unwrap_or_default()
            })
            .await
    }

    fn count_scan_ranges(&self) -> usize {
        (self.identity.deployment.get_parameters().catalog_rows as usize / MIN_SCAN_RANGE_ROWS)
            .clamp(1, self.compute.thread_count)
    }
}

fn xor_into(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}
