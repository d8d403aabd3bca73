//! The step that all levels and all widths share: expand a few nodes to 8 vectors, and apply the selected words.

use bytemuck::{Pod, Zeroable};

use crate::kernels::vector::{Vector, unroll};
use crate::narrow::LEAF_BLOCKS;
use crate::prg::{ROUND_COUNT, RoundKeys};
use crate::slots::{Candidates, TABLE_COUNT};

/// Vectors that are encrypted together: the latency of an AES round times the number of AES units.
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

impl<V: Vector> Source<'_, V> {
    /// For each of the first `8 / COUNT` entries, returns `blocks` of its expansion XOR those of its selected words.
    ///
    /// `COUNT` is a power of two. The counter of `blocks[i]` must be affine in the bits of `i`, within the control bits.
    #[inline(always)]
    pub(super) fn expand_entries<const COUNT: usize>(
        &self,
        entries: &[Entry],
        blocks: [usize; COUNT],
    ) -> [V; GROUP_VECTORS] {
        let (entries, keys) = (&entries[..GROUP_VECTORS / COUNT], &self.cipher.round_keys);
        let mut outputs = self.apply_first_rounds(entries, blocks);
        // The corrections of one vector follow each round, so that they run beside the AES units. They enter through
        // the last round key, like the feed-forward of the state.
        let mut last_keys = [V::zeroed(); GROUP_VECTORS];
        let (mut masks, mut common_key) = ([V::zeroed(); TABLE_COUNT], V::zeroed());
        unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
            let entry = &entries[index / COUNT];
            if index.is_multiple_of(COUNT) {
                let state = read_vector(self.states, entry.state, 0);
                let controls = state.extend_signs().pin();
                for table in 0..TABLE_COUNT {
                    masks[table] = controls.broadcast_lane(table);
                }
                common_key = state.xor(keys[ROUND_COUNT]);
            }
            let mut key = common_key;
            for table in 0..TABLE_COUNT {
                key = key.xor(read_vector(self.words, entry.words[table], blocks[index % COUNT]).and(masks[table])).pin();
            }
            last_keys[index] = key;
            if index + 3 < ROUND_COUNT {
                for output in &mut outputs {
                    *output = output.apply_round(keys, index + 3);
                }
            }
        });
        for index in 0..GROUP_VECTORS {
            outputs[index] = outputs[index].apply_last_aes_round(keys[ROUND_COUNT - 1], last_keys[index]);
        }
        outputs
    }

    /// Returns the AES states after two rounds.
    ///
    /// Each control bit reaches one column in round 1, and round 2 is an XOR of functions of single columns. So its result
    /// is affine in those bits, and only the blocks whose index has at most one bit set need the two rounds.
    #[inline(always)]
    fn apply_first_rounds<const COUNT: usize>(&self, entries: &[Entry], blocks: [usize; COUNT]) -> [V; GROUP_VECTORS] {
        let mut outputs = [V::zeroed(); GROUP_VECTORS];
        unroll!(round in [1, 2] {
            unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
                if (index % COUNT).count_ones() <= 1 {
                    if round == 1 {
                        let state = read_vector(self.states, entries[index / COUNT].state, 0);
                        outputs[index] = state.xor(self.cipher.input_masks[blocks[index % COUNT]]);
                    }
                    outputs[index] = outputs[index].apply_round(&self.cipher.round_keys, round);
                }
            });
        });
        unroll!(index in [3, 5, 6, 7] {
            if (index % COUNT).count_ones() > 1 {
                let (first, bit) = (index - index % COUNT, 1 << (index % COUNT).ilog2());
                outputs[index] = outputs[index - bit].xor(outputs[first].xor(outputs[first + bit]));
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
