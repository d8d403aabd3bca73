//! Keeps two ledgers that are both restored from continuing before an administrator confirms it.
//!
//! Such ledgers agree with each other, and only workers that may be stopped know of later acks. A restore is detected by a
//! file that holds its own inode number and creation time, which a copy does not preserve. The restore of a whole volume
//! does preserve them, and must be declared.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use duet_control::{LedgerOrigin, TIMING};
use duet_protocol::Party;
use duet_transport::Side;
use tokio::time::sleep;

use super::Coordinator;
use super::audited_head::read_audited_head;
use super::term::PrimaryState;
use crate::PrimaryClient;
use crate::api::{ConfirmLedger, GetLedgerStatus};

/// The name of the file. The number is the format version.
const ORIGIN_FILE: &str = "origin-v1";

pub(super) const CONFIRMATION_REQUEST: &str = "both operators' ledgers are restored or empty, and may lack acked \
    uploads; start every worker of both operators whose disk is left, and then run `duet confirm-ledger` at the leader";

/// What a coordinator's directory shows about a restore or a recovery. The default shows neither.
#[derive(Default)]
pub(super) struct DirectoryOrigin {
    directory: PathBuf,
    /// Whether the directory is a copy that has not caught up.
    is_copy: AtomicBool,
    /// See [`write_audited_head`](super::write_audited_head).
    pub(super) audited_head: duet_ledger::AuditedHead,
}

/// Makes the stopped coordinator of `directory` treat it as a copy.
pub fn declare_restore(directory: &Path) -> Result<()> {
    write_origin_file(directory, |_| Ok(()))
}

impl DirectoryOrigin {
    /// Reads the file in `directory`. A directory without one is new or from an earlier release, and counts as an original.
    pub(super) fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(ORIGIN_FILE);
        let is_copy = match File::open(&path).and_then(|mut file| is_copied_file(&mut file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => record_origin(directory).map(|()| false)?,
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        Ok(Self { directory: directory.into(), is_copy: is_copy.into(), audited_head: read_audited_head(directory)? })
    }

    fn is_copy(&self) -> bool {
        self.is_copy.load(Ordering::Relaxed)
    }

    async fn mark_original(&self) -> Result<()> {
        if self.is_copy.swap(false, Ordering::Relaxed) {
            let directory = self.directory.clone();
            duet_consensus::spawn_blocking(move || record_origin(&directory)).await??;
        }
        Ok(())
    }
}

impl Coordinator {
    /// Makes a copy an original once the operator's ledger has caught up. It ends only if the disk fails.
    pub(super) async fn run_origin_update(&self) -> Result<()> {
        let addresses = self.deployment.get_profile(self.party).coordinators.clone();
        let primary = PrimaryClient::new(self.client.clone(), Side::Own, addresses);
        if self.origin.is_copy() {
            while !primary
                .call(GetLedgerStatus {}, TIMING.query_timeout)
                .await
                .is_ok_and(|status| status.is_synchronized)
            {
                sleep(TIMING.exchange_interval).await;
            }
            self.origin.mark_original().await?;
        }
        std::future::pending().await
    }

    pub(super) fn get_ledger_origin(&self) -> LedgerOrigin {
        match self.read_chain(|chain| chain.get_height()) {
            _ if self.origin.is_copy() => LedgerOrigin::Copy,
            0 => LedgerOrigin::Empty,
            _ => LedgerOrigin::Original,
        }
    }
}

impl PrimaryState {
    /// Returns whether no block is signed until an administrator confirms the ledgers, or `None` if that depends on the
    /// other operator, which is unreachable.
    pub(super) fn needs_confirmation(&self) -> Option<bool> {
        let (own_origin, cosigner) = (self.coordinator.get_ledger_origin(), self.cosigner.lock());
        if own_origin == LedgerOrigin::Original
            || cosigner.is_synchronized()
            || self.is_ledger_confirmed.load(Ordering::Relaxed)
        {
            return Some(false);
        }
        Some(own_origin.needs_confirmation(cosigner.get_peer_status(self.get_time())?.ledger_origin))
    }

    /// Leader: returns once one of the ledgers is an original, or an administrator has confirmed them.
    pub(super) async fn wait_for_confirmation(&self) {
        while self.needs_confirmation() != Some(false) {
            sleep(TIMING.retry_delay).await;
        }
    }

    pub(super) async fn handle_confirm_ledger(self: Arc<Self>, _: ConfirmLedger) -> Result<()> {
        ensure!(self.coordinator.party == Party::Leader, "only the leader's administrator confirms the ledgers");
        self.wait_for_worker_records().await?;
        if let Some(missing) = self.acks.find_missing_acks() {
            return Err(missing.into());
        }
        ensure!(self.needs_confirmation().is_some(), "the other operator is unreachable");
        tracing::warn!("an administrator confirms the ledgers");
        self.is_ledger_confirmed.store(true, Ordering::Relaxed);
        self.coordinator.origin.mark_original().await
    }
}

fn record_origin(directory: &Path) -> Result<()> {
    write_origin_file(directory, |file| file.write_all(describe_inode(&file.metadata()?).as_bytes()))
}

fn write_origin_file(directory: &Path, write: impl FnOnce(&mut File) -> io::Result<()>) -> Result<()> {
    let path = directory.join(ORIGIN_FILE);
    duet_io::replace_file(&path, &path.with_extension("tmp"), write)
        .with_context(|| format!("cannot write {}", path.display()))
}

fn is_copied_file(file: &mut File) -> io::Result<bool> {
    let mut contents = Vec::new();
    file.read_to_end(&mut contents)?;
    Ok(contents != describe_inode(&file.metadata()?).as_bytes())
}

/// A copy can reuse the inode number of a deleted file. Some file systems record no creation time.
fn describe_inode(metadata: &fs::Metadata) -> String {
    let creation_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    format!("inode={} created_ns={}\n", metadata.ino(), creation_time.unwrap_or_default().as_nanos())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_and_a_declared_restore_are_detected_and_a_restart_or_a_rename_is_not() {
        let root = tempfile::tempdir().unwrap();
        let [original, renamed, copy] = ["original", "renamed", "copy"].map(|name| root.path().join(name));
        let is_copy = |directory: &Path| DirectoryOrigin::open(directory).unwrap().is_copy();
        [&original, &copy].into_iter().for_each(|directory| fs::create_dir(directory).unwrap());
        assert_eq!([is_copy(&original), is_copy(&original)], [false; 2]);
        fs::copy(original.join(ORIGIN_FILE), copy.join(ORIGIN_FILE)).unwrap();
        fs::rename(&original, &renamed).unwrap();
        assert_eq!([is_copy(&renamed), is_copy(&copy), is_copy(&copy)], [false, true, true]);
        record_origin(&copy).unwrap();
        declare_restore(&renamed).unwrap();
        assert_eq!([is_copy(&renamed), is_copy(&copy)], [true, false]);
    }
}
