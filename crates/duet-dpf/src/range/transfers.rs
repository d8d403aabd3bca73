//! The random oblivious transfers that a phone deals: the leader has three keys for each, and the helper one of them.

use super::limits::{PROJECTION_COUNT, RESIDUE_COUNT};
use crate::prg::{Cipher, Nonce, Seed, context, derive_key};

/// Pads are hashes of a key and of the helper's message, so a helper that obtains the answers to several messages can
/// search for a key. At 64 bits that costs 2^64 blocks of AES for one carry.
pub(super) type TransferKey = u64;
/// The size of the offsets in the leader's secret share.
pub(crate) const DEALT_BYTES: usize = PROJECTION_COUNT * size_of::<TransferKey>();

/// Expands to one party's part of the transfers.
pub(crate) type TransferSeed = [u8; 16];

pub(crate) fn derive_transfer_seed(leaf_nonce: &Nonce, root: &Seed) -> TransferSeed {
    derive_key(context::TRANSFER_SEED, &[*leaf_nonce, *root].concat())
}

/// Returns the leader's keys of each transfer, and one more that the helper never has.
pub(super) fn expand_keys(
    leader_seed: &TransferSeed,
    offsets: &[TransferKey],
) -> Vec<[TransferKey; RESIDUE_COUNT + 1]> {
    let words: Vec<TransferKey> = Cipher::new(leader_seed).read_stream(0, 0..offsets.len() * (RESIDUE_COUNT + 1));
    let add_offset = |(&[a, b, c, extra], offset): (&[TransferKey; 4], &_)| [a ^ offset, b ^ offset, c ^ offset, extra];
    words.as_chunks().0.iter().zip(offsets).map(add_offset).collect()
}

/// Returns the key that the helper has in each transfer.
pub(super) fn expand_helper_keys(helper_seed: &TransferSeed) -> Vec<TransferKey> {
    Cipher::new(helper_seed).read_stream(1, 0..PROJECTION_COUNT)
}

/// Returns the index of the key that the helper has in each transfer.
pub(super) fn expand_key_indices(helper_seed: &TransferSeed) -> Vec<u32> {
    let fractions: Vec<u64> = Cipher::new(helper_seed).read_stream(0, 0..PROJECTION_COUNT);
    fractions.into_iter().map(|fraction| ((u128::from(fraction) * RESIDUE_COUNT as u128) >> 64) as u32).collect()
}

/// Returns the offsets that make one of the leader's keys of each transfer the helper's. `roots` has the leader's first.
pub(crate) fn deal_transfers(leaf_nonce: &Nonce, roots: &[Seed; 2]) -> Vec<u8> {
    let [leader_seed, helper_seed] = roots.each_ref().map(|root| derive_transfer_seed(leaf_nonce, root));
    let transfers = expand_keys(&leader_seed, &expand_helper_keys(&helper_seed)).into_iter();
    transfers
        .zip(expand_key_indices(&helper_seed))
        .flat_map(|(keys, index)| keys[index as usize].to_le_bytes())
        .collect()
}
