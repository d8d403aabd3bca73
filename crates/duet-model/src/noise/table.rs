//! An alias table (Walker's method) of the discrete Gaussian distribution, built with integer arithmetic only.
//!
//! The table holds magnitudes, and a sample adds a uniform sign. Every probability is rounded up, and the excess is
//! taken from the value 0. The privacy accounting relies on the resulting bounds, [`MAX_STATISTICAL_DISTANCE`] and
//! [`MAX_RELATIVE_DEFICIT`].
//!
//! [`MAX_STATISTICAL_DISTANCE`]: crate::differential_privacy::MAX_STATISTICAL_DISTANCE
//! [`MAX_RELATIVE_DEFICIT`]: crate::differential_privacy::MAX_RELATIVE_DEFICIT

use num_bigint::BigUint;

/// The table covers this many standard deviations, beyond which the distribution has a mass below 2^-120.
const TAIL_DEVIATION_COUNT: u32 = 13;
/// The 128 random bits of a sample are, from the least significant, a column index, a sign and a threshold.
const INDEX_BITS: u32 = 20;
const THRESHOLD_SHIFT: u32 = INDEX_BITS + 1;
/// The probability mass of one column, in the table's units.
const COLUMN_MASS: u128 = 1 << (128 - THRESHOLD_SHIFT);
/// The precision of the densities. Their accumulated rounding error is below 2^-200, far less than one unit of mass.
const FRACTION_BITS: u32 = 256;

/// The discrete Gaussian distribution of one standard deviation.
pub(super) struct GaussianTable {
    /// Each column holds its threshold above [`THRESHOLD_SHIFT`], and its alias below. Their number is a power of two.
    columns: Vec<u128>,
}

impl GaussianTable {
    /// Builds a table that still covers the distribution when it is shifted by up to `sensitivity`.
    pub fn new(deviation: u32, sensitivity: u32) -> Self {
        let column_count = (TAIL_DEVIATION_COUNT * deviation + sensitivity + 1).next_power_of_two();
        assert!(column_count <= 1 << INDEX_BITS, "deviation={deviation} exceeds the range of validated settings");
        let mut masses = compute_masses(deviation, column_count as usize);
        // A column that is never filled from another one has exactly its own mass, and is its own alias.
        let mut columns: Vec<u128> = (0..column_count.into()).collect();
        let (mut underfull, mut overfull): (Vec<usize>, Vec<usize>) =
            (0..masses.len()).partition(|&index| masses[index] < COLUMN_MASS);
        while let Some(index) = underfull.pop() {
            let alias = *overfull.last().expect("the mean mass is COLUMN_MASS");
            columns[index] = masses[index] << THRESHOLD_SHIFT | alias as u128;
            masses[alias] -= COLUMN_MASS - masses[index];
            if masses[alias] < COLUMN_MASS {
                underfull.extend(overfull.pop());
            }
        }
        Self { columns }
    }

    /// Maps 128 uniform bits to a sample.
    pub fn get_sample(&self, bits: u128) -> i32 {
        let index = bits as usize & (self.columns.len() - 1);
        let column = self.columns[index];
        let alias = column as i32 & ((1 << INDEX_BITS) - 1);
        let is_below_threshold = bits >> THRESHOLD_SHIFT < column >> THRESHOLD_SHIFT;
        let sign = 1 - 2 * ((bits >> INDEX_BITS) as i32 & 1);
        sign * std::hint::select_unpredictable(is_below_threshold, index as i32, alias)
    }
}

/// Returns the mass of each magnitude. The masses add up to exactly `column_count * COLUMN_MASS`.
fn compute_masses(deviation: u32, column_count: usize) -> Vec<u128> {
    let total_mass = column_count as u128 * COLUMN_MASS;
    let densities = || list_densities(deviation).take(column_count).skip(1);
    // Every magnitude except 0 stands for two values.
    let total_density = (BigUint::from(1_u8) << FRACTION_BITS) + densities().sum::<BigUint>() * 2_u8;
    let convert_density = |density: BigUint| {
        let mass = u128::try_from(density * 2_u8 * total_mass / &total_density).expect("a mass is at most total_mass");
        // One unit rounds the quotient up, and one covers the error of the densities.
        mass + 2
    };
    let mut masses: Vec<u128> = std::iter::once(0).chain(densities().map(convert_density)).collect();
    masses[0] = total_mass - masses.iter().sum::<u128>();
    masses
}

/// Returns `exp(-x^2 / (2 * deviation^2))` in fixed point for x = 0, 1, 2 and so on.
fn list_densities(deviation: u32) -> impl Iterator<Item = BigUint> {
    let one = BigUint::from(1_u8) << FRACTION_BITS;
    let multiply = |left: &BigUint, right: &BigUint| (left * right) >> FRACTION_BITS;
    // The Taylor series of exp(1 / (2 * deviation^2)), until its terms vanish.
    let (mut series, mut term, mut order) = (BigUint::ZERO, one.clone(), 0);
    while term != BigUint::ZERO {
        series += &term;
        order += 1;
        term /= 2 * u64::from(deviation).pow(2) * order;
    }
    // The ratio of the densities at x + 1 and x is first_ratio^(2x + 1).
    let first_ratio = (&one << FRACTION_BITS) / series;
    let ratio_step = multiply(&first_ratio, &first_ratio);
    let advance = move |(density, ratio): &_| Some((multiply(density, ratio), multiply(ratio, &ratio_step)));
    std::iter::successors(Some((one, first_ratio)), advance).map(|(density, _)| density)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::differential_privacy::{MAX_RELATIVE_DEFICIT, MAX_STATISTICAL_DISTANCE};

    /// Returns the exact mass with which `table` yields each magnitude.
    fn sum_masses(table: &GaussianTable) -> Vec<u128> {
        let mut masses = vec![0; table.columns.len()];
        for (index, column) in table.columns.iter().enumerate() {
            let threshold = column >> THRESHOLD_SHIFT;
            masses[index] += threshold;
            masses[*column as usize % (1 << INDEX_BITS)] += COLUMN_MASS - threshold;
        }
        masses
    }

    #[test]
    fn the_table_yields_every_magnitude_with_its_probability() {
        for deviation in [1, 2, 31, 2_218] {
            let masses = sum_masses(&GaussianTable::new(deviation, 640));
            assert_eq!(masses, compute_masses(deviation, masses.len()));
            assert!(masses.len() > (13 * deviation + 640) as usize && !masses.contains(&0));
            let get_density = |value: usize| (-0.5 * (value as f64 / f64::from(deviation)).powi(2)).exp();
            let total_density = 2.0 * (0..masses.len()).map(get_density).sum::<f64>() - 1.0;
            for (value, &mass) in masses.iter().enumerate() {
                let probability = get_density(value) / total_density * if value == 0 { 1.0 } else { 2.0 };
                let expected = probability * masses.len() as f64 * COLUMN_MASS as f64;
                assert!((mass as f64 - expected).abs() <= 2.0 + 1e-11 * expected, "{deviation}: value {value}");
            }
        }
    }

    /// The expected masses are the floors of the exact ones, from Python's `decimal` module with 120 digits.
    #[test]
    fn the_largest_table_is_within_the_accounted_error() {
        let masses = sum_masses(&GaussianTable::new(70_945, 640));
        let expected: [(usize, u128); 5] = [
            (0, 956_748_350_411_137_022_782_373_720_317_044),
            (1, 1_913_496_700_632_186_292_996_661_680_672_684),
            (70_945, 1_160_594_416_307_681_423_696_534_778_234_868),
            (500_000, 31_337_768_509_760_001_505_041),
            (850_000, 129),
        ];
        for (value, exact_mass) in &expected[1..] {
            assert_eq!(masses[*value], exact_mass + 2, "value {value}");
        }
        // Only the value 0 has too little mass, so its deficit is the statistical distance, apart from the tail.
        let deficit = (expected[0].1 + 1 - masses[0]) as f64;
        assert!(deficit / 2_f64.powi(127) + 2.0 * 2_f64.powi(-120) <= MAX_STATISTICAL_DISTANCE);
        assert!(deficit / masses[0] as f64 <= MAX_RELATIVE_DEFICIT);
    }
}
