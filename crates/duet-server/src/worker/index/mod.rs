//! The index: a second table, from which phones fetch candidates for their recommendations. See `docs/index.md`.
//!
//! It is a function of one published version, so it is kept in memory only, and neither the ledger nor a round knows of it.
//! One serving worker of each operator builds it, both sign its record, and all other serving workers copy it.

mod builder;
mod fetch;
mod http;
mod loaded;
mod replication;
mod schedule;
mod store;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_protocol::{Party, Request};
use duet_transport::Router;
use tokio::time::{Instant, sleep};

use self::builder::IndexBuilder;
use self::fetch::PageFetcher;
use self::http::IndexApi;
use self::replication::IndexReplicator;
use self::schedule::{IndexState, classify_index};
use self::store::IndexStore;
use super::fetch::ServingTables;
use super::keyring::Token;
use super::view::View;
use super::{Identity, Shared};
use crate::Failure;

/// While an index is due, a worker asks its neighbors for it this often.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// In any case it asks them and the other operator this often, and tests its memory.
const AUDIT_INTERVAL: Duration = Duration::from_secs(10);

/// Keeps this worker's index current, and answers phones from it.
pub(crate) struct IndexService {
    identity: Arc<Identity>,
    view: Arc<View>,
    tables: Arc<ServingTables>,
    store: Arc<IndexStore>,
    builder: Arc<IndexBuilder>,
    replicator: Arc<IndexReplicator>,
    fetcher: Arc<PageFetcher>,
    api: Arc<IndexApi>,
}

impl IndexService {
    pub(crate) fn new(shared: &Shared, tables: Arc<ServingTables>) -> Self {
        let store = Arc::new(IndexStore::new(shared));
        let replicator = Arc::new(IndexReplicator::new(shared, store.clone()));
        Self {
            identity: shared.identity.clone(),
            view: shared.view.clone(),
            builder: Arc::new(IndexBuilder::new(shared, tables.clone(), store.clone())),
            fetcher: Arc::new(PageFetcher::new(shared, store.clone())),
            api: Arc::new(IndexApi::new(shared, tables.clone(), store.clone(), replicator.clone())),
            tables,
            store,
            replicator,
        }
    }

    pub(crate) fn create_router(&self) -> Router {
        self.builder.create_router().merge(self.replicator.create_router()).merge(self.fetcher.create_router())
    }

    /// Returns the routes of the record and the public part.
    pub(crate) fn create_http_router<S: Clone + Send + Sync + 'static>(&self) -> axum::Router<S> {
        self.api.create_router()
    }

    /// Leader: returns the encoded response to a page fetch.
    pub(crate) async fn handle_page_fetch(&self, request: Request, token: Token) -> Result<Vec<u8>, Failure> {
        self.fetcher.handle_fetch(request, token).await
    }

    /// Leader: returns how long a new page fetch would wait to start.
    pub(crate) fn estimate_queue_delay(&self) -> Duration {
        self.fetcher.window.estimate_delay()
    }

    pub(crate) async fn run(self: Arc<Self>) -> Result<()> {
        tokio::select! {
            biased;
            result = self.fetcher.run_batches() => result,
            result = self.maintain_index() => result,
        }
    }

    async fn maintain_index(&self) -> Result<()> {
        let mut audit_time = Instant::now();
        loop {
            sleep(POLL_INTERVAL).await;
            let Some(latest) = self.tables.get_announced_version() else { continue };
            let parameters = self.identity.deployment.get_parameters();
            let classify = || classify_index(parameters, &latest.record, self.store.get_newest_record().as_ref());
            if classify() == IndexState::Unused || !self.view.get_role().serves_fetches() {
                self.store.clear();
                self.builder.discard_build(latest.record.version);
                continue;
            }
            let is_audit = Instant::now() >= audit_time;
            if is_audit {
                audit_time = Instant::now() + AUDIT_INTERVAL;
                self.store.audit_memory().await;
            }
            if is_audit || classify() != IndexState::Current {
                self.replicator.copy_newer_index(latest.record.changes.change_count, is_audit).await;
            }
            if self.identity.party == Party::Leader {
                self.builder.build_if_due().await;
            } else if let Some(record) = self.store.get_newest_record() {
                self.builder.discard_build(record.version);
            }
        }
    }
}
