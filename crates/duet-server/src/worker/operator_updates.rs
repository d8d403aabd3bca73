//! The route from which anyone can read the hashes of a published round's operator updates.
//!
//! Their rows are a restored model or the exact sums of a round, so only an operator's credential can read them.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, State};
use axum::http::header;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use axum::routing::get;
use duet_control::TIMING;
use duet_protocol::Round;
use duet_protocol::http::{ErrorCode, OPERATOR_UPDATES_PATH};

use super::Shared;
use super::admission::AdmissionControl;
use super::https::parse_number;
use crate::Failure;
use crate::api::GetOperatorUpdates;
use crate::gateway::Uplink;

pub(super) struct OperatorUpdateApi {
    admission: Arc<AdmissionControl>,
    uplink: Arc<Uplink>,
}

impl OperatorUpdateApi {
    pub(super) fn new(shared: &Shared) -> Arc<Self> {
        Arc::new(Self { admission: shared.admission.clone(), uplink: shared.uplink.clone() })
    }

    pub(super) fn create_router<S: Clone + Send + Sync + 'static>(self: &Arc<Self>) -> Router<S> {
        // An earlier `duet audit` would take `not_found` for a deleted or hidden part.
        let refuse_part = async || {
            let detail = "the rows of an operator update need an operator's credential: use duet audit --config";
            Failure::new(ErrorCode::Unauthorized, detail)
        };
        Router::new()
            .route(&format!("{OPERATOR_UPDATES_PATH}/{{round}}"), get(get_updates))
            .route(&format!("{OPERATOR_UPDATES_PATH}/{{round}}/{{hash}}"), get(refuse_part))
            .with_state(self.clone())
    }
}

async fn get_updates(
    State(api): State<Arc<OperatorUpdateApi>>,
    Path(round): Path<String>,
    head: Parts,
) -> Result<impl IntoResponse, Failure> {
    let _permit = api.admission.admit_public_read().await?;
    let round = Round(parse_number(&round)?);
    let request = GetOperatorUpdates { version: round.get_output_version() };
    let updates = api.uplink.direct.call_with_retry(request, TIMING.query_timeout).await;
    let updates = updates.map_err(|error| Failure::from_outage("the primary is unreachable", error))?;
    if updates.is_empty() {
        return Err(Failure::new(ErrorCode::NotFound, format!("round {round} has no retained operator update")));
    }
    let json = serde_json::to_vec(&updates).expect("operator updates have a JSON encoding");
    Ok((
        [(header::CONTENT_TYPE, "application/json")],
        api.admission.admit_response(head.extensions.get(), json.into())?,
    ))
}
