//! The gateway's side: gathers other workers' calls and sends them to the primary in batches.

use std::sync::Arc;
use std::time::Duration;

use duet_control::TIMING;
use duet_transport::RpcError;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::PrimaryClient;
use crate::api::{Call, ExecuteCalls, Reply};

pub(crate) struct Forwarder {
    primary: Arc<PrimaryClient>,
    queue: Mutex<Vec<PendingCall>>,
    queue_signal: Notify,
}

struct PendingCall {
    call: Call,
    arrival_time: Instant,
    response: oneshot::Sender<Result<Reply, RpcError>>,
}

impl Forwarder {
    pub(crate) fn new(primary: Arc<PrimaryClient>) -> Self {
        Self { primary, queue: Mutex::default(), queue_signal: Notify::new() }
    }

    /// Has the primary execute `call` at most once. [`RpcError::NotSent`] means that it never will.
    pub(crate) async fn forward(&self, call: Call) -> Result<Reply, RpcError> {
        let (response, receiver) = oneshot::channel();
        self.enqueue_call(PendingCall { call, arrival_time: Instant::now(), response });
        receiver.await.unwrap_or_else(|_| Err(RpcError::NoAnswer("the primary's reply is malformed".into())))
    }

    /// Sends the queued calls once in each interval, until the future is dropped.
    pub(crate) async fn run(self: &Arc<Self>, get_interval: impl Fn() -> Duration) {
        loop {
            self.queue_signal.notified().await;
            let has_primary = timeout(TIMING.gateway_search_timeout, self.primary.find_primary()).await.is_ok();
            let mut calls = std::mem::take(&mut *self.queue.lock());
            calls.retain(|pending| !pending.response.is_closed());
            if !has_primary {
                fail_calls(calls, &RpcError::NotSent("the gateway has found no primary".into()));
                continue;
            }
            // Submissions wait for a block, and must not delay the calls that are answered at once.
            let (submissions, others) = calls.into_iter().partition(|pending| matches!(pending.call, Call::Submit(_)));
            tokio::spawn(self.clone().send_batch(submissions));
            tokio::spawn(self.clone().send_batch(others));
            sleep(get_interval()).await;
        }
    }

    async fn send_batch(self: Arc<Self>, batch: Vec<PendingCall>) {
        if batch.is_empty() {
            return;
        }
        let request = ExecuteCalls { calls: batch.iter().map(|pending| pending.call.clone()).collect() };
        match self.primary.call(request, TIMING.submit_timeout).await {
            Ok(replies) => {
                for (pending, result) in batch.into_iter().zip(replies.unpack().unwrap_or_default()) {
                    let has_no_commands = matches!(&result, Ok(Reply::PollCommands(commands)) if commands.is_empty());
                    if has_no_commands && pending.arrival_time.elapsed() < TIMING.poll_duration {
                        self.enqueue_call(pending);
                    } else {
                        let _ = pending.response.send(result.map_err(RpcError::Failed));
                    }
                }
            }
            // The next batch goes to the new primary, if there is one.
            Err(error @ RpcError::NotSent(_)) => {
                let (recent, expired): (Vec<_>, _) = batch
                    .into_iter()
                    .partition(|pending| pending.arrival_time.elapsed() < TIMING.gateway_search_timeout);
                recent.into_iter().for_each(|pending| self.enqueue_call(pending));
                fail_calls(expired, &error);
            }
            Err(error) => fail_calls(batch, &error),
        }
    }

    fn enqueue_call(&self, pending: PendingCall) {
        self.queue.lock().push(pending);
        self.queue_signal.notify_one();
    }
}

fn fail_calls(calls: Vec<PendingCall>, error: &RpcError) {
    calls.into_iter().for_each(|pending| _ = pending.response.send(Err(error.clone())));
}
