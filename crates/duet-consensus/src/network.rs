//! Raft's messages, and the side that sends them.

use std::{
    collections::HashMap,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use duet_transport::{Client, Method, Padding, Role, RpcError, Side};
use openraft::{
    RaftNetworkFactory,
    alias::SnapshotOf,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{RPCOption, v2::RaftNetworkV2},
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    addresses::{AddressEntry, AddressTable},
    report::GetReport,
    storage::{Snapshot, Store},
    types::{Encoded, Entry, GroupId, LogId, NodeId, Types, Vote},
};

/// A vote is discarded unless the voter has reached its term this long after the request. That bounds how long a candidate
/// can add voters to a forgotten vote.
pub(crate) const VOTE_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a candidate asks a voter that has not answered for its term.
const TERM_POLL_INTERVAL: Duration = Duration::from_millis(400);
/// No heartbeat is sent while one is unanswered, and an answer later than this no longer renews the primary's lease.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// Heartbeats are padded once a member has confirmed no entries for this long, so that they stop on a link that passes
/// no entries because it drops large packets.
const PADDING_DELAY: Duration = Duration::from_millis(500);
/// Covers the largest command at 1 MB/s. Pings detect a dead peer much sooner.
pub(crate) const BULK_TIMEOUT: Duration = Duration::from_secs(300);
/// Replication requests share the connection, and wait behind at most this much of a snapshot.
const SNAPSHOT_CHUNK_BYTES: usize = 4 << 20;

/// Implements [`Method`] for a request between the coordinators of one operator.
macro_rules! define_method {
    ($request:ident, $response:ty, is_bulk = $is_bulk:expr) => {
        impl duet_transport::Method for $request {
            const NAME: &'static str = concat!("raft/", stringify!($request));
            const SERVER: duet_transport::Role = duet_transport::Role::Coordinator;
            const CALLERS: &'static [(duet_transport::Side, duet_transport::Role)] =
                &[(duet_transport::Side::Own, Self::SERVER)];
            const IS_BULK: bool = $is_bulk;
            type Response = $response;
        }
    };
}
pub(crate) use define_method;

/// The member that a request is for. Another disk at the same address refuses the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Recipient {
    pub(crate) group: GroupId,
    pub(crate) node_id: NodeId,
}

/// The form in which each of Raft's requests is sent.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Envelope<M> {
    pub(crate) recipient: Recipient,
    /// The sender's table.
    pub(crate) addresses: Vec<AddressEntry>,
    pub(crate) request: M,
}

impl<M: Method> Method for Envelope<M> {
    const NAME: &'static str = M::NAME;
    const SERVER: Role = M::SERVER;
    const CALLERS: &'static [(Side, Role)] = M::CALLERS;
    const IS_BULK: bool = M::IS_BULK;
    type Response = M::Response;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AppendEntries {
    pub(crate) vote: Encoded<Vote>,
    pub(crate) previous_log_id: Encoded<Option<LogId>>,
    pub(crate) entries: Encoded<Vec<Entry>>,
    pub(crate) committed: Encoded<Option<LogId>>,
}

/// An [`AppendEntries`] without entries. It uses the control connection.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Heartbeat(pub(crate) AppendEntries, pub(crate) Padding);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum AppendReply {
    Matched(Encoded<Option<LogId>>),
    Conflict { log_id: Encoded<LogId>, hint: Encoded<Option<Vec<LogId>>> },
    HigherVote(Encoded<Vote>),
}

impl From<AppendResult<Types>> for AppendReply {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(Encoded(log_id)),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id: Encoded(log_id), hint: Encoded(hint.map(|hint| hint.log_ids)) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(Encoded(vote)),
        }
    }
}

impl From<AppendReply> for AppendResult<Types> {
    fn from(reply: AppendReply) -> Self {
        match reply {
            AppendReply::Matched(log_id) => Ok(log_id.0),
            AppendReply::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id: log_id.0, hint: hint.0.map(ConflictHint::new) })
            }
            AppendReply::HigherVote(vote) => Err(AppendError::HigherVote(vote.0)),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RequestVote {
    pub(crate) is_pre_vote: bool,
    pub(crate) vote: Encoded<Vote>,
    pub(crate) last_log_id: Encoded<Option<LogId>>,
    /// The vote of the primary that has asked the candidate to succeed it.
    pub(crate) transfer_from: Encoded<Option<Vote>>,
}

/// Ends the lease of the primary with `vote`, and asks `successor` to campaign once it has stored `last_log_id`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct TransferLeadership {
    pub(crate) vote: Encoded<Vote>,
    pub(crate) successor: NodeId,
    pub(crate) last_log_id: Encoded<Option<LogId>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteReply {
    pub(crate) is_granted: bool,
    pub(crate) vote: Encoded<Vote>,
    pub(crate) last_log_id: Encoded<Option<LogId>>,
}

/// A part of a snapshot's record. The reply to the last part is the recipient's vote after the installation.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotChunk {
    pub(crate) vote: Encoded<Vote>,
    pub(crate) offset: usize,
    pub(crate) is_last: bool,
    pub(crate) bytes: Vec<u8>,
}

define_method!(AppendEntries, AppendReply, is_bulk = true);
define_method!(Heartbeat, AppendReply, is_bulk = false);
define_method!(RequestVote, VoteReply, is_bulk = false);
define_method!(TransferLeadership, (), is_bulk = false);
define_method!(SnapshotChunk, Encoded<Option<Vote>>, is_bulk = true);

pub(crate) struct Network {
    pub(crate) client: Client,
    pub(crate) addresses: Arc<AddressTable>,
    pub(crate) store: Store,
    /// openraft uses several [`Peer`]s for one member, which share its entry.
    pub(crate) append_times: HashMap<NodeId, AppendTime>,
}

/// The start of the first [`AppendEntries`] to a member since its last reply to one.
type AppendTime = Arc<Mutex<Option<Instant>>>;

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    async fn new_client(&mut self, node_id: NodeId, address_index: &usize) -> Peer {
        let recipient = Recipient { group: self.store.identity.group, node_id };
        let append_time = self.append_times.entry(node_id).or_default().clone();
        Peer {
            client: self.client.clone(),
            store: self.store.clone(),
            addresses: self.addresses.clone(),
            address_index: *address_index,
            recipient,
            append_time,
        }
    }
}

pub(crate) struct Peer {
    client: Client,
    addresses: Arc<AddressTable>,
    address_index: usize,
    /// The sender's store.
    store: Store,
    recipient: Recipient,
    append_time: AppendTime,
}

impl Peer {
    async fn call<M: Method>(&self, request: M, timeout: Duration) -> Result<M::Response, Unreachable<Types>> {
        let (started_at, addresses) = (Instant::now(), self.addresses.list_entries());
        if !self.addresses.is_claim_in(&addresses) {
            return Err(Unreachable::new(&RpcError::NotSent("another coordinator has replaced this one".to_owned())));
        }
        let address = addresses[self.address_index].address.clone();
        let request = Envelope { recipient: self.recipient, addresses, request };
        let response = match self.client.call(Side::Own, &address, request, timeout).await {
            // A paused process finds the response before it notices the timeout.
            Ok(_) if started_at.elapsed() > timeout => Err(RpcError::NoAnswer(format!("{} timed out", M::NAME))),
            result => result,
        };
        response.map_err(|error| Unreachable::new(&error))
    }

    async fn request_vote(
        &self,
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let (vote, last_log_id) = (Encoded(request.vote), Encoded(request.last_log_id));
        let request =
            RequestVote { is_pre_vote, vote, last_log_id, transfer_from: Encoded(request.leadership_transfer_from) };
        let (term, started_at) = (request.vote.0.leader_id.term, Instant::now());
        let deadline = started_at + VOTE_TIMEOUT;
        // A voter syncs its vote before it answers, which may take longer than `VOTE_TIMEOUT`.
        let mut call = pin!(self.call(request, if is_pre_vote { VOTE_TIMEOUT } else { BULK_TIMEOUT }));
        let reply = tokio::select! {
            reply = &mut call => Some(reply?).filter(|_| Instant::now() <= deadline),
            has_reached_term = self.wait_for_term(term, deadline), if !is_pre_vote => {
                if has_reached_term { Some(call.await?) } else { None }
            }
        };
        let reply = reply.ok_or_else(|| Unreachable::new(&RpcError::NoAnswer("the vote timed out".to_owned())))?;
        if reply.is_granted && !is_pre_vote {
            self.store.log.extend_election(term, started_at.elapsed());
        }
        Ok(VoteResponse::new(reply.vote.0, reply.last_log_id.0, reply.is_granted))
    }

    /// Returns whether the member reports `term` or a later one, durable or not, before `deadline`.
    async fn wait_for_term(&self, term: u64, deadline: Instant) -> bool {
        while Instant::now() < deadline {
            sleep(TERM_POLL_INTERVAL).await;
            let request = GetReport::new(&self.addresses, self.address_index, None);
            let reply = request.send(&self.client, &self.addresses.get_address(self.address_index)).await;
            if reply.and_then(|reply| reply.report.store).is_some_and(|store| store.latest_term >= term) {
                return Instant::now() <= deadline;
            }
        }
        false
    }

    async fn send_snapshot(&self, vote: Vote, record: &[u8]) -> Result<Vote, Unreachable<Types>> {
        let mut reply = None;
        for (index, bytes) in record.chunks(SNAPSHOT_CHUNK_BYTES).enumerate() {
            let offset = index * SNAPSHOT_CHUNK_BYTES;
            let is_last = offset + bytes.len() == record.len();
            let chunk = SnapshotChunk { vote: Encoded(vote), offset, is_last, bytes: bytes.to_vec() };
            reply = self.call(chunk, BULK_TIMEOUT).await?.0;
        }
        reply.ok_or_else(|| Unreachable::new(&RpcError::Failed("the snapshot was not installed".to_owned())))
    }
}

/// Calls have their own timeouts. Those in `RPCOption` follow the heartbeat interval, and are too short for a bulk call.
impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Snapshot;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let request = AppendEntries {
            vote: Encoded(request.vote),
            previous_log_id: Encoded(request.prev_log_id),
            entries: Encoded(request.entries),
            committed: Encoded(request.leader_commit),
        };
        let reply = if request.entries.0.is_empty() {
            let is_append_late = self.append_time.lock().is_some_and(|time| time.elapsed() > PADDING_DELAY);
            self.call(Heartbeat(request, Padding::new(is_append_late)), HEARTBEAT_TIMEOUT).await?
        } else {
            self.append_time.lock().get_or_insert_with(Instant::now);
            let reply = self.call(request, BULK_TIMEOUT).await?;
            *self.append_time.lock() = None;
            reply
        };
        Ok(reply.into())
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, true).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let request = TransferLeadership {
            vote: Encoded(*request.from_leader()),
            successor: *request.to_node_id(),
            last_log_id: Encoded(request.last_log_id().copied()),
        };
        Ok(Ok(self.call(request, VOTE_TIMEOUT).await?))
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Snapshot>,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancellation => Err(closed.into()),
            vote = self.send_snapshot(vote, &snapshot.snapshot.record) => Ok(SnapshotResponse::new(vote?)),
        }
    }
}
