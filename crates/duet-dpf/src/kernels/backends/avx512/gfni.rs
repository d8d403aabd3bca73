//! Bit matrices with GFNI, which applies an 8 by 8 matrix to each byte.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::Avx512;
use crate::kernels::backends::intrinsic_methods;
use crate::kernels::fetch::{BitMatrices, Column, Matrices};
use crate::kernels::vector::Vector;
use crate::kernels::{AddProducts, Coefficients};

/// The bytes `1 << j` in ascending order.
const UNIT_VECTORS: u64 = 0x8040_2010_0804_0201;
/// Gathers byte `j` of 8 words into word `j`.
const WORD_TRANSPOSITION: [u8; 64] = list_byte_sources(false);
/// Gathers one byte position of 8 records into each word, from lanes that `transpose_lanes` has put in one vector.
const LANE_TRANSPOSITION: [u8; 64] = list_byte_sources(true);
/// Undoes [`LANE_TRANSPOSITION`], for words whose bytes are in ascending order.
const LANE_RESTORATION: [u8; 64] = {
    let (mut indices, mut index) = ([0; 64], 0);
    while index < 64 {
        indices[LANE_TRANSPOSITION[index] as usize] = index as u8 ^ 7;
        index += 1;
    }
    indices
};

/// For each element `c` of GF(256): bit `7 - m` of byte `k` is bit `k` of `c X^m`.
static PRODUCT_MATRICES: [u64; 256] = {
    let (mut matrices, mut index) = ([0; 256], 0);
    while index < 256 * 8 {
        let (mut product, power, mut bit) = (index as u64 / 8, index % 8, 0);
        while bit < power {
            (product, bit) = (product << 1 ^ ((product >> 7) * 0x11b), bit + 1);
        }
        bit = 0;
        while bit < 8 {
            matrices[index / 8] |= (product >> bit & 1) << (8 * bit + 7 - power);
            bit += 1;
        }
        index += 1;
    }
    matrices
};

/// A word lists the records from the last to the first, because GFNI numbers the rows of a matrix from its top byte.
const fn list_byte_sources(is_from_lanes: bool) -> [u8; 64] {
    let (mut indices, mut index) = ([0; 64], 0);
    while index < 64 {
        let (word, record) = (index / 8, 7 - index % 8);
        let lane_source = 32 * (record / 4) + 16 * (word / 4) + 4 * (record % 4) + word % 4;
        indices[index] = if is_from_lanes { lane_source } else { 8 * record + word } as u8;
        index += 1;
    }
    indices
}

pub(super) struct Gfni;

impl BitMatrices<Avx512> for Gfni {
    const TERM_RECORDS: usize = 8;

    intrinsic_methods! {
        fn slice_column(columns: [&Column; 8], slices: &mut [Avx512]) {
            let mut vectors = [slices[0]; 4];
            for index in 0..4 {
                let (low, high) = (cast(*columns[index]), cast(*columns[index + 4]));
                vectors[index] = Avx512(_mm512_inserti64x4::<1>(_mm512_castsi256_si512(low), high)).pin();
            }
            for (slice, lanes) in slices[..4].iter_mut().zip(transpose_lanes(vectors)) {
                *slice = transpose_bits(permute_bytes(lanes, &LANE_TRANSPOSITION), UNIT_VECTORS.swap_bytes());
            }
        }
        fn restore_column(sums: &[Avx512]) -> [Column; 8] {
            let mut vectors = [sums[0]; 4];
            for index in 0..4 {
                vectors[index] = permute_bytes(transpose_bits(sums[index], UNIT_VECTORS), &LANE_RESTORATION);
            }
            let [[a, e], [b, f], [c, g], [d, h]]: [[Column; 2]; 4] = cast(transpose_lanes(vectors));
            [a, b, c, d, e, f, g, h]
        }
        fn build_matrices(key_bits: &[u64], _: usize, matrices: &mut Matrices) {
            let words = permute_bytes(Avx512::load(key_bits), &WORD_TRANSPOSITION);
            transpose_bits(words, UNIT_VECTORS.swap_bytes()).store(matrices);
        }
        fn load_matrix(matrices: &Matrices, octet: usize) -> Avx512 {
            Avx512(_mm512_set1_epi64(bytemuck::cast_ref::<_, [i64; 16]>(matrices)[octet])).pin()
        }
        fn apply_matrix(matrix: Avx512, slice: Avx512) -> Avx512 {
            Avx512(_mm512_gf2p8affine_epi64_epi8::<0>(slice.0, matrix.0))
        }
    }
}

intrinsic_methods! {
    fn permute_bytes(vector: Avx512, sources: &[u8; 64]) -> Avx512 {
        Avx512(_mm512_permutexvar_epi8(Avx512::load(sources).0, vector.0))
    }
    // Bit `i` of byte `j` of each 64-bit word becomes the bit of its byte `7 - i` that byte `j` of `selectors` has set.
    fn transpose_bits(words: Avx512, selectors: u64) -> Avx512 {
        Avx512(_mm512_gf2p8affine_epi64_epi8::<0>(_mm512_set1_epi64(selectors as i64), words.0))
    }
}

#[inline(always)]
pub(super) fn add_matrix_products(mut kernel: AddProducts) {
    for first_tile in (0..kernel.word_tiles).step_by(2) {
        match kernel.word_tiles - first_tile {
            1 => add_columns::<1>(&mut kernel, first_tile),
            _ => add_columns::<2>(&mut kernel, first_tile),
        }
    }
}

/// Sums `N` tiles of 8 outputs at a time in registers. An input, transposed, is the matrix that is applied to a coefficient's.
#[inline(always)]
fn add_columns<const N: usize>(kernel: &mut AddProducts, first_tile: usize) {
    let AddProducts { coefficients: Coefficients { elements, input_stride, output_stride }, word_tiles, .. } = *kernel;
    let inputs: &[Avx512] = bytemuck::cast_slice(kernel.inputs);
    let outputs: &mut [Avx512] = bytemuck::cast_slice_mut(kernel.outputs);
    for (group, outputs) in outputs.chunks_exact_mut(8 * word_tiles).enumerate() {
        let mut sums = [[Avx512::splat(0); N]; 8];
        for (input, word) in inputs.chunks_exact(word_tiles).enumerate() {
            let elements = &elements[input * input_stride + 8 * group * output_stride..][..=7 * output_stride];
            let mut tiles: [Avx512; N] = *word[first_tile..].first_chunk().expect("the word has these tiles");
            for tile in &mut tiles {
                *tile = transpose_bits(*tile, UNIT_VECTORS.swap_bytes());
            }
            for output in 0..8 {
                let factor = Avx512::splat_half(PRODUCT_MATRICES[usize::from(elements[output * output_stride])]);
                for tile in 0..N {
                    sums[output][tile] = sums[output][tile].xor(Gfni::apply_matrix(tiles[tile], factor));
                }
            }
        }
        for output in 0..8 {
            for tile in 0..N {
                let sum = &mut outputs[output * word_tiles + first_tile + tile];
                *sum = sum.xor(sums[output][tile]);
            }
        }
    }
}

/// Transposes 4 by 4 lanes at each block position.
#[inline(always)]
fn transpose_lanes([a, b, c, d]: [Avx512; 4]) -> [Avx512; 4] {
    let ([ac_low, ac_high], [bd_low, bd_high]) = (a.interleave_integers::<4>(c), b.interleave_integers::<4>(d));
    let [first, second] = ac_low.interleave_integers::<4>(bd_low);
    let [third, fourth] = ac_high.interleave_integers::<4>(bd_high);
    [first, second, third, fourth]
}
