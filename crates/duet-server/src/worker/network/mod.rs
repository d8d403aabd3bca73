//! Calls to other workers, and what they show about the links to them.

mod peers;
mod probes;
mod reachability;

use std::sync::Arc;

use duet_transport::{Client, Router};

use self::peers::Peers;
use self::reachability::Reachability;
use crate::monitor::WorkerMetrics;
use crate::worker::events::EventQueue;
use crate::worker::view::View;
use crate::worker::{Identity, Shared, route};

/// This worker's calls to other workers.
pub(crate) struct Network {
    identity: Arc<Identity>,
    view: Arc<View>,
    events: Arc<EventQueue>,
    metrics: Arc<WorkerMetrics>,
    client: Client,
    peers: Peers,
    pub(crate) reachability: Reachability,
}

impl Network {
    pub(crate) fn new(shared: &Shared) -> Self {
        Self {
            identity: shared.identity.clone(),
            view: shared.view.clone(),
            events: shared.events.clone(),
            metrics: shared.metrics.clone(),
            client: shared.client.clone(),
            peers: Peers::default(),
            reachability: Reachability::default(),
        }
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        route(self, Self::handle_check_link)
    }
}
