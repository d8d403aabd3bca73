//! Which workers the table of links and the failure detector cordon, on links that the test makes up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_control::{
    Candidate, FailureDetector, Fault, LinkReport, LinkState, LinkTable, RouteSelector, TIMING, WorkerId,
};
use duet_protocol::Party;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

const SECOND: Duration = Duration::from_secs(1);
const COPY_COUNT: usize = 2;
const PEER: WorkerId = WorkerId(1000);

struct Harness {
    table: LinkTable,
    detector: FailureDetector,
    now: Duration,
    workers: BTreeSet<WorkerId>,
}

impl Harness {
    fn new(party: Party, worker_count: u64) -> Self {
        let (now, workers) = (Duration::ZERO, (0..worker_count).map(WorkerId).collect());
        Self { table: LinkTable::new(party, COPY_COUNT, now), detector: FailureDetector::default(), now, workers }
    }

    /// Takes each worker's report from `create_report` in each report interval. Every worker passes its probes.
    fn run_for(
        &mut self,
        duration: Duration,
        mut create_report: impl FnMut(&FailureDetector, Duration, u64) -> LinkReport,
    ) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.now += TIMING.report_interval;
            for &id in &self.workers {
                self.table.record_report(self.now, id, create_report(&self.detector, self.now, id.0));
                self.detector.record_probe(self.now, id);
            }
            let describe_worker =
                |&id| (id, Candidate { fault: self.detector.get_fault(id), is_draining: false, has_space: true });
            let faults = self.table.find_faults(self.now, &self.workers.iter().map(describe_worker).collect());
            self.detector.record_link_faults(self.now, &faults);
            self.detector.update(self.now, &self.workers);
        }
    }

    fn list_faults(&self) -> Vec<(u64, Fault)> {
        self.workers.iter().filter_map(|id| Some((id.0, self.detector.get_fault(*id)?))).collect()
    }

    fn list_cordoned(&self) -> Vec<u64> {
        self.list_faults().into_iter().map(|(number, _)| number).collect()
    }
}

fn report_unreachable(numbers: impl IntoIterator<Item = u64>) -> LinkReport {
    LinkReport { unreachable_workers: numbers.into_iter().map(WorkerId).collect(), ..LinkReport::default() }
}

fn report_peer(is_silent: bool) -> LinkReport {
    match is_silent {
        true => LinkReport { silent_peers: vec![PEER], ..LinkReport::default() },
        false => LinkReport { answering_peers: vec![PEER], has_stable_peers: true, ..LinkReport::default() },
    }
}

/// Worker 0 notices the end of each outage a second after the others.
#[test]
fn separate_short_outages_between_the_operators_cordon_nobody() {
    let mut harness = Harness::new(Party::Leader, 4);
    for _ in 0..10 {
        harness.run_for(SECOND, |_, _, number| report_peer(number == 0));
        harness.run_for(2 * SECOND, |_, _, _| report_peer(false));
        assert_eq!(harness.list_faults(), []);
    }
    harness.run_for(4 * SECOND, |_, _, number| report_peer(number == 0));
    assert_eq!(harness.list_faults(), [(0, Fault::PeerUnreachable)]);
}

/// Worker 0 never gets an answer. Every 3 s it has a new neighbor, whose link counts as working for the first 1.5 s.
#[test]
fn a_worker_that_is_cut_off_is_cordoned_while_its_neighbors_change() {
    let mut harness = Harness::new(Party::Leader, 4);
    let mut peer_routes = [(); 4].map(|()| RouteSelector::default());
    harness.run_for(30 * SECOND, |_, now, number| {
        let (routes, neighbor) = (&mut peer_routes[number as usize], WorkerId(PEER.0 + now.as_secs() / 3));
        if number != 0 {
            routes.record_answer(now, neighbor);
        } else if now.as_millis() % 3000 >= 1500 {
            routes.set_state(neighbor, LinkState::Broken);
        }
        RouteSelector::default().create_report(now, routes, vec![neighbor])
    });
    assert_eq!(harness.list_faults(), [(0, Fault::PeerUnreachable)]);
}

#[test]
fn a_worker_that_was_unreachable_because_it_had_stopped_returns_without_a_cordon() {
    let mut harness = Harness::new(Party::Leader, 3);
    let create_report = |_: &_, _, number| report_unreachable((number == 1).then_some(0));
    harness.run_for(3 * SECOND, create_report);
    assert_eq!(harness.list_faults(), [(0, Fault::Unreachable)]);
    harness.workers.remove(&WorkerId(0));
    harness.run_for(TIMING.report_interval, create_report);
    harness.workers.insert(WorkerId(0));
    harness.run_for(TIMING.report_interval, create_report);
    assert_eq!(harness.list_faults(), []);
}

/// Workers 0 and 1 notice the split one report before the other five.
#[test]
fn a_split_keeps_the_larger_side() {
    let mut harness = Harness::new(Party::Leader, 7);
    harness.run_for(15 * SECOND, |_, now, number| {
        let has_noticed = number < 2 || now > TIMING.report_interval;
        report_unreachable((0..7).filter(|other| has_noticed && (*other < 2) != (number < 2)))
    });
    assert_eq!(harness.list_faults(), [0, 1].map(|number| (number, Fault::Unreachable)));
}

#[test]
fn a_split_keeps_its_larger_side_although_one_of_its_workers_reports_nothing() {
    let mut harness = Harness::new(Party::Leader, 5);
    harness.run_for(10 * SECOND, |_, now, number| {
        let has_noticed = number < 2 || number != 2 && now > SECOND / 2;
        report_unreachable((0..5).filter(|other| has_noticed && (*other < 2) != (number < 2)))
    });
    assert_eq!(harness.list_cordoned(), [0, 1]);
}

/// Each faulty worker is reported by the two workers before it, of which any can be faulty too.
#[test]
fn several_workers_that_accept_no_connection_are_cordoned_and_no_others() {
    for seed in 0..100 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let worker_count = rng.random_range(12..100);
        let faulty = BTreeSet::from_iter((0..rng.random_range(1..5)).map(|_| rng.random_range(0..worker_count)));
        let mut harness = Harness::new(Party::Leader, worker_count);
        let mut prober = Prober::new(worker_count, seed);
        harness.run_for(20 * SECOND, |detector, now, number| {
            prober.create_report(detector, now, number, |_, target| faulty.contains(&target))
        });
        assert_eq!(harness.list_cordoned(), Vec::from_iter(faulty), "seed {seed}, {worker_count} workers");
    }
}

#[test]
fn of_any_split_exactly_one_side_remains() {
    for seed in 0..100 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (worker_count, side_count) = (rng.random_range(4..40), rng.random_range(2..=3));
        let sides: Vec<u32> =
            (0..worker_count).map(|index| rng.random_range(0..side_count) * u32::from(index > 1)).collect();
        let mut harness = Harness::new(Party::Leader, worker_count);
        let mut prober = Prober::new(worker_count, seed);
        harness.run_for(if side_count == 2 { 15 } else { 120 } * SECOND, |detector, now, number| {
            prober
                .create_report(detector, now, number, |source, target| sides[source as usize] != sides[target as usize])
        });
        let cordoned = harness.list_cordoned();
        let survivor = (0..worker_count).find(|number| !cordoned.contains(number)).unwrap();
        let expected = (0..worker_count).filter(|number| sides[*number as usize] != sides[survivor as usize]);
        assert_eq!(cordoned, Vec::from_iter(expected), "seed {seed}, {sides:?}");
    }
}

/// The leader's larger side is in zone 0 and the helper's in zone 1. Either operator notices the split first.
#[test]
fn both_operators_choose_the_same_zone_whichever_notices_the_split_first() {
    let get_zone = |party_index: usize, number: u64| (number >= 3) != (party_index == 1);
    for delay_steps in -8..=8_i32 {
        let mut harnesses = [Party::Leader, Party::Helper].map(|party| Harness::new(party, 5));
        let mut leader_cordons = Vec::new();
        for step in -8..80 {
            for party_index in 0..2 {
                let peer_cordons = harnesses[1 - party_index].list_cordoned();
                let has_noticed = step >= delay_steps * party_index as i32;
                harnesses[party_index].run_for(TIMING.report_interval, |_, _, number| {
                    let zone = get_zone(party_index, number);
                    let peers =
                        (0..5).filter(|peer| !peer_cordons.contains(peer) && get_zone(1 - party_index, *peer) == zone);
                    let others = (0..5).filter(|other| has_noticed && get_zone(party_index, *other) != zone);
                    LinkReport { answering_peers: peers.map(WorkerId).collect(), ..report_unreachable(others) }
                });
            }
            leader_cordons.push(harnesses[0].list_cordoned());
        }
        let cordons = harnesses.each_ref().map(Harness::list_cordoned);
        assert!(cordons == [vec![3, 4], vec![0, 1, 2]] || cordons == [vec![0, 1, 2], vec![3, 4]], "{cordons:?}");
        leader_cordons.dedup();
        assert_eq!(leader_cordons.len(), 2, "delay_steps={delay_steps}: the leader chose {leader_cordons:?}");
    }
}

/// Probes as the server's workers do. A link is broken 2 or 3 s after its first probe, and is reported if an active
/// worker that the reporter reaches has confirmed that, or if the reporter is cordoned.
struct Prober {
    rng: ChaCha8Rng,
    routes: Vec<RouteSelector>,
    failure_times: BTreeMap<(u64, u64), Duration>,
}

impl Prober {
    fn new(worker_count: u64, seed: u64) -> Self {
        let routes = (0..worker_count).map(|_| RouteSelector::default()).collect();
        Self { rng: ChaCha8Rng::seed_from_u64(seed), routes, failure_times: BTreeMap::new() }
    }

    fn create_report(
        &mut self,
        detector: &FailureDetector,
        now: Duration,
        number: u64,
        is_cut: impl Fn(u64, u64) -> bool,
    ) -> LinkReport {
        let (worker_count, routes) = (self.routes.len() as u64, &mut self.routes[number as usize]);
        let is_cordoned = |other: &u64| detector.get_fault(WorkerId(*other)).is_some();
        let list_others = |first| (first..worker_count).chain(0..first).filter(|other| *other != number);
        let active = Vec::from_iter(list_others(number).filter(|other| !is_cordoned(other)));
        if now.subsec_nanos() == 0 {
            let probe_count = routes.choose_probe_count(list_others(0).filter(is_cordoned).count());
            let (first, count) = if is_cordoned(&number) { (number, probe_count) } else { (0, 1) };
            let targets =
                active.iter().copied().take(probe_count).chain(list_others(first).filter(is_cordoned).take(count));
            for target in targets.filter(|target| is_cut(number, *target)) {
                self.failure_times.entry((number, target)).or_insert(now + self.rng.random_range(2..4) * SECOND);
            }
        }
        for (&(_, target), &time) in self.failure_times.range((number, 0)..(number + 1, 0)) {
            routes.set_state(WorkerId(target), if now >= time { LinkState::Broken } else { LinkState::Late });
            if is_cordoned(&number) || active.iter().any(|proxy| !is_cut(number, *proxy)) {
                routes.confirm_broken_link(WorkerId(target));
            }
        }
        routes.create_report(now, &RouteSelector::default(), Vec::new())
    }
}
