//! The commands that go to every worker: directories, the status, published versions and reduce plans.

use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use duet_ledger::{BlobId, Chain};
use duet_protocol::http::ErrorCode;

use super::{Conditions, Scheduler};
use crate::{ModelLocations, ReducePlan, RoundStatus, WorkerCommand};

impl Scheduler {
    /// Sends `command` to every worker, and keeps it for those that register later.
    pub(super) fn broadcast_command(&mut self, command: WorkerCommand) {
        self.membership.workers.values_mut().for_each(|worker| worker.send_now(command.clone()));
        self.broadcasts.retain(|earlier| discriminant(earlier) != discriminant(&command));
        self.broadcasts.push(command);
    }

    pub(super) fn broadcast_conditions(&mut self, chain: &Chain, conditions: &Conditions) {
        if let Some(directory) = &conditions.peer_directory
            && self.peer_directory.as_ref() != Some(directory)
        {
            self.peer_directory = Some(directory.clone());
            self.broadcast_command(WorkerCommand::SetPeerDirectory(directory.clone()));
        }
        let refusal = match conditions.unavailability {
            Some(reason) => Some((ErrorCode::Unavailable, reason)),
            None if self.is_catching_up() => {
                Some((ErrorCode::Unavailable, "this operator is restoring its lost files"))
            }
            None if chain.get_remaining_capacity(self.policy.round_size) == 0 => {
                Some((ErrorCode::Overloaded, "two sealed rounds await publication"))
            }
            None => None,
        };
        let status = Arc::new(RoundStatus {
            epoch: chain.get_epoch(),
            open_round: chain.get_open_round(),
            next_version: chain.get_next_version(),
            serving_version: self.get_loaded_version().min(conditions.peer_loaded_version),
            refusal: refusal.map(|(code, reason)| (code, reason.into())),
            sealing_keys: conditions.sealing_keys.clone(),
            copy_count: self.policy.copy_count as u32,
            batch_interval_ms: self.get_batch_interval().as_millis() as u32,
        });
        if self.status.as_ref() != Some(&status) {
            self.status = Some(status.clone());
            self.broadcast_command(WorkerCommand::SetStatus(status));
        }
    }

    pub(super) fn distribute_model(&mut self, chain: &Chain) {
        let Some(version) = chain.get_latest_version() else { return };
        let number = version.record.version;
        if self.distributed_version.replace(number) == Some(number) {
            return;
        }
        let manifest = chain.get_manifest(number).expect("the latest model is retained").clone();
        let holders = BlobId::list_shards(number, &manifest.shards)
            .map(|blob| self.storage.get_holders(&blob).to_vec())
            .collect();
        self.broadcast_command(WorkerCommand::LoadModel(Arc::new(ModelLocations {
            version: version.clone(),
            manifest,
            holders,
        })));
    }

    /// Sends the reduce plan if it has changed, and returns whether the next version can be built.
    pub(super) fn prepare_build(&mut self, now: Duration, chain: &Chain) -> bool {
        let Some(round) = chain.get_next_version().get_source_round() else {
            let is_imported = chain.get_deployment().get_parameters().initial_model_hash.is_some();
            // The first workers of a large cluster would otherwise hold every shard, and serve it to all the others.
            let are_workers_joining = now < self.join_time + 8 * self.get_batch_interval();
            return !is_imported
                && !are_workers_joining
                && self.membership.directory.list_active().len() >= self.policy.copy_count;
        };
        let Some(sealed) = chain.get_sealed_round(round) else { return false };
        let Some(members) = self.evaluation.list_members(round) else {
            self.plan = None;
            return false;
        };
        let plan = Arc::new(ReducePlan {
            round,
            multiset_hash: sealed.multiset_hash,
            members: members.keys().copied().collect(),
        });
        if self.plan.as_ref() != Some(&plan) {
            for (&id, &multiset_hash) in members {
                let command = WorkerCommand::VerifyAccumulator(round, multiset_hash);
                self.membership.workers.entry(id).and_modify(|worker| worker.send_now(command));
            }
            self.plan = Some(plan.clone());
            self.broadcast_command(WorkerCommand::SetPlan(plan));
        }
        true
    }
}
