//! The step that all levels and all widths share: expand a few nodes to 8 to 10 vectors, and apply the selected words.

use bytemuck::{Pod, Zeroable};

use crate::kernels::vector::{Vector, unroll};
use crate::prg::{ROUND_COUNT, RoundKeys};
use crate::slots::{Candidates, TABLE_COUNT};
use crate::tree::Arity;
use crate::update::LEAF_BLOCKS;

/// The fewest vectors that are encrypted together: the latency of an AES round times the number of AES units.
pub(super) const GROUP_VECTORS: usize = 8;
/// An offset counts eighths of a vector, which is the largest unit that an x86 address scales by at no cost.
const OFFSETS_PER_VECTOR: usize = 8;
/// Vectors that any offset can reach. Buffers are this long, so that reading through an entry needs no bounds check.
pub(super) const WINDOW_VECTORS: usize = (1 << u16::BITS) / OFFSETS_PER_VECTOR + LEAF_BLOCKS + 2;

/// A node or a leaf: the offsets of its state and of its word in each table.
#[derive(Clone, Copy)]
pub(crate) struct Entry {
    state: u16,
    words: [u16; TABLE_COUNT],
}

impl Entry {
    /// The node's level has `word_blocks` blocks in each slot.
    #[inline]
    pub(crate) fn new(state_index: usize, candidates: Candidates, word_blocks: usize) -> Self {
        let get_offset = |index: usize| (index * OFFSETS_PER_VECTOR) as u16;
        let words = std::array::from_fn(|table| get_offset(candidates.get_slot(table) * word_blocks));
        Self { state: get_offset(state_index), words }
    }

    /// Returns the entry whose words start at the correction of child `child`.
    #[inline]
    pub(crate) fn select_child(self, child: usize) -> Self {
        Self { words: self.words.map(|offset| offset.wrapping_add((child * OFFSETS_PER_VECTOR) as u16)), ..self }
    }

    /// Returns the first vector of each of the node's words, within those of its level.
    #[inline]
    pub(super) fn locate_words(&self) -> [usize; TABLE_COUNT] {
        self.words.map(|offset| usize::from(offset) / OFFSETS_PER_VECTOR)
    }
}

/// One AES key for each key of a group.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct GroupCipher<V> {
    pub(super) round_keys: RoundKeys<V>,
    /// For each output block, what is XORed into a state before the first round: the counter, and the first round key.
    pub(super) input_masks: [V; LEAF_BLOCKS],
}

// SAFETY: the fields are arrays of one `Pod` type, so there is no padding.
unsafe impl<V: Pod> Zeroable for GroupCipher<V> {}
// SAFETY: as for `Zeroable`.
unsafe impl<V: Pod> Pod for GroupCipher<V> {}

/// What the entries of one level refer to.
pub(super) struct Source<'a, V> {
    pub(super) cipher: &'a GroupCipher<V>,
    pub(super) states: &'a [V; WINDOW_VECTORS],
    pub(super) words: &'a [V; WINDOW_VECTORS],
}

/// Repeats `$body` for each block of each node.
macro_rules! for_each_output {
    ($node:ident < $node_count:ident, $block:ident < $block_count:ident, $body:block) => {
        const { assert!(7 <= $node_count * $block_count && $node_count * $block_count <= 16) };
        unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15] {
            if index < $node_count * $block_count {
                let ($node, $block) = (index / $block_count, index % $block_count);
                $body
            }
        });
    };
}

impl<V: Vector> Source<'_, V> {
    /// For each of `entries`, returns `blocks` of its expansion XOR those of its selected words.
    ///
    /// Where `i` has several bits set, the counter of `blocks[i]` must be affine in those bits, within the control bits.
    #[inline(always)]
    pub(super) fn expand_entries<const NODES: usize, const BLOCKS: usize>(
        &self,
        entries: &[Entry; NODES],
        blocks: [usize; BLOCKS],
    ) -> [[V; BLOCKS]; NODES] {
        self.finish_expansion(entries, blocks, self.apply_first_rounds(entries, [blocks; NODES]))
    }

    /// Returns one child for each of `entries`, which are results of [`Entry::select_child`].
    #[inline(always)]
    pub(super) fn expand_selected_children(
        &self,
        entries: &[Entry; GROUP_VECTORS],
        arity: Arity,
    ) -> [[V; 1]; GROUP_VECTORS] {
        let mut blocks = [[0]; GROUP_VECTORS];
        for node in 0..GROUP_VECTORS {
            blocks[node] = [entries[node].locate_words()[0] & (arity.child_count() - 1)];
        }
        self.finish_expansion(entries, [0], self.apply_first_rounds(entries, blocks))
    }

    /// Applies the rounds after the second to `outputs`, and XORs in `blocks` of the selected words.
    #[inline(always)]
    fn finish_expansion<const NODES: usize, const BLOCKS: usize>(
        &self,
        entries: &[Entry; NODES],
        blocks: [usize; BLOCKS],
        mut outputs: [[V; BLOCKS]; NODES],
    ) -> [[V; BLOCKS]; NODES] {
        let keys = &self.cipher.round_keys;
        // The corrections are spread between the rounds, so that they run beside the AES units. They enter through
        // the last round key, like the feed-forward of the state.
        let mut last_keys = [[V::zeroed(); BLOCKS]; NODES];
        let (mut masks, mut common_key) = ([V::zeroed(); TABLE_COUNT], V::zeroed());
        for_each_output!(node < NODES, block < BLOCKS, {
            if block == 0 {
                let state = read_vector(self.states, entries[node].state, 0);
                let controls = state.extend_signs().pin();
                for table in 0..TABLE_COUNT {
                    masks[table] = controls.broadcast_lane(table);
                }
                common_key = state.xor(keys[ROUND_COUNT]);
            }
            let mut key = common_key;
            for table in 0..TABLE_COUNT {
                key =
                    key.xor(read_vector(self.words, entries[node].words[table], blocks[block]).and(masks[table])).pin();
            }
            last_keys[node][block] = key;
            let index = node * BLOCKS + block;
            let [round, next_round] =
                [3 + (7 * index).div_ceil(NODES * BLOCKS), 3 + (7 * index + 7).div_ceil(NODES * BLOCKS)];
            if round < next_round {
                for_each_output!(node < NODES, block < BLOCKS, {
                    outputs[node][block] = outputs[node][block].apply_round(keys, round);
                });
            }
        });
        for_each_output!(node < NODES, block < BLOCKS, {
            outputs[node][block] =
                outputs[node][block].apply_last_aes_round(keys[ROUND_COUNT - 1], last_keys[node][block]);
        });
        outputs
    }

    /// Returns the AES states after two rounds.
    ///
    /// Each control bit reaches one column in round 1, and round 2 is an XOR of functions of single columns. So its result
    /// is affine in those bits, and only the blocks whose index has at most one bit set need the two rounds.
    #[inline(always)]
    fn apply_first_rounds<const NODES: usize, const BLOCKS: usize>(
        &self,
        entries: &[Entry; NODES],
        blocks: [[usize; BLOCKS]; NODES],
    ) -> [[V; BLOCKS]; NODES] {
        let mut outputs = [[V::zeroed(); BLOCKS]; NODES];
        unroll!(round in [1, 2] {
            for_each_output!(node < NODES, block < BLOCKS, {
                if block.count_ones() <= 1 {
                    if round == 1 {
                        let state = read_vector(self.states, entries[node].state, 0);
                        outputs[node][block] = state.xor(self.cipher.input_masks[blocks[node][block]]);
                    }
                    outputs[node][block] = outputs[node][block].apply_round(&self.cipher.round_keys, round);
                }
            });
        });
        for_each_output!(node < NODES, block < BLOCKS, {
            if block.count_ones() > 1 {
                let (outputs, bit) = (&mut outputs[node], 1 << block.ilog2());
                outputs[block] = outputs[block - bit].xor(outputs[0].xor(outputs[bit]));
            }
        });
        outputs
    }
}

/// Returns the vector `block` vectors after `offset`.
#[inline(always)]
fn read_vector<V: Vector>(window: &[V; WINDOW_VECTORS], offset: u16, block: usize) -> V {
    assert!(block < LEAF_BLOCKS);
    let byte_offset = usize::from(offset) * (size_of::<V>() / OFFSETS_PER_VECTOR);
    // SAFETY: `WINDOW_VECTORS` exceeds the largest offset by `LEAF_BLOCKS` vectors. An `Entry` has whole vectors' offsets.
    unsafe { window.as_ptr().byte_add(byte_offset).add(block).read() }
}
