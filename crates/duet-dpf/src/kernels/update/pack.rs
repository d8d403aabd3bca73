//! Interleaves the wire encodings of a group of keys, block by block.

use super::expand::{GroupCipher, Source, WINDOW_VECTORS};
use crate::Backend;
use crate::kernels::vector::MAX_WIDTH;
use crate::kernels::{Kernel, Vector};
use crate::prg::{BLOCK_BYTES, Block, ROUND_COUNT, RoundKeys, get_counter};
use crate::slots::SLOT_COUNT;
use crate::tree::{Arity, Shape, decode_top_states, decode_word};
use crate::update::{HEAD_BLOCK, LEAF_BLOCKS, PAYLOAD_BYTES, TAIL_BLOCK, UpdateKey};

/// The node cipher and the leaf cipher.
const CIPHER_VECTORS: usize = 2 * size_of::<GroupCipher<u8>>();
/// After a zero first key, these round keys encrypt zero to zero, because the S-box maps 0 to 0x63.
const ABSENT_ROUND_KEY: Block = Block::from_le_bytes([0x63; BLOCK_BYTES]);

/// The order of a packed group's vectors: the ciphers, the top states, the words of each level, and the payloads.
pub(crate) struct GroupFormat<'a> {
    shape: &'a Shape,
    key_count: usize,
    /// The first vector of the words that the nodes of each level apply. Those of the leaves are the payloads.
    word_offsets: Vec<usize>,
    vector_count: usize,
}

impl<'a> GroupFormat<'a> {
    pub(crate) fn new(shape: &'a Shape, backend: Backend) -> Self {
        let (mut word_offsets, mut vector_count) = (Vec::new(), CIPHER_VECTORS + shape.get_word_layout(0).0);
        for word_blocks in shape.get_arities().iter().map(|arity| arity.child_count()).chain([LEAF_BLOCKS]) {
            // Words start on a cache line at every vector width.
            word_offsets.push(vector_count.next_multiple_of(MAX_WIDTH));
            vector_count = vector_count.next_multiple_of(MAX_WIDTH) + SLOT_COUNT * word_blocks;
        }
        Self { shape, key_count: backend.run_kernel(GetWidth), word_offsets, vector_count }
    }

    pub(super) fn count_group_vectors(&self) -> usize {
        self.vector_count
    }

    /// Returns the first vector of the words that the nodes or the leaves of `level` apply.
    pub(super) fn locate_words(&self, level: usize) -> usize {
        self.word_offsets[level]
    }

    /// Returns the number of keys in a full group.
    pub(crate) fn get_key_count(&self) -> usize {
        self.key_count
    }

    pub(crate) fn count_group_blocks(&self) -> usize {
        self.vector_count * self.key_count
    }

    /// Returns the size of the buffer for `key_count` keys, which extends one window beyond the last group.
    pub(crate) fn count_batch_blocks(&self, key_count: usize) -> usize {
        key_count.div_ceil(self.key_count) * self.count_group_blocks() + WINDOW_VECTORS * self.key_count
    }

    #[inline(always)]
    pub(super) fn get_arity(&self, level: usize) -> Arity {
        self.shape.get_arities()[level]
    }

    #[inline(always)]
    pub(super) fn get_top_states<'b, V>(&self, group: &'b [V]) -> &'b [V] {
        &group[CIPHER_VECTORS..]
    }

    /// Returns the source of the nodes or leaves of `level`.
    #[inline(always)]
    pub(super) fn create_node_source<'b, V: Vector>(
        &self,
        group: &'b [V],
        level: usize,
        states: &'b [V],
    ) -> Source<'b, V> {
        let ciphers: &[GroupCipher<V>] = bytemuck::cast_slice(&group[..CIPHER_VECTORS]);
        Source {
            cipher: &ciphers[usize::from(level + 1 == self.word_offsets.len())],
            states: states.first_chunk().expect("states is a whole window"),
            words: group[self.word_offsets[level]..].first_chunk().expect("a window follows the last group"),
        }
    }

    #[inline(always)]
    pub(super) fn create_leaf_source<'b, V: Vector>(&self, group: &'b [V], states: &'b [V]) -> Source<'b, V> {
        self.create_node_source(group, self.word_offsets.len() - 1, states)
    }
}

struct GetWidth;

impl Kernel for GetWidth {
    type Output = usize;

    #[inline(always)]
    fn run<V: Vector>(self) -> usize {
        V::WIDTH
    }
}

/// Fills `group` from `keys`, of which there may be fewer than a vector has blocks.
///
/// An absent key gets zero states, and ciphers that expand zero to zero. It thus selects no word and adds nothing.
pub(crate) struct PackKeys<'a> {
    pub(crate) format: &'a GroupFormat<'a>,
    pub(crate) keys: &'a [&'a UpdateKey],
    pub(crate) group: &'a mut [Block],
}

impl Kernel for PackKeys<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self { format: GroupFormat { shape, word_offsets, .. }, keys, group } = self;
        let ciphers = [
            pack_cipher::<V>(UpdateKey::derive_node_keys, keys, 0),
            pack_cipher::<V>(UpdateKey::derive_leaf_keys, keys, HEAD_BLOCK),
        ];
        group[..CIPHER_VECTORS * V::WIDTH].copy_from_slice(bytemuck::cast_slice(&ciphers));

        let top_states = &mut group[CIPHER_VECTORS * V::WIDTH..word_offsets[0] * V::WIDTH];
        top_states.fill(0);
        for (index, key) in keys.iter().enumerate() {
            assert!(key.get_tree().len() == shape.encoded_bytes(), "a key was decoded for another catalog");
            let states = decode_top_states(shape, key.party, key.get_nonce(), key.get_root(), key.get_tree());
            for (vector, state) in top_states.chunks_exact_mut(V::WIDTH).zip(states) {
                vector[index] = state;
            }
        }

        for (level, &offset) in word_offsets.iter().enumerate() {
            let words = &mut group[offset * V::WIDTH..];
            let list_words = || keys.iter().map(|key| &key.get_tree()[shape.locate_words(level + 1)]).collect();
            match shape.get_arities().get(level) {
                Some(arity @ Arity::Two) => pack_words::<V, 2>(list_words(), arity.word_bytes(), decode_word, 0, words),
                Some(arity @ Arity::Four) => {
                    pack_words::<V, 4>(list_words(), arity.word_bytes(), decode_word, 0, words)
                }
                None => {
                    let payloads = keys.iter().map(|key| key.get_payloads()).collect();
                    pack_words::<V, LEAF_BLOCKS>(payloads, PAYLOAD_BYTES, decode_payload, HEAD_BLOCK, words);
                }
            }
        }
    }
}

#[inline(always)]
fn pack_cipher<V: Vector>(
    derive_keys: fn(&UpdateKey) -> RoundKeys,
    keys: &[&UpdateKey],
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
    skewed_blocks: usize,
    output: &mut [Block],
) {
    for (slot, vectors) in output.chunks_exact_mut(BLOCKS * V::WIDTH).take(SLOT_COUNT).enumerate() {
        for (index, encoding) in encodings.iter().enumerate().take(V::WIDTH) {
            let word = decode(&encoding[slot * word_bytes..][..word_bytes]);
            for block in 0..BLOCKS {
                vectors[skew_block(block, index, skewed_blocks) * V::WIDTH + index] = word[block];
            }
        }
    }
}

/// Returns the vector that holds `block` of a group's key `key_index`.
///
/// The planes of a leaf are **skewed**: the keys in one vector compute different blocks, which are added to different totals.
#[inline(always)]
fn skew_block(block: usize, key_index: usize, skewed_blocks: usize) -> usize {
    if block < skewed_blocks { block ^ key_index } else { block }
}

#[inline(always)]
fn decode_payload(bytes: &[u8]) -> [Block; LEAF_BLOCKS] {
    let (blocks, tail) = bytes.as_chunks();
    std::array::from_fn(|index| match index {
        TAIL_BLOCK => bytemuck::pod_read_unaligned::<u64>(tail).into(),
        _ => Block::from_le_bytes(blocks[index]),
    })
}
