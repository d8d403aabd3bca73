//! P2 and P3: each version is its predecessor plus exactly its list, and fetches return its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use duet_dpf::{Row, ServingRow, serve_row};
use duet_model::NoiseSampler;
use duet_model::{MARK_LANE, Mark, TrackStatus};
use duet_protocol::{Deployment, Digest, NoiseContext, Party, Version, VersionRecord, hash_bytes};

use super::catalog::CatalogChecker;
use crate::topology::{PARTIES, Topology};
use crate::trace::count_occurrence;

pub struct ModelChecker {
    topology: Arc<Topology>,
    pub catalog: CatalogChecker,
    pub records: Vec<VersionRecord>,
    models: Vec<Vec<Row>>,
    statuses: Vec<Vec<TrackStatus>>,
    /// For each version, the rows that the next one reverses.
    failed_rows: Vec<Vec<u32>>,
    /// The latest version that a phone has fetched.
    pub fetched_version: Version,
}

impl ModelChecker {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self {
            catalog: CatalogChecker::new(topology.clone()),
            topology,
            records: Vec::new(),
            models: Vec::new(),
            statuses: Vec::new(),
            failed_rows: Vec::new(),
            fetched_version: Version(0),
        }
    }

    pub fn get_next_version(&self) -> Version {
        Version(self.models.len() as u64)
    }

    /// Forgets the latest version, whose block no ledger holds any more.
    pub fn discard_latest_version(&mut self) {
        self.records.pop();
        self.models.pop();
        self.statuses.pop();
        self.failed_rows.pop();
    }

    /// Returns the hashes of the version's shards.
    pub fn observe_publication<'a>(
        &mut self,
        record: &VersionRecord,
        reversal: &[(u32, Row)],
        additions: impl Iterator<Item = &'a (u32, Row)>,
        restored_rows: Option<&BTreeMap<u32, Row>>,
        failed_rows: Vec<u32>,
    ) -> Vec<Digest> {
        let deployment =
            self.topology.deployment.with_geometry(record.get_geometry(&self.topology.deployment)).unwrap();
        let (version, parameters) = (record.version, deployment.get_parameters());
        assert_eq!(version, self.get_next_version(), "P2: versions are out of order");
        let mut rows = self.models.last().cloned().unwrap_or_else(|| {
            let mut rows = bytemuck::zeroed_vec(parameters.catalog_rows as usize);
            duet_model::generate_initial_rows(&parameters.learning, parameters.seed, 0, &mut rows);
            rows
        });
        let assigned_row_count = parameters.options.assigned_rows.map_or(rows.len(), |row_count| row_count as usize);
        let mut statuses =
            self.statuses.last().cloned().unwrap_or_else(|| vec![TrackStatus::Active; assigned_row_count]);
        statuses.resize(parameters.catalog_rows as usize, TrackStatus::Unassigned);
        reversal.iter().for_each(|(index, change)| add_row(&mut rows[*index as usize], change, 1));
        self.catalog.apply_update(record, &mut rows, &mut statuses);
        for (index, change) in additions {
            add_row(&mut rows[*index as usize], change, 1);
        }
        assert!(
            rows.len() <= parameters.catalog_rows as usize,
            "version {version} has fewer rows than its predecessor"
        );
        rows.resize(parameters.catalog_rows as usize, [0; _]);
        restored_rows.into_iter().flatten().for_each(|(index, row)| rows[*index as usize] = *row);
        if let Some(round) = version.get_source_round().filter(|_| record.list.upload_count > 0) {
            self.add_noise(&deployment, NoiseContext { round, list_hash: Some(record.list.hash) }, &mut rows);
        }
        let hash_shard = |index| {
            let range = parameters.get_shard_rows(index);
            hash_bytes(bytemuck::cast_slice(&rows[range.start as usize..range.end as usize]))
        };
        let shards: Vec<_> = (0..parameters.get_shard_count()).map(hash_shard).collect();
        let expected_hash = VersionRecord::compute_model_hash(&shards);
        assert_eq!(record.model_hash, expected_hash, "P2: version {version} is not its predecessor plus its list");
        self.records.push(record.clone());
        self.models.push(rows);
        self.statuses.push(statuses);
        self.failed_rows.push(failed_rows);
        shards
    }

    /// Returns what must be added to the row `index` of the latest version to give `row`.
    pub fn subtract_latest_row(&self, index: u32, row: &Row) -> Row {
        let mut change = *row;
        add_row(&mut change, &self.models.last().expect("a version is published")[index as usize], -1);
        change
    }

    pub fn observe_removals(&self, index_version: Version, rows: &[u32]) {
        let list_removed_rows = |statuses: &[TrackStatus]| {
            BTreeSet::from_iter((0..).zip(statuses).filter(|(_, status)| status.is_removed()).map(|(row, _)| row))
        };
        let versions = &self.statuses[index_version.0 as usize..];
        let mut excluded_rows = list_removed_rows(&versions[0]);
        excluded_rows.extend(rows);
        assert!(
            versions.iter().any(|statuses| list_removed_rows(statuses) == excluded_rows),
            "P3: the removals after index {index_version} are those of no version"
        );
        if !rows.is_empty() {
            count_occurrence("removal after an index");
        }
    }

    pub fn observe_fetch(&mut self, version: Version, row_indices: &[u32], rows: &[Option<ServingRow>]) {
        self.fetched_version = self.fetched_version.max(version);
        let model = self.models.get(version.0 as usize).expect("P3: only a published version is served");
        assert_eq!(rows.len(), row_indices.len());
        for (index, row) in row_indices.iter().zip(rows) {
            let (row, expected) = (row.expect("every row has a slot").decode(), serve_row(&model[*index as usize]));
            assert_eq!(row[..MARK_LANE], expected[..MARK_LANE], "P3: row {index} is not that of version {version}");
            let status = self.statuses[version.0 as usize][*index as usize];
            assert_eq!(TrackStatus::from_fetched_row(&row), status, "the status of row {index} in version {version}");
            let is_marked = Mark::from_fetched_row(&row).is_some_and(Mark::is_pending);
            let has_failed = self.failed_rows[version.0 as usize].contains(index);
            assert_eq!(
                is_marked, has_failed,
                "row {index} of version {version} must be marked if it awaits a reversal"
            );
            if is_marked {
                count_occurrence("fetch of a marked row");
            }
        }
        count_occurrence("fetch");
    }

    /// Returns the rows of `version` as phones fetch them, but only with its mark and its status if a row awaits a reversal.
    pub fn list_served_rows(&self, version: Version) -> Vec<Row> {
        let model = self.models.get(version.0 as usize).expect("P3: only a published version has an index");
        let failed_rows = &self.failed_rows[version.0 as usize];
        let pending_row = std::array::from_fn(|lane| i32::from(lane == MARK_LANE));
        let rows = (0..)
            .zip(model)
            .map(|(index, row)| if failed_rows.contains(&index) { pending_row } else { serve_row(row) });
        rows.zip(&self.statuses[version.0 as usize]).map(|(row, status)| status.attach_to_row(row)).collect()
    }

    fn add_noise(&self, deployment: &Deployment, context: NoiseContext, rows: &mut [Row]) {
        let Some(settings) = &deployment.get_parameters().learning.noise else { return };
        for party in PARTIES {
            let secrets = self.topology.secrets[party as usize].derive_worker_secrets(deployment, party);
            for shard_index in 0..deployment.get_parameters().get_shard_count() {
                let sampler =
                    NoiseSampler::new(settings, secrets.derive_noise_seed(deployment, context, shard_index).0);
                for index in deployment.get_parameters().get_shard_rows(shard_index) {
                    let sign = if party == Party::Leader { 1 } else { -1 };
                    add_row(&mut rows[index as usize], &sampler.sample_row(index), sign);
                }
            }
        }
        count_occurrence("publication with noise");
    }
}

fn add_row(row: &mut Row, change: &Row, sign: i32) {
    row.iter_mut().zip(change).for_each(|(lane, change)| *lane = lane.wrapping_add(change.wrapping_mul(sign)));
}
