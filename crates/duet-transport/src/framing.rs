//! The wire format of RPC: the messages of many calls, interleaved on one stream.
//!
//! A message is sent as one or more frames. Each is the message's [`Header`] and up to [`FRAME_BYTES`] of its body. A body
//! goes from its sender's memory to TLS, and from TLS to the buffer that its receiver keeps, without another copy.

use std::{
    collections::{HashMap, VecDeque},
    convert::Infallible,
    io::IoSlice,
    pin::pin,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use duet_io::MAX_PREALLOCATION_BYTES;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::Notify,
    task::yield_now,
    time::{Instant, timeout_at},
};

use crate::budget::BodyBuffer;

/// Every frame but a message's last has this much of its body. It fits in the L2 cache, and takes 2 ms at 1 Gbit/s.
const FRAME_BYTES: usize = 256 << 10;
/// The limit of the TLS send buffer, with which the frames of one write take one system call.
pub(crate) const SEND_BUFFER_BYTES: usize = 3 * FRAME_BYTES;

/// While large messages arrive, their sender gets a pong this often. Its own pings wait behind the socket's buffers.
const RECEIPT_INTERVAL: Duration = Duration::from_secs(1);
const LARGE_MESSAGE_BYTES: usize = 16 << 10;

/// The chunks of an outgoing message.
pub(crate) type Body = VecDeque<Bytes>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Kind {
    /// The client's first message, with its affiliation and the address that it has dialed.
    Hello,
    Request {
        method_name: String,
    },
    /// The caller has given up. No further frame of the call follows from this end.
    Cancellation,
    Response,
    /// The request did not reach its handler. The body is the cause.
    Refusal,
    /// The handler returned the error in the body.
    Failure,
    Ping,
    Pong,
}

/// On the wire it is one byte with the length of its Borsh encoding, and that encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    /// The client numbers its calls from 1. A message of the connection itself has 0.
    pub(crate) call_id: u64,
    pub(crate) kind: Kind,
    /// The size of the whole body.
    pub(crate) size_bytes: usize,
}

pub(crate) fn count_bytes(body: &Body) -> usize {
    body.iter().map(Bytes::len).sum()
}

/// The messages that wait to be written. They take turns, one frame each, so a small one never waits for the end of a
/// large one. Those of the connection itself go first, or a long queue would make pings time out.
#[derive(Default)]
pub(crate) struct SendQueue {
    messages: Mutex<VecDeque<QueuedMessage>>,
    signal: Notify,
}

struct QueuedMessage {
    call_id: u64,
    header: Bytes,
    remainder: Body,
}

impl SendQueue {
    pub(crate) fn push_message(&self, call_id: u64, kind: Kind, body: Body) {
        let mut header = Vec::with_capacity(64);
        (0u8, Header { call_id, kind, size_bytes: count_bytes(&body) })
            .serialize(&mut header)
            .expect("writing to a vector succeeds");
        header[0] = u8::try_from(header.len() - 1).expect("the client limits the length of a method's name");
        let push = if call_id == 0 { VecDeque::push_front } else { VecDeque::push_back };
        push(&mut self.messages.lock(), QueuedMessage { call_id, header: header.into(), remainder: body });
        self.signal.notify_one();
    }

    /// Removes the rest of the message of `call_id`, and returns whether there was any.
    pub(crate) fn remove_message(&self, call_id: u64) -> bool {
        let mut messages = self.messages.lock();
        let index = messages.iter().position(|message| message.call_id == call_id);
        index.and_then(|index| messages.remove(index)).is_some()
    }

    pub(crate) fn count_messages(&self) -> usize {
        self.messages.lock().len()
    }

    /// Writes the queued messages to `stream` until it fails.
    pub(crate) async fn write_messages(&self, mut stream: impl AsyncWrite + Unpin) -> Result<Infallible> {
        loop {
            let chunks = self.take_frames();
            if chunks.is_empty() {
                self.signal.notified().await;
                continue;
            }
            let mut slices: Vec<_> = chunks.iter().map(|chunk| IoSlice::new(chunk)).collect();
            let mut slices = &mut slices[..];
            while !slices.is_empty() {
                let length = stream.write_vectored(slices).await?;
                ensure!(length > 0, "the connection is closed");
                IoSlice::advance_slices(&mut slices, length);
            }
            stream.flush().await?;
            if self.count_messages() > 0 {
                // Other connections of this thread, with their control calls, run between two frames.
                yield_now().await;
            }
        }
    }

    /// Returns the chunks of the next frames, until they have [`FRAME_BYTES`] together.
    fn take_frames(&self) -> Vec<Bytes> {
        let (mut messages, mut chunks, mut total_bytes) = (self.messages.lock(), Vec::new(), 0);
        while total_bytes < FRAME_BYTES
            && let Some(mut message) = messages.pop_front()
        {
            chunks.push(message.header.clone());
            let mut free_bytes = FRAME_BYTES;
            while let Some(chunk) = message.remainder.pop_front_if(|chunk| chunk.len() <= free_bytes) {
                free_bytes -= chunk.len();
                chunks.push(chunk);
            }
            if let Some(chunk) = message.remainder.front_mut() {
                chunks.push(chunk.split_to(free_bytes));
                messages.push_back(message);
                break;
            }
            total_bytes += message.header.len() + FRAME_BYTES - free_bytes;
        }
        chunks
    }
}

/// When a connection without incoming bytes is tested, and when it then fails.
pub(crate) struct KeepAlive {
    pub(crate) ping_interval: Duration,
    pub(crate) ping_timeout: Duration,
}

/// Assembles the frames of a stream into messages, and exchanges pings.
pub(crate) struct FrameReader<'a, S> {
    stream: S,
    queue: &'a SendQueue,
    keep_alive: KeepAlive,
    /// The incomplete messages, by call ID.
    messages: HashMap<u64, PartialMessage>,
    /// When the arrival of a large message was last confirmed.
    receipt_time: Instant,
}

struct PartialMessage {
    header: Header,
    received_bytes: usize,
    /// `None` if the message is being discarded.
    body: Option<BodyBuffer>,
}

impl<'a, S: AsyncRead + Unpin> FrameReader<'a, S> {
    pub(crate) fn new(stream: S, queue: &'a SendQueue, keep_alive: KeepAlive) -> Self {
        Self { stream, queue, keep_alive, messages: HashMap::new(), receipt_time: Instant::now() }
    }

    pub(crate) fn count_partial_messages(&self) -> usize {
        self.messages.len()
    }

    /// Reads one frame, and returns the message that it completes. A message is discarded unless `accept` returns a buffer
    /// for its first frame. `report_late_ping` is called if a ping stays unanswered for another `ping_interval`.
    pub(crate) async fn read_frame(
        &mut self,
        accept: impl FnOnce(&Header) -> Option<BodyBuffer>,
        report_late_ping: impl Fn(),
    ) -> Result<Option<(Header, Bytes)>> {
        let (queue, &KeepAlive { ping_interval, ping_timeout }) = (self.queue, &self.keep_alive);
        let arrival_time = Mutex::new(Instant::now());
        let mut read = pin!(self.read_without_timeout(accept, &arrival_time));
        let (mut silence_time, mut timeout_count) = (*arrival_time.lock(), 0);
        loop {
            let silence = [ping_interval, 2 * ping_interval, ping_interval + ping_timeout][timeout_count];
            if let Ok(result) = timeout_at(silence_time + silence, &mut read).await {
                return result;
            }
            let last_arrival_time = *arrival_time.lock();
            if last_arrival_time > silence_time {
                (silence_time, timeout_count) = (last_arrival_time, 0);
                continue;
            }
            match timeout_count {
                0 => queue.push_message(0, Kind::Ping, Body::new()),
                1 => report_late_ping(),
                _ => bail!("a ping timed out after {ping_timeout:?}"),
            }
            // After a pause of this process, the other end still gets the whole time to answer.
            (silence_time, timeout_count) = (silence_time.max(Instant::now() - silence), timeout_count + 1);
        }
    }

    async fn read_without_timeout(
        &mut self,
        accept: impl FnOnce(&Header) -> Option<BodyBuffer>,
        arrival_time: &Mutex<Instant>,
    ) -> Result<Option<(Header, Bytes)>> {
        let header =
            &mut [0; u8::MAX as usize][..self.stream.read_u8().await.context("the connection is closed")?.into()];
        self.stream.read_exact(header).await?;
        let header = Header::try_from_slice(header).context("a frame's header is malformed")?;
        let mut message = match (self.messages.remove(&header.call_id), &header.kind) {
            (None, _) | (_, Kind::Cancellation) => {
                if header.kind == Kind::Ping {
                    self.queue.push_message(0, Kind::Pong, Body::new());
                }
                let mut body = if matches!(header.kind, Kind::Ping | Kind::Pong) { None } else { accept(&header) };
                if let Some(body) = &mut body {
                    body.bytes.reserve_exact(header.size_bytes.min(MAX_PREALLOCATION_BYTES));
                }
                PartialMessage { header, received_bytes: 0, body }
            }
            (Some(message), _) => {
                ensure!(header == message.header, "a frame has the header {header:?}, expected {:?}", message.header);
                message
            }
        };
        let mut missing_bytes = FRAME_BYTES.min(message.header.size_bytes - message.received_bytes);
        message.received_bytes += missing_bytes;
        let mut discarded = Vec::new();
        let body = message.body.as_mut().map_or(&mut discarded, |body| &mut body.bytes);
        body.reserve(missing_bytes);
        while missing_bytes > 0 {
            let length = self.stream.read_buf(&mut body.limit(missing_bytes)).await?;
            ensure!(length > 0, "the connection is closed");
            missing_bytes -= length;
            let now = Instant::now();
            *arrival_time.lock() = now;
            if message.header.size_bytes >= LARGE_MESSAGE_BYTES && now >= self.receipt_time + RECEIPT_INTERVAL {
                self.receipt_time = now;
                self.queue.push_message(0, Kind::Pong, Body::new());
            }
        }
        if message.received_bytes < message.header.size_bytes {
            self.messages.insert(message.header.call_id, message);
            yield_now().await;
            return Ok(None);
        }
        Ok(message.body.map(|body| (message.header, body.into())))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const KEEP_ALIVE: KeepAlive =
        KeepAlive { ping_interval: Duration::from_secs(2), ping_timeout: Duration::from_secs(5) };

    fn take_stream(queue: &SendQueue) -> Vec<u8> {
        std::iter::repeat_with(|| queue.take_frames().concat())
            .take_while(|bytes| !bytes.is_empty())
            .flatten()
            .collect()
    }

    /// Returns the call ID and the body of each message but call 3's, and the number of incomplete ones.
    async fn read_stream(stream: &[u8]) -> (Vec<(u64, Bytes)>, usize) {
        let (queue, mut messages) = (SendQueue::default(), Vec::new());
        let mut reader = FrameReader::new(stream, &queue, KEEP_ALIVE);
        while let Ok(message) = reader.read_frame(|header| (header.call_id != 3).then(BodyBuffer::default), || ()).await
        {
            messages.extend(message.map(|(header, body)| (header.call_id, body)));
        }
        (messages, reader.count_partial_messages())
    }

    #[tokio::test]
    async fn messages_in_any_chunks_arrive_whole_and_those_with_fewer_frames_first() {
        for seed in 0..10 {
            let (mut rng, queue, mut expected) = (StdRng::seed_from_u64(seed), SendQueue::default(), Vec::new());
            for call_id in 1..9 {
                let mut bytes =
                    vec![0u8; (FRAME_BYTES * rng.random_range(0..3) + rng.random_range(0..3)).saturating_sub(1)];
                rng.fill(&mut bytes[..]);
                let (bytes, split_index) = (Bytes::from(bytes.clone()), rng.random_range(0..=bytes.len()));
                let body = [bytes.slice(..split_index), bytes.slice(split_index..), Bytes::new()];
                queue.push_message(call_id, Kind::Response, body.into());
                expected.extend((call_id != 3).then_some((call_id, bytes)));
            }
            expected.sort_by_key(|(_, bytes)| bytes.len().div_ceil(FRAME_BYTES).max(1));
            assert!(read_stream(&take_stream(&queue)).await == (expected, 0), "seed {seed}");
        }
    }

    #[tokio::test]
    async fn a_ping_overtakes_the_queued_messages_and_is_answered() {
        let (queue, answers) = (SendQueue::default(), SendQueue::default());
        queue.push_message(1, Kind::Response, Body::new());
        queue.push_message(0, Kind::Ping, Body::new());
        let stream = take_stream(&queue);
        let message = FrameReader::new(&stream[..], &answers, KEEP_ALIVE)
            .read_frame(|_| Some(BodyBuffer::default()), || ())
            .await;
        assert_eq!(message.unwrap(), None);
        assert_eq!(Header::try_from_slice(&take_stream(&answers)[1..]).unwrap().kind, Kind::Pong);
    }

    #[tokio::test(start_paused = true)]
    async fn a_frame_that_arrives_slowly_is_confirmed_and_fails_only_when_its_bytes_stop() {
        let (queue, answers, (mut output, input)) =
            (SendQueue::default(), SendQueue::default(), tokio::io::duplex(FRAME_BYTES));
        queue.push_message(1, Kind::Response, [vec![0; FRAME_BYTES].into()].into());
        let write_slowly = async {
            for chunk in take_stream(&queue).chunks(1000).take(20) {
                tokio::time::sleep(RECEIPT_INTERVAL).await;
                output.write_all(chunk).await.unwrap();
            }
        };
        let (mut reader, start_time) = (FrameReader::new(input, &answers, KEEP_ALIVE), Instant::now());
        let (result, ()) = tokio::join!(reader.read_frame(|_| Some(BodyBuffer::default()), || ()), write_slowly);
        assert!(result.unwrap_err().to_string().contains("a ping timed out"));
        assert_eq!((start_time.elapsed().as_secs(), answers.count_messages()), (20 + 7, 20 + 1));
    }

    #[tokio::test]
    async fn only_a_cancellation_may_interrupt_a_message() {
        for (kind, expected) in [(Kind::Cancellation, vec![(1, Bytes::new())]), (Kind::Response, vec![])] {
            let queue = SendQueue::default();
            queue.push_message(1, Kind::Response, [vec![0; FRAME_BYTES + 1].into()].into());
            let first_frame = queue.take_frames().concat();
            assert_eq!(read_stream(&first_frame).await, (vec![], 1));
            assert!(queue.remove_message(1));
            queue.push_message(1, kind, Body::new());
            assert_eq!(read_stream(&[first_frame, take_stream(&queue)].concat()).await, (expected, 0));
        }
    }
}
