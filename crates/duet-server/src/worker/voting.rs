//! Runs a deterministic computation on several workers of this operator until two agree.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use duet_control::aggregation::Vote;
use duet_control::{Event, WorkerId};
use duet_transport::Side;
use futures::future::join_all;

use super::Shared;
use super::events::EventQueue;
use super::view::View;
use crate::monitor::WorkerMetrics;

/// Enough for a tie, a worker that fails, and a second run of each of two workers.
const MAX_ATTEMPTS: usize = 5;

pub(super) struct Voting {
    view: Arc<View>,
    events: Arc<EventQueue>,
    metrics: Arc<WorkerMetrics>,
}

impl Voting {
    pub(super) fn new(shared: &Shared) -> Self {
        Self { view: shared.view.clone(), events: shared.events.clone(), metrics: shared.metrics.clone() }
    }

    /// Returns the result on which two workers agree. It starts from a `known` result, and has `compute` ask `candidates`
    /// in turn. For each other result it reports the event that `blame` returns, given that result and the right one.
    pub(super) async fn decide_result<T: PartialEq + Clone, F: Future<Output = Result<T>>>(
        &self,
        known: Option<(WorkerId, T)>,
        candidates: &[WorkerId],
        compute: impl Fn(WorkerId) -> F,
        blame: impl Fn(WorkerId, &T, &T) -> Event,
    ) -> Result<T> {
        let active_count = self.view.get_directory(Side::Own).list_active().len();
        let mut vote = Vote::new(active_count.max(self.view.get_status()?.copy_count as usize));
        let mut results = Vec::from_iter(known);
        results.iter().for_each(|(worker, result)| _ = vote.record_result(*worker, result.clone()));
        let mut candidates = candidates.iter().copied().cycle().take(MAX_ATTEMPTS);
        let mut failure = None;
        while vote.find_winner().is_none() {
            let workers: Vec<_> = candidates.by_ref().take(vote.count_missing_results()).collect();
            if workers.is_empty() {
                return Err(failure.filter(|_| vote.list_results().len() < 2).unwrap_or_else(|| {
                    self.metrics.undecided_votes.inc();
                    anyhow!("no two of {} workers computed the same result", vote.list_results().len())
                }));
            }
            for (worker, result) in workers.iter().copied().zip(join_all(workers.iter().copied().map(&compute)).await) {
                match result {
                    Ok(result) => {
                        vote.record_result(worker, result.clone());
                        results.push((worker, result));
                    }
                    Err(error) => failure = Some(error),
                }
            }
        }
        let winner = vote.find_winner().expect("the loop has ended");
        for (worker, result) in results.iter().filter(|(_, result)| result != winner) {
            self.events.push(blame(*worker, result, winner), false);
        }
        Ok(winner.clone())
    }
}
