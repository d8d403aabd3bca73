//! The phone's proof that an update key changes few rows. `docs/design/key-security.md` gives the argument.

use std::collections::HashMap;

use bytemuck::{Pod, Zeroable};
use rand::{CryptoRng, RngExt};

use crate::field::multiply;
use crate::kernels::SumFractions;
use crate::prg::{Block, Nonce, Seed, context, derive_bytes};
use crate::{Backend, MAX_ROWS};

/// The degree of the denominator, and so the most rows that a valid key changes. The 4 beyond [`MAX_ROWS`] are
/// a random factor.
pub(crate) const DEGREE: usize = MAX_ROWS + 4;
pub(crate) const PROOF_BYTES: usize = size_of::<Proof>();

/// Polynomials with `sum(difference / (Z - row)) = numerator / denominator`, or an XOR share of them.
///
/// Coefficients are in GF(2^64), lowest degree first. The memory layout is the wire format.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Proof {
    /// One numerator for the low half of the state differences, and one for the high half.
    pub(crate) numerators: [[u64; DEGREE]; 2],
    /// The leading coefficient is 1 and is omitted.
    pub(crate) denominator: [u64; DEGREE],
    /// A Beaver triple: `a`, `b` and `a * b`.
    pub(crate) triple: [u64; 3],
    /// For each half, the sum over both parties and all pairs of sibling leaves of the product of their states. The kernel
    /// multiplies only once for each leaf, and its sums include these terms.
    pub(crate) sibling_products: [u64; 2],
}

impl Proof {
    /// Proves that the parties' leaf states differ by `differences` and are equal at all other rows.
    pub(crate) fn generate(differences: &[(u32, Block)], sibling_products: [u64; 2], rng: &mut dyn CryptoRng) -> Self {
        let mut random_factor = vec![0; DEGREE - differences.len()];
        rng.fill_bytes(bytemuck::cast_slice_mut(&mut random_factor));
        let (numerators, denominator) =
            Backend::detect().run_kernel(SumFractions { differences, random_factor: &random_factor });
        let (a, b) = rng.random();
        Self { numerators, denominator, triple: [a, b, multiply(a, b)], sibling_products }
    }

    /// Returns whether this proves `differences`. It tests one fixed point, so it detects errors but not forgeries.
    pub(crate) fn is_valid(&self, differences: &[(u32, Block)], sibling_products: [u64; 2]) -> bool {
        const POINT: u64 = 0x9e37_79b9_7f4a_7c15;
        let evaluate = |coefficients: &[u64; DEGREE], leading_coefficient: u64| {
            coefficients.iter().rfold(leading_coefficient, |value, coefficient| multiply(value, POINT) ^ coefficient)
        };
        // The sum of the fractions at the point is `sums / divisor`.
        let (mut sums, mut divisor) = ([0; 2], 1);
        for &(position, difference) in differences {
            let (pole, halves) = (POINT ^ u64::from(position), bytemuck::cast::<_, [u64; 2]>(difference));
            sums = [0, 1].map(|half| multiply(sums[half], pole) ^ multiply(halves[half], divisor));
            divisor = multiply(divisor, pole);
        }
        let (denominator, [a, b, c]) = (evaluate(&self.denominator, 1), self.triple);
        let numerators = self.numerators.each_ref().map(|numerator| multiply(evaluate(numerator, 0), divisor));
        (sums.map(|sum| multiply(sum, denominator)), multiply(a, b), sibling_products)
            == (numerators, c, self.sibling_products)
    }

    /// The helper's share expands from its root seed, so only the leader's is sent.
    pub(crate) fn derive_helper_share(nonce: &Nonce, root: &Seed) -> Self {
        let mut share = Self::zeroed();
        derive_bytes(context::PROOF_SHARE, &[nonce, root], bytemuck::bytes_of_mut(&mut share));
        share
    }

    /// Returns the share that complements `share`.
    pub(crate) fn subtract(mut self, share: &Self) -> Self {
        for (byte, share_byte) in bytemuck::bytes_of_mut(&mut self).iter_mut().zip(bytemuck::bytes_of(share)) {
            *byte ^= share_byte;
        }
        self
    }
}

/// Returns [`Proof::sibling_products`], given each active leaf's position, both parties' states, and those of its sibling.
/// Only pairs with an active leaf differ between the parties.
pub(crate) fn sum_sibling_products<'a>(
    leaves: impl Iterator<Item = (u32, (&'a [Block; 2], &'a [Block; 2]))>,
) -> [u64; 2] {
    let pairs: HashMap<_, _> = leaves.map(|(position, states)| (position / 2, states)).collect();
    [0, 64].map(|shift| {
        let factors = pairs.values().flat_map(|&(states, siblings)| states.iter().zip(siblings));
        factors.fold(0, |sum, (state, sibling)| sum ^ multiply((state >> shift) as u64, (sibling >> shift) as u64))
    })
}
