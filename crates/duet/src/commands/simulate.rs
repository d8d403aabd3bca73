//! `duet simulate`.

use std::path::PathBuf;

use anyhow::Result;
use duet_sim::{Scenario, SimulationOptions};

use crate::runtime;

/// Run a scenario's phones and faults on a local cluster, and check every promise
///
/// Fails if a promise is broken, a listed fault never fires, or nothing is acked or published for 120 s.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  duet simulate scenarios/example.toml --output-dir results
  duet simulate scenarios/unreliable-phones.toml --output-dir results --record")]
pub struct Arguments {
    /// The scenario file
    scenario: PathBuf,
    /// Receives report.json, and the nodes' logs if the run fails
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// Keep the cluster's keys, logs and disks in a new directory inside this one [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Also write the history, the plaintext updates, and both operators' lists and models
    #[arg(long)]
    record: bool,
    /// Runs each node in place of this executable: another build, or a wrapper script
    #[arg(long, value_name = "FILE")]
    node_program: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let scenario = Scenario::load(&arguments.scenario)?;
    let program = std::env::current_exe()?;
    let options = SimulationOptions {
        node_program: arguments.node_program.unwrap_or_else(|| program.clone()),
        program,
        output_directory: arguments.output_dir,
        data_directory: arguments.data_dir,
        is_recorded: arguments.record,
    };
    let report = runtime::block_on(duet_sim::simulate(&scenario, &options))?;
    print!("{report}");
    report.ensure_passed()
}
