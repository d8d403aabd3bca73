//! Decides which workers are cordoned.
//!
//! Every fault takes the same path. Evidence comes from reports, or from a worker's times compared with the median of
//! its peers'. Evidence that persists cordons the worker. The cordon ends when its duration has passed, no evidence
//! remains, and the worker has passed a probe.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_dpf::UPDATE_BATCH_SIZE;
use duet_protocol::Party;

use super::{CordonPeriod, Fault};
use crate::{TIMING, WorkerId, WorkerLoad};

/// A time, or a count of failed tasks, is evidence above this multiple of the median.
const LATE_FACTOR: u32 = 10;
/// A pass that yields to other threads is already 10 times slower than one that does not.
const LATE_PASS_FACTOR: u32 = 2 * LATE_FACTOR;
/// A slow majority sets the median itself, so a time is also evidence above this multiple of the second shortest.
const MAJORITY_LATE_FACTOR: u32 = 100;
const MIN_FAILED_TASK_COUNT: u32 = 3;

/// Judges one operator's workers by their completed work. It remembers a worker across its sessions.
#[derive(Default)]
pub struct FailureDetector {
    /// The latest time of each kind of work on each worker, by the fault that a late one shows.
    samples: BTreeMap<Fault, BTreeMap<WorkerId, Sample>>,
    evidence: BTreeMap<Accusation, Evidence>,
    cordons: BTreeMap<WorkerId, Cordon>,
    /// The duration and the end of each worker's last cordon.
    history: BTreeMap<WorkerId, (Duration, Duration)>,
    /// The workers whose latest report has [`WorkerLoad::is_cut_off`], with the time of that report.
    cut_off_workers: BTreeMap<WorkerId, Duration>,
    /// The first and the last time in the latest unbroken series of reports with [`WorkerLoad::has_peer_answer`].
    peer_answer_period: Option<(Duration, Duration)>,
}

struct Sample {
    duration: Duration,
    /// When it was measured, until it has been judged.
    time: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Accusation {
    target: WorkerId,
    fault: Fault,
    /// Set only for [`Fault::Unreachable`], which depends on the observer.
    reporter: Option<WorkerId>,
}

struct Evidence {
    first_time: Duration,
    last_time: Duration,
    count: u32,
}

struct Cordon {
    fault: Fault,
    start_time: Duration,
    min_duration: Duration,
    /// The part of `min_duration` that had passed under earlier primaries.
    inherited_duration: Duration,
    /// When the worker last passed a probe.
    probe_time: Option<Duration>,
}

impl FailureDetector {
    /// Records the times and the links in a report of the worker `id`.
    pub fn record_load(&mut self, now: Duration, id: WorkerId, load: &WorkerLoad) {
        let sample = |duration| Sample { duration, time: Some(now) };
        for (fault, milliseconds) in [(Fault::SlowDisk, load.disk_time_ms), (Fault::Stalled, load.stall_ms)] {
            self.samples.entry(fault).or_default().insert(id, sample(Duration::from_millis(milliseconds.into())));
        }
        // A worker repeats its rate until it has run another pass.
        let passes = self.samples.entry(Fault::SlowEvaluation).or_default();
        match Duration::from_secs(UPDATE_BATCH_SIZE as u64).checked_div(load.uploads_per_second) {
            Some(duration) if passes.get(&id).is_some_and(|last| last.duration == duration) => {}
            Some(duration) => _ = passes.insert(id, sample(duration)),
            None => _ = passes.remove(&id),
        }
        self.record_peer_links(now, id, load);
    }

    /// Being cut off is evidence against the worker `id` only while the other operator answers another worker.
    fn record_peer_links(&mut self, now: Duration, id: WorkerId, load: &WorkerLoad) {
        if !load.is_cut_off {
            // Separate outages must not add up to one that persists.
            if self.cut_off_workers.remove(&id).is_some() {
                self.evidence.remove(&Accusation { target: id, fault: Fault::PeerUnreachable, reporter: None });
            }
            if load.has_peer_answer {
                let period = self.peer_answer_period.filter(|(_, time)| now < *time + TIMING.fault_confirmation_time);
                self.peer_answer_period = Some((period.map_or(now, |(first_time, _)| first_time), now));
            }
        } else if let Some(report_time) = self.cut_off_workers.insert(id, now)
            && let Some((first_time, last_time)) = self.peer_answer_period
            // After an outage, a worker stays cut off until the pings that it has sent meanwhile have timed out.
            && last_time >= report_time.max(first_time + TIMING.ping_timeout)
        {
            self.record_fault(last_time, id, Fault::PeerUnreachable);
        }
    }

    /// Records one observation of `fault` in the worker `id`.
    pub fn record_fault(&mut self, now: Duration, id: WorkerId, fault: Fault) {
        self.record_report(now, id, id, fault);
    }

    /// Records that the worker `reporter` has observed `fault` in the worker `target`.
    pub fn record_report(&mut self, now: Duration, reporter: WorkerId, target: WorkerId, fault: Fault) {
        let accusation = Accusation { target, fault, reporter: (fault == Fault::Unreachable).then_some(reporter) };
        let evidence =
            self.evidence.entry(accusation).or_insert(Evidence { first_time: now, last_time: now, count: 0 });
        (evidence.last_time, evidence.count) = (now, evidence.count.saturating_add(1));
    }

    /// Records that the worker `id` has accepted a connection from another, and has written and synced a file.
    pub fn record_probe(&mut self, now: Duration, id: WorkerId) {
        if let Some(cordon) = self.cordons.get_mut(&id) {
            cordon.probe_time = Some(now);
        }
    }

    /// Cordons the worker `id` without further evidence, unless it is already cordoned for a more harmful fault.
    pub fn start_cordon(&mut self, now: Duration, id: WorkerId, fault: Fault) {
        if self.get_fault(id).is_some_and(|current| current <= fault) {
            return;
        }
        let min_duration = match self.history.get(&id) {
            _ if fault == Fault::WrongResult => TIMING.wrong_result_cordon_duration,
            Some((last_duration, _)) => TIMING.max_cordon_duration.min(2 * *last_duration),
            None => TIMING.min_cordon_duration,
        };
        self.cordons.insert(
            id,
            Cordon { fault, start_time: now, min_duration, inherited_duration: Duration::ZERO, probe_time: None },
        );
    }

    /// Takes over what an earlier primary knew of the worker `id`: the `fault` for which it is cordoned, and the `period`
    /// of its latest cordon.
    pub fn inherit_cordon(&mut self, now: Duration, id: WorkerId, fault: Option<Fault>, period: Option<CordonPeriod>) {
        let is_known = self.cordons.contains_key(&id) || self.history.contains_key(&id);
        if let Some(fault) = fault {
            self.start_cordon(now, id, fault);
        }
        let Some(period) = period.filter(|_| !is_known) else { return };
        let [duration, elapsed] = [period.duration_ms, period.elapsed_ms].map(|ms| Duration::from_millis(ms.into()));
        if let Some(cordon) = self.cordons.get_mut(&id) {
            (cordon.min_duration, cordon.inherited_duration) = (duration.max(cordon.min_duration), elapsed);
        } else if elapsed < duration + 2 * TIMING.max_cordon_duration {
            self.history.insert(id, (duration, now));
        }
    }

    /// Returns the period of the current cordon of the worker `id`.
    pub fn get_cordon_period(&self, now: Duration, id: WorkerId) -> Option<CordonPeriod> {
        let cordon = self.cordons.get(&id)?;
        let period = CordonPeriod { duration_ms: cordon.min_duration.as_millis() as u32, elapsed_ms: 0 };
        Some(period.add_elapsed_time(now.saturating_sub(cordon.start_time) + cordon.inherited_duration))
    }

    /// Returns the fault for which the worker `id` is cordoned, or would be if its operator could spare it.
    pub fn get_fault(&self, id: WorkerId) -> Option<Fault> {
        self.cordons.get(&id).map(|cordon| cordon.fault)
    }

    /// Starts and ends the cordons that are due. `workers` are the registered ones.
    pub fn update(&mut self, now: Duration, workers: &BTreeSet<WorkerId>) {
        self.samples.values_mut().for_each(|samples| samples.retain(|id, _| workers.contains(id)));
        self.cut_off_workers.retain(|id, _| workers.contains(id));
        // A worker that is cut off accuses no worker that reaches the other operator, and none at all once it is cordoned for it.
        self.evidence.retain(|accusation, _| {
            let Some(id) = accusation.reporter.filter(|id| self.cut_off_workers.contains_key(id)) else { return true };
            self.cut_off_workers.contains_key(&accusation.target)
                && self.cordons.get(&id).is_none_or(|cordon| cordon.fault != Fault::PeerUnreachable)
        });
        // Nobody can connect to a worker that has stopped, which says nothing about it once it is back.
        let is_void = |id: &WorkerId, fault| fault == Fault::Unreachable && !workers.contains(id);
        self.cordons.retain(|id, cordon| !is_void(id, cordon.fault));
        self.evidence.retain(|accusation, evidence| {
            // A late time stands until a good one refutes it, so a worker gains nothing by timing out in between.
            let is_lasting = accusation.fault == Fault::WrongResult || self.samples.contains_key(&accusation.fault);
            let lifetime = if is_lasting { TIMING.lasting_evidence_lifetime } else { TIMING.evidence_lifetime };
            !is_void(&accusation.target, accusation.fault) && now < evidence.last_time + lifetime
        });
        self.history.retain(|_, (_, end_time)| now < *end_time + 2 * TIMING.max_cordon_duration);
        self.judge_samples(Fault::SlowDisk, LATE_FACTOR, TIMING.min_late_disk_time);
        self.judge_samples(Fault::Stalled, LATE_FACTOR, TIMING.min_late_stall_time);
        self.judge_samples(Fault::SlowEvaluation, LATE_PASS_FACTOR, TIMING.min_late_pass_time);
        let (unreachable, others): (Vec<_>, Vec<_>) =
            self.list_confirmed(now, workers).into_iter().partition(|accusation| accusation.reporter.is_some());
        for Accusation { target, fault, .. } in others {
            self.start_cordon(now, target, fault);
        }
        self.cordon_unreachable(now, workers, &unreachable);
        self.end_cordons(now, workers);
    }

    /// Returns the cordons of `candidates` that can be enforced while `min_active_count` of them remain active. Those for
    /// the least harmful faults are the first to be left out.
    pub fn select_cordons(&self, candidates: &BTreeSet<WorkerId>, min_active_count: usize) -> BTreeSet<WorkerId> {
        let cordons = self.cordons.iter().filter(|(id, _)| candidates.contains(id));
        let mut cordons: Vec<_> = cordons.map(|(id, cordon)| (cordon.fault, cordon.start_time, *id)).collect();
        cordons.sort_unstable();
        cordons.into_iter().take(candidates.len().saturating_sub(min_active_count)).map(|(_, _, id)| id).collect()
    }

    /// Exempts the unreachable workers that are not cut off from their probe, if none of `candidates` is healthy and one is
    /// cordoned for being cut off. The wrong side of a split has then remained, and it cannot probe the other.
    /// The leader waits for the helper, because their sides would miss each other again if both changed.
    pub fn change_side(&mut self, now: Duration, candidates: &BTreeSet<WorkerId>, party: Party) {
        let delay = if party == Party::Leader { TIMING.leader_side_change_delay } else { Duration::ZERO };
        let is_due = |id: &WorkerId| self.is_cordoned_and_cut_off(*id) && now >= self.cordons[id].start_time + delay;
        let is_peer_answering =
            self.peer_answer_period.is_some_and(|(_, time)| now < time + TIMING.peer_answer_lifetime);
        if is_peer_answering
            && candidates.iter().all(|id| self.cordons.contains_key(id))
            && candidates.iter().any(is_due)
        {
            for (id, cordon) in &mut self.cordons {
                if cordon.fault == Fault::Unreachable && !self.cut_off_workers.contains_key(id) {
                    cordon.probe_time = Some(now);
                }
            }
        }
    }

    /// Returns whether the worker `id` is cordoned for its links to the other operator, and still has no route there.
    fn is_cordoned_and_cut_off(&self, id: WorkerId) -> bool {
        self.get_fault(id) == Some(Fault::PeerUnreachable) && self.cut_off_workers.contains_key(&id)
    }

    /// Shortens the cordons of `candidates` to the duration of a first one while fewer than `min_active_count` are healthy.
    /// A worker that has recovered is then better than one whose fault persists.
    pub fn shorten_cordons(&mut self, now: Duration, candidates: &BTreeSet<WorkerId>, min_active_count: usize) {
        if candidates.iter().filter(|id| !self.cordons.contains_key(id)).count() < min_active_count {
            self.end_recovered_cordons(now, |id, cordon| {
                candidates.contains(id)
                    && !is_about_work(cordon.fault)
                    && now >= cordon.start_time + TIMING.min_cordon_duration
            });
        }
    }

    /// Turns each new sample that is late into evidence of `fault`. One that is not late refutes the earlier evidence.
    fn judge_samples(&mut self, fault: Fault, factor: u32, min_late_time: Duration) {
        let Some(samples) = self.samples.get_mut(&fault) else { return };
        let healthy = samples.iter().filter(|(id, _)| !self.cordons.contains_key(id));
        let mut durations = Vec::from_iter(healthy.map(|(_, sample)| sample.duration));
        durations.sort_unstable();
        let majority_limit = durations
            .get(1)
            .map_or(Duration::MAX, |time| TIMING.min_late_majority_time.max(MAJORITY_LATE_FACTOR * *time));
        let limit = min_late_time.max(factor * get_median(durations.into_iter())).min(majority_limit);
        let judge = |(&id, sample): (&WorkerId, &mut Sample)| Some((id, sample.time.take()?, sample.duration > limit));
        for (target, time, is_late) in Vec::from_iter(samples.iter_mut().filter_map(judge)) {
            if is_late {
                self.record_fault(time, target, fault);
            } else {
                self.evidence.remove(&Accusation { target, fault, reporter: None });
            }
        }
    }

    fn list_confirmed(&self, now: Duration, workers: &BTreeSet<WorkerId>) -> Vec<Accusation> {
        let count_failures = |&target: &WorkerId| {
            let accusation = Accusation { target, fault: Fault::TaskFailed, reporter: None };
            self.evidence.get(&accusation).map_or(0, |evidence| evidence.count)
        };
        let min_failure_count = MIN_FAILED_TASK_COUNT.max(LATE_FACTOR * get_median(workers.iter().map(count_failures)));
        let is_confirmed = |(accusation, evidence): &(&Accusation, &Evidence)| {
            let persists = evidence.last_time >= evidence.first_time + TIMING.fault_confirmation_time;
            match accusation.fault {
                Fault::WrongResult => evidence.count >= 2,
                Fault::TaskFailed => persists && evidence.count >= min_failure_count,
                // A stalled worker cannot renew the evidence, and a healthy one refutes it with its next report.
                Fault::Stalled => {
                    workers.contains(&accusation.target) && now >= evidence.first_time + TIMING.fault_confirmation_time
                }
                _ => persists,
            }
        };
        self.evidence.iter().filter(is_confirmed).map(|(accusation, _)| *accusation).collect()
    }

    /// When the workers are split, each side accuses the other. The most accused worker is cordoned first, and from then
    /// on only those who cannot reach a cordoned worker are believed. So the workers that remain can reach each other.
    fn cordon_unreachable(&mut self, now: Duration, workers: &BTreeSet<WorkerId>, accusations: &[Accusation]) {
        loop {
            let is_cut_off = |accusation: &&Accusation| self.get_fault(accusation.target) == Some(Fault::Unreachable);
            let reporters = self.evidence.keys().filter(is_cut_off).filter_map(|accusation| accusation.reporter);
            let believed: BTreeSet<_> = reporters.filter(|id| !self.is_disqualified(*id)).collect();
            let is_believed = |id: WorkerId| {
                workers.contains(&id) && !self.is_disqualified(id) && (believed.is_empty() || believed.contains(&id))
            };
            let count_accusers = |target: &WorkerId| {
                let first = Accusation { target: *target, fault: Fault::Unreachable, reporter: None };
                self.evidence.range(first..=Accusation { reporter: Some(WorkerId(u64::MAX)), ..first }).count()
            };
            // A worker of the larger side may not have used a broken link yet. Those of the smaller side accuse more workers.
            let mut report_counts = BTreeMap::<WorkerId, usize>::new();
            for reporter in self.evidence.keys().filter_map(|accusation| accusation.reporter) {
                *report_counts.entry(reporter).or_default() += 1;
            }
            let rank_worker = |id: &WorkerId| (count_accusers(id), report_counts.get(id).copied());
            // The smaller side may have noticed the split first, so the evidence against it gets time to be confirmed.
            let is_outvoted = |accusation: &Accusation| {
                believed.is_empty()
                    && now < self.evidence[accusation].first_time + 2 * TIMING.fault_confirmation_time
                    && accusation.reporter.is_some_and(|id| rank_worker(&id) > rank_worker(&accusation.target))
            };
            let targets = accusations
                .iter()
                .filter(|accusation| accusation.reporter.is_some_and(is_believed) && !is_outvoted(accusation));
            let targets = targets.map(|accusation| accusation.target).filter(|id| !self.is_disqualified(*id));
            let Some(target) = targets.max_by_key(rank_worker) else { return };
            self.start_cordon(now, target, Fault::Unreachable);
        }
    }

    /// Returns whether the worker `id` is cordoned for being unreachable or for worse, so that its links do not matter.
    fn is_disqualified(&self, id: WorkerId) -> bool {
        self.get_fault(id).is_some_and(|fault| fault <= Fault::Unreachable)
    }

    fn end_cordons(&mut self, now: Duration, workers: &BTreeSet<WorkerId>) {
        self.evidence.retain(|accusation, _| {
            let cordon = self.cordons.get(&accusation.target);
            !is_about_work(accusation.fault) || cordon.is_none_or(|cordon| accusation.fault < cordon.fault)
        });
        let is_due = |cordon: &Cordon| now + cordon.inherited_duration >= cordon.start_time + cordon.min_duration;
        self.remove_cordons(now, |id, cordon| is_due(cordon) && !workers.contains(id));
        self.end_recovered_cordons(now, |_, cordon| is_due(cordon));
    }

    /// Ends the cordons that satisfy `is_due`, and whose workers have recovered.
    fn end_recovered_cordons(&mut self, now: Duration, is_due: impl Fn(&WorkerId, &Cordon) -> bool) {
        let recovered = self.list_recovered(now);
        self.remove_cordons(now, |id, cordon| is_due(id, cordon) && recovered.contains(id));
    }

    /// Returns the cordoned workers that have passed a probe and have no evidence against them.
    pub(crate) fn list_recovered(&self, now: Duration) -> BTreeSet<WorkerId> {
        let accused = self.evidence.keys().filter(|accusation| {
            !is_about_work(accusation.fault) && accusation.reporter.is_none_or(|id| !self.is_disqualified(id))
        });
        let accused: BTreeSet<WorkerId> = accused.map(|accusation| accusation.target).collect();
        let has_passed = |cordon: &Cordon| cordon.probe_time.is_some_and(|time| now < time + TIMING.evidence_lifetime);
        self.cordons
            .iter()
            .filter(|(id, cordon)| has_passed(cordon) && !accused.contains(id) && !self.is_cordoned_and_cut_off(**id))
            .map(|(id, _)| *id)
            .collect()
    }

    fn remove_cordons(&mut self, now: Duration, predicate: impl Fn(&WorkerId, &Cordon) -> bool) {
        let ended = self.cordons.extract_if(.., |id, cordon| predicate(id, cordon));
        self.history.extend(ended.map(|(id, cordon)| (id, (cordon.min_duration, now))));
    }
}

/// Returns whether only work can renew or refute evidence of `fault`. A cordoned worker gets none.
fn is_about_work(fault: Fault) -> bool {
    matches!(fault, Fault::WrongResult | Fault::SlowEvaluation | Fault::TaskFailed)
}

/// Of an even number of values, returns the lower of the middle two.
fn get_median<T: Ord + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    let index = values.len().saturating_sub(1) / 2;
    values.into_iter().nth(index).unwrap_or_default()
}
