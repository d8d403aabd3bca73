//! The private test that each of the helper's quotients is the leader's, or the one before it.
//!
//! For each projection the helper receives one of three messages, which its quotient's residue selects. The leader masks
//! two of them with the labels of the two quotients that it accepts, and makes the third random. A helper that selects
//! other messages can therefore test only one guess. The messages add up to one tag for the upload.

use std::fmt;
use std::hint::black_box;

use borsh::{BorshDeserialize, BorshSerialize};

use super::limits::RESIDUE_COUNT;
use super::projections::Projections;
use super::transfers::{
    TransferKey, TransferSeed, derive_transfer_seed, expand_helper_keys, expand_key_indices, expand_keys,
};
use super::{RangeChallenge, RangeLimits};
use crate::error::check_length;
use crate::prg::{Block, Cipher, context, derive_bytes};
use crate::update::KeySecrets;
use crate::{Error, Party};

const MODULUS: u32 = RESIDUE_COUNT as u32;
const CHOICE_BITS: usize = 2;
const CHOICES_PER_BYTE: usize = 8 / CHOICE_BITS;

/// The helper's message in the range check of one key.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeChoices {
    /// See [`RangeChallenge::get_fingerprint`].
    fingerprint: [u8; 16],
    /// For each projection, the helper's residue minus the index of its key.
    shifts: Vec<u8>,
}

/// The leader's answer to [`RangeChoices`].
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeAnswer {
    /// A keyed hash of the leader's state, so that the answers from two states share no pad.
    salt: [u8; 16],
    /// For each projection, the encrypted messages of the residues 1 and 2. That of the residue 0 is zero.
    ciphertexts: Vec<[u32; RESIDUE_COUNT - 1]>,
    tag: u32,
}

/// One operator's state in the range check of one key. A challenge without limits has no quotients.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Comparison {
    fingerprint: [u8; 16],
    /// Both operators know it, and the phone does not.
    upload_secret: [u8; 32],
    /// A hash of this operator's shares of the sums that must be zero.
    zero_tag: u32,
    transfer_seed: TransferSeed,
    quotients: Vec<u32>,
    /// At the leader, the quotient before each of `quotients`.
    previous_quotients: Vec<u32>,
    /// At the leader, the offset of each transfer's keys.
    key_offsets: Vec<TransferKey>,
}

/// The two uses of a comparison's cipher.
#[derive(Clone, Copy)]
enum Domain {
    Pad = 0,
    Label = 1,
}

/// The inputs of a [`Comparison`] that depend on no leaf.
#[derive(Clone, BorshSerialize)]
pub(crate) struct ComparisonInputs {
    is_leader: bool,
    limits: Option<RangeLimits>,
    embedding_factor: u32,
    fingerprint: [u8; 16],
    upload_secret: [u8; 32],
    transfer_seed: TransferSeed,
    key_offsets: Vec<TransferKey>,
}

impl ComparisonInputs {
    pub(crate) fn new(challenge: &RangeChallenge, key: KeySecrets) -> Self {
        let (mut upload_secret, is_leader) = ([0; 32], key.party == Party::Leader);
        derive_bytes(context::UPLOAD_SECRET, &[&challenge.seed, key.leaf_nonce], &mut upload_secret);
        let key_offsets = if is_leader && challenge.has_limits() { key.get_transfer_offsets() } else { &[] };
        Self {
            is_leader,
            limits: challenge.limits,
            embedding_factor: challenge.get_embedding_factor(),
            fingerprint: challenge.get_fingerprint(),
            upload_secret,
            transfer_seed: derive_transfer_seed(key.leaf_nonce, key.root),
            key_offsets: bytemuck::pod_collect_to_vec(key_offsets),
        }
    }
}

impl Comparison {
    pub(crate) fn new(
        inputs: &ComparisonInputs,
        Projections { values: mut quotients, zero_sums }: Projections,
    ) -> Self {
        let ComparisonInputs {
            is_leader,
            limits,
            embedding_factor,
            fingerprint,
            upload_secret,
            transfer_seed,
            key_offsets,
        } = inputs.clone();
        let (mut zero_tag, mut previous_quotients) = (0_u32, Vec::new());
        if let Some(limits) = limits {
            let inputs = [&upload_secret, bytemuck::cast_slice(&zero_sums)];
            derive_bytes(context::ZERO_TAG, &inputs, bytemuck::bytes_of_mut(&mut zero_tag));
            for (value, interval) in quotients.iter_mut().zip(limits.list_intervals(embedding_factor)) {
                *value = interval.compute_quotient(value.wrapping_sub(if is_leader { interval.start } else { 0 }));
                previous_quotients.extend(is_leader.then(|| interval.decrement_quotient(*value)));
            }
        }
        Self { fingerprint, upload_secret, zero_tag, transfer_seed, quotients, previous_quotients, key_offsets }
    }

    pub(crate) fn create_choices(&self) -> RangeChoices {
        let mut shifts = vec![0; self.quotients.len().div_ceil(CHOICES_PER_BYTE)];
        let key_indices = expand_key_indices(&self.transfer_seed);
        for (index, (quotient, key_index)) in self.quotients.iter().zip(key_indices).enumerate() {
            let shift = (quotient % MODULUS + MODULUS - key_index) % MODULUS;
            shifts[index / CHOICES_PER_BYTE] |= (shift as u8) << (index % CHOICES_PER_BYTE * CHOICE_BITS);
        }
        RangeChoices { fingerprint: self.fingerprint, shifts }
    }

    pub(crate) fn answer_choices(&self, choices: &RangeChoices) -> Result<RangeAnswer, Error> {
        if choices.fingerprint != self.fingerprint {
            return Err(Error::ChallengeMismatch);
        }
        check_length("choice list", &choices.shifts, self.quotients.len().div_ceil(CHOICES_PER_BYTE))?;
        let keys = expand_keys(&self.transfer_seed, &self.key_offsets);
        let transfers = self.quotients.iter().zip(&self.previous_quotients).zip(keys);
        // For each projection and residue, the inputs of the pad and of the label.
        let mut blocks: Vec<[[Block; 2]; RESIDUE_COUNT]> = Vec::with_capacity(self.quotients.len());
        for (index, ((&quotient, &previous_quotient), keys)) in transfers.enumerate() {
            let shift =
                usize::from(choices.shifts[index / CHOICES_PER_BYTE] >> (index % CHOICES_PER_BYTE * CHOICE_BITS))
                    % (1 << CHOICE_BITS);
            blocks.push(std::array::from_fn(|residue| {
                let value = [quotient, previous_quotient].into_iter().fold(keys[RESIDUE_COUNT], |value, accepted| {
                    value ^ (value ^ u64::from(accepted)) & create_residue_mask(accepted, residue)
                });
                let key = keys[(residue + RESIDUE_COUNT - shift) % RESIDUE_COUNT];
                [create_input(Domain::Pad, index, key), create_input(Domain::Label, index, value)]
            }));
        }
        let salt = self.derive_salt();
        self.derive_cipher(choices, &salt).encrypt(blocks.as_flattened_mut().as_flattened_mut());
        let mut answer = RangeAnswer { salt, ciphertexts: Vec::with_capacity(blocks.len()), tag: self.zero_tag };
        for blocks in blocks {
            let [first, second, third] = blocks.map(|[pad, label]| (pad ^ label) as u32);
            answer.ciphertexts.push([first ^ second, first ^ third]);
            answer.tag ^= first;
        }
        Ok(answer)
    }

    pub(crate) fn verify_answer(&self, answer: &RangeAnswer) -> bool {
        let (mut blocks, mut tag) = (Vec::with_capacity(2 * self.quotients.len()), self.zero_tag);
        let transfers = self.quotients.iter().zip(expand_helper_keys(&self.transfer_seed)).zip(&answer.ciphertexts);
        for (index, ((&quotient, key), ciphertexts)) in transfers.enumerate() {
            blocks.extend([create_input(Domain::Pad, index, key), create_input(Domain::Label, index, quotient.into())]);
            for (residue, ciphertext) in (1..).zip(ciphertexts) {
                tag ^= ciphertext & create_residue_mask(quotient, residue) as u32;
            }
        }
        self.derive_cipher(&self.create_choices(), &answer.salt).encrypt(&mut blocks);
        let tag = blocks.into_iter().fold(tag, |tag, block| tag ^ block as u32);
        answer.ciphertexts.len() == self.quotients.len() && tag == answer.tag
    }

    fn derive_salt(&self) -> [u8; 16] {
        let (mut salt, quotients) = ([0; 16], bytemuck::cast_slice(&self.quotients));
        derive_bytes(context::ANSWER_SALT, &[&self.transfer_seed, &self.zero_tag.to_le_bytes(), quotients], &mut salt);
        salt
    }

    /// Binds the pads and the labels to both operators' inputs, so that different answers are independent.
    fn derive_cipher(&self, choices: &RangeChoices, salt: &[u8; 16]) -> Cipher {
        Cipher::derive(context::COMPARISON_KEY, &[&self.upload_secret[..], &choices.shifts, salt].concat())
    }
}

impl RangeChoices {
    /// Returns the [fingerprint](RangeChallenge::get_fingerprint) of the helper's challenge.
    pub fn get_fingerprint(&self) -> [u8; 16] {
        self.fingerprint
    }
}

impl fmt::Debug for RangeChoices {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RangeChoices").finish_non_exhaustive()
    }
}

impl fmt::Debug for RangeAnswer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RangeAnswer").finish_non_exhaustive()
    }
}

fn create_input(domain: Domain, index: usize, value: u64) -> Block {
    (domain as Block) << 96 | (index as Block) << 64 | Block::from(value)
}

/// Returns all ones if `quotient` has `residue`, and zero otherwise.
fn create_residue_mask(quotient: u32, residue: usize) -> u64 {
    // The barrier keeps the optimizer from turning a selection by this mask into a branch.
    black_box(u64::from((quotient % MODULUS) as usize == residue).wrapping_neg())
}
