//! The RPC server.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::Result;
use hyper::{server::conn::http2, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::{
    io::BufReader,
    net::{TcpListener, TcpStream},
    time::timeout,
};

use crate::{
    Router, Tls,
    listener::{HANDSHAKE_TIMEOUT, accept_connections},
    method::{CONNECTION_WINDOW_BYTES, FRAME_BYTES, SOCKET_BUFFER_BYTES, STREAM_WINDOW_BYTES},
};

/// The server pings idle connections too, well within the 30 s after which some networks forget a flow.
const PING_INTERVAL: Duration = Duration::from_secs(10);
/// The server only releases resources when a client is dead, so it waits longer than a client does.
const PING_TIMEOUT: Duration = Duration::from_secs(15);
/// Further calls on one connection wait in the client. One worker can have thousands of uploads in progress.
const MAX_CONCURRENT_CALLS: u32 = 8192;

/// Serves `router` over mutual TLS to the nodes of both operators, until this future is dropped.
pub async fn serve_rpc(listener: TcpListener, tls: Tls, router: Router) -> Result<()> {
    let router = Arc::new(router);
    accept_connections(listener, usize::MAX, move |stream, _| serve_connection(stream, tls.clone(), router.clone()))
        .await
}

async fn serve_connection(stream: TcpStream, tls: Tls, router: Arc<Router>) -> Result<()> {
    let caller_ip = stream.peer_addr()?.ip().to_string();
    let stream = BufReader::with_capacity(SOCKET_BUFFER_BYTES, stream);
    let handshake = timeout(HANDSHAKE_TIMEOUT, tls.get_rpc_acceptor().accept(stream)).await?;
    let mut stream = handshake.inspect_err(|error| tls.get_validity_problems().record_error(&caller_ip, error))?;
    let session = stream.get_mut().1;
    session.set_buffer_limit(Some(SOCKET_BUFFER_BYTES));
    let caller = tls.identify_caller(session.peer_certificates().unwrap_or_default())?;
    let service = service_fn(move |request| {
        let (router, tls) = (router.clone(), tls.clone());
        async move { Ok::<_, Infallible>(router.dispatch(&tls, caller, request).await) }
    });
    http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .auto_date_header(false)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(MAX_CONCURRENT_CALLS)
        // After a pause the server reads many calls that have timed out. By default 20 of them close the connection.
        .max_pending_accept_reset_streams(MAX_CONCURRENT_CALLS as usize)
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .serve_connection(TokioIo::new(stream), service)
        .await?;
    Ok(())
}
