//! The canonical encoding: one version byte, then Borsh.

use std::io::{self, Read, Write};
use std::{fmt, ops};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::Error;

/// The first byte of every message.
pub const WIRE_VERSION: u8 = 2;

/// A length prefix reserves at most this much before its bytes are seen. It covers a full segment.
const MAX_PREALLOCATION_BYTES: usize = 16 << 20;

/// Encodes `value` behind the version byte.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let message = (WIRE_VERSION, value);
    let mut bytes = Vec::with_capacity(borsh::object_length(&message).unwrap_or_default());
    message.serialize(&mut bytes).expect("messages have a Borsh encoding");
    bytes
}

/// Decodes the output of [`encode`], and rejects every other byte string.
pub fn decode<T: BorshDeserialize>(mut bytes: &[u8]) -> Result<T, Error> {
    read_wire_version(&mut bytes)?;
    Ok(T::try_from_slice(bytes)?)
}

pub(crate) fn read_wire_version(bytes: &mut &[u8]) -> Result<(), Error> {
    match u8::deserialize(bytes)? {
        WIRE_VERSION => Ok(()),
        actual => Err(Error::WireVersion { expected: WIRE_VERSION, actual }),
    }
}

pub(crate) fn check_length(name: &'static str, expected: usize, actual: usize) -> Result<(), Error> {
    if expected == actual { Ok(()) } else { Err(Error::Length { name, expected, actual }) }
}

/// A large byte string that is cheap to clone and whose contents `Debug` does not show.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Payload(pub Bytes);

impl ops::Deref for Payload {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl From<Vec<u8>> for Payload {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }
}

impl fmt::Debug for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Payload({} bytes)", self.len())
    }
}

impl BorshSerialize for Payload {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self[..], writer)
    }
}

impl BorshDeserialize for Payload {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        // `Vec`'s own decoder zeroes its buffer and doubles it from 1 MiB, which triples the memory traffic.
        let length = u32::deserialize_reader(reader)? as usize;
        let mut bytes = Vec::with_capacity(length.min(MAX_PREALLOCATION_BYTES));
        if reader.take(length as u64).read_to_end(&mut bytes)? < length {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("a payload is shorter than length={length}"),
            ));
        }
        Ok(bytes.into())
    }
}
