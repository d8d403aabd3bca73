//! P1 and P4: both operators store `copy_count` copies before they confirm anything, and keep what is needed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use duet_ledger::{BlobId, Manifest};
use duet_protocol::{Digest, Round, Version, VersionRecord};
use duet_server::api::VerifyCopy;
use duet_server::embedded::format_blob_name;
use duet_transport::Method;

use crate::disk::Files;
use crate::endpoint::Message;
use crate::topology::{NodeId, PARTIES, Topology};

/// The number of latest versions whose shards stay on disk.
const RETAINED_MODEL_COUNT: u64 = 2;
/// The number of latest rounds with operator updates whose parts stay on disk.
const RETAINED_UPDATE_ROUND_COUNT: usize = 64;

pub struct StorageChecker {
    topology: Arc<Topology>,
    /// The name of each file that is needed, and the version whose publication ends that.
    needed_files: BTreeMap<String, Version>,
    /// The workers that have stored each file durably, and have not deleted it since.
    writers: BTreeMap<String, BTreeSet<NodeId>>,
    /// The copies of `writers` that a fault has destroyed.
    lost_copies: BTreeSet<(NodeId, String)>,
    /// The copies that were intact when their worker was asked to verify them. A deletion may rest on that answer.
    verified_copies: BTreeSet<(NodeId, String)>,
    /// The files of which a deletion has left an operator fewer than `copy_count` copies.
    deleted_files: BTreeSet<String>,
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
            verified_copies: BTreeSet::new(),
            deleted_files: BTreeSet::new(),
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
    }

    /// Records which copies of `worker` are no longer intact in its `files`.
    pub fn observe_losses(&mut self, worker: NodeId, files: &Files) {
        let losses =
            self.writers.iter().filter(|(name, writers)| writers.contains(&worker) && !files.has_intact_copy(name));
        self.lost_copies.extend(losses.map(|(name, _)| (worker, name.clone())));
    }

    /// Call this when `request` arrives at `server`.
    pub fn observe_request(&mut self, server: NodeId, request: &Message) {
        let Message::Rpc(call) = request else { return };
        if call.method_name == VerifyCopy::NAME {
            let VerifyCopy { id } = borsh::from_slice(&call.request).unwrap();
            let copy = (server, format_blob_name(id));
            if self.lost_copies.contains(&copy) {
                self.verified_copies.remove(&copy);
            } else {
                self.verified_copies.insert(copy);
            }
        }
    }

    pub fn observe_deletion(&mut self, worker: NodeId, name: &str) {
        let writers = self.writers.entry(name.to_owned()).or_default();
        writers.remove(&worker);
        let copies = writers.iter().filter(|other| other.get_party() == worker.get_party());
        let copies = copies.map(|other| (*other, name.to_owned()));
        let copies = copies.filter(|copy| !self.lost_copies.contains(copy) || self.verified_copies.contains(copy));
        let zones = Vec::from_iter(copies.map(|(other, _)| self.topology.get_zone(other)));
        // A verification serves one deletion.
        self.verified_copies
            .retain(|(other, other_name)| other.get_party() != worker.get_party() || other_name != name);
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

    /// Returns the version whose publication ends the retention of the list of `version`.
    fn get_list_expiry(&self, version: Version) -> Version {
        let max_staleness = u64::from(self.topology.deployment.get_parameters().max_staleness);
        Version(version.0 + self.topology.policy.retained_lists.max(max_staleness + 1))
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

#[test]
#[should_panic(expected = "which is needed and has 1 other copies")]
fn a_lost_copy_does_not_justify_a_deletion() {
    let topology = Topology { policy: duet_ledger::Policy::new(1), ..Topology::draw() };
    let mut checker = StorageChecker::new(Arc::new(topology));
    let workers = [0, 1, 2].map(|index| NodeId::new(PARTIES[0], duet_transport::Role::Worker, index));
    workers.iter().for_each(|worker| checker.observe_copy(*worker, "segment"));
    checker.needed_files.insert("segment".to_owned(), Version(1));
    checker.observe_losses(workers[0], &Files::default());
    checker.observe_deletion(workers[1], "segment");
}
