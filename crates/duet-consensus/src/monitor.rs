//! Reacts to openraft's metrics: publishes whether the member serves, switches its timers, and compacts its log.

use std::{convert::Infallible, mem, sync::atomic::Ordering, time::Duration};

use anyhow::{Result, bail};
use openraft::{Instant as _, ServerState, async_runtime::WatchReceiver};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{
    member::{ELECTION_TIMEOUT_MS, HEARTBEAT_INTERVAL_MS, Member},
    options::get_majority,
    types::{LogId, Metrics},
};

/// A primary stops serving when no quorum has answered for this long: by then every follower has campaigned.
pub(crate) const QUORUM_TIMEOUT: Duration = Duration::from_millis(2 * ELECTION_TIMEOUT_MS.end);
/// A primary without a quorum resigns after this long. The followers that its messages still reach would otherwise never
/// vote for another. openraft's own switch for this acts after one missed lease, which a busy machine can cause.
const RESIGNATION_DELAY: Duration = QUORUM_TIMEOUT.saturating_mul(2);
/// The monitor runs at least this often, because the loss of a quorum is no event.
const MONITOR_INTERVAL: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS);

/// Runs until openraft fails.
pub(crate) async fn run_monitor(
    member: &Member,
    primary_term: &watch::Sender<Option<u64>>,
    compaction_threshold_bytes: usize,
) -> Result<Infallible> {
    let mut changes = member.raft.metrics();
    let mut monitor = Monitor { member, compaction_threshold_bytes, elected_at: None, previous_snapshot: None };
    loop {
        let metrics = member.get_metrics();
        metrics.running_state.clone()?;
        let term = monitor.is_serving(&metrics).then_some(metrics.current_term);
        primary_term.send_if_modified(|current| mem::replace(current, term) != term);
        monitor.resign_without_quorum(&metrics).await;
        monitor.switch_timers(&metrics);
        monitor.compact_log(&metrics).await?;
        if let Ok(Err(_)) = timeout(MONITOR_INTERVAL, changes.changed()).await {
            member.get_metrics().running_state?;
            bail!("openraft has stopped");
        }
    }
}

struct Monitor<'a> {
    member: &'a Member,
    compaction_threshold_bytes: usize,
    /// Set while the member is openraft's leader, from the end of its election.
    elected_at: Option<Instant>,
    previous_snapshot: Option<LogId>,
}

impl Monitor<'_> {
    fn is_serving(&self, metrics: &Metrics) -> bool {
        let member_count = self.member.store.identity.slot.count;
        let has_quorum =
            member_count == 1 || metrics.last_quorum_acked.is_some_and(|time| time.elapsed() < QUORUM_TIMEOUT);
        // A recreated group starts with one voter. With a majority of the addresses, the old group cannot also serve.
        let voter_counts = metrics.committed_membership_config.get_joint_config().iter().map(|voters| voters.len());
        metrics.state == ServerState::Leader
            && metrics.last_applied.is_some_and(|log_id| log_id.leader_id.term == metrics.current_term)
            && has_quorum
            && !self.has_resigned(metrics)
            && voter_counts.min() >= Some(get_majority(member_count))
    }

    async fn resign_without_quorum(&mut self, metrics: &Metrics) {
        // After an election on slow disks, the followers may still be writing their votes.
        let is_leading = metrics.state == ServerState::Leader && !self.member.store.log.is_election_syncing();
        self.elected_at = is_leading.then(|| self.elected_at.unwrap_or_else(Instant::now));
        let Some(elected_at) = self.elected_at else { return };
        let time_without_quorum = metrics.last_quorum_acked.map_or(elected_at.elapsed(), |time| time.elapsed());
        // The transfer fails in a group with one voter, which needs no quorum.
        if time_without_quorum >= RESIGNATION_DELAY
            && !self.has_resigned(metrics)
            && self.member.transfer_leadership(metrics.current_term, None).await.is_ok()
        {
            tracing::warn!("transferring the leadership, because no quorum answers");
        }
    }

    fn has_resigned(&self, metrics: &Metrics) -> bool {
        *self.member.resigned_term.lock() == Some(metrics.current_term)
    }

    /// Each switch is set only when it changes, because setting it publishes metrics and so wakes the monitor.
    fn switch_timers(&self, metrics: &Metrics) {
        let switches = self.member.raft.runtime_config();
        // On slow disks, an election that timed out as usual would always be interrupted by the next one.
        let may_campaign = self.member.get_log_floor().is_none() && !self.member.store.log.is_election_syncing();
        if switches.is_elect_enabled() != may_campaign {
            switches.elect(may_campaign);
        }
        let sends_heartbeats = !self.has_resigned(metrics);
        if switches.is_heartbeat_enabled() != sends_heartbeats {
            switches.heartbeat(sends_heartbeats);
        }
    }

    async fn compact_log(&mut self, metrics: &Metrics) -> Result<()> {
        let Member { raft, store, uncompacted_bytes, .. } = self.member;
        // Snapshots at most double the bytes written.
        let threshold_bytes = self.compaction_threshold_bytes.max(store.snapshot.get_size_bytes());
        if uncompacted_bytes.load(Ordering::Relaxed) >= threshold_bytes {
            uncompacted_bytes.store(0, Ordering::Relaxed);
            raft.trigger().snapshot().await?;
        }
        // The entries since the previous snapshot stay, so that a follower that lags a little needs no snapshot.
        if metrics.snapshot != self.previous_snapshot
            && let Some(log_id) = mem::replace(&mut self.previous_snapshot, metrics.snapshot)
        {
            raft.trigger().purge_log(log_id.index).await?;
        }
        Ok(())
    }
}
