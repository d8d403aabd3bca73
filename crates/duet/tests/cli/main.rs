//! Tests that run the `duet` executable.

mod approvals;
mod changes;
mod compatibility;
mod confirmations;
mod coordinators;
mod earlier_blocks;
mod interruption;
mod known_issues;
mod ledger;
mod local;
mod maintenance;
mod memory;
mod model;
mod node;
mod old_ledgers;
mod ownership;
mod parameters;
mod ranking;
mod record_pages;
mod retention;
mod setup;
mod standalone;
mod status;
mod support;
mod train;
mod worker_faults;
