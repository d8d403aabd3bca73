//! Measures what the published sums reveal to one operator.
//!
//! The evaluation trains in plaintext and records what an operator sees: the devices of each round, under
//! stable pseudonyms, and the difference between consecutive versions. It then makes guesses from that
//! record alone, and scores them against the true contributors. `docs/design/privacy.md` describes each method.

mod correlation;
mod length;
mod linking;
mod naming;
mod transcript;

use duet_model::Rule;
use serde::Serialize;

use crate::{PlaintextBackend, Plan, Progress, measure_rmse};
use transcript::Transcript;

/// The highest acceptable share of singleton updates whose nearest neighbor is from the same phone.
pub const MAX_LINKING_RATE: f64 = 0.01;
/// The highest acceptable success rate of naming a device, as a multiple of chance.
pub const MAX_NAMING_ADVANTAGE: f64 = 2.0;
/// The highest acceptable success rate of naming a device's rare tracks, less chance.
pub const MAX_RARE_TRACK_EXCESS: f64 = 0.02;

/// The success of every method on one training run.
#[derive(Clone, Debug, Serialize)]
pub struct LeakageReport {
    /// Test RMSE of the last version, if there are held-out ratings.
    pub test_rmse: Option<f64>,
    /// Number of times that a row had exactly one contributor in a round.
    #[serde(rename = "lone_update_count")]
    pub singleton_update_count: usize,
    /// Guesses that two singleton updates are from the same phone.
    pub linking: Vec<Outcome>,
    /// The same guesses, without those that start from cover. An operator cannot select exactly these, so no limit applies.
    /// They show how much of a low rate in `linking` is due to the number of cover updates.
    pub rated_linking: Vec<Outcome>,
    /// Guesses that a listed device contributed to a row.
    pub naming: Vec<Outcome>,
    /// Guesses of ten rare tracks for a device, from all of its rounds. Only the ranking rule has them.
    pub rare_tracks: Vec<Outcome>,
}

/// The score of one method.
#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    /// What the operator did.
    pub method: String,
    /// Number of guesses.
    pub guess_count: u64,
    /// The share of guesses that were right.
    pub success_rate: f64,
    /// The success rate of guessing uniformly among the same candidates.
    pub chance_rate: f64,
}

/// Trains `plan` in plaintext and runs every method.
pub fn evaluate_leakage(plan: &Plan, report_progress: impl FnMut(Progress)) -> LeakageReport {
    evaluate_backend_leakage(PlaintextBackend::new(plan), report_progress)
}

/// Does the same as [`evaluate_leakage`] on a `backend` that has not run a round.
pub fn evaluate_backend_leakage(backend: PlaintextBackend, report_progress: impl FnMut(Progress)) -> LeakageReport {
    let plan = backend.plan;
    let (transcript, rows) = Transcript::record(backend, report_progress);
    let mut naming = naming::name_devices(&transcript);
    let (linked, named) = linking::link_across_rounds(&transcript);
    naming.extend([named, length::match_session_counts(&transcript)]);
    let links = linking::link_within_rounds(&transcript).into_iter().chain([linked]);
    let (mut linking, mut rated_linking) = links.map(|outcome| (outcome.all, outcome.rated)).unzip();
    let mut rare_tracks =
        if plan.settings.rule == Rule::Ranking { correlation::name_rare_tracks(&transcript) } else { Vec::new() };
    for outcomes in [&mut linking, &mut rated_linking, &mut naming, &mut rare_tracks] {
        outcomes.retain(|outcome| outcome.guess_count > 0);
    }
    LeakageReport {
        test_rmse: measure_rmse(&plan.dataset, &plan.settings, &rows),
        singleton_update_count: transcript.singleton_update_count,
        linking,
        rated_linking,
        naming,
        rare_tracks,
    }
}

impl LeakageReport {
    /// Returns the highest success rate of a linking method.
    pub fn get_max_linking_rate(&self) -> f64 {
        self.linking.iter().map(|outcome| outcome.success_rate).fold(0.0, f64::max)
    }

    /// Returns the highest advantage of a naming method.
    pub fn get_max_naming_advantage(&self) -> f64 {
        self.naming.iter().map(Outcome::get_advantage).fold(0.0, f64::max)
    }

    /// Returns the most by which a method names rare tracks more often than chance.
    pub fn get_max_rare_track_excess(&self) -> f64 {
        self.rare_tracks.iter().map(Outcome::get_excess).fold(0.0, f64::max)
    }
}

impl Outcome {
    /// Returns the success rate as a multiple of chance, or 1 if no guess could be right.
    pub fn get_advantage(&self) -> f64 {
        if self.chance_rate > 0.0 { self.success_rate / self.chance_rate } else { 1.0 }
    }

    fn get_excess(&self) -> f64 {
        self.success_rate - self.chance_rate
    }

    fn from_guesses(method: String, guesses: impl Iterator<Item = Guess>) -> Self {
        let (mut guess_count, mut successes, mut chances) = (0, 0.0, 0.0);
        for guess in guesses {
            guess_count += 1;
            successes += guess.success;
            chances += guess.chance;
        }
        let divisor = guess_count.max(1) as f64;
        Self { method, guess_count, success_rate: successes / divisor, chance_rate: chances / divisor }
    }
}

/// The probability that one guess is right, and that a uniform guess is.
#[derive(Clone, Copy)]
struct Guess {
    success: f64,
    chance: f64,
}
