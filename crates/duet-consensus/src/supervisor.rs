//! Moves a replica through its phases, on the reports that it keeps collecting from its peers.

use std::{
    collections::{BTreeSet, HashMap},
    mem,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::join_all;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    application::Application,
    blocking::spawn_blocking,
    directory::{DataDirectory, get_unix_time},
    member::Member,
    membership::reconcile_membership,
    monitor::run_monitor,
    network::{Network, VOTE_TIMEOUT},
    node::{Node, Phase},
    recovery::{self, decide_recovery},
    report::{GetReport, ReportReply, Reports, collect_replies},
    restart::{self, Decision},
    storage::Store,
    types::{GroupId, LogId, NodeId},
};

/// The delay between two rounds of reports. Replacing a wiped member takes about three rounds.
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// A membership change that takes longer continues in openraft, while the supervisor collects new reports.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(2);
/// Random IDs avoid those of the first members, and stay exact in JSON readers that use doubles.
const RANDOM_NODE_IDS: std::ops::Range<NodeId> = 256..1 << 53;

pub(crate) struct Supervisor {
    pub(crate) node: Arc<Node>,
    pub(crate) directory: Arc<DataDirectory>,
    pub(crate) application: Arc<dyn Application>,
    /// The serialized state before the first command.
    pub(crate) initial_state: Vec<u8>,
    pub(crate) compaction_threshold_bytes: usize,
    /// Becomes true, or closes, when the replica must stop.
    pub(crate) stop_request: watch::Receiver<bool>,
}

impl Supervisor {
    /// Runs until a stop request or a failure, then releases the directory.
    pub(crate) async fn run(self) -> Result<()> {
        let result = self.run_phases().await;
        result.and(self.close_store().await)
    }

    /// A stop request interrupts the waiting within a phase, but never a transition.
    async fn run_phases(&self) -> Result<()> {
        let mut stop_request = self.stop_request.clone();
        loop {
            let transition = tokio::select! {
                transition = self.wait_for_transition() => transition?,
                _ = stop_request.wait_for(|is_requested| *is_requested) => return Ok(()),
            };
            match transition {
                Transition::Join(group) => self.join_group(group).await?,
                Transition::Create { first_term } => self.create_group(first_term).await?,
                Transition::DropRequest => self.drop_request().await?,
                Transition::Resume { store, term, log_floor } => self.start_member(store, term, log_floor).await?,
                Transition::Abandon => self.abandon_group().await?,
            }
        }
    }

    async fn wait_for_transition(&self) -> Result<Transition> {
        Ok(match self.node.get_phase() {
            Phase::Empty => self.wait_for_group().await,
            Phase::Restarting(store) => self.wait_for_restart_rule(store).await,
            Phase::Running(member) => tokio::select! {
                transition = self.maintain_group(&member) => transition?,
                failure = run_monitor(&member, &self.node.primary_term, self.compaction_threshold_bytes) => {
                    match failure? {}
                }
            },
            Phase::Stopped => anyhow::bail!("the replica has stopped"),
        })
    }

    async fn wait_for_group(&self) -> Transition {
        loop {
            let reports = self.collect_reports(None).await;
            if let Some(transition) = self.find_recovery(&reports).or(reports.get_current_group().map(Transition::Join))
            {
                return transition;
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    fn find_recovery(&self, reports: &Reports) -> Option<Transition> {
        match decide_recovery(self.node.slot.index, reports) {
            recovery::Decision::Wait => None,
            recovery::Decision::DropRequest => {
                self.node.requests_recovery.load(Ordering::Relaxed).then_some(Transition::DropRequest)
            }
            recovery::Decision::CreateGroup { first_term } => Some(Transition::Create { first_term }),
        }
    }

    /// Returns how a member of `group` must leave it, if it must. A recovery goes first, because it may need this store.
    fn find_group_change(&self, group: GroupId, reports: &Reports) -> Option<Transition> {
        self.find_recovery(reports).or((reports.get_current_group() != Some(group)).then_some(Transition::Abandon))
    }

    async fn wait_for_restart_rule(&self, store: Store) -> Transition {
        let (identity, started_at) = (store.identity, Instant::now());
        let (mut fence_term, mut claim) = (None, self.node.addresses.get_own_entry());
        loop {
            // Before this, a silent peer may still be collecting votes in an election that the disk has forgotten.
            let has_outlasted_votes = started_at.elapsed() > VOTE_TIMEOUT;
            let reports = self.collect_reports(fence_term.map(|term| (identity.group, term))).await;
            if let Some(transition) = self.find_group_change(identity.group, &reports) {
                return transition;
            }
            // Another process may have taken part with this index since the fence.
            if mem::replace(&mut claim, self.node.addresses.get_own_entry()) != claim {
                fence_term = None;
            }
            if reports.is_complete() || has_outlasted_votes {
                match restart::decide_restart(&identity, &reports, fence_term) {
                    Decision::Wait => {}
                    Decision::Fence { term } => fence_term = Some(term),
                    Decision::Start { term, log_floor } => {
                        // Every disk may be an old copy. The terms of later copies must not be used a second time.
                        let is_group_running = reports.iter_group(identity.group).any(|store| store.is_running);
                        let term = if is_group_running { term } else { term.max(get_unix_time().as_secs()) };
                        return Transition::Resume { store, term, log_floor };
                    }
                }
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn maintain_group(&self, member: &Member) -> Result<Transition> {
        let (group, addresses) = (member.store.identity.group, &self.node.addresses);
        loop {
            let reports = self.collect_reports(None).await;
            ensure!(addresses.has_claim(), "the coordinator at {} has replaced it", addresses.get_own_entry().address);
            if let Some(transition) = self.find_group_change(group, &reports) {
                return Ok(transition);
            }
            if member.has_diverged.load(Ordering::Relaxed) {
                return Ok(Transition::Abandon);
            }
            if reports.is_complete() {
                member.lower_log_floor(reports.get_newest_log_id(group));
            }
            if let Ok(Err(error)) = timeout(MEMBERSHIP_TIMEOUT, reconcile_membership(member, &reports)).await {
                tracing::debug!(%error, "cannot change the membership now");
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn collect_reports(&self, fence: Option<(GroupId, u64)>) -> Reports {
        let node = &self.node;
        // To start, a member may need the reports of all peers. Once it runs, it needs the links themselves.
        let is_starting = node.get_member().is_none();
        let replies = collect_replies(&node.client, &node.addresses, node.slot, fence, is_starting).await;
        if is_starting {
            self.claim_index(&replies).await;
        }
        let mut reports = Reports::from_replies(&node.addresses, replies);
        reports.0[node.slot.index] = node.build_report();
        let previous_reports = mem::replace(&mut *node.reports.write(), reports.clone());
        if reports.is_quorum_lost() && !previous_reports.is_quorum_lost() {
            tracing::error!("{}", crate::Problem::QuorumLost);
        }
        reports
    }

    /// Claims this process's index once a peer has answered, unless another process answers for it.
    async fn claim_index(&self, replies: &[Option<ReportReply>]) {
        let node = &self.node;
        let needs_claim = !node.addresses.has_claim() && (node.slot.count == 1 || replies.iter().any(Option::is_some));
        let duplicate_address = if needs_claim { self.find_duplicate(replies).await } else { None };
        if needs_claim && duplicate_address.is_none() {
            node.addresses.claim_index(get_unix_time().as_millis() as u64);
        }
        if mem::replace(&mut *node.duplicate_address.write(), duplicate_address.clone()).is_none()
            && let Some(address) = duplicate_address
        {
            tracing::error!("{}", crate::Problem::Duplicate(address));
        }
    }

    /// Returns the address of another process that answers where a peer expects this one.
    async fn find_duplicate(&self, replies: &[Option<ReportReply>]) -> Option<String> {
        let Node { addresses: table, slot, client, .. } = &*self.node;
        let entries = replies.iter().flatten().filter_map(|reply| reply.addresses.get(slot.index));
        let mut addresses: BTreeSet<_> = entries.map(|entry| entry.address.as_str()).collect();
        addresses.remove(table.get_own_address());
        let probes = addresses.into_iter().map(|address| GetReport::new(table, slot.index, None).send(client, address));
        // An old address may be another name of this process's socket.
        let mut responders = join_all(probes).await.into_iter().flatten().map(|reply| reply.address);
        responders.find(|address| address != table.get_own_address())
    }

    /// A new ID has promised nothing, so the restart rule does not apply to it.
    async fn join_group(&self, group: GroupId) -> Result<()> {
        let (node_id, directory) = (rand::random_range(RANDOM_NODE_IDS), self.directory.clone());
        tracing::info!(?group, node_id, "creating a store");
        let create_store = move || directory.create_store(group, node_id, None).and_then(|()| directory.open_store());
        self.start_member(spawn_blocking(create_store).await??, 0, None).await
    }

    /// The Unix time orders the group after those of which no disk is left.
    async fn create_group(&self, first_term: u64) -> Result<()> {
        let group = GroupId { first_term: first_term.max(get_unix_time().as_secs()), nonce: rand::random() };
        let (node_id, directory) = (rand::random_range(RANDOM_NODE_IDS), self.directory.clone());
        tracing::warn!(?group, node_id, "creating a new group, which continues this coordinator's log");
        self.reset_application().await?;
        let create_store = move || directory.create_group(group, node_id).and_then(|()| directory.open_store());
        self.start_member(spawn_blocking(create_store).await??, 0, None).await
    }

    async fn drop_request(&self) -> Result<()> {
        tracing::info!("the group has a quorum; dropping the request for a recovery");
        let directory = self.directory.clone();
        spawn_blocking(move || directory.remove_recreate_request()).await??;
        self.node.requests_recovery.store(false, Ordering::Relaxed);
        Ok(())
    }

    async fn start_member(&self, store: Store, term: u64, log_floor: Option<LogId>) -> Result<()> {
        let node = &self.node;
        let _guard = node.term_lock.lock().await;
        store.log.raise_term(term).await?;
        let network = Network {
            client: node.client.clone(),
            addresses: node.addresses.clone(),
            store: store.clone(),
            append_times: HashMap::new(),
        };
        let member = Member::start(store, network, self.application.clone(), log_floor).await?;
        tracing::info!(node_id = member.store.identity.node_id, term, "taking part in the group");
        *node.phase.write() = Phase::Running(Arc::new(member));
        Ok(())
    }

    async fn abandon_group(&self) -> Result<()> {
        tracing::warn!("the group has superseded this coordinator's log; joining it as a new member");
        self.reset_application().await?;
        let directory = self.directory.clone();
        spawn_blocking(move || directory.supersede_store()).await??;
        *self.node.phase.write() = Phase::Empty;
        Ok(())
    }

    /// Closes the store, and returns the application to its initial state.
    async fn reset_application(&self) -> Result<()> {
        self.close_store().await?;
        let (application, state) = (self.application.clone(), self.initial_state.clone());
        spawn_blocking(move || application.restore_snapshot(&state)).await?
    }

    async fn close_store(&self) -> Result<()> {
        let phase = mem::replace(&mut *self.node.phase.write(), Phase::Stopped);
        self.node.primary_term.send_if_modified(|term| term.take().is_some());
        if let Phase::Running(member) = &phase {
            member.stop().await;
        }
        let Some(store) = phase.get_store() else { return Ok(()) };
        let snapshot = store.snapshot.clone();
        spawn_blocking(move || snapshot.close()).await?;
        Ok(store.log.close().await?)
    }
}

enum Transition {
    /// Join this group as a learner with a new ID.
    Join(GroupId),
    /// Create a group as its only voter, with the log that this member has.
    Create { first_term: u64 },
    /// Delete this member's request for a recovery.
    DropRequest,
    /// Take part again, within the limits of the restart rule.
    Resume { store: Store, term: u64, log_floor: Option<LogId> },
    /// Set the store aside, because its group or its log is superseded.
    Abandon,
}
