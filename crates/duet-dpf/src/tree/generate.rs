//! Generates the correction words of a tree: the upper levels, which a session's two keys share, and the lower ones.

use std::fmt;
use std::ops::Range;

use rand::rngs::ChaCha12Rng;
use rand::{CryptoRng, RngExt, SeedableRng};

use super::{Arity, LevelWords, Packing, TreePlan, expand_root};
use crate::Catalog;
use crate::coding::Solver;
use crate::prg::{Block, CONTROL_MASK, Cipher, Nonce, Seed, context, get_control_bit};
use crate::shares::encode_header;
use crate::slots::{Placement, TABLE_COUNT};

/// The leader's and the helper's state at one node.
pub(crate) type StatePair = [Block; 2];

/// The phone's secrets for the tree of a fetch key, which [`generate_update`](Self::generate_update) extends to an
/// update key.
///
/// Two sets of lower levels under one tree would reveal its rows. It therefore cannot be cloned or encoded, and
/// `generate_update` consumes it.
pub struct SessionTree {
    pub(crate) catalog: Catalog,
    pub(crate) requested_positions: Vec<u32>,
    pub(crate) plan: TreePlan,
    pub(crate) nonce: Nonce,
    pub(crate) roots: [Seed; 2],
    /// The header, and the levels that have been generated.
    pub(crate) public_share: Vec<u8>,
    /// The parties' states at the active nodes of the last of those levels.
    pub(crate) states: Vec<StatePair>,
    /// For each of those nodes `x`, the states at node `x ^ 1`. It is empty at the top level.
    pub(crate) sibling_states: Vec<StatePair>,
    /// Fixes the lower levels, so that even the copy of a tree in a forked process gets the same ones.
    lower_levels_seed: [u8; 32],
}

impl SessionTree {
    /// Generates the levels down to the leaves of a fetch key.
    pub(crate) fn generate(
        catalog: &Catalog,
        requested_positions: Vec<u32>,
        packing: Packing,
        rng: &mut dyn CryptoRng,
    ) -> Self {
        let (shape, plan) = (catalog.fetch_shape(), TreePlan::new(catalog, &requested_positions, packing, rng));
        let (nonce, roots): (Nonce, [Seed; 2]) = rng.random();
        let [leader_states, helper_states] = roots.each_ref().map(|root| expand_root(shape, &nonce, root));
        let mut top_words: Vec<Block> = leader_states.iter().zip(&helper_states).map(|(a, b)| a ^ b).collect();
        let mut states = Vec::with_capacity(plan.levels[0].len());
        for node in &plan.levels[0] {
            let index = node.index as usize;
            top_words[index] ^= rng.random::<Block>() & !CONTROL_MASK | get_control_bit(node.table);
            states.push([leader_states[index], helper_states[index] ^ top_words[index]]);
        }
        let mut public_share = encode_header(&nonce, catalog.locate_shared_levels().end);
        public_share.extend_from_slice(bytemuck::cast_slice(&top_words));
        let (catalog, lower_levels_seed) = (catalog.clone(), rng.random());
        let mut tree = Self {
            catalog,
            requested_positions,
            plan,
            nonce,
            roots,
            public_share,
            states,
            sibling_states: Vec::new(),
            lower_levels_seed,
        };
        tree.append_levels(0..shape.get_arities().len(), rng);
        tree
    }

    /// Appends the levels that an update key has below the leaves of a fetch key.
    pub(crate) fn append_lower_levels(&mut self) {
        let [start, end] =
            [self.catalog.fetch_shape(), self.catalog.update_shape()].map(|shape| shape.get_arities().len());
        self.append_levels(start..end, &mut ChaCha12Rng::from_seed(self.lower_levels_seed));
    }

    /// Appends the words that correct the children of each of `parent_levels`.
    fn append_levels(&mut self, parent_levels: Range<usize>, rng: &mut dyn CryptoRng) {
        let cipher = Cipher::derive(context::NODE_KEY, &self.nonce);
        for level in parent_levels {
            let (arity, levels) = (self.catalog.update_shape().get_arities()[level], &self.plan.levels);
            let mut children = levels[level + 1].clone();
            if level + 2 == levels.len() {
                // A leaf has one control bit for each pair of tables.
                children = self.plan.payloads.iter().map(|leaf| Placement { table: leaf.table / 2, ..*leaf }).collect();
                children.sort_unstable_by_key(|leaf| leaf.index);
            }
            let parents = (&levels[level][..], self.plan.solvers.get(level));
            let (words, states) = generate_level(&cipher, arity, parents, &self.states, &children, rng);
            words.pack_words(self.plan.packing, &mut self.public_share);
            (self.states, self.sibling_states) = states.into_iter().unzip();
        }
    }
}

impl fmt::Debug for SessionTree {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SessionTree").finish_non_exhaustive()
    }
}

/// Returns the words that correct the children of `parents`, and the states of each of `children` and of its sibling.
/// Without a solver, all slots of a table get the same word.
fn generate_level(
    cipher: &Cipher,
    arity: Arity,
    (parents, solver): (&[Placement], Option<&Solver>),
    parent_states: &[StatePair],
    children: &[Placement],
    rng: &mut dyn CryptoRng,
) -> (LevelWords, Vec<(StatePair, StatePair)>) {
    let child_count = arity.child_count();
    let get_position = |child: &Placement| child.index as usize % child_count;
    let expansions = cipher.expand_states(parent_states.as_flattened(), child_count);
    let get_expansion = |parent: usize, party: usize| &expansions[(2 * parent + party) * child_count..][..child_count];
    let families = || children.chunk_by(|a, b| a.index as usize / child_count == b.index as usize / child_count);

    // The encoding omits the last seed correction of a word, so unused words may be random in every bit.
    let mut words = LevelWords::new_zeroed(arity);
    rng.fill_bytes(bytemuck::cast_slice_mut(&mut words.blocks));
    for (parent, family) in families().enumerate() {
        let word = &mut words.blocks[parents[parent].slot() * child_count..][..child_count];
        for (position, correction) in word.iter_mut().enumerate() {
            let difference = get_expansion(parent, 0)[position] ^ get_expansion(parent, 1)[position];
            *correction = match family.iter().find(|child| get_position(child) == position) {
                Some(child) => *correction & !CONTROL_MASK | difference & CONTROL_MASK ^ get_control_bit(child.table),
                None => difference,
            };
        }
        balance_word(word, get_position(&family[0]));
    }
    match solver {
        Some(solver) => words.solve_free_words(solver),
        None => words.repeat_words(parents),
    }
    for word in words.blocks.chunks_exact_mut(child_count) {
        balance_word(word, child_count - 1);
    }

    let mut child_states = Vec::with_capacity(children.len());
    for (parent, family) in families().enumerate() {
        let compute_states = |position: usize| {
            [0, 1].map(|party| {
                (0..TABLE_COUNT).fold(get_expansion(parent, party)[position], |state, table| {
                    let is_applied = parent_states[parent][party] & get_control_bit(table) != 0;
                    let correction = words.get_word(parents[parent].candidates.get_slot(table))[position];
                    state ^ correction & Block::from(is_applied).wrapping_neg()
                })
            })
        };
        child_states.extend(
            family.iter().map(get_position).map(|position| (compute_states(position), compute_states(position ^ 1))),
        );
    }
    (words, child_states)
}

/// Sets the seed correction at `position` so that the seed corrections of `word` XOR to zero.
fn balance_word(word: &mut [Block], position: usize) {
    word[position] ^= word.iter().fold(0, |sum, correction| sum ^ correction) & !CONTROL_MASK;
}
