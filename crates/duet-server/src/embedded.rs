//! Nodes without sockets and threads, which the seeded simulation runs in one process.
//!
//! They are made of the same components as those of [`run_worker`](crate::run_worker) and
//! [`run_coordinator`](crate::run_coordinator). This module is not a stable interface.

pub use crate::coordinator::embedded::EmbeddedCoordinator;
pub use crate::worker::embedded::{
    Disk, LEDGER_RECORD_FILE, MODEL_RECORD_FILE, RECORD_PAGE_PREFIX, RELEASE_FILE_PREFIX, Worker as EmbeddedWorker,
    find_delta_base, format_blob_name, parse_blob_name,
};
