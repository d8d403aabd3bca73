//! Tests this worker's links, finds proxies around the broken ones, and reports what stays unreachable to the primary.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::{Event, WorkerId, WorkerInfo};
use duet_ledger::BlobId;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Digest, Round};
use duet_transport::{RpcError, Side};
use futures::StreamExt;
use futures::future::{join, join_all, ready};
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::Network;
use super::reachability::{BROKEN_DELAY, Link, REPORT_DELAY};
use crate::Failure;
use crate::api::{CheckLink, ReadBlob};

/// Each worker probes this many of those after it in the directory. Of two adjacent workers that are both isolated, the
/// first then has three reporters and the second two.
const PROBED_WORKER_COUNT: usize = 3;
/// Broken links come in groups, and each that a reduce finds delays it by 15 s. So after the first, a worker also probes
/// this many at random.
const SAMPLED_WORKER_COUNT: usize = 32;
/// In a long outage the links to all of the other operator's workers fail, so only this many of those are probed at once.
const MAX_PROBED_PEER_FAILURES: usize = 16;
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Exceeds the timeout of a connection attempt, and bounds the age of the other probes' answers below [`REPORT_DELAY`].
const PROBE_TIMEOUT: Duration = Duration::from_secs(7);
/// A read of a blob that cannot exist. It costs one lookup, and unlike a ping it uses the connection that a reduce needs.
const PROBE: ReadBlob =
    ReadBlob { id: BlobId::List { round: Round(u64::MAX), hash: Digest([0; 32]) }, searches_operator: false };

impl Network {
    /// Calls a few other workers periodically. Without this, an operator that gets no uploads makes too few calls to find
    /// an isolated worker, and no call would show that a broken link has been repaired.
    pub(crate) async fn run_probes(self: Arc<Self>) -> Result<()> {
        let mut logged_ids = Vec::new();
        loop {
            sleep(PROBE_INTERVAL).await;
            let links = self.list_probed_links();
            let is_searched = |link: &&Link| link.0 == Side::Own && self.reachability.is_broken(**link);
            let mut ids: Vec<WorkerId> = links.iter().filter(is_searched).map(|(_, id)| *id).collect();
            let probes = links.iter().map(|&(side, id)| self.attempt_call(side, id, PROBE, PROBE_TIMEOUT));
            join(join_all(probes), join_all(ids.iter().map(|id| self.update_proxy(*id)))).await;

            ids.retain(|id| self.reachability.is_reportable(*id));
            if !self.view.has_outage() && self.have_peer_links_failed_for(REPORT_DELAY) {
                ids.push(self.identity.id);
            }
            for &id in &ids {
                if !logged_ids.contains(&id) {
                    self.log_report(id);
                }
                self.events.push(Event::Unreachable(id), true);
            }
            logged_ids = ids;
        }
    }

    pub(crate) async fn handle_check_link(self: Arc<Self>, CheckLink { target }: CheckLink) -> Result<bool> {
        self.reachability.record_proxy_request();
        Ok(matches!(self.call_worker(Side::Own, target, PROBE, PROBE_TIMEOUT).await, Ok(_) | Err(RpcError::Failed(_))))
    }

    /// Returns the worker to ask instead of `target`, if the link to `target` is broken. Until a probe has confirmed a
    /// proxy, it is any neighbor.
    pub(crate) fn find_proxy(&self, target: WorkerId) -> Option<WorkerId> {
        if !self.reachability.is_broken((Side::Own, target)) {
            return None;
        }
        let find_neighbor =
            || self.list_neighbors(Side::Own, |member| member.id != target).first().map(WorkerInfo::get_id);
        self.reachability.get_proxy(target).or_else(find_neighbor)
    }

    /// Refuses a request at once if it could only wait for a connection to the other operator.
    pub(crate) fn check_peer_links(&self) -> Result<(), Failure> {
        // This runs for every request, so the neighbors are ranked only if a link is broken.
        if self.reachability.has_broken_link(Side::Peer) && self.have_peer_links_failed_for(BROKEN_DELAY) {
            return Err(Failure::new(ErrorCode::Unavailable, "this worker cannot connect to the other operator"));
        }
        Ok(())
    }

    fn have_peer_links_failed_for(&self, duration: Duration) -> bool {
        let neighbors = self.list_neighbors(Side::Peer, |_| true);
        let has_failed = |info: &WorkerInfo| self.reachability.has_failed_for((Side::Peer, info.get_id()), duration);
        !neighbors.is_empty() && neighbors.iter().all(has_failed)
    }

    /// Returns the links that have failed, those to the next few workers, and one to the other operator. After a failure
    /// of a link to the other operator, it returns the links to all neighbors there.
    fn list_probed_links(&self) -> HashSet<Link> {
        let failures =
            self.reachability.retain_failures(|(side, id)| self.view.get_directory(side).get_member(id).is_some());
        let (mut links, peer_failures): (HashSet<Link>, HashSet<Link>) =
            failures.into_iter().partition(|(side, _)| *side == Side::Own);
        let directory = self.view.get_directory(Side::Own);
        let successors = directory
            .rotate_members(directory.locate_member(self.identity.id))
            .filter(|member| member.id != self.identity.id);
        let mut own_links = successors.map(|member| (Side::Own, member.id));
        links.extend(own_links.by_ref().take(PROBED_WORKER_COUNT));
        if self.reachability.is_network_faulty() {
            links.extend(own_links.sample(&mut rand::rng(), SAMPLED_WORKER_COUNT));
        }
        let peer_count = if peer_failures.is_empty() { 1 } else { usize::MAX };
        links.extend(peer_failures.into_iter().sample(&mut rand::rng(), MAX_PROBED_PEER_FAILURES));
        let peers = self.list_neighbors(Side::Peer, |_| true);
        links.extend(peers.iter().take(peer_count).map(|info| (Side::Peer, info.get_id())));
        links
    }

    /// Asks all neighbors at once whether they can connect to `target`, and records the first that can.
    async fn update_proxy(&self, target: WorkerId) {
        let check_link = async |neighbor: WorkerInfo| {
            let result = self.client.call(Side::Own, &neighbor.address, CheckLink { target }, PROBE_TIMEOUT).await;
            (result == Ok(true)).then(|| neighbor.get_id())
        };
        let neighbors = self.list_neighbors(Side::Own, |member| member.id != target);
        let checks: FuturesUnordered<_> = neighbors.into_iter().map(check_link).collect();
        let proxy = checks.filter_map(ready).next().await;
        if proxy.is_some() && self.reachability.get_proxy(target).is_none() {
            tracing::warn!(address = self.get_worker_address(target), "using a proxy around a broken link");
        }
        self.reachability.set_proxy(target, proxy);
    }

    fn log_report(&self, id: WorkerId) {
        if id == self.identity.id {
            tracing::warn!("reporting that the other operator is unreachable from this worker");
        } else {
            tracing::warn!(address = self.get_worker_address(id), "reporting an unreachable worker");
        }
    }

    fn get_worker_address(&self, id: WorkerId) -> Option<String> {
        self.view.get_directory(Side::Own).get_member(id).map(|member| member.info.address.clone())
    }
}
