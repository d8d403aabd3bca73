//! A coordinator: one replica of the ledger, which also drives the rounds while it is the primary.

mod abandonment;
mod acks;
mod approvals;
mod audited_head;
mod backfill;
mod catalog;
mod catch_up;
mod command_log;
mod commands;
mod cosigning;
mod device_counts;
pub(crate) mod embedded;
mod finality;
mod gate;
mod gateways;
mod leadership;
mod listings;
mod monitoring;
mod origin;
mod outcomes;
mod ownership;
mod peer;
mod proxy;
mod queries;
mod quorum;
mod record_pages;
mod refusal;
mod releases;
mod retention;
mod review;
mod round_age;
mod scheduling;
mod sealing_keys;
mod sessions;
mod settings;
mod signaled;
mod submissions;
mod term;
mod throughput;

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use approvals::ApprovalCopy;
pub use audited_head::write_audited_head;
use duet_consensus::{COMPACTION_THRESHOLD_BYTES, Replica, StateMachine, SyncTask};
use duet_control::{DeviceLimiter, EpochMeter};
use duet_ledger::{Chain, Ledger, LedgerError, LedgerSnapshot, LogEntry, Policy};
use duet_protocol::{Deployment, OperatorSecret, Party};
use duet_transport::{Client, Router, Side, bind_listener, serve_rpc};
use futures::FutureExt;
use leadership::LeadershipMonitor;
use listings::Listings;
use origin::DirectoryOrigin;
pub use origin::declare_restore;
pub use ownership::bind_coordinator_directory;
use parking_lot::Mutex;
use quorum::wait_for_term_end;
use term::PrimaryState;
use tokio::sync::watch;

use crate::api::{GetReplicaStatus, PrimaryMethod, WaitForPrimacy};
use crate::stall::StallMonitor;
use crate::{Monitor, NodeOptions, PrimaryClient};

const PRIMACY_POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs a coordinator until it is stopped, or its disk or its listener fails.
pub async fn run_coordinator(
    options: NodeOptions,
    policy: Policy,
    secret: OperatorSecret,
    monitor: Monitor,
) -> Result<()> {
    let NodeOptions { party, deployment, tls, data_directory, listen, address, source_address, stop_signal } = options;
    anyhow::ensure!(
        secret.derive_public_keys() == deployment.get_profile(party).keys,
        "the operator secret does not belong to the profile of the {party:?}"
    );
    bind_coordinator_directory(&data_directory, &deployment, party, &policy, &secret)?;
    let origin = DirectoryOrigin::open(&data_directory)?;
    let listener = bind_listener(listen)?;
    monitor.register_traffic(tls.get_traffic());
    let client = Client::new(tls.clone(), source_address);
    let addresses = deployment.get_profile(party).coordinators.clone();
    let group = duet_consensus::Options { directory: data_directory, address, addresses };
    let (coordinator, router) =
        Coordinator::start(party, deployment, policy, secret, (group, origin), client, COMPACTION_THRESHOLD_BYTES)
            .await?;
    let stall_monitor = StallMonitor::start()?;
    tokio::select! {
        result = serve_rpc(listener, tls, router) => result,
        result = coordinator.run(&stall_monitor, &monitor) => result,
        () = stop_signal.wait().then(|_| coordinator.leadership.resign_leadership()) => Ok(()),
    }
}

struct Coordinator {
    party: Party,
    deployment: Arc<Deployment>,
    policy: Policy,
    secret: OperatorSecret,
    replica: Replica<ReplicatedLedger>,
    client: Client,
    leadership: Arc<LeadershipMonitor<ReplicatedLedger>>,
    listings: Arc<Listings>,
    /// Reaches the other operator's primary.
    peer: PrimaryClient,
    /// Every coordinator measures, so that the result outlasts an election.
    epoch_meter: Mutex<EpochMeter>,
    approval_copy: ApprovalCopy,
    origin: DirectoryOrigin,
    /// Set while this coordinator is the primary.
    term: watch::Sender<Option<Arc<PrimaryState>>>,
}

impl Coordinator {
    async fn start(
        party: Party,
        deployment: Deployment,
        policy: Policy,
        secret: OperatorSecret,
        (group, origin): (duet_consensus::Options, DirectoryOrigin),
        client: Client,
        compaction_threshold_bytes: usize,
    ) -> Result<(Arc<Self>, Router)> {
        let (deployment, address) = (Arc::new(deployment), group.address.clone());
        let ledger = Ledger::new(deployment.clone(), party, secret.derive_identity_key(), &policy);
        let listings = Listings::new(group.directory.clone());
        let ledger = ReplicatedLedger::new(ledger, party, listings.clone());
        let (replica, raft_router) =
            Replica::start_with_compaction_threshold(group, client.clone(), ledger, compaction_threshold_bytes).await?;
        let leadership = Arc::new(LeadershipMonitor::new(
            &deployment,
            party,
            address,
            policy.copy_count,
            client.clone(),
            replica.clone(),
        ));
        let peer =
            PrimaryClient::new(client.clone(), Side::Peer, deployment.get_peer_profile(party).coordinators.clone());
        let term = watch::Sender::new(None);
        let coordinator = Arc::new(Self {
            party,
            deployment,
            policy,
            secret,
            replica,
            client,
            leadership,
            listings,
            peer,
            epoch_meter: Mutex::default(),
            approval_copy: ApprovalCopy::new(),
            origin,
            term,
        });
        let router = coordinator.create_router().merge(raft_router);
        Ok((coordinator, router))
    }

    async fn run(self: &Arc<Self>, stall_monitor: &StallMonitor, monitor: &Monitor) -> Result<()> {
        tokio::select! {
            error = self.replica.wait_for_failure() => Err(error),
            result = self.run_terms() => result,
            result = self.run_origin_update() => result,
            result = self.listings.run_saves() => result,
            never = Box::pin(self.run_listing_repair()) => match never {},
            result = self.leadership.run(stall_monitor, &self.listings) => result,
            never = self.run_device_count_recovery() => match never {},
            result = self.update_monitor(monitor) => result,
        }
    }

    fn create_router(self: &Arc<Self>) -> Router {
        let (term, replica) = (self.term.subscribe(), self.replica.clone());
        self.leadership
            .create_router()
            .route(move |_: WaitForPrimacy| {
                let mut term = term.clone();
                async move {
                    Ok(matches!(
                        tokio::time::timeout(PRIMACY_POLL_TIMEOUT, term.wait_for(Option::is_some)).await,
                        Ok(Ok(_))
                    ))
                }
            })
            .route(move |_: GetReplicaStatus| ready(Ok(replica.get_status())))
            .merge(self.create_device_count_router())
            .merge(self.approval_copy.create_router())
            .merge(proxy::create_router(&self.client))
            .merge(self.create_listing_router())
            .merge(self.route_ungated(PrimaryState::handle_get_upload_status))
            .merge(self.route_ungated(PrimaryState::handle_get_last_listing))
            .merge(self.route_ungated(PrimaryState::handle_register))
            .merge(self.route_ungated(|term, request| ready(term.scheduler.handle_report(request))))
            .merge(self.route_ungated(async |term, request| term.scheduler.handle_poll_commands(request).await))
            .merge(self.route_ungated(PrimaryState::handle_execute_calls))
            .merge(self.route_ungated(async |term, request| term.scheduler.handle_locate_blob(request).await))
            .merge(self.route_ungated(|term, request| ready(term.sealing_keys.handle_get_opening_seed(request))))
            .merge(self.route_ungated(PrimaryState::handle_read_list))
            .merge(self.route_ungated(PrimaryState::handle_get_final_version))
            .merge(self.route(PrimaryState::handle_get_final_head))
            .merge(self.route_ungated(PrimaryState::handle_get_height))
            .merge(self.route_ungated(PrimaryState::handle_confirm_quorum))
            .merge(self.route_ungated(PrimaryState::handle_get_records))
            .merge(self.route_ungated(PrimaryState::handle_get_models))
            .merge(self.route_ungated(PrimaryState::handle_get_final_manifest))
            .merge(self.route_ungated(PrimaryState::handle_confirm_version))
            .merge(self.route_ungated(PrimaryState::handle_list_final_models))
            .merge(self.route(PrimaryState::handle_get_operator_updates))
            .merge(self.route_ungated(PrimaryState::handle_get_final_status))
            .merge(self.route_ungated(PrimaryState::handle_configure))
            .merge(self.route_ungated(PrimaryState::handle_set_approval))
            .merge(self.route(PrimaryState::handle_get_catalog_status))
            .merge(self.route(PrimaryState::handle_propose_catalog_update))
            .merge(self.route(PrimaryState::handle_endorse_catalog_update))
            .merge(self.route_ungated(PrimaryState::handle_find_lost_data))
            .merge(self.route_ungated(PrimaryState::handle_list_lost_files))
            .merge(self.route_ungated(PrimaryState::handle_preview_abandonment))
            .merge(self.route_ungated(PrimaryState::handle_get_rebuild_inputs))
            .merge(self.route_ungated(PrimaryState::handle_get_loss_report))
            .merge(self.route_ungated(PrimaryState::handle_is_file_abandoned))
            .merge(self.route_ungated(PrimaryState::handle_remove_worker))
            .merge(self.route_ungated(PrimaryState::handle_resolve_block))
            .merge(self.route_ungated(PrimaryState::handle_confirm_ledger))
            .merge(self.route(PrimaryState::handle_list_record_pages))
            .merge(self.route(PrimaryState::handle_get_record_page))
            .merge(match self.party {
                Party::Leader => self
                    .route_ungated(async |term, request| term.proposer.handle_submit(request).await)
                    .merge(self.route_ungated(PrimaryState::handle_screen_uploads))
                    .merge(self.route(|term, request| ready(term.proposer.handle_seal_round(request)))),
                Party::Helper => self
                    .route_ungated(PrimaryState::handle_cosign)
                    .merge(self.route_ungated(PrimaryState::handle_replace_block))
                    .merge(self.route_ungated(PrimaryState::handle_exchange_status))
                    .merge(self.route(PrimaryState::handle_sign_retention))
                    .merge(self.route_ungated(PrimaryState::handle_get_checkpoint))
                    .merge(self.route_ungated(PrimaryState::handle_put_checkpoint)),
            })
    }

    /// Routes `M` to `handler` while this coordinator is the primary of a ledger that has caught up.
    fn route<M: PrimaryMethod, F>(&self, handler: fn(Arc<PrimaryState>, M) -> F) -> Router
    where
        F: Future<Output = Result<M::Output>> + Send + 'static,
    {
        self.route_ungated(move |term: Arc<PrimaryState>, request: M| async move {
            term.wait_until_synchronized().await?;
            handler(term, request).await
        })
    }

    /// Routes `M` to `handler` during a term. A call fails if its term ends first.
    ///
    /// The ledger may be an old copy, so `handler` must pass the [gate] itself before any answer that depends on that.
    fn route_ungated<M: PrimaryMethod, F>(
        &self,
        handler: impl Fn(Arc<PrimaryState>, M) -> F + Copy + Send + Sync + 'static,
    ) -> Router
    where
        F: Future<Output = Result<M::Output>> + Send + 'static,
    {
        let term = self.term.subscribe();
        Router::new().route(move |request: M| {
            let mut term = term.clone();
            async move {
                let Some(current) = term.borrow_and_update().clone() else { return Ok(None) };
                tokio::select! {
                    result = handler(current, request) => result.map(Some),
                    _ = term.changed() => Err(anyhow!("this coordinator is no longer the primary")),
                }
            }
        })
    }

    async fn run_terms(self: &Arc<Self>) -> Result<()> {
        let mut raft_term = self.replica.watch_primary_term();
        loop {
            let number = *raft_term.wait_for(Option::is_some).await?;
            tracing::info!(term = number, "became the primary");
            let term = Arc::new(PrimaryState::new(self.clone(), number));
            self.term.send_replace(Some(term.clone()));
            let get_primary_address = || self.replica.get_primary_address();
            let get_batch_interval = || term.scheduler.lock().get_batch_interval();
            tokio::select! {
                result = wait_for_term_end(&mut raft_term, number, get_primary_address, get_batch_interval) => result?,
                () = self.leadership.handover_signal.notified() => {}
                // Without the box, the layout of this future exceeds the compiler's recursion limit.
                _ = futures::future::join(term.record_audited_head(), Box::pin(term.run())) => {}
                () = Box::pin(term.run_approval_replication()) => {}
                () = term.run_backfill() => {}
            }
            self.term.send_replace(None);
            tracing::info!(term = number, "is no longer the primary");
        }
    }

    fn read_ledger<T>(&self, read: impl FnOnce(&Ledger) -> T) -> T {
        self.replica.read(|ledger| read(&ledger.ledger))
    }

    fn read_chain<T>(&self, read: impl FnOnce(&Chain) -> T) -> T {
        self.read_ledger(|ledger| read(ledger.get_chain()))
    }
}

struct ReplicatedLedger {
    ledger: Ledger,
    party: Party,
    /// Follows the leader's `ledger`, but is neither in a snapshot nor the same on every replica.
    device_limiter: Mutex<DeviceLimiter>,
    listings: Arc<Listings>,
}

impl ReplicatedLedger {
    fn new(ledger: Ledger, party: Party, listings: Arc<Listings>) -> Self {
        Self { device_limiter: Mutex::new(DeviceLimiter::new(ledger.get_chain())), ledger, party, listings }
    }
}

impl StateMachine for ReplicatedLedger {
    type Command = LogEntry;
    type Output = Result<(), LedgerError>;
    type Snapshot = LedgerSnapshot;

    fn apply(&mut self, entry: LogEntry) -> Result<Self::Output> {
        let result = self.ledger.apply(entry);
        self.listings.observe_chain(self.ledger.get_chain());
        if self.party == Party::Leader {
            self.device_limiter.get_mut().observe_ledger(&self.ledger);
        }
        match result {
            Err(error @ LedgerError::Diverged { .. }) => Err(error.into()),
            result => Ok(result),
        }
    }

    fn take_snapshot(&self) -> LedgerSnapshot {
        self.ledger.take_snapshot()
    }

    fn prepare_compaction(&self) -> SyncTask {
        let listings = self.listings.clone();
        Box::new(move || listings.sync_file())
    }

    fn restore_snapshot(&mut self, snapshot: LedgerSnapshot) -> Result<()> {
        self.ledger.restore_snapshot(snapshot)?;
        self.listings.observe_chain(self.ledger.get_chain());
        *self.device_limiter.get_mut() = DeviceLimiter::new(self.ledger.get_chain());
        Ok(())
    }
}
