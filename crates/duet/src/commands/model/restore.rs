//! `duet model restore`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use duet_config::files;
use duet_control::WorkerShortage;
use duet_model::{LANE_COUNT, Row};
use duet_protocol::Deployment;
use duet_server::Admin;
use duet_training::model_file::EmbeddingFile;

use super::choose_version;
use crate::approval::{create_approval, report_outcome};
use crate::operator::ConfigArgument;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").args(["file", "model_version"]).required(true).multiple(true))]
pub struct Arguments {
    /// A .npy or .safetensors file, as `duet model export` writes it
    file: Option<PathBuf>,
    /// The version to restore, from `duet model list`. With FILE, the version that supplies the biases, rater counts or
    /// columns that the file lacks [default: the latest]
    #[arg(long, value_name = "N")]
    model_version: Option<u64>,
    /// The indices of the rows to restore, such as 7,100-199 [default: all]
    #[arg(long, value_name = "LIST")]
    rows: Option<String>,
    /// Read that list from a file, in which white space may also separate the entries
    #[arg(long, value_name = "FILE", conflicts_with = "rows")]
    rows_file: Option<PathBuf>,
}

pub async fn run(config: &ConfigArgument, arguments: Arguments) -> Result<()> {
    let (admin, deployment) = (config.open_admin()?, config.open()?.load_deployment()?);
    let list = arguments.rows_file.as_deref().map(files::read_text).transpose()?.or(arguments.rows.clone());
    let rows = load_rows(&admin, &deployment, &arguments).await?;
    let selection = list.map_or_else(|| Ok(vec![true; rows.len()]), |list| parse_selection(&list, rows.len()))?;
    let restore = admin.prepare_restore(|index| selection.get(index as usize)?.then(|| rows[index as usize]))?;
    let (status, copy_count) = (admin.get_synchronized_status().await?, config.open()?.get_config().policy.copy_count);
    ensure!(
        WorkerShortage::find(&status.workers, copy_count) != Some(WorkerShortage::DisksFull),
        "this operator is short of disk space: fewer than copy_count={copy_count} active workers have any; see `duet status`"
    );
    let approval = create_approval(&status.changes, restore.get_change().clone())?;
    admin.approve_restore(approval.sequence_number, &restore).await?;
    report_outcome(&admin, &approval).await
}

/// Returns the rows of the version or of the file, which may have fewer than the catalog.
async fn load_rows(admin: &Admin, deployment: &Deployment, arguments: &Arguments) -> Result<Vec<Row>> {
    let version = choose_version(admin, arguments.model_version).await?;
    let Some(path) = &arguments.file else { return admin.download_corrected_model(version).await };
    let changed_parameters = admin.get_synchronized_status().await?.changes.parameters;
    let parameters = deployment.get_parameters().apply_changes(Some(changed_parameters));
    let file = EmbeddingFile::read(path, parameters.catalog_rows)?;
    let mut rows = if file.is_complete() {
        vec![[0; LANE_COUNT]; file.get_row_count()]
    } else {
        println!("Version {version} supplies what the file lacks. The other operator must use the same version.");
        admin.download_corrected_model(version).await?
    };
    rows.truncate(file.get_row_count());
    file.write_rows(&parameters.learning, Some(&deployment.get_id().to_string()), &mut rows)
        .with_context(|| format!("cannot restore {}", path.display()))?;
    Ok(rows)
}

/// Returns for each of `row_count` rows whether `list` names it.
fn parse_selection(list: &str, row_count: usize) -> Result<Vec<bool>> {
    let mut selection = vec![false; row_count];
    for entry in list.split_whitespace().flat_map(|word| word.split_terminator(',')) {
        let (first, last) = entry.split_once('-').unwrap_or((entry, entry));
        let bounds = first.parse::<usize>().ok().zip(last.parse().ok()).filter(|(first, last)| first <= last);
        let (first, last) =
            bounds.with_context(|| format!("{entry:?} is neither a row index nor a range such as 100-199"))?;
        ensure!(last < row_count, "row {last} does not exist; the source has {row_count} rows");
        selection[first..=last].fill(true);
    }
    Ok(selection)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_selection_has_indices_and_inclusive_ranges() {
        assert_eq!(parse_selection("5,1-2,\n2 ", 6).unwrap(), [false, true, true, false, false, true]);
        for (list, expected) in [("6", "row 6 does not exist"), ("3-1", "neither"), ("-1", "neither"), ("a", "neither")]
        {
            assert!(parse_selection(list, 6).unwrap_err().to_string().contains(expected), "{list}");
        }
    }
}
