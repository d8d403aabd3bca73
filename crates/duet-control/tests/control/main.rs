//! Tests of the control logic through its public interface.

mod archive;
mod assignment;
mod builds;
mod cosigning;
mod decoding;
mod device_limit;
#[allow(dead_code, reason = "the ledger's tests use the rest")]
#[path = "../../../duet-ledger/tests/ledger/fixture.rs"]
mod fixture;
#[path = "../../../duet-ledger/tests/ledger/fuzzer.rs"]
mod fuzzer;
mod growth;
mod health;
mod key_schedule;
mod late_workers;
mod leadership;
mod leases;
mod links;
mod losses;
mod partition;
mod passes;
mod pauses;
mod pending;
mod range_evaluation;
mod ranges;
mod repair;
mod roles;
mod round_prediction;
mod scheduler;
mod states;
