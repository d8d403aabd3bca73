//! `duet audit`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use duet_client::{Connection, ConnectionOptions};
use duet_config::{Operator, files};
use duet_protocol::{Ack, Deployment, Round, SignedVersion};
use duet_server::Admin;
use serde::{Deserialize, Serialize};

use crate::audit::{Auditor, ChangeReport, Clients, Report};
use crate::operator::create_admin;
use crate::runtime;

const CHECKPOINT_VERSION: u32 = 1;

/// Check both operators' published history
///
/// Checks both signatures on every retained version, the hash chain, the order of the versions, the size of each round, that
/// both operators serve the signed lists and operator updates, and that no upload or reversal is applied twice.
/// It needs no credential, except to read the rows of operator updates.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  duet audit deployment.json\n  duet audit deployment.json --checkpoint audit.json --ack ack.bin"
)]
pub struct Arguments {
    /// The deployment file
    deployment: PathBuf,
    /// Also check that the upload of this ack, the body of an upload's response, is in its round's list
    #[arg(long, value_name = "FILE")]
    ack: Option<PathBuf>,
    /// Go back only to the version saved in this file, and save the latest. This exposes a rollback between two audits
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Also read the rows of operator updates at this operator, with its admin credential. Give it once for each operator
    #[arg(long, short, value_name = "FILE")]
    config: Vec<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Checkpoint {
    format_version: u32,
    head: SignedVersion,
}

#[derive(Serialize)]
struct Output {
    #[serde(flatten)]
    report: Report,
    ack_round: Option<Round>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let deployment: Deployment = files::read_json(&arguments.deployment)?;
    let ack = arguments.ack.as_deref().map(read_ack).transpose()?;
    let checkpoint = arguments.checkpoint.as_deref().filter(|path| path.exists()).map(read_checkpoint).transpose()?;
    let output = runtime::block_on(async {
        let connection = Connection::new(deployment.clone(), ConnectionOptions::default())?;
        let clients = Clients { connection, admins: open_admins(&arguments.config, &deployment)? };
        let auditor = Auditor { deployment: &deployment, records: &clients };
        let report = auditor.check_history(checkpoint.as_ref()).await?;
        let ack_round = match &ack {
            Some(ack) => Some(auditor.check_ack(ack, report.head.record.version).await?),
            None => None,
        };
        Ok(Output { report, ack_round })
    })?;
    if let Some(path) = &arguments.checkpoint {
        files::write_json(path, &Checkpoint { format_version: CHECKPOINT_VERSION, head: output.report.head.clone() })?;
    }
    if arguments.json {
        println!("{}", serde_json::to_string(&output)?);
    } else {
        print_output(&output);
    }
    Ok(())
}

fn open_admins(config_paths: &[PathBuf], deployment: &Deployment) -> Result<[Option<Admin>; 2]> {
    let mut admins = [None, None];
    for path in config_paths {
        let operator = Operator::open(path)?;
        let is_same = operator.load_deployment()?.get_id() == deployment.get_id();
        ensure!(is_same, "{} belongs to another deployment than the audited one", path.display());
        admins[operator.get_config().party as usize] = Some(create_admin(&operator)?);
    }
    Ok(admins)
}

fn read_ack(path: &Path) -> Result<Ack> {
    let read = || anyhow::Ok(Ack::decode(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read the ack in {}", path.display()))
}

pub(super) fn read_checkpoint(path: &Path) -> Result<SignedVersion> {
    let Checkpoint { format_version, head } = files::read_json(path)?;
    files::check_format_version(format_version, CHECKPOINT_VERSION).with_context(|| path.display().to_string())?;
    Ok(head)
}

fn print_changes(changes: &ChangeReport) {
    let ChangeReport {
        reversal_count,
        restore_versions,
        rows_read_from,
        operator_update_row_count,
        parameter_changes,
        catalog_updates,
        losses,
    } = changes;
    if *reversal_count > 0 || !restore_versions.is_empty() || !catalog_updates.is_empty() {
        let restore_count = restore_versions.len();
        println!(
            "operator updates: {reversal_count} reversals and {restore_count} restores, with the signed hashes at both operators"
        );
        match rows_read_from[..] {
            [] => println!("their rows: not read, because that needs an operator's credential (--config)"),
            [party] => println!(
                "their rows: {operator_update_row_count} retained and verified at the {party}, not read at the other operator"
            ),
            _ => println!("their rows: {operator_update_row_count} retained and equal at both operators"),
        }
    }
    restore_versions.iter().rev().for_each(|version| println!("restore:  version {version}"));
    catalog_updates.iter().rev().for_each(|(version, change)| println!("catalog:  version {version}, {change}"));
    for (version, parameters) in parameter_changes.iter().rev() {
        println!("parameters from version {version}: {parameters}");
    }
    losses.0.iter().rev().for_each(|(version, loss)| println!("abandoned in version {version}: {loss}"));
}

fn print_output(Output { report, ack_round }: &Output) {
    let Report { first_version, upload_count, changes, head } = report;
    println!("versions: {first_version} to {}, signed by both operators, chained and in order", head.record.version);
    println!("uploads:  {upload_count}, in lists that are equal at both operators");
    print_changes(changes);
    println!("model:    {}", head.record.model_hash);
    if let Some(round) = ack_round {
        println!("ack:      in the list of round {round}");
    }
    println!("The audit found no violation.");
}
