//! Carries each block through both ledgers. The leader's side comes first, then the helper's.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::{DeviceLimiter, Objection, TIMING, may_be_acked};
use duet_ledger::{
    Block, BlockBody, Checkpoint, Command, CosignReply, EPOCH_DURATION, LedgerError, NextBlock, Proposal,
};
use duet_protocol::Party;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::submissions::Responder;
use super::term::PrimaryState;
use crate::api::{Cosign, GetCheckpoint, GetHeight, PutCheckpoint, ReplaceBlock};

/// How often the proposer's timers are checked.
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Each block costs the leader two Raft commits however small it is. This bounds their share of a core in a large
/// cluster, and adds little to the batch interval for which a worker gathers a segment.
const MAX_BLOCKS_PER_BATCH_INTERVAL: u32 = 4;
/// 20 blocks a second take about 7% of a small coordinator's core.
const MAX_BLOCK_INTERVAL: Duration = Duration::from_millis(50);
/// Without it a small cluster under load has a block for nearly every segment.
const MIN_BLOCK_INTERVAL: Duration = Duration::from_millis(20);
/// A checkpoint at full scale has about 60 MB.
pub(super) const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(120);

impl PrimaryState {
    /// Proposes blocks and has them co-signed, one at a time. A block that an earlier primary left pending goes first.
    pub(super) async fn run_cosigning(&self) {
        let mut responders = BlockResponders::default();
        let mut next_block_time = Instant::now();
        loop {
            let pending = self.coordinator.read_ledger(|ledger| ledger.get_pending().cloned());
            self.cosigner.lock().set_block_pending(self.get_time(), pending.is_some());
            let result = if let Some(pending) = pending {
                self.cosign_block(&pending.0, &pending.1, &mut responders).await
            } else {
                // Any responders that remain belong to a block that was dropped for the helper's checkpoint.
                responders = BlockResponders::default();
                if Instant::now() < next_block_time {
                    sleep_until(next_block_time).await;
                }
                self.propose_block(&mut next_block_time).await.map(|proposed| responders = proposed)
            };
            if let Err(error) = result {
                tracing::warn!(error = format!("{error:#}"), "cannot advance the ledger");
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Commits the block that is due, if any, and sets the earliest time of the next.
    async fn propose_block(&self, next_block_time: &mut Instant) -> Result<BlockResponders> {
        let (height, next_block) = {
            let (mut proposer, cosigner, now) = (self.proposer.lock(), self.cosigner.lock(), self.get_time());
            self.coordinator.read_ledger(|ledger| {
                let (chain, is_paused) = (ledger.get_chain(), cosigner.is_paused(ledger.get_settings()));
                proposer.set_epoch_deferred(cosigner.get_peer_status(now).is_none_or(|status| status.is_term_new));
                proposer.set_agreement(cosigner.find_agreement(now, ledger));
                (
                    chain.get_next_height(),
                    proposer.poll_block(now, chain, cosigner.find_publication(now, chain), is_paused),
                )
            })
        };
        let Some(NextBlock { mut body, responders }) = next_block else {
            self.proposer.wait_for_signal(IDLE_INTERVAL).await;
            return Ok(BlockResponders::default());
        };
        let replica = &self.coordinator.replica;
        replica.read(|state| state.device_limiter.lock().limit_block(state.ledger.get_chain(), &mut body));
        let block_interval = self.scheduler.lock().get_batch_interval() / MAX_BLOCKS_PER_BATCH_INTERVAL;
        *next_block_time = Instant::now() + block_interval.clamp(MIN_BLOCK_INTERVAL, MAX_BLOCK_INTERVAL);
        self.commit_command(Command::Propose(BlockBody { term_id: self.term_id, ..body })).await?;
        Ok(BlockResponders { height, responders })
    }

    /// Returns the helper's reply to the pending `proposal`. If that block must be voided, it first offers the helper an
    /// empty block of the same height. The helper commits one block for each height, and this ledger then follows it.
    async fn request_signature(&self, proposal: &Proposal) -> Result<CosignReply> {
        let coordinator = &self.coordinator;
        self.wait_for_settings(&proposal.body).await?;
        // A restored ledger can hold a block that was voided, and whose change was then withdrawn.
        // A pause can begin while the helper is unreachable, so the search for it precedes the test.
        let search = timeout(TIMING.cosign_timeout, coordinator.peer.find_primary());
        search.await.context("the helper has no reachable primary")?;
        let reply = match self.check_settings(&proposal.body) {
            Ok(()) => coordinator.peer.call(Cosign { proposal: proposal.clone() }, TIMING.cosign_timeout).await?,
            // A block that the helper has signed is final, and needs no administrator.
            Err(_) if self.is_acked_block_decided(proposal).await? => return Ok(CosignReply::LeaderIsBehind),
            Err(objection) => Err(self.review_objection(&proposal.body, objection)?),
        };
        let Err(objection) = reply else { return Ok(reply?) };
        let height = proposal.header.value.height;
        tracing::warn!(height, %objection, "voiding the pending block");
        // The helper's status may have changed, and the next block must not repeat the refused entries.
        self.cosigner.wake_loop();
        let body = BlockBody { round_size: proposal.body.round_size, term_id: self.term_id, ..BlockBody::default() };
        let header = coordinator.read_chain(|chain| chain.execute(&body).header);
        ensure!(header.height == height, "block {height} is no longer pending");
        let replacement = Proposal { body, header: self.sign_statement(header) };
        let request = ReplaceBlock { original: proposal.clone(), replacement };
        Ok(match coordinator.peer.call(request, TIMING.cosign_timeout).await? {
            CosignReply::Signed(_) => CosignReply::LeaderIsBehind,
            reply => reply,
        })
    }

    /// Returns whether `proposal` may be acked, and the helper's ledger has a block of its height.
    async fn is_acked_block_decided(&self, proposal: &Proposal) -> Result<bool> {
        Ok(self.coordinator.read_chain(|chain| may_be_acked(chain, &proposal.body))
            && self.coordinator.peer.call(GetHeight {}, TIMING.query_timeout).await? >= proposal.header.value.height)
    }

    pub(super) async fn cosign_block(
        &self,
        proposal: &Proposal,
        block: &Block,
        responders: &mut BlockResponders,
    ) -> Result<()> {
        let coordinator = &self.coordinator;
        match self.request_signature(proposal).await? {
            CosignReply::Signed(signature) => {
                let deployment = &coordinator.deployment;
                deployment.get_profile(Party::Helper).keys.identity.verify(
                    deployment.get_id(),
                    &block.header,
                    &signature,
                )?;
                let head = proposal.attach_signature(signature);
                self.check_block_releases(|| Command::Commit(Box::new(head.clone()))).await?;
                let results = proposal.body.submissions.iter().zip(block.list_results(&head));
                let results = results.map(|(submission, result)| DeviceLimiter::mark_deferrals(submission, result));
                // No ack precedes this commit, so a pending block can be voided even if a ledger that the helper has lost
                // held it. See `may_be_acked` for the blocks of earlier releases.
                self.commit_command(Command::Commit(Box::new(head))).await?;
                self.cosigner.lock().handle_cosigned_block();
                for (responder, result) in
                    std::mem::take(responders).into_responders(block.header.height).into_iter().zip(results)
                {
                    let _ = responder.send(Ok(result));
                }
            }
            CosignReply::HelperIsBehind => {
                tracing::warn!("the helper's ledger is behind; sending it the co-signed checkpoint");
                let checkpoint = coordinator.read_chain(|chain| chain.export_checkpoint());
                coordinator
                    .peer
                    .call(PutCheckpoint { checkpoint, pending: Some(proposal.clone()) }, CHECKPOINT_TIMEOUT)
                    .await?;
            }
            CosignReply::LeaderIsBehind => {
                coordinator.replica.confirm_primary().await?;
                self.adopt_checkpoint(coordinator.peer.call(GetCheckpoint {}, CHECKPOINT_TIMEOUT).await?, None).await?;
                self.proposer.lock().request_block();
            }
        }
        Ok(())
    }

    /// The helper can have acted on a block that the leader has not committed, so the releases in `pending` count too.
    pub(super) async fn adopt_checkpoint(&self, checkpoint: Checkpoint, pending: Option<Proposal>) -> Result<()> {
        tracing::warn!(
            height = checkpoint.get_height(),
            "this ledger is behind; adopting the other operator's checkpoint"
        );
        self.scheduler.wait_for_registrations().await;
        self.acks.check_adoption(&checkpoint)?;
        let adoption = Command::Adopt(Box::new(checkpoint));
        let append = pending.map(|proposal| Command::Append(Box::new(proposal)));
        self.check_releases([adoption.clone()].into_iter().chain(append).collect()).await?;
        self.commit_command(adoption).await
    }

    pub(super) async fn handle_cosign(self: Arc<Self>, request: Cosign) -> Result<Result<CosignReply, Objection>> {
        match self.sign_proposal(&request.proposal).await {
            Ok(reply) => Ok(Ok(reply)),
            Err(error) => self.review_objection(&request.proposal.body, error.downcast()?).map(Err),
        }
    }

    /// Whatever the objection, and whichever operator has it, a block whose list was released is never voided.
    pub(super) async fn handle_replace_block(self: Arc<Self>, request: ReplaceBlock) -> Result<CosignReply> {
        let ReplaceBlock { original, replacement } = request;
        if self.may_have_released(&original).await? {
            self.wait_for_worker_records().await?;
        }
        let may_void = self.scheduler.has_releases() || original.body.get_abandonment().is_some();
        self.sign_proposal(if may_void { &replacement } else { &original }).await
    }

    async fn sign_proposal(&self, proposal: &Proposal) -> Result<CosignReply> {
        let header = proposal.header.value.clone();
        let get_reply = || self.coordinator.read_ledger(|ledger| ledger.get_cosign_reply(&header));
        match get_reply() {
            None => {
                self.wait_for_settings(&proposal.body).await?;
                self.check_block_releases(|| Command::Append(Box::new(proposal.clone()))).await?;
                // A refused block must neither wait for its files nor count as the end of an epoch.
                self.check_consent(&proposal.body)?;
                self.wait_for_blobs(proposal).await?;
                self.check_proposal(proposal)?;
                self.commit_command(Command::Append(Box::new(proposal.clone()))).await?;
                self.cosigner.lock().record_append(self.get_time());
            }
            Some(_) => self.coordinator.replica.confirm_primary().await?,
        }
        let reply = get_reply().context("the ledger changed during the call")?;
        if let CosignReply::Signed(_) = reply {
            self.cosigner.lock().handle_cosigned_block();
        }
        Ok(reply)
    }

    /// A block that was proposed to an earlier primary is voided, so that the ledger does not wait for a whole epoch.
    fn check_proposal(&self, proposal: &Proposal) -> Result<()> {
        let now = self.get_time();
        let is_voidable = !self.coordinator.read_chain(|chain| may_be_acked(chain, &proposal.body));
        self.proposal_guard.lock().check_proposal(now, proposal).map_err(|error| match error {
            LedgerError::EarlyEpoch { .. } if now < EPOCH_DURATION && is_voidable => Objection::UnknownEpochAge.into(),
            error => error.into(),
        })
    }

    pub(super) async fn handle_get_checkpoint(self: Arc<Self>, _: GetCheckpoint) -> Result<Checkpoint> {
        Ok(self.coordinator.read_chain(|chain| chain.export_checkpoint()))
    }

    pub(super) async fn handle_put_checkpoint(self: Arc<Self>, request: PutCheckpoint) -> Result<()> {
        self.adopt_checkpoint(request.checkpoint, request.pending.clone()).await?;
        if let Some(proposal) = &request.pending {
            self.proposal_guard.lock().exempt_proposal(self.get_time(), proposal);
        }
        Ok(())
    }
}

/// The responders of the block that this primary proposed at `height`.
#[derive(Default)]
pub(super) struct BlockResponders {
    height: u64,
    responders: Vec<Responder>,
}

impl BlockResponders {
    /// Returns the responders if they belong to the block at `height`, and otherwise drops them. A term can outlast its
    /// Raft term for a moment, so the pending block may be a successor's, whose verdicts are for other uploads.
    fn into_responders(self, height: u64) -> Vec<Responder> {
        if self.height == height { self.responders } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn responders_are_returned_only_for_their_own_block() {
        for (height, expected_count, expected_error) in [(7, 1, TryRecvError::Empty), (8, 0, TryRecvError::Closed)] {
            let (responder, mut result) = oneshot::channel();
            let responders = BlockResponders { height: 7, responders: vec![responder] }.into_responders(height);
            assert_eq!((responders.len(), result.try_recv().err()), (expected_count, Some(expected_error)));
        }
    }
}
