//! Decides when the faults of one run start and end.
//!
//! `draw` chooses each fault within the limits for which the promises are made, and `effects` applies those that last.

mod draw;
mod effects;
mod images;

use std::time::Duration;

use duet_protocol::Party;
use duet_transport::Role;

use self::draw::FaultKind;
use self::effects::Effect;
pub use self::images::DiskImages;
use crate::system::get_time;
use crate::topology::{NodeId, PARTIES, Topology, choose, draw_duration};
use crate::trace::{count_occurrence, print_line};
use crate::world::World;

/// The kinds of passes and the methods at which a fault can be aimed. It then hits the node that runs one next,
/// or that node's primary.
const TRIGGERS: [&str; 13] = [
    "subtraction",
    "subtraction",
    "further",
    "further",
    "arrival",
    "Cosign",
    "Submit",
    "Register",
    "FinishRelay",
    "RepeatCheck",
    "GetTotal",
    "SumAccumulators",
    "StoreBlob",
];

pub struct Faults {
    /// No fault starts or lasts after this time.
    pub end_time: Duration,
    next_time: Duration,
    max_gap_ms: u64,
    /// Each run uses a random subset of the kinds, so that frequent faults do not mask the effects of others.
    kinds: Vec<FaultKind>,
    /// The run has one fault, which lasts to the end. The cluster must work around it.
    is_single: bool,
    /// Each run also has its own triggers, and its own share of faults that wait for one.
    triggers: [&'static str; 2],
    aim_probability: f64,
    /// The faults that wait for their triggers.
    aimed: Vec<(FaultKind, &'static str)>,
    /// Each effect, and the time at which it ends.
    active: Vec<(Effect, Duration)>,
    disk_budget: DiskBudget,
    /// The time and the height of the last rollback of each operator's ledger, until it has long been repaired.
    rollbacks: [Option<(Duration, usize)>; 2],
}

/// The losses of workers' disks that no confirmed data may depend on.
#[derive(Clone, Copy, Debug)]
enum DiskBudget {
    /// This many more, on either operator.
    Disks(u32),
    /// Any number on this operator.
    Operator(Party),
    /// None, but all copies of one file may be damaged, once.
    Reconstruction,
}

impl Faults {
    pub fn draw(topology: &Topology) -> Self {
        let probability = choose(&[0.1, 0.3, 0.6]);
        let profile = rand::random_range(0..20);
        let is_single = (1..=6).contains(&profile);
        let kinds = match profile {
            0 => Vec::new(),
            1 | 2 => vec![FaultKind::StuckBit],
            3..=6 => vec![choose(&FaultKind::LASTING)],
            7 | 8 => vec![FaultKind::FlipBit, FaultKind::StuckBit, choose(&FaultKind::ALL)],
            _ => {
                FaultKind::ALL.into_iter().filter(|_| rand::random_bool(probability)).chain([FaultKind::Kill]).collect()
            }
        };
        let faults = Self {
            end_time: draw_duration(25_000..70_000),
            next_time: draw_duration(0..8000),
            max_gap_ms: choose(&[2000, 6000, 12_000, 50_000]),
            kinds,
            is_single,
            triggers: [choose(&TRIGGERS[..4]), choose(&TRIGGERS)],
            aim_probability: choose(&[0.1, 0.4, 0.8]),
            aimed: Vec::new(),
            active: Vec::new(),
            disk_budget: match rand::random_range(0..5) {
                0 => DiskBudget::Reconstruction,
                1 | 2 => DiskBudget::Operator(choose(&PARTIES)),
                _ => DiskBudget::Disks(2 * topology.policy.copy_count as u32 - 1),
            },
            rollbacks: [None; 2],
        };
        print_line(format_args!("faults until {:?}: {:?}", faults.end_time, faults.kinds));
        faults
    }

    /// Returns whether one worker is wrong throughout the run, and nothing else fails.
    pub fn has_only_stuck_bit(&self) -> bool {
        self.kinds == [FaultKind::StuckBit]
    }
}

impl World {
    /// Starts and ends the faults that are due. `activities` are the passes and the requests that nodes have just begun.
    pub fn update_faults(&mut self, activities: &[(NodeId, String)]) {
        let now = get_time();
        let (count, mut has_changed) = (self.faults.active.len(), false);
        for (effect, _) in self.faults.active.extract_if(.., |(_, end_time)| now >= *end_time) {
            print_line(format_args!("FAULT ends: {effect:?}"));
        }
        let is_complete = self.faults.kinds.is_empty() || self.faults.is_single && count > 0;
        if now < self.faults.end_time && !is_complete {
            for (node, activity) in activities {
                let Some(index) = self.faults.aimed.iter().position(|(_, trigger)| trigger == activity) else {
                    continue;
                };
                let (kind, trigger) = self.faults.aimed.swap_remove(index);
                let primary =
                    self.find_primary(node.get_party()).filter(|_| kind.hits_coordinators() && rand::random());
                if self.start_fault(kind, primary.unwrap_or(*node)) {
                    count_occurrence(format!("fault during {trigger}"));
                    has_changed = true;
                }
            }
            if now >= self.faults.next_time {
                let max_gap_ms = if rand::random_bool(0.2) { 1000 } else { self.faults.max_gap_ms };
                self.faults.next_time = now + draw_duration(0..max_gap_ms);
                let kind = choose(&self.faults.kinds);
                if !self.faults.is_single && rand::random_bool(self.faults.aim_probability) {
                    self.faults.aimed.push((kind, choose(&self.faults.triggers)));
                } else {
                    has_changed |= self.start_fault(kind, self.choose_target(kind));
                }
            }
        }
        self.apply_effects(has_changed || count != self.faults.active.len());
    }

    fn choose_target(&self, kind: FaultKind) -> NodeId {
        let party = choose(&PARTIES);
        let coordinators = self.topology.list_nodes(party, Role::Coordinator);
        match rand::random_range(0..10) {
            0..=2 if kind.hits_coordinators() => self.find_primary(party).unwrap_or(coordinators[0]),
            3 if kind.hits_coordinators() => choose(&coordinators),
            _ => choose(&self.topology.list_nodes(party, Role::Worker)),
        }
    }

    /// Returns `false` if the fault would exceed the limits.
    fn start_fault(&mut self, kind: FaultKind, target: NodeId) -> bool {
        let is_applicable = target.get_role() == Role::Worker || kind.hits_coordinators();
        let Some(effect) = is_applicable.then(|| self.draw_fault(kind, target)).flatten() else { return false };
        // Some faults outlast the limits of the progress checker, so the cluster must work around them.
        let duration = match &effect {
            Effect::None => Duration::ZERO,
            _ if self.faults.is_single || rand::random_bool(0.15) => self.faults.end_time,
            _ => draw_duration(0..choose(&[500, 8000, 8000, 16_000])),
        };
        print_line(format_args!("FAULT {kind:?} at {target:?}, for {duration:?}: {effect:?}"));
        count_occurrence(format!("{kind:?} fault"));
        self.checkers.lock().cordons.has_fault = true;
        self.faults.active.push((effect, self.faults.end_time.min(get_time() + duration)));
        true
    }
}
