//! The worker's session with its primary: reports go out, and commands come in.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::Result;
use duet_control::aggregation::ReducePlan;
use duet_control::{
    Event, GrowthInputs, Registration, Release, RoundStatus, Session, TIMING, Task, WorkerCommand, WorkerDirectory,
    WorkerLoad, WorkerState,
};
use duet_io::Backoff;
use duet_ledger::BlobId;
use duet_protocol::{Party, Version};
use duet_transport::{Client, Side};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::admission::AdmissionControl;
use super::aggregation::Aggregator;
use super::compute::Compute;
use super::endpoints::EndpointMonitor;
use super::events::EventQueue;
use super::fetch::{ServingTables, TableLoader};
use super::keyring::Keyring;
use super::ledger_record::LedgerRecorder;
use super::model_record::ModelRecorder;
use super::network::Network;
use super::pacing::PhonePacer;
use super::release_log::ReleaseLog;
use super::storage::Storage;
use super::utilization::UtilizationMeter;
use super::view::View;
use super::{Identity, Shared};
use crate::Monitor;
use crate::api::{PollCommands, Register, Report};
use crate::check_in::Clock;
use crate::gateway::Uplink;
use crate::monitor::WorkerMetrics;
use crate::stall::StallMonitor;

/// Reports the components' state, and passes each command to its component.
pub(crate) struct PrimarySession {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    keyring: Arc<Keyring>,
    releases: Arc<ReleaseLog>,
    recorder: Arc<LedgerRecorder>,
    model_recorder: Arc<ModelRecorder>,
    view: Arc<View>,
    events: Arc<EventQueue>,
    metrics: Arc<WorkerMetrics>,
    admission: Arc<AdmissionControl>,
    endpoint_monitor: Arc<EndpointMonitor>,
    client: Client,
    clock: Arc<Clock>,
    uplink: Arc<Uplink>,
    network: Arc<Network>,
    storage: Arc<Storage>,
    tables: Arc<ServingTables>,
    loader: Arc<TableLoader>,
    aggregator: Arc<Aggregator>,
    pacer: Arc<PhonePacer>,
    monitor: Monitor,
    stall_monitor: StallMonitor,
    utilization_meter: UtilizationMeter,
    tasks: Mutex<JoinSet<()>>,
}

impl PrimarySession {
    pub(crate) fn new(
        shared: &Shared,
        network: Arc<Network>,
        storage: Arc<Storage>,
        tables: Arc<ServingTables>,
        loader: Arc<TableLoader>,
        aggregator: Arc<Aggregator>,
        pacer: Arc<PhonePacer>,
    ) -> Self {
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            keyring: shared.keyring.clone(),
            releases: shared.releases.clone(),
            recorder: shared.recorder.clone(),
            model_recorder: shared.model_recorder.clone(),
            view: shared.view.clone(),
            events: shared.events.clone(),
            metrics: shared.metrics.clone(),
            admission: shared.admission.clone(),
            endpoint_monitor: shared.endpoint_monitor.clone(),
            client: shared.client.clone(),
            clock: shared.clock.clone(),
            uplink: shared.uplink.clone(),
            network,
            storage,
            tables,
            loader,
            aggregator,
            pacer,
            monitor: shared.monitor.clone(),
            stall_monitor: shared.stall_monitor.clone(),
            utilization_meter: shared.utilization_meter.clone(),
            tasks: Mutex::default(),
        }
    }

    /// Registers, and registers again after any failed call.
    pub(super) async fn run_sessions(self: Arc<Self>) -> Result<()> {
        let mut contact_time = Instant::now();
        let mut logged_error = String::new();
        let create_backoff = || Backoff::new(TIMING.retry_delay, TIMING.report_interval);
        let mut backoff = create_backoff();
        loop {
            let session = Session { worker: self.identity.id, nonce: rand::random() };
            let refuse_after_delay = async {
                tokio::time::sleep_until(
                    contact_time + TIMING.session_outage_delay + 4 * self.view.get_batch_interval(),
                )
                .await;
                self.view.set_disconnected();
                self.monitor.set_ready(false);
                std::future::pending().await
            };
            let registration = tokio::select! {
                result = self.register_session(session) => result,
                never = refuse_after_delay => never,
            };
            let error = match registration {
                Ok(()) => {
                    contact_time = Instant::now();
                    logged_error.clear();
                    backoff = create_backoff();
                    let Err(error) = tokio::select! {
                        result = self.send_reports(session, &mut contact_time) => result,
                        result = self.receive_commands(session) => result,
                    };
                    error
                }
                Err(error) => error,
            };
            if error.to_string() != logged_error {
                tracing::warn!(%error, "has no session with the primary");
                logged_error = error.to_string();
            }
            self.uplink.handle_session_end();
            // Hundreds of workers lose their sessions at the same moment, so they spread their registrations.
            backoff.wait(self.view.get_batch_interval().mul_f64(rand::random())).await;
        }
    }

    async fn register_session(&self, session: Session) -> Result<()> {
        self.network.check_own_address().await?;
        let record = self.recorder.get_record().await;
        // The registration covers all earlier events, and it is harmless if it also covers later ones about blobs.
        self.events.take();
        self.aggregator.report_builds(None);
        if let Some(release) = self.releases.get_latest() {
            self.events.push(Event::Released(release), true);
        }
        // These can fill several reports, so they come last.
        self.storage.store.report_damaged_copies();
        let registration = Registration {
            session,
            info: self.identity.info.clone(),
            incarnation: self.identity.incarnation,
            cordon: self.view.get_state().get_fault(),
            cordon_period: self.view.cordon_period.lock().map(|(period, time)| period.add_elapsed_time(time.elapsed())),
            role: self.view.get_role(),
            range: self.view.get_range(),
            load: self.measure_load(),
            blobs: self.storage.store.list_blobs(),
            accumulators: self.aggregator.first_pass.take_reports(),
        };
        let (admission, secrets) = self
            .uplink
            .call(Register { registration, record: Box::new(record) }, TIMING.session_call_timeout)
            .await??;
        self.keyring.set_secrets(secrets);
        for round in admission.discarded_rounds {
            tracing::info!(%round, "discarding an accumulator whose batches were reassigned");
            self.aggregator.first_pass.discard_rounds(|other| other == round);
        }
        Ok(())
    }

    async fn send_reports(&self, session: Session, contact_time: &mut Instant) -> Result<Infallible> {
        let mut reported_round = None;
        loop {
            self.events.wait_until_due(self.view.get_batch_interval()).await;
            // Damaged secrets end the session.
            self.keyring.get_secrets()?;
            if let Some(round) = self.releases.get_durable_round().filter(|round| Some(*round) != reported_round) {
                reported_round = Some(round);
                self.events.push(Event::ReleaseRecorded(round), false);
            }
            let mut events = self.events.take_batch();
            events.push(Event::Links(self.network.create_link_report()));
            events.push(Event::Transfers(self.network.take_transfers()));
            let report = Report { session, load: self.measure_load(), events };
            self.uplink.call(report, TIMING.report_timeout + 4 * self.view.get_batch_interval()).await?;
            *contact_time = Instant::now();
            self.update_readiness();
        }
    }

    async fn receive_commands(self: &Arc<Self>, session: Session) -> Result<Infallible> {
        loop {
            let mut garbage = Vec::new();
            for command in self.uplink.call(PollCommands { session }, TIMING.session_call_timeout).await? {
                match command {
                    WorkerCommand::SetStatus(status) => self.set_status(status),
                    WorkerCommand::SetDirectory(directory) => self.set_directory(directory),
                    WorkerCommand::SetPeerDirectory(directory) => _ = self.view.peer_directory.send_replace(directory),
                    WorkerCommand::SetPlan(plan) => self.set_plan(plan),
                    WorkerCommand::RecordRelease(release) => _ = self.releases.admit_release(release),
                    WorkerCommand::LoadModel(command) => self.model_recorder.receive_version(command),
                    WorkerCommand::SetPasses(passes) => self.aggregator.set_passes(passes),
                    WorkerCommand::Aggregate(command) => self.aggregator.handle_command(command),
                    WorkerCommand::Run(task) => self.start_task(task, None),
                    WorkerCommand::Grow(task, inputs) => self.start_task(task, Some(inputs)),
                    WorkerCommand::DiscardWork => {
                        self.abort_tasks();
                        self.aggregator.discard_work();
                    }
                    WorkerCommand::SetCordonPeriod(period) => {
                        *self.view.cordon_period.lock() = Some((period, Instant::now()))
                    }
                    WorkerCommand::Delete(blob) => garbage.push(blob),
                    WorkerCommand::RequireMemory(requirement) => {
                        _ = self.view.unmet_requirement.send_replace(Some(requirement))
                    }
                }
            }
            if !garbage.is_empty() {
                self.storage.store.start_deletion(garbage);
            }
            self.update_readiness();
        }
    }

    pub(super) fn abort_tasks(&self) {
        self.tasks.lock().abort_all();
    }

    fn start_task(self: &Arc<Self>, task: Task, growth: Option<Arc<GrowthInputs>>) {
        let mut tasks = self.tasks.lock();
        while tasks.try_join_next().is_some() {}
        tasks.spawn(self.clone().run_task(task, growth));
    }

    async fn run_task(self: Arc<Self>, task: Task, growth: Option<Arc<GrowthInputs>>) {
        let result = match task {
            Task::Restore(id) => self.restore_blob(id).await,
            Task::DeleteSurplus(id) => self.storage.delete_surplus_copy(id).await,
            Task::Build { version, index, base } => self.aggregator.run_build((version, index), base, growth).await,
        };
        if let Err(error) = result {
            tracing::warn!(?task, error = format!("{error:#}"), "a task failed");
        }
        self.events.push(Event::TaskEnded(task), true);
    }

    /// Copies the blob `id` to this worker's disk, or else computes it again.
    async fn restore_blob(&self, id: BlobId) -> Result<()> {
        let Err(error) = self.loader.restore_blob(id).await else { return Ok(()) };
        match self.aggregator.rebuilder.rebuild_blob(id).await {
            Ok(true) => Ok(()),
            Ok(false) => Err(error),
            Err(cause) => Err(cause.context(format!("{error:#}; its rebuild failed"))),
        }
    }

    fn set_plan(&self, plan: Arc<ReducePlan>) {
        if self.releases.admit_release(Release { round: plan.round, list_hash: plan.list_hash }) {
            self.aggregator.set_plan(plan);
        } else {
            tracing::warn!(round = %plan.round, "ignoring a plan that precedes or contradicts this worker's last release");
        }
    }

    fn set_directory(&self, directory: Arc<WorkerDirectory>) {
        if let Some(state) = directory.get_member(self.identity.id).map(|member| member.state)
            && self.view.state.send_replace(state) != state
        {
            match state.get_fault() {
                Some(fault) => tracing::warn!(reason = %fault, "this worker is cordoned"),
                None => tracing::info!(?state, "this worker's state changed"),
            }
        }
        if let Some(role) = directory.get_member(self.identity.id).map(|member| member.role)
            && self.view.role.send_replace(role) != role
        {
            self.compute.set_role(role);
            tracing::info!(?role, "this worker's role changed");
        }
        if let Some(range) = directory.get_member(self.identity.id).map(|member| member.range)
            && self.view.range.send_replace(range) != range
        {
            tracing::info!(%range, "this worker's range changed");
        }
        self.endpoint_monitor.record_directory(&directory);
        self.view.set_directory(directory.clone());
        self.uplink.set_directory(&directory);
    }

    fn set_status(&self, status: Arc<RoundStatus>) {
        let previous = self.view.status.send_replace(Some(status.clone()));
        self.aggregator.handle_status(status.next_version);
        // A primary ignores the builds of any version but its next, and a restored ledger reaches that after the registration.
        if previous.as_ref().is_some_and(|previous| previous.next_version != status.next_version) {
            self.aggregator.report_builds(Some(status.next_version));
        }
        if previous.as_ref().is_none_or(|previous| previous.key_window != status.key_window) {
            self.keyring.retain_keys(status.key_window);
        }
        if previous.is_none_or(|previous| previous.open_round != status.open_round) {
            self.events.flush();
        }
    }

    fn get_loaded_version(&self) -> Option<Version> {
        match self.view.get_role().serves_fetches() {
            true => self.tables.get_loaded_version(),
            false => self.aggregator.widths.get_loaded_version(),
        }
    }

    fn measure_load(&self) -> WorkerLoad {
        let [upload_report, token_report] = self.admission.outcome_monitor.create_reports(&self.view);
        let (utilization_percent, key_rates) = (self.utilization_meter)(self.metrics.get_key_counts());
        let load = WorkerLoad {
            has_space: self.storage.store.has_space(),
            is_out_of_space: self.storage.store.is_out_of_space(),
            free_disk_mib: (self.storage.store.get_free_bytes() >> 20).try_into().unwrap_or(u32::MAX),
            uploads_per_second: self.aggregator.first_pass.get_rate(),
            refusal_delay_ms: self.pacer.get_refusal_delay().as_millis() as u32,
            utilization_percent,
            key_rates,
            loaded_version: self.get_loaded_version(),
            disk_time_ms: self.storage.store.get_disk_time().as_millis().try_into().unwrap_or(u32::MAX),
            stall_ms: self.stall_monitor.get_stall_ms(),
            connection_count: self.network.count_connections() as u32,
            is_cut_off: self.network.is_cut_off(),
            memory_bytes: self.identity.memory_bytes,
            thread_bytes: duet_control::memory::compute_thread_bytes(self.compute.get_thread_count()),
            upload_report,
            token_report,
            is_certificate_expired: self.clock.find_agreed_time().is_some_and(|now| self.client.is_expired_at(now)),
            endpoint_state: self.endpoint_monitor.get_state(),
        };
        self.metrics.disk_time_seconds.set(f64::from(load.disk_time_ms) / 1000.0);
        self.metrics.stall_seconds.set(f64::from(load.stall_ms) / 1000.0);
        self.metrics.utilization.set(f64::from(load.utilization_percent) / 100.0);
        self.metrics.outbound_connections.set(load.connection_count.into());
        self.metrics.faulty_links.set(self.network.count_faulty_links() as i64);
        self.metrics.has_space.set(load.has_space.into());
        self.metrics.loaded_version.set(load.loaded_version.map_or(-1, |version| version.0 as i64));
        self.metrics.stored_bytes.set(self.storage.store.get_stored_bytes() as i64);
        load
    }

    /// A cordoned or draining worker is not ready, so that a load balancer sends it no phones. Any other stays ready while
    /// uploads are refused, because it can still answer fetches and say why.
    fn update_readiness(&self) {
        let Ok(status) = self.view.get_status() else { return };
        let count_members = |side| self.view.get_directory(side).members.len();
        let has_peers = count_members(Side::Own) >= status.copy_count as usize
            && (self.identity.party == Party::Helper || count_members(Side::Peer) > 0);
        // Until a directory lists this worker, its state is only the default.
        let is_listed = self.view.get_directory(Side::Own).get_member(self.identity.id).is_some();
        if self.view.get_state() != WorkerState::Active {
            self.monitor.set_ready(false);
        } else if is_listed && has_peers && status.sealing_keys.is_some() && self.get_loaded_version().is_some() {
            self.monitor.set_ready(true);
        }
    }
}
