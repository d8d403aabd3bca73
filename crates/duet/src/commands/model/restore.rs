//! `duet model restore`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use duet_config::files;
use duet_control::WorkerShortage;
use duet_model::{ACTIVITY_LANE, LANE_COUNT, Rescaling, Row, Rule};
use duet_protocol::{Deployment, Parameters};
use duet_server::Admin;
use duet_training::model_file::EmbeddingFile;

use super::choose_version;
use crate::approval::{create_approval, report_outcome};
use crate::operator::ConfigArgument;
use crate::row_list::parse_selection;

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
    /// Also restore the counts of raters and contributions, for example after they were forged. Under the rating rule the
    /// rows otherwise keep them, because no phone counts itself twice. Under any other rule a restore is always exact
    #[arg(long)]
    exact: bool,
}

pub async fn run(config: &ConfigArgument, arguments: Arguments) -> Result<()> {
    let (admin, deployment) = (config.open_admin()?, config.open()?.load_deployment()?);
    let list = arguments.rows_file.as_deref().map(files::read_text).transpose()?.or(arguments.rows.clone());
    let changed_parameters = admin.get_synchronized_status().await?.changes.parameters;
    let parameters = deployment.get_parameters().apply_changes(Some(changed_parameters));
    let admin = admin.with_geometry(parameters.get_geometry())?;
    let rows = load_rows(&admin, &deployment, &parameters, &arguments).await?;
    let selection = list.map_or_else(|| Ok(vec![true; rows.len()]), |list| parse_selection(&list, rows.len()))?;
    let get_row = |index: u32| selection.get(index as usize)?.then(|| rows[index as usize]);
    let keeps_counts = parameters.learning.rule == Rule::BuiltIn && !arguments.exact;
    let rescaling = keeps_counts.then(|| Rescaling::from_settings(&parameters.learning));
    let restore = admin.prepare_rescaled_restore(rescaling, get_row)?;
    if parameters.learning.rule == Rule::Ranking {
        let version = choose_version(&admin, None).await?;
        let discarded_count = count_discarded_contributions(&admin.download_corrected_model(version).await?, get_row);
        println!(
            "The restore discards {discarded_count} contributions of version {version}, and any that its rows get before it \
             applies. Under the ranking rule no phone sends a row twice, so they are lost for good."
        );
    }
    let (status, copy_count) = (admin.get_synchronized_status().await?, config.open()?.get_config().policy.copy_count);
    ensure!(
        WorkerShortage::find(&status.workers, copy_count) != Some(WorkerShortage::DisksFull),
        "this operator is short of disk space: fewer than copy_count={copy_count} active workers have any; see `duet status`"
    );
    ensure!(
        deployment.get_parameters().apply_changes(Some(status.changes.parameters)).catalog_rows
            == parameters.catalog_rows,
        "the catalog has grown during this command; run it again"
    );
    let approval = create_approval(&status.changes, restore.get_change().clone())?;
    admin.approve_restore(approval.sequence_number, &restore).await?;
    report_outcome(&admin, &approval).await
}

/// Returns the rows of the version or of the file, which may have fewer than the catalog.
async fn load_rows(
    admin: &Admin,
    deployment: &Deployment,
    parameters: &Parameters,
    arguments: &Arguments,
) -> Result<Vec<Row>> {
    let version = choose_version(admin, arguments.model_version).await?;
    let Some(path) = &arguments.file else { return admin.download_corrected_model(version).await };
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

/// Returns the contributions that `current_rows` count and the results of `get_restored_row` do not.
fn count_discarded_contributions(current_rows: &[Row], get_restored_row: impl Fn(u32) -> Option<Row>) -> u64 {
    let count_in_row = |(index, row): (u32, &Row)| {
        let difference = row[ACTIVITY_LANE].wrapping_sub(get_restored_row(index)?[ACTIVITY_LANE]);
        u64::try_from(difference).ok()
    };
    (0..).zip(current_rows).filter_map(count_in_row).sum()
}
