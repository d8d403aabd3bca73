//! Derives the state of the machines and the links from the active faults, and whether enough of them are healthy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_protocol::Party;
use duet_server::MemoryFault;
use duet_transport::Role;

use crate::disk::DiskMode;
use crate::network::Bottleneck;
use crate::network::Links;
use crate::node::Conditions;
use crate::system::get_time;
use crate::topology::{NodeId, PARTIES};
use crate::world::World;

/// A throttled process runs for this long in each of its periods.
const THROTTLED_RUN_DURATION: Duration = Duration::from_millis(20);

/// The part of a fault that lasts.
#[derive(Debug)]
pub enum Effect {
    None,
    Down {
        nodes: Vec<NodeId>,
        is_powered_off: bool,
    },
    Paused(Vec<NodeId>),
    /// The duration is the period.
    Throttled(Vec<NodeId>, Duration),
    SlowKernels(NodeId, u32),
    Disk(NodeId, DiskMode),
    /// One link is cut, in one direction or in both.
    CutLink(BTreeSet<(NodeId, NodeId)>),
    Partition {
        minority: Vec<NodeId>,
        cuts: BTreeSet<(NodeId, NodeId)>,
    },
    LossyNetwork {
        loss: f64,
        delay: f64,
    },
    LimitedBandwidth(Bottleneck),
    SkewedClock(NodeId, i64),
    PausedRounds(Party),
    Draining(NodeId),
    MemoryFault(NodeId, MemoryFault),
}

impl World {
    pub(super) fn apply_effects(&mut self, has_changed: bool) {
        if has_changed {
            self.checkers.lock().progress.disturbance_time = get_time();
            self.apply_machine_effects();
            self.apply_settings();
        }
        self.nodes.values_mut().for_each(|node| node.conditions.is_paused = false);
        for (effect, _) in &self.faults.active {
            let (nodes, is_paused) = match effect {
                Effect::Paused(nodes) => (nodes, true),
                Effect::Throttled(nodes, period) => {
                    (nodes, get_time().as_millis() % period.as_millis() >= THROTTLED_RUN_DURATION.as_millis())
                }
                _ => continue,
            };
            nodes.iter().for_each(|id| self.nodes.get_mut(id).unwrap().conditions.is_paused |= is_paused);
        }
    }

    /// Returns whether each operator has a quorum and `copy_count` workers that no fault affects, and those workers have a
    /// copy of everything that is needed.
    pub fn has_enough_healthy_nodes(&self) -> bool {
        let Some(affected) = self.list_affected_nodes() else { return false };
        let list_healthy =
            |party, role| self.topology.list_nodes(party, role).into_iter().filter(|id| !affected.contains(id));
        let coordinator_count = self.topology.coordinator_count;
        // A coordinator that has restarted takes part only after it has heard from more than a quorum.
        let has_quorum = |party| {
            list_healthy(party, Role::Coordinator).count() == coordinator_count
                || list_healthy(party, Role::Coordinator).filter(|id| !self.rejoining.contains_key(id)).count()
                    > coordinator_count / 2
        };
        let has_workers = |party| list_healthy(party, Role::Worker).count() >= self.topology.policy.copy_count;
        let workers = Vec::from_iter(PARTIES.into_iter().flat_map(|party| list_healthy(party, Role::Worker)));
        let has_copy = |name: &String| workers.iter().any(|id| self.nodes[id].files.lock().has_intact_copy(name));
        PARTIES.into_iter().all(|party| has_quorum(party) && has_workers(party))
            && self.checkers.lock().storage.list_needed_files().all(has_copy)
    }

    /// Returns `None` if a fault affects a whole operator.
    fn list_affected_nodes(&self) -> Option<BTreeSet<NodeId>> {
        let mut affected = self.checkers.lock().cordons.wrong_result_cordons.clone();
        for (effect, _) in &self.faults.active {
            match effect {
                // The cluster must work around any single link, and around one wrong clock in each operator.
                Effect::CutLink(_) if self.faults.active.len() == 1 => {}
                Effect::None | Effect::SkewedClock(..) => {}
                Effect::CutLink(cuts) => affected.extend(cuts.iter().flat_map(|(source, target)| [source, target])),
                Effect::Down { nodes, .. }
                | Effect::Paused(nodes)
                | Effect::Throttled(nodes, _)
                | Effect::Partition { minority: nodes, .. } => affected.extend(nodes),
                Effect::SlowKernels(id, _)
                | Effect::Disk(id, _)
                | Effect::Draining(id)
                | Effect::MemoryFault(id, _) => _ = affected.insert(*id),
                Effect::LimitedBandwidth(Bottleneck { nodes, .. }) => affected.extend(nodes),
                Effect::LossyNetwork { .. } | Effect::PausedRounds(_) => return None,
            }
        }
        Some(affected)
    }

    fn apply_machine_effects(&mut self) {
        let mut machines: BTreeMap<NodeId, (Conditions, DiskMode)> = BTreeMap::new();
        let mut links = Links::default();
        for (effect, _) in &self.faults.active {
            match effect {
                Effect::Down { nodes, is_powered_off } => nodes.iter().for_each(|id| {
                    let conditions = &mut machines.entry(*id).or_default().0;
                    conditions.is_down = true;
                    conditions.is_powered_off |= is_powered_off;
                }),
                Effect::SlowKernels(id, slowdown) => machines.entry(*id).or_default().0.slowdown = *slowdown,
                Effect::SkewedClock(id, seconds) => machines.entry(*id).or_default().0.clock_skew_seconds = *seconds,
                Effect::MemoryFault(id, fault) => machines.entry(*id).or_default().0.memory_fault = Some(*fault),
                Effect::Disk(id, mode) => machines.entry(*id).or_default().1 = *mode,
                Effect::CutLink(cuts) | Effect::Partition { cuts, .. } => links.cuts.extend(cuts),
                Effect::LimitedBandwidth(bottleneck) => links.bottlenecks.push(bottleneck.clone()),
                Effect::LossyNetwork { loss, delay } => {
                    (links.loss_probability, links.delay_probability) = (*loss, *delay)
                }
                _ => {}
            }
        }
        self.network.links = links;
        for (id, node) in &mut self.nodes {
            let (conditions, mode) = machines.remove(id).unwrap_or_default();
            node.set_conditions(conditions);
            node.device.mode.send_replace(mode);
        }
    }

    fn apply_settings(&self) {
        let effects = || self.faults.active.iter().map(|(effect, _)| effect);
        for (party, settings) in PARTIES.into_iter().zip(&self.settings) {
            let get_draining_address = |effect: &Effect| match effect {
                Effect::Draining(id) if id.get_party() == party => Some(id.get_address()),
                _ => None,
            };
            let mut settings = settings.lock();
            settings.is_paused =
                effects().any(|effect| matches!(effect, Effect::PausedRounds(other) if *other == party));
            settings.draining_addresses = effects().filter_map(get_draining_address).collect();
        }
    }
}
