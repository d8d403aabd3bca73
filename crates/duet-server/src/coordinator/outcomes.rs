//! Tells the workers what became of a device's earlier uploads.

use std::sync::Arc;

use anyhow::{Result, ensure};
use duet_control::Screening;
use duet_ledger::{Chain, UploadStatus};
use duet_protocol::{Round, Version};

use super::term::PrimaryState;
use crate::api::{GetLastListing, GetUploadStatus, Listing, ScreenUploads};

impl PrimaryState {
    /// A phone sends its rows again after [`UploadStatus::Closed`], so that needs a current ledger and a final version.
    pub(super) async fn handle_get_upload_status(self: Arc<Self>, request: GetUploadStatus) -> Result<UploadStatus> {
        self.confirm_synchronized().await?;
        let (status, version) = self.coordinator.read_chain(|chain| {
            let version = chain.get_latest_version().map(|latest| latest.record.version);
            (chain.get_upload_status(request.upload_id, request.device, request.base_version), version)
        });
        self.check_version_finality(version).await.map(|()| status)
    }

    /// The block that takes an upload applies the limits again, so this needs no confirmation by a quorum.
    pub(super) async fn handle_screen_uploads(
        self: Arc<Self>,
        request: ScreenUploads,
    ) -> Result<(Vec<Screening>, Option<Round>)> {
        let mut predictor = self.round_predictor.lock();
        Ok(self.coordinator.replica.read(|state| {
            let (mut limiter, chain) = (state.device_limiter.lock(), state.ledger.get_chain());
            request.unchecked_uploads.iter().for_each(|upload| limiter.cancel_check(upload));
            let screenings = Vec::from_iter(request.uploads.iter().map(|upload| limiter.screen_upload(chain, upload)));
            let new_uploads =
                request.uploads.iter().zip(&screenings).filter(|(_, screening)| **screening == Screening::Check);
            let new_uploads = Vec::from_iter(new_uploads.map(|(upload, _)| *upload));
            (
                screenings,
                predictor.predict_round(self.get_time(), chain, self.coordinator.policy.round_size, &new_uploads),
            )
        }))
    }

    /// Every session asks this. The ledger keeps out an upload that a later round supersedes, so this needs no confirmation
    /// by a quorum.
    pub(super) async fn handle_get_last_listing(
        self: Arc<Self>,
        request: GetLastListing,
    ) -> Result<(Version, Option<Listing>)> {
        if !self.is_synchronized() {
            self.wait_until_synchronized().await?;
        }
        let (actual, expected) = (self.coordinator.read_chain(Chain::get_next_version), request.next_version);
        ensure!(actual >= expected, "this primary has next_version={actual}, expected at least {expected}");
        Ok((actual, self.coordinator.listings.find_listing(request.device)?))
    }
}
