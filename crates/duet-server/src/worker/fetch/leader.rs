//! The leader's side of a fetch. It batches the requests, and pins one version for each batch.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use duet_dpf::{FETCH_BATCH_SIZE, FetchKey};
use duet_protocol::http::ErrorCode;
use duet_protocol::{FetchResponse, Payload, Request, RequestKind, Version, encode};
use duet_transport::Side;
use tokio::time::timeout;

use super::tables::VERSION_TIMEOUT;
use super::{Fetcher, OpenedFetch};
use crate::Failure;
use crate::api::{FetchShares, ForwardFetch, Lease, LeaseLocation, RelayFetches};
use crate::worker::admission::BatchPermit;
use crate::worker::batching::{Job, fail_batch, respond_to_failures};
use crate::worker::keyring::Token;

/// The batches that may wait for the helper to load a version.
pub(super) const NEW_VERSION_SLOTS: usize = 3;
/// With several ranges a batch only shares its calls, because each range's worker gathers the keys of its scans.
const MAX_RANGED_LINGER: Duration = Duration::from_millis(100);

impl Fetcher {
    /// Fails if any fetch would be refused.
    pub(crate) fn check_availability(&self) -> Result<(), Failure> {
        // Under overload, sessions are refused at their start, before any work is spent on them.
        if let Some(refusal) = self.view.find_refusal().filter(|refusal| refusal.code == ErrorCode::Overloaded) {
            return Err(refusal);
        }
        self.network.check_peer_links()
    }

    /// Returns the encoded response to `request`. A worker that is cut off hears of no cordon, so it ends the fetch itself.
    pub(crate) async fn handle_fetch(&self, request: Request, token: Token) -> Result<Vec<u8>, Failure> {
        tokio::select! {
            biased;
            response = self.route_fetch(request, token) => response,
            failure = self.network.wait_for_peer_outage() => Err(failure),
        }
    }

    async fn route_fetch(&self, request: Request, token: Token) -> Result<Vec<u8>, Failure> {
        // A load balancer does not know the roles, and a worker that has just begun to serve has no table yet.
        let servers = match self.view.get_role().serves_fetches() && self.tables.get_loaded_version().is_some() {
            true => Vec::new(),
            false => self.network.list_neighbors(Side::Own, |member| member.role.serves_fetches()),
        };
        if servers.is_empty() {
            return self.queue_fetch(request, token).await;
        }
        let call = ForwardFetch { request: Payload(request.as_bytes().clone()), token: token.text };
        let (_, (response, lease)) = self.network.call_hedged(Side::Own, &servers, call).await?;
        if let Some(lease) = lease {
            self.admission
                .lease_records
                .record_lease(request.get_tree_id(self.identity.deployment.get_catalog()), lease);
        }
        Ok(response.0.into())
    }

    pub(super) async fn handle_forward_fetch(
        self: Arc<Self>,
        call: ForwardFetch,
    ) -> Result<Result<(Payload, Option<Lease>), Failure>> {
        let answer = async {
            let _permit = self.admit_relay(1)?;
            let requests = vec![(call.request.0, call.token)];
            let (request, token) = self.keyring.decode_requests(RequestKind::Fetch, requests).await.remove(0)?;
            let tree = request.get_tree_id(self.identity.deployment.get_catalog());
            let response = self.queue_fetch(request, token).await?;
            Ok((response.into(), self.admission.lease_records.remove_lease(tree)))
        };
        Ok(answer.await)
    }

    async fn queue_fetch(&self, request: Request, token: Token) -> Result<Vec<u8>, Failure> {
        self.tables.wait_for_version(request.get_header().version).await?;
        let _request = self.admission.fetch_window.add_request();
        self.queue.process_request(request, token).await
    }

    pub(super) async fn run_batches(self: &Arc<Self>) -> Result<()> {
        let mut batches = self.batches.lock().await;
        let window = &self.admission.fetch_window;
        loop {
            // A scan needs larger batches than a pass does.
            window.set_target(2 * self.count_rows_per_thread(), self.get_lingers().1);
            let (jobs, permit) = batches.gather_batch(FETCH_BATCH_SIZE, || self.get_lingers().0).await?;
            window.set_epoch(self.view.get_status().map_or(0, |status| status.epoch));
            self.metrics.record_window("fetch", window.get_status().limit);
            tokio::spawn(self.clone().process_fetches(jobs, permit));
        }
    }

    /// Returns how long a batch waits for further fetches here, and how long it then waits at each range.
    fn get_lingers(&self) -> (Duration, Duration) {
        match (self.view.get_range().count, self.get_scan_linger()) {
            (1, linger) => (linger, Duration::ZERO),
            (_, linger) => (linger.min(MAX_RANGED_LINGER), linger),
        }
    }

    async fn process_fetches(self: Arc<Self>, jobs: Vec<Job>, permit: BatchPermit) {
        let requests = jobs.iter().map(|job| Ok((job.request.clone(), job.token.clone()))).collect();
        let opened = self.keyring.open_requests(requests, Self::open_fetch).await;
        let (jobs, opened) = respond_to_failures(jobs, opened);
        let (new_version_fetches, other_fetches): (Vec<_>, Vec<_>) = (jobs.into_iter())
            .zip(opened.into_iter().map(|(key, _)| key))
            .partition(|(job, _)| self.may_helper_lack_version(job.request.get_header().version));
        tokio::join!(self.answer_fetches(other_fetches, permit), self.answer_new_version_fetches(new_version_fetches));
    }

    /// Returns whether `version` is this worker's newest, and the helper is not known to serve it.
    fn may_helper_lack_version(&self, version: Version) -> bool {
        version.0 > self.helper_version.load(Ordering::Relaxed)
            && Some(version) >= self.tables.get_loaded_version()
            && self.view.get_status().is_ok_and(|status| Some(version) > status.serving_version)
    }

    /// Answers `fetches` outside the window, so that their wait for the helper delays no other fetch.
    async fn answer_new_version_fetches(self: &Arc<Self>, fetches: Vec<(Job, OpenedFetch)>) {
        if fetches.is_empty() {
            return;
        }
        let (jobs, keys): (Vec<_>, Vec<_>) = fetches.into_iter().unzip();
        let result = match timeout(VERSION_TIMEOUT, self.new_version_slots.acquire()).await {
            Ok(_slot) => self.compute_responses(&jobs, keys).await,
            Err(_) => Err(Failure::new(ErrorCode::Unavailable, "the helper does not yet serve the required version")),
        };
        let responses = result.unwrap_or_else(|failure| vec![Err(failure); jobs.len()]);
        jobs.into_iter().zip(responses).for_each(|(job, response)| job.respond(response));
    }

    async fn answer_fetches(self: &Arc<Self>, fetches: Vec<(Job, OpenedFetch)>, permit: BatchPermit) {
        if fetches.is_empty() {
            return;
        }
        let (jobs, keys): (Vec<_>, Vec<_>) = fetches.into_iter().unzip();
        let responses = match self.compute_responses(&jobs, keys).await {
            Ok(responses) => Vec::from_iter(jobs.into_iter().zip(responses)),
            Err(failure) => return fail_batch(jobs, permit, &failure),
        };
        permit.record_success();
        responses.into_iter().for_each(|(job, response)| job.respond(response));
    }

    async fn compute_responses(
        self: &Arc<Self>,
        jobs: &[Job],
        fetches: Vec<OpenedFetch>,
    ) -> Result<Vec<Result<Vec<u8>, Failure>>, Failure> {
        let (keys, shares): (Vec<_>, Vec<_>) = fetches.into_iter().map(|fetch| (fetch.key, fetch.shares)).unzip();
        let keys = (Arc::new(keys), shares);
        match self.answer_with_helper(jobs, &keys, false).await {
            // The helper, or another range, has moved on to a newer version.
            Err(failure) if failure.code == ErrorCode::UnknownVersion => {
                self.answer_with_helper(jobs, &keys, true).await
            }
            result => result,
        }
    }

    async fn answer_with_helper(
        self: &Arc<Self>,
        jobs: &[Job],
        (keys, shares): &(Arc<Vec<FetchKey>>, Vec<FetchShares>),
        needs_latest: bool,
    ) -> Result<Vec<Result<Vec<u8>, Failure>>, Failure> {
        let status = self.view.get_status()?;
        let mut min_version = jobs.iter().map(|job| job.request.get_header().version).max().unwrap_or_default();
        if needs_latest && let Some(latest) = self.tables.get_announced_version() {
            min_version = min_version.max(latest.record.version);
        }
        self.tables.wait_for_version(min_version).await?;
        let table =
            self.tables.choose_table(min_version.max(status.serving_version.unwrap_or_default()), min_version)?;
        let (version, gram) = (table.locations.version.clone(), table.locations.manifest.gram.clone());
        let request = RelayFetches {
            version: version.record.version,
            fetches: jobs
                .iter()
                .map(|job| (Payload(job.request.as_bytes().clone()), job.token.get_helper_token()))
                .collect(),
        };
        let helpers = self.network.list_neighbors(Side::Peer, |member| member.role.serves_fetches());
        let ((holder, helper_answers), answers) = tokio::try_join!(
            self.metrics
                .time_stage("fetch_relay", self.network.call_least_busy(Side::Peer, helpers, request, jobs.len())),
            self.metrics.time_stage("fetch_scan", self.scan_ranges(table, keys.clone(), shares))
        )?;
        self.helper_version.fetch_max(version.record.version.0, Ordering::Relaxed);
        let combine = |((answer, helper_answer), job): ((_, Result<_, Failure>), &Job)| {
            let (catalog, (helper_answer, lease_id)) = (self.identity.deployment.get_catalog(), helper_answer?);
            if let Some(id) = lease_id {
                let lease = Lease::new(catalog, &job.request, LeaseLocation { holder, id });
                self.admission.lease_records.record_lease(job.request.get_tree_id(catalog), lease);
            }
            let response = FetchResponse::new((*version).clone(), answer, &helper_answer);
            Ok(encode(&FetchResponse { gram: gram.clone(), ..response }))
        };
        Ok(answers.into_iter().zip(helper_answers).zip(jobs).map(combine).collect())
    }
}
