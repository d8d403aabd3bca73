//! Admits requests within fixed limits of memory and time.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Deployment, Request};
use futures::StreamExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use super::batching::create_overload_failure;
use crate::Failure;

/// The memory for the bodies of all requests in progress: about 1,400 uploads at 2,000,000 rows.
const BUDGET_BYTES: usize = 256 << 20;
/// New requests are refused below this, which leaves room for those in progress to finish.
const ADMISSION_BYTES: usize = BUDGET_BYTES / 4;
/// A full buffer grows to this multiple of the bytes received. With chunks of 16 KiB an upload is moved once.
const GROWTH_FACTOR: usize = 4;
/// The memory for the lists that clients have yet to read: 20 lists of 200,000 uploads.
const RESPONSE_BUDGET_BYTES: usize = 64 << 20;
/// No deployment has longer requests. A shorter body that is too long here may be valid elsewhere, which its header shows.
const MAX_REQUEST_BYTES: usize = 1 << 20;
/// An upload takes 15 s at 100 kbit/s.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Reads of records and lists need no token, so only this many run at once.
const MAX_PUBLIC_READS: usize = 8;
/// The batches that a helper worker processes at once. Each takes up to 12 MB.
const MAX_RELAYS: usize = 32;

pub(super) struct AdmissionControl {
    /// One permit for each allocated byte. A buffer grows as bytes arrive, so a sender that stalls early holds few.
    budget: Semaphore,
    response_budget: Arc<Semaphore>,
    public_reads: Semaphore,
    relays: Semaphore,
}

impl Default for AdmissionControl {
    fn default() -> Self {
        Self {
            budget: Semaphore::new(BUDGET_BYTES),
            response_budget: Arc::new(Semaphore::new(RESPONSE_BUDGET_BYTES)),
            public_reads: Semaphore::new(MAX_PUBLIC_READS),
            relays: Semaphore::new(MAX_RELAYS),
        }
    }
}

impl AdmissionControl {
    /// Returns a body of at most `max_bytes`, and the permit that accounts for it. Without memory for it, the body is
    /// still read to its end, because a phone that is cut off cannot tell a refusal from a lost ack.
    pub(super) async fn read_body(
        &self,
        deployment: &Deployment,
        body: Body,
        max_bytes: usize,
    ) -> Result<(Bytes, SemaphorePermit<'_>), Failure> {
        let create_size_failure = || Failure::new(ErrorCode::TooLarge, format!("the body exceeds {max_bytes} bytes"));
        if body.size_hint().lower() > MAX_REQUEST_BYTES as u64 {
            return Err(create_size_failure());
        }
        let is_admitted = self.budget.available_permits() >= ADMISSION_BYTES;
        let mut buffer =
            self.budget.try_acquire_many(0).ok().filter(|_| is_admitted).map(|permit| (Vec::new(), permit));
        let deadline = Instant::now() + BODY_TIMEOUT;
        let mut chunks = body.into_data_stream();
        let mut length = 0;
        while let Some(chunk) = timeout_at(deadline.min(Instant::now() + SILENCE_TIMEOUT), chunks.next())
            .await
            .map_err(|_| Failure::new(ErrorCode::SlowRequest, format!("the body stalled after {length} bytes")))?
        {
            let chunk = chunk
                .map_err(|_| Failure::new(ErrorCode::SlowRequest, format!("the body ended after {length} bytes")))?;
            length += chunk.len();
            if length > max_bytes {
                let (bytes, _) = buffer.ok_or_else(create_overload_failure)?;
                Request::check_deployment(deployment, &[&bytes, &chunk[..]].concat())?;
                return Err(create_size_failure());
            }
            buffer = buffer.and_then(|(mut bytes, mut permit): (Vec<u8>, _)| {
                if length > permit.num_permits() {
                    let capacity = max_bytes.min(GROWTH_FACTOR * length);
                    permit.merge(self.budget.try_acquire_many((capacity - permit.num_permits()) as u32).ok()?);
                    bytes.reserve_exact(capacity - bytes.len());
                }
                bytes.extend_from_slice(&chunk);
                Some((bytes, permit))
            });
        }
        buffer.map(|(bytes, permit)| (bytes.into(), permit)).ok_or_else(create_overload_failure)
    }

    /// Returns `bytes`, which count against the budget for responses until the connection has sent or dropped them.
    pub(super) fn admit_response(&self, bytes: Bytes) -> Result<Bytes, Failure> {
        let permit = self.response_budget.clone().try_acquire_many_owned(bytes.len().min(RESPONSE_BUDGET_BYTES) as u32);
        Ok(Bytes::from_owner(AdmittedResponse { bytes, _permit: permit.map_err(|_| create_overload_failure())? }))
    }

    pub(super) fn admit_relay(&self) -> Result<SemaphorePermit<'_>, Failure> {
        self.relays.try_acquire().map_err(|_| create_overload_failure())
    }

    pub(super) async fn admit_public_read(&self) -> Result<SemaphorePermit<'_>, Failure> {
        let permit = tokio::time::timeout(Duration::from_secs(1), self.public_reads.acquire()).await;
        permit.ok().and_then(Result::ok).ok_or_else(create_overload_failure)
    }
}

struct AdmittedResponse {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for AdmittedResponse {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::pin::pin;

    use duet_protocol::http::Outcome;
    use duet_protocol::{Party, RequestKind};
    use futures::{Stream, stream};

    use super::*;
    use crate::fixture::{create_deployment, create_upload};

    const MAX_BYTES: usize = 1000;

    fn create_chunks(length: usize) -> impl Stream<Item = Result<Vec<u8>, Infallible>> + use<> {
        stream::iter((0..length).map(|index| Ok(vec![index as u8])))
    }

    #[tokio::test]
    async fn a_body_holds_its_permits_and_may_not_exceed_max_bytes() {
        let (admission, deployment) = (AdmissionControl::default(), create_deployment());
        let read = |length| admission.read_body(&deployment, Body::from_stream(create_chunks(length)), MAX_BYTES);
        assert_eq!(read(MAX_BYTES + 1).await.unwrap_err().code, ErrorCode::TooLarge);
        let (bytes, _permit) = read(MAX_BYTES).await.unwrap();
        assert_eq!(bytes, Vec::from_iter((0..MAX_BYTES).map(|index| index as u8)));
        assert_eq!(admission.budget.available_permits(), BUDGET_BYTES - MAX_BYTES);
    }

    #[tokio::test]
    async fn a_request_for_another_deployment_is_refused_whatever_its_length() {
        let (admission, deployment) = (AdmissionControl::default(), create_deployment());
        let max_bytes = Request::get_length(deployment.get_catalog(), RequestKind::Upload);
        for catalog_rows in [16, 1025, duet_dpf::MAX_CATALOG_ROWS] {
            let [leader, helper] = [Party::Leader, Party::Helper].map(|party| {
                let mut profile = deployment.get_profile(party).clone();
                profile.parameters.catalog_rows = catalog_rows;
                profile
            });
            let upload = create_upload(&Deployment::new(leader, helper).unwrap(), 0);
            let body = admission.read_body(&deployment, upload.as_bytes().clone().into(), max_bytes).await;
            let result = body.and_then(|(bytes, _)| Ok(Request::decode(&deployment, RequestKind::Upload, bytes)?));
            let code = result.err().unwrap().code;
            assert_eq!(
                (code, code.get_outcome()),
                (ErrorCode::WrongDeployment, Outcome::Refused),
                "{catalog_rows} rows"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_body_holds_a_small_buffer_until_it_times_out() {
        let (admission, deployment) = (AdmissionControl::default(), create_deployment());
        let mut read = pin!(admission.read_body(
            &deployment,
            Body::from_stream(create_chunks(1).chain(stream::pending())),
            MAX_BYTES
        ));
        assert!(futures::poll!(&mut read).is_pending());
        assert_eq!(admission.budget.available_permits(), BUDGET_BYTES - GROWTH_FACTOR);
        assert_eq!(read.await.unwrap_err().code, ErrorCode::SlowRequest);
        assert_eq!(admission.budget.available_permits(), BUDGET_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_without_memory_is_refused_only_at_its_end() {
        let admission = AdmissionControl::default();
        let _permit = admission.budget.try_acquire_many((BUDGET_BYTES - ADMISSION_BYTES + 1) as u32).unwrap();
        let (delay, start_time) = (Duration::from_secs(1), Instant::now());
        let chunks = create_chunks(3).then(move |chunk| async move {
            tokio::time::sleep(delay).await;
            chunk
        });
        assert_eq!(
            admission.read_body(&create_deployment(), Body::from_stream(chunks), MAX_BYTES).await.unwrap_err().code,
            ErrorCode::Overloaded
        );
        assert_eq!(start_time.elapsed(), 3 * delay);
    }

    #[test]
    fn a_response_counts_against_the_budget_until_its_last_part_is_dropped() {
        let admission = AdmissionControl::default();
        let bytes = Bytes::from(vec![0; RESPONSE_BUDGET_BYTES / 2 + 1]);
        let unsent_part = admission.admit_response(bytes.clone()).unwrap().slice(1..);
        assert!(admission.admit_response(bytes.clone()).is_err());
        drop(unsent_part);
        assert!(admission.admit_response(bytes).is_ok());
    }
}
