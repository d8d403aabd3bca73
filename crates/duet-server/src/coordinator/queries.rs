//! The calls that read the ledger or change its settings.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use duet_control::{PeerStatus, PhoneFault, TIMING};
use duet_ledger::{Change, RetainedModel, SignedModel};
use duet_protocol::{FileGroup, OperatorUpdate, Party, Payload, SignedVersion, Version, encode_list};
use duet_transport::Side;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::origin::CONFIRMATION_REQUEST;
use super::refusal::{HiddenState, find_refusal};
use super::term::PrimaryState;
use crate::api::{
    Configure, ConfirmQuorum, GetHead, GetHeight, GetLedgerStatus, GetManifest, GetOperatorUpdates, GetRecordedModel,
    GetVersion, LedgerStatus, ListModels, PeerSummary, ReadList,
};

impl PrimaryState {
    pub(super) async fn handle_get_head(self: Arc<Self>, _: GetHead) -> Result<Option<SignedVersion>> {
        Ok(self.coordinator.read_chain(|chain| chain.get_latest_version().map(|version| (**version).clone())))
    }

    pub(super) async fn handle_confirm_quorum(self: Arc<Self>, _: ConfirmQuorum) -> Result<()> {
        Ok(self.coordinator.replica.confirm_primary().await?)
    }

    pub(super) async fn handle_get_height(self: Arc<Self>, _: GetHeight) -> Result<u64> {
        Ok(self.coordinator.read_chain(|chain| chain.get_height()))
    }

    /// A record is true in any copy of the ledger. Its absence is a claim about the latest state.
    pub(super) async fn handle_get_version(
        self: Arc<Self>,
        GetVersion { version }: GetVersion,
    ) -> Result<Option<SignedVersion>> {
        // An old model keeps its record, but not its list.
        let find_listed = || {
            self.coordinator.read_chain(|chain| {
                let is_abandoned = chain.is_file_abandoned((FileGroup::Records, version.0));
                (chain.get_listed_versions().contains(&version) && !is_abandoned)
                    .then(|| chain.get_version(version).cloned())
            })
        };
        if find_listed().flatten().is_none() {
            self.confirm_synchronized().await?;
        }
        let listed = find_listed();
        ensure!(!matches!(listed, Some(None)), "version {version} is retained, but no running node has its record");
        Ok(listed.flatten().map(Arc::unwrap_or_clone))
    }

    pub(super) async fn handle_get_manifest(
        self: Arc<Self>,
        GetManifest { version }: GetManifest,
    ) -> Result<Option<SignedModel>> {
        let find_model = || {
            self.coordinator.read_chain(|chain| {
                Some(SignedModel::new(chain.get_version(version)?.clone(), chain.get_manifest(version)?.clone()))
            })
        };
        if find_model().is_none() {
            if let Some(model) = self.collect_later_models().await.remove(&version) {
                return Ok(Some(model));
            }
            self.confirm_synchronized().await?;
        }
        // A model that is published between the two reads must not count as unavailable.
        let is_retained = self.coordinator.read_chain(|chain| chain.is_model_retained(version));
        let model = find_model();
        ensure!(model.is_some() || !is_retained, "version {version} is retained, but no running node has its manifest");
        Ok(model)
    }

    pub(super) async fn handle_get_operator_updates(
        self: Arc<Self>,
        GetOperatorUpdates { version }: GetOperatorUpdates,
    ) -> Result<Vec<OperatorUpdate>> {
        self.coordinator.read_chain(|chain| {
            ensure!(
                !chain.lacks_operator_updates(version),
                "version {version} is retained, but no running node has its operator updates"
            );
            Ok(chain.get_operator_updates(version).map(|updates| updates.to_vec()).unwrap_or_default())
        })
    }

    pub(super) async fn handle_list_models(self: Arc<Self>, _: ListModels) -> Result<Vec<RetainedModel>> {
        let later_models = self.collect_later_models().await;
        let (scheduler, now) = (self.scheduler.lock(), self.get_time());
        Ok(self.coordinator.read_chain(|chain| {
            let mut later_versions =
                later_models.range(chain.get_next_version()..).map(|(version, _)| *version).peekable();
            if later_versions.peek().is_none() {
                let check_model = |model: RetainedModel| RetainedModel {
                    is_incomplete: scheduler.is_model_incomplete(now, chain, model.version),
                    ..model
                };
                return chain.list_retained_models().map(check_model).collect();
            }
            // An old ledger knows neither the time nor what has been deleted.
            let stored_versions = chain.list_retained_models().map(|model| model.version).filter(|&version| {
                chain.get_manifest(version).is_some_and(|manifest| scheduler.stores_model(version, manifest))
            });
            let create_model = |version| RetainedModel { version, age_hours: None, is_incomplete: false };
            stored_versions.chain(later_versions).map(create_model).collect()
        }))
    }

    /// Returns the verified models that the workers have recorded and that an old copy of the ledger lacks.
    pub(super) async fn collect_later_models(&self) -> BTreeMap<Version, SignedModel> {
        let mut models = BTreeMap::new();
        if self.is_synchronized() || self.wait_until_synchronized().await.is_ok() {
            return models;
        }
        self.scheduler.wait_for_registrations().await;
        let (client, deployment) = (&self.coordinator.client, &self.coordinator.deployment);
        let min_version = self.coordinator.read_chain(|chain| chain.get_next_version());
        let workers = self.scheduler.lock().list_workers();
        let mut replies = FuturesUnordered::from_iter(workers.iter().map(|worker| {
            client.call(Side::Own, &worker.info.address, GetRecordedModel { min_version }, TIMING.query_timeout)
        }));
        let mut latest: Option<SignedModel> = None;
        while let Some(reply) = replies.next().await {
            let Ok(Some(model)) = reply else { continue };
            let (Ok(manifest), version) = (model.verify_manifest(deployment), model.get_version()) else { continue };
            if self.scheduler.lock().stores_model(version, manifest) {
                models.insert(version, model.clone());
            }
            latest = latest.into_iter().chain([model]).max_by_key(SignedModel::get_version);
        }
        // While holders of the latest model are down, its export must fail and not write an earlier one.
        if let Some(model) = latest {
            models.entry(model.get_version()).or_insert(model);
        }
        models
    }

    pub(super) async fn handle_read_list(self: Arc<Self>, request: ReadList) -> Result<Option<Payload>> {
        let list = self.coordinator.read_chain(|chain| chain.derive_list(request.round));
        Ok(list.map(|list| encode_list(&list).into()))
    }

    pub(super) async fn handle_configure(self: Arc<Self>, Configure { change }: Configure) -> Result<()> {
        tracing::info!(?change, "an administrator changed a setting");
        // These mean the same in any state of the chain.
        if !matches!(change, Change::SetPaused(_) | Change::SetDraining { .. } | Change::RotateSealingKey(_)) {
            self.wait_until_synchronized().await?;
        }
        self.change_recorded_settings(change).await
    }

    pub(super) async fn handle_get_ledger_status(self: Arc<Self>, _: GetLedgerStatus) -> Result<LedgerStatus> {
        while !self.scheduler.are_settings_known() {
            tokio::time::sleep(TIMING.retry_delay).await;
        }
        Ok(self.get_ledger_status())
    }

    pub(super) fn get_ledger_status(&self) -> LedgerStatus {
        let (sealing_key, key_window) = self.update_sealing_keys();
        let (is_synchronized, missing_acks) =
            (self.is_synchronized() && self.is_approval_known(), self.acks.find_missing_acks());
        let confirmation_request = (self.needs_confirmation() == Some(true)).then(|| CONFIRMATION_REQUEST.to_owned());
        let scheduler = self.scheduler.lock();
        let (cosigner, now) = (self.cosigner.lock(), self.get_time());
        let peer = cosigner.get_peer_status(now).map(
            |&PeerStatus { is_paused, worker_count, worker_shortage, loaded_version, .. }| PeerSummary {
                is_paused,
                worker_count,
                worker_shortage,
                loaded_version,
            },
        );
        let observed_rounds_per_epoch = self.coordinator.epoch_meter.lock().get_estimate();
        let throughput = self.throughput.lock();
        let (pause, mut status) = self.coordinator.read_ledger(|ledger| {
            let (chain, settings) = (ledger.get_chain(), ledger.get_settings());
            let latest_record = chain.get_latest_version().map(|version| &version.record);
            let status = LedgerStatus {
                is_synchronized,
                height: chain.get_height(),
                epoch: chain.get_epoch(),
                published_version: latest_record.map(|record| record.version),
                geometry: chain.get_geometry(),
                unassigned_row_count: chain.get_unassigned_rows().len() as u32,
                published_upload_count: latest_record.map_or(0, |record| record.list.upload_count),
                open_round: chain.get_open_round(),
                open_upload_count: chain.get_open_upload_count(),
                round_size: cosigner.get_round_size(chain),
                min_round_size: chain.get_min_round_size(),
                rounds_per_epoch: chain.get_parameters().learning.rounds_per_epoch,
                observed_rounds_per_epoch,
                quality_row: chain.get_parameters().options.quality_row,
                quality_trend: chain.compute_quality_trend(),
                uploads_per_second: throughput.get_uploads_per_second(self.get_time(), chain),
                is_paused: cosigner.has_own_pause(settings),
                refusal: None,
                sealing_key_id: sealing_key.value.id,
                first_needed_key_expiry: key_window.first_needed.min(cosigner.find_peer_valid_expiry(now)),
                progress: scheduler.get_progress(chain),
                workers: scheduler.list_workers(),
                copy_count: self.coordinator.policy.copy_count,
                draining_addresses: settings.draining_addresses.iter().cloned().collect(),
                peer,
                changes: cosigner.get_change_status(now, ledger, &scheduler),
                impairments: self.coordinator.leadership.list_impairments(),
                handshake_problems: self.coordinator.client.list_handshake_problems(),
            };
            (cosigner.describe_pause(settings), status)
        });
        let hidden = HiddenState {
            pause,
            missing_acks: missing_acks.map(|missing| missing.to_string()).or(confirmation_request),
            peer_outage: cosigner.find_outage(now),
            scheduler_refusal: scheduler.get_status().and_then(|status| Some(status.refusal.as_ref()?.1.as_str())),
            phone_fault: match self.coordinator.party {
                Party::Leader => PhoneFault::find(status.workers.iter().map(|worker| &worker.load)),
                Party::Helper => cosigner.get_peer_status(now).and_then(|status| status.phone_fault),
            },
            awaits_libraries: self.coordinator.read_ledger(|ledger| ledger.get_chain().awaits_libraries()),
            has_loaded_model: scheduler.get_loaded_version().is_some(),
            primary_address: &self.coordinator.leadership.address,
            copy_count: self.coordinator.policy.copy_count,
        };
        status.refusal = find_refusal(&status, &hidden);
        status
    }
}
