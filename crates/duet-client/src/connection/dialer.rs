//! Opens connections to the workers of one operator, directly or through an HTTP proxy.

use std::future::poll_fn;
use std::io;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::FutureExt;
use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::Matcher;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use tower_service::Service;

use super::ConnectionOptions;
use super::resolver::Resolver;
use super::socket::{MeteredStream, Socket, create_timeout_error};
use super::tls::build_connector;
use crate::Error;

/// The next address of a host is tried after this time, as RFC 8305 recommends.
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// The kernel accepts no more unsent bytes than this, so that little of an abandoned request is still sent.
#[cfg(any(target_os = "linux", target_os = "android"))]
const MAX_UNSENT_BYTES: u32 = 16 << 10;

type TcpConnector = HttpConnector<Resolver>;

/// What all workers of one operator share.
pub(super) struct Dialer {
    pub options: ConnectionOptions,
    /// Whether the operator refused the last request that had a body.
    pub is_refusing: AtomicBool,
    resolver: Resolver,
    tcp_connector: TcpConnector,
    tunnel: Option<Tunnel<TcpConnector>>,
    tls_connector: TlsConnector,
}

impl Dialer {
    pub(super) fn new(
        authority_pem: &str,
        options: ConnectionOptions,
        proxy_url: Option<&str>,
        resolver: Resolver,
    ) -> Result<Self, Error> {
        let tls_connector = build_connector(authority_pem)
            .map_err(|error| Error::InvalidArgument(format!("a profile's authority_pem is invalid: {error}")))?;
        let mut tcp_connector = HttpConnector::new_with_resolver(resolver.clone());
        tcp_connector.enforce_http(false);
        tcp_connector.set_nodelay(true);
        tcp_connector.set_connection_attempt_delay(Some(CONNECTION_ATTEMPT_DELAY));
        let tunnel = proxy_url.map(|url| create_tunnel(url, tcp_connector.clone())).transpose()?;
        Ok(Self { options, is_refusing: AtomicBool::new(false), resolver, tcp_connector, tunnel, tls_connector })
    }

    /// Connects to the worker at `uri`, which has a host. The TCP and the TLS handshake each have `connect_timeout`.
    /// During the latter, `on_progress` gets the time of the last packet from the worker.
    pub(super) async fn connect(&self, uri: &Uri, on_progress: impl Fn(Instant)) -> io::Result<Socket> {
        let (started_at, limit) = (Instant::now(), self.options.connect_timeout);
        let create_error = |_| create_timeout_error("connect_timeout", limit);
        let stream = timeout(limit, self.connect_tcp(uri.clone())).await.map_err(create_error)??;
        let round_trip_time = started_at.elapsed();
        configure_socket(&stream);
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
        let name = ServerName::try_from(host).map_err(io::Error::other)?;
        let address = stream.peer_addr()?.ip();
        let stream = MeteredStream::new(stream);
        let get_receive_time = stream.create_receive_clock();
        let mut handshake = self.tls_connector.connect(name, stream);
        let handshake = poll_fn(|context| {
            let poll = handshake.poll_unpin(context);
            on_progress(get_receive_time());
            poll
        });
        let result = timeout(limit, handshake).await.map_err(create_error).flatten();
        let stream = result.inspect_err(|_| self.resolver.record_failure(address))?;
        Socket::open(stream, round_trip_time, self.options.send_buffer_bytes).await
    }

    /// Neither connector limits its calls, so both are always ready.
    async fn connect_tcp(&self, uri: Uri) -> io::Result<TcpStream> {
        let stream = match self.tunnel.clone() {
            Some(mut tunnel) => tunnel.call(uri).await.map_err(|error| flatten_error(&error))?,
            None => self.tcp_connector.clone().call(uri).await.map_err(|error| flatten_error(&error))?,
        };
        Ok(stream.into_inner())
    }
}

/// Sandboxed kernels may lack these options, and a connection works without them.
fn configure_socket(stream: &TcpStream) {
    // A connection is closed only when nothing more is to be sent or received. A reset takes one packet instead of three.
    let _ = stream.set_zero_linger();
    #[cfg(any(target_os = "linux", target_os = "android"))]
    {
        let socket = socket2::SockRef::from(stream);
        let _ = socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
        // The first TCP acks then travel with data.
        let _ = socket.set_tcp_quickack(false);
    }
}

fn create_tunnel(proxy_url: &str, connector: TcpConnector) -> Result<Tunnel<TcpConnector>, Error> {
    // The URL can hold a password, so the error does not repeat it.
    let proxy = Matcher::builder().all(proxy_url).build_lossy().intercept(&Uri::from_static("https://worker"));
    let proxy = proxy.filter(|proxy| proxy.uri().scheme_str() == Some("http"));
    let proxy =
        proxy.ok_or_else(|| Error::InvalidArgument("proxy_url is not http://[USER:PASSWORD@]HOST[:PORT]".into()))?;
    let tunnel = Tunnel::new(proxy.uri().clone(), connector);
    Ok(proxy.basic_auth().cloned().into_iter().fold(tunnel, Tunnel::with_auth))
}

/// Returns the root cause of `error`, which the connectors' own messages omit.
fn flatten_error(error: &(dyn std::error::Error + 'static)) -> io::Error {
    match (error.source(), error.downcast_ref().and_then(io::Error::raw_os_error)) {
        (_, Some(code)) => io::Error::from_raw_os_error(code),
        (Some(source), None) => flatten_error(source),
        (None, None) => io::Error::other(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn an_address_that_accepts_and_then_fails_is_tried_last() {
        let listeners = [TcpListener::bind("127.0.0.1:0").await, TcpListener::bind("127.0.0.2:0").await];
        let listeners = listeners.map(Result::unwrap);
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        let resolver = Resolver::new(Arc::new(move |_| Ok(addresses.to_vec())));
        let authority = duet_transport::generate_authority("test").unwrap();
        let options = ConnectionOptions { connect_timeout: Duration::from_mins(1), ..Default::default() };
        let mut dialer = Dialer::new(&authority.certificate_pem, options, None, resolver).unwrap();
        // On a loaded machine the second address could win the race.
        dialer.tcp_connector.set_connection_attempt_delay(Some(options.connect_timeout));
        let uri = Uri::from_static("https://balancer.test");
        for expected_index in [0, 1, 0] {
            let close_connection = async {
                let (index, mut stream) = tokio::select! {
                    result = listeners[0].accept() => (0, result.unwrap().0),
                    result = listeners[1].accept() => (1, result.unwrap().0),
                };
                stream.read_u8().await.unwrap();
                index
            };
            let (result, index) = tokio::join!(dialer.connect(&uri, drop), close_connection);
            assert!(result.is_err());
            assert_eq!(index, expected_index);
        }
    }
}
