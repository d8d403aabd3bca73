//! The routes from which anyone can read the operator updates of a published round.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::request::Parts;
use axum::routing::get;
use axum::{Json, Router};
use bytes::Bytes;
use duet_control::TIMING;
use duet_ledger::BlobId;
use duet_protocol::http::{ErrorCode, OPERATOR_UPDATES_PATH};
use duet_protocol::{Digest, OperatorUpdate, Round};

use super::Shared;
use super::admission::AdmissionControl;
use super::https::parse_number;
use super::storage::Storage;
use crate::Failure;
use crate::api::GetOperatorUpdates;
use crate::gateway::Uplink;

pub(super) struct OperatorUpdateApi {
    admission: Arc<AdmissionControl>,
    uplink: Arc<Uplink>,
    storage: Arc<Storage>,
}

impl OperatorUpdateApi {
    pub(super) fn new(shared: &Shared, storage: Arc<Storage>) -> Arc<Self> {
        Arc::new(Self { admission: shared.admission.clone(), uplink: shared.uplink.clone(), storage })
    }

    pub(super) fn create_router<S: Clone + Send + Sync + 'static>(self: &Arc<Self>) -> Router<S> {
        Router::new()
            .route(&format!("{OPERATOR_UPDATES_PATH}/{{round}}"), get(get_updates))
            .route(&format!("{OPERATOR_UPDATES_PATH}/{{round}}/{{hash}}"), get(get_part))
            .with_state(self.clone())
    }

    async fn find_updates(&self, round: &str) -> Result<Vec<OperatorUpdate>, Failure> {
        let round = Round(parse_number(round)?);
        let request = GetOperatorUpdates { version: round.get_output_version() };
        let updates = self.uplink.direct.call_with_retry(request, TIMING.query_timeout).await;
        let updates = updates.map_err(|error| Failure::from_outage("the primary is unreachable", error))?;
        if updates.is_empty() {
            return Err(Failure::new(ErrorCode::NotFound, format!("round {round} has no retained operator update")));
        }
        Ok(updates)
    }
}

async fn get_updates(
    State(api): State<Arc<OperatorUpdateApi>>,
    Path(round): Path<String>,
) -> Result<Json<Vec<OperatorUpdate>>, Failure> {
    let _permit = api.admission.admit_public_read().await?;
    api.find_updates(&round).await.map(Json)
}

async fn get_part(
    State(api): State<Arc<OperatorUpdateApi>>,
    Path((round, hash)): Path<(String, String)>,
    head: Parts,
) -> Result<Bytes, Failure> {
    let _permit = api.admission.admit_public_read().await?;
    let (updates, hash) = (api.find_updates(&round).await?, hash.parse::<Digest>().ok());
    let id = updates.iter().flat_map(BlobId::list_update_parts).find(|id| Some(id.get_hash()) == hash);
    let id = id.ok_or_else(|| Failure::new(ErrorCode::NotFound, "no operator update of the round has that part"))?;
    let part = api.storage.load_blob(id, &[]).await;
    let part = part.map_err(|error| Failure::from_outage("no copy of the part is reachable", error))?;
    api.admission.admit_response(head.extensions.get(), part.0)
}
