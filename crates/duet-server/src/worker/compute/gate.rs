//! Starts a publication's jobs in the gaps between the passes and scans that phones wait for, as long as there are gaps.
//!
//! Niceness cannot do that. Most of a publication's time is spent on the I/O threads and in the operating system, moving
//! what its jobs produce, so only delaying the jobs limits it.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Idle time cancels this many times as much busy time, so a worker that is 95% busy stays level.
const IDLE_TIME_WEIGHT: u32 = 19;
/// From this excess of busy time on a worker is saturated, and a publication that waited would never end.
const SATURATION_THRESHOLD: Duration = Duration::from_secs(1);
/// A saturated worker stays so through short gaps.
const MAX_EXCESS: Duration = Duration::from_secs(5);

pub(super) struct PublicationGate {
    load: Mutex<Load>,
    idle_signal: Condvar,
}

struct Load {
    is_gate_enabled: bool,
    /// The passes and scans that are queued or running.
    job_count: usize,
    /// The busy time up to `update_time` that no idle time has cancelled.
    excess: Duration,
    update_time: Instant,
}

impl PublicationGate {
    pub(super) fn new() -> Self {
        Self { load: Mutex::new(Load::new(Instant::now())), idle_signal: Condvar::new() }
    }

    pub(super) fn set_enabled(&self, is_enabled: bool) {
        self.load.lock().is_gate_enabled = is_enabled;
        self.idle_signal.notify_all();
    }

    pub(super) fn start_phone_job(&self) {
        self.load.lock().advance(Instant::now()).job_count += 1;
    }

    pub(super) fn end_phone_job(&self) {
        self.load.lock().advance(Instant::now()).job_count -= 1;
        self.idle_signal.notify_all();
    }

    /// Blocks the thread for at most [`SATURATION_THRESHOLD`] of uninterrupted busy time.
    pub(super) fn wait_until_open(&self) {
        let mut load = self.load.lock();
        while let Some(delay) = load.advance(Instant::now()).find_delay() {
            self.idle_signal.wait_for(&mut load, delay);
        }
    }
}

impl Load {
    fn new(now: Instant) -> Self {
        Self { is_gate_enabled: true, job_count: 0, excess: Duration::ZERO, update_time: now }
    }

    fn advance(&mut self, now: Instant) -> &mut Self {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        self.excess = match self.job_count {
            0 => self.excess.saturating_sub(IDLE_TIME_WEIGHT * elapsed),
            _ => MAX_EXCESS.min(self.excess + elapsed),
        };
        self
    }

    fn is_urgent(&self) -> bool {
        !self.is_gate_enabled || self.excess >= SATURATION_THRESHOLD
    }

    /// Returns how long the gate stays closed if no job ends, or `None` if it is open.
    fn find_delay(&self) -> Option<Duration> {
        (self.job_count > 0 && !self.is_urgent()).then(|| SATURATION_THRESHOLD - self.excess)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 100 cycles of `busy_ms` and `idle_ms`, and returns whether the gate is open during the next job.
    fn run_cycles(load: &mut Load, busy_ms: u64, idle_ms: u64) -> bool {
        for (job_count, duration_ms) in [(1, busy_ms), (0, idle_ms)].repeat(100) {
            load.job_count = job_count;
            load.advance(load.update_time + Duration::from_millis(duration_ms));
        }
        assert_eq!(load.find_delay(), None, "the gate is open in every gap");
        load.job_count = 1;
        load.find_delay().is_none()
    }

    #[test]
    fn a_publication_waits_for_a_gap_unless_the_worker_is_saturated() {
        let mut load = Load::new(Instant::now());
        let results = [(70, 30), (990, 10), (90, 10)].map(|(busy_ms, idle_ms)| run_cycles(&mut load, busy_ms, idle_ms));
        assert_eq!(results, [false, true, false]);
        assert_eq!(load.find_delay(), Some(SATURATION_THRESHOLD));
        load.is_gate_enabled = false;
        assert_eq!(load.find_delay(), None);
    }
}
