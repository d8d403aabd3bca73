//! The expansion of a leaf state to 17 blocks, in 145 AES rounds instead of 170.

use crate::kernels::vector::{MAX_WIDTH, Vector, unroll};
use crate::prg::{Block, ROW_BLOCKS, RoundKeys, get_counter};

/// The AES states of a leaf's 17 blocks after two rounds.
///
/// Each of the 4 counter bits reaches one column in round 1, and round 2 is an XOR of functions of single columns.
/// So its result is affine in those bits, and 7 round instructions replace 32. The ciphertexts are unchanged.
#[derive(Clone, Copy)]
pub(super) struct Prefix<V> {
    /// The state for counter 0.
    base: V,
    /// What each counter bit XORs into it.
    deltas: [V; 4],
    /// The state of block 16.
    last: V,
}

impl<V: Vector> Prefix<V> {
    #[inline(always)]
    pub(super) fn new_zeroed() -> Self {
        Self { base: V::zeroed(), deltas: [V::zeroed(); 4], last: V::zeroed() }
    }

    #[inline(always)]
    pub(super) fn compute(states: V, keys: &RoundKeys<V>) -> Self {
        let input = states.start_aes(keys[0]);
        let first = input.apply_round(keys, 1);
        let difference = first.xor(input.xor(V::splat(get_counter(15))).apply_round(keys, 1));
        let last = input.xor(V::splat(get_counter(16))).apply_round(keys, 1);
        let base = first.apply_round(keys, 2);
        let mut deltas = [base; 4];
        for bit in 0..4 {
            // ShiftRows moves the top byte of a column into the next column.
            let column = V::splat(Block::from(u32::MAX) << (32 * ((bit + 1) % 4)));
            deltas[bit] = base.xor(first.xor(difference.and(column)).apply_round(keys, 2));
        }
        Self { base, deltas, last: last.apply_round(keys, 2) }
    }

    /// Finishes the encryptions, and adds `AES(state ^ counter) ^ state` to each of `sums`.
    #[inline(always)]
    pub(super) fn add_blocks(&self, sums: &mut [V; ROW_BLOCKS], states: V, keys: &RoundKeys<V>) {
        // The narrower x86 back ends have only 16 registers.
        if V::WIDTH == MAX_WIDTH {
            self.add_block_range::<0, 17>(sums, states, keys);
        } else {
            self.add_block_range::<0, 8>(sums, states, keys);
            self.add_block_range::<8, 9>(sums, states, keys);
        }
    }

    /// Covers `COUNT` blocks from block `FIRST`, which is 0 or 8.
    #[inline(always)]
    fn add_block_range<const FIRST: usize, const COUNT: usize>(
        &self,
        sums: &mut [V; ROW_BLOCKS],
        states: V,
        keys: &RoundKeys<V>,
    ) {
        let mut blocks = [if FIRST == 0 { self.base } else { self.base.xor(self.deltas[3]) }; COUNT];
        for index in 1..COUNT {
            blocks[index] = match FIRST + index {
                16 => self.last,
                _ => blocks[index & (index - 1)].xor(self.deltas[index.trailing_zeros() as usize]),
            };
        }
        unroll!(round in [3, 4, 5, 6, 7, 8, 9] {
            for block in &mut blocks {
                *block = block.apply_round(keys, round);
            }
        });
        for index in 0..COUNT {
            sums[FIRST + index] = blocks[index].finish_aes(keys, states).add_lanes(sums[FIRST + index]);
        }
    }
}
