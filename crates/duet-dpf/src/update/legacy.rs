//! Update keys of format version 1, which remain in uploads that were acked before an upgrade.
//!
//! Their leaves are in row order with independent slots, and expand to 68 lanes to which the payloads are added.

use std::fmt;

use super::Accumulator;
use crate::lane_pairs::pair_lanes;
use crate::prg::{BLOCK_BYTES, Block, Cipher, Nonce, Seed, context, get_control_bit};
use crate::shares::{HEADER_BYTES, decode_header, decode_root};
use crate::slots::{Candidates, SLOT_COUNT, TABLE_COUNT};
use crate::tree::{Arity, Shape, Tree};
use crate::{Catalog, EMBEDDING_LANE_COUNT, Error, Evaluator, Party, ROW_BYTES, Row, Width};

const FORMAT_VERSION: u8 = 1;
const PROOF_BYTES: usize = 7320;

/// One operator's decoded update key of format version 1. It passed its sparsity check before it was acked.
pub struct LegacyUpdateKey {
    nonce: Nonce,
    tree: Tree,
    payloads: Vec<Row>,
}

impl LegacyUpdateKey {
    /// Decodes the shares that `party` received, and rejects every encoding that is not canonical.
    pub fn decode(catalog: &Catalog, party: Party, public_share: &[u8], secret_share: &[u8]) -> Result<Self, Error> {
        let (nonce, body) = decode_header(FORMAT_VERSION, public_share, Self::count_public_bytes(catalog))?;
        let (root, _) = decode_root(secret_share, Self::count_secret_bytes(party))?;
        let (tree, payloads) = Tree::decode(&create_shape(catalog), party, nonce, root, body)?;
        Ok(Self { nonce: *nonce, tree, payloads: bytemuck::pod_collect_to_vec(payloads) })
    }

    /// Returns the size of the secret share of `party`: its root, and for the leader a proof share.
    pub fn count_secret_bytes(party: Party) -> usize {
        size_of::<Seed>() + if party == Party::Leader { PROOF_BYTES } else { 0 }
    }

    /// Returns the size of the public share.
    pub fn count_public_bytes(catalog: &Catalog) -> usize {
        HEADER_BYTES + create_shape(catalog).encoded_bytes() + SLOT_COUNT * ROW_BYTES
    }
}

impl fmt::Debug for LegacyUpdateKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("LegacyUpdateKey").finish_non_exhaustive()
    }
}

impl Evaluator {
    /// Adds the share of `key` to the lanes of each evaluated row, on the calling thread. It adds no checksums.
    ///
    /// # Panics
    /// If the layout of `accumulator` has a width other than 32 bits.
    pub fn accumulate_legacy(&self, key: &LegacyUpdateKey, accumulator: &mut Accumulator) {
        let layout = accumulator.get_layout().clone();
        let widths = layout.get_widths();
        assert!(widths.iter().flatten().all(|&width| width == Width::Bits32), "a version 1 key needs width=32");
        let [node_cipher, leaf_cipher] =
            [context::NODE_KEY, context::LEAF_KEY].map(|name| Cipher::derive(name, &key.nonce));
        let hash_nodes =
            |first: usize, count: usize| self.catalog().slot_hash().hash_indices(first as u32..(first + count) as u32);
        for (top_node, &top_state) in key.tree.top_states.iter().enumerate() {
            let mut states = vec![top_state];
            for words in &key.tree.levels {
                let mut children = node_cipher.expand_states(&states, words.arity.child_count());
                let parents = states.iter().zip(hash_nodes(top_node * states.len(), states.len()));
                for (children, (&state, candidates)) in children.chunks_mut(words.arity.child_count()).zip(parents) {
                    for (slot, mask) in list_slot_masks(state, candidates) {
                        children
                            .iter_mut()
                            .zip(words.get_word(slot))
                            .for_each(|(child, word)| *child ^= word & mask as Block);
                    }
                }
                states = children;
            }
            let first_row = top_node * states.len();
            let mut expansions = leaf_cipher.expand_states(&states, ROW_BYTES / BLOCK_BYTES);
            let shares: &mut [Row] = bytemuck::cast_slice_mut(&mut expansions);
            let leaves = states.iter().zip(hash_nodes(first_row, states.len())).zip(shares);
            for (row, ((&state, candidates), share)) in (first_row..widths.len()).zip(leaves) {
                for (slot, mask) in list_slot_masks(state, candidates) {
                    add_lanes(share, &key.payloads[slot], mask);
                }
                if let Some(width) = widths[row] {
                    let (location, share) = (layout.locations[row], pair_lanes(*share));
                    let (embedding, scalars) = share.split_at(EMBEDDING_LANE_COUNT);
                    let blocks = (0..).map(|block| location.locate_embedding_block(width, block));
                    let fields = embedding.chunks(BLOCK_BYTES / size_of::<i32>()).zip(blocks);
                    for (lanes, field) in fields.chain([(scalars, location.locate_fields(width)[1].clone())]) {
                        add_lanes(bytemuck::cast_slice_mut(&mut accumulator.as_bytes_mut()[field]), lanes, -1);
                    }
                }
            }
        }
    }
}

fn create_shape(catalog: &Catalog) -> Shape {
    Shape::new(catalog.row_count() as usize, &[Arity::Four])
}

/// Returns each candidate slot of a node, with -1 if its control bit is set and 0 otherwise.
fn list_slot_masks(state: Block, candidates: Candidates) -> [(usize, i32); TABLE_COUNT] {
    // The barrier keeps the optimizer from turning a selection by a mask into a branch.
    let get_mask = |table| std::hint::black_box(-i32::from(state & get_control_bit(table) != 0));
    std::array::from_fn(|table| (candidates.get_slot(table), get_mask(table)))
}

fn add_lanes(sums: &mut [i32], lanes: &[i32], mask: i32) {
    sums.iter_mut().zip(lanes).for_each(|(sum, lane)| *sum = sum.wrapping_add(lane & mask));
}
