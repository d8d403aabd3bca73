//! The sparsity check's sum over all leaves.

use super::polynomial::evaluate_polynomial;
use super::tree::{GROUP_VECTORS, MAX_GROUP_NODES, Sink, TreeExpander};
use super::{Kernel, Vector};
use crate::field::reduce;
use crate::slots::Candidates;
use crate::{Challenge, UpdateKey};

/// Large enough to amortize the narrow upper levels, and small enough that the weights stay in the L2 cache.
const CHUNK_ROWS: usize = 16_384;
/// Covers the latency of main memory for the weights.
const PREFETCH_DISTANCE_ROWS: usize = 1024;

/// One party's shares of the terms of the check, at the challenge point. Pairs are for the low and the high half.
pub(crate) struct CheckTerms {
    /// The sum of `state / (z - row)` over all rows.
    pub(crate) leaf_sums: [u64; 2],
    pub(crate) numerators: [u64; 2],
    /// Without the leading term.
    pub(crate) denominator: u64,
}

pub(crate) struct ComputeCheckTerms<'a> {
    pub(crate) candidates: &'a [Candidates],
    pub(crate) challenge: &'a Challenge,
    pub(crate) keys: &'a [UpdateKey],
    pub(crate) expander: &'a mut TreeExpander,
}

impl Kernel for ComputeCheckTerms<'_> {
    type Output = Vec<CheckTerms>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Vec<CheckTerms> {
        let (powers, weights) = (&self.challenge.powers, self.challenge.get_weights());
        let mut terms = Vec::with_capacity(self.keys.len());
        for UpdateKey { proof, .. } in self.keys {
            let [low, high] = &proof.numerators;
            terms.push(CheckTerms {
                leaf_sums: [0; 2],
                numerators: [evaluate_polynomial::<V>(low, powers), evaluate_polynomial::<V>(high, powers)],
                denominator: evaluate_polynomial::<V>(&proof.denominator, powers),
            });
        }
        let mut padded_weights;
        for first_row in (0..weights.len()).step_by(CHUNK_ROWS) {
            let rows = first_row..weights.len().min(first_row + CHUNK_ROWS);
            let mut weights = &weights[rows.clone()];
            if !rows.len().is_multiple_of(MAX_GROUP_NODES) {
                // Zero weights exclude the leaves beyond the catalog.
                padded_weights = [weights, &[0; MAX_GROUP_NODES]].concat();
                weights = &padded_weights;
            }
            for (key, terms) in self.keys.iter().zip(&mut terms) {
                let mut sink = WeightedSum { weights, sums: [V::zeroed(); 2] };
                self.expander.expand_update_leaves(self.candidates, (&key.tree).into(), rows.clone(), &mut sink);
                for (leaf_sum, products) in terms.leaf_sums.iter_mut().zip(sink.sums) {
                    *leaf_sum ^= reduce(products.to_blocks().iter().fold(0, |sum, product| sum ^ product));
                }
            }
        }
        terms
    }
}

/// Sums unreduced products of the leaves' halves with their weights.
struct WeightedSum<'a, V> {
    weights: &'a [u64],
    sums: [V; 2],
}

impl<V: Vector> Sink<V> for WeightedSum<'_, V> {
    #[inline(always)]
    fn accept_group(&mut self, first_child: usize, children: [V; GROUP_VECTORS]) {
        let weights = &self.weights[first_child..][..GROUP_VECTORS * V::WIDTH];
        for line in weights.as_chunks::<8>().0 {
            V::prefetch(line.as_ptr().wrapping_add(PREFETCH_DISTANCE_ROWS));
        }
        for index in 0..GROUP_VECTORS {
            let [low, high] = children[index].multiply_halves(V::load_elements(&weights[index * V::WIDTH..]));
            self.sums = [self.sums[0].xor(low), self.sums[1].xor(high)];
        }
    }
}
