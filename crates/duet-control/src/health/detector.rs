//! Decides which workers are cordoned.
//!
//! Every fault takes the same path. Evidence comes from reports, from the table of links, or from a worker's times compared with the median of
//! its peers'. Evidence that persists cordons the worker. The cordon ends when its duration has passed, no evidence
//! remains, and the worker has passed a probe.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{CordonPeriod, Fault};
use crate::{TIMING, WorkerId, WorkerLoad};

/// A time, or a count of failed tasks, is evidence above this multiple of the median.
const LATE_FACTOR: u32 = 10;
/// A slow majority sets the median itself, so a time is also evidence above this multiple of the second shortest.
const MAJORITY_LATE_FACTOR: u32 = 100;
const MIN_FAILED_TASK_COUNT: u32 = 3;

/// Finds the faults of one operator's workers. It keeps a worker's evidence and cordon across its sessions.
#[derive(Default)]
pub struct FailureDetector {
    /// The latest time of each kind of work on each worker, by the fault that a late one shows.
    samples: BTreeMap<Fault, BTreeMap<WorkerId, Sample>>,
    evidence: BTreeMap<(WorkerId, Fault), Evidence>,
    cordons: BTreeMap<WorkerId, Cordon>,
    /// The duration and the end of each worker's last cordon.
    history: BTreeMap<WorkerId, (Duration, Duration)>,
}

struct Sample {
    duration: Duration,
    /// When it was measured, until it has been evaluated.
    time: Option<Duration>,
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
    /// When it last missed a lease.
    miss_time: Option<Duration>,
}

impl FailureDetector {
    /// Records the times in a report of the worker `id`.
    pub fn record_load(&mut self, now: Duration, id: WorkerId, load: &WorkerLoad) {
        for (fault, milliseconds) in [(Fault::SlowDisk, load.disk_time_ms), (Fault::Stalled, load.stall_ms)] {
            let sample = Sample { duration: Duration::from_millis(milliseconds.into()), time: Some(now) };
            self.samples.entry(fault).or_default().insert(id, sample);
        }
    }

    /// Records one observation of `fault` in the worker `id`.
    pub fn record_fault(&mut self, now: Duration, id: WorkerId, fault: Fault) {
        let evidence =
            self.evidence.entry((id, fault)).or_insert(Evidence { first_time: now, last_time: now, count: 0 });
        (evidence.last_time, evidence.count) = (now, evidence.count.saturating_add(1));
    }

    /// Records the result of [`LinkTable::find_faults`](super::LinkTable::find_faults), which refutes all other link faults.
    pub fn record_link_faults(&mut self, now: Duration, faults: &BTreeMap<WorkerId, Fault>) {
        self.evidence.retain(|(id, fault), _| !fault.is_link_fault() || faults.contains_key(id));
        faults.iter().for_each(|(id, fault)| self.record_fault(now, *id, *fault));
    }

    /// Records that the worker `id` has passed its probe.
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
        let (inherited_duration, probe_time, miss_time) = (Duration::ZERO, None, None);
        self.cordons
            .insert(id, Cordon { fault, start_time: now, min_duration, inherited_duration, probe_time, miss_time });
    }

    /// Cordons the worker `id` for its missed leases. No cordon ends while the latest miss is recent.
    pub fn record_missed_lease(&mut self, now: Duration, id: WorkerId) {
        self.start_cordon(now, id, Fault::MissedLeases);
        self.cordons.entry(id).and_modify(|cordon| cordon.miss_time = Some(now));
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
        // Nobody can connect to a worker that has stopped, which says nothing about it once it is back.
        self.cordons.retain(|id, cordon| cordon.fault != Fault::Unreachable || workers.contains(id));
        self.evidence.retain(|(_, fault), evidence| {
            // A late time is kept until a timely one refutes it, also while its worker has no session.
            let is_lasting = *fault == Fault::WrongResult || self.samples.contains_key(fault);
            now < evidence.last_time
                + if is_lasting { TIMING.lasting_evidence_lifetime } else { TIMING.evidence_lifetime }
        });
        self.history.retain(|_, (_, end_time)| now < *end_time + 2 * TIMING.max_cordon_duration);
        self.evaluate_samples(Fault::SlowDisk, TIMING.min_late_disk_time);
        self.evaluate_samples(Fault::Stalled, TIMING.min_late_stall_time);
        for (id, fault) in self.list_confirmed(now, workers) {
            self.start_cordon(now, id, fault);
        }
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
    fn evaluate_samples(&mut self, fault: Fault, min_late_time: Duration) {
        let Some(samples) = self.samples.get_mut(&fault) else { return };
        let healthy = samples.iter().filter(|(id, _)| !self.cordons.contains_key(id));
        let mut durations = Vec::from_iter(healthy.map(|(_, sample)| sample.duration));
        durations.sort_unstable();
        let majority_limit = durations
            .get(1)
            .map_or(Duration::MAX, |time| TIMING.min_late_majority_time.max(MAJORITY_LATE_FACTOR * *time));
        let limit = min_late_time.max(LATE_FACTOR * get_median(durations.into_iter())).min(majority_limit);
        let evaluate =
            |(&id, sample): (&WorkerId, &mut Sample)| Some((id, sample.time.take()?, sample.duration > limit));
        for (target, time, is_late) in Vec::from_iter(samples.iter_mut().filter_map(evaluate)) {
            if is_late {
                self.record_fault(time, target, fault);
            } else {
                self.evidence.remove(&(target, fault));
            }
        }
    }

    fn list_confirmed(&self, now: Duration, workers: &BTreeSet<WorkerId>) -> Vec<(WorkerId, Fault)> {
        let count_failures =
            |&id: &WorkerId| self.evidence.get(&(id, Fault::TaskFailed)).map_or(0, |evidence| evidence.count);
        let min_failure_count = MIN_FAILED_TASK_COUNT.max(LATE_FACTOR * get_median(workers.iter().map(count_failures)));
        let is_confirmed = |((id, fault), evidence): &(&(WorkerId, Fault), &Evidence)| {
            let persists = evidence.last_time >= evidence.first_time + TIMING.fault_confirmation_time;
            match fault {
                Fault::WrongResult => evidence.count >= 2,
                Fault::TaskFailed => persists && evidence.count >= min_failure_count,
                // A stalled worker cannot renew the evidence, and a healthy one refutes it with its next report.
                Fault::Stalled => workers.contains(id) && now >= evidence.first_time + TIMING.fault_confirmation_time,
                _ => persists,
            }
        };
        self.evidence.iter().filter(is_confirmed).map(|(key, _)| *key).collect()
    }

    fn end_cordons(&mut self, now: Duration, workers: &BTreeSet<WorkerId>) {
        self.evidence.retain(|(id, fault), _| {
            !is_about_work(*fault) || self.cordons.get(id).is_none_or(|cordon| *fault < cordon.fault)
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

    /// Returns the cordoned workers that have passed a probe and have no evidence of a fault.
    pub(crate) fn list_recovered(&self, now: Duration) -> BTreeSet<WorkerId> {
        let current_evidence = self.evidence.keys().filter(|(_, fault)| !is_about_work(*fault));
        let faulty_workers = BTreeSet::from_iter(current_evidence.map(|(id, _)| *id));
        let is_recent = |time: Duration| now < time + TIMING.evidence_lifetime;
        let has_passed =
            |cordon: &Cordon| cordon.probe_time.is_some_and(is_recent) && !cordon.miss_time.is_some_and(is_recent);
        self.cordons
            .iter()
            .filter(|(id, cordon)| has_passed(cordon) && !faulty_workers.contains(id))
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
    matches!(fault, Fault::WrongResult | Fault::MissedLeases | Fault::TaskFailed)
}

/// Of an even number of values, returns the lower of the middle two.
fn get_median<T: Ord + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    let index = values.len().saturating_sub(1) / 2;
    values.into_iter().nth(index).unwrap_or_default()
}
