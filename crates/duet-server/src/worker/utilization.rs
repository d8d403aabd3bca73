//! Measures how little processor time this worker has to spare, and the work on which it spends the rest.

use std::time::{Duration, Instant};

use duet_control::KeyRates;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use sysinfo::System;

/// The operating system counts idle time in ticks of 10 ms, so a shorter sample would be mostly rounding.
const MIN_SAMPLE_DURATION: Duration = Duration::from_secs(1);

/// Returns [`WorkerLoad::utilization_percent`](duet_control::WorkerLoad::utilization_percent) and the rates in the same sample,
/// given the keys of fetches and of uploads since the start.
pub(super) type UtilizationMeter = std::sync::Arc<dyn Fn([u64; 2]) -> (u8, KeyRates) + Send + Sync>;

struct Sample {
    system: System,
    time: Instant,
    process_time: Duration,
    key_counts: [u64; 2],
    percent: u8,
    key_rates: KeyRates,
}

/// Returns the meter of this process, which may use at most `get_max_cores()` cores.
pub(super) fn create_meter(get_max_cores: impl Fn() -> f64 + Send + Sync + 'static) -> UtilizationMeter {
    let last = Mutex::new(Sample {
        system: System::new(),
        time: Instant::now(),
        process_time: get_process_time(),
        key_counts: [0; 2],
        percent: 0,
        key_rates: KeyRates::default(),
    });
    std::sync::Arc::new(move |key_counts| {
        let mut last = last.lock();
        if last.time.elapsed() >= MIN_SAMPLE_DURATION {
            last.system.refresh_cpu_usage();
            let (time, process_time) = (Instant::now(), get_process_time());
            let used_cores = (process_time - last.process_time).div_duration_f64(time - last.time);
            let usages = last.system.cpus().iter().map(|cpu| (cpu.name(), cpu.cpu_usage()));
            last.percent = compute_percent(used_cores, count_idle_cores(usages, read_affinity()), get_max_cores());
            let [fetch_keys_per_second, update_keys_per_second] = [0, 1].map(|index| {
                let key_count = key_counts[index].saturating_sub(last.key_counts[index]);
                (key_count as f64 / (time - last.time).as_secs_f64()).round() as u32
            });
            last.key_rates = KeyRates { fetch_keys_per_second, update_keys_per_second };
            (last.time, last.process_time, last.key_counts) = (time, process_time, key_counts);
        }
        (last.percent, last.key_rates)
    })
}

fn get_process_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("processor time is not negative")
}

/// Returns whether this process may run on the processor with a given index.
#[cfg(target_os = "linux")]
fn read_affinity() -> impl Fn(usize) -> bool {
    use rustix::thread::{CpuSet, sched_getaffinity};
    let affinity = sched_getaffinity(None);
    move |index| affinity.as_ref().map_or(true, |set| index < CpuSet::MAX_CPU && set.is_set(index))
}

#[cfg(not(target_os = "linux"))]
fn read_affinity() -> impl Fn(usize) -> bool {
    |_| true
}

/// Sums the idle time of the allowed processors. `usages` has the name of each, such as `cpu3`, and its usage in percent.
fn count_idle_cores<'a>(usages: impl Iterator<Item = (&'a str, f32)>, is_allowed: impl Fn(usize) -> bool) -> f64 {
    let allowed = usages.filter(|(name, _)| name.trim_start_matches("cpu").parse().ok().is_none_or(&is_allowed));
    allowed.map(|(_, percent)| 1.0 - f64::from(percent) / 100.0).sum()
}

/// Time that the kernel, a network overlay or the hypervisor takes counts as used, because it grows with the worker's load.
fn compute_percent(used_cores: f64, idle_cores: f64, max_cores: f64) -> u8 {
    let spare_cores = idle_cores.min(max_cores - used_cores);
    (100.0 * (1.0 - spare_cores / max_cores)).round().min(100.0) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn utilization_is_relative_to_the_idle_cores_and_to_the_core_limit() {
        assert_eq!(compute_percent(0.6, 0.0, 1.0), 100);
        assert_eq!(compute_percent(1.8, 0.4, 4.0), 90);
        assert_eq!(compute_percent(1.0, 30.0, 4.0), 25);
        assert_eq!(compute_percent(4.5, 20.0, 4.0), 100);
        assert_eq!(compute_percent(0.1, 20.0, 0.1), 100);
    }

    #[test]
    fn processors_outside_the_affinity_are_not_available() {
        let usages = [("cpu0", 0.0), ("cpu2", 75.0), ("cpu3", 50.0)];
        assert_eq!(count_idle_cores(usages.into_iter(), |index| index >= 2), 0.75);
    }
}
