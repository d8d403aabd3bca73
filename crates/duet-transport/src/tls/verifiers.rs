//! The verification of certificates against one authority, and of callers against both.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme,
    client::WebPkiServerVerifier,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    pki_types::{CertificateDer, CertificateRevocationListDer, ServerName, UnixTime, pem::PemObject},
    server::WebPkiClientVerifier,
    server::danger::{ClientCertVerified, ClientCertVerifier},
};

use super::configs::{build_provider, get_server_name};
use crate::{RequiredRotations, Role, Side, read_rotation_ids};

/// Accepts the certificates that one authority has issued and not revoked.
#[derive(Debug)]
pub(super) struct AuthorityVerifier {
    client: Arc<dyn ClientCertVerifier>,
    server: Arc<WebPkiServerVerifier>,
    required_rotations: RequiredRotations,
}

impl AuthorityVerifier {
    /// Takes the revocation list and the required rotations from `revocations_pem`, which may have neither.
    pub(super) fn new(roots: Arc<RootCertStore>, revocations_pem: &[u8]) -> Result<Self> {
        // A PEM error can quote a private key.
        let lists = CertificateRevocationListDer::pem_slice_iter(revocations_pem).collect::<Result<Vec<_>, _>>();
        let lists = lists.ok().context("the text is not valid PEM")?;
        let client = WebPkiClientVerifier::builder_with_provider(roots.clone(), build_provider());
        let server = WebPkiServerVerifier::builder_with_provider(roots, build_provider());
        Ok(Self {
            client: client.with_crls(lists.clone()).allow_unknown_revocation_status().build()?,
            server: server.with_crls(lists).allow_unknown_revocation_status().build()?,
            required_rotations: RequiredRotations::parse_pem(revocations_pem)?,
        })
    }

    /// Verifies `certificate` as of `time`. An authority issues no intermediate certificates.
    pub(super) fn verify_certificate(&self, certificate: &CertificateDer<'_>, time: UnixTime) -> Result<(), Error> {
        self.client.verify_client_cert(certificate, &[], time)?;
        self.check_rotations(certificate)
    }

    fn check_rotations(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        let (Ok(role), Ok(ids)) = (read_role(certificate), read_rotation_ids(certificate)) else {
            return Err(CertificateError::BadEncoding.into());
        };
        if self.required_rotations.get_ids(role).iter().all(|id| ids.contains(id)) {
            Ok(())
        } else {
            Err(CertificateError::Revoked.into())
        }
    }
}

impl ServerCertVerifier for AuthorityVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified = self.server.verify_server_cert(end_entity, intermediates, server_name, ocsp_response, now)?;
        self.check_rotations(end_entity).map(|()| verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.server.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.server.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.server.supported_verify_schemes()
    }
}

/// Accepts the callers of both operators. Each authority has its own verifier, because a verifier selects a revocation
/// list by the issuer's name, which both authorities may share.
#[derive(Debug)]
pub(super) struct CallerVerifier {
    pub(super) own: Arc<AuthorityVerifier>,
    pub(super) peer: Arc<AuthorityVerifier>,
}

impl CallerVerifier {
    /// Verifies `certificate` as of `time`, and returns whose authority issued it.
    pub(super) fn verify_caller(&self, certificate: &CertificateDer<'_>, time: UnixTime) -> Result<Side, Error> {
        match self.own.verify_certificate(certificate, time) {
            Err(Error::InvalidCertificate(CertificateError::UnknownIssuer | CertificateError::BadSignature)) => {
                self.peer.verify_certificate(certificate, time).map(|()| Side::Peer)
            }
            result => result.map(|()| Side::Own),
        }
    }
}

impl ClientCertVerifier for CallerVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_caller(end_entity, now).map(|_| ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.own.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.own.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.own.supported_verify_schemes()
    }
}

pub(super) fn parse_roots(pem: &str) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
        roots.add(certificate?)?;
    }
    ensure!(!roots.is_empty(), "the text holds no PEM certificate");
    Ok(Arc::new(roots))
}

pub(super) fn read_role(certificate: &CertificateDer<'_>) -> Result<Role> {
    let certificate = webpki::EndEntityCert::try_from(certificate)?;
    let grants_role = |role: &Role| certificate.verify_is_valid_for_subject_name(&get_server_name(*role)).is_ok();
    match Role::ALL.into_iter().filter(grants_role).collect::<Vec<_>>()[..] {
        [role] => Ok(role),
        ref roles => bail!("the certificate names {} roles, expected 1", roles.len()),
    }
}

/// Returns the last moment at which `certificate` is valid.
pub(super) fn read_expiry(certificate: &CertificateDer<'_>) -> Result<UnixTime> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
    let seconds = certificate.validity().not_after.timestamp().try_into()?;
    Ok(UnixTime::since_unix_epoch(std::time::Duration::from_secs(seconds)))
}
