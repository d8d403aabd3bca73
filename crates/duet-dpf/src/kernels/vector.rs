//! The operations that a back end provides.

use bytemuck::Pod;

use super::AddProducts;
use super::fetch::BitMatrices;
use crate::prg::{BLOCK_BYTES, Block};

/// Blocks in the widest vector.
pub(crate) const MAX_WIDTH: usize = 4;
/// Blocks of a **side** of an embedding at 32 bits: of lanes 0 to 31, or of lanes 32 to 63.
pub(crate) const SIDE_BLOCKS: usize = 8;

/// For each lane of the result of [`Vector::join_planes`], its index in the side.
pub(crate) const JOINED_LANES: [u32; 4 * SIDE_BLOCKS] = {
    let (mut lanes, mut index) = ([0; 4 * SIDE_BLOCKS], 0);
    while index < lanes.len() {
        lanes[index] = (index / 4 % 2 * 16 + index / 8 * 4 + index % 4) as u32;
        index += 1;
    }
    lanes
};

/// [`WIDTH`](Self::WIDTH) blocks, each of four 32-bit lanes. No operation's timing depends on a secret operand.
pub(crate) trait Vector: Pod {
    const WIDTH: usize = size_of::<Self>() / BLOCK_BYTES;
    /// The vector registers that a kernel can use.
    const REGISTER_COUNT: usize = 16;
    /// How the fetch kernel multiplies.
    type Matrices: BitMatrices<Self>;

    /// Runs `step`, which must be `#[inline(always)]`, as a function of its own with the back end's instructions. The
    /// time to compile a function grows faster than its size, so a large kernel consists of such steps.
    fn run_step(step: impl FnOnce());

    /// Runs the kernel of the code.
    #[inline(always)]
    fn add_matrix_products(kernel: AddProducts) {
        kernel.look_up_products::<Self>();
    }

    /// Repeats `block`.
    fn splat(block: Block) -> Self;
    /// Repeats `block`. A wide back end overrides this, so that the block does not pass through scalar registers.
    #[inline(always)]
    fn splat_from(block: &Block) -> Self {
        Self::splat(*block)
    }
    /// Returns the vector whose block `i` is `blocks[i % 2]`.
    #[inline(always)]
    fn splat_pair(blocks: &[Block; 2]) -> Self {
        Self::load(blocks)
    }

    /// Returns the vector unchanged, at no cost, but makes the compiler compute pinned values in program order.
    /// Left alone, it runs the AES rounds of one block back to back to save registers, which stalls the AES units.
    ///
    /// It also hides the value from the optimizer, which could turn a secret mask into a branch or a masked load.
    fn pin(self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    /// Takes each byte from `set` if this vector's byte is 0xff, and from `clear` if it is zero.
    #[inline(always)]
    fn select_bytes(self, set: Self, clear: Self) -> Self {
        clear.xor(set).and(self).xor(clear)
    }
    /// Shifts each 64-bit half of a block.
    fn shift_left(self, bit_count: u32) -> Self;
    /// Shifts each 64-bit half of a block.
    fn shift_right(self, bit_count: u32) -> Self;

    /// Fills each lane with its sign bit.
    fn extend_signs(self) -> Self;
    /// Fills each block with its lane `lane`.
    fn broadcast_lane(self, lane: usize) -> Self;

    /// Prepares a plaintext for the first round.
    ///
    /// x86 adds a round key at the end of a round and Arm at the start of the next. So a round receives both
    /// keys, and its result is the AES state only up to the key that ends it.
    fn start_aes(self, first_key: Self) -> Self;
    fn apply_aes_round(self, previous_key: Self, key: Self) -> Self;
    /// Returns the ciphertext.
    fn apply_last_aes_round(self, previous_key: Self, key: Self) -> Self;

    /// Returns the carry-less products of the blocks' low halves, and of their high halves.
    fn multiply_halves(self, other: Self) -> [Self; 2];
    /// Returns the carry-less product of two scalars.
    fn multiply_carryless(a: u64, b: u64) -> u128;

    /// Within each block, returns the bytes that the public `indices` name. An index is below 16, or 0x80 for zero.
    fn look_up_bytes(self, indices: Self) -> Self;

    /// Repeats `half` in both halves of each block.
    fn splat_half(half: u64) -> Self;
    /// Adds the integers of `BYTES` bytes, which is 1, 2, 4 or 8.
    fn add_integers<const BYTES: usize>(self, other: Self) -> Self;
    /// Returns the low 32 bits of the product of each two lanes.
    fn multiply_lanes(self, other: Self) -> Self;
    /// Returns lane 1 of every block, then lane 3 of every block, and then the same of `other`.
    #[inline(always)]
    fn gather_odd_lanes(self, other: Self) -> Self {
        let [low, high] = self.interleave_integers::<4>(other);
        low.interleave_integers::<4>(high)[1]
    }
    /// Within each block, alternates the integers of `BYTES` bytes of both vectors: first of their low halves, then of
    /// their high halves. `BYTES` is 1, 2, 4 or 8.
    fn interleave_integers<const BYTES: usize>(self, other: Self) -> [Self; 2];
    /// Returns two vectors that take block `i` from `other` if `i & distance` is set and from `self` otherwise: the
    /// first takes that vector's block `i`, and the second its block `i ^ distance`. `distance` is below the width.
    fn exchange_blocks(self, _other: Self, _distance: usize) -> [Self; 2] {
        unreachable!("a vector of one block has no distance")
    }

    /// Returns the vector whose block `i` is block `i ^ 1`.
    fn swap_blocks(self) -> Self {
        unreachable!("a vector of one block has no other")
    }

    /// Joins the [`SIDE_BLOCKS`] that start `planes`, two of each plane, to the lanes [`JOINED_LANES`].
    #[inline(always)]
    fn join_planes(planes: &[Self]) -> [Self; SIDE_BLOCKS] {
        let (mut lanes, count) = ([Self::zeroed(); SIDE_BLOCKS], 2 / Self::WIDTH);
        for index in 0..count {
            let low = planes[index].interleave_integers::<1>(planes[count + index]);
            let high = planes[2 * count + index].interleave_integers::<1>(planes[3 * count + index]);
            [lanes[index], lanes[count + index]] = low[0].interleave_integers::<2>(high[0]);
            [lanes[2 * count + index], lanes[3 * count + index]] = low[1].interleave_integers::<2>(high[1]);
        }
        lanes
    }

    fn prefetch_line(address: *const u8);

    /// Hints that the cache line at `address`, which need not be valid, will be read soon.
    #[inline(always)]
    fn prefetch<T>(address: *const T) {
        Self::prefetch_line(address.cast());
    }

    #[inline(always)]
    fn splat_lane(lane: u32) -> Self {
        Self::splat(bytemuck::cast([lane; 4]))
    }

    /// Reads a vector from the start of `source`, at any alignment.
    #[inline(always)]
    fn load<T: Pod>(source: &[T]) -> Self {
        const { assert!(size_of::<Self>().is_multiple_of(size_of::<T>())) };
        let source = &source[..size_of::<Self>() / size_of::<T>()];
        // SAFETY: `source` has the size of a vector, and every bit pattern is a valid vector.
        unsafe { source.as_ptr().cast::<Self>().read_unaligned() }
    }

    /// Writes the vector to the start of `destination`, at any alignment.
    #[inline(always)]
    fn store<T: Pod>(self, destination: &mut [T]) {
        const { assert!(size_of::<Self>().is_multiple_of(size_of::<T>())) };
        let destination = &mut destination[..size_of::<Self>() / size_of::<T>()];
        // SAFETY: `destination` has the size of a vector, and every bit pattern is a valid `T`.
        unsafe { destination.as_mut_ptr().cast::<Self>().write_unaligned(self) }
    }

    /// Pins a partial sum if registers are scarce. Otherwise its next term may join it in a three-way XOR.
    #[inline(always)]
    fn pin_sum(self) -> Self {
        if Self::REGISTER_COUNT <= 16 { self.pin() } else { self }
    }

    /// Reads `source` at this point of the program if registers are scarce. Left alone, the compiler holds it in a
    /// register, and spills values that are used more often.
    #[inline(always)]
    fn reload(source: &Self) -> Self {
        // SAFETY: a reference is valid for reads.
        if Self::REGISTER_COUNT <= 16 { unsafe { std::ptr::read_volatile(source) } } else { *source }
    }

    /// Writes block `index`. A wide back end overrides this, so that the block does not pass through scalar registers.
    #[inline(always)]
    fn store_block(self, index: usize, destination: &mut Block) {
        *destination = self.to_blocks()[index];
    }

    /// Writes the first two blocks of a vector that has at least two.
    #[inline(always)]
    fn store_pair(self, destination: &mut [Block; 2]) {
        self.store(destination);
    }

    /// Writes quarter `index` of the lanes to the start of `destination`.
    #[inline(always)]
    fn store_quarter(self, index: usize, destination: &mut [u32]) {
        let (blocks, destination) = (self.to_blocks(), &mut destination[..Self::WIDTH]);
        let lanes = &bytemuck::cast_ref::<_, [u32; 4 * MAX_WIDTH]>(&blocks)[index * Self::WIDTH..][..Self::WIDTH];
        // SAFETY: both slices have `WIDTH` lanes. Without link-time optimization, `copy_from_slice` remains a call.
        unsafe { std::ptr::copy_nonoverlapping(lanes.as_ptr(), destination.as_mut_ptr(), Self::WIDTH) }
    }

    #[inline(always)]
    fn to_blocks(self) -> [Block; MAX_WIDTH] {
        let mut blocks = [0; MAX_WIDTH];
        self.store(&mut blocks);
        blocks
    }

    /// Exchanges the odd fields of `field_bits` bits with the even fields of `other`.
    #[inline(always)]
    fn exchange_fields(self, other: Self, field_bits: u32) -> [Self; 2] {
        let even_fields = Self::splat(Block::MAX / ((1 << field_bits) + 1));
        let difference = self.shift_right(field_bits).xor(other).and(even_fields);
        [self.xor(difference.shift_left(field_bits)), other.xor(difference)]
    }

    /// Exchanges field `i` of vector `j` with field `j` of vector `i`, in every run of 8 fields of `field_bits` bits.
    #[inline(always)]
    fn transpose_fields(mut vectors: [Self; 8], field_bits: u32) -> [Self; 8] {
        unroll!(distance in [1, 2, 4] {
            for low in 0..8 {
                if low & distance == 0 {
                    [vectors[low], vectors[low + distance]] =
                        vectors[low].exchange_fields(vectors[low + distance], distance as u32 * field_bits);
                }
            }
        });
        vectors
    }
}

/// Repeats `$body` with `$index` bound to each of the literals, where the optimizer would keep a loop.
macro_rules! unroll {
    ($index:ident in [$($value:literal),*] $body:block) => {
        $({
            let $index: usize = $value;
            $body
        })*
    };
}
pub(crate) use unroll;

/// Passes `$body` to [`Vector::run_step`].
macro_rules! run_step {
    ($vector:ty, $body:expr) => {
        <$vector>::run_step(
            #[inline(always)]
            || $body,
        )
    };
}
pub(crate) use run_step;
