//! The one table that decides which workers are late with their work, whatever the cause.
//!
//! A worker holds one lease for each kind of work that the scheduler awaits from it, so a long queue alone makes no worker
//! late. Progress renews the lease. Its time limit follows from the other workers' waits for the same kind of work, so an
//! operator that is slow as a whole misses no leases.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::WorkerId;

/// A time limit is this many times the typical wait, plus [`SLACK`].
const WAIT_FACTOR: u32 = 3;
/// Covers the reports and commands around work that takes no time.
pub(super) const SLACK: Duration = Duration::from_secs(2);
/// Progress at less than the peers' rate divided by this renews no lease.
const RATE_FACTOR: f64 = 5.0;
/// A rate is replaced by one of less than half only after this long, which covers the detection of one slow counterpart.
const RATE_WINDOW: Duration = Duration::from_secs(4);
/// A peer's unfinished wait counts as at most this or the longest finished one, so a limit exists even if most never finish.
const MAX_UNFINISHED_WAIT: Duration = Duration::from_secs(10);
/// A worker that has missed a lease is expected to miss its next ones for this long.
const MISS_MEMORY: Duration = Duration::from_secs(15);

/// The kinds of work that have leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    /// The batches and subtractions of the first pass of the next version's round.
    Evaluation,
    /// Parts of its further passes.
    Part,
    /// Shards of the next version.
    Build,
    /// The bytes of accumulators and blobs that the holder exchanges with other workers.
    Transfer,
    /// Repairs of copies.
    Copy,
    /// The serving table of the latest version.
    Load,
}

/// A lease that has not been renewed within its time limit.
#[derive(Clone, Copy)]
pub(super) struct Expiry {
    work: Work,
    pub(super) holder: WorkerId,
    time: Duration,
    wait: Duration,
    time_limit: Duration,
}

#[derive(Default)]
pub(super) struct Leases {
    records: BTreeMap<Work, BTreeMap<WorkerId, Record>>,
    /// The misses that have no notice yet.
    pub(super) misses: Vec<(WorkerId, Work)>,
}

/// One worker's lease and measurements for one kind of work.
#[derive(Default)]
struct Record {
    lease: Option<Lease>,
    /// The longest finished wait for a renewal, in this round and in the last one that had any.
    waits: [Option<Duration>; 2],
    /// Its peak rate in units a second, at most twice the latest one, and when that was measured.
    rate: Option<(u64, Duration)>,
    /// When it last missed this lease.
    miss_time: Option<Duration>,
}

struct Lease {
    renewal_time: Duration,
    /// The units of work since then.
    amount: u64,
    /// Added to its time limit, for a pass that the holder runs meanwhile.
    extension: Duration,
    /// The time limit that it has missed, once its work has moved or is repeated.
    missed_limit: Option<Duration>,
}

impl Leases {
    /// Records that `work` is awaited from exactly `holders`.
    pub(super) fn set_holders(&mut self, now: Duration, work: Work, holders: &BTreeSet<WorkerId>) {
        let records = self.records.entry(work).or_default();
        records.iter_mut().filter(|(id, _)| !holders.contains(id)).for_each(|(_, record)| _ = record.finish_lease(now));
        for &id in holders {
            records.entry(id).or_default().lease.get_or_insert(Lease::new(now));
        }
    }

    /// Returns whether `work` is awaited from any worker.
    pub(super) fn is_awaited(&self, work: Work) -> bool {
        self.records.get(&work).is_some_and(|records| records.values().any(|record| record.lease.is_some()))
    }

    /// Returns whether `work` is awaited from the worker `id`.
    pub(super) fn is_holder(&self, work: Work, id: WorkerId) -> bool {
        self.records.get(&work).and_then(|records| records.get(&id)).is_some_and(|record| record.lease.is_some())
    }

    /// Renews the lease of the worker `id`, which has finished a step of `work`.
    pub(super) fn renew_lease(&mut self, now: Duration, work: Work, id: WorkerId) {
        let record = self.records.entry(work).or_default().entry(id).or_default();
        record.lease = record.finish_lease(now).map(|_| Lease::new(now));
    }

    /// Extends the transfer lease of the worker `id`, if it holds one, by the duration of one of its passes.
    /// Reads of its accumulator share its cores with the pass of a later round, for which it holds no lease.
    pub(super) fn extend_transfer_lease(&mut self, id: WorkerId) {
        let waits = self.records.get(&Work::Evaluation).and_then(|records| Some(records.get(&id)?.waits));
        let record = self.records.get_mut(&Work::Transfer).and_then(|records| records.get_mut(&id));
        if let Some(lease) = record.and_then(|record| record.lease.as_mut()) {
            lease.extension = waits.and_then(|[current, earlier]| current.or(earlier)).unwrap_or_default();
        }
    }

    /// Records `amount` units of `work`, and the `rate` in units a second if one was measured. That renews the lease of the
    /// worker `id` unless it has fallen behind its peers' rate.
    pub(super) fn record_progress(&mut self, now: Duration, work: Work, id: WorkerId, amount: u64, rate: Option<u64>) {
        let record = self.records.entry(work).or_default().entry(id).or_default();
        if let Some(rate) =
            rate.filter(|rate| record.rate.is_none_or(|(peak, time)| *rate >= peak / 2 || now >= time + RATE_WINDOW))
        {
            record.rate = Some((record.rate.map_or(rate, |(peak, _)| peak.clamp(rate, rate.saturating_mul(2))), now));
        }
        let Some(lease) = &mut record.lease else {
            record.waits[0].get_or_insert_default();
            return;
        };
        lease.amount += amount;
        let (amount, wait) = (lease.amount, now.saturating_sub(lease.renewal_time));
        let (peer_rate, _) = self.find_peer_rate(now, work, id).unwrap_or_default();
        if RATE_FACTOR * amount as f64 >= peer_rate as f64 * wait.as_secs_f64() {
            self.renew_lease(now, work, id);
        }
    }

    /// Returns the median rate of `work` on the workers other than `id`, and whether it is that of two or more rates from
    /// within [`RATE_WINDOW`].
    pub(super) fn find_peer_rate(&self, now: Duration, work: Work, id: WorkerId) -> Option<(u64, bool)> {
        let peers = self.records.get(&work)?.iter().filter(|(other, _)| **other != id);
        let mut rates = Vec::from_iter(peers.filter_map(|(_, record)| record.rate));
        let is_recent = |(_, time): &(u64, Duration)| now < *time + RATE_WINDOW;
        let has_recent_rates = rates.iter().filter(|rate| is_recent(rate)).count() >= 2;
        rates.retain(|rate| is_recent(rate) || !has_recent_rates);
        let index = rates.len().checked_sub(1)? / 2;
        Some((rates.select_nth_unstable(index).1.0, has_recent_rates))
    }

    /// Returns the expired leases of `work`. `estimate_wait` turns a holder and its peers' median wait into a typical wait.
    pub(super) fn list_expired(
        &self,
        now: Duration,
        work: Work,
        estimate_wait: impl Fn(WorkerId, Option<Duration>) -> Duration,
    ) -> BTreeMap<WorkerId, Expiry> {
        let records = || self.records.get(&work).into_iter().flatten();
        let get_wait = |lease: &Lease| now.saturating_sub(lease.renewal_time);
        let leases = records().filter_map(|(id, record)| Some((*id, record.lease.as_ref()?)));
        let mut leases = leases.filter(|(_, lease)| get_wait(lease) >= SLACK).peekable();
        if leases.peek().is_none() {
            return BTreeMap::new();
        }
        // A repetition beside the first attempt loses nothing, so it need not wait long for peers that may be stuck too.
        let max_wait = if matches!(work, Work::Part | Work::Build) { SLACK } else { MAX_UNFINISHED_WAIT };
        let max_wait = records().filter_map(|(_, record)| record.waits[0]).fold(max_wait, Duration::max);
        let get_peer_wait = |(id, record): (&WorkerId, &Record)| {
            let unfinished = record.lease.as_ref().filter(|lease| lease.missed_limit.is_none()).map(get_wait);
            Some((unfinished.map(|wait| wait.min(max_wait)).max(record.waits[0]).max(record.waits[1])?, *id))
        };
        let mut peer_waits = Vec::from_iter(records().filter_map(get_peer_wait));
        peer_waits.sort_unstable();
        let find_expiry = |(id, lease): (WorkerId, &Lease)| {
            let mut peers = peer_waits.iter().filter(|(_, other)| *other != id);
            let median = peers.nth(peers.clone().count().saturating_sub(1) / 2).map(|(wait, _)| *wait);
            let median = self.find_current_build_wait(now, work, id).or(median);
            let time_limit =
                lease.missed_limit.unwrap_or_else(|| WAIT_FACTOR * estimate_wait(id, median) + SLACK + lease.extension);
            (get_wait(lease) >= time_limit)
                .then_some((id, Expiry { work, holder: id, time: now, wait: get_wait(lease), time_limit }))
        };
        leases.filter_map(find_expiry).collect()
    }

    /// Returns the peers' median finished wait in this round, if the worker `id` has recently missed a lease of a build. Their
    /// earlier builds have waited for that worker, and would triple into its next time limit.
    fn find_current_build_wait(&self, now: Duration, work: Work, id: WorkerId) -> Option<Duration> {
        let records = self.records.get(&work).filter(|_| work == Work::Build)?;
        records.get(&id).filter(|record| record.is_late(now))?;
        let peers = records.iter().filter(|(other, _)| **other != id);
        let mut waits = Vec::from_iter(peers.filter_map(|(_, record)| record.waits[0]));
        let index = waits.len().checked_sub(1)? / 2;
        Some(*waits.select_nth_unstable(index).1)
    }

    /// Records that the work of an expired lease has moved or is repeated, and returns whether that is new.
    /// The earlier rounds' waits are forgotten, because the repetition shows whether they are still typical.
    pub(super) fn record_miss(&mut self, Expiry { work, holder, time, time_limit, .. }: Expiry) -> bool {
        let records = self.records.entry(work).or_default();
        let lease = records.get_mut(&holder).and_then(|record| record.lease.as_mut());
        let is_new = lease.is_some_and(|lease| lease.missed_limit.replace(time_limit).is_none());
        records.values_mut().filter(|_| is_new).for_each(|record| record.waits[1] = None);
        records.entry(holder).and_modify(|record| record.miss_time = Some(time));
        self.misses.extend(is_new.then_some((holder, work)));
        is_new
    }

    /// Does the same for those of the `expired` leases that `workers` hold.
    pub(super) fn record_misses(&mut self, expired: &BTreeMap<WorkerId, Expiry>, workers: &[WorkerId]) {
        workers.iter().filter_map(|id| expired.get(id)).for_each(|expiry| _ = self.record_miss(*expiry));
    }

    /// Returns the workers that have recently missed a lease of work that satisfies `filter`.
    pub(super) fn list_late_workers(&self, now: Duration, filter: impl Fn(Work) -> bool) -> BTreeSet<WorkerId> {
        let records = self.records.iter().filter(|(work, _)| filter(**work)).flat_map(|(_, records)| records);
        records.filter(|(_, record)| record.is_late(now)).map(|(id, _)| *id).collect()
    }

    /// Ends every lease of the worker `id`.
    pub(super) fn end_leases(&mut self, id: WorkerId) {
        self.records.values_mut().filter_map(|records| records.get_mut(&id)).for_each(|record| record.lease = None);
    }

    /// Ends the leases of the published round, and forgets the workers that are not in `workers`.
    pub(super) fn start_round(&mut self, workers: &BTreeSet<WorkerId>) {
        for (work, records) in &mut self.records {
            records.retain(|id, _| workers.contains(id));
            for Record { lease, waits, .. } in records.values_mut() {
                lease.take_if(|_| *work <= Work::Build);
                *waits = [None, waits[0].or(waits[1])];
            }
        }
    }
}

impl Record {
    fn is_late(&self, now: Duration) -> bool {
        self.miss_time.is_some_and(|time| now < time + MISS_MEMORY)
    }

    fn finish_lease(&mut self, now: Duration) -> Option<Lease> {
        let lease = self.lease.take()?;
        self.waits[0] = self.waits[0].max(lease.missed_limit.is_none().then(|| now.saturating_sub(lease.renewal_time)));
        Some(lease)
    }
}

impl Lease {
    fn new(now: Duration) -> Self {
        Self { renewal_time: now, amount: 0, extension: Duration::ZERO, missed_limit: None }
    }
}

impl Expiry {
    /// Returns whether the wait exceeds the time limit, doubled `doubling_count` times, by `extension`.
    pub(super) fn exceeds_limit(self, doubling_count: u32, extension: Duration) -> bool {
        self.wait.saturating_sub(extension) >= self.time_limit.saturating_mul(2_u32.saturating_pow(doubling_count))
    }
}

/// Returns how many of the `workers` that run one task are late by the `expired` leases. The limit doubles with each worker
/// beyond the `needed_count`, because the task is then probably long everywhere.
pub(super) fn count_late_workers(
    expired: &BTreeMap<WorkerId, Expiry>,
    workers: &[WorkerId],
    needed_count: usize,
) -> usize {
    let doubling_count = workers.len().saturating_sub(needed_count) as u32;
    let expiries = workers.iter().filter_map(|id| expired.get(id));
    expiries.filter(|expiry| expiry.exceeds_limit(doubling_count, Duration::ZERO)).count()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_wait_for_a_late_builder_does_not_extend_its_next_lease() {
        let (mut leases, [slow, healthy]) = (Leases::default(), [0, 1].map(WorkerId));
        let list_expired = |leases: &Leases, now_ms| {
            leases.list_expired(Duration::from_millis(now_ms), Work::Build, |_, wait| wait.unwrap_or(SLACK))
        };
        let set_holders = |leases: &mut Leases, now_ms, holders: &[WorkerId]| {
            leases.set_holders(Duration::from_millis(now_ms), Work::Build, &holders.iter().copied().collect());
        };
        set_holders(&mut leases, 0, &[slow, healthy]);
        set_holders(&mut leases, 100, &[slow]);
        let expiry = list_expired(&leases, 2300)[&slow];
        leases.record_miss(expiry);
        // The repetition reads the slow worker's accumulator.
        set_holders(&mut leases, 2300, &[slow, healthy]);
        set_holders(&mut leases, 5700, &[]);
        leases.start_round(&[slow, healthy].into());
        set_holders(&mut leases, 6000, &[slow, healthy]);
        set_holders(&mut leases, 6100, &[slow]);
        assert!(list_expired(&leases, 8200).is_empty() && list_expired(&leases, 8300).contains_key(&slow));
    }

    proptest! {
        /// Each step takes between `step_ms` and twice that, and one worker stops at `stop_ms`.
        #[test]
        fn only_a_worker_that_stops_misses_its_lease(
            step_ms in 100..5000_u64,
            fractions in prop::collection::vec(0.0..1.0_f64, 3..12),
            stop_ms in 0..30_000_u64,
        ) {
            let (mut leases, stopped_id) = (Leases::default(), WorkerId(0));
            let periods = Vec::from_iter(fractions.iter().map(|fraction| (step_ms as f64 * (1.0 + fraction)) as u64 / 100 * 100));
            leases.set_holders(Duration::ZERO, Work::Evaluation, &(0..periods.len() as u64).map(WorkerId).collect());
            let mut expired = BTreeMap::new();
            for now_ms in (100..stop_ms + 6 * step_ms + 2200).step_by(100) {
                let now = Duration::from_millis(now_ms);
                for (id, period_ms) in (0..).map(WorkerId).zip(&periods) {
                    if now_ms % period_ms == 0 && (id != stopped_id || now_ms < stop_ms) {
                        leases.record_progress(now, Work::Evaluation, id, 1000, Some(1_000_000 / period_ms));
                    }
                }
                expired = leases.list_expired(now, Work::Evaluation, |_, wait| wait.unwrap_or_default());
                prop_assert!(expired.keys().all(|id| *id == stopped_id && now_ms >= stop_ms));
            }
            prop_assert_eq!(expired.len(), 1);
        }
    }
}
