//! Update keys: one leaf for each row, expanded to additive shares of its lanes.

use std::collections::HashMap;
use std::fmt;

use rand::{CryptoRng, RngExt};

use crate::blocks::Planes;
use crate::prg::{Block, Cipher, Nonce, ROW_BLOCKS, Seed, context, get_control_bit};
use crate::proof::Proof;
use crate::shares::{HEADER_BYTES, decode_header, decode_root, encode_header};
use crate::slots::SLOT_COUNT;
use crate::tree::{Tree, generate_tree, plan_key};
use crate::{Catalog, Error, KeyShares, LANE_COUNT, Party, Row};

/// The first byte of the public share.
const FORMAT_VERSION: u8 = 1;

/// Generates the key that adds each value in `rows` to its row, with its sparsity proof.
///
/// Also returns the rows that the key omits because they have no slot assignment, which happens to fewer than
/// one key in 2^38.
pub fn generate_update(
    catalog: &Catalog,
    rows: &[(u32, Row)],
    rng: &mut impl CryptoRng,
) -> Result<(KeyShares, Vec<u32>), Error> {
    build_update(catalog, rows, rng)
}

/// Not generic, so that it is compiled once and with this crate's optimization level.
fn build_update(
    catalog: &Catalog,
    rows: &[(u32, Row)],
    rng: &mut dyn CryptoRng,
) -> Result<(KeyShares, Vec<u32>), Error> {
    let indices: Vec<u32> = rows.iter().map(|(row, _)| *row).collect();
    let plan = plan_key(catalog, catalog.update_shape(), &indices, rng)?;
    let values: HashMap<u32, &Row> = rows.iter().map(|(row, value)| (*row, value)).collect();
    if values.len() < rows.len() {
        return Err(Error::DuplicateRow);
    }
    let (nonce, roots): (Nonce, [Seed; 2]) = rng.random();
    let mut public_share = encode_header(FORMAT_VERSION, &nonce, catalog.update_public_bytes());
    let states = generate_tree(catalog.update_shape(), &plan, &nonce, &roots, rng, &mut public_share);

    let expansions = Cipher::derive(context::LEAF_KEY, &nonce).expand_states(states.as_flattened(), ROW_BLOCKS);
    let expansions: &[[Row; 2]] = bytemuck::cast_slice(&expansions);
    let mut payloads = vec![[0; LANE_COUNT]; SLOT_COUNT];
    rng.fill_bytes(bytemuck::cast_slice_mut(&mut payloads));
    for ((row, [leader_state, _]), [leader_lanes, helper_lanes]) in plan.rows.iter().zip(&states).zip(expansions) {
        // Exactly one party adds this payload, and the helper's sum is subtracted.
        let sign = if leader_state & get_control_bit(row.table) != 0 { 1 } else { -1 };
        let value = values.get(&row.index).copied().unwrap_or(&[0; LANE_COUNT]);
        payloads[row.slot()] = std::array::from_fn(|lane| {
            value[lane].wrapping_sub(leader_lanes[lane]).wrapping_add(helper_lanes[lane]).wrapping_mul(sign)
        });
    }
    public_share.extend_from_slice(bytemuck::cast_slice(&payloads));

    let differences: Vec<(u32, Block)> =
        plan.rows.iter().zip(&states).map(|(row, [a, b])| (row.index, a ^ b)).collect();
    let leader_proof = Proof::generate(&differences, rng).subtract(&Proof::derive_helper_share(&nonce, &roots[1]));
    let leader_share = [&roots[0], bytemuck::bytes_of(&leader_proof)].concat();
    let dropped_rows = indices.into_iter().filter(|&row| plan.find_row(row).is_none()).collect();
    Ok((KeyShares { public_share, leader_share, helper_share: roots[1].to_vec() }, dropped_rows))
}

/// Simulates a faulty phone: randomizes the words of tree level `level`, modulo the number of levels.
///
/// The key still decodes, but its shares no longer cancel below that level, so it fails the sparsity check.
///
/// # Panics
/// If `shares` is not an update key for `catalog`.
pub fn corrupt_update(catalog: &Catalog, shares: &mut KeyShares, level: usize, rng: &mut impl CryptoRng) {
    let shape = catalog.update_shape();
    let level = level % shape.level_count();
    let offset: usize = (0..level).map(|upper| shape.get_word_layout(upper)).map(|(count, bytes)| count * bytes).sum();
    let (word_count, word_bytes) = shape.get_word_layout(level);
    for word in shares.public_share[HEADER_BYTES + offset..].chunks_exact_mut(word_bytes).take(word_count) {
        rng.fill_bytes(word.as_chunks_mut::<16>().0.as_flattened_mut());
    }
}

/// One operator's decoded update key.
pub struct UpdateKey {
    pub(crate) party: Party,
    pub(crate) tree: Tree,
    /// One payload correction for each slot.
    pub(crate) payloads: Planes,
    pub(crate) proof: Box<Proof>,
}

impl UpdateKey {
    /// Decodes the shares that `party` received, and rejects every encoding that is not canonical.
    pub fn decode(catalog: &Catalog, party: Party, public_share: &[u8], secret_share: &[u8]) -> Result<Self, Error> {
        let (nonce, body) = decode_header(FORMAT_VERSION, public_share, catalog.update_public_bytes())?;
        let (root, proof_bytes) = decode_root(secret_share, catalog.update_secret_bytes(party))?;
        let (tree, payload_bytes) = Tree::decode(catalog.update_shape(), party, nonce, root, body)?;
        let proof = match party {
            Party::Leader => bytemuck::pod_read_unaligned(proof_bytes),
            Party::Helper => Proof::derive_helper_share(nonce, root),
        };
        let payloads = Planes::split_rows(payload_bytes, nonce[0]);
        Ok(Self { party, tree, payloads, proof: Box::new(proof) })
    }
}

impl fmt::Debug for UpdateKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("UpdateKey").field("party", &self.party).finish_non_exhaustive()
    }
}
