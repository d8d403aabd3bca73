//! The state that a replica's handle, its supervisor and its RPC handlers share.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use anyhow::{Context, Result, bail, ensure};
use duet_transport::{Client, Router};
use parking_lot::RwLock;
use tokio::sync::{Mutex, watch};

use crate::{
    addresses::AddressTable,
    member::Member,
    network::{AppendEntries, Envelope, Heartbeat, Recipient, RequestVote, SnapshotChunk, TransferLeadership},
    options::Slot,
    report::{ForwardGetReport, GetReport, Report, ReportReply, Reports, StoreReport},
    storage::Store,
    types::{Encoded, GroupId, Vote},
};

/// Where a replica is in its life. Only the supervisor changes it.
#[derive(Clone)]
pub(crate) enum Phase {
    /// There is no store. The replica joins the newest group that a peer reports.
    Empty,
    /// The store may be an old copy. The replica only answers requests for reports.
    Restarting(Store),
    Running(Arc<Member>),
    Stopped,
}

impl Phase {
    pub(crate) fn get_store(&self) -> Option<&Store> {
        match self {
            Self::Restarting(store) => Some(store),
            Self::Running(member) => Some(&member.store),
            Self::Empty | Self::Stopped => None,
        }
    }
}

pub(crate) struct Node {
    pub(crate) slot: Slot,
    pub(crate) addresses: Arc<AddressTable>,
    pub(crate) client: Client,
    pub(crate) phase: RwLock<Phase>,
    /// Held while the term of a store without openraft changes, and while openraft starts on it.
    pub(crate) term_lock: Mutex<()>,
    /// Whether the directory holds a request for a recovery.
    pub(crate) requests_recovery: AtomicBool,
    /// The supervisor's latest round.
    pub(crate) reports: RwLock<Reports>,
    /// The address of another process with this index, which keeps this one from claiming it.
    pub(crate) duplicate_address: RwLock<Option<String>>,
    pub(crate) primary_term: watch::Sender<Option<u64>>,
}

impl Node {
    pub(crate) fn get_phase(&self) -> Phase {
        self.phase.read().clone()
    }

    pub(crate) fn get_member(&self) -> Option<Arc<Member>> {
        match &*self.phase.read() {
            Phase::Running(member) => Some(member.clone()),
            _ => None,
        }
    }

    /// Returns `None` once the replica has stopped: its disk is then unknown, not empty.
    pub(crate) fn build_report(&self) -> Option<Report> {
        let requests_recovery = self.requests_recovery.load(Ordering::Relaxed);
        let (store, is_running, log_floor) = match self.get_phase() {
            Phase::Stopped => return None,
            Phase::Empty => return Some(Report { store: None, requests_recovery }),
            Phase::Restarting(store) => (store, false, None),
            Phase::Running(member) => (member.store.clone(), true, member.get_log_floor()),
        };
        // The term is read before the log, so the log includes all that was accepted in earlier terms.
        let vote = store.log.get_vote();
        let term = vote.map_or(0, |vote| vote.leader_id.term);
        let store = StoreReport {
            identity: store.identity,
            term,
            latest_term: store.log.get_latest_term(),
            was_elected: vote == Some(Vote::new_committed(term, store.identity.node_id)),
            is_running,
            last_log_id: Encoded(store.get_last_log_id()),
            log_floor: Encoded(log_floor),
            membership: Encoded(store.get_membership()),
        };
        Some(Report { store: Some(store), requests_recovery })
    }

    pub(crate) fn build_router(self: &Arc<Self>) -> Router {
        let router = self.route(Router::new(), |node, request| async move { node.handle_get_report(request).await });
        let router = self.route(router, |node, ForwardGetReport(request)| async move {
            ensure!(request.slot.index < node.slot.count, "the coordinators' address lists differ");
            let address = node.addresses.get_address(request.slot.index);
            request.send(&node.client, &address).await.context("the coordinator does not answer")
        });
        let router = self.route_to_member(router, |member, request: AppendEntries| async move {
            member.handle_append(request).await
        });
        let router =
            self.route_to_member(
                router,
                |member, Heartbeat(request, _)| async move { member.handle_append(request).await },
            );
        let router = self
            .route_to_member(router, |member, request: RequestVote| async move { member.handle_vote(request).await });
        let router = self.route_to_member(router, |member, request: TransferLeadership| async move {
            member.handle_transfer(request).await
        });
        self.route_to_member(router, |member, request: SnapshotChunk| async move {
            member.handle_snapshot_chunk(request).await
        })
    }

    fn route_to_member<M, R>(self: &Arc<Self>, router: Router, handler: fn(Arc<Member>, M) -> R) -> Router
    where
        M: duet_transport::Method,
        R: Future<Output = Result<M::Response>> + Send + 'static,
    {
        self.route(router, move |node, Envelope { recipient, addresses, request }| async move {
            let member = node.get_recipient(recipient)?;
            node.addresses.check_claims(&addresses)?;
            let response = handler(member, request).await?;
            // A report that has answered a claim in the meantime may lack the effect of this request.
            node.addresses.check_claims(&addresses)?;
            Ok(response)
        })
    }

    fn route<M, R>(
        self: &Arc<Self>,
        router: Router,
        handler: impl Fn(Arc<Self>, M) -> R + Send + Sync + 'static,
    ) -> Router
    where
        M: duet_transport::Method,
        R: Future<Output = Result<M::Response>> + Send + 'static,
    {
        let node = self.clone();
        router.route(move |request| handler(node.clone(), request))
    }

    fn get_recipient(&self, recipient: Recipient) -> Result<Arc<Member>> {
        let Some(member) = self.get_member() else { bail!("the coordinator does not take part in a group yet") };
        let own = Recipient { group: member.store.identity.group, node_id: member.store.identity.node_id };
        ensure!(recipient == own, "the request is for {recipient:?}, but this is {own:?}");
        Ok(member)
    }

    async fn handle_get_report(self: Arc<Self>, request: GetReport) -> Result<ReportReply> {
        if request.slot != self.slot {
            tracing::warn!(expected = ?request.slot, actual = ?self.slot, "a peer has other coordinator addresses");
            bail!("the coordinators' address lists differ");
        }
        self.addresses.merge_claims(&request.addresses);
        // The table is read before the store, so the report includes all that was accepted without its claims.
        let (address, addresses) = (self.addresses.get_own_address().to_owned(), self.addresses.list_entries());
        if let Some((group, term)) = request.fence {
            // The task keeps the lock until the write is durable, even if the caller gives up.
            tokio::spawn(self.clone().raise_term(group, term)).await??;
        }
        Ok(ReportReply { report: self.build_report().context("the coordinator has stopped")?, address, addresses })
    }

    async fn raise_term(self: Arc<Self>, group: GroupId, term: u64) -> Result<()> {
        let _guard = self.term_lock.lock().await;
        let phase = self.get_phase();
        if phase.get_store().is_none_or(|store| store.identity.group != group || store.log.get_term() >= term) {
            return Ok(());
        }
        match phase {
            Phase::Running(member) => member.raise_term(term).await,
            Phase::Restarting(store) => Ok(store.log.raise_term(term).await?),
            Phase::Empty | Phase::Stopped => Ok(()),
        }
    }
}
