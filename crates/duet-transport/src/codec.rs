//! The borsh codec for tonic, and the status codes that tell a caller whether its handler ran.

use std::{io, marker::PhantomData};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes};
use tonic::{
    Code, Status,
    codec::{BufferSettings, Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
};

use crate::traffic::ByteCounters;

/// The request did not reach its handler. tonic never produces this code by itself.
pub(crate) const CODE_NOT_HANDLED: Code = Code::FailedPrecondition;
/// The handler returned an error. tonic never produces this code by itself.
pub(crate) const CODE_HANDLER_FAILED: Code = Code::Aborted;

/// Buffers start small, because each is resized once to the exact size of its message.
const INITIAL_BUFFER_BYTES: usize = 256;

/// A whole message of any type, as it is on the wire.
pub(crate) struct Encoded(pub(crate) Bytes);

impl BorshSerialize for Encoded {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for Encoded {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        Ok(Self(bytes.into()))
    }
}

/// Encodes `Sent` and decodes `Received`.
pub(crate) struct BorshCodec<Sent, Received> {
    decode_error_code: Code,
    counters: ByteCounters,
    types: PhantomData<fn(Sent) -> Received>,
}

impl<Sent, Received> BorshCodec<Sent, Received> {
    pub(crate) fn new(decode_error_code: Code, counters: ByteCounters) -> Self {
        Self { decode_error_code, counters, types: PhantomData }
    }
}

impl<Sent: BorshSerialize + Send + 'static, Received: BorshDeserialize + Send + 'static> Codec
    for BorshCodec<Sent, Received>
{
    type Encode = Sent;
    type Decode = Received;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self::new(self.decode_error_code, self.counters.clone())
    }

    fn decoder(&mut self) -> Self {
        Self::new(self.decode_error_code, self.counters.clone())
    }
}

impl<Sent: BorshSerialize, Received> Encoder for BorshCodec<Sent, Received> {
    type Item = Sent;
    type Error = Status;

    fn encode(&mut self, message: Sent, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        let to_status = |error| Status::internal(format!("cannot encode the message: {error}"));
        let size_bytes = borsh::object_length(&message).map_err(to_status)?;
        self.counters.sent.inc_by(size_bytes as u64);
        buffer.reserve(size_bytes);
        message.serialize(&mut buffer.writer()).map_err(to_status)
    }

    fn buffer_settings(&self) -> BufferSettings {
        BufferSettings::new(INITIAL_BUFFER_BYTES, INITIAL_BUFFER_BYTES)
    }
}

impl<Sent, Received: BorshDeserialize> Decoder for BorshCodec<Sent, Received> {
    type Item = Received;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Received>, Status> {
        let bytes = buffer.copy_to_bytes(buffer.remaining());
        self.counters.received.inc_by(bytes.len() as u64);
        borsh::from_slice(&bytes).map(Some).map_err(|error| {
            Status::new(self.decode_error_code, format!("cannot decode a message of {} bytes: {error}", bytes.len()))
        })
    }

    fn buffer_settings(&self) -> BufferSettings {
        BufferSettings::new(INITIAL_BUFFER_BYTES, INITIAL_BUFFER_BYTES)
    }
}
