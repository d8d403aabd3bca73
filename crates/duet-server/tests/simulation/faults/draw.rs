//! Draws one fault, and carries out the part of it that happens at once.

use std::collections::BTreeSet;
use std::time::Duration;

use duet_protocol::{Party, SealingKeyId};
use duet_server::{MemoryFault, MemoryRegion};
use duet_transport::Role;
use rand::seq::IteratorRandom;

use super::DiskBudget;
use super::effects::Effect;
use crate::disk::DiskMode;
use crate::network::Bottleneck;
use crate::system::{get_time, skip_days};
use crate::topology::{NodeId, choose, draw_duration, get_other_party};
use crate::trace::count_occurrence;
use crate::world::World;

/// No message is in flight for longer: its delay, and the time for which a cut link holds it.
const MESSAGE_LIFETIME: Duration = Duration::from_millis(crate::network::MAX_DELAY_MS + 10_000);

const MONTH_SECONDS: i64 = 30 * 86_400;

macro_rules! define_kinds {
    ($($(#[$doc:meta])* $name:ident),+ $(,)?) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum FaultKind { $($(#[$doc])* $name),+ }

        impl FaultKind {
            pub const ALL: [Self; [$(Self::$name),+].len()] = [$(Self::$name),+];
        }
    };
}

define_kinds! {
    Kill,
    PowerLoss,
    OperatorPowerLoss,
    Pause,
    /// The process runs for a moment every second or so.
    Throttle,
    SlowKernels,
    HangDisk,
    FailDisk,
    SlowDisk,
    FillDisk,
    WipeDisk,
    RestoreDisk,
    CorruptFile,
    WipeAllWorkers,
    /// All coordinators of an operator get their disks of one earlier time.
    RollBackLedger,
    /// All coordinators of an operator lose their disks, and the administrator creates a new group.
    RecoverLedger,
    CutLink,
    Partition,
    CutOperators,
    LossyNetwork,
    /// One worker has little bandwidth.
    SlowLink,
    /// The operators have little bandwidth between them.
    NarrowLink,
    SkewClock,
    PauseRounds,
    Drain,
    RotateKey,
    /// Days pass on every wall clock, so that the HPKE keys change or expire.
    SkipDays,
    FlipBit,
    StuckBit,
}

impl FaultKind {
    /// The faults after which a node or a link stays faulty. Partitions have the most variants.
    pub const LASTING: [Self; 12] = [
        Self::PowerLoss,
        Self::Pause,
        Self::Throttle,
        Self::HangDisk,
        Self::FailDisk,
        Self::SlowDisk,
        Self::SlowLink,
        Self::NarrowLink,
        Self::CutLink,
        Self::Partition,
        Self::Partition,
        Self::Partition,
    ];

    pub fn hits_coordinators(self) -> bool {
        use FaultKind::*;
        !matches!(self, SlowKernels | SlowLink | FillDisk | CorruptFile | Drain | FlipBit | StuckBit)
    }
}

impl World {
    /// Returns the lasting effect of the fault, or `None` if it would exceed the limits.
    pub(super) fn draw_fault(&mut self, kind: FaultKind, target: NodeId) -> Option<Effect> {
        let party = target.get_party();
        let operator: Vec<_> = self.topology.nodes.iter().copied().filter(|node| node.get_party() == party).collect();
        let draw_targets = || if rand::random_bool(0.2) { operator.clone() } else { vec![target] };
        Some(match kind {
            FaultKind::Kill => self.stop_nodes(vec![target], false),
            FaultKind::PowerLoss => self.stop_nodes(vec![target], true),
            FaultKind::OperatorPowerLoss => self.stop_nodes(operator, true),
            FaultKind::Pause => Effect::Paused(draw_targets()),
            FaultKind::Throttle => Effect::Throttled(draw_targets(), draw_duration(300..3000)),
            FaultKind::SlowKernels => Effect::SlowKernels(target, choose(&[10, 100])),
            FaultKind::HangDisk => Effect::Disk(target, DiskMode::Hung),
            FaultKind::FailDisk => Effect::Disk(target, DiskMode::Failing),
            FaultKind::SlowDisk => Effect::Disk(target, DiskMode::Slow(draw_duration(100..4000))),
            FaultKind::FillDisk => Effect::Disk(target, DiskMode::Full),
            FaultKind::WipeDisk | FaultKind::RestoreDisk | FaultKind::CorruptFile => {
                self.damage_disks(kind, vec![target])?
            }
            FaultKind::WipeAllWorkers => self.damage_disks(kind, self.topology.list_nodes(party, Role::Worker))?,
            FaultKind::RollBackLedger | FaultKind::RecoverLedger => self.lose_ledger(kind, party)?,
            FaultKind::CutLink => {
                let others = Vec::from_iter(self.topology.nodes.iter().copied().filter(|node| *node != target));
                Effect::CutLink(draw_cuts(&[target], &[choose(&others)]))
            }
            FaultKind::Partition => self.draw_partition(target),
            FaultKind::CutOperators => {
                let others =
                    Vec::from_iter(self.topology.nodes.iter().copied().filter(|node| !operator.contains(node)));
                Effect::Partition { cuts: draw_cuts(&operator, &others), minority: operator }
            }
            FaultKind::LossyNetwork => {
                Effect::LossyNetwork { loss: choose(&[0.0, 0.01, 0.05]), delay: choose(&[0.0, 0.01, 0.05]) }
            }
            FaultKind::SlowLink => {
                let bytes_per_second = choose(&[20_000, 62_500, 250_000]);
                Effect::LimitedBandwidth(Bottleneck::for_card(target, self.nodes.keys().copied(), bytes_per_second))
            }
            FaultKind::NarrowLink => {
                let (nodes, other_nodes) = self.topology.nodes.iter().partition(|node| node.get_party() == party);
                let bytes_per_second = choose(&[125_000, 500_000, 2_000_000]);
                Effect::LimitedBandwidth(Bottleneck { nodes, other_nodes, bytes_per_second })
            }
            FaultKind::SkewClock => {
                let is_skewed =
                    |effect: &Effect| matches!(effect, Effect::SkewedClock(node, _) if node.get_party() == party);
                (!self.faults.active.iter().any(|(effect, _)| is_skewed(effect))).then_some(())?;
                Effect::SkewedClock(target, choose(&[-1, 1]) * choose(&[5, 3600, MONTH_SECONDS]))
            }
            FaultKind::PauseRounds => Effect::PausedRounds(party),
            FaultKind::Drain => Effect::Draining(target),
            FaultKind::RotateKey => {
                self.settings[party as usize].lock().sealing_key_id = Some(SealingKeyId(rand::random()));
                Effect::None
            }
            FaultKind::SkipDays => {
                skip_days(choose(&[1, 3, 3, 6]));
                Effect::None
            }
            FaultKind::FlipBit | FaultKind::StuckBit => self.draw_memory_fault(target, kind == FaultKind::StuckBit)?,
        })
    }

    fn stop_nodes(&mut self, nodes: Vec<NodeId>, is_powered_off: bool) -> Effect {
        for id in &nodes {
            self.stop_process(*id, is_powered_off);
        }
        Effect::Down { nodes, is_powered_off }
    }

    /// Cuts `target`, and sometimes others of its operator, from all nodes or from one kind of them.
    fn draw_partition(&self, target: NodeId) -> Effect {
        let (party, share) = (target.get_party(), choose(&[0.0, 0.0, 0.3]));
        let is_minority = |node: &NodeId| *node == target || node.get_party() == party && rand::random_bool(share);
        let (minority, mut others): (Vec<_>, Vec<_>) = self.topology.nodes.iter().copied().partition(is_minority);
        match rand::random_range(0..5) {
            0 => others.retain(|node| node.get_party() != party),
            1 => others.retain(|node| node.get_party() == party && node.get_role() == Role::Worker),
            2 => others.retain(|node| node.get_party() == party && node.get_role() == Role::Coordinator),
            _ => {}
        }
        Effect::Partition { cuts: draw_cuts(&minority, &others), minority }
    }

    /// The promises cover the errors of any one worker, so each run has one that may get them in each operator.
    /// Both may have one at the same time.
    fn draw_memory_fault(&mut self, target: NodeId, is_persistent: bool) -> Option<Effect> {
        let is_at_target = |effect: &Effect| matches!(effect, Effect::MemoryFault(node, _) if *node == target);
        let has_fault = self.faults.active.iter().any(|(effect, _)| is_at_target(effect));
        let faulty_workers = &mut self.checkers.lock().cordons.faulty_workers;
        let is_second_worker =
            faulty_workers.iter().any(|node| node.get_party() == target.get_party() && *node != target);
        if has_fault || is_second_worker {
            return None;
        }
        faulty_workers.insert(target);
        if self.faults.active.iter().any(|(effect, _)| matches!(effect, Effect::MemoryFault(..))) {
            count_occurrence("memory errors at both operators");
        }
        use MemoryRegion::*;
        let has_noise = self.topology.deployment.get_parameters().learning.noise.is_some();
        let regions = [Key, KeyBeforeChecksum, Accumulator, PartialSum, Shard, ServingTable, Noise, Noise];
        let region = choose(&regions[..if has_noise { 8 } else { 6 }]);
        // Low bits hit the root of a key and the first row of a shard, which are always in use.
        let bit_index = rand::random_range(0..choose(&[128, 4096, 1 << 32]));
        Some(Effect::MemoryFault(target, MemoryFault { region, bit_index, is_persistent }))
    }

    fn damage_disks(&mut self, kind: FaultKind, nodes: Vec<NodeId>) -> Option<Effect> {
        let party = nodes[0].get_party();
        match &mut self.faults.disk_budget {
            // A group survives the loss of one disk at a time.
            _ if nodes[0].get_role() == Role::Coordinator => self.is_group_complete(party).then_some(())?,
            DiskBudget::Reconstruction => return self.corrupt_all_copies(),
            DiskBudget::Disks(count) => *count = count.checked_sub(nodes.len() as u32)?,
            DiskBudget::Operator(budget_party) => (*budget_party == party).then_some(())?,
        }
        let effect = if kind == FaultKind::CorruptFile {
            let files = &mut *self.nodes[&nodes[0]].files.lock();
            files.corrupt_file(&files.contents.keys().choose(&mut rand::rng())?.clone());
            Effect::None
        } else {
            let image_index = (kind == FaultKind::RestoreDisk).then(|| self.images.choose_image());
            self.replace_disks(nodes.clone(), image_index)
        };
        nodes.iter().for_each(|id| self.checkers.lock().storage.observe_losses(*id, &self.nodes[id].files.lock()));
        let is_worker = nodes[0].get_role() == Role::Worker;
        for name in self.checkers.lock().storage.list_needed_files().filter(|_| is_worker) {
            let has_copy = self.nodes.values().any(|node| node.files.lock().has_intact_copy(name));
            assert!(has_copy, "P1: the last copy of {name} is lost");
        }
        Some(effect)
    }

    fn corrupt_all_copies(&mut self) -> Option<Effect> {
        let name = self.checkers.lock().storage.list_needed_files().choose(&mut rand::rng())?.clone();
        // In a list of a few bytes, several copies could get the same error.
        (!name.starts_with("list")).then_some(())?;
        for node in self.nodes.values() {
            let files = &mut node.files.lock();
            files.corrupt_file(&name);
            self.checkers.lock().storage.observe_losses(node.id, files);
        }
        self.faults.disk_budget = DiskBudget::Disks(0);
        Some(Effect::None)
    }

    /// The other operator must hold the latest block, and no message from before its own last rollback may be in flight.
    fn lose_ledger(&mut self, kind: FaultKind, party: Party) -> Option<Effect> {
        let other_party = get_other_party(party);
        if let Some((time, height)) = self.faults.rollbacks[other_party as usize] {
            (get_time() > time + MESSAGE_LIFETIME && self.get_ledger_height(other_party) > height).then_some(())?;
        }
        self.faults.rollbacks[party as usize] = Some((get_time(), self.checkers.lock().count_blocks()));
        self.checkers.lock().observe_ledger_loss(party);
        let coordinators = self.topology.list_nodes(party, Role::Coordinator);
        let image_index = (kind == FaultKind::RollBackLedger).then(|| self.images.choose_group_image(party)).flatten();
        let effect = self.replace_disks(coordinators.clone(), image_index);
        if image_index.is_none() {
            duet_consensus::recreate_group(&self.nodes[&choose(&coordinators)].get_group_options(&self.topology))
                .unwrap();
        }
        Some(effect)
    }

    /// Gives `nodes` the disks of an earlier time, or empty ones.
    fn replace_disks(&mut self, nodes: Vec<NodeId>, image_index: Option<usize>) -> Effect {
        let effect = self.stop_nodes(nodes.clone(), false);
        nodes.iter().for_each(|id| self.images.restore_disk(&self.nodes[id], image_index));
        effect
    }
}

/// Returns the links between `left` and `right`, in one direction or in both.
fn draw_cuts(left: &[NodeId], right: &[NodeId]) -> BTreeSet<(NodeId, NodeId)> {
    let directions = choose(&[0..1, 1..2, 0..2, 0..2]);
    let pairs = left.iter().flat_map(|a| right.iter().map(move |b| [(*a, *b), (*b, *a)]));
    pairs.flat_map(|links| links[directions.clone()].to_vec()).collect()
}
