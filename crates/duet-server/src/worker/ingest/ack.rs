//! Turns the ledger's verdict into the phone's answer.

use std::sync::Arc;

use anyhow::Result;
use duet_control::{LedgerRecord, TIMING};
use duet_ledger::{AckedBlock, BlobId, Decline, SubmissionResult, Verdict};
use duet_protocol::http::ErrorCode;
use duet_protocol::{
    Ack, FileGroup, InclusionProof, Loss, Round, SignedVersion, UploadId, UploadTree, Version, decode_list,
};
use duet_transport::Side;
use futures::{StreamExt, stream};
use tokio::time::timeout;

use super::Ingest;
use crate::Failure;
use crate::api::{GetVersion, IsFileAbandoned, SearchList, StoreLedgerRecord};
use crate::worker::compute::Priority;

/// The lists that one request searches at a time after an unreachable one. It is the default `max_staleness`.
const MAX_CONCURRENT_SEARCHES: usize = 16;

impl Ingest {
    pub(crate) async fn create_ack(
        &self,
        upload_id: UploadId,
        base_version: Version,
        verdict: Verdict,
        result: &SubmissionResult,
    ) -> Result<Ack, Failure> {
        let expired = || self.create_expiry_failure(base_version);
        match verdict {
            Verdict::Included(_) => {
                let proof = result.proofs.iter().find(|proof| proof.uploads.contains(&upload_id)).cloned();
                let proof = proof.ok_or_else(|| Failure::new(ErrorCode::NoVerdict, "the ledger sent no proof"))?;
                self.record_ack(result).await?;
                Ok(Ack { header: result.header.clone(), record: None, proof })
            }
            Verdict::Archived { end } => {
                let ack = self.search_lists(upload_id, base_version, end).await?.ok_or_else(expired)?;
                self.record_ack(result).await.map(|()| ack)
            }
            Verdict::Expired => Err(expired()),
            Verdict::LateLibrary => Err(Failure::new(
                ErrorCode::LateLibrary,
                format!("the upload is in no round, and may hold an undeclared library from version {base_version}"),
            )),
            Verdict::Invalid => Err(Failure::new(ErrorCode::InvalidProof, "the update key failed the sparsity check")),
            Verdict::Declined(decline) => Err(create_decline_failure(decline, base_version)),
        }
    }

    pub(super) fn create_expiry_failure(&self, base_version: Version) -> Failure {
        let max_staleness = self.identity.deployment.get_parameters().max_staleness;
        let detail = format!(
            "the upload is in no round, and version {base_version} is past max_staleness={max_staleness} or precedes another upload of the token's subject, a restore, a change of parameters, an abandonment or an upgrade"
        );
        Failure::new(ErrorCode::Expired, detail)
    }

    pub(crate) async fn get_signed_version(&self, version: Version) -> Result<Option<SignedVersion>, Failure> {
        let result = self.uplink.call_with_retry(GetVersion { version }, TIMING.query_timeout).await;
        result.map_err(|error| Failure::from_outage("the ledger is unreachable", error))
    }

    pub(crate) async fn handle_search_list(self: Arc<Self>, request: SearchList) -> Result<Option<InclusionProof>> {
        let SearchList { round, list_hash, upload_id } = request;
        let bytes = self.storage.load_blob(BlobId::List { round, hash: list_hash }, &[]).await?;
        self.compute
            .run(Priority::Fetch, move || {
                let list = decode_list(&bytes)?;
                Ok(list
                    .contains(&upload_id)
                    .then(|| UploadTree::from_list(round, &list).find_proof(upload_id))
                    .flatten())
            })
            .await
    }

    /// Has `copy_count` workers durably record that a phone gets an ack from `result`, so that no ledger without its upload
    /// is continued.
    async fn record_ack(&self, result: &SubmissionResult) -> Result<(), Failure> {
        let Some(block) = result.acked_block else { return Ok(()) };
        let record = create_record(block);
        let replicate = async { anyhow::Ok(timeout(TIMING.attempt_timeout, self.replicate_block(block)).await??) };
        let result = tokio::try_join!(self.recorder.store_record(&record), replicate);
        result.map(drop).map_err(|_| {
            Failure::new(ErrorCode::NoVerdict, "the upload is saved, but this worker cannot record its ack")
        })
    }

    /// Returns once `copy_count - 1` other workers have recorded `block`. Concurrent acks share the calls.
    async fn replicate_block(&self, block: AckedBlock) -> Result<(), Failure> {
        let mut replicated_blocks = self.replicated_blocks.lock().await;
        if replicated_blocks.covers(block) {
            return Ok(());
        }
        let block = self.recorder.find_latest_block(block);
        let request = StoreLedgerRecord { record: Arc::new(create_record(block)) };
        let (copy_count, mut holders) = (self.view.get_status()?.copy_count as usize, Vec::new());
        while holders.len() + 1 < copy_count {
            let candidates = self.network.list_replica_targets(&holders, |_| true);
            holders.push(self.network.call_hedged(Side::Own, &candidates, request.clone()).await?.0);
        }
        replicated_blocks.extend([block]);
        Ok(())
    }

    /// Searches the published lists from the round of `base_version` up to `end`, exclusive. Returns `None` only if every
    /// list was searched. An unreachable list takes precedence over a deleted one, because a retry may find the upload in it.
    pub(super) async fn search_lists(
        &self,
        upload_id: UploadId,
        base_version: Version,
        end: Round,
    ) -> Result<Option<Ack>, Failure> {
        let (mut rounds, mut result) = ((base_version.0..end.0).map(Round), Ok(None));
        while let Some(round) = rounds.next() {
            match self.search_list(upload_id, round).await {
                Ok(None) => {}
                Ok(ack) => return Ok(ack),
                Err(failure) if failure.code == ErrorCode::ListsDeleted => result = Err(failure),
                Err(outage) => {
                    // The timeouts of the remaining lists must not add up.
                    let searches = Vec::from_iter(rounds.map(|round| self.search_list(upload_id, round)));
                    let mut results = stream::iter(searches).buffer_unordered(MAX_CONCURRENT_SEARCHES);
                    while let Some(result) = results.next().await {
                        if let Ok(Some(ack)) = result {
                            return Ok(Some(ack));
                        }
                    }
                    return Err(outage);
                }
            }
        }
        result
    }

    async fn search_list(&self, upload_id: UploadId, round: Round) -> Result<Option<Ack>, Failure> {
        let Some(SignedVersion { record, header }) = self.get_signed_version(round.get_output_version()).await? else {
            return Err(Failure::new(
                ErrorCode::ListsDeleted,
                format!("the list of round {round} is past its retention"),
            ));
        };
        let abandoned =
            || Failure::new(ErrorCode::ListsDeleted, format!("both operators have abandoned round {round}"));
        let (list_hash, is_void) =
            (record.find_summed_list().ok_or_else(abandoned)?, record.losses.iter().any(Loss::voids_round));
        let search = async {
            let holders = self.storage.locate_blob(BlobId::List { round, hash: list_hash }).await?;
            let request = SearchList { round, list_hash, upload_id };
            let holder = holders.into_iter().find(|holder| self.network.is_available(*holder));
            let holder = holder.unwrap_or(self.identity.id);
            anyhow::Ok(self.network.call_worker(Side::Own, holder, request, TIMING.query_timeout).await?)
        };
        match search.await {
            // No repair is certain to bring back the list of a void round, so its absence is final too.
            Ok(Some(_)) | Err(_) if is_void => Err(abandoned()),
            Ok(proof) => Ok(proof.map(|proof| Ack { header, record: Some(record.fold_optional_fields()), proof })),
            Err(error) => Err(self.explain_unreadable_list(round, error).await),
        }
    }

    /// Returns the failure of a request that needs the list of `round`, whose read has met `error`.
    pub(crate) async fn explain_unreadable_list(&self, round: Round, error: anyhow::Error) -> Failure {
        match self.uplink.direct.call(IsFileAbandoned { file: (FileGroup::Lists, round.0) }, TIMING.query_timeout).await
        {
            Ok(true) => Failure::new(
                ErrorCode::ListsDeleted,
                format!("both operators have abandoned the list of round {round}"),
            ),
            _ => Failure::from_outage("a published list is unreachable", error),
        }
    }
}

fn create_record(block: AckedBlock) -> LedgerRecord {
    LedgerRecord { acked_blocks: [block].into_iter().collect(), ..Default::default() }
}

pub(super) fn create_decline_failure(decline: Decline, base_version: Version) -> Failure {
    match decline {
        Decline::VoidSegment => Failure::new(ErrorCode::Unavailable, "the upload reached the ledger too late"),
        Decline::UnknownVersion => create_unknown_version_failure(base_version),
        Decline::DeviceBusy => create_device_busy_failure(),
        // After `DeviceBusy` the phone would wait for the open round, which is a later one.
        Decline::DeviceSealed => Failure::new(
            ErrorCode::UnknownVersion,
            "the round that holds another upload of the device is not published",
        ),
        Decline::LibraryRefused => Failure::new(ErrorCode::LibraryRefused, "the open round takes no library"),
        Decline::LibraryRequired => {
            Failure::new(ErrorCode::LibraryRequired, "the open round needs this device's library")
        }
        Decline::AwaitsLibraries => Failure::new(ErrorCode::Overloaded, "the open round awaits more libraries"),
        Decline::RoundsFull => Failure::new(ErrorCode::Overloaded, "two sealed rounds await publication"),
        Decline::DeviceLimit => Failure::new(
            ErrorCode::DeviceLimit,
            "the device has reached max_device_listings or max_device_failures in this epoch",
        ),
    }
}

pub(crate) fn create_unknown_version_failure(base_version: Version) -> Failure {
    Failure::new(ErrorCode::UnknownVersion, format!("version {base_version} is not published"))
}

pub(crate) fn create_device_busy_failure() -> Failure {
    Failure::new(ErrorCode::DeviceBusy, "the device already has an upload in the open round")
}
