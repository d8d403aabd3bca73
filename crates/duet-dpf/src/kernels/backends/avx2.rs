//! Two blocks in a 256-bit register.

use std::arch::x86_64::*;

use bytemuck::{cast, cast_mut, cast_ref};

use super::{define_backend, intrinsic_methods, sse};
use crate::kernels::fetch::NibbleTables;
use crate::kernels::vector::Vector;
use crate::prg::Block;

define_backend!(Avx2(__m256i, ymm_reg), is_x86_feature_detected, ["avx2", "vaes", "pclmulqdq", "vpclmulqdq"]);

impl Vector for Avx2 {
    type Matrices = NibbleTables;

    intrinsic_methods! {
        fn run_step(step: impl FnOnce()) { run_with_features(step) }
        fn splat(block: Block) -> Self { Self(_mm256_broadcastsi128_si256(cast(block))) }
        fn splat_from(block: &Block) -> Self { Self(_mm256_broadcastsi128_si256(*cast_ref(block))) }
        fn store_block(self, index: usize, destination: &mut Block) {
            *cast_mut(destination) = cast::<_, [__m128i; 2]>(self)[index];
        }

        fn pin(self) -> Self { Self(pin_register(self.0)) }
        fn xor(self, other: Self) -> Self { Self(_mm256_xor_si256(self.0, other.0)) }
        fn and(self, other: Self) -> Self { Self(_mm256_and_si256(self.0, other.0)) }
        fn select_bytes(self, set: Self, clear: Self) -> Self { Self(_mm256_blendv_epi8(clear.0, set.0, self.0)) }
        fn shift_left(self, bit_count: u32) -> Self { Self(_mm256_sll_epi64(self.0, cast(Block::from(bit_count)))) }
        fn shift_right(self, bit_count: u32) -> Self { Self(_mm256_srl_epi64(self.0, cast(Block::from(bit_count)))) }

        fn extend_signs(self) -> Self { Self(_mm256_srai_epi32::<31>(self.0)) }
        fn broadcast_lane(self, lane: usize) -> Self {
            Self(_mm256_shuffle_epi8(self.0, Self::splat(sse::select_lane(lane)).0))
        }

        fn start_aes(self, first_key: Self) -> Self { self.xor(first_key) }
        fn apply_aes_round(self, _: Self, key: Self) -> Self { Self(_mm256_aesenc_epi128(self.0, key.0)) }
        fn apply_last_aes_round(self, _: Self, key: Self) -> Self { Self(_mm256_aesenclast_epi128(self.0, key.0)) }

        fn multiply_halves(self, other: Self) -> [Self; 2] {
            let (Self(a), Self(b)) = (self, other);
            [Self(_mm256_clmulepi64_epi128::<0x00>(a, b)), Self(_mm256_clmulepi64_epi128::<0x11>(a, b))]
        }
        fn multiply_carryless(a: u64, b: u64) -> u128 { sse::multiply_carryless(a, b) }

        fn look_up_bytes(self, indices: Self) -> Self { Self(_mm256_shuffle_epi8(self.0, indices.0)) }

        fn splat_half(half: u64) -> Self { Self(_mm256_set1_epi64x(half as i64)) }
        fn multiply_lanes(self, other: Self) -> Self { Self(_mm256_mullo_epi32(self.0, other.0)) }
        fn gather_odd_lanes(self, other: Self) -> Self {
            let lanes = _mm256_shuffle_ps::<0xdd>(cast(self), cast(other));
            Self(_mm256_permutevar8x32_epi32(cast(lanes), _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7)))
        }
        fn add_integers<const BYTES: usize>(self, other: Self) -> Self {
            Self(match BYTES {
                1 => _mm256_add_epi8(self.0, other.0),
                2 => _mm256_add_epi16(self.0, other.0),
                4 => _mm256_add_epi32(self.0, other.0),
                _ => _mm256_add_epi64(self.0, other.0),
            })
        }
        fn interleave_integers<const BYTES: usize>(self, other: Self) -> [Self; 2] {
            let (Self(a), Self(b)) = (self, other);
            match BYTES {
                1 => [Self(_mm256_unpacklo_epi8(a, b)), Self(_mm256_unpackhi_epi8(a, b))],
                2 => [Self(_mm256_unpacklo_epi16(a, b)), Self(_mm256_unpackhi_epi16(a, b))],
                4 => [Self(_mm256_unpacklo_epi32(a, b)), Self(_mm256_unpackhi_epi32(a, b))],
                _ => [Self(_mm256_unpacklo_epi64(a, b)), Self(_mm256_unpackhi_epi64(a, b))],
            }
        }
        fn exchange_blocks(self, other: Self, _: usize) -> [Self; 2] {
            [Self(_mm256_blend_epi32::<0xf0>(self.0, other.0)), Self(_mm256_permute2x128_si256::<0x21>(self.0, other.0))]
        }
        fn swap_blocks(self) -> Self {
            // With one source the compiler would choose a permutation of 64-bit words, which is slower on Zen 3.
            self.exchange_blocks(self.pin(), 1)[1]
        }

        fn prefetch_line(address: *const u8) { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
    }
}
