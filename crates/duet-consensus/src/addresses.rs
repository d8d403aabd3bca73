//! Which process is the member of each index. It has no I/O.
//!
//! While an address changes, the members' configured lists differ, and two processes can have copies of one disk. So a
//! process claims its index for its address before it takes part, and the claims spread with the reports. The newest claim
//! of an index wins, and a member that knows it accepts no message that was sent without it.

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;

/// The address of one index.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct AddressEntry {
    /// Orders the claims of the index. It is `None` for an address that is only configured.
    pub(crate) generation: Option<u64>,
    pub(crate) address: String,
}

impl AddressEntry {
    fn supersedes(&self, other: &Self) -> bool {
        self.generation.is_some() && self > other
    }
}

/// One process's entries, by index. It is not stored: the peers that the restart rule requires restore it.
pub(crate) struct AddressTable {
    configured_addresses: Vec<String>,
    own_index: usize,
    entries: RwLock<Vec<AddressEntry>>,
}

impl AddressTable {
    pub(crate) fn new(configured_addresses: Vec<String>, own_index: usize) -> Self {
        let create_entry = |address: &String| AddressEntry { generation: None, address: address.clone() };
        let entries = RwLock::new(configured_addresses.iter().map(create_entry).collect());
        Self { configured_addresses, own_index, entries }
    }

    pub(crate) fn list_entries(&self) -> Vec<AddressEntry> {
        self.entries.read().clone()
    }

    pub(crate) fn get_address(&self, index: usize) -> String {
        self.entries.read()[index].address.clone()
    }

    pub(crate) fn get_own_address(&self) -> &str {
        &self.configured_addresses[self.own_index]
    }

    /// Returns the entry of this process's index, which another process may have claimed.
    pub(crate) fn get_own_entry(&self) -> AddressEntry {
        self.entries.read()[self.own_index].clone()
    }

    pub(crate) fn find_configured_index(&self, address: &str) -> Option<usize> {
        self.configured_addresses.iter().position(|other| other == address)
    }

    pub(crate) fn has_claim(&self) -> bool {
        self.is_own_claim(&self.get_own_entry())
    }

    /// Returns whether this process holds its index, by a claim that is also in `peer_entries`.
    pub(crate) fn is_claim_in(&self, peer_entries: &[AddressEntry]) -> bool {
        let entry = self.get_own_entry();
        self.is_own_claim(&entry) && peer_entries.get(self.own_index) == Some(&entry)
    }

    /// Claims this process's index. `unix_time_ms` orders the claim after those that no peer remembers.
    pub(crate) fn claim_index(&self, unix_time_ms: u64) {
        let entry = &mut self.entries.write()[self.own_index];
        let generation = entry.generation.map_or(0, |generation| generation + 1).max(unix_time_ms);
        *entry = AddressEntry { generation: Some(generation), address: self.get_own_address().to_owned() };
    }

    pub(crate) fn merge_claims(&self, peer_entries: &[AddressEntry]) {
        for (entry, peer_entry) in self.entries.write().iter_mut().zip(peer_entries) {
            if peer_entry.supersedes(entry) {
                entry.clone_from(peer_entry);
            }
        }
    }

    /// Fails if this process has lost its index, or if `entries` lack a claim that it knows.
    pub(crate) fn check_claims(&self, entries: &[AddressEntry]) -> Result<()> {
        let own_entries = self.entries.read();
        let holder = &own_entries[self.own_index];
        ensure!(self.is_own_claim(holder), "the coordinator at {} has replaced this one", holder.address);
        for (index, (own_entry, entry)) in own_entries.iter().zip(entries).enumerate() {
            ensure!(!own_entry.supersedes(entry), "coordinator {index} has a newer claim, at {}", own_entry.address);
        }
        Ok(())
    }

    fn is_own_claim(&self, entry: &AddressEntry) -> bool {
        entry.generation.is_some() && entry.address == self.get_own_address()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_table(addresses: [&str; 2], own_index: usize) -> AddressTable {
        AddressTable::new(addresses.map(String::from).into(), own_index)
    }

    #[test]
    fn configured_address_does_not_spread() {
        let table = create_table(["a", "b"], 0);
        table.merge_claims(&create_table(["a", "c"], 1).list_entries());
        assert_eq!(table.get_address(1), "b");
    }

    #[test]
    fn newer_claim_fences_the_old_process_despite_a_slow_clock() {
        let (peer, old, new) = (create_table(["a", "c"], 0), create_table(["a", "c"], 1), create_table(["a", "b"], 1));
        peer.claim_index(100);
        old.claim_index(100);
        peer.merge_claims(&old.list_entries());
        let old_entries = peer.list_entries();
        old.merge_claims(&old_entries);
        new.merge_claims(&old_entries);
        assert!(peer.check_claims(&old_entries).is_ok() && !new.has_claim());

        new.claim_index(5);
        peer.merge_claims(&new.list_entries());
        peer.merge_claims(&old_entries);
        assert_eq!(peer.get_address(1), "b");
        assert!(peer.check_claims(&old_entries).is_err() && peer.check_claims(&new.list_entries()).is_ok());
        old.merge_claims(&peer.list_entries());
        assert!(old.check_claims(&old.list_entries()).is_err());
    }
}
