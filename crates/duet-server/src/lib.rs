//! The two kinds of server that an operator runs.
//!
//! [`run_coordinator`] replicates the ledger and, while it is the primary, directs the workers. [`run_worker`] serves
//! phones, stores and evaluates uploads, and builds the next version. [`api`] defines the calls between them.

#[cfg(target_endian = "big")]
compile_error!("workers keep rows in memory in their little-endian wire format");

mod admin;
pub mod api;
mod check_in;
mod coordinator;
#[doc(hidden)]
pub mod embedded;
mod failure;
#[cfg(test)]
mod fixture;
mod gateway;
mod legacy;
mod monitor;
mod options;
mod ownership;
mod primary;
mod record_page;
mod segment;
mod serving_shard;
mod stall;
mod worker;

pub use admin::{
    Admin, CatalogOutcome, CatalogRequest, ClusterStatus, CoordinatorStatus, InitialModel, MissingVersionError,
    ModelReader, Restore, RestoreEncoder,
};
pub use coordinator::{bind_coordinator_directory, declare_restore, run_coordinator, write_audited_head};
pub use duet_ledger::{Approval, Change, CosignedChange, Policy, RetainedModel};
pub use failure::Failure;
pub use monitor::Monitor;
pub use options::{NodeOptions, Resources, WorkerOptions};
pub use primary::PrimaryClient;
pub use segment::Segment;
pub use worker::{EventQueue, MemoryFault, MemoryFaults, MemoryRegion, run_worker};
