//! The three messages in which the operators run the sparsity check and the range check of one upload together.

use duet_control::CheckOutcome;
use duet_dpf::CheckState;
use duet_protocol::{Digest, Party, encode, hash_bytes};

use crate::Failure;
use crate::api::{CheckTranscript, HelperMessage, LeaderMessage};

impl HelperMessage {
    pub(super) fn new(check: &CheckState) -> Self {
        Self { opening: check.opening(), choices: check.create_choices() }
    }
}

impl LeaderMessage {
    /// Fails if the helper has another challenge, so that no upload is answered under two.
    pub(super) fn new(check: &CheckState, helper_message: &HelperMessage) -> Result<Self, Failure> {
        let answer = check.answer_choices(&helper_message.choices);
        let answer = answer.map_err(|error| Failure::from_outage("the operators' range checks differ", error))?;
        Ok(Self { opening: check.opening(), share: check.finish(&helper_message.opening), answer })
    }
}

impl CheckTranscript {
    /// Helper: finishes `check`.
    pub(super) fn new(check: &CheckState, leader_message: LeaderMessage) -> Self {
        Self {
            helper_message: HelperMessage::new(check),
            helper_share: check.finish(&leader_message.opening),
            is_in_range: check.verify_answer(&leader_message.answer),
            leader_message,
        }
    }

    /// Returns the transcript that has the other operator's messages, and those that `party` computes from `check`.
    pub(super) fn recompute(self, party: Party, check: &CheckState) -> Result<Self, Failure> {
        Ok(match party {
            Party::Leader => Self { leader_message: LeaderMessage::new(check, &self.helper_message)?, ..self },
            Party::Helper => Self::new(check, self.leader_message),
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
