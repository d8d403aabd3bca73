//! The helper keeps the shared levels of each fetch for a while, so that the leader can relay the upload without them.
//!
//! A lease is never evicted, so the leader can rely on it unless a worker fails. The levels are public, and the upload's
//! signature covers them, so a lost lease costs only a resend.

use std::hash::Hash;
use std::num::NonZero;
use std::time::Duration;

use bytes::Bytes;
use duet_dpf::Catalog;
use duet_protocol::{Payload, Request, TreeId, hash_bytes};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::api::{Lease, LeaseId, LeaseLocation};

/// A phone uploads 1 to 2 s after its fetch, or later under overload. Abandoned sessions hold their memory for this long.
const LEASE_DURATION: Duration = Duration::from_secs(20);
/// The leader uses a lease for this long. The rest covers the scan that precedes its record, and the relay.
const USABLE_DURATION: Duration = Duration::from_secs(12);
/// A hedged relay takes the same levels again. If it missed them, its fast answer would cancel the first relay.
const HEDGE_DURATION: Duration = Duration::from_secs(5);
/// A miss costs three times the bytes that a lease saves, and usually has a cause that lasts.
const SUSPENSION_DURATION: Duration = Duration::from_secs(5);
/// Over 5,000 fetches a second.
const MAX_RECORDED_LEASES: NonZero<usize> = NonZero::new(1 << 16).unwrap();

/// Helper: the levels of the fetches that this worker has answered.
pub(in crate::worker) struct LeaseStore {
    max_bytes: usize,
    entries: Mutex<StoreEntries>,
}

/// Each entry has its expiry time, and the oldest comes first.
struct StoreEntries {
    leased: LruCache<LeaseId, (Instant, Bytes)>,
    /// These are evicted for new leases.
    taken: LruCache<LeaseId, (Instant, Bytes)>,
}

/// Leader: the leases of the fetches that this worker has answered.
pub(in crate::worker) struct LeaseRecords {
    leases: Mutex<LruCache<TreeId, (Instant, Lease)>>,
    suspended_until: Mutex<Option<Instant>>,
}

impl LeaseStore {
    pub(super) fn new(max_bytes: usize) -> Self {
        let entries = StoreEntries { leased: LruCache::unbounded(), taken: LruCache::unbounded() };
        Self { max_bytes, entries: Mutex::new(entries) }
    }

    /// Keeps the levels of the encoded `fetch`, unless the store is full of leases.
    pub(in crate::worker) fn grant_lease(&self, catalog: &Catalog, fetch: &[u8]) -> Option<LeaseId> {
        // A slice would keep the whole batch in memory.
        let levels = Bytes::copy_from_slice(fetch.get(Request::locate_shared_levels(catalog))?);
        let (now, id, max_count) = (Instant::now(), rand::random(), self.max_bytes / levels.len());
        let StoreEntries { leased, taken } = &mut *self.entries.lock();
        remove_expired(leased, now);
        remove_expired(taken, now);
        if leased.len() + taken.len() >= max_count {
            taken.pop_lru()?;
        }
        leased.put(id, (now + LEASE_DURATION, levels));
        Some(id)
    }

    /// Ends the leases `ids`, and returns their levels if it has all.
    pub(in crate::worker) fn take_levels(&self, ids: &[LeaseId]) -> Option<Vec<Payload>> {
        let StoreEntries { leased, taken } = &mut *self.entries.lock();
        for (id, (_, levels)) in ids.iter().filter_map(|id| leased.pop_entry(id)) {
            taken.put(id, (Instant::now() + HEDGE_DURATION, levels));
        }
        ids.iter().map(|id| Some(Payload(taken.peek(id)?.1.clone()))).collect()
    }
}

impl Lease {
    pub(in crate::worker) fn new(catalog: &Catalog, fetch: &Request, location: LeaseLocation) -> Self {
        Self { location, levels_hash: hash_bytes(&fetch.as_bytes()[Request::locate_shared_levels(catalog)]) }
    }
}

impl LeaseRecords {
    pub(super) fn new() -> Self {
        let mut leases = LruCache::unbounded();
        leases.resize(MAX_RECORDED_LEASES);
        Self { leases: Mutex::new(leases), suspended_until: Mutex::default() }
    }

    pub(in crate::worker) fn record_lease(&self, tree: TreeId, lease: Lease) {
        let (now, mut leases) = (Instant::now(), self.leases.lock());
        remove_expired(&mut leases, now);
        leases.put(tree, (now + USABLE_DURATION, lease));
    }

    pub(in crate::worker) fn remove_lease(&self, tree: TreeId) -> Option<Lease> {
        self.leases.lock().pop(&tree).filter(|(expiry_time, _)| Instant::now() < *expiry_time).map(|(_, lease)| lease)
    }

    /// Returns where the helper has the levels of `upload`, at most once. A phone can reuse a nonce for other levels.
    pub(in crate::worker) fn take_location(&self, catalog: &Catalog, upload: &Request) -> Option<LeaseLocation> {
        let lease = self.remove_lease(upload.get_tree_id(catalog)).filter(|_| !upload.is_compact())?;
        let is_suspended = self.suspended_until.lock().is_some_and(|end_time| Instant::now() < end_time);
        (!is_suspended && Lease::new(catalog, upload, lease.location) == lease).then_some(lease.location)
    }

    pub(in crate::worker) fn record_miss(&self) {
        *self.suspended_until.lock() = Some(Instant::now() + SUSPENSION_DURATION);
    }
}

fn remove_expired<K: Hash + Eq, V>(entries: &mut LruCache<K, (Instant, V)>, now: Instant) {
    while entries.peek_lru().is_some_and(|(_, (expiry_time, _))| *expiry_time <= now) {
        entries.pop_lru();
    }
}

#[cfg(test)]
mod tests {
    use duet_control::WorkerId;
    use duet_protocol::RequestKind;
    use tokio::time::advance;

    use super::*;
    use crate::fixture::{create_compact_upload, create_deployment, create_upload};

    #[tokio::test(start_paused = true)]
    async fn a_full_store_grants_no_lease_until_one_is_taken_or_expires() {
        let deployment = create_deployment();
        let (catalog, request) = (deployment.get_catalog(), create_upload(&deployment, 0));
        let levels = &request.as_bytes()[Request::locate_shared_levels(catalog)];
        let store = LeaseStore::new(2 * levels.len());
        let grant_lease = || store.grant_lease(catalog, request.as_bytes());
        let [Some(first), Some(second), None] = [(); 3].map(|()| grant_lease()) else { panic!("expected 2 leases") };
        assert!(store.take_levels(&[first]).is_some_and(|taken| *taken[0] == *levels));
        assert!(store.take_levels(&[first]).is_some(), "a hedged relay must find the levels");
        assert!(grant_lease().is_some() && grant_lease().is_none());
        assert!(store.take_levels(&[first]).is_none());
        advance(LEASE_DURATION).await;
        assert!(grant_lease().is_some() && store.take_levels(&[second]).is_none());
        assert!(store.grant_lease(catalog, &[0; 5]).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_lease_is_used_once_in_time_for_the_same_levels_and_not_after_a_miss() {
        let deployment = create_deployment();
        let (catalog, request, records) =
            (deployment.get_catalog(), create_upload(&deployment, 0), LeaseRecords::new());
        let location = LeaseLocation { holder: WorkerId(1), id: 7 };
        let record_lease =
            || records.record_lease(request.get_tree_id(catalog), Lease::new(catalog, &request, location));
        let take_location = || records.take_location(catalog, &request);
        record_lease();
        assert_eq!([take_location(), take_location()], [Some(location), None]);

        let mut bytes = request.as_bytes().to_vec();
        bytes[Request::locate_shared_levels(catalog).start] ^= 1;
        record_lease();
        let other_request = Request::decode(&deployment, RequestKind::Upload, bytes.into()).unwrap();
        assert_eq!(records.take_location(catalog, &other_request), None);

        let compact_request = create_compact_upload(&deployment);
        assert_eq!(compact_request.get_tree_id(catalog), request.get_tree_id(catalog));
        record_lease();
        assert_eq!(records.take_location(catalog, &compact_request), None);

        record_lease();
        advance(USABLE_DURATION).await;
        assert_eq!(take_location(), None);

        records.record_miss();
        for expected in [None, Some(location)] {
            record_lease();
            assert_eq!(take_location(), expected);
            advance(SUSPENSION_DURATION).await;
        }
    }
}
