//! TLS 1.3 configurations around a credential file that can be replaced at run time.

mod configs;

use std::{
    convert::Infallible,
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustls::{CertificateError, RootCertStore, pki_types::CertificateDer};
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub(crate) use self::configs::{ALPN_HTTP2, get_server_name};
use self::configs::{Configs, Trust, parse_roots, read_role};
use crate::{Affiliation, Role, Side, Traffic, validity::ValidityProblems};

/// An established connection looks for a new revocation list this often.
const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// A handshake reads the credential file again if the last read is older than this.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// A node's credential, its affiliation and the two authorities that it trusts.
///
/// New connections use a replaced credential file within a second. Established ones continue, unless the revocation list
/// in that file names their other end. An invalid replacement is logged and ignored.
#[derive(Clone)]
pub struct Tls {
    affiliation: Arc<Affiliation>,
    credential: Arc<CredentialFile>,
    validity_problems: Arc<ValidityProblems>,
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
        let own = parse_roots(own_authority_pem).context("the own authority's certificate is invalid")?;
        let peer = Trust::parse(peer_authority_pem).context("the peer authority's certificate is invalid")?;
        let credential = CredentialFile::load(credential_path, own, peer)
            .with_context(|| format!("cannot load the credential {}", credential_path.display()))?;
        Ok(Self {
            affiliation: Arc::new(affiliation),
            credential: Arc::new(credential),
            validity_problems: Arc::default(),
            traffic: Traffic::default(),
        })
    }

    /// Returns the role in the local credential.
    pub fn get_role(&self) -> Role {
        self.credential.loaded.lock().configs.role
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
        let configs = self.credential.get_configs();
        TlsConnector::from(match side {
            Side::Own => configs.own_client.clone(),
            Side::Peer => configs.peer_client.clone(),
        })
    }

    pub(crate) fn get_rpc_acceptor(&self) -> TlsAcceptor {
        self.credential.get_configs().rpc_server.clone().into()
    }

    pub(crate) fn get_https_acceptor(&self) -> TlsAcceptor {
        self.credential.get_configs().https_server.clone().into()
    }

    /// Identifies a client from the chain that the handshake has verified against both authorities together.
    pub(crate) fn identify_caller(&self, chain: &[CertificateDer<'_>]) -> Result<(Side, Role)> {
        let side = match self.credential.get_configs().verify_own_chain(chain) {
            Ok(()) => Side::Own,
            Err(rustls::Error::InvalidCertificate(
                CertificateError::UnknownIssuer | CertificateError::BadSignature,
            )) => Side::Peer,
            Err(error) => return Err(error.into()),
        };
        Ok((side, read_role(&chain[0])?))
    }

    /// Fails once the own authority has revoked `chain`, which is that of an established connection's other end.
    pub(crate) fn wait_for_revocation(
        &self,
        chain: &[CertificateDer<'static>],
    ) -> impl Future<Output = Result<Infallible>> + use<> {
        let (credential, chain) = (self.credential.clone(), chain.to_vec());
        async move {
            let mut checked_configs = Weak::new();
            loop {
                tokio::time::sleep(REVOCATION_CHECK_INTERVAL).await;
                let configs = credential.get_configs();
                let is_new = !Arc::downgrade(&configs).ptr_eq(&checked_configs);
                let is_revoked = is_new && configs.verify_own_chain(&chain) == Err(CertificateError::Revoked.into());
                ensure!(!is_revoked, "the other end's certificate is revoked");
                checked_configs = Arc::downgrade(&configs);
            }
        }
    }
}

struct CredentialFile {
    path: PathBuf,
    own_roots: RootCertStore,
    peer: Trust,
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
    fn load(path: &Path, own_roots: RootCertStore, peer: Trust) -> Result<Self> {
        let pem = fs::read(path)?;
        let configs = Arc::new(Configs::build(&pem, &own_roots, &peer)?);
        let loaded = Mutex::new(LoadedCredential { pem, configs, read_at: Instant::now(), error: None });
        Ok(Self { path: path.to_owned(), own_roots, peer, loaded })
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
        let pem = fs::read(&self.path)?;
        if pem != loaded.pem {
            let (configs, expected) = (Configs::build(&pem, &self.own_roots, &self.peer)?, loaded.configs.role);
            ensure!(configs.role == expected, "the certificate's role is {:?}, expected {expected:?}", configs.role);
            tracing::info!(path = %self.path.display(), "loaded a new credential");
            (loaded.pem, loaded.configs) = (pem, Arc::new(configs));
        }
        Ok(())
    }
}
