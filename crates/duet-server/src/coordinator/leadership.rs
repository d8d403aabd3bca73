//! Measures this coordinator's fitness, compares it with the others', and hands the leadership over when that is due.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use duet_consensus::{Replica, ReplicaRole, StateMachine};
use duet_control::{Handover, Impairment, Leadership, TIMING};
use duet_protocol::{Deployment, Party};
use duet_transport::{Client, Padding, Router, Side};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::listings::Listings;
use crate::api::{CheckIn, CheckInWithHelper, GetFitness};
use crate::check_in::{Clock, read_system_clock};
use crate::stall::StallMonitor;

pub(super) struct LeadershipMonitor<S> {
    pub(super) address: String,
    /// The other coordinators of this operator.
    sibling_addresses: Vec<String>,
    /// The helper's coordinators if this is the leader, and otherwise none. Only the leader opens connections.
    helper_addresses: Vec<String>,
    client: Client,
    replica: Replica<S>,
    start_time: Instant,
    leadership: Mutex<Leadership>,
    pub(super) clock: Clock,
    /// Wakes the term that a handover has ended.
    pub(super) handover_signal: Notify,
}

impl<S: StateMachine> LeadershipMonitor<S> {
    pub(super) fn new(
        deployment: &Deployment,
        party: Party,
        address: String,
        copy_count: usize,
        client: Client,
        replica: Replica<S>,
    ) -> Self {
        let mut sibling_addresses = deployment.get_profile(party).coordinators.clone();
        sibling_addresses.retain(|other| *other != address);
        let helper_addresses = match party {
            Party::Leader => deployment.get_profile(Party::Helper).coordinators.clone(),
            Party::Helper => Vec::new(),
        };
        let leadership = Mutex::new(Leadership::new(party, address.clone(), copy_count));
        let (start_time, clock) = (Instant::now(), Clock::default());
        Self {
            address,
            sibling_addresses,
            helper_addresses,
            client,
            replica,
            start_time,
            leadership,
            clock,
            handover_signal: Notify::new(),
        }
    }

    pub(super) fn create_router(self: &Arc<Self>) -> Router {
        let [for_workers, for_siblings, for_leader] = [(); 3].map(|()| self.clone());
        Router::new()
            .route(move |request| std::future::ready(Ok(for_workers.handle_check_in(request))))
            .route(move |GetFitness {}| {
                let fitness = for_siblings.leadership.lock().get_fitness();
                std::future::ready(Ok((fitness, read_system_clock().as_millis() as u64)))
            })
            .route(move |request| std::future::ready(Ok(for_leader.handle_leader_check_in(request))))
    }

    pub(super) async fn run(&self, stall_monitor: &StallMonitor, listings: &Listings) -> Result<()> {
        let siblings = join_all(self.sibling_addresses.iter().map(|address| self.poll_sibling(address)));
        let helpers = join_all(self.helper_addresses.iter().map(|address| self.check_in_with_helper(address)));
        tokio::join!(self.run_ticks(stall_monitor, listings), self.run_clock(), siblings, helpers);
        Ok(())
    }

    /// Transfers the leadership of a primary that is about to stop, which saves the timeout of an election.
    pub(super) async fn resign_leadership(&self) {
        let has_successor = || self.replica.get_primary_address().is_some_and(|address| address != self.address);
        let transfer = async {
            if self.is_primary() && !self.sibling_addresses.is_empty() {
                tracing::info!("transferring the leadership, because this coordinator stops");
                _ = self.replica.transfer_leadership(None).await;
                while !has_successor() {
                    sleep(TIMING.retry_delay).await;
                }
            }
        };
        _ = timeout(TIMING.handover_delay / 2, transfer).await;
    }

    /// Returns the impairments of each coordinator that has any.
    pub(super) fn list_impairments(&self) -> BTreeMap<String, Vec<Impairment>> {
        self.leadership.lock().list_impairments()
    }

    pub(super) fn handle_registration(&self, address: String) {
        self.leadership.lock().handle_registration(address);
    }

    fn handle_check_in(
        &self,
        CheckIn { address, unix_time_ms, was_answered, condition, padding }: CheckIn,
    ) -> (u64, Padding) {
        self.clock.record_reading(&address, unix_time_ms);
        if was_answered {
            self.leadership.lock().handle_worker_contact(self.start_time.elapsed(), address, condition);
        }
        (self.clock.get_unix_time().as_millis() as u64, padding)
    }

    fn handle_leader_check_in(&self, CheckInWithHelper { is_primary, was_answered }: CheckInWithHelper) -> bool {
        if was_answered {
            self.leadership.lock().handle_peer_contact(self.start_time.elapsed(), is_primary);
        }
        self.is_primary()
    }

    async fn run_ticks(&self, stall_monitor: &StallMonitor, listings: &Listings) {
        loop {
            let is_eligible = matches!(self.replica.get_status().role, ReplicaRole::Primary | ReplicaRole::Follower);
            let lacks_listings = !listings.is_complete();
            let handover = {
                let (mut leadership, now) = (self.leadership.lock(), self.start_time.elapsed());
                leadership.set_lacks_listings(lacks_listings);
                leadership.handle_tick(
                    now,
                    stall_monitor.get_stall_ms(),
                    self.replica.get_write_latency(),
                    is_eligible,
                );
                leadership.poll_handover(now, self.is_primary() && !self.sibling_addresses.is_empty())
            };
            if let Some(Handover { successor, cause }) = handover {
                tracing::warn!(successor, "transferring the leadership, because this coordinator {cause}");
                match self.replica.transfer_leadership(successor.as_deref()).await {
                    Ok(()) => self.handover_signal.notify_waiters(),
                    Err(error) => tracing::warn!(%error, "cannot transfer the leadership"),
                }
            }
            sleep(TIMING.tick_interval).await;
        }
    }

    async fn run_clock(&self) {
        loop {
            self.clock.record_reading(&self.address, read_system_clock().as_millis() as u64);
            self.clock.log_skew();
            sleep(TIMING.check_in_interval).await;
        }
    }

    async fn poll_sibling(&self, address: &str) {
        loop {
            let result = self.client.call(Side::Own, address, GetFitness {}, TIMING.check_in_timeout).await;
            if let Ok((fitness, unix_time_ms)) = result {
                self.clock.record_reading(address, unix_time_ms);
                self.leadership.lock().handle_fitness(self.start_time.elapsed(), address.to_owned(), fitness);
            }
            sleep(TIMING.fitness_interval).await;
        }
    }

    async fn check_in_with_helper(&self, address: &str) {
        let mut was_answered = false;
        loop {
            let request = CheckInWithHelper { is_primary: self.is_primary(), was_answered };
            let result = self.client.call(Side::Peer, address, request, TIMING.check_in_timeout).await;
            was_answered = result.is_ok();
            if let Ok(is_primary) = result {
                self.leadership.lock().handle_peer_contact(self.start_time.elapsed(), is_primary);
            }
            sleep(TIMING.fitness_interval).await;
        }
    }

    fn is_primary(&self) -> bool {
        self.replica.watch_primary_term().borrow().is_some()
    }
}
