//! Downloads what both operators published, and reduces it to what the checkers need.

use std::collections::{BTreeMap, HashSet};
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result};
use duet_model::Row;
use duet_protocol::{
    Digest, Geometry, NoiseContext, OperatorUpdate, Party, Round, UpdateOrigin, UpdatePart, UploadId, Version,
    VersionRecord, hash_bytes,
};
use duet_server::Admin;
use itertools::Itertools;
use rayon::prelude::*;
use tokio::task::block_in_place;

use crate::check::{Download, Evidence, SourceRound};
use crate::distributed::shorten_id;
use crate::fingerprint::{Fingerprint, FingerprintKey};
use crate::history::History;
use crate::operators::{Operators, retry_request};
use crate::ratings::RatingGenerator;
use crate::record::{HistoryWriter, VersionWriter};
use crate::scenario::Scenario;
use crate::served::RowChecksums;

/// The part of a deployment's history that is checked.
pub(crate) struct Scope {
    first_version: Version,
    /// The default is each operator's head.
    last_version: Option<Version>,
    /// The rounds whose lists and sums are checked. Their input and output versions are in the scope.
    rounds: RangeInclusive<Round>,
}

impl Scope {
    /// Everything that either operator has published.
    pub const ALL: Self = Self { first_version: Version(0), last_version: None, rounds: Round(0)..=Round(u64::MAX) };

    /// Returns the rounds from the first to the last that acks or lists an upload of `history`, and every fetched
    /// version. It reads every list up to the leader's head, so no published round outside the scope has such an upload.
    pub async fn find(operators: &Operators, history: &History) -> Result<Self> {
        let fetched_versions = history.fetches.iter().map(|fetch| fetch.version);
        let (first_fetched, last_fetched) = fetched_versions.minmax().into_option().context("there is no fetch")?;
        let ids: HashSet<_> = history.uploads.iter().map(|upload| shorten_id(upload.id)).collect();
        let mut rounds: Vec<_> = history.list_acks().map(|(_, round)| round).dedup().collect();
        let admin = operators.get_admin(Party::Leader);
        for round in (first_fetched.0..get_head(admin).await?.0).map(Round) {
            let list = retry_request(|| admin.download_list(round)).await;
            let list = list.with_context(|| format!("cannot download list {round}"))?;
            if list.into_iter().any(|id| ids.contains(&shorten_id(id))) {
                rounds.push(round);
            }
        }
        let (first_round, last_round) = rounds.into_iter().minmax().into_option().context("there is no ack")?;
        Ok(Self {
            first_version: first_fetched.min(first_round.get_input_version()),
            last_version: Some(last_fetched.max(last_round.get_output_version())),
            rounds: first_round..=last_round,
        })
    }
}

/// Downloads every version in `scope` from each operator, and writes them to `record_directory` if it is given. It
/// holds two models at a time.
pub(crate) async fn collect_evidence(
    operators: &Operators,
    scenario: &Scenario,
    history: History,
    scope: Scope,
    record_directory: Option<&Path>,
) -> Result<Evidence> {
    let ratings = RatingGenerator::list_generators(scenario, operators.deployment.get_parameters().learning.rule);
    let mut expected_crc32s = vec![None; history.fetches.len()];
    let compute_crc32s = |version, rows: &[Row]| {
        let checksums = RowChecksums::new(rows);
        let fetches = expected_crc32s.par_iter_mut().zip(&history.fetches);
        fetches.filter(|(_, fetch)| fetch.version == version).for_each(|(expected, fetch)| {
            *expected =
                Some(checksums.combine_rows(&ratings[fetch.growth_count].generate_rows(fetch.phone, fetch.hit_round)));
        });
    };
    let downloader = Downloader { operators, key: FingerprintKey::new(scenario.seed), scope, record_directory };
    let leader_versions = downloader.download_versions(Party::Leader, compute_crc32s).await?;
    let helper_versions = downloader.download_versions(Party::Helper, |_, _| {}).await?;
    Ok(Evidence {
        history,
        expectations: scenario.expect.clone(),
        leader_versions,
        helper_versions,
        expected_crc32s,
        restore_count: None,
    })
}

struct Downloader<'a> {
    operators: &'a Operators,
    key: FingerprintKey,
    scope: Scope,
    record_directory: Option<&'a Path>,
}

impl Downloader<'_> {
    async fn download_versions(
        &self,
        party: Party,
        mut inspect_model: impl FnMut(Version, &[Row]),
    ) -> Result<BTreeMap<Version, Download>> {
        let (admin, deployment) = (self.operators.get_admin(party), &self.operators.deployment);
        let writer = self.record_directory.map(|directory| VersionWriter::create(directory, party)).transpose()?;
        let last_version = match self.scope.last_version {
            Some(version) => version,
            None => get_head(admin).await?,
        };
        let mut downloads = BTreeMap::new();
        let mut previous_rows: Vec<Row> = Vec::new();
        for version in (self.scope.first_version.0..=last_version.0).map(Version) {
            let describe = || format!("cannot download version {version} from {party:?}");
            let signed = retry_request(|| admin.get_version(version)).await.with_context(describe)?;
            let record = signed.verify(deployment).with_context(describe)?.clone();
            let geometry = record.get_geometry(deployment);
            let needs_rows = self.needs_rows(party, version);
            let mut rows = Vec::new();
            if needs_rows {
                rows = retry_request(|| admin.download_model(version)).await.with_context(describe)?;
            }
            let mut source = None;
            if let Some(round) = version.get_source_round().filter(|round| self.scope.rounds.contains(round)) {
                let list = retry_request(|| admin.download_list(round)).await.with_context(describe)?;
                let updates =
                    self.download_operator_updates(party, &record, &previous_rows).await.with_context(describe)?;
                let ids = Vec::from_iter(list.iter().copied().chain(updates.iter().map(|(id, _)| *id)));
                writer.iter().try_for_each(|writer| writer.write_list(round, &ids))?;
                let operator_sum = updates.into_iter().map(|(_, fingerprint)| fingerprint).sum();
                // The rows that a growth adds start at zero.
                previous_rows.resize(rows.len(), [0; _]);
                if let Some(noise) = self.operators.noise.as_ref().filter(|_| !list.is_empty()) {
                    let context = NoiseContext::from_record(deployment, &record)
                        .with_context(|| format!("version {version} has unknown noise_contributions"))?;
                    let deployment = deployment.with_geometry(geometry)?;
                    let noise_rows = block_in_place(|| noise.sample_rows(&deployment, context));
                    writer.iter().try_for_each(|writer| writer.write_noise(round, &noise_rows))?;
                    let lanes = previous_rows.as_flattened_mut().iter_mut().zip(noise_rows.as_flattened());
                    lanes.for_each(|(lane, noise)| *lane = lane.wrapping_add(*noise));
                }
                let difference = block_in_place(|| self.key.hash_difference(&previous_rows, &rows));
                source = Some(SourceRound { round, list, operator_sum, difference });
            }
            let model_hash = block_in_place(|| {
                inspect_model(version, &rows);
                writer.iter().try_for_each(|writer| writer.write_model(version, &rows))?;
                anyhow::Ok(if needs_rows { hash_model(geometry, &rows) } else { record.model_hash })
            })?;
            downloads.insert(version, Download { record, model_hash, source });
            previous_rows = rows;
        }
        Ok(downloads)
    }

    /// The check of a load takes only the last model from the helper, which halves its downloads. For the other
    /// versions, the helper's record has the hash of the leader's rows.
    fn needs_rows(&self, party: Party, version: Version) -> bool {
        party == Party::Leader
            || self.record_directory.is_some()
            || self.scope.last_version.is_none_or(|last_version| version == last_version)
    }

    /// Returns the ID of each operator update that `record` lists. For the leader, whose sums are checked, it also
    /// returns the fingerprint of what the update adds to `previous_rows`.
    async fn download_operator_updates(
        &self,
        party: Party,
        record: &VersionRecord,
        previous_rows: &[Row],
    ) -> Result<Vec<(UploadId, Fingerprint)>> {
        if record.list_update_hashes().next().is_none() {
            return Ok(Vec::new());
        }
        let updates =
            retry_request(|| self.operators.get_admin(party).download_operator_updates(record.version)).await?;
        if party == Party::Helper {
            return Ok(updates.iter().map(|(update, _)| (update.compute_id(), Fingerprint::default())).collect());
        }
        let (mut writer, mut rows) =
            (self.record_directory.map(HistoryWriter::reopen).transpose()?, previous_rows.to_vec());
        let apply = |(update, parts): (OperatorUpdate, Vec<UpdatePart>)| {
            let changes = Vec::from_iter(parts.into_iter().flat_map(|part| part.apply_to(update.origin, 0, &mut rows)));
            let (id, is_restore) = (update.compute_id(), matches!(update.origin, UpdateOrigin::Restore(_)));
            writer.iter_mut().try_for_each(|writer| writer.write_operator_update(id, is_restore, &changes))?;
            Ok((id, self.key.hash_update(&changes)))
        };
        block_in_place(|| updates.into_iter().map(apply).collect())
    }
}

async fn get_head(admin: &Admin) -> Result<Version> {
    Ok(retry_request(|| admin.get_head()).await?.context("no version is published")?.record.version)
}

fn hash_model(geometry: Geometry, rows: &[Row]) -> Digest {
    let shards = rows.par_chunks(geometry.get_shard_rows(0).len());
    VersionRecord::compute_model_hash(&shards.map(|shard| hash_bytes(bytemuck::cast_slice(shard))).collect::<Vec<_>>())
}
