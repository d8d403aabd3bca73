//! A denser encoding of a binary tree, which gathers the words' last control bits so that no spare bits remain.

use crate::prg::BLOCK_BYTES;
use crate::tree::Shape;

/// A word of a binary level: one block, and a byte with 4 control bits.
type Word = [u8; BLOCK_BYTES + 1];

/// Returns the size of the packed encoding.
pub(crate) fn count_packed_bytes(shape: &Shape) -> usize {
    shape.encoded_bytes() - count_words(shape) / 2
}

/// Appends the top words of the encoded `tree`, the block of each other word, and their control bits, two in a byte.
pub(super) fn pack_tree(shape: &Shape, tree: &[u8], output: &mut Vec<u8>) {
    let (top_words, words) = tree.split_at(shape.locate_words(0).end);
    let words: &[Word] = words.as_chunks().0;
    output.extend_from_slice(top_words);
    words.iter().for_each(|word| output.extend_from_slice(&word[..BLOCK_BYTES]));
    output.extend(words.as_chunks().0.iter().map(|[even, odd]| even[BLOCK_BYTES] | odd[BLOCK_BYTES] << 4));
}

/// The inverse of [`pack_tree`].
pub(super) fn unpack_tree(shape: &Shape, packed_tree: &[u8]) -> Vec<u8> {
    let (top_words, words) = packed_tree.split_at(shape.locate_words(0).end);
    let (blocks, control_bits) = words.split_at(count_words(shape) * BLOCK_BYTES);
    let mut tree = Vec::with_capacity(shape.encoded_bytes());
    tree.extend_from_slice(top_words);
    for (word, block) in blocks.as_chunks::<BLOCK_BYTES>().0.iter().enumerate() {
        tree.extend_from_slice(block);
        tree.push(control_bits[word / 2] >> (word % 2 * 4) & 0xf);
    }
    tree
}

/// Returns the number of words below the top level.
fn count_words(shape: &Shape) -> usize {
    (shape.encoded_bytes() - shape.locate_words(0).end) / size_of::<Word>()
}
