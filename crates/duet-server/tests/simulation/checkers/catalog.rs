//! Each addition is applied once, in the next unassigned rows, and each version has the statuses that follow from its updates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use duet_dpf::Row;
use duet_ledger::{BlobId, CatalogUpdate, Chain};
use duet_model::{ACTIVITY_LANE, TrackStatus};
use duet_protocol::{CatalogChange, Party, Round, VersionRecord};
use duet_server::CatalogRequest;
use duet_server::api::{EndorseCatalogUpdate, ProposeCatalogUpdate};
use duet_server::embedded::format_blob_name;
use duet_transport::Method;

use crate::endpoint::Message;
use crate::topology::Topology;
use crate::trace::count_occurrence;

pub struct CatalogChecker {
    topology: Arc<Topology>,
    /// The index of the planned update in each round that has one, and the first row that was unassigned before it.
    rounds: BTreeMap<Round, (usize, u32)>,
    assigned_row_count: u32,
    /// For each operator, the sequence number and the file name of each part in a proposal that it has received.
    proposed_parts: [BTreeSet<(u64, String)>; 2],
}

impl CatalogChecker {
    pub fn new(topology: Arc<Topology>) -> Self {
        let parameters = topology.deployment.get_parameters();
        let assigned_row_count = parameters.options.assigned_rows.unwrap_or(parameters.catalog_rows);
        Self { topology, rounds: BTreeMap::new(), assigned_row_count, proposed_parts: Default::default() }
    }

    pub fn is_plan_complete(&self) -> bool {
        self.rounds.len() == self.topology.catalog_updates.len()
    }

    /// Call this when `request` arrives at a node of `party`.
    pub fn observe_request(&mut self, party: Party, request: &Message) {
        let Message::Rpc(call) = request else { return };
        let update = match (party, call.method_name.as_str()) {
            (Party::Leader, ProposeCatalogUpdate::NAME) => {
                borsh::from_slice::<ProposeCatalogUpdate>(&call.request).unwrap().update
            }
            (Party::Helper, EndorseCatalogUpdate::NAME) => {
                borsh::from_slice::<EndorseCatalogUpdate>(&call.request).unwrap().update
            }
            _ => return,
        };
        self.record_proposal(party, &update);
    }

    fn record_proposal(&mut self, party: Party, update: &CatalogUpdate) {
        let parts = update.list_blobs().into_iter().map(|blob| (update.sequence_number, format_blob_name(blob)));
        self.proposed_parts[party as usize].extend(parts);
    }

    /// Returns whether the file `name` is a part of an update that was proposed to `party` and is not yet agreed.
    pub fn is_proposed_part(&self, party: Party, name: &str) -> bool {
        self.proposed_parts[party as usize].contains(&(self.rounds.len() as u64, name.to_owned()))
    }

    pub fn has_update(&self, round: Round) -> bool {
        self.rounds.contains_key(&round)
    }

    /// Returns the blobs of the update that the head of `chain` agrees on, if it does. `round` was open before that block.
    pub fn observe_agreement(&mut self, chain: &Chain, round: Round) -> Vec<BlobId> {
        if chain.get_catalog_update_count() == self.rounds.len() as u64 {
            return Vec::new();
        }
        let (scheduled_round, update) =
            chain.get_scheduled_catalog_update().expect("an agreed update awaits its round");
        let (index, first_row) = (self.rounds.len(), self.assigned_row_count);
        let expected = match &self.topology.catalog_updates.get(index).expect("only a planned update is agreed").request
        {
            CatalogRequest::Add { seeds, .. } => CatalogChange::Add { first_row, row_count: seeds.len() as u32 },
            CatalogRequest::Remove(rows) => CatalogChange::Remove { row_count: rows.len() as u32 },
        };
        assert_eq!(
            (update.change, *scheduled_round),
            (expected, round),
            "catalog update {index} is not the planned one"
        );
        assert!(self.rounds.insert(round, (index, first_row)).is_none(), "round {round} has two catalog updates");
        self.assigned_row_count += expected.get_added_rows().len() as u32;
        update.list_blobs()
    }

    /// Applies the update in the round of `record` to the `rows` and `statuses` of the preceding version, after its reversal.
    pub fn apply_update(&self, record: &VersionRecord, rows: &mut [Row], statuses: &mut [TrackStatus]) {
        let update = record.version.get_source_round().and_then(|round| self.rounds.get(&round));
        assert_eq!(record.find_catalog_update().is_some(), update.is_some(), "P2: version {}", record.version);
        let Some(&(index, first_row)) = update else { return };
        match &self.topology.catalog_updates[index].request {
            CatalogRequest::Add { seeds, .. } => {
                for (row_index, seed) in (first_row as usize..).zip(seeds) {
                    let row = &mut rows[row_index];
                    let seed = seed.as_ref().filter(|_| (-8..=8).contains(&row[ACTIVITY_LANE]));
                    let lanes = seed.map(|seed| seed.encode(&self.topology.deployment.get_parameters().learning));
                    row.iter_mut()
                        .zip(lanes.into_iter().flatten())
                        .for_each(|(sum, lane)| *sum = sum.wrapping_add(lane));
                    statuses[row_index] = if seed.is_some() { TrackStatus::Seeded } else { TrackStatus::Active };
                }
            }
            CatalogRequest::Remove(indices) => {
                for &row_index in indices {
                    let status = &mut statuses[row_index as usize];
                    let has_seed = matches!(status, TrackStatus::Seeded | TrackStatus::SeededAndRemoved);
                    *status = if has_seed { TrackStatus::SeededAndRemoved } else { TrackStatus::Removed };
                }
            }
        }
        count_occurrence(if record.list.upload_count > 0 { "catalog update with uploads" } else { "catalog update" });
    }
}

#[test]
fn only_the_operator_that_received_a_proposal_may_keep_exactly_its_parts() {
    let create_update = |sequence_number, content: &[u8]| CatalogUpdate {
        sequence_number,
        change_count: 0,
        input_hash: Default::default(),
        change: CatalogChange::Remove { row_count: 1 },
        parts: [(0, duet_protocol::hash_bytes(content))].into(),
    };
    let updates = [create_update(0, b"proposed"), create_update(1, b"proposed"), create_update(0, b"not proposed")];
    let mut checker = CatalogChecker::new(Arc::new(Topology::draw()));
    updates[..2].iter().for_each(|update| checker.record_proposal(Party::Leader, update));
    let names = updates.map(|update| format_blob_name(update.list_blobs()[0]));
    assert_eq!(names.each_ref().map(|name| checker.is_proposed_part(Party::Leader, name)), [true, false, false]);
    assert!(!checker.is_proposed_part(Party::Helper, &names[0]));
}
