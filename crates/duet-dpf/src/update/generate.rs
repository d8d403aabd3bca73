//! The phone's side of an update key.

use std::collections::{HashMap, HashSet};
use std::num::Wrapping;
use std::ops::{Add, BitXor};

use bytemuck::Pod;
use rand::{CryptoRng, RngExt};

use super::basis::BASIS_COUNT;
use super::payload::{decode_expansion, encode_payload};
use super::{LEAF_BLOCKS, locate_payloads};
use crate::coding::{Solver, WordList};
use crate::lane_pairs::pair_total;
use crate::prg::{Block, Cipher, Nonce, context, get_control_bit};
use crate::proof::{Proof, sum_sibling_products};
use crate::range::deal_transfers;
use crate::shares::{COMPACT_FORMAT_VERSION, HEADER_BYTES};
use crate::slots::Placement;
use crate::tree::{Packing, PayloadCode, StatePair, find_placement, list_positions};
use crate::{
    Catalog, EMBEDDING_LANE_COUNT, Error, KeyShares, LANE_COUNT, MAX_COMPACT_ROWS, Row, RowTotal, SessionTree,
};

/// Generates the key that adds each value in `rows` to its row, with their checksums and what both checks need.
///
/// Also returns the rows that the key omits because they have no slot assignment, which happens to fewer than
/// one key in 2^36.
pub fn generate_update(
    catalog: &Catalog,
    rows: &[(u32, Row)],
    rng: &mut impl CryptoRng,
) -> Result<(KeyShares, Vec<u32>), Error> {
    generate_update_from_totals(catalog, &add_checksums(rows), rng)
}

/// Like [`generate_update`], but takes the checksums as given, so that a test can send a false one.
pub fn generate_update_from_totals(
    catalog: &Catalog,
    rows: &[(u32, RowTotal)],
    rng: &mut impl CryptoRng,
) -> Result<(KeyShares, Vec<u32>), Error> {
    let positions = list_positions(catalog, rows.iter().map(|(row, _)| *row))?;
    build_update(SessionTree::generate(catalog, positions, Packing::Coded, rng), rows, rng)
}

/// Like [`generate_update`], for at most [`MAX_COMPACT_ROWS`] rows, with a public share of an eighth of the size.
///
/// The operators see that a key is compact, so that choice must depend only on public facts.
pub fn generate_compact_update(
    catalog: &Catalog,
    rows: &[(u32, Row)],
    rng: &mut impl CryptoRng,
) -> Result<(KeyShares, Vec<u32>), Error> {
    if rows.len() > MAX_COMPACT_ROWS {
        return Err(Error::TooManyCompactRows(rows.len()));
    }
    let positions = list_positions(catalog, rows.iter().map(|(row, _)| *row))?;
    build_update(SessionTree::generate(catalog, positions, Packing::Compact, rng), &add_checksums(rows), rng)
}

impl SessionTree {
    /// Like [`generate_update`], but the key starts with this tree. Fails unless the tree's fetch requested all of `rows`.
    pub fn generate_update(self, rows: &[(u32, Row)], rng: &mut dyn CryptoRng) -> Result<(KeyShares, Vec<u32>), Error> {
        build_update(self, &add_checksums(rows), rng)
    }
}

/// Simulates a faulty phone: randomizes the words of tree level `level`, modulo the number of levels.
///
/// The key still decodes, but its shares no longer cancel below that level, so it fails the sparsity check.
///
/// # Panics
/// If `shares` is not an update key for `catalog`.
pub fn corrupt_update(catalog: &Catalog, shares: &mut KeyShares, level: usize, rng: &mut impl CryptoRng) {
    let shape = catalog.update_shape();
    let words = shape.locate_packed_words(level % shape.level_count(), Packing::Coded);
    rng.fill_bytes(&mut shares.public_share[HEADER_BYTES..][words]);
}

fn add_checksums(rows: &[(u32, Row)]) -> Vec<(u32, RowTotal)> {
    rows.iter().map(|&(row, lanes)| (row, RowTotal::new(lanes))).collect()
}

/// Not generic, so that it is compiled once and with this crate's optimization level.
fn build_update(
    mut tree: SessionTree,
    rows: &[(u32, RowTotal)],
    rng: &mut dyn CryptoRng,
) -> Result<(KeyShares, Vec<u32>), Error> {
    let catalog = &tree.catalog.clone();
    let positions = list_positions(catalog, rows.iter().map(|(row, _)| *row))?;
    let values: HashMap<u32, &RowTotal> = positions.iter().copied().zip(rows.iter().map(|(_, value)| value)).collect();
    if values.len() < rows.len() {
        return Err(Error::DuplicateRow);
    }
    let requested_positions: HashSet<&u32> = tree.requested_positions.iter().collect();
    if !positions.iter().all(|position| requested_positions.contains(position)) {
        return Err(Error::RowNotFetched);
    }
    tree.public_share.reserve_exact(catalog.update_public_bytes() - tree.public_share.len());
    tree.append_lower_levels();
    let SessionTree { plan, roots, mut public_share, states, sibling_states, .. } = tree;
    let leaves = plan.levels.last().expect("a tree has a top level");
    // The masks of the payloads and of the proof depend on this nonce, so no two encodings of a tree could share them.
    let nonce: Nonce = rng.random();
    public_share.extend_from_slice(&nonce);

    let padding = RowTotal::new([0; LANE_COUNT]);
    let states_by_position: HashMap<u32, &StatePair> = leaves.iter().map(|leaf| leaf.index).zip(&states).collect();
    let payload_states = Vec::from_iter(plan.payloads.iter().map(|leaf| *states_by_position[&leaf.index]));
    let values = plan.payloads.iter().map(|leaf| pair_total(*values.get(&leaf.index).copied().unwrap_or(&padding)));
    let slot_count = catalog.get_payload_hash().count_slots();
    let slots = (slot_count, &plan.payload_code);
    let payloads = generate_payloads(&nonce, slots, &plan.payloads, &payload_states, values, rng);
    let payloads = Vec::from_iter(payloads.map(|payload| encode_payload(&payload)));
    if plan.packing == Packing::Compact {
        public_share[0] = COMPACT_FORMAT_VERSION;
        public_share.extend_from_slice(payloads[..BASIS_COUNT].as_flattened());
    } else {
        locate_payloads(catalog, 0).pack_words(payloads.as_flattened(), &mut public_share);
    }

    let differences: Vec<(u32, Block)> = leaves.iter().zip(&states).map(|(leaf, [a, b])| (leaf.index, a ^ b)).collect();
    let sibling_products =
        sum_sibling_products(leaves.iter().map(|leaf| leaf.index).zip(states.iter().zip(&sibling_states)));
    let proof = Proof::generate(&differences, sibling_products, rng);
    let leader_proof = proof.subtract(&Proof::derive_helper_share(&nonce, &roots[1]));
    let leader_share = [&roots[0], bytemuck::bytes_of(&leader_proof), &deal_transfers(&nonce, &roots)].concat();
    let dropped_rows = rows.iter().zip(positions).filter(|(_, position)| find_placement(leaves, *position).is_none());
    let shares = KeyShares { public_share, leader_share, helper_share: roots[1].into() };
    Ok((shares, dropped_rows.map(|((row, _), _)| *row).collect()))
}

/// Returns the payloads between the two that are zero, such that the parties' shares of each of `leaves` differ by its value.
fn generate_payloads(
    nonce: &Nonce,
    (slot_count, code): (usize, &PayloadCode),
    leaves: &[Placement],
    states: &[StatePair],
    values: impl Iterator<Item = RowTotal>,
    rng: &mut dyn CryptoRng,
) -> impl Iterator<Item = RowTotal> {
    let expansions = Cipher::derive(context::LEAF_KEY, nonce).expand_states(states.as_flattened(), LEAF_BLOCKS);
    let expansions: &[[[Block; LEAF_BLOCKS]; 2]] = bytemuck::cast_slice(&expansions);
    let terms: Vec<[RowTotal; 3]> = (expansions.iter().zip(values))
        .map(|([leader, helper], value)| [decode_expansion(leader), decode_expansion(helper), value])
        .collect();
    let (end_lane_pass, end_checksum_pass): (EndPass<_>, EndPass<_>) = match code {
        PayloadCode::Parity(solver) => {
            (Box::new(|bit, payloads| solve_plane(solver, bit / 8, payloads)), Box::new(|_, _| {}))
        }
        PayloadCode::Basis(solver) => {
            (Box::new(solver.create_projection(rng)), Box::new(solver.create_projection(rng)))
        }
    };
    let lanes = solve_payloads(slot_count, leaves, states, &terms, |term| term.lanes.map(Wrapping), end_lane_pass, rng);
    let checksums =
        solve_payloads(slot_count, leaves, states, &terms, |term| [Wrapping(term.checksum)], end_checksum_pass, rng);
    let join_parts = |(lanes, [checksum]): ([Wrapping<i32>; LANE_COUNT], [Wrapping<u64>; 1])| RowTotal {
        lanes: lanes.map(|lane| lane.0),
        checksum: checksum.0,
    };
    lanes.into_iter().zip(checksums).map(join_parts)
}

/// Receives the bit that a pass has solved, and the payloads between the two that are zero.
type EndPass<'a, T> = Box<dyn FnMut(usize, &mut [T]) + 'a>;

/// Solves the code for byte `plane` of lanes 0 to 63. Each of its 8 bits is a separate system, so a solved bit stays as it is.
fn solve_plane(solver: &Solver, plane: usize, payloads: &mut [[Wrapping<i32>; LANE_COUNT]]) {
    let read_plane = |lanes: &[Wrapping<i32>; _]| std::array::from_fn(|lane| (lanes[lane].0 >> (8 * plane)) as u8);
    let (mut words, word_bytes): (Vec<[u8; EMBEDDING_LANE_COUNT]>, _) =
        (payloads.iter().map(read_plane).collect(), EMBEDDING_LANE_COUNT);
    let list = WordList { offset: 0, word_count: words.len(), word_bytes, coded_bytes: word_bytes };
    solver.solve_list(words.as_flattened_mut(), list);
    for (lanes, word) in payloads.iter_mut().zip(&words) {
        for (lane, &byte) in lanes.iter_mut().zip(word) {
            lane.0 = lane.0 & !(0xff << (8 * plane)) | i32::from(byte) << (8 * plane);
        }
    }
}

/// Solves `leader's share = helper's share + value` at every leaf, for the integers that `select` takes from a row.
///
/// `terms` holds the leader's expansion, the helper's, and the value. A share is an expansion XOR the selected
/// payloads, so the payloads that both parties apply do not cancel: they change the carries. But a carry depends only on
/// lower bits. Each pass over the leaves therefore makes one more bit correct, and keeps the lower ones. `end_pass`
/// may change that bit and higher ones, if it keeps the XOR of each leaf's pair of payloads.
fn solve_payloads<T, const COUNT: usize>(
    slot_count: usize,
    leaves: &[Placement],
    states: &[StatePair],
    terms: &[[RowTotal; 3]],
    select: impl Fn(&RowTotal) -> [T; COUNT],
    mut end_pass: EndPass<[T; COUNT]>,
    rng: &mut dyn CryptoRng,
) -> Vec<[T; COUNT]>
where
    T: Pod + Add<Output = T> + BitXor<Output = T>,
{
    let terms: Vec<[[T; COUNT]; 3]> = terms.iter().map(|terms| terms.each_ref().map(&select)).collect();
    let mut payloads = vec![[T::zeroed(); COUNT]; slot_count];
    rng.fill_bytes(bytemuck::cast_slice_mut(&mut payloads[1..slot_count - 1]));
    for bit in 0..8 * size_of::<T>() {
        for ((leaf, [_, helper_state]), [leader, helper, value]) in leaves.iter().zip(states).zip(&terms) {
            let [choice, factor] = [0, 1].map(|bit| usize::from(helper_state & get_control_bit(bit) != 0));
            let get_slot = |table: usize| leaf.candidates.get_slot(table);
            // The zero payload of slot 0 stands in for those that are not applied, so the work is the same for all keys.
            let [a, b, c, parent] =
                [get_slot(choice), factor * get_slot(2), factor * get_slot(3), get_slot(leaf.table ^ 1)]
                    .map(|slot| &payloads[slot]);
            let mut payload = [T::zeroed(); COUNT];
            for index in 0..COUNT {
                // What the helper applies. The leader applies that XOR the leaf's own payload and its parent.
                let correction = a[index] ^ b[index] ^ c[index];
                payload[index] =
                    ((helper[index] ^ correction) + value[index]) ^ leader[index] ^ correction ^ parent[index];
            }
            payloads[leaf.slot()] = payload;
        }
        end_pass(bit, &mut payloads[1..slot_count - 1]);
    }
    payloads[1..slot_count - 1].to_vec()
}
