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
    for (sum, unit) in sum.chunks_mut(8).zip(word.as_chunks::<8>().0) {
        // The coefficients of a polynomial, each of which is a byte.
        let mut product = (0..8).fold(0, |sum, power| {
            sum ^ u128::from(u64::from_le_bytes(*unit) * u64::from(factor >> power & 1)) << (8 * power)
        });
        for power in (8..15).rev() {
            product ^= ((product >> (8 * power) & 0xff) * 0x01_0000_0001_0100_0101) << (8 * (power - 8));
        }
        xor_bytes(sum, &product.to_le_bytes()[..8]);
    }
}
