//! Names the sender of a singleton update by matching its length with the devices' session counts.
//!
//! The lists show how many sessions each device has had. If a phone's step decayed with its sessions, the length of a
//! singleton update would show the same number.

use duet_model::{Rule, compute_rare_update_norm, compute_step_decay};
use rayon::prelude::*;

use super::Outcome;
use super::naming::guess_contributor;
use super::transcript::{Change, Transcript};

/// For each singleton update, names the listed device whose decayed step best explains its length.
pub(super) fn match_session_counts(transcript: &Transcript) -> Outcome {
    let plan = transcript.plan;
    let mut guesses = Vec::new();
    visit_rounds(transcript, |round, decays| {
        let guess_sender = |update: &Change| {
            let decay = update.norm / compute_rare_update_norm(&plan.settings, update.previous_rater_count);
            let get_score = |device: u32| -(decay - decays[device as usize]).abs();
            guess_contributor(update, &plan.schedule.rounds[round], get_score)
        };
        // Without a step, as when every round holds every device, a length has nothing to be compared with. Under the
        // ranking rule all contributions are equally long.
        if plan.settings.rule != Rule::Ranking && compute_rare_update_norm(&plan.settings, 0) > 0.0 {
            guesses.par_extend(transcript.singleton_updates[round].par_iter().map(guess_sender));
        }
    });
    Outcome::from_guesses("length and session count, 1 contributor".into(), guesses.into_iter())
}

/// Calls `visit` with each round, and the decay that each device's step would have on a row of its first session.
fn visit_rounds(transcript: &Transcript, mut visit: impl FnMut(usize, &[f32])) {
    let device_count = transcript.plan.dataset.ratings.len();
    let (mut session_counts, mut decays) = (vec![0; device_count], vec![1.0; device_count]);
    for (round, devices) in transcript.plan.schedule.rounds.iter().enumerate() {
        visit(round, &decays);
        for &device in devices {
            // The first repeat is a device's third session.
            decays[device as usize] = 1.0 / compute_step_decay(session_counts[device as usize]);
            session_counts[device as usize] += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leakage::MAX_NAMING_ADVANTAGE;
    use crate::{Dataset, GeneratorOptions, PlaintextBackend, Plan, PlanOptions};

    /// Version 0.2.2 divided the step on a rare row by the decay too.
    #[test]
    fn only_a_decaying_step_names_the_sender() {
        let dataset = Dataset::generate(&GeneratorOptions {
            seed: 1,
            user_count: 2_000,
            track_count: 5_000,
            ratings_per_user: 50..=100,
            zipf_exponent: 1.0,
        });
        let options = PlanOptions { epoch_count: 12, max_round_size: 500, ..PlanOptions::default() };
        let plan = Plan::new(dataset, options).unwrap().with_churn();
        let (mut transcript, _) = Transcript::record(PlaintextBackend::new(&plan), |_| {});
        let outcome = match_session_counts(&transcript);
        assert!(outcome.guess_count > 5_000 && outcome.get_advantage() < 1.5, "{outcome:?}");

        let mut decayed_updates = transcript.singleton_updates.clone();
        visit_rounds(&transcript, |round, decays| {
            decayed_updates[round].iter_mut().for_each(|update| update.norm *= decays[update.contributors[0] as usize]);
        });
        transcript.singleton_updates = decayed_updates;
        let outcome = match_session_counts(&transcript);
        assert!(outcome.get_advantage() > MAX_NAMING_ADVANTAGE, "{outcome:?}");
    }
}
