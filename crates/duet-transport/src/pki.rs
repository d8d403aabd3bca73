//! An operator's certificate authority and the credentials that it issues.

use std::{fmt, time::Duration};

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose, RevokedCertParams, SanType,
    SerialNumber,
};
use rustls::pki_types::ServerName;
use time::OffsetDateTime;

use crate::Role;
use crate::rotations::encode_rotation_uri;

/// Certificates are valid from this long before their creation, because clocks may be hours apart.
const BACKDATING: Duration = Duration::from_hours(48);
/// Replacing an authority needs both operators and every phone, so it outlasts a deployment: 20 years.
const AUTHORITY_VALIDITY: Duration = Duration::from_hours(20 * 365 * 24);
/// The domain of the role names. A host name in it could grant a second role.
const RESERVED_DOMAIN: &str = ".duet.internal";

/// One operator's certificate authority.
#[derive(Clone)]
pub struct Authority {
    /// The public root certificate, which the other operator and the phones trust.
    pub certificate_pem: String,
    /// The private key. No node needs it.
    pub key_pem: String,
}

impl fmt::Debug for Authority {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Authority").field("certificate_pem", &self.certificate_pem).finish_non_exhaustive()
    }
}

/// Creates an authority with a new ECDSA P-256 key. `name` is its common name.
pub fn generate_authority(name: &str) -> Result<Authority> {
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let mut parameters = build_parameters(name, Vec::new(), AUTHORITY_VALIDITY)?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(Authority { certificate_pem: parameters.self_signed(&key)?.pem(), key_pem: key.serialize_pem() })
}

/// Issues a credential: one PEM text with a new private key and its certificate.
///
/// Duet verifies only the authority and the role. `extra_hosts` (DNS names or IP addresses) are for clients that
/// verify the host, such as curl.
pub fn issue_credential(
    authority: &Authority,
    role: Role,
    extra_hosts: &[String],
    validity: Duration,
) -> Result<String> {
    issue_rotated_credential(authority, role, extra_hosts, validity, &[])
}

/// Issues a credential like [`issue_credential`], whose certificate also names `rotation_ids`.
pub fn issue_rotated_credential(
    authority: &Authority,
    role: Role,
    extra_hosts: &[String],
    validity: Duration,
    rotation_ids: &[u64],
) -> Result<String> {
    let mut names = vec![role.get_dns_name().to_owned()];
    for host in extra_hosts {
        ensure!(ServerName::try_from(host.as_str()).is_ok(), "host {host:?} is not a DNS name or an IP address");
        ensure!(
            !host.trim_end_matches('.').to_ascii_lowercase().ends_with(RESERVED_DOMAIN),
            "host {host:?} is under {RESERVED_DOMAIN}, which is reserved for role names"
        );
        names.push(host.clone());
    }
    let mut parameters = build_parameters(role.get_dns_name(), names, validity)?;
    if !rotation_ids.is_empty() {
        parameters.subject_alt_names.push(SanType::URI(encode_rotation_uri(rotation_ids).try_into()?));
    }
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
    parameters.use_authority_key_identifier_extension = true;

    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    Ok(key.serialize_pem() + &parameters.signed_by(&key, &load_issuer(authority)?)?.pem())
}

/// Returns a certificate revocation list (RFC 5280) in PEM form. Duet uses a list until it is replaced.
pub fn issue_revocation_list(authority: &Authority, serial_numbers: &[&[u8]]) -> Result<String> {
    let now = OffsetDateTime::now_utc();
    let create_entry = |serial_number: &&[u8]| RevokedCertParams {
        serial_number: SerialNumber::from_slice(serial_number),
        revocation_time: now,
        reason_code: None,
        invalidity_date: None,
    };
    let parameters = CertificateRevocationListParams {
        this_update: now,
        next_update: now + AUTHORITY_VALIDITY,
        crl_number: (now.unix_timestamp_nanos() as u64).into(),
        issuing_distribution_point: None,
        revoked_certs: serial_numbers.iter().map(create_entry).collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    Ok(parameters.signed_by(&load_issuer(authority)?)?.pem()?)
}

fn load_issuer(authority: &Authority) -> Result<Issuer<'static, KeyPair>> {
    let key = KeyPair::from_pem(&authority.key_pem).context("the authority's key is invalid")?;
    Issuer::from_ca_cert_pem(&authority.certificate_pem, key).context("the authority's certificate is invalid")
}

fn build_parameters(common_name: &str, names: Vec<String>, validity: Duration) -> Result<CertificateParams> {
    let now = OffsetDateTime::now_utc();
    let mut parameters = CertificateParams::new(names)?;
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = now - BACKDATING;
    parameters.not_after = (validity.try_into().ok())
        .and_then(|validity| now.checked_add(validity))
        .with_context(|| format!("a validity of {validity:?} ends after the year 9999"))?;
    Ok(parameters)
}
