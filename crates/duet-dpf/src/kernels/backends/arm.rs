//! One block in a NEON register.

use std::arch::aarch64::*;

use bytemuck::cast;

use super::{define_backend, intrinsic_methods};
use crate::kernels::fetch::NibbleTables;
use crate::kernels::vector::Vector;
use crate::prg::Block;

define_backend!(Neon(uint8x16_t, vreg), is_aarch64_feature_detected, ["neon", "aes"]);

impl Vector for Neon {
    const REGISTER_COUNT: usize = 32;
    type Matrices = NibbleTables;

    intrinsic_methods! {
        fn run_step(step: impl FnOnce()) { run_with_features(step) }
        fn splat(block: Block) -> Self { cast(block) }

        fn pin(self) -> Self { Self(pin_register(self.0)) }
        fn xor(self, other: Self) -> Self { Self(veorq_u8(self.0, other.0)) }
        fn and(self, other: Self) -> Self { Self(vandq_u8(self.0, other.0)) }
        fn shift_left(self, bit_count: u32) -> Self { cast(vshlq_u64(cast(self), vdupq_n_s64(bit_count.into()))) }
        fn shift_right(self, bit_count: u32) -> Self { cast(vshlq_u64(cast(self), vdupq_n_s64(-i64::from(bit_count)))) }

        fn extend_signs(self) -> Self { cast(vshrq_n_s32::<31>(cast(self))) }
        fn broadcast_lane(self, lane: usize) -> Self { cast(vdupq_n_u32(cast::<_, [u32; 4]>(self)[lane])) }

        fn splat_half(half: u64) -> Self { cast(vdupq_n_u64(half)) }
        fn multiply_lanes(self, other: Self) -> Self { cast(vmulq_u32(cast(self), cast(other))) }
        fn add_integers<const BYTES: usize>(self, other: Self) -> Self {
            match BYTES {
                1 => Self(vaddq_u8(self.0, other.0)),
                2 => cast(vaddq_u16(cast(self), cast(other))),
                4 => cast(vaddq_u32(cast(self), cast(other))),
                _ => cast(vaddq_u64(cast(self), cast(other))),
            }
        }
        fn interleave_integers<const BYTES: usize>(self, other: Self) -> [Self; 2] {
            match BYTES {
                1 => [Self(vzip1q_u8(self.0, other.0)), Self(vzip2q_u8(self.0, other.0))],
                2 => [cast(vzip1q_u16(cast(self), cast(other))), cast(vzip2q_u16(cast(self), cast(other)))],
                4 => [cast(vzip1q_u32(cast(self), cast(other))), cast(vzip2q_u32(cast(self), cast(other)))],
                _ => [cast(vzip1q_u64(cast(self), cast(other))), cast(vzip2q_u64(cast(self), cast(other)))],
            }
        }

        fn start_aes(self, _: Self) -> Self { self }
        fn apply_aes_round(self, previous_key: Self, _: Self) -> Self {
            Self(vaesmcq_u8(vaeseq_u8(self.0, previous_key.0)))
        }
        fn apply_last_aes_round(self, previous_key: Self, key: Self) -> Self {
            Self(vaeseq_u8(self.0, previous_key.0)).xor(key)
        }

        fn multiply_halves(self, other: Self) -> [Self; 2] {
            let ([low, high], [other_low, other_high]): ([u64; 2], [u64; 2]) = (cast(self), cast(other));
            [cast(vmull_p64(low, other_low)), cast(vmull_p64(high, other_high))]
        }
        fn multiply_carryless(a: u64, b: u64) -> u128 { vmull_p64(a, b) }

        fn look_up_bytes(self, indices: Self) -> Self { Self(vqtbl1q_u8(self.0, indices.0)) }
    }

    #[inline(always)]
    fn prefetch_line(address: *const u8) {
        // SAFETY: a prefetch never faults and has no effect on the program's state.
        unsafe { std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(readonly, nostack, preserves_flags)) }
    }
}
