//! `duet drain`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use duet_control::{WorkerShortage, WorkerState, WorkerStatus};
use duet_server::api::LedgerStatus;
use duet_server::{Admin, Change};
use tokio::time::{Instant, sleep};

use crate::operator::ConfigArgument;
use crate::runtime;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// Progress is shown this often even if there is none.
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);
/// Outlasts an election, after which every worker registers again.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a drain may stop all uploads. It outlasts the restart of another worker, and a publication that frees its disk.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(15);
/// A disk operation that lasts this long is named as the cause of a wait.
const HUNG_DISK_TIME_MS: u32 = 5000;

/// Move all work and files off a worker, and wait until it can be stopped at no cost
///
/// The drain continues if this command is interrupted, and lasts across restarts until `duet remove` or --cancel.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  duet drain worker-7.leader.example:7400\n  duet drain --cancel worker-7.leader.example:7400"
)]
pub struct Arguments {
    /// The worker's address, as `duet status` shows it
    address: String,
    /// Put the worker back into service
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

pub fn run(Arguments { address, cancel, config }: Arguments) -> Result<()> {
    runtime::block_on(async {
        let admin = config.open_admin()?;
        if cancel {
            check_draining(&admin, &address).await?;
            return admin.configure(Change::SetDraining { address: address.clone(), is_draining: false }).await;
        }
        start_drain(&admin, &address, &config.open()?.get_config().endpoints).await?;
        wait_until_drained(&admin, &address).await
    })?;
    if cancel {
        println!("{address} takes work again.");
    } else {
        println!("{address} is drained. Stop it, then run `duet remove {address}`.");
    }
    Ok(())
}

/// Marks `address` as draining. A new mark that the workers do not store is removed, because it could stop all uploads.
async fn start_drain(admin: &Admin, address: &str, endpoints: &[String]) -> Result<()> {
    let status = admin.get_ledger_status().await?;
    let had_mark = status.draining_addresses.iter().any(|other| other == address);
    check_endpoints(&status, address, endpoints)?;
    let set_draining = |is_draining| admin.configure(Change::SetDraining { address: address.into(), is_draining });
    let cause = match set_draining(true).await {
        result if had_mark => return result,
        // Another drain may have started at the same time.
        Ok(()) => match check_endpoints(&admin.get_ledger_status().await?, address, endpoints) {
            Ok(()) => return Ok(()),
            Err(error) => error.to_string(),
        },
        Err(error) if check_draining(admin, address).await.is_err() => return Err(error),
        Err(_) => "too few workers have confirmed it; see `duet status`".into(),
    };
    set_draining(false).await.with_context(|| format!("tried to cancel the drain of {address}, because {cause}"))?;
    bail!("the drain of {address} is cancelled, because {cause}")
}

/// Fails if `address` is the last worker in `endpoints`, which phones and auditors need for their first contact.
fn check_endpoints(status: &LedgerStatus, address: &str, endpoints: &[String]) -> Result<()> {
    let mut listed = status.workers.iter().filter(|worker| endpoints.iter().any(|url| worker.info.has_url(url)));
    let Some(worker) = listed.clone().find(|worker| worker.info.address == address) else { return Ok(()) };
    ensure!(
        listed.any(|other| other.info.address != address && !other.is_draining),
        "{} is the last URL in endpoints that has a running, undrained worker, so new phones and auditors could not \
         connect without {address}; first replace it in endpoints, or start another worker that is listed there",
        worker.info.url
    );
    Ok(())
}

/// Fails unless `address` has the mark of `duet drain`.
pub async fn check_draining(admin: &Admin, address: &str) -> Result<()> {
    let status = admin.get_ledger_status().await?;
    if status.draining_addresses.iter().any(|other| other == address) {
        return Ok(());
    }
    let (worker_count, copy_count) = (status.workers.len(), status.copy_count);
    ensure!(
        worker_count >= copy_count,
        "the ledger may be out of date: it has no drain of {address}, but only {worker_count} of copy_count={copy_count} \
         workers are running to show one; start the workers and repeat this command"
    );
    bail!("{address} is not being drained")
}

/// Cancels the drain and fails if uploads have needed the worker for [`SHORTAGE_TIMEOUT`].
async fn wait_until_drained(admin: &Admin, address: &str) -> Result<()> {
    let mut seen_at = Instant::now();
    let mut shown: Option<(u32, Instant)> = None;
    let mut shortage_start: Option<Instant> = None;
    loop {
        match find_draining_worker(admin, address).await {
            Ok((WorkerStatus { remaining_blob_count: count, is_drained, state, .. }, status)) => {
                seen_at = Instant::now();
                let LedgerStatus { mut workers, copy_count, .. } = status;
                let disk_cause =
                    describe_hung_disks(workers.iter().map(|worker| (&*worker.info.address, worker.load.disk_time_ms)));
                // The drain itself defers the cordon of a worker that has failed.
                workers.retain(|worker| worker.deferred_fault.is_none());
                let shortage = WorkerShortage::find(&workers, copy_count).map(|shortage| match shortage {
                    WorkerShortage::TooFew => format!("fewer than copy_count={copy_count} other workers are active"),
                    WorkerShortage::DisksFull => {
                        format!("fewer than copy_count={copy_count} other workers have disk space")
                    }
                });
                let range_count = workers.first().map_or(1, |worker| worker.range.count);
                let other_count = workers.iter().filter(|worker| worker.state == WorkerState::Active).count();
                let shortage = shortage.or((other_count < range_count.into()).then(|| {
                    format!("the memory of the other workers requires {range_count} ranges, each with a worker")
                }));
                // Even if this worker is full, a cancellation frees the copies that the others have made.
                let stops_uploads = shortage.is_some() && state.get_fault().is_none();
                if is_drained && !stops_uploads {
                    return Ok(());
                }
                shortage_start = stops_uploads.then(|| shortage_start.unwrap_or(seen_at));
                let cause = shortage.map(|shortage| format!(", because {shortage}")).unwrap_or_default();
                if shortage_start.is_some_and(|start| start.elapsed() >= SHORTAGE_TIMEOUT) {
                    let result =
                        admin.configure(Change::SetDraining { address: address.into(), is_draining: false }).await;
                    result.with_context(|| format!("tried to cancel the drain of {address}{cause}"))?;
                    bail!("the drain of {address} is cancelled{cause}; start another worker first");
                }
                let is_due = |(shown_count, time): (u32, Instant)| {
                    time.elapsed() >= if shown_count == count { REMINDER_INTERVAL } else { PROGRESS_INTERVAL }
                };
                if count > 0 && shown.is_none_or(is_due) {
                    eprintln!("Waiting for other workers to copy {count} files of {address}{cause}.{disk_cause}");
                    shown = Some((count, seen_at));
                }
            }
            Err(error) if seen_at.elapsed() >= ABSENCE_TIMEOUT => return Err(error),
            Err(_) => {}
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns a sentence for each address in `disk_times_ms` whose disk hangs. If most disks do, no worker is cordoned.
fn describe_hung_disks<'a>(disk_times_ms: impl Iterator<Item = (&'a str, u32)>) -> String {
    disk_times_ms
        .filter(|&(_, time_ms)| time_ms >= HUNG_DISK_TIME_MS)
        .map(|(address, time_ms)| format!(" A disk operation of {address} has lasted {} s.", time_ms / 1000))
        .collect()
}

/// Returns the worker at `address`, and the status that lists it.
async fn find_draining_worker(admin: &Admin, address: &str) -> Result<(WorkerStatus, LedgerStatus)> {
    let status = admin.get_synchronized_status().await?;
    let worker = status.workers.iter().find(|worker| worker.info.address == address && worker.is_draining).cloned();
    Ok((worker.with_context(|| format!("{address} has stopped, or its drain was cancelled"))?, status))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_hung_disks_are_named() {
        let text = describe_hung_disks([("slow:7400", 4999), ("hung:7400", 45_000)].into_iter());
        assert_eq!(text, " A disk operation of hung:7400 has lasted 45 s.");
    }
}
