//! Checks the promises against real clusters, in which every node is a process of the `duet` binary.

mod bad_input;
mod damaged_copies;
mod deviating_leader;
mod isolated_worker;
mod late_retry;
mod phone_restart;
mod privacy;
mod raw_http;
mod support;
