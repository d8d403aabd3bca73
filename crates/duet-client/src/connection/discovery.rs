//! Service discovery: the cached sealing keys and the current workers of the leader.

use std::io;
use std::time::Duration;

use duet_protocol::http::{SERVICE_PATH, ServiceInfo};
use duet_protocol::{Party, SealingKeys};
use tokio::time::{Instant, sleep};

use super::{Connection, Worker};
use crate::Error;

/// Allows 1,000 endpoints with URLs of 200 bytes.
const MAX_SERVICE_BYTES: usize = 256 << 10;
/// However many requests fail, a connection asks at most this often.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct ServiceCache {
    service: Option<Service>,
    attempted_at: Option<Instant>,
    last_error: String,
}

struct Service {
    sealing_keys: SealingKeys,
    out_of_service_urls: Vec<String>,
    received_at: Instant,
    max_age: Duration,
}

impl Connection {
    /// Returns both operators' current sealing keys, verified. Old keys stay valid, so a failed refresh returns those.
    pub async fn get_sealing_keys(&self) -> Result<SealingKeys, Error> {
        self.update_service().await;
        let cache = self.shared.service_cache.lock();
        let keys = cache.service.as_ref().map(|service| service.sealing_keys.clone());
        keys.ok_or_else(|| Error::Discovery(cache.last_error.clone()))
    }

    /// Refreshes the cache if it is due. Only a caller that finds it empty or long expired waits for that.
    pub(super) async fn update_service(&self) {
        self.update_service_after(self.get_directory(Party::Leader).has_recent_failure()).await;
    }

    /// Resolves when `worker` leaves a request unanswered, and the others say that it is out of service. A worker that
    /// hardly runs still completes handshakes, and can take many seconds to say so itself.
    pub(super) async fn wait_for_withdrawal(&self, worker: &Worker) -> Error {
        let is_listed = |service: &Service| service.out_of_service_urls.iter().any(|url| url == worker.get_url());
        worker.wait_for_silence().await;
        loop {
            sleep(self.shared.options.probe_delay).await;
            self.update_service_after(true).await;
            drop(self.shared.refresh_lock.lock().await);
            if self.shared.service_cache.lock().service.as_ref().is_some_and(is_listed) {
                let cause = io::Error::other("its operator has taken the worker out of service");
                return Error::NoResponse { url: worker.get_url().into(), cause };
            }
        }
    }

    async fn update_service_after(&self, has_failure: bool) {
        let (is_due, is_usable) = {
            let cache = self.shared.service_cache.lock();
            let is_younger = |factor: u32| {
                cache.service.as_ref().is_some_and(|service| service.received_at.elapsed() < service.max_age * factor)
            };
            let is_allowed = cache.attempted_at.is_none_or(|at| at.elapsed() >= MIN_REFRESH_INTERVAL);
            let is_failing = cache.service.is_some() && !cache.last_error.is_empty();
            (is_allowed && (has_failure || !is_younger(1)), is_younger(2) || is_failing)
        };
        if !is_due {
            return;
        }
        if let Ok(guard) = self.shared.refresh_lock.clone().try_lock_owned() {
            let connection = self.clone();
            tokio::spawn(async move {
                connection.refresh_service().await;
                drop(guard);
            });
        }
        if !is_usable {
            drop(self.shared.refresh_lock.lock().await);
        }
    }

    async fn refresh_service(&self) {
        let directory = self.get_directory(Party::Leader);
        let deployment = self.get_deployment();
        let path = format!("{SERVICE_PATH}?count={}", directory.get_max_worker_count());
        let result = directory.read(&path, MAX_SERVICE_BYTES, |body| {
            let info: ServiceInfo = serde_json::from_slice(&body)?;
            let (expected, actual) = (deployment.get_id(), info.deployment_id);
            if actual != expected {
                return Err(duet_protocol::Error::WrongDeployment { expected, actual }.into());
            }
            info.sealing_keys.verify(deployment)?;
            Ok(info)
        });
        let result = result.await.map(|info| {
            directory.avoid_workers(&info.out_of_service_urls);
            directory.set_endpoints(info.endpoints);
            let max_age = Duration::from_secs(info.max_age_seconds.into());
            Service {
                sealing_keys: info.sealing_keys,
                out_of_service_urls: info.out_of_service_urls,
                received_at: Instant::now(),
                max_age,
            }
        });
        let mut cache = self.shared.service_cache.lock();
        cache.attempted_at = Some(Instant::now());
        cache.last_error = result.as_ref().err().map(Error::to_string).unwrap_or_default();
        cache.service = result.ok().or(cache.service.take());
    }
}
