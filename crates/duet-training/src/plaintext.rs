//! The phones' rule with the updates summed in memory, and no cluster.

use std::collections::{HashSet, VecDeque};
use std::convert::Infallible;
use std::ops::Range;

use duet_model::{
    DEFAULT_MAX_STALENESS, Findings, Gram, GramSums, LibraryPhase, NoiseSampler, Participation, QualityCounts, Row,
    RowAssignment, Rule, SessionInput, Settings, Update, generate_initial_rows, select_rows, train,
};
use duet_protocol::{ParameterOptions, Parameters};
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use crate::admission::{Admission, Device, UnlistedCounts};
use crate::guarded_model::{GuardedModel, RoundTotal, add_update};
use crate::{Backend, CurvePoint, LibrarySchedule, Plan, Progress, run_training};

/// Number of updates held in memory at once: at most 84 MB.
const BATCH_SIZE: usize = 1024;

type UploadRows = Vec<(u32, Row)>;

/// Executes a plan in this process.
#[derive(Clone)]
pub struct PlaintextBackend<'a> {
    pub(crate) plan: &'a Plan,
    /// The settings that have replaced those of the plan.
    changed_settings: Option<Settings>,
    /// The users for whom the phase is open, if they have replaced `library_schedule`.
    library_users: Option<HashSet<u32>>,
    participations: Vec<Participation>,
    /// The latest version first, followed by up to `max_staleness` older ones.
    versions: VecDeque<GuardedModel>,
    /// The Gram matrix of each of `versions`.
    grams: VecDeque<Option<Gram>>,
    /// The sums behind the first of `grams`, unless the settings or the rows have been replaced since.
    gram_sums: Option<GramSums>,
    /// The rows of the version that was dropped last. Reusing their memory saves a round's page faults.
    spare_rows: Vec<Row>,
    max_staleness: usize,
    /// The uploads that precede those of the next round's users. One without a device gets no check.
    added_uploads: Vec<(Option<Device>, UploadRows)>,
    admission: Admission,
    library_schedule: LibrarySchedule,
    options: ParameterOptions,
    /// The reports of each round that has any, with the version that it produced.
    quality_counts: Vec<(u64, QualityCounts)>,
    /// Seeds the operators' noise. Whoever knows its seed can subtract that noise, so it is independent of the plan.
    noise_seed: [u8; 32],
}

impl<'a> PlaintextBackend<'a> {
    /// Starts at version 0. Every phone trains on the latest version.
    pub fn new(plan: &'a Plan) -> Self {
        let rows = plan.initial_rows.clone().unwrap_or_else(|| {
            let mut rows = vec![[0; _]; plan.get_row_count() as usize];
            generate_initial_rows(&plan.settings, plan.seed, 0, &mut rows);
            rows
        });
        let participations = vec![Participation::default(); plan.dataset.ratings.len()];
        Self {
            plan,
            changed_settings: None,
            library_users: None,
            participations,
            versions: [GuardedModel::new(rows)].into(),
            grams: [None].into(),
            gram_sums: None,
            spare_rows: Vec::new(),
            max_staleness: 0,
            added_uploads: Vec::new(),
            admission: Admission::default(),
            library_schedule: LibrarySchedule::default(),
            options: ParameterOptions::default(),
            quality_counts: Vec::new(),
            noise_seed: rand::random(),
        }
    }

    /// Makes the operators' noise reproducible, for tests. The model then has no differential privacy.
    pub fn with_public_noise_seed(self, seed: u64) -> Self {
        Self { noise_seed: ChaCha12Rng::seed_from_u64(seed).random(), ..self }
    }

    /// Makes every phone train on the oldest version that is at most `max_staleness` rounds old and
    /// includes its own last upload.
    pub fn with_staleness(self, max_staleness: usize) -> Self {
        Self { max_staleness, ..self }
    }

    /// Replaces the defaults of the range check and of the device limit.
    pub fn with_options(self, options: ParameterOptions) -> Self {
        Self { options, ..self }
    }

    /// Starts from an imported version 0.
    pub fn with_initial_rows(self, rows: Vec<Row>) -> Self {
        Self { versions: [GuardedModel::new(rows)].into(), gram_sums: None, ..self }
    }

    /// Changes the settings from the next round on, as `duet parameters` does. No phone trains on an earlier version.
    pub fn change_settings(&mut self, settings: Settings) {
        (self.changed_settings, self.gram_sums) = (Some(settings), None);
        self.versions.truncate(1);
    }

    /// Lets only `users` send their libraries from now on, whoever else is in their rounds.
    pub fn set_library_users(&mut self, users: HashSet<u32>) {
        self.library_users = Some(users);
    }

    /// Returns the rows of the latest version.
    pub fn get_latest_rows(&self) -> &[Row] {
        &self.versions[0].rows
    }

    /// Returns the latest version without the changes that the guard has marked in it.
    pub fn compute_corrected_rows(&self) -> Vec<Row> {
        self.versions[0].compute_corrected_rows().into_owned()
    }

    /// Returns what the guard found in the latest round.
    pub fn get_findings(&self) -> &Findings {
        &self.versions[0].findings
    }

    /// Returns the reports of each round that has any, with the version that it produced.
    pub fn get_quality_counts(&self) -> &[(u64, QualityCounts)] {
        &self.quality_counts
    }

    /// Replaces the rows of the latest version, as `duet model restore --exact` does. No phone trains on an earlier one.
    pub fn restore_rows(&mut self, rows: Vec<Row>) {
        self.versions.truncate(1);
        self.versions[0].rows = rows;
        self.grams = [self.update_gram()].into();
    }

    /// Returns the numbers of uploads that the range check and the device limit have stopped so far.
    pub fn get_unlisted_counts(&self) -> UnlistedCounts {
        self.admission.unlisted_counts
    }

    /// Lets the faulty phone `device_index`, which is not among the users, upload `rows` in the next round.
    pub fn add_upload(&mut self, device_index: u32, rows: Vec<(u32, Row)>) {
        self.added_uploads.push((Some(Device::Faulty(device_index)), rows));
    }

    /// Adds `rows` to the next round without any check, like an upload that 0.4.0 has acked.
    pub fn add_unchecked_upload(&mut self, rows: Vec<(u32, Row)>) {
        self.added_uploads.push((None, rows));
    }

    /// Calls [`run_training`] and blocks until it ends.
    pub fn run_plan(&mut self, report_progress: impl FnMut(Progress)) -> Vec<CurvePoint> {
        let Ok(curve) = futures::executor::block_on(run_training(self.plan, self, report_progress));
        curve
    }

    /// Runs `rounds` of the schedule. Returns the index of a row for each time that one failed the guard.
    pub fn run_rounds(&mut self, rounds: Range<u64>) -> Vec<u32> {
        let mut failed_rows = Vec::new();
        for round in rounds {
            self.run_observed_round(round, &self.plan.schedule.rounds[round as usize], |_, _| {});
            failed_rows.extend(self.versions[0].findings.reversals.iter().map(|&(index, _)| index));
        }
        failed_rows
    }

    /// Runs a round and shows each user's listed update to `observe_update`.
    pub fn run_observed_round(&mut self, round: u64, users: &[u32], mut observe_update: impl FnMut(u32, &Update)) {
        let (parameters, mut sums) = (self.create_parameters(), std::mem::take(&mut self.spare_rows));
        sums.clear();
        sums.par_extend(rayon::iter::repeat_n([0; _], self.get_latest_rows().len()));
        let has_unchecked_uploads = self.added_uploads.iter().any(|(device, _)| device.is_none());
        let mut total = RoundTotal { round, upload_count: 0, has_unchecked_uploads, sums };
        self.admission.start_round(&parameters, round);
        let mut admit_upload = |backend: &mut Self, device: Option<Device>, version: u64, rows: &[(u32, Row)]| {
            let list_public_rows = || backend.versions[0].list_checked_rows(version);
            let is_listed = device.is_none_or(|device| {
                backend.admission.admit_upload(&parameters, device, version, rows, list_public_rows)
            });
            if is_listed {
                add_update(&mut total.sums, rows);
                total.upload_count += 1;
            }
            is_listed
        };
        for (device, rows) in std::mem::take(&mut self.added_uploads) {
            admit_upload(self, device, round, &rows);
        }
        let library_phase = self.library_schedule.start_round(users);
        for batch in users.chunks(BATCH_SIZE) {
            let updates: Vec<_> = batch.par_iter().map(|&user| self.run_session(round, user, library_phase)).collect();
            for (&user, (version, update)) in batch.iter().zip(&updates) {
                if admit_upload(self, Some(Device::User(user)), *version, &update.rows) {
                    self.participations[user as usize].record_ack(&update.pending, round);
                    observe_update(user, update);
                }
            }
        }
        self.add_operator_noise(&mut total.sums);
        self.versions.push_front(self.versions[0].apply_round(&parameters, total));
        let gram = self.update_gram();
        self.grams.push_front(gram);
        while self.versions.len() > self.max_staleness + 1 {
            self.spare_rows = self.versions.pop_back().expect("there is a version").rows;
        }
        self.grams.truncate(self.versions.len());
        self.quality_counts.extend(self.get_findings().quality.map(|counts| (round + 1, counts)));
    }

    /// Returns the Gram matrix that the operators publish with the latest version, if the rule has one.
    ///
    /// The sums are integers, so exchanging the terms of the changed rows gives exactly those of all rows.
    fn update_gram(&mut self) -> Option<Gram> {
        (self.get_settings().rule == Rule::Ranking).then_some(())?;
        let (previous_sums, latest) = (self.gram_sums.take(), &self.versions[0]);
        let exchange_terms = |(sums, previous): (GramSums, &GuardedModel)| {
            let indices = latest.list_changed_rows(previous);
            (2 * indices.len() < latest.rows.len()).then(|| {
                sums.add_sums(&self.sum_gram(latest, &indices)).subtract_sums(&self.sum_gram(previous, &indices))
            })
        };
        let sums = previous_sums.zip(self.versions.get(1)).and_then(exchange_terms);
        let sums = sums.unwrap_or_else(|| self.sum_gram(latest, &Vec::from_iter(0..self.plan.get_row_count())));
        Some(self.gram_sums.insert(sums).compute_gram())
    }

    fn sum_gram(&self, model: &GuardedModel, row_indices: &[u32]) -> GramSums {
        const TASK_ROW_COUNT: usize = 512;
        let parts = row_indices.par_chunks(TASK_ROW_COUNT).map(|indices| {
            let rows = indices.iter().map(|&index| model.fetch_row(index, self.get_assignment()));
            GramSums::from_rows(self.get_settings(), rows)
        });
        parts.reduce(GramSums::default, |left, right| left.add_sums(&right))
    }

    fn get_assignment(&self) -> RowAssignment {
        RowAssignment { assigned_row_count: self.plan.get_row_count(), quality_row: self.plan.get_quality_row() }
    }

    fn get_settings(&self) -> &Settings {
        self.changed_settings.as_ref().unwrap_or(&self.plan.settings)
    }

    /// Returns the parameters in force in the cluster of `duet train`, which must check and reverse the same rows.
    fn create_parameters(&self) -> Parameters {
        let round_size = self.plan.schedule.round_size;
        Parameters {
            seed: self.plan.seed,
            max_staleness: DEFAULT_MAX_STALENESS.max(self.max_staleness as u32 + 1),
            learning: self.get_settings().clone(),
            options: ParameterOptions { quality_row: self.plan.get_quality_row(), ..self.options },
            ..Parameters::new(self.plan.get_row_count(), round_size, round_size)
        }
    }

    /// Returns the version that the phone trains on, and its update.
    fn run_session(&self, round: u64, user: u32, library_phase: LibraryPhase) -> (u64, Update) {
        let participation = &self.participations[user as usize];
        let staleness = (self.versions.len() as u64 - 1).min(round - participation.get_min_version());
        let mut rng = self.plan.create_session_rng(round, user);
        let (ratings, model) = (self.plan.get_ratings(round, user), &self.versions[staleness as usize]);
        let mut selection =
            select_rows(&self.plan.settings, participation, &ratings, self.plan.get_row_count(), &mut rng);
        selection.add_quality_row(self.plan.get_quality_row(), &mut rng);
        let rows =
            selection.list_row_indices().into_iter().map(|index| Some(model.fetch_row(index, self.get_assignment())));
        let fetched = selection.attach_rows(rows);
        let input = SessionInput {
            version: round - staleness,
            library_phase: match &self.library_users {
                Some(users) if users.contains(&user) => LibraryPhase::Open,
                Some(_) => LibraryPhase::Closed,
                None => library_phase,
            },
            min_round_size: self.plan.get_assumed_round_size(self.get_settings().rule),
            gram: self.grams[staleness as usize].as_ref(),
            quality_row: self.plan.get_quality_row(),
            ratings: &fetched.ratings,
            rated_rows: &fetched.rated_rows,
            cover_rows: &fetched.cover_rows,
            skips_padding: true,
        };
        (input.version, train(self.get_settings(), participation, input, &mut rng))
    }

    /// Adds the noise of both operators, if the differential-privacy mode is on.
    fn add_operator_noise(&mut self, rows: &mut [Row]) {
        const SHARD_ROW_COUNT: usize = 256;
        let Some(noise) = &self.plan.settings.noise else { return };
        let mut rng = ChaCha12Rng::from_seed(self.noise_seed);
        self.noise_seed = rng.random();
        let seeds: Vec<[[u8; 32]; 2]> = rows.chunks(SHARD_ROW_COUNT).map(|_| rng.random()).collect();
        rows.par_chunks_mut(SHARD_ROW_COUNT).zip(seeds).for_each(|(rows, operator_seeds)| {
            for seed in operator_seeds {
                NoiseSampler::new(noise, seed).add_to_rows(0, rows);
            }
        });
    }
}

impl Backend for PlaintextBackend<'_> {
    type Error = Infallible;

    async fn inject_upload(&mut self, rows: &[(u32, Row)]) -> Result<(), Infallible> {
        self.add_upload(0, rows.to_vec());
        Ok(())
    }

    async fn run_round(&mut self, round: u64, users: &[u32]) -> Result<(), Infallible> {
        self.run_observed_round(round, users, |_, _| {});
        Ok(())
    }

    async fn get_rows(&mut self) -> Result<&[Row], Infallible> {
        Ok(self.get_latest_rows())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Dataset, GeneratorOptions, PlanOptions};

    #[test]
    fn the_updated_gram_sums_equal_those_of_all_rows_after_reversals_and_a_restore() {
        const ROW_COUNT: u32 = 3_000;
        for seed in 0..4 {
            let (ratings_per_user, zipf_exponent) = (5..=20, 0.85);
            let options =
                GeneratorOptions { seed, user_count: 240, track_count: ROW_COUNT, ratings_per_user, zipf_exponent };
            let dataset = Dataset::generate(&options);
            let plan = Plan::new(
                dataset,
                PlanOptions { seed, max_round_size: 20, rule: Rule::Ranking, ..PlanOptions::default() },
            );
            let (plan, mut rng) = (plan.unwrap(), ChaCha12Rng::seed_from_u64(seed));
            let mut backend = PlaintextBackend::new(&plan).with_staleness(seed as usize);
            let (initial_rows, mut reversal_count) = (backend.get_latest_rows().to_vec(), 0);
            for round in 0..12 {
                match round % 6 {
                    2 => backend.add_unchecked_upload(vec![(rng.random_range(0..ROW_COUNT), [1 << 20; _])]),
                    5 => backend.restore_rows(initial_rows.clone()),
                    _ => {}
                }
                reversal_count += backend.run_rounds(round..round + 1).len();
                let expected = backend.sum_gram(&backend.versions[0], &Vec::from_iter(0..ROW_COUNT));
                assert_eq!(backend.gram_sums, Some(expected), "seed={seed} round={round}");
            }
            assert!(reversal_count > 0, "seed={seed}");
        }
    }
}
