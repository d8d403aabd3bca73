//! Runs simulated phones against a Duet cluster, injects faults, and checks every promise. `docs/reference/simulation.md` is the
//! manual.
//!
//! [`simulate`] does all of that for a [`Scenario`] on a local cluster. Against an existing cluster, [`run_load`] runs
//! one [`Shard`] of the phones on each machine, and [`check_records`] checks all their records together.

#[macro_use]
extern crate duet_console;

mod changes;
mod check;
mod cordons;
mod disk;
mod distributed;
mod download;
mod egress;
mod faults;
mod fingerprint;
mod history;
mod ledger_bench;
mod load;
mod network;
mod noise;
mod operators;
mod random;
mod ratings;
mod record;
mod recorder;
mod report;
pub mod scenario;
mod served;
mod simulation;

pub use check::{OpenRound, Violation};
pub use distributed::{LoadOptions, check_records, run_load};
pub use ledger_bench::{CoordinatorSample, LedgerBenchmark, LedgerSample, run_ledger_benchmark};
pub use load::{LoadTarget, OneSidedSender, Shard};
pub use network::run_proxy;
pub use operators::Operators;
pub use report::{LoadUsage, Percentiles, Report, RoundReport, ServerUsage, SteadyState};
pub use scenario::Scenario;
pub use simulation::{SimulationOptions, simulate};
