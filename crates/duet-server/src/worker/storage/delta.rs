//! A shard or a serving shard, encoded as its difference from another version of it, the *base*.
//!
//! A delta is only a way to store or send a blob, whose hash is that of its whole bytes. So the operators need not encode
//! alike, and a wrong delta is a damaged copy. It starts with the hash of its blob, which no whole blob can. It
//! ends with the hash of its other bytes, by which it can be reconstructed from damaged copies.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::{Read, Write};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use duet_dpf::{ROW_BYTES, SERVING_ROW_BYTES};
use duet_ledger::BlobId;
use duet_protocol::{Digest, Payload, hash_bytes};
use duet_transport::MAX_BULK_MESSAGE_BYTES;
use zstd::bulk::Decompressor;

use super::reconstruction::reconstruct_blob;

const FORMAT_VERSION: u8 = 1;
/// The header is within this many bytes from the start of a delta.
pub(super) const MAX_HEADER_BYTES: usize = 128;
/// A longer chain is taken for a cycle.
pub(super) const MAX_READ_CHAIN_LENGTH: usize = 1024;
const WORD_BYTES: usize = size_of::<i32>();
/// Level 3 saves little more, because the differences are random.
const COMPRESSION_LEVEL: i32 = 1;
/// Spans a base's trailer and the new one.
const TRAILER_WINDOW_LOG: u32 = 24;

thread_local! {
    /// Creating one executes `cpuid`, which traps in a virtual machine, and a read needs it for each delta of its chain.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The contents of a blob's file, and then of each base in turn.
pub(super) type Chain = Vec<(BlobId, Payload)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct DeltaHeader {
    hash: Digest,
    format_version: u8,
    pub(super) base: BlobId,
    pub(super) row_count: u32,
    pub(super) changed_count: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Delta {
    header: DeltaHeader,
    /// A Zstandard frame of one bit for each row that says whether it has changed, and then the zigzag-encoded differences
    /// of those rows' 32-bit words: all of their lowest bytes, all of their second bytes, and so on.
    rows: Vec<u8>,
    /// A frame of the bytes after the rows, with those of the base as its prefix. It is empty if there are none.
    trailer: Vec<u8>,
}

impl DeltaHeader {
    /// Returns the header at the start of `bytes`, if they are a delta of the blob `id`.
    pub(super) fn parse(id: BlobId, mut bytes: &[u8]) -> Option<Self> {
        bytes.starts_with(&id.get_hash().0).then_some(())?;
        Self::deserialize(&mut bytes).ok().filter(|header| header.format_version == FORMAT_VERSION)
    }
}

/// Returns the delta of the blob `id`, given its `bytes` and those of its base, which both start with `row_count` rows.
/// Returns `None` if more than half of the rows differ, because a delta then saves less time than it costs.
pub(crate) fn encode_delta(
    (id, bytes): (BlobId, &[u8]),
    (base, base_bytes): (BlobId, &[u8]),
    row_count: usize,
) -> Option<Payload> {
    let row_bytes = get_row_bytes(base);
    let (rows, trailer) = bytes.split_at_checked(row_count * row_bytes)?;
    let (base_rows, base_trailer) = base_bytes.split_at_checked(rows.len())?;
    let pairs = rows.chunks_exact(row_bytes).zip(base_rows.chunks_exact(row_bytes)).enumerate();
    let changes = Vec::from_iter(pairs.filter(|(_, (row, base_row))| row != base_row).take(row_count / 2 + 1));
    if changes.len() > row_count / 2 {
        return None;
    }
    let mut body = vec![0_u8; row_count.div_ceil(8) + changes.len() * row_bytes];
    let (bitmap, planes) = body.split_at_mut(row_count.div_ceil(8));
    let mut differences = Vec::with_capacity(planes.len() / WORD_BYTES);
    for (index, (row, base_row)) in &changes {
        bitmap[index / 8] |= 1 << (index % 8);
        differences.extend(row.as_chunks().0.iter().zip(base_row.as_chunks().0).map(|(word, base_word)| {
            let difference = i32::from_le_bytes(*word).wrapping_sub(i32::from_le_bytes(*base_word));
            (difference << 1 ^ difference >> 31).cast_unsigned()
        }));
    }
    for (shift, plane) in (0..).step_by(8).zip(planes.chunks_mut(differences.len().max(1))) {
        plane.iter_mut().zip(&differences).for_each(|(byte, difference)| *byte = (difference >> shift) as u8);
    }
    let (row_count, changed_count) = (row_count as u32, changes.len() as u32);
    let delta = Delta {
        header: DeltaHeader { hash: id.get_hash(), format_version: FORMAT_VERSION, base, row_count, changed_count },
        rows: zstd::bulk::compress(&body, COMPRESSION_LEVEL).ok()?,
        trailer: if trailer.is_empty() { Vec::new() } else { compress_trailer(trailer, base_trailer).ok()? },
    };
    Some(append_checksum(borsh::to_vec(&delta).ok()?))
}

/// Turns the `bytes` of the base of `delta` into those of its blob. The caller verifies their hash.
pub(crate) fn apply_delta(bytes: &mut Vec<u8>, delta: &[u8]) -> Result<()> {
    let Delta { header, rows, trailer } = Delta::deserialize(&mut &*delta).context("the delta is malformed")?;
    let (row_count, changed_count) = (header.row_count as usize, header.changed_count as usize);
    let row_bytes = get_row_bytes(header.base);
    ensure!(
        changed_count <= row_count && row_count * row_bytes <= bytes.len(),
        "the delta changes {changed_count} of {row_count} rows, and its base has {} bytes",
        bytes.len()
    );
    let body_bytes = row_count.div_ceil(8) + changed_count * row_bytes;
    let body = DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&rows, body_bytes))?;
    ensure!(body.len() == body_bytes, "the delta's rows have {} bytes, expected {body_bytes}", body.len());
    let (bitmap, planes) = body.split_at(row_count.div_ceil(8));
    let (word_count, plane_bytes) = (row_bytes / WORD_BYTES, planes.len() / WORD_BYTES);
    let nonzero_bytes = bitmap.iter().enumerate().filter(|(_, byte)| **byte != 0);
    let indices = nonzero_bytes
        .flat_map(|(offset, byte)| (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| 8 * offset + bit));
    for (position, index) in indices.take_while(|index| *index < row_count).take(changed_count).enumerate() {
        let planes: [_; WORD_BYTES] =
            std::array::from_fn(|plane| &planes[plane * plane_bytes + position * word_count..][..word_count]);
        let words = &mut bytes[index * row_bytes..].as_chunks_mut::<WORD_BYTES>().0[..word_count];
        for lane in 0..word_count {
            let code = u32::from_le_bytes([planes[0][lane], planes[1][lane], planes[2][lane], planes[3][lane]]);
            let difference = code >> 1 ^ (code & 1).wrapping_neg();
            words[lane] = u32::from_le_bytes(words[lane]).wrapping_add(difference).to_le_bytes();
        }
    }
    let base_trailer = bytes.split_off(row_count * row_bytes);
    if !trailer.is_empty() {
        let decoder = zstd::Decoder::with_ref_prefix(&trailer[..], &base_trailer)?;
        decoder.take(MAX_BULK_MESSAGE_BYTES as u64).read_to_end(bytes)?;
    }
    Ok(())
}

pub(super) fn has_hash(id: BlobId, bytes: &[u8]) -> bool {
    hash_bytes(bytes) == id.get_hash()
}

/// Applies `deltas` to `bytes`, from the last to the first.
pub(super) fn apply_deltas(mut bytes: Vec<u8>, deltas: &[(BlobId, Payload)]) -> Result<Vec<u8>> {
    deltas.iter().rev().try_for_each(|(_, delta)| apply_delta(&mut bytes, delta))?;
    Ok(bytes)
}

/// Applies the deltas of `chain` in the buffer of its whole file, unless that is shared.
pub(super) fn decode_chain(mut chain: Chain) -> Result<Vec<u8>> {
    let (_, Payload(whole)) = chain.pop().expect("a chain has the file of its blob");
    apply_deltas(whole.into(), &chain)
}

pub(super) fn decode_verified_chain(chain: Chain) -> Result<Vec<u8>> {
    let (id, bytes) = (chain[0].0, decode_chain(chain)?);
    ensure!(has_hash(id, &bytes), "the delta does not give {id:?}");
    Ok(bytes)
}

/// Like [`encode_delta`], but returns `None` after a memory error too.
pub(super) fn encode_verified_delta(blob: (BlobId, &[u8]), base: (BlobId, &[u8]), row_count: usize) -> Option<Payload> {
    let delta = encode_delta(blob, base, row_count)?;
    let mut bytes = base.1.to_vec();
    (apply_delta(&mut bytes, &delta).is_ok() && has_hash(blob.0, &bytes)).then_some(delta)
}

/// Returns the blob against which `bytes` encode the blob `id`, or `None` if they are whole.
pub fn find_delta_base(id: BlobId, bytes: &[u8]) -> Option<BlobId> {
    DeltaHeader::parse(id, bytes).map(|header| header.base)
}

/// Returns an intact delta of the blob `id`, if the damaged `copies` of its file determine one.
pub(super) fn reconstruct_delta(id: BlobId, copies: &[&[u8]]) -> Option<Payload> {
    copies.iter().any(|copy| copy.starts_with(&id.get_hash().0)).then_some(())?;
    let (bodies, checksums): (Vec<_>, BTreeSet<&[u8; 32]>) =
        copies.iter().filter_map(|copy| copy.split_last_chunk()).unzip();
    let intact = bodies.iter().find(|body| checksums.contains(&hash_bytes(body).0)).map(|body| body.to_vec());
    let search = || checksums.iter().find_map(|checksum| reconstruct_blob(Digest(**checksum), &bodies));
    intact.or_else(search).map(append_checksum)
}

fn append_checksum(mut body: Vec<u8>) -> Payload {
    body.extend(hash_bytes(&body).0);
    body.into()
}

/// The guard's state has arrays with an element for each row, whose offsets differ between versions.
fn compress_trailer(trailer: &[u8], base_trailer: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), COMPRESSION_LEVEL, base_trailer)?;
    encoder.set_pledged_src_size(Some(trailer.len() as u64))?;
    encoder.window_log(TRAILER_WINDOW_LOG)?;
    encoder.long_distance_matching(true)?;
    encoder.write_all(trailer)?;
    encoder.finish()
}

fn get_row_bytes(id: BlobId) -> usize {
    if matches!(id, BlobId::ServingShard { .. }) { SERVING_ROW_BYTES } else { ROW_BYTES }
}

#[cfg(test)]
mod tests {
    use duet_protocol::Version;
    use rand::rngs::ChaCha8Rng;
    use rand::{Rng, RngExt, SeedableRng};

    use super::*;

    fn create_id(is_serving: bool, bytes: &[u8]) -> BlobId {
        let (version, index, hash) = (Version(u64::MAX), u32::MAX, hash_bytes(bytes));
        match is_serving {
            true => BlobId::ServingShard { version, index, hash, has_reversal: true },
            false => BlobId::Shard { version, index, hash },
        }
    }

    fn draw_bytes(rng: &mut ChaCha8Rng, size_bytes: usize) -> Vec<u8> {
        let mut bytes = vec![0; size_bytes];
        rng.fill_bytes(&mut bytes);
        bytes
    }

    #[test]
    fn a_delta_restores_any_bytes_and_a_damaged_one_does_not_panic() {
        for seed in 0..500 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let (is_serving, row_count) = (rng.random(), rng.random_range(0..40));
            let row_bytes = get_row_bytes(create_id(is_serving, &[]));
            let mut base = draw_bytes(&mut rng, row_count * row_bytes);
            let (mut bytes, change_probability, mut changed_count) = (base.clone(), rng.random(), 0);
            for row in bytes.chunks_mut(row_bytes) {
                if rng.random_bool(change_probability) {
                    rng.fill_bytes(row);
                    changed_count += 1;
                }
            }
            for blob in [&mut base, &mut bytes] {
                let trailer_bytes = rng.random_range(0..3) * rng.random_range(0..300);
                blob.extend(draw_bytes(&mut rng, trailer_bytes));
            }
            let [id, base_id] = [&bytes, &base].map(|bytes| create_id(is_serving, bytes));
            let delta = encode_delta((id, &bytes), (base_id, &base), row_count);
            assert_eq!(delta.is_some(), 2 * changed_count <= row_count, "seed={seed}");
            let Some(delta) = delta else { continue };
            assert_eq!(find_delta_base(id, &delta[..delta.len().min(MAX_HEADER_BYTES)]), Some(base_id), "seed={seed}");
            assert_eq!(find_delta_base(id, &bytes), None, "seed={seed}");
            for _ in 0..20 {
                let mut damaged = delta.to_vec();
                damaged[rng.random_range(0..delta.len())] = rng.random();
                let _ = apply_delta(&mut base.clone(), &damaged);
            }
            let copies = [0, 1].map(|index| {
                let mut copy = delta.to_vec();
                copy[rng.random_range(index * 32..delta.len() - 32)] ^= 1 << index;
                copy
            });
            assert_eq!(reconstruct_delta(id, &[&copies[0], &copies[1]]).as_ref(), Some(&delta), "seed={seed}");
            apply_delta(&mut base, &delta).unwrap();
            assert_eq!(base, bytes, "seed={seed}");
        }
    }

    #[test]
    fn small_changes_take_under_a_byte_a_lane_and_a_moved_trailer_takes_almost_nothing() {
        const ROW_COUNT: usize = 8192;
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let base = draw_bytes(&mut rng, ROW_COUNT * ROW_BYTES + (1 << 20));
        let mut bytes = base.clone();
        for row in bytes.chunks_mut(ROW_BYTES).take(ROW_COUNT).step_by(8) {
            for word in row.as_chunks_mut().0 {
                *word = i32::from_le_bytes(*word).wrapping_add(rng.random_range(-16..16)).to_le_bytes();
            }
        }
        bytes.insert(ROW_COUNT * ROW_BYTES, 7);
        let delta = encode_delta((create_id(false, &bytes), &bytes), (create_id(false, &base), &base), ROW_COUNT);
        let size_bytes = delta.unwrap().len();
        assert!(size_bytes < ROW_COUNT / 8 * ROW_BYTES / WORD_BYTES, "size_bytes={size_bytes}");
    }
}
