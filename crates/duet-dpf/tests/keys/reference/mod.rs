//! A plain evaluator that follows the documents and shares no code with the library. It is not constant time.

mod code;
mod fetch;
mod range;
mod update;

use aes::Aes128;
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use duet_dpf::Party;

pub use self::fetch::MerkleTable;
pub use self::update::{SENT_PAYLOAD_BYTES, derive_proof_share, finish_check};

const CONTROL_BITS: [u128; 4] = [1 << 31, 1 << 63, 1 << 95, 1 << 127];
const CONTROL_MASK: u128 = CONTROL_BITS[0] | CONTROL_BITS[1] | CONTROL_BITS[2] | CONTROL_BITS[3];

#[derive(Clone)]
pub struct Reference {
    row_count: usize,
    section_rows: usize,
    slot_cipher: Aes128,
    permutation_cipher: Aes128,
    payload_cipher: Aes128,
}

/// The leaf states of one party, and the part of the public share after the tree.
struct Leaves<'a> {
    states: Vec<u128>,
    words: &'a [u8],
}

impl Reference {
    pub fn new(row_count: u32, slot_seed: &[u8; 32]) -> Self {
        Self {
            row_count: row_count as usize,
            section_rows: 1 << 26,
            slot_cipher: derive_cipher("v1 slot key", slot_seed),
            payload_cipher: derive_cipher("v2 payload slot key", slot_seed),
            permutation_cipher: derive_cipher("v2 permutation key", slot_seed),
        }
    }

    pub fn with_sections(self, section_rows: u32) -> Self {
        Self { section_rows: section_rows as usize, ..self }
    }

    /// Returns the index, the first row and the length of the section of `row`.
    fn find_section(&self, row: usize) -> (usize, usize, usize) {
        let last_index = (self.row_count / self.section_rows).max(1) - 1;
        let index = last_index.min(row / self.section_rows);
        let start = index * self.section_rows;
        (index, start, if index == last_index { self.row_count - start } else { self.section_rows })
    }

    pub fn list_slots(&self, index: usize) -> [usize; 4] {
        let hash = encrypt(&self.slot_cipher, index as u128);
        [0, 1, 2, 3].map(|table| 88 * table + (((hash >> (32 * table) & 0xffff_ffff) * 88) >> 32) as usize)
    }

    /// `list_slots` takes the number of leaves below a node, and its index.
    fn expand_tree<'a>(
        party: Party,
        public_share: &'a [u8],
        secret_share: &[u8],
        leaf_count: usize,
        bottom_arities: &[usize],
        list_slots: impl Fn(usize, usize) -> [usize; 4],
    ) -> Leaves<'a> {
        let nonce = &public_share[1..17];
        let (mut arities, mut top_count) = (Vec::new(), leaf_count);
        while arities.len() < bottom_arities.len() || top_count > 704 {
            arities.insert(0, bottom_arities.get(arities.len()).copied().unwrap_or(2));
            top_count = top_count.div_ceil(arities[0]);
        }
        let (top_words, mut words) = public_share[17..].split_at(16 * top_count);
        let mut top_states = derive_bytes("v1 top states", &[nonce, &secret_share[..16]].concat(), top_words.len());
        if party == Party::Helper {
            xor_bytes(&mut top_states, top_words);
        }
        let mut states: Vec<u128> = (0..top_count).map(|node| read_block(&top_states, node)).collect();
        let node_cipher = derive_cipher("v1 node key", nonce);
        let mut leaves_per_node: usize = arities.iter().product();
        for arity in arities {
            let level_words;
            (level_words, words) = read_level(public_share[0], arity, words);
            let mut children = Vec::new();
            for (node, &state) in states.iter().enumerate() {
                children.extend((0..arity).map(|child| {
                    let corrections = select_slots(list_slots(leaves_per_node, node), state)
                        .map(|slot| read_correction(&level_words[slot], child));
                    corrections.fold(expand_state(&node_cipher, state, child), |sum, correction| sum ^ correction)
                }));
            }
            states = children.into_iter().take(leaf_count.div_ceil(leaves_per_node / arity)).collect();
            leaves_per_node /= arity;
        }
        Leaves { states, words }
    }
}

fn select_slots(slots: [usize; 4], state: u128) -> impl Iterator<Item = usize> {
    slots.into_iter().zip(CONTROL_BITS).filter(move |(_, bit)| state & bit != 0).map(|(slot, _)| slot)
}

pub fn xor_bytes(sum: &mut [u8], bytes: &[u8]) {
    assert_eq!(sum.len(), bytes.len());
    sum.iter_mut().zip(bytes).for_each(|(a, b)| *a ^= b);
}

pub fn multiply(mut a: u64, b: u64) -> u64 {
    let mut product = 0;
    for bit in 0..64 {
        product ^= a * (b >> bit & 1);
        a = a << 1 ^ ((a >> 63) * 0x1b);
    }
    product
}

fn derive_bytes(purpose: &str, input: &[u8], byte_count: usize) -> Vec<u8> {
    let mut output = vec![0; byte_count];
    blake3::Hasher::new_derive_key(&format!("duet-dpf {purpose}")).update(input).finalize_xof().fill(&mut output);
    output
}

fn derive_cipher(purpose: &str, input: &[u8]) -> Aes128 {
    Aes128::new_from_slice(&derive_bytes(purpose, input, 16)).unwrap()
}

fn encrypt(cipher: &Aes128, block: u128) -> u128 {
    let mut bytes = block.to_le_bytes().into();
    cipher.encrypt_block(&mut bytes);
    u128::from_le_bytes(bytes.into())
}

fn expand_state(cipher: &Aes128, state: u128, index: usize) -> u128 {
    encrypt(cipher, state ^ if index >= 16 { index as u128 - 15 } else { spread_nibble(index) }) ^ state
}

fn spread_nibble(nibble: usize) -> u128 {
    (0..4).filter(|table| nibble >> table & 1 == 1).map(|table| CONTROL_BITS[table]).sum()
}

fn read_block(bytes: &[u8], index: usize) -> u128 {
    u128::from_le_bytes(bytes[16 * index..][..16].try_into().unwrap())
}

/// Returns the words of the level at the start of `bytes`, each with its last control bits in one byte, and the rest.
fn read_level(version: u8, arity: usize, bytes: &[u8]) -> (Vec<Vec<u8>>, &[u8]) {
    let correction_bytes = 16 * (arity - 1);
    if version == 1 {
        let (words, rest) = bytes.split_at(352 * (correction_bytes + 1));
        return (words.chunks(correction_bytes + 1).map(Vec::from).collect(), rest);
    }
    if version == 131 {
        let (corrections, rest) = bytes.split_at(4 * correction_bytes);
        let read_word = |table: usize| {
            [&corrections[table * correction_bytes..][..correction_bytes], &[rest[table / 2] >> (4 * (table % 2)) & 15]]
                .concat()
        };
        return ((0..352).map(|slot| read_word(slot / 88)).collect(), &rest[2..]);
    }
    let (corrections, rest) = match version {
        2 => (bytes[..352 * correction_bytes].to_vec(), &bytes[352 * correction_bytes..]),
        _ => code::read_words(bytes, 352, correction_bytes, correction_bytes),
    };
    let controls = rest[..176].iter().flat_map(|byte| [byte & 15, byte >> 4]);
    let words = corrections.chunks(correction_bytes).zip(controls).map(|(word, control)| [word, &[control]].concat());
    (words.collect(), &rest[176..])
}

fn read_correction(word: &[u8], child: usize) -> u128 {
    if child < word.len() / 16 {
        return read_block(word, child);
    }
    (0..child).fold(0, |sum, sibling| sum ^ read_block(word, sibling)) & !CONTROL_MASK
        | spread_nibble(word[16 * child].into())
}
