//! The plain HTTP server for monitoring. It is read-only and shows no secret.

use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use duet_protocol::Party;
use duet_server::{Admin, Monitor};
use duet_transport::{Tls, serve_http};
use tokio::net::TcpListener;

use crate::status::Summary;

const METRICS_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";
/// Enough for scrapers, probes and browsers, and a small part of the descriptors that phones cannot take.
const MAX_CONNECTIONS: usize = 32;
const CREDENTIAL_POLL_INTERVAL: Duration = Duration::from_secs(10);
/// The page runs no script and loads nothing.
const PAGE_SECURITY_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";

/// Serves `/metrics`, `/healthz`, `/readyz` and the status page until the future is dropped.
pub async fn serve(listener: TcpListener, monitor: Monitor, admin: Admin, party: Party) -> Result<()> {
    let router = Router::new()
        .route("/", get(get_page).with_state((admin, party)))
        .route("/metrics", get(get_metrics))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(get_readiness));
    serve_http(listener, router.with_state(monitor), MAX_CONNECTIONS).await
}

/// Exports the expiry of the certificate in use, or 0 while the node refuses its file, until the future is dropped.
pub async fn watch_credential(tls: Tls, monitor: Monitor) -> Result<()> {
    let gauge = monitor.register_gauge("credential_expiry_timestamp_seconds", "When this node's certificate expires");
    loop {
        gauge.set(tls.get_expiry_seconds().unwrap_or_default().cast_signed());
        tokio::time::sleep(CREDENTIAL_POLL_INTERVAL).await;
    }
}

async fn get_page(State((admin, party)): State<(Admin, Party)>) -> Result<impl IntoResponse, (StatusCode, String)> {
    let status = admin.get_status().await.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")))?;
    Ok(([(header::CONTENT_SECURITY_POLICY, PAGE_SECURITY_POLICY)], Html(Summary::new(party, &status).render_page())))
}

async fn get_metrics(State(monitor): State<Monitor>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], monitor.encode_metrics())
}

async fn get_readiness(State(monitor): State<Monitor>) -> impl IntoResponse {
    if monitor.is_ready() { (StatusCode::OK, "ready\n") } else { (StatusCode::SERVICE_UNAVAILABLE, "not ready\n") }
}
