//! TLS 1.3 configurations around a credential file that can be replaced at run time.

mod configs;
mod verifiers;

use std::{
    convert::Infallible,
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustls::{
    CertificateError, RootCertStore, ServerConfig,
    pki_types::{CertificateDer, UnixTime},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use self::configs::Configs;
pub(crate) use self::configs::{ALPN_HTTP2, get_server_name};
use self::verifiers::{AuthorityVerifier, parse_roots, read_expiry, read_role};
use crate::{Affiliation, Role, Side, Traffic, handshake_problems::HandshakeProblems};

/// An established connection looks for a new revocation list this often.
const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// A handshake reads the credential file again if the last read is older than this.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Reads a credential file, and may refuse it.
type ReadFile = fn(&Path) -> Result<Vec<u8>>;

/// A node's credential, its affiliation and the two authorities that it trusts.
///
/// New connections use a replaced credential file within a second. Established ones continue, unless that file revokes
/// the certificate of their other end. An invalid replacement is logged and ignored.
#[derive(Clone)]
pub struct Tls {
    affiliation: Arc<Affiliation>,
    credential: Arc<CredentialFile>,
    handshake_problems: Arc<HandshakeProblems>,
    traffic: Traffic,
}

impl Tls {
    /// Loads the credential at `credential_path`, which the own authority must have issued. Each authority text may
    /// hold several certificates. The own revocation list is in the credential, and the peer's in `peer_authority_pem`.
    pub fn load(
        credential_path: &Path,
        own_authority_pem: &str,
        peer_authority_pem: &str,
        affiliation: Affiliation,
    ) -> Result<Self> {
        Self::load_with_reader(
            credential_path,
            |path| Ok(fs::read(path)?),
            own_authority_pem,
            peer_authority_pem,
            affiliation,
        )
    }

    /// Like [`Self::load`], but reads the credential and each replacement of it with `read_file`.
    pub fn load_with_reader(
        credential_path: &Path,
        read_file: ReadFile,
        own_authority_pem: &str,
        peer_authority_pem: &str,
        affiliation: Affiliation,
    ) -> Result<Self> {
        let own = parse_roots(own_authority_pem).context("the own authority's certificate is invalid")?;
        let peer = parse_roots(peer_authority_pem)
            .and_then(|roots| AuthorityVerifier::new(roots, peer_authority_pem.as_bytes()))
            .context("the peer authority's certificate is invalid")?;
        let credential = CredentialFile::load(credential_path, read_file, own, Arc::new(peer))
            .with_context(|| format!("cannot load the credential {}", credential_path.display()))?;
        Ok(Self {
            affiliation: Arc::new(affiliation),
            credential: Arc::new(credential),
            handshake_problems: Arc::default(),
            traffic: Traffic::default(),
        })
    }

    /// Returns the role in the local credential.
    pub fn get_role(&self) -> Role {
        self.credential.loaded.lock().configs.role
    }

    /// Returns the Unix time in seconds at which the certificate in use expires, or `None` while the file is refused.
    pub fn get_expiry_seconds(&self) -> Option<u64> {
        let expiry = self.get_presented_expiry();
        self.credential.loaded.lock().error.is_none().then_some(expiry.as_secs())
    }

    /// Returns the byte counters of all clients and servers that use this credential.
    pub fn get_traffic(&self) -> &Traffic {
        &self.traffic
    }

    pub(crate) fn get_presented_expiry(&self) -> UnixTime {
        self.credential.get_configs().expiry
    }

    pub(crate) fn get_affiliation(&self) -> &Arc<Affiliation> {
        &self.affiliation
    }

    pub(crate) fn get_handshake_problems(&self) -> &HandshakeProblems {
        &self.handshake_problems
    }

    pub(crate) fn get_connector(&self, side: Side) -> TlsConnector {
        let configs = self.credential.get_configs();
        TlsConnector::from(match side {
            Side::Own => configs.own_client.clone(),
            Side::Peer => configs.peer_client.clone(),
        })
    }

    pub(crate) fn get_rpc_server_config(&self) -> Arc<ServerConfig> {
        self.credential.get_configs().rpc_server.clone()
    }

    pub(crate) fn get_https_acceptor(&self) -> TlsAcceptor {
        self.credential.get_configs().https_server.clone().into()
    }

    /// Identifies a client from the chain that the handshake has verified.
    pub(crate) fn identify_caller(&self, chain: &[CertificateDer<'_>]) -> Result<(Side, Role)> {
        let certificate = chain.first().context("the caller has no certificate")?;
        let side = self.credential.get_configs().verifier.verify_caller(certificate, UnixTime::now())?;
        Ok((side, read_role(certificate)?))
    }

    /// Fails once the own authority has revoked `chain`, which is that of an established connection's other end.
    pub(crate) fn wait_for_revocation(
        &self,
        chain: &[CertificateDer<'static>],
    ) -> impl Future<Output = Result<Infallible>> + use<> {
        let (credential, chain) = (self.credential.clone(), chain.to_vec());
        async move {
            let certificate = chain.first().context("the other end has no certificate")?;
            // A connection outlives its certificate, and at a later time the verifier would report only the expiry.
            let expiry = read_expiry(certificate)?;
            let mut checked_configs = Weak::new();
            loop {
                tokio::time::sleep(REVOCATION_CHECK_INTERVAL).await;
                let configs = credential.get_configs();
                let is_new = !Arc::downgrade(&configs).ptr_eq(&checked_configs);
                let is_revoked = is_new
                    && configs.verifier.own.verify_certificate(certificate, expiry)
                        == Err(CertificateError::Revoked.into());
                ensure!(!is_revoked, "the other end's certificate is revoked");
                checked_configs = Arc::downgrade(&configs);
            }
        }
    }
}

struct CredentialFile {
    path: PathBuf,
    read_file: ReadFile,
    own_roots: Arc<RootCertStore>,
    peer: Arc<AuthorityVerifier>,
    loaded: Mutex<LoadedCredential>,
}

struct LoadedCredential {
    pem: Vec<u8>,
    configs: Arc<Configs>,
    read_at: Instant,
    /// The last reload error, so that each is logged once.
    error: Option<String>,
}

impl CredentialFile {
    fn load(
        path: &Path,
        read_file: ReadFile,
        own_roots: Arc<RootCertStore>,
        peer: Arc<AuthorityVerifier>,
    ) -> Result<Self> {
        let pem = read_file(path)?;
        let configs = Arc::new(Configs::build(&pem, &own_roots, &peer)?);
        let loaded = Mutex::new(LoadedCredential { pem, configs, read_at: Instant::now(), error: None });
        Ok(Self { path: path.to_owned(), read_file, own_roots, peer, loaded })
    }

    fn get_configs(&self) -> Arc<Configs> {
        let mut loaded = self.loaded.lock();
        if loaded.read_at.elapsed() >= RELOAD_INTERVAL {
            loaded.read_at = Instant::now();
            let error = self.reload_credential(&mut loaded).err().map(|error| format!("{error:#}"));
            if error.is_some() && error != loaded.error {
                tracing::warn!(path = %self.path.display(), error, "invalid credential file; keeping the previous one");
            }
            loaded.error = error;
        }
        loaded.configs.clone()
    }

    fn reload_credential(&self, loaded: &mut LoadedCredential) -> Result<()> {
        let pem = (self.read_file)(&self.path)?;
        if pem != loaded.pem {
            let (configs, expected) = (Configs::build(&pem, &self.own_roots, &self.peer)?, loaded.configs.role);
            ensure!(configs.role == expected, "the certificate's role is {:?}, expected {expected:?}", configs.role);
            tracing::info!(path = %self.path.display(), "loaded a new credential");
            (loaded.pem, loaded.configs) = (pem, Arc::new(configs));
        }
        Ok(())
    }
}
