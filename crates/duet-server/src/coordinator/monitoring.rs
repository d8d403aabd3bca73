//! Keeps a coordinator's readiness and metrics current.

use std::time::Duration;

use anyhow::Result;

use super::Coordinator;
use crate::Monitor;
use crate::monitor::CoordinatorMetrics;

const MONITOR_INTERVAL: Duration = Duration::from_millis(250);

impl Coordinator {
    pub(super) async fn update_monitor(&self, monitor: &Monitor) -> Result<()> {
        let metrics = CoordinatorMetrics::new(monitor);
        loop {
            monitor.set_ready(self.replica.get_status().is_ready());
            self.read_chain(|chain| {
                metrics.ledger_height.set(chain.get_height() as i64);
                metrics.published_version.set(chain.get_next_version().0 as i64 - 1);
                metrics.open_round.set(chain.get_open_round().0 as i64);
                metrics.open_round_uploads.set(chain.get_open_upload_count().into());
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
}
