//! Recovers from sums whose multiset hash is not the plan's, as after a memory error in the primary or in a worker.
//!
//! The hash is computed from the chain again. A sum that has this hash is right, and the plan was wrong. Any other sum is
//! wrong, and if that lasts the round is evaluated again.

use std::collections::BTreeMap;
use std::time::Duration;

use duet_protocol::Round;

use super::membership::Membership;
use crate::aggregation::{AggregationCommand, MultisetHash};
use crate::{WorkerCommand, WorkerId};

/// Exceeds the time after which a shard whose sums fail goes to another owner, which costs far less than a restart.
const RESTART_DELAY: Duration = Duration::from_secs(12);
/// The hash covers every upload of the round, so it is computed at most this often.
const HASH_INTERVAL: Duration = Duration::from_secs(1);

/// The mismatches under one plan.
#[derive(Default)]
pub(super) struct Mismatches {
    /// The hash of each worker's last sum, until it is judged.
    reports: BTreeMap<WorkerId, MultisetHash>,
    /// The round's hash, and when it was computed.
    expected: Option<(Duration, MultisetHash)>,
    first_wrong_sum_time: Option<Duration>,
}

impl Mismatches {
    pub(super) fn record_report(&mut self, worker: WorkerId, hash: MultisetHash) {
        self.reports.insert(worker, hash);
    }

    /// Confirms the reported hashes that equal the result of `compute_hash`, and returns whether `round` must restart.
    pub(super) fn resolve_reports(
        &mut self,
        now: Duration,
        round: Round,
        membership: &mut Membership,
        compute_hash: impl Fn() -> MultisetHash,
    ) -> bool {
        self.expected.take_if(|(time, _)| now >= *time + HASH_INTERVAL);
        let mut must_restart = false;
        for (worker, hash) in std::mem::take(&mut self.reports) {
            if hash == self.expected.get_or_insert_with(|| (now, compute_hash())).1 {
                membership.send_now(worker, WorkerCommand::Aggregate(AggregationCommand::ConfirmHash(round, hash)));
            } else {
                must_restart |= now >= *self.first_wrong_sum_time.get_or_insert(now) + RESTART_DELAY;
            }
        }
        must_restart
    }
}
