//! Decides when a primary hands its leadership to a follower that can do the job better.
//!
//! Every coordinator measures its [`Fitness`] in the same way, whether or not it is the primary, and learns that of the
//! others. An [`Impairment`] is a shortfall against the best of them, so a fault that all share is none. Leadership moves
//! only to a coordinator with fewer impairments, and moving it changes no measurement, so it cannot move in a circle.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::Party;
use serde::Serialize;

use crate::TIMING;

/// A coordinator is impaired if it exchanges check-ins with less than this share of the workers that another does.
const MIN_WORKER_SHARE: f64 = 0.75;
/// A late write or a stall is an impairment if another coordinator's is this many times shorter.
const MIN_SLOWDOWN: u32 = 4;
/// For this long after a handover for [`Impairment::WorkersUnreachable`], a coordinator's next one outwaits any registration.
const BACKOFF_PERIOD: Duration = Duration::from_secs(60);

/// How well one coordinator could serve as the primary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fitness {
    /// Whether it votes and follows a primary, or is one.
    pub is_eligible: bool,
    /// The workers whose check-ins it has answered recently.
    pub worker_count: u32,
    /// Whether `copy_count` of the workers that check in with it are [usable](WorkerCondition::is_usable).
    pub has_enough_workers: bool,
    /// Whether `copy_count` of the usable ones have disk space.
    pub has_enough_space: bool,
    /// Whether it has recently exchanged a check-in with the other operator's primary.
    pub reaches_peer: bool,
    /// The same for any coordinator of the other operator. It decides when no coordinator reaches that primary.
    pub reaches_peer_operator: bool,
    /// See [`WorkerLoad::stall_ms`](crate::WorkerLoad::stall_ms).
    pub stall_ms: u32,
    /// The time that a write to its log takes.
    pub write_latency_ms: u32,
    /// Whether it is loading or copying its listings, without which it can serve no session.
    pub lacks_listings: bool,
}

/// What a worker states about itself in a check-in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WorkerCondition {
    /// Whether its disk works, and it is neither draining nor cordoned for its links. Other cordons do not count, because
    /// only a primary that reaches the worker can start or end one.
    pub is_usable: bool,
    /// See [`Member::has_space`](crate::Member::has_space).
    pub has_space: bool,
}

/// What a coordinator lacks that another has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum Impairment {
    #[error("gets almost no processor time")]
    Starved,
    #[error("has a slow or hung disk")]
    SlowDisk,
    #[error("has no link to the other operator's primary")]
    PeerUnreachable,
    #[error("has no link to workers that other coordinators reach")]
    WorkersUnreachable,
    #[error("has no link to any node")]
    Isolated,
    #[error("is still loading or copying its listings")]
    IncompleteListings,
}

/// The decision to give up the leadership.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handover {
    /// The address of the follower to ask, or `None` if nothing is known of the followers.
    pub successor: Option<String>,
    /// The primary's first impairment.
    pub cause: Impairment,
}

/// Returns the mean time between a worker's check-ins in an operator of `worker_count` workers.
pub fn compute_check_in_interval(worker_count: usize) -> Duration {
    TIMING.check_in_interval.max(TIMING.check_in_spacing * worker_count as u32)
}

/// Decides whether a worker's check-ins with one coordinator are padded to a full packet.
///
/// They are while the worker lacks a session, and then until one is answered. A coordinator that drops such packets would
/// otherwise seem to reach the worker as soon as it has handed over.
#[derive(Clone, Copy, Default)]
pub struct CheckInPadding {
    is_padded: bool,
}

impl CheckInPadding {
    /// Returns whether the next check-in is padded.
    pub fn start_check_in(&mut self, lacks_session: bool) -> bool {
        self.is_padded |= lacks_session;
        self.is_padded
    }

    /// Records whether that check-in was answered.
    pub fn end_check_in(&mut self, is_answered: bool) {
        self.is_padded &= !is_answered;
    }
}

/// One coordinator's view of its own fitness and that of the others.
pub struct Leadership {
    party: Party,
    address: String,
    copy_count: usize,
    /// When each worker last checked in, and its condition then.
    workers: BTreeMap<String, (Duration, WorkerCondition)>,
    /// When this coordinator last handed over for [`Impairment::WorkersUnreachable`].
    handover_time: Option<Duration>,
    /// The workers that have registered since this coordinator became the primary.
    registered_workers: BTreeSet<String>,
    peer_time: Option<Duration>,
    peer_operator_time: Option<Duration>,
    /// When any node was last heard.
    contact_time: Duration,
    lacks_listings: bool,
    /// Each coordinator's latest fitness, this one's included, and when it was recorded.
    coordinators: BTreeMap<String, (Duration, Fitness)>,
    /// Since when this primary has had the same cause for a handover.
    cause_since: Option<(Impairment, Duration)>,
}

impl Leadership {
    /// Returns the view of the coordinator at `address` at time zero.
    pub fn new(party: Party, address: String, copy_count: usize) -> Self {
        Self {
            party,
            address,
            copy_count,
            workers: BTreeMap::new(),
            handover_time: None,
            registered_workers: BTreeSet::new(),
            peer_time: None,
            peer_operator_time: None,
            contact_time: Duration::ZERO,
            lacks_listings: false,
            coordinators: BTreeMap::new(),
            cause_since: None,
        }
    }

    /// Records that the link to the worker at `address` works in both directions.
    pub fn handle_worker_contact(&mut self, now: Duration, address: String, condition: WorkerCondition) {
        self.workers.insert(address, (now, condition));
        self.contact_time = now;
    }

    /// Records that the worker at `address` has registered. A primary that still gains workers does not hand over for lacking them.
    pub fn handle_registration(&mut self, address: String) {
        if self.registered_workers.insert(address) {
            self.cause_since.take_if(|(cause, _)| *cause == Impairment::WorkersUnreachable);
        }
    }

    /// Records that the link to a coordinator of the other operator works in both directions.
    pub fn handle_peer_contact(&mut self, now: Duration, is_peer_primary: bool) {
        self.peer_operator_time = Some(now);
        if is_peer_primary {
            (self.peer_time, self.contact_time) = (Some(now), now);
        }
    }

    /// Records the fitness of another coordinator.
    pub fn handle_fitness(&mut self, now: Duration, address: String, fitness: Fitness) {
        self.coordinators.insert(address, (now, fitness));
        self.contact_time = now;
    }

    /// Sets [`Fitness::lacks_listings`] from the next tick on.
    pub fn set_lacks_listings(&mut self, lacks_listings: bool) {
        self.lacks_listings = lacks_listings;
    }

    /// Updates this coordinator's fitness. Call it every [`Timing::tick_interval`](crate::Timing::tick_interval).
    pub fn handle_tick(&mut self, now: Duration, stall_ms: u32, write_latency: Duration, is_eligible: bool) {
        let window_start = now.saturating_sub(TIMING.fitness_window);
        // The worker count is a sample in a large operator, but each usable worker must count between two check-ins.
        let lifetime = TIMING.fitness_window.max(2 * compute_check_in_interval(self.workers.len()));
        self.workers.retain(|_, (time, _)| now < *time + lifetime);
        self.coordinators.retain(|_, (time, _)| *time > window_start);
        self.handover_time.take_if(|time| now >= *time + BACKOFF_PERIOD);
        let usable = self.workers.values().map(|(_, condition)| condition).filter(|condition| condition.is_usable);
        let fitness = Fitness {
            is_eligible,
            worker_count: self.workers.values().filter(|(time, _)| *time > window_start).count() as u32,
            has_enough_workers: usable.clone().count() >= self.copy_count,
            has_enough_space: usable.filter(|condition| condition.has_space).count() >= self.copy_count,
            reaches_peer: self.peer_time > Some(window_start),
            reaches_peer_operator: self.peer_operator_time > Some(window_start),
            stall_ms,
            write_latency_ms: write_latency.as_millis().try_into().unwrap_or(u32::MAX),
            lacks_listings: self.lacks_listings,
        };
        self.coordinators.insert(self.address.clone(), (now, fitness));
    }

    /// Returns this coordinator's fitness at the last tick.
    pub fn get_fitness(&self) -> Fitness {
        self.coordinators.get(&self.address).map(|(_, fitness)| *fitness).unwrap_or_default()
    }

    /// Returns the impairments of each coordinator that has any.
    pub fn list_impairments(&self) -> BTreeMap<String, Vec<Impairment>> {
        let all = self.coordinators.iter().map(|(address, (_, fitness))| (address.clone(), self.compare(fitness)));
        all.filter(|(_, impairments)| !impairments.is_empty()).collect()
    }

    /// Returns the handover that is due. Call it after each tick.
    pub fn poll_handover(&mut self, now: Duration, is_primary: bool) -> Option<Handover> {
        let earlier = self.cause_since.take();
        self.registered_workers.retain(|_| is_primary);
        let handover = self.find_handover(now).filter(|_| is_primary)?;
        let since = earlier.filter(|(cause, _)| *cause == handover.cause).map_or(now, |(_, time)| time);
        // Each handover makes all workers register again, which can keep the next primary from answering check-ins.
        let worker_count = self.coordinators.values().map(|(_, fitness)| fitness.worker_count).max().unwrap_or(0);
        let registration_delay = TIMING.handover_delay_per_worker * worker_count;
        let delay = match (handover.cause, self.party) {
            (Impairment::Isolated, _) => TIMING.fitness_interval,
            // If both ends of the link moved, they could meet another broken link, and then move back.
            (Impairment::PeerUnreachable, Party::Helper) => TIMING.helper_handover_delay,
            (Impairment::WorkersUnreachable, _) if self.handover_time.is_some() => TIMING.session_call_timeout,
            (Impairment::WorkersUnreachable, _) => TIMING.handover_delay + registration_delay,
            _ => TIMING.handover_delay,
        };
        if now >= since + delay {
            self.handover_time =
                (handover.cause == Impairment::WorkersUnreachable).then_some(now).or(self.handover_time);
            return Some(handover);
        }
        self.cause_since = Some((handover.cause, since));
        None
    }

    fn find_handover(&self, now: Duration) -> Option<Handover> {
        // Such a primary may still be sending heartbeats, which keep its followers from electing another. Raft waits
        // longer before it resigns, because it cannot tell this from a busy primary.
        if now >= self.contact_time + TIMING.isolation_delay {
            return Some(Handover { successor: None, cause: Impairment::Isolated });
        }
        let own_impairments = self.compare(&self.get_fitness());
        let candidates = self.coordinators.iter().filter(|(_, (_, fitness))| fitness.is_eligible);
        let (count, address) =
            candidates.map(|(address, (_, fitness))| (self.compare(fitness).len(), address)).min()?;
        (count < own_impairments.len())
            .then(|| Handover { successor: Some(address.clone()), cause: own_impairments[0] })
    }

    fn compare(&self, fitness: &Fitness) -> Vec<Impairment> {
        let has_other =
            |is_better: &dyn Fn(&Fitness) -> bool| self.coordinators.values().any(|(_, other)| is_better(other));
        let is_late = |get_ms: fn(&Fitness) -> u32, min_time: Duration| {
            Duration::from_millis(get_ms(fitness).into()) >= min_time
                && has_other(&|other| get_ms(other) < get_ms(fitness) / MIN_SLOWDOWN)
        };
        let rank_peer_links = |fitness: &Fitness| (fitness.reaches_peer, fitness.reaches_peer_operator);
        // The workers that uploads need take precedence over the number of all workers, which includes unusable ones.
        let rank_workers = |fitness: &Fitness, share: f64| {
            (fitness.has_enough_workers, fitness.has_enough_space, share * f64::from(fitness.worker_count))
        };
        let checks = [
            (Impairment::Starved, is_late(|fitness| fitness.stall_ms, TIMING.min_late_stall_time)),
            (Impairment::SlowDisk, is_late(|fitness| fitness.write_latency_ms, TIMING.min_late_disk_time)),
            (Impairment::PeerUnreachable, has_other(&|other| rank_peer_links(other) > rank_peer_links(fitness))),
            (
                Impairment::WorkersUnreachable,
                has_other(&|other| rank_workers(other, MIN_WORKER_SHARE) > rank_workers(fitness, 1.0)),
            ),
            (
                Impairment::IncompleteListings,
                fitness.lacks_listings && has_other(&|other| other.is_eligible && !other.lacks_listings),
            ),
        ];
        checks.into_iter().filter_map(|(impairment, applies)| applies.then_some(impairment)).collect()
    }
}
