//! The `duet` command line. Each command is one file in `commands/`.

#[macro_use]
extern crate duet_console;

mod allocator;
mod approval;
mod audit;
mod commands;
mod node;
mod operator;
mod row_list;
mod runtime;
mod sizing;
mod status;
mod training;

use std::process::ExitCode;

use anyhow::Context;
use clap::{CommandFactory, FromArgMatches, Parser};

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// Trains track embeddings on two operators, neither of which learns what a listener rated.
#[derive(Parser)]
#[command(version, after_help = "Start with `duet demo`. `duet COMMAND --help` shows examples.")]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    allocator::configure_heap();
    let matches = ignore_empty_variables(CommandLine::command()).get_matches();
    let command = CommandLine::from_arg_matches(&matches).unwrap_or_else(|error| error.exit()).command;
    runtime::raise_open_file_limit();
    match command.run().and_then(|()| duet_console::flush_stdout().context("cannot write to standard output")) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Treats an empty environment variable as unset. Templates of containers and services produce one for a missing value.
fn ignore_empty_variables(command: clap::Command) -> clap::Command {
    let is_empty = |name: &std::ffi::OsStr| std::env::var_os(name).is_some_and(|value| value.is_empty());
    command
        .mut_args(|argument| if argument.get_env().is_some_and(is_empty) { argument.env(None) } else { argument })
        .mut_subcommands(ignore_empty_variables)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_definition_is_consistent() {
        CommandLine::command().debug_assert();
    }

    #[test]
    fn every_command_has_examples_that_parse() {
        for command in CommandLine::command().get_subcommands() {
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default().replace("\\\n", "");
            let examples: Vec<&str> = help.lines().filter(|line| line.starts_with("  duet ")).collect();
            assert!(!examples.is_empty(), "`duet {}` has no example", command.get_name());
            for example in examples {
                let example = example.replace("$DEVICE_KEY", &"00".repeat(32));
                let words = example.split_whitespace().take_while(|word| !["|", "<", ">", "#"].contains(word));
                assert_eq!(CommandLine::try_parse_from(words).err().map(|error| error.to_string()), None, "{example}");
            }
        }
    }
}
