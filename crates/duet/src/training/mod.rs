//! What `duet demo`, `duet train` and `duet leakage` share.

mod cluster;
mod display;

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::value_parser;
use duet_model::NoiseSettings;
use duet_training::{Columns, Dataset, DecimalSeparator, Plan, PlanOptions, ReadOptions, ReadSummary, Separator};

pub use self::cluster::ClusterBackend;
pub use self::display::{ProgressDisplay, print_plan};

/// The options that turn a rating file into a [`Plan`].
#[derive(clap::Args)]
pub struct PlanArguments {
    /// Held-out ratings, in any of the layouts of RATINGS
    #[arg(long, value_name = "FILE", requires = "ratings")]
    test: Option<PathBuf>,
    /// The number of times that each phone uploads
    #[arg(long, value_name = "N", default_value_t = PlanOptions::default().epoch_count, value_parser = value_parser!(u32).range(1..=10_000))]
    epochs: u32,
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
    log_transform: bool,
    /// Seeds version 0, the schedule and the phones' noise. The operators' noise is always secret
    #[arg(long, default_value_t = PlanOptions::default().seed)]
    seed: u64,
    /// Turns on the differential-privacy mode, with this ratio of each operator's noise to the sensitivity
    #[arg(long, value_name = "RATIO")]
    noise_multiplier: Option<f64>,
}

impl PlanArguments {
    /// Returns the value of `--seed`.
    pub fn get_seed(&self) -> u64 {
        self.seed
    }

    /// Reads `path` and the test file.
    pub fn read_dataset(&self, path: &Path) -> Result<(Dataset, ReadSummary)> {
        let options = ReadOptions {
            columns: self.columns,
            has_header: self.header,
            separator: self.separator,
            has_comments: self.comments,
            has_quoting: self.quotes,
            decimal_separator: self.decimal_separator,
            log_transform: self.log_transform,
            is_rating_optional: false,
        };
        Ok(Dataset::read(path, self.test.as_deref(), options)?)
    }

    /// Schedules `dataset` in rounds of at most `max_round_size`.
    pub fn create_plan(&self, dataset: Dataset, max_round_size: u32) -> Result<Plan> {
        let noise = self
            .noise_multiplier
            .map(|noise_multiplier| NoiseSettings { noise_multiplier, max_session_count: self.epochs });
        Ok(Plan::new(dataset, PlanOptions { seed: self.seed, epoch_count: self.epochs, max_round_size, noise })?)
    }
}
