//! The payloads of a compact update key. Each is the XOR of a public subset of the first [`BASIS_COUNT`], so only those are sent.

use std::ops::BitXor;

use bytemuck::Pod;
use rand::CryptoRng;

use super::PAYLOAD_BYTES;
use crate::MAX_COMPACT_ROWS;
use crate::prg::{context, derive_bytes};
use crate::slots::{Placement, TABLE_COUNT};

/// With 40 more than there are leaves, their equations have no solution with probability below 2^-40.
pub(super) const BASIS_COUNT: usize = MAX_COMPACT_ROWS + 40;
pub(crate) const BASIS_BYTES: usize = BASIS_COUNT * PAYLOAD_BYTES;

/// Returns the subset of the basis for each of `slot_count` slots. It is empty for the first and the last.
fn derive_masks(slot_count: usize) -> Vec<u64> {
    let mut masks = vec![0u64; slot_count];
    derive_bytes(context::PAYLOAD_MASKS, &[], bytemuck::cast_slice_mut(&mut masks[1..slot_count - 1]));
    masks.iter_mut().for_each(|mask| *mask &= (1 << BASIS_COUNT) - 1);
    (0..BASIS_COUNT).for_each(|index| masks[1 + index] = 1 << index);
    masks
}

/// Appends the payloads of all `slot_count` slots but the two that are zero.
pub(super) fn expand_basis(slot_count: usize, basis: &[u8], output: &mut Vec<u8>) {
    let basis: &[[u8; PAYLOAD_BYTES]] = basis.as_chunks().0;
    derive_masks(slot_count)[1..slot_count - 1].iter().for_each(|&mask| output.extend(sum_subset(basis, mask)));
}

/// Changes a basis such that the two payloads of each leaf's pair have a given XOR.
pub(crate) struct BasisSolver {
    masks: Vec<u64>,
    equations: Vec<Equation>,
}

struct Equation {
    leaf: Placement,
    /// The subset whose XOR is that of the leaf's pair.
    mask: u64,
    /// XORing a value into this subset changes this equation's sum by that value, and no other's.
    direction: u64,
}

impl BasisSolver {
    /// Returns `None` if the equations of `leaves` are linearly dependent.
    pub(crate) fn new(slot_count: usize, leaves: &[Placement]) -> Option<Self> {
        let (masks, mut equations) = (derive_masks(slot_count), Vec::<Equation>::new());
        let is_odd = |bits: u64| bits.count_ones() % 2 == 1;
        for &leaf in leaves {
            let mask = masks[leaf.slot()] ^ masks[leaf.candidates.get_slot(leaf.table ^ 1)];
            // These directions span all that change no earlier equation.
            let mut directions = (0..BASIS_COUNT).map(|index| {
                let earlier = equations.iter().filter(|equation| equation.mask >> index & 1 == 1);
                earlier.fold(1 << index, |direction, equation| direction ^ equation.direction)
            });
            let direction = directions.find(|direction| is_odd(direction & mask))?;
            for equation in equations.iter_mut().filter(|equation| is_odd(equation.direction & mask)) {
                equation.direction ^= direction;
            }
            equations.push(Equation { leaf, mask, direction });
        }
        Some(Self { masks, equations })
    }

    /// Returns a function that keeps the XOR of each leaf's pair of payloads, and derives the basis and the leaves' payloads from
    /// one random basis. Its argument starts at slot 1.
    pub(super) fn create_projection<T: Pod + BitXor<Output = T>, const COUNT: usize>(
        &self,
        rng: &mut dyn CryptoRng,
    ) -> impl FnMut(usize, &mut [[T; COUNT]]) + use<'_, T, COUNT> {
        let mut basis = vec![[T::zeroed(); COUNT]; BASIS_COUNT];
        rng.fill_bytes(bytemuck::cast_slice_mut(&mut basis));
        move |_, payloads| {
            for &Equation { leaf, mask, direction } in &self.equations {
                let mut error = sum_subset(&basis, mask);
                for slot in [leaf.table, leaf.table ^ 1].map(|table| leaf.candidates.get_slot(table)) {
                    payloads.get(slot.wrapping_sub(1)).inspect(|payload| add_payload(&mut error, payload));
                }
                list_indices(direction).for_each(|index| add_payload(&mut basis[index], &error));
            }
            payloads[..BASIS_COUNT].copy_from_slice(&basis);
            for Equation { leaf, .. } in &self.equations {
                for slot in (0..TABLE_COUNT).map(|table| leaf.candidates.get_slot(table)) {
                    if let Some(payload) = payloads.get_mut(slot.wrapping_sub(1)) {
                        *payload = sum_subset(&basis, self.masks[slot]);
                    }
                }
            }
        }
    }
}

fn sum_subset<T: Pod + BitXor<Output = T>, const COUNT: usize>(basis: &[[T; COUNT]], mask: u64) -> [T; COUNT] {
    let mut sum = [T::zeroed(); COUNT];
    list_indices(mask).for_each(|index| add_payload(&mut sum, &basis[index]));
    sum
}

fn add_payload<T: Pod + BitXor<Output = T>, const COUNT: usize>(sum: &mut [T; COUNT], payload: &[T; COUNT]) {
    sum.iter_mut().zip(payload).for_each(|(sum, &term)| *sum = *sum ^ term);
}

fn list_indices(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        index
    })
}
