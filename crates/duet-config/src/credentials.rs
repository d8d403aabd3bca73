//! The renewal and the revocation of an operator's TLS credentials.
//!
//! Each credential file ends with the authority's revocation list, so a node gets both in one step.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use duet_transport::{Authority, Role};
use pem::{EncodeConfig, LineEnding, Pem};

use crate::operator::{AUTHORITY_CERTIFICATE_FILE, AUTHORITY_KEY_FILE};
use crate::{Operator, files};

/// The certificates that renewals have replaced.
const REPLACED_FILE: &str = "authority.replaced.pem";
/// The revoked certificates, followed by their revocation list.
const REVOKED_FILE: &str = "authority.revoked.pem";
const CERTIFICATE_TAG: &str = "CERTIFICATE";
const REVOCATION_LIST_TAG: &str = "X509 CRL";
const CREDENTIAL_ROLES: [Role; 3] = [Role::Worker, Role::Coordinator, Role::Admin];
/// An expired certificate stays listed for this long, because a node's clock may be behind.
const EXPIRY_MARGIN: Duration = Duration::from_hours(48);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Certificate {
    serial_number: Vec<u8>,
    expiry_seconds: i64,
    pem: String,
}

impl Operator {
    /// Replaces the TLS key and certificate of every role, and revokes the administrator's earlier one. The others stay
    /// valid until [`Self::revoke_credentials`], because nodes use them until they get their new files.
    pub fn renew_credentials(&self, validity_days: u32) -> Result<()> {
        let (authority, replaced_path) = (self.load_authority()?, self.get_key_path(REPLACED_FILE));
        let paths = CREDENTIAL_ROLES.map(|role| self.get_credential_path(role));
        let replaced = read_unexpired_certificates(paths.iter().chain([&replaced_path]))?;
        files::write_private(&replaced_path, &concatenate_certificates(&replaced))?;
        self.extend_revocation_list(&authority, &[self.get_credential_path(Role::Admin)])?;
        for (role, path) in CREDENTIAL_ROLES.into_iter().zip(paths) {
            let hosts = if role == Role::Worker { self.get_config().list_endpoint_hosts()? } else { Vec::new() };
            let validity = Duration::from_hours(24) * validity_days;
            let credential = duet_transport::issue_credential(&authority, role, &hosts, validity)?;
            files::write_private(&path, &(credential + &self.read_revocation_list()?))?;
        }
        Ok(())
    }

    /// Revokes every replaced credential and those in `other_paths`. Returns the length of the new revocation list.
    pub fn revoke_credentials(&self, other_paths: &[PathBuf]) -> Result<usize> {
        other_paths.iter().try_for_each(|path| read_first_certificate(path).map(drop))?;
        let revoked_paths = [other_paths, &[self.get_key_path(REPLACED_FILE)]].concat();
        let revoked = read_unexpired_certificates(&revoked_paths)?;
        let paths = CREDENTIAL_ROLES.map(|role| self.get_credential_path(role));
        for path in &paths {
            let is_revoked = revoked.contains(&read_first_certificate(path)?);
            ensure!(!is_revoked, "{} is in use; run `duet rotate credentials` first", path.display());
        }
        let revoked_count = self.extend_revocation_list(&self.load_authority()?, &revoked_paths)?;
        for path in paths {
            let credential = encode_blocks(&read_blocks(&path, |tag| tag != REVOCATION_LIST_TAG)?);
            files::write_private(&path, &(credential + &self.read_revocation_list()?))?;
        }
        Ok(revoked_count)
    }

    /// Returns the Unix time in seconds at which the certificate of `role` expires.
    pub fn read_credential_expiry(&self, role: Role) -> Result<i64> {
        Ok(read_first_certificate(&self.get_credential_path(role))?.expiry_seconds)
    }

    /// Returns the revocation list in PEM form, or an empty string if nothing was ever revoked.
    pub(crate) fn read_revocation_list(&self) -> Result<String> {
        Ok(encode_blocks(&read_blocks(&self.get_key_path(REVOKED_FILE), |tag| tag == REVOCATION_LIST_TAG)?))
    }

    /// Adds the certificates in `paths` to the list, and returns its length.
    fn extend_revocation_list(&self, authority: &Authority, paths: &[PathBuf]) -> Result<usize> {
        let path = self.get_key_path(REVOKED_FILE);
        let revoked = read_unexpired_certificates(paths.iter().chain([&path]))?;
        if !revoked.is_empty() {
            let serial_numbers: Vec<_> = revoked.iter().map(|certificate| &certificate.serial_number[..]).collect();
            let list = duet_transport::issue_revocation_list(authority, &serial_numbers)?;
            files::write_private(&path, &(concatenate_certificates(&revoked) + &list))?;
        }
        Ok(revoked.len())
    }

    fn load_authority(&self) -> Result<Authority> {
        Ok(Authority {
            certificate_pem: files::read_text(&self.get_key_path(AUTHORITY_CERTIFICATE_FILE))?,
            key_pem: files::read_private(&self.get_key_path(AUTHORITY_KEY_FILE))?,
        })
    }
}

fn read_first_certificate(path: &Path) -> Result<Certificate> {
    let certificate = read_certificates(path)?.into_iter().next();
    certificate.with_context(|| format!("{} is missing or holds no certificate", path.display()))
}

fn read_unexpired_certificates<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> Result<BTreeSet<Certificate>> {
    let min_expiry_seconds = SystemTime::UNIX_EPOCH.elapsed()?.saturating_sub(EXPIRY_MARGIN).as_secs() as i64;
    let certificates = paths.into_iter().map(|path| read_certificates(path)).collect::<Result<Vec<_>>>()?;
    Ok(certificates
        .into_iter()
        .flatten()
        .filter(|certificate| certificate.expiry_seconds >= min_expiry_seconds)
        .collect())
}

fn read_certificates(path: &Path) -> Result<Vec<Certificate>> {
    let parse = |block: &Pem| {
        let (_, certificate) = x509_parser::parse_x509_certificate(block.contents()).ok()?;
        Some(Certificate {
            serial_number: certificate.raw_serial().to_vec(),
            expiry_seconds: certificate.validity().not_after.timestamp(),
            pem: encode_blocks(std::slice::from_ref(block)),
        })
    };
    let certificates = read_blocks(path, |tag| tag == CERTIFICATE_TAG)?.iter().map(parse).collect::<Option<_>>();
    certificates.with_context(|| format!("{} holds an invalid certificate", path.display()))
}

/// Returns the blocks whose tag `is_selected`. A missing file has none.
fn read_blocks(path: &Path, is_selected: impl Fn(&str) -> bool) -> Result<Vec<Pem>> {
    let text = if path.try_exists()? { files::read_text(path)? } else { String::new() };
    // A PEM error can quote a private key, so it is not passed on.
    let blocks = pem::parse_many(text).ok().with_context(|| format!("{} is not valid PEM", path.display()))?;
    Ok(blocks.into_iter().filter(|block| is_selected(block.tag())).collect())
}

fn encode_blocks(blocks: &[Pem]) -> String {
    pem::encode_many_config(blocks, EncodeConfig::new().set_line_ending(LineEnding::LF))
}

fn concatenate_certificates(certificates: &BTreeSet<Certificate>) -> String {
    certificates.iter().map(|certificate| certificate.pem.as_str()).collect()
}
