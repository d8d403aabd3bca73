//! The step that all levels and all widths share: expand a few nodes to 6 to 10 vectors, and apply the selected words.

use std::mem::MaybeUninit;

use bytemuck::{Pod, Zeroable};

use crate::kernels::vector::{Vector, unroll};
use crate::prg::{ROUND_COUNT, RoundKeys};
use crate::slots::{Candidates, TABLE_COUNT};
use crate::tree::Arity;
use crate::update::{GRAPH_COUNT, LEAF_BLOCKS};

/// The vectors that are encrypted together in most steps: the latency of an AES round times the number of AES units.
pub(crate) const GROUP_VECTORS: usize = 8;
/// An offset counts eighths of a vector, which is the largest unit that an x86 address scales by at no cost.
const OFFSETS_PER_VECTOR: usize = 8;
/// Vectors that any offset can reach. Buffers are this long, so that reading through an entry needs no bounds check.
pub(in crate::kernels) const WINDOW_VECTORS: usize = (1 << u16::BITS) / OFFSETS_PER_VECTOR + LEAF_BLOCKS + 2;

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

    /// Returns the entry with the same words and the state at `state_index`.
    #[inline(always)]
    pub(crate) fn move_state(self, state_index: usize) -> Self {
        Self { state: (state_index * OFFSETS_PER_VECTOR) as u16, ..self }
    }

    #[inline(always)]
    pub(crate) fn read_state_index(&self) -> usize {
        // SAFETY: a reference is valid for reads. The compiler would scale plain offsets in a vector, which is slower.
        usize::from(unsafe { std::ptr::read_volatile(&self.state) }) / OFFSETS_PER_VECTOR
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
    /// All ones for each update key of format version 2.
    pub(super) version_2_mask: V,
}

// SAFETY: the fields consist of one `Pod` type, so there is no padding.
unsafe impl<V: Pod> Zeroable for GroupCipher<V> {}
// SAFETY: as for `Zeroable`.
unsafe impl<V: Pod> Pod for GroupCipher<V> {}

/// What the entries of one level refer to.
#[derive(Clone, Copy)]
pub(crate) struct Source<'a, V> {
    pub(super) cipher: &'a GroupCipher<V>,
    pub(super) states: &'a [V; WINDOW_VECTORS],
    pub(super) words: &'a [V; WINDOW_VECTORS],
}

/// Repeats `$body` for each of `$count` outputs.
macro_rules! for_each_output {
    ($output:ident < $count:ident, $body:block) => {
        const { assert!($count <= 10) };
        unroll!($output in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] { if $output < $count $body });
    };
}

impl<'a, V: Vector> Source<'a, V> {
    /// Returns the source with the same words and with `states`, which is a whole window.
    #[inline(always)]
    pub(crate) fn with_states(self, states: &'a [V]) -> Self {
        Self { states: states.first_chunk().expect("states is a whole window"), ..self }
    }

    /// For each of `entries`, returns `blocks` of its expansion XOR those of its selected words.
    ///
    /// Where `i` has several bits set, the counter of `blocks[i]` must be affine in those bits, within the control bits.
    #[inline(always)]
    pub(crate) fn expand_entries<const NODES: usize, const BLOCKS: usize>(
        &self,
        entries: &[Entry; NODES],
        blocks: [usize; BLOCKS],
    ) -> [V; GROUP_VECTORS] {
        self.expand_and_correct::<_, _, _, TABLE_COUNT>(entries, [blocks; NODES], blocks)
    }

    /// Like [`expand_entries`](Self::expand_entries), for the leaves of update keys.
    #[inline(always)]
    pub(crate) fn expand_leaves<const NODES: usize, const BLOCKS: usize, const OUTPUTS: usize>(
        &self,
        entries: &[Entry; NODES],
        blocks: [usize; BLOCKS],
    ) -> [V; OUTPUTS] {
        self.expand_and_correct::<_, _, _, GRAPH_COUNT>(entries, [blocks; NODES], blocks)
    }

    /// Returns one child for each of `entries`, which are results of [`Entry::select_child`].
    #[inline(always)]
    pub(super) fn expand_selected_children(
        &self,
        entries: &[Entry; GROUP_VECTORS],
        arity: Arity,
    ) -> [V; GROUP_VECTORS] {
        let mut counters = [[0]; GROUP_VECTORS];
        for node in 0..GROUP_VECTORS {
            counters[node] = [entries[node].locate_words()[0] & (arity.child_count() - 1)];
        }
        self.expand_and_correct::<_, _, _, TABLE_COUNT>(entries, counters, [0])
    }

    #[inline(always)]
    pub(crate) fn get_version_2_mask(&self) -> V {
        self.cipher.version_2_mask
    }

    #[inline(always)]
    pub(crate) fn read_state(&self, entry: &Entry) -> V {
        *self.get_state(entry)
    }

    #[inline(always)]
    pub(super) fn get_state(&self, entry: &Entry) -> &'a V {
        &locate_vectors(self.states, entry.state)[0]
    }

    /// Returns the word of `entry` in each table.
    #[inline(always)]
    pub(super) fn get_words(&self, entry: &Entry) -> [&'a [V; LEAF_BLOCKS]; TABLE_COUNT] {
        let mut words = [locate_vectors(self.words, 0); TABLE_COUNT];
        for table in 0..TABLE_COUNT {
            // SAFETY: a reference is valid for reads. The compiler would scale plain offsets in a vector, which is slower.
            words[table] = locate_vectors(self.words, unsafe { std::ptr::read_volatile(&entry.words[table]) });
        }
        words
    }

    /// The corrections enter through the last round key, like the feed-forward of the state. Each output has one term for
    /// each control bit. The terms are spread evenly between the rounds, so that they run beside the AES units.
    #[inline(always)]
    fn expand_and_correct<const NODES: usize, const BLOCKS: usize, const OUTPUTS: usize, const CONTROL_BITS: usize>(
        &self,
        entries: &[Entry; NODES],
        counters: [[usize; BLOCKS]; NODES],
        blocks: [usize; BLOCKS],
    ) -> [V; OUTPUTS] {
        const { assert!(OUTPUTS == NODES * BLOCKS && CONTROL_BITS * OUTPUTS <= 4 * (ROUND_COUNT - 1)) };
        let term_count = CONTROL_BITS * OUTPUTS;
        // The compiler would not remove the stores that initialize the keys.
        let (mut outputs, mut last_keys) = ([V::zeroed(); OUTPUTS], [MaybeUninit::uninit(); OUTPUTS]);
        let mut corrections = Corrections::<V, BLOCKS, CONTROL_BITS>::new(self, &entries[0], blocks);
        unroll!(round in [1, 2, 3, 4, 5, 6, 7, 8, 9] {
            let keys = [self.cipher.round_keys[round - 1], V::reload(&self.cipher.round_keys[round])];
            for_each_output!(output < OUTPUTS, {
                let (node, block) = (output / BLOCKS, output % BLOCKS);
                self.apply_round(&entries[node], &mut outputs[node * BLOCKS..], block, counters[node][block], round, keys);
            });
            unroll!(offset in [0, 1, 2, 3] {
                let term = term_count * (round - 1) / (ROUND_COUNT - 1) + offset;
                if term < term_count * round / (ROUND_COUNT - 1) {
                    let (node, term) = (term / (BLOCKS * CONTROL_BITS), term % (BLOCKS * CONTROL_BITS));
                    if node > 0 && term == 0 {
                        corrections = Corrections::new(self, &entries[node], blocks);
                    }
                    if let Some((block, key)) = corrections.add_term(term) {
                        last_keys[node * BLOCKS + block].write(key);
                    }
                }
            });
        });
        for_each_output!(output < OUTPUTS, {
            // SAFETY: the rounds have covered every term, and the last term of an output writes its key.
            let key = unsafe { last_keys[output].assume_init_ref() };
            // There are registers for the outputs and for the last few keys.
            let key = if 2 * OUTPUTS - output > 12 { V::reload(key) } else { *key };
            outputs[output] = outputs[output].apply_last_aes_round(self.cipher.round_keys[ROUND_COUNT - 1], key);
        });
        outputs
    }

    /// Applies `round` to `outputs[block]`. The earlier outputs of the node have already passed it.
    ///
    /// Each control bit reaches one column in round 1, and round 2 is an XOR of functions of single columns. So its result
    /// is affine in those bits, and only the blocks whose index has at most one bit set need the first two rounds.
    #[inline(always)]
    fn apply_round(&self, entry: &Entry, outputs: &mut [V], block: usize, counter: usize, round: usize, keys: [V; 2]) {
        if round > 2 || block.count_ones() <= 1 {
            if round == 1 {
                outputs[block] = self.read_state(entry).xor(V::reload(&self.cipher.input_masks[counter]));
            }
            outputs[block] = outputs[block].apply_aes_round(keys[0], keys[1]).pin();
        } else if round == 2 {
            let bit = 1 << block.ilog2();
            outputs[block] = outputs[block - bit].xor(outputs[0].xor(outputs[bit])).pin();
        }
    }
}

/// The last round keys of one node, while they are summed.
struct Corrections<'a, V, const BLOCKS: usize, const CONTROL_BITS: usize> {
    words: [&'a [V; LEAF_BLOCKS]; TABLE_COUNT],
    blocks: [usize; BLOCKS],
    /// Each lane is filled with its control bit.
    controls: V,
    keys: [V; BLOCKS],
}

impl<'a, V: Vector, const BLOCKS: usize, const CONTROL_BITS: usize> Corrections<'a, V, BLOCKS, CONTROL_BITS> {
    #[inline(always)]
    fn new(source: &Source<'a, V>, entry: &Entry, blocks: [usize; BLOCKS]) -> Self {
        let (words, state) = (source.get_words(entry), source.read_state(entry));
        // The payloads of a leaf's first term already contain the last round key.
        let key = if CONTROL_BITS == GRAPH_COUNT {
            state
        } else {
            state.xor(V::reload(&source.cipher.round_keys[ROUND_COUNT]))
        };
        Self { words, blocks, controls: state.extend_signs().pin(), keys: [key; BLOCKS] }
    }

    /// Adds the node's term `term`, in the order that needs the fewest registers. Returns the block that this completes,
    /// with its key.
    #[inline(always)]
    fn add_term(&mut self, term: usize) -> Option<(usize, V)> {
        let is_leaf = CONTROL_BITS == GRAPH_COUNT;
        let (block, bit) =
            if is_leaf { (term / CONTROL_BITS, term % CONTROL_BITS) } else { (term % BLOCKS, term / BLOCKS) };
        let (words, index, mask) = (self.words, self.blocks[block], self.controls.broadcast_lane(bit));
        // A selection saves an instruction, but on Zen 3 it occupies an AES unit. One in each leaf balances the units.
        self.keys[block] = match (is_leaf, bit) {
            (false, _) => self.keys[block].xor(words[bit][index].and(mask)).pin(),
            (true, 0) => self.keys[block].xor(mask.select_bytes(words[1][index], words[0][index]).pin()).pin_sum(),
            (true, _) => self.keys[block].xor(words[2][index].xor(words[3][index]).and(mask).pin()).pin(),
        };
        (bit + 1 == CONTROL_BITS).then_some((block, self.keys[block]))
    }
}

#[inline(always)]
fn locate_vectors<V: Vector>(window: &[V; WINDOW_VECTORS], offset: u16) -> &[V; LEAF_BLOCKS] {
    let byte_offset = usize::from(offset) * (size_of::<V>() / OFFSETS_PER_VECTOR);
    // SAFETY: `WINDOW_VECTORS` exceeds the largest offset by `LEAF_BLOCKS` vectors. An `Entry` has whole vectors' offsets.
    unsafe { &*window.as_ptr().byte_add(byte_offset).cast() }
}
