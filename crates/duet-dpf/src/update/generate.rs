//! The phone's side of an update key.

use std::collections::{HashMap, HashSet};
use std::num::Wrapping;
use std::ops::{Add, BitXor};

use bytemuck::Pod;
use rand::{CryptoRng, RngExt};

use super::basis::BASIS_COUNT;
use super::payload::{CHECKSUM_BYTES, Plane, encode_payload, read_plane, write_plane};
use super::{LEAF_BLOCKS, PAYLOAD_BYTES, locate_payloads};
use crate::coding::{Solver, WordList};
use crate::lane_pairs::pair_total;
use crate::prg::{BLOCK_BYTES, Block, Cipher, Nonce, context, get_control_bit};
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
) -> Vec<[u8; PAYLOAD_BYTES]> {
    let expansions = Cipher::derive(context::LEAF_KEY, nonce).expand_states(states.as_flattened(), LEAF_BLOCKS);
    let expansions: &[[[u8; LEAF_BLOCKS * BLOCK_BYTES]; 2]] = bytemuck::cast_slice(&expansions);
    let values = Vec::from_iter(values.map(|value| encode_payload(&value)));
    let terms =
        Vec::from_iter(expansions.iter().zip(&values).map(|([leader, helper], value)| [&leader[..], helper, value]));
    let equations = Vec::from_iter(leaves.iter().zip(states).map(Equation::new));
    let (mut payloads, mut carries) = (vec![[0; PAYLOAD_BYTES]; slot_count], vec![[0; LANE_COUNT]; leaves.len()]);
    for plane in 0..size_of::<i32>() {
        let addends = Vec::from_iter(terms.iter().map(|terms| terms.map(|bytes| read_plane(bytes, plane))));
        let add_carries = |(&[leader, helper, mut value], carries): (&[Plane; 3], &Plane)| {
            value.iter_mut().zip(carries).for_each(|(byte, carry)| *byte = byte.wrapping_add(*carry));
            [leader, helper, value].map(bytemuck::cast::<_, [Wrapping<u8>; LANE_COUNT]>)
        };
        let end_pass: EndPass<_> = match code {
            PayloadCode::Parity(solver) => Box::new(|_, payloads| solve_plane(solver, payloads)),
            PayloadCode::Basis(solver) => Box::new(solver.create_projection(rng)),
        };
        let plane_terms = Vec::from_iter(addends.iter().zip(&carries).map(add_carries));
        let solution = solve_payloads(slot_count, &equations, &plane_terms, end_pass, rng);
        let solution: &[Plane] = bytemuck::cast_slice(&solution);
        for ((equation, [_, helper, value]), carries) in equations.iter().zip(&addends).zip(&mut carries) {
            let [a, b, c] = equation.applied_slots.map(|slot| &solution[slot]);
            for lane in 0..LANE_COUNT {
                let share = helper[lane] ^ a[lane] ^ b[lane] ^ c[lane];
                carries[lane] = ((u16::from(share) + u16::from(value[lane]) + u16::from(carries[lane])) >> 8) as u8;
            }
        }
        payloads.iter_mut().zip(solution).for_each(|(payload, bytes)| write_plane(payload, plane, bytes));
    }
    let end_pass: EndPass<_> = match code {
        PayloadCode::Parity(_) => Box::new(|_, _| {}),
        PayloadCode::Basis(solver) => Box::new(solver.create_projection(rng)),
    };
    let read_checksum = |bytes: &[u8]| [Wrapping(bytemuck::pod_read_unaligned::<u64>(&bytes[CHECKSUM_BYTES]))];
    let checksum_terms = Vec::from_iter(terms.iter().map(|terms| terms.map(read_checksum)));
    for (payload, [checksum]) in
        payloads.iter_mut().zip(solve_payloads(slot_count, &equations, &checksum_terms, end_pass, rng))
    {
        payload[CHECKSUM_BYTES].copy_from_slice(&checksum.0.to_le_bytes());
    }
    payloads[1..slot_count - 1].to_vec()
}

/// Receives the bit that a pass has solved, and the payloads between the two that are zero.
type EndPass<'a, T> = Box<dyn FnMut(usize, &mut [T]) + 'a>;

/// The payloads in the equation of one leaf.
struct Equation {
    /// Those that the helper applies. The leader applies their XOR with the other two.
    applied_slots: [usize; 3],
    own_slot: usize,
    parent_slot: usize,
}

impl Equation {
    fn new((leaf, [_, helper_state]): (&Placement, &StatePair)) -> Self {
        let [choice, factor] = [0, 1].map(|bit| usize::from(helper_state & get_control_bit(bit) != 0));
        let get_slot = |table: usize| leaf.candidates.get_slot(table);
        // The zero payload of slot 0 stands in for those that are not applied, so the work is the same for all keys.
        let applied_slots = [get_slot(choice), factor * get_slot(2), factor * get_slot(3)];
        Self { applied_slots, own_slot: leaf.slot(), parent_slot: get_slot(leaf.table ^ 1) }
    }
}

/// Solves the code for one byte of lanes 0 to 63. Each of its 8 bits is a separate system, so a solved bit stays as it is.
fn solve_plane(solver: &Solver, payloads: &mut [[Wrapping<u8>; LANE_COUNT]]) {
    let list =
        WordList { offset: 0, word_count: payloads.len(), word_bytes: LANE_COUNT, coded_bytes: EMBEDDING_LANE_COUNT };
    solver.solve_list(bytemuck::cast_slice_mut(payloads), list);
}

/// Returns all payloads, such that `leader's share = helper's share + value` at every leaf.
///
/// `terms` holds the leader's expansion, the helper's, and the value. A share is an expansion XOR the selected
/// payloads, so the payloads that both parties apply do not cancel: they change the carries. But a carry depends only on
/// lower bits. Each pass over the leaves therefore makes one more bit correct, and keeps the lower ones. `end_pass`
/// may change that bit and higher ones, if it keeps the XOR of each leaf's pair of payloads.
fn solve_payloads<T, const COUNT: usize>(
    slot_count: usize,
    equations: &[Equation],
    terms: &[[[T; COUNT]; 3]],
    mut end_pass: EndPass<[T; COUNT]>,
    rng: &mut dyn CryptoRng,
) -> Vec<[T; COUNT]>
where
    T: Pod + Add<Output = T> + BitXor<Output = T>,
{
    let mut payloads = vec![[T::zeroed(); COUNT]; slot_count];
    rng.fill_bytes(bytemuck::cast_slice_mut(&mut payloads[1..slot_count - 1]));
    for bit in 0..8 * size_of::<T>() {
        for (&Equation { applied_slots: [a, b, c], own_slot, parent_slot }, [leader, helper, value]) in
            equations.iter().zip(terms)
        {
            let (a, b, c, parent) = (&payloads[a], &payloads[b], &payloads[c], &payloads[parent_slot]);
            let mut payload = [T::zeroed(); COUNT];
            for index in 0..COUNT {
                let correction = a[index] ^ b[index] ^ c[index];
                payload[index] =
                    ((helper[index] ^ correction) + value[index]) ^ leader[index] ^ correction ^ parent[index];
            }
            payloads[own_slot] = payload;
        }
        end_pass(bit, &mut payloads[1..slot_count - 1]);
    }
    payloads
}
