//! Generates the correction words of a tree.

use rand::{CryptoRng, RngExt};

use super::{Arity, LevelWords, Shape, TreePlan, expand_root};
use crate::prg::{Block, CONTROL_MASK, Cipher, Nonce, Seed, context, get_control_bit};
use crate::slots::{Placement, TABLE_COUNT};

/// The leader's and the helper's state at one node.
pub(crate) type StatePair = [Block; 2];

/// Appends the encoded tree to `output`, and returns the parties' states at the leaves of `plan`.
pub(crate) fn generate_tree(
    shape: &Shape,
    plan: &TreePlan,
    nonce: &Nonce,
    roots: &[Seed; 2],
    rng: &mut dyn CryptoRng,
    output: &mut Vec<u8>,
) -> Vec<StatePair> {
    let [leader_states, helper_states] = roots.each_ref().map(|root| expand_root(shape, nonce, root));
    let mut top_words: Vec<Block> = leader_states.iter().zip(&helper_states).map(|(a, b)| a ^ b).collect();
    let mut states = Vec::with_capacity(plan.levels[0].len());
    for node in &plan.levels[0] {
        let index = node.index as usize;
        top_words[index] ^= rng.random::<Block>() & !CONTROL_MASK | get_control_bit(node.table);
        states.push([leader_states[index], helper_states[index] ^ top_words[index]]);
    }
    output.extend_from_slice(bytemuck::cast_slice(&top_words));

    let cipher = Cipher::derive(context::NODE_KEY, nonce);
    for (&arity, [parents, children]) in shape.arities.iter().zip(plan.levels.array_windows()) {
        let (words, child_states) = generate_level(&cipher, arity, parents, &states, children, rng);
        words.encode(output);
        states = child_states;
    }
    states
}

/// Returns the words that correct the children of `parents`, and the states of `children`.
fn generate_level(
    cipher: &Cipher,
    arity: Arity,
    parents: &[Placement],
    parent_states: &[StatePair],
    children: &[Placement],
    rng: &mut dyn CryptoRng,
) -> (LevelWords, Vec<StatePair>) {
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
    for word in words.blocks.chunks_exact_mut(child_count) {
        balance_word(word, child_count - 1);
    }

    let mut child_states = Vec::with_capacity(children.len());
    for (parent, family) in families().enumerate() {
        child_states.extend(family.iter().map(get_position).map(|position| {
            [0, 1].map(|party| {
                (0..TABLE_COUNT).fold(get_expansion(parent, party)[position], |state, table| {
                    let is_applied = parent_states[parent][party] & get_control_bit(table) != 0;
                    let correction = words.get_word(parents[parent].candidates.get_slot(table))[position];
                    state ^ correction & Block::from(is_applied).wrapping_neg()
                })
            })
        }));
    }
    (words, child_states)
}

/// Sets the seed correction at `position` so that the seed corrections of `word` XOR to zero.
fn balance_word(word: &mut [Block], position: usize) {
    word[position] ^= word.iter().fold(0, |sum, correction| sum ^ correction) & !CONTROL_MASK;
}
