//! The order of a packed group's vectors: the ciphers, the top states, the words of each level, and those of the leaves.

use super::expand::{GroupCipher, Source, WINDOW_VECTORS};
use super::expand_key::KeySource;
use crate::fetch::SELECTION_BLOCKS;
use crate::kernels::vector::MAX_WIDTH;
use crate::kernels::{Kernel, Vector};
use crate::prg::Block;
use crate::slots::SLOT_COUNT;
use crate::tree::{Arity, Shape};
use crate::update::{HEAD_BLOCK, LEAF_BLOCKS};
use crate::{Backend, Catalog};

/// The node cipher and the leaf cipher.
pub(super) const CIPHER_VECTORS: usize = 2 * size_of::<GroupCipher<u8>>();

#[derive(Clone, Copy)]
pub(crate) enum KeyKind {
    Fetch,
    Update,
}

pub(crate) struct GroupFormat<'a> {
    pub(super) kind: KeyKind,
    pub(super) shape: &'a Shape,
    /// The blocks of a word that the leaves apply.
    pub(super) leaf_blocks: usize,
    key_count: usize,
    /// The first vector of the words that the nodes or the leaves of each level apply.
    pub(super) word_offsets: Vec<usize>,
    pub(super) vector_count: usize,
}

impl<'a> GroupFormat<'a> {
    pub(crate) fn new(catalog: &'a Catalog, kind: KeyKind, backend: Backend) -> Self {
        let (shape, leaf_slots, leaf_blocks) = match kind {
            KeyKind::Fetch => (catalog.fetch_shape(), SLOT_COUNT, SELECTION_BLOCKS),
            KeyKind::Update => (catalog.update_shape(), catalog.get_payload_hash().count_slots(), LEAF_BLOCKS),
        };
        let (mut word_offsets, mut vector_count) = (Vec::new(), CIPHER_VECTORS + shape.get_word_layout(0).0);
        let level_sizes = shape.get_arities().iter().map(|arity| SLOT_COUNT * arity.child_count());
        for level_vectors in level_sizes.chain([leaf_slots * leaf_blocks]) {
            // Words start on a cache line at every vector width.
            word_offsets.push(vector_count.next_multiple_of(MAX_WIDTH));
            vector_count = vector_count.next_multiple_of(MAX_WIDTH) + level_vectors;
        }
        Self { kind, shape, leaf_blocks, key_count: backend.run_kernel(GetWidth), word_offsets, vector_count }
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

    /// Returns the vectors of `groups` from the start of group `index`.
    #[inline(always)]
    pub(in crate::kernels) fn get_group<'b, V: Vector>(&self, groups: &'b [Block], index: usize) -> &'b [V] {
        bytemuck::cast_slice(&groups[index * self.count_group_blocks()..])
    }

    #[inline(always)]
    pub(in crate::kernels) fn get_leaf_level(&self) -> usize {
        self.word_offsets.len() - 1
    }

    #[inline(always)]
    pub(super) fn get_arity(&self, level: usize) -> Arity {
        self.shape.get_arities()[level]
    }

    /// Returns the source of the nodes or leaves of `level`. The top level has its states in `group`, not in `states`.
    #[inline(always)]
    pub(in crate::kernels) fn create_source<'b, V: Vector>(
        &self,
        group: &'b [V],
        level: usize,
        states: &'b [V],
    ) -> Source<'b, V> {
        let (ciphers, top_states) = group.split_at(CIPHER_VECTORS);
        Source {
            cipher: &bytemuck::cast_slice(ciphers)[usize::from(level == self.get_leaf_level())],
            states: if level == 0 { top_states } else { states }.first_chunk().expect("states is a whole window"),
            words: group[self.word_offsets[level]..].first_chunk().expect("a window follows the last group"),
        }
    }

    /// Returns the source of the planes of `key` in `group`, whose leaves have `states`.
    #[inline(always)]
    pub(in crate::kernels) fn create_key_source<'b, V: Vector>(
        &self,
        group: &'b [V],
        key: usize,
        states: &'b [V],
    ) -> KeySource<'b, V> {
        let first_vector = self.word_offsets[self.get_leaf_level()] + key * HEAD_BLOCK / V::WIDTH;
        let words = group[first_vector..].first_chunk().expect("a window follows the last group");
        KeySource::new(Source { words, ..self.create_source(group, self.get_leaf_level(), states) }, key)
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
