//! Simulates how a fleet of phones fills rounds, with the workers' and the phones' own pacing logic.
//!
//! A phone that is due runs its session once it is idle and charging. The rate at which that happens swings fourfold
//! through the day, and at 03:00 all waiting phones wake within a minute. A deferred phone may still be charging when it
//! is due again. The servers' capacity is unlimited.

use std::f64::consts::TAU;
use std::time::Duration;

use duet_client::PacingLimits;
use duet_control::{Pacer, UploadSchedule};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Binomial, Distribution};

const DAY_SECONDS: usize = 86_400;
const ROUNDS_PER_DAY: usize = 200;
/// The first days are not measured, because all phones start out due within one day.
const WARM_UP_DAYS: usize = 4;
const MEASURED_DAYS: usize = 3;
/// The time from service discovery to the ack.
const SESSION_SECONDS: usize = 5;
/// The mean time that a due phone waits at 02:00. At 14:00 it is four times as long.
const MIN_WAIT_SECONDS: f64 = 2.0 * 3600.0;
/// The mean time for which a phone stays idle and charging.
const AVAILABLE_SECONDS: f64 = 3600.0;

struct Report {
    /// The time that each round took to fill, in ascending order.
    round_seconds: Vec<usize>,
    deferrals_per_session: f64,
    peak_sessions_per_second: usize,
}

fn main() {
    for is_paced in [false, true] {
        let Report { round_seconds, deferrals_per_session, peak_sessions_per_second } =
            simulate_fleet(40_000_000, 20, is_paced);
        let [min, low, median, high, max] =
            [0, 5, 50, 95, 100].map(|percent| round_seconds[(round_seconds.len() - 1) * percent / 100]);
        println!(
            "paced={is_paced}: {} rounds a day, filled in min={min} p5={low} median={median} p95={high} max={max} s; \
             peak {peak_sessions_per_second} sessions/s; {deferrals_per_session:.2} deferrals a session",
            round_seconds.len() / MEASURED_DAYS
        );
    }
}

/// Returns the probability that a waiting phone wakes in `second`.
fn get_wake_probability(second: usize) -> f64 {
    let time_of_day = second % DAY_SECONDS;
    if let Some(offset @ ..60) = time_of_day.checked_sub(3 * 3600) {
        return 1.0 / (60 - offset) as f64;
    }
    let phase = TAU * (time_of_day as f64 - 2.0 * 3600.0) / DAY_SECONDS as f64;
    (0.625 + 0.375 * phase.cos()) / MIN_WAIT_SECONDS
}

fn simulate_fleet(phone_count: usize, worker_count: usize, is_paced: bool) -> Report {
    let rng = &mut SmallRng::seed_from_u64(1);
    let (first_second, end_second) = (WARM_UP_DAYS * DAY_SECONDS, (WARM_UP_DAYS + MEASURED_DAYS) * DAY_SECONDS);
    let round_size = phone_count / ROUNDS_PER_DAY;
    let target_interval =
        Duration::from_secs((usize::from(is_paced) * DAY_SECONDS * worker_count) as u64) / phone_count as u32;
    let mut pacers = Vec::from_iter((0..worker_count).map(|_| Pacer::default()));
    let mut schedule = UploadSchedule::default();
    let mut due_counts = vec![0_u64; end_second + PacingLimits::AFTER_ACK.max_delay.as_secs() as usize];
    // The phones that are still available when they are due.
    let mut available_counts = due_counts.clone();
    (0..phone_count).for_each(|_| due_counts[rng.random_range(0..DAY_SECONDS)] += 1);
    let mut running_sessions: [Vec<usize>; SESSION_SECONDS] = Default::default();
    let (mut waiting_count, mut open_count, mut opened_at) = (0, 0, 0);
    let (mut round_seconds, mut session_count, mut deferral_count, mut peak_sessions_per_second) =
        (Vec::new(), 0, 0, 0);

    for second in 0..end_second {
        let (now, is_measured) = (Duration::from_secs(second as u64), second >= first_second);
        let sessions = &mut running_sessions[second % SESSION_SECONDS];
        open_count += sessions.len();
        schedule.record_uploads(now, sessions.drain(..).count() as u32, target_interval / worker_count as u32);
        while open_count >= round_size {
            round_seconds.extend(is_measured.then_some(second - opened_at));
            (open_count, opened_at) = (open_count - round_size, second);
        }

        waiting_count += due_counts[second];
        let woken_count =
            Binomial::new(waiting_count, get_wake_probability(second)).expect("a probability").sample(rng);
        waiting_count -= woken_count;
        let woken_count = woken_count + available_counts[second];
        for _ in 0..woken_count {
            let worker_index = rng.random_range(0..worker_count);
            let pacing = pacers[worker_index].advise_phone(now, target_interval, schedule.is_ahead(now));
            let delay = match pacing.deferral {
                Some(window) => PacingLimits::AFTER_FAILURE.draw_delay(window, rng),
                None => {
                    sessions.push(worker_index);
                    PacingLimits::AFTER_ACK.draw_delay(pacing.next_session, rng)
                }
            };
            let is_available =
                pacing.deferral.is_some() && rng.random_bool((-delay.as_secs_f64() / AVAILABLE_SECONDS).exp());
            let counts = if is_available { &mut available_counts } else { &mut due_counts };
            counts[second + delay.as_secs() as usize] += 1;
        }
        if is_measured {
            session_count += sessions.len();
            deferral_count += woken_count as usize - sessions.len();
            peak_sessions_per_second = sessions.len().max(peak_sessions_per_second);
        }
    }
    round_seconds.sort_unstable();
    Report {
        round_seconds,
        deferrals_per_session: deferral_count as f64 / session_count as f64,
        peak_sessions_per_second,
    }
}

#[test]
fn only_paced_rounds_fill_evenly() {
    let target_seconds = DAY_SECONDS / ROUNDS_PER_DAY;
    for is_paced in [false, true] {
        let Report { round_seconds, .. } = simulate_fleet(2_000_000, 1, is_paced);
        let is_even = round_seconds.iter().all(|seconds| seconds.abs_diff(target_seconds) < target_seconds / 5);
        assert_eq!(is_even, is_paced, "{:?} to {:?} s", round_seconds.first(), round_seconds.last());
    }
}
