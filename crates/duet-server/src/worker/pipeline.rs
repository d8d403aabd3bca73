//! The components that are constructed for one geometry of the catalog, and their replacement when it grows.
//!
//! No upload of the earlier geometry is unpublished by then, so they hold nothing that a later round needs. The blobs, the
//! index, the links and the listeners stay. The new components register at the primary again, which sends them all their commands.

use std::sync::Arc;

use anyhow::Result;
use axum::response::IntoResponse;
use duet_control::ModelLocations;
use duet_protocol::http::{ErrorCode, UPLOAD_PATH};
use duet_protocol::{Party, Version};
use duet_transport::Router;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tower_service::Service;

use super::Shared;
use super::aggregation::Aggregator;
use super::fetch::{Fetcher, ServingTables, TableLoader, VersionResolver};
use super::https::PhoneApi;
use super::index::{IndexService, LoadedIndex};
use super::ingest::Ingest;
use super::model_record::ModelRecorder;
use super::pacing::PhonePacer;
use super::session::PrimarySession;
use super::storage::Storage;
use crate::Failure;

/// Runs the components of the latest version's geometry.
pub(super) struct Pipeline {
    shared: Shared,
    storage: Arc<Storage>,
    pacer: Arc<PhonePacer>,
    rpc_router: watch::Sender<Router>,
    https_router: watch::Sender<axum::Router>,
}

/// What the pipeline needs of the running components. Dropping `loops` stops them.
pub(super) struct Components {
    tables: Arc<ServingTables>,
    session: Arc<PrimarySession>,
    index: Arc<IndexService>,
    loops: JoinSet<Result<()>>,
}

impl Pipeline {
    pub(super) fn new(shared: &Shared, storage: Arc<Storage>) -> Self {
        Self {
            shared: shared.clone(),
            storage,
            pacer: Arc::new(PhonePacer::new(shared)),
            rpc_router: watch::Sender::default(),
            https_router: watch::Sender::default(),
        }
    }

    /// Constructs the components, starts their loops and routes all further requests to them.
    pub(super) fn start_components(&self, announced: Option<Arc<ModelLocations>>) -> Components {
        self.start_components_after(announced, None)
    }

    /// Like [`Self::start_components`], with the newest index of the components that they replace.
    fn start_components_after(
        &self,
        announced: Option<Arc<ModelLocations>>,
        earlier_index: Option<Arc<LoadedIndex>>,
    ) -> Components {
        let Self { shared, storage, pacer, .. } = self;
        let network = shared.network.clone();
        let tables = Arc::new(ServingTables::new(shared));
        announced.into_iter().for_each(|locations| tables.announce_version(locations));
        let loader = Arc::new(TableLoader::new(shared, network.clone(), storage.clone(), tables.clone()));
        let aggregator = Arc::new(Aggregator::new(shared, network.clone(), storage.clone(), tables.clone()));
        let ingest = Arc::new(Ingest::new(shared, network.clone(), storage.clone(), &aggregator));
        let fetcher = Arc::new(Fetcher::new(shared, network.clone(), tables.clone()));
        let index = Arc::new(IndexService::new(shared, storage.clone(), tables.clone(), earlier_index));
        let resolver = Arc::new(VersionResolver::new(shared, tables.clone()));
        let session = Arc::new(PrimarySession::new(
            shared,
            network.clone(),
            storage.clone(),
            tables.clone(),
            loader.clone(),
            aggregator.clone(),
            pacer.clone(),
        ));
        let api = PhoneApi::new(
            shared,
            storage.clone(),
            tables.clone(),
            ingest.clone(),
            fetcher.clone(),
            index.clone(),
            pacer.clone(),
        );
        let rpc_router = loader
            .create_router()
            .merge(aggregator.create_router())
            .merge(ingest.create_router())
            .merge(fetcher.create_router())
            .merge(index.create_router())
            .merge(resolver.create_router());
        drop(self.rpc_router.send_replace(rpc_router));
        drop(self.https_router.send_replace(Arc::new(api).create_router()));

        let mut loops = JoinSet::new();
        loops.spawn(announce_versions(shared.model_recorder.clone(), tables.clone()));
        loops.spawn(session.clone().run_sessions());
        loops.spawn(ingest.run_uploads());
        loops.spawn(fetcher.run_fetches());
        loops.spawn(index.clone().run());
        loops.spawn(aggregator.first_pass.clone().run_passes());
        loops.spawn(aggregator.widths.clone().run_loader());
        loops.spawn(loader.clone().run_loader());
        loops.spawn(loader.run_repairs());
        loops.spawn(storage.clone().follow_catalog(shared.identity.deployment.get_geometry().row_count));
        if shared.identity.party == Party::Helper {
            loops.spawn(resolver.run_lookups());
        }
        Components { tables, session, index, loops }
    }

    /// Returns the router of other nodes' calls. The components must have been started.
    pub(super) fn create_rpc_router(&self) -> Router {
        Router::follow_latest(&self.rpc_router.subscribe())
    }

    /// Returns the router of phones' requests.
    pub(super) fn create_https_router(&self) -> axum::Router {
        let routers = self.https_router.subscribe();
        axum::Router::new().fallback(move |request| dispatch_request(routers.clone(), request))
    }

    /// Replaces `components` whenever a version has another geometry, until one of their loops ends.
    pub(super) async fn run(mut self, mut components: Components) -> Result<()> {
        loop {
            let locations = tokio::select! {
                biased;
                locations = components.tables.wait_for_other_geometry() => locations,
                Some(result) = components.loops.join_next() => return result?,
            };
            components.loops.shutdown().await;
            components.session.abort_tasks();
            let earlier_index = components.index.get_newest_index();
            drop(components);
            let record = &locations.version.record;
            let geometry = record.get_geometry(&self.shared.identity.deployment);
            tracing::info!(version = %record.version, %geometry, "changing the geometry of the catalog");
            self.shared = self.shared.with_geometry(geometry)?;
            components = self.start_components_after(Some(locations), earlier_index);
        }
    }
}

/// Announces each version in `tables` once it is recorded.
async fn announce_versions(recorder: Arc<ModelRecorder>, tables: Arc<ServingTables>) -> Result<()> {
    let mut min_version = Version(0);
    loop {
        let locations = recorder.wait_for_version(min_version).await;
        min_version = Version(locations.version.record.version.0 + 1);
        tables.announce_version(locations);
    }
}

/// Passes `request` to the latest of `routers`, and refuses it if that one is replaced before it has an answer.
async fn dispatch_request(
    mut routers: watch::Receiver<axum::Router>,
    request: axum::extract::Request,
) -> axum::response::Response {
    let code = if request.uri().path() == UPLOAD_PATH { ErrorCode::NoVerdict } else { ErrorCode::Unavailable };
    let response = routers.borrow_and_update().clone().call(request);
    tokio::select! {
        biased;
        Ok(response) = response => response,
        _ = routers.changed() => Failure::new(code, "the catalog has grown during the request").into_response(),
    }
}
