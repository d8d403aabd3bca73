//! The routes from which anyone can read the record and the public part of an index, and the removals after it.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use bytes::Bytes;
use duet_protocol::http::{ErrorCode, INDEX_PATH, REMOVALS_PATH};
use duet_protocol::{Digest, SignedIndex, Version, VersionRecord, hash_bytes};
use duet_transport::Side;

use super::removals::{RemovalReader, get_update_version};
use super::replication::IndexReplicator;
use super::schedule::{IndexState, classify_index};
use super::store::IndexStore;
use crate::Failure;
use crate::worker::admission::AdmissionControl;
use crate::worker::fetch::ServingTables;
use crate::worker::https::parse_number;
use crate::worker::storage::Storage;
use crate::worker::view::View;
use crate::worker::{Identity, Shared};

/// The path of a public part holds its hash, so its bytes never change.
const IMMUTABLE: &str = "public, max-age=31536000, immutable";

#[derive(Default, serde::Deserialize)]
struct RemovalQuery {
    /// The response must have the removals up to this version.
    min_version: Version,
}

pub(super) struct IndexApi {
    admission: Arc<AdmissionControl>,
    identity: Arc<Identity>,
    view: Arc<View>,
    tables: Arc<ServingTables>,
    store: Arc<IndexStore>,
    replicator: Arc<IndexReplicator>,
    removals: RemovalReader,
}

impl IndexApi {
    pub(super) fn new(
        shared: &Shared,
        storage: Arc<Storage>,
        tables: Arc<ServingTables>,
        store: Arc<IndexStore>,
        replicator: Arc<IndexReplicator>,
    ) -> Self {
        Self {
            admission: shared.admission.clone(),
            identity: shared.identity.clone(),
            view: shared.view.clone(),
            tables,
            store,
            replicator,
            removals: RemovalReader::new(shared.uplink.clone(), storage),
        }
    }

    pub(super) fn create_router<S: Clone + Send + Sync + 'static>(self: &Arc<Self>) -> Router<S> {
        Router::new()
            .route(INDEX_PATH, get(get_record))
            .route(&format!("{INDEX_PATH}/{{hash}}"), get(get_public_part))
            .route(&format!("{REMOVALS_PATH}/{{version}}"), get(get_removals))
            .with_state(self.clone())
    }

    /// Fails if this worker may have missed a removal or a change, or does not know `min_version`.
    fn get_latest_record(&self, min_version: Version) -> Result<VersionRecord, Failure> {
        let next_version = self.view.get_synchronized_status()?.next_version;
        let is_current =
            |record: &VersionRecord| record.version >= min_version && record.version.0 + 1 >= next_version.0;
        let record = self.tables.get_announced_version().map(|latest| latest.record).filter(is_current);
        record.ok_or_else(|| Failure::new(ErrorCode::UnknownVersion, "this worker has not received the latest version"))
    }

    async fn read_removals(&self, index_version: Version, latest: &VersionRecord) -> Result<Bytes, Failure> {
        if get_update_version(latest) <= index_version {
            return Ok(Bytes::new());
        }
        let _permit = self.admission.admit_public_read().await?;
        self.removals.read_removals(index_version, latest).await.map_err(|error| {
            tracing::debug!(%index_version, error = format!("{error:#}"), "cannot read the removals after an index");
            Failure::new(ErrorCode::NotFound, format!("the removals after version {index_version} are unavailable"))
        })
    }
}

/// A worker without a usable index asks its neighbors, because a load balancer does not know the roles.
async fn get_record(State(api): State<Arc<IndexApi>>) -> Result<impl IntoResponse, Failure> {
    let latest = api.get_latest_record(Version(0))?;
    let classify = |signed: &Option<SignedIndex>| {
        classify_index(api.identity.deployment.get_parameters(), &latest, signed.as_ref().map(|signed| &signed.record))
    };
    let mut newest = api.store.get_newest();
    if classify(&newest) == IndexState::Missing {
        let _permit = api.admission.admit_public_read().await?;
        newest = api.replicator.find_newest_index(Side::Own, None).await.map(|(_, signed)| signed);
    }
    match classify(&newest) {
        IndexState::Unused => {
            let detail = "only a deployment with rule=ranking has an index: call recommend with candidates, or have both \
                operators run `duet parameters --rule ranking`";
            Err(Failure::new(ErrorCode::NoIndex, detail))
        }
        IndexState::Missing => Err(create_pending_failure()),
        IndexState::BeforeCatalogUpdate | IndexState::Outdated | IndexState::Current => {
            let signed = newest.expect("only a missing index is absent");
            // Without the removals a phone must wait for the next index.
            api.read_removals(signed.record.version, &latest).await.map_err(|_| create_pending_failure())?;
            Ok(([(header::CACHE_CONTROL, "no-store")], Json(signed)))
        }
    }
}

async fn get_removals(
    State(api): State<Arc<IndexApi>>,
    Path(version): Path<String>,
    head: Parts,
) -> Result<impl IntoResponse, Failure> {
    let Query(RemovalQuery { min_version }) = Query::try_from_uri(&head.uri).unwrap_or_default();
    let bytes = api.read_removals(Version(parse_number(&version)?), &api.get_latest_record(min_version)?).await?;
    Ok(([(header::CACHE_CONTROL, "no-store")], api.admission.admit_response(head.extensions.get(), bytes)?))
}

fn create_pending_failure() -> Failure {
    Failure::new(ErrorCode::UnknownVersion, "the operators are still building the index")
}

async fn get_public_part(
    State(api): State<Arc<IndexApi>>,
    Path(hash): Path<String>,
    head: Parts,
) -> Result<impl IntoResponse, Failure> {
    let not_found = || Failure::new(ErrorCode::NotFound, "no current index has a public part with this hash");
    let hash: Digest = hash.parse().map_err(|_| not_found())?;
    let bytes = match api.store.find_index(|record| record.public_hash == hash) {
        // The responses share these bytes, so they need no budget.
        Some(index) => index.public_part.0.clone(),
        None => {
            let _permit = api.admission.admit_public_read().await?;
            let bytes = api.replicator.read_public_part(hash).await.filter(|bytes| hash_bytes(bytes) == hash);
            api.admission.admit_response(head.extensions.get(), bytes.ok_or_else(not_found)?.0)?
        }
    };
    Ok(([(header::CACHE_CONTROL, IMMUTABLE)], bytes))
}
