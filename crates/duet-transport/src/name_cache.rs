//! Resolves names, and remembers their last addresses for when the name servers fail or are slow.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, LazyLock},
    thread,
    time::Duration,
};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

use crate::Resolver;

/// A name with known addresses waits this long for a lookup, which then continues in the background.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);
const LOOKUP_STACK_BYTES: usize = 512 << 10;

/// All clients of a process share what any of them has resolved.
static SYSTEM_CACHE: LazyLock<NameCache> =
    LazyLock::new(|| NameCache::new(Arc::new(|address| Ok(address.to_socket_addrs()?.collect()))));

/// Blocks until it has the socket addresses of a `host:port`.
type Lookup = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

struct NameCache {
    lookup: Lookup,
    entries: Mutex<HashMap<String, watch::Sender<Entry>>>,
}

struct Entry {
    /// The result of the last successful lookup, or else the last error.
    targets: Result<Vec<SocketAddr>, String>,
    is_refreshing: bool,
}

/// Resolves `addresses`, each a `host:port`, so that a slow name server uses up no timeout of the first calls to them.
pub fn prefetch_addresses(addresses: &[String]) {
    SYSTEM_CACHE.prefetch_addresses(addresses);
}

pub(crate) fn create_system_resolver() -> Resolver {
    Arc::new(|address| async move { SYSTEM_CACHE.resolve_address(&address).await }.boxed())
}

impl NameCache {
    fn new(lookup: Lookup) -> Self {
        Self { lookup, entries: Mutex::default() }
    }

    fn prefetch_addresses(&self, addresses: &[String]) {
        let names = addresses.iter().filter(|address| address.parse::<SocketAddr>().is_err());
        // The calls report any error.
        for mut entry in names.map(|address| self.start_refresh(address)).collect::<Vec<_>>() {
            let _ = futures::executor::block_on(entry.wait_for(|entry| !entry.is_refreshing));
        }
    }

    async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(target) = address.parse() {
            return Ok(vec![target]);
        }
        let mut entry = self.start_refresh(address);
        let limit = if entry.borrow().targets.is_ok() { REFRESH_TIMEOUT } else { Duration::MAX };
        let _ = timeout(limit, entry.wait_for(|entry| !entry.is_refreshing)).await;
        entry.borrow().targets.clone().map_err(io::Error::other)
    }

    /// Starts a lookup of `address`, unless one is in progress.
    fn start_refresh(&self, address: &str) -> watch::Receiver<Entry> {
        let create_entry = || watch::Sender::new(Entry { targets: Err(String::new()), is_refreshing: false });
        let entry = self.entries.lock().entry(address.to_owned()).or_insert_with(create_entry).clone();
        if entry.send_if_modified(|entry| !std::mem::replace(&mut entry.is_refreshing, true)) {
            let (lookup, address, sender) = (self.lookup.clone(), address.to_owned(), entry.clone());
            let refresh = move || record_result(&sender, lookup(&address));
            if let Err(error) = thread::Builder::new().stack_size(LOOKUP_STACK_BYTES).spawn(refresh) {
                record_result(&entry, Err(error));
            }
        }
        entry.subscribe()
    }
}

fn record_result(entry: &watch::Sender<Entry>, result: io::Result<Vec<SocketAddr>>) {
    entry.send_modify(|entry| {
        if result.is_ok() || entry.targets.is_err() {
            entry.targets = result.map_err(|error| error.to_string());
        }
        entry.is_refreshing = false;
    });
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const NAME: &str = "coordinator-0.example:7400";

    /// Returns a cache whose lookups each wait for a result on the channel.
    fn create_cache() -> (NameCache, mpsc::Sender<io::Result<Vec<SocketAddr>>>) {
        let (sender, results) = mpsc::channel();
        let results = Mutex::new(results);
        (NameCache::new(Arc::new(move |_| results.lock().recv().map_err(io::Error::other)?)), sender)
    }

    fn create_targets(host: u8) -> Vec<SocketAddr> {
        vec![([192, 0, 2, host], 7400).into()]
    }

    #[tokio::test]
    async fn a_failed_lookup_returns_the_last_addresses_and_a_later_one_replaces_them() {
        let (cache, results) = create_cache();
        results.send(Err(io::Error::other("no answer"))).unwrap();
        assert_eq!(cache.resolve_address(NAME).await.unwrap_err().to_string(), "no answer");
        for result in [Ok(create_targets(1)), Err(io::Error::other("no answer"))] {
            results.send(result).unwrap();
            assert_eq!(cache.resolve_address(NAME).await.unwrap(), create_targets(1));
        }
        results.send(Ok(create_targets(2))).unwrap();
        while cache.resolve_address(NAME).await.unwrap() != create_targets(2) {}
    }

    #[tokio::test]
    async fn a_prefetched_name_does_not_wait_for_a_silent_name_server() {
        let (cache, results) = create_cache();
        results.send(Ok(create_targets(1))).unwrap();
        cache.prefetch_addresses(&[NAME.into()]);
        assert_eq!(cache.resolve_address(NAME).await.unwrap(), create_targets(1));
    }
}
