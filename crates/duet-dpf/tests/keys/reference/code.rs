//! The code that shortens each list of words.

use std::sync::LazyLock;

use super::{derive_bytes, xor_bytes};

static MATRIX: LazyLock<Vec<u8>> = LazyLock::new(|| derive_bytes("v3 parity matrix", &[], 48 * 340));

/// Returns the `count` words of the list at the start of `bytes`, and the bytes after it.
pub fn read_words(bytes: &[u8], count: usize, word_bytes: usize, coded_bytes: usize) -> (Vec<u8>, &[u8]) {
    let (sent, mut rest) = bytes.split_at((count - 48) * word_bytes);
    let mut words = sent.to_vec();
    for parity_index in 0..48 {
        let (mut parity, uncoded) = (vec![0; coded_bytes], rest.split_off(..word_bytes - coded_bytes).unwrap());
        for (index, word) in sent.chunks(word_bytes).enumerate() {
            add_product(&mut parity, MATRIX[48 * index + parity_index], &word[..coded_bytes]);
        }
        words.extend([&parity, uncoded].concat());
    }
    (words, rest)
}

/// Returns the 353 payloads of a compact key from the 44 at the start of `bytes`, and the bytes after those.
pub fn expand_basis(bytes: &[u8]) -> (Vec<u8>, &[u8]) {
    let (basis, rest) = bytes.split_at(44 * 280);
    let mut payloads = basis.to_vec();
    for mask in derive_bytes("v3 payload masks", &[], 8 * 353).chunks(8).skip(44) {
        let mut payload = [0; 280];
        for index in (0..44).filter(|index| mask[index / 8] >> (index % 8) & 1 == 1) {
            xor_bytes(&mut payload, &basis[280 * index..][..280]);
        }
        payloads.extend(payload);
    }
    (payloads, rest)
}

/// Returns the 304 slots that are sent for 352.
pub fn fold_slots(slots: &[u8]) -> Vec<u8> {
    let slot_bytes = slots.len() / 352;
    let mut sent = slots[..304 * slot_bytes].to_vec();
    for (index, sum) in sent.chunks_mut(slot_bytes).enumerate() {
        for (parity_index, slot) in slots.chunks(slot_bytes).skip(304).enumerate() {
            add_product(sum, MATRIX[48 * index + parity_index], slot);
        }
    }
    sent
}

fn add_product(sum: &mut [u8], factor: u8, word: &[u8]) {
    // X^8 + X^4 + X^3 + X + 1 without its leading term, with one byte for each coefficient.
    const MODULUS: u64 = 0x01_0100_0101;
    for (sum, unit) in sum.as_chunks_mut().0.iter_mut().zip(word.as_chunks().0) {
        let add_bit = |product: u64, power: u8| {
            product << 8 ^ ((product >> 56) * MODULUS) ^ (u64::from_le_bytes(*unit) * u64::from(factor >> power & 1))
        };
        *sum = (u64::from_le_bytes(*sum) ^ (0..8).rev().fold(0, add_bit)).to_le_bytes();
    }
}
