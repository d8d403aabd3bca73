//! Fetch keys and the table that they scan.

use duet_dpf::Party;

use super::code::{fold_slots, read_words};
use super::{Reference, derive_cipher, expand_state, multiply, read_block, select_slots, xor_bytes};

/// Serving rows by position, padded to whole leaves, and the hashes at each height above them.
pub struct MerkleTable {
    rows: Vec<[u8; 80]>,
    hashes: Vec<Vec<u128>>,
}

impl MerkleTable {
    pub fn new(reference: &Reference, record_hash: &[u8; 32], catalog_rows: &[[u8; 80]]) -> Self {
        let key = blake3::derive_key("duet-dpf v2 Merkle key", record_hash);
        let hash = |parts: &[&[u8]]| read_block(blake3::keyed_hash(&key, &parts.concat()).as_bytes(), 0);
        let mut rows = vec![[0; 80]; catalog_rows.len().next_multiple_of(32)];
        catalog_rows.iter().enumerate().for_each(|(index, row)| rows[reference.get_position(index)] = *row);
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
    pub fn answer_fetch(&self, party: Party, public_share: &[u8], secret_share: &[u8], table: &MerkleTable) -> Vec<u8> {
        let leaf_count = self.row_count.div_ceil(32);
        assert_eq!(public_share[0], 3, "format version");
        let list_slots = |leaves_per_node, node| self.list_update_slots(32 * leaves_per_node, node);
        let leaves = Self::expand_tree(party, public_share, secret_share, leaf_count, &[], list_slots);
        let cipher = derive_cipher("v2 selection key", &public_share[1..17]);
        let (words, rest) = read_words(leaves.words, 352, 20, 16);
        assert!(rest.is_empty());
        let (mut rows, mut quads, mut tag) = (vec![0; 352 * 96], vec![0; 352 * 64], 0);
        for (leaf, &state) in leaves.states.iter().enumerate() {
            let mut bits = [0, 1].map(|index| expand_state(&cipher, state, index).to_le_bytes()).concat();
            select_slots(list_slots(1, leaf), state)
                .for_each(|slot| xor_bytes(&mut bits[..20], &words[20 * slot..][..20]));
            let list_selected_slots = |record_rows: usize, row: usize, first_bit: usize| {
                let slots = (first_bit..).zip(self.list_update_slots(record_rows, row / record_rows));
                slots.filter(|(bit, _)| bits[bit / 8] >> (bit % 8) & 1 == 1).map(|(_, slot)| slot)
            };
            for row in 32 * leaf..self.row_count.min(32 * leaf + 32) {
                for slot in list_selected_slots(1, row, 4 * (row % 32)) {
                    xor_bytes(
                        &mut rows[96 * slot..][..96],
                        &[&table.rows[row], &table.get_difference(1, row)[..]].concat(),
                    );
                }
                for slot in list_selected_slots(4, row, 128 + row % 32).filter(|_| row % 4 == 0) {
                    xor_bytes(
                        &mut quads[64 * slot..][..64],
                        [2, 3, 4, 5].map(|height| table.get_difference(height, row)).as_flattened(),
                    );
                }
            }
            let root = table.hashes[5][leaf];
            tag ^= multiply(state as u64, root as u64) ^ multiply((state >> 64) as u64, (root >> 64) as u64);
        }
        [&fold_slots(&rows), &fold_slots(&quads), &tag.to_le_bytes()[..]].concat()
    }
}
