//! Checks the operator updates and the parameter changes.

use anyhow::{Context, Result, ensure};
use duet_config::{PARTIES, get_party_name};
use duet_protocol::{
    CatalogChange, CatalogRecord, Deployment, Digest, Loss, MutableParameters, Party, Round, UpdateOrigin, UpdatePart,
    Version, VersionRecord, hash_bytes,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::losses::Losses;
use super::{Auditor, DOWNLOAD_CONCURRENCY, PublicRecords};

/// The operators' own changes in the checked versions.
#[derive(Debug, Default, Serialize)]
pub struct ChangeReport {
    /// The number of rounds that applied a reversal.
    pub reversal_count: u64,
    /// The versions that a restore produced, latest first.
    pub restore_versions: Vec<Version>,
    /// The operators at which the rows of operator updates were read. Each needs its credential.
    pub rows_read_from: Vec<&'static str>,
    /// The rows of the operator updates that all those operators still have.
    pub operator_update_row_count: u64,
    /// The version from which each change of the parameters applied, and its values, latest first.
    pub parameter_changes: Vec<(Version, MutableParameters)>,
    /// The version of each addition or removal of tracks, latest first.
    pub catalog_updates: Vec<(Version, CatalogChange)>,
    /// What both operators have abandoned.
    pub losses: Losses,
}

impl<Records: PublicRecords> Auditor<'_, Records> {
    /// Checks what the operators changed between two consecutive records, and adds it to `report`.
    pub(super) async fn check_changes(
        &self,
        [previous, record]: [&VersionRecord; 2],
        last_version: Version,
        report: &mut ChangeReport,
    ) -> Result<()> {
        let (version, changes) = (record.version, &record.changes);
        check_transition(self.deployment, previous, record)
            .and_then(|()| check_catalog_transition(self.deployment, previous, record))
            .with_context(|| format!("version {version} is invalid"))?;
        report.catalog_updates.extend(record.find_catalog_update().map(|catalog| (version, catalog.last_change)));
        report.reversal_count += u64::from(changes.reversal.is_some());
        report.restore_versions.extend(changes.restore.map(|_| version));
        let new_parameters = changes.parameters.filter(|_| has_other_parameters(self.deployment, previous, record));
        report.parameter_changes.extend(new_parameters.map(|parameters| (version, parameters)));
        if record.list_update_hashes().next().is_none() || report.losses.has_publication(version) {
            return Ok(());
        }
        let mut row_counts = Vec::new();
        for party in PARTIES {
            let describe = || format!("the {}'s operator updates of version {version}", get_party_name(party));
            let row_count =
                self.check_updates(party, [previous, record], &report.losses).await.with_context(describe)?;
            let is_explained = row_count.is_some() || self.may_be_deleted(version, last_version).await?;
            ensure!(is_explained, "{} are missing", describe());
            row_counts.extend(self.records.has_credential(party).then(|| row_count.unwrap_or(0)));
        }
        report.operator_update_row_count += row_counts.into_iter().min().unwrap_or(0);
        Ok(())
    }

    /// Returns the number of rows read from the operator updates of `record`, or `None` if `party` does not serve them all.
    async fn check_updates(
        &self,
        party: Party,
        [previous, record]: [&VersionRecord; 2],
        losses: &Losses,
    ) -> Result<Option<u64>> {
        let round = Round(previous.version.0);
        let Some(updates) = self.records.download_operator_updates(party, round).await? else { return Ok(None) };
        ensure!(record.lists_updates(&updates), "they are not the ones that both operators signed");
        if !self.records.has_credential(party) {
            return Ok(Some(0));
        }
        let parts = stream::iter(updates.into_iter().flat_map(|update| {
            let parts = update.parts.into_iter().map(move |(index, hash)| (update.origin, index, hash));
            parts.filter(|(origin, index, _)| !losses.has_update_part(*origin, *index))
        }));
        let checks = parts.map(|part| self.check_part(party, [previous, record], part));
        let counts: Vec<_> = checks.buffer_unordered(DOWNLOAD_CONCURRENCY).try_collect().await?;
        let removed_count: u64 = counts.iter().flatten().map(|(_, removed_count)| removed_count).sum();
        let max_count = record.find_catalog_update().map_or(0, |catalog| catalog.last_change.count_removed_rows());
        ensure!(removed_count <= max_count.into(), "they remove {removed_count} rows, expected {max_count}");
        Ok(counts.into_iter().map(|counts| counts.map(|(changed, removed)| changed + removed)).sum())
    }

    /// Returns the numbers of rows that the part changes and removes, if `party` serves it.
    async fn check_part(
        &self,
        party: Party,
        [previous, record]: [&VersionRecord; 2],
        (origin, shard_index, hash): (UpdateOrigin, u32, Digest),
    ) -> Result<Option<(u64, u64)>> {
        let round = Round(previous.version.0);
        let Some(bytes) = self.records.download_update_part(party, round, hash).await? else { return Ok(None) };
        ensure!(hash_bytes(&bytes) == hash, "the rows of shard {shard_index} are not the signed ones");
        let part = UpdatePart::decode(&bytes, previous.get_geometry(self.deployment).get_shard_rows(shard_index))?;
        if let (UpdateOrigin::Catalog(_), Some(catalog)) = (origin, record.find_catalog_update()) {
            let settings = self.deployment.get_first_parameters().apply_changes(previous.changes.parameters).learning;
            catalog.last_change.check_part(&part, &settings, previous.get_unassigned_rows(self.deployment).start)?;
        }
        Ok(Some((part.rows.len() as u64, part.removed_rows.len() as u64)))
    }
}

fn check_transition(deployment: &Deployment, previous: &VersionRecord, record: &VersionRecord) -> Result<()> {
    let (before, after, is_empty) = (&previous.changes, &record.changes, record.list.upload_count == 0);
    ensure!(
        after.reversal == before.next_reversal,
        "it does not apply exactly the reversal that its predecessor names"
    );
    ensure!(is_empty || !record.losses.iter().any(Loss::voids_round), "its round is void, but has uploads");
    let [earlier, geometry] = [previous, record].map(|record| record.get_geometry(deployment));
    ensure!(
        geometry == earlier || geometry.row_count > earlier.row_count,
        "it has {geometry}, which is no growth from {earlier}"
    );
    let has_change = after.restore.is_some() || has_other_parameters(deployment, previous, record);
    match after.change_count.checked_sub(before.change_count) {
        Some(0) => {
            ensure!(!has_change, "it restores rows or changes parameters without a co-signed change");
            let has_cause =
                after.reversal.is_some() || record.find_catalog_update().is_some() || !record.losses.is_empty();
            ensure!(!is_empty || has_cause, "its round has neither uploads nor a change");
        }
        Some(1) => ensure!(is_empty, "its co-signed change shares a round with uploads"),
        _ => anyhow::bail!("it has change_count={}, after {}", after.change_count, before.change_count),
    }
    Ok(())
}

/// A record may restate the first parameters, which ends the first epoch for phones of 0.5.0.
fn has_other_parameters(deployment: &Deployment, previous: &VersionRecord, record: &VersionRecord) -> bool {
    let (before, after) = (previous.changes.parameters, record.changes.parameters);
    after != before && (before, after) != (None, Some(deployment.get_first_parameters().into()))
}

fn check_catalog_transition(deployment: &Deployment, previous: &VersionRecord, record: &VersionRecord) -> Result<()> {
    let Some(CatalogRecord { last_change, last_update, .. }) = record.find_catalog_update() else {
        ensure!(record.catalog == previous.catalog, "it changes the catalog without a catalog update");
        return Ok(());
    };
    let expected = CatalogRecord::add_update(previous.catalog, record.version, last_change, last_update);
    ensure!(record.catalog == Some(expected), "it has {:?}, expected {expected:?}", record.catalog);
    ensure!(
        record.changes.change_count == previous.changes.change_count,
        "it has a catalog update and a co-signed change"
    );
    Ok(last_change.check_rows(previous.get_unassigned_rows(deployment))?)
}
