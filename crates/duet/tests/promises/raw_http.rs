//! An HTTP/1.1 client that sends what the SDK cannot.

use std::sync::Arc;

use duet_protocol::Party;
use duet_protocol::http::{Problem, WORKER_SERVER_NAME};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::support::{TIMEOUT, TestCluster};

/// A request whose head has been sent.
pub struct RawRequest(TlsStream<TcpStream>);

impl RawRequest {
    /// Connects to the first worker of `party`. `target` is the method and the path.
    pub async fn start(cluster: &TestCluster, party: Party, target: &str, headers: &[(&str, String)]) -> Self {
        let mut roots = rustls::RootCertStore::empty();
        let authority = cluster.nodes.get_deployment().get_profile(party).authority_pem.as_bytes();
        roots.add(CertificateDer::from_pem_slice(authority).unwrap()).unwrap();
        #[expect(deprecated, reason = "ring is the provider that builds with only a C compiler")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let builder = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let config = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
        let mut nodes = cluster.nodes.list_nodes().iter().filter(|node| node.id.party == party);
        let socket = TcpStream::connect(nodes.find_map(|node| node.https).unwrap().advertised).await.unwrap();
        let connect = TlsConnector::from(Arc::new(config)).connect(WORKER_SERVER_NAME.try_into().unwrap(), socket);
        let mut request = Self(connect.await.unwrap());
        let headers: String = headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
        request
            .write(format!("{target} HTTP/1.1\r\nhost: duet\r\nconnection: close\r\n{headers}\r\n").as_bytes())
            .await;
        request
    }

    /// Starts a `POST` to the leader that announces `content_length` bytes.
    pub async fn start_post(cluster: &TestCluster, path: &str, token: &str, content_length: usize) -> Self {
        let headers = [("authorization", format!("Bearer {token}")), ("content-length", content_length.to_string())];
        Self::start(cluster, Party::Leader, &format!("POST {path}"), &headers).await
    }

    /// Ignores errors, because a worker may answer and close the connection before the body has ended.
    pub async fn write(&mut self, bytes: &[u8]) {
        _ = self.try_write(bytes).await;
    }

    pub async fn try_write(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        self.0.write_all(bytes).await?;
        self.0.flush().await
    }

    /// Returns the head of the next response, in lower case.
    pub async fn read_head(&mut self) -> String {
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            head.push(timeout(TIMEOUT, self.0.read_u8()).await.expect("the worker answers").unwrap());
        }
        String::from_utf8_lossy(&head).to_lowercase()
    }

    /// Returns the head, in lower case, and the body of the response.
    pub async fn read_response(mut self) -> (String, Vec<u8>) {
        let head = self.read_head().await;
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or_else(|| panic!("no length in {head}"))];
        timeout(TIMEOUT, self.0.read_exact(&mut body)).await.expect("the worker answers").unwrap();
        (head, body)
    }

    /// Returns the response, which must be well-formed problem details.
    pub async fn read_problem(self) -> Problem {
        let (head, body) = self.read_response().await;
        assert!(head.contains("content-type: application/problem+json"), "{head}{}", String::from_utf8_lossy(&body));
        let problem: Problem = serde_json::from_slice(&body).unwrap();
        assert!(head.starts_with(&format!("http/1.1 {}", problem.code.get_status())), "{head}");
        assert_eq!(head.contains("retry-after: "), problem.code.get_retry_after_seconds().is_some(), "{head}");
        assert_eq!(problem.outcome, problem.code.get_outcome());
        problem
    }
}
