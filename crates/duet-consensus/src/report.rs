//! What members tell each other about their disks. A member answers whether or not it takes part in Raft.

use std::{collections::BTreeSet, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use duet_transport::{Client, Side};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::sleep;

use crate::{
    addresses::{AddressEntry, AddressTable},
    network::define_method,
    options::{Slot, get_majority},
    types::{Encoded, GroupId, Identity, LogId, Membership, NodeId},
};

/// A report needs no disk access, so this only has to cover a new connection on a busy machine.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A peer that has not answered after this long is also asked through the other peers, within the same timeout.
const FORWARD_DELAY: Duration = Duration::from_millis(300);

/// Asks for a [`Report`].
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct GetReport {
    /// The slot that the caller expects at this address.
    pub(crate) slot: Slot,
    /// Asks a member of this group to first raise its term to this one, unless it follows a live primary.
    pub(crate) fence: Option<(GroupId, u64)>,
    pub(crate) addresses: Vec<AddressEntry>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ReportReply {
    pub(crate) report: Report,
    /// The own address of the process that answers.
    pub(crate) address: String,
    /// Its table, after it has merged the request's.
    pub(crate) addresses: Vec<AddressEntry>,
}

define_method!(GetReport, ReportReply, is_bulk = false);

/// Asks a member to send this request to the address of its slot, and to return the answer.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ForwardGetReport(pub(crate) GetReport);

define_method!(ForwardGetReport, ReportReply, is_bulk = false);

impl GetReport {
    pub(crate) fn new(table: &AddressTable, index: usize, fence: Option<(GroupId, u64)>) -> Self {
        let addresses = table.list_entries();
        Self { slot: Slot { index, count: addresses.len() }, fence, addresses }
    }

    /// Returns the reply of the process at `address`, or `None` if it does not answer for `slot`.
    pub(crate) async fn send(self, client: &Client, address: &str) -> Option<ReportReply> {
        let result = client.call(Side::Own, address, self, REPORT_TIMEOUT).await;
        result.inspect_err(|error| tracing::debug!(%error, "no report from a coordinator")).ok()
    }

    /// Like [`Self::send`], through the first of the other peers of `own_index` that reaches that member.
    async fn forward(&self, client: &Client, own_index: usize) -> Option<ReportReply> {
        let proxies = (0..self.slot.count).filter(|index| ![own_index, self.slot.index].contains(index));
        let call = |index: usize| {
            let request = ForwardGetReport(self.clone());
            client.call(Side::Own, &self.addresses[index].address, request, REPORT_TIMEOUT - FORWARD_DELAY)
        };
        let mut calls: FuturesUnordered<_> = proxies.map(call).collect();
        while let Some(result) = calls.next().await {
            if let Ok(report) = result {
                return Some(report);
            }
        }
        None
    }
}

/// Asks all peers at once, and merges their claims into `table`. The entry of `own_slot` stays `None`. With `uses_proxies`,
/// a broken link hides no peer.
pub(crate) async fn collect_replies(
    client: &Client,
    table: &AddressTable,
    own_slot: Slot,
    fence: Option<(GroupId, u64)>,
    uses_proxies: bool,
) -> Vec<Option<ReportReply>> {
    let calls = (0..own_slot.count).map(|index| async move {
        if index == own_slot.index {
            return None;
        }
        let request = GetReport::new(table, index, fence);
        let forward = async {
            sleep(FORWARD_DELAY).await;
            request.forward(client, own_slot.index).await
        };
        let reply = tokio::select! {
            Some(reply) = request.clone().send(client, &request.addresses[index].address) => reply,
            Some(reply) = forward, if uses_proxies => reply,
            else => return None,
        };
        table.merge_claims(&reply.addresses);
        Some(reply)
    });
    join_all(calls).await
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Report {
    /// `None` if the member has no store.
    pub(crate) store: Option<StoreReport>,
    /// Whether the member's directory holds a request of [`recreate_group`](crate::recreate_group).
    pub(crate) requests_recovery: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoreReport {
    pub(crate) identity: Identity,
    /// The durable term.
    pub(crate) term: u64,
    /// The term of the latest vote, which the member may still be writing.
    pub(crate) latest_term: u64,
    /// Whether the member won the election of `term`.
    pub(crate) was_elected: bool,
    /// Whether the member takes part in Raft.
    pub(crate) is_running: bool,
    pub(crate) last_log_id: Encoded<Option<LogId>>,
    /// The newest log that the member heard of after its restart, until its own is as new.
    pub(crate) log_floor: Encoded<Option<LogId>>,
    pub(crate) membership: Encoded<Membership>,
}

impl StoreReport {
    pub(crate) fn is_voter(&self) -> bool {
        self.membership.0.voter_ids().any(|id| id == self.identity.node_id)
    }
}

/// One round of reports, by address index. `None` is a member that did not answer.
#[derive(Clone, Debug)]
pub(crate) struct Reports(pub(crate) Vec<Option<Report>>);

impl Reports {
    /// Keeps the reports of the peers that hold their index, and know that this process holds its own.
    pub(crate) fn from_replies(table: &AddressTable, replies: Vec<Option<ReportReply>>) -> Self {
        let get_report = |(index, reply): (usize, Option<ReportReply>)| {
            let ReportReply { report, address, addresses } = reply?;
            (table.is_claim_in(&addresses) && address == table.get_address(index)).then_some(report)
        };
        Self(replies.into_iter().enumerate().map(get_report).collect())
    }

    pub(crate) fn iter_answers(&self) -> impl Iterator<Item = &Report> {
        self.0.iter().flatten()
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.0.iter().all(Option::is_some)
    }

    pub(crate) fn iter_stores(&self) -> impl Iterator<Item = &StoreReport> {
        self.iter_answers().filter_map(|report| report.store.as_ref())
    }

    pub(crate) fn iter_group(&self, group: GroupId) -> impl Iterator<Item = &StoreReport> {
        self.iter_stores().filter(move |store| store.identity.group == group)
    }

    /// Returns the group with the greatest ID, unless only old copies have that ID and a majority runs in another group. A
    /// wrong clock can have given the copies' group the greater ID.
    pub(crate) fn get_current_group(&self) -> Option<GroupId> {
        let running = || self.iter_stores().filter(|store| store.is_running);
        let has_majority = |group: &GroupId| {
            running().filter(|store| store.identity.group == *group && store.is_voter()).count()
                >= get_majority(self.0.len())
        };
        let running_group = running().map(|store| store.identity.group).max().filter(has_majority);
        running_group.or_else(|| self.iter_stores().map(|store| store.identity.group).max())
    }

    /// Returns the newest log of a voter. A learner's counts for no commit, and it cannot be elected with it.
    pub(crate) fn get_newest_log_id(&self, group: GroupId) -> Option<LogId> {
        self.iter_group(group).filter(|store| store.is_voter()).filter_map(|store| store.last_log_id.0).max()
    }

    /// Returns the membership in the newest log of the current group.
    pub(crate) fn get_newest_membership(&self) -> Option<&Membership> {
        let stores = self.iter_group(self.get_current_group()?).filter(|store| store.last_log_id.0.is_some());
        stores.max_by_key(|store| store.last_log_id.0).map(|store| &store.membership.0)
    }

    /// Whether so many voters' addresses answer with another disk that the rest are no majority.
    pub(crate) fn is_quorum_lost(&self) -> bool {
        let Some(group) = self.get_current_group() else { return false };
        let Some(membership) = self.get_newest_membership() else { return self.is_complete() };
        let may_return = |id: &&NodeId| match membership.get_node(id).and_then(|index| self.0.get(*index)) {
            Some(Some(Report { store: Some(store), .. })) => {
                (store.identity.group, store.identity.node_id) == (group, **id)
            }
            Some(Some(Report { store: None, .. })) | None => false,
            Some(None) => true,
        };
        let lacks_majority =
            |voters: &BTreeSet<NodeId>| voters.iter().filter(may_return).count() < get_majority(voters.len());
        membership.get_joint_config().iter().any(lacks_majority)
    }
}
