//! Decides which worker a call goes to, and by which route.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::{LinkReport, Member, TIMING, WorkerId};

/// A call is late when it has taken this many times the usual latency of its method.
const HEDGE_FACTOR: u32 = 4;
/// The usual latency is the third quartile of this many, so that the calls that outlast one fault do not raise it.
const LATENCY_SAMPLE_COUNT: usize = 64;
/// A late call is repeated only after this many times the duration of the last attempt of its method.
const LAST_ATTEMPT_FACTOR: u32 = 2;
const MIN_PROBE_COUNT: usize = 2;
/// These are the neighbors that store its copies, so probes open no further connections, even if all of them are late.
const MAX_PROBE_COUNT: usize = 8;

/// How a call reaches its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// To the target's advertised address.
    Direct,
    /// To [`WorkerInfo::socket_address`](crate::WorkerInfo::socket_address), because the name resolves to an old one.
    Socket,
    /// Through this worker of the caller's operator.
    Proxy(WorkerId),
    /// Through the coordinator with this index in the profile of the operator that runs both the caller and the target.
    Coordinator(usize),
}

/// What is known of the link to one worker. A check passes through these states in order, and ends in the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LinkState {
    /// The last ping was answered.
    #[default]
    Working,
    /// A ping is on its way.
    Checking,
    /// The pings are late or have failed, and other routes are being tried.
    Late,
    /// Only this other route works.
    Rerouted(Route),
    /// No route works.
    Broken,
}

/// What one worker's calls have shown about the workers of one operator.
#[derive(Default)]
pub struct RouteSelector {
    links: BTreeMap<WorkerId, Link>,
    /// The latest latencies of each method, to any worker.
    latencies: BTreeMap<&'static str, VecDeque<Duration>>,
    /// The end and the duration of each method's last attempt that succeeded or timed out.
    last_attempts: BTreeMap<&'static str, (Duration, Duration)>,
    /// The first and the last time in the latest series of answers without a gap of `link_report_lifetime`.
    answer_period: Option<(Duration, Duration)>,
    /// Whether a link has lost its direct route since the last direct answer on any.
    is_silent: bool,
}

#[derive(Clone, Copy, Default)]
struct Link {
    state: LinkState,
    call_count: u32,
    answer_time: Option<Duration>,
    /// When a call was last late or refused.
    suspicion_time: Option<Duration>,
    /// Whether the link is broken, and belongs in [`LinkReport::unreachable_workers`].
    is_confirmed_broken: bool,
}

impl LinkState {
    /// Returns the route for a new call, if there is one.
    pub fn get_route(self) -> Option<Route> {
        match self {
            Self::Working | Self::Checking | Self::Late => Some(Route::Direct),
            Self::Rerouted(route) => Some(route),
            Self::Broken => None,
        }
    }

    /// Returns whether the direct route is not known to be late or broken.
    pub fn is_working(self) -> bool {
        matches!(self, Self::Working | Self::Checking)
    }

    /// Returns whether a check may soon yield another route.
    pub fn is_undecided(self) -> bool {
        matches!(self, Self::Checking | Self::Late)
    }

    fn lacks_direct_route(self) -> bool {
        matches!(self, Self::Broken | Self::Rerouted(Route::Proxy(_) | Route::Coordinator(_)))
    }
}

impl RouteSelector {
    /// Returns the state of the link to `id`.
    pub fn get_state(&self, id: WorkerId) -> LinkState {
        self.get_link(id).state
    }

    /// Sets the state of the link to `id`, and returns the previous one.
    pub fn set_state(&mut self, id: WorkerId, state: LinkState) -> LinkState {
        let link = self.links.entry(id).or_default();
        link.is_confirmed_broken &= state == LinkState::Broken;
        self.is_silent |= state.lacks_direct_route();
        std::mem::replace(&mut link.state, state)
    }

    /// Includes the link to `id` in the reports, for as long as it is [`LinkState::Broken`].
    pub fn confirm_broken_link(&mut self, id: WorkerId) {
        self.links.entry(id).and_modify(|link| link.is_confirmed_broken = link.state == LinkState::Broken);
    }

    /// Returns the report of a worker that has these routes to its own operator, and `peer_routes` to its `peer_neighbors`.
    pub fn create_report(&self, now: Duration, peer_routes: &Self, peer_neighbors: Vec<WorkerId>) -> LinkReport {
        let is_answering = |id: &WorkerId| peer_routes.is_answering(now, *id);
        let answering_peers = Vec::from_iter(peer_neighbors.iter().copied().filter(is_answering));
        LinkReport {
            unreachable_workers: self
                .links
                .iter()
                .filter(|(_, link)| link.is_confirmed_broken)
                .map(|(id, _)| *id)
                .collect(),
            silent_peers: if peer_routes.is_silent && answering_peers.is_empty() { peer_neighbors } else { Vec::new() },
            answering_peers,
            has_stable_peers: peer_routes
                .answer_period
                .is_some_and(|(first, last)| last >= first + TIMING.ping_timeout),
        }
    }

    /// Returns whether `id` has just answered without a proxy.
    pub fn is_answering(&self, now: Duration, id: WorkerId) -> bool {
        let link = self.get_link(id);
        !link.state.lacks_direct_route()
            && link.answer_time.is_some_and(|time| now < time + TIMING.link_report_lifetime)
    }

    /// Returns whether `id` has ever answered, and its direct route is not known to be late or broken.
    pub fn is_proven(&self, id: WorkerId) -> bool {
        let link = self.get_link(id);
        link.state.is_working() && link.answer_time.is_some()
    }

    /// Returns the number of links whose direct route does not work.
    pub fn count_faulty_links(&self) -> usize {
        self.links.values().filter(|link| !link.state.is_working()).count()
    }

    /// Returns how many of the workers after this one in the directory it should probe. Broken links come in groups, so
    /// each one that is found widens the search, and so does each of `cordon_count` workers that are cordoned for their links.
    pub fn choose_probe_count(&self, cordon_count: usize) -> usize {
        (MIN_PROBE_COUNT * (1 + self.count_faulty_links() + cordon_count)).min(MAX_PROBE_COUNT)
    }

    /// Counts a call to `id` as in progress.
    pub fn start_call(&mut self, id: WorkerId) {
        self.links.entry(id).or_default().call_count += 1;
    }

    /// Undoes [`Self::start_call`].
    pub fn end_call(&mut self, id: WorkerId) {
        self.links.entry(id).or_default().call_count -= 1;
    }

    /// Returns whether a call to `id` is in progress.
    pub fn has_calls(&self, id: WorkerId) -> bool {
        self.get_link(id).call_count > 0
    }

    /// Records that `id` has answered a call or a ping.
    pub fn record_answer(&mut self, now: Duration, id: WorkerId) {
        let link = self.links.entry(id).or_default();
        link.answer_time = Some(now);
        self.is_silent &= link.state.lacks_direct_route();
        let period = self.answer_period.filter(|(_, last)| now < *last + TIMING.link_report_lifetime);
        self.answer_period = Some((period.map_or(now, |(first, _)| first), now));
    }

    /// Returns when the link to `id` must be checked if a call that has waited since `start_time` still waits.
    pub fn get_check_time(&self, id: WorkerId, start_time: Duration) -> Duration {
        start_time.max(self.get_link(id).answer_time.unwrap_or_default()) + TIMING.link_check_delay
    }

    /// Records that a call to `id` was late or refused, and another worker could take it.
    pub fn record_suspicion(&mut self, now: Duration, id: WorkerId) {
        self.links.entry(id).or_default().suspicion_time = Some(now);
    }

    /// Records the duration of a successful call of `method`.
    pub fn record_latency(&mut self, method: &'static str, latency: Duration) {
        let latencies = self.latencies.entry(method).or_default();
        latencies.push_front(latency);
        latencies.truncate(LATENCY_SAMPLE_COUNT);
    }

    /// Returns the time after which a call of `method` is late.
    pub fn get_hedge_delay(&self, method: &str) -> Duration {
        let Some(latencies) = self.latencies.get(method) else { return TIMING.max_hedge_delay / 2 };
        let mut latencies = Vec::from(latencies.clone());
        let index = latencies.len() * 3 / 4;
        (HEDGE_FACTOR * *latencies.select_nth_unstable(index).1).clamp(TIMING.min_hedge_delay, TIMING.max_hedge_delay)
    }

    /// Records that an attempt of `method` has succeeded or timed out after `duration`, and that no other has overtaken it.
    pub fn record_attempt(&mut self, now: Duration, method: &'static str, duration: Duration) {
        self.last_attempts.insert(method, (now, duration));
    }

    /// Like [`Self::record_attempt`], for an attempt that is still in progress, so that `duration` is only a lower bound.
    pub fn record_pending_attempt(&mut self, now: Duration, method: &'static str, duration: Duration) {
        if duration > self.get_last_duration(now, method) {
            self.record_attempt(now, method, duration);
        }
    }

    /// Returns whether another worker is likely to overtake an attempt of `method` that has lasted for `duration`.
    ///
    /// If the last attempt was about as slow, the workers or the link to them are saturated, and a repetition only adds load.
    /// One timely answer from any worker ends that state.
    pub fn should_hedge_attempt(&self, now: Duration, method: &str, duration: Duration) -> bool {
        duration >= LAST_ATTEMPT_FACTOR * self.get_last_duration(now, method)
    }

    /// Returns a key that orders workers by the state of their links, then by suspicion, then by their calls in progress
    /// in proportion to their weights. `random_fraction`, below 1, breaks the ties.
    pub fn rank_member(&self, now: Duration, member: &Member, random_fraction: f64) -> ((u8, bool), u64) {
        let load = (f64::from(self.get_link(member.id).call_count) + random_fraction) / f64::from(member.weight);
        // Non-negative numbers have the order of their bits.
        (self.rank_health(now, member.id), load.to_bits())
    }

    /// Returns whether `id` is reached without a proxy, and has not recently been late or refused a call.
    pub fn is_healthy(&self, now: Duration, id: WorkerId) -> bool {
        self.rank_health(now, id) == (0, false)
    }

    fn rank_health(&self, now: Duration, id: WorkerId) -> (u8, bool) {
        let link = self.get_link(id);
        let state_rank = match link.state {
            LinkState::Working | LinkState::Checking | LinkState::Rerouted(Route::Direct | Route::Socket) => 0,
            LinkState::Rerouted(Route::Proxy(_) | Route::Coordinator(_)) => 1,
            LinkState::Late | LinkState::Broken => 2,
        };
        (state_rank, link.suspicion_time.is_some_and(|time| now < time + TIMING.suspicion_duration))
    }

    /// Forgets the idle links whose targets do not satisfy `is_member`.
    pub fn retain_links(&mut self, is_member: impl Fn(WorkerId) -> bool) {
        self.links.retain(|id, link| is_member(*id) || link.call_count > 0 || link.state != LinkState::Working);
    }

    fn get_last_duration(&self, now: Duration, method: &str) -> Duration {
        let recent = self.last_attempts.get(method).filter(|(end_time, _)| now < *end_time + TIMING.attempt_timeout);
        recent.map_or(Duration::ZERO, |(_, duration)| *duration)
    }

    fn get_link(&self, id: WorkerId) -> Link {
        self.links.get(&id).copied().unwrap_or_default()
    }
}
