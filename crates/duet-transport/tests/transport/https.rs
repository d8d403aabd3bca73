//! The server for phones, and the rotation of its certificate.

use std::{fs, sync::Arc, time::Duration};

use axum::routing::post;
use bytes::Bytes;
use duet_transport::{Role, Side, issue_credential, serve_https};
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

/// Each connection takes the server's only slot, so the next one also shows that the slot was released.
#[tokio::test]
async fn silent_connections_are_closed() {
    let server = Server::start(1);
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
async fn connections_beyond_the_limit_wait() {
    let server = Server::start(1);
    let first = server.connect(WORKER_NAME, "http/1.1").await;
    let mut second = std::pin::pin!(server.connect(WORKER_NAME, "http/1.1"));
    assert!(timeout(Duration::from_millis(300), &mut second).await.is_err());
    drop(first);
    second.await;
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
