//! Decides what the leader's next block holds, and when.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::Duration;

use duet_protocol::Round;

use crate::{
    Agreement, BlockBody, CatalogAgreement, Chain, EPOCH_DURATION, InheritedRetention, LedgerError, Policy,
    Publication, RoundAge, Submission,
};

/// Bounds a block to about 1 MB, and the queue to 8 blocks.
const MAX_BLOCK_UPLOADS: usize = 16_384;
const MAX_QUEUED_UPLOADS: usize = 8 * MAX_BLOCK_UPLOADS;
/// A submission that no block has taken by then is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// Segments that no round needs are deleted within 30 s. Disks that are still full after this long hold the open round,
/// which only a publication can free.
const FULL_DISK_TIMEOUT: Duration = Duration::from_secs(40);

/// The next block, and the responders of its submissions in order.
pub struct NextBlock<T> {
    /// The block to propose.
    pub body: BlockBody,
    /// One responder for each element of `body.submissions`.
    pub responders: Vec<T>,
}

/// The queue of submissions and the timers of the leader's primary. `T` is the caller's handle for a submission.
pub struct Proposer<T> {
    policy: Policy,
    queue: VecDeque<(Duration, Submission, T)>,
    queued_upload_count: usize,
    /// The current epoch, and when this primary first saw it.
    epoch: Option<(u64, Duration)>,
    /// The open round, and when this primary first saw it.
    open_round: Option<(Round, Duration)>,
    /// What earlier primaries have recorded.
    inherited_age: RoundAge,
    is_epoch_deferred: bool,
    /// When a block last took a submission that can add uploads.
    submission_time: Duration,
    are_disks_full: bool,
    requested_seal: Option<Round>,
    agreement: Option<Box<Agreement>>,
    catalog_agreement: Option<Box<CatalogAgreement>>,
    inherited_retention: Option<Box<InheritedRetention>>,
    is_block_requested: bool,
}

impl<T> Proposer<T> {
    /// Returns a proposer whose first block is due at once. That block shows whether either ledger is behind.
    pub fn new(policy: Policy, now: Duration) -> Self {
        Self {
            policy,
            queue: VecDeque::new(),
            queued_upload_count: 0,
            epoch: None,
            open_round: None,
            inherited_age: RoundAge::default(),
            is_epoch_deferred: false,
            submission_time: now,
            are_disks_full: false,
            requested_seal: None,
            agreement: None,
            catalog_agreement: None,
            inherited_retention: None,
            is_block_requested: true,
        }
    }

    /// Continues the `age` that earlier primaries have recorded, if its round is still open.
    pub fn with_round_age(self, age: RoundAge) -> Self {
        Self { inherited_age: age, ..self }
    }

    /// Returns the age of the open round, which stops at the deadline.
    pub fn measure_round_age(&mut self, now: Duration, chain: &Chain) -> RoundAge {
        let round = chain.get_open_round();
        RoundAge {
            round,
            age_ms: self.measure_open_time(now, round).min(self.policy.round_deadline).as_millis() as u64,
        }
    }

    /// Records whether the helper may refuse to end the epoch, for the next call of [`Self::poll_block`].
    pub fn set_epoch_deferred(&mut self, is_epoch_deferred: bool) {
        self.is_epoch_deferred = is_epoch_deferred;
    }

    /// Queues `submission`, or returns `responder` if the queue is full.
    pub fn handle_submission(&mut self, now: Duration, submission: Submission, responder: T) -> Result<(), T> {
        if self.queued_upload_count >= MAX_QUEUED_UPLOADS {
            return Err(responder);
        }
        self.queued_upload_count += submission.leader_shares.len();
        self.queue.push_back((now, submission, responder));
        Ok(())
    }

    /// Seals `round` in the next block. A round that is already sealed needs nothing, and no other round is affected.
    pub fn request_seal(&mut self, chain: &Chain, round: Round) -> Result<(), LedgerError> {
        let (upload_count, min_round_size) = (chain.get_open_upload_count(), chain.get_min_round_size());
        match round.cmp(&chain.get_open_round()) {
            Ordering::Less => Ok(()),
            Ordering::Greater => Err(LedgerError::RoundNotOpen { round, open_round: chain.get_open_round() }),
            Ordering::Equal if upload_count < min_round_size => {
                Err(LedgerError::RoundTooSmall { round, upload_count, min_round_size })
            }
            Ordering::Equal => {
                self.requested_seal = Some(round);
                Ok(())
            }
        }
    }

    /// Records whether either operator refuses uploads for lack of disk space.
    pub fn set_disks_full(&mut self, are_disks_full: bool) {
        self.are_disks_full = are_disks_full;
    }

    /// Records the change that both operators approve now, for the next call of [`Self::poll_block`].
    pub fn set_agreement(&mut self, agreement: Option<Agreement>) {
        self.agreement = agreement.map(Box::new);
    }

    /// Puts `agreement` into the next block, if it takes effect there.
    pub fn set_catalog_agreement(&mut self, agreement: CatalogAgreement) {
        self.catalog_agreement = Some(Box::new(agreement));
    }

    /// Puts `retention` into the next block.
    pub fn set_inherited_retention(&mut self, retention: InheritedRetention) {
        self.inherited_retention = Some(Box::new(retention));
    }

    /// Makes the next block due even if it is empty.
    pub fn request_block(&mut self) {
        self.is_block_requested = true;
    }

    /// Returns the responder of a submission that has waited too long. It has not been proposed and never will be.
    pub fn poll_expired(&mut self, now: Duration) -> Option<T> {
        self.queue.front().filter(|(arrival_time, ..)| now >= *arrival_time + QUEUE_TIMEOUT)?;
        self.pop_submission().map(|(_, responder)| responder)
    }

    /// Returns the block that is due. Call it only while no block is pending.
    pub fn poll_block(
        &mut self,
        now: Duration,
        chain: &Chain,
        publication: Option<Publication>,
        is_paused: bool,
    ) -> Option<NextBlock<T>> {
        let mut body = BlockBody { publication, round_size: self.policy.round_size, ..BlockBody::default() };
        body.agreement = self.agreement.take().filter(|agreement| chain.accepts_agreement(agreement, body.rules));
        // An abandonment takes effect only in a block without a publication, a submission or a seal.
        if body.get_abandonment().is_some() {
            self.is_block_requested = true;
            return Some(NextBlock { body: BlockBody { publication: None, ..body }, responders: Vec::new() });
        }
        body.inherited_retention = self.inherited_retention.take();
        body.catalog_agreement = (self.catalog_agreement.take())
            .filter(|agreement| body.agreement.is_none() && chain.accepts_catalog_agreement(agreement));
        let mut responders = Vec::new();
        if !is_paused {
            // Submissions beyond the ledger's capacity wait for a publication, which is cheaper than a retry.
            let capacity = chain.get_remaining_capacity(body.round_size).min(MAX_BLOCK_UPLOADS as u64) as usize;
            let mut upload_count = 0;
            while upload_count < capacity
                && let Some((submission, responder)) = self.pop_submission()
            {
                upload_count += submission.leader_shares.len();
                // An outcome query names an epoch that never opens, so it cannot make the round grow.
                if submission.receipt.value.segment.epoch <= chain.get_epoch() {
                    self.submission_time = now;
                }
                body.submissions.push(submission);
                responders.push(responder);
            }
            body.seal = self.requested_seal.take();
        }
        body.seal = body.seal.or_else(|| self.find_due_round(now, chain, is_paused));
        body.advances_epoch =
            measure_age(&mut self.epoch, chain.get_epoch(), now) >= EPOCH_DURATION && !self.is_epoch_deferred;
        let has_entries = body != BlockBody { round_size: body.round_size, ..BlockBody::default() };
        // Only the next block shows the helper that an agreement is committed. See `VoidableAgreement`.
        let is_requested = std::mem::replace(&mut self.is_block_requested, body.agreement.is_some());
        (is_requested || has_entries).then_some(NextBlock { body, responders })
    }

    /// Returns the open round if it is to be sealed before it is full. A pause does not hold back the operators' changes.
    fn find_due_round(&mut self, now: Duration, chain: &Chain, is_paused: bool) -> Option<Round> {
        let round = chain.get_open_round();
        let is_overdue = self.measure_open_time(now, round) >= self.policy.round_deadline;
        let has_minimum = chain.get_open_upload_count() >= chain.get_min_round_size();
        let cannot_grow = self.are_disks_full && now - self.submission_time >= FULL_DISK_TIMEOUT;
        let precedes_change = chain.get_scheduled_change().is_some_and(|scheduled| scheduled.round.is_none());
        // Behind an unpublished round, a small one would take the last slot for sealed rounds and stop all uploads.
        let is_next_to_publish = chain.get_next_version() >= round.get_output_version();
        let is_urgent = is_overdue || chain.has_open_catalog_update();
        let is_due = match has_minimum {
            true => precedes_change || !is_paused && (cannot_grow || is_urgent && is_next_to_publish),
            false => is_overdue && chain.has_reversal_only(),
        };
        is_due.then_some(round)
    }

    fn measure_open_time(&mut self, now: Duration, round: Round) -> Duration {
        let inherited =
            if self.inherited_age.round == round { self.inherited_age.get_duration() } else { Duration::ZERO };
        inherited + measure_age(&mut self.open_round, round, now)
    }

    fn pop_submission(&mut self) -> Option<(Submission, T)> {
        let (_, submission, responder) = self.queue.pop_front()?;
        self.queued_upload_count -= submission.leader_shares.len();
        Some((submission, responder))
    }
}

/// Returns the time since `value` was first passed, which `first_seen` remembers.
fn measure_age<T: PartialEq>(first_seen: &mut Option<(T, Duration)>, value: T, now: Duration) -> Duration {
    first_seen.take_if(|(known, _)| *known != value);
    now - first_seen.get_or_insert((value, now)).1
}
