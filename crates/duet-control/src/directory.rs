//! The live workers of one operator.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::hash_bytes;
use serde::Serialize;

use crate::{Fault, RangeId};

/// Bounds the connections over which an owner sends the second copies of its shards.
const MAX_SECOND_HOLDER_COUNT: usize = 8;

/// A short name for a worker: the hash of its address. A worker's disk holds only self-verifying blobs, so nothing
/// depends on which process or disk is behind the address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct WorkerId(pub u64);

/// What a worker advertises.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct WorkerInfo {
    /// The `host:port` at which other nodes reach it.
    pub address: String,
    /// Its `IP:port`, if `address` holds a name. Others use it while their resolvers return an outdated answer.
    pub socket_address: Option<String>,
    /// The base URL at which phones reach it.
    pub url: String,
    /// Its failure domain, or an empty string.
    pub zone: String,
}

/// Returns whether two base URLs differ at most in their case and in naming the default port.
pub fn is_same_url(left: &str, right: &str) -> bool {
    left.trim_end_matches(":443").eq_ignore_ascii_case(right.trim_end_matches(":443"))
}

impl WorkerInfo {
    /// Returns the worker's ID.
    pub fn get_id(&self) -> WorkerId {
        WorkerId(u64::from_le_bytes(hash_bytes(self.address.as_bytes()).truncate()))
    }

    /// Returns whether `url` is the worker's base URL.
    pub fn has_url(&self, url: &str) -> bool {
        is_same_url(&self.url, url)
    }

    /// Returns whether one failure could take both workers.
    pub fn shares_zone(&self, other: &Self) -> bool {
        !self.zone.is_empty() && self.zone == other.zone
    }

    /// Returns whether a copy on this worker raises the number of zones of those on `others` towards `copy_count`.
    pub fn adds_zone(&self, others: &[&Self], copy_count: usize) -> bool {
        others.iter().all(|other| *other != self && !other.shares_zone(self))
            && Self::list_zones(others.iter().copied()).len() < copy_count
    }

    /// Returns the first of `workers` in each zone. A worker without a zone is one of its own.
    pub fn list_zones<'a>(workers: impl IntoIterator<Item = &'a Self>) -> Vec<&'a Self> {
        let mut zones = BTreeSet::new();
        workers.into_iter().filter(|worker| worker.zone.is_empty() || zones.insert(&worker.zone)).collect()
    }
}

/// Whether a worker gets work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(tag = "state", content = "reason", rename_all = "snake_case")]
pub enum WorkerState {
    /// It does.
    #[default]
    Active,
    /// An administrator is taking it out of service. It still answers every call.
    Draining,
    /// It is out of service until it recovers from this fault, and is called only for blobs that no other worker has.
    Cordoned(Fault),
}

impl WorkerState {
    /// Returns the reason of a cordon.
    pub fn get_fault(self) -> Option<Fault> {
        if let Self::Cordoned(fault) = self { Some(fault) } else { None }
    }
}

/// Which part of a session's work a worker does. Any worker accepts any request, stores blobs and builds shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WorkerRole {
    /// Both parts, as in every small operator.
    #[default]
    Combined,
    /// It holds the serving tables and answers fetches. On the leader it also talks to the phones.
    Serving,
    /// It holds accumulators and evaluates uploads.
    Evaluating,
}

impl WorkerRole {
    /// Every role.
    pub const ALL: [Self; 3] = [Self::Combined, Self::Serving, Self::Evaluating];

    /// Returns whether the worker holds the serving tables.
    pub fn serves_fetches(self) -> bool {
        self != Self::Evaluating
    }

    /// Returns whether the worker should hold accumulators.
    pub fn evaluates_uploads(self) -> bool {
        self != Self::Serving
    }
}

/// One live worker.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// The worker's ID.
    pub id: WorkerId,
    /// The worker's addresses.
    pub info: WorkerInfo,
    /// The worker's speed, relative to the others of its role.
    pub weight: u32,
    /// Whether it gets work.
    pub state: WorkerState,
    /// Which work it gets.
    pub role: WorkerRole,
    /// The rows for which it does that work. All members of a directory have the same number of ranges.
    pub range: RangeId,
    /// Whether its disk has room for more uploads.
    pub has_space: bool,
    /// See [`WorkerLoad::is_out_of_space`](crate::WorkerLoad::is_out_of_space).
    pub is_out_of_space: bool,
}

impl Member {
    /// The weight of a worker of median speed.
    pub const MEDIAN_WEIGHT: u32 = 32;

    /// Limits `weight` to between a quarter of the median and twice the median.
    pub(crate) fn clamp_weight(weight: u32) -> u32 {
        weight.clamp(Self::MEDIAN_WEIGHT / 4, Self::MEDIAN_WEIGHT * 2)
    }

    /// Returns whether the worker has at most half the median speed.
    pub fn is_slow(&self) -> bool {
        self.weight <= Self::MEDIAN_WEIGHT / 2
    }

    /// Returns whether the worker takes new work.
    pub fn is_active(&self) -> bool {
        self.state == WorkerState::Active
    }
}

/// The live workers of one operator, ordered by ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WorkerDirectory {
    /// The workers.
    pub members: Vec<Member>,
}

impl WorkerDirectory {
    /// Returns the member `id`.
    pub fn get_member(&self, id: WorkerId) -> Option<&Member> {
        self.members.binary_search_by_key(&id, |member| member.id).ok().map(|index| &self.members[index])
    }

    /// Returns the index of the member `id`, or the index that it would have.
    pub fn locate_member(&self, id: WorkerId) -> usize {
        self.members.partition_point(|member| member.id < id)
    }

    /// Returns the members from `first_index` on, followed by those before it.
    pub fn rotate_members(&self, first_index: usize) -> impl Iterator<Item = &Member> {
        let (head, tail) = self.members.split_at(first_index);
        tail.iter().chain(head)
    }

    /// Returns whether the member `id` has been told to take no new work.
    pub fn is_inactive(&self, id: WorkerId) -> bool {
        self.get_member(id).is_some_and(|member| !member.is_active())
    }

    /// Returns the operator's number of ranges.
    pub fn get_range_count(&self) -> u16 {
        self.members.first().map_or(1, |member| member.range.count)
    }

    /// Returns the operator's ranges.
    pub fn list_ranges(&self) -> impl Iterator<Item = RangeId> + Clone + use<> {
        RangeId::list_all(self.get_range_count())
    }

    /// Returns the members that take new work.
    pub fn list_active(&self) -> Vec<&Member> {
        self.members.iter().filter(|member| member.is_active()).collect()
    }

    /// Returns the members that phones are sent to.
    pub fn list_serving(&self) -> Vec<&Member> {
        self.members.iter().filter(|member| member.is_active() && member.role.serves_fetches()).collect()
    }

    /// Returns all members in the order in which they take the copies of the shard `shard_index`, its usual owner first.
    /// The shards of one owner have different second members.
    pub fn rank_shard_holders(&self, shard_index: u32) -> impl Iterator<Item = &Member> {
        let (index, count) = (shard_index as usize, self.members.len().max(1));
        let mut members = Vec::from_iter(self.rotate_members(index % count));
        if let Some(others) = members.get_mut(1..) {
            others.rotate_left(index / count % MAX_SECOND_HOLDER_COUNT % others.len().max(1));
        }
        members.into_iter()
    }

    /// Returns the member that sums and builds the shard `shard_index` after `attempt` failures. Any member can, but
    /// when both operators expect the same one, it computes its total only once. An owner must write a release
    /// record and the shard, so one whose writes fail is chosen only if those of all active members do.
    pub fn get_shard_owner(&self, shard_index: u32, attempt: u32) -> Option<&Member> {
        let select_index = |count| (shard_index as usize + attempt as usize).checked_rem(count);
        // An inactive member's shards move, and the others keep their owners.
        let member = &self.members[select_index(self.members.len())?];
        if member.is_active() && !member.is_out_of_space {
            return Some(member);
        }
        let mut active = self.list_active();
        if active.iter().any(|member| !member.is_out_of_space) {
            active.retain(|member| !member.is_out_of_space);
        }
        Some(active[select_index(active.len())?])
    }
}
