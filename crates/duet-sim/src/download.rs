//! Downloads what both operators published, and reduces it to what the checkers need.

use std::collections::{BTreeMap, HashSet};
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result};
use duet_model::Row;
use duet_protocol::{Digest, NoiseContext, Party, Round, UpdateOrigin, UploadId, Version, VersionRecord, hash_bytes};
use duet_server::Admin;
use futures::TryStreamExt;
use itertools::Itertools;
use rayon::prelude::*;
use tokio::task::block_in_place;

use crate::check::{Download, Evidence, OpenRound, SourceRound};
use crate::distributed::shorten_id;
use crate::fingerprint::{Fingerprint, FingerprintKey};
use crate::history::History;
use crate::operators::{Operators, retry_request};
use crate::ratings::RatingGenerator;
use crate::record::{HistoryWriter, ModelFiles, VersionWriter};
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
    /// It omits `open_round`.
    pub async fn find(operators: &Operators, history: &History, open_round: Option<OpenRound>) -> Result<Self> {
        let fetched_versions = history.fetches.iter().map(|fetch| fetch.version);
        let (first_fetched, last_fetched) = fetched_versions.minmax().into_option().context("there is no fetch")?;
        let ids: HashSet<_> = history.uploads.iter().map(|upload| shorten_id(upload.id)).collect();
        let mut rounds: Vec<_> = history.list_acks().map(|(_, round)| round).dedup().collect();
        rounds.retain(|round| open_round.is_none_or(|open| open.round != *round));
        let admin = operators.get_admin(Party::Leader);
        for round in (first_fetched.0..get_head(admin).await?.0).map(Round) {
            let list = retry_request(|| admin.download_list(round)).await;
            let list = list.with_context(|| format!("cannot download list {round}"))?;
            if list.into_iter().any(|id| ids.contains(&shorten_id(id))) {
                rounds.push(round);
            }
        }
        let (first_round, last_round) = rounds
            .into_iter()
            .minmax()
            .into_option()
            .with_context(|| open_round.map_or("there is no ack".into(), |open| open.to_string()))?;
        Ok(Self {
            first_version: first_fetched.min(first_round.get_input_version()),
            last_version: Some(last_fetched.max(last_round.get_output_version())),
            rounds: first_round..=last_round,
        })
    }
}

/// Downloads every version in `scope` from each operator, and writes them to `record_directory` if it is given. It
/// holds a few shards at a time, and 4 bytes for each row.
pub(crate) async fn collect_evidence(
    operators: &Operators,
    scenario: &Scenario,
    history: History,
    scope: Scope,
    record_directory: Option<&Path>,
) -> Result<Evidence> {
    let ratings = RatingGenerator::list_generators(scenario, operators.deployment.get_parameters().learning.rule);
    let mut expected_crc32s = vec![None; history.fetches.len()];
    let compute_crc32s = |version, checksums: &RowChecksums| {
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
        open_round: None,
    })
}

/// What the checkers need of one version's rows. Only the leader's has more than the hash.
struct ModelSummary {
    hash: Digest,
    fingerprint: Fingerprint,
    /// That of the noise in the version's source round.
    noise_fingerprint: Fingerprint,
    checksums: RowChecksums,
}

impl ModelSummary {
    fn new(hash: Digest) -> Self {
        let [fingerprint, noise_fingerprint] = Default::default();
        Self { hash, fingerprint, noise_fingerprint, checksums: RowChecksums::new() }
    }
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
        mut inspect_model: impl FnMut(Version, &RowChecksums),
    ) -> Result<BTreeMap<Version, Download>> {
        let (admin, deployment) = (self.operators.get_admin(party), &self.operators.deployment);
        let writer = self.record_directory.map(|directory| VersionWriter::create(directory, party)).transpose()?;
        let last_version = match self.scope.last_version {
            Some(version) => version,
            None => get_head(admin).await?,
        };
        let mut downloads = BTreeMap::new();
        let mut previous_fingerprint = Fingerprint::default();
        for version in (self.scope.first_version.0..=last_version.0).map(Version) {
            let describe = || format!("cannot download version {version} from {party:?}");
            let signed = retry_request(|| admin.get_version(version)).await.with_context(describe)?;
            let record = signed.verify(deployment).with_context(describe)?.clone();
            let round = version.get_source_round().filter(|round| self.scope.rounds.contains(round));
            let mut model = ModelSummary::new(record.model_hash);
            if self.needs_rows(party, version) {
                model = self.summarize_model(party, &record, round, writer.as_ref()).await.with_context(describe)?;
                block_in_place(|| inspect_model(version, &model.checksums));
            }
            let mut source = None;
            if let Some(round) = round {
                let list = retry_request(|| admin.download_list(round)).await.with_context(describe)?;
                let updates = self.download_operator_updates(party, &record, round).await.with_context(describe)?;
                let ids = Vec::from_iter(list.iter().copied().chain(updates.iter().map(|(id, _)| *id)));
                writer.iter().try_for_each(|writer| writer.write_list(round, &ids))?;
                let operator_sum = updates.into_iter().map(|(_, fingerprint)| fingerprint).sum();
                // The rows that a growth adds start at zero, which has the fingerprint zero.
                let difference = model.fingerprint - previous_fingerprint - model.noise_fingerprint;
                source = Some(SourceRound { round, list, operator_sum, difference });
            }
            downloads.insert(version, Download { record, model_hash: model.hash, source });
            previous_fingerprint = model.fingerprint;
        }
        Ok(downloads)
    }

    /// Reads the version of `record` shard by shard, with the noise of its source `round` if that is checked.
    async fn summarize_model(
        &self,
        party: Party,
        record: &VersionRecord,
        round: Option<Round>,
        writer: Option<&VersionWriter>,
    ) -> Result<ModelSummary> {
        let (admin, version) = (self.operators.get_admin(party), record.version);
        let reader = retry_request(|| admin.open_model(version)).await?;
        let (geometry, deployment) =
            (reader.get_geometry(), self.operators.deployment.with_geometry(reader.get_geometry())?);
        let noise = self.operators.noise.as_ref().zip(round).filter(|_| record.list.upload_count > 0);
        let context = noise.map(|_| {
            NoiseContext::from_record(&self.operators.deployment, record)
                .with_context(|| format!("version {version} has unknown noise_contributions"))
        });
        let noise_round = noise.map(|(_, round)| round);
        let noise = noise.map(|(noise, _)| noise).zip(context.transpose()?);
        let mut files =
            writer.map(|writer| writer.create_model(version, noise_round, geometry.row_count)).transpose()?;
        let mut shards = reader.map_shards(|reader, index| {
            let admin = admin.clone();
            async move {
                // If the version has been deleted meanwhile, its error ends the retries.
                let read = async || match reader.read_shard(index).await {
                    Err(error) => admin.open_model(version).await.and(Err(error)),
                    rows => rows,
                };
                Ok((index, retry_request(&read).await?))
            }
        });
        let (mut model, mut shard_hashes) = (ModelSummary::new(Digest::default()), Vec::new());
        while let Some((index, rows)) = shards.try_next().await? {
            block_in_place(|| {
                let first_row = geometry.get_shard_rows(index).start;
                let noise_rows =
                    noise.map_or_else(Vec::new, |(noise, context)| noise.sample_shard(&deployment, context, index));
                shard_hashes.push(hash_bytes(bytemuck::cast_slice(&rows)));
                if party == Party::Leader {
                    model.fingerprint = model.fingerprint + self.key.hash_rows(first_row, &rows);
                    model.noise_fingerprint = model.noise_fingerprint + self.key.hash_rows(first_row, &noise_rows);
                    model.checksums.add_rows(&rows);
                }
                files.iter_mut().try_for_each(|files| files.write_rows(&rows, &noise_rows))
            })?;
        }
        files.map(ModelFiles::finish).transpose()?;
        Ok(ModelSummary { hash: VersionRecord::compute_model_hash(&shard_hashes), ..model })
    }

    /// The check of a load takes only the last model from the helper, which halves its downloads. For the other
    /// versions, the helper's record has the hash of the leader's rows.
    fn needs_rows(&self, party: Party, version: Version) -> bool {
        party == Party::Leader
            || self.record_directory.is_some()
            || self.scope.last_version.is_none_or(|last_version| version == last_version)
    }

    /// Returns the ID of each operator update that `record` lists. For the leader, whose sums are checked, it also
    /// returns the fingerprint of what the update adds to the input of `round`.
    async fn download_operator_updates(
        &self,
        party: Party,
        record: &VersionRecord,
        round: Round,
    ) -> Result<Vec<(UploadId, Fingerprint)>> {
        if record.list_update_hashes().next().is_none() {
            return Ok(Vec::new());
        }
        let updates =
            retry_request(|| self.operators.get_admin(party).download_operator_updates(record.version)).await?;
        if party == Party::Helper {
            return Ok(updates.iter().map(|(update, _)| (update.compute_id(), Fingerprint::default())).collect());
        }
        let reader = retry_request(|| self.operators.get_admin(party).open_model(round.get_input_version())).await?;
        let mut writer = self.record_directory.map(HistoryWriter::reopen).transpose()?;
        let (mut updated_rows, mut fingerprints) = (BTreeMap::<u32, Row>::new(), Vec::new());
        for (update, parts) in updates {
            let (mut changes, is_rescaled) = (Vec::new(), parts.iter().any(|part| part.rescaling.is_some()));
            for part in parts {
                let Some((first, last)) = part.rows.iter().map(|(index, _)| *index).minmax().into_option() else {
                    continue;
                };
                let mut rows = retry_request(|| reader.read_rows(first..last + 1)).await?;
                updated_rows.range(first..=last).for_each(|(index, row)| rows[(index - first) as usize] = *row);
                let part_changes = part.apply_to(update.origin, first, &mut rows);
                updated_rows.extend(part_changes.iter().map(|(index, _)| (*index, rows[(index - first) as usize])));
                changes.extend(part_changes);
            }
            let (id, is_restore) = (update.compute_id(), matches!(update.origin, UpdateOrigin::Restore(_)));
            writer
                .iter_mut()
                .try_for_each(|writer| writer.write_operator_update(id, is_restore, is_rescaled, &changes))?;
            fingerprints.push((id, block_in_place(|| self.key.hash_update(&changes))));
        }
        Ok(fingerprints)
    }
}

async fn get_head(admin: &Admin) -> Result<Version> {
    Ok(retry_request(|| admin.get_head()).await?.context("no version is published")?.record.version)
}
