//! A plain evaluator that follows `docs/keys.md` and shares no code with the library. It is not constant time.

use aes::Aes128;
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use duet_dpf::{Party, Row};

const CONTROL_BITS: [u128; 4] = [1 << 31, 1 << 63, 1 << 95, 1 << 127];
const CONTROL_MASK: u128 = CONTROL_BITS[0] | CONTROL_BITS[1] | CONTROL_BITS[2] | CONTROL_BITS[3];

pub struct Reference {
    row_count: usize,
    slot_cipher: Aes128,
}

/// The leaf states of one party, and the part of the public share after the tree.
struct Leaves<'a> {
    states: Vec<u128>,
    cipher: Aes128,
    words: &'a [u8],
}

/// Serving rows, padded to whole leaves, and the hashes at each height above them.
pub struct MerkleTable {
    rows: Vec<[u8; 80]>,
    hashes: Vec<Vec<u128>>,
}

impl MerkleTable {
    pub fn new(record_hash: &[u8; 32], rows: &[[u8; 80]]) -> Self {
        let key = blake3::derive_key("duet-dpf v2 Merkle key", record_hash);
        let hash = |parts: &[&[u8]]| read_block(blake3::keyed_hash(&key, &parts.concat()).as_bytes(), 0);
        let mut rows = rows.to_vec();
        rows.resize(rows.len().next_multiple_of(32), [0; 80]);
        let hash_row = |(index, row): (u64, &[u8; 80])| hash(&[row, &index.to_le_bytes(), &[0; 40]]);
        let mut hashes = vec![(0..).zip(&rows).map(hash_row).collect::<Vec<_>>()];
        for height in 1..=5 {
            let hash_node = |(index, pair): (u128, &[u128])| {
                hash(&[[pair[0], pair[1], index, height].map(u128::to_le_bytes).as_flattened()])
            };
            hashes.push((0..).zip(hashes.last().unwrap().chunks(2)).map(hash_node).collect());
        }
        Self { rows, hashes }
    }

    /// Returns the XOR of the children of the ancestor of `row` at `height`.
    fn get_difference(&self, height: usize, row: usize) -> [u8; 16] {
        let (children, child) = (&self.hashes[height - 1], row >> (height - 1));
        (children[child] ^ children[child ^ 1]).to_le_bytes()
    }
}

impl Reference {
    pub fn new(row_count: u32, slot_seed: &[u8; 32]) -> Self {
        Self { row_count: row_count as usize, slot_cipher: derive_cipher("slot key", slot_seed) }
    }

    pub fn list_slots(&self, index: usize) -> [usize; 4] {
        let hash = encrypt(&self.slot_cipher, index as u128);
        [0, 1, 2, 3].map(|table| 88 * table + (((hash >> (32 * table) & 0xffff_ffff) * 88) >> 32) as usize)
    }

    pub fn list_leaf_states(&self, party: Party, public_share: &[u8], secret_share: &[u8]) -> Vec<u128> {
        self.expand_tree(party, public_share, secret_share, self.row_count, 4).states
    }

    pub fn evaluate_update(&self, party: Party, public_share: &[u8], secret_share: &[u8]) -> Vec<Row> {
        let leaves = self.expand_tree(party, public_share, secret_share, self.row_count, 4);
        assert_eq!(leaves.words.len(), 352 * 272);
        let evaluate_row = |(row, &state): (usize, &u128)| {
            let blocks: [u128; 17] = std::array::from_fn(|index| expand_state(&leaves.cipher, state, index));
            let mut lanes: Row = bytemuck::cast(blocks);
            for slot in self.select_slots(row, state) {
                add_row(&mut lanes, &bytemuck::pod_read_unaligned(&leaves.words[272 * slot..][..272]));
            }
            lanes
        };
        leaves.states.iter().enumerate().map(evaluate_row).collect()
    }

    pub fn answer_fetch(&self, party: Party, public_share: &[u8], secret_share: &[u8], table: &MerkleTable) -> Vec<u8> {
        let leaf_count = self.row_count.div_ceil(32);
        let public_share = &unpack_fetch_share(public_share, leaf_count);
        let leaves = self.expand_tree(party, public_share, secret_share, leaf_count, 2);
        assert_eq!(leaves.words.len(), 352 * 20);
        let (mut rows, mut quads, mut tag) = (vec![0; 352 * 96], vec![0; 352 * 64], 0);
        for (leaf, &state) in leaves.states.iter().enumerate() {
            let mut bits = [0, 1].map(|index| expand_state(&leaves.cipher, state, index).to_le_bytes()).concat();
            self.select_slots(leaf, state)
                .for_each(|slot| xor_bytes(&mut bits[..20], &leaves.words[20 * slot..][..20]));
            let list_selected_slots = |index: usize, first_bit: usize| {
                let slots = (first_bit..).zip(self.list_slots(index));
                slots.filter(|(bit, _)| bits[bit / 8] >> (bit % 8) & 1 == 1).map(|(_, slot)| slot)
            };
            for row in 32 * leaf..self.row_count.min(32 * leaf + 32) {
                for slot in list_selected_slots(row, 4 * (row % 32)) {
                    xor_bytes(
                        &mut rows[96 * slot..][..96],
                        &[&table.rows[row], &table.get_difference(1, row)[..]].concat(),
                    );
                }
                for slot in list_selected_slots(row / 4, 128 + row % 32).filter(|_| row % 4 == 0) {
                    xor_bytes(
                        &mut quads[64 * slot..][..64],
                        [2, 3, 4, 5].map(|height| table.get_difference(height, row)).as_flattened(),
                    );
                }
            }
            let root = table.hashes[5][leaf];
            tag ^= multiply(state as u64, root as u64) ^ multiply((state >> 64) as u64, (root >> 64) as u64);
        }
        [&rows, &quads, &tag.to_le_bytes()[..]].concat()
    }

    /// Returns the party's opening, and its share of `a`, of `b`, and of `c + P(z)`.
    pub fn start_check(
        &self,
        party: Party,
        public_share: &[u8],
        secret_share: &[u8],
        verify_key: &[u8],
    ) -> ([u64; 2], [u64; 3]) {
        let [point, folding]: [u64; 2] = bytemuck::pod_read_unaligned(&derive_bytes("challenge", verify_key, 16));
        let point = point | 1 << 63;
        let proof: Vec<u64> = bytemuck::pod_collect_to_vec(&match party {
            Party::Leader => secret_share[16..].to_vec(),
            Party::Helper => derive_bytes("proof share", &[&public_share[1..17], secret_share].concat(), 7320),
        });
        let (mut sum, mut divisor) = (0, 1);
        for (row, state) in self.list_leaf_states(party, public_share, secret_share).into_iter().enumerate() {
            let residue = state as u64 ^ multiply(folding, (state >> 64) as u64);
            sum = multiply(sum, point ^ row as u64) ^ multiply(residue, divisor);
            divisor = multiply(divisor, point ^ row as u64);
        }
        let inverse =
            (0..64).rev().fold(1, |power, bit| multiply(multiply(power, power), if bit > 0 { divisor } else { 1 }));
        let evaluate = |start: usize, leading: u64| {
            proof[start..start + 304]
                .iter()
                .rev()
                .fold(leading, |value, coefficient| multiply(value, point) ^ coefficient)
        };
        let numerator = evaluate(0, 0) ^ multiply(folding, evaluate(304, 0));
        let denominator = evaluate(608, u64::from(party == Party::Leader));
        (
            [multiply(sum, inverse) ^ proof[912], denominator ^ proof[913]],
            [proof[912], proof[913], proof[914] ^ numerator],
        )
    }

    fn select_slots(&self, index: usize, state: u128) -> impl Iterator<Item = usize> {
        self.list_slots(index)
            .into_iter()
            .zip(CONTROL_BITS)
            .filter(move |(_, bit)| state & bit != 0)
            .map(|(slot, _)| slot)
    }

    fn expand_tree<'a>(
        &self,
        party: Party,
        public_share: &'a [u8],
        secret_share: &[u8],
        leaf_count: usize,
        bottom_arity: usize,
    ) -> Leaves<'a> {
        assert_eq!(public_share[0], 1, "format version");
        let nonce = &public_share[1..17];
        let (mut arities, mut top_count) = (vec![bottom_arity], leaf_count.div_ceil(bottom_arity));
        while top_count > 704 {
            arities.insert(0, 2);
            top_count = top_count.div_ceil(2);
        }
        let (top_words, mut words) = public_share[17..].split_at(16 * top_count);
        let mut top_states = derive_bytes("top states", &[nonce, &secret_share[..16]].concat(), top_words.len());
        if party == Party::Helper {
            xor_bytes(&mut top_states, top_words);
        }
        let mut states: Vec<u128> = (0..top_count).map(|node| read_block(&top_states, node)).collect();
        let node_cipher = derive_cipher("node key", nonce);
        for arity in arities {
            let word_bytes = 16 * (arity - 1) + 1;
            let mut children = Vec::new();
            for (node, &state) in states.iter().enumerate() {
                children.extend((0..arity).map(|child| {
                    let corrections = self
                        .select_slots(node, state)
                        .map(|slot| read_correction(&words[slot * word_bytes..][..word_bytes], child));
                    corrections.fold(expand_state(&node_cipher, state, child), |sum, correction| sum ^ correction)
                }));
            }
            states = children;
            words = &words[352 * word_bytes..];
        }
        states.truncate(leaf_count);
        Leaves { states, cipher: derive_cipher("leaf key", nonce), words }
    }
}

/// Returns the public share of a fetch key in the layout of version 1.
fn unpack_fetch_share(public_share: &[u8], leaf_count: usize) -> Vec<u8> {
    assert_eq!(public_share[0], 2, "format version");
    let level_count = (1..).find(|level_count| leaf_count.div_ceil(1 << level_count) <= 704).unwrap();
    let (head, rest) = public_share.split_at(17 + 16 * leaf_count.div_ceil(1 << level_count));
    let (blocks, rest) = rest.split_at(16 * 352 * level_count);
    let (control_bytes, selection_words) = rest.split_at(176 * level_count);
    let controls = control_bytes.iter().flat_map(|byte| [byte & 15, byte >> 4]);
    let words: Vec<u8> =
        blocks.chunks(16).zip(controls).flat_map(|(block, control)| [block, &[control]].concat()).collect();
    [&[1], &head[1..], &words, selection_words].concat()
}

/// Returns the output share, given the result of [`Reference::start_check`] and the other party's opening.
pub fn finish_check(party: Party, (opening, [a, b, constant]): ([u64; 2], [u64; 3]), peer_opening: [u64; 2]) -> u64 {
    let (d, e) = (opening[0] ^ peer_opening[0], opening[1] ^ peer_opening[1]);
    constant ^ multiply(d, b) ^ multiply(e, a) ^ if party == Party::Leader { multiply(d, e) } else { 0 }
}

pub fn add_row(sum: &mut Row, row: &Row) {
    sum.iter_mut().zip(row).for_each(|(a, b)| *a = a.wrapping_add(*b));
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

pub fn derive_bytes(purpose: &str, input: &[u8], byte_count: usize) -> Vec<u8> {
    let mut output = vec![0; byte_count];
    blake3::Hasher::new_derive_key(&format!("duet-dpf v1 {purpose}")).update(input).finalize_xof().fill(&mut output);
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
    encrypt(cipher, state ^ if index == 16 { 1 } else { spread_nibble(index) }) ^ state
}

fn spread_nibble(nibble: usize) -> u128 {
    (0..4).filter(|table| nibble >> table & 1 == 1).map(|table| CONTROL_BITS[table]).sum()
}

fn read_block(bytes: &[u8], index: usize) -> u128 {
    u128::from_le_bytes(bytes[16 * index..][..16].try_into().unwrap())
}

fn read_correction(word: &[u8], child: usize) -> u128 {
    if child < word.len() / 16 {
        return read_block(word, child);
    }
    (0..child).fold(0, |sum, sibling| sum ^ read_block(word, sibling)) & !CONTROL_MASK
        | spread_nibble(word[16 * child].into())
}
