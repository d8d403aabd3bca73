//! Everything that determines the result of a training run.

use std::borrow::Cow;

use duet_model::{NoiseSettings, Rating, Row, Rule, Settings};
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

use crate::{Dataset, InjectedUpdate, Schedule, churn};

/// The choices that a caller makes for a run.
#[derive(Clone, Debug)]
pub struct PlanOptions {
    /// Determines version 0, the schedule and the randomness of every session, but not the operators' noise.
    pub seed: u64,
    /// Number of times that each user uploads.
    pub epoch_count: u32,
    /// The most uploads in a round. A data set with fewer users has all of them in every round.
    pub max_round_size: u32,
    /// Turns on the differential-privacy mode.
    pub noise: Option<NoiseSettings>,
    /// The rule that the phones run.
    pub rule: Rule,
}

/// A data set with its settings, schedule and seed.
pub struct Plan {
    /// The ratings.
    pub dataset: Dataset,
    /// The public training parameters.
    pub settings: Settings,
    /// The users of each round.
    pub schedule: Schedule,
    /// The seed of version 0 and of the sessions.
    pub seed: u64,
    /// The upload of a faulty phone, which is not among the users.
    pub injected_update: Option<InjectedUpdate>,
    /// An imported version 0.
    pub initial_rows: Option<Vec<Row>>,
    has_churn: bool,
    has_quality_row: bool,
}

impl Default for PlanOptions {
    fn default() -> Self {
        Self { seed: 0, epoch_count: 10, max_round_size: 200_000, noise: None, rule: Rule::BuiltIn }
    }
}

impl PlanOptions {
    /// Returns the defaults of `rule` for `dataset`.
    ///
    /// Phones of the ranking rule send their ratings in the first epoch, each building on the earlier rounds, so that epoch
    /// needs many rounds. A file's ratings never change, so later epochs add only the rest of large libraries, and cover.
    /// In the differential-privacy mode (`has_noise`) every round adds noise, and every epoch spends the privacy budget.
    pub fn from_rule(rule: Rule, has_noise: bool, dataset: &Dataset) -> Self {
        let (max_rounds_per_epoch, epoch_count) = if has_noise { (10, 1) } else { (200, 2) };
        /// Smaller rounds add more to a cluster's running time than to the quality.
        const MIN_ROUND_SIZE: u32 = 20;
        let defaults = Self { rule, ..Self::default() };
        if rule != Rule::Ranking {
            return defaults;
        }
        let round_size = (dataset.ratings.len() as u32).div_ceil(max_rounds_per_epoch);
        Self { max_round_size: round_size.clamp(MIN_ROUND_SIZE, defaults.max_round_size), epoch_count, ..defaults }
    }
}

impl Plan {
    /// Derives the settings and the schedule for `dataset`, and validates them.
    pub fn new(mut dataset: Dataset, options: PlanOptions) -> Result<Self, duet_model::Error> {
        if options.noise.is_some() {
            // In order of first appearance, the first rows would be exactly the first user's tracks.
            dataset.sort_tracks();
            // A user's index seeds its sessions and its position in the schedule, so no other user's ratings may affect it.
            dataset.sort_users();
        }
        let user_count = dataset.ratings.len() as u32;
        let schedule = Schedule::new(options.seed, user_count, options.max_round_size, options.epoch_count);
        let settings = Settings {
            rounds_per_epoch: schedule.rounds_per_epoch,
            noise: options.noise,
            rule: options.rule,
            ..dataset.derive_settings()
        };
        settings.validate(schedule.round_size, 0)?;
        Ok(Self {
            dataset,
            settings,
            schedule,
            seed: options.seed,
            injected_update: None,
            initial_rows: None,
            has_churn: false,
            has_quality_row: false,
        })
    }

    /// Makes users join late and upload at different frequencies, adds ratings during the run, and lets some tracks
    /// lose most of their raters.
    pub fn with_churn(mut self) -> Self {
        self.schedule.apply_churn(self.seed, self.dataset.ratings.len() as u32);
        Self { has_churn: true, ..self }
    }

    /// Appends a row for the quality signal to those of the tracks.
    pub fn with_quality_row(mut self) -> Self {
        self.initial_rows.iter_mut().for_each(|rows| rows.push([0; _]));
        Self { has_quality_row: true, ..self }
    }

    /// Cuts half of the rounds to a half, a fifth or a twentieth of their users.
    pub fn with_varying_round_sizes(mut self) -> Self {
        const DIVISORS: [usize; 6] = [1, 1, 1, 2, 5, 20];
        let mut rng = derive_rng(self.seed, "round sizes", [0, 0]);
        for users in &mut self.schedule.rounds {
            users.truncate(users.len().div_ceil(DIVISORS[rng.random_range(0..DIVISORS.len())]));
        }
        self
    }

    /// Returns the ratings that `user` has in `round`.
    pub fn get_ratings(&self, round: u64, user: u32) -> Cow<'_, [Rating]> {
        if self.has_churn {
            return churn::filter_ratings(self, round, user).into();
        }
        self.dataset.ratings[user as usize].as_slice().into()
    }

    /// Returns the `min_round_size` that phones of `rule` assume. A data set with smaller rounds than the rule's safe minimum
    /// stands for a deployment at that minimum.
    pub fn get_assumed_round_size(&self, rule: Rule) -> u32 {
        self.schedule.round_size.max(rule.get_safe_round_size())
    }

    /// Returns the number of rows in the model.
    pub fn get_row_count(&self) -> u32 {
        self.dataset.track_ids.len() as u32 + u32::from(self.has_quality_row)
    }

    /// Returns the row that is reserved for the quality signal.
    pub fn get_quality_row(&self) -> Option<u32> {
        self.has_quality_row.then_some(self.dataset.track_ids.len() as u32)
    }

    /// Returns the generator with which `user` selects ratings and trains in `round`.
    pub fn create_session_rng(&self, round: u64, user: u32) -> ChaCha12Rng {
        derive_rng(self.seed, "session", [round, user.into()])
    }
}

/// Returns an independent generator for each combination of arguments.
pub(crate) fn derive_rng(seed: u64, purpose: &str, indices: [u64; 2]) -> ChaCha12Rng {
    let mut hasher = blake3::Hasher::new_derive_key("duet 1 training run");
    for number in [seed, indices[0], indices[1]] {
        hasher.update(&number.to_le_bytes());
    }
    ChaCha12Rng::from_seed(hasher.update(purpose.as_bytes()).finalize().into())
}
