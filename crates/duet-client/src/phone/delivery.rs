//! The attempts of one upload, which omit the bytes that a worker already has.

use duet_protocol::http::{ErrorCode, Outcome};
use duet_protocol::{Request, Round};
use parking_lot::Mutex;

use crate::connection::AttemptOptions;
use crate::{Connection, Error, VerifiedAck, Worker};

/// What the attempts so far have shown.
pub(super) struct Delivery<'a> {
    connection: &'a Connection,
    /// The round in which the device has another upload.
    busy_round: Mutex<Option<Round>>,
    /// A worker, and the number of bytes from the start of the shared levels that it is believed to have.
    cached_part: Mutex<Option<(Worker, usize)>>,
}

impl<'a> Delivery<'a> {
    /// `tree_holder` answered the fetch whose tree the upload extends.
    pub(super) fn new(connection: &'a Connection, request: Option<&Request>, tree_holder: Option<Worker>) -> Self {
        let cached_part = Mutex::new(tree_holder.zip(request.map(|request| request.get_shared_levels().len())));
        Self { connection, busy_round: Mutex::default(), cached_part }
    }

    /// Sends `request` to `worker`, and at once again in full if the worker does not have the bytes that it omitted.
    pub(super) async fn send_upload(
        &self,
        worker: &Worker,
        token: &str,
        request: &Request,
    ) -> Result<VerifiedAck, Error> {
        loop {
            let cached_part = self.cached_part.lock().take_if(|(holder, _)| holder == worker);
            let omitted_bytes = cached_part.as_ref().map_or(0, |(_, length)| *length);
            let options = AttemptOptions { busy_round: *self.busy_round.lock(), omitted_bytes };
            let result = self.connection.send_upload_with(worker, token, request, options).await;
            let Err(Error::Server { problem, .. }) = &result else { return result };
            if problem.code == ErrorCode::UnknownTree && cached_part.is_some() {
                continue;
            }
            *self.busy_round.lock() = options.busy_round.max(problem.open_round);
            if problem.has_upload {
                let levels = request.get_shared_levels();
                *self.cached_part.lock() = Some((worker.clone(), request.as_bytes().len() - levels.start));
            } else if problem.outcome == Outcome::Refused && cached_part.is_some() {
                // Most refusals precede the body, and then the worker keeps what it had.
                *self.cached_part.lock() = cached_part;
            }
            return result;
        }
    }
}
