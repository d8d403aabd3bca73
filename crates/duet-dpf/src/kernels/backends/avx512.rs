//! Four blocks in a 512-bit register, with GFNI.

mod gfni;

use std::arch::x86_64::*;

use bytemuck::{cast, cast_mut, cast_ref};

use super::{define_backend, intrinsic_methods, sse};
use crate::kernels::AddProducts;
use crate::kernels::vector::{JOINED_LANES, SIDE_BLOCKS, Vector};
use crate::prg::Block;

define_backend!(
    Avx512(__m512i, zmm_reg),
    is_x86_feature_detected,
    ["avx512f", "avx512bw", "avx512dq", "avx512vl", "avx512vbmi", "vaes", "pclmulqdq", "vpclmulqdq", "gfni", "bmi2"]
);

/// For each byte of the result of [`Vector::join_planes`], its offset in the planes.
const JOINED_BYTES: [u8; 4 * JOINED_LANES.len()] = {
    let (mut offsets, mut index) = ([0; 4 * JOINED_LANES.len()], 0);
    while index < offsets.len() {
        offsets[index] = (index % 4 * JOINED_LANES.len()) as u8 + JOINED_LANES[index / 4] as u8;
        index += 1;
    }
    offsets
};

impl Vector for Avx512 {
    const REGISTER_COUNT: usize = 32;
    type Matrices = gfni::Gfni;

    intrinsic_methods! {
        fn run_step(step: impl FnOnce()) { run_with_features(step) }
        fn add_matrix_products(kernel: AddProducts) { gfni::add_matrix_products(kernel) }
        fn splat(block: Block) -> Self { Self(_mm512_broadcast_i32x4(cast(block))) }
        fn splat_from(block: &Block) -> Self { Self(_mm512_broadcast_i32x4(*cast_ref(block))) }
        fn splat_pair(blocks: &[Block; 2]) -> Self { Self(_mm512_broadcast_i64x4(cast(*blocks))) }
        fn store_block(self, index: usize, destination: &mut Block) {
            *cast_mut(destination) = cast::<_, [__m128i; 4]>(self)[index];
        }
        fn store_pair(self, destination: &mut [Block; 2]) { *destination = cast(_mm512_castsi512_si256(self.0)) }

        fn pin(self) -> Self { Self(pin_register(self.0)) }
        fn xor(self, other: Self) -> Self { Self(_mm512_xor_si512(self.0, other.0)) }
        fn and(self, other: Self) -> Self { Self(_mm512_and_si512(self.0, other.0)) }
        fn shift_left(self, bit_count: u32) -> Self { Self(_mm512_sll_epi64(self.0, cast(Block::from(bit_count)))) }
        fn shift_right(self, bit_count: u32) -> Self { Self(_mm512_srl_epi64(self.0, cast(Block::from(bit_count)))) }

        fn extend_signs(self) -> Self { Self(_mm512_srai_epi32::<31>(self.0)) }
        fn broadcast_lane(self, lane: usize) -> Self {
            Self(_mm512_shuffle_epi8(self.0, Self::splat(sse::select_lane(lane)).0))
        }

        fn start_aes(self, first_key: Self) -> Self { self.xor(first_key) }
        fn apply_aes_round(self, _: Self, key: Self) -> Self { Self(_mm512_aesenc_epi128(self.0, key.0)) }
        fn apply_last_aes_round(self, _: Self, key: Self) -> Self { Self(_mm512_aesenclast_epi128(self.0, key.0)) }

        fn multiply_halves(self, other: Self) -> [Self; 2] {
            let (Self(a), Self(b)) = (self, other);
            [Self(_mm512_clmulepi64_epi128::<0x00>(a, b)), Self(_mm512_clmulepi64_epi128::<0x11>(a, b))]
        }
        fn multiply_carryless(a: u64, b: u64) -> u128 { sse::multiply_carryless(a, b) }

        fn look_up_bytes(self, indices: Self) -> Self { Self(_mm512_shuffle_epi8(self.0, indices.0)) }

        fn splat_half(half: u64) -> Self { Self(_mm512_set1_epi64(half as i64)) }
        fn multiply_lanes(self, other: Self) -> Self { Self(_mm512_mullo_epi32(self.0, other.0)) }
        fn gather_odd_lanes(self, other: Self) -> Self {
            let indices = _mm512_setr_epi32(1, 5, 9, 13, 3, 7, 11, 15, 17, 21, 25, 29, 19, 23, 27, 31);
            Self(_mm512_permutex2var_epi32(self.0, indices, other.0))
        }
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
        fn swap_blocks(self) -> Self { Self(_mm512_shuffle_i64x2::<0xb1>(self.0, self.0)) }
        fn join_planes(planes: &[Self]) -> [Self; SIDE_BLOCKS] {
            let (mut lanes, offsets) = ([planes[0]; SIDE_BLOCKS], cast::<_, [Self; 2]>(JOINED_BYTES));
            lanes[0] = Self(_mm512_permutex2var_epi8(planes[0].0, offsets[0].0, planes[1].0));
            lanes[1] = Self(_mm512_permutex2var_epi8(planes[0].0, offsets[1].0, planes[1].0));
            lanes
        }

        fn prefetch_line(address: *const u8) { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
    }
}
