//! The options by which commands read a rating file and plan a run on it.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::value_parser;
use duet_model::{NoiseSettings, Rule};
use duet_training::model_file::import_embeddings;
use duet_training::{Columns, Dataset, DecimalSeparator, Plan, PlanOptions, ReadOptions, ReadSummary, Separator};

/// The options that say how to read a rating file.
#[derive(clap::Args)]
pub struct FileArguments {
    /// The user, track and rating columns, counted from 1. Omit the rating for a listening log [default: named by the
    /// header; without one 1,2,3]
    #[arg(long, value_name = "U,T[,R]", requires = "ratings")]
    columns: Option<Columns>,
    /// Whether the first line of the table is a header [default: if it holds no number]
    #[arg(long, value_name = "BOOL", requires = "ratings")]
    header: Option<bool>,
    /// comma, tab, semicolon, double-colon, pipe or space [default: detected]
    #[arg(long, value_name = "NAME", requires = "ratings")]
    separator: Option<Separator>,
    /// Whether a line that starts with # or % and has the fields of a rating is a comment [default: it is refused]
    #[arg(long, value_name = "BOOL", requires = "ratings")]
    comments: Option<bool>,
    /// Whether quotes enclose fields as in CSV, or else are part of the IDs [default: true; with a tab or `::` the file decides]
    #[arg(long, value_name = "BOOL", requires = "ratings")]
    quotes: Option<bool>,
    /// `point` or `comma`. The other one then separates thousands [default: either, with no thousands separator]
    #[arg(long, value_name = "NAME", requires = "ratings")]
    decimal_separator: Option<DecimalSeparator>,
    /// The values are play counts; train on their natural logarithm
    #[arg(long, requires = "ratings")]
    pub log_transform: bool,
}

/// The options that turn a rating file into a [`Plan`].
#[derive(clap::Args)]
pub struct PlanArguments {
    /// Held-out ratings, in any of the layouts of RATINGS
    #[arg(long, value_name = "FILE", requires = "ratings")]
    test: Option<PathBuf>,
    /// The rule that the phones run
    #[arg(long, value_name = "NAME", default_value = "ranking")]
    objective: Objective,
    /// Start from these embeddings, as `duet model import` reads them. Their rows are in the order of tracks.json
    #[arg(long, value_name = "FILE")]
    init: Option<PathBuf>,
    /// The number of times that each phone uploads [default: 10; in `duet train` with the ranking rule 2, or 1 with --noise-multiplier]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=10_000))]
    epochs: Option<u32>,
    #[command(flatten)]
    pub file: FileArguments,
    /// Seeds version 0, the schedule and the phones' noise. The operators' noise is always secret
    #[arg(long, default_value_t = PlanOptions::default().seed)]
    seed: u64,
    /// Turns on the differential-privacy mode, with this ratio of each operator's noise to the sensitivity
    #[arg(long, value_name = "RATIO")]
    noise_multiplier: Option<f64>,
}

/// A built-in rule, by what it optimizes.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Objective {
    /// Learn which tracks the same listeners choose. It recommends best, and also learns from likes and listening logs
    Ranking,
    /// Minimize the error of predicted ratings
    Rating,
}

impl From<Objective> for Rule {
    fn from(objective: Objective) -> Self {
        match objective {
            Objective::Ranking => Self::Ranking,
            Objective::Rating => Self::BuiltIn,
        }
    }
}

impl FileArguments {
    /// Reads the ratings at `path` and the held-out ones at `test_path`.
    pub fn read_dataset(&self, path: &Path, test_path: Option<&Path>, rule: Rule) -> Result<(Dataset, ReadSummary)> {
        let options = ReadOptions {
            columns: self.columns,
            has_header: self.header,
            separator: self.separator,
            has_comments: self.comments,
            has_quoting: self.quotes,
            decimal_separator: self.decimal_separator,
            log_transform: self.log_transform,
            is_rating_optional: rule == Rule::Ranking,
        };
        Ok(Dataset::read(path, test_path, options)?)
    }
}

impl PlanArguments {
    /// Returns the value of `--seed`.
    pub fn get_seed(&self) -> u64 {
        self.seed
    }

    /// Returns the rule that `--objective` names.
    pub fn get_rule(&self) -> Rule {
        self.objective.into()
    }

    /// Returns whether the differential-privacy mode is on.
    pub fn has_noise(&self) -> bool {
        self.noise_multiplier.is_some()
    }

    /// Reads `path` and the test file.
    pub fn read_dataset(&self, path: &Path) -> Result<(Dataset, ReadSummary)> {
        self.file.read_dataset(path, self.test.as_deref(), self.get_rule())
    }

    /// Schedules `dataset`. `defaults` supply the round size, and the number of epochs unless `--epochs` is given.
    pub fn create_plan(&self, dataset: Dataset, defaults: PlanOptions) -> Result<Plan> {
        let epoch_count = self.epochs.unwrap_or(defaults.epoch_count);
        let noise = self
            .noise_multiplier
            .map(|noise_multiplier| NoiseSettings { noise_multiplier, max_session_count: epoch_count });
        let options = PlanOptions { seed: self.seed, epoch_count, noise, rule: self.get_rule(), ..defaults };
        let mut plan = Plan::new(dataset, options)?;
        if let Some(path) = &self.init {
            plan.initial_rows = Some(import_embeddings(path, &plan.settings, plan.seed, plan.get_row_count())?);
        }
        Ok(plan)
    }
}
