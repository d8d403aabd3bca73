//! Scalar arithmetic in GF(2^64) with the back end's carry-less multiplication.

use super::{Kernel, Vector};
use crate::field::{invert, reduce};
use crate::prg::Block;
use crate::proof::{DEGREE, Proof};

/// Computes `sum(difference / (Z - row))` as two numerators over one monic denominator of degree [`DEGREE`].
pub(crate) struct SumFractions<'a> {
    pub(crate) differences: &'a [(u32, Block)],
    /// The lower coefficients of a monic polynomial that raises the denominator's degree to [`DEGREE`].
    pub(crate) random_factor: &'a [u64],
}

impl Kernel for SumFractions<'_> {
    type Output = ([[u64; DEGREE]; 2], [u64; DEGREE]);

    #[inline(always)]
    fn run<V: Vector>(self) -> Self::Output {
        // For each power of Z, the coefficients of the low numerator, the high numerator and the denominator.
        let mut terms: Vec<[u64; 3]> = self.random_factor.iter().chain([&1]).map(|&value| [0, 0, value]).collect();
        for &(row, difference) in self.differences {
            // P / Q + D / (Z - row) = (P * (Z - row) + D * Q) / (Q * (Z - row))
            let (pole, residues) = (u64::from(row), [difference as u64, (difference >> 64) as u64, 0]);
            let mut lower_term = [0; 3];
            for term in &mut terms {
                let old_term = *term;
                for index in 0..3 {
                    let addend = if index < 2 { V::multiply_carryless(old_term[2], residues[index]) } else { 0 };
                    term[index] = lower_term[index] ^ reduce(V::multiply_carryless(old_term[index], pole) ^ addend);
                }
                lower_term = old_term;
            }
            terms.push(lower_term);
        }
        let [low, high, denominator] = [0, 1, 2].map(|index| std::array::from_fn(|power| terms[power][index]));
        ([low, high], denominator)
    }
}

/// Computes `1 / (point - row)` for each row, with one inversion (Montgomery's trick).
pub(crate) struct ComputeWeights<'a> {
    pub(crate) point: u64,
    pub(crate) first_row: usize,
    pub(crate) weights: &'a mut [u64],
}

impl Kernel for ComputeWeights<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let mut product = 1;
        for (row, weight) in self.weights.iter_mut().enumerate() {
            *weight = product;
            product = reduce(V::multiply_carryless(product, self.point ^ (self.first_row + row) as u64));
        }
        let mut inverse = invert(product);
        for (row, weight) in self.weights.iter_mut().enumerate().rev() {
            *weight = reduce(V::multiply_carryless(*weight, inverse));
            inverse = reduce(V::multiply_carryless(inverse, self.point ^ (self.first_row + row) as u64));
        }
    }
}

/// Evaluates both numerators and the denominator, without its leading term, at the point whose `powers` are given.
pub(crate) struct EvaluateProof<'a> {
    pub(crate) proof: &'a Proof,
    pub(crate) powers: &'a [u64],
}

impl Kernel for EvaluateProof<'_> {
    type Output = ([u64; 2], u64);

    #[inline(always)]
    fn run<V: Vector>(self) -> Self::Output {
        let Self { proof: Proof { numerators: [low, high], denominator, .. }, powers } = self;
        let numerators = [evaluate_polynomial::<V>(low, powers), evaluate_polynomial::<V>(high, powers)];
        (numerators, evaluate_polynomial::<V>(denominator, powers))
    }
}

/// Evaluates a polynomial at the point whose `powers` are given.
#[inline(always)]
fn evaluate_polynomial<V: Vector>(coefficients: &[u64], powers: &[u64]) -> u64 {
    let mut sum = 0;
    for (&coefficient, &power) in coefficients.iter().zip(powers) {
        sum ^= V::multiply_carryless(coefficient, power);
    }
    reduce(sum)
}
