//! TLS 1.3 configurations around a credential file that can be replaced at run time.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustls::{
    CertificateError, ClientConfig, RootCertStore, ServerConfig, SignatureScheme,
    client::{ResolvesClientCert, Resumption},
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier, danger::ClientCertVerifier},
    sign::CertifiedKey,
    version::TLS13,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Affiliation, Role, Side, Traffic, method::ALPN_RPC, validity::ValidityProblems};

pub(crate) const ALPN_HTTP2: &[u8] = b"h2";
const ALPN_HTTP1: &[u8] = b"http/1.1";
/// A handshake reads the credential file again if the last read is older than this.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// A node's credential, its affiliation and the two authorities that it trusts.
///
/// New connections use a replaced credential file within a second; established ones continue. An invalid replacement
/// is logged and ignored.
#[derive(Clone)]
pub struct Tls {
    affiliation: Arc<Affiliation>,
    credential: Arc<CredentialFile>,
    validity_problems: Arc<ValidityProblems>,
    traffic: Traffic,
    own_client: Arc<ClientConfig>,
    peer_client: Arc<ClientConfig>,
    rpc_server: Arc<ServerConfig>,
    https_server: Arc<ServerConfig>,
}

impl Tls {
    /// Loads the credential at `credential_path`, which the own authority must have issued. Each authority text may
    /// hold several certificates.
    pub fn load(
        credential_path: &Path,
        own_authority_pem: &str,
        peer_authority_pem: &str,
        affiliation: Affiliation,
    ) -> Result<Self> {
        let own_roots = parse_roots(own_authority_pem).context("the own authority's certificate is invalid")?;
        let peer_roots = parse_roots(peer_authority_pem).context("the peer authority's certificate is invalid")?;
        let all_roots = RootCertStore { roots: [own_roots.roots.as_slice(), &peer_roots.roots].concat() };
        let credential = CredentialFile::load(credential_path, build_verifier(own_roots.clone())?)
            .with_context(|| format!("cannot load the credential {}", credential_path.display()))?;
        let credential = Arc::new(credential);
        Ok(Self {
            affiliation: Arc::new(affiliation),
            validity_problems: Arc::default(),
            traffic: Traffic::default(),
            own_client: build_client_config(own_roots, &credential)?,
            peer_client: build_client_config(peer_roots, &credential)?,
            rpc_server: build_server_config(build_verifier(all_roots)?, &credential, &[ALPN_RPC])?,
            https_server: build_server_config(
                WebPkiClientVerifier::no_client_auth(),
                &credential,
                &[ALPN_HTTP2, ALPN_HTTP1],
            )?,
            credential,
        })
    }

    /// Returns the role in the local credential.
    pub fn get_role(&self) -> Role {
        self.credential.role
    }

    /// Returns the byte counters of all clients and servers that use this credential.
    pub fn get_traffic(&self) -> &Traffic {
        &self.traffic
    }

    pub(crate) fn get_affiliation(&self) -> &Arc<Affiliation> {
        &self.affiliation
    }

    pub(crate) fn get_validity_problems(&self) -> &ValidityProblems {
        &self.validity_problems
    }

    pub(crate) fn get_connector(&self, side: Side) -> TlsConnector {
        TlsConnector::from(match side {
            Side::Own => self.own_client.clone(),
            Side::Peer => self.peer_client.clone(),
        })
    }

    pub(crate) fn get_rpc_acceptor(&self) -> TlsAcceptor {
        self.rpc_server.clone().into()
    }

    pub(crate) fn get_https_acceptor(&self) -> TlsAcceptor {
        self.https_server.clone().into()
    }

    /// Identifies a client from the chain that the handshake has verified against both authorities together.
    pub(crate) fn identify_caller(&self, chain: &[CertificateDer<'_>]) -> Result<(Side, Role)> {
        let (certificate, intermediates) = chain.split_first().context("the caller sent no certificate")?;
        let side = match self.credential.verifier.verify_client_cert(certificate, intermediates, UnixTime::now()) {
            Ok(_) => Side::Own,
            Err(rustls::Error::InvalidCertificate(
                CertificateError::UnknownIssuer | CertificateError::BadSignature,
            )) => Side::Peer,
            Err(error) => return Err(error.into()),
        };
        Ok((side, read_role(certificate)?))
    }
}

#[derive(Debug)]
struct CredentialFile {
    path: PathBuf,
    role: Role,
    /// Accepts the certificates of the own authority only.
    verifier: Arc<dyn ClientCertVerifier>,
    loaded: Mutex<LoadedCredential>,
}

#[derive(Debug)]
struct LoadedCredential {
    key: Arc<CertifiedKey>,
    read_at: Instant,
    /// The last reload error, so that each is logged once.
    error: Option<String>,
}

impl CredentialFile {
    fn load(path: &Path, verifier: Arc<dyn ClientCertVerifier>) -> Result<Self> {
        let (key, role) = read_credential(path, verifier.as_ref())?;
        let loaded = Mutex::new(LoadedCredential { key, read_at: Instant::now(), error: None });
        Ok(Self { path: path.to_owned(), role, verifier, loaded })
    }

    fn get_key(&self) -> Arc<CertifiedKey> {
        let mut loaded = self.loaded.lock();
        if loaded.read_at.elapsed() >= RELOAD_INTERVAL {
            loaded.read_at = Instant::now();
            let error = self.reload_credential(&mut loaded).err().map(|error| format!("{error:#}"));
            if error.is_some() && error != loaded.error {
                tracing::warn!(path = %self.path.display(), error, "invalid credential file; keeping the previous one");
            }
            loaded.error = error;
        }
        loaded.key.clone()
    }

    fn reload_credential(&self, loaded: &mut LoadedCredential) -> Result<()> {
        let (key, role) = read_credential(&self.path, self.verifier.as_ref())?;
        ensure!(role == self.role, "the certificate's role is {role:?}, expected {:?}", self.role);
        if key.cert != loaded.key.cert {
            tracing::info!(path = %self.path.display(), "loaded a new credential");
            loaded.key = key;
        }
        Ok(())
    }
}

impl ResolvesServerCert for CredentialFile {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get_key())
    }
}

impl ResolvesClientCert for CredentialFile {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.get_key())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

fn read_credential(path: &Path, verifier: &dyn ClientCertVerifier) -> Result<(Arc<CertifiedKey>, Role)> {
    let pem = fs::read(path)?;
    // PEM errors can quote the file, which holds a private key, so they are not passed on.
    let key = PrivateKeyDer::from_pem_slice(&pem).ok().context("the file holds no valid PEM private key")?;
    let chain: Vec<_> = CertificateDer::pem_slice_iter(&pem).map_while(Result::ok).collect();
    let (certificate, intermediates) = chain.split_first().context("the file holds no valid PEM certificate")?;
    verifier.verify_client_cert(certificate, intermediates, UnixTime::now()).map_err(|error| {
        let cause = match error {
            rustls::Error::InvalidCertificate(CertificateError::ExpiredContext { .. }) => "has expired",
            rustls::Error::InvalidCertificate(CertificateError::NotValidYetContext { .. }) => "is not valid yet",
            _ => "is not from this operator's authority",
        };
        anyhow::Error::new(error).context(format!("the certificate {cause}"))
    })?;
    let role = read_role(certificate)?;
    let key = CertifiedKey::from_der(chain, key, &build_provider()).context("the key does not fit the certificate")?;
    Ok((Arc::new(key), role))
}

fn read_role(certificate: &CertificateDer<'_>) -> Result<Role> {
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

fn parse_roots(pem: &str) -> Result<RootCertStore> {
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

fn build_verifier(roots: RootCertStore) -> Result<Arc<dyn ClientCertVerifier>> {
    Ok(WebPkiClientVerifier::builder_with_provider(Arc::new(roots), build_provider()).build()?)
}

fn build_client_config(roots: RootCertStore, credential: &Arc<CredentialFile>) -> Result<Arc<ClientConfig>> {
    let mut config = ClientConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots)
        .with_client_cert_resolver(credential.clone());
    config.alpn_protocols = vec![ALPN_RPC.to_vec()];
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}

fn build_server_config(
    verifier: Arc<dyn ClientCertVerifier>,
    credential: &Arc<CredentialFile>,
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
