//! `duet catalog add` and `duet catalog remove`. Only the added rows go to the standard output.

use std::collections::HashSet;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::WorkerState;
use duet_model::{DIMENSION, MAX_SEED_PRIOR, Seed, TrackStatus};
use duet_protocol::{Digest, Round, hash_bytes};
use duet_server::{Admin, CatalogOutcome, CatalogRequest};
use duet_training::model_file::EmbeddingFile;
use tokio::time::{Instant, sleep};

use crate::operator::ConfigArgument;
use crate::row_list::{parse_selection, read_selection};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The command stops waiting after this time. The update stays agreed.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(180);
/// Stands for the typical rater count while no version has a Gram matrix. It is the mean rater count of an import that has none.
const INITIAL_TYPICAL_COUNT: u32 = 200;

#[derive(clap::Args)]
pub struct AddArguments {
    /// A .npy or .safetensors file with a row for each new track, in the space of `duet model export`. A row of zeros gets no seed
    file: PathBuf,
    /// Under the ranking rule, the number of raters as which each track ranks [default: the file's rater_counts, or else an
    /// estimate from the embedding's norm]
    #[arg(long, value_name = "RATERS", value_parser = clap::value_parser!(u32).range(1..=MAX_SEED_PRIOR.into()))]
    prior: Option<u32>,
    /// Names this batch of tracks. A command with the same file and ID prints the same rows, and one with another ID gets new rows
    #[arg(long, value_name = "ID", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    batch_id: Option<String>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct RemoveArguments {
    /// The indices of the rows, such as 7,100-199
    #[arg(long, value_name = "LIST")]
    rows: Option<String>,
    /// Read that list from a file, which may instead have one index or range on each line
    #[arg(long, value_name = "FILE")]
    rows_file: Option<PathBuf>,
}

pub async fn add_tracks(
    config: &ConfigArgument,
    AddArguments { file: path, prior, batch_id }: AddArguments,
) -> Result<()> {
    let (admin, deployment) = (config.open_admin()?, config.open()?.load_deployment()?);
    let file = EmbeddingFile::read(&path, u32::MAX)?;
    check_orientation(&file).with_context(|| format!("cannot add {}", path.display()))?;
    let changed_parameters = admin.get_catalog_status().await?.parameters;
    let rule = deployment.get_first_parameters().apply_changes(Some(changed_parameters)).learning.rule;
    let typical_count =
        admin.get_latest_gram().await?.map_or(INITIAL_TYPICAL_COUNT, |gram| gram.get_typical_rater_count());
    let mut seeds = file.list_seeds(rule, typical_count).with_context(|| format!("cannot add {}", path.display()))?;
    seeds.iter_mut().flatten().for_each(|seed| seed.prior = prior.unwrap_or(seed.prior));
    let input_hash = identify_batch(&std::fs::read(&path)?, batch_id.as_deref(), seeds.iter().any(Option::is_some));
    let is_identified = batch_id.is_some() || has_distinct_seeds(&seeds);
    let has_seeds = Vec::from_iter(seeds.iter().map(Option::is_some));
    let outcome = admin.add_tracks(seeds, input_hash).await?;
    let rows = outcome.update.change.get_added_rows();
    ensure!(
        is_identified || !outcome.is_repeated,
        "an earlier command with this file got the rows {} to {}, but a file with only one seed or with equal seeds can also \
         stand for other tracks; use those rows if the tracks are the same, or else give this batch a --batch-id",
        rows.start,
        rows.end - 1
    );
    let lines = String::from_iter(rows.clone().map(|row| format!("{row}\n")));
    std::io::stdout().write_all(lines.as_bytes()).context("cannot print the rows; repeat the command")?;
    if !report_outcome(&admin, outcome).await {
        return Ok(());
    }
    // A round that was sealed before the agreement can have taken a row into use.
    let statuses =
        admin.download_statuses(rows.clone()).await.context("cannot confirm the seeds; repeat the command")?;
    let is_skipped = |(_, (status, has_seed)): &(u32, (TrackStatus, bool))| *has_seed && *status == TrackStatus::Active;
    let skipped_rows =
        Vec::from_iter(rows.zip(statuses.into_iter().zip(has_seeds)).filter(is_skipped).map(|(row, _)| row));
    ensure!(
        skipped_rows.is_empty(),
        "the tracks have the printed rows, but {} of them have no seed, because phones already contribute to their rows: \
         {skipped_rows:?}; remove those tracks and add them again",
        skipped_rows.len()
    );
    Ok(())
}

/// Fails if the matrix is narrower than the model, and could also hold a track in each column. No row is assigned twice.
fn check_orientation(file: &EmbeddingFile) -> Result<()> {
    let (row_count, column_count) = (file.get_row_count(), file.get_column_count());
    ensure!(
        column_count == DIMENSION || row_count > DIMENSION && column_count > 1,
        "the shape is ({row_count}, {column_count}), expected one row of {DIMENSION} columns for each track; transpose or \
         reshape the matrix, or pad its rows with zeros"
    );
    Ok(())
}

/// Returns whether the seeds identify their tracks, unlike a placeholder.
fn has_distinct_seeds(seeds: &[Option<Seed>]) -> bool {
    let mut embeddings = HashSet::new();
    seeds.iter().flatten().all(|seed| embeddings.insert(seed.embedding.map(f32::to_bits))) && embeddings.len() > 1
}

/// Returns the hash by which the chain recognizes a repeated addition.
fn identify_batch(file_bytes: &[u8], batch_id: Option<&str>, has_seeds: bool) -> Digest {
    let file_hash = hash_bytes(file_bytes);
    match batch_id {
        Some(batch_id) => hash_bytes(&[&file_hash.0, batch_id.as_bytes()].concat()),
        None if has_seeds => file_hash,
        // All batches of one size without seeds have the same file. Unused rows are harmless, but shared ones are not.
        None => Digest(rand::random()),
    }
}

pub async fn remove_tracks(
    config: &ConfigArgument,
    RemoveArguments { rows, rows_file }: RemoveArguments,
) -> Result<()> {
    let admin = config.open_admin()?;
    let row_count = admin.get_catalog_status().await?.unassigned_rows.end as usize;
    let selection = match rows_file {
        Some(path) => read_selection(&path, row_count)?,
        None => parse_selection(&rows.unwrap_or_default(), row_count)?,
    };
    let rows = Vec::from_iter((0..).zip(selection).filter_map(|(row, is_selected)| is_selected.then_some(row)));
    ensure!(!rows.is_empty(), "the list names no row");
    report_outcome(&admin, admin.update_catalog(&CatalogRequest::Remove(rows)).await?).await;
    Ok(())
}

/// Returns whether the update is in effect.
async fn report_outcome(admin: &Admin, CatalogOutcome { update, is_repeated }: CatalogOutcome) -> bool {
    let subject = if is_repeated { "An earlier command had this input" } else { "Agreed" };
    eprintln!("{subject}: {}.", update.change);
    let version = update.round.get_output_version();
    let cause = wait_for_publication(admin, update.round).await;
    match &cause {
        None => eprintln!("It is in effect from version {version} on."),
        Some(cause) => eprintln!("It takes effect in version {version}, which is not served yet: {cause}."),
    }
    cause.is_none()
}

/// Returns once all active workers serve the version of `round`, or else why they do not.
async fn wait_for_publication(admin: &Admin, round: Round) -> Option<String> {
    let (version, deadline) = (Some(round.get_output_version()), Instant::now() + PUBLICATION_TIMEOUT);
    loop {
        let cause = match admin.get_synchronized_status().await {
            Ok(status) if status.open_round == round && status.is_paused => return Some("rounds are paused".into()),
            Ok(status)
                if status.open_round == round && (1..status.min_round_size).contains(&status.open_upload_count) =>
            {
                return Some(format!(
                    "its round has {} of {} uploads",
                    status.open_upload_count, status.min_round_size
                ));
            }
            Ok(status) => {
                let mut workers = status.workers.iter().filter(|worker| worker.state == WorkerState::Active);
                if status.published_version >= version && workers.all(|worker| worker.load.loaded_version >= version) {
                    return None;
                }
                "see `duet status`".into()
            }
            Err(error) => format!("{error:#}"),
        };
        if Instant::now() >= deadline {
            return Some(cause);
        }
        sleep(POLL_INTERVAL).await;
    }
}
