//! The leader's queue of submissions that await a block.

use std::ops::Deref;
use std::sync::Arc;

use anyhow::{Context, Result};
use duet_ledger::{Ledger, Proposer, SubmissionResult};
use duet_protocol::http::ErrorCode;
use tokio::sync::oneshot;
use tokio::time::{Duration, Instant};

use super::Coordinator;
use super::signaled::Signaled;
use crate::Failure;
use crate::api::{SealRound, Submit};

/// Receives the result of one submission. It is dropped if the result is unknown.
pub(super) type Responder = oneshot::Sender<Result<SubmissionResult, Failure>>;

pub(super) struct SharedProposer {
    coordinator: Arc<Coordinator>,
    start_time: Instant,
    proposer: Signaled<Proposer<Responder>>,
}

impl SharedProposer {
    pub(super) fn new(coordinator: Arc<Coordinator>, start_time: Instant) -> Self {
        let round_age = coordinator.read_ledger(Ledger::get_round_age);
        let proposer = Proposer::new(coordinator.policy.clone(), Duration::ZERO).with_round_age(round_age);
        Self { coordinator, start_time, proposer: Signaled::new(proposer) }
    }

    pub(super) async fn handle_submit(&self, request: Submit) -> Result<Result<SubmissionResult, Failure>> {
        let (responder, result) = oneshot::channel();
        if self.lock().handle_submission(self.start_time.elapsed(), request.submission, responder).is_err() {
            return Ok(Err(Failure::new(ErrorCode::Overloaded, "the ledger's queue is full")));
        }
        self.wake_loop();
        result.await.context("the outcome of the submission is unknown")
    }

    pub(super) fn handle_seal_round(&self, SealRound { round }: SealRound) -> Result<()> {
        let mut proposer = self.lock();
        self.coordinator.read_chain(|chain| proposer.request_seal(chain, round))?;
        self.wake_loop();
        Ok(())
    }

    /// Refuses the submissions that no block has taken in time.
    pub(super) fn expire_submissions(&self, code: ErrorCode) {
        let mut proposer = self.lock();
        while let Some(responder) = proposer.poll_expired(self.start_time.elapsed()) {
            let _ = responder.send(Err(Failure::new(code, "the ledger did not take the upload in time")));
        }
    }
}

impl Deref for SharedProposer {
    type Target = Signaled<Proposer<Responder>>;

    fn deref(&self) -> &Self::Target {
        &self.proposer
    }
}
