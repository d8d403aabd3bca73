//! `duet model`.

mod later_tracks;
mod restore;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use duet_model::{MAX_UNIT, Row, Rule, Settings, TrackStatus};
use duet_protocol::{Parameters, Version};
use duet_server::{Admin, InitialModel, ModelReader, RetainedModel};
use duet_training::model_file::{ExportOrigin, Importer, RowFile, export_chunks};
use futures::TryStreamExt;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

pub(super) use self::later_tracks::SourceCatalog;
use crate::operator::ConfigArgument;
use crate::runtime;
use crate::training::{Objective, REPORT_FILE_NAME, ROWS_FILE_NAME, TrainedSettings};

/// Start a deployment from existing embeddings, write a version's embeddings to a file, or restore rows
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  duet model import embeddings.npy --config leader/duet.toml\n  \
    duet model export embeddings.safetensors --config leader/duet.toml\n  \
    duet model export embeddings.npy --rows duet-output/model.npy\n  \
    duet model restore --model-version 120 --rows 7,100-199 --config leader/duet.toml")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make version 0 from an embedding file
    ///
    /// Each operator runs this twice. Before `duet join` it prints the initial_model_hash to add to the parameters. Once
    /// the nodes run, it gives them the rows. Rows beyond the file's, up to catalog_rows, are left for `duet catalog add`.
    Import {
        /// A .npy or .safetensors matrix of floats between -4 and 4, with a row for each track and at most 64 columns
        file: PathBuf,
    },
    /// Return rows to their values in a retained version or an exported file, once both operators have run this
    ///
    /// The restore is published as a new version, after the open round. That round is sealed as soon as it has its minimum
    /// size, also during a pause. `duet status` shows a pending approval, and `duet withdraw` withdraws it.
    Restore(restore::Arguments),
    /// Show the versions that can be exported or restored, and their ages
    List,
    /// Write a published version as float embeddings
    Export {
        /// A .npy file for the embeddings, or a .safetensors file for embeddings, biases, rater_counts, the exact rows and
        /// their statuses. Only the latter keeps the catalog for `duet model import`
        file: PathBuf,
        /// The version, from `duet model list` [default: the latest]
        #[arg(long, value_name = "N")]
        model_version: Option<u64>,
        /// Convert this file of rows instead of downloading a version. A model.npy is decoded with the report.json beside it
        #[arg(long, value_name = "FILE", conflicts_with = "model_version")]
        rows: Option<PathBuf>,
        /// The unit of --rows that have no report.json and were trained without operator noise. `duet train` writes the unit 64
        #[arg(long, requires = "rows", value_parser = clap::value_parser!(u32).range(1..=MAX_UNIT.into()))]
        unit: Option<u32>,
        /// The rule of --rows that have no report.json. An app's own rows decode as those of the rating rule
        #[arg(long, value_name = "NAME", requires = "unit")]
        objective: Option<Objective>,
    },
}

pub fn run(Arguments { config, action }: Arguments) -> Result<()> {
    match action {
        Action::Import { file } => import_model(&config, &file),
        Action::Restore(arguments) => runtime::block_on(restore::run(&config, arguments)),
        Action::List => list_models(&config),
        Action::Export { file, model_version, rows, unit, objective } => {
            let row_count = match rows {
                Some(path) => {
                    let (rows, settings) =
                        (RowFile::open(&path)?, read_row_settings(&path, unit, objective.map(Rule::from))?);
                    let chunks = rows.read_chunks().map(|chunk| Ok((chunk?, Vec::new())));
                    export_chunks(&file, &settings, None, rows.get_row_count(), chunks)?;
                    rows.get_row_count()
                }
                None => runtime::block_on(export_version(&config, model_version, file.clone()))?,
            };
            println!("Wrote {row_count} embeddings to {}.", file.display());
            Ok(())
        }
    }
}

/// Returns the settings under which the file of rows at `path` decodes. The file itself holds none.
fn read_row_settings(path: &Path, unit: Option<u32>, rule: Option<Rule>) -> Result<Settings> {
    let report_path = path.with_file_name(REPORT_FILE_NAME);
    if path.ends_with(ROWS_FILE_NAME) && report_path.exists() {
        ensure!(
            unit.is_none_or(|unit| unit == MAX_UNIT),
            "`duet train` wrote {} in the unit {MAX_UNIT}; remove --unit",
            path.display()
        );
        let settings = TrainedSettings::read_report(&report_path)?.settings;
        ensure!(
            rule.is_none_or(|rule| rule == settings.rule),
            "{} has rule={}; remove --objective",
            report_path.display(),
            settings.rule
        );
        return Ok(settings);
    }
    let (unit, rule) = unit.zip(rule).with_context(|| {
        format!(
            "the scale of {} is unknown; keep it as {ROWS_FILE_NAME} beside its {REPORT_FILE_NAME}, or pass --unit and \
             --objective if it was trained without operator noise (`duet train` writes the unit {MAX_UNIT})",
            path.display()
        )
    })?;
    Ok(Settings { unit, rule, ..Settings::default() })
}

fn import_model(config: &ConfigArgument, path: &Path) -> Result<()> {
    let operator = config.open()?;
    let parameters @ Parameters { learning, seed, catalog_rows, .. } = &operator.get_config().parameters;
    let importer = Importer::open(path, learning, *seed, *catalog_rows)?;
    check_assigned_rows(&importer, parameters).with_context(|| format!("cannot import {}", path.display()))?;
    let model = InitialModel::new(parameters, |indices| importer.compute_rows_with_statuses(indices))?;
    let hash = model.compute_hash();
    let Some(expected_hash) = parameters.initial_model_hash else {
        let deployment_path = operator.get_deployment_path();
        ensure!(
            !deployment_path.exists(),
            "{} defines a deployment without initial_model_hash, which cannot be added later; \
             import before `duet join`, into a new deployment",
            deployment_path.display()
        );
        println!(
            "# Add this to [parameters] at both operators before `duet join`. Start the nodes, then import again."
        );
        let row_count = importer.get_assigned_row_count().unwrap_or(importer.get_row_count() as u32);
        if row_count < *catalog_rows && parameters.options.assigned_rows.is_none() {
            let comment = "leaves the other rows for `duet catalog add`";
            match config.has_table_header("parameters.options")? {
                false => println!("options.assigned_rows = {row_count}  # This line {comment}."),
                true => println!("# In [parameters.options], assigned_rows = {row_count} {comment}."),
            }
        }
        println!("initial_model_hash = \"{hash}\"");
        return Ok(());
    };
    ensure!(
        hash == expected_hash,
        "{} gives the model hash {hash}, but initial_model_hash={expected_hash}",
        path.display()
    );
    runtime::block_on(async { config.open_admin()?.import_model(&model).await })?;
    println!("Imported {catalog_rows} rows. Version 0 is published once both operators have them.");
    Ok(())
}

/// Fails if `parameters` would free the rows of an export's tracks, or give tracks to its unassigned rows.
fn check_assigned_rows(importer: &Importer<'_>, parameters: &Parameters) -> Result<()> {
    let Some(expected) = importer.get_assigned_row_count() else { return Ok(()) };
    // The first of the two imports prints the option.
    if parameters.options.assigned_rows.is_none() && parameters.initial_model_hash.is_none() {
        return Ok(());
    }
    let actual = parameters.get_first_assignment().assigned_row_count;
    ensure!(
        actual == expected || actual > expected && expected as usize == importer.get_row_count(),
        "its first {expected} rows have tracks, but the parameters assign {actual}; set assigned_rows = {expected} in \
         [parameters.options] at both operators before `duet init`"
    );
    Ok(())
}

fn list_models(config: &ConfigArgument) -> Result<()> {
    for model in runtime::block_on(async { list_retained_models(&config.open_admin()?).await })? {
        if model.is_incomplete {
            eprintln!(
                "Version {} cannot be exported: this operator's running workers lack one of its files.",
                model.version
            );
            continue;
        }
        let age = model.age_hours.map_or("unknown".into(), |hours| format!("about {hours} h"));
        println!("version {}, age {age}", model.version);
    }
    Ok(())
}

/// This works without the other operator, because an export is what remains if that one is gone for good.
async fn list_retained_models(admin: &Admin) -> Result<Vec<RetainedModel>> {
    if let Err(error) = admin.get_head().await {
        eprintln!("Later versions may exist: {error:#}.");
    }
    admin.list_retained_models().await
}

/// Writes each shard of a version while the next ones are downloaded, and returns the number of rows.
async fn export_version(config: &ConfigArgument, version: Option<u64>, path: PathBuf) -> Result<usize> {
    let (admin, deployment) = (config.open_admin()?, config.open()?.load_deployment()?);
    let reader = admin.open_model(choose_version(&admin, version).await?).await?.undo_marked_changes();
    let (settings, row_count) = (reader.get_settings(), reader.get_geometry().row_count as usize);
    let catalog @ SourceCatalog { assigned_row_count, added_row_end } =
        SourceCatalog::from_record(reader.get_record(), &deployment);
    let has_statuses = path.extension().is_some_and(|extension| extension == "safetensors");
    let head = if has_statuses && version.is_some() { admin.get_head().await.ok().flatten() } else { None };
    let current_end = head.map_or(assigned_row_count, |head| head.record.get_unassigned_rows(&deployment).start);
    let version = reader.get_record().version.0;
    // The writer removes its partial file if this future ends before the last shard.
    let (sender, mut receiver) = mpsc::channel(1);
    let writer = spawn_blocking(move || {
        let shards = std::iter::from_fn(|| receiver.blocking_recv().map(Ok));
        let origin = ExportOrigin {
            deployment_id: &deployment.get_id().to_string(),
            version,
            assigned_row_count,
            added_row_end,
        };
        export_chunks(&path, &settings, Some(origin), row_count, shards)
    });
    let download = async move {
        let mut shards = reader.map_shards(move |reader, index| {
            let admin = admin.clone();
            async move {
                let rows = reader.read_shard(index).await?;
                let statuses = match has_statuses {
                    true => derive_statuses(&admin, &reader, (catalog, current_end), index, &rows).await?,
                    false => Vec::new(),
                };
                Ok((rows, statuses))
            }
        });
        while let Some(shard) = shards.try_next().await?
            && sender.send(shard).await.is_ok()
        {}
        anyhow::Ok(())
    };
    let (download_result, write_result) = tokio::join!(download, writer);
    download_result.and(write_result?).map(|()| row_count)
}

/// Returns the exported statuses of the `rows` of a shard of `reader`.
///
/// An export must succeed when files are lost. Without the latest version's statuses it takes those of its own version, and
/// without those too it reports the rows whose statuses are lost.
async fn derive_statuses(
    admin: &Admin,
    reader: &ModelReader,
    (catalog, current_end): (SourceCatalog, u32),
    shard_index: u32,
    rows: &[Row],
) -> Result<Vec<TrackStatus>> {
    let indices = reader.get_geometry().get_shard_rows(shard_index);
    let mut statuses = admin.download_statuses(indices.clone()).await;
    if statuses.is_err() {
        // An outage is no loss. The statuses count as lost only if they fail between two successful reads of the rows.
        reader.read_shard(shard_index).await?;
        statuses = match admin.download_statuses(indices.clone()).await {
            Err(_) => reader.read_statuses(indices.clone()).await,
            statuses => statuses,
        };
        reader.read_shard(shard_index).await?;
    }
    let statuses = statuses.unwrap_or_else(|error| {
        let (first, last) = (indices.start, indices.end - 1);
        eprintln!("The export does not mark the removed and the seeded tracks in rows {first}-{last}: {error:#}.");
        rows.iter().map(TrackStatus::from_imported_row).collect()
    });
    Ok(indices
        .zip(rows)
        .zip(statuses)
        .map(|((index, row), status)| catalog.derive_status(index, row, status, current_end))
        .collect())
}

/// Returns `version`, or else the latest version, even if that one is incomplete.
async fn choose_version(admin: &Admin, version: Option<u64>) -> Result<Version> {
    match version {
        Some(version) => Ok(Version(version)),
        None => Ok(list_retained_models(admin).await?.last().context("no version is published yet")?.version),
    }
}
