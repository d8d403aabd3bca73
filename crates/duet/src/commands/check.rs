//! `duet check`.

use std::path::PathBuf;

use anyhow::Result;
use duet_config::Operator;
use duet_sim::{Operators, Scenario};

use crate::runtime;

/// Check the records of `duet load` against both operators' lists and models, and print the figures
///
/// Checks the rounds from the first to the last that holds an upload of the run, and seals the last one if it is still
/// open. Later runs may be in progress. The operators must still have every version of the run: see retained_models.
#[derive(clap::Args)]
#[command(after_help = "Example:
  duet check scenario.toml load-*.record --leader-config leader/duet.toml --helper-config helper/duet.toml")]
pub struct Arguments {
    /// The scenario file of the load
    scenario: PathBuf,
    /// One record for each shard
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// The leader's configuration file
    #[arg(long, value_name = "FILE")]
    leader_config: PathBuf,
    /// The helper's configuration file
    #[arg(long, value_name = "FILE")]
    helper_config: PathBuf,
    /// Receives report.json
    #[arg(long, value_name = "DIR")]
    output_dir: Option<PathBuf>,
    /// Also write both operators' lists and models, which complete the histories of `duet load --record`
    #[arg(long, requires = "output_dir")]
    record: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let scenario = Scenario::load(&arguments.scenario)?;
    let operators =
        Operators::connect(&Operator::open(&arguments.leader_config)?, &Operator::open(&arguments.helper_config)?)?;
    let output_directory = arguments.output_dir.as_deref();
    let check = duet_sim::check_records(&scenario, &arguments.records, &operators, output_directory, arguments.record);
    let report = runtime::block_on(check)?;
    print!("{report}");
    report.ensure_passed()
}
