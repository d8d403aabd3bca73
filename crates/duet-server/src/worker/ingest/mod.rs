//! The path of an upload: `upload`, `screening` and `ack` on the leader, `relay` on the helper, and `delegation`, `challenges`,
//! `transcript` and `rejection` on both.

mod ack;
mod challenges;
mod delegation;
mod expiry;
mod last_listing;
mod outcome;
mod rejection;
mod relay;
mod screening;
mod shared_levels;
mod transcript;
mod upload;

use std::sync::Arc;

use duet_ledger::AckedBlocks;
use duet_protocol::Party;
use duet_transport::Router;
use tokio::sync::Mutex;

pub(super) use self::ack::create_device_busy_failure;
use self::challenges::ChallengeCaches;
use self::relay::PendingRelays;
use crate::api::GetBacklog;
use crate::gateway::Uplink;
use crate::monitor::WorkerMetrics;
use crate::worker::admission::{AdmissionControl, VECTOR_KEY_COUNT};
use crate::worker::aggregation::{Aggregator, FirstPass, WidthLoader};
use crate::worker::batching::{Batches, Queue, create_queue};
use crate::worker::compute::Compute;
use crate::worker::evaluators::Evaluators;
use crate::worker::events::EventQueue;
use crate::worker::keyring::Keyring;
use crate::worker::ledger_record::LedgerRecorder;
use crate::worker::memory_faults::MemoryFaults;
use crate::worker::network::Network;
use crate::worker::storage::Storage;
use crate::worker::view::View;
use crate::worker::voting::Voting;
use crate::worker::{Identity, Shared, route};

/// Takes uploads from phones to the ledger.
pub(crate) struct Ingest {
    identity: Arc<Identity>,
    evaluators: Arc<Evaluators>,
    compute: Arc<Compute>,
    keyring: Arc<Keyring>,
    recorder: Arc<LedgerRecorder>,
    /// The blocks that `copy_count - 1` other workers have recorded. Locked while they record a later one.
    replicated_blocks: Mutex<AckedBlocks>,
    view: Arc<View>,
    uplink: Arc<Uplink>,
    admission: Arc<AdmissionControl>,
    faults: Arc<MemoryFaults>,
    network: Arc<Network>,
    storage: Arc<Storage>,
    first_pass: Arc<FirstPass>,
    widths: Arc<WidthLoader>,
    metrics: Arc<WorkerMetrics>,
    events: Arc<EventQueue>,
    voting: Voting,
    pending_relays: PendingRelays,
    challenges: ChallengeCaches,
    queue: Queue,
    /// Locked by the loop that takes them.
    batches: Mutex<Batches>,
}

impl Ingest {
    pub(crate) fn new(shared: &Shared, network: Arc<Network>, storage: Arc<Storage>, aggregator: &Aggregator) -> Self {
        let (queue, batches) = create_queue(&shared.admission.upload_window);
        let batches = batches.with_size_step(VECTOR_KEY_COUNT);
        Self {
            identity: shared.identity.clone(),
            evaluators: shared.evaluators.clone(),
            compute: shared.compute.clone(),
            keyring: shared.keyring.clone(),
            recorder: shared.recorder.clone(),
            replicated_blocks: Mutex::default(),
            view: shared.view.clone(),
            uplink: shared.uplink.clone(),
            admission: shared.admission.clone(),
            faults: shared.faults.clone(),
            network,
            storage,
            first_pass: aggregator.first_pass.clone(),
            widths: aggregator.widths.clone(),
            metrics: shared.metrics.clone(),
            events: shared.events.clone(),
            voting: Voting::new(shared),
            pending_relays: PendingRelays::default(),
            challenges: ChallengeCaches::default(),
            queue,
            batches: Mutex::new(batches),
        }
    }

    async fn handle_get_backlog(self: Arc<Self>, GetBacklog {}: GetBacklog) -> anyhow::Result<u32> {
        Ok(self.admission.count_relayed_requests() + self.first_pass.count_queued_keys() as u32)
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        let router = route(self, Self::handle_search_list)
            .merge(route(self, Self::handle_evaluate_segment))
            .merge(route(self, Self::handle_repeat_check))
            .merge(route(self, Self::handle_repeat_range_check))
            .merge(route(self, Self::handle_get_backlog));
        match self.identity.party {
            Party::Leader => router,
            Party::Helper => router
                .merge(route(self, Self::handle_relay_segment))
                .merge(route(self, Self::handle_take_levels))
                .merge(route(self, Self::handle_finish_relay))
                .merge(route(self, Self::handle_sign_expiry))
                .merge(route(self, Self::handle_sign_last_listing))
                .merge(route(self, Self::handle_sign_query_receipt)),
        }
    }
}
