//! Two operators' coordinators exchange their measurements over links that are broken at random.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use duet_control::{
    CheckInPadding, Fitness, Impairment, Leadership, TIMING, WorkerCondition, compute_check_in_interval,
};
use duet_protocol::Party;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const COORDINATOR_COUNT: usize = 3;
const WORKER_COUNT: usize = 4;
const COPY_COUNT: usize = 2;
const USABLE: WorkerCondition = WorkerCondition { is_usable: true, has_space: true };
const DRAINED: WorkerCondition = WorkerCondition { is_usable: false, ..USABLE };
const FULL: WorkerCondition = WorkerCondition { has_space: false, ..USABLE };
const LEADER: usize = 0;
const HELPER: usize = 1;

/// What is wrong with one coordinator.
#[derive(Clone, Copy, Default)]
struct Faults {
    unreachable_worker_count: usize,
    /// The first index of the consecutive workers that are unreachable.
    first_unreachable_index: usize,
    write_latency: Duration,
    stall_ms: u32,
    is_isolated: bool,
    lacks_listings: bool,
}

/// Arrays are indexed by party and then by coordinator. Coordinator 0 of each party is the first primary.
struct World {
    views: [[Leadership; COORDINATOR_COUNT]; 2],
    faults: [[Faults; COORDINATOR_COUNT]; 2],
    /// Pairs of a leader's and a helper's coordinator.
    broken_links: BTreeSet<[usize; 2]>,
    conditions: [WorkerCondition; WORKER_COUNT],
    primaries: [usize; 2],
    tick_count: u32,
}

impl World {
    fn new() -> Self {
        let create_views = |party| std::array::from_fn(|index| Leadership::new(party, index.to_string(), COPY_COUNT));
        let views = [Party::Leader, Party::Helper].map(create_views);
        Self {
            views,
            faults: Default::default(),
            broken_links: BTreeSet::new(),
            conditions: [USABLE; WORKER_COUNT],
            primaries: [0; 2],
            tick_count: 0,
        }
    }

    /// Returns the party and the cause of each handover in the next `seconds`.
    fn run_for(&mut self, seconds: u64) -> Vec<(usize, Impairment)> {
        let mut handovers = Vec::new();
        for _ in 0..1000 * u128::from(seconds) / TIMING.tick_interval.as_millis() {
            self.tick_count += 1;
            for (party, index) in (0..2).flat_map(|party| (0..COORDINATOR_COUNT).map(move |index| (party, index))) {
                handovers.extend(self.step_coordinator(party, index).map(|cause| (party, cause)));
            }
        }
        handovers
    }

    fn step_coordinator(&mut self, party: usize, index: usize) -> Option<Impairment> {
        let (now, faults) = (TIMING.tick_interval * self.tick_count, self.faults[party][index]);
        let fitnesses = self.views[party].each_ref().map(Leadership::get_fitness);
        let view = &mut self.views[party][index];
        if !faults.is_isolated {
            (faults.unreachable_worker_count..WORKER_COUNT)
                .map(|offset| (faults.first_unreachable_index + offset) % WORKER_COUNT)
                .for_each(|id| view.handle_worker_contact(now, id.to_string(), self.conditions[id]));
            for peer in 0..COORDINATOR_COUNT {
                if !self.broken_links.contains(&if party == LEADER { [index, peer] } else { [peer, index] }) {
                    view.handle_peer_contact(now, peer == self.primaries[1 - party]);
                }
            }
            for other in (0..COORDINATOR_COUNT).filter(|other| *other != index) {
                view.handle_fitness(now, other.to_string(), fitnesses[other]);
            }
        }
        view.set_lacks_listings(faults.lacks_listings);
        view.handle_tick(now, faults.stall_ms, faults.write_latency, true);
        let handover = view.poll_handover(now, self.primaries[party] == index)?;
        let successor = handover.successor.map(|address| address.parse().unwrap());
        self.primaries[party] = successor.unwrap_or((index + 1) % COORDINATOR_COUNT);
        Some(handover.cause)
    }
}

const LONG_STALL_MS: u32 = 3000;
const SLOW_DISK: Duration = Duration::from_secs(5);

fn list_faults() -> [(Faults, Impairment); 5] {
    let healthy = Faults::default();
    [
        (Faults { unreachable_worker_count: 2, ..healthy }, Impairment::WorkersUnreachable),
        (Faults { write_latency: SLOW_DISK, ..healthy }, Impairment::SlowDisk),
        (Faults { stall_ms: LONG_STALL_MS, ..healthy }, Impairment::Starved),
        (Faults { is_isolated: true, ..healthy }, Impairment::Isolated),
        (Faults { lacks_listings: true, ..healthy }, Impairment::IncompleteListings),
    ]
}

#[test]
fn an_impaired_primary_hands_over_once_and_soon() {
    for (faults, expected) in list_faults() {
        let mut world = World::new();
        assert_eq!(world.run_for(5), []);
        world.faults[HELPER][0] = faults;
        assert_eq!(world.run_for(3), [(HELPER, expected)]);
        assert_eq!(world.run_for(60), []);
    }
}

#[test]
fn an_impaired_follower_is_named_and_not_chosen() {
    let mut world = World::new();
    world.faults[LEADER][0].unreachable_worker_count = WORKER_COUNT;
    world.faults[LEADER][1].write_latency = SLOW_DISK;
    world.run_for(5);
    assert_eq!(world.primaries, [2, 0]);
    let expected = [("0".into(), vec![Impairment::WorkersUnreachable]), ("1".into(), vec![Impairment::SlowDisk])];
    assert_eq!(world.views[LEADER][2].list_impairments(), expected.into());
}

#[test]
fn a_fault_that_all_coordinators_share_moves_nothing() {
    for (faults, _) in list_faults().into_iter().filter(|(faults, _)| !faults.is_isolated) {
        let mut world = World::new();
        world.faults[LEADER] = [faults; COORDINATOR_COUNT];
        world.broken_links =
            (0..COORDINATOR_COUNT.pow(2)).map(|id| [id / COORDINATOR_COUNT, id % COORDINATOR_COUNT]).collect();
        assert_eq!(world.run_for(60), []);
    }
}

#[test]
fn a_primary_that_is_a_little_slower_or_lacks_few_workers_stays() {
    let mut world = World::new();
    world.faults[LEADER][0] = Faults { stall_ms: 300, write_latency: Duration::from_millis(300), ..Faults::default() };
    world.faults[HELPER][0].unreachable_worker_count = 1;
    assert_eq!(world.run_for(60), []);
}

#[test]
fn a_primary_that_lacks_a_needed_worker_hands_over_once() {
    for conditions in [[USABLE, USABLE, DRAINED, DRAINED], [USABLE, USABLE, FULL, FULL], [FULL, FULL, DRAINED, DRAINED]]
    {
        // The followers reach all workers, or only the two needed ones.
        for unreachable_worker_count in [0, 2] {
            let mut world = World { conditions, ..World::new() };
            world.faults[LEADER] =
                [Faults { unreachable_worker_count, first_unreachable_index: 2, ..Faults::default() };
                    COORDINATOR_COUNT];
            world.faults[LEADER][0] = Faults { unreachable_worker_count: 1, ..Faults::default() };
            assert_eq!(world.run_for(3), [(LEADER, Impairment::WorkersUnreachable)], "{conditions:?}");
            assert_eq!(world.run_for(60), []);
        }
    }
}

#[test]
fn a_primary_that_reaches_no_worker_hands_over_although_none_is_usable() {
    let mut world = World { conditions: [DRAINED; WORKER_COUNT], ..World::new() };
    world.faults[LEADER][0].unreachable_worker_count = WORKER_COUNT;
    assert_eq!(world.run_for(60), [(LEADER, Impairment::WorkersUnreachable)]);
}

#[test]
fn leadership_settles_under_any_conditions_of_the_workers() {
    for seed in 0..200 {
        let (mut random, mut world) = (StdRng::seed_from_u64(seed), World::new());
        world.conditions = std::array::from_fn(|_| [USABLE, USABLE, DRAINED, FULL][random.random_range(0..4)]);
        for faults in world.faults.as_flattened_mut() {
            faults.unreachable_worker_count = random.random_range(0..WORKER_COUNT);
            faults.first_unreachable_index = random.random_range(0..WORKER_COUNT);
            faults.write_latency = SLOW_DISK * random.random_bool(0.2).into();
        }
        world.run_for(10);
        assert_eq!(world.run_for(20), [], "seed {seed}");
    }
}

#[test]
fn the_primary_of_a_large_operator_outlasts_a_burst_of_registrations() {
    let mut view = Leadership::new(Party::Leader, "primary".into(), COPY_COUNT);
    let follower = Fitness { is_eligible: true, worker_count: 150, ..Fitness::default() };
    let handover_time = (1..100).map(|index| TIMING.tick_interval * index).find(|&now| {
        view.handle_fitness(now, "follower".into(), follower);
        view.handle_tick(now, 0, Duration::ZERO, true);
        view.poll_handover(now, true).is_some()
    });
    assert_eq!(handover_time.map(|time| time.as_secs()), Some(4));
}

#[test]
fn one_end_of_a_broken_link_between_the_primaries_moves() {
    for (links, expected_party) in [(&[[0, 0], [1, 1]][..], LEADER), (&[[0, 0], [1, 0], [2, 0]], HELPER)] {
        let mut world = World::new();
        world.run_for(5);
        world.broken_links.extend(links);
        assert_eq!(world.run_for(5), [(expected_party, Impairment::PeerUnreachable)]);
        assert_eq!(world.run_for(60), []);
    }
}

#[test]
fn two_primaries_that_are_cut_from_the_other_operator_both_hand_over() {
    let mut world = World::new();
    world.run_for(5);
    world.broken_links.extend((0..COORDINATOR_COUNT).flat_map(|index| [[0, index], [index, 0]]));
    assert_eq!(world.run_for(8), [LEADER, HELPER].map(|party| (party, Impairment::PeerUnreachable)));
    assert!(!world.broken_links.contains(&world.primaries));
    assert_eq!(world.run_for(60), []);
}

#[test]
fn leadership_settles_under_any_lasting_faults() {
    for seed in 0..200 {
        let (mut random, mut world) = (StdRng::seed_from_u64(seed), World::new());
        for faults in world.faults.as_flattened_mut() {
            faults.unreachable_worker_count = random.random_range(0..=2 * WORKER_COUNT).saturating_sub(WORKER_COUNT);
            faults.write_latency = SLOW_DISK * random.random_bool(0.2).into();
            faults.stall_ms = LONG_STALL_MS * u32::from(random.random_bool(0.2));
        }
        let draw_link = |_| [(); 2].map(|()| random.random_range(0..COORDINATOR_COUNT));
        world.broken_links = (0..seed % 8).map(draw_link).collect();
        world.run_for(20);
        assert_eq!(world.run_for(20), [], "seed {seed}");
    }
}

/// The follower always reaches all workers, and the primary none, as if the fault followed the leadership.
fn list_repeated_handover_times() -> Vec<Duration> {
    let mut view = Leadership::new(Party::Leader, "primary".into(), COPY_COUNT);
    let follower = Fitness { is_eligible: true, has_enough_workers: true, ..Fitness::default() };
    let is_handover_due = |&now: &Duration| {
        view.handle_fitness(now, "follower".into(), follower);
        view.handle_tick(now, 0, Duration::ZERO, true);
        view.poll_handover(now, true).is_some()
    };
    (1..600).map(|tick| TIMING.tick_interval * tick).filter(is_handover_due).collect()
}

#[test]
fn only_the_first_handover_for_workers_is_quick() {
    assert_eq!(Vec::from_iter(list_repeated_handover_times().iter().map(Duration::as_secs)), [1, 11, 21, 31, 41, 51]);
}

/// A check-in that a worker attempts at each tick, with each of two coordinators.
struct CheckIn {
    time: Duration,
    worker_index: usize,
    coordinator_index: usize,
    primary_index: usize,
}

/// Returns the seconds of all handovers in 30 s. Coordinator 0 is the first primary, and 1 has `follower_latency`.
fn list_handover_seconds(follower_latency: Duration, is_answered: impl FnMut(CheckIn) -> bool) -> Vec<u64> {
    list_handover_seconds_with_registrations(follower_latency, |_| None, is_answered)
}

/// `find_registration` returns the worker that registers with the primary at a time.
fn list_handover_seconds_with_registrations(
    follower_latency: Duration,
    find_registration: impl Fn(Duration) -> Option<u64>,
    mut is_answered: impl FnMut(CheckIn) -> bool,
) -> Vec<u64> {
    let mut views = [0, 1].map(|index| Leadership::new(Party::Leader, index.to_string(), COPY_COUNT));
    let (mut primary_index, mut handover_seconds) = (0, Vec::new());
    for time in (1..300).map(|tick| TIMING.tick_interval * tick) {
        find_registration(time).into_iter().for_each(|id| views[primary_index].handle_registration(id.to_string()));
        for (coordinator_index, write_latency) in [Duration::ZERO, follower_latency].into_iter().enumerate() {
            let other_index = 1 - coordinator_index;
            let (other_fitness, view) = (views[other_index].get_fitness(), &mut views[coordinator_index]);
            (0..WORKER_COUNT)
                .filter(|&worker_index| is_answered(CheckIn { time, worker_index, coordinator_index, primary_index }))
                .for_each(|worker_index| view.handle_worker_contact(time, worker_index.to_string(), USABLE));
            view.handle_fitness(time, other_index.to_string(), other_fitness);
            view.handle_tick(time, 0, write_latency, true);
            if view.poll_handover(time, coordinator_index == primary_index).is_some() {
                primary_index = other_index;
                handover_seconds.push(time.as_secs());
            }
        }
    }
    handover_seconds
}

#[test]
fn a_primary_stays_while_it_answers_each_worker_once_a_second() {
    let list_seconds = |answered_count: usize, offset_ms: u32| {
        list_handover_seconds(Duration::ZERO, |CheckIn { time, worker_index, coordinator_index, .. }| {
            let is_due = time.subsec_millis() == offset_ms * worker_index as u32;
            coordinator_index == 1 || (worker_index < answered_count && is_due)
        })
    };
    for offset_ms in [0, 100, 300] {
        for (answered_count, expected) in [(4, &[][..]), (3, &[]), (2, &[1]), (0, &[1])] {
            let seconds = list_seconds(answered_count, offset_ms);
            assert_eq!(seconds, expected, "answered_count={answered_count} offset_ms={offset_ms}");
        }
    }
}

#[test]
fn blocked_check_ins_cause_no_handover_to_a_follower_with_a_slow_disk() {
    let is_answered = |check_in: CheckIn| check_in.coordinator_index == 1;
    assert_eq!(list_handover_seconds(Duration::ZERO, is_answered), [1]);
    assert_eq!(list_handover_seconds(SLOW_DISK, is_answered), [0; 0]);
}

/// Coordinator 0 drops the full-size packets of the first half of the workers, and coordinator 1 those of
/// `blocked_at_follower`. A worker that the primary blocks has no session, so its check-ins are padded.
fn list_handover_seconds_with_padding(blocked_at_follower: Range<usize>) -> Vec<u64> {
    let blocked_workers = [0..WORKER_COUNT / 2, blocked_at_follower];
    let mut paddings = [[CheckInPadding::default(); 2]; WORKER_COUNT];
    list_handover_seconds(Duration::ZERO, |check_in| {
        let is_blocked_at = |index: usize| blocked_workers[index].contains(&check_in.worker_index);
        let padding = &mut paddings[check_in.worker_index][check_in.coordinator_index];
        let is_padded = padding.start_check_in(is_blocked_at(check_in.primary_index));
        let is_answered = !(is_padded && is_blocked_at(check_in.coordinator_index));
        padding.end_check_in(is_answered);
        is_answered
    })
}

#[test]
fn blocked_registrations_cause_one_handover_unless_the_follower_blocks_the_same_workers() {
    assert_eq!(list_handover_seconds_with_padding(0..0), [1]);
    assert_eq!(list_handover_seconds_with_padding(0..WORKER_COUNT / 2), [0; 0]);
}

/// Returns whether a primary that lacks one of the only two usable workers hands over within a minute.
fn has_handover(worker_count: u32) -> bool {
    let mut views = ["primary", "follower"].map(|address| Leadership::new(Party::Leader, address.into(), COPY_COUNT));
    let interval = compute_check_in_interval(worker_count as usize);
    let count_ticks = |time: Duration| time.div_duration_f64(TIMING.tick_interval) as u32;
    (1..count_ticks(Duration::from_secs(60))).any(|tick| {
        let (now, [primary, follower]) = (TIMING.tick_interval * tick, &mut views);
        for id in (0..worker_count).filter(|id| (tick + id).is_multiple_of(count_ticks(interval))) {
            let condition = if id < 2 { USABLE } else { FULL };
            follower.handle_worker_contact(now, id.to_string(), condition);
            if id != 0 {
                primary.handle_worker_contact(now, id.to_string(), condition);
            }
        }
        follower.handle_tick(now, 0, Duration::ZERO, true);
        primary.handle_fitness(now, "follower".into(), follower.get_fitness());
        primary.handle_tick(now, 0, Duration::ZERO, true);
        primary.poll_handover(now, true).is_some()
    })
}

#[test]
fn the_primary_of_a_large_operator_hands_over_if_it_lacks_a_needed_worker() {
    for worker_count in [50, 300] {
        assert!(has_handover(worker_count), "no handover with {worker_count} workers");
    }
}

/// The padded check-ins to a busy primary time out. Each worker's are answered once it has registered.
#[test]
fn a_primary_stays_while_one_worker_registers_each_second() {
    let find_registration = |time: Duration| (time.subsec_nanos() == 0).then(|| time.as_secs() - 1);
    let seconds = list_handover_seconds_with_registrations(Duration::ZERO, find_registration, |check_in| {
        check_in.coordinator_index == 1 || check_in.time.as_secs() > check_in.worker_index as u64
    });
    assert!(seconds.is_empty(), "handovers while workers register, at seconds {seconds:?}");
}

#[test]
fn a_worker_that_registers_repeatedly_keeps_no_primary_that_lacks_the_others() {
    let is_answered = |check_in: CheckIn| check_in.coordinator_index == 1 || check_in.worker_index == 0;
    assert_eq!(list_handover_seconds_with_registrations(Duration::ZERO, |_| Some(0), is_answered), [1]);
}

#[test]
fn blocked_registrations_cause_no_handover_that_is_reversed() {
    let seconds = list_handover_seconds_with_padding(WORKER_COUNT / 2..WORKER_COUNT);
    assert!(seconds.len() <= 1, "the handover was reversed: handovers at seconds {seconds:?}");
}

#[test]
fn a_repeated_handover_for_blocked_registrations_waits_for_their_timeout() {
    for times in list_repeated_handover_times().windows(2) {
        let delay = times[1] - times[0];
        assert!(delay >= TIMING.session_call_timeout, "the delay of {delay:?} is below session_call_timeout");
    }
}
