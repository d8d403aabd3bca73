//! The server for phones, and the rotation of its certificate.

use std::{fs, sync::Arc, time::Duration};

use axum::{Extension, body::Body, routing::post};
use bytes::Bytes;
use duet_transport::{ConnectionHandle, Role, Side, issue_credential, serve_http, serve_https};
use http_body_util::{BodyExt, Full};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::fixture::{Operators, VALIDITY, bind_loopback};

const WORKER_NAME: &str = Role::Worker.get_dns_name();
/// Longer than the credential's reload interval.
const RELOAD_DELAY: Duration = Duration::from_millis(1100);

struct Server {
    operators: Operators,
    address: String,
}

impl Server {
    fn start(max_connections: usize) -> Self {
        let operators = Operators::generate();
        let (listener, address) = bind_loopback();
        let router = axum::Router::new().route("/echo", post(|body: Bytes| async { body }));
        let router = router.route("/refuse", post("refused")).route(
            "/protected",
            post(async |Extension(connection): Extension<ConnectionHandle>, body: Body| {
                let _guard = connection.protect();
                body.collect().await.unwrap().to_bytes()
            }),
        );
        let router = router.route(
            "/authenticate",
            post(async |Extension(connection): Extension<ConnectionHandle>| drop(connection.protect())),
        );
        tokio::spawn(serve_https(listener, operators.load_tls(Side::Own, Role::Worker), router, max_connections));
        Self { operators, address }
    }

    async fn connect(&self, name: &'static str, protocol: &str) -> TlsStream<TcpStream> {
        let mut roots = RootCertStore::empty();
        roots.add(parse_certificate(&self.operators.own.certificate_pem)).unwrap();
        #[expect(deprecated, reason = "the server uses ring")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
        let mut config = builder.with_root_certificates(roots).with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        let stream = TcpStream::connect(&self.address).await.unwrap();
        TlsConnector::from(Arc::new(config)).connect(name.try_into().unwrap(), stream).await.unwrap()
    }

    async fn fetch_certificate(&self) -> CertificateDer<'static> {
        self.connect(WORKER_NAME, "http/1.1").await.get_ref().1.peer_certificates().unwrap()[0].clone()
    }
}

fn parse_certificate(pem: &str) -> CertificateDer<'static> {
    CertificateDer::from_pem_slice(pem.as_bytes()).unwrap()
}

#[tokio::test]
async fn serves_both_http_versions_under_both_names() {
    let server = Server::start(10);
    let body = Bytes::from(vec![7; 184_000]);
    let request = http::Request::post("https://duet.internal/echo").body(Full::new(body.clone())).unwrap();

    let stream = TokioIo::new(server.connect("127.0.0.1", "http/1.1").await);
    let (mut sender, driver) = hyper::client::conn::http1::handshake(stream).await.unwrap();
    tokio::spawn(driver);
    let http1_response = sender.send_request(request.clone()).await.unwrap();

    let stream = TokioIo::new(server.connect(WORKER_NAME, "h2").await);
    let (mut sender, driver) = hyper::client::conn::http2::handshake(TokioExecutor::new(), stream).await.unwrap();
    tokio::spawn(driver);
    let http2_response = sender.send_request(request).await.unwrap();

    for response in [http1_response, http2_response] {
        assert_eq!(response.headers()["content-length"], "184000");
        assert!(response.collect().await.unwrap().to_bytes() == body);
    }
}

#[tokio::test]
async fn silent_connections_are_closed() {
    let server = Server::start(10);
    assert_closed(TcpStream::connect(&server.address).await.unwrap()).await;
    for (protocol, prefix) in [
        ("h2", ""),
        ("http/1.1", ""),
        ("http/1.1", "POST /echo HTTP/1.1\r\nHo"),
        ("http/1.1", "POST /echo HTTP/1.1\r\nHost: duet.internal\r\nContent-Length: 9\r\n\r\nhalf"),
    ] {
        let mut stream = server.connect(WORKER_NAME, protocol).await;
        stream.write_all(prefix.as_bytes()).await.unwrap();
        assert_closed(stream).await;
    }
}

/// A whole upload takes about 150 s at 12 kbit/s.
#[tokio::test]
async fn a_request_stays_open_while_its_handler_reads_a_slow_body() {
    let server = Server::start(10);
    let mut stream = server.connect(WORKER_NAME, "http/1.1").await;
    let head = "POST /echo HTTP/1.1\r\nHost: duet.internal\r\nExpect: 100-continue\r\nContent-Length: 20\r\n\r\n";
    stream.write_all(head.as_bytes()).await.unwrap();
    read_until(&mut stream, "100 Continue\r\n\r\n").await;
    let body = "abcdefghijklmnopqrst";
    for byte in body.bytes() {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(10)).await;
        tokio::time::resume();
        stream.write_u8(byte).await.expect("the connection is closed during the body");
        stream.flush().await.expect("the connection is closed during the body");
        sleep(Duration::from_millis(10)).await;
    }
    read_until(&mut stream, body).await;
}

async fn assert_closed(mut stream: impl AsyncReadExt + Unpin) {
    tokio::time::pause();
    let mut received = Vec::new();
    let mut read = std::pin::pin!(stream.read_to_end(&mut received));
    // Virtual time advances in short steps, so that it cannot outrun the sockets.
    let mut step_count = 0;
    while timeout(Duration::from_millis(100), &mut read).await.is_err() {
        step_count += 1;
        assert!(step_count < 36_000, "the connection is open after an hour of virtual time");
    }
    tokio::time::resume();
}

#[tokio::test]
async fn a_connection_beyond_the_limit_evicts_one_that_is_not_protected() {
    let server = Server::start(2);
    let mut protected = server.connect(WORKER_NAME, "http/1.1").await;
    let head = "POST /protected HTTP/1.1\r\nHost: duet.internal\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n";
    protected.write_all(head.as_bytes()).await.unwrap();
    read_until(&mut protected, "100 Continue\r\n\r\n").await;
    let mut idle = server.connect(WORKER_NAME, "http/1.1").await;
    let _newest = server.connect(WORKER_NAME, "http/1.1").await;
    // A timeout would have closed it in order, with a TLS alert.
    assert!(idle.read_to_end(&mut Vec::new()).await.is_err());
    protected.write_all(b"body").await.unwrap();
    read_until(&mut protected, "\r\n\r\nbody").await;
}

async fn read_until(stream: &mut TlsStream<TcpStream>, expected_end: &str) {
    let mut received = Vec::new();
    while !received.ends_with(expected_end.as_bytes()) {
        received.push(stream.read_u8().await.unwrap());
    }
}

#[tokio::test]
async fn a_response_precedes_an_unread_body_and_does_not_break_the_connection() {
    let server = Server::start(10);
    let body = Bytes::from(vec![7; 1 << 20]);
    let mut stream = server.connect(WORKER_NAME, "http/1.1").await;
    for option in ["keep-alive", "close"] {
        let head =
            format!("POST /refuse HTTP/1.1\r\nHost: a\r\nConnection: {option}\r\nContent-Length: 1048576\r\n\r\n");
        stream.write_all(head.as_bytes()).await.unwrap();
        read_until(&mut stream, "refused").await;
        stream.write_all(&body).await.unwrap();
        stream.flush().await.unwrap();
    }
    assert_eq!(stream.read_to_end(&mut Vec::new()).await.unwrap(), 0);

    let stream = TokioIo::new(server.connect(WORKER_NAME, "h2").await);
    let (mut sender, driver) = hyper::client::conn::http2::handshake(TokioExecutor::new(), stream).await.unwrap();
    tokio::spawn(driver);
    for _ in 0..50 {
        let request = http::Request::post("https://duet.internal/refuse").body(Full::new(body.clone())).unwrap();
        assert_eq!(sender.send_request(request).await.unwrap().collect().await.unwrap().to_bytes(), "refused");
    }
}

/// Returns a connection with 256 streams whose responses do not fit `window_bytes`, or `None` if the server closes it.
async fn open_unread_streams(server: &Server, path: &str, window_bytes: u32) -> Option<impl Sized + use<>> {
    let stream = server.connect(WORKER_NAME, "h2").await;
    let handshake = h2::client::Builder::new().initial_window_size(window_bytes).handshake::<_, Bytes>(stream);
    let (mut sender, driver) = handshake.await.unwrap();
    tokio::spawn(driver);
    let mut responses = Vec::new();
    for path in std::iter::once(path).chain(["/refuse"; 255]) {
        let request = http::Request::post(format!("https://duet.internal{path}")).body(()).unwrap();
        sender = sender.ready().await.ok()?;
        let mut body = sender.send_request(request, true).ok()?.0.await.ok()?.into_body();
        if window_bytes > 0 {
            // h2 tolerates only a few small frames that are not read. Reading one does not reopen the window.
            body.data().await?.ok()?;
        }
        responses.push(body);
    }
    Some((sender, responses))
}

#[tokio::test]
async fn unread_streams_of_unauthenticated_connections_share_a_memory_limit() {
    for window_bytes in [0, 1] {
        let (server, mut connections) = (Server::start(100), Vec::new());
        while let Some(connection) = open_unread_streams(&server, "/refuse", window_bytes).await {
            connections.push(connection);
            assert!(connections.len() <= 16, "{} connections hold 256 unread streams each", connections.len());
        }
        assert!(!connections.is_empty(), "the first connection is closed with window_bytes={window_bytes}");
        assert!(open_unread_streams(&server, "/authenticate", window_bytes).await.is_some());
        drop(connections);
        let wait_for_release = async { while open_unread_streams(&server, "/refuse", 0).await.is_none() {} };
        timeout(crate::fixture::TIMEOUT, wait_for_release).await.unwrap();
    }
}

#[tokio::test]
async fn a_silent_connection_without_tls_is_closed() {
    let (listener, address) = bind_loopback();
    tokio::spawn(serve_http(listener, axum::Router::new(), 1));
    assert_closed(TcpStream::connect(address).await.unwrap()).await;
}

#[tokio::test]
async fn replaced_credential_is_used_only_if_it_is_valid() {
    let server = Server::start(10);
    let operators = &server.operators;
    let issue = |authority, role| issue_credential(authority, role, &[], VALIDITY).unwrap();
    let renewed = issue(&operators.own, Role::Worker);
    assert_ne!(server.fetch_certificate().await, parse_certificate(&renewed));
    for pem in [&renewed, &renewed[..300], &issue(&operators.peer, Role::Worker), &issue(&operators.own, Role::Admin)] {
        fs::write(operators.get_credential_path(Side::Own, Role::Worker), pem).unwrap();
        sleep(RELOAD_DELAY).await;
        assert_eq!(server.fetch_certificate().await, parse_certificate(&renewed));
    }
}

#[tokio::test]
async fn unread_streams_after_one_authenticated_request_have_a_memory_limit() {
    let (server, mut connections) = (Server::start(100), Vec::new());
    while let Some(connection) = open_unread_streams(&server, "/authenticate", 0).await {
        connections.push(connection);
        assert!(connections.len() < 32, "32 connections hold 256 unread streams each");
    }
    assert!(!connections.is_empty(), "the first connection is closed");
    assert!(open_unread_streams(&server, "/refuse", 0).await.is_some(), "the pools are not separate");
}
