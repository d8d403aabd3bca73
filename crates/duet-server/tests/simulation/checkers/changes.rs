//! A co-signed change needs both administrators and has a round of its own, and each reversal is applied exactly once.

use std::collections::BTreeMap;
use std::sync::Arc;

use duet_dpf::Row;
use duet_ledger::{BlobId, Chain};
use duet_protocol::{
    Digest, Geometry, MutableParameters, OperatorUpdate, Payload, Round, UpdatePart, Version, VersionRecord, hash_bytes,
};

use crate::changes::ChangeKind;
use crate::system::get_time;
use crate::topology::Topology;
use crate::trace::count_occurrence;

pub struct ChangeChecker {
    topology: Arc<Topology>,
    agreed_count: usize,
    /// The round of each change that has one.
    rounds: Vec<Round>,
    /// Those of the open round.
    pub parameters: MutableParameters,
    /// The reversal that the latest version names.
    pub due_reversal: Option<OperatorUpdate>,
    /// That of the latest version.
    geometry: Geometry,
    /// Every part of a reversal that a worker has written.
    reversal_parts: BTreeMap<Digest, Payload>,
}

impl ChangeChecker {
    pub fn new(topology: Arc<Topology>) -> Self {
        let parameters = topology.deployment.get_parameters().into();
        Self {
            geometry: topology.deployment.get_geometry(),
            topology,
            agreed_count: 0,
            rounds: Vec::new(),
            parameters,
            due_reversal: None,
            reversal_parts: BTreeMap::new(),
        }
    }

    /// Returns whether an agreed change waits for the open round to be sealed.
    pub fn is_change_waiting(&self) -> bool {
        self.rounds.len() < self.agreed_count
    }

    /// Returns whether every planned change has its round.
    pub fn is_plan_complete(&self) -> bool {
        self.rounds.len() == self.topology.changes.len()
    }

    /// Returns whether a change lies between an upload's `base_version` and `round`.
    pub fn has_change_between(&self, base_version: Version, round: Round) -> bool {
        self.rounds.iter().any(|change_round| (base_version.0..round.0).contains(&change_round.0))
    }

    pub fn observe_file(&mut self, name: &str, bytes: &Payload) {
        if name.starts_with("reversal-") {
            self.reversal_parts.insert(hash_bytes(bytes), bytes.clone());
        }
    }

    pub fn has_new_agreement(&self, chain: &Chain) -> bool {
        chain.get_change_count() != self.agreed_count as u64
    }

    /// Checks that both administrators have approved the next change by now.
    pub fn check_approvals(&self) {
        let planned = self.topology.changes.get(self.agreed_count);
        let is_approved = planned.is_some_and(|change| change.approval_times.iter().all(|time| *time <= get_time()));
        assert!(is_approved, "change {} was agreed without both administrators", self.agreed_count);
    }

    /// Returns the blobs of the change that the head of `chain` agrees on, if it does.
    pub fn observe_agreement(&mut self, chain: &Chain) -> Vec<BlobId> {
        if !self.has_new_agreement(chain) {
            return Vec::new();
        }
        self.check_approvals();
        self.agreed_count += 1;
        chain.get_scheduled_change().expect("an agreed change awaits its round").approval.list_blobs()
    }

    pub fn observe_seal(&mut self, round: Round, upload_count: u32) {
        if upload_count > 0 {
            let sizes = self.parameters.min_round_size..=self.parameters.max_round_size;
            assert!(sizes.contains(&upload_count), "P0: round {round} has {upload_count} uploads, expected {sizes:?}");
        } else if self.is_change_waiting() {
            if let ChangeKind::SetParameters(parameters) = self.topology.changes[self.rounds.len()].kind {
                if parameters.options.grown_catalog_rows != self.parameters.options.grown_catalog_rows {
                    count_occurrence("growth");
                }
                self.parameters = parameters;
                count_occurrence("parameter change");
            }
            self.rounds.push(round);
        } else {
            assert!(self.due_reversal.is_some(), "round {round} was sealed with nothing in it");
            count_occurrence("reversal without uploads");
        }
    }

    /// Returns what the round of `record` must add as its reversal, and records the version's own.
    pub fn take_reversal(&mut self, record: &VersionRecord, next: Option<OperatorUpdate>) -> Vec<(u32, Row)> {
        let rows = self.decode_due_reversal();
        self.geometry = record.get_geometry(&self.topology.deployment);
        let expected = std::mem::replace(&mut self.due_reversal, next).as_ref().map(OperatorUpdate::compute_hash);
        assert_eq!(record.changes.reversal, expected, "P2: version {} lists the wrong reversal", record.version);
        rows
    }

    /// Returns the rows of the reversal that the latest version names.
    pub fn decode_due_reversal(&self) -> Vec<(u32, Row)> {
        let decode = |(index, hash)| {
            count_occurrence("reversal");
            let shard_rows = self.geometry.get_shard_rows(index);
            UpdatePart::decode(&self.reversal_parts[&hash], shard_rows).unwrap().rows
        };
        self.due_reversal.clone().into_iter().flat_map(|update| update.parts).flat_map(decode).collect()
    }

    /// Returns the rows that the administrators have approved for the round of `record`.
    pub fn get_restored_rows(&self, record: &VersionRecord) -> Option<&BTreeMap<u32, Row>> {
        let index = self.rounds.iter().position(|round| round.get_output_version() == record.version);
        let rows = index.and_then(|index| match &self.topology.changes[index].kind {
            ChangeKind::Restore(rows) => Some(rows),
            ChangeKind::SetParameters(_) => None,
        });
        assert_eq!(record.changes.restore.is_some(), rows.is_some(), "P2: version {} and its restore", record.version);
        rows.inspect(|_| count_occurrence("restore"))
    }
}
