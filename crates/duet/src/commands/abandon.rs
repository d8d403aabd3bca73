//! `duet abandon`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use duet_config::files;
use duet_ledger::Abandonment;
use duet_model::{LANE_COUNT, Row};
use duet_protocol::{Deployment, IndexSet, Parameters};
use duet_server::api::{LedgerStatus, LostData};
use duet_server::{Admin, Approval, CosignedChange};
use duet_training::model_file::EmbeddingFile;

use crate::approval::{create_approval, report_outcome};
use crate::operator::ConfigArgument;
use crate::row_list::parse_selection;
use crate::runtime;

/// Show the data of which neither operator has a copy, and continue without it
///
/// First start every node of both operators whose disk is left, because a stopped one looks like a lost one. Once both
/// operators have run this with --approve, the data is gone for good, even if a copy returns. The next version's record
/// names it, and `duet audit` shows it.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  duet abandon --config leader/duet.toml\n  \
    duet abandon --approve --rows-from export.safetensors --config leader/duet.toml")]
pub struct Arguments {
    /// Approve the abandonment. Without this, nothing changes
    #[arg(long)]
    approve: bool,
    /// Take the rows of lost shards from this .safetensors file of `duet model export` [default: the newest retained version
    /// that has each shard]
    #[arg(long, value_name = "FILE")]
    rows_from: Option<PathBuf>,
    /// A list of every removed row, such as 7,100-199, which may be empty. It is required if the files that show which tracks
    /// of a lost shard are removed are lost too
    #[arg(long, value_name = "FILE")]
    removed_rows_file: Option<PathBuf>,
    #[command(flatten)]
    config: ConfigArgument,
}

pub fn run(arguments: Arguments) -> Result<()> {
    runtime::block_on(async {
        let (admin, deployment) = (arguments.config.open_admin()?, arguments.config.open()?.load_deployment()?);
        let Some(lost_data) = admin.find_lost_data().await? else {
            ensure!(
                !arguments.approve,
                "nothing is abandoned, because a copy of every file can be read or may be reconstructed"
            );
            println!("Nothing is lost.");
            return Ok(());
        };
        println!("Lost: {lost_data}.");
        let LedgerStatus { changes: status, geometry, .. } = admin.get_ledger_status().await?;
        let (approval, parts) = match lost_data {
            LostData::Blocks(blocks) => {
                println!("The deployment continues from version {}.", blocks.model.get_version());
                let change = CosignedChange::Abandon(Abandonment::Blocks(blocks).into());
                (create_approval(&status, change)?, None)
            }
            LostData::Files(files, indices) => {
                if !files.segments.is_empty() {
                    println!(
                        "Their uploads are never applied. If one is in the oldest sealed round, that whole round is void."
                    );
                }
                // The lost shards are those of the latest version, which may precede an agreed growth.
                let mut parameters = deployment.get_parameters().apply_changes(Some(status.parameters));
                (parameters.catalog_rows, parameters.options.section_rows) =
                    (geometry.row_count, geometry.section_rows);
                let admin = admin.with_geometry(geometry)?;
                let shards = match &arguments.rows_from {
                    Some(path) if !indices.is_empty() => read_shards(path, &deployment, &parameters, &indices)?,
                    _ => download_shards(&admin, &indices).await?,
                };
                let removed_rows =
                    find_removed_rows(&admin, &parameters, &indices, arguments.removed_rows_file.as_deref()).await?;
                let parts = admin.prepare_abandonment(files, indices.into_iter().zip(shards).collect(), &removed_rows);
                (create_approval(&status, parts.get_change().clone())?, Some(parts))
            }
        };
        if !arguments.approve {
            println!(
                "Start every node whose disk is left. If this is still lost, both operators repeat the command with --approve."
            );
            return Ok(());
        }
        let Approval { sequence_number, .. } = approval;
        match parts {
            Some(parts) => admin.approve_restore(sequence_number, &parts).await?,
            None => admin.approve_change(approval.clone()).await?,
        }
        report_outcome(&admin, &approval).await
    })
}

/// Returns the removed rows of the shards with `indices`: from the workers, and where those lack them from the list at `path`.
async fn find_removed_rows(
    admin: &Admin,
    parameters: &Parameters,
    indices: &BTreeSet<u32>,
    path: Option<&Path>,
) -> Result<BTreeSet<u32>> {
    let read_list = |path: &Path| parse_selection(&files::read_text(path)?, parameters.catalog_rows as usize);
    let (selection, mut removed_rows) = (path.map(read_list).transpose()?, BTreeSet::new());
    for &index in indices {
        match (admin.download_removed_rows(index).await, &selection) {
            (Ok(rows), _) => removed_rows.extend(rows),
            (Err(_), Some(selection)) => {
                removed_rows.extend(parameters.get_shard_rows(index).filter(|&row| selection[row as usize]));
            }
            (Err(error), None) => {
                return Err(error.context(format!(
                    "no readable file shows which tracks of shard {index} are removed; give --removed-rows-file with every \
                     row that `duet catalog remove` has removed, or with an empty file if there is none"
                )));
            }
        }
    }
    if !removed_rows.is_empty() {
        println!("{} tracks of these shards stay removed.", removed_rows.len());
    }
    Ok(removed_rows)
}

/// Returns the rows of the shards with `indices` from the retained versions.
async fn download_shards(admin: &Admin, indices: &BTreeSet<u32>) -> Result<Vec<Vec<Row>>> {
    let indices = Vec::from_iter(indices.iter().copied());
    let shards = admin.download_latest_shards(&indices).await.context("give --rows-from with an exported model")?;
    let mut sources = BTreeMap::<_, Vec<u64>>::new();
    for ((version, _), index) in shards.iter().zip(indices) {
        sources.entry(*version).or_default().push(index.into());
    }
    for (version, indices) in sources {
        println!("Shards {} return to their rows in version {version}.", IndexSet::from_iter(indices));
    }
    Ok(shards.into_iter().map(|(_, rows)| rows).collect())
}

/// Returns the rows of the shards with `indices` from the export at `path`.
fn read_shards(
    path: &Path,
    deployment: &Deployment,
    parameters: &Parameters,
    indices: &BTreeSet<u32>,
) -> Result<Vec<Vec<Row>>> {
    let (file, catalog_rows) = (EmbeddingFile::read(path, parameters.catalog_rows)?, parameters.catalog_rows);
    ensure!(
        file.is_complete() && file.get_row_count() == catalog_rows as usize,
        "{} lacks lanes or rows, expected a .safetensors export with catalog_rows={catalog_rows}",
        path.display()
    );
    let read_shard = |index: &u32| {
        let (range, deployment_id) = (parameters.get_shard_rows(*index), deployment.get_id().to_string());
        let mut rows = vec![[0; LANE_COUNT]; range.len()];
        file.write_rows_at(&parameters.learning, Some(&deployment_id), range.start, &mut rows).map(|()| rows)
    };
    let shards = indices.iter().map(read_shard).collect::<Result<_>>();
    let shards = shards.with_context(|| format!("cannot take rows from {}", path.display()))?;
    let shard_indices = IndexSet::from_iter(indices.iter().copied().map(u64::from));
    println!("Shards {shard_indices} return to their rows in {}.", path.display());
    Ok(shards)
}
