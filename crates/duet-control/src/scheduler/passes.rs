//! Runs the further passes of a sealed round.
//!
//! Workers ask for the totals that they or the other operator need. A pass reads every upload again however few rows it
//! has, so the requests of all shards of a range are gathered into one. If its accumulators would exceed a worker's memory, the
//! shards are instead taken in slices. Each follows as soon as the totals of the last are computed. Workers keep those, so the two
//! operators need not choose the same slices.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use duet_dpf::UPDATE_BATCH_SIZE;
use duet_protocol::{Digest, Round, Secret};

use super::leases::{Work, count_late_workers};
use super::membership::Membership;
use super::partition::list_candidates;
use crate::aggregation::{
    AggregationCommand, FurtherPass, MultisetHash, PartId, PassKind, RowWidths, Source, StoredBatch, TotalQuery, Vote,
};
use crate::{RangeId, WorkerCommand, WorkerId};

/// Requests wait for the other shards' until neither a request nor a build has come for this long. Two operators whose shards have reached
/// different passes would otherwise wait for each other.
const GATHER_TIMEOUT: Duration = Duration::from_secs(2);
/// Before the first pass they wait as long as the round's sums had taken, up to this. A slow shard would otherwise cost
/// every worker a second pass.
const MAX_FIRST_GATHER_TIMEOUT: Duration = Duration::from_secs(10);
/// A finished slice makes room for the next after this long, even if a worker has not computed a total that it has requested.
/// The caller for which it did so may have failed.
const SLICE_TIMEOUT: Duration = Duration::from_secs(15);
/// The least time between two attempts at one part, once one has failed or two have disagreed.
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// The further passes of one round.
pub(super) struct Passes {
    round: Round,
    shard_count: u32,
    requests: BTreeSet<TotalQuery>,
    /// The workers that have requested a total of a shard in a kind of pass, and have not computed it yet.
    readers: BTreeSet<(u32, PassKind, WorkerId)>,
    /// Whether the requests have exceeded a budget, so that several passes are needed in any case.
    is_sliced: bool,
    /// The shards of the slices that have made room for others.
    dropped_shards: BTreeSet<u32>,
    /// When a request or a build last arrived.
    progress_time: Duration,
    passes: Vec<PassWork>,
}

/// The shards of one range, and the most rows that its passes may have at once.
pub(super) struct RangeBudget {
    pub(super) range: RangeId,
    pub(super) shards: Range<u32>,
    pub(super) max_row_count: usize,
}

struct PassWork {
    pass: Arc<FurtherPass>,
    parts: Vec<PartWork>,
    /// When a result last arrived.
    result_time: Duration,
}

struct PartWork {
    multiset_hash: MultisetHash,
    batches: Arc<Vec<StoredBatch>>,
    /// The first attempt goes to this worker, and each further one to the next of [`list_candidates`].
    first_worker: WorkerId,
    attempt_count: usize,
    next_attempt_time: Duration,
    /// The workers that are evaluating the part, in the order of their starts.
    running_workers: Vec<WorkerId>,
    vote: Vote<Digest>,
}

impl Passes {
    pub(super) fn new(round: Round, shard_count: u32) -> Self {
        Self {
            round,
            shard_count,
            requests: BTreeSet::new(),
            readers: BTreeSet::new(),
            is_sliced: false,
            dropped_shards: BTreeSet::new(),
            progress_time: Duration::ZERO,
            passes: Vec::new(),
        }
    }

    pub(super) fn handle_request(&mut self, now: Duration, worker: WorkerId, query: TotalQuery) {
        if query.round != self.round || query.kind == PassKind::Predicted || query.shard_index >= self.shard_count {
            return;
        }
        self.readers.insert((query.shard_index, query.kind, worker));
        if !self.passes.iter().any(|work| work.pass.answers_query(&query)) && self.requests.insert(query) {
            self.progress_time = now;
        }
    }

    /// Records that `worker` has computed the total of the shard `shard_index` in a pass of `kind`.
    pub(super) fn handle_total(&mut self, worker: WorkerId, round: Round, shard_index: u32, kind: PassKind) {
        if round == self.round {
            self.readers.remove(&(shard_index, kind, worker));
        }
    }

    /// Records that a shard has been built, so others may still be on their way to a request.
    pub(super) fn handle_build(&mut self, now: Duration) {
        self.progress_time = now;
    }

    /// Records the result of a part, and returns the workers that it proves to have erred.
    pub(super) fn handle_result(
        &mut self,
        now: Duration,
        worker: WorkerId,
        id: PartId,
        digest: Option<Digest>,
    ) -> Vec<WorkerId> {
        let Some(work) = self.passes.iter_mut().find(|work| work.pass.id == id.pass) else { return Vec::new() };
        let Some(part) = work.parts.iter_mut().find(|part| part.multiset_hash == id.multiset_hash) else {
            return Vec::new();
        };
        let was_running = part.running_workers.extract_if(.., |other| *other == worker).count() > 0;
        part.next_attempt_time = now + RETRY_DELAY;
        let Some(digest) = digest else {
            part.vote.remove_result(worker);
            return Vec::new();
        };
        if !was_running {
            return Vec::new();
        }
        work.result_time = now;
        let contradicts_itself = part.vote.record_result(worker, digest);
        let wrong_workers: Vec<_> = part.vote.list_wrong_results().map(|(worker, _)| *worker).collect();
        wrong_workers.iter().for_each(|worker| _ = part.vote.remove_result(*worker));
        wrong_workers.into_iter().chain(contradicts_itself.then_some(worker)).collect()
    }

    /// Forgets the parts that `worker` holds, is evaluating or has yet to read.
    pub(super) fn remove_worker(&mut self, worker: WorkerId) {
        self.readers.retain(|(_, _, reader)| *reader != worker);
        for part in self.passes.iter_mut().flat_map(|work| &mut work.parts) {
            part.running_workers.retain(|other| *other != worker);
            part.vote.remove_result(worker);
        }
    }

    /// Returns the shards that wait for a pass to start or to end. While slices remain, that includes the shards of the earlier
    /// ones, which the other operator may take last.
    pub(super) fn list_waiting_shards(&self) -> BTreeSet<u32> {
        let requested = self.requests.iter().map(|query| query.shard_index);
        let mut shards = BTreeSet::from_iter(self.list_running_passes().flat_map(list_shards).chain(requested));
        if self.is_sliced && !shards.is_empty() {
            shards.extend(self.passes.iter().flat_map(|work| list_shards(&work.pass)));
            shards.extend(&self.dropped_shards);
        }
        shards
    }

    /// Returns the passes that have an undecided part.
    pub(super) fn list_running_passes(&self) -> impl Iterator<Item = &FurtherPass> {
        self.passes.iter().filter(|work| work.is_running()).map(|work| &*work.pass)
    }

    /// Returns whether a request waits for its pass to start.
    pub(super) fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Returns whether passes are due, given when the sums started and the shards that are not built yet.
    pub(super) fn are_passes_due(&self, now: Duration, start_time: Duration, unbuilt_shards: &BTreeSet<u32>) -> bool {
        if self.is_sliced {
            return self.has_requests() && self.list_running_passes().next().is_none();
        }
        let max_timeout = if self.passes.is_empty() { MAX_FIRST_GATHER_TIMEOUT } else { GATHER_TIMEOUT };
        let timeout = self.progress_time.saturating_sub(start_time).clamp(GATHER_TIMEOUT, max_timeout);
        let requested = || self.requests.iter().map(|query| query.shard_index).collect();
        self.has_requests() && (now >= self.progress_time + timeout || unbuilt_shards.is_subset(&requested()))
    }

    /// Returns whether [`Self::start_passes`] may be called. If the passes so far and the requests together exceed one of
    /// `budgets`, it first drops those passes, as soon as their totals have been computed.
    pub(super) fn make_room(&mut self, now: Duration, budgets: &[RangeBudget], unbuilt_shards: &BTreeSet<u32>) -> bool {
        let fits = |budget: &RangeBudget| {
            let started = self.passes.iter().flat_map(|work| work.pass.shards.range(budget.shards.clone()));
            let requested = self.list_requests(budget).map(|query| &query.widths);
            started.map(|(_, widths)| widths).chain(requested).map(RowWidths::count_rows).sum::<usize>()
                <= budget.max_row_count
        };
        if budgets.iter().all(fits) {
            return true;
        }
        self.is_sliced = true;
        let is_used = |work: &PassWork| {
            let readers = self.readers.iter().filter(|(index, kind, _)| work.pass.has_shard(*index, *kind));
            // The other operator may await the total of a shard that is built here.
            let get_timeout = |(index, ..): &(u32, _, _)| {
                if unbuilt_shards.contains(index) { SLICE_TIMEOUT } else { GATHER_TIMEOUT }
            };
            work.is_running() || readers.map(get_timeout).any(|timeout| now < work.result_time + timeout)
        };
        if !self.passes.iter().any(is_used) {
            for work in self.passes.drain(..) {
                self.readers.retain(|(index, kind, _)| !work.pass.has_shard(*index, *kind));
                self.dropped_shards.extend(list_shards(&work.pass));
            }
        }
        self.passes.is_empty()
    }

    /// Returns the requests for the shards of `budget`.
    pub(super) fn list_requests(&self, budget: &RangeBudget) -> impl Iterator<Item = &TotalQuery> {
        self.requests.iter().filter(|query| budget.shards.contains(&query.shard_index))
    }

    pub(super) fn list_passes(&self) -> Vec<Arc<FurtherPass>> {
        self.passes.iter().map(|work| work.pass.clone()).collect()
    }

    /// Turns the first requests that fit in `budget`, but at least one, into passes whose parts are `partition`.
    pub(super) fn start_passes(
        &mut self,
        multiset_key: &Secret,
        partition: BTreeMap<WorkerId, Vec<StoredBatch>>,
        budget: &RangeBudget,
    ) {
        let hash_part = |(worker, batches): (_, Vec<StoredBatch>)| {
            let uploads = batches.iter().map(|batch| batch.uploads);
            (worker, MultisetHash::from_uploads(multiset_key, uploads), Arc::new(batches))
        };
        let partition: Vec<_> = partition.into_iter().map(hash_part).collect();
        let mut row_count = 0;
        let fits = |query: &TotalQuery| {
            if !budget.shards.contains(&query.shard_index) {
                return false;
            }
            let is_first = row_count == 0;
            row_count += query.widths.count_rows();
            is_first || row_count <= budget.max_row_count
        };
        let mut requests = Vec::from_iter(self.requests.extract_if(.., fits));
        while let Some(kind) = requests.first().map(|query| query.kind) {
            // Two requests for one shard differ only after a hardware error, and go into separate passes.
            let mut shards = BTreeMap::new();
            requests.retain(|query| {
                query.kind != kind || *shards.entry(query.shard_index).or_insert(query.widths.clone()) != query.widths
            });
            let create_part =
                |(first_worker, multiset_hash, batches): &(WorkerId, MultisetHash, Arc<Vec<_>>)| PartWork {
                    multiset_hash: *multiset_hash,
                    batches: batches.clone(),
                    first_worker: *first_worker,
                    attempt_count: 0,
                    next_attempt_time: Duration::ZERO,
                    running_workers: Vec::new(),
                    vote: Vote::new(usize::MAX),
                };
            self.passes.push(PassWork {
                pass: Arc::new(FurtherPass::new(self.round, budget.range, kind, shards)),
                parts: partition.iter().map(create_part).collect(),
                result_time: Duration::ZERO,
            });
        }
    }

    /// Starts each part on as many workers as could decide it. One whose lease has expired is joined by an idle worker.
    /// A worker that has recently been late gets a part only if no other could decide it.
    pub(super) fn assign_parts(&mut self, now: Duration, membership: &mut Membership, copy_count: usize) {
        let active_count = membership.list_active().count();
        let parts = self.passes.iter().flat_map(|work| &work.parts);
        let mut busy_workers = BTreeSet::from_iter(parts.flat_map(|part| part.running_workers.iter().copied()));
        membership.leases.set_holders(now, Work::Part, &busy_workers);
        let pass_duration = membership.create_duration_estimator()(UPDATE_BATCH_SIZE);
        let expired =
            membership.leases.list_expired(now, Work::Part, |_, wait| pass_duration.max(wait.unwrap_or_default()));
        let late_workers = membership.leases.list_late_workers(now, |_| true);
        for work in self.passes.iter_mut().filter(|_| active_count > 0) {
            let range = work.pass.range;
            // An operator that has lost all workers but one must wait for another, as it must for a second copy.
            let voter_count = if work.pass.kind == PassKind::Replicated { active_count.max(copy_count) } else { 1 };
            for part in &mut work.parts {
                part.vote.set_worker_count(voter_count);
                let missing_count = part.vote.count_missing_results();
                let timely_count =
                    part.running_workers.len() - count_late_workers(&expired, &part.running_workers, missing_count);
                for _ in (timely_count..missing_count).filter(|_| now >= part.next_attempt_time) {
                    let mut workers = list_candidates(range, part.first_worker, membership);
                    let has_result = |id: &WorkerId| part.vote.list_results().iter().any(|(voter, _)| voter == id);
                    let is_new = |id: &WorkerId| !has_result(id) && !part.running_workers.contains(id);
                    if workers.iter().any(|id| is_new(id) && !late_workers.contains(id)) {
                        workers.retain(|id| !late_workers.contains(id));
                    }
                    let is_evaluator = |id: &WorkerId| membership.workers[id].role.evaluates_uploads();
                    let has_spare_evaluator = workers
                        .iter()
                        .any(|id| is_new(id) && is_evaluator(id) && membership.workers[id].range == range);
                    let worker = workers[part.attempt_count % workers.len()];
                    part.attempt_count += 1;
                    let is_repetition = part.running_workers.len() >= missing_count;
                    let is_idle = !busy_workers.contains(&worker)
                        && !has_result(&worker)
                        && (!has_spare_evaluator || is_evaluator(&worker));
                    if part.running_workers.contains(&worker) || is_repetition && !is_idle {
                        continue;
                    }
                    membership.leases.record_misses(&expired, &part.running_workers);
                    busy_workers.insert(worker);
                    part.running_workers.push(worker);
                    let id = PartId { pass: work.pass.id, multiset_hash: part.multiset_hash };
                    let command = AggregationCommand::EvaluatePart(id, part.batches.clone());
                    membership.send_now(worker, WorkerCommand::Aggregate(command));
                }
            }
        }
    }

    /// Returns the accumulators of each pass for which all are known.
    pub(super) fn list_sources(&self) -> impl Iterator<Item = (Digest, Vec<Source>)> {
        self.passes.iter().filter_map(|work| Some((work.pass.id, work.list_sources()?)))
    }

    /// Returns whether workers have computed a part several times, and no two of them agree.
    pub(super) fn has_disagreement(&self) -> bool {
        let is_disputed = |part: &PartWork| part.vote.list_results().len() > 1 && part.vote.find_winner().is_none();
        self.passes.iter().flat_map(|work| &work.parts).any(is_disputed)
    }
}

fn list_shards(pass: &FurtherPass) -> impl Iterator<Item = u32> {
    pass.shards.keys().copied()
}

impl PassWork {
    fn is_running(&self) -> bool {
        self.parts.iter().any(|part| part.vote.find_winner().is_none())
    }

    /// A widened part needs no vote, so its digest is known while its first worker still evaluates it.
    fn list_sources(&self) -> Option<Vec<Source>> {
        let get_source = |part: &PartWork| {
            if let Some(winner) = part.vote.find_winner() {
                let (worker, _) = part.vote.list_results().iter().find(|(_, digest)| digest == winner)?;
                return Some(Source { worker: *worker, digest: Some(*winner) });
            }
            let worker = *part.running_workers.first()?;
            let id = PartId { pass: self.pass.id, multiset_hash: part.multiset_hash };
            (self.pass.kind == PassKind::Widened)
                .then(|| Source { worker, digest: Some(id.compute_digest(&BTreeMap::new())) })
        };
        self.parts.iter().map(get_source).collect()
    }
}
