//! The Merkle tree over the 32 rows of each leaf of a fetch key, and the records that carry its paths.
//!
//! A path holds, for each inner node, the XOR of its children's hashes. Whoever knows one child recovers the other,
//! so both children share one value.

use std::hint::black_box;

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};
use bytemuck::{Pod, Zeroable};

use super::{SERVING_ROW_BYTES, ServingRow};
use crate::prg::{Block, context, derive_bytes};

/// The height of a root. Rows have height 0.
const ROOT_HEIGHT: usize = 5;
pub(crate) const ROWS_PER_LEAF: usize = 1 << ROOT_HEIGHT;
const QUAD_HEIGHT: usize = 2;
/// The rows of a quad, which share the upper part of their paths.
pub(crate) const QUAD_ROWS: usize = 1 << QUAD_HEIGHT;
/// Inputs that are hashed in one call: a multiple of every vector width.
const BATCH_INPUTS: usize = 32;

/// A row, and the first value of its path.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct RowRecord {
    pub(crate) row: ServingRow,
    pair_difference: Block,
}

/// The other values of the paths of a quad's rows, from height 2 upwards.
pub(crate) type QuadRecord = [Block; ROOT_HEIGHT - QUAD_HEIGHT + 1];

/// The hash function of one version: keyed BLAKE3, truncated to a block.
#[derive(Clone)]
pub(crate) struct TreeHasher {
    key: [u8; 32],
}

impl TreeHasher {
    /// `record_hash` commits to the rows, so nobody can choose rows that collide under the key.
    pub(crate) fn new(record_hash: &[u8; 32]) -> Self {
        let mut key = [0; 32];
        derive_bytes(context::MERKLE_KEY, &[record_hash], &mut key);
        Self { key }
    }

    /// Returns the root that each path implies. A path is a row's index and its two records.
    pub(crate) fn compute_roots(&self, paths: &[(usize, &RowRecord, &QuadRecord)]) -> Vec<Block> {
        let mut hashes = self.hash_inputs(paths.len(), |index| encode_row(paths[index].0, &paths[index].1.row));
        for height in 1..=ROOT_HEIGHT {
            hashes = self.hash_inputs(paths.len(), |index| {
                let (row_index, record, quad) = paths[index];
                let difference = if height < QUAD_HEIGHT { record.pair_difference } else { quad[height - QUAD_HEIGHT] };
                let is_right_child = black_box((row_index >> (height - 1) & 1) as Block);
                let left = hashes[index] ^ difference & is_right_child.wrapping_neg();
                encode_node(height, row_index >> height, [left, left ^ difference])
            });
        }
        hashes
    }

    /// Completes `records`, whole leaves from `first_row` whose rows are set, and fills `quads`. Returns the roots.
    pub(crate) fn build_paths(
        &self,
        first_row: usize,
        records: &mut [RowRecord],
        quads: &mut [QuadRecord],
    ) -> Vec<Block> {
        let mut hashes = self.hash_inputs(records.len(), |offset| encode_row(first_row + offset, &records[offset].row));
        for height in 1..=ROOT_HEIGHT {
            let children: &[[Block; 2]] = hashes.as_chunks().0;
            let get_difference = |offset: usize| children[offset >> height][0] ^ children[offset >> height][1];
            if height < QUAD_HEIGHT {
                (0..).zip(&mut *records).for_each(|(offset, record)| record.pair_difference = get_difference(offset));
            } else {
                for (offset, quad) in (0..).step_by(QUAD_ROWS).zip(&mut *quads) {
                    quad[height - QUAD_HEIGHT] = get_difference(offset);
                }
            }
            let first_node = first_row >> height;
            hashes = self.hash_inputs(children.len(), |node| encode_node(height, first_node + node, children[node]));
        }
        hashes
    }

    /// Equals `blake3::keyed_hash` of each input, but hashes one input in each vector lane, which is 10 times as fast.
    fn hash_inputs<const BYTES: usize>(&self, count: usize, get_input: impl Fn(usize) -> [u8; BYTES]) -> Vec<Block> {
        // The flags of table 3 in the BLAKE3 specification, for an input of one chunk.
        const KEYED_HASH: u8 = 16;
        const CHUNK_START: u8 = 1;
        const CHUNK_END_AND_ROOT: u8 = 2 | 8;
        let (platform, key) = (Platform::detect(), words_from_le_bytes_32(&self.key));
        let (mut inputs, mut outputs) = ([[0; BYTES]; BATCH_INPUTS], [[0; 32]; BATCH_INPUTS]);
        let mut hashes = Vec::with_capacity(count);
        for first in (0..count).step_by(BATCH_INPUTS) {
            let batch_count = BATCH_INPUTS.min(count - first);
            inputs.iter_mut().zip(first..count).for_each(|(input, index)| *input = get_input(index));
            platform.hash_many(
                &inputs.each_ref()[..batch_count],
                &key,
                0,
                IncrementCounter::No,
                KEYED_HASH,
                CHUNK_START,
                CHUNK_END_AND_ROOT,
                outputs.as_flattened_mut(),
            );
            hashes.extend(outputs[..batch_count].iter().map(truncate_hash));
        }
        hashes
    }
}

/// Inputs are whole BLAKE3 blocks, and those of rows and of inner nodes differ in length.
fn encode_row(row_index: usize, row: &ServingRow) -> [u8; 128] {
    let mut input = [0; 128];
    input[..SERVING_ROW_BYTES].copy_from_slice(bytemuck::bytes_of(row));
    input[SERVING_ROW_BYTES..][..8].copy_from_slice(&(row_index as u64).to_le_bytes());
    input
}

fn encode_node(height: usize, node_index: usize, [left, right]: [Block; 2]) -> [u8; 64] {
    bytemuck::cast([left, right, node_index as Block, height as Block])
}

fn truncate_hash(hash: &[u8; 32]) -> Block {
    Block::from_le_bytes(hash.as_chunks().0[0])
}
