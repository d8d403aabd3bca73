//! The tree that fetch keys and update keys share: its shape and its decoded form.
//!
//! The construction follows the block-sparse DPF of PREAMBLE (Asi et al., arXiv 2503.11897).
//! `docs/reference/keys.md` specifies it and lists the choices that are particular to Duet.
//!
//! Invariant: off the paths to the key's leaves, the parties' states are equal. On a path their seeds are
//! independent, and their control bits differ in exactly the table of the node's slot. At a leaf of an update key, that
//! is the pair of tables of its payload.

mod generate;
mod packing;
mod plan;

use std::ops::Range;

pub use generate::SessionTree;
pub(crate) use generate::StatePair;
pub(crate) use packing::Packing;
pub(crate) use plan::{PayloadCode, TreePlan, find_placement, list_positions};

use crate::blocks::AlignedBlocks;
use crate::prg::{BLOCK_BYTES, Block, CONTROL_MASK, Nonce, Seed, context, derive_bytes, gather_bits, spread_bits};
use crate::slots::SLOT_COUNT;
use crate::{Error, Party};

/// The top level has one word for each node. Halving it adds a level of [`SLOT_COUNT`] words, which saves
/// bytes only above twice that many nodes.
const MAX_TOP_NODES: usize = 2 * SLOT_COUNT;

/// The number of children of a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Arity {
    Two = 2,
    Four = 4,
}

impl Arity {
    pub(crate) fn child_count(self) -> usize {
        self as usize
    }

    /// All corrections of a word but the last, and one byte with the control bits of the last.
    pub(crate) fn word_bytes(self) -> usize {
        (self.child_count() - 1) * BLOCK_BYTES + 1
    }
}

/// The levels of a tree. Level 0 is the top level, and the last level holds the leaves.
pub(crate) struct Shape {
    top_count: usize,
    /// The arity of each level but the last.
    arities: Vec<Arity>,
}

impl Shape {
    /// The lowest levels have `bottom_arities`, from the parents of the leaves up, and all other nodes have two children.
    pub(crate) fn new(leaf_count: usize, bottom_arities: &[Arity]) -> Self {
        let mut shape = Self { top_count: leaf_count, arities: Vec::new() };
        while shape.arities.len() < bottom_arities.len() || shape.top_count > MAX_TOP_NODES {
            let arity = bottom_arities.get(shape.arities.len()).copied().unwrap_or(Arity::Two);
            shape.top_count = shape.top_count.div_ceil(arity.child_count());
            shape.arities.insert(0, arity);
        }
        shape
    }

    pub(crate) fn get_arities(&self) -> &[Arity] {
        &self.arities
    }

    pub(crate) fn level_count(&self) -> usize {
        self.arities.len() + 1
    }

    /// Returns the number of leaves below one node of `level`.
    pub(crate) fn count_leaves_per_node(&self, level: usize) -> usize {
        self.arities[level..].iter().map(|arity| arity.child_count()).product()
    }

    pub(crate) fn encoded_bytes(&self) -> usize {
        self.locate_words(self.arities.len()).end
    }

    /// Returns the bytes of the encoded tree that correct the states of `level`.
    pub(crate) fn locate_words(&self, level: usize) -> Range<usize> {
        let layouts = (0..=level).map(|level| self.get_word_layout(level));
        layouts.fold(0..0, |range, (count, bytes)| range.end..range.end + count * bytes)
    }

    /// Fails if a word of the encoded tree at the start of `bytes` has a spare bit set.
    pub(crate) fn check_spare_bits(&self, bytes: &[u8]) -> Result<(), Error> {
        for (level, arity) in (1..).zip(&self.arities) {
            let words = bytes[self.locate_words(level)].chunks_exact(arity.word_bytes());
            if words.fold(0, |bits, word| bits | word[word.len() - 1]) > gather_bits(CONTROL_MASK) {
                return Err(Error::NonzeroSpareBits { level });
            }
        }
        Ok(())
    }

    /// Returns the number and the size of the encoded words that correct the states of `level`.
    pub(crate) fn get_word_layout(&self, level: usize) -> (usize, usize) {
        match level {
            0 => (self.top_count, BLOCK_BYTES),
            _ => (SLOT_COUNT, self.arities[level - 1].word_bytes()),
        }
    }
}

/// One party's decoded tree.
pub(crate) struct Tree {
    pub(crate) top_states: Vec<Block>,
    /// For each level but the last, the words that correct its children.
    pub(crate) levels: Vec<LevelWords>,
}

/// [`SLOT_COUNT`] correction words, each with one block for each child.
pub(crate) struct LevelWords {
    pub(crate) arity: Arity,
    pub(crate) blocks: AlignedBlocks,
}

impl Tree {
    /// Decodes the tree at the start of `bytes`, which must be long enough, and returns the bytes that follow.
    pub(crate) fn decode<'a>(
        shape: &Shape,
        party: Party,
        nonce: &Nonce,
        root: &Seed,
        bytes: &'a [u8],
    ) -> Result<(Self, &'a [u8]), Error> {
        shape.check_spare_bits(bytes)?;
        let top_states = decode_top_states(shape, party, nonce, root, bytes);
        let decode_level = |(level, &arity)| LevelWords::decode(arity, &bytes[shape.locate_words(level)]);
        let levels = (1..).zip(&shape.arities).map(decode_level).collect();
        Ok((Self { top_states, levels }, &bytes[shape.encoded_bytes()..]))
    }
}

impl LevelWords {
    pub(crate) fn get_word(&self, slot: usize) -> &[Block] {
        &self.blocks[slot * self.arity.child_count()..][..self.arity.child_count()]
    }

    fn decode(arity: Arity, bytes: &[u8]) -> Self {
        let mut words = Self::new_zeroed(arity);
        match arity {
            Arity::Two => decode_words::<2>(bytes, &mut words.blocks),
            Arity::Four => decode_words::<4>(bytes, &mut words.blocks),
        }
        words
    }

    fn new_zeroed(arity: Arity) -> Self {
        Self { arity, blocks: AlignedBlocks::new_zeroed(SLOT_COUNT * arity.child_count()) }
    }
}

fn decode_words<const ARITY: usize>(bytes: &[u8], blocks: &mut [Block]) {
    for (word, encoding) in
        blocks.as_chunks_mut::<ARITY>().0.iter_mut().zip(bytes.chunks_exact(bytes.len() / SLOT_COUNT))
    {
        *word = decode_word(encoding);
    }
}

/// Returns the corrections of one word. The seed of the last is the XOR of the others.
#[inline(always)]
pub(crate) fn decode_word<const ARITY: usize>(encoding: &[u8]) -> [Block; ARITY] {
    let (mut word, mut sum) = ([0; ARITY], 0);
    for (block, correction) in word.iter_mut().zip(&encoding.as_chunks().0[..ARITY - 1]) {
        *block = Block::from_le_bytes(*correction);
        sum ^= *block;
    }
    word[ARITY - 1] = sum & !CONTROL_MASK | spread_bits(encoding[(ARITY - 1) * BLOCK_BYTES]);
    word
}

/// Returns a party's states of the top level of the encoded tree at the start of `bytes`.
pub(crate) fn decode_top_states(shape: &Shape, party: Party, nonce: &Nonce, root: &Seed, bytes: &[u8]) -> Vec<Block> {
    let mut states = expand_root(shape, nonce, root);
    if party == Party::Helper {
        for (state, word) in states.iter_mut().zip(bytes.as_chunks().0) {
            *state ^= Block::from_le_bytes(*word);
        }
    }
    states
}

/// Returns a party's states of the top level before their correction.
fn expand_root(shape: &Shape, nonce: &Nonce, root: &Seed) -> Vec<Block> {
    let mut states = vec![0; shape.top_count];
    derive_bytes(context::TOP_STATES, &[nonce, root], bytemuck::cast_slice_mut(&mut states));
    states
}
