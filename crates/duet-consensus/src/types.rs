//! openraft's types, and their borsh forms for the disk and the wire.

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet},
    fmt, io,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use openraft::{EntryPayload, alias, impls::leader_id_std};
use parking_lot::Mutex;

use crate::{options::Slot, storage::Applier};

openraft::declare_raft_types!(
    /// A node's metadata is the index of its address. The standard leader ID allows one primary in each term.
    pub(crate) Types:
        D = Command,
        R = Output,
        NodeId = NodeId,
        Node = usize,
        LeaderId = leader_id_std::LeaderId<u64, NodeId>,
);

pub(crate) type Raft = openraft::Raft<Types, Applier>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = openraft::Membership<NodeId, usize>;

/// The boxed output of a command. The mutex only makes it `Sync`, which openraft requires.
pub(crate) type Output = Option<Mutex<Box<dyn Any + Send>>>;

/// Identifies a disk: 1 to 5 for the first members of a group, and random for those that join it.
pub(crate) type NodeId = u64;
/// No node has this ID. A vote for it uses up a term without electing anyone.
pub(crate) const NO_NODE: NodeId = 0;

/// Identifies a group. A greater ID usually supersedes a lesser one; the default is that of a deployment's first group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct GroupId {
    /// The group's terms start here, above those of the groups that it supersedes.
    pub(crate) first_term: u64,
    /// Chosen at random by the member that creates the group.
    pub(crate) nonce: u64,
}

/// What a store says about its owner. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    pub(crate) group: GroupId,
    pub(crate) node_id: NodeId,
    pub(crate) slot: Slot,
}

/// A serialized command. It is formatted as its size only, which keeps its content out of logs.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Command(pub(crate) Arc<Vec<u8>>);

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "command of {} bytes", self.0.len())
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

pub(crate) fn get_command_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(command) => command.0.len(),
        EntryPayload::Blank | EntryPayload::Membership(_) => 0,
    }
}

/// Gives an openraft type a borsh encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Encoded<T>(pub(crate) T);

/// A type that is encoded as its `Form`.
pub(crate) trait Encodable: Sized {
    type Form: BorshSerialize + BorshDeserialize;

    fn to_form(&self) -> Self::Form;
    fn from_form(form: Self::Form) -> io::Result<Self>;
}

impl<T: Encodable> BorshSerialize for Encoded<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.to_form().serialize(writer)
    }
}

impl<T: Encodable> BorshDeserialize for Encoded<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        T::from_form(T::Form::deserialize_reader(reader)?).map(Self)
    }
}

impl<T: Encodable> Encodable for Option<T> {
    type Form = Option<T::Form>;

    fn to_form(&self) -> Self::Form {
        self.as_ref().map(T::to_form)
    }

    fn from_form(form: Self::Form) -> io::Result<Self> {
        form.map(T::from_form).transpose()
    }
}

impl<T: Encodable> Encodable for Vec<T> {
    type Form = Vec<T::Form>;

    fn to_form(&self) -> Self::Form {
        self.iter().map(T::to_form).collect()
    }

    fn from_form(form: Self::Form) -> io::Result<Self> {
        form.into_iter().map(T::from_form).collect()
    }
}

impl Encodable for LogId {
    type Form = (u64, u64);

    fn to_form(&self) -> Self::Form {
        (self.leader_id.term, self.index)
    }

    fn from_form((term, index): Self::Form) -> io::Result<Self> {
        Ok(Self::new_term_index(term, index))
    }
}

impl Encodable for Vote {
    type Form = (u64, NodeId, bool);

    fn to_form(&self) -> Self::Form {
        (self.leader_id.term, self.leader_id.voted_for, self.committed)
    }

    fn from_form((term, node_id, committed): Self::Form) -> io::Result<Self> {
        Ok(Self { committed, ..Self::new(term, node_id) })
    }
}

impl Encodable for Membership {
    type Form = (Vec<BTreeSet<NodeId>>, BTreeMap<NodeId, usize>);

    fn to_form(&self) -> Self::Form {
        (self.get_joint_config().clone(), self.nodes().map(|(id, index)| (*id, *index)).collect())
    }

    fn from_form((voter_sets, nodes): Self::Form) -> io::Result<Self> {
        Self::new(voter_sets, nodes).map_err(io::Error::other)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum PayloadForm {
    Blank,
    Command(Command),
    Membership(Encoded<Membership>),
}

impl Encodable for Entry {
    type Form = (Encoded<LogId>, PayloadForm);

    fn to_form(&self) -> Self::Form {
        let payload = match &self.payload {
            EntryPayload::Blank => PayloadForm::Blank,
            EntryPayload::Normal(command) => PayloadForm::Command(command.clone()),
            EntryPayload::Membership(membership) => PayloadForm::Membership(Encoded(membership.clone())),
        };
        (Encoded(self.log_id), payload)
    }

    fn from_form((Encoded(log_id), payload): Self::Form) -> io::Result<Self> {
        let payload = match payload {
            PayloadForm::Blank => EntryPayload::Blank,
            PayloadForm::Command(command) => EntryPayload::Normal(command),
            PayloadForm::Membership(Encoded(membership)) => EntryPayload::Membership(membership),
        };
        Ok(Self { log_id, payload })
    }
}

pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;

impl Encodable for SnapshotMeta {
    type Form = (Encoded<Option<LogId>>, Encoded<Option<LogId>>, Encoded<Membership>);

    fn to_form(&self) -> Self::Form {
        let membership = &self.last_membership;
        (Encoded(self.last_log_id), Encoded(*membership.log_id()), Encoded(membership.membership().clone()))
    }

    fn from_form((last_log_id, membership_log_id, membership): Self::Form) -> io::Result<Self> {
        let last_membership = openraft::StoredMembership::new(membership_log_id.0, membership.0);
        Ok(Self { last_log_id: last_log_id.0, last_membership })
    }
}
