//! The commands that go to every worker: the other operator's directory, the status and published versions.

use std::sync::Arc;
use std::time::Duration;

use duet_ledger::Chain;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Party, Version};

use super::{Conditions, Scheduler, get_memory_parameters};
use crate::{ModelLocations, RoundStatus, WorkerCommand, WorkerRole, WorkerShortage};

/// A smaller change of the utilization causes no broadcast.
const UTILIZATION_STEP_PERCENT: u8 = 5;

impl Scheduler {
    /// Returns whether no active worker can connect to the other operator. No round can be published then, so both
    /// operators refuse uploads, even if the connections in the other direction work.
    pub fn is_cut_off(&self) -> bool {
        let mut workers = self.membership.list_active().peekable();
        workers.peek().is_some() && workers.all(|worker| worker.load.is_cut_off)
    }

    /// Returns whether the running workers have had the time to register. Before that, a lack of workers refuses no upload.
    pub fn is_registration_complete(&self, now: Duration, chain: &Chain) -> bool {
        chain.get_latest_version().is_none() || now >= self.get_registration_deadline()
    }

    pub(super) fn broadcast_conditions(&mut self, now: Duration, chain: &Chain, conditions: &Conditions) {
        if let Some(directory) = &conditions.peer_directory
            && self.peer_directory.as_ref() != Some(directory)
        {
            self.peer_directory = Some(directory.clone());
            self.membership.broadcast_command(WorkerCommand::SetPeerDirectory(directory.clone()));
        }
        let memory_shortage = self.assigner.describe_shortage(&self.membership.workers, &get_memory_parameters(chain));
        let refusal = match conditions.unavailability.or(memory_shortage.as_deref()) {
            Some(reason) => Some((ErrorCode::Unavailable, reason)),
            None if self.is_catching_up() => {
                Some((ErrorCode::Unavailable, "this operator is restoring its lost files"))
            }
            None if self.is_cut_off() => {
                Some((ErrorCode::Unavailable, "this operator's workers cannot connect to the other operator"))
            }
            None if chain.get_remaining_capacity(self.policy.round_size) == 0 => {
                Some((ErrorCode::Overloaded, "two sealed rounds await publication"))
            }
            // A session that started now would expire, and its phone would start the next while the shards are built.
            None if chain.get_next_geometry() != chain.get_geometry() => {
                Some((ErrorCode::Overloaded, "the growth of the catalog awaits publication"))
            }
            None => None,
        };
        let workers = self.membership.workers.values().map(|worker| (worker.state, worker.is_draining, &worker.load));
        // A new primary's directory is empty until the registration is complete.
        let shortage = WorkerShortage::find_among(workers, self.policy.copy_count)
            .filter(|_| !self.get_directory().members.is_empty());
        let upload_interval = self.policy.round_interval / chain.clamp_round_size(self.policy.round_size);
        // The uploads that a chain gains while it catches up are not new.
        let counted_interval = if conditions.is_synchronized { upload_interval } else { Duration::ZERO };
        self.upload_schedule.record_chain(now, chain, counted_interval);
        let status = Arc::new(RoundStatus {
            is_synchronized: conditions.is_synchronized,
            ledger_record: conditions.ledger_record.clone(),
            epoch: chain.get_epoch(),
            open_round: chain.get_open_round(),
            parameters: (&chain.get_parameters()).into(),
            min_base_version: chain.get_min_base_version(),
            full_check_version: chain.get_full_check_version(),
            library_phase: chain.get_library_phase(),
            awaits_app_rule: chain.awaits_app_rule(),
            first_unassigned_round: self.aggregation.evaluation.find_first_unassigned_round(chain),
            next_version: conditions.get_next_version(chain),
            serving_version: self.get_loaded_version().min(conditions.peer_loaded_version),
            refusal: refusal.map(|(code, reason)| (code, reason.into())),
            worker_shortage: shortage.or(conditions.peer_shortage),
            sealing_keys: conditions.sealing_keys.clone(),
            key_window: conditions.key_window,
            copy_count: self.policy.copy_count as u32,
            uses_deltas: self.policy.uses_deltas(chain),
            batch_interval_ms: self.get_batch_interval().as_millis() as u32,
            upload_interval_ns: upload_interval.as_nanos() as u64,
            is_ahead_of_schedule: self.upload_schedule.is_ahead(now),
            utilization_percent: self.measure_utilization(),
        });
        if self.status.as_ref() != Some(&status) {
            self.status = Some(status.clone());
            self.membership.broadcast_command(WorkerCommand::SetStatus(status));
        }
    }

    /// Returns [`RoundStatus::utilization_percent`].
    fn measure_utilization(&self) -> u8 {
        let average_role = |has_role: fn(WorkerRole) -> bool| {
            let workers = self.membership.list_active().filter(|worker| has_role(worker.role));
            let (sum, count) = workers
                .fold((0, 0), |(sum, count), worker| (sum + u32::from(worker.load.utilization_percent), count + 1));
            (sum / u32::max(count, 1)) as u8
        };
        if self.party == Party::Helper {
            return 0;
        }
        let percent = average_role(WorkerRole::serves_fetches).max(average_role(WorkerRole::evaluates_uploads));
        let previous = self.status.as_ref().map(|status| status.utilization_percent);
        previous.filter(|previous| previous.abs_diff(percent) < UTILIZATION_STEP_PERCENT).unwrap_or(percent)
    }

    pub(super) fn distribute_model(&mut self, chain: &Chain, conditions: &Conditions) {
        let Some(number) = conditions.get_next_version(chain).0.checked_sub(1).map(Version) else { return };
        let Some((version, manifest)) = chain.get_version(number).zip(chain.get_manifest(number)) else { return };
        if self.distributed_version.replace(number) == Some(number) {
            return;
        }
        let holders =
            manifest.list_serving_sources(number).iter().map(|blob| self.storage.get_holders(blob).to_vec()).collect();
        self.membership.broadcast_command(WorkerCommand::LoadModel(Arc::new(ModelLocations {
            version: version.clone(),
            manifest: manifest.clone(),
            holders,
        })));
    }
}
