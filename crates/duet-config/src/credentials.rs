//! The renewal and the revocation of an operator's TLS credentials.
//!
//! Each credential file ends with the authority's revocations, so a node gets both in one step. Nodes refuse a
//! certificate that lacks a required rotation, whether or not it is recorded here. The revocation list names the
//! recorded ones, for phones and other standard TLS clients.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_protocol::{Deployment, Profile};
use duet_transport::{Authority, RequiredRotations, Role, read_rotation_ids};
use pem::{EncodeConfig, LineEnding, Pem};

use crate::operator::{AUTHORITY_CERTIFICATE_FILE, AUTHORITY_KEY_FILE};
use crate::rotation::KnownRotations;
use crate::{Operator, files};

/// The certificates that were issued. None is ever removed, because only a clock could tell that one has expired.
const ISSUED_FILE: &str = "authority.issued.pem";
/// The certificates that release 0.3.0 replaced.
const REPLACED_FILE: &str = "authority.replaced.pem";
/// The revoked certificates, followed by their revocation list and the required rotations.
const REVOKED_FILE: &str = "authority.revoked.pem";
const CERTIFICATE_TAG: &str = "CERTIFICATE";
const REVOCATION_LIST_TAG: &str = "X509 CRL";
const CREDENTIAL_ROLES: [Role; 3] = [Role::Worker, Role::Coordinator, Role::Admin];

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Certificate {
    serial_number: Vec<u8>,
    rotation_ids: Vec<u64>,
    pem: String,
}

impl Operator {
    /// Replaces the TLS key and certificate of every role, and revokes the administrator's earlier ones. The others stay
    /// valid until [`Self::revoke_credentials`], because nodes use them until they get their new files.
    pub fn renew_credentials(&self, validity_days: u32) -> Result<()> {
        let (authority, known) = (self.load_authority()?, self.collect_rotations()?);
        self.check_credential_files()?;
        let issued = self.record_issued_certificates()?;
        let (ids, required) = known.rotate(rand::random(), issued.iter().map(|issued| &issued.rotation_ids[..]));
        let issue = |role| {
            let hosts = if role == Role::Worker { self.get_config().list_endpoint_hosts()? } else { Vec::new() };
            let validity = Duration::from_hours(24) * validity_days;
            duet_transport::issue_rotated_credential(&authority, role, &hosts, validity, &ids)
        };
        let credentials = CREDENTIAL_ROLES.into_iter().map(issue).collect::<Result<Vec<_>>>()?;
        let revoked = read_all_certificates(&[self.get_credential_path(Role::Admin)])?;
        self.extend_revocations(&authority, revoked, &required)?;
        for (role, credential) in CREDENTIAL_ROLES.into_iter().zip(credentials) {
            files::write_private(&self.get_credential_path(role), &(credential + &self.read_revocations()?))?;
        }
        self.record_issued_certificates().map(drop)
    }

    /// Revokes every credential that was issued before the current ones, and adds those in `other_paths` to the
    /// revocation list. Returns the length of that list.
    pub fn revoke_credentials(&self, other_paths: &[PathBuf]) -> Result<usize> {
        other_paths.iter().try_for_each(|path| read_first_certificate(path).map(drop))?;
        let (authority, known) = (self.load_authority()?, self.collect_rotations()?);
        self.check_credential_files()?;
        let (mut revoked, mut issued) = (read_all_certificates(other_paths)?, self.record_issued_certificates()?);
        let paths = CREDENTIAL_ROLES.map(|role| self.get_credential_path(role));
        for path in &paths {
            let (certificate, path) = (read_first_certificate(path)?, path.display());
            ensure!(!revoked.contains(&certificate), "{path} is in use; run `duet rotate credentials` first");
            ensure!(
                known.is_latest(&certificate.rotation_ids),
                "{path} is not from the latest rotation, or is from an earlier release; run `duet rotate credentials` first"
            );
            issued.remove(&certificate);
        }
        revoked.append(&mut issued);
        let revoked_count = self.extend_revocations(&authority, revoked, &known.revoke())?;
        for path in paths {
            let credential = encode_blocks(&read_blocks(&path, |tag| !is_revocation_tag(tag))?);
            files::write_private(&path, &(credential + &self.read_revocations()?))?;
        }
        Ok(revoked_count)
    }

    /// Returns the revocation list and the required rotations in PEM form, as far as they exist.
    pub(crate) fn read_revocations(&self) -> Result<String> {
        Ok(encode_blocks(&read_blocks(&self.get_key_path(REVOKED_FILE), is_revocation_tag)?))
    }

    /// Returns the rotations that any file on this machine requires. The key directory may be an old backup, and new
    /// credentials must still satisfy the other operator, which follows the profile.
    fn collect_rotations(&self) -> Result<KnownRotations> {
        let mut text = self.read_revocations()?;
        for role in CREDENTIAL_ROLES {
            text += &encode_blocks(&read_blocks(&self.get_credential_path(role), is_revocation_tag)?);
        }
        let local = RequiredRotations::parse_pem(std::mem::take(&mut text).as_bytes())?;
        if self.get_profile_path().try_exists()? {
            text += &files::read_json::<Profile>(&self.get_profile_path())?.authority_pem;
        }
        if self.get_deployment_path().try_exists()? {
            let deployment: Deployment = files::read_json(&self.get_deployment_path())?;
            text += &deployment.get_profile(self.get_config().party).authority_pem;
        }
        Ok(KnownRotations { local, published: RequiredRotations::parse_pem(text.as_bytes())? })
    }

    /// Fails before the first write if a later one would be refused, so that the files stay consistent.
    fn check_credential_files(&self) -> Result<()> {
        let paths = CREDENTIAL_ROLES.map(|role| self.get_credential_path(role));
        paths.into_iter().chain([self.get_key_path(REVOKED_FILE)]).try_for_each(|path| files::check_replaceable(&path))
    }

    /// Adds the current certificates to [`ISSUED_FILE`], and returns all that it holds.
    fn record_issued_certificates(&self) -> Result<BTreeSet<Certificate>> {
        let record_paths = [ISSUED_FILE, REPLACED_FILE].map(|name| self.get_key_path(name));
        let credential_paths = CREDENTIAL_ROLES.map(|role| self.get_credential_path(role));
        let issued = read_all_certificates(&[&record_paths[..], &credential_paths].concat())?;
        files::write_private(&self.get_key_path(ISSUED_FILE), &concatenate_certificates(&issued))?;
        Ok(issued)
    }

    /// Stores `required`, adds `revoked` to the revocation list, and returns the length of the list.
    fn extend_revocations(
        &self,
        authority: &Authority,
        mut revoked: BTreeSet<Certificate>,
        required: &RequiredRotations,
    ) -> Result<usize> {
        let path = self.get_key_path(REVOKED_FILE);
        revoked.extend(read_certificates(&path)?);
        let mut text = concatenate_certificates(&revoked);
        if !revoked.is_empty() {
            let serial_numbers: Vec<_> = revoked.iter().map(|certificate| &certificate.serial_number[..]).collect();
            text += &duet_transport::issue_revocation_list(authority, &serial_numbers)?;
        }
        files::write_private(&path, &(text + &required.encode_pem()))?;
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

fn is_revocation_tag(tag: &str) -> bool {
    [REVOCATION_LIST_TAG, RequiredRotations::PEM_TAG].contains(&tag)
}

fn read_all_certificates(paths: &[PathBuf]) -> Result<BTreeSet<Certificate>> {
    let certificates = paths.iter().map(|path| read_certificates(path)).collect::<Result<Vec<_>>>()?;
    Ok(certificates.into_iter().flatten().collect())
}

fn read_certificates(path: &Path) -> Result<Vec<Certificate>> {
    let parse = |block: &Pem| {
        let (_, certificate) = x509_parser::parse_x509_certificate(block.contents()).ok()?;
        Some(Certificate {
            serial_number: certificate.raw_serial().to_vec(),
            rotation_ids: read_rotation_ids(block.contents()).ok()?,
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
