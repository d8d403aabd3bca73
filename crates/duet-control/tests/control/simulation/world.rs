//! The state of one run, its event loop, and the conditions under which it ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use duet_ledger::{BlobId, Ledger, Policy, SegmentId};
use duet_protocol::{CosignedHeader, Party, UploadId};
use rand::RngExt;

use super::checker::Checker;
use super::coordinator::Primary;
use super::faults::Faults;
use super::network::{Envelope, Message, Network, Node, WorkerIndex};
use super::phone::{Attempt, Phone};
use super::worker::Worker;
use crate::fixture::{Keys, PARTIES};

/// After the last fault: 20 s for an offline phone, 30 s for its remaining sessions, 40 s to close orphaned segments.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);

pub struct World {
    pub keys: Keys,
    pub policy: Policy,
    pub network: Network,
    pub operators: [Operator; 2],
    pub phones: Vec<Phone>,
    pub contents: Contents,
    pub checker: Checker,
    pub faults: Faults,
    occurrences: BTreeMap<&'static str, u64>,
    is_traced: bool,
}

pub struct Operator {
    pub primary: Primary,
    /// An earlier primary that does not yet know it, and the time at which it stops. It can commit nothing.
    pub deposed_primary: Option<(Primary, Duration)>,
    /// Earlier states, to which the ledger can be rolled back.
    pub backups: Vec<Ledger>,
    pub workers: Vec<Worker>,
}

/// The content behind each blob ID. A worker may read one only while the ID is on its disk.
#[derive(Default)]
pub struct Contents {
    pub segments: BTreeMap<SegmentId, Vec<Attempt>>,
    /// One wrapping sum stands for all rows of a shard.
    pub shards: BTreeMap<BlobId, u64>,
    pub lists: BTreeMap<BlobId, Arc<Vec<UploadId>>>,
}

/// The result of a run that broke no promise.
#[derive(Debug, PartialEq)]
pub struct Report {
    pub occurrences: BTreeMap<&'static str, u64>,
    end_time: Duration,
    head: Option<CosignedHeader>,
}

impl World {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let mut network = Network::new(seed);
        let keys = Keys::new(network.rng.random_range(1..=2), network.rng.random_range(1..=3));
        let policy = Policy {
            round_deadline: Duration::from_secs(network.rng.random_range(1..=4)),
            retained_lists: network.choose(&[0, 100]),
            retained_list_days: 0,
            retained_hourly_models: 0,
            retained_daily_models: 0,
            ..Policy::new(network.rng.random_range(1..=5))
        };
        let operators = PARTIES.map(|party| {
            let ledger = keys.create_ledger(party, &policy);
            let workers = (0..network.rng.random_range(2..=4)).map(|index| WorkerIndex(party, index));
            Operator {
                backups: vec![ledger.clone()],
                primary: Primary::new(&mut network, party, 0, ledger, &policy, Duration::ZERO),
                deposed_primary: None,
                workers: workers.map(|index| Worker::new(&mut network, index)).collect(),
            }
        });
        let phones = (0..network.rng.random_range(3..=7)).map(|index| Phone::new(&mut network, index)).collect();
        Self {
            checker: Checker::new(keys.deployment.clone(), &policy),
            faults: Faults::new(&mut network),
            contents: Contents::default(),
            occurrences: BTreeMap::new(),
            keys,
            policy,
            network,
            operators,
            phones,
            is_traced,
        }
    }

    /// Runs until the cluster has recovered from all faults and is idle. Panics at the first violation.
    pub fn run(mut self) -> Report {
        let mut inspection_time = self.faults.end_time;
        loop {
            let envelope = self.network.receive_next();
            self.inject_faults();
            self.deliver(envelope);
            let now = self.network.now;
            if now >= inspection_time {
                inspection_time = now + Duration::from_secs(1);
                let Some(work) = self.find_outstanding_work() else { break };
                assert!(now < self.faults.end_time + RECOVERY_TIMEOUT, "liveness: {work}");
            }
        }
        let head = self.operators[0].primary.ledger.get_chain().get_head().cloned();
        Report { occurrences: self.occurrences, end_time: self.network.now, head }
    }

    pub fn record_occurrence(&mut self, name: &'static str) {
        if self.is_traced {
            println!("{:?} {name}", self.network.now);
        }
        *self.occurrences.entry(name).or_default() += 1;
    }

    pub fn get_operator(&mut self, party: Party) -> &mut Operator {
        &mut self.operators[party as usize]
    }

    pub fn get_worker(&mut self, WorkerIndex(party, index): WorkerIndex) -> &mut Worker {
        &mut self.get_operator(party).workers[index]
    }

    pub fn choose_worker(&mut self, party: Party) -> WorkerIndex {
        WorkerIndex(party, self.network.rng.random_range(0..self.operators[party as usize].workers.len()))
    }

    /// Returns a node that claims to be the primary of `party`.
    pub fn choose_primary(&mut self, party: Party) -> Node {
        let operator = &self.operators[party as usize];
        match &operator.deposed_primary {
            Some((deposed, end_time)) if self.network.now < *end_time && self.network.draw_event(0.5) => deposed.node,
            _ => operator.primary.node,
        }
    }

    /// Returns the primary at `node`, if it is running.
    pub fn find_primary(&mut self, node: Node) -> Option<&mut Primary> {
        let Node::Primary(party, _) = node else { return None };
        let now = self.network.now;
        let Operator { primary, deposed_primary, .. } = self.get_operator(party);
        let deposed = deposed_primary.as_mut().filter(|(_, end_time)| now < *end_time).map(|(deposed, _)| deposed);
        [Some(primary), deposed].into_iter().flatten().find(|primary| primary.node == node && now >= primary.start_time)
    }

    fn deliver(&mut self, Envelope { source, destination, message }: Envelope) {
        if self.is_traced && !matches!(message, Message::Tick | Message::PeerState(_)) {
            println!("{:?} {source:?} -> {destination:?}: {message:?}", self.network.now);
        }
        match destination {
            Node::Primary(party, _) => self.run_primary(party, destination, source, message),
            Node::Worker(index) => self.run_worker(index, source, message),
            Node::Phone(index) => self.run_phone(index, message),
        }
    }

    /// Describes something that a cluster without faults must still do.
    fn find_outstanding_work(&self) -> Option<String> {
        if let Some(index) = self.phones.iter().position(|phone| !phone.is_finished()) {
            return Some(format!("phone {index} has not finished its sessions"));
        }
        if let Some(round) = self.checker.find_unpublished_round() {
            return Some(format!("round {round} has the minimum size and is not published"));
        }
        let needed_blobs = self.checker.list_needed_blobs();
        self.operators.iter().find_map(|Operator { primary, workers, .. }| {
            let (node, chain) = (primary.node, primary.ledger.get_chain());
            let count_copies = |blob: &BlobId| workers.iter().filter(|worker| worker.disk.contains(blob)).count();
            let stored_blobs: BTreeSet<BlobId> = workers.iter().flat_map(|worker| &worker.disk).copied().collect();
            let latest_version = chain.get_latest_version().map(|latest| latest.record.version);
            if latest_version.is_none() || !self.checker.has_latest_block(&primary.ledger) {
                Some(format!("the ledger of {node:?} is behind, at height {}", chain.get_height()))
            } else if let Some(blob) = needed_blobs.iter().find(|blob| count_copies(blob) < self.policy.copy_count) {
                Some(format!("{node:?} has {} copies of {blob:?}", count_copies(blob)))
            } else if let Some(blob) = stored_blobs.difference(&needed_blobs).next() {
                Some(format!("{node:?} has not deleted {blob:?}"))
            } else if workers.iter().any(|worker| worker.memory.get_loaded_version() != latest_version) {
                Some(format!("a worker of {node:?} has not loaded {latest_version:?}"))
            } else {
                let queued_count: u32 =
                    primary.scheduler.list_workers().iter().map(|worker| worker.queued_upload_count).sum();
                (queued_count > 0).then(|| format!("{node:?} counts {queued_count} queued uploads"))
            }
        })
    }
}
