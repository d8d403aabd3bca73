//! Which workers should hold the copies of a blob.

use super::membership::{Membership, Worker};
use crate::{WorkerId, WorkerInfo};

/// What is wrong with the copies of a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Defect {
    /// Active workers hold fewer than `copy_count`.
    MissingCopies,
    /// They are in fewer than `copy_count` zones, and another zone has a worker with space.
    SharedZone,
    /// Active workers hold more than `copy_count`, or a damaged one besides.
    SurplusCopies,
    /// This worker's copy is in its reserve, and would be surplus if a worker with space had another.
    CopyInReserve(WorkerId),
}

/// The active workers during one scan.
pub(super) struct Placement<'a> {
    membership: &'a Membership,
    copy_count: usize,
    workers_with_space: Vec<(WorkerId, &'a Worker)>,
    /// One worker with space from each zone, for at most `copy_count` zones.
    zones_with_space: Vec<&'a WorkerInfo>,
}

impl<'a> Placement<'a> {
    pub(super) fn new(membership: &'a Membership, copy_count: usize) -> Self {
        let workers = membership.workers.iter().filter(|(_, worker)| worker.is_active() && worker.load.has_space);
        let workers_with_space: Vec<_> = workers.map(|(id, worker)| (*id, worker)).collect();
        let mut zones_with_space = WorkerInfo::list_zones(workers_with_space.iter().map(|(_, worker)| &worker.info));
        zones_with_space.truncate(copy_count);
        Self { membership, copy_count, workers_with_space, zones_with_space }
    }

    /// Returns the most harmful defect of a blob with these `holders`, of which `reserve_holders` should be replaced.
    pub(super) fn find_defect(
        &self,
        holders: &[WorkerId],
        damaged_holders: &[WorkerId],
        mut reserve_holders: impl Iterator<Item = WorkerId>,
    ) -> Option<Defect> {
        let holders = self.list_active(holders);
        if holders.len() < self.copy_count {
            return Some(Defect::MissingCopies);
        }
        let infos = Vec::from_iter(holders.iter().map(|(_, worker)| &worker.info));
        if self.zones_with_space.iter().any(|zone| zone.adds_zone(&infos, self.copy_count)) {
            return Some(Defect::SharedZone);
        }
        if holders.len() + self.list_active(damaged_holders).len() > self.copy_count {
            return Some(Defect::SurplusCopies);
        }
        reserve_holders.find(|id| self.has_replacement(*id, &holders)).map(Defect::CopyInReserve)
    }

    /// Returns the number of tasks in one repair of `defect`, for a blob with these `holders`.
    pub(super) fn count_tasks(&self, defect: Defect, holders: &[WorkerId]) -> usize {
        match defect {
            Defect::MissingCopies => self.copy_count.saturating_sub(self.list_active(holders).len()),
            Defect::SharedZone | Defect::SurplusCopies | Defect::CopyInReserve(_) => 1,
        }
    }

    /// Returns the workers that are equally suitable for one more copy, however busy they are. A worker without space
    /// takes one only to replace its damaged copy, or if the blob `may_use_reserve`. Those in `failed_workers` come last.
    pub(super) fn list_targets(
        &self,
        defect: Defect,
        (holders, damaged_holders): (&[WorkerId], &[WorkerId]),
        failed_workers: &[WorkerId],
        may_use_reserve: bool,
    ) -> Vec<WorkerId> {
        let full_workers = match may_use_reserve {
            true => self.list_active(&self.membership.list_active_ids()),
            false => self.list_active(damaged_holders),
        };
        let full_workers = full_workers.into_iter().filter(|(_, worker)| !worker.load.has_space);
        let holders = self.list_active(holders);
        let rank_target = |(id, worker): (WorkerId, &Worker)| {
            let shares_zone = holders.iter().any(|(_, holder)| holder.info.shares_zone(&worker.info));
            let is_useful =
                holders.iter().all(|(holder, _)| *holder != id) && !(shares_zone && defect == Defect::SharedZone);
            let failure_index = failed_workers.iter().position(|failed| *failed == id);
            is_useful
                .then(|| ((failure_index, !worker.load.has_space, shares_zone, !damaged_holders.contains(&id)), id))
        };
        select_best(self.workers_with_space.iter().copied().chain(full_workers).filter_map(rank_target))
    }

    /// Returns the workers that are equally suitable to give up their copies. The rest still cover as many zones.
    pub(super) fn list_surplus_holders(
        &self,
        (holders, damaged_holders): (&[WorkerId], &[WorkerId]),
        failed_workers: &[WorkerId],
    ) -> Vec<WorkerId> {
        let holders = self.list_active(holders);
        let is_surplus = |(id, worker): &(WorkerId, &Worker)| {
            let others = Vec::from_iter(holders.iter().filter(|(other, _)| other != id).map(|(_, other)| &other.info));
            others.len() >= self.copy_count && !worker.info.adds_zone(&others, self.copy_count)
        };
        let candidates = holders.iter().copied().filter(is_surplus).chain(self.list_active(damaged_holders));
        select_best(
            candidates.map(|(id, worker)| {
                ((failed_workers.iter().position(|failed| *failed == id), worker.load.has_space), id)
            }),
        )
    }

    /// Returns whether a worker with space can replace `id` among `holders` without the loss of a zone.
    fn has_replacement(&self, id: WorkerId, holders: &[(WorkerId, &Worker)]) -> bool {
        let Some((_, replaced)) = holders.iter().find(|(holder, _)| *holder == id) else { return false };
        let others = holders.iter().filter(|(holder, _)| *holder != id).map(|(_, holder)| &holder.info);
        self.workers_with_space.iter().any(|(target, worker)| {
            holders.iter().all(|(holder, _)| holder != target)
                && !replaced.info.adds_zone(&Vec::from_iter(others.clone().chain([&worker.info])), self.copy_count)
        })
    }

    fn list_active(&self, ids: &[WorkerId]) -> Vec<(WorkerId, &'a Worker)> {
        let workers = ids.iter().filter_map(|id| Some((*id, self.membership.workers.get(id)?)));
        workers.filter(|(_, worker)| worker.is_active()).collect()
    }
}

/// Returns the workers that have the lowest rank.
fn select_best<R: Copy + Ord>(ranked: impl Iterator<Item = (R, WorkerId)>) -> Vec<WorkerId> {
    let ranked = Vec::from_iter(ranked);
    let best_rank = ranked.iter().map(|(rank, _)| *rank).min();
    ranked.into_iter().filter(|(rank, _)| Some(*rank) == best_rank).map(|(_, id)| id).collect()
}
