//! Pseudorandom permutations of small domains.

use crate::prg::{Block, Cipher};

/// As in FF1 (NIST SP 800-38G). It is even, so the digits end in their own radices.
const ROUND_COUNT: usize = 10;

/// Selects a permutation of the integers with two digits.
#[derive(Clone, Copy)]
pub(crate) struct Domain {
    /// Permutations with different tweaks are independent.
    pub(crate) tweak: u32,
    /// Of the high digit and of the low digit.
    pub(crate) radices: [u32; 2],
}

/// Replaces each of `values` with its image under the permutation of its element of `domains`.
pub(crate) fn apply_feistel_network(cipher: &Cipher, values: &mut [u32], domains: &[Domain]) {
    let split_digits = |(value, domain): (&u32, &Domain)| (value / domain.radices[1], value % domain.radices[1]);
    let (mut high_digits, mut low_digits): (Vec<u32>, Vec<u32>) = values.iter().zip(domains).map(split_digits).unzip();
    for round in 0..ROUND_COUNT {
        let create_input = |(&digit, domain): (&u32, &Domain)| {
            Block::from(domain.tweak) << 64 | (round as Block) << 32 | Block::from(digit)
        };
        let mut blocks = Vec::from_iter(low_digits.iter().zip(domains).map(create_input));
        cipher.encrypt(&mut blocks);
        for ((digit, block), domain) in high_digits.iter_mut().zip(blocks).zip(domains) {
            let radix = domain.radices[round % 2];
            let sum = *digit + ((u128::from(block as u64) * u128::from(radix)) >> 64) as u32;
            *digit = sum.min(sum.wrapping_sub(radix));
        }
        std::mem::swap(&mut high_digits, &mut low_digits);
    }
    for (((value, high), low), domain) in values.iter_mut().zip(high_digits).zip(low_digits).zip(domains) {
        *value = high * domain.radices[1] + low;
    }
}
