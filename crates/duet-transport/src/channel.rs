//! The client's end of one RPC connection.

use std::{collections::HashMap, convert::Infallible, sync::Arc};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{Semaphore, oneshot},
    task::AbortHandle,
};

use crate::{
    RpcError,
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
}

#[derive(Default)]
struct Calls {
    last_id: u64,
    responders: HashMap<u64, oneshot::Sender<Result<Bytes, RpcError>>>,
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

    /// Returns whether the server has refused or failed a call since this was last asked.
    pub(crate) fn take_failure(&self) -> bool {
        std::mem::take(&mut self.state.calls.lock().has_failed_call)
    }

    /// Returns the encoded response. Dropping the future cancels the call.
    pub(crate) async fn call(&self, method_name: &str, request: Body) -> Result<Bytes, RpcError> {
        let _permit = self.permits.acquire().await;
        let (State { queue, calls }, (responder, response)) = (&*self.state, oneshot::channel());
        let call_id = {
            let calls = &mut *calls.lock();
            if let Some(error) = &calls.error {
                return Err(RpcError::NotSent(error.clone()));
            }
            calls.last_id += 1;
            calls.responders.insert(calls.last_id, responder);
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
        for (call_id, responder) in calls.responders.drain() {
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
            if size_bytes > limit_bytes {
                let cause = format!("the response has {size_bytes} bytes, the limit is {limit_bytes}");
                self.finish_call(call_id, Err(RpcError::NoAnswer(cause)));
            }
            self.calls.lock().responders.contains_key(&call_id)
        };
        loop {
            // A call that has timed out during the silence counts too, or short calls would never replace a dead connection.
            let (last_id, has_calls) = {
                let calls = self.calls.lock();
                (calls.last_id, !calls.responders.is_empty())
            };
            let needs_ping = || has_calls || self.calls.lock().last_id > last_id;
            let Some((header, body)) = reader.read_frame(accept, needs_ping).await? else { continue };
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
        if let Some(responder) = self.calls.lock().responders.remove(&call_id) {
            let _ = responder.send(result);
        }
    }
}
