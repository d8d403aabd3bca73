//! Detects a change of memory that should stay constant.

/// A sum, which takes as long as reading `bytes`. It changes with any error within one 64-bit word.
#[inline(always)]
pub(crate) fn sum_words(bytes: &[u8]) -> u64 {
    let (words, last_bytes) = bytes.as_chunks();
    let mut sum = last_bytes.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
    for &word in words {
        sum = sum.wrapping_add(u64::from_le_bytes(word));
    }
    sum
}

/// Returns [`sum_words`] of the Borsh encoding of `value`.
pub(crate) fn sum_serialized(value: &impl borsh::BorshSerialize) -> u64 {
    sum_words(&borsh::to_vec(value).expect("a vector accepts any write"))
}

/// Returns the sum of [`sum_words`] over `parts`. It equals that of their concatenation if they consist of whole words.
pub(crate) fn sum_parts<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> u64 {
    parts.into_iter().fold(0, |sum, part| sum.wrapping_add(sum_words(part)))
}
