//! Large byte strings, and a Borsh encoder and decoder that do not copy them.
#![allow(unsafe_code, reason = "`LifetimeFree` is an unsafe marker trait")]

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::{fmt, ops};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use castaway::{LifetimeFree, cast};

/// A length prefix reserves at most this much before its bytes are seen. It covers a full segment.
pub const MAX_PREALLOCATION_BYTES: usize = 16 << 20;
/// A shorter payload is copied, so that it does not keep a large message in memory.
const MIN_SHARED_BYTES: usize = 4096;

/// A large byte string that is cheap to clone and whose contents `Debug` does not show. It has no alignment.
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
        match cast!(&mut *writer, &mut ChunkWriter) {
            Ok(writer) if self.len() >= MIN_SHARED_BYTES => {
                u32::try_from(self.len()).map_err(io::Error::other)?.serialize(writer)?;
                writer.chunks.extend([std::mem::take(&mut writer.tail).into(), self.0.clone()]);
                Ok(())
            }
            _ => self[..].serialize(writer),
        }
    }
}

impl BorshDeserialize for Payload {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)? as usize;
        if let Ok(SharedReader(bytes)) = cast!(&mut *reader, &mut SharedReader)
            && (MIN_SHARED_BYTES..=bytes.len()).contains(&length)
        {
            return Ok(Self(bytes.split_to(length)));
        }
        // `Vec`'s own decoder zeroes its buffer and doubles it from 1 MiB, which triples the memory traffic.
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

/// Returns the Borsh encoding of `value` in chunks, which share the memory of its large payloads.
pub fn encode_shared(value: &impl BorshSerialize) -> io::Result<VecDeque<Bytes>> {
    let mut writer = ChunkWriter { chunks: VecDeque::new(), tail: Vec::with_capacity(256) };
    value.serialize(&mut writer)?;
    writer.chunks.push_back(writer.tail.into());
    Ok(writer.chunks)
}

/// Decodes all of `bytes`. The large payloads of the result share that memory.
pub fn decode_shared<T: BorshDeserialize>(bytes: Bytes) -> io::Result<T> {
    borsh::from_reader(&mut SharedReader(bytes))
}

struct ChunkWriter {
    chunks: VecDeque<Bytes>,
    /// The bytes behind the last chunk.
    tail: Vec<u8>,
}

// SAFETY: the type has no lifetime or type parameter.
unsafe impl LifetimeFree for ChunkWriter {}

impl Write for ChunkWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.tail.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct SharedReader(Bytes);

// SAFETY: the type has no lifetime or type parameter.
unsafe impl LifetimeFree for SharedReader {}

impl Read for SharedReader {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&mut self.0).reader().read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_borsh_and_only_large_payloads_share_memory() {
        for length in [0, 1, MIN_SHARED_BYTES - 1, MIN_SHARED_BYTES, 100_000] {
            let payload = Payload::from(Vec::from_iter((0..length).map(|index| index as u8)));
            let (value, is_large) = ((7u8, vec![payload.clone(); 2], 9u16), length >= MIN_SHARED_BYTES);
            let chunks = Vec::from(encode_shared(&value).unwrap());
            assert_eq!(chunks.iter().any(|chunk| chunk.as_ptr() == payload.as_ptr()), is_large);
            let bytes = Bytes::from(chunks.concat());
            assert_eq!(bytes, borsh::to_vec(&(7u8, vec![payload.to_vec(); 2], 9u16)).unwrap());

            let decode = decode_shared::<(u8, Vec<Payload>, u16)>;
            let decoded = decode(bytes.clone()).unwrap();
            assert_eq!((bytes.as_ptr_range().contains(&decoded.1[1].as_ptr()), decoded), (is_large, value));
            assert!(decode(bytes.slice(..bytes.len() - 3)).is_err());
            assert!(decode([&bytes[..], &[0]].concat().into()).is_err());
        }
    }
}
