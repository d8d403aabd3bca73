//! `duet catalog grow`.

use anyhow::{Result, ensure};
use duet_dpf::MAX_CATALOG_ROWS;
use duet_server::CosignedChange;

use crate::approval::{create_approval, report_outcome};
use crate::operator::ConfigArgument;

#[derive(clap::Args)]
pub struct Arguments {
    /// The new number of rows
    row_count: u64,
    /// The rows of a section, which is the least that one worker can hold [default: unchanged, where that is possible]
    #[arg(long, value_name = "ROWS")]
    section_rows: Option<u32>,
}

pub async fn run(config: &ConfigArgument, Arguments { row_count, section_rows }: Arguments) -> Result<()> {
    ensure!(
        row_count <= MAX_CATALOG_ROWS.into(),
        "ROW_COUNT={row_count} is above the limit of {MAX_CATALOG_ROWS} rows"
    );
    let (row_count, operator, admin) = (row_count as u32, config.open()?, config.open_admin()?);
    let status = admin.get_synchronized_status().await?.changes;
    let agreed = operator.get_config().parameters.apply_changes(status.waiting_parameters.or(Some(status.parameters)));
    let keeps_geometry =
        row_count == agreed.catalog_rows && section_rows.is_none_or(|rows| agreed.options.section_rows == Some(rows));
    if keeps_geometry {
        match status.scheduled_change {
            None => println!("The catalog already has {row_count} rows."),
            Some(_) => println!("Both operators have already agreed on {row_count} rows; see `duet status`."),
        }
        return Ok(());
    }
    ensure!(
        row_count > agreed.catalog_rows,
        "ROW_COUNT={row_count} must exceed the catalog's {} rows, because a catalog never shrinks",
        agreed.catalog_rows
    );
    let parameters = agreed.grow_catalog(row_count, section_rows);
    operator.get_config().check_changed_parameters(parameters)?;
    let approval = create_approval(&status, CosignedChange::SetParameters(parameters))?;
    admin.approve_change(approval.clone()).await?;
    report_outcome(&admin, &approval).await
}
