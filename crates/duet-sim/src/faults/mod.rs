//! Fires the faults of a scenario at their moments, and records when each was in force.

mod memory;
mod nodes;
mod random;
mod selection;
mod supervisor;
mod trigger;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use duet_consensus::Problem;
use duet_local::{LocalCluster, NodeId, NodeRole};
use duet_server::MemoryFault;
use futures::future::try_join_all;
use itertools::Itertools;
use rand::RngExt;
use tempfile::TempDir;
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use self::memory::BitFlip;
pub(crate) use self::memory::allow_memory_faults;
pub(crate) use self::nodes::NodeController;
use self::selection::FaultNodes;
pub(crate) use self::supervisor::supervise_nodes;
use crate::history::{FaultInterval, FaultPeers};
use crate::operators::{Operators, PROGRESS_TIMEOUT, retry_request};
use crate::random::{Stream, create_rng};
use crate::recorder::{Recorder, wait_until};
use crate::scenario::{Action, Fault, FaultSeries, Phase, Scenario};

const FLIP_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A fault that polls for its phase prolongs the run until it has seen this many rounds.
const MAX_POLLED_ROUND_COUNT: u64 = 30;

pub(crate) struct Injector<'a> {
    scenario: &'a Scenario,
    cluster: &'a LocalCluster,
    operators: &'a Operators,
    recorder: &'a Recorder,
    controller: Arc<NodeController>,
    /// Holds the saved disks. It is on the same file system as the nodes' disks.
    directory: &'a Path,
    /// The listed faults that wait for no phase and have not fired.
    unfired_count: watch::Sender<usize>,
    is_run_finished: watch::Sender<bool>,
    /// A recovery copies the other operator's ledger, so two must never overlap.
    recovery_lock: Mutex<()>,
}

/// A fault that is in force.
struct StartedFault {
    history_index: usize,
    bit_flip: Option<BitFlip>,
}

/// Returns 0 or 1, because all series and the random faults run as one.
fn count_series(scenario: &Scenario) -> usize {
    (!scenario.fault_series.is_empty() || scenario.random_faults.is_some()).into()
}

impl<'a> Injector<'a> {
    pub fn new(
        scenario: &'a Scenario,
        cluster: &'a LocalCluster,
        controller: Arc<NodeController>,
        directory: &'a Path,
        operators: &'a Operators,
        recorder: &'a Recorder,
    ) -> Self {
        let unfired_count = watch::Sender::new(scenario.faults.iter().filter(|fault| fault.at_phase.is_none()).count());
        recorder.waiting_fault_count.store(count_series(scenario), Ordering::Relaxed);
        let is_run_finished = watch::Sender::new(false);
        Self {
            scenario,
            cluster,
            operators,
            recorder,
            controller,
            directory,
            unfired_count,
            is_run_finished,
            recovery_lock: Mutex::default(),
        }
    }

    /// Returns when every fault has fired and, unless it is permanent, ended.
    pub async fn run_faults(&self) -> Result<()> {
        let listed_faults = self.scenario.faults.iter().enumerate().map(async |(index, fault)| {
            self.run_listed_fault(fault).await.with_context(|| format!("faults[{index}] on {} failed", fault.target))
        });
        tokio::try_join!(try_join_all(listed_faults), self.run_series()).map(drop)
    }

    /// Returns when every fault that waits for no phase has fired.
    pub async fn wait_until_fired(&self) {
        wait_until(&self.unfired_count, |count| *count == 0).await;
    }

    /// Declares that no round follows, so that a fault that still waits for a phase is an error.
    pub fn finish_run(&self) {
        self.is_run_finished.send_replace(true);
    }

    async fn run_listed_fault(&self, fault: &Fault) -> Result<()> {
        self.wait_for_progress(fault.at_progress / 2.0).await;
        let snapshot = self.save_disks(fault).await?;
        self.wait_for_progress(fault.at_progress).await;
        let nodes = match fault.at_phase {
            None => self.resolve_nodes(fault).await?,
            Some(phase) => tokio::select! {
                nodes = self.wait_for_phase(fault, phase) => nodes?,
                () = self.wait_for_last_round(phase) => bail!("it never fired"),
            },
        };
        let started = self.start_fault(fault, &nodes, snapshot).await?;
        self.unfired_count.send_modify(|count| *count -= usize::from(fault.at_phase.is_none()));
        self.end_fault(fault, &nodes, started).await?;
        // Listed faults may overlap, so even the wipe of one coordinator can lose a quorum.
        self.recover_lost_quorums(fault, &nodes.targets).await
    }

    /// Returns when the run has finished. Polling can miss `phase`, and the run then gets more rounds.
    async fn wait_for_last_round(&self, phase: Phase) {
        let extend_run = async {
            if matches!(phase, Phase::Reduce | Phase::Exchange) {
                let Recorder { waiting_fault_count, published_version, .. } = self.recorder;
                waiting_fault_count.fetch_add(1, Ordering::Relaxed);
                scopeguard::defer! { waiting_fault_count.fetch_sub(1, Ordering::Relaxed); }
                let last_version = published_version.borrow().0 + MAX_POLLED_ROUND_COUNT;
                wait_until(published_version, |version| version.0 >= last_version).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            () = extend_run => {}
            () = wait_until(&self.is_run_finished, |is_finished| *is_finished) => {}
        }
    }

    /// Runs the series and then the random faults, one at a time.
    async fn run_series(&self) -> Result<()> {
        let mut rng = create_rng(self.scenario.seed, Stream::Faults, 0);
        let random_faults = std::iter::from_fn(|| {
            let settings = self.scenario.random_faults.as_ref()?;
            let is_due = (self.recorder.get_time_us() as f64) < settings.run_seconds * 1e6;
            is_due.then(|| random::draw_fault(settings, &self.scenario.cluster, &mut rng))
        });
        for fault in self.scenario.fault_series.iter().flat_map(FaultSeries::list_faults).chain(random_faults) {
            let snapshot = self.save_disks(&fault).await?;
            // This shows that the cluster has recovered, and makes the saved disks stale.
            self.recorder.published_version.subscribe().changed().await?;
            let nodes = self.wait_for_phase(&fault, fault.at_phase.unwrap_or(Phase::Ingest)).await?;
            let started = self.start_fault(&fault, &nodes, snapshot).await?;
            self.end_fault(&fault, &nodes, started).await?;
            if nodes.is_outage(&self.scenario.cluster) {
                self.recover_lost_quorums(&fault, &nodes.targets).await?;
            }
            // Disks that are lost faster than they are refilled exceed what any cluster survives.
            self.cluster.wait_until_ready().await?;
        }
        self.recorder.waiting_fault_count.fetch_sub(count_series(self.scenario), Ordering::Relaxed);
        Ok(())
    }

    async fn wait_for_progress(&self, progress: f64) {
        let upload_count = self.scenario.get_upload_count() as f64;
        wait_until(&self.recorder.acked_count, |count| *count as f64 / upload_count >= progress).await;
    }

    /// For a restore, saves the disk of every node that the fault may hit.
    async fn save_disks(&self, fault: &Fault) -> Result<Option<TempDir>> {
        if fault.action != Action::Restore {
            return Ok(None);
        }
        let snapshot = TempDir::with_prefix_in("saved-", self.directory)?;
        let nodes = self.find_nodes(|node| fault.list_targets().any(|target| target.may_include(node)));
        let controller = self.controller.clone();
        let save =
            move || nodes.iter().try_for_each(|&node| controller.save_disk(node, snapshot.path())).map(|()| snapshot);
        spawn_blocking(save).await?.map(Some)
    }

    /// Returns when the fault is fully in force.
    async fn start_fault(&self, fault: &Fault, nodes: &FaultNodes, snapshot: Option<TempDir>) -> Result<StartedFault> {
        let (controller, arguments) = (self.controller.clone(), (fault.clone(), nodes.clone()));
        spawn_blocking(move || {
            controller.start_fault(&arguments.0, &arguments.1, snapshot.as_ref().map(TempDir::path))
        })
        .await??;
        let mut bit_flip = None;
        if let Some(region) = fault.memory {
            let fault_count = self.recorder.lock_history().faults.len() as u64;
            let bit_index =
                fault.bit.unwrap_or_else(|| create_rng(self.scenario.seed, Stream::Bits, fault_count).random());
            let memory_fault = MemoryFault { region, bit_index, is_persistent: fault.persistent };
            bit_flip = Some(BitFlip::start(self.cluster, &nodes.targets, memory_fault).await?);
        }
        let interval = FaultInterval {
            memory: fault.memory,
            action: fault.action,
            target: fault.list_targets().join(","),
            nodes: nodes.targets.clone(),
            peers: nodes.peers.clone().map(|nodes| FaultPeers { target: fault.list_peers().join(","), nodes }),
            start_us: self.recorder.get_time_us(),
            end_us: None,
            is_outage: fault.action.is_disabling() && nodes.is_outage(&self.scenario.cluster),
            is_leader_reachable: nodes.is_leader_reachable(),
        };
        eprintln!("{interval}");
        let faults = &mut self.recorder.lock_history().faults;
        faults.push(interval);
        Ok(StartedFault { history_index: faults.len() - 1, bit_flip })
    }

    /// Waits for the fault's duration and undoes it. A memory fault lasts at least until it has flipped a bit.
    async fn end_fault(&self, fault: &Fault, nodes: &FaultNodes, started: StartedFault) -> Result<()> {
        sleep(Duration::from_secs_f64(fault.duration_seconds.unwrap_or(0.0))).await;
        if let Some(bit_flip) = &started.bit_flip {
            self.wait_for_flip(bit_flip).await?;
        }
        if fault.duration_seconds.is_none() {
            return Ok(());
        }
        self.recorder.lock_history().faults[started.history_index].end_us = Some(self.recorder.get_time_us());
        if let Some(bit_flip) = started.bit_flip {
            bit_flip.stop().await?;
        }
        let (controller, fault, nodes) = (self.controller.clone(), fault.clone(), nodes.clone());
        spawn_blocking(move || controller.end_fault(&fault, &nodes)).await?
    }

    async fn wait_for_flip(&self, bit_flip: &BitFlip) -> Result<()> {
        let started_at = Instant::now();
        loop {
            // A series would otherwise add rounds for ever.
            let is_series_stuck = self.recorder.waiting_fault_count.load(Ordering::Relaxed) > 0
                && started_at.elapsed() >= PROGRESS_TIMEOUT;
            let is_last_query = *self.is_run_finished.borrow() || is_series_stuck;
            if bit_flip.has_fired().await? {
                return Ok(());
            }
            ensure!(!is_last_query, "it never fired: the worker produced no data of that kind");
            sleep(FLIP_POLL_INTERVAL).await;
        }
    }

    /// After a wipe, does what an administrator must: runs `duet recover` on a coordinator that asks for it.
    async fn recover_lost_quorums(&self, fault: &Fault, nodes: &[NodeId]) -> Result<()> {
        if fault.action != Action::Wipe || fault.duration_seconds.is_none() {
            return Ok(());
        }
        for &node in nodes.iter().filter(|node| node.role == NodeRole::Coordinator) {
            let admin = self.operators.get_admin(node.party);
            let lock_if_lost = async || {
                let guard = self.recovery_lock.lock().await;
                let Err(error) = admin.get_head().await else { return Ok(None) };
                let replica = admin.get_status().await?.coordinators.swap_remove(node.index).replica;
                match replica.and_then(|replica| replica.problem) {
                    Some(Problem::QuorumLost | Problem::NoGroup) => Ok(Some(guard)),
                    _ => Err(error),
                }
            };
            if let Some(_guard) = retry_request(lock_if_lost).await? {
                eprintln!("{:8.2} s  duet recover on {node}", self.recorder.get_time_us() as f64 / 1e6);
                let controller = self.controller.clone();
                spawn_blocking(move || controller.recover_ledger(node)).await??;
                retry_request(|| admin.get_head()).await.context("the ledger was not recovered")?;
            }
        }
        Ok(())
    }
}
