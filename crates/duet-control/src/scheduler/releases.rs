//! Keeps the latest [`Release`] on every worker, also when workers are replaced and no round follows.

use duet_ledger::Chain;
use duet_protocol::Round;

use super::Scheduler;
use super::membership::Worker;
use crate::{Release, WorkerCommand, WorkerId};

impl Scheduler {
    pub(super) fn add_reported_release(&mut self, id: WorkerId, release: Release) {
        self.releases.insert(release);
        if let Some(worker) = self.membership.workers.get_mut(&id) {
            worker.reported_release_round = Some(release.round);
        }
    }

    pub(super) fn add_durable_release(&mut self, id: WorkerId, round: Round) {
        if let Some(worker) = self.membership.workers.get_mut(&id) {
            worker.durable_release_round = Some(round);
        }
    }

    /// Has every worker record the latest release that a worker has reported or the chain has published. A later one of
    /// this term reaches them with its reduce plan.
    pub(super) fn distribute_release(&mut self, chain: &Chain) {
        let published = chain.get_latest_version().and_then(|latest| {
            Some(Release { round: latest.record.version.get_source_round()?, list_hash: latest.record.list.hash })
        });
        let latest = self.releases.last().copied().max(published);
        if let Some(release) = latest.filter(|_| latest > self.distributed_release) {
            self.distributed_release = latest;
            self.membership.broadcast_command(WorkerCommand::RecordRelease(release));
        }
    }

    /// Returns whether fewer than `copy_count` active workers have a durable record that is as late as that of `worker`.
    pub(super) fn is_release_needed(&self, worker: &Worker) -> bool {
        let round = worker.reported_release_round.max(worker.durable_release_round);
        let holders = self.membership.list_active().filter(|other| other.durable_release_round >= round);
        round.is_some() && holders.count() < self.policy.copy_count
    }
}
