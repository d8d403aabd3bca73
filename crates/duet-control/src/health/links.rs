//! Chooses the workers that stay active from the links that they report.
//!
//! Two workers conflict if either has no route to the other. A partition is a maximal set of workers without a conflict,
//! and the best partition stays active. A link that nobody has tested counts as working.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::Party;

use super::Fault;
use crate::{TIMING, WorkerId};

/// Bounds the time of a choice if most workers conflict with most others.
const MAX_PARTITION_COUNT: usize = 8;

/// One worker's row of the [`LinkTable`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkReport {
    /// The workers of its operator that it reaches neither directly nor through another worker.
    pub unreachable_workers: Vec<WorkerId>,
    /// Its neighbors in the other operator that have just answered it without a proxy.
    pub answering_peers: Vec<WorkerId>,
    /// All of those neighbors, if none has answered since a direct link to the other operator failed.
    pub silent_peers: Vec<WorkerId>,
    /// Whether the other operator has been answering it for so long that all pings of an earlier outage have timed out.
    pub has_stable_peers: bool,
}

/// What the choice needs to know of a registered worker besides its links.
#[derive(Clone, Copy, Debug, Default)]
pub struct Candidate {
    /// The fault for which it is cordoned, or would be if its operator could spare it.
    pub fault: Option<Fault>,
    /// Whether it is being drained.
    pub is_draining: bool,
    /// See [`WorkerLoad::has_space`](crate::WorkerLoad::has_space).
    pub has_space: bool,
}

impl Candidate {
    fn is_usable(&self) -> bool {
        !self.is_draining && self.fault.is_none_or(Fault::is_link_fault)
    }
}

type Partition = BTreeSet<WorkerId>;

/// The latest [`LinkReport`] of each worker of one operator.
pub struct LinkTable {
    party: Party,
    copy_count: usize,
    /// Each report with the time of its arrival.
    reports: BTreeMap<WorkerId, (Duration, LinkReport)>,
    /// When the chosen partition last reached the other operator.
    peer_contact_time: Duration,
}

impl LinkTable {
    /// Returns a table without reports.
    pub fn new(party: Party, copy_count: usize, now: Duration) -> Self {
        Self { party, copy_count, reports: BTreeMap::new(), peer_contact_time: now }
    }

    /// Replaces the row of the worker `id`.
    pub fn record_report(&mut self, now: Duration, id: WorkerId, report: LinkReport) {
        self.reports.insert(id, (now, report));
    }

    /// Returns the `candidates` that should not be active because of their links, each with the reason.
    ///
    /// A worker of the chosen partition is excluded only if another reaches a peer that it does not, so an outage of the
    /// other operator excludes nobody.
    pub fn find_faults(
        &mut self,
        now: Duration,
        candidates: &BTreeMap<WorkerId, Candidate>,
    ) -> BTreeMap<WorkerId, Fault> {
        self.reports.retain(|id, (time, _)| candidates.contains_key(id) && now < *time + TIMING.link_report_lifetime);
        let partitions = self.list_partitions(candidates).into_iter();
        let chosen = partitions.max_by_key(|partition| self.rank_partition(now, partition, candidates));
        let chosen = chosen.unwrap_or_else(|| candidates.keys().copied().collect());
        if self.reaches_peer(&chosen) {
            self.peer_contact_time = now;
        }
        let stable_reports = self.list_reports(&chosen).filter(|report| report.has_stable_peers);
        let reachable_peers = BTreeSet::from_iter(stable_reports.flat_map(|report| &report.answering_peers));
        let find_fault = |(id, candidate): (&WorkerId, &Candidate)| {
            if !chosen.contains(id) {
                return Some((*id, Fault::Unreachable));
            }
            let is_cordoned = candidate.fault == Some(Fault::PeerUnreachable);
            let mut silent_peers = self.reports.get(id)?.1.silent_peers.iter();
            silent_peers
                .any(|peer| is_cordoned || reachable_peers.contains(peer))
                .then_some((*id, Fault::PeerUnreachable))
        };
        candidates.iter().filter_map(find_fault).collect()
    }

    /// Orders partitions by whether they can store an upload, whether they reach the other operator, and their sizes.
    /// The number of workers without a fault comes first, so that a later report reverses no choice between equals.
    fn rank_partition(
        &self,
        now: Duration,
        partition: &Partition,
        candidates: &BTreeMap<WorkerId, Candidate>,
    ) -> impl Ord + use<> {
        let usable = partition.iter().map(|id| &candidates[id]).filter(|candidate| candidate.is_usable());
        let active_count = usable.clone().filter(|candidate| candidate.fault.is_none()).count();
        let can_store = usable.clone().filter(|candidate| candidate.has_space).count() >= self.copy_count;
        // If the operators have chosen partitions that do not reach each other, only one of them may change.
        let waits_for_helper = self.party == Party::Leader
            && active_count == 0
            && now < self.peer_contact_time + TIMING.leader_partition_change_delay;
        // Of two workers in conflict, a proxy has failed to reach the one that is reported.
        let report_count: usize = self.list_reports(partition).map(|report| report.unreachable_workers.len()).sum();
        (can_store, self.reaches_peer(partition) && !waits_for_helper, active_count, usable.count(), report_count)
    }

    /// Returns one partition around each usable worker that has a conflict and is in no earlier partition.
    fn list_partitions(&self, candidates: &BTreeMap<WorkerId, Candidate>) -> Vec<Partition> {
        let mut conflicts = BTreeMap::<WorkerId, BTreeSet<WorkerId>>::new();
        for (&id, (_, report)) in &self.reports {
            for &target in report.unreachable_workers.iter().filter(|target| candidates.contains_key(target)) {
                conflicts.entry(id).or_default().insert(target);
                conflicts.entry(target).or_default().insert(id);
            }
        }
        let mut order = Vec::from_iter(conflicts.keys().copied());
        order.sort_by_key(|id| (!candidates[id].is_usable(), candidates[id].fault.is_some(), conflicts[id].len()));
        let mut partitions = Vec::<Partition>::new();
        while let Some(&first) = order.iter().find(|id| partitions.iter().all(|partition| !partition.contains(id)))
            && partitions.len() < MAX_PARTITION_COUNT
        {
            let excluded = list_excluded(first, &order, &conflicts);
            partitions.push(candidates.keys().copied().filter(|id| !excluded.contains(id)).collect());
        }
        partitions
    }

    fn reaches_peer(&self, partition: &Partition) -> bool {
        self.list_reports(partition).any(|report| !report.answering_peers.is_empty())
    }

    fn list_reports(&self, partition: &Partition) -> impl Iterator<Item = &LinkReport> {
        partition.iter().filter_map(|id| Some(&self.reports.get(id)?.1))
    }
}

/// Grows a partition from `first`, and returns the workers outside it. The next member is the one that excludes the fewest
/// further workers, then the one with the most conflicts that are already excluded, then the first in `order`.
fn list_excluded(
    first: WorkerId,
    order: &[WorkerId],
    conflicts: &BTreeMap<WorkerId, BTreeSet<WorkerId>>,
) -> BTreeSet<WorkerId> {
    let (mut remaining, mut excluded) = (order.to_vec(), BTreeSet::new());
    let mut shared_counts = BTreeMap::<WorkerId, usize>::new();
    let mut next = Some(first);
    while let Some(member) = next {
        for other in conflicts[&member].iter().filter(|other| excluded.insert(**other)) {
            conflicts[other].iter().for_each(|id| *shared_counts.entry(*id).or_default() += 1);
        }
        remaining.retain(|id| *id != member && !excluded.contains(id));
        next = remaining.iter().copied().min_by_key(|id| {
            let shared_count = shared_counts.get(id).copied().unwrap_or(0);
            (conflicts[id].len() - shared_count, Reverse(shared_count))
        });
    }
    excluded
}
