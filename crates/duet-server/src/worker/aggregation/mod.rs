//! The path from stored uploads to the next version: `evaluation`, `reduce` and `build`.

pub(crate) mod accumulators;
mod build;
mod evaluation;
pub(crate) mod reduce;
pub(crate) mod table;
mod throughput;

use std::sync::Arc;

use anyhow::Result;
use duet_dpf::Evaluator;
use duet_protocol::{Digest, Round, Version};
use duet_transport::Router;
use tokio::sync::Semaphore;

use self::accumulators::Accumulators;
use self::reduce::Totals;
use crate::monitor::WorkerMetrics;
use crate::worker::compute::Compute;
use crate::worker::events::EventQueue;
use crate::worker::keyring::Keyring;
use crate::worker::network::Network;
use crate::worker::storage::Storage;
use crate::worker::view::View;
use crate::worker::{Identity, Shared, route};

/// With the fan-in of a sum, this bounds the shards in memory during a reduce.
const MAX_BUILDS: usize = 8;

/// Evaluates uploads into accumulators, sums those, and builds the next version's shards.
pub(crate) struct Aggregator {
    identity: Arc<Identity>,
    evaluator: Arc<Evaluator>,
    compute: Arc<Compute>,
    keyring: Arc<Keyring>,
    view: Arc<View>,
    events: Arc<EventQueue>,
    metrics: Arc<WorkerMetrics>,
    network: Arc<Network>,
    storage: Arc<Storage>,
    tables: table::TablePool,
    pub(crate) accumulators: Arc<Accumulators>,
    totals: Totals,
    builds: Semaphore,
}

impl Aggregator {
    pub(crate) fn new(
        shared: &Shared,
        network: Arc<Network>,
        storage: Arc<Storage>,
        accumulators: Arc<Accumulators>,
    ) -> Self {
        Self {
            identity: shared.identity.clone(),
            evaluator: shared.evaluator.clone(),
            compute: shared.compute.clone(),
            keyring: shared.keyring.clone(),
            view: shared.view.clone(),
            events: shared.events.clone(),
            metrics: shared.metrics.clone(),
            network,
            storage,
            tables: Default::default(),
            accumulators,
            totals: Totals::default(),
            builds: Semaphore::new(MAX_BUILDS),
        }
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        route(self, Self::handle_get_total).merge(route(self, Self::handle_sum_accumulators))
    }

    /// Drops the accumulators and the totals of the rounds that satisfy `predicate`.
    pub(crate) fn discard_rounds(&self, predicate: impl Fn(Round) -> bool) {
        self.accumulators.discard_rounds(&predicate);
        self.totals.discard_rounds(predicate);
    }

    /// Builds the shard `index` of `version`, unless that version is published first.
    pub(crate) async fn run_build(
        self: &Arc<Self>,
        version: Version,
        index: u32,
        base_hash: Option<Digest>,
    ) -> Result<()> {
        let build = async {
            let _permit = self.builds.acquire().await?;
            self.build_shard(version, index, base_hash).await
        };
        tokio::select! {
            result = build => result,
            _ = self.view.wait_for_status(|status| status.next_version > version) => Ok(()),
        }
    }
}
