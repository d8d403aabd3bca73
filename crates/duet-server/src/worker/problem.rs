//! A failure as an HTTP response.

use axum::Json;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use duet_protocol::Round;
use duet_protocol::http::{Problem, Window};

use crate::Failure;
use crate::monitor::get_code_name;

/// A failure, with what the phone needs for its next attempt.
pub(super) struct ProblemResponse {
    pub(super) failure: Failure,
    pub(super) retry_window: Option<Window>,
    pub(super) open_round: Option<Round>,
    pub(super) has_upload: bool,
    pub(super) refusal_ticket: Option<String>,
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        ProblemResponse { failure: self, retry_window: None, open_round: None, has_upload: false, refusal_ticket: None }
            .into_response()
    }
}

impl IntoResponse for ProblemResponse {
    fn into_response(self) -> Response {
        let Self { failure: Failure { code, detail, .. }, retry_window, open_round, has_upload, refusal_ticket } = self;
        let name = get_code_name(code);
        let status = StatusCode::from_u16(code.get_status()).expect("every code has a valid status");
        let mut headers = HeaderMap::new();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/problem+json"));
        if let Some(seconds) = code.get_retry_after_seconds().max(retry_window.map(|window| window.start_seconds)) {
            headers.insert(header::RETRY_AFTER, seconds.into());
        }
        if status == StatusCode::UNAUTHORIZED {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        let problem = Problem {
            type_uri: format!("urn:duet:error:{name}"),
            status: status.as_u16(),
            title: name.replace('_', " "),
            detail,
            code,
            outcome: code.get_outcome(),
            retry_window,
            open_round,
            has_upload,
            refusal_ticket,
        };
        (status, headers, Json(problem)).into_response()
    }
}
