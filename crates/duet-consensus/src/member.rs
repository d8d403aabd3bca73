//! A member that takes part in Raft: openraft on one store, with the restart rule's limits on its votes.

use std::{
    mem,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use anyhow::{Context, Result, ensure};
use openraft::{
    Config, SnapshotPolicy,
    async_runtime::WatchReceiver,
    raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest},
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{
    application::Application,
    blocking::spawn_blocking,
    network::{
        AppendEntries, AppendReply, BULK_TIMEOUT, Network, RequestVote, SnapshotChunk, TransferLeadership, VoteReply,
    },
    storage::{Applier, Snapshot, Store},
    types::{Encoded, LogId, Metrics, NO_NODE, NodeId, Raft, Vote},
};

pub(crate) const HEARTBEAT_INTERVAL_MS: u64 = 100;
/// A follower campaigns once the primary's lease (the end of this range) and a timeout from this range have passed:
/// after 1.2 to 1.6 s of silence, which is 12 missed heartbeats.
pub(crate) const ELECTION_TIMEOUT_MS: Range<u64> = 400..800;

pub(crate) struct Member {
    pub(crate) raft: Raft,
    pub(crate) store: Store,
    /// The member votes for no older log, not even its own. It is cleared once the member's log is as new.
    log_floor: Mutex<Option<LogId>>,
    /// The term that this member has given up. openraft may never learn of the successor, if the disk hangs.
    pub(crate) resigned_term: Mutex<Option<u64>>,
    /// The bytes applied since the last snapshot.
    pub(crate) uncompacted_bytes: Arc<AtomicUsize>,
    /// Whether the group has replaced an entry that this member has applied, as after a restore of all other members.
    pub(crate) has_diverged: AtomicBool,
    incoming_snapshot: Mutex<Vec<u8>>,
    applier_dropped: Mutex<Option<oneshot::Receiver<()>>>,
}

impl Member {
    pub(crate) async fn start(
        store: Store,
        network: Network,
        application: Arc<dyn Application>,
        log_floor: Option<LogId>,
    ) -> Result<Self> {
        let config = Config {
            heartbeat_interval: HEARTBEAT_INTERVAL_MS,
            election_timeout_min: ELECTION_TIMEOUT_MS.start,
            election_timeout_max: ELECTION_TIMEOUT_MS.end,
            enable_pre_vote: Some(true),
            backoff: Some("20ms 40ms 80ms ...250ms".to_owned()),
            // openraft may cancel a transfer after this time, and the default is 200 ms.
            install_snapshot_timeout: BULK_TIMEOUT.as_millis() as u64,
            // The monitor allows elections once the log has reached its floor.
            enable_elect: false,
            enable_leader_restore: Some(false),
            // Refills a follower that was restored from an old copy. The restart rule makes this safe.
            allow_log_reversion: Some(true),
            // The monitor compacts by size, whereas openraft would count entries.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            // Heartbeats continue while the application is busy.
            enable_unbounded_state_machine_buffer: Some(true),
            ..Config::default()
        };
        let mut applier = Applier::new(application, store.snapshot.clone());
        let uncompacted_bytes = applier.share_uncompacted_bytes();
        let applier_dropped = Mutex::new(Some(applier.watch_drop()));
        let raft = Raft::new(store.identity.node_id, Arc::new(config.validate()?), network, store.log.clone(), applier)
            .await?;
        if store.identity.slot.count == 1 {
            raft.trigger().elect(false).await?;
        }
        let (log_floor, incoming_snapshot) = (Mutex::new(log_floor), Mutex::default());
        Ok(Self {
            raft,
            store,
            log_floor,
            resigned_term: Mutex::default(),
            uncompacted_bytes,
            has_diverged: AtomicBool::new(false),
            incoming_snapshot,
            applier_dropped,
        })
    }

    /// Stops openraft. When this returns, the application no longer changes.
    pub(crate) async fn stop(&self) {
        if let Err(error) = self.raft.shutdown().await {
            tracing::warn!(%error, "openraft did not stop cleanly");
        }
        let applier_dropped = self.applier_dropped.lock().take();
        if let Some(applier_dropped) = applier_dropped {
            let _ = applier_dropped.await;
        }
    }

    pub(crate) fn get_metrics(&self) -> Metrics {
        self.raft.metrics().borrow_watched().clone()
    }

    pub(crate) fn get_log_floor(&self) -> Option<LogId> {
        let mut log_floor = self.log_floor.lock();
        log_floor.take_if(|floor| self.store.get_last_log_id() >= Some(*floor));
        *log_floor
    }

    /// Lowers the floor to the newest log of all members. The log that set it may have been lost since.
    pub(crate) fn lower_log_floor(&self, newest_log_id: Option<LogId>) {
        let mut log_floor = self.log_floor.lock();
        *log_floor = newest_log_id.min(*log_floor);
    }

    /// Gives up the votes of all terms up to `term`, unless the member follows a live primary.
    pub(crate) async fn raise_term(&self, term: u64) -> Result<()> {
        let newest_possible_log_id = LogId::new_term_index(term - 1, u64::MAX);
        self.raft.vote(VoteRequest::new(Vote::new(term, NO_NODE), Some(newest_possible_log_id))).await?;
        Ok(())
    }

    /// Fails once a primary's `log_ids` have contradicted a commit. openraft would confirm entries that it cannot apply.
    fn check_history(&self, vote: Vote, mut log_ids: impl Iterator<Item = LogId>) -> Result<()> {
        let has_conflict = log_ids.any(|log_id| self.store.log.contradicts_commit(vote.leader_id.term, log_id));
        let had_diverged = self.has_diverged.fetch_or(has_conflict, Ordering::Relaxed);
        ensure!(!has_conflict && !had_diverged, "this member has committed entries that the primary's log contradicts");
        Ok(())
    }

    pub(crate) async fn handle_append(&self, request: AppendEntries) -> Result<AppendReply> {
        let entry_ids = request.entries.0.iter().map(|entry| entry.log_id);
        self.check_history(request.vote.0, request.previous_log_id.0.into_iter().chain(entry_ids))?;
        let request = AppendEntriesRequest {
            vote: request.vote.0,
            prev_log_id: request.previous_log_id.0,
            entries: request.entries.0,
            leader_commit: request.committed.0,
        };
        Ok(self.raft.append_entries(request).await?.into())
    }

    pub(crate) async fn handle_vote(&self, request: RequestVote) -> Result<VoteReply> {
        let RequestVote { is_pre_vote, vote: Encoded(vote), last_log_id: Encoded(last_log_id), transfer_from, .. } =
            request;
        ensure!(last_log_id >= self.get_log_floor(), "the candidate's log is older than one that a peer has reported");
        let request = VoteRequest { vote, last_log_id, leadership_transfer_from: transfer_from.0 };
        let response = if is_pre_vote { self.raft.pre_vote(request).await? } else { self.raft.vote(request).await? };
        Ok(VoteReply {
            is_granted: response.vote_granted,
            vote: Encoded(response.vote),
            last_log_id: Encoded(response.last_log_id),
        })
    }

    /// Gives up `term`, and asks the voter at `address_index` to campaign, or else the voter with the longest log.
    pub(crate) async fn transfer_leadership(&self, term: u64, address_index: Option<usize>) -> Result<()> {
        let metrics = self.get_metrics();
        let membership = metrics.membership_config.membership();
        let is_candidate = |id: &NodeId| {
            *id != metrics.id && address_index.is_none_or(|index| membership.get_node(id) == Some(&index))
        };
        let get_matched = |id: &NodeId| metrics.replication.as_ref().and_then(|replication| *replication.get(id)?);
        let successor = membership.voter_ids().filter(is_candidate).max_by_key(get_matched);
        let successor = successor.context("no such voter can succeed the primary")?;
        *self.resigned_term.lock() = Some(term);
        Ok(self.raft.trigger().transfer_leader(successor).await?)
    }

    pub(crate) async fn handle_transfer(&self, request: TransferLeadership) -> Result<()> {
        // openraft would campaign although the monitor has disabled elections.
        ensure!(self.get_log_floor().is_none(), "this member's log is older than one that a peer has reported");
        let request = TransferLeaderRequest::new(request.vote.0, request.successor, request.last_log_id.0);
        Ok(self.raft.handle_transfer_leader(request).await??)
    }

    /// Collects chunks in order. If two transfers interleave, the checksum fails and the sender starts again.
    pub(crate) async fn handle_snapshot_chunk(&self, chunk: SnapshotChunk) -> Result<Encoded<Option<Vote>>> {
        let record = {
            let mut received = self.incoming_snapshot.lock();
            if chunk.offset == 0 {
                received.clear();
            }
            ensure!(
                chunk.offset == received.len(),
                "the chunk's offset is {}, expected {}",
                chunk.offset,
                received.len()
            );
            received.extend_from_slice(&chunk.bytes);
            if !chunk.is_last {
                return Ok(Encoded(None));
            }
            mem::take(&mut *received)
        };
        let snapshot = spawn_blocking(move || Snapshot::parse(record)).await??;
        self.check_history(chunk.vote.0, snapshot.meta.last_log_id.into_iter())?;
        let response = self.raft.install_full_snapshot(chunk.vote.0, snapshot.into_raft_snapshot()).await?;
        Ok(Encoded(Some(response.vote)))
    }
}
