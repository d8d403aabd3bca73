//! Expands the planes of a leaf for one key, whose blocks then fill whole vectors.

use super::expand::{Entry, Source};
use super::pack::locate_plane_block;
use crate::kernels::vector::{Vector, unroll};
use crate::prg::{Block, ROUND_COUNT, RoundKeys, get_counter};
use crate::update::HEAD_BLOCK;

/// The planes or the lanes of a leaf's embedding. Only the first [`HEAD_BLOCK`] blocks are used.
pub(crate) type Planes<V> = [V; HEAD_BLOCK];

/// Repeats `$body` for each vector of [`Planes`].
macro_rules! for_each_vector {
    ($vector:ident: $type:ty, $body:block) => {
        unroll!($vector in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15] {
            if $vector < HEAD_BLOCK / <$type>::WIDTH $body
        });
    };
}
pub(crate) use for_each_vector;

/// Work that runs between the AES rounds of a leaf, on the other vector units.
pub(crate) trait InterleavedWork {
    /// Is called once for each constant `vector` of [`Planes`], in ascending order.
    fn process_vector(&mut self, vector: usize);
}

impl InterleavedWork for () {
    #[inline(always)]
    fn process_vector(&mut self, _: usize) {}
}

/// The leaves of one key, in a group whose planes have [`PlaneOrder::ByKey`](super::PlaneOrder).
#[derive(Clone, Copy)]
pub(crate) struct KeySource<'a, V> {
    source: Source<'a, V>,
    key: usize,
    round_keys: RoundKeys<V>,
    /// What is XORed into the state before the first round.
    input_masks: Planes<V>,
}

impl<'a, V: Vector> KeySource<'a, V> {
    /// Each word of `source` starts with the planes of `key`.
    #[inline(always)]
    pub(super) fn new(source: Source<'a, V>, key: usize) -> Self {
        let (mut round_keys, mut counters) = (source.cipher.round_keys, [0; HEAD_BLOCK]);
        for round in 0..=ROUND_COUNT {
            round_keys[round] = V::splat(round_keys[round].to_blocks()[key]);
        }
        for block in 0..HEAD_BLOCK {
            counters[locate_plane_block(block)] = get_counter(block);
        }
        let mut input_masks = [V::zeroed(); HEAD_BLOCK];
        for vector in 0..HEAD_BLOCK / V::WIDTH {
            input_masks[vector] = V::load(&counters[vector * V::WIDTH..]).start_aes(round_keys[0]);
        }
        Self { source, key, round_keys, input_masks }
    }

    #[inline(always)]
    pub(crate) fn prefetch_state(&self, entry: &Entry) {
        V::prefetch(self.source.get_state(entry));
    }

    /// As in [`Source::expand_leaves`], the payloads enter through the last round key, and only the vectors whose index has
    /// at most one bit set need the first two rounds.
    #[inline(always)]
    pub(crate) fn expand_planes(&self, entry: &Entry, work: &mut impl InterleavedWork) -> Planes<V> {
        // The remainder replaces bounds checks.
        let (key, vector_count) = (self.key % V::WIDTH, HEAD_BLOCK / V::WIDTH);
        let state =
            V::splat_from(&bytemuck::cast_slice::<_, Block>(std::slice::from_ref(self.source.get_state(entry)))[key]);
        let controls = state.extend_signs().pin();
        let masks = [controls.broadcast_lane(0).pin(), controls.broadcast_lane(1).pin()];
        let [a, b, c, d] = self.source.get_words(entry);
        let (mut outputs, mut last_keys) = ([V::zeroed(); HEAD_BLOCK], [V::zeroed(); HEAD_BLOCK]);
        unroll!(round in [1, 2, 3, 4, 5, 6, 7, 8, 9] {
            let keys = [self.round_keys[round - 1], V::reload(&self.round_keys[round])];
            for_each_vector!(vector: V, {
                if round > 2 || vector.count_ones() <= 1 {
                    if round == 1 {
                        outputs[vector] = state.xor(V::reload(&self.input_masks[vector]));
                    }
                    outputs[vector] = outputs[vector].apply_aes_round(keys[0], keys[1]).pin();
                } else if round == 2 {
                    let bit = 1 << vector.ilog2();
                    outputs[vector] = outputs[vector - bit].xor(outputs[0].xor(outputs[bit])).pin();
                }
            });
            for_each_vector!(vector: V, {
                let work_round = vector * (ROUND_COUNT - 2) / vector_count + 1;
                if round == work_round {
                    work.process_vector(vector);
                } else if round == work_round + 1 {
                    let first_term = masks[0].select_bytes(b[vector], a[vector]).pin();
                    last_keys[vector] = state.xor(first_term).xor(c[vector].xor(d[vector]).and(masks[1]).pin()).pin();
                }
            });
        });
        for_each_vector!(vector: V, {
            outputs[vector] = outputs[vector].apply_last_aes_round(self.round_keys[ROUND_COUNT - 1], last_keys[vector]);
        });
        outputs
    }
}
