//! Draws faults from which a cluster must recover by itself.

use duet_config::PARTIES;
use duet_local::NodeRole;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};

use crate::scenario::{Action, Cluster, Direction, Fault, Phase, RandomFaults, Selector, Target};

/// The probability that the other operator is hit at the same time.
const SECOND_TARGET_PROBABILITY: f64 = 0.25;

pub(super) fn draw_fault(settings: &RandomFaults, cluster: &Cluster, rng: &mut impl Rng) -> Fault {
    let action = choose_value(&settings.actions, rng);
    let mut parties = PARTIES;
    parties.shuffle(rng);
    let [target, second_target] = parties.map(|party| Target { party, selector: draw_selector(action, cluster, rng) });
    // With one worker an operator has one copy of each file, so the other operator must keep its own.
    let has_second_target = rng.random_bool(SECOND_TARGET_PROBABILITY) && cluster.workers_per_operator > 1;
    let directions = [Direction::Both, Direction::Both, Direction::Inbound, Direction::Outbound];
    let phases = [Phase::Ingest, Phase::Ingest, Phase::Seal, Phase::Reduce, Phase::Exchange, Phase::Spread];
    let phase = choose_value(&phases, rng);
    Fault {
        other_targets: has_second_target.then_some(second_target).into_iter().collect(),
        direction: if action == Action::Partition { choose_value(&directions, rng) } else { Direction::Both },
        ..Fault::new(action, target, phase, rng.random_range(0.0..=settings.max_duration_seconds))
    }
}

fn draw_selector(action: Action, cluster: &Cluster, rng: &mut impl Rng) -> Selector {
    let [worker, coordinator] = [NodeRole::Worker, NodeRole::Coordinator]
        .map(|role| Selector::Index(role, rng.random_range(0..cluster.get_node_count(role))));
    let mut selectors = vec![worker; 3];
    let keeps_disk = !matches!(action, Action::Wipe | Action::Restore | Action::Corrupt);
    if keeps_disk || (action != Action::Corrupt && cluster.coordinators_per_operator >= 3) {
        selectors.extend([Selector::Primary, Selector::Primary, coordinator]);
    }
    if keeps_disk {
        selectors.extend([Selector::Operator, Selector::All(NodeRole::Worker), Selector::All(NodeRole::Coordinator)]);
    }
    choose_value(&selectors, rng)
}

fn choose_value<T: Copy>(values: &[T], rng: &mut impl Rng) -> T {
    values[rng.random_range(0..values.len())]
}
