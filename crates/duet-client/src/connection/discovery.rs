//! Service discovery: the cached sealing keys and the current workers of the leader.

use std::io;
use std::time::{Duration, SystemTime};

use duet_protocol::http::{SERVICE_PATH, ServiceInfo, Window};
use duet_protocol::{Party, SealingKeys};
use tokio::time::{Instant, sleep};

use super::directory::{ReadErrors, ReadOrder};
use super::{Connection, Worker};
use crate::{Diagnosis, Error};

/// Allows 1,000 endpoints with URLs of 200 bytes.
const MAX_SERVICE_BYTES: usize = 256 << 10;
/// However many requests fail, a connection asks at most this often.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct ServiceCache {
    service: Option<Service>,
    attempted_at: Option<Instant>,
    /// The result of the last refresh at the start of a session.
    session_advice: Option<SessionAdvice>,
    last_error: String,
    /// What every worker's failure pointed to in the last two refreshes. One refresh may have reached just one worker,
    /// through a load balancer.
    diagnoses: [Option<Diagnosis>; 2],
}

struct Service {
    sealing_keys: SealingKeys,
    out_of_service_urls: Vec<String>,
    next_session: Window,
    library_phase: Option<duet_model::LibraryPhase>,
    awaits_app_rule: bool,
    received_at: Instant,
    max_age: Duration,
}

#[derive(Clone, Copy)]
struct SessionAdvice {
    deferral: Option<Window>,
    expires_at: Instant,
}

impl Connection {
    /// Returns both operators' current sealing keys, verified. After a failed refresh it returns the earlier ones,
    /// until they expire.
    pub async fn get_sealing_keys(&self) -> Result<SealingKeys, Error> {
        self.update_service().await;
        self.check_diagnosis()?;
        let cache = self.shared.service_cache.lock();
        let keys = cache.service.as_ref().map(|service| service.sealing_keys.clone());
        keys.filter(|keys| keys.check_expiry(read_unix_time()).is_ok())
            .ok_or_else(|| Error::Discovery(cache.last_error.clone()))
    }

    /// Makes the next request wait for a refresh, because a worker has refused the cached sealing keys or geometry.
    pub(crate) fn expire_service(&self) {
        if let Some(service) = &mut self.shared.service_cache.lock().service {
            service.max_age = Duration::ZERO;
        }
    }

    /// Returns [`ServiceInfo::awaits_app_rule`] from the leader's recent answer.
    pub(crate) async fn awaits_app_rule(&self) -> bool {
        self.update_service().await;
        self.shared.service_cache.lock().service.as_ref().is_some_and(|service| service.awaits_app_rule)
    }

    /// Returns the leader's last window for the session after an ack.
    pub(crate) fn get_next_session_window(&self) -> Window {
        self.shared.service_cache.lock().service.as_ref().map(|service| service.next_session).unwrap_or_default()
    }

    /// Returns the leader's last advice on libraries. Operators of release 0.5.0 give none.
    pub(crate) fn get_library_phase(&self) -> Option<duet_model::LibraryPhase> {
        self.shared.service_cache.lock().service.as_ref()?.library_phase
    }

    /// Tells the leader that a session starts, unless its last answer is current, and returns its deferral. Without an
    /// answer there is none. No other refresh counts as the start of a session.
    pub(crate) async fn request_deferral(&self) -> Option<Window> {
        let get_advice = || self.shared.service_cache.lock().session_advice;
        let find_current_advice = || get_advice().filter(|advice| Instant::now() < advice.expires_at);
        if let Some(advice) = find_current_advice() {
            return advice.deferral;
        }
        let _guard = self.shared.refresh_lock.lock().await;
        if find_current_advice().is_none() {
            Box::pin(self.refresh_service(self.get_directory(Party::Leader).has_recent_failure(), true)).await;
        }
        get_advice()?.deferral
    }

    /// Makes the worker at `url` the first that service discovery asks, unless it has already run.
    pub(crate) fn suggest_worker(&self, url: &str) {
        self.get_directory(Party::Leader).suggest_worker(url);
    }

    /// Returns the URL of a worker drawn by weight, at which a later session can start.
    pub(crate) fn draw_worker_url(&self) -> Option<String> {
        self.get_directory(Party::Leader).draw_url()
    }

    /// Returns once service discovery has a diagnosis, which another caller must keep current.
    pub(crate) async fn wait_for_diagnosis(&self) -> Error {
        loop {
            sleep(MIN_REFRESH_INTERVAL).await;
            if let Err(error) = self.check_diagnosis() {
                return error;
            }
        }
    }

    pub(super) fn check_diagnosis(&self) -> Result<(), Error> {
        let cache = self.shared.service_cache.lock();
        match cache.diagnoses {
            [Some(previous), Some(diagnosis)] if previous == diagnosis => {
                Err(Error::Diagnosed { diagnosis, cause: cache.last_error.clone() })
            }
            _ => Ok(()),
        }
    }

    /// Refreshes the cache if it is due. A caller waits for that if the cache is empty or long expired, or if it has
    /// itself found it expired: the refresh then needs no second connection beside the caller's request.
    pub(super) async fn update_service(&self) {
        self.update_service_after(self.get_directory(Party::Leader).has_recent_failure()).await;
    }

    /// Resolves when `worker` leaves a request unanswered, and the others say that it is out of service. A worker that
    /// hardly runs still answers pings, and can take many seconds to say so itself.
    pub(super) async fn wait_for_withdrawal(&self, worker: &Worker) -> Error {
        let is_listed = |service: &Service| service.out_of_service_urls.iter().any(|url| url == worker.get_url());
        let refresh_during_stall = async {
            loop {
                worker.wait_for_stall().await;
                self.update_service_after(true).await;
            }
        };
        let refresh_after_late_pong = async {
            tokio::select! {
                never = refresh_during_stall => never,
                () = worker.wait_for_late_pong() => {}
            }
            loop {
                sleep(self.shared.options.probe_delay).await;
                self.update_service_after(true).await;
            }
        };
        // Any refresh may bring the news, also one that another request has caused.
        let wait_until_listed = async {
            sleep(self.shared.options.probe_delay).await;
            while !self.shared.service_cache.lock().service.as_ref().is_some_and(is_listed) {
                sleep(MIN_REFRESH_INTERVAL).await;
            }
        };
        tokio::select! {
            never = refresh_after_late_pong => never,
            () = wait_until_listed => {
                let cause = io::Error::other("its operator has taken the worker out of service");
                Error::NoResponse { url: worker.get_url().into(), cause }
            }
        }
    }

    /// Resolves once service discovery has had a new answer, which shows that the link does not cause the silence of `worker`.
    pub(super) async fn wait_for_link(&self, worker: &Worker) {
        let start_time = Instant::now();
        worker.record_failure();
        while self.shared.service_cache.lock().service.as_ref().is_none_or(|service| service.received_at < start_time) {
            self.update_service_after(true).await;
            sleep(MIN_REFRESH_INTERVAL / 5).await;
        }
    }

    async fn update_service_after(&self, has_failure: bool) {
        let (is_due, is_usable, is_failing) = {
            let cache = self.shared.service_cache.lock();
            let is_younger = |factor: u32| {
                cache.service.as_ref().is_some_and(|service| {
                    // The monotonic clock stops while a phone sleeps.
                    service.received_at.elapsed() < service.max_age * factor
                        && service.sealing_keys.check_expiry(read_unix_time()).is_ok()
                })
            };
            let is_allowed = cache.attempted_at.is_none_or(|at| at.elapsed() >= MIN_REFRESH_INTERVAL);
            let is_failing = cache.service.is_some() && !cache.last_error.is_empty();
            (
                is_allowed && (has_failure || is_failing || !is_younger(1)),
                is_younger(2) || (is_failing && cache.diagnoses[1].is_none()),
                is_failing,
            )
        };
        if !is_due {
            return;
        }
        let guard = self.shared.refresh_lock.clone().try_lock_owned();
        // The caller would fail with a diagnosis whose cause may have ended.
        let has_diagnosis = self.check_diagnosis().is_err();
        let is_awaited = !is_usable || has_diagnosis || (guard.is_ok() && !is_failing && !has_failure);
        if let Ok(guard) = guard {
            let connection = self.clone();
            tokio::spawn(async move {
                connection.refresh_service(has_failure, false).await;
                drop(guard);
            });
        }
        if is_awaited {
            drop(self.shared.refresh_lock.lock().await);
        }
    }

    async fn refresh_service(&self, has_failure: bool, starts_session: bool) {
        let directory = self.get_directory(Party::Leader);
        let deployment = self.get_deployment();
        let order = if has_failure { ReadOrder::Random } else { ReadOrder::LastChoiceFirst };
        // The list can take kilobytes, which a session without a failure has no use for.
        let list_option = if has_failure || directory.may_use_unlisted_workers() { "&out_of_service=true" } else { "" };
        let pacing_option = if starts_session { "" } else { "&skip_pacing=true" };
        let path = format!("{SERVICE_PATH}?count={}{list_option}{pacing_option}", directory.get_max_worker_count());
        let result = directory.read(&path, order, MAX_SERVICE_BYTES, |body| {
            let info: ServiceInfo = serde_json::from_slice(&body)?;
            let (expected, actual) = (deployment.get_id(), info.deployment_id);
            if actual != expected {
                return Err(duet_protocol::Error::WrongDeployment { expected, actual }.into());
            }
            info.sealing_keys.verify(deployment)?;
            info.sealing_keys.check_expiry(read_unix_time())?;
            info.grown_version.iter().try_for_each(|version| self.record_geometry(version))?;
            Ok(info)
        });
        let result = result.await.map_err(|errors| directory.omit_unlisted_workers(errors));
        let deferral = result.as_ref().ok().and_then(|(info, _)| info.pacing.deferral);
        let result = result.map(|(info, source)| {
            directory.avoid_workers(&info.out_of_service_urls);
            directory.set_endpoints(info.endpoints, &source);
            let max_age = Duration::from_secs(info.max_age_seconds.into());
            Service {
                sealing_keys: info.sealing_keys,
                out_of_service_urls: info.out_of_service_urls,
                next_session: info.pacing.next_session,
                library_phase: info.library_phase,
                awaits_app_rule: info.awaits_app_rule,
                received_at: Instant::now(),
                max_age,
            }
        });
        let mut cache = self.shared.service_cache.lock();
        let now = Instant::now();
        cache.attempted_at = Some(now);
        if starts_session {
            let max_age = result.as_ref().map_or(Duration::ZERO, |service| service.max_age);
            cache.session_advice =
                Some(SessionAdvice { deferral, expires_at: now + max_age.max(MIN_REFRESH_INTERVAL) });
        }
        cache.diagnoses = [cache.diagnoses[1], result.as_ref().err().and_then(find_common_diagnosis)];
        match result {
            Ok(service) => (cache.service, cache.last_error) = (Some(service), String::new()),
            Err(errors) => cache.last_error = Error::from(errors).to_string(),
        }
    }
}

pub(crate) fn read_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn find_common_diagnosis(ReadErrors(errors): &ReadErrors) -> Option<Diagnosis> {
    let mut diagnoses = errors.iter().map(Diagnosis::from_discovery_error);
    let first = diagnoses.next()?;
    first.filter(|_| diagnoses.all(|diagnosis| diagnosis == first))
}
