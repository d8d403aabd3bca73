//! The network between one session and the workers: it throttles, truncates, loses an ack, and records each attempt.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use duet_client::{BodyStream, Interceptor, Outcome};
use duet_protocol::{Request, RequestKind};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::plan::SessionPlan;
use crate::history::{Attempt, AttemptResult, FailedFetch, Traffic, UploadKind};
use crate::network::describe_exhausted_limit;
use crate::recorder::Recorder;

/// A throttled body is sent in chunks that each take this long.
const CHUNK_SECONDS: f64 = 0.05;
/// Lets the first part of a truncated upload leave the process before the connection closes.
const TRUNCATION_DELAY: Duration = Duration::from_millis(10);

pub(super) struct SessionInterceptor {
    recorder: Arc<Recorder>,
    plan: SessionPlan,
    uplink_bytes_per_second: Option<f64>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    upload_index: Option<usize>,
    has_lost_ack: bool,
    is_acked: bool,
    /// Counts successful attempts only, so at the first ack it is that of a session with no retry.
    traffic: Traffic,
}

impl SessionInterceptor {
    pub fn new(recorder: Arc<Recorder>, plan: SessionPlan, uplink_kbit_per_second: f64) -> Self {
        let uplink_bytes_per_second = (uplink_kbit_per_second > 0.0).then_some(uplink_kbit_per_second * 1000.0 / 8.0);
        Self { recorder, plan, uplink_bytes_per_second, state: Mutex::default() }
    }

    /// Names the upload that the following attempts send.
    pub fn set_upload_index(&self, upload_index: usize) {
        self.state.lock().upload_index = Some(upload_index);
    }
}

impl Interceptor for SessionInterceptor {
    fn wrap_body(&self, request: &Request, body: BodyStream) -> BodyStream {
        let is_truncated =
            request.get_header().kind == RequestKind::Upload && self.plan.upload == Some(UploadKind::Truncated);
        if !is_truncated && self.uplink_bytes_per_second.is_none() {
            return body;
        }
        let (rate, sent_fraction) = (self.uplink_bytes_per_second.unwrap_or(f64::INFINITY), self.plan.sent_fraction);
        // An upload's body can omit bytes of `request`.
        let throttle_parts = move |parts: Vec<Bytes>| {
            let mut bytes = Bytes::from(parts.concat());
            if is_truncated {
                bytes.truncate(((bytes.len() - 1) as f64 * sent_fraction) as usize);
            }
            throttle_bytes(bytes, rate)
        };
        let chunks = body.try_collect().map_ok(throttle_parts).try_flatten_stream();
        let disconnection = stream::once(async {
            sleep(TRUNCATION_DELAY).await;
            Err(io::Error::other("the phone went offline"))
        });
        chunks.chain(disconnection.take(is_truncated.into())).boxed()
    }

    fn check_response(&self, request: &Request) -> io::Result<()> {
        let is_ack = request.get_header().kind == RequestKind::Upload;
        if is_ack && self.plan.loses_ack && !std::mem::replace(&mut self.state.lock().has_lost_ack, true) {
            return Err(io::Error::other("the ack was lost"));
        }
        Ok(())
    }

    fn observe_attempt(&self, attempt: &duet_client::Attempt<'_>) {
        if let Some(duet_client::Error::Unreachable { cause, .. }) = attempt.error
            && let Some(limit) = describe_exhausted_limit(cause)
            && self.recorder.exhausted_limit.set(format!("a phone could not connect, because {limit}")).is_ok()
        {
            eprintln!("warning: phones must wait to connect, because {limit}; lower arrival.concurrency");
        }
        let mut state = self.state.lock();
        if attempt.result.is_ok() {
            state.traffic.sent_bytes += attempt.sent_bytes;
            state.traffic.received_bytes += attempt.received_bytes;
        }
        let code = attempt.error.and_then(duet_client::Error::get_code);
        let result = match attempt.result {
            Ok(Some(round)) => AttemptResult::Acked(round),
            Err(Outcome::Refused) => AttemptResult::Refused(code),
            Err(Outcome::Rejected) => AttemptResult::Rejected(code),
            Ok(None) | Err(Outcome::Unknown) => AttemptResult::Unknown,
        };
        let interval = self.recorder.convert_interval(attempt.started_at, attempt.ended_at);
        let Some(upload_index) = state.upload_index else {
            if attempt.result.is_err() {
                self.recorder.lock_history().failed_fetches.push(FailedFetch { end_us: interval.end_us, result });
            }
            return;
        };
        self.recorder.lock_history().attempts.push(Attempt { upload_index, interval, result });
        if let AttemptResult::Acked(round) = result
            && !std::mem::replace(&mut state.is_acked, true)
        {
            self.recorder.lock_history().traffic.keep_maximum(state.traffic);
            self.recorder.record_first_ack(round);
        }
    }
}

fn throttle_bytes(bytes: Bytes, bytes_per_second: f64) -> impl Stream<Item = io::Result<Bytes>> {
    stream::unfold((bytes, None), move |(mut bytes, sent_at): (Bytes, Option<Instant>)| async move {
        let chunk = bytes.split_to(bytes.len().min((bytes_per_second * CHUNK_SECONDS).ceil() as usize));
        let sent_at =
            sent_at.unwrap_or_else(Instant::now) + Duration::from_secs_f64(chunk.len() as f64 / bytes_per_second);
        sleep_until(sent_at).await;
        (!chunk.is_empty()).then_some((Ok(chunk), (bytes, Some(sent_at))))
    })
}
