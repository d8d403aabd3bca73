//! Keeps the copies of the latest model while the ledger lacks its block, because an abandonment continues from it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use duet_control::TIMING;
use duet_ledger::{BlobId, SignedModel};
use duet_protocol::Version;
use duet_transport::Side;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::api::{GetRecordedModel, LossReport, StoreModelRecord};
use crate::coordinator::term::PrimaryState;

/// What one term has learned from the workers' model records.
#[derive(Default)]
pub(in crate::coordinator) struct LaterModel(Mutex<Search>);

#[derive(Default)]
struct Search {
    /// The latest verified model that the ledger lacked when it was found.
    model: Option<SignedModel>,
    /// The files of `model`.
    blobs: Vec<BlobId>,
    /// The incarnations of the workers that have no later model.
    searched_ids: BTreeSet<u64>,
}

impl LaterModel {
    /// Returns the files that need their copies although the ledger does not know them.
    pub(in crate::coordinator) fn list_blobs(&self) -> Vec<BlobId> {
        self.0.lock().blobs.clone()
    }
}

impl PrimaryState {
    /// While the ledger lacks a block, finds the latest model of both operators and gives its record to every worker.
    pub(in crate::coordinator) async fn run_later_model_repair(&self) {
        let (mut has_peer_report, mut holders) = (false, BTreeMap::new());
        loop {
            sleep(TIMING.probe_interval).await;
            if self.acks.find_missing_block().is_none() {
                (*self.later_model.0.lock(), has_peer_report) = Default::default();
                continue;
            }
            if let Err(error) = self.find_later_model().await {
                tracing::warn!(error = format!("{error:#}"), "cannot read every worker's model record");
            }
            self.distribute_later_model(&mut holders).await;
            if !has_peer_report && let Ok(LossReport::Blocks { latest, .. }) = self.request_peer_report().await {
                has_peer_report = true;
                latest.into_iter().for_each(|(model, _)| self.merge_later_model(model));
            }
        }
    }

    /// Returns the latest model that the ledger lacks. Fails while a registered worker has not answered.
    pub(super) async fn find_later_model(&self) -> Result<Option<SignedModel>> {
        let mut addresses = BTreeMap::from_iter(self.scheduler.lock().list_incarnations());
        addresses.retain(|id, _| !self.later_model.0.lock().searched_ids.contains(id));
        let request = GetRecordedModel { min_version: self.get_first_unknown_version() };
        let calls = addresses.iter().map(async |(id, address)| {
            let reply = self.coordinator.client.call(Side::Own, address, request.clone(), TIMING.report_timeout).await;
            let model = reply.with_context(|| format!("the worker {address} has not sent its model record"))?;
            model.into_iter().for_each(|model| self.merge_later_model(model));
            self.later_model.0.lock().searched_ids.insert(*id);
            anyhow::Ok(())
        });
        join_all(Vec::from_iter(calls)).await.into_iter().collect::<Result<()>>()?;
        let next_version = self.coordinator.read_chain(|chain| chain.get_next_version());
        Ok(self.later_model.0.lock().model.clone().filter(|model| model.get_version() >= next_version))
    }

    fn get_first_unknown_version(&self) -> Version {
        let successor = self.later_model.0.lock().model.as_ref().map(|model| Version(model.get_version().0 + 1));
        self.coordinator.read_chain(|chain| chain.get_next_version()).max(successor.unwrap_or_default())
    }

    fn merge_later_model(&self, model: SignedModel) {
        let version = model.get_version();
        if version >= self.get_first_unknown_version()
            && let Ok(manifest) = model.verify_manifest(&self.coordinator.deployment)
        {
            let blobs = manifest.list_model_blobs(version).chain(manifest.list_serving_shards(version)).collect();
            let mut search = self.later_model.0.lock();
            if search.model.as_ref().is_none_or(|known| known.get_version() < version) {
                (search.model, search.blobs) = (Some(model), blobs);
            }
        }
    }

    /// `holders` has the version that each incarnation of a worker has been given.
    async fn distribute_later_model(&self, holders: &mut BTreeMap<u64, Version>) {
        let Some(model) = self.later_model.0.lock().model.clone() else { return };
        let mut addresses = BTreeMap::from_iter(self.scheduler.lock().list_incarnations());
        addresses.retain(|id, _| holders.get(id) != Some(&model.get_version()));
        let calls = addresses.values().map(|address| {
            let request = StoreModelRecord { model: model.clone() };
            self.coordinator.client.call(Side::Own, address, request, TIMING.report_timeout)
        });
        let replies = addresses.keys().zip(join_all(Vec::from_iter(calls)).await);
        holders.extend(replies.filter(|(_, reply)| reply.is_ok()).map(|(id, _)| (*id, model.get_version())));
    }
}
