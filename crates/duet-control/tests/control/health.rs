//! The failure detector's decisions and the route selector's choices, on times and reports that the test makes up.

use std::collections::BTreeSet;
use std::time::Duration;

use duet_control::{
    FailureDetector, Fault, LinkState, Member, Route, RouteSelector, TIMING, WorkerId, WorkerInfo, WorkerLoad,
    WorkerState,
};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

const SECOND: Duration = Duration::from_secs(1);

struct Harness {
    detector: FailureDetector,
    now: Duration,
    workers: BTreeSet<WorkerId>,
}

impl Harness {
    fn new(worker_count: u64) -> Self {
        let workers = (0..worker_count).map(WorkerId).collect();
        Self { detector: FailureDetector::default(), now: Duration::ZERO, workers }
    }

    /// Calls `report` for each worker in each report interval.
    fn run_for(&mut self, duration: Duration, mut report: impl FnMut(&mut FailureDetector, Duration, WorkerId)) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.now += TIMING.report_interval;
            self.workers.iter().for_each(|id| report(&mut self.detector, self.now, *id));
            self.detector.update(self.now, &self.workers);
        }
    }

    fn run_with_loads(&mut self, duration: Duration, mut get_load: impl FnMut(u64) -> WorkerLoad) {
        self.run_for(duration, |detector, now, id| detector.record_load(now, id, &get_load(id.0)));
    }

    fn list_faults(&self) -> Vec<(u64, Fault)> {
        self.workers.iter().filter_map(|id| Some((id.0, self.detector.get_fault(*id)?))).collect()
    }

    /// Returns the time until no worker is cordoned, while all pass their probes.
    fn measure_recovery(&mut self) -> Duration {
        let start_time = self.now;
        while !self.list_faults().is_empty() {
            self.run_for(SECOND, |detector, now, id| detector.record_probe(now, id));
        }
        self.now - start_time
    }
}

fn create_load(disk_time_ms: u32, stall_ms: u32) -> WorkerLoad {
    WorkerLoad { disk_time_ms, stall_ms, ..WorkerLoad::default() }
}

#[test]
fn a_time_far_above_the_peers_cordons_a_worker_once_it_persists() {
    let mut harness = Harness::new(5);
    let get_load = |number| create_load(if number == 1 { 1500 } else { 20 }, if number == 3 { 2000 } else { 5 });
    harness.run_with_loads(TIMING.fault_confirmation_time, get_load);
    assert_eq!(harness.list_faults(), []);
    harness.run_with_loads(TIMING.report_interval, get_load);
    assert_eq!(harness.list_faults(), [(1, Fault::SlowDisk), (3, Fault::Stalled)]);
}

#[test]
fn a_worker_that_is_late_before_and_after_a_timeout_is_cordoned_at_once() {
    let mut harness = Harness::new(3);
    let get_load = |number| create_load(0, if number == 0 { 9000 } else { 0 });
    harness.run_with_loads(TIMING.report_interval, get_load);
    harness.workers.remove(&WorkerId(0));
    harness.run_with_loads(30 * SECOND, get_load);
    harness.workers.insert(WorkerId(0));
    harness.run_with_loads(TIMING.report_interval, get_load);
    assert_eq!(harness.list_faults(), [(0, Fault::Stalled)]);
}

#[test]
fn silence_confirms_a_stall_and_no_other_fault() {
    let mut harness = Harness::new(5);
    let get_load = |number| create_load(if number == 1 { 1500 } else { 0 }, if number == 3 { 2000 } else { 0 });
    harness.run_with_loads(TIMING.report_interval, get_load);
    harness.run_for(TIMING.fault_confirmation_time, |_, _, _| {});
    assert_eq!(harness.list_faults(), [(3, Fault::Stalled)]);
}

#[test]
fn a_saturated_operator_with_random_stalls_cordons_nobody() {
    for seed in 0..50 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut harness = Harness::new(rng.random_range(2..40));
        let mut step = 0_u64;
        for _ in 0..200 {
            // The common level jumps between 1 ms and 30 s. Each worker is within a factor of 3 of it, apart from
            // outliers that last up to 3 reports.
            let level_ms = 1 << rng.random_range(0..16);
            let mut draw = |is_outlier| level_ms * if is_outlier { 1000 } else { rng.random_range(1..=3) };
            for _ in 0..4 {
                step += 1;
                let is_outlier = |number: u64| !step.is_multiple_of(4) && (number + step / 4).is_multiple_of(7);
                harness.run_with_loads(TIMING.report_interval, |number| {
                    create_load(draw(is_outlier(number)), draw(is_outlier(number)))
                });
                assert_eq!(harness.list_faults(), [], "seed {seed}");
            }
        }
    }
}

#[test]
fn a_cordon_ends_only_with_a_probe_and_without_evidence() {
    let mut harness = Harness::new(3);
    harness.run_for(60 * SECOND, |detector, now, id| {
        detector.record_fault(now, WorkerId(0), Fault::DiskFailed);
        detector.record_probe(now, id);
    });
    assert_eq!(harness.list_faults(), [(0, Fault::DiskFailed)]);
    harness.run_for(60 * SECOND, |detector, now, id| {
        if now < 61 * SECOND {
            detector.record_fault(now, WorkerId(0), Fault::DiskFailed);
        }
        detector.record_load(now, id, &create_load(0, 0));
    });
    assert_eq!(harness.list_faults(), [(0, Fault::DiskFailed)]);
    assert_eq!(harness.measure_recovery(), SECOND);
}

#[test]
fn each_further_cordon_lasts_twice_as_long_until_the_worker_has_been_healthy_for_long() {
    let mut harness = Harness::new(3);
    let measure_cordon = |harness: &mut Harness| {
        harness.detector.start_cordon(harness.now, WorkerId(0), Fault::SlowDisk);
        harness.measure_recovery().as_secs()
    };
    assert_eq!([(); 9].map(|()| measure_cordon(&mut harness)), [4, 8, 16, 32, 64, 128, 256, 300, 300]);
    harness.run_for(2 * TIMING.max_cordon_duration, |_, _, _| {});
    assert_eq!(measure_cordon(&mut harness), 4);
}

#[test]
fn a_repeated_wrong_result_cordons_a_worker_whatever_its_probes_show() {
    let mut harness = Harness::new(3);
    for (pause, expected) in
        [(TIMING.lasting_evidence_lifetime, None), (SECOND, None), (SECOND, Some(Fault::WrongResult))]
    {
        harness.detector.record_fault(harness.now, WorkerId(2), Fault::WrongResult);
        harness.run_for(pause, |_, _, _| {});
        assert_eq!(harness.detector.get_fault(WorkerId(2)), expected);
    }
    assert_eq!(harness.measure_recovery(), TIMING.wrong_result_cordon_duration);
}

#[test]
fn failed_tasks_cordon_a_worker_only_if_its_peers_tasks_succeed() {
    for (failing_count, expected) in [(1, vec![(0, Fault::TaskFailed)]), (4, Vec::new())] {
        let mut harness = Harness::new(5);
        harness.run_for(10 * SECOND, |detector, now, id| {
            if id.0 < failing_count {
                detector.record_fault(now, id, Fault::TaskFailed);
            }
        });
        assert_eq!(harness.list_faults(), expected);
    }
}

#[test]
fn the_least_harmful_cordons_are_deferred_to_keep_enough_workers() {
    let mut harness = Harness::new(4);
    for (number, fault) in [(0, Fault::Stalled), (1, Fault::DiskFailed), (2, Fault::PeerUnreachable)] {
        harness.detector.start_cordon(Duration::ZERO, WorkerId(number), fault);
    }
    let select = |count| Vec::from_iter(harness.detector.select_cordons(&harness.workers, count).iter().map(|id| id.0));
    assert_eq!([1, 2, 3, 4, 5].map(select), [vec![0, 1, 2], vec![0, 1], vec![1], vec![], vec![]]);
}

#[test]
fn the_hedge_delay_follows_the_usual_latency_and_ignores_a_few_outliers() {
    let mut routes = RouteSelector::default();
    let mut measure_delay = |latency_ms, count| {
        (0..count).for_each(|_| routes.record_latency("Method", Duration::from_millis(latency_ms)));
        routes.get_hedge_delay("Method").as_millis()
    };
    assert_eq!(
        [(1, 64), (7000, 12), (500, 64), (60_000, 64)].map(|(ms, count)| measure_delay(ms, count)),
        [400, 400, 2000, 4000]
    );
}

#[test]
fn a_slow_attempt_delays_hedging_until_a_timely_one_or_its_expiry() {
    let (mut routes, duration) = (RouteSelector::default(), Duration::from_secs(5));
    routes.record_attempt(Duration::ZERO, "Method", duration);
    routes.record_pending_attempt(duration, "Method", TIMING.min_hedge_delay);
    assert!(!routes.should_hedge_attempt(duration, "Method", duration));
    assert!(routes.should_hedge_attempt(duration, "Method", 2 * duration));
    assert!(routes.should_hedge_attempt(duration, "OtherMethod", duration));
    assert!(routes.should_hedge_attempt(TIMING.attempt_timeout, "Method", duration));
    routes.record_attempt(duration, "Method", Duration::from_millis(50));
    assert!(routes.should_hedge_attempt(duration, "Method", TIMING.min_hedge_delay));
    routes.record_pending_attempt(duration, "Method", TIMING.min_hedge_delay);
    assert!(!routes.should_hedge_attempt(duration, "Method", TIMING.min_hedge_delay));
}

#[test]
fn workers_are_ranked_by_link_then_by_suspicion_then_by_load() {
    let mut routes = RouteSelector::default();
    routes.set_state(WorkerId(0), LinkState::Broken);
    routes.set_state(WorkerId(1), LinkState::Rerouted(Route::Proxy(WorkerId(4))));
    routes.record_suspicion(Duration::ZERO, WorkerId(2));
    routes.start_call(WorkerId(3));
    let rank_workers = |now| {
        let mut numbers = [0, 1, 2, 3, 4];
        numbers.sort_by_key(|&number| {
            let (info, state) = (WorkerInfo::default(), WorkerState::Active);
            let member = Member {
                id: WorkerId(number),
                info,
                weight: Member::MEDIAN_WEIGHT,
                state,
                role: Default::default(),
                range: Default::default(),
                has_space: true,
                is_out_of_space: false,
            };
            routes.rank_member(now, &member, 0.5)
        });
        numbers
    };
    assert_eq!(rank_workers(SECOND), [4, 3, 2, 1, 0]);
    assert_eq!(rank_workers(TIMING.suspicion_duration), [2, 4, 3, 1, 0]);
}

#[test]
fn a_majority_of_slow_disks_is_cordoned_beside_enough_healthy_ones() {
    let mut harness = Harness::new(5);
    harness.run_with_loads(10 * SECOND, |_| create_load(20, 0));
    harness.run_with_loads(60 * SECOND, |number| create_load(if number < 3 { 30_000 } else { 20 }, 0));
    let expected = [0, 1, 2].map(|number| (number, Fault::SlowDisk));
    assert_eq!(harness.list_faults(), expected, "the slow majority is not cordoned");
}
