//! `duet model restore`.

use std::fs::File;
use std::io::{Read, Seek, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use duet_control::WorkerShortage;
use duet_model::{
    ACTIVITY_LANE, COUNT_LANE, DIMENSION, LANE_COUNT, Rescaling, Row, Rule, RuleConversion, Settings, TrackStatus,
};
use duet_protocol::{Deployment, MutableParameters, Parameters};
use duet_server::{Admin, ModelReader, RestoreEncoder};
use duet_training::model_file::EmbeddingFile;
use futures::{StreamExt, TryStreamExt, stream};

use super::choose_version;
use super::later_tracks::SourceCatalog;
use crate::approval::{create_approval, report_outcome};
use crate::operator::ConfigArgument;
use crate::row_list::{parse_selection, read_selection};

/// A shard has at most 36 MB, and the command holds about three copies of each that it reads.
const CONCURRENT_SHARD_COUNT: usize = 4;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").args(["file", "model_version"]).required(true).multiple(true))]
pub struct Arguments {
    /// A .npy or .safetensors file, as `duet model export` writes it
    file: Option<PathBuf>,
    /// The version to restore, from `duet model list`. With FILE, the version that supplies the biases, rater counts or
    /// columns that the file lacks [default: the latest]
    #[arg(long, value_name = "N")]
    model_version: Option<u64>,
    /// The indices of the rows to restore, such as 7,100-199 [default: all that have the track that they had in the source]
    #[arg(long, value_name = "LIST")]
    rows: Option<String>,
    /// Read that list from a file, with one row or range on each line
    #[arg(long, value_name = "FILE", conflicts_with = "rows")]
    rows_file: Option<PathBuf>,
    /// Also restore the counts of raters and contributions, for example after they were forged. Under the rating rule the
    /// rows otherwise keep them, because no phone counts itself twice. Under any other rule a restore is always exact
    #[arg(long)]
    exact: bool,
}

pub async fn run(config: &ConfigArgument, arguments: Arguments) -> Result<()> {
    let (admin, deployment) = (config.open_admin()?, config.open()?.load_deployment()?);
    let changed_parameters = admin.get_synchronized_status().await?.changes.parameters;
    let parameters = deployment.get_parameters().apply_changes(Some(changed_parameters));
    let admin = admin.with_geometry(parameters.get_geometry())?;
    let source = Source::open(&admin, &deployment, &parameters, &arguments).await?;
    let list = match (&arguments.rows_file, &arguments.rows) {
        (Some(path), _) => Some(read_selection(path, source.row_count as usize)?),
        (None, rows) => rows.as_deref().map(|rows| parse_selection(rows, source.row_count as usize)).transpose()?,
    };
    let selection = select_rows(&admin, (&deployment, changed_parameters), &source, list.as_deref()).await?;
    let keeps_counts = parameters.learning.rule == Rule::BuiltIn && !arguments.exact;
    let mut encoder = RestoreEncoder::new(keeps_counts.then(|| Rescaling::from_settings(&parameters.learning)));
    let latest = match parameters.learning.rule {
        Rule::Ranking => Some(open_latest_model(&admin).await?),
        Rule::BuiltIn | Rule::AppSupplied => None,
    };
    let is_selected = |index: u32| selection.get(index as usize) == Some(&true);
    let read_shard = async |shard_index: u32| {
        let range = parameters.get_shard_rows(shard_index);
        let statuses = admin.download_statuses(range.clone()).await?;
        let (mut rows, mut skipped_count) = (Vec::new(), 0);
        for ((index, row), &status) in range.clone().zip(source.read_rows(range, &statuses).await?).zip(&statuses) {
            if !is_selected(index) {
                continue;
            }
            let lacks_seed = source.catalog.lacks_seed(index, &row, status);
            if list.is_none() && (lacks_seed || !source.is_dated && status.is_seeded()) {
                skipped_count += 1;
            } else {
                ensure!(!lacks_seed, describe_later_track(index));
                rows.push((index, row));
            }
        }
        let discarded_count =
            count_discarded_contributions(&admin, latest.as_ref(), &rows, source.lacks_counts()).await?;
        anyhow::Ok((shard_index, discarded_count, skipped_count, rows))
    };
    let shard_indices =
        (0..parameters.get_shard_count()).filter(|&index| parameters.get_shard_rows(index).any(is_selected));
    let mut shards = pin!(stream::iter(shard_indices).map(read_shard).buffered(CONCURRENT_SHARD_COUNT));
    let (mut spool, mut discarded_count, mut skipped_count) = (PartSpool::create()?, 0, 0);
    while let Some((shard_index, shard_discarded_count, shard_skipped_count, rows)) = shards.try_next().await? {
        discarded_count += shard_discarded_count;
        skipped_count += shard_skipped_count;
        encoder.encode_part(shard_index, rows).map(|part| spool.append_part(&part)).transpose()?;
    }
    if skipped_count > 0 {
        println!("{skipped_count} tracks keep their values, because the source may lack their seeds.");
    }
    let change = encoder.finish()?;
    if let Some(version) = latest.as_ref().map(|reader| reader.get_record().version) {
        println!(
            "The restore discards {discarded_count} contributions of version {version}, and any that its rows get before it \
             applies. Under the ranking rule no phone sends a row twice, so they are lost for good."
        );
        if source.lacks_counts() {
            println!("That is an upper bound, because the file lacks the counts. A .safetensors export has them.");
        }
    }
    let (status, copy_count) = (admin.get_synchronized_status().await?, config.open()?.get_config().policy.copy_count);
    ensure!(
        WorkerShortage::find(&status.workers, copy_count) != Some(WorkerShortage::DisksFull),
        "this operator is short of disk space: fewer than copy_count={copy_count} active workers have any; see `duet status`"
    );
    ensure!(
        status.changes.parameters == changed_parameters,
        "the parameters have changed or the catalog has grown during this command; run it again"
    );
    if list.is_some() {
        // A listed row can have got a track during the read.
        select_rows(&admin, (&deployment, changed_parameters), &source, list.as_deref()).await?;
    }
    let approval = create_approval(&status.changes, change)?;
    admin.approve_with_parts(approval.clone(), spool.read_parts()?).await?;
    report_outcome(&admin, &approval).await
}

/// Returns for the first rows whether they may be restored. None is that has got its track after `source`.
async fn select_rows(
    admin: &Admin,
    (deployment, parameters): (&Deployment, MutableParameters),
    source: &Source<'_>,
    list: Option<&[bool]>,
) -> Result<Vec<bool>> {
    let (row_count, track_end) = (source.row_count, source.catalog.get_track_end(deployment, parameters));
    let Some(selection) = list else {
        let end = match source.is_dated {
            true => track_end,
            false => SourceCatalog { added_row_end: 0, ..source.catalog }.get_track_end(deployment, parameters),
        };
        if end < track_end {
            println!(
                "The file does not show which added tracks it has, so the rows from {end} on keep their values and seeds. \
                 Name those that it has in --rows."
            );
        } else if end < row_count {
            println!("The rows from {end} on had no track then, or have another now, and keep their values.");
        }
        return Ok(vec![true; end as usize]);
    };
    let status = admin.get_catalog_status().await?;
    let published_end =
        admin.get_head().await?.and_then(|head| head.record.catalog).map(|catalog| catalog.added_row_end);
    let agreed_ends = status.recent_updates.iter().map(|update| update.change.get_added_rows().end);
    let added_row_end = agreed_ends.chain(published_end).max().unwrap_or(0).min(row_count);
    match (track_end..added_row_end).find(|&index| selection[index as usize]) {
        Some(index) => bail!(describe_later_track(index)),
        None => Ok(selection.into()),
    }
}

fn describe_later_track(index: u32) -> String {
    format!(
        "row {index} got its track later, and this restore would erase the seed; restore it from a version that has the track"
    )
}

/// A version, a file, or a file with a version that supplies what it lacks.
struct Source<'a> {
    reader: Option<ModelReader>,
    file: Option<(EmbeddingFile, &'a Path)>,
    settings: &'a Settings,
    deployment_id: String,
    /// It may be below that of the catalog.
    row_count: u32,
    /// It takes a file that is not dated to have every added track, so that `--rows` may name them.
    catalog: SourceCatalog,
    /// Whether the source shows which additions preceded it.
    is_dated: bool,
    /// Whether version 0 of this deployment can have seeded rows.
    has_imported_seeds: bool,
}

impl<'a> Source<'a> {
    async fn open(
        admin: &Admin,
        deployment: &Deployment,
        parameters: &'a Parameters,
        arguments: &'a Arguments,
    ) -> Result<Self> {
        let version = choose_version(admin, arguments.model_version).await?;
        let open_file = |path: &'a Path| anyhow::Ok((EmbeddingFile::read(path, parameters.catalog_rows)?, path));
        let file = arguments.file.as_deref().map(open_file).transpose()?;
        let is_complete = file.as_ref().map(|(file, _)| file.is_complete());
        if is_complete == Some(false) {
            println!("Version {version} supplies what the file lacks. The other operator must use the same version.");
        }
        let reader = match is_complete {
            Some(true) => None,
            _ => Some(admin.open_model(version).await?.undo_marked_changes()),
        };
        let row_counts = reader.iter().map(|reader| reader.get_geometry().row_count);
        let row_count = row_counts.chain(file.iter().map(|(file, _)| file.get_row_count() as u32)).min().unwrap_or(0);
        let (deployment_id, embeddings) = (deployment.get_id().to_string(), file.as_ref().map(|(file, _)| file));
        let added_row_end = embeddings.and_then(|file| file.get_added_row_end(&deployment_id));
        let assigned_row_count = embeddings.and_then(EmbeddingFile::get_assigned_row_count).unwrap_or(row_count);
        let catalog = SourceCatalog {
            assigned_row_count: assigned_row_count.min(row_count),
            added_row_end: added_row_end.unwrap_or(row_count),
        };
        let version_catalogs = reader.iter().map(|reader| SourceCatalog::from_record(reader.get_record(), deployment));
        Ok(Self {
            catalog: version_catalogs.fold(catalog, SourceCatalog::intersect),
            is_dated: file.is_none() || added_row_end.is_some(),
            has_imported_seeds: parameters.initial_model_hash.is_some()
                && deployment.get_first_parameters().learning.rule == Rule::Ranking,
            reader,
            file,
            settings: &parameters.learning,
            deployment_id,
            row_count,
        })
    }

    /// Returns whether the counts are those of a version, and the embeddings those of a file.
    fn lacks_counts(&self) -> bool {
        self.file.as_ref().is_some_and(|(file, _)| !file.has_rater_counts())
    }

    /// Returns the rows at `indices`, which now have `statuses`, under the rule in force. Those from `row_count` on have no meaning.
    async fn read_rows(&self, indices: Range<u32>, statuses: &[TrackStatus]) -> Result<Vec<Row>> {
        let mut rows = match &self.reader {
            Some(reader) => reader.read_rows(indices.clone()).await?,
            None => vec![[0; LANE_COUNT]; indices.len()],
        };
        let source_settings = self.reader.as_ref().map(ModelReader::get_settings);
        if let Some(conversion) = source_settings.and_then(|source| RuleConversion::new(&source, self.settings)) {
            rows.iter_mut().zip(statuses).for_each(|(row, &status)| *row = conversion.convert_row(row, status));
        }
        // A version shows which of its seeds are imported, and a later addition must not pass for one of them.
        let is_imported = |(row, status): (&Row, &TrackStatus)| {
            status.is_seeded() && (self.reader.is_none() || TrackStatus::from_imported_row(row).is_seeded())
        };
        let imported_flags = Vec::from_iter(rows.iter().zip(statuses).map(is_imported));
        if let Some((file, path)) = &self.file {
            file.write_rows_at(self.settings, Some(&self.deployment_id), indices.start, &mut rows)
                .with_context(|| format!("cannot restore {}", path.display()))?;
        }
        if self.has_imported_seeds && !self.is_dated {
            // The file's spare lane lacks the sign of an imported seed, without which the seed would count as a later one.
            let seeded_rows = rows.iter_mut().zip(imported_flags).filter(|(_, is_imported)| *is_imported);
            seeded_rows.for_each(|(row, _)| TrackStatus::Seeded.write_to_imported_row(row));
        }
        Ok(rows)
    }
}

/// Holds the encoded parts in an unnamed temporary file. No worker gets one before all are valid, and a second read of the
/// source could outlast its retention.
struct PartSpool {
    file: File,
    lengths: Vec<usize>,
}

impl PartSpool {
    fn create() -> Result<Self> {
        Ok(Self { file: tempfile::tempfile().with_context(describe_spool_failure)?, lengths: Vec::new() })
    }

    fn append_part(&mut self, part: &[u8]) -> Result<()> {
        self.lengths.push(part.len());
        self.file.write_all(part).with_context(describe_spool_failure)
    }

    fn read_parts(self) -> Result<impl Iterator<Item = Result<Vec<u8>>>> {
        let Self { mut file, lengths } = self;
        file.rewind()?;
        Ok(lengths.into_iter().map(move |length| {
            let mut part = vec![0; length];
            file.read_exact(&mut part).with_context(describe_spool_failure).map(|()| part)
        }))
    }
}

fn describe_spool_failure() -> String {
    format!("cannot keep the restored rows in {}; set TMPDIR to another directory", std::env::temp_dir().display())
}

async fn open_latest_model(admin: &Admin) -> Result<ModelReader> {
    Ok(admin.open_model(choose_version(admin, None).await?).await?.undo_marked_changes())
}

/// Returns the contributions that the `latest` version counts in the rows of one shard, and `restored_rows` do not. If their
/// source `lacks_counts`, that can be every contribution to a row whose sums change.
async fn count_discarded_contributions(
    admin: &Admin,
    latest: Option<&ModelReader>,
    restored_rows: &[(u32, Row)],
    lacks_counts: bool,
) -> Result<u64> {
    let (Some(latest), Some(&(first, _)), Some(&(last, _))) = (latest, restored_rows.first(), restored_rows.last())
    else {
        return Ok(0);
    };
    let current_rows = match latest.read_rows(first..last + 1).await {
        Ok(rows) => rows,
        // Under load the retention of that version can end before the last shard.
        Err(_) => open_latest_model(admin).await?.read_rows(first..last + 1).await?,
    };
    // A contribution raises both lanes. A file of another deployment keeps its raters, but can lack the activity.
    let count_in_row = |(index, row): &(u32, Row)| {
        let current = &current_rows[(index - first) as usize];
        let row = if lacks_counts && row[..DIMENSION] != current[..DIMENSION] { &[0; LANE_COUNT] } else { row };
        let get_decrease = |lane: usize| current[lane].wrapping_sub(row[lane]);
        u64::try_from(get_decrease(ACTIVITY_LANE).min(get_decrease(COUNT_LANE))).ok()
    };
    Ok(restored_rows.iter().filter_map(count_in_row).sum())
}
