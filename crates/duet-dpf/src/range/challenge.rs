//! The secrets of the range check, and the rows that it checks in all lanes.

use std::fmt;
use std::ops::Range;

use super::RangeLimits;
use super::buckets::{ProjectionWeights, RowSecret};
use super::cells::{CELL_BUCKETS, CellShape, CellSigns, GROUPING_COUNT, Groupings, sort_groupings};
use super::limits::{ACTIVITY_RUN_LENGTH, ACTIVITY_TABLES, EMBEDDING_FACTOR, PROJECTION_COUNT};
use crate::memory_checksum::sum_parts;
use crate::prg::{Cipher, context, derive_bytes};
use crate::{Catalog, TILE_ROWS};

/// The secret sample has one of each run of this many positions. It costs 4% of a pass.
const SAMPLE_PERIOD: usize = 128;
/// Zero weights detect a row with 2^31 in an even number of lanes, which all signs cancel.
const WEIGHTS: [i32; 8] = [0, 0, 1, 1, 1, -1, -1, -1];

/// The rows in which the range check tests all lanes. It tests the activity lane in every row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CheckedRows {
    /// Every row of the catalog, each with signs of its own.
    All,
    /// Every row of the catalog, in cells, which is faster. Below 65,536 rows it is the same as [`Self::All`].
    AllInCells,
    /// A secret sample of one row in 128, and some public rows.
    Sampled {
        /// In any order. Duplicates and rows beyond the catalog are ignored.
        public_rows: Vec<u32>,
    },
}

/// What both operators must agree on to check the range of an upload. Phones must never learn it.
///
/// A key must be checked under one challenge only, because its oblivious transfers hide one set of choices.
pub struct RangeChallenge {
    pub(super) catalog: Catalog,
    /// A hash of the secret, the limits and the checked rows, from which everything else is derived.
    pub(super) seed: [u8; 32],
    pub(super) limits: Option<RangeLimits>,
    /// Sorted. `None` if every row is checked.
    public_positions: Option<Vec<u32>>,
    /// `None` unless the check has limits and sums cells.
    pub(super) cell_shape: Option<CellShape>,
    /// Only with a `cell_shape`.
    pub(super) groupings: Option<Box<Groupings>>,
    cipher: Cipher,
    pub(super) weights: Box<ProjectionWeights>,
    /// Added to both shares of each projection, so that a phone cannot choose their carries.
    pub(super) offsets: Vec<u32>,
    /// Of the other fields, when they were derived.
    checksum: u64,
}

/// The pseudorandom sequences of a challenge; see [`Cipher::read_stream`].
mod stream {
    pub(super) const ACTIVITY_BUCKETS: u64 = 0;
    pub(super) const SAMPLE: u64 = 1;
    pub(super) const ROW_SECRETS: u64 = 2;
    pub(super) const WEIGHTS: u64 = 3;
    pub(super) const OFFSETS: u64 = 4;
    pub(super) const CELL_SIGNS: u64 = 5;
    pub(super) const GROUPINGS: u64 = 6;
}

impl RangeChallenge {
    /// Derives a challenge from the operators' shared `secret`. Without `limits`, every upload is in range.
    pub fn new(catalog: &Catalog, secret: &[u8; 32], limits: Option<RangeLimits>, checked_rows: &CheckedRows) -> Self {
        let public_positions = match checked_rows {
            CheckedRows::All | CheckedRows::AllInCells => None,
            CheckedRows::Sampled { public_rows } => Some(list_sorted_positions(catalog, public_rows)),
        };
        let (mut seed, bounds) = ([0; 32], limits.map_or([u32::MAX; 4], |limits| limits.list_bounds()));
        let cell_shape =
            CellShape::from_catalog(catalog).filter(|_| limits.is_some() && *checked_rows == CheckedRows::AllInCells);
        let every_position = [u32::MAX - u32::from(cell_shape.is_some())];
        let positions = public_positions.as_deref().unwrap_or(&every_position);
        derive_bytes(
            context::RANGE_SEED,
            &[secret, bytemuck::bytes_of(&bounds), bytemuck::cast_slice(positions)],
            &mut seed,
        );
        let cipher = Cipher::derive(context::RANGE_KEY, &seed);
        let mut weights: Box<ProjectionWeights> = Box::new(bytemuck::Zeroable::zeroed());
        let lane_weights = weights.as_flattened_mut().as_flattened_mut();
        let bytes: Vec<u8> = cipher.read_stream(stream::WEIGHTS, 0..lane_weights.len());
        for (weight, byte) in lane_weights.iter_mut().zip(bytes) {
            *weight = WEIGHTS[usize::from(byte) % WEIGHTS.len()] as u32;
        }
        let offsets = cipher.read_stream(stream::OFFSETS, 0..PROJECTION_COUNT);
        let groupings = cell_shape
            .map(|_| sort_groupings(&cipher.read_stream(stream::GROUPINGS, 0..GROUPING_COUNT * CELL_BUCKETS)));
        let catalog = catalog.clone();
        let challenge = Self {
            catalog,
            seed,
            limits,
            public_positions,
            cell_shape,
            groupings,
            cipher,
            weights,
            offsets,
            checksum: 0,
        };
        Self { checksum: challenge.compute_checksum(), ..challenge }
    }

    /// Returns a value that differs unless the secret, the limits and the checked rows are equal. It is not secret.
    pub fn get_fingerprint(&self) -> [u8; 16] {
        let mut fingerprint = [0; 16];
        derive_bytes(context::RANGE_FINGERPRINT, &[&self.seed], &mut fingerprint);
        fingerprint
    }

    pub(crate) fn is_intact(&self) -> bool {
        self.compute_checksum() == self.checksum
    }

    fn compute_checksum(&self) -> u64 {
        sum_parts([
            &self.seed[..],
            &[self.limits.is_some().into(), self.public_positions.is_some().into()],
            bytemuck::cast_slice(self.public_positions.as_deref().unwrap_or_default()),
            bytemuck::bytes_of(
                &self.cell_shape.map_or([0; 2], |shape| [shape.run_length, shape.embedding_factor as usize]),
            ),
            self.groupings.as_deref().map_or(&[], |groupings| groupings.as_flattened()),
            // One block depends on all round keys.
            &self.cipher.read_stream::<u8>(stream::OFFSETS, 0..16),
            bytemuck::bytes_of(&*self.weights),
            bytemuck::cast_slice(self.limits.as_slice()),
            bytemuck::cast_slice(&self.offsets),
        ])
    }

    /// Returns the challenge's arrays, so that a test can simulate a hardware error.
    #[cfg(test)]
    pub(crate) fn list_arrays_mut(&mut self) -> [&mut [u8]; 5] {
        [
            &mut self.seed,
            bytemuck::cast_slice_mut(self.public_positions.as_deref_mut().unwrap_or_default()),
            bytemuck::bytes_of_mut(&mut *self.weights),
            bytemuck::cast_slice_mut(self.limits.as_mut_slice()),
            bytemuck::cast_slice_mut(&mut self.offsets),
        ]
    }

    pub(crate) fn has_limits(&self) -> bool {
        self.limits.is_some()
    }

    /// Returns the number of positions in a run, if the check sums cells.
    pub(crate) fn get_run_length(&self) -> Option<usize> {
        self.cell_shape.map(|shape| shape.run_length)
    }

    pub(crate) fn derive_cell_signs(&self, run: usize) -> Box<CellSigns> {
        let mut signs: Box<CellSigns> = Box::new(bytemuck::Zeroable::zeroed());
        let words = signs.as_flattened_mut().as_flattened_mut();
        let indices = run * words.len()..(run + 1) * words.len();
        words.copy_from_slice(&self.cipher.read_stream(stream::CELL_SIGNS, indices));
        signs
    }

    /// Returns the bound on a projection of embeddings, in multiples of a row's norm.
    pub(super) fn get_embedding_factor(&self) -> u32 {
        self.cell_shape.map_or(EMBEDDING_FACTOR, |shape| shape.embedding_factor)
    }

    pub(crate) fn get_row_count(&self) -> usize {
        self.catalog.row_count() as usize
    }

    /// Returns the first bucket in each table of activities, for each run that has one of `positions`.
    pub(crate) fn list_first_buckets(&self, positions: Range<usize>) -> Vec<[u8; ACTIVITY_TABLES]> {
        let runs = positions.start / ACTIVITY_RUN_LENGTH..positions.end.div_ceil(ACTIVITY_RUN_LENGTH);
        self.cipher.read_stream(stream::ACTIVITY_BUCKETS, runs)
    }

    /// Returns the checked ones of `positions` in ascending order, each with its secret.
    pub(crate) fn list_checked_positions(&self, positions: Range<usize>) -> Vec<(usize, RowSecret)> {
        let checked_positions = match &self.public_positions {
            None => Vec::from_iter(positions),
            Some(public_positions) => {
                let runs = positions.start / SAMPLE_PERIOD..positions.end.div_ceil(SAMPLE_PERIOD);
                let sample = (runs.clone().zip(self.cipher.read_stream::<u8>(stream::SAMPLE, runs)))
                    .map(|(run, byte)| run * SAMPLE_PERIOD + usize::from(byte) % SAMPLE_PERIOD);
                let [start, end] = [positions.start, positions.end]
                    .map(|bound| public_positions.partition_point(|&position| (position as usize) < bound));
                let mut checked_positions = Vec::from_iter(sample.filter(|position| positions.contains(position)));
                checked_positions.extend(public_positions[start..end].iter().map(|&position| position as usize));
                checked_positions.sort_unstable();
                checked_positions.dedup();
                checked_positions
            }
        };
        let blocks = self.cipher.encrypt_counters(stream::ROW_SECRETS, checked_positions.iter().copied());
        checked_positions.into_iter().zip(blocks.into_iter().map(|block| RowSecret(block.to_le_bytes()))).collect()
    }
}

impl fmt::Debug for RangeChallenge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RangeChallenge").field("limits", &self.limits).finish_non_exhaustive()
    }
}

fn list_sorted_positions(catalog: &Catalog, rows: &[u32]) -> Vec<u32> {
    let mut positions = Vec::from_iter(rows.iter().copied().filter(|&row| row < catalog.row_count()));
    positions.chunks_mut(TILE_ROWS).for_each(|rows| catalog.get_leaf_order().permute_rows(rows));
    positions.sort_unstable();
    positions.dedup();
    positions
}
