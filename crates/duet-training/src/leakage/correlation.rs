//! Names a device's rare tracks by correlating the rounds that it was in with the rows that changed in them.

use std::collections::BTreeMap;

use duet_model::{DIMENSION, Vector, add_scaled, dot};
use rand::seq::IndexedRandom;
use rayon::prelude::*;

use super::transcript::Transcript;
use super::{Guess, Outcome};
use crate::plan::derive_rng;

/// The tracks that are named for each device.
const NAMED_TRACK_COUNT: usize = 10;
/// The devices of each group. A rate of 1% is then measured to about 0.1%.
const MAX_DEVICE_COUNT: usize = 1_000;
/// A track is rare if at most this share of the devices have contributed to it.
const MAX_RARE_SHARE: f64 = 0.02;
const METHODS: [&str; 2] = ["counts", "directions"];

/// What the operator derives once from all rounds.
struct Analysis<'a> {
    transcript: &'a Transcript<'a>,
    /// Each rare row's share of all contributions to rare rows, or 0 for another row.
    rare_shares: Vec<f32>,
    /// For each round, the sum of the directions of its singleton updates, less that of as many average ones.
    direction_sums: Vec<Vector>,
}

/// Returns an outcome for each method and each group of devices: those of the first epoch, and those that join later.
///
/// A guess is right if the device has rated the track. Chance is the share of all devices that have.
pub(super) fn name_rare_tracks(transcript: &Transcript) -> Vec<Outcome> {
    let (plan, analysis) = (transcript.plan, Analysis::new(transcript));
    let mut rater_counts = vec![0; plan.get_row_count() as usize];
    plan.dataset.ratings.iter().flatten().for_each(|rating| rater_counts[rating.row as usize] += 1);
    let rounds_by_device = transcript.list_rounds_by_device();
    let mut outcomes = Vec::new();
    for (group_name, is_late) in [("first-epoch devices", false), ("later devices", true)] {
        let is_member = |&device: &usize| {
            let first_round = rounds_by_device[device].first();
            first_round.is_some_and(|&round| (round >= plan.schedule.rounds_per_epoch as usize) == is_late)
        };
        let members = Vec::from_iter((0..rounds_by_device.len()).filter(is_member));
        let devices = Vec::from_iter(members.sample(&mut derive_rng(plan.seed, "devices", [0, 0]), MAX_DEVICE_COUNT));
        let named_rows: Vec<_> =
            devices.par_iter().map(|&&device| analysis.name_rows(&rounds_by_device[device])).collect();
        for (method, method_name) in METHODS.iter().enumerate() {
            let guesses = devices.iter().zip(&named_rows).flat_map(|(&&device, rows)| {
                let (ratings, rater_counts) = (&plan.dataset.ratings[device], &rater_counts);
                rows[method].iter().map(move |row| Guess {
                    success: ratings.binary_search_by_key(row, |rating| rating.row).is_ok().into(),
                    chance: f64::from(rater_counts[*row as usize]) / plan.dataset.ratings.len() as f64,
                })
            });
            outcomes.push(Outcome::from_guesses(format!("by {method_name}, {group_name}"), guesses));
        }
    }
    outcomes
}

impl<'a> Analysis<'a> {
    fn new(transcript: &'a Transcript<'a>) -> Self {
        let plan = transcript.plan;
        let mut totals = vec![0; plan.get_row_count() as usize];
        transcript.contribution_counts.iter().flatten().for_each(|&(row, count)| totals[row as usize] += count);
        let max_total = MAX_RARE_SHARE * plan.dataset.ratings.len() as f64;
        totals.iter_mut().filter(|total| f64::from(**total) > max_total).for_each(|total| *total = 0);
        let rare_total = totals.iter().map(|&total| u64::from(total)).sum::<u64>().max(1) as f32;

        let updates = &transcript.singleton_updates;
        let (update_count, mut mean) = (updates.iter().map(Vec::len).sum::<usize>(), [0.0; DIMENSION]);
        updates.iter().flatten().for_each(|update| add_scaled(&mut mean, 1.0 / update_count as f32, &update.direction));
        let direction_sums = updates.iter().map(|updates| {
            let mut sum = mean.map(|value| -value * updates.len() as f32);
            updates.iter().for_each(|update| add_scaled(&mut sum, 1.0, &update.direction));
            sum
        });
        let rare_shares = totals.iter().map(|&total| total as f32 / rare_total).collect();
        Self { transcript, rare_shares, direction_sums: direction_sums.collect() }
    }

    /// Returns each method's best rows for the device that was in `rounds`.
    fn name_rows(&self, rounds: &[usize]) -> [Vec<u32>; METHODS.len()] {
        // The device's signals have a common direction, which is what remains in the sum over its rounds.
        let mut taste = [0.0; DIMENSION];
        rounds.iter().for_each(|&round| add_scaled(&mut taste, 1.0, &self.direction_sums[round]));
        let (mut count_scores, mut direction_scores) = (BTreeMap::new(), BTreeMap::new());
        let is_rare = |row: u32| self.rare_shares[row as usize] > 0.0;
        for &round in rounds {
            // A contribution is the device's with a probability that is inverse to the number in the round.
            let counts = self.transcript.contribution_counts[round].iter().filter(|(row, _)| is_rare(*row));
            let round_total = counts.clone().map(|&(_, count)| count).sum::<u32>() as f32;
            counts.for_each(|&(row, count)| *count_scores.entry(row).or_insert(0.0) += count as f32 / round_total);
            for update in self.transcript.singleton_updates[round].iter().filter(|update| is_rare(update.row)) {
                let evidence = dot(&update.direction, &taste) - dot(&update.direction, &update.direction);
                *direction_scores.entry(update.row).or_insert(0.0) += evidence / round_total;
            }
        }
        for (row, score) in &mut count_scores {
            let expected = self.rare_shares[*row as usize] * rounds.len() as f32;
            *score = (*score - expected) / expected.sqrt();
        }
        [count_scores, direction_scores].map(|scores| {
            let mut scores = Vec::from_iter(scores);
            scores.sort_by(|left, right| right.1.total_cmp(&left.1));
            scores.into_iter().take(NAMED_TRACK_COUNT).map(|(row, _)| row).collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use duet_model::Rule;

    use super::*;
    use crate::leakage::MAX_RARE_TRACK_EXCESS;
    use crate::{Dataset, GeneratorOptions, PlaintextBackend, Plan, PlanOptions};

    /// The same analysis must succeed on a transcript in which each device repeats ten of its rare rows.
    #[test]
    fn only_repeated_rows_name_rare_tracks() {
        let dataset = Dataset::generate(&GeneratorOptions {
            seed: 1,
            user_count: 4_000,
            track_count: 20_000,
            ratings_per_user: 30..=60,
            zipf_exponent: 0.7,
        });
        let options = PlanOptions { epoch_count: 12, max_round_size: 200, rule: Rule::Ranking, ..Default::default() };
        let plan = Plan::new(dataset, options).unwrap();
        let (mut transcript, _) = Transcript::record(PlaintextBackend::new(&plan), |_| {});
        let measure_excess =
            |transcript: &Transcript| name_rare_tracks(transcript).iter().map(Outcome::get_excess).fold(0.0, f64::max);
        assert!(measure_excess(&transcript) < MAX_RARE_TRACK_EXCESS, "{:?}", name_rare_tracks(&transcript));

        for (counts, devices) in transcript.contribution_counts.iter_mut().zip(&plan.schedule.rounds) {
            let libraries = devices.iter().map(|&device| &plan.dataset.ratings[device as usize]);
            counts.extend(libraries.flat_map(|ratings| ratings.iter().rev().take(10)).map(|rating| (rating.row, 1)));
        }
        assert!(measure_excess(&transcript) > 0.2, "{:?}", name_rare_tracks(&transcript));
    }
}
