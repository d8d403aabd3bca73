//! Measures how much of the processor time that this worker could get it uses.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use sysinfo::System;

/// The operating system counts idle time in ticks of 10 ms, so a shorter sample would be mostly rounding.
const MIN_SAMPLE_DURATION: Duration = Duration::from_secs(1);

/// Returns [`WorkerLoad::utilization_percent`](duet_control::WorkerLoad::utilization_percent).
pub(super) type UtilizationMeter = std::sync::Arc<dyn Fn() -> u8 + Send + Sync>;

struct Sample {
    system: System,
    time: Instant,
    process_time: Duration,
    percent: u8,
}

/// Returns the meter of this process, which may use `core_count` cores.
pub(super) fn create_meter(core_count: usize) -> UtilizationMeter {
    let last = Mutex::new(Sample {
        system: System::new(),
        time: Instant::now(),
        process_time: get_process_time(),
        percent: 0,
    });
    std::sync::Arc::new(move || {
        let mut last = last.lock();
        if last.time.elapsed() >= MIN_SAMPLE_DURATION {
            last.system.refresh_cpu_usage();
            let (time, process_time) = (Instant::now(), get_process_time());
            let used_cores = (process_time - last.process_time).div_duration_f64(time - last.time);
            let idle_cores =
                (1.0 - f64::from(last.system.global_cpu_usage()) / 100.0) * last.system.cpus().len() as f64;
            last.percent = compute_percent(used_cores, idle_cores, core_count);
            (last.time, last.process_time) = (time, process_time);
        }
        last.percent
    })
}

fn get_process_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("processor time is not negative")
}

/// Time that other processes use, such as a network overlay, is not available, and so does not count.
fn compute_percent(used_cores: f64, idle_cores: f64, core_count: usize) -> u8 {
    let available_cores = (used_cores + idle_cores).min(core_count as f64);
    (100.0 * used_cores / available_cores).round().min(100.0) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn utilization_is_relative_to_the_idle_cores_and_to_the_core_limit() {
        assert_eq!(compute_percent(0.6, 0.0, 1), 100);
        assert_eq!(compute_percent(0.6, 0.2, 1), 75);
        assert_eq!(compute_percent(1.0, 30.0, 4), 25);
        assert_eq!(compute_percent(4.5, 20.0, 4), 100);
    }
}
