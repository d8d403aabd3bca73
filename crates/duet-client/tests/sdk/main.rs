//! Tests of the SDK against mock operators, over real sockets and TLS.

mod attempts;
mod crashes;
mod diagnoses;
mod discovery;
mod expiry;
mod history_model;
mod known_issues;
mod libraries;
mod links;
mod lost_history;
mod mock;
mod opt_out;
mod pacing;
mod releases;
mod send_limit;
mod sessions;
mod storage;
mod supplied;
