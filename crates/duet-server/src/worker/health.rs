//! This worker's tests of itself. The primary compares their results with the other workers'.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::Result;
use duet_control::{Event, Fault, TIMING, WorkerCondition, WorkerState};

use super::Shared;
use super::events::EventQueue;
use super::network::Network;
use super::storage::store::BlobStore;
use super::view::View;

/// One block, which costs a disk little more than the syncs.
const IDLE_PROBE_BYTES: usize = 4 << 10;
/// A small segment, so that a disk or a link whose bandwidth is capped does not pass.
const RECOVERY_PROBE_BYTES: usize = 2 << 20;

/// Keeps the disk's time current while nothing is written, and tells the primary when a cordoned worker has recovered.
/// It also finishes the changes to files that a failure has left open.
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
        match tokio::join!(self.run_probes(), self.maintain_files()).0 {}
    }

    async fn maintain_files(&self) -> Infallible {
        loop {
            tokio::time::sleep(TIMING.probe_interval).await;
            self.store.recover_leftovers().await;
            self.store.update_markers().await;
        }
    }

    async fn run_probes(&self) -> Infallible {
        loop {
            tokio::time::sleep(TIMING.probe_interval).await;
            if let Some(fault) = self.view.get_state().get_fault() {
                // The other side of a split reaches no active worker, so the table of links replaces the transfer.
                let probe_links =
                    async { fault.is_link_fault() || self.network.probe_transfer(RECOVERY_PROBE_BYTES).await };
                if tokio::join!(self.store.probe_disk(RECOVERY_PROBE_BYTES), probe_links) == (true, true) {
                    self.events.push(Event::ProbePassed, false);
                }
            } else if self.store.is_out_of_space() {
                self.store.probe_disk(RECOVERY_PROBE_BYTES).await;
            } else if !self.store.has_written_within(TIMING.probe_interval) {
                self.store.probe_disk(IDLE_PROBE_BYTES).await;
            }
        }
    }
}

/// Returns what a worker with this `state` and `store` states about itself in a check-in.
pub(super) fn get_condition(state: WorkerState, store: &BlobStore) -> WorkerCondition {
    let is_in_service = state != WorkerState::Draining && !state.get_fault().is_some_and(Fault::is_link_fault);
    // A probe follows a write after at most two intervals.
    let has_working_disk =
        store.has_written_within(3 * TIMING.probe_interval) && store.get_disk_time() < TIMING.min_late_disk_time;
    WorkerCondition { is_usable: is_in_service && has_working_disk, has_space: store.has_space() }
}
