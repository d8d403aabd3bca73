//! Keeps a coordinator's readiness and metrics current.

use std::time::Duration;

use anyhow::Result;
use duet_ledger::EPOCHS_PER_HOUR;
use duet_protocol::Day;

use super::Coordinator;
use crate::Monitor;
use crate::monitor::CoordinatorMetrics;

const MONITOR_INTERVAL: Duration = Duration::from_millis(250);

impl Coordinator {
    pub(super) async fn update_monitor(&self, monitor: &Monitor) -> Result<()> {
        let metrics = CoordinatorMetrics::new(monitor);
        loop {
            monitor.set_ready(self.replica.get_status().is_ready() && self.listings.is_complete());
            self.record_sealed_rounds();
            metrics.observed_rounds_per_epoch.set(self.epoch_meter.lock().get_estimate().unwrap_or_default());
            let today = Day::from_unix_time(self.leadership.clock.get_unix_time());
            self.read_chain(|chain| {
                metrics.rounds_per_epoch.set(chain.get_parameters().learning.rounds_per_epoch.into());
                let day_count = count_undeleted_days(today, self.secret.get_first_expiry(), chain.get_epoch());
                metrics.undeleted_key_age_seconds.set(i64::from(day_count) * 24 * 3600);
                metrics.ledger_height.set(chain.get_height() as i64);
                metrics.published_version.set(chain.get_next_version().0 as i64 - 1);
                metrics.open_round.set(chain.get_open_round().0 as i64);
                metrics.open_round_uploads.set(chain.get_open_upload_count().into());
                metrics.set_quality(&chain.compute_quality_trend());
            });
            let term = self.term.borrow().clone();
            if let Some(term) = &term {
                let mut throughput = term.throughput.lock();
                self.read_chain(|chain| throughput.record_sample(term.get_time(), chain));
            }
            let status = term.map(|term| term.get_ledger_status());
            let status = status.as_ref();
            metrics.is_primary.set(status.is_some().into());
            metrics.is_impaired.set(self.leadership.list_impairments().contains_key(&self.leadership.address).into());
            metrics.live_workers.set(status.map_or(0, |status| status.workers.len() as i64));
            metrics.set_faults(status.map_or(&[], |status| &status.workers));
            metrics.backlog_uploads.set(status.map_or(0, |status| status.progress.backlog_upload_count as i64));
            metrics
                .underreplicated_blobs
                .set(status.map_or(0, |status| status.progress.underreplicated_blob_count as i64));
            metrics.unavailable_blobs.set(status.map_or(0, |status| status.progress.unavailable_blob_count as i64));
            metrics.has_disagreement.set(status.is_some_and(|status| status.progress.has_disagreement).into());
            metrics.is_peer_reachable.set(status.is_some_and(|status| status.peer.is_some()).into());
            metrics.is_accepting_uploads.set(status.is_some_and(|status| status.refusal.is_none()).into());
            metrics.is_paused.set(status.is_some_and(|status| status.is_paused).into());
            tokio::time::sleep(MONITOR_INTERVAL).await;
        }
    }

    /// A round that is published within [`MONITOR_INTERVAL`] may be missed, which only lengthens the measurement.
    fn record_sealed_rounds(&self) {
        let (rounds_per_epoch, rounds) = self.read_chain(|chain| {
            let (meter, sealed) = (self.epoch_meter.lock(), chain.get_batches().range(..chain.get_open_round()));
            let new =
                sealed.filter(|(round, _)| meter.is_new(**round)).map(|(round, batches)| (*round, batches.clone()));
            (chain.get_parameters().learning.rounds_per_epoch, Vec::from_iter(new))
        });
        for (round, batches) in rounds {
            let devices = batches.iter().flat_map(|batch| &batch.uploads).map(|(_, device)| *device);
            self.epoch_meter.lock().record_round(round, rounds_per_epoch, devices);
        }
    }
}

/// Returns the days since the expiry of the oldest HPKE key that a root secret with `first_expiry` derives. A secret that
/// was never rewritten derives keys from before the deployment, whose age is the ledger's `epoch`.
fn count_undeleted_days(today: Day, first_expiry: Day, epoch: u64) -> u16 {
    today.0.saturating_sub(first_expiry.0).min((epoch / EPOCHS_PER_HOUR / 24).try_into().unwrap_or(u16::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undeleted_keys_are_as_old_as_the_last_deletion_or_the_deployment() {
        let count_days = |first_expiry| count_undeleted_days(Day(20_000), Day(first_expiry), 30 * 24 * EPOCHS_PER_HOUR);
        assert_eq!([0, 19_993, 20_001].map(count_days), [30, 7, 0]);
    }
}
