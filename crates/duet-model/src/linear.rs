//! Dense linear algebra in the embedding dimension.

use crate::DIMENSION;

/// An embedding.
pub type Vector = [f32; DIMENSION];
pub(crate) type Matrix = [Vector; DIMENSION];

pub(crate) const BLOCK_VECTOR_COUNT: usize = 8;

/// Several vectors, component by component, so that their inner products need no sum across the lanes of a register.
#[derive(Clone)]
pub(crate) struct VectorBlock([[f32; BLOCK_VECTOR_COUNT]; DIMENSION]);

/// The factor `L` of a positive definite matrix `L L^T`.
pub(crate) struct Cholesky {
    /// Row `i` has the `i + 1` entries up to the diagonal.
    rows: Vec<Vec<f32>>,
}

#[cfg(test)]
thread_local! {
    /// The number of products that this thread has computed here. Tests of constant work read it.
    pub(crate) static PRODUCT_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Returns the inner product, from eight partial sums in a fixed order.
#[inline(always)]
pub fn dot(left: &Vector, right: &Vector) -> f32 {
    let sums = compute_partial_sums(left, right);
    sums[0] + sums[1] + sums[2] + sums[3] + sums[4] + sums[5] + sums[6] + sums[7]
}

/// Next to the additions of [`dot`], the compiler would use only two lanes of each register.
#[inline(never)]
fn compute_partial_sums(left: &Vector, right: &Vector) -> [f32; 8] {
    #[cfg(test)]
    PRODUCT_COUNT.set(PRODUCT_COUNT.get() + DIMENSION);
    let mut sums = [0.0; 8];
    for chunk in 0..DIMENSION / 8 {
        for index in 0..8 {
            sums[index] += left[8 * chunk + index] * right[8 * chunk + index];
        }
    }
    sums
}

impl VectorBlock {
    /// Transposes each [`BLOCK_VECTOR_COUNT`] of `vectors`. The last block is padded with zeros.
    pub fn from_vectors(vectors: impl IntoIterator<Item = Vector>) -> Vec<Self> {
        let mut blocks = Vec::new();
        for (index, vector) in vectors.into_iter().enumerate() {
            blocks.resize(index / BLOCK_VECTOR_COUNT + 1, Self([[0.0; _]; _]));
            for (components, value) in blocks[index / BLOCK_VECTOR_COUNT].0.iter_mut().zip(vector) {
                components[index % BLOCK_VECTOR_COUNT] = value;
            }
        }
        blocks
    }

    /// Returns the [`dot`] of `other` with each vector, with the same rounding.
    #[inline(never)]
    pub fn compute_products(&self, other: &Vector) -> [f32; BLOCK_VECTOR_COUNT] {
        #[cfg(test)]
        PRODUCT_COUNT.set(PRODUCT_COUNT.get() + DIMENSION * BLOCK_VECTOR_COUNT);
        let mut products = [0.0; BLOCK_VECTOR_COUNT];
        for offset in 0..8 {
            let mut sums = [0.0; BLOCK_VECTOR_COUNT];
            for chunk in 0..DIMENSION / 8 {
                let (components, factor) = (&self.0[8 * chunk + offset], other[8 * chunk + offset]);
                for index in 0..BLOCK_VECTOR_COUNT {
                    sums[index] += components[index] * factor;
                }
            }
            for index in 0..BLOCK_VECTOR_COUNT {
                products[index] += sums[index];
            }
        }
        products
    }
}

/// Adds `factor * source` to `target`.
#[inline]
pub fn add_scaled(target: &mut Vector, factor: f32, source: &Vector) {
    add_scaled_slice(target, factor, source);
}

/// Returns `vector` with the norm 1, or zeros if it has none.
pub(crate) fn normalize(vector: &Vector) -> Vector {
    let norm = dot(vector, vector).sqrt().max(f32::MIN_POSITIVE);
    let mut result = *vector;
    result.iter_mut().for_each(|value| *value /= norm);
    result
}

/// Returns the inner product of two slices of one length. Eight partial sums in a fixed order let the compiler vectorize it.
#[inline]
pub(crate) fn dot_slices(left: &[f32], right: &[f32]) -> f32 {
    #[cfg(test)]
    PRODUCT_COUNT.set(PRODUCT_COUNT.get() + left.len());
    let ((left_chunks, left_tail), (right_chunks, right_tail)) = (left.as_chunks::<8>(), right.as_chunks::<8>());
    let mut sums = [0.0; 8];
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        for index in 0..8 {
            sums[index] += left[index] * right[index];
        }
    }
    left_tail.iter().zip(right_tail).fold(sums.iter().sum(), |sum, (left, right)| sum + left * right)
}

#[inline]
fn add_scaled_slice(target: &mut [f32], factor: f32, source: &[f32]) {
    #[cfg(test)]
    PRODUCT_COUNT.set(PRODUCT_COUNT.get() + source.len());
    for (target, source) in target.iter_mut().zip(source) {
        *target += factor * source;
    }
}

/// Scales `values` down so that their Euclidean norm is at most `max_norm`, and returns the new norm.
pub(crate) fn clip_norm(values: &mut [f32], max_norm: f32) -> f32 {
    let norm = values.iter().map(|&value| f64::from(value).powi(2)).sum::<f64>().sqrt() as f32;
    let factor = max_norm / norm.max(max_norm);
    values.iter_mut().for_each(|value| *value *= factor);
    norm.min(max_norm)
}

/// Returns the product of a symmetric matrix and a vector.
pub(crate) fn multiply(matrix: &Matrix, vector: &Vector) -> Vector {
    let mut product = [0.0; DIMENSION];
    for (row, &factor) in matrix.iter().zip(vector) {
        add_scaled(&mut product, factor, row);
    }
    product
}

/// Inverts a positive definite matrix in place by Gauss-Jordan elimination.
pub(crate) fn invert(matrix: &mut Matrix) {
    for pivot in 0..DIMENSION {
        let reciprocal = 1.0 / matrix[pivot][pivot];
        matrix[pivot][pivot] = 1.0;
        let pivot_row = matrix[pivot].map(|value| value * reciprocal);
        for row in matrix.iter_mut() {
            let factor = std::mem::take(&mut row[pivot]);
            add_scaled(row, -factor, &pivot_row);
        }
        matrix[pivot] = pivot_row;
    }
}

impl Cholesky {
    /// Factors the matrix of `size` rows. `get_entry` is called with a row, and a column up to that row.
    pub fn new(size: usize, get_entry: impl Fn(usize, usize) -> f32) -> Self {
        /// Replaces a pivot that rounding, or a matrix that is not positive definite, has made smaller.
        const MIN_PIVOT: f32 = 1e-6;
        let mut factor = Self { rows: Vec::with_capacity(size) };
        for index in 0..size {
            let mut row = Vec::from_iter((0..=index).map(|column| get_entry(index, column)));
            factor.solve_lower(&mut row[..index]);
            row[index] = (row[index] - dot_slices(&row[..index], &row[..index])).max(MIN_PIVOT).sqrt();
            factor.rows.push(row);
        }
        factor
    }

    /// Replaces `values` with `L^-1 values`.
    pub fn solve_lower(&self, values: &mut [f32]) {
        for (index, row) in self.rows.iter().enumerate() {
            values[index] = (values[index] - dot_slices(&row[..index], &values[..index])) / row[index];
        }
    }

    /// Replaces `values` with `L^-T values`.
    pub fn solve_upper(&self, values: &mut [f32]) {
        for (index, row) in self.rows.iter().enumerate().rev() {
            values[index] /= row[index];
            let solved = values[index];
            add_scaled_slice(&mut values[..index], -solved, &row[..index]);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha12Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_block_gives_exactly_the_inner_products_of_its_vectors() {
        for vector_count in 0..40 {
            let mut rng = ChaCha12Rng::seed_from_u64(vector_count as u64);
            let mut draw_vector = || -> Vector { std::array::from_fn(|_| rng.random_range(-1.0..1.0)) };
            let (other, vectors) = (draw_vector(), Vec::from_iter((0..vector_count).map(|_| draw_vector())));
            let mut expected = Vec::from_iter(vectors.iter().map(|vector| dot(vector, &other)));
            expected.resize(vectors.len().next_multiple_of(BLOCK_VECTOR_COUNT), 0.0);
            let blocks = VectorBlock::from_vectors(vectors);
            assert_eq!(Vec::from_iter(blocks.iter().flat_map(|block| block.compute_products(&other))), expected);
        }
    }

    #[test]
    fn the_inverse_and_the_cholesky_factor_undo_the_product() {
        let matrix: Matrix =
            std::array::from_fn(|row| std::array::from_fn(|column| 0.5_f32.powi(row.abs_diff(column) as i32)));
        let mut inverse = matrix;
        invert(&mut inverse);
        let expected: Vector = std::array::from_fn(|index| (index as f32).sin());
        let (factor, mut solved) =
            (Cholesky::new(DIMENSION, |row, column| matrix[row][column]), multiply(&matrix, &expected));
        factor.solve_lower(&mut solved);
        factor.solve_upper(&mut solved);
        for actual in [multiply(&inverse, &multiply(&matrix, &expected)), solved] {
            assert!(actual.iter().zip(expected).all(|(actual, expected)| (actual - expected).abs() < 1e-5));
        }
    }
}
