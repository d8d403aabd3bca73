//! The Raft log: all retained entries in memory, and a thread that makes changes durable in batches.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt::Debug,
    io, iter, mem,
    ops::{Bound, Range, RangeBounds},
    sync::Arc,
    time::Duration,
};

use openraft::{
    EntryPayload, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;
use redb::Database;
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use super::database::{self, Contents, Write};
use crate::{
    blocking::{spawn_thread, wait_for_simulated_sync},
    types::{Entry, LogId, Membership, NO_NODE, Types, Vote, get_command_bytes},
};

/// A replication request ends with the entry that reaches this size: about 40 ms at 100 MB/s.
const REPLICATION_BATCH_BYTES: usize = 4 << 20;

/// The length of an election in syncs. Each side writes the vote twice before the first acknowledgement. The rest is random,
/// so that the candidates of a split vote do not campaign together again.
const ELECTION_SYNC_COUNT: Range<f64> = 4.0..8.0;
/// A longer sync counts as this long, so that a disk that has hung delays the next election by at most 2 minutes.
const MAX_ELECTION_SYNC_DURATION: Duration = Duration::from_secs(15);
/// The first longer sync of a vote since the latest commit counts as this long, because it may be a single stall. That delays
/// the next election by at most 8 s, and costs a disk that stays slow at most one election.
const MAX_FIRST_SYNC_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Log {
    state: Arc<Mutex<State>>,
    syncs: Arc<Mutex<SyncTimes>>,
    requests: mpsc::UnboundedSender<Request>,
}

#[derive(Default)]
struct SyncTimes {
    /// When each unfinished sync was requested. They finish in this order.
    request_times: VecDeque<Instant>,
    latest_duration: Duration,
}

struct State {
    contents: Contents,
    /// The membership entries of `contents`, by index.
    memberships: BTreeMap<u64, (LogId, Membership)>,
    /// When the election of the latest vote times out. It is `None` during the write of that vote.
    election_deadline: Option<Instant>,
    /// The latest term in which a peer has granted its vote, and the longest time that one took for it.
    slowest_vote: (u64, Duration),
    /// Whether the write of a vote has exceeded [`MAX_FIRST_SYNC_DURATION`] since the latest commit.
    has_slow_vote: bool,
    /// The term of the latest vote, durable or not.
    latest_term: u64,
}

type Callback = Box<dyn FnOnce(io::Result<()>) + Send>;

enum Request {
    /// A write that becomes durable together with the next `Sync`.
    Write(Write),
    Sync(Callback),
    /// Like `Sync`, but closes the database before the callback.
    Close(Callback),
}

impl Log {
    pub(super) fn start(database: Database, mut contents: Contents) -> io::Result<Self> {
        let (requests, receiver) = mpsc::unbounded_channel();
        spawn_thread("raft-log", run_writer(database, receiver))?;
        let entries = mem::take(&mut contents.entries);
        let latest_term = contents.vote.map_or(0, |vote| vote.leader_id.term);
        let mut state = State {
            contents,
            memberships: BTreeMap::new(),
            election_deadline: Some(Instant::now()),
            slowest_vote: (0, Duration::ZERO),
            has_slow_vote: false,
            latest_term,
        };
        state.insert_entries(entries.into_values());
        Ok(Self { state: Arc::new(Mutex::new(state)), syncs: Arc::default(), requests })
    }

    pub(crate) fn get_vote(&self) -> Option<Vote> {
        self.state.lock().contents.vote
    }

    pub(crate) fn get_term(&self) -> u64 {
        self.get_vote().map_or(0, |vote| vote.leader_id.term)
    }

    /// Returns the term of the latest vote, durable or not.
    pub(crate) fn get_latest_term(&self) -> u64 {
        self.state.lock().latest_term
    }

    /// Whether the election of the latest vote may still be waiting for disks. It ends with the first commit of its term.
    pub(crate) fn is_election_syncing(&self) -> bool {
        let State { contents, election_deadline, latest_term, .. } = &*self.state.lock();
        let has_commit = contents.committed.is_some_and(|log_id| log_id.leader_id.term == *latest_term);
        election_deadline.is_none_or(|deadline| !has_commit && Instant::now() < deadline)
    }

    /// Gives the election of `term`, once it is won, time for a voter whose vote has taken `sync_duration`.
    pub(crate) fn extend_election(&self, term: u64, sync_duration: Duration) {
        let mut state = self.state.lock();
        state.slowest_vote = state.slowest_vote.max((term, sync_duration));
    }

    /// See [`Replica::get_write_latency`](crate::Replica::get_write_latency).
    pub(crate) fn get_write_latency(&self) -> Duration {
        let syncs = self.syncs.lock();
        syncs.request_times.front().map_or(Duration::ZERO, Instant::elapsed).max(syncs.latest_duration)
    }

    pub(super) fn get_last_log_id(&self) -> Option<LogId> {
        let contents = &self.state.lock().contents;
        contents.entries.values().next_back().map(|entry| entry.log_id).or(contents.purged)
    }

    /// Returns whether the primary of `term`, whose log has `log_id`, has another entry in place of a committed one.
    pub(crate) fn contradicts_commit(&self, term: u64, log_id: LogId) -> bool {
        let State { contents, latest_term, .. } = &*self.state.lock();
        let committed = contents.committed.max(contents.purged).filter(|committed| log_id.index <= committed.index);
        // The primary of an earlier term can have entries that were never committed.
        let Some(committed) = committed.filter(|_| term >= *latest_term) else { return false };
        // Between the installation of a snapshot and the purge, the log can still hold uncommitted entries.
        let is_retained = contents.entries.get(&committed.index).is_some_and(|entry| entry.log_id == committed);
        let own = contents.entries.get(&log_id.index).filter(|_| is_retained);
        own.map_or(log_id > committed, |entry| entry.log_id != log_id)
    }

    pub(super) fn get_last_membership(&self) -> Option<(LogId, Membership)> {
        self.state.lock().memberships.values().next_back().cloned()
    }

    /// Gives up the votes of all terms up to `term`. openraft must not be running on this log.
    pub(crate) async fn raise_term(&self, term: u64) -> io::Result<()> {
        if self.get_term() >= term {
            return Ok(());
        }
        self.clone().save_vote(&Vote::new(term, NO_NODE)).await
    }

    /// Makes all writes durable and releases the database. Later writes fail.
    pub(crate) async fn close(&self) -> io::Result<()> {
        self.wait_for(Request::Close).await
    }

    fn send(&self, request: Request) -> io::Result<()> {
        self.requests.send(request).map_err(|_| create_closed_error())
    }

    /// Sends a request that syncs, and measures the time until its `callback`.
    fn send_sync(&self, create_request: fn(Callback) -> Request, callback: Callback) -> io::Result<()> {
        let syncs = self.syncs.clone();
        syncs.lock().request_times.push_back(Instant::now());
        self.send(create_request(Box::new(move |result| {
            let mut times = syncs.lock();
            times.latest_duration = times.request_times.pop_front().map_or(Duration::ZERO, |time| time.elapsed());
            drop(times);
            callback(result);
        })))
    }

    async fn wait_for(&self, create_request: fn(Callback) -> Request) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.send_sync(create_request, Box::new(move |result| drop(sender.send(result))))?;
        receiver.await.map_err(|_| create_closed_error())?
    }
}

impl State {
    fn insert_entries(&mut self, entries: impl Iterator<Item = Entry>) {
        for entry in entries {
            if let EntryPayload::Membership(membership) = &entry.payload {
                self.memberships.insert(entry.log_id.index, (entry.log_id, membership.clone()));
            }
            self.contents.entries.insert(entry.log_id.index, entry);
        }
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        // `BTreeMap::range` panics if the end precedes the start.
        let state = self.state.lock();
        let entries = state.contents.entries.range((range.start_bound(), Bound::Unbounded));
        Ok(entries.take_while(|(index, _)| range.contains(index)).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut total_bytes = 0;
        entries.retain(|entry| {
            let has_capacity = total_bytes < REPLICATION_BATCH_BYTES;
            total_bytes += get_command_bytes(entry);
            has_capacity
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_purged_log_id = self.state.lock().contents.purged;
        Ok(LogState { last_purged_log_id, last_log_id: self.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let started_at = Instant::now();
        {
            let mut state = self.state.lock();
            (state.election_deadline, state.latest_term) = (None, vote.leader_id.term);
        }
        self.send(Request::Write(Write::Vote(*vote)))?;
        self.wait_for(Request::Sync).await?;
        // Only a durable vote is reported to peers.
        let mut state = self.state.lock();
        state.contents.vote = Some(*vote);
        let (term, peer_duration) = state.slowest_vote;
        let peer_duration = if term == vote.leader_id.term { peer_duration } else { Duration::ZERO };
        let sync_duration = started_at.elapsed();
        let own_duration = if state.has_slow_vote { sync_duration } else { sync_duration.min(MAX_FIRST_SYNC_DURATION) };
        state.has_slow_vote |= sync_duration > MAX_FIRST_SYNC_DURATION;
        state.election_deadline = Some(draw_election_deadline(own_duration.max(peer_duration)));
        Ok(())
    }

    /// This costs no sync. After a crash the state may be older until the next commit, which every read barrier awaits.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let mut state = self.state.lock();
        (state.contents.committed, state.has_slow_vote) = (committed, false);
        self.send(Request::Write(Write::Committed(committed)))
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.state.lock().contents.committed)
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        self.state.lock().insert_entries(entries.iter().cloned());
        self.send(Request::Write(Write::Append(entries)))?;
        self.send_sync(Request::Sync, Box::new(move |result| callback.io_completed(result)))
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let first_index = last_log_id.map_or(0, |log_id| log_id.index + 1);
        {
            let mut state = self.state.lock();
            state.contents.entries.split_off(&first_index);
            state.memberships.split_off(&first_index);
        }
        self.send(Request::Write(Write::Truncate(first_index)))?;
        // A snapshot may be installed next, and must not reach the disk while conflicting entries remain there.
        self.wait_for(Request::Sync).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let mut state = self.state.lock();
        state.contents.purged = Some(log_id);
        state.contents.entries = state.contents.entries.split_off(&(log_id.index + 1));
        state.memberships = state.memberships.split_off(&(log_id.index + 1));
        self.send(Request::Write(Write::Purge(log_id)))
    }
}

fn draw_election_deadline(sync_duration: Duration) -> Instant {
    Instant::now() + sync_duration.min(MAX_ELECTION_SYNC_DURATION).mul_f64(rand::random_range(ELECTION_SYNC_COUNT))
}

/// Commits all queued writes in one transaction whenever one of them is awaited. It stops at the first error.
async fn run_writer(database: Database, mut requests: mpsc::UnboundedReceiver<Request>) {
    let mut writes = Vec::new();
    while let Some(first_request) = requests.recv().await {
        let (mut callbacks, mut is_closing) = (Vec::new(), false);
        for request in iter::once(first_request).chain(iter::from_fn(|| requests.try_recv().ok())) {
            is_closing |= matches!(request, Request::Close(_));
            match request {
                Request::Write(write) => writes.push(write),
                Request::Sync(callback) | Request::Close(callback) => callbacks.push(callback),
            }
        }
        if callbacks.is_empty() {
            continue;
        }
        let result = if writes.is_empty() { Ok(()) } else { commit_writes(&database, mem::take(&mut writes)).await };
        if is_closing || result.is_err() {
            return report_result(callbacks, &result.and(database.close().map_err(Into::into)));
        }
        report_result(callbacks, &result);
    }
}

async fn commit_writes(database: &Database, writes: Vec<Write>) -> anyhow::Result<()> {
    wait_for_simulated_sync().await?;
    database::commit(database, writes)
}

fn report_result(callbacks: Vec<Callback>, result: &anyhow::Result<()>) {
    for callback in callbacks {
        callback(
            result.as_ref().copied().map_err(|error| io::Error::other(format!("cannot write the log: {error:#}"))),
        );
    }
}

fn create_closed_error() -> io::Error {
    io::Error::other("the log is closed, or an earlier write has failed")
}
