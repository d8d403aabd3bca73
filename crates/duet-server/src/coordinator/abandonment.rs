//! Establishes that neither operator can read what an administrator abandons, and continues a ledger that lacks acked blocks.

mod later_model;

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use duet_control::{BaseShard, Scheduler, TIMING};
use duet_ledger::{Abandonment, Approval, BlockBody, Command, LostBlocks, LostFiles, SignedModel};
use duet_protocol::{Digest, FileGroup, Loss, Version};

pub(super) use self::later_model::LaterModel;
use super::term::PrimaryState;
use crate::api::{
    FindLostData, GetLossReport, GetRebuildInputs, IsFileAbandoned, ListLostFiles, LossReport, LostData,
    PreviewAbandonment,
};

impl PrimaryState {
    pub(super) async fn handle_is_file_abandoned(self: Arc<Self>, request: IsFileAbandoned) -> Result<bool> {
        Ok(self.coordinator.read_chain(|chain| chain.is_file_abandoned(request.file)))
    }

    pub(super) async fn handle_get_rebuild_inputs(
        self: Arc<Self>,
        request: GetRebuildInputs,
    ) -> Result<Option<(BaseShard, Digest)>> {
        Ok(self.coordinator.read_chain(|chain| Scheduler::derive_rebuild_inputs(chain, request.version, request.index)))
    }

    pub(super) async fn handle_get_loss_report(self: Arc<Self>, _: GetLossReport) -> Result<LossReport> {
        self.create_loss_report().await
    }

    pub(super) async fn handle_list_lost_files(self: Arc<Self>, _: ListLostFiles) -> Result<LostFiles> {
        match tokio::try_join!(self.create_loss_report(), self.request_peer_report())? {
            (LossReport::Files { lost, .. }, LossReport::Files { lost: peer_lost, .. }) => {
                Ok(lost.select_files(&peer_lost, true))
            }
            _ => bail!("a ledger lacks acked blocks, which must be abandoned first"),
        }
    }

    pub(super) async fn handle_preview_abandonment(
        self: Arc<Self>,
        request: PreviewAbandonment,
    ) -> Result<Vec<(Version, Loss)>> {
        Ok(self.coordinator.read_chain(|chain| chain.preview_abandonment(&request.abandonment))?)
    }

    /// Returns the files that the other administrator has approved, if any, because the retention changes the lost ones.
    pub(super) async fn handle_find_lost_data(self: Arc<Self>, request: FindLostData) -> Result<Option<LostData>> {
        let registration_deadline = self.scheduler.lock().get_registration_deadline();
        if request.skips_new_primary && (self.get_time() < registration_deadline || !self.is_synchronized()) {
            return Ok(None);
        }
        let own = self.create_loss_report().await?;
        if matches!(&own, LossReport::Files { lost, approved: None } if lost.is_empty())
            || request.skips_new_primary && self.cosigner.lock().get_peer_status(self.get_time()).is_none()
        {
            return Ok(None);
        }
        let files = match (own, self.request_peer_report().await?) {
            (LossReport::Files { approved: Some(files), .. }, _)
            | (LossReport::Files { .. }, LossReport::Files { approved: Some(files), .. }) => files,
            (LossReport::Files { lost, .. }, LossReport::Files { lost: peer_lost, .. }) => {
                let latest = self.coordinator.read_chain(|chain| Version(chain.get_next_version().0.saturating_sub(1)));
                lost.select_files(&peer_lost, true).truncate_ranges(latest)
            }
            (own, peer) => return Ok(Some(LostData::Blocks(unite_block_reports(own, peer)?))),
        };
        let replaced_shards = self.coordinator.read_chain(|chain| chain.list_replaced_shards(&files));
        Ok((!files.is_empty()).then_some(LostData::Files(files, replaced_shards)))
    }

    /// Fails unless both operators lack everything that `approval` abandons, if it is a new abandonment.
    pub(super) async fn check_losses(&self, approval: &Arc<Approval>) -> Result<()> {
        let is_repeated = self.cosigner.lock().get_latest_approval() == Some(approval);
        let Some(abandonment) = approval.get_abandonment().filter(|_| !is_repeated) else { return Ok(()) };
        self.coordinator.read_chain(|chain| chain.check_abandonment(abandonment))?;
        self.wait_for_worker_records().await?;
        match abandonment {
            Abandonment::Files { files, .. } => {
                if files.others.get_groups().contains_key(&FileGroup::Records) {
                    self.restore_record_pages().await.context("nothing is abandoned")?;
                }
                check_peer_files(files, self.request_peer_report().await?)?;
            }
            Abandonment::Blocks(blocks) => {
                let (own, peer) = tokio::try_join!(self.create_loss_report(), self.request_peer_report())?;
                let expected = unite_block_reports(own, peer)?;
                ensure!(*blocks == expected, "the workers now show other losses ({expected})");
                self.check_audited_continuation(blocks)?;
            }
        }
        self.find_contradiction(abandonment).map_or(Ok(()), |cause| bail!("nothing is abandoned, because {cause}"))
    }

    /// Returns why this operator must not sign `abandonment` now.
    pub(super) fn find_contradiction(&self, abandonment: &Abandonment) -> Option<String> {
        let scheduler = self.scheduler.lock();
        self.coordinator.read_chain(|chain| scheduler.find_contradiction(chain, abandonment))
    }

    /// Returns whether this operator's pending approval abandons blocks. Its ledger may then sign blocks although it is
    /// known to be old. No such block acks an upload, and no total is computed while the ledger lacks a released list or an
    /// audited version.
    pub(super) fn approves_lost_blocks(&self) -> bool {
        let cosigner = self.cosigner.lock();
        self.coordinator.read_chain(|chain| cosigner.get_approval(chain).is_some_and(|own| own.abandons_blocks()))
    }

    /// Leader: takes one step towards the block that abandons lost ones. Returns `None` unless both operators approve it.
    pub(super) async fn advance_block_abandonment(&self) -> Option<Result<()>> {
        let (pending, agreement) = {
            let cosigner = self.cosigner.lock();
            self.coordinator
                .read_ledger(|ledger| (ledger.get_pending().cloned(), cosigner.find_agreement(self.get_time(), ledger)))
        };
        // The helper stops endorsing once it has signed the pending block.
        let proposed = pending.as_ref().and_then(|pending| pending.0.body.agreement.as_deref());
        let mut agreements = agreement.iter().chain(proposed);
        agreements.any(|agreement| agreement.approval.abandons_blocks()).then_some(())?;
        self.proposer.lock().request_block();
        Some(match pending {
            Some(pending) => self.cosign_block(&pending.0, &pending.1, &mut Default::default()).await,
            // If the two old ledgers differ, this block makes one adopt the other, and the next one takes effect.
            None => {
                let (round_size, term_id) = (self.coordinator.policy.round_size, self.term_id);
                let body =
                    BlockBody { agreement: agreement.map(Box::new), round_size, term_id, ..BlockBody::default() };
                self.commit_command(Command::Propose(body)).await
            }
        })
    }

    async fn request_peer_report(&self) -> Result<LossReport> {
        let report = self.coordinator.peer.call_with_retry(GetLossReport {}, TIMING.query_timeout).await;
        report.context("cannot ask the other operator which data it can read")
    }

    async fn create_loss_report(&self) -> Result<LossReport> {
        self.scheduler.wait_for_registrations().await;
        if let Some(block) = self.acks.find_missing_block() {
            let model = self.find_later_model().await?.or_else(|| {
                self.coordinator.read_chain(|chain| {
                    let latest = chain.get_latest_version()?;
                    Some(SignedModel::new(latest.clone(), chain.get_manifest(latest.record.version)?.clone()))
                })
            });
            let end_round = model.as_ref().map(|model| self.scheduler.lock().find_end_round(model.get_version()));
            return Ok(LossReport::Blocks { block, latest: model.zip(end_round) });
        }
        self.wait_until_synchronized().await?;
        // A worker that does not answer prevents an approval in `check_losses`, but not the report.
        _ = self.restore_record_pages().await;
        let (scheduler, cosigner) = (self.scheduler.lock(), self.cosigner.lock());
        Ok(self.coordinator.read_chain(|chain| {
            let approved = cosigner.get_approval(chain).and_then(|approval| approval.get_abandonment());
            let is_valid = |abandonment: &&Abandonment| {
                chain.check_abandonment(abandonment).is_ok()
                    && scheduler.find_contradiction(chain, abandonment).is_none()
            };
            LossReport::Files {
                lost: scheduler.list_lost_files(chain),
                approved: match approved.filter(is_valid) {
                    Some(Abandonment::Files { files, .. }) => Some(files.clone()),
                    _ => None,
                },
            }
        }))
    }
}

/// Fails unless the other operator lacks all `files` according to its `report`.
fn check_peer_files(files: &LostFiles, report: LossReport) -> Result<()> {
    let LossReport::Files { lost, approved } = report else { bail!("the other operator's ledger is out of date") };
    let readable = files.select_files(&lost, false);
    ensure!(
        readable.is_empty() || approved.as_ref() == Some(files),
        "nothing is abandoned, because the other operator can read or may reconstruct a copy: {readable}"
    );
    Ok(())
}

/// Returns the same result at both operators.
fn unite_block_reports(own: LossReport, peer: LossReport) -> Result<LostBlocks> {
    let (LossReport::Blocks { block, latest }, LossReport::Blocks { block: peer_block, latest: peer_latest }) =
        (own, peer)
    else {
        bail!("one operator's ledger holds every acked block, and the other is about to adopt it");
    };
    let end_round = latest.iter().chain(&peer_latest).map(|(_, end_round)| *end_round).max();
    let models = latest.into_iter().chain(peer_latest).map(|(model, _)| model);
    let model = models.max_by_key(|model| (model.get_version(), model.get_record().compute_hash()));
    let (model, end_round) = model.zip(end_round).context("no running worker has the record of a version")?;
    Ok(LostBlocks { block: block.max(peer_block), model, end_round })
}
