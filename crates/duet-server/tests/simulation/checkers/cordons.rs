//! A worker that is repeatedly wrong is cordoned, and nothing that a phone sends gets a worker cordoned.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use duet_control::{Fault, WorkerStatus};

use duet_protocol::Round;
use duet_server::{MemoryFault, MemoryRegion};

use crate::topology::{NodeId, Topology};
use crate::trace::count_occurrence;

/// Two proven errors cordon a worker, but one error can span the time in which two rounds are open.
const MAX_WRONG_ROUNDS: usize = 5;

/// The first bits of a key, on which all its rows depend.
const KEY_ROOT_BITS: u64 = 128;

pub struct CordonChecker {
    topology: Arc<Topology>,
    /// Whether the run has had any fault of a node or a link.
    pub has_fault: bool,
    /// The workers that have been given a memory error.
    pub faulty_workers: BTreeSet<NodeId>,
    /// Those of them that are cordoned for it, which lasts an hour and so outlasts the error and the run.
    pub wrong_result_cordons: BTreeSet<NodeId>,
    last_fault: Option<MemoryFault>,
    /// The number of bits that each worker has flipped, and the rounds that were open then.
    flips: BTreeMap<NodeId, (u64, BTreeSet<Round>)>,
    /// The faults for which each worker has been cordoned, or would have been if its operator could spare it.
    cordons: BTreeMap<NodeId, BTreeSet<Fault>>,
}

impl CordonChecker {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self {
            topology,
            has_fault: false,
            faulty_workers: BTreeSet::new(),
            wrong_result_cordons: BTreeSet::new(),
            last_fault: None,
            flips: BTreeMap::new(),
            cordons: BTreeMap::new(),
        }
    }

    pub fn has_memory_fault(&self) -> bool {
        !self.faulty_workers.is_empty()
    }

    /// Records that `worker` has flipped `flip_count` bits in all, by the time that `round` is open.
    pub fn observe_flips(&mut self, worker: NodeId, fault: MemoryFault, flip_count: u64, round: Round) {
        self.last_fault = Some(fault);
        let (known_count, rounds) = self.flips.entry(worker).or_default();
        if std::mem::replace(known_count, flip_count) < flip_count && rounds.insert(round) {
            count_occurrence("round with a memory error");
        }
    }

    /// Call this at the end of a run whose only fault is a stuck bit, and in which `repeated_round_count` rounds needed a further
    /// pass for no other reason. Most bits of a key or an accumulator never reach a total, so flips alone prove nothing.
    pub fn check_repeated_errors(&self, repeated_round_count: usize) {
        let Some(fault) = self.last_fault else { return };
        let is_always_wrong = match fault.region {
            MemoryRegion::KeyBeforeChecksum => fault.bit_index < KEY_ROOT_BITS,
            region => matches!(region, MemoryRegion::Key | MemoryRegion::Shard),
        };
        for (worker, (_, rounds)) in &self.flips {
            let is_cordoned = self.cordons.get(worker).is_some_and(|faults| faults.contains(&Fault::WrongResult));
            let round_count = if is_always_wrong { rounds.len() } else { rounds.len().min(repeated_round_count) };
            assert!(
                is_cordoned || round_count <= MAX_WRONG_ROUNDS,
                "{worker:?} was wrong in {round_count} rounds with {fault:?}, and is not cordoned"
            );
        }
    }

    pub fn observe_workers(&mut self, workers: &[WorkerStatus]) {
        for status in workers {
            let Some(fault) = status.state.get_fault().or(status.deferred_fault) else { continue };
            let worker = *self.topology.nodes.iter().find(|node| node.get_address() == status.info.address).unwrap();
            assert!(self.has_fault, "{worker:?} is cordoned for {fault:?} in a run without faults");
            let is_justified = fault != Fault::WrongResult || self.faulty_workers.contains(&worker);
            assert!(is_justified, "{worker:?} is cordoned for wrong results, and has had no memory error");
            if status.state.get_fault() == Some(Fault::WrongResult) {
                self.wrong_result_cordons.insert(worker);
            }
            if self.cordons.entry(worker).or_default().insert(fault) {
                count_occurrence(format!("{fault:?} cordon"));
            }
        }
    }
}
