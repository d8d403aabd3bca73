//! Gathers phones' requests into batches.

use std::sync::Arc;
use std::time::Duration;

use duet_protocol::Request;
use duet_protocol::http::ErrorCode;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::keyring::Token;
use crate::Failure;

/// At full scale this is several seconds of one worker's work.
const QUEUE_CAPACITY: usize = 1024;
/// If no batch starts for this long, the waiting requests fail as overloaded.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(4);
/// The weight of the last batch in the mean time of a job.
const JOB_TIME_WEIGHT: f64 = 0.2;

/// A request whose phone waits for the response body.
pub(super) struct Job {
    pub(super) request: Request,
    pub(super) token: Token,
    arrival_time: Instant,
    response: oneshot::Sender<Result<Vec<u8>, Failure>>,
}

impl Job {
    pub(super) fn respond(self, result: Result<Vec<u8>, Failure>) {
        let _ = self.response.send(result);
    }
}

/// Answers the jobs whose result is a failure, and returns the others with their values.
pub(super) fn respond_to_failures<T>(jobs: Vec<Job>, results: Vec<Result<T, Failure>>) -> (Vec<Job>, Vec<T>) {
    let keep_success = |(job, result): (Job, Result<T, Failure>)| match result {
        Ok(value) => Some((job, value)),
        Err(failure) => {
            job.respond(Err(failure));
            None
        }
    };
    jobs.into_iter().zip(results).filter_map(keep_success).unzip()
}

pub(super) fn create_queue() -> (Queue, Batches) {
    let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
    let backlog = Arc::<Mutex<Backlog>>::default();
    (Queue { sender, backlog: backlog.clone() }, Batches { receiver, backlog, started_at: Instant::now() })
}

#[derive(Default)]
struct Backlog {
    /// The size of the batch that waits for a slot, or 0.
    blocked_count: usize,
    /// The mean time for each job between the starts of two batches, which counts as zero if a slot was free.
    job_time: Duration,
}

pub(super) struct Queue {
    sender: mpsc::Sender<Job>,
    backlog: Arc<Mutex<Backlog>>,
}

impl Queue {
    /// Returns how long a new request would wait for a slot.
    pub(super) fn estimate_delay(&self) -> Duration {
        let backlog = self.backlog.lock();
        backlog.job_time * (backlog.blocked_count + QUEUE_CAPACITY - self.sender.capacity()) as u32
    }

    /// Queues a request and returns the body of its response.
    pub(super) async fn process_request(&self, request: Request, token: Token) -> Result<Vec<u8>, Failure> {
        let (response, receiver) = oneshot::channel();
        self.sender
            .try_send(Job { request, token, arrival_time: Instant::now(), response })
            .map_err(|_| create_overload_failure())?;
        receiver.await.unwrap_or_else(|_| Err(Failure::new(ErrorCode::NoVerdict, "the request was not answered")))
    }
}

pub(super) struct Batches {
    receiver: mpsc::Receiver<Job>,
    backlog: Arc<Mutex<Backlog>>,
    /// When the last batch got its slot.
    started_at: Instant,
}

impl Batches {
    /// Waits until `max_size` jobs are queued or the first has waited for `linger`, and then for one of `slots`. Jobs that
    /// arrive meanwhile join the batch, so batches grow with the load.
    pub(super) async fn gather_batch(
        &mut self,
        max_size: usize,
        linger: impl Fn() -> Duration,
        slots: &Arc<Semaphore>,
    ) -> anyhow::Result<(Vec<Job>, OwnedSemaphorePermit)> {
        loop {
            let mut jobs = Vec::new();
            anyhow::ensure!(self.receiver.recv_many(&mut jobs, max_size).await > 0, "the queue is closed");
            let deadline = jobs[0].arrival_time + linger();
            while let room @ 1.. = max_size - jobs.len()
                && timeout_at(deadline, self.receiver.recv_many(&mut jobs, room)).await.is_ok_and(|count| count > 0)
            {
            }
            let waiting_since = jobs[0].arrival_time.max(self.started_at);
            let is_blocked = slots.available_permits() == 0;
            self.backlog.lock().blocked_count = jobs.len();
            let slot = timeout_at(waiting_since + QUEUE_TIMEOUT, slots.clone().acquire_owned()).await;
            self.backlog.lock().blocked_count = 0;
            let Ok(slot) = slot else {
                jobs.into_iter().for_each(|job| job.respond(Err(create_overload_failure())));
                continue;
            };
            let room = max_size - jobs.len();
            jobs.extend(std::iter::from_fn(|| self.receiver.try_recv().ok()).take(room));
            self.started_at = Instant::now();
            // A partial batch takes nearly as long as a full one, and a backlog has only full ones.
            let job_time = if is_blocked { waiting_since.elapsed() / max_size as u32 } else { Duration::ZERO };
            let mut backlog = self.backlog.lock();
            backlog.job_time = backlog.job_time.mul_f64(1.0 - JOB_TIME_WEIGHT) + job_time.mul_f64(JOB_TIME_WEIGHT);
            jobs.retain(|job| !job.response.is_closed());
            if !jobs.is_empty() {
                return Ok((jobs, slot?));
            }
        }
    }
}

pub(super) fn create_overload_failure() -> Failure {
    Failure::new(ErrorCode::Overloaded, "the worker's queue is full")
}

#[cfg(test)]
mod tests {
    use duet_protocol::token::{issue_token, verify_token};
    use duet_protocol::{Secret, SigningKey};
    use futures::FutureExt;
    use tokio::task::JoinHandle;

    use super::*;
    use crate::fixture::{create_deployment, create_upload};

    const LINGER: Duration = Duration::from_millis(50);

    type Response = JoinHandle<Result<Vec<u8>, Failure>>;

    fn create_token() -> Token {
        let key = SigningKey::from_seed(&Secret([1; 32]));
        let text = issue_token(&key, "device", &key.get_public_key(), 0);
        Token { claims: verify_token(&[key.get_public_key().into()], &text, Duration::ZERO).unwrap(), text }
    }

    async fn queue_requests(request_count: usize) -> (Arc<Queue>, Batches, Vec<Response>) {
        let (queue, batches) = create_queue();
        let (queue, request) = (Arc::new(queue), create_upload(&create_deployment(), 0));
        let token = create_token();
        let send = |_| {
            let (queue, request, token) = (queue.clone(), request.clone(), token.clone());
            tokio::spawn(async move { queue.process_request(request, token).await })
        };
        let responses = (0..request_count).map(send).collect();
        while queue.sender.capacity() > QUEUE_CAPACITY - request_count {
            tokio::task::yield_now().await;
        }
        (queue, batches, responses)
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_partial_batch_lingers() {
        let (_queue, mut batches, _responses) = queue_requests(5).await;
        let (slots, start_time) = (Arc::new(Semaphore::new(1)), Instant::now());
        for expected in [(3, Duration::ZERO), (2, LINGER)] {
            let (jobs, _) = batches.gather_batch(3, || LINGER, &slots).await.unwrap();
            assert_eq!((jobs.len(), start_time.elapsed()), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_moving_queue_refuses_nothing_and_estimates_its_delay() {
        let (queue, mut batches, responses) = queue_requests(300).await;
        let slots = Arc::new(Semaphore::new(1));
        for _ in 0..20 {
            let (jobs, slot) = batches.gather_batch(10, || LINGER, &slots).await.unwrap();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                jobs.into_iter().for_each(|job| job.respond(Ok(Vec::new())));
                drop(slot);
            });
        }
        assert_eq!(queue.estimate_delay().as_secs_f64().round(), 10.0);
        for response in responses.into_iter().take(200) {
            assert_eq!(response.await.unwrap(), Ok(Vec::new()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_abandoned_request_is_skipped_and_a_dropped_job_has_no_verdict() {
        let (_queue, mut batches, mut responses) = queue_requests(2).await;
        responses.remove(0).abort();
        let (jobs, _) = batches.gather_batch(3, || LINGER, &Arc::new(Semaphore::new(1))).await.unwrap();
        assert_eq!(jobs.len(), 1);
        drop(jobs);
        assert_eq!(responses.remove(0).await.unwrap().unwrap_err().code, ErrorCode::NoVerdict);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_is_refused_if_the_queue_is_full_or_no_slot_is_free_in_time() {
        let (queue, mut batches, responses) = queue_requests(QUEUE_CAPACITY).await;
        let excess = queue.process_request(create_upload(&create_deployment(), 0), create_token()).now_or_never();
        assert_eq!(excess, Some(Err(create_overload_failure())));
        let slots = Arc::new(Semaphore::new(0));
        assert!(tokio::time::timeout(2 * QUEUE_TIMEOUT, batches.gather_batch(32, || LINGER, &slots)).await.is_err());
        for response in responses {
            assert_eq!(response.await.unwrap(), Err(create_overload_failure()));
        }
    }
}
