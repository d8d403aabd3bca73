//! Has a worker cordoned if it is late with work that cannot move while it is active: transfers, loads and first passes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_ledger::Chain;
use duet_protocol::Version;

use super::evaluation::Delay;
use super::leases::{SLACK, Work};
use super::{Notice, Scheduler};
use crate::{Fault, TIMING, Transfer, WorkerId};

/// The size of a large read, whose bytes count only at its end.
const READ_BYTES: u64 = 1 << 20;
/// Reads of an accumulator from its next worker have a fraction of [`SLACK`] to end, which those from the first one exceeded.
const REPEATED_READ_TIME: Duration = SLACK.checked_div(8).unwrap().saturating_mul(5);
/// Fewer bytes are quick on a slow link too.
const MIN_REPEATED_READ_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct LateWorkers {
    /// The workers for whose slow transfers each worker waited at its last report.
    slow_sources: BTreeMap<WorkerId, Vec<WorkerId>>,
    /// When each worker lost its accumulator for slow transfers that no recent rate could be compared with, and the bytes
    /// that the others have exchanged since. Those are `None` if the others were still waiting after [`REPEATED_READ_TIME`].
    moves: BTreeMap<WorkerId, (Duration, Option<u64>)>,
    /// The latest version for which each worker has missed a lease.
    delayed_versions: BTreeMap<WorkerId, Version>,
}

impl Scheduler {
    /// Records the reads of the worker `reader` from other workers since its last report.
    pub(super) fn record_transfers(&mut self, now: Duration, reader: WorkerId, transfers: &[Transfer]) {
        for &Transfer { source, byte_count, bytes_per_second, .. } in
            transfers.iter().filter(|read| read.byte_count > 0)
        {
            for id in [reader, source] {
                self.membership.leases.record_progress(now, Work::Transfer, id, byte_count, bytes_per_second);
            }
            let moves = self.late_workers.moves.iter_mut().filter(|(id, _)| ![reader, source].contains(id));
            moves.filter_map(|(_, (_, sum))| sum.as_mut()).for_each(|sum| *sum += byte_count);
        }
        let slow_sources = transfers.iter().filter(|transfer| transfer.is_slow).map(|transfer| transfer.source);
        self.late_workers.slow_sources.insert(reader, slow_sources.collect());
    }

    /// Updates and judges the leases of the work that does not depend on the round's phase.
    pub(super) fn enforce_leases(&mut self, now: Duration, chain: &Chain) {
        let workers = self.membership.workers.iter();
        let repairing =
            workers.filter(|(_, worker)| worker.tasks.iter().any(|task| task.get_repaired_blob().is_some()));
        self.membership.leases.set_holders(now, Work::Copy, &repairing.map(|(id, _)| *id).collect());
        self.enforce_transfer_leases(now, chain);
        self.enforce_load_leases(now, chain);
        for (id, work) in std::mem::take(&mut self.membership.leases.misses) {
            self.add_notice(id, Notice::MissedLease(work));
            // A build may have waited for the other operator, so it can be the first delay of two, but never the second.
            if work == Work::Build {
                let version = chain.get_next_version();
                let earlier = self.late_workers.delayed_versions.entry(id).or_insert(version);
                if earlier.0 + 1 < version.0 {
                    *earlier = version;
                }
            }
        }
    }

    /// Either end can be the cause of a slow transfer. It is awaited from a worker that has at least twice as many slow
    /// counterparts as most of those have, and stays awaited from it when the shorter of those transfers have ended.
    fn enforce_transfer_leases(&mut self, now: Duration, chain: &Chain) {
        let (membership, slow_sources) = (&mut self.membership, &mut self.late_workers.slow_sources);
        // A read of an accumulator waits for the end of its pass.
        let is_pass_running =
            membership.leases.is_awaited(Work::Evaluation) || membership.leases.is_awaited(Work::Part);
        slow_sources.retain(|reader, sources| !is_pass_running && !sources.is_empty() && membership.is_active(*reader));
        let mut counterparts = BTreeMap::<WorkerId, BTreeSet<WorkerId>>::new();
        for (&reader, sources) in slow_sources.iter() {
            for &source in sources.iter().filter(|source| membership.is_active(**source)) {
                counterparts.entry(reader).or_default().insert(source);
                counterparts.entry(source).or_default().insert(reader);
            }
        }
        let is_cause = |others: &BTreeSet<_>| {
            2 * others.iter().filter(|other| 2 * counterparts[*other].len() <= others.len()).count() > others.len()
        };
        let was_cause = |id: &WorkerId| membership.leases.is_holder(Work::Transfer, *id);
        let remains_cause = |id, others: &BTreeSet<_>| {
            was_cause(id) && !others.iter().any(|other| was_cause(other) || is_cause(&counterparts[other]))
        };
        let holders = counterparts.iter().filter(|(id, others)| is_cause(others) || remains_cause(id, others));
        let holders = holders.map(|(id, _)| *id).collect();
        membership.leases.set_holders(now, Work::Transfer, &holders);
        let expired = membership.leases.list_expired(now, Work::Transfer, |id, wait| {
            let rate = membership.leases.find_peer_rate(now, Work::Transfer, id);
            let read_duration = rate.map(|(rate, _)| Duration::from_millis(1000 * READ_BYTES / rate.max(1)));
            read_duration.max(wait).unwrap_or_default()
        });
        let has_other_slow_link = |id: WorkerId| {
            counterparts.iter().any(|(other, sources)| *other != id && sources.iter().any(|source| *source != id))
        };
        for (id, expiry) in expired {
            let repetition_duration = self.aggregation.evaluation.estimate_repetition(id, &self.membership);
            if self.membership.leases.find_peer_rate(now, Work::Transfer, id).is_none_or(|(_, is_recent)| !is_recent) {
                // Every link may have become slow. Reading the accumulator from another worker shows that.
                let evaluation = &mut self.aggregation.evaluation;
                let has_moved =
                    evaluation.move_accumulator(now, chain, (expiry, repetition_duration), &mut self.membership);
                // The only worker of a range gets its batches back, which measures no other link. Only a cordon replaces it.
                let range = self.membership.workers.get(&id).map(|worker| worker.range);
                let is_only_worker = range.is_some_and(|range| self.membership.list_range_ids(range) == [id]);
                if has_moved && is_only_worker && !has_other_slow_link(id) {
                    self.health.record_missed_lease(now, id);
                } else if has_moved {
                    self.late_workers.moves.insert(id, (now, Some(0)));
                }
            } else if expiry.exceeds_limit(0, repetition_duration) {
                self.membership.leases.record_miss(expiry);
                self.health.record_missed_lease(now, id);
            }
        }
        // If the reads from the accumulator's next worker are not slow, the first worker was the cause.
        self.late_workers.moves.retain(|id, (time, byte_count)| {
            byte_count.take_if(|_| now >= *time + REPEATED_READ_TIME && (is_pass_running || has_other_slow_link(*id)));
            let (rate, is_recent) = self.membership.leases.find_peer_rate(now, Work::Transfer, *id).unwrap_or_default();
            let is_confirmed = is_recent
                && rate as f64 * (TIMING.report_interval / 2).as_secs_f64() > READ_BYTES as f64
                || now >= *time + SLACK && *byte_count >= Some(MIN_REPEATED_READ_BYTES);
            if is_confirmed {
                self.health.record_missed_lease(now, *id);
            }
            !is_confirmed && now < *time + 2 * SLACK
        });
    }

    /// A cordoned worker loads too, which tests it at full size before its return.
    fn enforce_load_leases(&mut self, now: Duration, chain: &Chain) {
        let servers = self.membership.workers.iter().filter(|(_, worker)| worker.role.serves_fetches());
        let loaded = servers.clone().filter(|(_, worker)| worker.is_active() && worker.load.loaded_version.is_some());
        let served_ranges = BTreeSet::from_iter(loaded.map(|(_, worker)| worker.range.index));
        let loading = servers.filter(|(id, worker)| {
            // A first table is awaited only if every fetch needs it, or if it tests a worker that was late.
            let is_awaited = worker.load.loaded_version.is_some()
                || worker.is_active() && worker.range.count > 1 && !served_ranges.contains(&worker.range.index)
                || self.health.get_fault(**id) == Some(Fault::MissedLeases);
            is_awaited && worker.load.loaded_version < self.distributed_version
        });
        let (holders, leases) = (loading.map(|(id, _)| *id).collect(), &mut self.membership.leases);
        leases.set_holders(now, Work::Load, &holders);
        let expired = leases.list_expired(now, Work::Load, |_, wait| wait.unwrap_or_default());
        // Loads that are late together may all wait for one holder or relay.
        let is_single = expired.keys().filter(|id| self.membership.is_active(**id)).count() == 1;
        for (id, expiry) in expired {
            if self.health.get_fault(id) == Some(Fault::MissedLeases)
                || is_single && expiry.exceeds_limit(2, Duration::ZERO)
            {
                self.health.record_missed_lease(now, id);
            }
            if (is_single || !self.membership.is_active(id)) && self.membership.leases.record_miss(expiry) {
                self.record_delayed_version(now, chain, id);
            }
        }
    }

    /// Moves the batches of the workers that are late with the first pass of the next version's round.
    pub(super) fn enforce_evaluation_leases(&mut self, now: Duration, chain: &Chain) {
        for (id, delay) in self.aggregation.evaluation.enforce_leases(now, chain, &mut self.membership) {
            match delay {
                Delay::Batches => {}
                // Subtractions can take several passes, so they are never the second delay that cordons a worker.
                Delay::Subtractions => _ = self.late_workers.delayed_versions.remove(&id),
                // The cordon has the range take a worker from another.
                Delay::WholeRange => self.health.record_missed_lease(now, id),
            }
            self.record_delayed_version(now, chain, id);
        }
    }

    /// One delay can have its cause in the holder of a blob, so only one in each of two consecutive rounds cordons the worker `id`.
    fn record_delayed_version(&mut self, now: Duration, chain: &Chain, id: WorkerId) {
        let (version, delayed_versions) = (chain.get_next_version(), &mut self.late_workers.delayed_versions);
        delayed_versions.retain(|_, earlier| earlier.0 + 1 >= version.0);
        if delayed_versions.insert(id, version).is_some_and(|earlier| earlier < version) {
            self.health.record_missed_lease(now, id);
        }
    }
}
