//! Takes the new rows of each lost shard from its newest source: a retained version, or the administrators' export.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use duet_ledger::LostFiles;
use duet_model::{LANE_COUNT, Row, RuleConversion, Settings, TrackStatus};
use duet_protocol::{Deployment, IndexSet, ParameterOptions, Version};
use duet_server::{Admin, ModelReader};
use duet_training::model_file::EmbeddingFile;

use crate::commands::model::SourceCatalog;

/// The file of `--rows-from`.
struct Export<'a> {
    path: &'a Path,
    file: EmbeddingFile,
    /// The oldest retained version that takes precedence over the file.
    first_preferred_version: Version,
}

/// Returns the index and the new rows of each shard in `indices`, and prints their sources. `admin` must have the geometry of
/// the latest version.
pub(super) async fn read_newest_shards(
    admin: &Admin,
    deployment: &Deployment,
    (lost, indices): (&LostFiles, &BTreeSet<u32>),
    export_path: Option<&Path>,
) -> Result<Vec<(u32, Vec<Row>)>> {
    if indices.is_empty() {
        return Ok(Vec::new());
    }
    let latest = admin.get_head().await?.context("no version is published yet")?.record;
    let (parameters, deployment_id) =
        (deployment.get_parameters().apply_changes(latest.changes.parameters), deployment.get_id().to_string());
    let open_export = |path| {
        let file = EmbeddingFile::read(path, parameters.catalog_rows)?;
        ensure!(
            file.is_complete(),
            "{} lacks lanes, expected a .safetensors file of `duet model export`",
            path.display()
        );
        // A file that names no version of this deployment yields only to the versions that are always retained.
        let first_recent = (latest.version.0 + 1).saturating_sub(ParameterOptions::MIN_RETAINED_MODELS);
        let first_preferred_version = Version(file.get_version(&deployment_id).unwrap_or(first_recent));
        Ok(Export { path, file, first_preferred_version })
    };
    let export = export_path.map(open_export).transpose()?;
    let mut readers = admin.find_newest_sources(indices, lost).await?;
    readers.retain(|_, reader| {
        export.as_ref().is_none_or(|export| reader.get_record().version >= export.first_preferred_version)
    });
    let (mut shards, mut sources) = (Vec::new(), BTreeMap::<String, Vec<u64>>::new());
    for &index in indices {
        let range = parameters.get_shard_rows(index);
        let (source, mut rows, catalog) = match (readers.get(&index), &export) {
            (Some(reader), _) => {
                let version = reader.get_record().version;
                let rows = read_converted_rows(admin, reader, range.clone(), &parameters.learning).await.with_context(
                    || {
                        format!(
                            "shard {index} is not lost in version {version}, but cannot be read now; repeat the command"
                        )
                    },
                )?;
                (format!("version {version}"), rows, Some(SourceCatalog::from_record(reader.get_record(), deployment)))
            }
            (None, Some(Export { path, file, .. })) => {
                // The rows of a later growth stay zero.
                let mut rows = vec![[0; LANE_COUNT]; range.len()];
                file.write_rows_at(&parameters.learning, Some(&deployment_id), range.start, &mut rows)
                    .with_context(|| format!("cannot take rows from {}", path.display()))?;
                let bounds = file.get_assigned_row_count().zip(file.get_added_row_end(&deployment_id));
                let catalog = bounds
                    .map(|(assigned_row_count, added_row_end)| SourceCatalog { assigned_row_count, added_row_end });
                (path.display().to_string(), rows, catalog)
            }
            (None, None) => {
                bail!("no retained version has a copy of shard {index}; give --rows-from with an exported model")
            }
        };
        // A row that a lower `assigned_rows` has released since then was cleared, and may have another track.
        let released_rows = catalog.map_or(0..0, |catalog| {
            catalog.get_track_end(deployment, (&parameters).into())..catalog.assigned_row_count
        });
        range.zip(&mut rows).filter(|(index, _)| released_rows.contains(index)).for_each(|(_, row)| row.fill(0));
        sources.entry(source).or_default().push(index.into());
        shards.push((index, rows));
    }
    for (source, indices) in sources {
        println!("Shards {} return to their rows in {source}.", IndexSet::from_iter(indices));
    }
    Ok(shards)
}

/// Returns the rows at `indices` from `reader`, under the rule of `target`.
async fn read_converted_rows(
    admin: &Admin,
    reader: &ModelReader,
    indices: Range<u32>,
    target: &Settings,
) -> Result<Vec<Row>> {
    let rows = reader.read_rows(indices.clone()).await?;
    let Some(conversion) = RuleConversion::new(&reader.get_settings(), target) else { return Ok(rows) };
    // The statuses can be lost with the shard.
    let statuses = admin.download_statuses(indices).await.unwrap_or_default();
    let statuses = statuses.into_iter().chain(std::iter::repeat(TrackStatus::Active));
    Ok(rows.iter().zip(statuses).map(|(row, status)| conversion.convert_row(row, status)).collect())
}
