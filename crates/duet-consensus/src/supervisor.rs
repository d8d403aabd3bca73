//! Moves a replica through its phases, on the reports that it keeps collecting from its peers.

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    application::Application,
    blocking::spawn_blocking,
    directory::DataDirectory,
    member::Member,
    membership::reconcile_membership,
    monitor::run_monitor,
    network::{Network, VOTE_TIMEOUT},
    node::{Node, Phase},
    options::get_majority,
    report::Reports,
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
                Transition::Join(group) => self.create_member(group, false).await?,
                Transition::Create(group) => self.create_member(group, true).await?,
                Transition::Resume { store, term, log_floor } => self.start_member(store, term, log_floor).await?,
                Transition::Abandon => self.abandon_group().await?,
            }
        }
    }

    async fn wait_for_transition(&self) -> Result<Transition> {
        Ok(match self.node.get_phase() {
            Phase::Empty => self.wait_for_group().await,
            Phase::Recreating(group) => self.wait_for_majority(group).await,
            Phase::Restarting(store) => self.wait_for_restart_rule(store).await,
            Phase::Running(member) => tokio::select! {
                transition = self.maintain_group(&member) => transition,
                failure = run_monitor(&member, &self.node.primary_term, self.compaction_threshold_bytes) => {
                    match failure? {}
                }
            },
            Phase::Stopped => anyhow::bail!("the replica has stopped"),
        })
    }

    async fn wait_for_group(&self) -> Transition {
        loop {
            if let Some(group) = self.collect_reports(None).await.get_newest_group() {
                return Transition::Join(group);
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    /// Every group that has served had a majority of the addresses, so a majority's terms bound those of all of them.
    async fn wait_for_majority(&self, group: GroupId) -> Transition {
        loop {
            let reports = self.collect_reports(None).await;
            // An old copy of the directory can repeat a request that has been carried out.
            if let Some(store) = reports.iter_stores().find(|store| store.identity.group.nonce == group.nonce) {
                return Transition::Join(store.identity.group);
            }
            if reports.count_answers() >= get_majority(self.node.slot.count) {
                let terms = reports.iter_stores().map(|store| store.term.max(store.identity.group.first_term) + 1);
                return Transition::Create(GroupId { first_term: terms.fold(group.first_term, u64::max), ..group });
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn wait_for_restart_rule(&self, store: Store) -> Transition {
        let (identity, started_at) = (store.identity, Instant::now());
        let mut fence_term = None;
        loop {
            // Before this, a silent peer may still be collecting votes in an election that the disk has forgotten.
            let has_outlasted_votes = started_at.elapsed() > VOTE_TIMEOUT;
            let reports = self.collect_reports(fence_term.map(|term| (identity.group, term))).await;
            if reports.get_newest_group() > Some(identity.group) {
                return Transition::Abandon;
            }
            if reports.is_complete() || has_outlasted_votes {
                match restart::decide_restart(&identity, &reports, fence_term) {
                    Decision::Wait => {}
                    Decision::Fence { term } => fence_term = Some(term),
                    Decision::Start { term, log_floor } => return Transition::Resume { store, term, log_floor },
                }
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn maintain_group(&self, member: &Member) -> Transition {
        let group = member.store.identity.group;
        loop {
            let reports = self.collect_reports(None).await;
            if reports.get_newest_group() > Some(group) {
                return Transition::Abandon;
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
        let mut reports = Reports::collect(&node.client, &node.addresses, node.slot.index, fence).await;
        reports.0[node.slot.index] = node.build_report();
        let previous_reports = mem::replace(&mut *node.reports.write(), reports.clone());
        if reports.is_quorum_lost() && !previous_reports.is_quorum_lost() {
            tracing::error!("{}", crate::Problem::QuorumLost);
        }
        reports
    }

    /// A new ID has promised nothing, so the restart rule does not apply to it.
    async fn create_member(&self, group: GroupId, is_first_member: bool) -> Result<()> {
        let node_id = rand::random_range(RANDOM_NODE_IDS);
        tracing::info!(?group, node_id, is_first_member, "creating a store");
        let voters = is_first_member.then(|| [(node_id, self.node.slot.index)].into());
        let directory = self.directory.clone();
        let create_store = move || directory.create_store(group, node_id, voters).and_then(|()| directory.open_store());
        let store = spawn_blocking(create_store).await??;
        self.start_member(store, 0, None).await
    }

    async fn start_member(&self, store: Store, term: u64, log_floor: Option<LogId>) -> Result<()> {
        let node = &self.node;
        let _guard = node.term_lock.lock().await;
        store.log.raise_term(term).await?;
        let network =
            Network { client: node.client.clone(), addresses: node.addresses.clone(), identity: store.identity };
        let member = Member::start(store, network, self.application.clone(), log_floor).await?;
        tracing::info!(node_id = member.store.identity.node_id, term, "taking part in the group");
        *node.phase.write() = Phase::Running(Arc::new(member));
        Ok(())
    }

    async fn abandon_group(&self) -> Result<()> {
        tracing::warn!("a newer group supersedes this coordinator's group; joining it as a new member");
        self.close_store().await?;
        let (directory, application, state) =
            (self.directory.clone(), self.application.clone(), self.initial_state.clone());
        spawn_blocking(move || directory.supersede_store().and_then(|()| application.restore_snapshot(&state)))
            .await??;
        *self.node.phase.write() = Phase::Empty;
        Ok(())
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
    /// Create this group as its only voter.
    Create(GroupId),
    /// Take part again, within the limits of the restart rule.
    Resume { store: Store, term: u64, log_floor: Option<LogId> },
    /// Set the store aside, because its group is superseded.
    Abandon,
}
