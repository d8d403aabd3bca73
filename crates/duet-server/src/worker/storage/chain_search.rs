//! Finds a chain of intact files from a blob down to a whole file, among what the blob's holders have.
//!
//! Each holder encodes its versions in its own way, so one may store A against B and another B against A. The search
//! therefore follows every intact file, and visits each version once.

use std::collections::{BTreeSet, VecDeque};

use duet_ledger::BlobId;
use duet_protocol::Payload;

use super::delta::{Chain, MAX_READ_CHAIN_LENGTH, find_delta_base, has_hash, reconstruct_delta};
use super::reconstruction::reconstruct_blob;

/// Returns the shortest chain of `blob`. `read_files` returns the intact files of one version, whole or deltas.
pub(super) async fn search_chain<F: Future<Output = Vec<Payload>>>(
    blob: BlobId,
    mut read_files: impl FnMut(BlobId) -> F,
) -> Option<Chain> {
    let (mut queue, mut visited) = (VecDeque::from([(Chain::new(), blob)]), BTreeSet::from([blob]));
    while let Some((prefix, id)) = queue.pop_front() {
        for file in read_files(id).await {
            let base = find_delta_base(id, &file);
            let chain = [&prefix[..], &[(id, file)]].concat();
            let Some(base) = base else { return Some(chain) };
            if visited.len() < MAX_READ_CHAIN_LENGTH && visited.insert(base) {
                queue.push_back((chain, base));
            }
        }
    }
    None
}

/// Returns those of the `copies` of the file `id` that are intact, and the file that the others determine.
pub(super) fn list_intact_files(id: BlobId, copies: &[Payload]) -> Vec<Payload> {
    if let Some(whole) = copies.iter().find(|copy| has_hash(id, copy)) {
        return vec![whole.clone()];
    }
    let is_intact_delta = |copy: &&[u8]| reconstruct_delta(id, &[copy]).is_some();
    let (intact, damaged): (Vec<_>, Vec<_>) = copies.iter().map(|copy| &copy[..]).partition(is_intact_delta);
    let combined =
        reconstruct_delta(id, &damaged).or_else(|| reconstruct_blob(id.get_hash(), &damaged).map(Payload::from));
    intact.into_iter().map(|delta| delta.to_vec().into()).chain(combined).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use duet_dpf::ROW_BYTES;
    use duet_protocol::{Version, hash_bytes};
    use futures::FutureExt;
    use rand::rngs::ChaCha8Rng;
    use rand::seq::{IndexedRandom, SliceRandom};
    use rand::{RngExt, SeedableRng};

    use super::super::delta::{decode_verified_chain, encode_delta};
    use super::*;

    const ROW_COUNT: usize = 16;

    fn create_versions() -> Vec<(BlobId, Vec<u8>)> {
        let create_version = |number: u8| {
            let mut bytes = vec![0; ROW_COUNT * ROW_BYTES];
            bytes[0] = number;
            (BlobId::Shard { version: Version(number.into()), index: 0, hash: hash_bytes(&bytes) }, bytes)
        };
        (0..6).map(create_version).collect()
    }

    /// Returns one holder's files. They are written in a random order, each against an earlier one.
    fn draw_files(rng: &mut ChaCha8Rng) -> BTreeMap<BlobId, Payload> {
        let mut versions = create_versions();
        versions.shuffle(rng);
        let encode = |(index, (id, bytes)): (usize, &(BlobId, Vec<u8>))| match versions[..index].choose(rng) {
            Some((base, base_bytes)) => (*id, encode_delta((*id, bytes), (*base, base_bytes), ROW_COUNT).unwrap()),
            None => (*id, bytes.clone().into()),
        };
        versions.iter().enumerate().map(encode).collect()
    }

    #[test]
    fn one_intact_holder_determines_every_version_however_the_others_encode_it() {
        for seed in 0..200 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let mut holders = [(); 3].map(|()| draw_files(&mut rng));
            holders[0].retain(|_, _| rng.random_bool(0.7));
            for file in holders[1].values_mut().filter(|_| rng.random_bool(0.3)) {
                *file = file[..file.len() / 2].to_vec().into();
            }
            holders.shuffle(&mut rng);
            for (blob, expected) in create_versions() {
                let list_copies = |id| Vec::from_iter(holders.iter().filter_map(|files| files.get(&id).cloned()));
                let read_files = |id| std::future::ready(list_intact_files(id, &list_copies(id)));
                let chain = search_chain(blob, read_files).now_or_never().unwrap();
                assert_eq!(chain.and_then(|chain| decode_verified_chain(chain).ok()), Some(expected), "seed={seed}");
            }
        }
    }
}
