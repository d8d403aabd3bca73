//! Runs the credits against a seeded model of workers that share one bottleneck, in virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use duet_protocol::DeviceId;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use super::{Credits, UploadLoad};

const STEPS_PER_SECOND: u32 = 20;
const TARGET_LATENCY: Duration = Duration::from_millis(1500);
/// The time of a fetch or an upload apart from the bottleneck.
const BASE_STEPS: u32 = 8;
/// A worker refuses an upload that would wait longer.
const MAX_BACKLOG_SECONDS: f64 = 16.0;
const DELAYS: [(f64, f64); 4] = [(0.0, 0.0), (20.0, 20.0), (45.0, 45.0), (1.0, 120.0)];

#[derive(Clone, Debug)]
struct Model {
    worker_count: usize,
    /// The uploads that the bottleneck takes in a second.
    capacity: f64,
    /// The workers' initial estimate, and the uploads that the phones offer, as multiples of `capacity`.
    initial_factor: f64,
    load_factor: f64,
    /// The seconds from an answer to its upload are uniform between these.
    delay_seconds: (f64, f64),
    upload_share: f64,
    /// Whether an upload reaches any worker.
    has_balancer: bool,
    /// The utilization at saturation.
    max_utilization: f64,
    outage_seconds: Range<u32>,
    measured_seconds: Range<u32>,
}

const MODEL: Model = Model {
    worker_count: 4,
    capacity: 200.0,
    initial_factor: 0.7,
    load_factor: 2.0,
    delay_seconds: (0.0, 0.0),
    upload_share: 0.87,
    has_balancer: false,
    max_utilization: 1.0,
    outage_seconds: 0..0,
    measured_seconds: 240..600,
};

#[derive(Debug)]
struct Outcome {
    /// The acks of `measured_seconds`, as a share of the capacity.
    goodput: f64,
    /// These cover the whole run.
    p99_seconds: f64,
    refused_upload_share: f64,
    refused_fetch_count: u32,
}

struct Upload {
    worker_index: usize,
    device: DeviceId,
    arrival_step: u32,
}

fn run_model(model: &Model) -> Outcome {
    let (mut rng, step_duration) = (ChaCha8Rng::seed_from_u64(1), Duration::from_secs(1) / STEPS_PER_SECOND);
    let mut workers = Vec::from_iter((0..model.worker_count).map(|_| Credits::default()));
    let (mut upload_counts, mut fetch_counts) = (vec![0; model.worker_count], vec![0_u32; model.worker_count]);
    let (mut arrivals, mut acks) = (BTreeMap::<u32, Vec<Upload>>::new(), BTreeMap::<u32, Vec<Upload>>::new());
    let (mut queue, mut latencies) = (VecDeque::new(), Vec::new());
    let (mut offered_count, mut work, mut utilization) = (0.0, 0.0, 0.0);
    let (mut measured_count, mut refused_upload_count, mut refused_fetch_count) = (0, 0, 0);
    let step_capacity = model.capacity / f64::from(STEPS_PER_SECOND);
    for step in 0..model.measured_seconds.end * STEPS_PER_SECOND {
        let is_available = !model.outage_seconds.contains(&(step / STEPS_PER_SECOND));
        for (worker, &upload_count) in workers.iter_mut().zip(&upload_counts) {
            let load = UploadLoad {
                upload_count,
                target_latency: TARGET_LATENCY,
                initial_capacity: model.initial_factor * model.capacity / model.worker_count as f64,
                utilization_percent: (100.0 * model.max_utilization * utilization) as u8,
                ..UploadLoad::default()
            };
            worker.advance(step_duration * step, load);
        }
        offered_count += model.load_factor * step_capacity / model.upload_share;
        while offered_count >= 1.0 {
            offered_count -= 1.0;
            let index = rng.random_range(0..model.worker_count);
            let has_room = f64::from(fetch_counts[index]) < 3.0 * workers[index].get_session_rate();
            *(if has_room { &mut fetch_counts[index] } else { &mut refused_fetch_count }) += 1;
        }
        for index in (0..model.worker_count).filter(|_| is_available) {
            while let device = DeviceId(rng.random())
                && fetch_counts[index] > 0
                && workers[index].take_credit(device).is_some()
            {
                fetch_counts[index] -= 1;
                let delay_seconds = rng.random_range(model.delay_seconds.0..=model.delay_seconds.1);
                let arrival_step = step + BASE_STEPS + (delay_seconds * f64::from(STEPS_PER_SECOND)) as u32;
                let worker_index = if model.has_balancer { rng.random_range(0..model.worker_count) } else { index };
                if rng.random_bool(model.upload_share) {
                    arrivals.entry(arrival_step).or_default().push(Upload { worker_index, device, arrival_step });
                }
            }
        }
        for upload in arrivals.remove(&step).unwrap_or_default() {
            workers[upload.worker_index].record_upload(upload.device);
            if is_available && (queue.len() as f64) < MAX_BACKLOG_SECONDS * model.capacity {
                upload_counts[upload.worker_index] += 1;
                queue.push_back(upload);
            } else {
                refused_upload_count += u32::from(is_available);
                let arrival_step = step + rng.random_range(1..4 * STEPS_PER_SECOND);
                arrivals.entry(arrival_step).or_default().push(Upload { arrival_step, ..upload });
            }
        }
        // The bottleneck's speed varies, and it finishes uploads in batches.
        let is_busy = is_available && !queue.is_empty();
        work += if is_busy { step_capacity * rng.random_range(0.5..1.5) } else { 0.0 };
        let mut finished_count = 0;
        while let batch_size @ 1.. = queue.len().min(16)
            && work >= batch_size as f64
        {
            work -= batch_size as f64;
            finished_count += batch_size;
            acks.entry(step + BASE_STEPS).or_default().extend(queue.drain(..batch_size));
        }
        work = if queue.is_empty() { 0.0 } else { work };
        utilization += (finished_count as f64 / step_capacity - utilization) / f64::from(STEPS_PER_SECOND);
        for Upload { worker_index, device, arrival_step } in acks.remove(&step).unwrap_or_default() {
            upload_counts[worker_index] -= 1;
            workers[worker_index].record_ack(device, step_duration * (step - arrival_step));
            latencies.push(step - arrival_step);
            measured_count += u32::from(model.measured_seconds.contains(&(step / STEPS_PER_SECOND)));
        }
    }
    latencies.sort_unstable();
    Outcome {
        goodput: f64::from(measured_count) / model.capacity / model.measured_seconds.len() as f64,
        p99_seconds: f64::from(latencies[latencies.len() * 99 / 100]) / f64::from(STEPS_PER_SECOND),
        refused_upload_share: f64::from(refused_upload_count) / latencies.len() as f64,
        refused_fetch_count,
    }
}

/// Runs `model` with each of [`DELAYS`].
fn assert_saturates(model: &Model, max_p99_seconds: f64) {
    let outcomes = DELAYS.map(|delay_seconds| run_model(&Model { delay_seconds, ..model.clone() }));
    let is_expected = |outcome: &Outcome| {
        outcome.goodput >= 0.9 && outcome.p99_seconds < max_p99_seconds && outcome.refused_upload_share < 0.01
    };
    assert!(outcomes.iter().all(is_expected), "{outcomes:.2?} for {model:?}");
}

#[test]
fn an_overload_from_a_cold_start_keeps_the_bottleneck_busy_and_the_uploads_fast() {
    for (load_factor, initial_factor) in [(2.0, 0.7), (5.0, 0.4), (5.0, 0.9)] {
        assert_saturates(&Model { load_factor, initial_factor, ..MODEL }, 5.0);
    }
}

#[test]
fn small_workers_do_the_same() {
    assert_saturates(&Model { worker_count: 2, capacity: 40.0, ..MODEL }, 5.0);
}

#[test]
fn an_upload_may_reach_another_worker_than_its_fetch() {
    assert_saturates(&Model { has_balancer: true, ..MODEL }, 5.0);
}

#[test]
fn fetches_without_an_upload_leave_the_bottleneck_busy() {
    assert_saturates(&Model { upload_share: 0.2, measured_seconds: 400..700, ..MODEL }, 5.0);
}

/// An excess shows only after the phones have trained, so its uploads wait once.
#[test]
fn a_bottleneck_that_the_utilization_does_not_show_is_found() {
    assert_saturates(&Model { max_utilization: 0.4, ..MODEL }, MAX_BACKLOG_SECONDS);
}

#[test]
fn an_initial_estimate_above_the_capacity_is_corrected() {
    assert_saturates(&Model { initial_factor: 1.2, ..MODEL }, MAX_BACKLOG_SECONDS);
}

/// The uploads of the outage wait until the sessions that it has prevented would have uploaded.
#[test]
fn the_rate_is_back_one_training_time_after_an_outage() {
    assert_saturates(&Model { outage_seconds: 300..312, measured_seconds: 367..427, ..MODEL }, MAX_BACKLOG_SECONDS);
}

#[test]
fn no_fetch_is_refused_at_half_of_the_capacity() {
    for delay_seconds in DELAYS {
        let outcome = run_model(&Model { load_factor: 0.5, delay_seconds, ..MODEL });
        assert_eq!(outcome.refused_fetch_count, 0, "delay_seconds={delay_seconds:?}");
    }
}

#[test]
fn a_failed_fetch_returns_its_credit() {
    let (mut credits, device) = (Credits::default(), DeviceId([0; 16]));
    let load = UploadLoad { target_latency: TARGET_LATENCY, initial_capacity: 10.0, ..UploadLoad::default() };
    credits.advance(Duration::ZERO, load);
    let taken = Vec::from_iter((0..100).map_while(|_| credits.take_credit(device)));
    assert_eq!(taken.len(), 15);
    credits.return_credit(&taken[0]);
    assert_eq!([(); 2].map(|()| credits.take_credit(device).is_some()), [true, false]);
}

#[test]
fn a_stalled_publication_leaves_the_capacity_unchanged() {
    let load = UploadLoad { target_latency: TARGET_LATENCY, initial_capacity: 100.0, ..UploadLoad::default() };
    let mut credits = Credits::default();
    credits.advance(Duration::ZERO, UploadLoad { upload_count: 50, are_rounds_full: true, ..load });
    credits.advance(Duration::from_secs(30), load);
    assert_eq!(credits.get_capacity(), 100.0);
}

mod known_issues {
    use super::*;

    /// A worker cannot tell a recommendation's fetch from a session's.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "sessions may start at several times the capacity")]
    fn a_period_of_recommendations_admits_no_more_sessions_than_the_capacity() {
        let load = UploadLoad { target_latency: TARGET_LATENCY, initial_capacity: 10.0, ..UploadLoad::default() };
        let mut credits = Credits::default();
        for second in 0..180 {
            credits.advance(Duration::from_secs(second), load);
            assert!(credits.take_credit(DeviceId([0; 16])).is_some());
        }
        let factor = credits.get_session_rate() / credits.get_capacity();
        assert!(factor < 2.0, "sessions may start at several times the capacity: factor={factor}");
    }

    /// Like a fleet on which the first estimate was 0.6 of the capacity.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "slow phones leave the bottleneck idle")]
    fn a_low_first_estimate_is_corrected_within_one_training_time() {
        let model = Model { initial_factor: 0.6, delay_seconds: (45.0, 45.0), measured_seconds: 90..135, ..MODEL };
        let outcome = run_model(&model);
        assert!(outcome.goodput >= 0.9, "slow phones leave the bottleneck idle: {outcome:.2?}");
    }
}
