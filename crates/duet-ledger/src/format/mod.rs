//! The stored formats of log entries and snapshots. Each holds its checkpoints in the same format.
//!
//! A value starts with [`VERSION_MARKER`] and its format version. Format 1 has neither, and starts with a lower byte.
//! The submodules freeze the layouts of the released formats. From format 2 on, the encoding of a block or a checkpoint
//! depends on its rules alone.

mod replay;
pub(crate) mod v1;
mod v2;
mod v3;
mod v3_retention;
mod v3_settings;

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{BlockHeader, Party, decode, encode};
pub(crate) use replay::Format1State;
pub use v3_settings::Format3Settings;

use crate::chain::RetentionRecord;
use crate::{AckedBlock, BlockBody, Checkpoint, Command, RoundAge, Settings, VoidableAgreement};

const VERSION_MARKER: u8 = 0xff;
const FORMAT_VERSION: u8 = 5;

/// A command in the Raft log, in the format of any release.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LogEntry(pub(crate) Stored<v1::Command, v3::Command, v3::Command, Command, Command>);

/// The serializable form of a [`Ledger`](crate::Ledger), in the format of any release.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LedgerSnapshot(pub(crate) Stored<v1::Snapshot, v2::Snapshot, v3::Snapshot, Snapshot, Snapshot>);

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Snapshot {
    pub(crate) checkpoint: Checkpoint,
    /// The leader's pending block, and the header that it signed. Format 1 did not store the header.
    pub(crate) pending: Option<(BlockBody, Option<BlockHeader>)>,
    pub(crate) settings: Settings,
    pub(crate) round_age: RoundAge,
    pub(crate) retention: RetentionRecord,
    pub(crate) confirmed_block: Option<AckedBlock>,
    pub(crate) voidable_agreement: Option<VoidableAgreement>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Stored<Format1, Format2, Format3, Format4, Current> {
    Format1(Format1),
    Format2(Format2),
    Format3(Format3),
    Format4(Format4),
    Current(Current),
}

impl LogEntry {
    /// Returns the only party whose log can hold this entry.
    pub fn get_author(&self) -> Option<Party> {
        match &self.0 {
            Stored::Format1(v1::Command::Propose(_) | v1::Command::Commit(_)) => Some(Party::Leader),
            Stored::Format1(v1::Command::Append(..)) => Some(Party::Helper),
            Stored::Format1(_) => None,
            Stored::Format2(command) | Stored::Format3(command) => {
                Self::from(command.clone().into_current()?).get_author()
            }
            Stored::Format4(command) | Stored::Current(command) => match command {
                Command::Propose(_) | Command::Commit(_) => Some(Party::Leader),
                Command::Append(_) => Some(Party::Helper),
                _ => None,
            },
        }
    }

    /// Returns whether the entry leaves a co-signed block in the chain if it succeeds.
    pub fn has_cosigned_block(&self) -> bool {
        match &self.0 {
            Stored::Format1(command) => !matches!(command, v1::Command::Propose(_) | v1::Command::Configure(_)),
            Stored::Format2(command) | Stored::Format3(command) => {
                command.clone().into_current().is_some_and(|command| Self::from(command).has_cosigned_block())
            }
            Stored::Format4(command) | Stored::Current(command) => {
                matches!(
                    command,
                    Command::Append(_)
                        | Command::Commit(_)
                        | Command::Adopt(_)
                        | Command::Backfill(_)
                        | Command::BackfillModels(_)
                )
            }
        }
    }
}

impl From<Command> for LogEntry {
    fn from(command: Command) -> Self {
        Self(Stored::Current(command))
    }
}

impl LedgerSnapshot {
    pub(crate) fn into_current(self) -> Snapshot {
        match self.0 {
            Stored::Format1(snapshot) => snapshot.into(),
            Stored::Format2(snapshot) => snapshot.into(),
            Stored::Format3(snapshot) => snapshot.into(),
            Stored::Format4(snapshot) | Stored::Current(snapshot) => snapshot,
        }
    }
}

impl<
    Format1: BorshSerialize,
    Format2: BorshSerialize,
    Format3: BorshSerialize,
    Format4: BorshSerialize,
    Current: BorshSerialize,
> BorshSerialize for Stored<Format1, Format2, Format3, Format4, Current>
{
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Format1(value) => value.serialize(writer),
            Self::Format2(value) => (VERSION_MARKER, 2u8, value).serialize(writer),
            Self::Format3(value) => (VERSION_MARKER, 3u8, value).serialize(writer),
            Self::Format4(value) => (VERSION_MARKER, 4u8, value).serialize(writer),
            Self::Current(value) => (VERSION_MARKER, FORMAT_VERSION, value).serialize(writer),
        }
    }
}

impl<
    Format1: BorshDeserialize,
    Format2: BorshDeserialize,
    Format3: BorshDeserialize,
    Format4: BorshDeserialize,
    Current: BorshDeserialize,
> BorshDeserialize for Stored<Format1, Format2, Format3, Format4, Current>
{
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let first_byte = u8::deserialize_reader(reader)?;
        if first_byte != VERSION_MARKER {
            return Format1::deserialize_reader(&mut [first_byte].chain(reader)).map(Self::Format1);
        }
        match u8::deserialize_reader(reader)? {
            2 => Format2::deserialize_reader(reader).map(Self::Format2),
            3 => Format3::deserialize_reader(reader).map(Self::Format3),
            4 => Format4::deserialize_reader(reader).map(Self::Format4),
            FORMAT_VERSION => Current::deserialize_reader(reader).map(Self::Current),
            version => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("the ledger's format version is {version}, expected 1 to {FORMAT_VERSION}"),
            )),
        }
    }
}

/// Converts a frozen `value` to today's type with the same encoding.
fn transcode<T: BorshDeserialize>(value: &impl BorshSerialize) -> T {
    decode(&encode(value)).expect("both types have the same encoding")
}
