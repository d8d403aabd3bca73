//! Both administrators' restores of rows, while the phones upload and nodes fail.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::Result;
use duet_config::PARTIES;
use duet_model::{Rescaling, Rule, Settings};
use duet_protocol::{Party, Version};
use duet_server::{Admin, Restore};
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::operators::{Operators, retry_request};
use crate::recorder::{Recorder, wait_until};

/// A restore covers one row in this many, so it has a part in every shard.
const ROW_STRIDE: u64 = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Undoes `round_count` rounds for some rows, again and again until `is_load_complete`. Returns the number of restores.
///
/// Under the rating rule without noise, every other restore keeps the counts.
pub(crate) async fn run_restores(
    round_count: Option<NonZeroU32>,
    settings: &Settings,
    operators: &Operators,
    recorder: &Recorder,
    is_load_complete: &watch::Sender<bool>,
) -> Result<u64> {
    let Some(round_count) = round_count else { return Ok(0) };
    let (leader, mut restore_count) = (operators.get_admin(Party::Leader), 0);
    loop {
        let source = *recorder.published_version.borrow();
        let due_version = Version(source.0 + u64::from(round_count.get()));
        tokio::select! {
            () = wait_until(&recorder.published_version, |version| *version >= due_version) => {}
            () = wait_until(is_load_complete, |is_complete| *is_complete) => return Ok(restore_count),
        }
        let rows = retry_request(|| leader.download_model(source)).await?;
        let is_restored = |index| (u64::from(index) + restore_count).is_multiple_of(ROW_STRIDE);
        let keeps_counts = settings.rule == Rule::BuiltIn && settings.noise.is_none() && restore_count % 2 == 0;
        let rescaling = keeps_counts.then(|| Rescaling::from_settings(settings));
        let restore =
            leader.prepare_rescaled_restore(rescaling, |index| is_restored(index).then(|| rows[index as usize]))?;
        join_all(PARTIES.map(|party| complete_restore(operators.get_admin(party), restore_count, &restore))).await;
        restore_count += 1;
    }
}

/// Returns once the operator has published `restore`. It repeats the approval if a fault has erased that or its rows.
async fn complete_restore(admin: &Admin, sequence_number: u64, restore: &Restore) {
    loop {
        match admin.get_ledger_status().await.map(|status| status.changes) {
            Ok(changes) if changes.is_published(sequence_number) => return,
            Ok(changes) if changes.lacks_approval(sequence_number) => {
                _ = admin.approve_restore(sequence_number, restore).await;
            }
            _ => {}
        }
        sleep(POLL_INTERVAL).await;
    }
}
