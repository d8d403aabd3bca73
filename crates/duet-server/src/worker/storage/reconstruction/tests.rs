use rand::rngs::ChaCha8Rng;
use rand::seq::index::sample;
use rand::{Rng, RngExt, SeedableRng};

use super::*;

const BLOB_BYTES: usize = 100_001;
const PAGE_BYTES: usize = 4096;

fn generate_bytes(length: usize, rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// Returns `copy_count` copies of `blob`, each with `flip_count` flipped bits that no other has.
fn flip_bits(blob: &[u8], copy_count: usize, flip_count: usize, rng: &mut ChaCha8Rng) -> Vec<Vec<u8>> {
    let mut copies = vec![blob.to_vec(); copy_count];
    for (rank, bit_index) in sample(rng, 8 * blob.len(), copy_count * flip_count).into_iter().enumerate() {
        copies[rank % copy_count][bit_index / 8] ^= 1 << (bit_index % 8);
    }
    copies
}

fn is_reconstructed(blob: &[u8], copies: &[Vec<u8>]) -> bool {
    let result = reconstruct_blob(hash_bytes(blob), &copies.iter().map(Vec::as_slice).collect::<Vec<_>>());
    assert!(result.as_ref().is_none_or(|bytes| bytes == blob), "the result is another blob");
    result.is_some()
}

#[test]
fn flipped_bits_are_corrected_at_every_length() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for length in [400, 1023, 1024, 1025, 2048, 2049, 3072, 5000, BLOB_BYTES] {
        for (copy_count, flip_count) in [(4, 200), (3, 200), (2, 5), (2, 1), (1, 0)] {
            for blob in [generate_bytes(length, rng), vec![0; length]] {
                let copies = flip_bits(&blob, copy_count, flip_count, rng);
                assert!(is_reconstructed(&blob, &copies), "{length} bytes, {copy_count} copies, {flip_count} flips");
            }
        }
    }
    assert!(is_reconstructed(&[], &[vec![1], Vec::new()]));
}

#[test]
fn two_copies_may_differ_in_20_bits() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let blob = generate_bytes(BLOB_BYTES, rng);
    assert!(is_reconstructed(&blob, &flip_bits(&blob, 2, 10, rng)));
}

#[test]
fn two_copies_fill_each_others_zeroed_overwritten_and_truncated_parts() {
    for seed in 0..20 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let blob = generate_bytes(BLOB_BYTES, rng);
        let mut copies = vec![blob.clone(); 2];
        for (rank, page_index) in sample(rng, 20, 16).into_iter().enumerate() {
            let page = &mut copies[rank % 2][page_index * PAGE_BYTES..][..PAGE_BYTES];
            if rank < 2 { rng.fill_bytes(page) } else { page.fill(0) }
        }
        copies[0].truncate(rng.random_range(20 * PAGE_BYTES..BLOB_BYTES));
        assert!(is_reconstructed(&blob, &copies), "seed {seed}");
    }
}

#[test]
fn a_wrong_majority_and_a_copy_of_another_file_are_overruled() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let blob = generate_bytes(BLOB_BYTES, rng);
    let mut copies = flip_bits(&blob, 2, 3, rng);
    assert!(is_reconstructed(&blob, &[copies[0].clone(), copies[0].clone(), copies[1].clone()]));
    for length in [0, BLOB_BYTES / 2, BLOB_BYTES, 2 * BLOB_BYTES] {
        copies.push(generate_bytes(length, rng));
        assert!(is_reconstructed(&blob, &copies), "the other file has {length} bytes");
        copies.pop();
    }
}

#[test]
fn a_part_that_no_copy_has_gives_no_result() {
    let rng = &mut ChaCha8Rng::seed_from_u64(4);
    let blob = generate_bytes(BLOB_BYTES, rng);
    let mut copies = flip_bits(&blob, 4, 1, rng);
    copies.iter_mut().for_each(|copy| copy[..PAGE_BYTES].fill(0));
    assert!(!is_reconstructed(&blob, &copies) && !is_reconstructed(&blob, &[]));
    assert!(!is_reconstructed(&blob, &flip_bits(&blob, 2, 100, rng)), "there are too many combinations");
}
