//! The leader's copies and evaluation of a segment. A serving worker has the holder of the second copy evaluate it, so roles
//! add no transfer.

use std::sync::Arc;

use anyhow::Result;
use duet_control::{Member, WorkerId, WorkerInfo};
use duet_dpf::CheckState;
use duet_ledger::BlobId;
use duet_protocol::{Round, Version};
use duet_transport::Side;

use super::Ingest;
use crate::api::{EvaluateSegment, SecretShare};
use crate::worker::compute::Priority;
use crate::worker::keyring::OpenedUpload;
use crate::worker::storage::check_hash;
use crate::{Failure, Segment};

/// The start of each upload's checks, and the worker that has computed it.
pub(super) type StartedChecks = (WorkerId, Vec<CheckState>);

impl Ingest {
    /// Stores this operator's copies of `segment`, and starts the checks of its `uploads` while evaluating them into `round`.
    pub(super) async fn store_and_evaluate(
        self: &Arc<Self>,
        segment: &Segment,
        uploads: Vec<OpenedUpload>,
        round: Option<Round>,
    ) -> Result<StartedChecks, Failure> {
        let (blob, evaluators) = (BlobId::Segment(segment.id), self.list_evaluators());
        let uploads = Vec::from_iter(
            uploads.into_iter().map(|upload| (upload.request.get_header().version, upload.secret_share)),
        );
        if evaluators.is_empty() {
            let evaluate = self.check_and_claim(segment, uploads, round);
            let (checks, ()) = tokio::try_join!(evaluate, self.storage.store_copies(blob, segment.bytes.clone()))?;
            return Ok((self.identity.id, checks));
        }
        let upload_count = uploads.len();
        let delegate = async {
            let request = EvaluateSegment { id: segment.id, bytes: segment.bytes.clone(), uploads, round };
            let (evaluator, checks) =
                self.network.call_least_busy(Side::Own, evaluators, request, upload_count).await?;
            self.storage.store_replicas(blob, segment.bytes.clone(), &[evaluator]).await?;
            Ok((evaluator, checks))
        };
        Ok(tokio::try_join!(delegate, self.storage.store_locally(blob, segment.bytes.clone()))?.0)
    }

    pub(super) async fn handle_evaluate_segment(
        self: Arc<Self>,
        EvaluateSegment { id, bytes, uploads, round }: EvaluateSegment,
    ) -> Result<Result<Vec<CheckState>, Failure>> {
        let _permit = match self.admission.admit_relay(uploads.len()) {
            Ok(permit) => permit,
            Err(failure) => return Ok(Err(failure)),
        };
        let blob = BlobId::Segment(id);
        let segment = Segment { id, bytes: self.compute.run(Priority::Check, move || check_hash(blob, bytes)).await? };
        let evaluate = self.check_and_claim(&segment, uploads, round);
        Ok(tokio::try_join!(evaluate, self.storage.store_locally(blob, segment.bytes.clone()))
            .map(|(checks, ())| checks))
    }

    async fn check_and_claim(
        self: &Arc<Self>,
        segment: &Segment,
        uploads: Vec<(Version, SecretShare)>,
        round: Option<Round>,
    ) -> Result<Vec<CheckState>, Failure> {
        let (base_versions, shares): (Vec<_>, _) =
            uploads.into_iter().map(|(version, share)| (Some(version), Some(share))).unzip();
        let keys = self.decode_keys(segment, shares).await?;
        let checks = self.start_checks((segment.id, &keys), &base_versions, round).await?;
        // An earlier claim would also come from the worker of a hedged call that is then cancelled.
        self.first_pass.claim_segment(segment.id, keys);
        Ok(checks.into_iter().flatten().collect())
    }

    /// Returns the workers that can evaluate for this one. It evaluates by itself rather than put both copies in one zone.
    fn list_evaluators(&self) -> Vec<WorkerInfo> {
        if self.view.get_role().evaluates_uploads() {
            return Vec::new();
        }
        let is_remote = |member: &Member| !member.info.shares_zone(&self.identity.info);
        let has_remote_holder =
            !self.network.list_neighbors(Side::Own, |member| member.has_space && is_remote(member)).is_empty();
        self.network.list_neighbors(Side::Own, |member| {
            member.role.evaluates_uploads() && member.has_space && (is_remote(member) || !has_remote_holder)
        })
    }
}
