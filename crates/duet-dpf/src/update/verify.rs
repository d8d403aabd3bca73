//! The phone's test of an encoded update key.
//!
//! A key that a memory error has changed fails a checksum or a check at the operators, which can show them its rows.

use std::collections::HashMap;

use super::payload::decode_expansion;
use super::{LEAF_BLOCKS, PAYLOAD_BYTES, UpdateKey};
use crate::lane_pairs::pair_total;
use crate::prg::{Block, Cipher, context, get_control_bit};
use crate::proof::sum_sibling_products;
use crate::range::deal_transfers;
use crate::slots::{Candidates, TABLE_COUNT};
use crate::tree::{LevelWords, StatePair, Tree, list_positions};
use crate::{Catalog, Error, KeyShares, LANE_COUNT, MAX_ROWS, Party, Row, RowTotal};

/// Evaluates both `shares`, and fails unless they add exactly `rows` and carry a correct proof and correct transfers.
///
/// `rows` excludes those that the key omits. Each level takes the work of [`MAX_ROWS`] nodes, whatever the rows are.
pub fn verify_update(catalog: &Catalog, shares: &KeyShares, rows: &[(u32, Row)]) -> Result<(), Error> {
    let decode = |party| UpdateKey::decode(catalog, party, &shares.public_share, shares.secret_share(party));
    let [leader, helper] = &[decode(Party::Leader)?, decode(Party::Helper)?];
    let Leaves { active, sibling_states } = expand_active_nodes(catalog, [leader, helper])?;

    let positions = list_positions(catalog, rows.iter().map(|(row, _)| *row))?;
    let mut values: HashMap<u32, Row> = positions.into_iter().zip(rows.iter().map(|(_, lanes)| *lanes)).collect();
    let mut is_correct = true;
    for (&(position, _), difference) in active.iter().zip(evaluate_leaves(catalog, leader, &active)) {
        is_correct &= difference == pair_total(RowTotal::new(values.remove(&position).unwrap_or([0; LANE_COUNT])));
    }
    is_correct &= values.is_empty();

    let proof = leader.get_secrets().load_proof().subtract(&helper.get_secrets().load_proof());
    let differences = Vec::from_iter(active.iter().map(|&(position, [a, b])| (position, a ^ b)));
    let leaves =
        active.iter().zip(&sibling_states).map(|((position, states), siblings)| (*position, (states, siblings)));
    is_correct &= proof.is_valid(&differences, sum_sibling_products(leaves));
    let roots = [*leader.get_root(), *helper.get_root()];
    is_correct &= leader.get_secrets().get_transfer_offsets() == deal_transfers(leader.get_leaf_nonce(), &roots);
    if is_correct { Ok(()) } else { Err(Error::DamagedKey) }
}

/// A node's index in its level, and both parties' states.
type Node = (u32, StatePair);

struct Leaves {
    /// The leaves whose states differ.
    active: Vec<Node>,
    /// For each of `active`.
    sibling_states: Vec<StatePair>,
}

/// Follows the nodes whose states differ. Below any other node, the parties' shares cancel.
fn expand_active_nodes(catalog: &Catalog, keys: [&UpdateKey; 2]) -> Result<Leaves, Error> {
    let shape = catalog.update_shape();
    let [leader, helper] = keys.map(|key| {
        let parts = key.get_parts();
        Tree::decode(shape, parts.party, parts.nonce, parts.root, parts.tree).map(|(tree, _)| tree)
    });
    let (leader, helper, cipher) = (leader?, helper?, Cipher::derive(context::NODE_KEY, keys[0].get_parts().nonce));
    let mut nodes: Vec<Node> =
        (0..).zip(leader.top_states.iter().zip(helper.top_states).map(|(a, b)| [*a, b])).collect();
    for (level, words) in leader.levels.iter().enumerate() {
        let leaves_per_node = shape.count_leaves_per_node(level);
        let parents = select_active_nodes(&nodes, catalog.row_count().div_ceil(leaves_per_node as u32))?;
        let (indices, states) = pad_nodes(&parents);
        let candidates = catalog.get_leaf_order().hash_nodes(leaves_per_node, &indices);
        let child_count = words.arity.child_count();
        let children = expand_children(&cipher, words, &states, &candidates).into_iter().enumerate();
        nodes = children
            .map(|(index, states)| {
                (indices[index / child_count] * child_count as u32 + (index % child_count) as u32, states)
            })
            .collect();
        nodes.truncate(parents.len() * child_count);
    }
    let active = select_active_nodes(&nodes, catalog.row_count())?;
    let sibling_states = (0..nodes.len()).filter(|&index| is_active(&nodes[index])).map(|index| nodes[index ^ 1].1);
    Ok(Leaves { active, sibling_states: sibling_states.collect() })
}

fn is_active((_, [leader, helper]): &Node) -> bool {
    leader != helper
}

/// Fails unless there are at most [`MAX_ROWS`] active `nodes`, which are all below `node_count`.
fn select_active_nodes(nodes: &[Node], node_count: u32) -> Result<Vec<Node>, Error> {
    let active = Vec::from_iter(nodes.iter().copied().filter(is_active));
    let is_valid = active.len() <= MAX_ROWS && active.iter().all(|&(index, _)| index < node_count);
    if is_valid { Ok(active) } else { Err(Error::DamagedKey) }
}

fn pad_nodes(nodes: &[Node]) -> (Vec<u32>, Vec<StatePair>) {
    nodes.iter().copied().chain(std::iter::repeat((0, [0; 2]))).take(MAX_ROWS).unzip()
}

fn expand_children(
    cipher: &Cipher,
    words: &LevelWords,
    states: &[StatePair],
    candidates: &[Candidates],
) -> Vec<StatePair> {
    let child_count = words.arity.child_count();
    let expansions = cipher.expand_states(states.as_flattened(), child_count);
    let mut children = Vec::with_capacity(states.len() * child_count);
    for ((states, candidates), expansions) in states.iter().zip(candidates).zip(expansions.chunks(2 * child_count)) {
        let correct_child = |party: usize, child: usize| {
            (0..TABLE_COUNT).fold(expansions[party * child_count + child], |state, table| {
                state ^ words.get_word(candidates.get_slot(table))[child] & create_control_mask(states[party], table)
            })
        };
        children.extend((0..child_count).map(|child| [0, 1].map(|party| correct_child(party, child))));
    }
    children
}

/// Returns the leader's share minus the helper's at each of `leaves`, and at their padding.
fn evaluate_leaves(catalog: &Catalog, key: &UpdateKey, leaves: &[Node]) -> Vec<RowTotal> {
    let mut payloads = vec![[0; LEAF_BLOCKS]; catalog.get_payload_hash().count_slots()];
    for (payload, bytes) in payloads[1..].iter_mut().zip(key.get_parts().leaf_words.chunks(PAYLOAD_BYTES)) {
        bytemuck::bytes_of_mut(payload)[..PAYLOAD_BYTES].copy_from_slice(bytes);
    }
    let (positions, states) = pad_nodes(leaves);
    let expansions =
        Cipher::derive(context::LEAF_KEY, key.get_leaf_nonce()).expand_states(states.as_flattened(), LEAF_BLOCKS);
    let expansions: &[[[Block; LEAF_BLOCKS]; 2]] = bytemuck::cast_slice(&expansions);
    let evaluate_leaf = |((states, expansions), candidates): ((&StatePair, &[[Block; LEAF_BLOCKS]; 2]), Candidates)| {
        let [leader, helper] = [0, 1].map(|party| {
            let [choice, factor] = [0, 1].map(|bit| create_control_mask(states[party], bit));
            let mut share = expansions[party];
            for (table, mask) in [!choice, choice, factor, factor].into_iter().enumerate() {
                share
                    .iter_mut()
                    .zip(&payloads[candidates.get_slot(table)])
                    .for_each(|(block, word)| *block ^= word & mask);
            }
            decode_expansion(&share)
        });
        let lanes = std::array::from_fn(|lane| leader.lanes[lane].wrapping_sub(helper.lanes[lane]));
        RowTotal { lanes, checksum: leader.checksum.wrapping_sub(helper.checksum) }
    };
    states.iter().zip(expansions).zip(catalog.get_payload_hash().hash_leaves(&positions)).map(evaluate_leaf).collect()
}

/// Returns all ones if control bit `bit` of `state` is set, and zero otherwise.
fn create_control_mask(state: Block, bit: usize) -> Block {
    Block::from(state & get_control_bit(bit) != 0).wrapping_neg()
}
