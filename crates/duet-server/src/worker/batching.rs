//! Gathers phones' requests into batches.

use std::sync::Arc;
use std::time::Duration;

use duet_protocol::Request;
use duet_protocol::http::ErrorCode;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::admission::{BatchPermit, Window};
use super::keyring::Token;
use crate::Failure;
use crate::failure::LocalLimit;

/// If no batch starts for this long, the waiting requests fail as overloaded.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(4);
/// A request also fails after this long in a moving queue, before its phone gives up. Requests are refused before their
/// bodies at a much shorter queue, so this concerns only a burst of bodies that end at once.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(20);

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

/// Answers all `jobs` of the batch of `permit` with `failure`.
pub(super) fn fail_batch(jobs: Vec<Job>, permit: BatchPermit, failure: &Failure) {
    permit.record_failure(failure.code == ErrorCode::Overloaded);
    jobs.into_iter().for_each(|job| job.respond(Err(failure.clone())));
}

pub(super) fn create_queue(window: &Arc<Window>) -> (Queue, Batches) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let batches = Batches { receiver, window: window.clone(), size_step: 1, start_time: Instant::now() };
    (Queue { sender }, batches)
}

/// Each of its requests holds a reservation of memory, which bounds it.
pub(super) struct Queue {
    sender: mpsc::UnboundedSender<Job>,
}

impl Queue {
    /// Queues a request and returns the body of its response.
    pub(super) async fn process_request(&self, request: Request, token: Token) -> Result<Vec<u8>, Failure> {
        let (response, receiver) = oneshot::channel();
        let _ = self.sender.send(Job { request, token, arrival_time: Instant::now(), response });
        receiver.await.unwrap_or_else(|_| Err(Failure::new(ErrorCode::NoVerdict, "the request was not answered")))
    }
}

pub(super) struct Batches {
    receiver: mpsc::UnboundedReceiver<Job>,
    window: Arc<Window>,
    size_step: usize,
    /// When the last batch started.
    start_time: Instant,
}

impl Batches {
    /// Waits until `max_size` jobs are queued or the first has waited for `linger`, and then for room in the window. Jobs
    /// that arrive meanwhile join the batch, so batches grow with the load. A batch of more than `size_step` jobs lingers
    /// up to twice as long to reach a multiple of it.
    pub(super) async fn gather_batch(
        &mut self,
        max_size: usize,
        linger: impl Fn() -> Duration,
    ) -> anyhow::Result<(Vec<Job>, BatchPermit)> {
        loop {
            let mut jobs = Vec::new();
            let max_size = max_size.min(self.window.get_max_batch_size());
            anyhow::ensure!(self.receiver.recv_many(&mut jobs, max_size).await > 0, "the queue is closed");
            let (start_time, linger) = (jobs[0].arrival_time, linger());
            self.receive_jobs(&mut jobs, max_size, start_time + linger).await;
            if jobs.len() > self.size_step {
                let whole_size = max_size.min(jobs.len().next_multiple_of(self.size_step));
                self.receive_jobs(&mut jobs, whole_size, start_time + 2 * linger).await;
            }
            let deadline =
                (jobs[0].arrival_time.max(self.start_time) + QUEUE_TIMEOUT).min(jobs[0].arrival_time + MAX_QUEUE_TIME);
            let wait = self.window.wait_for_room(|| max_size.min(jobs.len() + self.receiver.len()));
            let Ok(room) = timeout_at(deadline, wait).await else {
                jobs.into_iter().for_each(|job| job.respond(Err(create_overload_failure())));
                continue;
            };
            let size = room.min(max_size).min(jobs.len() + self.receiver.len());
            let free_count =
                (if size > self.size_step { size - size % self.size_step } else { size }).saturating_sub(jobs.len());
            jobs.extend(std::iter::from_fn(|| self.receiver.try_recv().ok()).take(free_count));
            self.start_time = Instant::now();
            jobs.retain(|job| !job.response.is_closed());
            if !jobs.is_empty() {
                let permit = self.window.start_batch(jobs.len());
                return Ok((jobs, permit));
            }
        }
    }

    /// Returns these batches for a kernel whose cost is that of the next multiple of `size_step` jobs.
    pub(super) fn with_size_step(self, size_step: usize) -> Self {
        Self { size_step, ..self }
    }

    async fn receive_jobs(&mut self, jobs: &mut Vec<Job>, size: usize, deadline: Instant) {
        while let room @ 1.. = size - jobs.len()
            && timeout_at(deadline, self.receiver.recv_many(jobs, room)).await.is_ok_and(|count| count > 0)
        {}
    }
}

pub(super) fn create_overload_failure() -> Failure {
    Failure::from_limit(LocalLimit::Queue, "the worker's queue is full")
}

#[cfg(test)]
mod tests {
    use duet_protocol::token::{issue_token, verify_token};
    use duet_protocol::{Secret, SigningKey};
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
        let (queue, batches) = create_queue(&Arc::default());
        let (queue, request) = (Arc::new(queue), create_upload(&create_deployment(), 0));
        let token = create_token();
        let send = |_| {
            let (queue, request, token) = (queue.clone(), request.clone(), token.clone());
            tokio::spawn(async move { queue.process_request(request, token).await })
        };
        let responses = (0..request_count).map(send).collect();
        while batches.receiver.len() < request_count {
            tokio::task::yield_now().await;
        }
        (queue, batches, responses)
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_partial_batch_lingers() {
        let (_queue, mut batches, _responses) = queue_requests(3).await;
        let start_time = Instant::now();
        for expected in [(2, Duration::ZERO), (1, LINGER)] {
            let (jobs, _) = batches.gather_batch(2, || LINGER).await.unwrap();
            assert_eq!((jobs.len(), start_time.elapsed()), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_lingers_for_a_whole_vector_only_if_it_has_one() {
        for (first_count, later_count, expected) in
            [(3, 9, (3, 50)), (5, 9, (12, 60)), (5, 1, (6, 100)), (8, 9, (8, 50))]
        {
            let (queue, batches, _responses) = queue_requests(first_count).await;
            let mut batches = batches.with_size_step(4);
            let permit = batches.window.start_batch(100);
            tokio::time::sleep(Duration::from_millis(1)).await;
            permit.record_success();
            let (start_time, request) =
                (Instant::now() - Duration::from_millis(1), create_upload(&create_deployment(), 0));
            for _ in 0..later_count {
                let (queue, request) = (queue.clone(), request.clone());
                tokio::spawn(async move {
                    tokio::time::sleep_until(start_time + Duration::from_millis(60)).await;
                    queue.process_request(request, create_token()).await
                });
            }
            let (jobs, _) = batches.gather_batch(32, || LINGER).await.unwrap();
            assert_eq!((jobs.len(), start_time.elapsed().as_millis()), expected, "first_count={first_count}");
        }
    }

    /// Two batches of 2 fit a new window, and each takes 3 s.
    #[tokio::test(start_paused = true)]
    async fn a_moving_queue_refuses_only_the_requests_beyond_its_time_limit() {
        let (_queue, mut batches, responses) = queue_requests(40).await;
        tokio::spawn(async move {
            while let Ok((jobs, permit)) = batches.gather_batch(10, || LINGER).await {
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_secs(3)).await;
                    jobs.into_iter().for_each(|job| job.respond(Ok(Vec::new())));
                    drop(permit);
                });
            }
        });
        for (index, response) in responses.into_iter().enumerate() {
            let expected = if index < 28 { Ok(Vec::new()) } else { Err(create_overload_failure()) };
            assert_eq!(response.await.unwrap(), expected, "request {index}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_abandoned_request_is_skipped_and_a_dropped_job_has_no_verdict() {
        let (_queue, mut batches, mut responses) = queue_requests(2).await;
        responses[0].abort();
        assert!(responses.remove(0).await.unwrap_err().is_cancelled());
        let (jobs, _) = batches.gather_batch(3, || LINGER).await.unwrap();
        assert_eq!(jobs.len(), 1);
        drop(jobs);
        assert_eq!(responses.remove(0).await.unwrap().unwrap_err().code, ErrorCode::NoVerdict);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_is_refused_if_the_window_has_no_room_in_time() {
        let (_queue, mut batches, responses) = queue_requests(100).await;
        let _permit = batches.window.start_batch(batches.window.get_status().limit);
        assert!(tokio::time::timeout(2 * QUEUE_TIMEOUT, batches.gather_batch(32, || LINGER)).await.is_err());
        for response in responses {
            assert_eq!(response.await.unwrap(), Err(create_overload_failure()));
        }
    }
}
