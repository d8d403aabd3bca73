//! The rustls configurations that follow from a credential, the two authorities and their revocation lists.

use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::{
    CertificateError, ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};

use super::verifiers::{AuthorityVerifier, CallerVerifier, read_expiry, read_role};
use crate::{Role, method::ALPN_RPC};

pub(crate) const ALPN_HTTP2: &[u8] = b"h2";
const ALPN_HTTP1: &[u8] = b"http/1.1";

/// Everything that follows from one content of the credential file.
pub(super) struct Configs {
    pub(super) role: Role,
    pub(super) expiry: UnixTime,
    pub(super) verifier: Arc<CallerVerifier>,
    pub(super) own_client: Arc<ClientConfig>,
    pub(super) peer_client: Arc<ClientConfig>,
    pub(super) rpc_server: Arc<ServerConfig>,
    pub(super) https_server: Arc<ServerConfig>,
}

impl Configs {
    pub(super) fn build(pem: &[u8], own_roots: &Arc<RootCertStore>, peer: &Arc<AuthorityVerifier>) -> Result<Self> {
        let own = Arc::new(AuthorityVerifier::new(own_roots.clone(), pem)?);
        let key = read_credential(pem, &own)?;
        let (role, expiry) = (read_role(&key.cert[0])?, read_expiry(&key.cert[0])?);
        let key = Arc::new(SingleCertAndKey::from(key));
        let verifier = Arc::new(CallerVerifier { own: own.clone(), peer: peer.clone() });
        Ok(Self {
            role,
            expiry,
            own_client: build_client_config(own, &key)?,
            peer_client: build_client_config(peer.clone(), &key)?,
            rpc_server: build_server_config(verifier.clone(), &key, &[ALPN_RPC])?,
            https_server: build_server_config(WebPkiClientVerifier::no_client_auth(), &key, &[ALPN_HTTP2, ALPN_HTTP1])?,
            verifier,
        })
    }
}

fn read_credential(pem: &[u8], verifier: &AuthorityVerifier) -> Result<CertifiedKey> {
    // PEM errors can quote the file, which holds a private key, so they are not passed on.
    let key = PrivateKeyDer::from_pem_slice(pem).ok().context("the file holds no valid PEM private key")?;
    let chain: Vec<_> = CertificateDer::pem_slice_iter(pem).map_while(Result::ok).collect();
    let certificate = chain.first().context("the file holds no valid PEM certificate")?;
    verifier.verify_certificate(certificate, UnixTime::now()).map_err(|error| {
        let cause = match error {
            rustls::Error::InvalidCertificate(CertificateError::ExpiredContext { .. }) => "has expired",
            rustls::Error::InvalidCertificate(CertificateError::NotValidYetContext { .. }) => "is not valid yet",
            rustls::Error::InvalidCertificate(CertificateError::Revoked) => "is revoked",
            _ => "is not from this operator's authority",
        };
        anyhow::Error::new(error).context(format!("the certificate {cause}"))
    })?;
    CertifiedKey::from_der(chain, key, &build_provider()).context("the key does not fit the certificate")
}

pub(crate) fn get_server_name(role: Role) -> ServerName<'static> {
    role.get_dns_name().try_into().expect("role names are valid DNS names")
}

/// Prefers AES-128-GCM, the cheapest suite on processors with AES instructions.
#[expect(deprecated, reason = "ring has no post-quantum key exchange; see journal/transport.md")]
pub(super) fn build_provider() -> Arc<CryptoProvider> {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256];
    // The default prefers P-384, which costs a worker far more for each phone's handshake.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

fn build_client_config(
    verifier: Arc<AuthorityVerifier>,
    credential: &Arc<SingleCertAndKey>,
) -> Result<Arc<ClientConfig>> {
    let mut config = ClientConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_client_cert_resolver(credential.clone());
    config.alpn_protocols = vec![ALPN_RPC.to_vec()];
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}

fn build_server_config(
    verifier: Arc<dyn ClientCertVerifier>,
    credential: &Arc<SingleCertAndKey>,
    protocols: &[&[u8]],
) -> Result<Arc<ServerConfig>> {
    let mut config = ServerConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(credential.clone());
    config.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
    config.ignore_client_order = true;
    // A resumed session would skip the certificate check, and would link one phone's connections.
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}
