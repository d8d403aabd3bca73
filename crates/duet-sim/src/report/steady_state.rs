//! The figures of the rounds in the middle of a run.

use serde::Serialize;

use super::{Percentiles, RoundReport, RoundSamples};
use crate::history::History;

/// The first two rounds have no history of widths, so they are published late. A rate that started at such a publication
/// would be too high.
const WARMUP_ROUND_COUNT: usize = 3;

/// The rounds after the first three and before the last full one, which is published on an idle cluster. Rates are taken
/// between the publication that precedes these rounds and their last.
#[derive(Clone, Debug, Serialize)]
pub struct SteadyState {
    /// The number of rounds.
    pub round_count: usize,
    /// The mean time from one publication to the next.
    pub round_seconds: f64,
    /// Their updates, divided by the time.
    pub updates_per_second: f64,
    /// Their updates, divided by the CPU time of all servers. Only a local cluster is measured.
    pub updates_per_server_cpu_second: Option<f64>,
    /// The CPU time of the simulator itself, divided by their updates.
    pub simulator_cpu_ms_per_update: Option<f64>,
    /// The fetches that ended while one of them was open.
    pub fetch_ms: Percentiles,
    /// The uploads that they hold.
    pub upload_ms: Percentiles,
    /// The time from each one's seal to its publication.
    pub seal_to_publish_ms: Percentiles,
    /// The fetch attempts that were refused while one of them was open.
    pub refused_fetch_count: usize,
    /// The upload attempts that were refused while one of them was open.
    pub refused_upload_count: usize,
}

impl SteadyState {
    /// Returns `None` if the run is too short. `samples[i]` belongs to `rounds[i]`.
    pub(super) fn new(
        rounds: &[RoundReport],
        samples: &[RoundSamples],
        history: &History,
        round_size: usize,
    ) -> Option<Self> {
        let indices = WARMUP_ROUND_COUNT..rounds.iter().rposition(|round| round.update_count >= round_size)?;
        let (steady_rounds, samples) = (rounds.get(indices.clone())?, &samples[indices]);
        let (previous, last) = (&rounds[WARMUP_ROUND_COUNT - 1], steady_rounds.last()?);
        let seconds = Some(last.published_seconds? - previous.published_seconds?).filter(|seconds| *seconds > 0.0)?;
        let update_count = steady_rounds.iter().map(|round| round.update_count as f64).sum::<f64>();
        let get_cpu_sample = |round: &RoundReport| history.cpu_samples.get(&round.round.get_output_version());
        let cpu_samples = get_cpu_sample(previous).zip(get_cpu_sample(last));
        Some(Self {
            round_count: steady_rounds.len(),
            round_seconds: seconds / steady_rounds.len() as f64,
            updates_per_second: update_count / seconds,
            updates_per_server_cpu_second: cpu_samples
                .map(|(start, end)| update_count / (end.server_seconds - start.server_seconds)),
            simulator_cpu_ms_per_update: cpu_samples
                .map(|(start, end)| (end.simulator_seconds - start.simulator_seconds) * 1e3 / update_count),
            fetch_ms: Percentiles::new(samples.iter().flat_map(|samples| samples.fetches_us.iter().copied())),
            upload_ms: Percentiles::new(samples.iter().flat_map(|samples| samples.uploads_us.iter().copied())),
            seal_to_publish_ms: Percentiles::new(samples.iter().filter_map(|samples| samples.seal_to_publish_us)),
            refused_fetch_count: steady_rounds.iter().map(|round| round.refused_fetch_count).sum(),
            refused_upload_count: steady_rounds.iter().map(|round| round.refused_upload_count).sum(),
        })
    }
}

#[cfg(test)]
mod tests {
    use duet_protocol::Round;

    use super::*;
    use crate::history::CpuSample;

    /// Round N is published at N^2 seconds, when the servers have used 4 times and the simulator half that time.
    fn measure_rounds(update_counts: &[usize]) -> Option<SteadyState> {
        let mut history = History::default();
        let (mut rounds, mut samples) = (Vec::new(), Vec::new());
        for (round, &update_count) in (0..).map(Round).zip(update_counts) {
            let seconds = round.0.pow(2) as f64;
            let cpu_sample = CpuSample { server_seconds: 4.0 * seconds, simulator_seconds: seconds / 2.0 };
            history.cpu_samples.insert(round.get_output_version(), cpu_sample);
            samples.push(RoundSamples { uploads_us: vec![round.0 * 1000], ..RoundSamples::default() });
            rounds.push(RoundReport {
                round,
                update_count,
                open_seconds: 0.0,
                sealed_seconds: 0.0,
                published_seconds: Some(seconds),
                seal_to_publish_seconds: None,
                server_cpu_seconds: None,
                fetch_ms: Percentiles::new([]),
                upload_ms: Percentiles::new([]),
                refused_fetch_count: round.0 as usize,
                refused_upload_count: 1,
            });
        }
        SteadyState::new(&rounds, &samples, &history, 100)
    }

    #[test]
    fn the_first_three_rounds_the_last_full_round_and_a_short_round_are_excluded() {
        for update_counts in [&[100; 6][..], &[100, 100, 100, 100, 100, 100, 7]] {
            let state = measure_rounds(update_counts).unwrap();
            assert_eq!((state.round_count, state.updates_per_second), (2, 200.0 / 12.0));
            assert_eq!(
                (state.updates_per_server_cpu_second, state.simulator_cpu_ms_per_update),
                (Some(200.0 / 48.0), Some(30.0))
            );
            assert_eq!((state.upload_ms.p50, state.upload_ms.max), (3.0, 4.0));
            assert_eq!((state.round_seconds, state.refused_fetch_count, state.refused_upload_count), (6.0, 7, 2));
        }
        assert!((0..=4).all(|round_count| measure_rounds(&vec![100; round_count]).is_none()));
    }
}
