//! Blocks, domain separators, and the fixed-key AES generator that expands a node state.

use std::ops::Range;

use aes::Aes128Enc;
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use bytemuck::Pod;

use crate::slots::TABLE_COUNT;
use crate::update::LEAF_BLOCKS;

/// An AES block as a little-endian integer. A node state is a block: control bits and a seed.
pub(crate) type Block = u128;
/// The public random value that makes the AES keys of each message distinct.
pub(crate) type Nonce = [u8; 16];
/// One party's root secret.
pub(crate) type Seed = [u8; 16];
/// An expanded AES-128 key.
pub(crate) type RoundKeys<T = Block> = [T; ROUND_COUNT + 1];

pub(crate) const ROUND_COUNT: usize = 10;
pub(crate) const BLOCK_BYTES: usize = size_of::<Block>();
/// The control bits of a node state: the sign bit of 32-bit lane `table`, for each table.
pub(crate) const CONTROL_MASK: Block = spread_bits((1 << TABLE_COUNT) - 1);

/// BLAKE3 key derivation contexts, one for each use.
pub(crate) mod context {
    pub(crate) const SLOT_KEY: &str = "duet-dpf v1 slot key";
    pub(crate) const NODE_KEY: &str = "duet-dpf v1 node key";
    pub(crate) const LEAF_KEY: &str = "duet-dpf v1 leaf key";
    pub(crate) const TOP_STATES: &str = "duet-dpf v1 top states";
    pub(crate) const PROOF_SHARE: &str = "duet-dpf v1 proof share";
    pub(crate) const CHALLENGE: &str = "duet-dpf v1 challenge";
    pub(crate) const SELECTION_KEY: &str = "duet-dpf v2 selection key";
    pub(crate) const MERKLE_KEY: &str = "duet-dpf v2 Merkle key";
    pub(crate) const PERMUTATION_KEY: &str = "duet-dpf v2 permutation key";
    pub(crate) const PAYLOAD_SLOT_KEY: &str = "duet-dpf v2 payload slot key";
    pub(crate) const CHECKSUM_WEIGHTS: &str = "duet-dpf v2 checksum weights";
    pub(crate) const RANGE_SEED: &str = "duet-dpf v3 range seed";
    pub(crate) const RANGE_KEY: &str = "duet-dpf v3 range key";
    pub(crate) const RANGE_FINGERPRINT: &str = "duet-dpf v3 range fingerprint";
    pub(crate) const TRANSFER_SEED: &str = "duet-dpf v3 transfer seed";
    pub(crate) const UPLOAD_SECRET: &str = "duet-dpf v3 upload secret";
    pub(crate) const ZERO_TAG: &str = "duet-dpf v3 zero tag";
    pub(crate) const PARITY_MATRIX: &str = "duet-dpf v3 parity matrix";
    pub(crate) const PAYLOAD_MASKS: &str = "duet-dpf v3 payload masks";
    pub(crate) const ANSWER_SALT: &str = "duet-dpf v3 answer salt";
    pub(crate) const CHECK_ID: &str = "duet-dpf v3 check ID";
    pub(crate) const COMPARISON_KEY: &str = "duet-dpf v3 comparison key";
}

/// Fills `output` from the concatenation of `inputs`, with BLAKE3 in key derivation mode.
pub(crate) fn derive_bytes(context: &str, inputs: &[&[u8]], output: &mut [u8]) {
    let mut hasher = blake3::Hasher::new_derive_key(context);
    for input in inputs {
        hasher.update(input);
    }
    hasher.finalize_xof().fill(output);
}

/// Derives an AES-128 key from `input`.
pub(crate) fn derive_key(context: &str, input: &[u8]) -> [u8; 16] {
    let mut key = [0; 16];
    derive_bytes(context, &[input], &mut key);
    key
}

/// Moves bit `table` of `nibble` to the control bit of `table`.
pub(crate) const fn spread_bits(nibble: u8) -> Block {
    let nibble = nibble as Block;
    (nibble & 1) << 31 | (nibble & 2) << 62 | (nibble & 4) << 93 | (nibble & 8) << 124
}

/// Packs the control bits of `state` into a nibble; the inverse of [`spread_bits`].
pub(crate) const fn gather_bits(state: Block) -> u8 {
    let state = state & CONTROL_MASK;
    (state >> 31 & 1 | state >> 62 & 2 | state >> 93 & 4 | state >> 124 & 8) as u8
}

/// Returns the control bit of `table` as a block.
pub(crate) const fn get_control_bit(table: usize) -> Block {
    spread_bits(1 << table)
}

/// What is XORed into a state to form the AES input of each output block.
///
/// The first 16 counters differ in bytes 3, 7, 11 and 15, which lie on distinct diagonals of the AES state. The
/// update kernel relies on that to share the first two rounds between them.
const COUNTERS: [Block; LEAF_BLOCKS] = {
    let mut counters = [0; LEAF_BLOCKS];
    let mut index = 0;
    while index < LEAF_BLOCKS {
        counters[index] = if index < 16 { spread_bits(index as u8) } else { index as Block - 15 };
        let mut earlier = 0;
        while earlier < index {
            assert!(counters[earlier] != counters[index], "a repeated counter would mask two values with one block");
            earlier += 1;
        }
        index += 1;
    }
    counters
};

/// Returns the counter of output block `index`, which is below [`LEAF_BLOCKS`].
pub(crate) const fn get_counter(index: usize) -> Block {
    COUNTERS[index]
}

/// Returns the round keys of the AES-128 key that [`Cipher::derive`] uses (FIPS 197, section 5.2).
pub(crate) fn derive_round_keys(context: &str, input: &[u8]) -> RoundKeys {
    let mut round_keys = [Block::from_le_bytes(derive_key(context, input)); ROUND_COUNT + 1];
    for (round, constant) in [0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36].into_iter().enumerate() {
        let previous: [u32; 4] = bytemuck::cast(round_keys[round]);
        // With four equal columns ShiftRows has no effect, which leaves SubWord.
        let mut word = substitute_and_shift(bytemuck::cast([previous[3].rotate_right(8); 4])) as u32 ^ constant;
        round_keys[round + 1] = bytemuck::cast(previous.map(|previous_word| {
            word ^= previous_word;
            word
        }));
    }
    round_keys
}

/// Applies SubBytes and ShiftRows, which is the last AES round without its key.
pub(crate) fn substitute_and_shift(block: Block) -> Block {
    let mut bytes = block.to_le_bytes().into();
    aes::hazmat::cipher_round(&mut bytes, &aes::Block::default());
    aes::hazmat::inv_mix_columns(&mut bytes);
    Block::from_le_bytes(bytes.into())
}

/// AES-128 on [`Block`]s.
pub(crate) struct Cipher(Aes128Enc);

impl Cipher {
    pub(crate) fn new(key: &[u8; 16]) -> Self {
        Self(Aes128Enc::new(key.into()))
    }

    pub(crate) fn derive(context: &str, input: &[u8]) -> Self {
        Self::new(&derive_key(context, input))
    }

    /// Returns the elements with `indices` of the encryption of the counters from `2^64 * stream`.
    ///
    /// The size of `T` divides that of a block.
    pub(crate) fn read_stream<T: Pod>(&self, stream: u64, indices: Range<usize>) -> Vec<T> {
        let block_length = BLOCK_BYTES / size_of::<T>();
        let blocks = self.encrypt_counters(stream, indices.start / block_length..indices.end.div_ceil(block_length));
        bytemuck::cast_slice(&blocks)[indices.start % block_length..][..indices.len()].to_vec()
    }

    /// Returns the encryption of `2^64 * stream + index` for each of `indices`.
    pub(crate) fn encrypt_counters(&self, stream: u64, indices: impl Iterator<Item = usize>) -> Vec<Block> {
        let mut blocks = Vec::from_iter(indices.map(|index| Block::from(stream) << 64 | index as Block));
        self.encrypt(&mut blocks);
        blocks
    }

    pub(crate) fn encrypt(&self, blocks: &mut [Block]) {
        self.0.encrypt_blocks(aes::Block::cast_slice_from_core_mut(bytemuck::cast_slice_mut(blocks)));
    }

    /// Expands each state to `block_count` consecutive blocks, `AES(state ^ counter) ^ state`.
    pub(crate) fn expand_states(&self, states: &[Block], block_count: usize) -> Vec<Block> {
        let mut blocks = Vec::with_capacity(states.len() * block_count);
        for state in states {
            blocks.extend((0..block_count).map(|index| state ^ get_counter(index)));
        }
        self.encrypt(&mut blocks);
        for (outputs, state) in blocks.chunks_exact_mut(block_count).zip(states) {
            outputs.iter_mut().for_each(|output| *output ^= state);
        }
        blocks
    }
}
