//! The canonical encoding: one version byte, then Borsh.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Error;

/// The first byte of every message.
pub const WIRE_VERSION: u8 = 3;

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
