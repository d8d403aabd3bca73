//! The step that all levels and all widths share: expand a few nodes to 8 vectors, and apply the selected words.

use std::mem::MaybeUninit;

use bytemuck::{Pod, Zeroable};

use crate::kernels::vector::{Vector, unroll};
use crate::prg::{ROUND_COUNT, RoundKeys};
use crate::slots::{Candidates, TABLE_COUNT};
use crate::tree::Arity;
use crate::update::LEAF_BLOCKS;

/// The vectors that are encrypted together: the latency of an AES round times the number of AES units.
pub(crate) const GROUP_VECTORS: usize = 8;
/// An offset counts eighths of a vector, which is the largest unit that an x86 address scales by at no cost.
const OFFSETS_PER_VECTOR: usize = 8;
/// Vectors that any offset can reach. Buffers are this long, so that reading through an entry needs no bounds check.
pub(super) const WINDOW_VECTORS: usize = (1 << u16::BITS) / OFFSETS_PER_VECTOR + LEAF_BLOCKS + 2;

/// A node or a leaf: the offsets of its state and of its word in each table.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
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
pub(crate) struct Source<'a, V> {
    pub(super) cipher: &'a GroupCipher<V>,
    pub(super) states: &'a [V; WINDOW_VECTORS],
    pub(super) words: &'a [V; WINDOW_VECTORS],
}

/// Repeats `$body` for each output of each AES round but the last, with the keys before and after that round.
macro_rules! for_each_round {
    ($cipher:expr, $round:ident, $keys:ident, $output:ident, $body:block) => {
        unroll!($round in [1, 2, 3, 4, 5, 6, 7, 8, 9] {
            let $keys = [$cipher.round_keys[$round - 1], V::reload(&$cipher.round_keys[$round])];
            unroll!($output in [0, 1, 2, 3, 4, 5, 6, 7] $body);
        });
    };
}

impl<V: Vector> Source<'_, V> {
    /// For each of `entries`, returns the first `GROUP_VECTORS / NODES` of `blocks` of its expansion, XOR those of its
    /// selected words. If `blocks` has one more, also returns its last round key, for
    /// [`finish_block`](Self::finish_block).
    ///
    /// Where `i` has several bits set, the counter of `blocks[i]` must be affine in those bits, within the control bits.
    #[inline(always)]
    pub(crate) fn expand_entries<const NODES: usize, const BLOCKS: usize>(
        &self,
        entries: &[Entry; NODES],
        blocks: [usize; BLOCKS],
    ) -> ([V; GROUP_VECTORS], [V; NODES]) {
        let mut counters = [0; GROUP_VECTORS];
        for output in 0..GROUP_VECTORS {
            counters[output] = blocks[output % (GROUP_VECTORS / NODES)];
        }
        self.expand_and_correct(entries, counters, blocks)
    }

    /// Returns one child for each of `entries`, which are results of [`Entry::select_child`].
    #[inline(always)]
    pub(super) fn expand_selected_children(
        &self,
        entries: &[Entry; GROUP_VECTORS],
        arity: Arity,
    ) -> [V; GROUP_VECTORS] {
        let mut counters = [0; GROUP_VECTORS];
        for node in 0..GROUP_VECTORS {
            counters[node] = entries[node].locate_words()[0] & (arity.child_count() - 1);
        }
        self.expand_and_correct(entries, counters, [0]).0
    }

    /// Returns block `block` of each of `entries`, whose corrections are in `last_keys`.
    #[inline(always)]
    pub(crate) fn finish_block(
        &self,
        entries: &[Entry; GROUP_VECTORS],
        block: usize,
        last_keys: &[V; GROUP_VECTORS],
    ) -> [V; GROUP_VECTORS] {
        let mut outputs = [V::zeroed(); GROUP_VECTORS];
        for_each_round!(self.cipher, round, keys, output, {
            outputs[output] = self.advance_output(entries, &outputs, output, block, round, keys);
        });
        for output in 0..GROUP_VECTORS {
            outputs[output] = self.apply_last_round(outputs[output], last_keys[output]);
        }
        outputs
    }

    /// The corrections enter through the last round key, like the feed-forward of the state. Their terms are spread
    /// evenly between the AES instructions, so that they run beside the AES units even where the scheduler is small.
    #[inline(always)]
    fn expand_and_correct<const NODES: usize, const BLOCKS: usize>(
        &self,
        entries: &[Entry; NODES],
        counters: [usize; GROUP_VECTORS],
        blocks: [usize; BLOCKS],
    ) -> ([V; GROUP_VECTORS], [V; NODES]) {
        const STEP_COUNT: usize = (ROUND_COUNT - 1) * GROUP_VECTORS;
        const { assert!(GROUP_VECTORS <= NODES * BLOCKS && NODES * BLOCKS * TABLE_COUNT <= STEP_COUNT) };
        let (term_count, node_outputs) = (NODES * BLOCKS * TABLE_COUNT, GROUP_VECTORS / NODES);
        let (mut outputs, mut further_keys) = ([V::zeroed(); GROUP_VECTORS], [V::zeroed(); NODES]);
        // The compiler would not remove the stores of an initialization.
        let mut last_keys = [MaybeUninit::uninit(); GROUP_VECTORS];
        let (mut masks, mut common_key, mut key) = ([V::zeroed(); TABLE_COUNT], V::zeroed(), V::zeroed());
        for_each_round!(self.cipher, round, keys, output, {
            outputs[output] = self.advance_output(entries, &outputs, output, counters[output], round, keys);
            let step = (round - 1) * GROUP_VECTORS + output;
            let term = (step * term_count).div_ceil(STEP_COUNT);
            if term * STEP_COUNT < (step + 1) * term_count {
                let (node, block, table) =
                    (term / TABLE_COUNT / BLOCKS, term / TABLE_COUNT % BLOCKS, term % TABLE_COUNT);
                if block == 0 && table == 0 {
                    (masks, common_key) = self.prepare_corrections(&entries[node]);
                }
                let correction = read_vector(self.words, entries[node].words[table], blocks[block]).and(masks[table]);
                key = correction.xor(if table == 0 { common_key } else { key }).pin();
                match (table + 1 == TABLE_COUNT, block < node_outputs) {
                    (true, true) => last_keys[node * node_outputs + block] = MaybeUninit::new(key),
                    (true, false) => further_keys[node] = key,
                    (false, _) => {}
                }
            }
        });
        unroll!(output in [0, 1, 2, 3, 4, 5, 6, 7] {
            // SAFETY: the steps have covered every term, and the last term of an output stores its key.
            let key = unsafe { last_keys[output].assume_init_ref() };
            // The last two keys are still in registers.
            let key = if output + 2 < GROUP_VECTORS { V::reload(key) } else { *key };
            outputs[output] = self.apply_last_round(outputs[output], key);
        });
        (outputs, further_keys)
    }

    /// Returns the mask of each of a node's control bits, and its state XOR the last round key.
    #[inline(always)]
    fn prepare_corrections(&self, entry: &Entry) -> ([V; TABLE_COUNT], V) {
        let state = self.read_state(entry);
        let mut masks = [state.extend_signs().pin(); TABLE_COUNT];
        for table in 0..TABLE_COUNT {
            masks[table] = masks[table].broadcast_lane(table);
        }
        (masks, state.xor(V::reload(&self.cipher.round_keys[ROUND_COUNT])))
    }

    /// Returns the AES state of `outputs[output]` after `round`, which the earlier outputs have already passed.
    ///
    /// Each control bit reaches one column in round 1, and round 2 is an XOR of functions of single columns. So its result
    /// is affine in those bits, and only the blocks whose index has at most one bit set need the first two rounds.
    #[inline(always)]
    fn advance_output<const NODES: usize>(
        &self,
        entries: &[Entry; NODES],
        outputs: &[V; GROUP_VECTORS],
        output: usize,
        counter: usize,
        round: usize,
        [previous_key, key]: [V; 2],
    ) -> V {
        let (node, block) = (output / (GROUP_VECTORS / NODES), output % (GROUP_VECTORS / NODES));
        let input = match (round, block.count_ones() > 1) {
            (1, false) => self.read_state(&entries[node]).xor(V::reload(&self.cipher.input_masks[counter])),
            (1, true) => return outputs[output],
            (2, true) => {
                let (first, bit) = (output - block, 1 << block.ilog2());
                return outputs[output - bit].xor(outputs[first].xor(outputs[first + bit]));
            }
            _ => outputs[output],
        };
        input.apply_aes_round(previous_key, key).pin()
    }

    #[inline(always)]
    pub(crate) fn read_state(&self, entry: &Entry) -> V {
        read_vector(self.states, entry.state, 0)
    }

    #[inline(always)]
    fn apply_last_round(&self, state: V, last_key: V) -> V {
        state.apply_last_aes_round(self.cipher.round_keys[ROUND_COUNT - 1], last_key)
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
