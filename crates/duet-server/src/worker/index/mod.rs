//! The index: a second table, from which phones fetch candidates for their recommendations. See `docs/reference/index.md`.
//!
//! It is a function of one published version, so it is kept in memory only, and neither the ledger nor a round knows of it.
//! One serving worker of each operator builds it, both sign its record, and every serving worker copies the planes of its range.

mod builder;
mod entries;
mod fetch;
mod http;
mod loaded;
mod reissue;
mod removals;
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
use self::entries::EntrySource;
use self::fetch::PageFetcher;
use self::http::IndexApi;
pub(super) use self::loaded::LoadedIndex;
use self::replication::IndexReplicator;
use self::schedule::{IndexState, classify_index};
use self::store::IndexStore;
use super::fetch::ServingTables;
use super::keyring::Token;
use super::storage::Storage;
use super::view::{View, wait_for_value};
use super::{Identity, Shared};
use crate::Failure;

/// While an index is due, a worker asks its neighbors for it this often.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// In any case it asks them and the other operator this often, and tests its memory.
const AUDIT_INTERVAL: Duration = Duration::from_secs(10);
/// A plane that this many audits in a row have not found is built again.
const LOSS_AUDIT_COUNT: u32 = 2;

/// Keeps this worker's index current, and answers phones from it.
pub(crate) struct IndexService {
    identity: Arc<Identity>,
    view: Arc<View>,
    tables: Arc<ServingTables>,
    store: Arc<IndexStore>,
    source: Arc<EntrySource>,
    builder: Arc<IndexBuilder>,
    replicator: Arc<IndexReplicator>,
    fetcher: Arc<PageFetcher>,
    api: Arc<IndexApi>,
}

impl IndexService {
    /// `earlier_index` is [`Self::get_newest_index`] of the preceding geometry's service.
    pub(crate) fn new(
        shared: &Shared,
        storage: Arc<Storage>,
        tables: Arc<ServingTables>,
        earlier_index: Option<Arc<LoadedIndex>>,
    ) -> Self {
        let store = Arc::new(IndexStore::new(shared, earlier_index));
        let replicator = Arc::new(IndexReplicator::new(shared, store.clone()));
        let source = Arc::new(EntrySource::new(shared, tables.clone(), store.clone()));
        Self {
            identity: shared.identity.clone(),
            view: shared.view.clone(),
            builder: Arc::new(IndexBuilder::new(
                shared,
                tables.clone(),
                store.clone(),
                source.clone(),
                replicator.clone(),
            )),
            fetcher: Arc::new(PageFetcher::new(shared, store.clone())),
            api: Arc::new(IndexApi::new(shared, storage, tables.clone(), store.clone(), replicator.clone())),
            tables,
            store,
            source,
            replicator,
        }
    }

    pub(crate) fn get_newest_index(&self) -> Option<Arc<LoadedIndex>> {
        self.store.find_source(|_| true)
    }

    pub(crate) fn create_router(&self) -> Router {
        self.builder
            .create_router()
            .merge(self.replicator.create_router())
            .merge(self.fetcher.create_router())
            .merge(self.source.create_router())
    }

    /// Returns the routes of the record, the public part and the removals.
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

    /// Returns whether this worker would build the next index, and finds no holder of some plane of its own.
    async fn is_plane_lost(&self) -> bool {
        match self.store.get_newest_record().filter(|_| self.builder.is_first_worker()) {
            Some(record) => self.replicator.is_plane_lost(record.version).await,
            None => false,
        }
    }

    async fn maintain_index(&self) -> Result<()> {
        let (mut audit_time, mut loss_count) = (Instant::now(), 0);
        // Until a directory lists this worker, its range has all planes, which may not fit its memory.
        wait_for_value(&self.view.directory, |directory| directory.get_member(self.identity.id).map(drop)).await;
        loop {
            sleep(POLL_INTERVAL).await;
            self.source.release_unused_rows();
            self.store.release_other_ranges();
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
                if is_audit {
                    loss_count = if self.is_plane_lost().await { loss_count + 1 } else { 0 };
                }
                let is_lost = loss_count >= LOSS_AUDIT_COUNT;
                self.builder.build_if_due(is_lost).await;
                if is_lost {
                    loss_count = 0;
                }
            } else if let Some(record) = self.store.get_newest_record() {
                self.builder.discard_build(record.version);
            }
        }
    }
}
