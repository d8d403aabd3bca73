//! Groups of replicas in one process, over real loopback sockets and real files.

mod addresses;
mod disks;
mod fixture;
mod known_issues;
mod proxy;
mod random_faults;
mod recovery;
mod replication;
