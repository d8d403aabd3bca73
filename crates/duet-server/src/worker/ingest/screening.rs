//! Asks the primary which uploads of a batch need their checks, and answers the others without evaluating them.
//!
//! A failed range check takes longer to answer than a passed one. So an upload is checked only while its failure would count
//! against its device's limit, and the response time of a deferred device does not depend on its values.

use duet_control::{ScreenedUpload, Screening, TIMING};
use duet_ledger::Decline;
use duet_protocol::http::ErrorCode;
use duet_protocol::{DeviceId, Request, Round};

use super::Ingest;
use super::ack::create_decline_failure;
use crate::Failure;
use crate::api::ScreenUploads;
use crate::worker::batching::Job;
use crate::worker::keyring::OpenedUpload;

impl Ingest {
    /// Returns those of `jobs` and of their `uploads` that may be checked, with their predicted round, and responds to the
    /// other jobs.
    pub(super) async fn screen_uploads(
        &self,
        jobs: Vec<Job>,
        uploads: Vec<OpenedUpload>,
    ) -> ((Vec<Job>, Vec<OpenedUpload>), Option<Round>) {
        let result = self.request_screenings(&uploads).await;
        let select_job = |(index, (job, upload)): (usize, (Job, OpenedUpload))| {
            match result.as_ref().map(|(screenings, _)| screenings[index]) {
                // The retry of a listed upload is stored again, because only that shows that no outage is in progress.
                Ok(Screening::Check | Screening::Listed) => return Some((job, upload)),
                Ok(Screening::DeviceLimit) => {
                    job.respond(Err(create_decline_failure(Decline::DeviceLimit, upload.request.get_header().version)));
                }
                Ok(Screening::TooManyChecks) => job.respond(Err(create_check_limit_failure())),
                Err(failure) => job.respond(Err(failure.clone())),
            }
            None
        };
        let selected = jobs.into_iter().zip(uploads).enumerate().filter_map(select_job).unzip();
        (selected, result.ok().and_then(|(_, round)| round))
    }

    /// Ends the permit of `job`, which the helper has not checked. If the call fails, the permit ends with its epochs.
    pub(super) async fn cancel_check(&self, job: &Job) {
        let unchecked_uploads = vec![describe_upload(&job.request, job.token.claims.get_subject())];
        let _ = self.uplink.call(ScreenUploads { uploads: Vec::new(), unchecked_uploads }, TIMING.report_timeout).await;
    }

    /// Returns one screening for each of `uploads`, and their predicted round.
    async fn request_screenings(&self, uploads: &[OpenedUpload]) -> Result<(Vec<Screening>, Option<Round>), Failure> {
        if uploads.is_empty() {
            return Ok((Vec::new(), None));
        }
        let screened = uploads.iter().map(|upload| describe_upload(&upload.request, upload.device)).collect();
        let request = ScreenUploads { uploads: screened, unchecked_uploads: Vec::new() };
        let (screenings, round) = tokio::select! {
            result = self.uplink.call_with_retry(request, TIMING.submit_timeout) => {
                result.map_err(|error| Failure::from_outage("the ledger is unreachable", error))?
            }
            refusal = self.view.wait_for_outage() => return Err(refusal),
        };
        if screenings.len() != uploads.len() {
            let detail = format!("the primary screened {} uploads, expected {}", screenings.len(), uploads.len());
            return Err(Failure::new(ErrorCode::Unavailable, detail));
        }
        Ok((screenings, round))
    }
}

fn create_check_limit_failure() -> Failure {
    let detail = "the device would exceed max_device_failures if its uploads that are being checked failed";
    Failure::from_limit(crate::failure::LocalLimit::Device, detail)
}

fn describe_upload(request: &Request, device: DeviceId) -> ScreenedUpload {
    ScreenedUpload { id: request.get_upload_id(), device, base_version: request.get_header().version }
}
