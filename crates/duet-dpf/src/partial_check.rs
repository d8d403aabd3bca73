//! The terms of one range and of the secret share in both checks of a key, and their combination. Both checks are linear up to
//! their first message.

use std::fmt;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::check::{ChallengePoint, ProofTerms};
use crate::memory_checksum::sum_serialized;
use crate::prg::{Nonce, Seed, context, derive_key};
use crate::range::{Comparison, ComparisonInputs, Projections};
use crate::update::KeySecrets;
use crate::{Backend, Catalog, CheckState, Error, Party, RangeChallenge};

/// What the leaves of one range add to both checks of one key. It is secret, and must not leave its operator.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct PartialCheck {
    terms: RangeTerms,
    /// Of `terms`, when they were computed.
    checksum: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct RangeTerms {
    pub(crate) rows: Range<u32>,
    pub(crate) catalog_row_count: u32,
    /// Identifies both challenges.
    pub(crate) challenge_id: [u8; 16],
    /// Identifies the party's key.
    pub(crate) key_id: [u8; 16],
    /// The weighted sum of the leaves' states.
    pub(crate) leaf_sum: u64,
    pub(crate) projections: Projections,
}

/// What the secret share of one key adds to both checks. It depends on no leaf, so the workers that evaluate the key need only its root.
pub struct KeyTerms {
    challenge_id: [u8; 16],
    key_id: [u8; 16],
    terms: (ProofTerms, ComparisonInputs),
    /// Of `terms`, when they were computed.
    checksum: u64,
}

impl KeyTerms {
    /// Computes the terms of `party` under the sparsity challenge of `verify_key` and under `range_challenge`.
    ///
    /// # Errors
    /// Those of [`UpdateKey::decode`](crate::UpdateKey::decode), and [`Error::DamagedMemory`] if `range_challenge` has changed.
    pub fn new(
        catalog: &Catalog,
        party: Party,
        (public_share, secret_share): (&[u8], &[u8]),
        verify_key: &[u8; 32],
        range_challenge: &RangeChallenge,
    ) -> Result<Self, Error> {
        let secrets = KeySecrets::decode(catalog, party, public_share, secret_share)?;
        let terms = Self::compute(Backend::detect(), secrets, &ChallengePoint::derive(verify_key), range_challenge);
        range_challenge.is_intact().then_some(terms).ok_or(Error::DamagedMemory("a challenge"))
    }

    pub(crate) fn compute(
        backend: Backend,
        secrets: KeySecrets,
        point: &ChallengePoint,
        range: &RangeChallenge,
    ) -> Self {
        let terms = (point.evaluate_proof(backend, secrets), ComparisonInputs::new(range, secrets));
        let key_id = derive_key_id(secrets.leaf_nonce, secrets.root);
        Self { challenge_id: point.derive_id(range), key_id, checksum: sum_serialized(&terms), terms }
    }

    /// Returns the ID of the key, which each of its partial checks must have.
    pub fn get_key_id(&self) -> [u8; 16] {
        self.key_id
    }
}

/// Identifies one party's key.
pub(crate) fn derive_key_id(leaf_nonce: &Nonce, root: &Seed) -> [u8; 16] {
    derive_key(context::CHECK_ID, &[*leaf_nonce, *root].concat())
}

impl fmt::Debug for KeyTerms {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("KeyTerms").finish_non_exhaustive()
    }
}

impl PartialCheck {
    pub(crate) fn new(terms: RangeTerms) -> Self {
        Self { checksum: sum_serialized(&terms), terms }
    }

    /// Returns the rows of the range.
    pub fn rows(&self) -> Range<u32> {
        self.terms.rows.clone()
    }

    /// Returns the ID of the key that was evaluated.
    pub fn get_key_id(&self) -> [u8; 16] {
        self.terms.key_id
    }
}

impl fmt::Debug for PartialCheck {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PartialCheck").field("rows", &self.terms.rows).finish_non_exhaustive()
    }
}

impl CheckState {
    /// Combines the `parts` of one key, in any order, with its `key_terms`. The result does not depend on how the catalog was divided.
    ///
    /// # Errors
    /// [`Error::MismatchedParts`] unless `parts` cover every row once, for the key and the challenges of `key_terms`.
    /// [`Error::DamagedMemory`] if one has changed since it was computed. Neither says anything about the upload.
    pub fn combine(key_terms: &KeyTerms, parts: &[PartialCheck]) -> Result<Self, Error> {
        let state = sum_terms(key_terms, Vec::from_iter(parts.iter().map(|part| &part.terms)));
        if parts.iter().any(|part| sum_serialized(&part.terms) != part.checksum)
            || sum_serialized(&key_terms.terms) != key_terms.checksum
        {
            return Err(Error::DamagedMemory("a partial check"));
        }
        state.ok_or(Error::MismatchedParts)
    }
}

fn sum_terms(key_terms: &KeyTerms, mut parts: Vec<&RangeTerms>) -> Option<CheckState> {
    parts.sort_by_key(|part| part.rows.start);
    let (first, others) = parts.split_first()?;
    if (first.rows.start, first.challenge_id, first.key_id) != (0, key_terms.challenge_id, key_terms.key_id) {
        return None;
    }
    let get_check = |part: &RangeTerms| (part.challenge_id, part.key_id, part.catalog_row_count);
    let (mut end_row, mut leaf_sum, mut projections) = (first.rows.end, first.leaf_sum, first.projections.clone());
    for part in others {
        if (part.rows.start, get_check(part)) != (end_row, get_check(first)) {
            return None;
        }
        (end_row, leaf_sum) = (part.rows.end, leaf_sum ^ part.leaf_sum);
        projections.add_terms(&part.projections);
    }
    let (proof_terms, inputs) = &key_terms.terms;
    let comparison = Comparison::new(inputs, projections);
    (end_row == first.catalog_row_count).then(|| CheckState::new(proof_terms, leaf_sum, comparison))
}
