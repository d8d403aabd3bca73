//! The known workers of one operator, and the choice among them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use duet_protocol::Profile;
use duet_protocol::http::Endpoint;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{Instant, sleep_until};

use super::ConnectionOptions;
use super::dialer::Dialer;
use super::exchange::Traffic;
use super::pool::SocketPool;
use super::resolver::Resolver;
use super::worker::Worker;
use crate::Error;

/// A read also goes to the next worker after `connect_timeout` divided by this. By default that is three round trips on a
/// slow mobile network. Each packet of a handshake restarts twice that delay, which exceeds a packet's time at 12 kbit/s.
const HEDGE_DIVISOR: u32 = 3;
/// One read tries this many discovered workers before the profile's endpoints.
const MAX_DISCOVERED_READ_COUNT: usize = 3;
/// One read tries at most this many workers.
const MAX_READ_COUNT: usize = 8;
/// A worker's load doubles with each such time for which it answers none of its requests. A machine that has vanished
/// thus stops getting requests well before `probe_delay + connect_timeout` shows its failure.
const SILENCE_DOUBLING_TIME: Duration = Duration::from_millis(500);

pub(super) type DecodeError = Box<dyn std::error::Error + Send + Sync>;

/// Which healthy worker a read tries first.
#[derive(Clone, Copy)]
pub(super) enum ReadOrder {
    /// The one that a session is connected to.
    LastChoiceFirst,
    /// Any, so that repeated reads get past a worker whose answer is stale.
    Random,
}

/// The error of each worker that a read tried.
pub(super) struct ReadErrors(pub Vec<Error>);

impl From<ReadErrors> for Error {
    /// A worker's answer says more than another worker's silence.
    fn from(ReadErrors(errors): ReadErrors) -> Self {
        errors.into_iter().min_by_key(|error| error.get_code().is_none()).unwrap_or_else(create_no_endpoint_error)
    }
}

pub(super) struct Directory {
    dialer: Arc<Dialer>,
    pub pool: SocketPool,
    seeds: Vec<Worker>,
    discovered: Mutex<Vec<WeightedWorker>>,
    last_choice: Mutex<Option<Worker>>,
}

#[derive(Clone)]
struct WeightedWorker {
    worker: Worker,
    weight: f64,
    /// When service discovery last listed the worker.
    listed_at: Instant,
}

impl WeightedWorker {
    fn new(worker: Worker, weight: u32) -> Self {
        Self { worker, weight: weight.into(), listed_at: Instant::now() }
    }

    fn get_load(&self) -> f64 {
        let penalty = self.worker.get_silence_duration().div_duration_f64(SILENCE_DOUBLING_TIME).exp2();
        f64::from(self.worker.get_request_count()) * penalty / self.weight
    }
}

impl Directory {
    pub(super) fn new(profile: &Profile, options: ConnectionOptions, proxy_url: Option<&str>) -> Result<Self, Error> {
        let dialer = Arc::new(Dialer::new(&profile.authority_pem, options, proxy_url, Resolver::default())?);
        let seeds = profile.endpoints.iter().map(|url| Worker::new(url, dialer.clone())).collect::<Result<_, _>>()?;
        let pool = SocketPool::new(options.max_idle_connections);
        Ok(Self { dialer, pool, seeds, discovered: Mutex::default(), last_choice: Mutex::default() })
    }

    /// Replaces the discovered workers with a sample of `endpoints` and of those within `worker_retention`. It prefers
    /// known workers, which keep their connections, and makes `source`, which sent the list, the next choice.
    pub(super) fn set_endpoints(&self, mut endpoints: Vec<Endpoint>, source: &Worker) {
        let mut discovered = self.discovered.lock();
        let known_workers = || discovered.iter().map(|entry| &entry.worker).chain([source]);
        let is_retained = |entry: &&WeightedWorker| {
            entry.listed_at.elapsed() < self.dialer.options.worker_retention
                && !entry.worker.has_failed_recently()
                && endpoints.iter().all(|endpoint| endpoint.url != entry.worker.get_url())
        };
        let retained: Vec<_> = discovered.iter().filter(is_retained).cloned().collect();
        endpoints.shuffle(&mut rand::rng());
        endpoints.sort_by_cached_key(|endpoint| {
            (endpoint.url != source.get_url(), known_workers().all(|worker| worker.get_url() != endpoint.url))
        });
        let entries = endpoints.into_iter().filter(|endpoint| endpoint.weight > 0).filter_map(|endpoint| {
            let known_worker = known_workers().chain(&self.seeds).find(|worker| worker.get_url() == endpoint.url);
            let worker = known_worker.cloned().or_else(|| Worker::new(&endpoint.url, self.dialer.clone()).ok())?;
            Some(WeightedWorker::new(worker, endpoint.weight))
        });
        *discovered = retained.into_iter().chain(entries).take(self.dialer.options.max_worker_count).collect();
        *self.last_choice.lock() = Some(source.clone());
    }

    /// Makes the worker at `url` the first that is asked, unless one has been chosen or `url` is invalid.
    pub(super) fn suggest_worker(&self, url: &str) {
        let seed = self.seeds.iter().find(|seed| seed.get_url() == url).cloned();
        let mut last_choice = self.last_choice.lock();
        *last_choice = last_choice.take().or(seed).or_else(|| Worker::new(url, self.dialer.clone()).ok());
    }

    /// Draws one of the discovered workers by weight.
    pub(super) fn draw_url(&self) -> Option<String> {
        let discovered = self.discovered.lock();
        Some(discovered.choose_weighted(&mut rand::rng(), |entry| entry.weight).ok()?.worker.get_url().into())
    }

    /// Avoids the known workers among `urls`, which also ends their retention.
    pub(super) fn avoid_workers(&self, urls: &[String]) {
        let discovered = self.discovered.lock();
        let workers = discovered.iter().map(|entry| &entry.worker).chain(&self.seeds);
        workers.filter(|worker| urls.iter().any(|url| url == worker.get_url())).for_each(Worker::record_failure);
    }

    /// Drops the failed connections to workers that the profile does not list, unless no other error remains. Such a
    /// worker may have been removed since it was discovered.
    pub(super) fn omit_unlisted_workers(&self, ReadErrors(errors): ReadErrors) -> ReadErrors {
        let is_unlisted = |error: &Error| matches!(error, Error::Unreachable { url, .. } if self.seeds.iter().all(|seed| seed.get_url() != url));
        let (omitted, remaining): (Vec<_>, Vec<_>) = errors.into_iter().partition(is_unlisted);
        ReadErrors(if remaining.is_empty() { omitted } else { remaining })
    }

    pub(super) fn get_max_worker_count(&self) -> usize {
        self.dialer.options.max_worker_count
    }

    /// Returns whether a worker may stay in use although service discovery no longer lists it among the endpoints.
    pub(super) fn may_use_unlisted_workers(&self) -> bool {
        let has_requests = |entry: &WeightedWorker| entry.worker.get_request_count() > 0;
        !self.dialer.options.worker_retention.is_zero() || self.discovered.lock().iter().any(has_requests)
    }

    pub(super) fn has_recent_failure(&self) -> bool {
        self.discovered.lock().iter().any(|entry| entry.worker.has_failed_recently())
    }

    /// Draws two workers by weight and returns the one with less load from this process.
    ///
    /// Requests that do not overlap stay on one worker, so that a phone's session needs one connection.
    pub(super) fn choose_worker(&self, excluded: Option<&Worker>) -> Result<Worker, Error> {
        let candidates = self.list_candidates(excluded);
        let mut last_choice = self.last_choice.lock();
        let is_idle = candidates.iter().all(|entry| entry.worker.get_request_count() == 0);
        let repeated = candidates.iter().find(|entry| is_idle && Some(&entry.worker) == last_choice.as_ref());
        let draws = (0..2).filter_map(|_| candidates.choose_weighted(&mut rand::rng(), |entry| entry.weight).ok());
        let choice = repeated.or_else(|| draws.min_by(|left, right| left.get_load().total_cmp(&right.get_load())));
        *last_choice = choice.map(|entry| entry.worker.clone());
        last_choice.clone().ok_or_else(create_no_endpoint_error)
    }

    /// Returns the worker at `url`, if [`Self::choose_worker`] could choose it.
    pub(super) fn find_candidate(&self, url: &str, excluded: Option<&Worker>) -> Option<Worker> {
        self.list_candidates(excluded).into_iter().map(|entry| entry.worker).find(|worker| worker.get_url() == url)
    }

    /// Reads `path` from any worker, and returns the first body that `decode` accepts, with that worker.
    pub(super) async fn read<T>(
        &self,
        path: &str,
        order: ReadOrder,
        max_body_bytes: usize,
        decode: impl Fn(Bytes) -> Result<T, DecodeError>,
    ) -> Result<(T, Worker), ReadErrors> {
        let read_from = async |worker: Worker| {
            let message = http::Request::get(path).body(None).expect("read paths are valid URIs");
            let body = worker.send(&self.pool, message, max_body_bytes, &mut Traffic::default()).await?;
            Ok((decode(body).map_err(|cause| worker.reject_response(cause))?, worker))
        };
        let mut workers = self.list_read_order(order).into_iter();
        let mut reads = FuturesUnordered::new();
        let mut errors = Vec::new();
        loop {
            let worker = workers.next();
            reads.extend(worker.clone().map(&read_from));
            tokio::select! {
                biased;
                result = reads.next() => match result {
                    Some(Ok(value)) => return Ok(value),
                    Some(Err(error)) => errors.push(error),
                    None => return Err(ReadErrors(errors)),
                },
                () = self.wait_until_late(worker.as_ref()) => {}
            }
        }
    }

    /// Resolves when a read that starts now from `worker` should also go to the next one.
    async fn wait_until_late(&self, worker: Option<&Worker>) {
        let (start_time, connect_timeout) = (Instant::now(), self.dialer.options.connect_timeout);
        let delay = connect_timeout / HEDGE_DIVISOR;
        loop {
            let handshake_time = worker.and_then(Worker::get_handshake_time).filter(|time| *time >= start_time);
            // The handshakes of other requests must not delay this one for ever.
            let deadline =
                handshake_time.map_or(start_time + delay, |time| time.min(start_time + connect_timeout) + 2 * delay);
            if deadline <= Instant::now() {
                return;
            }
            sleep_until(deadline).await;
        }
    }

    /// Returns the most preferred group of workers: healthy, then not `excluded`, then discovered.
    fn list_candidates(&self, excluded: Option<&Worker>) -> Vec<WeightedWorker> {
        let discovered = self.discovered.lock();
        let is_preferred = |worker: &Worker| Some(worker) != excluded && !worker.has_failed_recently();
        let filters: [&dyn Fn(&Worker) -> bool; 4] =
            [&is_preferred, &|worker| !worker.has_failed_recently(), &|worker| Some(worker) != excluded, &|_| true];
        let list_matches = |filter: &dyn Fn(&Worker) -> bool| {
            let mut matches: Vec<_> = discovered.iter().filter(|entry| filter(&entry.worker)).cloned().collect();
            if matches.is_empty() {
                let seeds = self.seeds.iter().filter(|worker| filter(worker));
                matches.extend(seeds.map(|worker| WeightedWorker::new(worker.clone(), 1)));
            }
            matches
        };
        filters.into_iter().map(list_matches).find(|matches| !matches.is_empty()).unwrap_or_default()
    }

    fn list_read_order(&self, order: ReadOrder) -> Vec<Worker> {
        let order_by_health = |mut workers: Vec<Worker>| {
            workers.shuffle(&mut rand::rng());
            workers.sort_by_cached_key(Worker::has_failed_recently);
            workers
        };
        let mut workers = order_by_health(self.discovered.lock().iter().map(|entry| entry.worker.clone()).collect());
        workers.truncate(MAX_DISCOVERED_READ_COUNT);
        let other_seeds = self.seeds.iter().filter(|seed| !workers.contains(seed)).cloned().collect();
        workers.extend(order_by_health(other_seeds));
        if let (ReadOrder::LastChoiceFirst, Some(last_choice)) = (order, self.last_choice.lock().clone()) {
            workers.retain(|worker| *worker != last_choice);
            workers.insert(0, last_choice);
        }
        workers.truncate(MAX_READ_COUNT);
        workers.sort_by_cached_key(Worker::has_failed_recently);
        workers
    }
}

fn create_no_endpoint_error() -> Error {
    Error::InvalidArgument("the operator's profile lists no endpoints".into())
}
