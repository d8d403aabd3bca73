//! Four blocks in a 512-bit register, with mask registers and GFNI.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{define_backend, intrinsic_methods, sse};
use crate::kernels::vector::{MAX_WIDTH, Vector};
use crate::prg::Block;

define_backend!(
    Avx512(__m512i, zmm_reg),
    is_x86_feature_detected,
    ["avx512f", "avx512bw", "avx512dq", "avx512vl", "avx512vbmi", "vaes", "pclmulqdq", "vpclmulqdq", "gfni", "bmi2"]
);

/// For each byte position of 8 blocks, the indices of its bytes. They run from the last block to the first, because
/// GFNI numbers the rows of a matrix from its top byte.
const BYTE_TRANSPOSITION: [[u8; 8]; 16] = {
    let mut indices = [[0; 8]; 16];
    let mut index = 0;
    while index < 128 {
        indices[index % 16][7 - index / 16] = index as u8;
        index += 1;
    }
    indices
};
/// The bytes `1 << j` in ascending order. Applying a matrix to them transposes it.
const UNIT_VECTORS: u64 = 0x8040_2010_0804_0201;

impl Vector for Avx512 {
    const LOOKUP_BITS: usize = 4;
    const PACKED_VECTORS: usize = 2;
    type Mask = __mmask16;
    type BitMatrix = i64;

    intrinsic_methods! {
        fn splat(block: Block) -> Self { Self(_mm512_broadcast_i32x4(cast(block))) }
        fn gather<const RUN: usize>(sources: [&[Block]; MAX_WIDTH]) -> Self {
            let [a, b, c, d] = sources;
            let (low, high) = match RUN {
                1 => (_mm256_set_m128i(cast(b[0]), cast(a[0])), _mm256_set_m128i(cast(d[0]), cast(c[0]))),
                2 => (cast([a[0], a[1]]), cast([b[0], b[1]])),
                _ => return Self::load(a),
            };
            Self(_mm512_inserti64x4::<1>(_mm512_castsi256_si512(low), high))
        }
        fn load_elements(elements: &[u64]) -> Self {
            let packed = _mm512_castsi256_si512(cast([elements[0], elements[1], elements[2], elements[3]]));
            Self(_mm512_permutexvar_epi64(_mm512_setr_epi64(0, 0, 1, 1, 2, 2, 3, 3), packed))
        }
        fn transpose_blocks(vectors: [Self; MAX_WIDTH]) -> [Self; MAX_WIDTH] {
            let [Self(a), Self(b), Self(c), Self(d)] = vectors;
            let (ab_low, ab_high) = (_mm512_shuffle_i32x4::<0x44>(a, b), _mm512_shuffle_i32x4::<0xee>(a, b));
            let (cd_low, cd_high) = (_mm512_shuffle_i32x4::<0x44>(c, d), _mm512_shuffle_i32x4::<0xee>(c, d));
            [
                Self(_mm512_shuffle_i32x4::<0x88>(ab_low, cd_low)),
                Self(_mm512_shuffle_i32x4::<0xdd>(ab_low, cd_low)),
                Self(_mm512_shuffle_i32x4::<0x88>(ab_high, cd_high)),
                Self(_mm512_shuffle_i32x4::<0xdd>(ab_high, cd_high)),
            ]
        }

        fn pin(self) -> Self { Self(pin_register(self.0)) }
        fn xor(self, other: Self) -> Self { Self(_mm512_xor_si512(self.0, other.0)) }
        fn and(self, other: Self) -> Self { Self(_mm512_and_si512(self.0, other.0)) }
        fn shift_left(self, bit_count: u32) -> Self { Self(_mm512_sll_epi64(self.0, cast(Block::from(bit_count)))) }
        fn shift_right(self, bit_count: u32) -> Self { Self(_mm512_srl_epi64(self.0, cast(Block::from(bit_count)))) }

        fn add_lanes(self, other: Self) -> Self { Self(_mm512_add_epi32(self.0, other.0)) }
        fn extend_signs(self) -> Self { Self(_mm512_srai_epi32::<31>(self.0)) }
        fn broadcast_lane(self, lane: usize) -> Self {
            Self(_mm512_shuffle_epi8(self.0, Self::splat(sse::select_lane(lane)).0))
        }
        fn test_lanes(self, bit: Self) -> __mmask16 { pin_mask(_mm512_test_epi32_mask(self.0, bit.0)) }
        fn add_masked(self, other: Self, mask: __mmask16) -> Self {
            Self(_mm512_mask_add_epi32(self.0, mask, self.0, other.0))
        }
        fn prepare_lookup(self) -> Self { self }
        fn look_up_lanes(self, indices: Self) -> Self { Self(_mm512_permutexvar_epi32(indices.0, self.0)) }
        fn interleave_lanes(self, other: Self) -> [Self; 2] {
            [Self(_mm512_unpacklo_epi32(self.0, other.0)), Self(_mm512_unpackhi_epi32(self.0, other.0))]
        }

        fn start_aes(self, first_key: Self) -> Self { self.xor(first_key) }
        fn apply_aes_round(self, _: Self, key: Self) -> Self { Self(_mm512_aesenc_epi128(self.0, key.0)) }
        fn apply_last_aes_round(self, _: Self, key: Self) -> Self { Self(_mm512_aesenclast_epi128(self.0, key.0)) }

        fn multiply_halves(self, other: Self) -> [Self; 2] {
            [Self(_mm512_clmulepi64_epi128::<0>(self.0, other.0)), Self(_mm512_clmulepi64_epi128::<1>(self.0, other.0))]
        }
        fn multiply_carryless(a: u64, b: u64) -> u128 { sse::multiply_carryless(a, b) }

        fn slice_vectors(vectors: [Self; 8]) -> [Self; 8] {
            let [a, b, c, d, e, f, g, h] = vectors;
            let words = interleave_bytes(interleave_bytes(interleave_bytes([h, g, f, e, d, c, b, a])));
            transpose_bits(words, UNIT_VECTORS.swap_bytes())
        }
        fn restore_vectors(slices: [Self; 8]) -> [Self; 8] {
            // Seven interleavings are the identity.
            let mut vectors = transpose_bits(slices, UNIT_VECTORS);
            for _ in 0..4 {
                vectors = interleave_bytes(vectors);
            }
            vectors
        }
        fn slice_blocks(blocks: [Block; 8]) -> [Self; 8] {
            let Self(low) = Self::gather::<1>([&blocks, &blocks[1..], &blocks[2..], &blocks[3..]]);
            let Self(high) = Self::gather::<1>([&blocks[4..], &blocks[5..], &blocks[6..], &blocks[7..]]);
            let mut words = [Self(low); 8];
            for index in 0..Self::PACKED_VECTORS {
                let Self(indices) = Self::load(&BYTE_TRANSPOSITION[8 * index..]);
                words[index] = Self(_mm512_permutex2var_epi8(low, indices, high));
            }
            transpose_bits(words, UNIT_VECTORS.swap_bytes())
        }
        fn restore_blocks(slices: [Self; 8]) -> [Block; 8] {
            let [low, high, ..] = transpose_bits(slices, UNIT_VECTORS);
            let (words, mut blocks): ([[u8; 8]; 16], _) = (cast([low, high]), [[0; 16]; 8]);
            for (position, word) in words.iter().enumerate() {
                for (block, &byte) in blocks.iter_mut().zip(word) {
                    block[position] = byte;
                }
            }
            cast::<[[u8; 16]; 8], _>(blocks)
        }
        fn build_matrices(columns: [Block; 8], _: usize, matrices: &mut [[i64; 8]; 2]) {
            let [low, high, ..] = Self::slice_blocks(columns);
            *matrices = cast([low, high]);
        }
        fn transform_bytes(self, matrix: &i64) -> Self {
            Self(_mm512_gf2p8affine_epi64_epi8::<0>(self.0, _mm512_set1_epi64(*matrix)))
        }

        fn splat_half(half: u64) -> Self { Self(_mm512_set1_epi64(half as i64)) }
        fn add_integers<const BYTES: usize>(self, other: Self) -> Self {
            Self(match BYTES {
                1 => _mm512_add_epi8(self.0, other.0),
                2 => _mm512_add_epi16(self.0, other.0),
                4 => _mm512_add_epi32(self.0, other.0),
                _ => _mm512_add_epi64(self.0, other.0),
            })
        }
        fn interleave_integers<const BYTES: usize>(self, other: Self) -> [Self; 2] {
            let (Self(a), Self(b)) = (self, other);
            match BYTES {
                1 => [Self(_mm512_unpacklo_epi8(a, b)), Self(_mm512_unpackhi_epi8(a, b))],
                2 => [Self(_mm512_unpacklo_epi16(a, b)), Self(_mm512_unpackhi_epi16(a, b))],
                4 => [Self(_mm512_unpacklo_epi32(a, b)), Self(_mm512_unpackhi_epi32(a, b))],
                _ => [Self(_mm512_unpacklo_epi64(a, b)), Self(_mm512_unpackhi_epi64(a, b))],
            }
        }
        fn exchange_blocks(self, other: Self, distance: usize) -> [Self; 2] {
            let (Self(a), Self(b)) = (self, other);
            if distance == 2 {
                return [Self(_mm512_mask_blend_epi64(0xf0, a, b)), Self(_mm512_shuffle_i64x2::<0x4e>(a, b))];
            }
            let indices = _mm512_setr_epi64(2, 3, 8, 9, 6, 7, 12, 13);
            [Self(_mm512_mask_blend_epi64(0xcc, a, b)), Self(_mm512_permutex2var_epi64(a, indices, b))]
        }

        fn prefetch_line(address: *const u8) { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
    }
}

intrinsic_methods! {
    fn interleave_bytes(vectors: [Avx512; 8]) -> [Avx512; 8] {
        let mut output = vectors;
        for index in 0..4 {
            output[2 * index] = Avx512(_mm512_unpacklo_epi8(vectors[index].0, vectors[index + 4].0));
            output[2 * index + 1] = Avx512(_mm512_unpackhi_epi8(vectors[index].0, vectors[index + 4].0));
        }
        output
    }
    // Bit `i` of byte `j` of each 64-bit word becomes the bit of its byte `7 - i` that byte `j` of `selectors` has set.
    fn transpose_bits(vectors: [Avx512; 8], selectors: u64) -> [Avx512; 8] {
        let mut output = vectors;
        for Avx512(words) in &mut output {
            *words = _mm512_gf2p8affine_epi64_epi8::<0>(_mm512_set1_epi64(selectors as i64), *words);
        }
        output
    }
}

/// Hides the origin of `mask`. Otherwise the optimizer inverts it, and a masked addition takes two instructions.
#[inline]
#[target_feature(enable = "avx512f")]
fn pin_mask(mut mask: __mmask16) -> __mmask16 {
    // SAFETY: the assembly is a comment.
    unsafe { std::arch::asm!("/* {0} */", inout(kreg) mask, options(pure, nomem, nostack, preserves_flags)) };
    mask
}
