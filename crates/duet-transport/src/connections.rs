//! The open connections of a server, and which of them gives way to a new one at the limit.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A connection is safe for this long after it was accepted or last protected. Without that time for a handshake and a
/// request, a burst of phones beyond the limit would evict each other before any was served.
pub(crate) const GRACE_PERIOD: Duration = Duration::from_secs(3);

/// What one subscriber controls: an IPv4 address, or the first 64 bits of an IPv6 address.
///
/// A carrier's NAT or a load balancer puts thousands of phones behind one, so no source has a fixed limit. A source only
/// gives way to others when a resource runs out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source(IpAddr);

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

/// The connection on which a request arrived. [`serve_https`](crate::serve_https) adds it to each request's extensions.
#[derive(Clone)]
pub struct ConnectionHandle {
    table: Arc<Mutex<ConnectionTable>>,
    number: u64,
    source: Source,
    is_authenticated: Arc<AtomicBool>,
}

impl ConnectionHandle {
    /// Returns where the connection comes from.
    pub fn get_source(&self) -> Source {
        self.source
    }

    /// Exempts the connection from eviction until the guard is dropped. It is meant for authenticated requests, and
    /// also moves the connection's HTTP/2 streams to the memory pool of authenticated connections for good.
    pub fn protect(&self) -> ProtectionGuard {
        self.is_authenticated.store(true, Ordering::Relaxed);
        self.table.lock().change_guard_count(self.number, 1);
        ProtectionGuard(self.clone())
    }

    pub(crate) fn register(table: &Arc<Mutex<ConnectionTable>>, source: Source) -> Self {
        Self {
            table: table.clone(),
            number: table.lock().insert_connection(source),
            source,
            is_authenticated: Arc::default(),
        }
    }

    pub(crate) fn is_authenticated(&self) -> bool {
        self.is_authenticated.load(Ordering::Relaxed)
    }

    pub(crate) fn get_number(&self) -> u64 {
        self.number
    }
}

/// See [`ConnectionHandle::protect`].
pub struct ProtectionGuard(ConnectionHandle);

impl Drop for ProtectionGuard {
    fn drop(&mut self) {
        self.0.table.lock().change_guard_count(self.0.number, -1);
    }
}

#[derive(Default)]
pub(crate) struct ConnectionTable {
    grace_period: Duration,
    entries: BTreeMap<u64, Entry>,
    next_number: u64,
    /// The unprotected connections of each source that has any, each with the end of its grace period.
    unprotected: BTreeMap<Source, BTreeSet<(Instant, u64)>>,
    /// The same sources, by their number of unprotected connections and then by the age of the oldest.
    ranking: BTreeSet<(Reverse<usize>, Instant, Source)>,
}

#[derive(Clone, Copy)]
struct Entry {
    source: Source,
    guard_count: isize,
    grace_end: Instant,
}

impl ConnectionTable {
    pub(crate) fn new(grace_period: Duration) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { grace_period, ..Self::default() }))
    }

    /// Returns the oldest unprotected connection of the source that has the most, if its grace period has ended.
    pub(crate) fn find_victim(&self) -> Option<u64> {
        let (_, _, source) = self.ranking.first()?;
        let (grace_end, number) = self.unprotected[source].first()?;
        (*grace_end <= Instant::now()).then_some(*number)
    }

    pub(crate) fn remove_connection(&mut self, number: u64) {
        if let Some(entry) = self.entries.remove(&number) {
            self.update_source(entry.source, |connections| connections.remove(&(entry.grace_end, number)));
        }
    }

    fn insert_connection(&mut self, source: Source) -> u64 {
        self.next_number += 1;
        self.insert_entry(self.next_number, source, 0);
        self.next_number
    }

    fn change_guard_count(&mut self, number: u64, change: isize) {
        if let Some(Entry { source, guard_count, .. }) = self.entries.get(&number).copied() {
            self.remove_connection(number);
            self.insert_entry(number, source, guard_count + change);
        }
    }

    fn insert_entry(&mut self, number: u64, source: Source, guard_count: isize) {
        let grace_end = Instant::now() + self.grace_period;
        self.entries.insert(number, Entry { source, guard_count, grace_end });
        if guard_count == 0 {
            self.update_source(source, |connections| connections.insert((grace_end, number)));
        }
    }

    fn update_source(&mut self, source: Source, update: impl FnOnce(&mut BTreeSet<(Instant, u64)>) -> bool) {
        let compute_rank = |connections: &BTreeSet<(Instant, u64)>| {
            connections.first().map(|(grace_end, _)| (Reverse(connections.len()), *grace_end, source))
        };
        let mut connections = self.unprotected.remove(&source).unwrap_or_default();
        if let Some(rank) = compute_rank(&connections) {
            self.ranking.remove(&rank);
        }
        update(&mut connections);
        if let Some(rank) = compute_rank(&connections) {
            self.ranking.insert(rank);
            self.unprotected.insert(source, connections);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    fn parse_source(address: &str) -> Source {
        address.parse::<IpAddr>().unwrap().into()
    }

    #[test]
    fn a_source_is_an_ipv4_address_or_an_ipv6_subnet() {
        assert_eq!(parse_source("2001:db8:0:1::1"), parse_source("2001:db8:0:1:ffff::2"));
        assert_ne!(parse_source("2001:db8:0:1::1"), parse_source("2001:db8:0:2::1"));
        assert_eq!(parse_source("::ffff:192.0.2.1"), parse_source("192.0.2.1"));
        assert_ne!(parse_source("::ffff:192.0.2.1"), parse_source("::ffff:192.0.2.2"));
    }

    #[tokio::test(start_paused = true)]
    async fn the_source_with_the_most_unprotected_connections_loses_its_oldest() {
        let table = ConnectionTable::new(GRACE_PERIOD);
        let mut handles = Vec::new();
        for address in ["192.0.2.1", "192.0.2.2", "192.0.2.2", "192.0.2.2", "192.0.2.2"] {
            handles.push(ConnectionHandle::register(&table, parse_source(address)));
            sleep(Duration::from_millis(1)).await;
        }
        let evict_connection = || {
            let number = table.lock().find_victim()?;
            table.lock().remove_connection(number);
            handles.iter().position(|handle| handle.number == number)
        };
        assert_eq!(evict_connection(), None, "all are in their grace period");
        let guards = [handles[1].protect(), handles[1].protect()];
        sleep(GRACE_PERIOD).await;
        assert_eq!(Vec::from_iter(std::iter::from_fn(evict_connection)), [2, 3, 0, 4]);
        for guard in guards {
            sleep(GRACE_PERIOD).await;
            assert_eq!(evict_connection(), None);
            drop(guard);
        }
        assert_eq!(evict_connection(), None, "the end of the protection starts a grace period");
        sleep(GRACE_PERIOD).await;
        assert_eq!(evict_connection(), Some(1));
        drop(handles[1].protect());
        let table = table.lock();
        assert!(table.entries.is_empty() && table.unprotected.is_empty() && table.ranking.is_empty());
    }
}
