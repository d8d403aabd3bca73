//! P1 and P4: both operators store `copy_count` copies before they confirm anything, and keep what is needed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use duet_control::{TIMING, WorkerId, WorkerInfo};
use duet_ledger::{BlobId, Manifest};
use duet_protocol::{Digest, Round, Version, VersionRecord};
use duet_server::api::{CoordinatorProxyCall, ProxiedCall, ProxyCall, VerifyCopy};
use duet_server::embedded::format_blob_name;
use duet_transport::Method;

use crate::disk::Files;
use crate::endpoint::Message;
use crate::topology::{NodeId, PARTIES, Topology};
use crate::trace::count_occurrence;

/// The number of latest versions whose shards stay on disk.
const RETAINED_MODEL_COUNT: u64 = 2;
/// The number of latest rounds with operator updates whose parts stay on disk.
const RETAINED_UPDATE_ROUND_COUNT: usize = 64;
/// A worker awaits its `VerifyCopy` calls for at most this long, and then starts the deletion or abandons it.
const VERIFICATION_TIMEOUT: Duration = TIMING.attempt_timeout;

/// The time of the latest `VerifyCopy` request of each requester.
type RequestTimes = BTreeMap<NodeId, Duration>;

pub struct StorageChecker {
    topology: Arc<Topology>,
    /// The name of each file that is needed, and the version whose publication ends that.
    needed_files: BTreeMap<String, Version>,
    /// The workers that have stored each file durably, and have not deleted it since.
    writers: BTreeMap<String, BTreeSet<NodeId>>,
    /// The copies of `writers` that a fault has destroyed.
    lost_copies: BTreeSet<(NodeId, String)>,
    /// The copies that were intact when their worker was asked to verify them. The requester may delete its own copy
    /// on that answer, within [`VERIFICATION_TIMEOUT`].
    verified_copies: BTreeMap<(NodeId, String), RequestTimes>,
    /// The `VerifyCopy` requests that a proxy has received and its target has not, by proxy, target and file name.
    proxied_requests: BTreeMap<(NodeId, WorkerId, String), RequestTimes>,
    /// The files of which a deletion has left an operator fewer than `copy_count` copies.
    deleted_files: BTreeSet<String>,
    /// The copies that have been the base of a delta. Their files can outlast their deletion by any time.
    bases: BTreeSet<(NodeId, String)>,
    /// The copies whose worker has verified enough others to delete them, since it last stored or listed them.
    surplus_copies: BTreeSet<(NodeId, String)>,
    /// The parts of the operator updates of the latest rounds that had any.
    applied_parts: VecDeque<Vec<BlobId>>,
}

impl StorageChecker {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self {
            topology,
            needed_files: BTreeMap::new(),
            writers: BTreeMap::new(),
            lost_copies: BTreeSet::new(),
            verified_copies: BTreeMap::new(),
            proxied_requests: BTreeMap::new(),
            deleted_files: BTreeSet::new(),
            bases: BTreeSet::new(),
            surplus_copies: BTreeSet::new(),
            applied_parts: VecDeque::new(),
        }
    }

    /// Returns the segments of unpublished rounds, and the retained models and lists.
    pub fn list_needed_files(&self) -> impl Iterator<Item = &String> {
        self.needed_files.keys()
    }

    pub fn is_needed(&self, name: &str) -> bool {
        self.needed_files.contains_key(name)
    }

    pub fn observe_copy(&mut self, worker: NodeId, name: &str) {
        self.writers.entry(name.to_owned()).or_default().insert(worker);
        self.lost_copies.remove(&(worker, name.to_owned()));
        self.surplus_copies.remove(&(worker, name.to_owned()));
    }

    /// Records which copies of `worker` are no longer intact in its `files`.
    pub fn observe_losses(&mut self, worker: NodeId, files: &Files) {
        let losses =
            self.writers.iter().filter(|(name, writers)| writers.contains(&worker) && !files.has_intact_copy(name));
        self.lost_copies.extend(losses.map(|(name, _)| (worker, name.clone())));
    }

    /// Call this when `worker` has written `name` to its `files`. That can be a delta, and can repair others.
    pub fn observe_chains(&mut self, worker: NodeId, name: &str, files: &Files) {
        if !name.starts_with("shard-") && !name.starts_with("serving-") && !name.starts_with("marked-") {
            return;
        }
        files.list_dependents(name).for_each(|other| _ = self.lost_copies.remove(&(worker, other.clone())));
        if let Some(base) = files.list_chain(name).nth(1) {
            count_occurrence("delta file");
            self.bases.insert((worker, base));
            self.observe_losses(worker, files);
        }
    }

    /// Call this before `worker` deletes `name` from its `files`.
    pub fn check_dependents(&self, worker: NodeId, name: &str, files: &Files) {
        let is_stored = |other: &String| self.writers.get(other).is_some_and(|writers| writers.contains(&worker));
        let dependent = (self.bases.contains(&(worker, name.to_owned())))
            .then(|| files.list_dependents(name).find(|other| self.is_needed(other) && is_stored(other)));
        assert_eq!(dependent.flatten(), None, "{worker:?} deleted {name}, which is the base of a needed file");
    }

    /// Call this when `request` from `client` arrives at `server`, at the virtual `time`.
    pub fn observe_request(&mut self, client: NodeId, server: NodeId, request: &Message, time: Duration) {
        let Message::Rpc(call) = request else { return };
        let (target, method_name, request) = match call.method_name.as_str() {
            ProxyCall::NAME => {
                let ProxyCall { target, method_name, request, .. } = borsh::from_slice(&call.request).unwrap();
                (Some(target), method_name, request.0)
            }
            CoordinatorProxyCall::NAME => {
                let CoordinatorProxyCall { address, call, .. } = borsh::from_slice(&call.request).unwrap();
                (Some(WorkerInfo { address, ..WorkerInfo::default() }.get_id()), call.method_name, call.request.0)
            }
            ProxiedCall::NAME => {
                let ProxiedCall { method_name, request } = borsh::from_slice(&call.request).unwrap();
                (None, method_name, request.0)
            }
            _ => (None, call.method_name.clone(), call.request.clone()),
        };
        if method_name != VerifyCopy::NAME {
            return;
        }
        let name = format_blob_name(borsh::from_slice::<VerifyCopy>(&request).unwrap().id);
        if let Some(target) = target {
            self.proxied_requests.entry((server, target, name)).or_default().insert(client, time);
        } else {
            // Only a proxy sends this method on a bulk connection. It is not the requester.
            let request_times = if call.is_bulk {
                self.proxied_requests.remove(&(client, get_worker_id(server), name.clone())).unwrap_or_default()
            } else {
                RequestTimes::from([(client, time)])
            };
            self.record_verification((server, name), request_times);
        }
    }

    /// Call this when `worker` has deleted `name`. It asked its disk to do so at `start_time`, and cannot cancel that.
    pub fn observe_deletion(&mut self, worker: NodeId, name: &str, start_time: Duration) {
        let is_verified = |copy: &(NodeId, String)| {
            let request_time = self.verified_copies.get(copy).and_then(|request_times| request_times.get(&worker));
            request_time.is_some_and(|time| start_time <= *time + VERIFICATION_TIMEOUT)
        };
        let writers = self.writers.entry(name.to_owned()).or_default();
        writers.remove(&worker);
        let copy = (worker, name.to_owned());
        let (was_base, was_surplus) = (self.bases.remove(&copy), self.surplus_copies.remove(&copy));
        if was_base {
            count_occurrence("deletion of a base");
            if was_surplus {
                return;
            }
        }
        let copies = writers.iter().filter(|other| other.get_party() == worker.get_party());
        let copies = copies.map(|other| (*other, name.to_owned()));
        let copies = copies.filter(|copy| !self.lost_copies.contains(copy) || is_verified(copy));
        let zones = Vec::from_iter(copies.map(|(other, _)| self.topology.get_zone(other)));
        // A verification serves one deletion.
        self.verified_copies
            .retain(|(other, other_name), _| other.get_party() != worker.get_party() || other_name != name);
        let copy_count = zones.len();
        if copy_count < self.topology.policy.copy_count {
            assert!(
                !self.is_needed(name),
                "P1: {worker:?} deleted {name}, which is needed and has {copy_count} other copies"
            );
            self.deleted_files.insert(name.to_owned());
        } else if self.is_needed(name) && !self.lost_copies.contains(&(worker, name.to_owned())) {
            let zone_count = BTreeSet::from_iter(&zones).len();
            assert!(
                zones.contains(&self.topology.get_zone(worker)) || zone_count >= self.topology.policy.copy_count,
                "{worker:?} deleted its zone's only copy of {name}, and left copies in {zones:?}"
            );
        }
    }

    pub fn observe_batch(&mut self, round: Round, segment: BlobId) {
        self.require_blob(segment, round.get_output_version());
    }

    pub fn observe_publication(&mut self, record: &VersionRecord, shards: &[Digest], manifest: &Manifest) {
        let version = record.version;
        self.needed_files.retain(|_, end_version| *end_version > version);
        for shard in BlobId::list_shards(version, shards).chain(manifest.list_serving_shards(version)) {
            self.require_blob(shard, Version(version.0 + RETAINED_MODEL_COUNT));
        }
        if let Some(round) = version.get_source_round() {
            self.require_blob(BlobId::List { round, hash: record.list.hash }, self.get_list_expiry(version));
        }
    }

    /// Records the `parts` of an operator update that is certain to be applied.
    pub fn observe_pending_update(&mut self, parts: impl IntoIterator<Item = BlobId>) {
        parts.into_iter().for_each(|part| self.require_blob(part, Version(u64::MAX)));
    }

    pub fn observe_applied_updates(&mut self, version: Version, parts: Vec<BlobId>) {
        parts.iter().for_each(|part| self.require_blob(*part, self.get_list_expiry(version)));
        self.applied_parts.push_back(parts);
        let excess_count = self.applied_parts.len().saturating_sub(RETAINED_UPDATE_ROUND_COUNT);
        for part in self.applied_parts.drain(..excess_count).flatten() {
            self.needed_files.remove(&format_blob_name(part));
        }
    }

    fn record_verification(&mut self, copy: (NodeId, String), request_times: RequestTimes) {
        let is_stored = self.writers.get(&copy.1).is_some_and(|writers| writers.contains(&copy.0));
        if !is_stored || self.lost_copies.contains(&copy) {
            self.verified_copies.remove(&copy);
            return;
        }
        for (requester, time) in request_times {
            let known_time = self.verified_copies.entry(copy.clone()).or_default().entry(requester).or_default();
            *known_time = time.max(*known_time);
            self.record_surplus((requester, copy.1.clone()), time);
        }
    }

    /// Records `copy` as surplus if its worker may delete it at `time`. The file of a base is removed only later.
    fn record_surplus(&mut self, copy: (NodeId, String), time: Duration) {
        let (worker, copy_count) = (copy.0, self.topology.policy.copy_count);
        let verified = self.verified_copies.iter().filter(|((other, name), request_times)| {
            (*other != worker && *name == copy.1)
                && request_times.get(&worker).is_some_and(|request_time| time <= *request_time + VERIFICATION_TIMEOUT)
        });
        let zones = Vec::from_iter(verified.map(|((other, _), _)| self.topology.get_zone(*other)));
        let keeps_zones = self.lost_copies.contains(&copy)
            || zones.contains(&self.topology.get_zone(worker))
            || BTreeSet::from_iter(&zones).len() >= copy_count;
        if zones.len() >= copy_count && keeps_zones {
            self.surplus_copies.insert(copy);
        }
    }

    /// Returns the version whose publication ends the retention of the list of `version`.
    fn get_list_expiry(&self, version: Version) -> Version {
        let retention =
            duet_ledger::RetentionPolicy::default().apply_options(self.topology.deployment.get_parameters().options);
        Version(version.0 + retention.retained_lists)
    }

    fn require_blob(&mut self, blob: BlobId, end_version: Version) {
        let name = format_blob_name(blob);
        let writers = self.writers.get(&name).into_iter().flatten();
        let counts = PARTIES.map(|party| writers.clone().filter(|worker| worker.get_party() == party).count());
        let is_replicated = counts.iter().all(|count| *count >= self.topology.policy.copy_count);
        assert!(is_replicated, "P1, P4: the operators confirmed {name} with {counts:?} copies");
        assert!(!self.deleted_files.contains(&name), "P1: a block needs {name}, which a worker has deleted");
        self.needed_files.insert(name, end_version);
    }
}

fn get_worker_id(worker: NodeId) -> WorkerId {
    WorkerInfo { address: worker.get_address(), ..WorkerInfo::default() }.get_id()
}

#[test]
#[should_panic(expected = "which is needed and has 1 other copies")]
fn a_lost_copy_does_not_justify_a_deletion() {
    let topology = Topology { policy: duet_ledger::Policy::new(1), ..Topology::draw() };
    let mut checker = StorageChecker::new(Arc::new(topology));
    let workers = [0, 1, 2].map(|index| NodeId::new(PARTIES[0], duet_transport::Role::Worker, index));
    workers.iter().for_each(|worker| checker.observe_copy(*worker, "segment"));
    checker.needed_files.insert("segment".to_owned(), Version(1));
    checker.observe_losses(workers[0], &Files::default());
    checker.observe_deletion(workers[1], "segment", Duration::ZERO);
}

#[test]
#[should_panic(expected = "which is needed and has 1 other copies")]
fn the_deletion_of_a_base_needs_a_verification_too() {
    let topology = Topology { policy: duet_ledger::Policy::new(1), ..Topology::draw() };
    let mut checker = StorageChecker::new(Arc::new(topology));
    let workers = [0, 1].map(|index| NodeId::new(PARTIES[0], duet_transport::Role::Worker, index));
    workers.iter().for_each(|worker| checker.observe_copy(*worker, "shard"));
    checker.needed_files.insert("shard".to_owned(), Version(1));
    checker.bases.insert((workers[1], "shard".to_owned()));
    checker.observe_deletion(workers[1], "shard", Duration::ZERO);
}

#[test]
fn a_verification_justifies_its_requesters_deletion_until_the_timeout() {
    delete_after_verification(1, None, VERIFICATION_TIMEOUT);
    delete_after_verification(1, Some(2), VERIFICATION_TIMEOUT);
}

#[test]
#[should_panic(expected = "which is needed and has 1 other copies")]
fn an_expired_verification_does_not_justify_a_deletion() {
    delete_after_verification(1, None, VERIFICATION_TIMEOUT + Duration::from_millis(1));
}

#[test]
#[should_panic(expected = "which is needed and has 1 other copies")]
fn another_workers_verification_does_not_justify_a_deletion() {
    delete_after_verification(2, None, Duration::ZERO);
}

#[test]
#[should_panic(expected = "which is needed and has 1 other copies")]
fn a_proxied_verification_does_not_justify_the_proxys_deletion() {
    delete_after_verification(2, Some(1), Duration::ZERO);
}

/// Workers 0 to 2 store a needed file. Worker 0 verifies its copy for `requester_index`, through `proxy_index` if there is
/// one, and then loses it. Worker 1 deletes its copy `delay` after the verification.
fn delete_after_verification(requester_index: usize, proxy_index: Option<usize>, delay: Duration) {
    use duet_transport::{EncodedCall, Role, Side};

    let topology = Topology { policy: duet_ledger::Policy::new(1), zone_count: 0, ..Topology::draw() };
    let mut checker = StorageChecker::new(Arc::new(topology));
    let workers = [0, 1, 2].map(|index| NodeId::new(PARTIES[0], Role::Worker, index));
    let id = BlobId::List { round: Round(1), hash: duet_protocol::hash_bytes(b"list") };
    let (name, time) = (format_blob_name(id), Duration::from_secs(100));
    workers.iter().for_each(|worker| checker.observe_copy(*worker, &name));
    checker.needed_files.insert(name.clone(), Version(1));

    let mut send_request = |client: NodeId, server: NodeId, method_name: &str, request: Vec<u8>| {
        let call = EncodedCall {
            side: Side::Own,
            role: Role::Worker,
            address: server.get_address(),
            is_bulk: VerifyCopy::IS_BULK || proxy_index.is_some(),
            method_name: method_name.to_owned(),
            timeout: TIMING.attempt_timeout,
            request: request.into(),
        };
        checker.observe_request(client, server, &Message::Rpc(call), time);
    };
    let request = borsh::to_vec(&VerifyCopy { id }).unwrap();
    if let Some(proxy_index) = proxy_index {
        let call = ProxyCall {
            is_peer: false,
            target: get_worker_id(workers[0]),
            method_name: VerifyCopy::NAME.into(),
            request: request.clone().into(),
            timeout_ms: 10_000,
        };
        send_request(workers[requester_index], workers[proxy_index], ProxyCall::NAME, borsh::to_vec(&call).unwrap());
    }
    send_request(workers[proxy_index.unwrap_or(requester_index)], workers[0], VerifyCopy::NAME, request);
    checker.observe_losses(workers[0], &Files::default());
    checker.observe_deletion(workers[1], &name, time + delay);
}
