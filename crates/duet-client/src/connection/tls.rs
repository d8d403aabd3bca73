//! The TLS client. It sends the endpoint's host as the server name, for load balancers that route by it, and verifies
//! the certificate against the name that all workers share.

use std::sync::Arc;

use duet_protocol::http::{AUTHORITY_NAME_PREFIX, WORKER_SERVER_NAME};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, CipherSuite, ClientConfig, DigitallySignedStruct, NamedGroup, RootCertStore, SignatureScheme,
};
use tokio_rustls::TlsConnector;

/// A worker can answer only whole records and frames. One of this length crosses an uplink of 12 kbit/s in under 3 s, so
/// the worker's reports of progress arrive before the phone takes it for dead.
pub(super) const MAX_RECORD_BYTES: usize = 4000;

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
    let provider = Arc::new(provider);
    let revocation_lists = CertificateRevocationListDer::pem_slice_iter(authority_pem.as_bytes());
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone())
        .with_crls(revocation_lists.collect::<Result<Vec<_>, _>>()?)
        .allow_unknown_revocation_status()
        .build()?;
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(WorkerVerifier(verifier)))
        .with_no_client_auth();
    config.max_fragment_size = Some(MAX_RECORD_BYTES);
    config.alpn_protocols = vec![b"h2".to_vec()];
    // A session ticket would link the sessions of a phone, and mostly reach a worker that did not issue it.
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// Returns whether the issuer of `certificate` is named like an operator's authority. Anybody can forge that name.
fn has_operator_issuer(certificate: &CertificateDer<'_>) -> bool {
    let prefix = AUTHORITY_NAME_PREFIX.as_bytes();
    webpki::EndEntityCert::try_from(certificate)
        .is_ok_and(|certificate| certificate.issuer().windows(prefix.len()).any(|window| window == prefix))
}

/// The standard verifier, always applied to [`WORKER_SERVER_NAME`].
#[derive(Debug)]
struct WorkerVerifier(Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for WorkerVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let name = ServerName::try_from(WORKER_SERVER_NAME).expect("it is a DNS name");
        // The name is checked first, so that an error about the issuer or the dates always concerns a worker.
        verify_server_name(&ParsedCertificate::try_from(end_entity)?, &name)?;
        let result = self.0.verify_server_cert(end_entity, intermediates, &name, ocsp_response, now);
        // A portal that inspects TLS copies the workers' name into a certificate of its own authority.
        result.map_err(|error| {
            if has_operator_issuer(end_entity) {
                error
            } else {
                CertificateError::ApplicationVerificationFailure.into()
            }
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
