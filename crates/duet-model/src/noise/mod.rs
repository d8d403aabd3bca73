//! Operator-side noise of the differential-privacy mode.

mod table;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use rand::rngs::ChaCha12Rng;
use rand::{Rng, SeedableRng};

use self::table::GaussianTable;
use crate::differential_privacy::{NOISY_LANE_COUNT, SENSITIVITIES};
use crate::row::{BIAS_LANE, COUNT_LANE};
use crate::{LANE_COUNT, NoiseSettings, Row};

/// One operator's discrete Gaussian noise for one round. It holds a secret, so it has no `Debug` output.
#[derive(Clone)]
pub struct NoiseSampler {
    seed: [u8; 32],
    /// The distributions of the embedding lanes, the bias lane and the count lane.
    tables: [Arc<GaussianTable>; 3],
}

impl NoiseSampler {
    /// Returns the sampler for validated `settings`. `seed` must be secret, and distinct for each operator and round.
    ///
    /// The first call for a `noise_multiplier` builds tables of at most 25 MiB, which the process then keeps.
    pub fn new(settings: &NoiseSettings, seed: [u8; 32]) -> Self {
        let deviations = settings.compute_deviations();
        // Rounding a deviation up only adds noise.
        let get_table = |group: usize| load_table(deviations[group].ceil() as u32, SENSITIVITIES[group].ceil() as u32);
        Self { seed, tables: std::array::from_fn(get_table) }
    }

    /// Returns the noise of one row, which depends only on the settings, the seed and `row_index`, on every platform.
    /// The lanes that phones do not write in this mode are zero.
    pub fn sample_row(&self, row_index: u32) -> Row {
        let mut rng = ChaCha12Rng::from_seed(self.seed);
        rng.set_stream(row_index.into());
        let mut random_bytes = [[0; size_of::<u128>()]; NOISY_LANE_COUNT];
        rng.fill_bytes(random_bytes.as_flattened_mut());
        let [embedding_table, bias_table, count_table] = &self.tables;
        let mut row = [0; LANE_COUNT];
        for (lane, bytes) in random_bytes.into_iter().enumerate() {
            let table = match lane {
                BIAS_LANE => bias_table,
                COUNT_LANE => count_table,
                _ => embedding_table,
            };
            row[lane] = table.get_sample(u128::from_le_bytes(bytes));
        }
        row
    }

    /// Adds its noise to each of `rows`, whose indices start at `first_row`.
    pub fn add_to_rows(&self, first_row: u32, rows: &mut [Row]) {
        for (row, row_index) in rows.iter_mut().zip(first_row..) {
            for (sum, noise) in row.iter_mut().zip(self.sample_row(row_index)) {
                *sum = sum.wrapping_add(noise);
            }
        }
    }
}

/// Returns the process's table for these arguments, and builds it on first use.
fn load_table(deviation: u32, sensitivity: u32) -> Arc<GaussianTable> {
    static TABLES: Mutex<BTreeMap<(u32, u32), Arc<GaussianTable>>> = Mutex::new(BTreeMap::new());
    let mut tables = TABLES.lock().unwrap_or_else(PoisonError::into_inner);
    tables.entry((deviation, sensitivity)).or_insert_with(|| GaussianTable::new(deviation, sensitivity).into()).clone()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SETTINGS: NoiseSettings = NoiseSettings { noise_multiplier: 2.0, max_session_count: 1 };

    fn sample_rows(seed: u8, row_count: u32) -> Vec<Row> {
        let sampler = NoiseSampler::new(&SETTINGS, [seed; 32]);
        (0..row_count).map(|row_index| sampler.sample_row(row_index)).collect()
    }

    #[test]
    fn noise_depends_only_on_the_seed_and_the_row_index() {
        let noise = sample_rows(1, 4);
        assert_ne!(noise, sample_rows(2, 4));
        let mut rows = [[i32::MAX; LANE_COUNT]; 2];
        NoiseSampler::new(&SETTINGS, [1; 32]).add_to_rows(2, &mut rows);
        assert_eq!(rows, [2, 3].map(|index| noise[index].map(|lane| lane.wrapping_add(i32::MAX))));
        assert!(noise.iter().all(|row| row[NOISY_LANE_COUNT..] == [0, 0]));
    }

    /// A worker that is upgraded during a round must release the same noise as its predecessor: two different draws
    /// could be averaged. So an update of `rand` that changes this answer must not be taken.
    #[test]
    fn noise_matches_a_known_answer() {
        let bytes: Vec<u8> = sample_rows(1, 20).as_flattened().iter().flat_map(|lane| lane.to_le_bytes()).collect();
        assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "e87ba05f930ca776");
    }

    /// A chi-squared test over bins of about an eighth of a deviation. The outermost bins hold the tails.
    #[test]
    fn each_lane_group_has_its_distribution() {
        const MAX_BIN: i32 = 28;
        let rows = sample_rows(3, 100_000);
        let groups = [0..BIAS_LANE, BIAS_LANE..COUNT_LANE, COUNT_LANE..NOISY_LANE_COUNT];
        for (lanes, deviation) in groups.into_iter().zip(SETTINGS.compute_deviations().map(f64::ceil)) {
            let get_bin =
                |value: i32| (value.div_euclid(deviation as i32 / 8).clamp(-MAX_BIN, MAX_BIN) + MAX_BIN) as usize;
            let [mut expected, mut actual] = [[0.0; 2 * MAX_BIN as usize + 1]; 2];
            let scale = (rows.len() * lanes.len()) as f64 / (deviation * std::f64::consts::TAU.sqrt());
            for value in -10 * deviation as i32..=10 * deviation as i32 {
                expected[get_bin(value)] += scale * (-0.5 * (f64::from(value) / deviation).powi(2)).exp();
            }
            rows.iter().flat_map(|row| &row[lanes.clone()]).for_each(|&value| actual[get_bin(value)] += 1.0);
            let statistic: f64 =
                expected.iter().zip(actual).map(|(expected, actual)| (actual - expected).powi(2) / expected).sum();
            // With 56 degrees of freedom, a correct sampler exceeds 105 with a probability of 10^-4.
            assert!(statistic < 105.0, "lanes {lanes:?}: {statistic}");
        }
    }

    #[test]
    fn lanes_and_rows_are_uncorrelated() {
        let values: Vec<f64> = sample_rows(4, 4_000).as_flattened().iter().map(|&lane| lane.into()).collect();
        let correlate = |lag: usize| values.iter().zip(&values[lag..]).map(|(left, right)| left * right).sum::<f64>();
        for lag in 1..=2 * LANE_COUNT {
            let correlation = correlate(lag) / correlate(0);
            assert!(correlation.abs() < 5.0 / (values.len() as f64).sqrt(), "lag={lag}: {correlation}");
        }
    }
}
