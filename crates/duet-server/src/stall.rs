//! Tells a process that does not get to run from one that is busy.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::time::Instant;

const TICK_DURATION: Duration = Duration::from_millis(20);
const TICK_COUNT: usize = 16;

/// Measures how late a sleeping thread wakes. The thread is its own, so a backlog of work does not count, and a process
/// that is stopped, throttled or swapped out does.
#[derive(Clone, Default)]
pub(crate) struct StallMonitor(Arc<Mutex<Measurement>>);

#[derive(Clone, Copy, Default)]
struct Measurement {
    total_delay: Duration,
    /// When the current sleep should end.
    due_time: Option<Instant>,
}

impl StallMonitor {
    /// Starts the thread, which ends with the last clone.
    pub(crate) fn start() -> Result<Self> {
        let monitor = Self::default();
        let measure = monitor.measure_stalls(async |duration| std::thread::sleep(duration));
        std::thread::Builder::new().name("stall-monitor".into()).spawn(|| futures::executor::block_on(measure))?;
        Ok(monitor)
    }

    /// Measures on the caller's runtime, for a simulation in which work takes no time.
    pub(crate) fn start_task() -> Self {
        let monitor = Self::default();
        tokio::spawn(monitor.measure_stalls(tokio::time::sleep));
        monitor
    }

    fn measure_stalls<S: Fn(Duration) -> F, F: Future<Output = ()>>(
        &self,
        sleep: S,
    ) -> impl Future<Output = ()> + use<S, F> {
        let output = Arc::downgrade(&self.0);
        async move {
            let (mut delays, mut wake_time) = ([Duration::ZERO; TICK_COUNT], Instant::now());
            for index in (0..TICK_COUNT).cycle() {
                sleep(TICK_DURATION).await;
                let previous_time = std::mem::replace(&mut wake_time, Instant::now());
                delays[index] = (wake_time - previous_time).saturating_sub(TICK_DURATION);
                let Some(output) = output.upgrade() else { return };
                *output.lock() =
                    Measurement { total_delay: delays.iter().sum(), due_time: Some(wake_time + TICK_DURATION) };
            }
        }
    }

    /// See [`WorkerLoad::stall_ms`](duet_control::WorkerLoad::stall_ms).
    pub(crate) fn get_stall_ms(&self) -> u32 {
        // A process that gets a few milliseconds can send a report before the sleeping thread has had its turn.
        let Measurement { total_delay, due_time } = *self.0.lock();
        (total_delay + due_time.map_or(Duration::ZERO, |time| time.elapsed())).as_millis() as u32
    }
}
