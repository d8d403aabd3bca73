//! The phones: which session starts when, and on which phone.

mod arrivals;
mod extra_round;
mod interceptor;
mod one_sided;
mod plan;
mod population;
mod pregenerated;
mod session;
mod shard;
mod slots;
mod updates;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use duet_client::{Connection, ConnectionOptions};
use duet_config::IssuerPair;
use duet_protocol::{Deployment, Round};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, sleep_until};

use self::arrivals::Arrivals;
use self::extra_round::ExtraRound;
pub use self::one_sided::OneSidedSender;
use self::plan::SessionPlan;
use self::population::Population;
use self::pregenerated::PregeneratedSession;
use self::session::SessionResult;
pub use self::shard::Shard;
use self::slots::Slots;
use crate::history::UploadKind;
use crate::random::{Stream, create_rng};
use crate::ratings::RatingGenerator;
use crate::recorder::Recorder;
use crate::scenario::{Pattern, Scenario};

/// With open arrivals, further sessions wait, and the wait counts as fetch time. An active session holds a socket and
/// about 0.4 MB.
const MIN_OPEN_SESSION_LIMIT: u32 = 4096;
/// Holds a whole request, which then leaves in the fewest packets.
const SEND_BUFFER_BYTES: usize = 256 << 10;

/// What the phones need to know about a cluster.
pub struct LoadTarget {
    /// The cluster's public file.
    pub deployment: Deployment,
    /// Signs the phones' tokens.
    pub token_issuer: IssuerPair,
    /// Required if the scenario has one-sided uploads.
    pub one_sided_sender: Option<OneSidedSender>,
    /// The round that is open when the run starts.
    pub first_round: Round,
}

/// What all sessions of one machine share.
pub(crate) struct Load {
    scenario: Scenario,
    shard: Shard,
    target: LoadTarget,
    recorder: Arc<Recorder>,
    /// One for each size of the catalog.
    ratings: Vec<RatingGenerator>,
    /// Holds the discovered workers and their health. Each session has its own sockets.
    connection: Connection,
    /// Carries the uploads that are cut off, which would otherwise make all phones avoid healthy workers.
    unreliable_connection: Connection,
    /// One slot for each session that is not waiting.
    slots: Arc<Slots>,
    /// This shard's part of the scenario's uploads. With an `extra_round`, it limits only the sessions in progress.
    quota: AtomicU64,
    /// Ends the load if there are several shards.
    extra_round: Option<ExtraRound>,
    /// The number of phones that wait for a seal.
    late_count: AtomicU64,
    /// For the first new phones, in their order.
    pregenerated_sessions: Vec<PregeneratedSession>,
}

impl Load {
    pub fn new(scenario: &Scenario, shard: Shard, target: LoadTarget, recorder: Arc<Recorder>) -> Result<Self> {
        let slot_count = shard.get_part(scenario.arrival.concurrency.into()).max(match scenario.arrival.pattern {
            Pattern::Closed => 1,
            Pattern::Poisson | Pattern::Burst => MIN_OPEN_SESSION_LIMIT.into(),
        }) as usize;
        let defaults = ConnectionOptions::default();
        let max_idle_connections = if scenario.phones.reconnect { 0 } else { defaults.max_idle_connections };
        let options = ConnectionOptions {
            max_idle_connections,
            max_worker_count: 32,
            send_buffer_bytes: SEND_BUFFER_BYTES,
            ..defaults
        };
        let min_round_size =
            duet_ledger::compute_min_round_size(target.deployment.get_parameters(), scenario.phones_per_round);
        let create_extra_round = || ExtraRound::new(scenario, shard, target.first_round, min_round_size);
        Ok(Self {
            scenario: scenario.clone(),
            shard,
            extra_round: (shard != Shard::WHOLE).then(create_extra_round).transpose()?,
            recorder,
            ratings: RatingGenerator::list_generators(scenario, target.deployment.get_parameters().learning.rule),
            connection: Connection::new(target.deployment.clone(), options)?,
            unreliable_connection: Connection::new(target.deployment.clone(), options)?,
            target,
            slots: Arc::new(Slots::new(slot_count)),
            quota: AtomicU64::new(shard.get_part(scenario.get_upload_count())),
            late_count: AtomicU64::new(0),
            pregenerated_sessions: Vec::new(),
        })
    }

    /// Finds the workers for any one-sided uploads.
    pub async fn discover_workers(&self) -> Result<()> {
        match self.target.one_sided_sender.as_ref().filter(|_| self.scenario.phones.one_sided > 0.0) {
            Some(sender) => sender.load_statuses().await.context("cannot list the workers for one-sided uploads"),
            None => Ok(()),
        }
    }

    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }

    /// Runs sessions until the load is complete or `deadline` passes, and returns whether it is complete.
    ///
    /// The phones have their own threads, no more than there are cores, so they delay neither the caller's timers nor
    /// the servers on the same machine.
    pub async fn run(mut self, deadline: Option<Instant>) -> Result<bool> {
        let population = Population::new(&self.scenario, self.shard, std::mem::take(&mut self.pregenerated_sessions));
        let core_count = count_cores();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(core_count.div_ceil(2)).max_blocking_threads(core_count).thread_name("phones");
        let runtime = BackgroundRuntime(Some(builder.enable_all().build()?));
        let task = runtime.0.as_ref().expect("the runtime is taken only when it is dropped").spawn(async move {
            let mut sessions = JoinSet::new();
            // Otherwise the task yields to thousands of sessions after a few dozen arrivals, and falls behind the schedule.
            let result = unconstrained(Arc::new(self).start_sessions(population, &mut sessions, deadline)).await;
            // A cancelled attempt records itself.
            sessions.shutdown().await;
            result
        });
        task.await?
    }

    /// Starts a session for each arrival while the acked uploads and those still expected fall short of the quota,
    /// or, with several shards, until the extra round is complete.
    async fn start_sessions(
        self: Arc<Self>,
        mut population: Population,
        sessions: &mut JoinSet<Result<SessionResult>>,
        deadline: Option<Instant>,
    ) -> Result<bool> {
        let mut rng = create_rng(self.scenario.seed, Stream::Sessions, self.shard.index.into());
        let mut arrivals = Arrivals::new(&self.scenario, self.shard, self.slots.clone());
        let mut published_version = self.recorder.published_version.subscribe();
        let mut unassigned_count = self.quota.load(Ordering::Relaxed);
        let mut could_start = true;
        while unassigned_count > 0 || !sessions.is_empty() {
            let round_size = self.scenario.phones_per_round.into();
            // The run grows only while the cluster keeps up, so a slow machine builds no backlog.
            let has_capacity = sessions.len() <= self.scenario.arrival.concurrency as usize;
            if has_capacity
                && unassigned_count <= round_size
                && self.recorder.waiting_fault_count.load(Ordering::Relaxed) > 0
            {
                self.quota.fetch_add(round_size, Ordering::Relaxed);
                unassigned_count += round_size;
            }
            let version = *published_version.borrow_and_update();
            let can_start = population.has_phone(version, unassigned_count);
            if !std::mem::replace(&mut could_start, can_start) {
                arrivals.skip_past_arrivals();
            }
            tokio::select! {
                biased;
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => return Ok(false),
                Some(result) = sessions.join_next() => match result?? {
                    SessionResult::Acked(phone, round) => population.add_phone(phone, round),
                    SessionResult::Failed => unassigned_count += 1,
                    SessionResult::EndedAsPlanned => {}
                },
                arrival = arrivals.wait_for_arrival(), if can_start => {
                    let phone = population.take_phone(version, unassigned_count, &mut rng);
                    let plan = SessionPlan::draw(&self.scenario, self.estimate_round(unassigned_count), &mut rng);
                    unassigned_count -= u64::from(plan.upload.is_some_and(UploadKind::may_be_listed));
                    sessions.spawn(self.clone().run_session(phone, plan, arrival));
                }
                _ = published_version.changed() => {}
            }
            if let Some(extra_round) = &self.extra_round {
                let max_session_count = if extra_round.is_complete() { 0 } else { self.quota.load(Ordering::Relaxed) };
                unassigned_count = max_session_count.saturating_sub(sessions.len() as u64);
            }
        }
        Ok(true)
    }

    /// Returns the round in which the next session is expected to upload. One shard of several cannot count ahead.
    fn estimate_round(&self, unassigned_count: u64) -> Round {
        let assigned_count = self.quota.load(Ordering::Relaxed) - unassigned_count;
        match self.extra_round {
            None => Round(self.target.first_round.0 + assigned_count / u64::from(self.scenario.phones_per_round)),
            Some(_) => self.get_open_round(),
        }
    }

    /// Returns the first round that is not known to be sealed.
    fn get_open_round(&self) -> Round {
        self.target.first_round.max(*self.recorder.open_round.borrow())
    }
}

pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A runtime that may be dropped inside another.
struct BackgroundRuntime(Option<Runtime>);

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
