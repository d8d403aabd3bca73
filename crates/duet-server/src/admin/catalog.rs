//! The leader's administrator adds and removes tracks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use duet_control::CatalogObstacle;
use duet_ledger::{AgreedCatalogUpdate, CatalogUpdate};
use duet_model::{ACTIVITY_LANE, Gram, Seed, accepts_seed};
use duet_protocol::{CatalogChange, Digest, Party, UpdatePart, hash_bytes};
use tokio::time::{Instant, sleep};

use super::{Admin, CALL_TIMEOUT};
use crate::api::{CatalogStatus, GetCatalogStatus, ProposeCatalogUpdate};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The primary learns of the stored parts within this time.
const DISTRIBUTION_INTERVAL: Duration = Duration::from_secs(5);
/// Outlasts elections at both operators, and the round of an earlier update.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(180);

/// What an administrator asks for.
#[derive(Clone, Debug)]
pub enum CatalogRequest {
    /// Gives each element the next unassigned row. A track without a seed starts from that row's values.
    Add {
        /// The seed of each track.
        seeds: Vec<Option<Seed>>,
        /// Identifies the tracks. A recent addition with the same hash is not repeated.
        input_hash: Digest,
    },
    /// Removes the tracks in these rows, which are ascending. A recent removal of the same rows is not repeated.
    Remove(Vec<u32>),
}

/// The result of [`Admin::update_catalog`].
#[derive(Clone, Copy, Debug)]
pub struct CatalogOutcome {
    /// The update, which is as durable as an acked upload.
    pub update: AgreedCatalogUpdate,
    /// Whether it was agreed before the call.
    pub is_repeated: bool,
}

/// A request as the update that follows one state of the chain.
struct PreparedUpdate {
    update: Arc<CatalogUpdate>,
    parts: Vec<Vec<u8>>,
    needs_row_check: bool,
    distribution_time: Option<Instant>,
}

impl Admin {
    /// Returns the state of the catalog updates.
    pub async fn get_catalog_status(&self) -> Result<CatalogStatus> {
        Ok(self.primary.call_with_retry(GetCatalogStatus {}, CALL_TIMEOUT).await?)
    }

    /// Returns the Gram matrix of the latest version, if it has one.
    pub async fn get_latest_gram(&self) -> Result<Option<Arc<Gram>>> {
        let Some(latest) = self.list_retained_models().await?.pop() else { return Ok(None) };
        Ok(self.get_model(latest.version).await?.1.gram.clone())
    }

    /// Leader: returns once both operators have agreed on `request`. After any error it is safe to repeat. A row that is in use
    /// takes no seed.
    pub async fn update_catalog(&self, request: &CatalogRequest) -> Result<CatalogOutcome> {
        self.agree_on_update(request, false).await
    }

    /// Like [`Self::update_catalog`] with [`CatalogRequest::Add`], but fails if a row would take no seed or holds a removed track.
    pub async fn add_tracks(&self, seeds: Vec<Option<Seed>>, input_hash: Digest) -> Result<CatalogOutcome> {
        self.agree_on_update(&CatalogRequest::Add { seeds, input_hash }, true).await
    }

    async fn agree_on_update(&self, request: &CatalogRequest, checks_rows: bool) -> Result<CatalogOutcome> {
        ensure!(self.party == Party::Leader, "only the leader adds and removes tracks; use its configuration");
        let (mut status, deadline) = (self.get_catalog_status().await?, Instant::now() + AGREEMENT_TIMEOUT);
        let input_hash = match request {
            CatalogRequest::Add { input_hash, .. } => *input_hash,
            CatalogRequest::Remove(rows) => hash_bytes(bytemuck::cast_slice(rows)),
        };
        let (mut prepared, mut is_repeated) = (None::<PreparedUpdate>, true);
        loop {
            if let Some(&update) = status.recent_updates.iter().rfind(|update| update.input_hash == input_hash) {
                return Ok(CatalogOutcome { update, is_repeated });
            }
            is_repeated = false;
            let result = if status.is_settled {
                let counts = (status.update_count, status.change_count);
                prepared.take_if(|old| (old.update.sequence_number, old.update.change_count) != counts);
                let prepared = match &mut prepared {
                    Some(prepared) => prepared,
                    None => prepared.insert(self.prepare_catalog_update(&status, request, input_hash, checks_rows)?),
                };
                self.propose_catalog_update(prepared, request).await
            } else {
                Ok(Err(CatalogObstacle::Conflict))
            };
            let cause = match result {
                Ok(Err(CatalogObstacle::Refused(cause))) => bail!(cause),
                Ok(Err(CatalogObstacle::Conflict)) if status.awaits_phones => {
                    "an earlier update or change awaits the uploads that the open round lacks".into()
                }
                Ok(Err(obstacle)) => obstacle.to_string(),
                Ok(Ok(())) => "the helper has not signed its block".into(),
                Err(error) => format!("{error:#}"),
            };
            ensure!(
                Instant::now() < deadline,
                "the update is not agreed after {AGREEMENT_TIMEOUT:?}: {cause}; repeat the command, which applies no seed twice"
            );
            sleep(POLL_INTERVAL).await;
            status = self.get_catalog_status().await.unwrap_or(status);
        }
    }

    fn prepare_catalog_update(
        &self,
        status: &CatalogStatus,
        request: &CatalogRequest,
        input_hash: Digest,
        needs_row_check: bool,
    ) -> Result<PreparedUpdate> {
        let parameters = self.deployment.get_first_parameters().apply_changes(Some(status.parameters));
        let (first_row, settings) = (status.unassigned_rows.start, &parameters.learning);
        let (change, mut remainder) = match request {
            CatalogRequest::Add { seeds, .. } => {
                let rows =
                    (first_row..).zip(seeds).filter_map(|(row, seed)| Some((row, seed.as_ref()?.encode(settings))));
                let change = CatalogChange::Add { first_row, row_count: seeds.len().try_into()? };
                (change, UpdatePart { rows: rows.collect(), ..UpdatePart::default() })
            }
            CatalogRequest::Remove(rows) => {
                let change = CatalogChange::Remove { row_count: rows.len().try_into()? };
                (change, UpdatePart { removed_rows: rows.clone(), ..UpdatePart::default() })
            }
        };
        change.check_rows(status.unassigned_rows.clone())?;
        change.check_part(&remainder, settings, first_row)?;
        let mut parts = BTreeMap::new();
        for index in (0..parameters.get_shard_count()).rev() {
            let (UpdatePart { rows, removed_rows, .. }, start) =
                (&mut remainder, parameters.get_shard_rows(index).start);
            let part = UpdatePart {
                rows: rows.split_off(rows.partition_point(|(row, _)| *row < start)),
                rescaling: None,
                removed_rows: removed_rows.split_off(removed_rows.partition_point(|row| *row < start)),
            };
            parts.extend((part != UpdatePart::default()).then(|| (index, part.encode())));
        }
        let update = CatalogUpdate {
            sequence_number: status.update_count,
            change_count: status.change_count,
            input_hash,
            change,
            parts: parts.iter().map(|(&index, bytes)| (index, hash_bytes(bytes))).collect(),
        };
        Ok(PreparedUpdate {
            update: update.into(),
            parts: parts.into_values().collect(),
            needs_row_check,
            distribution_time: None,
        })
    }

    /// Returns why the latest version's rows at `indices` cannot take new tracks with `seeds`.
    async fn find_used_row(&self, indices: Range<u32>, seeds: &[Option<Seed>]) -> Result<Option<String>> {
        let statuses = indices.clone().zip(self.download_statuses(indices.clone()).await?);
        if let Some((index, _)) = statuses.rev().find(|(_, status)| status.is_removed()) {
            return Ok(Some(format!(
                "row {index} holds a removed track; both operators can skip it with `duet parameters --assigned-rows {}`",
                index + 1
            )));
        }
        let version = self.get_head().await?.context("no version is published yet")?.record.version;
        let rows = self.open_model(version).await?.read_rows(indices.clone()).await?;
        let used =
            indices.zip(rows.iter().zip(seeds)).rev().find(|(_, (row, seed))| seed.is_some() && !accepts_seed(row));
        Ok(used.map(|(index, (row, _))| {
            format!(
                "row {index} takes no seed, because it has {} contributions; both operators can skip it with `duet parameters \
                 --assigned-rows {}`, and lowering that again clears the rows",
                row[ACTIVITY_LANE],
                index + 1
            )
        }))
    }

    /// Proposes the update once, and stores its parts if the leader's workers lack them.
    async fn propose_catalog_update(
        &self,
        prepared: &mut PreparedUpdate,
        request: &CatalogRequest,
    ) -> Result<Result<(), CatalogObstacle>> {
        if let (CatalogRequest::Add { seeds, .. }, true) = (request, prepared.needs_row_check) {
            if let Some(cause) = self.find_used_row(prepared.update.change.get_added_rows(), seeds).await? {
                // The rows may be those of a concurrent addition.
                let is_current = self.get_catalog_status().await?.update_count == prepared.update.sequence_number;
                return Ok(Err(if is_current { CatalogObstacle::Refused(cause) } else { CatalogObstacle::Conflict }));
            }
            prepared.needs_row_check = false;
        }
        let request = ProposeCatalogUpdate { update: prepared.update.clone() };
        let result = self.primary.call(request, CALL_TIMEOUT).await?;
        if result == Err(CatalogObstacle::MissingParts)
            && prepared.distribution_time.is_none_or(|time| time.elapsed() >= DISTRIBUTION_INTERVAL)
        {
            let blobs = prepared.update.list_blobs().into_iter().zip(prepared.parts.iter().map(Vec::as_slice));
            self.distribute_blobs(blobs.collect()).await?;
            prepared.distribution_time = Some(Instant::now());
        }
        Ok(result)
    }
}
