//! One leader worker's advice on when phones run their sessions: pace steering, as in Bonawitz et al., "Towards Federated
//! Learning at Scale: System Design" (arXiv 1902.01046).
//!
//! The phones that are turned away form a virtual queue, which drains at the rate at which the worker takes uploads. Each
//! is given a window around the end of that queue, so the windows widen with the load, and the phones return at about
//! that rate. Nothing here depends on which phone asks.

use std::time::Duration;

use duet_ledger::Chain;
use duet_protocol::Round;
use duet_protocol::http::{Pacing, Window};

/// A phone returns a little more often than once a day, so that more phones are due than a paced day needs.
const NEXT_SESSION: Window = Window { start_seconds: 10 * 3600, width_seconds: 12 * 3600 };
/// Uploads may run this far ahead of the target rate before sessions are deferred.
const MAX_LEAD: Duration = Duration::from_secs(5);
/// Sessions may start at this multiple of the target rate. Some fail before their upload, and an SDK before 0.4.0 also
/// reports a recommendation as a start.
const MAX_STARTS_PER_UPLOAD: u32 = 8;
/// The longest virtual queue. Its windows end within the day that a phone accepts.
const MAX_QUEUE_TIME: Duration = Duration::from_hours(12);
/// A spike takes all phones that were about to wake. So one deferred phone in [`RESERVE_STRIDE`] returns soon, while it is
/// probably still charging, and fills the next rounds.
const RESERVE: Window = Window { start_seconds: 0, width_seconds: 3600 };
const RESERVE_STRIDE: u64 = 3;
/// Refused fetches return at least at this interval, so that an outage does not send phones away for long. One core takes
/// an upload in about this time at 2,000,000 rows.
const MAX_REFUSAL_INTERVAL: Duration = Duration::from_millis(40);

/// The virtual queue of refused fetches is at most this long when they begin, because a worker that has been idle has not yet
/// measured its throughput.
const FIRST_REFUSAL_QUEUE_TIME: Duration = Duration::from_secs(3);
/// That limit grows by this much in each second, as the queue does at five times the capacity.
const REFUSAL_QUEUE_GROWTH: u32 = 4;

/// The primary's comparison of all uploads with the target rate. No worker knows its share of them.
#[derive(Default)]
pub struct UploadSchedule {
    uploads: RateLimit,
    /// The open round and its uploads at the last call of [`Self::record_chain`].
    position: Option<(Round, u32)>,
}

impl UploadSchedule {
    /// Counts `upload_count` acked uploads, of which the cluster should have one in each `target_interval`.
    pub fn record_uploads(&mut self, now: Duration, upload_count: u32, target_interval: Duration) {
        self.uploads.add_event(now, target_interval * upload_count);
    }

    /// Counts the uploads that `chain` has gained.
    pub(crate) fn record_chain(&mut self, now: Duration, chain: &Chain, target_interval: Duration) {
        let (open_round, open_count) = (chain.get_open_round(), chain.get_open_upload_count());
        let Some((last_round, last_count)) = self.position.replace((open_round, open_count)) else { return };
        let sealed_rounds = (last_round.0..open_round.0).filter_map(|round| chain.get_sealed_round(Round(round)));
        let sealed_count: u32 = sealed_rounds.map(|sealed| sealed.list.len() as u32).sum();
        self.record_uploads(now, (sealed_count + open_count).saturating_sub(last_count), target_interval);
    }

    /// Returns whether new sessions must be deferred.
    pub fn is_ahead(&self, now: Duration) -> bool {
        self.uploads.is_ahead(now)
    }
}

/// `target_interval` is this worker's share of the target rate, as the time between two uploads. Zero means no target.
#[derive(Default)]
pub struct Pacer {
    /// Uploads follow their starts by seconds, in which a spike would otherwise fill whole rounds.
    starts: RateLimit,
    deferred_sessions: VirtualQueue,
    deferral_count: u64,
    refused_fetches: VirtualQueue,
    /// When `refused_fetches` was last empty.
    overload_start_time: Duration,
}

impl Pacer {
    /// The advice for a phone that may start its session, or that starts none.
    pub const WITHOUT_DEFERRAL: Pacing = Pacing { next_session: NEXT_SESSION, deferral: None };

    /// Returns the advice for a phone that is about to start a session. `is_ahead` is [`UploadSchedule::is_ahead`].
    pub fn advise_phone(&mut self, now: Duration, target_interval: Duration, is_ahead: bool) -> Pacing {
        if !target_interval.is_zero() && (is_ahead || self.starts.is_ahead(now)) {
            let mut window = self.deferred_sessions.add_phone(now, target_interval, MAX_QUEUE_TIME);
            self.deferral_count += 1;
            if self.deferral_count.is_multiple_of(RESERVE_STRIDE) && window.width_seconds > RESERVE.width_seconds {
                window = RESERVE;
            }
            return Pacing { next_session: NEXT_SESSION, deferral: Some(window) };
        }
        self.starts.add_event(now, target_interval / MAX_STARTS_PER_UPLOAD);
        Self::WITHOUT_DEFERRAL
    }

    /// Returns the window for a phone whose fetch is refused by a worker that can answer one in each `fetch_interval`.
    pub fn refuse_fetch(&mut self, now: Duration, fetch_interval: Duration) -> Window {
        if self.get_refusal_delay(now).is_zero() {
            self.overload_start_time = now;
        }
        let max_length = FIRST_REFUSAL_QUEUE_TIME + REFUSAL_QUEUE_GROWTH * now.saturating_sub(self.overload_start_time);
        self.refused_fetches.add_phone(now, fetch_interval.min(MAX_REFUSAL_INTERVAL), max_length.min(MAX_QUEUE_TIME))
    }

    /// Returns the time that this worker needs for the phones whose fetches it has refused.
    pub fn get_refusal_delay(&self, now: Duration) -> Duration {
        self.refused_fetches.drained_at.saturating_sub(now)
    }
}

/// The generic cell rate algorithm.
#[derive(Default)]
struct RateLimit {
    /// The time by which the permitted rate would have produced all events so far.
    scheduled_until: Duration,
}

impl RateLimit {
    /// Uploads arrive in bursts, so a lull leaves some credit.
    fn add_event(&mut self, now: Duration, interval: Duration) {
        self.scheduled_until = self.scheduled_until.max(now.saturating_sub(MAX_LEAD)) + interval;
    }

    fn is_ahead(&self, now: Duration) -> bool {
        self.scheduled_until > now + MAX_LEAD
    }
}

#[derive(Default)]
struct VirtualQueue {
    drained_at: Duration,
}

impl VirtualQueue {
    /// Returns the window from half of the queue's length to 1.5 times it. Such windows overlap to an even density of
    /// ln 3, or 1.1, phones in each `interval`.
    fn add_phone(&mut self, now: Duration, interval: Duration, max_length: Duration) -> Window {
        let length = max_length.min(self.drained_at.saturating_sub(now) + interval);
        self.drained_at = now + length;
        Window { start_seconds: (length / 2).as_secs() as u32, width_seconds: length.as_secs() as u32 + 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn sessions_are_deferred_only_while_uploads_are_ahead_of_a_target() {
        for (target_interval, expected) in [(SECOND, [true, false]), (Duration::ZERO, [false, false])] {
            let (mut schedule, mut pacer) = (UploadSchedule::default(), Pacer::default());
            (0..100).for_each(|_| schedule.record_uploads(Duration::ZERO, 1, target_interval));
            let is_deferred = |seconds| {
                let now = seconds * SECOND;
                pacer.advise_phone(now, target_interval, schedule.is_ahead(now)).deferral.is_some()
            };
            assert_eq!([94, 95].map(is_deferred), expected);
        }
    }

    #[test]
    fn the_window_widens_with_the_refusals_and_narrows_with_the_fetch_rate() {
        for (fetch_interval, expected_seconds) in [(SECOND, 70), (SECOND / 50, 20)] {
            let mut pacer = Pacer::default();
            let refuse_fetch = |index: u32| pacer.refuse_fetch(SECOND * index / 2500 * 30, fetch_interval);
            let window = (0..2500).map(refuse_fetch).last().unwrap();
            assert_eq!(window, Window { start_seconds: expected_seconds / 2, width_seconds: expected_seconds + 1 });
            let end_time = (30 + expected_seconds + 1) * SECOND;
            assert_eq!(pacer.refuse_fetch(end_time, fetch_interval), Window { start_seconds: 0, width_seconds: 1 });
        }
    }

    #[test]
    fn a_burst_gets_short_windows_until_the_overload_has_lasted() {
        let mut pacer = Pacer::default();
        let mut refuse_burst =
            |seconds| (0..1500).map(|_| pacer.refuse_fetch(seconds * SECOND, SECOND)).last().unwrap();
        assert_eq!([100, 102, 110, 1000].map(|seconds| refuse_burst(seconds).width_seconds), [4, 12, 44, 4]);
    }
}
