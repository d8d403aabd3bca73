//! Durably records the list of each round before this worker computes a total of it.
//!
//! The record is an empty file named `release-v1-ROUND-LIST_HASH`, so it has no content that a disk could damage. Every
//! worker writes it, and keeps only the latest: a chain that holds that list also holds all earlier ones.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use duet_control::Release;
use duet_protocol::{Payload, Round};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::storage::store::BlobStore;
use super::view::wait_for_value;

/// Starts the name of a record's file. The number is the format version.
pub const RELEASE_FILE_PREFIX: &str = "release-v1-";
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A disk that takes longer is cordoned, unless all of the operator's disks are as slow. The caller then asks again.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct ReleaseLog {
    latest: watch::Sender<Option<Release>>,
    /// The round of the latest record that is on the disk.
    durable_round: watch::Sender<Option<Round>>,
}

impl ReleaseLog {
    /// Reads the records in `store`, and returns the loop that writes later ones.
    pub(super) fn open(self: Arc<Self>, store: Arc<BlobStore>) -> impl Future<Output = Result<()>> {
        let stored: Vec<_> = store.get_release_files().iter().filter_map(|name| parse_name(name)).collect();
        self.latest.send_replace(stored.iter().max().copied());
        async move { match self.write_records(&store, stored).await {} }
    }

    pub(super) fn get_latest(&self) -> Option<Release> {
        *self.latest.borrow()
    }

    /// Returns the round of the latest record that would survive a loss of power.
    pub(super) fn get_durable_round(&self) -> Option<Round> {
        *self.durable_round.borrow()
    }

    /// Returns whether this worker may compute totals of the list in `release`, and if so, starts to record it.
    pub(super) fn admit_release(&self, release: Release) -> bool {
        if self.get_latest().is_none_or(|latest| latest.round < release.round) {
            self.latest.send_replace(Some(release));
        }
        self.get_latest() == Some(release)
    }

    /// Waits until a record of `round` or a later one would survive a loss of power.
    pub(crate) async fn wait_until_recorded(&self, round: Round) -> Result<()> {
        let wait = wait_for_value(&self.durable_round, |durable| (*durable >= Some(round)).then_some(()));
        timeout(WRITE_TIMEOUT, wait).await.with_context(|| format!("cannot record the release of round {round}"))
    }

    /// A record that an earlier process left may not be synced, so it is written again.
    async fn write_records(&self, store: &BlobStore, mut stored: Vec<Release>) -> Infallible {
        loop {
            let durable_round = self.get_durable_round();
            let is_new = |release: &Release| Some(release.round) > durable_round;
            let release = wait_for_value(&self.latest, |latest| latest.filter(is_new)).await;
            stored.retain(|other| *other != release);
            if store.write_file(format_name(release), Payload::default()).await.is_ok() {
                self.durable_round.send_replace(Some(release.round));
                for earlier in stored.drain(..) {
                    // The next start deletes a file that is left.
                    _ = store.get_disk().remove_file(format_name(earlier)).await;
                }
            } else {
                sleep(RETRY_DELAY).await;
            }
            stored.push(release);
        }
    }
}

fn format_name(Release { round, list_hash }: Release) -> String {
    format!("{RELEASE_FILE_PREFIX}{round}-{list_hash}")
}

fn parse_name(name: &str) -> Option<Release> {
    let (round, list_hash) = name.strip_prefix(RELEASE_FILE_PREFIX)?.split_once('-')?;
    Some(Release { round: Round(round.parse().ok()?), list_hash: list_hash.parse().ok()? })
}

#[cfg(test)]
mod tests {
    use duet_protocol::Digest;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_round_has_one_list_and_no_total_before_its_record() {
        let log = ReleaseLog::default();
        for (round, byte, expected) in [(3, 1, true), (3, 1, true), (3, 2, false), (4, 2, true), (3, 1, false)] {
            let release = Release { round: Round(round), list_hash: Digest([byte; 32]) };
            assert_eq!(log.admit_release(release), expected, "{release:?}");
            assert_eq!(parse_name(&format_name(release)), Some(release));
        }
        assert!(log.wait_until_recorded(Round(4)).await.is_err());
    }
}
