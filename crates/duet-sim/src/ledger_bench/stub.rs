//! A worker that keeps a session with its primary and obeys every command, without storing or computing anything.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use duet_control::aggregation::{AggregationCommand, AggregationEvent, Assignment, Verification};
use duet_control::{
    Event, Registration, RoundStatus, Session, ShardBuild, Task, WorkerCommand, WorkerInfo, WorkerLoad,
};
use duet_dpf::UPDATE_BATCH_SIZE;
use duet_ledger::{BlobId, SegmentId};
use duet_local::LocalCluster;
use duet_protocol::{Party, Version, encode, hash_bytes};
use duet_server::api::{PollCommands, ReadList, Register, Report};
use duet_server::{EventQueue, PrimaryClient};
use duet_transport::{Role, RpcError, Side};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

use super::LedgerBenchmark;
use super::audit::Audit;

/// Longer than the primary holds any call.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(20);
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(super) struct StubWorker {
    /// Has its own connection, as a real worker does.
    pub(super) primary: PrimaryClient,
    info: WorkerInfo,
    load: Mutex<WorkerLoad>,
    status: watch::Sender<Option<Arc<RoundStatus>>>,
    blobs: Mutex<BTreeSet<BlobId>>,
    events: EventQueue,
    assignments: Mutex<Vec<Assignment>>,
    assignment_signal: Notify,
}

impl StubWorker {
    /// Returns the workers of `party`. Their addresses are names only, because coordinators never call a worker.
    pub(super) fn create_all(
        cluster: &LocalCluster,
        party: Party,
        benchmark: &LedgerBenchmark,
    ) -> Result<Vec<Arc<Self>>> {
        let create = |index: usize| {
            let addresses = cluster.get_deployment().get_profile(party).coordinators.clone();
            let address = format!("worker-{index}.invalid:7400");
            let uploads_per_second = benchmark.evaluations_per_second;
            Ok(Arc::new(Self {
                primary: PrimaryClient::new(cluster.get_rpc_client(party, Role::Worker)?, Side::Own, addresses),
                info: WorkerInfo { url: format!("https://{address}"), address, ..WorkerInfo::default() },
                load: Mutex::new(WorkerLoad { has_space: true, uploads_per_second, ..WorkerLoad::default() }),
                status: watch::Sender::new(None),
                blobs: Mutex::default(),
                events: EventQueue::default(),
                assignments: Mutex::default(),
                assignment_signal: Notify::new(),
            }))
        };
        (0..benchmark.worker_count).map(create).collect()
    }

    /// Registers, and registers again after any failed call. `replica` holds the second copy of each shard.
    pub(super) async fn run(self: Arc<Self>, replica: Arc<Self>, audit: Arc<Audit>) -> Result<()> {
        loop {
            let session = Session { worker: self.info.get_id(), nonce: rand::random() };
            let Err(error) = self.run_session(session, &replica, &audit).await;
            let _: RpcError = error.downcast()?;
            audit.lost_session_count.fetch_add(1, Ordering::Relaxed);
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the status once it admits uploads.
    pub(super) async fn wait_until_open(&self) -> Result<Arc<RoundStatus>> {
        let is_open = |status: &Arc<RoundStatus>| status.refusal.is_none() && status.next_version > Version(0);
        let status = self.status.subscribe().wait_for(|status| status.as_ref().is_some_and(is_open)).await?.clone();
        Ok(status.expect("the status is open"))
    }

    pub(super) fn get_status(&self) -> Option<Arc<RoundStatus>> {
        self.status.borrow().clone()
    }

    pub(super) fn store_blob(&self, blob: BlobId) {
        self.blobs.lock().insert(blob);
        self.events.push(Event::Stored(blob), !matches!(blob, BlobId::Segment(_)));
    }

    pub(super) fn claim_segment(&self, segment: SegmentId) {
        self.events.push(Event::Aggregation(AggregationEvent::Claimed(segment)), false);
    }

    async fn run_session(&self, session: Session, replica: &Self, audit: &Audit) -> Result<Infallible> {
        // A new session starts without accumulators, so the primary assigns their batches again.
        self.assignments.lock().clear();
        self.events.take();
        let (info, load, blobs) = (self.info.clone(), *self.load.lock(), self.blobs.lock().iter().copied().collect());
        let registration = Registration {
            session,
            info,
            incarnation: 0,
            cordon: None,
            cordon_period: None,
            role: Default::default(),
            range: Default::default(),
            load,
            blobs,
            accumulators: Vec::new(),
        };
        self.primary.call(Register { registration, record: Default::default() }, CALL_TIMEOUT).await??;
        tokio::select! {
            result = self.send_reports(session) => result,
            result = self.receive_commands(session, replica, audit) => result,
            never = self.evaluate_batches() => match never {},
        }
    }

    async fn send_reports(&self, session: Session) -> Result<Infallible> {
        loop {
            self.events
                .wait_until_due(self.get_status().map_or(Duration::ZERO, |status| status.get_batch_interval()))
                .await;
            let report = Report { session, load: *self.load.lock(), events: self.events.take() };
            self.primary.call(report, CALL_TIMEOUT).await?;
        }
    }

    async fn receive_commands(&self, session: Session, replica: &Self, audit: &Audit) -> Result<Infallible> {
        loop {
            for command in self.primary.call(PollCommands { session }, CALL_TIMEOUT).await? {
                match command {
                    WorkerCommand::SetStatus(status) => {
                        let previous = self.status.send_replace(Some(status.clone()));
                        if previous.is_none_or(|previous| previous.open_round != status.open_round) {
                            self.events.flush();
                        }
                    }
                    WorkerCommand::LoadModel(command) => {
                        self.load.lock().loaded_version = Some(command.version.record.version);
                        self.events.flush();
                    }
                    WorkerCommand::Aggregate(AggregationCommand::Evaluate(assignment)) => {
                        self.assignments.lock().push(assignment);
                        self.assignment_signal.notify_one();
                    }
                    WorkerCommand::Run(task) | WorkerCommand::Grow(task, _) => {
                        self.run_task(task, replica, audit).await?;
                        self.events.push(Event::TaskEnded(task), true);
                    }
                    WorkerCommand::DiscardWork => self.assignments.lock().clear(),
                    WorkerCommand::Delete(blob) => _ = self.blobs.lock().remove(&blob),
                    WorkerCommand::SetDirectory(_)
                    | WorkerCommand::SetPeerDirectory(_)
                    | WorkerCommand::SetPlan(_)
                    | WorkerCommand::SetPasses(_)
                    | WorkerCommand::RecordRelease(_)
                    | WorkerCommand::SetCordonPeriod(_)
                    | WorkerCommand::RequireMemory(_)
                    | WorkerCommand::Aggregate(_) => {}
                }
            }
        }
    }

    async fn run_task(&self, task: Task, replica: &Self, audit: &Audit) -> Result<()> {
        match task {
            Task::Build { version, index, base } => {
                let hash = hash_bytes(&encode(&(version, index)));
                let serving_shard = base.map(|_| BlobId::ServingShard { version, index, hash, has_reversal: false });
                let blobs = Vec::from_iter(serving_shard.into_iter().chain([BlobId::Shard { version, index, hash }]));
                let build = ShardBuild { version, index, base, blobs: blobs.clone(), gram_sums: None, quality: None };
                self.events
                    .push(Event::Aggregation(AggregationEvent::Built(Box::new(build), Verification::Checksum)), false);
                for blob in blobs {
                    self.store_blob(blob);
                    replica.store_blob(blob);
                }
            }
            Task::DeleteSurplus(blob) => {
                self.blobs.lock().remove(&blob);
                self.events.push(Event::Lost(blob), false);
            }
            Task::Restore(blob) => {
                if let BlobId::List { round, .. } = blob
                    && let Some(list) = self.primary.call(ReadList { round }, CALL_TIMEOUT).await?
                {
                    audit.record_list(&list)?;
                }
                self.store_blob(blob);
            }
        }
        Ok(())
    }

    /// Reports the batches of each pass after the time that the pass takes at the advertised rate.
    async fn evaluate_batches(&self) -> Infallible {
        loop {
            let (assignments, upload_count) = self.take_pass();
            if assignments.is_empty() {
                self.assignment_signal.notified().await;
                continue;
            }
            let uploads_per_second = self.load.lock().uploads_per_second;
            sleep(Duration::from_secs(upload_count as u64) / uploads_per_second).await;
            let open_round = self.get_status().map(|status| status.open_round);
            for Assignment { round, batch_index, .. } in assignments {
                self.events.push(
                    Event::Aggregation(AggregationEvent::Evaluated(round, batch_index)),
                    Some(round) < open_round,
                );
            }
        }
    }

    /// Removes the batches of the oldest round that fill one pass, and returns them with their number of uploads.
    fn take_pass(&self) -> (Vec<Assignment>, usize) {
        let mut assignments = self.assignments.lock();
        let oldest_round = assignments.iter().map(|assignment| assignment.round).min();
        let mut upload_count = 0;
        let pass = assignments.extract_if(.., |assignment| {
            let is_taken = Some(assignment.round) == oldest_round && upload_count < UPDATE_BATCH_SIZE;
            upload_count += if is_taken { assignment.uploads.count_uploads() } else { 0 };
            is_taken
        });
        (pass.collect(), upload_count)
    }
}
