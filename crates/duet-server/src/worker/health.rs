//! This worker's tests of itself. The primary compares their results with the other workers'.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use duet_control::{Event, TIMING};

use super::Shared;
use super::events::EventQueue;
use super::network::Network;
use super::storage::store::BlobStore;
use super::view::View;

/// One block, which costs a disk little more than the syncs.
const IDLE_PROBE_BYTES: usize = 4 << 10;
/// A small segment, so that a disk whose bandwidth is capped does not pass.
const RECOVERY_PROBE_BYTES: usize = 2 << 20;
const TICK_DURATION: Duration = Duration::from_millis(20);
const TICK_COUNT: usize = 16;

/// Keeps the disk's time current while nothing is written, and tells the primary when a cordoned worker has recovered.
pub(super) struct SelfTest {
    view: Arc<View>,
    events: Arc<EventQueue>,
    network: Arc<Network>,
    store: Arc<BlobStore>,
}

impl SelfTest {
    pub(super) fn new(shared: &Shared, store: Arc<BlobStore>) -> Self {
        Self { view: shared.view.clone(), events: shared.events.clone(), network: shared.network.clone(), store }
    }

    pub(super) async fn run(self) -> Result<()> {
        loop {
            tokio::time::sleep(TIMING.probe_interval).await;
            if self.view.get_state().get_fault().is_some() {
                let (is_written, is_reachable) =
                    tokio::join!(self.store.probe_disk(RECOVERY_PROBE_BYTES), self.network.probe_inbound_link());
                if is_written && is_reachable {
                    self.events.push(Event::ProbePassed, false);
                }
            } else if !self.store.has_written_within(TIMING.probe_interval) {
                self.store.probe_disk(IDLE_PROBE_BYTES).await;
            }
        }
    }
}

/// Measures how late a sleeping thread wakes. The thread is its own, so a backlog of work does not count, and a process
/// that is stopped, throttled or swapped out does. The default value has no thread, and measures no stall.
#[derive(Clone, Default)]
pub(super) struct StallMonitor(Arc<AtomicU32>);

impl StallMonitor {
    /// Starts the thread, which ends with the last clone.
    pub(super) fn start() -> Result<Self> {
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
    pub(super) fn get_stall_ms(&self) -> u32 {
        self.0.load(Ordering::Relaxed)
    }
}
