//! Operator-side noise of the differential-privacy mode.

use prio::dp::Rational;
use prio::dp::distributions::DiscreteGaussian;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

use crate::row::{BIAS_LANE, COUNT_LANE};
use crate::{NoiseSettings, Row};

/// Adds one operator's discrete Gaussian noise to every lane that phones write. The noise is a function of
/// `seed`, which must be secret and distinct for each operator, round and shard.
pub fn add_noise(settings: &NoiseSettings, seed: [u8; 32], rows: &mut [Row]) {
    let mut rng = ChaCha12Rng::from_seed(seed);
    let [embedding, bias, count] = settings.compute_deviations().map(|deviation| {
        // Rounding up only adds noise.
        let deviation = Rational::from_unsigned(deviation.ceil() as u64, 1);
        deviation.and_then(DiscreteGaussian::new).expect("the denominator is not zero")
    });
    for row in rows {
        for (lane, sum) in row[..=COUNT_LANE].iter_mut().enumerate() {
            let distribution = match lane {
                BIAS_LANE => &bias,
                COUNT_LANE => &count,
                _ => &embedding,
            };
            let noise = i32::try_from(rng.sample(distribution)).expect("2^31 is over 10,000 validated deviations");
            *sum = sum.wrapping_add(noise);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LANE_COUNT;

    const SETTINGS: NoiseSettings = NoiseSettings { noise_multiplier: 2.0, max_session_count: 1 };

    fn sample_rows(seed: u8, row_count: usize, start: i32) -> Vec<Row> {
        let mut rows = vec![[start; LANE_COUNT]; row_count];
        add_noise(&SETTINGS, [seed; 32], &mut rows);
        rows
    }

    #[test]
    fn noise_depends_only_on_the_seed() {
        let noise = sample_rows(1, 4, 0);
        assert_ne!(noise, sample_rows(2, 4, 0));
        let expected: Vec<Row> = noise.iter().map(|row| row.map(|lane| lane.wrapping_add(i32::MAX))).collect();
        assert_eq!(sample_rows(1, 4, i32::MAX), expected);
    }

    /// A worker that is upgraded during a round must release the same noise as its predecessor: two different draws
    /// could be averaged. So an update of `prio` or `rand` that changes this answer must not be taken.
    #[test]
    fn noise_matches_a_known_answer() {
        let bytes: Vec<u8> = sample_rows(1, 20, 0).as_flattened().iter().flat_map(|lane| lane.to_le_bytes()).collect();
        assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "7cc91fad6873e71d");
    }

    #[test]
    fn each_lane_has_its_deviation() {
        let rows = sample_rows(3, 600, 0);
        for (lane, expected) in [0, BIAS_LANE, COUNT_LANE].into_iter().zip(SETTINGS.compute_deviations()) {
            let actual = (rows.iter().map(|row| f64::from(row[lane]).powi(2)).sum::<f64>() / 600.0).sqrt();
            assert!((actual / expected - 1.0).abs() < 0.1, "lane {lane}: {actual}, expected {expected}");
        }
    }
}
