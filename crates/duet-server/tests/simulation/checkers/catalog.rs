//! Each addition is applied once, in the next unassigned rows, and each version has the statuses that follow from its updates.

use std::collections::BTreeMap;
use std::sync::Arc;

use duet_dpf::Row;
use duet_ledger::{BlobId, Chain};
use duet_model::{ACTIVITY_LANE, TrackStatus};
use duet_protocol::{CatalogChange, Round, VersionRecord};
use duet_server::CatalogRequest;

use crate::topology::Topology;
use crate::trace::count_occurrence;

pub struct CatalogChecker {
    topology: Arc<Topology>,
    /// The index of the planned update in each round that has one, and the first row that was unassigned before it.
    rounds: BTreeMap<Round, (usize, u32)>,
    assigned_row_count: u32,
}

impl CatalogChecker {
    pub fn new(topology: Arc<Topology>) -> Self {
        let parameters = topology.deployment.get_parameters();
        let assigned_row_count = parameters.options.assigned_rows.unwrap_or(parameters.catalog_rows);
        Self { topology, rounds: BTreeMap::new(), assigned_row_count }
    }

    pub fn is_plan_complete(&self) -> bool {
        self.rounds.len() == self.topology.catalog_updates.len()
    }

    /// Returns whether the file `name` is a part of the update that the administrator's command still waits to have agreed.
    pub fn is_proposed_part(&self, name: &str) -> bool {
        !self.is_plan_complete() && name.starts_with(&format!("catalog-{}-", self.rounds.len()))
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
