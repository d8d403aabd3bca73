//! Tests the links that no call is using, and this worker's own reachability.

use std::sync::Arc;

use anyhow::Result;
use duet_control::{AddressInUse, Fault, LinkState, Route, TIMING, WorkerState};
use duet_protocol::http::ErrorCode;
use duet_transport::{Padding, Side};
use tokio::time::sleep;

use super::Network;
use super::links::ProxySearch;
use crate::Failure;
use crate::api::Ping;

impl Network {
    /// Checks the links that calls have found in doubt, and a few others periodically. Without those, an operator that
    /// gets no uploads would find an isolated worker only when a round waits for it.
    pub(crate) async fn run_probes(self: Arc<Self>) -> Result<()> {
        let request_checks = async {
            loop {
                sleep(TIMING.probe_interval).await;
                self.probe_own_operator();
                self.probe_peer_operator();
                for side in [Side::Own, Side::Peer] {
                    let directory = self.view.get_directory(side);
                    self.update_routes(side, |routes, _| routes.retain_links(|id| directory.get_member(id).is_some()));
                }
            }
        };
        tokio::join!(self.run_checks(), request_checks).1
    }

    /// Refuses a request at once if it could only wait for a connection to the other operator.
    pub(crate) fn check_peer_links(&self) -> Result<(), Failure> {
        // This runs for every request, so the neighbors are ranked only if a link is faulty.
        let has_faulty_link = self.peer_routes.borrow().count_faulty_links() > 0;
        if has_faulty_link && self.list_peer_states().iter().all(|state| *state == LinkState::Broken) {
            return Err(Failure::new(ErrorCode::Unavailable, "this worker cannot connect to the other operator"));
        }
        Ok(())
    }

    /// Returns whether a check has found no route to one neighbor in the other operator, and no other neighbor answers.
    pub(crate) fn is_cut_off(&self) -> bool {
        let states = self.list_peer_states();
        states.contains(&LinkState::Broken)
            && states.iter().all(|state| matches!(state, LinkState::Late | LinkState::Broken))
    }

    /// Returns whether a neighbor in the other operator has answered within `peer_answer_lifetime`.
    pub(crate) fn has_peer_answer(&self) -> bool {
        let neighbors = self.list_neighbors(Side::Peer, |_| true);
        let routes = self.peer_routes.borrow();
        let answer_time = neighbors.iter().filter_map(|neighbor| routes.get_answer_time(neighbor.get_id())).max();
        answer_time.is_some_and(|time| self.get_time() < time + TIMING.peer_answer_lifetime)
    }

    /// Returns whether a neighbor can connect to this worker.
    pub(crate) async fn probe_inbound_link(&self) -> bool {
        let link = (Side::Own, self.identity.id);
        matches!(self.search_proxies(link, self.list_proxies(link)).await, ProxySearch::Found(_))
    }

    /// Fails if another process answers for this worker's address. Silence proves nothing, because not every network lets
    /// a machine call its own address.
    pub(crate) async fn check_own_address(&self) -> Result<(), AddressInUse> {
        let address = &self.identity.info.address;
        match self.client.call(Side::Own, address, Ping { padding: Padding::default() }, TIMING.min_hedge_delay).await {
            Ok((incarnation, _)) if incarnation != self.identity.incarnation => Err(AddressInUse(address.clone())),
            _ => Ok(()),
        }
    }

    /// Everyone also probes one worker that is cut off, if there is one. The primary believes only those who cannot reach it.
    fn probe_own_operator(&self) {
        let directory = self.view.get_directory(Side::Own);
        let others = directory.rotate_members(directory.locate_member(self.identity.id));
        let successors = others.filter(|member| member.id != self.identity.id && member.is_active());
        let cut_off = directory.members.iter().find(|member| member.state == WorkerState::Cordoned(Fault::Unreachable));
        let cut_off = cut_off.filter(|member| member.id != self.identity.id);
        let probe_count = self.own_routes.borrow().choose_probe_count();
        for member in successors.take(probe_count).chain(cut_off) {
            self.request_check((Side::Own, member.id));
        }
    }

    /// Probes one neighbor in the other operator, or all of them once a link has failed. If only proxies reach them, the
    /// fault is this worker's.
    fn probe_peer_operator(&self) {
        let count = if self.peer_routes.borrow().count_faulty_links() == 0 { 1 } else { usize::MAX };
        for neighbor in self.list_neighbors(Side::Peer, |_| true).iter().take(count) {
            self.request_check((Side::Peer, neighbor.get_id()));
        }
        let states = self.list_peer_states();
        let is_proxied = |state: &LinkState| matches!(state, LinkState::Rerouted(Route::Proxy(_)));
        if states.iter().any(is_proxied) && states.iter().all(|state| is_proxied(state) || *state == LinkState::Broken)
        {
            self.events.report_fault(self.identity.id, Fault::PeerUnreachable);
        }
    }

    fn list_peer_states(&self) -> Vec<LinkState> {
        let neighbors = self.list_neighbors(Side::Peer, |_| true);
        neighbors.iter().map(|neighbor| self.get_state((Side::Peer, neighbor.get_id()))).collect()
    }
}
