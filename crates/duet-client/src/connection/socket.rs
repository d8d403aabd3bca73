//! One HTTP/1.1 connection over TLS, with a record of its traffic.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use duet_protocol::http::WORKER_SERVER_NAME;
use http_body_util::combinators::UnsyncBoxBody;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{CipherSuite, ClientConfig, NamedGroup, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// The limit of the HTTP buffers: two TLS records.
pub(super) const BUFFER_BYTES: usize = 32 << 10;
/// The kernel accepts no more unsent bytes than this, so that a completed write shows progress on a slow uplink.
#[cfg(any(target_os = "linux", target_os = "android"))]
const MAX_UNSENT_BYTES: u32 = 16 << 10;

pub(super) type RequestBody = UnsyncBoxBody<Bytes, io::Error>;

/// Returns a TLS 1.3 client that trusts only the certificates in `authority_pem`.
pub(super) fn build_connector(authority_pem: &str) -> Result<TlsConnector, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(authority_pem.as_bytes()) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() {
        return Err("it holds no certificate".into());
    }
    #[expect(deprecated, reason = "ring is the provider that builds with only a C compiler")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    // The provider offers P-384 first, which costs the phone and the worker many times the CPU of X25519.
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    let mut config = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    // All workers share one server name, so a session ticket would mostly reach a worker that did not issue it.
    config.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// The HTTP bytes that crossed a socket.
#[derive(Clone, Copy)]
pub(super) struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub progressed_at: Instant,
}

impl Default for Traffic {
    fn default() -> Self {
        Self { sent_bytes: 0, received_bytes: 0, progressed_at: Instant::now() }
    }
}

/// An established connection. Dropping it closes the connection at once.
pub(super) struct Socket {
    pub sender: http1::SendRequest<RequestBody>,
    pub traffic: Arc<Mutex<Traffic>>,
    driver: JoinHandle<hyper::Result<()>>,
}

impl Socket {
    /// Connects to `address`, which is `host:port`.
    pub(super) async fn connect(connector: &TlsConnector, address: &str, send_buffer_bytes: usize) -> io::Result<Self> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        // Sandboxed kernels may lack this option. Without it, a slow uplink is only probed more often.
        #[cfg(any(target_os = "linux", target_os = "android"))]
        let _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
        let traffic = Arc::<Mutex<Traffic>>::default();
        let name = ServerName::try_from(WORKER_SERVER_NAME).map_err(io::Error::other)?;
        let mut stream = connector.connect(name, stream).await?;
        stream.get_mut().1.set_buffer_limit(Some(send_buffer_bytes.max(1)));
        let stream = MeteredStream { stream, traffic: traffic.clone() };
        let handshake = http1::Builder::new().max_buf_size(BUFFER_BYTES).handshake(TokioIo::new(stream));
        let (mut sender, connection) = handshake.await.map_err(io::Error::other)?;
        let driver = tokio::spawn(connection);
        sender.ready().await.map_err(io::Error::other)?;
        Ok(Self { sender, traffic, driver })
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

struct MeteredStream {
    stream: TlsStream<TcpStream>,
    traffic: Arc<Mutex<Traffic>>,
}

impl MeteredStream {
    fn record_traffic(&self, sent_bytes: usize, received_bytes: usize) {
        let mut traffic = self.traffic.lock();
        traffic.sent_bytes += sent_bytes as u64;
        traffic.received_bytes += received_bytes as u64;
        traffic.progressed_at = Instant::now();
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.record_traffic(0, buffer.filled().len() - initial_length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, buffers))?;
        self.record_traffic(length, 0);
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
