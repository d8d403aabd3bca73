//! Interleaves the wire encodings of a group of keys, block by block.

use super::expand::GroupCipher;
use super::format::{CIPHER_VECTORS, GroupFormat, KeyKind};
use crate::Party;
use crate::fetch::{SELECTION_BLOCKS, SELECTION_BYTES};
use crate::kernels::vector::{MAX_WIDTH, SIDE_BLOCKS};
use crate::kernels::{Kernel, Vector};
use crate::prg::{BLOCK_BYTES, Block, Nonce, ROUND_COUNT, RoundKeys, Seed, context, derive_round_keys, get_counter};
use crate::slots::TABLE_SIZE;
use crate::tree::{Arity, decode_top_states, decode_word};
use crate::update::{HEAD_BLOCK, LEAF_BLOCKS, PAYLOAD_BYTES, PLANE_BLOCKS};

/// After a zero first key, these round keys encrypt zero to zero, because the S-box maps 0 to 0x63.
const ABSENT_ROUND_KEY: Block = Block::from_le_bytes([0x63; BLOCK_BYTES]);

/// One party's fetch key or update key.
pub(crate) struct KeyParts<'a> {
    pub(crate) party: Party,
    pub(crate) nonce: &'a Nonce,
    pub(crate) root: &'a Seed,
    pub(crate) tree: &'a [u8],
    pub(crate) leaf_keys: RoundKeys,
    /// The selection words or the payloads.
    pub(crate) leaf_words: &'a [u8],
    pub(crate) is_version_2: bool,
}

/// Where the blocks of the leaves' planes are in the vectors of a payload.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PlaneOrder {
    /// A vector has a block of each key. Neighboring keys have different blocks, which are added to different totals.
    Skewed,
    /// Each key has consecutive vectors, in the order of [`locate_plane_block`].
    ByKey,
}

/// Returns the index of `block` among a key's planes in [`PlaneOrder::ByKey`]: first those of lanes 0 to 31, then the others.
#[inline(always)]
pub(super) fn locate_plane_block(block: usize) -> usize {
    let (plane, side) = (block / PLANE_BLOCKS, block % PLANE_BLOCKS / 2);
    side * SIDE_BLOCKS + 2 * plane + block % 2
}

/// Fills `group` from `keys`, of which there may be fewer than a vector has blocks.
///
/// An absent key gets zero states, and ciphers that expand zero to zero. It thus adds nothing.
pub(crate) struct PackKeys<'a> {
    pub(crate) format: &'a GroupFormat<'a>,
    pub(crate) keys: &'a [KeyParts<'a>],
    /// Only update keys have planes.
    pub(crate) plane_order: PlaneOrder,
    pub(crate) group: &'a mut [Block],
}

impl Kernel for PackKeys<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self { format: GroupFormat { kind, shape, word_offsets, .. }, keys, plane_order, group } = self;
        let skewed_blocks = match kind {
            KeyKind::Fetch => 0,
            KeyKind::Update => HEAD_BLOCK,
        };
        let ciphers = [
            pack_cipher::<V>(|key| derive_round_keys(context::NODE_KEY, key.nonce), keys, 0),
            pack_cipher::<V>(|key| key.leaf_keys, keys, skewed_blocks),
        ];
        group[..CIPHER_VECTORS * V::WIDTH].copy_from_slice(bytemuck::cast_slice(&ciphers));

        let top_states = &mut group[CIPHER_VECTORS * V::WIDTH..word_offsets[0] * V::WIDTH];
        top_states.fill(0);
        for (index, key) in keys.iter().enumerate() {
            assert!(key.tree.len() == shape.encoded_bytes(), "a key was decoded for another catalog");
            let states = decode_top_states(shape, key.party, key.nonce, key.root, key.tree);
            for (vector, state) in top_states.chunks_exact_mut(V::WIDTH).zip(states) {
                vector[index] = state;
            }
        }

        for (level, &offset) in word_offsets.iter().enumerate() {
            let words = &mut group[offset * V::WIDTH..];
            let arity = shape.get_arities().get(level);
            let encodings = Vec::from_iter(keys.iter().map(|key| match arity {
                Some(_) => &key.tree[shape.locate_words(level + 1)],
                None => key.leaf_words,
            }));
            let locate_block = |block: usize, key: usize| block * V::WIDTH + key;
            match (arity, kind) {
                (Some(arity @ Arity::Two), _) => {
                    pack_words::<V, 2>(encodings, arity.word_bytes(), decode_word, locate_block, words)
                }
                (Some(arity @ Arity::Four), _) => {
                    pack_words::<V, 4>(encodings, arity.word_bytes(), decode_word, locate_block, words)
                }
                (None, KeyKind::Fetch) => {
                    pack_words::<V, SELECTION_BLOCKS>(encodings, SELECTION_BYTES, pad_word, locate_block, words);
                }
                (None, KeyKind::Update) => {
                    pack_payloads(encodings, ciphers[1].round_keys[ROUND_COUNT], plane_order, words)
                }
            }
        }
    }
}

/// A leaf applies exactly one payload of the first two tables, so those absorb the last round key `last_key`.
#[inline(always)]
fn pack_payloads<V: Vector>(encodings: Vec<&[u8]>, last_key: V, order: PlaneOrder, output: &mut [Block]) {
    let locate_block = |block: usize, key: usize| match order {
        PlaneOrder::ByKey if block < HEAD_BLOCK => key * HEAD_BLOCK + locate_plane_block(block),
        _ => skew_block(block, key, HEAD_BLOCK) * V::WIDTH + key,
    };
    let (first_payload, payloads) = output.split_at_mut(LEAF_BLOCKS * V::WIDTH);
    // The first and the last payload are zero, and so are all those of an absent key.
    let zero_start = if encodings.len() < V::WIDTH { 0 } else { payloads.len() - first_payload.len() };
    first_payload.fill(0);
    payloads[zero_start..].fill(0);
    pack_words::<V, LEAF_BLOCKS>(encodings, PAYLOAD_BYTES, pad_word, locate_block, payloads);
    let (mut last_keys, blocks) = ([V::zeroed(); LEAF_BLOCKS], last_key.to_blocks());
    for index in 0..LEAF_BLOCKS * V::WIDTH {
        let (block, key) = (index / V::WIDTH, index % V::WIDTH);
        bytemuck::cast_slice_mut(&mut last_keys)[locate_block(block, key)] = blocks[key];
    }
    for payload in &mut bytemuck::cast_slice_mut::<_, V>(output).as_chunks_mut::<LEAF_BLOCKS>().0[..2 * TABLE_SIZE] {
        for vector in 0..LEAF_BLOCKS {
            payload[vector] = payload[vector].xor(last_keys[vector]);
        }
    }
}

#[inline(always)]
fn pack_cipher<V: Vector>(
    derive_keys: fn(&KeyParts) -> RoundKeys,
    keys: &[KeyParts],
    skewed_blocks: usize,
) -> GroupCipher<V> {
    let mut round_keys = [[ABSENT_ROUND_KEY; MAX_WIDTH]; ROUND_COUNT + 1];
    round_keys[0] = [0; MAX_WIDTH];
    for (index, key) in keys.iter().enumerate() {
        for (blocks, round_key) in round_keys.iter_mut().zip(derive_keys(key)) {
            blocks[index] = round_key;
        }
    }
    let mut cipher: GroupCipher<V> = bytemuck::Zeroable::zeroed();
    for round in 0..=ROUND_COUNT {
        cipher.round_keys[round] = V::load(&round_keys[round]);
    }
    let mut version_2_masks = [0; MAX_WIDTH];
    for (mask, key) in version_2_masks.iter_mut().zip(keys) {
        *mask = if key.is_version_2 { Block::MAX } else { 0 };
    }
    cipher.version_2_mask = V::load(&version_2_masks);
    for block in 0..LEAF_BLOCKS {
        let mut counters = [0; MAX_WIDTH];
        for index in 0..keys.len() {
            counters[index] = get_counter(skew_block(block, index, skewed_blocks));
        }
        cipher.input_masks[block] = V::load(&counters).start_aes(cipher.round_keys[0]);
    }
    cipher
}

/// Writes `BLOCKS` vectors for each slot. `encodings` has the words of each key, of `word_bytes` bytes each.
#[inline(always)]
fn pack_words<V: Vector, const BLOCKS: usize>(
    encodings: Vec<&[u8]>,
    word_bytes: usize,
    decode: impl Fn(&[u8]) -> [Block; BLOCKS],
    locate_block: impl Fn(usize, usize) -> usize,
    output: &mut [Block],
) {
    for (slot, vectors) in output.chunks_exact_mut(BLOCKS * V::WIDTH).take(encodings[0].len() / word_bytes).enumerate()
    {
        for (index, encoding) in encodings.iter().enumerate().take(V::WIDTH) {
            let word = decode(&encoding[slot * word_bytes..][..word_bytes]);
            for block in 0..BLOCKS {
                vectors[locate_block(block, index)] = word[block];
            }
        }
    }
}

/// Returns the vector that holds `block` of a group's key `key_index`, in [`PlaneOrder::Skewed`].
#[inline(always)]
fn skew_block(block: usize, key_index: usize, skewed_blocks: usize) -> usize {
    if block < skewed_blocks { block ^ (key_index % 2) } else { block }
}

#[inline(always)]
fn pad_word<const BLOCKS: usize>(bytes: &[u8]) -> [Block; BLOCKS] {
    let mut blocks = [0; BLOCKS];
    bytemuck::cast_slice_mut(&mut blocks)[..bytes.len()].copy_from_slice(bytes);
    blocks
}
