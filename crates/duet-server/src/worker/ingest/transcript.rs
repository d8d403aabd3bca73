//! The three messages in which the operators run the sparsity check and the range check of one upload together.

use duet_control::CheckOutcome;
use duet_dpf::{CheckState, Error};
use duet_protocol::{Digest, Party, encode, hash_bytes};

use crate::Failure;
use crate::api::{CheckTranscript, HelperMessage, LeaderMessage};

impl HelperMessage {
    /// Fails if the leader has another challenge, because the choices under two would share their masks.
    pub(super) fn new(check: &CheckState, leader_fingerprint: Option<&[u8; 16]>) -> Result<Self, Failure> {
        let message = Self { opening: check.opening(), choices: check.create_choices() };
        if leader_fingerprint.is_some_and(|fingerprint| *fingerprint != message.choices.get_fingerprint()) {
            return Err(Failure::from_outage("the operators' range checks differ", Error::ChallengeMismatch));
        }
        release_message(check, message)
    }
}

impl LeaderMessage {
    /// Fails if the helper has another challenge, so that no upload is answered under two.
    pub(super) fn new(check: &CheckState, helper_message: &HelperMessage) -> Result<Self, Failure> {
        let answer = check.answer_choices(&helper_message.choices);
        let answer = answer.map_err(|error| Failure::from_outage("the operators' range checks differ", error))?;
        release_message(check, Self { opening: check.opening(), share: check.finish(&helper_message.opening), answer })
    }
}

impl CheckTranscript {
    /// Helper: finishes `check`.
    pub(super) fn new(check: &CheckState, leader_message: LeaderMessage) -> Result<Self, Failure> {
        let transcript = Self {
            helper_message: HelperMessage::new(check, None)?,
            helper_share: check.finish(&leader_message.opening),
            is_in_range: check.verify_answer(&leader_message.answer),
            leader_message,
        };
        release_message(check, transcript)
    }

    /// Returns the transcript that has the other operator's messages, and those that `party` computes from `check`.
    pub(super) fn recompute(self, party: Party, check: &CheckState) -> Result<Self, Failure> {
        Ok(match party {
            Party::Leader => Self { leader_message: LeaderMessage::new(check, &self.helper_message)?, ..self },
            Party::Helper => Self::new(check, self.leader_message)?,
        })
    }

    pub(super) fn get_outcome(&self) -> CheckOutcome {
        match (self.helper_share == self.leader_message.share, self.is_in_range) {
            (false, _) => CheckOutcome::Malformed,
            (true, false) => CheckOutcome::OutOfRange,
            (true, true) => CheckOutcome::Valid,
        }
    }

    pub(super) fn compute_hash(&self) -> Digest {
        hash_bytes(&encode(self))
    }
}

/// Returns `message`, unless the `check` that it was computed from has changed in memory.
fn release_message<T>(check: &CheckState, message: T) -> Result<T, Failure> {
    let result = check.verify_checksum().map(|()| message);
    result.map_err(|error| Failure::from_outage("a worker cannot check uploads", error))
}
