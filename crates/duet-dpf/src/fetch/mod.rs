//! Fetch keys: one leaf for 32 rows, expanded to XOR shares of one selection bit for each table and each row or quad.

mod decoder;
mod evaluator;

use std::fmt;

use rand::CryptoRng;

pub(crate) use self::decoder::Answer;
pub use self::decoder::FetchDecoder;
pub use self::evaluator::{FETCH_RANGE_ROWS, FetchEvaluator};
use crate::coding::{WordList, fill_parity_words};
use crate::kernels::KeyParts;
use crate::prg::{BLOCK_BYTES, Block, Cipher, Nonce, Seed, context, derive_round_keys};
use crate::serving::{QUAD_ROWS, ROWS_PER_LEAF};
use crate::shares::{FORMAT_VERSION, decode_header, decode_root};
use crate::slots::{Placement, SLOT_COUNT, TABLE_COUNT};
use crate::tree::{Packing, list_positions};
use crate::{Catalog, Error, KeyShares, Party, SessionTree};

/// A leaf expands to a block with the bits of its rows, and a block that starts with those of its quads.
pub(crate) const SELECTION_BLOCKS: usize = 2;
/// The bytes of those blocks that are used.
pub(crate) const SELECTION_BYTES: usize = (ROWS_PER_LEAF + ROWS_PER_LEAF / QUAD_ROWS) * TABLE_COUNT / 8;
const _: () = assert!(ROWS_PER_LEAF * TABLE_COUNT / 8 == BLOCK_BYTES);
pub(crate) const SELECTION_WORDS: WordList =
    WordList { offset: 0, word_count: SLOT_COUNT, word_bytes: SELECTION_BYTES, coded_bytes: BLOCK_BYTES };

/// Generates the key that fetches `rows`, which may repeat, and the decoder of its answer.
pub fn generate_fetch(
    catalog: &Catalog,
    rows: &[u32],
    rng: &mut impl CryptoRng,
) -> Result<(KeyShares, FetchDecoder), Error> {
    generate_session(catalog, rows, rng).map(|(shares, decoder, _)| (shares, decoder))
}

/// Like [`generate_fetch`], and also returns the key's tree, from which one update of the same rows can be generated.
///
/// The tree must be dropped if the answer fails verification.
pub fn generate_session(
    catalog: &Catalog,
    rows: &[u32],
    rng: &mut dyn CryptoRng,
) -> Result<(KeyShares, FetchDecoder, SessionTree), Error> {
    let tree = SessionTree::generate(catalog, list_positions(catalog, rows.iter().copied())?, Packing::Coded, rng);
    let SessionTree { requested_positions, plan, nonce, roots, states, .. } = &tree;
    // Rows and quads have the same slots in the answer as their nodes have in the update key.
    let [leaves, _, quads, active_rows] = plan.levels.last_chunk().expect("an update key adds three levels");
    let [leaf_solver, _, quad_solver, row_solver] = plan.solvers.last_chunk().expect("each level has a solver");

    let cipher = Cipher::derive(context::SELECTION_KEY, nonce);
    let expansions = cipher.expand_states(states.as_flattened(), SELECTION_BLOCKS);
    let mut words = [[0; SELECTION_BYTES]; SLOT_COUNT];
    rng.fill_bytes(words.as_flattened_mut());
    let selections = list_selections(active_rows, ROWS_PER_LEAF).zip(list_selections(quads, ROWS_PER_LEAF / QUAD_ROWS));
    for ((leaf, (row_bits, quad_bits)), [leader_rows, leader_quads, helper_rows, helper_quads]) in
        leaves.iter().zip(selections).zip(expansions.as_chunks().0)
    {
        let blocks = [leader_rows ^ helper_rows ^ row_bits, leader_quads ^ helper_quads ^ quad_bits];
        words[leaf.slot()].copy_from_slice(&bytemuck::bytes_of(&blocks)[..SELECTION_BYTES]);
    }
    leaf_solver.solve_list(words.as_flattened_mut(), SELECTION_WORDS);
    let mut public_share = tree.public_share.clone();
    SELECTION_WORDS.pack_words(words.as_flattened(), &mut public_share);

    let solvers = [row_solver.clone(), quad_solver.clone()];
    let decoder = FetchDecoder::new(requested_positions, [active_rows, quads, leaves], states, solvers);
    let [leader_share, helper_share] = roots.map(Vec::from);
    Ok((KeyShares { public_share, leader_share, helper_share }, decoder, tree))
}

/// Returns the selection bits of each active leaf, for the sorted `placements` of its rows or of its quads.
fn list_selections(placements: &[Placement], count_per_leaf: usize) -> impl Iterator<Item = Block> {
    let get_bit =
        move |placement: &Placement| 1 << (placement.index as usize % count_per_leaf * TABLE_COUNT + placement.table);
    placements
        .chunk_by(move |a, b| a.index as usize / count_per_leaf == b.index as usize / count_per_leaf)
        .map(move |placements| placements.iter().map(get_bit).sum::<Block>())
}

/// XORs `term` into `sum`, which is how answers, partial answers and masks combine.
pub fn add_answer(sum: &mut [u8], term: &[u8]) {
    sum.iter_mut().zip(term).for_each(|(sum, term)| *sum ^= term);
}

/// One operator's validated fetch key. Its words stay encoded, because the kernels interleave several keys.
pub struct FetchKey {
    party: Party,
    nonce: Nonce,
    root: Seed,
    /// The selection words, and then the tree.
    words: Vec<u8>,
}

impl FetchKey {
    /// Decodes the shares that `party` received. Only their version and their sizes can be invalid.
    pub fn decode(catalog: &Catalog, party: Party, public_share: &[u8], secret_share: &[u8]) -> Result<Self, Error> {
        let (nonce, body) = decode_header(FORMAT_VERSION, public_share, catalog.fetch_public_bytes())?;
        let (root, _) = decode_root(secret_share, catalog.fetch_secret_bytes())?;
        let shape = catalog.fetch_shape();
        let (packed_tree, word_bytes) = body.split_at(shape.count_packed_bytes(Packing::Coded));
        let mut words = Vec::with_capacity(SELECTION_WORDS.count_bytes() + shape.encoded_bytes());
        SELECTION_WORDS.unpack_words(word_bytes, &mut words);
        let mut lists = shape.unpack_tree(packed_tree, Packing::Coded, &mut words);
        lists.push(SELECTION_WORDS);
        fill_parity_words(&mut words, &lists)?;
        Ok(Self { party, nonce: *nonce, root: *root, words })
    }

    /// Returns the secret share from which the key was decoded.
    pub fn get_secret_share(&self) -> &[u8] {
        &self.root
    }

    /// Returns the key's root, nonce and correction words. For fault injection.
    pub fn get_word_bytes(&mut self) -> Vec<&mut [u8]> {
        let (selection_words, tree) = self.words.split_at_mut(SELECTION_WORDS.count_bytes());
        vec![&mut self.root, &mut self.nonce, tree, selection_words]
    }

    fn get_parts(&self) -> KeyParts<'_> {
        let Self { party, nonce, root, words } = self;
        let (selection_words, tree) = words.split_at(SELECTION_WORDS.count_bytes());
        let leaf_keys = derive_round_keys(context::SELECTION_KEY, nonce);
        KeyParts { party: *party, nonce, root, tree, leaf_keys, leaf_words: selection_words, is_version_2: false }
    }
}

impl fmt::Debug for FetchKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FetchKey").finish_non_exhaustive()
    }
}
