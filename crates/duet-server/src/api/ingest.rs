//! The calls that take an upload from its arrival to the ledger.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_control::{RangeId, ScreenedUpload, Screening, WorkerId};
use duet_dpf::{Catalog, Error, KeyTerms, PartialCheck, Party, RangeAnswer, RangeChoices, UpdateKey};
use duet_ledger::{CheckShare, Receipt, SegmentId, Submission, SubmissionResult};
use duet_protocol::{Digest, Payload, Round, Signed, Version, hash_bytes};

use super::LeaseLocation;
use super::method::{PEER_WORKER, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Evaluates a segment into `round` for this worker's `range`, and returns that range's terms in the checks of each upload
    /// that has a base version and the root of a share. If `stores_copy`, it also stores the segment durably.
    Worker EvaluateSegment {
        id: SegmentId,
        bytes: Payload,
        shares: Vec<Option<(Version, SecretShare)>>,
        range: RangeId,
        round: Option<Round>,
        stores_copy: bool
    }
        -> Result<Vec<PartialCheck>, Failure>, callers: [WORKER], bulk: true;
    /// Helper: durably stores a segment, evaluates it into `round` and returns the first message of each upload's check.
    /// `fingerprints` has that of the leader's range challenge for each base version. The segment is `segment`, followed
    /// by the leased levels and then the bytes of each continuation. If a lease is unavailable, each upload has `unknown_tree`.
    Worker RelaySegment {
        segment: Payload,
        continuations: Vec<(LeaseLocation, Payload)>,
        tokens: Vec<String>,
        fingerprints: BTreeMap<Version, [u8; 16]>,
        round: Option<Round>
    }
        -> Result<Vec<Result<HelperMessage, Failure>>, Failure>, callers: [PEER_WORKER], bulk: true;
    /// Helper: finishes the checks of a relayed segment, given the leader's answer to each message of [`RelaySegment`].
    Worker FinishRelay { segment: SegmentId, leader_messages: Vec<Option<LeaderMessage>> }
        -> Result<RelayResult, Failure>, callers: [PEER_WORKER];
    /// Repeats this operator's part in the check of an upload that another of its workers is about to reject, on other
    /// workers than the `checkers` of each range. Without a transcript, it only opens the upload.
    Worker RepeatCheck { upload: Payload, transcript: Option<Box<CheckTranscript>>, checkers: Vec<(RangeId, WorkerId)> }
        -> RepeatedCheck, callers: [WORKER], bulk: true;
    /// Computes the terms of `range` for [`RepeatCheck`]. Any worker can, but one of that range has the tables at hand.
    Worker RepeatRangeCheck { upload: Payload, range: RangeId } -> Result<PartialCheck, Failure>, callers: [WORKER], bulk: true;
    /// Leader: returns for each upload whether it may be checked, and the round into which to evaluate them on arrival. It
    /// first ends the permits of `unchecked_uploads`.
    Primary ScreenUploads { uploads: Vec<ScreenedUpload>, unchecked_uploads: Vec<ScreenedUpload> }
        -> (Vec<Screening>, Option<Round>), callers: [WORKER];
    /// Leader: enters a stored segment in the ledger. A failure means that this call will never be committed.
    Primary Submit { submission: Submission } -> Result<SubmissionResult, Failure>, callers: [WORKER];
}

/// A secret share starts with the seed of its key's root.
const ROOT_BYTES: usize = 16;

/// An operator's opened share of an update key. It must not leave that operator.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SecretShare {
    bytes: Payload,
    /// Detects a memory error between the opening and the decoding.
    hash: Digest,
}

impl SecretShare {
    pub(crate) fn new(bytes: Vec<u8>) -> Self {
        Self { hash: hash_bytes(&bytes), bytes: bytes.into() }
    }

    /// Returns the root alone, which is all that an evaluation needs.
    pub(crate) fn extract_root(&self) -> Result<Self, Error> {
        self.verify_hash(Self::new(self.bytes.iter().copied().take(ROOT_BYTES).collect()))
    }

    /// Decodes the key of `party` from the result of [`Self::extract_root`].
    pub(crate) fn decode_key(&self, catalog: &Catalog, party: Party, public_share: &[u8]) -> Result<UpdateKey, Error> {
        self.verify_hash(UpdateKey::decode_stored(catalog, party, public_share, &self.bytes)?)
    }

    /// Returns what `compute` derives from the share.
    pub(crate) fn compute_terms(
        &self,
        compute: impl FnOnce(&[u8]) -> Result<KeyTerms, Error>,
    ) -> Result<KeyTerms, Error> {
        self.verify_hash(compute(&self.bytes)?)
    }

    /// Returns `value`, unless this share, from which it was computed, has changed since it was opened.
    fn verify_hash<T>(&self, value: T) -> Result<T, Error> {
        (hash_bytes(&self.bytes) == self.hash).then_some(value).ok_or(Error::DamagedKey)
    }
}

impl fmt::Debug for SecretShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SecretShare").finish_non_exhaustive()
    }
}

/// One computation of an operator's part in the check of one upload. Two are equal if their results are.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RepeatedCheck {
    /// The hash of the transcript if there is one, or why the upload does not open.
    pub result: Result<Option<Digest>, Failure>,
    /// The worker of each range, and the hash of its terms. They show which worker made two results differ.
    pub parts: Vec<(WorkerId, Digest)>,
}

impl PartialEq for RepeatedCheck {
    fn eq(&self, other: &Self) -> bool {
        self.result == other.result
    }
}

/// The first message in the check of one upload.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HelperMessage {
    /// The helper's masked inputs to the multiplication of the sparsity check.
    pub opening: [u8; 16],
    /// The helper's masked choices in the range check.
    pub choices: RangeChoices,
}

/// The second message in the check of one upload.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LeaderMessage {
    /// The leader's masked inputs to the multiplication of the sparsity check.
    pub opening: [u8; 16],
    /// The leader's output of the sparsity check.
    pub share: CheckShare,
    /// What lets the helper decide the range check.
    pub answer: RangeAnswer,
}

/// The helper's last message in the checks of one segment.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RelayResult {
    /// Holds the helper's output of the sparsity check for each upload.
    pub receipt: Signed<Receipt>,
    /// One element for each upload: if it has failed either check, what two workers of the helper agree on.
    pub rejections: Vec<Option<Rejection>>,
}

/// The helper's confirmed view of a failed check.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Rejection {
    /// The result of the range check.
    pub is_in_range: bool,
    /// The hash of the [`CheckTranscript`].
    pub transcript_hash: Digest,
}

/// All that the operators tell each other about one upload. A repeated check has the same transcript.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CheckTranscript {
    /// The first message.
    pub helper_message: HelperMessage,
    /// The second message.
    pub leader_message: LeaderMessage,
    /// The helper's output of the sparsity check.
    pub helper_share: CheckShare,
    /// The result of the range check.
    pub is_in_range: bool,
}
