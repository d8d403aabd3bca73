//! Checks the operator updates and the parameter changes.

use anyhow::{Context, Result, ensure};
use duet_config::{PARTIES, get_party_name};
use duet_protocol::{
    Deployment, Digest, Geometry, Loss, MutableParameters, Party, Round, UpdatePart, Version, VersionRecord, hash_bytes,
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
        check_transition(self.deployment, previous, record).with_context(|| format!("version {version} is invalid"))?;
        report.reversal_count += u64::from(changes.reversal.is_some());
        report.restore_versions.extend(changes.restore.map(|_| version));
        let new_parameters = changes.parameters.filter(|_| changes.parameters != previous.changes.parameters);
        report.parameter_changes.extend(new_parameters.map(|parameters| (version, parameters)));
        if changes.list_update_hashes().next().is_none() || report.losses.has_publication(version) {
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

    /// Returns the number of rows read from the operator updates that follow `previous`, or `None` if `party` does not serve them all.
    async fn check_updates(
        &self,
        party: Party,
        [previous, record]: [&VersionRecord; 2],
        losses: &Losses,
    ) -> Result<Option<u64>> {
        let (round, geometry) = (Round(previous.version.0), previous.get_geometry(self.deployment));
        let Some(updates) = self.records.download_operator_updates(party, round).await? else { return Ok(None) };
        ensure!(record.changes.lists_updates(&updates), "they are not the ones that both operators signed");
        if !self.records.has_credential(party) {
            return Ok(Some(0));
        }
        let parts = stream::iter(updates.into_iter().flat_map(|update| {
            update.parts.into_iter().filter(move |(index, _)| !losses.has_update_part(update.origin, *index))
        }));
        let checks = parts.map(|(index, hash)| self.check_part(party, round, (geometry, index), hash));
        let row_counts: Vec<_> = checks.buffer_unordered(DOWNLOAD_CONCURRENCY).try_collect().await?;
        Ok(row_counts.into_iter().sum())
    }

    async fn check_part(
        &self,
        party: Party,
        round: Round,
        (geometry, shard_index): (Geometry, u32),
        hash: Digest,
    ) -> Result<Option<u64>> {
        let Some(bytes) = self.records.download_update_part(party, round, hash).await? else { return Ok(None) };
        ensure!(hash_bytes(&bytes) == hash, "the rows of shard {shard_index} are not the signed ones");
        let part = UpdatePart::decode(&bytes, geometry.get_shard_rows(shard_index))?;
        Ok(Some(part.rows.len() as u64))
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
    let has_change = after.restore.is_some() || after.parameters != before.parameters;
    match after.change_count.checked_sub(before.change_count) {
        Some(0) => {
            ensure!(!has_change, "it restores rows or changes parameters without a co-signed change");
            let has_cause = after.reversal.is_some() || !record.losses.is_empty();
            ensure!(!is_empty || has_cause, "its round has neither uploads nor a change");
        }
        Some(1) => ensure!(is_empty, "its co-signed change shares a round with uploads"),
        _ => anyhow::bail!("it has change_count={}, after {}", after.change_count, before.change_count),
    }
    Ok(())
}
