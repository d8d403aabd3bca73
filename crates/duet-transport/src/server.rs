//! The RPC server.

use std::{collections::HashMap, convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use rustls::server::Acceptor;
use tokio::{
    io::AsyncRead,
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::{AbortHandle, JoinSet},
    time::timeout,
};
use tokio_rustls::{LazyConfigAcceptor, server::TlsStream};

use crate::{
    Affiliation, Role, Router, RpcError, Side, Tls,
    budget::BodyBuffer,
    connections::GRACE_PERIOD,
    framing::{Body, FrameReader, Header, KeepAlive, Kind, SEND_BUFFER_BYTES, SendQueue, count_bytes},
    listener::{HANDSHAKE_TIMEOUT, accept_connections},
    method::MAX_CONCURRENT_CALLS,
    router::Route,
    socket::Socket,
    traffic::ByteCounters,
};

/// The server pings idle connections too, well within the 30 s after which some networks forget a flow. It only releases
/// resources when a client is dead, so it waits longer than a client does.
const KEEP_ALIVE: KeepAlive =
    KeepAlive { ping_interval: Duration::from_secs(10), ping_timeout: Duration::from_secs(15) };
/// The limit of connections that have shown no certificate yet. At a round trip of 100 ms it admits 1,280 nodes a second.
pub const MAX_HANDSHAKES: usize = 128;
/// A hello holds a hash and two short names.
const MAX_HELLO_BYTES: usize = 4096;
/// An error message is cut to this length.
const MAX_ERROR_BYTES: usize = 4096;

/// Serves `router` over mutual TLS to the nodes of both operators, until this future is dropped.
pub async fn serve_rpc(listener: TcpListener, tls: Tls, router: Router) -> Result<()> {
    let (router, (sender, mut streams)) = (Arc::new(router), mpsc::unbounded_channel());
    let start_handshake = |stream, _| run_handshake(stream, tls.clone(), sender.clone());
    let serve_connections = async {
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                Some(stream) = streams.recv() => {
                    connections.spawn(serve_connection(stream, tls.clone(), router.clone()));
                }
                Some(result) = connections.join_next() => if let Ok(Err(error)) = result {
                    tracing::debug!(error = format!("{error:#}"), "connection ended");
                },
            }
        }
    };
    tokio::select! {
        result = accept_connections(listener, MAX_HANDSHAKES, GRACE_PERIOD, start_handshake) => result,
        result = serve_connections => result,
    }
}

async fn run_handshake(
    stream: TcpStream,
    tls: Tls,
    streams: mpsc::UnboundedSender<Box<TlsStream<Socket>>>,
) -> Result<()> {
    let caller_ip = stream.peer_addr()?.ip().to_string();
    let problems = tls.get_handshake_problems();
    let handshake = async {
        let start = LazyConfigAcceptor::new(Acceptor::default(), Socket::new(stream, None)).await?;
        problems.record_protocols(&caller_ip, start.client_hello().alpn().into_iter().flatten());
        start.into_stream(tls.get_rpc_server_config()).await
    };
    let stream =
        timeout(HANDSHAKE_TIMEOUT, handshake).await?.inspect_err(|error| problems.record_error(&caller_ip, error))?;
    Ok(streams.send(Box::new(stream))?)
}

async fn serve_connection(mut stream: Box<TlsStream<Socket>>, tls: Tls, router: Arc<Router>) -> Result<Infallible> {
    let session = stream.get_mut().1;
    session.set_buffer_limit(Some(SEND_BUFFER_BYTES));
    let caller = tls.identify_caller(session.peer_certificates().unwrap_or_default())?;
    let revocation = tls.wait_for_revocation(session.peer_certificates().unwrap_or_default());
    let (queue, (input, output)) = (Arc::<SendQueue>::default(), tokio::io::split(stream));
    // This tells the client that its certificate is accepted.
    queue.push_message(0, Kind::Pong, Body::new());
    let mut connection = Connection {
        tls,
        router,
        caller,
        admission: Err("the caller has sent no affiliation".into()),
        queue: queue.clone(),
        handlers: JoinSet::new(),
        abort_handles: HashMap::new(),
    };
    tokio::select! {
        result = connection.read_requests(FrameReader::new(input, &queue, KEEP_ALIVE)) => result,
        result = queue.write_messages(output) => result,
        result = revocation => result,
    }
}

/// The server's end of one connection. Dropping it drops the handlers of its calls.
struct Connection {
    tls: Tls,
    router: Arc<Router>,
    caller: (Side, Role),
    /// An error refuses every call.
    admission: Result<(), String>,
    queue: Arc<SendQueue>,
    /// Each returns the ID of its call, unless it is cancelled.
    handlers: JoinSet<u64>,
    abort_handles: HashMap<u64, AbortHandle>,
}

impl Connection {
    async fn read_requests(&mut self, mut reader: FrameReader<'_, impl AsyncRead + Unpin>) -> Result<Infallible> {
        loop {
            if let Some((header, body)) = reader.read_frame(|header| self.accept_message(header), || ()).await? {
                self.handle_message(header, body)?;
            }
            while let Some(result) = self.handlers.try_join_next() {
                if let Ok(call_id) = result {
                    self.abort_handles.remove(&call_id);
                }
            }
            let call_count = reader.count_partial_messages() + self.abort_handles.len() + self.queue.count_messages();
            // A call counts twice between its response and the end of its task.
            ensure!(
                call_count <= 3 * MAX_CONCURRENT_CALLS,
                "the client exceeds {MAX_CONCURRENT_CALLS} concurrent calls"
            );
        }
    }

    /// The body of a request that the caller may not make is never buffered.
    fn accept_message(&self, header: &Header) -> Option<BodyBuffer> {
        let Kind::Request { method_name } = &header.kind else {
            return (header.size_bytes <= MAX_HELLO_BYTES).then(BodyBuffer::default);
        };
        let refuse = |cause| send_result(&self.queue, header.call_id, Err(RpcError::NotSent(cause)));
        let route = self.find_route(method_name, header.size_bytes);
        route.and_then(|route| route.budget.reserve_buffer(header.size_bytes)).map_err(refuse).ok()
    }

    fn find_route(&self, method_name: &str, size_bytes: usize) -> Result<&Route, String> {
        self.admission.clone()?;
        self.router.find_route(self.caller, method_name, size_bytes)
    }

    fn handle_message(&mut self, Header { call_id, kind, size_bytes }: Header, body: Bytes) -> Result<()> {
        match kind {
            Kind::Hello => {
                let (affiliation, destination): (Affiliation, String) = borsh::from_slice(&body)?;
                let admission = self.tls.get_affiliation().check_caller(self.caller.0, &affiliation);
                self.admission =
                    admission.and(self.router.check_destination(&destination)).map_err(|error| error.to_string());
            }
            Kind::Request { method_name } => {
                let route = self.find_route(&method_name, size_bytes).map_err(anyhow::Error::msg)?.clone();
                let counters = ByteCounters::for_method(self.tls.get_traffic(), self.caller.0, route.name);
                counters.received.inc_by(size_bytes as u64);
                let queue = self.queue.clone();
                let handler = self.handlers.spawn(async move {
                    let result = (route.handler)(body).await;
                    counters.sent.inc_by(result.as_ref().map_or(0, count_bytes) as u64);
                    send_result(&queue, call_id, result);
                    call_id
                });
                ensure!(self.abort_handles.insert(call_id, handler).is_none(), "call_id={call_id} is already in use");
            }
            Kind::Cancellation => {
                if let Some(handler) = self.abort_handles.remove(&call_id) {
                    handler.abort();
                }
                if self.queue.remove_message(call_id) {
                    self.queue.push_message(call_id, Kind::Cancellation, Body::new());
                }
            }
            kind => bail!("the client sent a message of kind {kind:?}"),
        }
        Ok(())
    }
}

fn send_result(queue: &SendQueue, call_id: u64, result: Result<Body, RpcError>) {
    let (kind, mut text) = match result {
        Ok(response) => return queue.push_message(call_id, Kind::Response, response),
        Err(RpcError::NotSent(cause)) => (Kind::Refusal, cause),
        Err(error) => (Kind::Failure, error.to_string()),
    };
    text.truncate(text.floor_char_boundary(MAX_ERROR_BYTES));
    queue.push_message(call_id, kind, [text.into()].into());
}
