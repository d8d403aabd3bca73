//! The phone's proof that an update key changes few rows. `docs/keys.md` gives the argument.

use bytemuck::{Pod, Zeroable};
use rand::{CryptoRng, RngExt};

use crate::kernels::SumFractions;
use crate::prg::{Block, Nonce, Seed, context, derive_bytes};
use crate::{Backend, MAX_ROWS, field};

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
        Self { numerators, denominator, triple: [a, b, field::multiply(a, b)], sibling_products }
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
