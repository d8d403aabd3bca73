//! Computes a blob from damaged copies of it.
//!
//! The copies vote on each bit. Where the vote decides nothing, every combination of the alternatives is tested against the
//! blob's hash. BLAKE3 is a tree over chunks of 1 KiB, so a combination costs about one compression, whatever the size.

#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::collections::BTreeSet;

use blake3::CHUNK_LEN;
use blake3::hazmat::{ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root};
use duet_protocol::{Digest, hash_bytes};

/// The most combinations that one search tests. Their hashes take at most 64 MiB.
const MAX_COMBINATIONS: usize = 1 << 20;
/// The most bits of one chunk that are tried one by one. Each combination of them hashes the chunk.
const MAX_OPEN_BITS_PER_CHUNK: usize = 12;
/// The smallest unit that a disk loses.
const SECTOR_BYTES: usize = 512;

/// When a vote decides a bit. Any other bit is open.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Quorum {
    /// A sector of zeros abstains, because an unreadable or discarded one looks like that.
    MajorityOfNonzeroSectors,
    Majority,
    Unanimity,
}

/// What the alternatives for a chunk's open bits are.
#[derive(Clone, Copy)]
enum Granularity {
    /// All of them come from one copy.
    Chunk,
    /// Each is 0 or 1.
    Bit,
}

/// Returns the bytes with the hash `expected_hash`, if they can be derived from `copies`. A copy may have flipped bits,
/// zeroed or overwritten blocks, and another length.
pub(super) fn reconstruct_blob(expected_hash: Digest, copies: &[&[u8]]) -> Option<Vec<u8>> {
    let lengths: BTreeSet<usize> = copies.iter().map(|copy| copy.len()).collect();
    // A copy that is wrong throughout spoils every vote, so each is left out once.
    let subsets = (0..copies.len()).map(|index| [&copies[..index], &copies[index + 1..]].concat());
    for voters in std::iter::once(copies.to_vec()).chain(subsets) {
        for quorum in [Quorum::MajorityOfNonzeroSectors, Quorum::Majority, Quorum::Unanimity] {
            for granularity in [Granularity::Chunk, Granularity::Bit] {
                let search = |length: &usize| {
                    find_combination(expected_hash, &list_alternatives(&voters, *length, quorum, granularity)?)
                };
                if let Some(bytes) = lengths.iter().rev().find_map(search) {
                    return Some(bytes);
                }
            }
        }
    }
    None
}

/// The possible contents of one chunk.
type Alternatives = Vec<Vec<u8>>;

/// Returns the alternatives for each chunk of a blob of `length` bytes, unless they have too many combinations.
fn list_alternatives(
    copies: &[&[u8]],
    length: usize,
    quorum: Quorum,
    granularity: Granularity,
) -> Option<Vec<Alternatives>> {
    let mut combination_count = 1;
    let list_chunk = |start: usize| {
        let end = length.min(start + CHUNK_LEN);
        let chunks: Vec<&[u8]> = copies.iter().map(|copy| &copy[start.min(copy.len())..end.min(copy.len())]).collect();
        let alternatives = list_chunk_alternatives(&chunks, end - start, quorum, granularity)?;
        combination_count *= alternatives.len();
        (combination_count <= MAX_COMBINATIONS).then_some(alternatives)
    };
    (0..length.max(1)).step_by(CHUNK_LEN).map(list_chunk).collect()
}

/// Returns `None` if every copy ends before the chunk does.
fn list_chunk_alternatives(
    copies: &[&[u8]],
    length: usize,
    quorum: Quorum,
    granularity: Granularity,
) -> Option<Alternatives> {
    let complete_copy = copies.iter().find(|copy| copy.len() == length)?;
    if copies.iter().all(|copy| complete_copy.starts_with(copy)) {
        return Some(vec![complete_copy.to_vec()]);
    }
    let (decided, open_bits) = count_votes(copies, length, quorum);
    let fill_open_bits = |is_set: &dyn Fn(usize, usize) -> bool| {
        let mut chunk = decided.clone();
        for (rank, &bit_index) in open_bits.iter().enumerate() {
            chunk[bit_index / 8] |= u8::from(is_set(rank, bit_index)) << (bit_index % 8);
        }
        chunk
    };
    let alternatives: BTreeSet<Vec<u8>> = match granularity {
        Granularity::Bit if open_bits.len() <= MAX_OPEN_BITS_PER_CHUNK => {
            (0..1 << open_bits.len()).map(|bits: usize| fill_open_bits(&|rank, _| bits >> rank & 1 == 1)).collect()
        }
        _ => (copies.iter().filter(|copy| !copy.is_empty()))
            .map(|copy| {
                fill_open_bits(&|_, index| get_bit(copy, index).or(get_bit(complete_copy, index)) == Some(true))
            })
            .collect(),
    };
    Some(alternatives.into_iter().collect())
}

/// Returns the chunk with its open bits cleared, and the indices of those bits.
fn count_votes(copies: &[&[u8]], length: usize, quorum: Quorum) -> (Vec<u8>, Vec<usize>) {
    let (mut decided, mut open_bits) = (vec![0; length], Vec::new());
    for start in (0..length).step_by(SECTOR_BYTES) {
        let is_zero = |copy: &[u8]| copy.iter().skip(start).take(SECTOR_BYTES).all(|byte| *byte == 0);
        let abstains = |copy: &[u8]| quorum == Quorum::MajorityOfNonzeroSectors && is_zero(copy);
        let voters: Vec<&[u8]> = copies.iter().copied().filter(|copy| !abstains(copy)).collect();
        for bit_index in 8 * start..8 * length.min(start + SECTOR_BYTES) {
            let count = |value| voters.iter().filter(|copy| get_bit(copy, bit_index) == Some(value)).count();
            let (one_count, zero_count) = (count(true), count(false));
            let is_disputed = one_count > 0 && zero_count > 0;
            match one_count.cmp(&zero_count) {
                order if is_disputed && (order.is_eq() || quorum == Quorum::Unanimity) => open_bits.push(bit_index),
                Ordering::Greater => decided[bit_index / 8] |= 1 << (bit_index % 8),
                Ordering::Less | Ordering::Equal => {}
            }
        }
    }
    (decided, open_bits)
}

fn get_bit(bytes: &[u8], bit_index: usize) -> Option<bool> {
    bytes.get(bit_index / 8).map(|byte| byte >> (bit_index % 8) & 1 == 1)
}

/// Returns the concatenation of one alternative for each chunk that has the hash `expected_hash`.
fn find_combination(expected_hash: Digest, chunks: &[Alternatives]) -> Option<Vec<u8>> {
    let mut combination_index = match chunks {
        [alternatives] => alternatives.iter().position(|bytes| hash_bytes(bytes) == expected_hash),
        _ => merge_halves(chunks, 0, |left, right| merge_subtrees_root(left, right, Mode::Hash).into())
            .position(|hash| hash == expected_hash.0),
    }?;
    let mut bytes = Vec::with_capacity(chunks.len() * CHUNK_LEN);
    for alternatives in chunks {
        bytes.extend(&alternatives[combination_index % alternatives.len()]);
        combination_index /= alternatives.len();
    }
    (hash_bytes(&bytes) == expected_hash).then_some(bytes)
}

/// Returns the hash of the subtree at `offset_bytes` for each combination. The first chunk's alternative varies fastest.
fn hash_subtree(chunks: &[Alternatives], offset_bytes: u64) -> Vec<ChainingValue> {
    let hash_chunk =
        |bytes: &Vec<u8>| blake3::Hasher::new().set_input_offset(offset_bytes).update(bytes).finalize_non_root();
    match chunks {
        [alternatives] => alternatives.iter().map(hash_chunk).collect(),
        _ => {
            merge_halves(chunks, offset_bytes, |left, right| merge_subtrees_non_root(left, right, Mode::Hash)).collect()
        }
    }
}

fn merge_halves(
    chunks: &[Alternatives],
    offset_bytes: u64,
    merge: fn(&ChainingValue, &ChainingValue) -> ChainingValue,
) -> impl Iterator<Item = ChainingValue> {
    let left_bytes = left_subtree_len((chunks.len() * CHUNK_LEN) as u64);
    let (left, right) = chunks.split_at(left_bytes as usize / CHUNK_LEN);
    let (left, right) = (hash_subtree(left, offset_bytes), hash_subtree(right, offset_bytes + left_bytes));
    (0..left.len() * right.len()).map(move |index| merge(&left[index % left.len()], &right[index / left.len()]))
}
