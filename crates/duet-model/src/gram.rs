//! The Gram matrix of all embeddings, by which phones of the ranking rule whiten them.
//!
//! Without whitening, every embedding converges to the catalog's first principal direction. The matrix is a sum of integers,
//! so it does not depend on how the rows are divided into shards, or on the order in which those are added.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::linear::{Cholesky, Vector};
use crate::mark::awaits_reversal;
use crate::ranking_row::RankedTrack;
use crate::row::{DIMENSION, MAX_RATER_COUNT, Row};
use crate::seed::clip_seed;
use crate::settings::Settings;
use crate::status::is_available;

/// The number of entries on and below the diagonal.
const ENTRY_COUNT: usize = DIMENSION * (DIMENSION + 1) / 2;
/// An embedding is multiplied by this and rounded. Its norm is then below 8,200, so 2^32 rows sum to less than 2^59.
const EMBEDDING_SCALE: f32 = 256.0;
/// The mean eigenvalue of a [`Gram`].
const GRAM_UNIT: f64 = (1 << 20) as f64;
/// The rows whose products are summed in 32 bits: `BLOCK_ROW_COUNT * 8200^2` is below 2^31.
const BLOCK_ROW_COUNT: usize = 16;
/// The constant part of every ridge, as a multiple of the mean eigenvalue.
const MIN_RIDGE: f32 = 0.03;

/// The exact sums over some rows, from which those over a whole version are added up.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct GramSums {
    /// The lower triangle of the sum of the embeddings' outer products, row by row.
    products: Box<[i64; ENTRY_COUNT]>,
    /// The sum of the rater counts, each plus 1, and the sum of their squares.
    count_sum: u64,
    squared_count_sum: u128,
}

/// The Gram matrix of one version, which its record commits to.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Gram {
    /// The lower triangle, row by row, scaled to a mean eigenvalue of [`GRAM_UNIT`].
    entries: Box<[i32; ENTRY_COUNT]>,
    /// The rater count of the track of a random rating, on average, plus 1.
    typical_count: u32,
}

/// The part of a ridge that shrinks as the rows gain raters: `numerator / typical_count`, up to `limit`.
#[derive(Clone, Copy)]
pub(crate) struct Ridge {
    pub numerator: f32,
    pub limit: f32,
}

/// The map `W` with `W W^T = G^-1`, where `G` is a Gram matrix plus a ridge.
pub(crate) struct Whitening(Cholesky);

impl GramSums {
    /// Sums the served `rows`, as training sees them. It omits those that await a reversal or have no available track.
    pub fn from_rows(settings: &Settings, rows: impl IntoIterator<Item = Row>) -> Self {
        let rows = rows.into_iter().filter(|row| !awaits_reversal(row) && is_available(row));
        let (mut sums, mut rows) = (Self::default(), rows.peekable());
        while rows.peek().is_some() {
            let mut columns = [[0_i16; BLOCK_ROW_COUNT]; DIMENSION];
            for (offset, row) in rows.by_ref().take(BLOCK_ROW_COUNT).enumerate() {
                let track = RankedTrack::decode(settings, &clip_seed(settings, &row));
                for (column, value) in columns.iter_mut().zip(track.embedding) {
                    column[offset] = (EMBEDDING_SCALE * value + 0.5_f32.copysign(value)) as i16;
                }
                let count = u64::from(track.rater_count.min(MAX_RATER_COUNT)) + 1;
                sums.count_sum += count;
                sums.squared_count_sum += u128::from(count * count);
            }
            for (index, left) in columns.iter().enumerate() {
                for (sum, right) in sums.products[get_row_start(index)..].iter_mut().zip(&columns[..=index]) {
                    let products = left.iter().zip(right).map(|(&left, &right)| i32::from(left) * i32::from(right));
                    *sum += i64::from(products.fold(0, i32::wrapping_add));
                }
            }
        }
        sums
    }

    /// Returns the sums over the rows of both. It wraps, because a faulty worker can report any values.
    pub fn add_sums(mut self, other: &Self) -> Self {
        self.products.iter_mut().zip(other.products.iter()).for_each(|(sum, term)| *sum = sum.wrapping_add(*term));
        self.count_sum = self.count_sum.wrapping_add(other.count_sum);
        self.squared_count_sum = self.squared_count_sum.wrapping_add(other.squared_count_sum);
        self
    }

    /// Reverses [`Self::add_sums`].
    pub fn subtract_sums(mut self, other: &Self) -> Self {
        self.products.iter_mut().zip(other.products.iter()).for_each(|(sum, term)| *sum = sum.wrapping_sub(*term));
        self.count_sum = self.count_sum.wrapping_sub(other.count_sum);
        self.squared_count_sum = self.squared_count_sum.wrapping_sub(other.squared_count_sum);
        self
    }

    /// Returns the matrix of the version whose rows are all in these sums.
    pub fn compute_gram(&self) -> Gram {
        let diagonal = (0..DIMENSION).map(|index| i128::from(self.products[get_row_start(index) + index]));
        let trace = diagonal.sum::<i128>().max(1);
        let scale = DIMENSION as i128 * GRAM_UNIT as i128;
        Gram {
            entries: Box::new(self.products.map(|product| (i128::from(product) * scale / trace) as i32)),
            typical_count: (self.squared_count_sum / u128::from(self.count_sum.max(1))) as u32,
        }
    }
}

impl Gram {
    /// The length of the Borsh encoding.
    pub const ENCODED_SIZE_BYTES: usize = size_of::<i32>() * ENTRY_COUNT + size_of::<u32>();

    /// Returns the rater count of the track of a random rating, on average.
    pub fn get_typical_rater_count(&self) -> u32 {
        self.typical_count.saturating_sub(1)
    }
}

impl Whitening {
    /// Without `gram`, the whitening is a multiple of the identity.
    pub fn new(gram: Option<&Gram>, ridge: Ridge) -> Self {
        let typical_count = gram.map_or(1, |gram| gram.typical_count.max(1));
        let ridge = MIN_RIDGE + (ridge.numerator / typical_count as f32).min(ridge.limit);
        Self(Cholesky::new(DIMENSION, |row, column| {
            let entry = gram.map_or(0, |gram| gram.entries[get_row_start(row) + column]);
            (f64::from(entry) / GRAM_UNIT) as f32 + if row == column { ridge } else { 0.0 }
        }))
    }

    /// Returns `W^T embedding`. Inner products of such vectors are those of the embeddings under `G^-1`.
    pub fn whiten(&self, mut embedding: Vector) -> Vector {
        self.0.solve_lower(&mut embedding);
        embedding
    }

    /// Returns `W whitened`, which is `G^-1 embedding` if `whitened` is the whitened `embedding`.
    pub fn convert_to_dual(&self, mut whitened: Vector) -> Vector {
        self.0.solve_upper(&mut whitened);
        whitened
    }
}

impl Default for GramSums {
    fn default() -> Self {
        Self { products: Box::new([0; ENTRY_COUNT]), count_sum: 0, squared_count_sum: 0 }
    }
}

impl std::fmt::Debug for GramSums {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("GramSums").field("count_sum", &self.count_sum).finish_non_exhaustive()
    }
}

impl std::fmt::Debug for Gram {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Gram").field("typical_count", &self.typical_count).finish_non_exhaustive()
    }
}

fn get_row_start(row: usize) -> usize {
    row * (row + 1) / 2
}
