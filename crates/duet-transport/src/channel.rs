//! The client's end of one RPC connection.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{Semaphore, oneshot},
    task::AbortHandle,
};

use crate::{
    MemoryBudget, RpcError,
    framing::{Body, FrameReader, Header, KeepAlive, Kind, SendQueue},
    method::MAX_CONCURRENT_CALLS,
};

/// A connection that carries many calls at once. Dropping it closes the connection.
pub(crate) struct Channel {
    state: Arc<State>,
    permits: Semaphore,
    task: AbortHandle,
}

#[derive(Default)]
struct State {
    queue: SendQueue,
    calls: Mutex<Calls>,
    has_late_ping: AtomicBool,
}

#[derive(Default)]
struct Calls {
    last_id: u64,
    responders: HashMap<u64, (oneshot::Sender<Result<Bytes, RpcError>>, MemoryBudget)>,
    /// Why the connection has ended.
    error: Option<String>,
    has_failed_call: bool,
}

impl Channel {
    /// Sends `hello` on `stream`, and starts the task that drives it until `revocation`. A response may have `limit_bytes`.
    pub(crate) fn start(
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
        hello: Body,
        keep_alive: KeepAlive,
        limit_bytes: usize,
        revocation: impl Future<Output = Result<Infallible>> + Send + 'static,
    ) -> Self {
        let state = Arc::<State>::default();
        state.queue.push_message(0, Kind::Hello, hello);
        let task = tokio::spawn(state.clone().run(stream, keep_alive, limit_bytes, revocation)).abort_handle();
        Self { state, permits: Semaphore::new(MAX_CONCURRENT_CALLS), task }
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.state.calls.lock().error.is_some()
    }

    /// Returns whether the answer to a ping is overdue, so that the connection is either lost or congested.
    pub(crate) fn has_late_ping(&self) -> bool {
        self.state.has_late_ping.load(Ordering::Relaxed)
    }

    /// Returns whether the server has refused or failed a call since this was last asked.
    pub(crate) fn take_failure(&self) -> bool {
        std::mem::take(&mut self.state.calls.lock().has_failed_call)
    }

    /// Returns the encoded response, which counts against `budget`. Dropping the future cancels the call.
    pub(crate) async fn call(
        &self,
        method_name: &str,
        request: Body,
        budget: &MemoryBudget,
    ) -> Result<Bytes, RpcError> {
        let _permit = self.permits.acquire().await;
        let (State { queue, calls, .. }, (responder, response)) = (&*self.state, oneshot::channel());
        let call_id = {
            let calls = &mut *calls.lock();
            if let Some(error) = &calls.error {
                return Err(RpcError::NotSent(error.clone()));
            }
            calls.last_id += 1;
            calls.responders.insert(calls.last_id, (responder, budget.clone()));
            queue.push_message(calls.last_id, Kind::Request { method_name: method_name.into() }, request);
            calls.last_id
        };
        scopeguard::defer! {
            if calls.lock().responders.remove(&call_id).is_some() {
                queue.remove_message(call_id);
                queue.push_message(call_id, Kind::Cancellation, Body::new());
            }
        }
        response.await.unwrap_or_else(|_| Err(RpcError::NoAnswer("the connection is closed".into())))
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl State {
    async fn run(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite,
        keep_alive: KeepAlive,
        limit_bytes: usize,
        revocation: impl Future<Output = Result<Infallible>>,
    ) {
        let (input, output) = tokio::io::split(stream);
        let reader = FrameReader::new(input, &self.queue, keep_alive);
        // Reading comes first, so that no request is written to a connection that the server has already closed.
        let Err(error) = tokio::try_join!(biased; self.read_responses(reader, limit_bytes), self.queue.write_messages(output), revocation);
        let (cause, mut calls) = (format!("{error:#}"), self.calls.lock());
        for (call_id, (responder, _)) in calls.responders.drain() {
            let create_error = if self.queue.remove_message(call_id) { RpcError::NotSent } else { RpcError::NoAnswer };
            let _ = responder.send(Err(create_error(cause.clone())));
        }
        calls.error = Some(cause);
    }

    async fn read_responses(
        &self,
        mut reader: FrameReader<'_, impl AsyncRead + Unpin>,
        limit_bytes: usize,
    ) -> Result<Infallible> {
        let accept = |&Header { call_id, size_bytes, .. }: &Header| {
            let buffer = if size_bytes > limit_bytes {
                Err(format!("the response has {size_bytes} bytes, the limit is {limit_bytes}"))
            } else {
                self.calls.lock().responders.get(&call_id).map(|(_, budget)| budget.reserve_buffer(size_bytes))?
            };
            buffer.map_err(|cause| self.finish_call(call_id, Err(RpcError::NoAnswer(cause)))).ok()
        };
        loop {
            let message = reader.read_frame(accept, || self.has_late_ping.store(true, Ordering::Relaxed)).await?;
            self.has_late_ping.store(false, Ordering::Relaxed);
            let Some((header, body)) = message else { continue };
            let get_text = || String::from_utf8_lossy(&body).into_owned();
            let result = match header.kind {
                Kind::Response => Ok(body),
                Kind::Refusal => Err(RpcError::NotSent(get_text())),
                Kind::Failure => Err(RpcError::Failed(get_text())),
                kind => anyhow::bail!("the server sent a message of kind {kind:?}"),
            };
            if result.is_err() {
                self.calls.lock().has_failed_call = true;
            }
            self.finish_call(header.call_id, result);
        }
    }

    fn finish_call(&self, call_id: u64, result: Result<Bytes, RpcError>) {
        if let Some((responder, _)) = self.calls.lock().responders.remove(&call_id) {
            let _ = responder.send(result);
        }
    }
}
