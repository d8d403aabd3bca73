//! A replicated state machine for one operator's coordinators, on openraft and redb.
//!
//! A group starts only through [`initialize_group`] or [`recreate_group`]. After that, [`Replica::start`] is all that
//! a member needs, whatever has happened to its disk:
//!
//! - An intact disk cannot be told from an old copy. So the member takes part only after it has heard from its peers:
//!   2 of 2, or 3 of 4. It then votes only in later terms, and only for logs at least as new as any that they reported.
//! - On an empty disk it gets a new ID, catches up as a learner, and replaces the old ID at its address.
//! - It sets aside a store that is corrupt, belongs to a superseded group or has commits that the group has replaced, and
//!   continues as on an empty disk.
//!
//! `journal/raft-restart.md` has the safety argument.

mod addresses;
mod application;
mod blocking;
mod directory;
mod inspection;
mod member;
mod membership;
mod monitor;
mod network;
mod node;
mod options;
mod recovery;
mod replica;
mod report;
mod restart;
mod status;
mod storage;
mod supervisor;
mod types;

pub use application::{StateMachine, SyncTask};
pub use blocking::{run_storage_inline, spawn_blocking};
pub use directory::{initialize_group, recreate_group};
pub use inspection::{StoredState, has_store, is_initialized, read_stored_state};
pub use options::Options;
pub use replica::{COMPACTION_THRESHOLD_BYTES, Error, MAX_COMMAND_BYTES, Replica};
pub use status::{MemberStatus, Problem, ReplicaRole, ReplicaStatus};
