//! Both administrators' restores of rows and growths of the catalog, while the phones upload and nodes fail.

use std::time::Duration;

use anyhow::{Context, Result};
use duet_config::PARTIES;
use duet_model::{Rescaling, Rule};
use duet_protocol::{Parameters, Party, Version};
use duet_server::{Admin, Approval, CosignedChange};
use futures::future::try_join_all;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};

use crate::operators::{Operators, PROGRESS_TIMEOUT, retry_request};
use crate::recorder::{Recorder, wait_until};
use crate::scenario::Scenario;

/// A restore covers one row in this many, so it has a part in every shard.
const ROW_STRIDE: u64 = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Makes the scenario's co-signed changes, one at a time.
pub(crate) struct Administrators<'a> {
    scenario: &'a Scenario,
    operators: &'a Operators,
    recorder: &'a Recorder,
    /// The number of published changes, and the parameters after them.
    state: Mutex<(u64, Parameters)>,
}

impl<'a> Administrators<'a> {
    pub fn new(scenario: &'a Scenario, operators: &'a Operators, recorder: &'a Recorder) -> Self {
        Self { scenario, operators, recorder, state: Mutex::new((0, operators.deployment.get_parameters().clone())) }
    }

    /// Undoes `rounds_per_restore` rounds for some rows, again and again until `is_load_complete`. Returns the number of
    /// restores.
    ///
    /// Under the rating rule without noise, every other restore keeps the counts.
    pub async fn run_restores(&self, is_load_complete: &watch::Sender<bool>) -> Result<u64> {
        let Some(round_count) = self.scenario.rounds_per_restore else { return Ok(0) };
        let (leader, mut restore_count) = (self.operators.get_admin(Party::Leader), 0);
        loop {
            let source = *self.recorder.published_version.borrow();
            let due_version = Version(source.0 + u64::from(round_count.get()));
            tokio::select! {
                () = wait_until(&self.recorder.published_version, |version| *version >= due_version) => {}
                () = wait_until(is_load_complete, |is_complete| *is_complete) => return Ok(restore_count),
            }
            let rows = retry_request(|| leader.download_model(source)).await?;
            let (change_count, parameters) = &mut *self.state.lock().await;
            let (sequence_number, settings) = (*change_count, &parameters.learning);
            let is_restored = |index| (u64::from(index) + restore_count).is_multiple_of(ROW_STRIDE);
            let keeps_counts = settings.rule == Rule::BuiltIn && settings.noise.is_none() && restore_count % 2 == 0;
            let rescaling = keeps_counts.then(|| Rescaling::from_settings(settings));
            let get_row = |index| rows.get(index as usize).copied().filter(|_| is_restored(index));
            let restore =
                leader.with_geometry(parameters.get_geometry())?.prepare_rescaled_restore(rescaling, get_row)?;
            self.complete_change(sequence_number, |admin| admin.approve_restore(sequence_number, &restore)).await?;
            (*change_count, restore_count) = (sequence_number + 1, restore_count + 1);
        }
    }

    /// Returns once each of the scenario's growths is published.
    pub async fn run_growths(&self) -> Result<()> {
        let upload_count = self.scenario.get_upload_count() as f64;
        for (index, change) in self.scenario.catalog_changes.iter().enumerate() {
            wait_until(&self.recorder.acked_count, |count| *count as f64 / upload_count >= change.at_progress).await;
            let (change_count, parameters) = &mut *self.state.lock().await;
            let changed = parameters.grow_catalog(change.catalog_rows, None);
            let approval = Approval { sequence_number: *change_count, change: CosignedChange::SetParameters(changed) };
            let result = self.complete_change(*change_count, |admin| admin.approve_change(approval.clone())).await;
            result.with_context(|| format!("catalog_changes[{index}] failed"))?;
            (*change_count, *parameters) = (*change_count + 1, parameters.apply_changes(Some(changed)));
            let head = retry_request(|| self.operators.get_admin(Party::Leader).get_head()).await?;
            self.recorder.growths.send_replace((index + 1, head.context("no version is published")?.record.version));
        }
        Ok(())
    }

    /// Returns once both operators have published the change `sequence_number`. It repeats `approve` if a fault has erased
    /// an approval or its rows, and fails if an operator that answers refuses it for half of [`PROGRESS_TIMEOUT`].
    async fn complete_change<F: Future<Output = Result<()>>>(
        &self,
        sequence_number: u64,
        approve: impl Fn(&'a Admin) -> F,
    ) -> Result<()> {
        let complete = async |admin: &'a Admin| {
            let mut first_refusal_time = None;
            loop {
                let result = match admin.get_ledger_status().await {
                    Ok(status) if status.changes.is_published(sequence_number) => return Ok(()),
                    Ok(status) if status.changes.lacks_approval(sequence_number) => {
                        approve(admin).await.or_else(|error| if status.refusal.is_some() { Ok(()) } else { Err(error) })
                    }
                    _ => Ok(()),
                };
                first_refusal_time = result.is_err().then(|| first_refusal_time.unwrap_or_else(Instant::now));
                if first_refusal_time.is_some_and(|time| time.elapsed() >= PROGRESS_TIMEOUT / 2) {
                    return result;
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        try_join_all(PARTIES.map(|party| complete(self.operators.get_admin(party)))).await.map(drop)
    }
}
