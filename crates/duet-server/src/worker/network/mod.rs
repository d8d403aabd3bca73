//! Calls to other workers.
//!
//! A caller names a worker, or a list of them, and never a route. `calls` sends a call by the route that works, `links`
//! finds that route, and `probes` tests the links that no call is using.

mod balancing;
mod calls;
mod links;
mod probes;
mod transfers;

use std::sync::Arc;
use std::time::Duration;

use duet_control::{LinkState, Member, RangeId, RouteSelector, WorkerId, WorkerInfo, WorkerRole};
use duet_protocol::Payload;
use duet_transport::{Client, Role, Router, Side};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::Instant;

use crate::Failure;
use crate::api::{BulkPing, Ping, ProxiedCall};
use crate::monitor::WorkerMetrics;
use crate::worker::view::View;
use crate::worker::{Identity, route};

/// The number of workers of each operator that this one sends uploads to. It bounds the connections, and makes the
/// recovery from this worker's loss parallel.
const NEIGHBOR_COUNT: usize = 8;
/// Few serving workers send uploads to many evaluating ones, so they have up to this many. Each evaluating worker then has
/// about [`NEIGHBOR_COUNT`] callers too, which evens out its load.
const MAX_EVALUATING_NEIGHBOR_COUNT: usize = 32;

/// Names the connection from this worker to another.
type Link = (Side, WorkerId);

/// This worker's calls to other workers.
pub(crate) struct Network {
    identity: Arc<Identity>,
    view: Arc<View>,
    metrics: Arc<WorkerMetrics>,
    client: Client,
    start_time: Instant,
    transfers: transfers::TransferMeter,
    /// Each notifies its receivers only when the state of a link changes.
    own_routes: watch::Sender<RouteSelector>,
    peer_routes: watch::Sender<RouteSelector>,
    check_sender: mpsc::UnboundedSender<Link>,
    /// The links to check, each at most once. It is locked by the loop that takes them.
    check_receiver: Mutex<mpsc::UnboundedReceiver<Link>>,
}

impl Network {
    pub(crate) fn new(identity: Arc<Identity>, view: Arc<View>, metrics: Arc<WorkerMetrics>, client: Client) -> Self {
        let (check_sender, check_receiver) = mpsc::unbounded_channel();
        Self {
            identity,
            view,
            metrics,
            client,
            start_time: Instant::now(),
            transfers: Default::default(),
            own_routes: watch::Sender::default(),
            peer_routes: watch::Sender::default(),
            check_sender,
            check_receiver: Mutex::new(check_receiver),
        }
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        let incarnation = self.identity.incarnation;
        route(self, Self::handle_proxy_call)
            .route(move |Ping { padding }| std::future::ready(Ok((incarnation, padding))))
            .route(|BulkPing { padding }| std::future::ready(Ok(padding)))
    }

    /// Returns this worker's active neighbors in the operator `side` that satisfy `filter`, best first. Within its own
    /// operator these are other workers, in other zones where possible.
    pub(crate) fn list_neighbors(&self, side: Side, filter: impl Fn(&Member) -> bool) -> Vec<WorkerInfo> {
        self.rank_neighbors(side, &[], filter)
    }

    /// Returns this worker's neighbors in its own operator that have `range` and a role that satisfies `has_role`.
    pub(crate) fn list_range_neighbors(&self, range: RangeId, has_role: fn(WorkerRole) -> bool) -> Vec<WorkerInfo> {
        self.list_neighbors(Side::Own, |member| member.range == range && has_role(member.role))
    }

    /// Returns the neighbors that can store a blob which this worker and `other_holders` have, in other zones than any of
    /// those where possible.
    pub(crate) fn list_replica_targets(
        &self,
        other_holders: &[WorkerId],
        filter: impl Fn(&Member) -> bool,
    ) -> Vec<WorkerInfo> {
        self.rank_neighbors(Side::Own, other_holders, |member| !other_holders.contains(&member.id) && filter(member))
    }

    fn rank_neighbors(
        &self,
        side: Side,
        other_holders: &[WorkerId],
        filter: impl Fn(&Member) -> bool,
    ) -> Vec<WorkerInfo> {
        let (own_directory, directory) = (self.view.get_directory(Side::Own), self.view.get_directory(side));
        let mut neighbors =
            Vec::from_iter(directory.members.iter().filter(|member| member.is_active() && filter(member)));
        // The workers of one role start at evenly spaced neighbors.
        let role = self.view.get_role();
        let callers = own_directory.members.iter().filter(|member| member.role == role);
        let rank = callers.clone().take_while(|member| member.id < self.identity.id).count();
        let caller_count = callers.count().max(1);
        let first_index = rank * neighbors.len() / caller_count;
        neighbors.rotate_left(first_index);
        let is_evaluating = |member: &&Member| member.role == WorkerRole::Evaluating;
        let neighbor_count = if role == WorkerRole::Serving && neighbors.iter().all(is_evaluating) {
            (NEIGHBOR_COUNT * neighbors.len())
                .div_ceil(caller_count)
                .clamp(NEIGHBOR_COUNT, MAX_EVALUATING_NEIGHBOR_COUNT)
        } else {
            NEIGHBOR_COUNT
        };
        neighbors.retain(|member| side == Side::Peer || member.id != self.identity.id);
        let holders = other_holders.iter().filter_map(|id| own_directory.get_member(*id)).map(|holder| &holder.info);
        let holders = Vec::from_iter(holders.chain([&self.identity.info]));
        let shares_zone =
            |member: &Member| side == Side::Own && holders.iter().any(|holder| member.info.shares_zone(holder));
        neighbors.sort_by_key(|member| shares_zone(member));
        let (routes, now) = (self.get_routes(side).borrow(), self.get_time());
        let further = neighbors.split_off(neighbor_count.min(neighbors.len()));
        if side == Side::Peer {
            // Each neighbor without a route is replaced by a further worker that has answered a probe.
            let broken = neighbors.iter_mut().filter(|member| routes.get_state(member.id) == LinkState::Broken);
            let answering = further.into_iter().filter(|member| routes.is_answering(now, member.id));
            broken.zip(answering).for_each(|(neighbor, replacement)| *neighbor = replacement);
        }
        neighbors.sort_by_cached_key(|member| {
            let (health, load) = routes.rank_member(now, member, rand::random());
            (health, shares_zone(member), load)
        });
        neighbors.into_iter().map(|member| member.info.clone()).collect()
    }

    /// Returns the number of connections that this worker has opened to other nodes.
    pub(crate) fn count_connections(&self) -> usize {
        self.client.count_connections()
    }

    /// Returns the failure of [`Self::check_peer_links`] once there is one.
    pub(crate) async fn wait_for_peer_outage(&self) -> Failure {
        let mut routes = self.peer_routes.subscribe();
        loop {
            if let Err(failure) = self.check_peer_links() {
                return failure;
            }
            routes.changed().await.expect("the network owns the sender");
        }
    }

    fn get_routes(&self, side: Side) -> &watch::Sender<RouteSelector> {
        match side {
            Side::Own => &self.own_routes,
            Side::Peer => &self.peer_routes,
        }
    }

    /// Applies an `update` that changes the state of no link.
    fn update_routes(&self, side: Side, update: impl FnOnce(&mut RouteSelector, Duration)) {
        self.get_routes(side).send_if_modified(|routes| {
            update(routes, self.get_time());
            false
        });
    }

    fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }
}

/// Also offers the methods of `router` to the workers whose calls a coordinator carries.
pub(super) fn accept_proxied_calls(router: Router) -> Router {
    let inner_router = Arc::new(router.clone());
    router.route(move |ProxiedCall { method_name, request }| {
        let router = inner_router.clone();
        async move { Ok(router.dispatch_request((Side::Own, Role::Worker), &method_name, request.0).await.map(Payload)) }
    })
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use duet_protocol::Party;
    use duet_transport::{Method, RpcError};
    use futures::FutureExt;
    use rand::SeedableRng;
    use rand::rngs::ChaCha8Rng;
    use rand::seq::SliceRandom;

    use super::*;
    use crate::Monitor;
    use crate::api::{GetBacklog, ListStoredPages};
    use crate::fixture::{create_deployment, create_directory};
    use crate::stall::StallMonitor;
    use crate::worker::Shared;
    use crate::worker::compute::Compute;

    #[tokio::test(start_paused = true)]
    async fn every_evaluating_worker_has_several_callers_however_few_workers_serve() {
        for (seed, (worker_count, serving_count)) in
            (0..).zip([(33, 4), (33, 7), (33, 12), (100, 13), (100, 20)].repeat(2))
        {
            let (mut directory, mut positions) = (create_directory(worker_count), Vec::from_iter(0..worker_count));
            positions.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
            for (member, position) in directory.members.iter_mut().zip(positions) {
                member.role = if position < serving_count { WorkerRole::Serving } else { WorkerRole::Evaluating };
                member.info.zone = format!("zone-{}", position % 3);
            }
            let directory = Arc::new(directory);
            let (serving, evaluating): (Vec<_>, Vec<_>) =
                directory.members.iter().partition(|member| member.role == WorkerRole::Serving);
            let (mut own_neighbors, mut peer_neighbors) = (Vec::new(), Vec::new());
            for Member { info, .. } in serving {
                let client = Client::with_carrier(Arc::new(|_| std::future::pending().boxed()));
                let meters = (StallMonitor::start_task(), Arc::new(|_| Default::default()) as _);
                let identity = Identity::new(Party::Leader, info.clone(), create_deployment());
                let Shared { view, network, .. } = Shared::new(
                    identity,
                    client,
                    Compute::create_inline(|| Duration::ZERO),
                    meters,
                    Monitor::default(),
                );
                view.set_directory(directory.clone());
                view.peer_directory.send_replace(directory.clone());
                view.role.send_replace(WorkerRole::Serving);
                let can_store = |member: &Member| member.role.evaluates_uploads() && !member.info.shares_zone(info);
                own_neighbors.extend(network.list_neighbors(Side::Own, can_store));
                peer_neighbors.extend(network.list_neighbors(Side::Peer, |member| member.role.evaluates_uploads()));
            }
            for neighbors in [own_neighbors, peer_neighbors] {
                let count_callers = |member: &&Member| neighbors.iter().filter(|info| **info == member.info).count();
                let counts = Vec::from_iter(evaluating.iter().map(count_callers));
                assert!(counts.iter().all(|count| *count >= 2), "seed={seed} counts={counts:?}");
            }
        }
    }

    #[tokio::test]
    async fn a_call_through_a_coordinator_has_only_the_rights_of_a_worker() {
        let router = Router::new().route(|GetBacklog {}| ready(Ok(7)));
        let router = accept_proxied_calls(router.route(|ListStoredPages {}| ready(Ok([].into()))));
        let send_call = async |side, method_name: &str| {
            let call = borsh::to_vec(&ProxiedCall { method_name: method_name.into(), request: Vec::new().into() });
            let response = router.dispatch_request((side, Role::Coordinator), ProxiedCall::NAME, call.unwrap().into());
            borsh::from_slice::<Result<Payload, RpcError>>(&response.await?).unwrap()
        };
        assert_eq!(send_call(Side::Own, GetBacklog::NAME).await.unwrap()[..], 7_u32.to_le_bytes());
        for (side, method_name, expected) in [
            (Side::Own, ListStoredPages::NAME, "permission denied"),
            (Side::Own, ProxiedCall::NAME, "unknown method"),
            (Side::Peer, GetBacklog::NAME, "permission denied"),
        ] {
            let error = send_call(side, method_name).await.unwrap_err().to_string();
            assert!(error.contains(expected), "{method_name} from {side:?}: {error}");
        }
    }
}
