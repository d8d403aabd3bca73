//! `duet abandon`.

mod sources;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use duet_ledger::Abandonment;
use duet_protocol::{FileGroup, Loss, Parameters};
use duet_server::api::{LedgerStatus, LostData};
use duet_server::{Admin, Approval, CosignedChange};

use self::sources::read_newest_shards;
use crate::approval::{create_approval, report_outcome};
use crate::operator::ConfigArgument;
use crate::row_list::read_selection;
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
    /// A .safetensors file of `duet model export`. A lost shard takes its rows from it unless a later retained version has them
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
                // The lost shards are those of the latest version, which may precede an agreed growth.
                let mut parameters = deployment.get_parameters().apply_changes(Some(status.parameters));
                (parameters.catalog_rows, parameters.options.section_rows) =
                    (geometry.row_count, geometry.section_rows);
                let admin = admin.with_geometry(geometry)?;
                let export_path = arguments.rows_from.as_deref();
                let shards = read_newest_shards(&admin, &deployment, (&files, &indices), export_path).await?;
                let removed_rows =
                    find_removed_rows(&admin, &parameters, &indices, arguments.removed_rows_file.as_deref()).await?;
                let parts = admin.prepare_abandonment(files, shards, &removed_rows);
                (create_approval(&status, parts.get_change().clone())?, Some(parts))
            }
        };
        print_losses(&admin, &approval).await?;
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

/// Prints what the ledger would give up if both operators approved `approval` now, in the words of `duet audit`.
async fn print_losses(admin: &Admin, approval: &Approval) -> Result<()> {
    let abandonment = approval.get_abandonment().expect("the approval is of an abandonment");
    let losses = admin.preview_abandonment(abandonment.clone()).await?;
    println!("The approval of both operators gives up:");
    for (version, loss) in &losses {
        let consequence = match loss {
            Loss::Files(FileGroup::Records, _) => ", and their lists",
            Loss::Blocks { .. } => {
                ", with the models that only they retain, and the changes and catalog updates that they have not published"
            }
            _ => "",
        };
        println!("  in version {version}: {loss}{consequence}");
    }
    if matches!(abandonment, Abandonment::Files { files, replacement } if !files.segments.is_empty() || !replacement.is_empty())
    {
        println!(
            "This is the state now. Uploads that are acked before the second approval can be given up with their round."
        );
    }
    Ok(())
}

/// Returns the removed rows of the shards with `indices`: from the workers, and where those lack them from the list at `path`.
async fn find_removed_rows(
    admin: &Admin,
    parameters: &Parameters,
    indices: &BTreeSet<u32>,
    path: Option<&Path>,
) -> Result<BTreeSet<u32>> {
    let read_list = |path: &Path| read_selection(path, parameters.catalog_rows as usize);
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
