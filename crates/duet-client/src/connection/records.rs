//! The public records that the workers of both operators serve.

use std::time::Duration;

use duet_protocol::http::{LISTS_PATH, OPERATOR_UPDATES_PATH, VERSIONS_PATH};
use duet_protocol::{OperatorUpdate, Party, Round, SignedVersion, UploadId, Version, decode_list};
use futures::future::join;
use tokio::time::sleep;

use super::Connection;
use super::directory::ReadOrder;
use crate::Error;

/// A record and its header take under 2 KiB in JSON, unless it lists losses.
const MAX_VERSION_BYTES: usize = 1 << 20;
/// A round has at most two operator updates, each with 512 hashes.
const MAX_OPERATOR_UPDATES_BYTES: usize = 128 << 10;
/// No valid `max_round_size` allows a longer list. The value that a round had may differ from the deployment's first.
const MAX_LIST_BYTES: usize = 64 << 20;
/// The first interval between polls. It grows by a quarter each time, so a wait lasts at most a quarter too long.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Later polls, after about 2 s, go to any worker, because the connected one may be cut off from its primary.
const MAX_CONNECTED_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);

impl Connection {
    /// Returns the record of `version`, or the latest record, from a worker of `party`. Both signatures are verified.
    pub async fn get_version(&self, party: Party, version: Option<Version>) -> Result<SignedVersion, Error> {
        self.read_version(party, version, ReadOrder::Random).await
    }

    async fn read_version(
        &self,
        party: Party,
        version: Option<Version>,
        order: ReadOrder,
    ) -> Result<SignedVersion, Error> {
        let path = format!("{VERSIONS_PATH}/{}", version.map_or("latest".into(), |version| version.to_string()));
        let read = self.get_directory(party).read(&path, order, MAX_VERSION_BYTES, |body| {
            let signed: SignedVersion = serde_json::from_slice(&body)?;
            let actual = signed.verify(self.get_deployment())?.version;
            self.record_geometry(&signed)?;
            match version {
                Some(expected) if actual != expected => {
                    Err(format!("got version {actual}, expected {expected}").into())
                }
                _ => Ok(signed),
            }
        });
        Ok(read.await?.0)
    }

    /// Returns the list of `round` from a worker of `party`. The caller compares it with the round's version record.
    pub async fn get_list(&self, party: Party, round: Round) -> Result<Vec<UploadId>, Error> {
        let path = format!("{LISTS_PATH}/{round}");
        let read =
            self.get_directory(party).read(&path, ReadOrder::Random, MAX_LIST_BYTES, |body| Ok(decode_list(&body)?));
        Ok(read.await?.0)
    }

    /// Returns the operator updates of `round` from a worker of `party`. The caller compares them with the version record.
    pub async fn get_operator_updates(&self, party: Party, round: Round) -> Result<Vec<OperatorUpdate>, Error> {
        let (path, directory) = (format!("{OPERATOR_UPDATES_PATH}/{round}"), self.get_directory(party));
        let read = directory
            .read(&path, ReadOrder::Random, MAX_OPERATOR_UPDATES_BYTES, |body| Ok(serde_json::from_slice(&body)?));
        Ok(read.await?.0)
    }

    /// Returns whether `version` is published within `timeout`, or by the end of the first poll if that is later.
    pub(crate) async fn wait_for_version_within(&self, version: Version, timeout: Duration) -> bool {
        let poll_end = self.shared.poll_signal.notified();
        tokio::select! {
            () = self.wait_for_version(version) => true,
            _ = join(sleep(timeout), poll_end) => *self.shared.latest_version.borrow() >= Some(version),
        }
    }

    /// Returns once `version` is published, however long that takes. Concurrent callers share one polling loop.
    pub async fn wait_for_version(&self, version: Version) {
        let poll_versions = async {
            let _lock = self.shared.poll_lock.lock().await;
            let mut interval = MIN_POLL_INTERVAL;
            loop {
                self.update_service().await;
                let order =
                    if interval < MAX_CONNECTED_POLL_INTERVAL { ReadOrder::LastChoiceFirst } else { ReadOrder::Random };
                if let Ok(signed) = self.read_version(Party::Leader, None, order).await {
                    self.record_version(signed.record.version);
                }
                self.shared.poll_signal.notify_waiters();
                sleep(interval).await;
                interval = MAX_POLL_INTERVAL.min(interval * 5 / 4);
            }
        };
        let mut latest_version = self.shared.latest_version.subscribe();
        tokio::select! {
            biased;
            _ = latest_version.wait_for(|latest| *latest >= Some(version)) => {}
            () = poll_versions => {}
        }
    }

    pub(super) fn record_version(&self, version: Version) {
        self.shared.latest_version.send_if_modified(|latest| {
            let previous = std::mem::replace(latest, Some(version).max(*latest));
            previous != *latest
        });
    }
}
