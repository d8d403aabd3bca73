//! Runs both Duet operators on one machine: every node is its own process, with its own directory, sockets and TLS.
//!
//! A [`LocalCluster`] sets up the two operators exactly as `duet init` and `duet join` do, and starts the nodes as
//! `duet coordinator` and `duet worker`. No node outlives the process that owns the cluster.

mod cluster;
mod node;
mod options;
mod process;
mod setup;
mod temporary;
mod usage;

pub use cluster::LocalCluster;
pub use node::{Endpoint, Node, NodeId, NodeRole};
pub use options::LocalOptions;
pub use temporary::TemporaryDirectory;
pub use usage::{NodeUsage, Usage};
