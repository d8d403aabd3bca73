//! Multiplies a public matrix over GF(256) with secret words. Only the matrix determines addresses and branches.

use bytemuck::{Pod, Zeroable};

use super::{Kernel, Vector};

/// The words that share one pass over the outputs. Their tables fill half of an L1 cache.
const GROUP_INPUTS: usize = 4;

/// 64 bytes of a word. Each 8 bytes hold 8 elements of GF(256): element `b` has bit `b` of byte `i` as its bit `i`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Tile([u64; 8]);

/// A view of a matrix.
#[derive(Clone, Copy)]
pub(crate) struct Coefficients<'a> {
    pub(crate) elements: &'a [u8],
    /// The distance between the elements of two consecutive inputs.
    pub(crate) input_stride: usize,
    pub(crate) output_stride: usize,
}

/// Adds to each word of `outputs` the sum of the words of `inputs` times their coefficients.
pub(crate) struct AddProducts<'a> {
    pub(crate) coefficients: Coefficients<'a>,
    pub(crate) word_tiles: usize,
    pub(crate) inputs: &'a [Tile],
    /// A multiple of 8 words.
    pub(crate) outputs: &'a mut [Tile],
}

impl Kernel for AddProducts<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        V::add_matrix_products(self);
    }
}

impl AddProducts<'_> {
    /// The method of a back end that cannot multiply in GF(256).
    #[inline(always)]
    pub(super) fn look_up_products<V: Vector>(mut self) {
        for first_tile in (0..self.word_tiles).step_by(2) {
            match self.word_tiles - first_tile {
                1 => self.add_columns::<V, 1>(first_tile),
                _ => self.add_columns::<V, 2>(first_tile),
            }
        }
    }

    /// Processes `N` tiles of each word. A product is the sum of two multiples, one for each half of the coefficient.
    #[inline(always)]
    fn add_columns<V: Vector, const N: usize>(&mut self, first_tile: usize) {
        let Self { coefficients: Coefficients { elements, input_stride, output_stride }, word_tiles, .. } = *self;
        let mut tables = [[[[Tile::zeroed(); N]; 16]; 2]; GROUP_INPUTS];
        for (group, inputs) in self.inputs.chunks(GROUP_INPUTS * word_tiles).enumerate() {
            // A last group that is short repeats its first coefficients, with zero tables.
            let mut offsets = [group * GROUP_INPUTS * input_stride; GROUP_INPUTS];
            for input in 0..GROUP_INPUTS {
                let mut word = [Tile::zeroed(); N];
                if let Some(tiles) = inputs.get(input * word_tiles + first_tile..).and_then(<[Tile]>::first_chunk) {
                    (word, offsets[input]) = (*tiles, offsets[input] + input * input_stride);
                }
                fill_tables::<V, N>(&mut tables[input], word);
            }
            for (output, word) in self.outputs.chunks_exact_mut(word_tiles).enumerate() {
                let word: &mut [Tile; N] = word[first_tile..].first_chunk_mut().expect("the word has these tiles");
                let mut sum = *word;
                for input in 0..GROUP_INPUTS {
                    let coefficient = usize::from(elements[offsets[input] + output * output_stride]);
                    sum = add_tiles::<V, N>(sum, &tables[input][0][coefficient % 16]);
                    sum = add_tiles::<V, N>(sum, &tables[input][1][coefficient / 16]);
                }
                *word = sum;
            }
        }
    }
}

/// Sets entry `i` of the first table to `i` times `word`, and that of the second to `16 i` times it.
#[inline(always)]
fn fill_tables<V: Vector, const N: usize>(tables: &mut [[[Tile; N]; 16]; 2], mut word: [Tile; N]) {
    for table in tables {
        for bit in 0..4 {
            for index in 0..1 << bit {
                table[1 << bit | index] = add_tiles::<V, N>(word, &table[index]);
            }
            for tile in &mut word {
                for elements in &mut tile.0 {
                    // Multiplies by X, modulo X^8 + X^4 + X^3 + X + 1. Shifts of one byte would compile to a slow multiplication.
                    let top = *elements & 0xff << 56;
                    let overflow = top >> 24 ^ *elements >> 56 << 24;
                    *elements = *elements << 8 ^ overflow ^ overflow >> 24;
                }
            }
        }
    }
}

#[inline(always)]
fn add_tiles<V: Vector, const N: usize>(mut sum: [Tile; N], term: &[Tile; N]) -> [Tile; N] {
    let (sums, terms): (&mut [V], &[V]) = (bytemuck::cast_slice_mut(&mut sum), bytemuck::cast_slice(term));
    for index in 0..sums.len() {
        sums[index] = sums[index].xor(terms[index]);
    }
    sum
}
