//! Names a row's contributors by comparing the row's history with the rounds that each device was in.

use std::ops::RangeInclusive;

use duet_model::{DIMENSION, Vector, add_scaled, dot};
use rayon::prelude::*;

use super::transcript::{Change, Transcript};
use super::{Guess, Outcome};

/// Names of the entries of [`Scores`].
const METHODS: [&str; 3] = ["list intersection", "repeated direction", "repeated bias residual"];
/// Guesses are scored separately by the number of contributors, because chance grows with it.
const STRATA: [(&str, RangeInclusive<usize>); 3] =
    [("1 contributor", 1..=1), ("2 to 9 contributors", 2..=9), ("10 or more contributors", 10..=usize::MAX)];

/// Each method's evidence that a device rates a row.
type Scores = [f32; METHODS.len()];

/// One round of a row's history, relative to the mean of its epoch.
#[derive(Clone)]
struct Evidence {
    /// The log-likelihood ratio of the contributor count, given that one listed device always contributes.
    log_likelihood: f32,
    direction: Vector,
    residual: f32,
}

/// For each change of each tracked row, names the listed device with the highest score.
pub(super) fn name_devices(transcript: &Transcript) -> Vec<Outcome> {
    let schedule = &transcript.plan.schedule;
    let rounds_by_device = transcript.list_rounds_by_device();
    let guesses: Vec<(usize, [Guess; METHODS.len()])> = (transcript.histories.par_iter())
        .filter(|history| !history.is_empty())
        .flat_map_iter(|history| {
            let evidence = collect_evidence(history, schedule.rounds.len(), schedule.rounds_per_epoch as usize);
            let scores: Vec<Scores> = rounds_by_device.iter().map(|rounds| score_device(&evidence, rounds)).collect();
            history.iter().filter(|change| !change.contributors.is_empty()).map(move |change| {
                let list = &schedule.rounds[change.round];
                let guess_device = |method| guess_contributor(change, list, |device| scores[device as usize][method]);
                (change.contributors.len(), std::array::from_fn(guess_device))
            })
        })
        .collect();

    let mut outcomes = Vec::new();
    for (method, method_name) in METHODS.iter().enumerate() {
        for (stratum_name, counts) in &STRATA {
            let stratum = guesses.iter().filter(|(count, _)| counts.contains(count)).map(|(_, all)| all[method]);
            outcomes.push(Outcome::from_guesses(format!("{method_name}, {stratum_name}"), stratum));
        }
    }
    outcomes
}

fn collect_evidence(history: &[Change], round_count: usize, rounds_per_epoch: usize) -> Vec<Evidence> {
    /// The likelihood of a round with no change although a rater is listed. It is not zero, because phones skip rows.
    const SKIP_LIKELIHOOD: f32 = 0.05;
    let unchanged = Evidence { log_likelihood: SKIP_LIKELIHOOD.ln(), direction: [0.0; DIMENSION], residual: 0.0 };
    let get_count = |change: &Change| change.visible_count.max(1) as f32;
    let mut evidence = vec![unchanged; round_count];
    for epoch in history.chunk_by(|left, right| left.round / rounds_per_epoch == right.round / rounds_per_epoch) {
        let mean_count = epoch.iter().map(get_count).sum::<f32>() / rounds_per_epoch as f32;
        // The drift that all raters share identifies nobody. One change alone does not estimate it.
        let weight = if epoch.len() > 1 { 1.0 / epoch.len() as f32 } else { 0.0 };
        let mean_residual = weight * epoch.iter().map(|change| change.residual).sum::<f32>();
        let mut mean_direction = [0.0; DIMENSION];
        epoch.iter().for_each(|change| add_scaled(&mut mean_direction, weight, &change.direction));
        for change in epoch {
            let count = get_count(change);
            // A change is better evidence about each contributor when there are fewer of them.
            evidence[change.round] = Evidence {
                log_likelihood: (SKIP_LIKELIHOOD + count / mean_count).ln(),
                direction: std::array::from_fn(|lane| (change.direction[lane] - mean_direction[lane]) / count.sqrt()),
                residual: (change.residual - mean_residual) / count,
            };
        }
    }
    evidence
}

/// Sums the log-likelihoods of the device's rounds, and the products of the changes over all pairs of them.
fn score_device(evidence: &[Evidence], rounds: &[usize]) -> Scores {
    let mut scores = [0.0; METHODS.len()];
    let (mut direction_sum, mut residual_sum) = ([0.0; DIMENSION], 0.0);
    for &round in rounds {
        let Evidence { log_likelihood, direction, residual } = &evidence[round];
        scores[0] += log_likelihood;
        scores[1] += dot(direction, &direction_sum);
        scores[2] += residual * residual_sum;
        add_scaled(&mut direction_sum, 1.0, direction);
        residual_sum += residual;
    }
    scores
}

/// Guesses uniformly among the devices of `list` with the highest score.
pub(super) fn guess_contributor(change: &Change, list: &[u32], get_score: impl Fn(u32) -> f32) -> Guess {
    let best_score = list.iter().map(|&device| get_score(device)).fold(f32::NEG_INFINITY, f32::max);
    let count_best = |devices: &[u32]| devices.iter().filter(|&&device| get_score(device) == best_score).count() as f64;
    Guess {
        success: count_best(&change.contributors) / count_best(list),
        chance: change.contributors.len() as f64 / list.len() as f64,
    }
}
