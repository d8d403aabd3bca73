//! The operators' side of the sparsity check, and their state in both checks.
//! `docs/design/key-security.md` gives the argument.

use std::fmt;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::field::{multiply, reduce};
use crate::huge_pages::MappedBlocks;
use crate::kernels::{ComputeWeights, EvaluateProof};
use crate::memory_checksum::{sum_parts, sum_serialized, sum_words};
use crate::prg::{Block, context, derive_bytes, derive_key};
use crate::proof::DEGREE;
use crate::range::Comparison;
use crate::update::KeySecrets;
use crate::{Backend, Error, Party, RangeAnswer, RangeChallenge, RangeChoices};

/// The secret point at which proofs are tested, with its table of 8 bytes for each row of a range. Phones must never learn it.
pub struct Challenge {
    pub(crate) point: ChallengePoint,
    positions: Range<usize>,
    /// Two weights in each block.
    weights: MappedBlocks,
    /// Of the other fields, when they were derived.
    checksum: u64,
}

impl Challenge {
    pub(crate) fn derive(verify_key: &[u8; 32], rows: Range<u32>, backend: Backend) -> Self {
        let (positions, row_count) = (rows.start as usize..rows.end as usize, rows.len());
        let point = ChallengePoint::derive(verify_key);
        let mut weights = MappedBlocks::default();
        let row_weights = &mut bytemuck::cast_slice_mut(weights.reserve(row_count.div_ceil(2)))[..row_count];
        backend.run_kernel(ComputeWeights { point: point.powers[1], first_row: positions.start, weights: row_weights });
        let challenge = Self { point, positions: positions.clone(), weights, checksum: 0 };
        Self { checksum: challenge.compute_checksum(challenge.sum_weights(positions)), ..challenge }
    }

    /// Returns the checksum of the weights of `positions`, which start at an even one.
    pub(crate) fn sum_weights(&self, positions: Range<usize>) -> u64 {
        sum_words(bytemuck::cast_slice(&self.get_weight_pairs(positions.start)[..positions.len().div_ceil(2)]))
    }

    /// `weight_sum` is the wrapping sum of [`sum_weights`](Self::sum_weights) over the range.
    pub(crate) fn is_intact(&self, weight_sum: u64) -> bool {
        self.compute_checksum(weight_sum) == self.checksum
    }

    fn compute_checksum(&self, weight_sum: u64) -> u64 {
        sum_parts([&[self.point.folding_coefficient, weight_sum][..], &self.point.powers].map(bytemuck::cast_slice))
    }

    /// Returns the challenge's arrays, so that a test can simulate a hardware error.
    #[cfg(test)]
    pub(crate) fn list_arrays_mut(&mut self) -> [&mut [u8]; 2] {
        let weights = bytemuck::cast_slice_mut(&mut self.weights[..self.positions.len().div_ceil(2)]);
        [bytemuck::cast_slice_mut(&mut self.point.powers), weights]
    }

    pub(crate) fn get_rows(&self) -> Range<u32> {
        self.positions.start as u32..self.positions.end as u32
    }

    /// Returns `1 / (z - position)` for each two sibling leaves from `first_position`. A last leaf beyond the catalog has
    /// the weight zero.
    pub(crate) fn get_weight_pairs(&self, first_position: usize) -> &[[u64; 2]] {
        bytemuck::cast_slice(
            &self.weights[(first_position - self.positions.start) / 2..self.positions.len().div_ceil(2)],
        )
    }

    /// `leaf_sums` are the unreduced sums of the low and the high halves of the leaf states times their weights,
    /// with the terms that the proof's `sibling_products` cancels.
    pub(crate) fn fold_leaf_sums(&self, leaf_sums: [Block; 2]) -> u64 {
        self.point.fold_halves(leaf_sums.map(reduce))
    }
}

/// The part of a [`Challenge`] that depends on no row.
pub(crate) struct ChallengePoint {
    /// Combines the low and the high half of a state.
    folding_coefficient: u64,
    /// The point `z` to the powers 0 through [`DEGREE`].
    powers: Vec<u64>,
}

impl ChallengePoint {
    pub(crate) fn derive(verify_key: &[u8; 32]) -> Self {
        let mut elements = [0_u64; 2];
        derive_bytes(context::CHALLENGE, &[verify_key], bytemuck::bytes_of_mut(&mut elements));
        // The top bit keeps the point distinct from every row index.
        let point = elements[0] | 1 << 63;
        let powers = std::iter::successors(Some(1), |&power| Some(multiply(power, point))).take(DEGREE + 1).collect();
        Self { folding_coefficient: elements[1], powers }
    }

    /// Identifies this challenge together with `range_challenge`.
    pub(crate) fn derive_id(&self, range_challenge: &RangeChallenge) -> [u8; 16] {
        let elements = [self.powers[1], self.folding_coefficient];
        derive_key(context::CHECK_ID, &[bytemuck::bytes_of(&elements), &range_challenge.get_fingerprint()].concat())
    }

    pub(crate) fn evaluate_proof(&self, backend: Backend, secrets: KeySecrets) -> ProofTerms {
        let (is_leader, proof) = (secrets.party == Party::Leader, &secrets.load_proof());
        let (numerators, denominator) = backend.run_kernel(EvaluateProof { proof, powers: &self.powers });
        let (leading_term, triple) = (if is_leader { self.powers[DEGREE] } else { 0 }, proof.triple);
        let masked_factors =
            [self.fold_halves(proof.sibling_products) ^ triple[0], denominator ^ leading_term ^ triple[1]];
        ProofTerms { is_leader, masked_factors, numerator: self.fold_halves(numerators), triple }
    }

    fn fold_halves(&self, [low, high]: [u64; 2]) -> u64 {
        low ^ multiply(self.folding_coefficient, high)
    }
}

impl fmt::Debug for Challenge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Challenge").field("positions", &self.positions).finish_non_exhaustive()
    }
}

/// The fields of a [`CheckState`] in the sparsity check, without the sum over the leaves.
#[derive(BorshSerialize)]
pub(crate) struct ProofTerms {
    is_leader: bool,
    masked_factors: [u64; 2],
    numerator: u64,
    triple: [u64; 3],
}

/// One operator's state in both checks of one key. It is secret, and must not leave its operator.
///
/// The sparsity check tests `sum * denominator = numerator` on XOR shares. The operators exchange
/// [`opening`](Self::opening)s, and the key is well-formed if and only if their results of [`finish`](Self::finish) are equal.
///
/// In the range check the helper calls [`create_choices`](Self::create_choices), the leader
/// [`answer_choices`](Self::answer_choices), and the helper [`verify_answer`](Self::verify_answer).
///
/// Every message is a function of the key, the challenges and the other operator's message. Call
/// [`verify_checksum`](Self::verify_checksum) between computing a message and sending it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct CheckState {
    is_leader: bool,
    /// Shares of the sum and of the denominator, masked with the triple's first two elements.
    masked_factors: [u64; 2],
    numerator: u64,
    triple: [u64; 3],
    comparison: Comparison,
    /// Of the other fields, when they were computed.
    checksum: u64,
}

impl CheckState {
    /// `leaf_sum` is the sum of [`Challenge::fold_leaf_sums`] over all ranges.
    pub(crate) fn new(terms: &ProofTerms, leaf_sum: u64, comparison: Comparison) -> Self {
        let ProofTerms { is_leader, masked_factors: [sum, denominator], numerator, triple } = *terms;
        let state = Self {
            is_leader,
            masked_factors: [sum ^ leaf_sum, denominator],
            numerator,
            triple,
            comparison,
            checksum: 0,
        };
        Self { checksum: state.compute_checksum(), ..state }
    }

    /// Fails if the state has changed in memory. Its messages would then differ from those of a retry under the same masks.
    pub fn verify_checksum(&self) -> Result<(), Error> {
        (self.compute_checksum() == self.checksum).then_some(()).ok_or(Error::DamagedMemory("a check's state"))
    }

    fn compute_checksum(&self) -> u64 {
        sum_serialized(&(self.is_leader, self.masked_factors, self.numerator, self.triple, &self.comparison))
    }

    /// Returns the message for the other operator.
    pub fn opening(&self) -> [u8; 16] {
        bytemuck::cast(self.masked_factors)
    }

    /// Returns this operator's output share, given the other operator's opening.
    pub fn finish(&self, peer_opening: &[u8; 16]) -> [u8; 8] {
        let peer_factors: [u64; 2] = bytemuck::cast(*peer_opening);
        let [masked_sum, masked_denominator] = [0, 1].map(|index| self.masked_factors[index] ^ peer_factors[index]);
        let public_term = if self.is_leader { multiply(masked_sum, masked_denominator) } else { 0 };
        let [a, b, c] = self.triple;
        (public_term ^ multiply(masked_sum, b) ^ multiply(masked_denominator, a) ^ c ^ self.numerator).to_le_bytes()
    }

    /// Returns the helper's message in the range check.
    pub fn create_choices(&self) -> RangeChoices {
        self.comparison.create_choices()
    }

    /// Returns the leader's message in the range check. An error says nothing about the upload.
    pub fn answer_choices(&self, choices: &RangeChoices) -> Result<RangeAnswer, Error> {
        self.comparison.answer_choices(choices)
    }

    /// Returns, at the helper, whether the upload is in range.
    pub fn verify_answer(&self, answer: &RangeAnswer) -> bool {
        self.comparison.verify_answer(answer)
    }
}

impl fmt::Debug for CheckState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CheckState").finish_non_exhaustive()
    }
}
