//! Checks the promises against real clusters, in which every node is a process of the `duet` binary.

mod admission;
mod altered_answer;
mod bad_input;
mod damaged_copies;
mod damaged_table;
mod deviating_helper;
mod deviating_leader;
mod false_responses;
mod faulty_builders;
mod forged_devices;
mod isolated_worker;
mod late_retry;
mod old_checkpoint;
mod pending_block;
mod phone_history;
mod phone_restart;
mod privacy;
mod public_access;
mod range_check;
mod raw_http;
mod refusals;
mod round_deadline;
mod shared_tree;
mod stolen_keys;
mod support;
mod wire_version;
