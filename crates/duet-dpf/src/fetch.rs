//! Fetch keys: one leaf for 32 rows, expanded to XOR shares of one selection bit for each row and table.

use std::fmt;

use rand::{CryptoRng, RngExt};

use crate::error::check_length;
use crate::prg::{Block, Cipher, Nonce, Seed, context};
use crate::shares::{decode_header, decode_root, encode_header};
use crate::slots::{SLOT_COUNT, TABLE_COUNT};
use crate::tree::{Tree, generate_tree, plan_key};
use crate::{Catalog, Error, KeyShares, Party, ROW_BYTES, Row};

/// The first byte of the public share.
const FORMAT_VERSION: u8 = 1;
/// Bits of a leaf's selection block that belong to one row.
pub(crate) const BITS_PER_ROW: usize = TABLE_COUNT.next_power_of_two();
pub(crate) const ROWS_PER_LEAF: usize = Block::BITS as usize / BITS_PER_ROW;

/// Generates the key that fetches `rows`, which may repeat, and the decoder of its answer.
pub fn generate_fetch(
    catalog: &Catalog,
    rows: &[u32],
    rng: &mut impl CryptoRng,
) -> Result<(KeyShares, FetchDecoder), Error> {
    build_fetch(catalog, rows, rng)
}

/// Not generic, so that it is compiled once and with this crate's optimization level.
fn build_fetch(catalog: &Catalog, rows: &[u32], rng: &mut dyn CryptoRng) -> Result<(KeyShares, FetchDecoder), Error> {
    let plan = plan_key(catalog, catalog.fetch_shape(), ROWS_PER_LEAF, rows, rng)?;
    let (nonce, roots): (Nonce, [Seed; 2]) = rng.random();
    let mut public_share = encode_header(FORMAT_VERSION, &nonce, catalog.fetch_public_bytes());
    let states = generate_tree(catalog.fetch_shape(), &plan, &nonce, &roots, rng, &mut public_share);

    let expansions = Cipher::derive(context::LEAF_KEY, &nonce).expand_states(states.as_flattened(), 1);
    let leaves = plan.levels.last().expect("a tree has a top level");
    let leaf_rows = plan.rows.chunk_by(|a, b| a.index as usize / ROWS_PER_LEAF == b.index as usize / ROWS_PER_LEAF);
    let mut words: Vec<Block> = vec![0; SLOT_COUNT];
    rng.fill_bytes(bytemuck::cast_slice_mut(&mut words));
    for ((leaf, rows), [leader_block, helper_block]) in leaves.iter().zip(leaf_rows).zip(expansions.as_chunks().0) {
        let bits = rows.iter().map(|row| 1 << (row.index as usize % ROWS_PER_LEAF * BITS_PER_ROW + row.table));
        words[leaf.slot()] = leader_block ^ helper_block ^ bits.sum::<Block>();
    }
    public_share.extend_from_slice(bytemuck::cast_slice(&words));

    let slots = rows.iter().map(|&row| plan.find_row(row).map(|position| plan.rows[position].slot())).collect();
    let [leader_share, helper_share] = roots.map(Vec::from);
    Ok((KeyShares { public_share, leader_share, helper_share }, FetchDecoder { slots }))
}

/// The phone's secret record of where each requested row is in the answer.
#[derive(Clone)]
pub struct FetchDecoder {
    slots: Vec<Option<usize>>,
}

impl FetchDecoder {
    /// Extracts the requested rows, in order, from the XOR of both operators' answers.
    ///
    /// A row is `None` if it had no slot assignment, which happens to fewer than one key in 2^38.
    pub fn decode(&self, answer: &[u8]) -> Result<Vec<Option<Row>>, Error> {
        check_length("fetch answer", answer, SLOT_COUNT * ROW_BYTES)?;
        let read_row = |slot: usize| bytemuck::pod_read_unaligned(&answer[slot * ROW_BYTES..][..ROW_BYTES]);
        Ok(self.slots.iter().map(|slot| slot.map(read_row)).collect())
    }
}

impl fmt::Debug for FetchDecoder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FetchDecoder").finish_non_exhaustive()
    }
}

/// One operator's decoded fetch key.
pub struct FetchKey {
    pub(crate) tree: Tree,
    /// One correction of a selection block for each slot.
    pub(crate) selection_words: Vec<Block>,
}

impl FetchKey {
    /// Decodes the shares that `party` received, and rejects every encoding that is not canonical.
    pub fn decode(catalog: &Catalog, party: Party, public_share: &[u8], secret_share: &[u8]) -> Result<Self, Error> {
        let (nonce, body) = decode_header(FORMAT_VERSION, public_share, catalog.fetch_public_bytes())?;
        let (root, _) = decode_root(secret_share, catalog.fetch_secret_bytes())?;
        let (tree, word_bytes) = Tree::decode(catalog.fetch_shape(), party, nonce, root, body)?;
        Ok(Self { tree, selection_words: bytemuck::pod_collect_to_vec(word_bytes) })
    }
}

impl fmt::Debug for FetchKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FetchKey").finish_non_exhaustive()
    }
}
