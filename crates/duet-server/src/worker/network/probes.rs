//! Tests the links that no call is using, and summarizes all links for the primary.

use std::sync::Arc;

use anyhow::Result;
use duet_control::{AddressInUse, LinkReport, LinkState, TIMING, WorkerInfo};
use duet_protocol::http::ErrorCode;
use duet_transport::{Padding, Side};
use tokio::time::sleep;

use super::Network;
use super::links::has_link_fault;
use crate::Failure;
use crate::api::{BulkPing, Ping};

/// Enough to find a worker that answers if most do not, without a connection to each worker of a large operator.
const MAX_PEER_PROBE_COUNT: usize = 32;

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

    /// Returns this worker's row of the primary's table of links.
    pub(crate) fn create_link_report(&self) -> LinkReport {
        let neighbors = self.list_neighbors(Side::Peer, |_| true).iter().map(WorkerInfo::get_id).collect();
        self.own_routes.borrow().create_report(self.get_time(), &self.peer_routes.borrow(), neighbors)
    }

    /// Returns whether `size_bytes` reach a neighbor and return within `probe_interval`.
    pub(crate) async fn probe_transfer(&self, size_bytes: usize) -> bool {
        let Some(neighbor) = self.list_neighbors(Side::Own, |_| true).first().map(WorkerInfo::get_id) else {
            return true;
        };
        let request = BulkPing { padding: Padding::with_size(size_bytes) };
        self.call_worker(Side::Own, neighbor, request, TIMING.probe_interval).await.is_ok()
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

    /// Probes the next active workers in the directory. It also probes the first worker that is cordoned for its links,
    /// which tells the primary which workers are in the partition of that one, or the next few if it is cordoned itself.
    fn probe_own_operator(&self) {
        let directory = self.view.get_directory(Side::Own);
        let own_index = directory.locate_member(self.identity.id);
        let list_others = |index| directory.rotate_members(index).filter(|member| member.id != self.identity.id);
        let cordon_count = list_others(0).filter(|member| has_link_fault(member.state)).count();
        let probe_count = self.own_routes.borrow().choose_probe_count(cordon_count);
        let (index, count) = if has_link_fault(self.view.get_state()) { (own_index, probe_count) } else { (0, 1) };
        let cordoned = list_others(index).filter(|member| has_link_fault(member.state)).take(count);
        for member in list_others(own_index).filter(|member| member.is_active()).take(probe_count).chain(cordoned) {
            self.request_check((Side::Own, member.id));
        }
    }

    /// Probes one neighbor in the other operator, all of them once a link is late, and further workers once one is broken.
    fn probe_peer_operator(&self) {
        let mut targets = Vec::from_iter(self.list_neighbors(Side::Peer, |_| true).iter().map(WorkerInfo::get_id));
        let directory = self.view.get_directory(Side::Peer);
        let active =
            directory.rotate_members(directory.locate_member(self.identity.id)).filter(|member| member.is_active());
        let active = Vec::from_iter(active.map(|member| member.id));
        if active.iter().any(|id| self.is_link_broken(Side::Peer, *id)) {
            targets.extend(active.into_iter().take(MAX_PEER_PROBE_COUNT));
        } else if self.peer_routes.borrow().count_faulty_links() == 0 {
            targets.truncate(1);
        }
        targets.into_iter().for_each(|id| self.request_check((Side::Peer, id)));
    }

    fn list_peer_states(&self) -> Vec<LinkState> {
        let neighbors = self.list_neighbors(Side::Peer, |_| true);
        neighbors.iter().map(|neighbor| self.get_state((Side::Peer, neighbor.get_id()))).collect()
    }
}
