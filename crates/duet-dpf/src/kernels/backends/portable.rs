//! One block in ordinary integers, with the `aes` crate's constant-time round function.

use bytemuck::{Pod, Zeroable, cast};

use crate::field;
use crate::kernels::Kernel;
use crate::kernels::fetch::NibbleTables;
use crate::kernels::vector::Vector;
use crate::prg::{Block, substitute_and_shift};

pub(super) fn run_kernel<K: Kernel>(kernel: K) -> K::Output {
    kernel.run::<Portable>()
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
struct Portable([u32; 4]);

impl Portable {
    fn combine_lanes(self, other: Self, operation: impl Fn(u32, u32) -> u32) -> Self {
        Self(std::array::from_fn(|lane| operation(self.0[lane], other.0[lane])))
    }

    fn to_halves(self) -> [u64; 2] {
        cast(self)
    }
}

// The long operations are not inlined, because the kernels repeat each of them hundreds of times.
impl Vector for Portable {
    type Matrices = NibbleTables;

    #[inline(never)]
    fn run_step(step: impl FnOnce()) {
        step();
    }

    fn splat(block: Block) -> Self {
        cast(block)
    }

    fn pin(self) -> Self {
        self
    }

    fn xor(self, other: Self) -> Self {
        self.combine_lanes(other, |a, b| a ^ b)
    }

    fn and(self, other: Self) -> Self {
        self.combine_lanes(other, |a, b| a & b)
    }

    fn shift_left(self, bit_count: u32) -> Self {
        cast(self.to_halves().map(|half| half << bit_count))
    }

    fn shift_right(self, bit_count: u32) -> Self {
        cast(self.to_halves().map(|half| half >> bit_count))
    }

    fn extend_signs(self) -> Self {
        // The barrier keeps the optimizer from turning a selection by this mask into a branch.
        std::hint::black_box(Self(self.0.map(|lane| (lane as i32 >> 31) as u32)))
    }

    fn broadcast_lane(self, lane: usize) -> Self {
        Self([self.0[lane]; 4])
    }

    fn start_aes(self, first_key: Self) -> Self {
        self.xor(first_key)
    }

    #[inline(never)]
    fn apply_aes_round(self, _: Self, key: Self) -> Self {
        let mut state = cast::<_, [u8; 16]>(self).into();
        aes::hazmat::cipher_round(&mut state, &cast::<_, [u8; 16]>(key).into());
        cast::<[u8; 16], _>(state.into())
    }

    #[inline(never)]
    fn apply_last_aes_round(self, _: Self, key: Self) -> Self {
        Self::splat(substitute_and_shift(cast(self))).xor(key)
    }

    #[inline(never)]
    fn multiply_halves(self, other: Self) -> [Self; 2] {
        [0, 1].map(|half| cast(field::multiply_carryless(self.to_halves()[half], other.to_halves()[half])))
    }

    fn multiply_carryless(a: u64, b: u64) -> u128 {
        field::multiply_carryless(a, b)
    }

    #[inline(never)]
    fn look_up_bytes(self, indices: Self) -> Self {
        let table: [u8; 16] = cast(self);
        cast(cast::<_, [u8; 16]>(indices).map(|index| table.get(usize::from(index)).copied().unwrap_or(0)))
    }

    fn splat_half(half: u64) -> Self {
        cast([half; 2])
    }

    fn multiply_lanes(self, other: Self) -> Self {
        self.combine_lanes(other, u32::wrapping_mul)
    }

    fn add_integers<const BYTES: usize>(self, other: Self) -> Self {
        // Without their top bits, the integers carry nothing into their neighbors.
        let top_bits = (Block::MAX / ((1 << (8 * BYTES)) - 1)) << (8 * BYTES - 1);
        let [a, b]: [Block; 2] = cast([self, other]);
        cast(((a & !top_bits) + (b & !top_bits)) ^ (a ^ b) & top_bits)
    }

    #[inline(never)]
    fn interleave_integers<const BYTES: usize>(self, other: Self) -> [Self; 2] {
        let sources: [[u8; 16]; 2] = cast([self, other]);
        let get_byte = |index: usize| sources[index / BYTES % 2][index / (2 * BYTES) * BYTES + index % BYTES];
        cast::<[u8; 32], _>(std::array::from_fn(get_byte))
    }

    fn prefetch_line(_: *const u8) {}
}
