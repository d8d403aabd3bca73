//! Where a replica keeps its data and finds its peers.

use std::{collections::HashSet, path::PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};

/// The configuration of one replica.
#[derive(Clone, Debug)]
pub struct Options {
    /// Holds the replica's identity, log and snapshot. It is created if it does not exist.
    pub directory: PathBuf,
    /// This replica's entry in `addresses`.
    pub address: String,
    /// The `host:port` of all members, in the same order on each. A member's index and the number of members
    /// are fixed for the life of a group. An address may change between starts: a peer's own `address` overrides its entry.
    pub addresses: Vec<String>,
}

impl Options {
    pub(crate) fn get_slot(&self) -> Result<Slot> {
        let Self { address, addresses, .. } = self;
        let count = addresses.len();
        ensure!(HashSet::<&String>::from_iter(addresses).len() == count, "the addresses {addresses:?} repeat");
        let index = addresses.iter().position(|other| other == address);
        Ok(Slot { index: index.with_context(|| format!("address {address} is not one of {addresses:?}"))?, count })
    }
}

/// A member's position in [`Options::addresses`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Slot {
    pub(crate) index: usize,
    pub(crate) count: usize,
}

pub(crate) const fn get_majority(member_count: usize) -> usize {
    member_count / 2 + 1
}
