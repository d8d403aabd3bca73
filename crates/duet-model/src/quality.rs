//! The quality signal as the operators see it: the sums of the phones' reports, and the trend of the hit rate.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::row::{ACTIVITY_LANE, COUNT_LANE, Row};

/// The probability that a phone reports the opposite of its result. One report thus has an epsilon of ln 3.
pub(crate) const FLIP_PROBABILITY: f64 = 0.25;
/// A trend covers this many versions, which is 10 epochs of 200 rounds.
pub const TREND_VERSION_COUNT: usize = 2_000;
/// The most windows of a trend.
const MAX_WINDOW_COUNT: u64 = 100;
/// A window of this many reports has a standard error of at most 0.045.
const MIN_WINDOW_REPORT_COUNT: u64 = 500;
/// The standard errors of each window that a drop excludes.
const DROP_MARGIN: f64 = 3.0;
/// A drop also compares groups of windows, which show a small fall that lasts.
const GROUP_SIZES: [usize; 3] = [1, 4, 16];

/// The sum of the reports in one round.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct QualityCounts {
    /// The number of reports.
    pub report_count: u32,
    /// The reports of a hit, after randomized response.
    pub hit_count: u32,
}

/// The estimated share of hits in consecutive rounds.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct QualityWindow {
    /// The version that the last of those rounds produced.
    pub version: u64,
    /// The number of reports.
    pub report_count: u64,
    /// The estimate, between 0 and 1.
    pub hit_rate: f64,
    /// An upper bound on the estimate's standard error.
    pub standard_error: f64,
}

/// The hit rate of the latest rounds, in windows of about equally many reports.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(transparent)]
pub struct QualityTrend {
    /// The oldest window first.
    pub windows: Vec<QualityWindow>,
}

impl QualityCounts {
    /// Reads the quality row's `sum` of `upload_count` uploads. Returns `None` if it has no report.
    pub(crate) fn from_sum(sum: &Row, upload_count: u32) -> Option<Self> {
        // An admitted upload can hold counts that no phone sends, negative ones included.
        let report_count = sum[ACTIVITY_LANE].max(0).cast_unsigned().min(upload_count);
        let hit_count = sum[COUNT_LANE].max(0).cast_unsigned().min(report_count);
        (report_count > 0).then_some(Self { report_count, hit_count })
    }
}

impl QualityWindow {
    /// Pools `rounds`, each with the version that it produced. Returns `None` if they have no report.
    pub fn from_rounds(rounds: &[(u64, QualityCounts)]) -> Option<Self> {
        let (version, report_count) = (rounds.last()?.0, count_reports(rounds));
        let hit_count: u64 = rounds.iter().map(|(_, counts)| u64::from(counts.hit_count)).sum();
        let slope = 1.0 - 2.0 * FLIP_PROBABILITY;
        (report_count > 0).then(|| Self {
            version,
            report_count,
            hit_rate: ((hit_count as f64 / report_count as f64 - FLIP_PROBABILITY) / slope).clamp(0.0, 1.0),
            standard_error: 0.5 / slope / (report_count as f64).sqrt(),
        })
    }
}

impl QualityTrend {
    /// Divides `rounds`, which ascend by the version that each produced, into windows from the last one back. The oldest
    /// rounds are omitted if they do not fill a window, unless it is the only one.
    pub fn from_rounds(mut rounds: &[(u64, QualityCounts)]) -> Self {
        let min_report_count = count_reports(rounds).div_ceil(MAX_WINDOW_COUNT).max(MIN_WINDOW_REPORT_COUNT);
        let mut windows = Vec::new();
        let find_window_start = |rounds: &[(u64, QualityCounts)]| {
            let mut report_count = 0;
            rounds.iter().rposition(|(_, counts)| {
                report_count += u64::from(counts.report_count);
                report_count >= min_report_count
            })
        };
        while let Some(start) = find_window_start(rounds) {
            windows.extend(QualityWindow::from_rounds(&rounds[start..]));
            rounds = &rounds[..start];
        }
        if windows.is_empty() {
            windows.extend(QualityWindow::from_rounds(rounds));
        }
        windows.reverse();
        Self { windows }
    }

    /// Returns how far the latest hit rate is below the best earlier one, beyond what the noise of both explains.
    pub fn compute_drop(&self) -> f64 {
        let compute_bound = |group: &[QualityWindow], error_count: f64| {
            let hit_rate: f64 = group.iter().map(|window| window.hit_rate).sum();
            let variance: f64 = group.iter().map(|window| window.standard_error.powi(2)).sum();
            (hit_rate + error_count * variance.sqrt()) / group.len() as f64
        };
        let drops = GROUP_SIZES.into_iter().filter_map(|latest_size| {
            let (earlier, latest) = self.windows.split_at(self.windows.len().checked_sub(latest_size)?);
            let groups = GROUP_SIZES.into_iter().flat_map(|size| earlier.rchunks_exact(size));
            let best_bound = groups.map(|group| compute_bound(group, -DROP_MARGIN)).fold(0.0, f64::max);
            Some(best_bound - compute_bound(latest, DROP_MARGIN))
        });
        drops.fold(0.0, f64::max)
    }
}

fn count_reports(rounds: &[(u64, QualityCounts)]) -> u64 {
    rounds.iter().map(|(_, counts)| u64::from(counts.report_count)).sum()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::SeedableRng;
    use rand::rngs::ChaCha12Rng;
    use rand_distr::{Binomial, Distribution};

    use super::*;

    fn sample_trend(seed: u64, report_count: u32, hit_rates: impl Iterator<Item = f64>) -> QualityTrend {
        let mut rng = ChaCha12Rng::seed_from_u64(seed);
        let sample_round = |hit_rate: f64| {
            let probability = hit_rate * (1.0 - FLIP_PROBABILITY) + (1.0 - hit_rate) * FLIP_PROBABILITY;
            let hit_count = Binomial::new(report_count.into(), probability).unwrap().sample(&mut rng) as u32;
            QualityCounts { report_count, hit_count }
        };
        QualityTrend::from_rounds(&Vec::from_iter((1..).zip(hit_rates.map(sample_round))))
    }

    #[test]
    fn a_steady_rate_is_estimated_without_bias_and_has_no_drop() {
        for (seed, report_count) in (0..60).zip([30, 300, 4_000].into_iter().cycle()) {
            let trend = sample_trend(seed, report_count, std::iter::repeat_n(0.6, TREND_VERSION_COUNT));
            let mean = trend.windows.iter().map(|window| window.hit_rate).sum::<f64>() / trend.windows.len() as f64;
            assert!((mean - 0.6).abs() < 0.015 && trend.compute_drop() < 0.03, "seed {seed}: {trend:?}");
        }
    }

    #[test]
    fn a_fall_is_a_drop_and_a_rise_is_none() {
        let sample_step = |before, after| {
            sample_trend(1, 4_000, (0..1_000).map(|round| if round < 990 { before } else { after })).compute_drop()
        };
        let drop = sample_step(0.7, 0.5);
        assert!((drop - 0.2).abs() < 0.025, "{drop}");
        assert_eq!(sample_step(0.5, 0.7), 0.0);
    }

    #[test]
    fn impossible_sums_are_clamped() {
        let read_sum = |hit_count, report_count| {
            let mut sum = [0; _];
            (sum[COUNT_LANE], sum[ACTIVITY_LANE]) = (hit_count, report_count);
            QualityCounts::from_sum(&sum, 10).map(|counts| (counts.hit_count, counts.report_count))
        };
        assert_eq!(
            [read_sum(3, 7), read_sum(-29, 7), read_sum(29, 22), read_sum(3, -1), read_sum(0, 0)],
            [Some((3, 7)), Some((0, 7)), Some((10, 10)), None, None]
        );
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn windows_cover_the_latest_rounds_without_gaps(sizes in prop::collection::vec(1..3_000_u32, 1..400)) {
            let counts = sizes.iter().map(|&report_count| QualityCounts { report_count, hit_count: report_count / 2 });
            let rounds = Vec::from_iter((0..).zip(counts));
            let QualityTrend { windows } = QualityTrend::from_rounds(&rounds);
            prop_assert!((1..=MAX_WINDOW_COUNT as usize).contains(&windows.len()));
            prop_assert_eq!(windows[windows.len() - 1].version as usize, rounds.len() - 1);
            for pair in windows.windows(2) {
                let expected = count_reports(&rounds[pair[0].version as usize + 1..=pair[1].version as usize]);
                prop_assert!(pair[1].report_count == expected && expected >= MIN_WINDOW_REPORT_COUNT);
            }
        }
    }
}
