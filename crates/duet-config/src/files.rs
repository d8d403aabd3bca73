//! Durable replacement of small files, and the permission check on private ones.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use duet_protocol::{OperatorSecret, Secret};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::private_file::{resolve_private_file, write_private_file};

const SECRET_FILE_VERSION: u32 = 1;
/// The format of a root secret from which HPKE keys have been deleted.
const DERIVED_SECRETS_VERSION: u32 = 2;

/// Reads a text file. An error names `path`.
pub fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Reads a public JSON file.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| format!("{} is invalid", path.display()))
}

/// Atomically replaces the public JSON file at `path`.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_public(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

pub(crate) fn write_public(path: &Path, text: &str) -> Result<()> {
    write_in_directory(path, || duet_io::replace_public_file(path, |file| file.write_all(text.as_bytes())))
}

pub(crate) fn write_private(path: &Path, text: &str) -> Result<()> {
    write_in_directory(path, || write_private_file(path, text))
}

/// Fails if [`write_private`] would refuse `path`.
pub(crate) fn check_replaceable(path: &Path) -> Result<()> {
    resolve_private_file(path).map(drop).with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn read_private(path: &Path) -> Result<String> {
    check_private(path)?;
    read_text(path)
}

/// Refuses a file that anyone but its owner can access.
///
/// Kubernetes and systemd pass a secret to an unprivileged service as a root-owned file that the group can read, so
/// that one case is accepted.
fn check_private(path: &Path) -> Result<()> {
    let metadata = fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    let is_provided_by_root = metadata.uid() == 0 && !rustix::process::geteuid().is_root();
    let forbidden_bits = if is_provided_by_root { 0o037 } else { 0o077 };
    let (mode, path) = (metadata.mode() & 0o777, path.display());
    ensure!(
        mode & forbidden_bits == 0,
        "{path} holds a private key and has mode {mode:04o}, expected 0600; run `chmod 600 {path}`"
    );
    Ok(())
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SecretFile<T> {
    format_version: u32,
    secret: T,
}

/// Reads a secret file, which only its owner may be able to read.
pub fn read_secret(path: &Path) -> Result<Secret> {
    let SecretFile { format_version, secret } = read_secret_file(path)?;
    check_format_version(format_version, SECRET_FILE_VERSION).with_context(|| path.display().to_string())?;
    Ok(secret)
}

/// Reads an operator's root secret, in either format.
pub(crate) fn read_operator_secret(path: &Path) -> Result<OperatorSecret> {
    if read_secret_file::<IgnoredAny>(path)?.format_version == DERIVED_SECRETS_VERSION {
        Ok(read_secret_file(path)?.secret)
    } else {
        read_secret(path).map(OperatorSecret::from_root)
    }
}

/// Replaces the file at `path` with the derived keys of `secret`.
pub(crate) fn write_operator_secret(path: &Path, secret: &OperatorSecret) -> Result<()> {
    let file = SecretFile { format_version: DERIVED_SECRETS_VERSION, secret };
    write_private(path, &Zeroizing::new(serde_json::to_string(&file)? + "\n"))
}

fn read_secret_file<T: DeserializeOwned>(path: &Path) -> Result<SecretFile<T>> {
    // A JSON error can quote the file, so it is not passed on.
    let file = serde_json::from_str(&Zeroizing::new(read_private(path)?)).ok();
    file.with_context(|| format!("{} is not a Duet secret file", path.display()))
}

/// Writes a new random secret to `path`, which must not exist.
pub(crate) fn generate_secret(path: &Path) -> Result<()> {
    ensure!(!path.exists(), "{} already exists", path.display());
    let file = SecretFile { format_version: SECRET_FILE_VERSION, secret: Secret::generate(&mut rand::rng()) };
    write_private(path, &(serde_json::to_string(&file)? + "\n"))
}

/// Refuses a file of another format version.
pub fn check_format_version(actual: u32, expected: u32) -> Result<()> {
    ensure!(actual == expected, "format_version={actual} is unsupported, expected {expected}");
    Ok(())
}

/// Creates the directory of `path`, and calls `write_file`.
fn write_in_directory(path: &Path, write_file: impl FnOnce() -> io::Result<()>) -> Result<()> {
    let replace = || -> Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().context("the path has no file name")?;
        duet_io::create_directory(directory)?;
        Ok(write_file()?)
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}
