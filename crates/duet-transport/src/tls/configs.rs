//! The rustls configurations that follow from a credential, the two authorities and their revocation lists.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustls::{
    CertificateError, ClientConfig, RootCertStore, ServerConfig,
    client::{Resumption, WebPkiServerVerifier},
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};

use crate::{Role, method::ALPN_RPC};

pub(crate) const ALPN_HTTP2: &[u8] = b"h2";
const ALPN_HTTP1: &[u8] = b"http/1.1";

/// Everything that follows from one content of the credential file.
pub(super) struct Configs {
    pub(super) role: Role,
    /// Accepts the certificates of the own authority only.
    own_verifier: Arc<dyn ClientCertVerifier>,
    pub(super) own_client: Arc<ClientConfig>,
    pub(super) peer_client: Arc<ClientConfig>,
    pub(super) rpc_server: Arc<ServerConfig>,
    pub(super) https_server: Arc<ServerConfig>,
}

impl Configs {
    pub(super) fn build(pem: &[u8], own_roots: &RootCertStore, peer: &Trust) -> Result<Self> {
        let own = Trust { roots: own_roots.clone(), revocation_lists: parse_revocation_lists(pem)? };
        let own_verifier = own.clone().build_client_verifier()?;
        let (key, role) = read_credential(pem, own_verifier.as_ref())?;
        let key = Arc::new(SingleCertAndKey::from(key));
        Ok(Self {
            role,
            own_verifier,
            own_client: build_client_config(own.clone(), &key)?,
            peer_client: build_client_config(peer.clone(), &key)?,
            rpc_server: build_server_config(own.merge(peer.clone()).build_client_verifier()?, &key, &[ALPN_RPC])?,
            https_server: build_server_config(WebPkiClientVerifier::no_client_auth(), &key, &[ALPN_HTTP2, ALPN_HTTP1])?,
        })
    }

    pub(super) fn verify_own_chain(&self, chain: &[CertificateDer<'_>]) -> Result<(), rustls::Error> {
        let (certificate, intermediates) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        self.own_verifier.verify_client_cert(certificate, intermediates, UnixTime::now()).map(drop)
    }
}

/// The roots of one or both authorities, and their revocation lists.
#[derive(Clone)]
pub(super) struct Trust {
    roots: RootCertStore,
    revocation_lists: Vec<CertificateRevocationListDer<'static>>,
}

impl Trust {
    pub(super) fn parse(pem: &str) -> Result<Self> {
        Ok(Self { roots: parse_roots(pem)?, revocation_lists: parse_revocation_lists(pem.as_bytes())? })
    }

    fn merge(mut self, other: Self) -> Self {
        self.roots.roots.extend(other.roots.roots);
        self.revocation_lists.extend(other.revocation_lists);
        self
    }

    fn build_client_verifier(self) -> Result<Arc<dyn ClientCertVerifier>> {
        let builder = WebPkiClientVerifier::builder_with_provider(Arc::new(self.roots), build_provider());
        // An authority that has revoked nothing has no list.
        Ok(builder.with_crls(self.revocation_lists).allow_unknown_revocation_status().build()?)
    }

    fn build_server_verifier(self) -> Result<Arc<WebPkiServerVerifier>> {
        let builder = WebPkiServerVerifier::builder_with_provider(Arc::new(self.roots), build_provider());
        Ok(builder.with_crls(self.revocation_lists).allow_unknown_revocation_status().build()?)
    }
}

fn read_credential(pem: &[u8], verifier: &dyn ClientCertVerifier) -> Result<(Arc<CertifiedKey>, Role)> {
    // PEM errors can quote the file, which holds a private key, so they are not passed on.
    let key = PrivateKeyDer::from_pem_slice(pem).ok().context("the file holds no valid PEM private key")?;
    let chain: Vec<_> = CertificateDer::pem_slice_iter(pem).map_while(Result::ok).collect();
    let (certificate, intermediates) = chain.split_first().context("the file holds no valid PEM certificate")?;
    verifier.verify_client_cert(certificate, intermediates, UnixTime::now()).map_err(|error| {
        let cause = match error {
            rustls::Error::InvalidCertificate(CertificateError::ExpiredContext { .. }) => "has expired",
            rustls::Error::InvalidCertificate(CertificateError::NotValidYetContext { .. }) => "is not valid yet",
            rustls::Error::InvalidCertificate(CertificateError::Revoked) => "is revoked",
            _ => "is not from this operator's authority",
        };
        anyhow::Error::new(error).context(format!("the certificate {cause}"))
    })?;
    let role = read_role(certificate)?;
    let key = CertifiedKey::from_der(chain, key, &build_provider()).context("the key does not fit the certificate")?;
    Ok((Arc::new(key), role))
}

pub(super) fn read_role(certificate: &CertificateDer<'_>) -> Result<Role> {
    let certificate = webpki::EndEntityCert::try_from(certificate)?;
    let grants_role = |role: &Role| certificate.verify_is_valid_for_subject_name(&get_server_name(*role)).is_ok();
    match Role::ALL.into_iter().filter(grants_role).collect::<Vec<_>>()[..] {
        [role] => Ok(role),
        ref roles => bail!("the certificate names {} roles, expected 1", roles.len()),
    }
}

pub(crate) fn get_server_name(role: Role) -> ServerName<'static> {
    role.get_dns_name().try_into().expect("role names are valid DNS names")
}

pub(super) fn parse_roots(pem: &str) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
        roots.add(certificate?)?;
    }
    ensure!(!roots.is_empty(), "the text holds no PEM certificate");
    Ok(roots)
}

/// Prefers AES-128-GCM, the cheapest suite on processors with AES instructions.
#[expect(deprecated, reason = "ring has no post-quantum key exchange; see journal/transport.md")]
fn build_provider() -> Arc<CryptoProvider> {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256];
    // The default prefers P-384, which costs a worker far more for each phone's handshake.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

fn parse_revocation_lists(pem: &[u8]) -> Result<Vec<CertificateRevocationListDer<'static>>> {
    // A PEM error can quote a private key.
    let lists = CertificateRevocationListDer::pem_slice_iter(pem).collect::<Result<_, _>>();
    lists.ok().context("the text is not valid PEM")
}

fn build_client_config(trust: Trust, credential: &Arc<SingleCertAndKey>) -> Result<Arc<ClientConfig>> {
    let mut config = ClientConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_webpki_verifier(trust.build_server_verifier()?)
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
