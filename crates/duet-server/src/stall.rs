//! Tells a process that does not get to run from one that is busy.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;

const TICK_DURATION: Duration = Duration::from_millis(20);
const TICK_COUNT: usize = 16;

/// Measures how late a sleeping thread wakes. The thread is its own, so a backlog of work does not count, and a process
/// that is stopped, throttled or swapped out does. The default value has no thread, and measures no stall.
#[derive(Clone, Default)]
pub(crate) struct StallMonitor(Arc<AtomicU32>);

impl StallMonitor {
    /// Starts the thread, which ends with the last clone.
    pub(crate) fn start() -> Result<Self> {
        let monitor = Self::default();
        let output = Arc::downgrade(&monitor.0);
        std::thread::Builder::new().name("stall-monitor".into()).spawn(move || {
            let (mut delays, mut wake_time) = ([Duration::ZERO; TICK_COUNT], Instant::now());
            for index in (0..TICK_COUNT).cycle() {
                std::thread::sleep(TICK_DURATION);
                let previous_time = std::mem::replace(&mut wake_time, Instant::now());
                delays[index] = (wake_time - previous_time).saturating_sub(TICK_DURATION);
                let Some(output) = output.upgrade() else { return };
                output.store(delays.iter().sum::<Duration>().as_millis() as u32, Ordering::Relaxed);
            }
        })?;
        Ok(monitor)
    }

    /// See [`WorkerLoad::stall_ms`](duet_control::WorkerLoad::stall_ms).
    pub(crate) fn get_stall_ms(&self) -> u32 {
        self.0.load(Ordering::Relaxed)
    }
}
