//! One block in a 128-bit x86 register, and the 128-bit operations that the wider back ends share.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{define_backend, intrinsic_methods};
use crate::kernels::fetch::NibbleTables;
use crate::kernels::vector::Vector;
use crate::prg::Block;

define_backend!(Sse(__m128i, xmm_reg), is_x86_feature_detected, ["sse4.1", "aes", "pclmulqdq"]);

impl Vector for Sse {
    type Matrices = NibbleTables;

    intrinsic_methods! {
        fn run_step(step: impl FnOnce()) { run_with_features(step) }
        fn splat(block: Block) -> Self { cast(block) }

        fn pin(self) -> Self { Self(pin_register(self.0)) }
        fn xor(self, other: Self) -> Self { Self(_mm_xor_si128(self.0, other.0)) }
        fn and(self, other: Self) -> Self { Self(_mm_and_si128(self.0, other.0)) }
        fn shift_left(self, bit_count: u32) -> Self { Self(_mm_sll_epi64(self.0, cast(Block::from(bit_count)))) }
        fn shift_right(self, bit_count: u32) -> Self { Self(_mm_srl_epi64(self.0, cast(Block::from(bit_count)))) }

        fn extend_signs(self) -> Self { Self(_mm_srai_epi32::<31>(self.0)) }
        fn broadcast_lane(self, lane: usize) -> Self { Self(_mm_shuffle_epi8(self.0, cast(select_lane(lane)))) }

        fn start_aes(self, first_key: Self) -> Self { self.xor(first_key) }
        fn apply_aes_round(self, _: Self, key: Self) -> Self { Self(_mm_aesenc_si128(self.0, key.0)) }
        fn apply_last_aes_round(self, _: Self, key: Self) -> Self { Self(_mm_aesenclast_si128(self.0, key.0)) }

        fn multiply_halves(self, other: Self) -> [Self; 2] {
            let (Self(a), Self(b)) = (self, other);
            [Self(_mm_clmulepi64_si128::<0x00>(a, b)), Self(_mm_clmulepi64_si128::<0x11>(a, b))]
        }
        fn multiply_carryless(a: u64, b: u64) -> u128 { multiply_carryless(a, b) }

        fn look_up_bytes(self, indices: Self) -> Self { Self(_mm_shuffle_epi8(self.0, indices.0)) }

        fn splat_half(half: u64) -> Self { Self(_mm_set1_epi64x(half as i64)) }
        fn multiply_lanes(self, other: Self) -> Self { Self(_mm_mullo_epi32(self.0, other.0)) }
        fn add_integers<const BYTES: usize>(self, other: Self) -> Self {
            Self(match BYTES {
                1 => _mm_add_epi8(self.0, other.0),
                2 => _mm_add_epi16(self.0, other.0),
                4 => _mm_add_epi32(self.0, other.0),
                _ => _mm_add_epi64(self.0, other.0),
            })
        }
        fn interleave_integers<const BYTES: usize>(self, other: Self) -> [Self; 2] {
            let (Self(a), Self(b)) = (self, other);
            match BYTES {
                1 => [Self(_mm_unpacklo_epi8(a, b)), Self(_mm_unpackhi_epi8(a, b))],
                2 => [Self(_mm_unpacklo_epi16(a, b)), Self(_mm_unpackhi_epi16(a, b))],
                4 => [Self(_mm_unpacklo_epi32(a, b)), Self(_mm_unpackhi_epi32(a, b))],
                _ => [Self(_mm_unpacklo_epi64(a, b)), Self(_mm_unpackhi_epi64(a, b))],
            }
        }

        fn prefetch_line(address: *const u8) { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
    }
}

/// Returns the indices of a byte shuffle that fills a block with its lane `lane`.
#[inline(always)]
pub(super) fn select_lane(lane: usize) -> Block {
    cast([0x0302_0100 + 0x0404_0404 * lane as u32; 4])
}

#[inline]
#[target_feature(enable = "pclmulqdq")]
pub(super) fn multiply_carryless(a: u64, b: u64) -> u128 {
    cast(_mm_clmulepi64_si128::<0>(_mm_cvtsi64_si128(a as i64), _mm_cvtsi64_si128(b as i64)))
}
