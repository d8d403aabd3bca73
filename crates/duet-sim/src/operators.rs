//! Administrative access to both operators while nodes fail.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use duet_config::{Operator, PARTIES};
use duet_io::{Backoff, retry};
use duet_protocol::{Deployment, Party, Round, Version};
use duet_server::{Admin, MissingVersionError};
use duet_transport::{Client, Role};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, sleep_until, timeout};

use crate::history::Head;
use crate::noise::OperatorNoise;
use crate::recorder::Recorder;

/// A run, or one of its steps, fails after this long without progress.
pub(crate) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The time between the starts of two queries for the head. It is the resolution of publication times.
const HEAD_INTERVAL: Duration = Duration::from_millis(50);
/// A slow query delays the next one by at most this, so at least 6 start each second.
const MAX_HEAD_INTERVAL: Duration = Duration::from_millis(150);
/// Bounds the queries that wait for an unreachable operator.
const HEAD_TIMEOUT: Duration = Duration::from_secs(5);

/// The administrative clients of one deployment.
pub struct Operators {
    pub(crate) deployment: Deployment,
    /// Present in the differential-privacy mode.
    pub(crate) noise: Option<OperatorNoise>,
    leader: Admin,
    helper: Admin,
}

impl Operators {
    /// Loads the deployment and both administrators' credentials, and in the differential-privacy mode both secrets.
    pub fn connect(leader: &Operator, helper: &Operator) -> Result<Self> {
        let deployment = leader.load_deployment()?;
        let create_admin = |operator: &Operator, party| {
            let actual = operator.get_config().party;
            ensure!(actual == party, "expected the configuration of {party:?}, but found that of {actual:?}");
            Ok(Admin::new(Client::new(operator.load_tls(&deployment, Role::Admin)?, None), deployment.clone(), party))
        };
        Ok(Self {
            leader: create_admin(leader, Party::Leader)?,
            helper: create_admin(helper, Party::Helper)?,
            noise: OperatorNoise::load(&deployment, leader, helper)?,
            deployment,
        })
    }

    pub(crate) fn get_admin(&self, party: Party) -> &Admin {
        match party {
            Party::Leader => &self.leader,
            Party::Helper => &self.helper,
        }
    }

    /// Records the heads of both operators for as long as the future is polled.
    pub(crate) async fn poll_heads(&self, recorder: &Recorder) -> Infallible {
        let poll = async |party| {
            let mut queries = FuturesUnordered::new();
            loop {
                let started_at = tokio::time::Instant::now();
                queries.push(timeout(HEAD_TIMEOUT, self.record_head(party, recorder)));
                if timeout(MAX_HEAD_INTERVAL, queries.by_ref().count()).await.is_ok() {
                    sleep_until(started_at + HEAD_INTERVAL).await;
                }
            }
        };
        tokio::select! {
            never = poll(Party::Leader) => never,
            never = poll(Party::Helper) => never,
        }
    }

    /// Seals `round` if it is still open, and returns once both operators have published it.
    pub(crate) async fn finish_round(&self, round: Round, recorder: &Recorder) {
        let request_seal = async {
            // A new primary does not know of an earlier request.
            while *recorder.open_round.borrow() <= round {
                match self.leader.get_ledger_status().await {
                    Ok(status) if status.open_round > round => break,
                    Ok(_) if self.leader.seal_round(round).await.is_ok() => {
                        let time_us = recorder.get_time_us();
                        recorder.lock_history().requested_seals_us.insert(round, time_us);
                    }
                    _ => {}
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        let wait_for_publication = async {
            for party in PARTIES {
                while !self.record_head(party, recorder).await.is_ok_and(|head| head >= round.get_output_version()) {
                    sleep(HEAD_INTERVAL).await;
                }
            }
        };
        tokio::join!(request_seal, wait_for_publication);
    }

    /// Queries and records the latest version of `party`.
    pub(crate) async fn record_head(&self, party: Party, recorder: &Recorder) -> Result<Version> {
        let started_at = Instant::now();
        let record = self.get_admin(party).get_head().await?.context("no version is published")?.record;
        let interval = recorder.convert_interval(started_at, Instant::now());
        let (version, model_hash) = (record.version, record.model_hash);
        recorder.lock_history().heads.push(Head { party, interval, version, model_hash });
        // The leader commits a publication after the helper.
        if party == Party::Leader {
            recorder.record_publication(version);
        }
        Ok(version)
    }
}

/// Repeats `request` until it succeeds, and returns its last error after [`PROGRESS_TIMEOUT`]. A
/// [`MissingVersionError`] is returned at once, because only published versions are requested.
pub(crate) async fn retry_request<T, F: Future<Output = Result<T>>>(request: impl Fn() -> F) -> Result<T> {
    let backoff = Backoff::new(RETRY_INTERVAL, RETRY_INTERVAL).with_timeout(PROGRESS_TIMEOUT);
    retry(backoff, request, |error| !error.is::<MissingVersionError>()).await
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use anyhow::anyhow;

    use super::*;

    #[tokio::test]
    async fn only_a_missing_version_is_not_retried() {
        let count_attempts = async |create_error: fn() -> anyhow::Error| {
            let count = Cell::new(0);
            let request = async || if count.replace(count.get() + 1) == 0 { Err(create_error()) } else { Ok(()) };
            (retry_request(request).await.is_ok(), count.get())
        };
        assert_eq!(count_attempts(|| anyhow!("no primary")).await, (true, 2));
        assert_eq!(count_attempts(|| MissingVersionError::Model(Version(0)).into()).await, (false, 1));
        assert_eq!(count_attempts(|| MissingVersionError::Record(Version(0)).into()).await, (false, 1));
    }
}
