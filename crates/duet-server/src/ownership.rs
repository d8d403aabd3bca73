//! Binds a data directory to one deployment, party and role.
//!
//! The binding is an empty file named `owner-v2-PARTY-ROLE-DEPLOYMENT`. It has no content that a crash could truncate
//! or a disk could damage. A directory without one is bound only if what it holds is this node's.
//!
//! The version is that of the whole directory, because a release refuses a directory with a version that it does not
//! know. Raise it in every release that writes what the preceding one cannot read.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use duet_protocol::{Deployment, Party};

/// Starts the name of the file, in every format version.
const MARKER_PREFIX: &str = "owner-";
const FORMAT_VERSION: &str = "v2";
/// Releases 0.3.0 to 0.5.0 wrote this version.
const EARLIER_FORMAT_VERSION: &str = "v1";
/// Starts the name of a worker's directory of blobs, which ends with the deployment ID.
const BLOBS_PREFIX: &str = "blobs-";
const WORKER_ROLE: &str = "worker";

/// Binds `directory` to a worker of `party`, or fails and changes nothing.
///
/// Both parties store the same blobs, so a directory that is not yet bound can show only its deployment.
pub(crate) fn bind_worker_directory(directory: &Path, deployment: &Deployment, party: Party) -> Result<()> {
    bind_directory(directory, deployment, party, WORKER_ROLE, || {
        ensure!(!duet_consensus::is_initialized(directory), "it holds a coordinator's ledger");
        Ok(())
    })
}

/// Binds `directory` to a node, or fails and changes nothing. `verify_contents` judges a directory that is not yet bound.
pub(crate) fn bind_directory(
    directory: &Path,
    deployment: &Deployment,
    party: Party,
    role: &str,
    verify_contents: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (deployment_id, party) = (deployment.get_id().to_string(), format!("{party:?}").to_lowercase());
    let [own_marker, earlier_marker] = [FORMAT_VERSION, EARLIER_FORMAT_VERSION]
        .map(|version| format!("{MARKER_PREFIX}{version}-{party}-{role}-{deployment_id}"));
    let bind = || {
        let names = list_names(directory)?;
        let is_foreign =
            |name: &&String| name.starts_with(MARKER_PREFIX) && ![&own_marker, &earlier_marker].contains(name);
        if let Some(marker) = names.iter().find(is_foreign) {
            match marker.split('-').collect::<Vec<_>>()[1..] {
                [FORMAT_VERSION | EARLIER_FORMAT_VERSION, party, role, id] => {
                    bail!("it belongs to a {party} {role} of deployment {id}")
                }
                _ => bail!(
                    "a later release has written it: the file {marker} has an unknown format, expected {FORMAT_VERSION}"
                ),
            }
        }
        if names.contains(&earlier_marker) {
            fs::rename(directory.join(&earlier_marker), directory.join(&own_marker))?;
        } else if !names.contains(&own_marker) {
            check_blob_directories(&names, &deployment_id, role)?;
            verify_contents()?;
            duet_io::create_directory(directory)?;
            File::create(directory.join(&own_marker))?.sync_all()?;
        }
        // An earlier process may have ended before this sync.
        Ok(duet_io::sync_directory(directory)?)
    };
    bind().with_context(|| {
        format!("a {party} {role} of deployment {deployment_id} cannot use the directory {}", directory.display())
    })
}

/// Up to version 0.2.2 a worker left the blobs of earlier deployments beside its own.
fn check_blob_directories(names: &[String], deployment_id: &str, role: &str) -> Result<()> {
    let ids: Vec<_> = names.iter().filter_map(|name| name.strip_prefix(BLOBS_PREFIX)?.rsplit('-').next()).collect();
    let is_own = role == WORKER_ROLE && ids.contains(&deployment_id);
    ensure!(ids.is_empty() || is_own, "it belongs to a worker of deployment {}", ids.join(", "));
    Ok(())
}

fn list_names(directory: &Path) -> io::Result<Vec<String>> {
    if !directory.try_exists()? {
        return Ok(Vec::new());
    }
    fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}
