//! Runs the committed scenarios, and the simulator's commands, through the real binary.

mod commands;
mod distributed;
mod scenarios;

use std::path::Path;
use std::process::{Command, Output};
use std::sync::{Condvar, Mutex};

const PROGRAM: &str = env!("CARGO_BIN_EXE_duet");
/// A cluster is about 14 processes that each sync to the one disk.
const MAX_CLUSTER_COUNT: usize = 8;

static CLUSTER_COUNT: Mutex<usize> = Mutex::new(0);
static CLUSTER_STOPPED: Condvar = Condvar::new();

/// Runs `duet simulate`, once fewer than [`MAX_CLUSTER_COUNT`] others run.
fn run_simulation(scenario: &Path, output_directory: &Path, options: &[&str]) -> Output {
    *CLUSTER_STOPPED.wait_while(CLUSTER_COUNT.lock().unwrap(), |count| *count >= MAX_CLUSTER_COUNT).unwrap() += 1;
    let mut command = Command::new(PROGRAM);
    let output = command.arg("simulate").arg(scenario).arg("--output-dir").arg(output_directory).args(options).output();
    *CLUSTER_COUNT.lock().unwrap() -= 1;
    CLUSTER_STOPPED.notify_one();
    output.unwrap()
}

fn describe_output(output: &Output) -> String {
    format!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout))
}

fn read_report(output_directory: &Path) -> serde_json::Value {
    serde_json::from_slice(&std::fs::read(output_directory.join("report.json")).unwrap()).unwrap()
}
