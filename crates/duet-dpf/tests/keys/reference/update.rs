//! Update keys of all versions, and the sparsity check.

use duet_dpf::{Party, Row, RowTotal};

use super::code::{expand_basis, read_words};
use super::{Leaves, Reference, derive_bytes, derive_cipher, encrypt, expand_state, multiply, select_slots, xor_bytes};

/// Of format version 3, up to 57,243,648 rows.
pub const SENT_PAYLOAD_BYTES: usize = 305 * 280 + 48 * 24;

impl Reference {
    pub fn get_position(&self, row: usize) -> usize {
        if self.row_count < 65_536 {
            return row;
        }
        let (index, start, length) = self.find_section(row);
        let (radix, mut value) = ((length as f64).sqrt().ceil() as usize, row - start);
        loop {
            value = permute_value(&self.permutation_cipher, index, [radix; 2], value);
            if value < length {
                return start + value;
            }
        }
    }

    pub fn list_update_slots(&self, leaves_per_node: usize, node: usize) -> [usize; 4] {
        if self.row_count < 65_536 {
            return self.list_slots(node);
        }
        let hash = encrypt(&self.slot_cipher, node as u128);
        let (start, end) = (node * leaves_per_node, self.row_count.min((node + 1) * leaves_per_node));
        let (_, first_row, length) = self.find_section(start);
        let point = (((start - first_row) << 32) + (end - start) * (hash as u32) as usize) / length;
        [0, 1, 2, 3].map(|table| {
            let high_bits = [28, 24, 20, 16, 12, 8].iter().fold(0, |bits, bit| 2 * bits + (point >> (bit + table) & 1));
            let low_bits = (hash >> (32 + 24 * table)) as usize & 0xff_ffff;
            88 * table + ((88 * ((high_bits << 24) + low_bits)) >> 30)
        })
    }

    pub fn list_payload_slots(&self, position: usize) -> [usize; 4] {
        const SEGMENT_COUNT: usize = 88 * 88 * 88 * 7;
        if self.row_count < 65_536 {
            let substitute = Self { row_count: 1 << 22, section_rows: 1 << 22, ..self.clone() };
            return substitute.list_payload_slots(substitute.get_position(position));
        }
        let hash = |input: usize| u128::from(encrypt(&self.payload_cipher, input as u128) as u64);
        let (section, start, section_length) = self.find_section(position);
        let draw_part = |count: usize| {
            ((position - start) * count + ((hash(position) * count as u128) >> 64) as usize) / section_length
        };
        let length = (self.row_count.div_ceil(SEGMENT_COUNT) + 1).max(13);
        let (segment, digit) = if section_length == self.row_count {
            let segment = draw_part(SEGMENT_COUNT);
            let (mut residues, mut fraction) = (Vec::from_iter(0..length), hash((1 << 32) + segment));
            for index in 1..length {
                fraction = fraction % (1 << 64) * (index as u128 + 1);
                residues.swap(index, (fraction >> 64) as usize);
            }
            (segment, residues.iter().position(|&residue| residue == position % length).unwrap())
        } else {
            let (block, count_indices) = (draw_part(3584), |rows: usize| rows.div_ceil(3584) + 1);
            let index = section * count_indices(self.section_rows) + (position - start) % count_indices(section_length);
            let cell = permute_value(&self.payload_cipher, block + 1, [121, 11 * length], index);
            (1331 * block + cell / length, cell % length)
        };
        let (mut coordinates, mut unit) = ([0; 4], SEGMENT_COUNT);
        for (table, radix) in
            [0, 1, 2, 0, 1, 2, 3, 0, 1, 2, 0, 1, 2].into_iter().zip([2, 2, 2, 2, 2, 2, 7, 2, 2, 2, 11, 11, 11])
        {
            unit /= radix;
            coordinates[table] = coordinates[table] * radix + segment / unit % radix;
        }
        coordinates[3] = coordinates[3] * length + digit;
        [0, 1, 2, 3].map(|table| 88 * table + coordinates[table])
    }

    /// Returns the state at each position.
    pub fn list_leaf_states(&self, party: Party, public_share: &[u8], secret_share: &[u8]) -> Vec<u128> {
        self.list_leaf_pairs(party, public_share, secret_share).as_flattened()[..self.row_count].to_vec()
    }

    /// Returns the states of each two siblings. The last leaf may lie beyond the catalog.
    pub fn list_leaf_pairs(&self, party: Party, public_share: &[u8], secret_share: &[u8]) -> Vec<[u128; 2]> {
        self.expand_update_tree(party, public_share, secret_share).states.as_chunks().0.to_vec()
    }

    /// Returns the party's share of each row at full width.
    pub fn evaluate_update(&self, party: Party, public_share: &[u8], secret_share: &[u8]) -> Vec<RowTotal> {
        let leaves = self.expand_update_tree(party, public_share, secret_share);
        let (leaf_nonce, payloads) = leaves.words.split_at(16);
        let (payloads, rest) = match public_share[0] {
            2 => (payloads[..353 * 280].to_vec(), &payloads[353 * 280..]),
            131 => expand_basis(payloads),
            _ => read_words(payloads, 353, 280, 256),
        };
        assert!(rest.is_empty());
        let payloads = [&[0; 280], &payloads[..], &[0; 280]].concat();
        let cipher = derive_cipher("v1 leaf key", leaf_nonce);
        let evaluate_row = |row: usize| {
            let position = self.get_position(row);
            let state = leaves.states[position];
            let blocks: [u128; 18] = std::array::from_fn(|index| expand_state(&cipher, state, index));
            let mut bytes: [u8; 288] = bytemuck::cast(blocks);
            let [first_bit, second_bit] = [31, 63].map(|bit| state >> bit & 1 == 1);
            let slots =
                self.list_payload_slots(position).into_iter().zip([!first_bit, first_bit, second_bit, second_bit]);
            for (slot, _) in slots.filter(|&(_, is_selected)| is_selected) {
                xor_bytes(&mut bytes[..280], &payloads[280 * slot..][..280]);
            }
            let read_lane = |lane: usize| match lane {
                0..64 => [0, 64, 128, 192].map(|offset| bytes[offset + lane]),
                66 if public_share[0] >= 3 => [268, 269, 270, 271].map(|offset| bytes[offset]),
                67 if public_share[0] >= 3 => [276, 277, 278, 279].map(|offset| bytes[offset]),
                _ => [264, 265, 272, 273].map(|offset| bytes[offset + 2 * (lane - 64)]),
            };
            let mut lanes: Row = std::array::from_fn(|lane| i32::from_le_bytes(read_lane(lane)));
            for lane in (0..32).filter(|_| public_share[0] >= 3) {
                lanes[lane] = lanes[lane].wrapping_sub(lanes[lane + 32].wrapping_mul(12));
            }
            RowTotal { lanes, checksum: bytemuck::pod_read_unaligned(&bytes[256..264]) }
        };
        (0..self.row_count).map(evaluate_row).collect()
    }

    pub fn evaluate_legacy_update(&self, party: Party, public_share: &[u8], secret_share: &[u8]) -> Vec<Row> {
        assert_eq!(public_share[0], 1, "format version");
        let list_slots = |_, node| self.list_slots(node);
        let leaves = Self::expand_tree(party, public_share, secret_share, self.row_count, &[4], list_slots);
        let cipher = derive_cipher("v1 leaf key", &public_share[1..17]);
        let payloads: Vec<Row> = bytemuck::pod_collect_to_vec(leaves.words);
        let evaluate_row = |(row, &state): (usize, &u128)| {
            let blocks: [u128; 17] = std::array::from_fn(|index| expand_state(&cipher, state, index));
            select_slots(self.list_slots(row), state).fold(bytemuck::cast(blocks), |lanes: Row, slot| {
                std::array::from_fn(|lane| lanes[lane].wrapping_add(payloads[slot][lane]))
            })
        };
        leaves.states.iter().enumerate().map(evaluate_row).collect()
    }

    /// Returns the party's opening, and its share of `a`, of `b`, and of `c + P(z)`.
    pub fn start_check(
        &self,
        party: Party,
        public_share: &[u8],
        secret_share: &[u8],
        verify_key: &[u8],
    ) -> ([u64; 2], [u64; 3]) {
        let [point, folding]: [u64; 2] = bytemuck::pod_read_unaligned(&derive_bytes("v1 challenge", verify_key, 16));
        let point = point | 1 << 63;
        let proof: Vec<u64> = bytemuck::pod_collect_to_vec(&match party {
            Party::Leader => secret_share[16..7352].to_vec(),
            Party::Helper => derive_proof_share(public_share, secret_share),
        });
        let (mut sum, mut divisor) = (0, 1);
        for (even, states) in (0..).step_by(2).zip(self.list_leaf_pairs(party, public_share, secret_share)) {
            // Each factor is multiplied by the denominator of its weight.
            let (even_pole, odd_pole) = (point ^ even, point ^ (even + 1));
            let [low, high] = [0, 64].map(|shift| {
                let factor =
                    multiply((states[0] >> shift) as u64, odd_pole) ^ u64::from(even + 1 < self.row_count as u64);
                multiply(factor, multiply((states[1] >> shift) as u64, even_pole) ^ 1)
            });
            let poles = multiply(even_pole, odd_pole);
            sum = multiply(sum, poles) ^ multiply(low ^ multiply(folding, high), divisor);
            divisor = multiply(divisor, poles);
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
            [
                multiply(sum, inverse) ^ proof[915] ^ multiply(folding, proof[916]) ^ proof[912],
                denominator ^ proof[913],
            ],
            [proof[912], proof[913], proof[914] ^ numerator],
        )
    }

    fn expand_update_tree<'a>(&self, party: Party, public_share: &'a [u8], secret_share: &[u8]) -> Leaves<'a> {
        assert!(matches!(public_share[0], 2 | 3 | 131), "format version");
        let list_slots = |leaves_per_node, node| self.list_update_slots(leaves_per_node, node);
        Self::expand_tree(party, public_share, secret_share, self.row_count.next_multiple_of(2), &[4, 4, 2], list_slots)
    }
}

fn permute_value(
    cipher: &aes::Aes128,
    tweak: usize,
    [mut high_radix, mut low_radix]: [usize; 2],
    mut value: usize,
) -> usize {
    for round in 0..10 {
        let (high, low) = (value / low_radix, value % low_radix);
        let hash = encrypt(cipher, ((tweak as u128) << 64) + (round << 32) + low as u128) as u64;
        value = low * high_radix + (high + ((u128::from(hash) * high_radix as u128) >> 64) as usize) % high_radix;
        (high_radix, low_radix) = (low_radix, high_radix);
    }
    value
}

/// Returns the helper's proof share.
pub fn derive_proof_share(public_share: &[u8], secret_share: &[u8]) -> Vec<u8> {
    let leaf_nonce = &public_share[public_share.len() - SENT_PAYLOAD_BYTES - 16..][..16];
    derive_bytes("v1 proof share", &[leaf_nonce, &secret_share[..16]].concat(), 7336)
}

/// Returns the output share, given the result of [`Reference::start_check`] and the other party's opening.
pub fn finish_check(party: Party, (opening, [a, b, constant]): ([u64; 2], [u64; 3]), peer_opening: [u64; 2]) -> u64 {
    let (d, e) = (opening[0] ^ peer_opening[0], opening[1] ^ peer_opening[1]);
    constant ^ multiply(d, b) ^ multiply(e, a) ^ if party == Party::Leader { multiply(d, e) } else { 0 }
}
