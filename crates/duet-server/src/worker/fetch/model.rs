//! The published versions in this worker's memory, and how a new one is distributed.
//!
//! Workers form groups of about the square root of their number. One member of each group reads a given shard from its
//! holders and passes it to the others, so no worker serves or calls more than about two groups' worth of workers.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::{ModelLocations, WorkerId};
use duet_ledger::BlobId;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Payload, SignedVersion, Version};
use duet_transport::{Router, Side};
use futures::{StreamExt, stream};
use parking_lot::RwLock;
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::Failure;
use crate::api::ReadModelShard;
use crate::worker::aggregation::accumulators::Accumulators;
use crate::worker::aggregation::reduce::get_group_size;
use crate::worker::aggregation::table::{Table, TablePool};
use crate::worker::compute::{Compute, Priority};
use crate::worker::events::EventQueue;
use crate::worker::network::Network;
use crate::worker::storage::Storage;
use crate::worker::storage::check_hash;
use crate::worker::view::{View, wait_for_value};
use crate::worker::{Identity, Shared, route};

/// The number of shards in transit to one worker.
const LOAD_CONCURRENCY: usize = 12;
/// A fetch waits this long for a version that is still being loaded.
const VERSION_TIMEOUT: Duration = Duration::from_secs(3);
/// After this long a shard is read from its holders instead of from the group.
const RELAY_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// A version in memory.
pub(crate) struct Model {
    locations: Arc<ModelLocations>,
    /// Locked for writing only while a shard is loaded.
    pub(crate) table: RwLock<Table>,
    /// Each cell is set once its shard is verified and in `table`.
    loaded_shards: Vec<OnceCell<()>>,
}

pub(crate) struct Models {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    view: Arc<View>,
    events: Arc<EventQueue>,
    network: Arc<Network>,
    storage: Arc<Storage>,
    accumulators: Arc<Accumulators>,
    tables: TablePool,
    /// The latest published version.
    announced: watch::Sender<Option<Arc<ModelLocations>>>,
    /// The version that is being loaded, or was loaded last.
    loading: watch::Sender<Option<Arc<Model>>>,
    /// The complete versions, oldest first. Together with `loading` these are at most two.
    loaded: watch::Sender<Vec<Arc<Model>>>,
}

impl Model {
    pub(crate) fn get_signed_version(&self) -> &Arc<SignedVersion> {
        &self.locations.version
    }

    pub(crate) fn get_version(&self) -> Version {
        get_located_version(&self.locations)
    }

    pub(crate) fn copy_rows(&self, rows: Range<u32>) -> Payload {
        self.table.read().get_bytes(rows).to_vec().into()
    }

    fn write_rows(&self, rows: Range<u32>, bytes: &[u8]) -> Result<()> {
        let mut table = self.table.write();
        let target: &mut [u8] = bytemuck::cast_slice_mut(&mut table[rows.start as usize..rows.end as usize]);
        ensure!(bytes.len() == target.len(), "a shard has {} bytes, expected {}", bytes.len(), target.len());
        target.copy_from_slice(bytes);
        Ok(())
    }
}

impl Models {
    pub(crate) fn new(
        shared: &Shared,
        network: Arc<Network>,
        storage: Arc<Storage>,
        accumulators: Arc<Accumulators>,
    ) -> Self {
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            view: shared.view.clone(),
            events: shared.events.clone(),
            network,
            storage,
            accumulators,
            announced: watch::Sender::default(),
            loading: watch::Sender::default(),
            loaded: watch::Sender::default(),
            tables: TablePool::default(),
        }
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        route(self, Self::handle_read_model_shard)
    }

    /// Returns a table of zeros. A version that fetches no longer use gives up its table before another is allocated.
    pub(crate) fn take_table(&self) -> Result<Table> {
        if !self.tables.has_spare()
            && let Some(serving_version) = self.view.get_status().ok().and_then(|status| status.serving_version)
        {
            self.release_before(serving_version);
        }
        self.tables.take(self.identity.deployment.get_parameters().catalog_rows as usize)
    }

    /// Records a published version, unless a later one is known.
    pub(crate) fn announce_version(&self, locations: Arc<ModelLocations>) {
        self.announced.send_if_modified(|announced| {
            let is_newer =
                announced.as_ref().is_none_or(|known| get_located_version(known) < get_located_version(&locations));
            if is_newer {
                *announced = Some(locations);
            }
            is_newer
        });
    }

    pub(crate) fn get_announced_version(&self) -> Option<SignedVersion> {
        self.announced.borrow().as_ref().map(|locations| (*locations.version).clone())
    }

    pub(crate) fn get_loaded_version(&self) -> Option<Version> {
        self.loaded.borrow().last().map(|model| model.get_version())
    }

    /// Waits a little until `min_version` or a later one is loaded.
    pub(crate) async fn wait_for_version(&self, min_version: Version) -> Result<(), Failure> {
        let is_loaded =
            |models: &Vec<Arc<Model>>| models.last().filter(|model| model.get_version() >= min_version).map(|_| ());
        timeout(VERSION_TIMEOUT, wait_for_value(&self.loaded, is_loaded))
            .await
            .map_err(|_| create_version_failure(min_version))
    }

    /// Returns the oldest version from `preferred` on or, failing that, the newest from `min_version` on.
    pub(crate) fn choose_version(&self, preferred: Version, min_version: Version) -> Result<Arc<Model>, Failure> {
        let models = self.loaded.borrow();
        let model = models.iter().find(|model| model.get_version() >= preferred).or(models.last());
        model
            .filter(|model| model.get_version() >= min_version)
            .cloned()
            .ok_or_else(|| create_version_failure(min_version))
    }

    pub(crate) fn get_exact(&self, version: Version) -> Result<Arc<Model>, Failure> {
        let model = self.loaded.borrow().iter().find(|model| model.get_version() == version).cloned();
        model.ok_or_else(|| create_version_failure(version))
    }

    /// Drops the versions before `version`, except the newest.
    pub(crate) fn release_before(&self, version: Version) {
        self.loaded.send_modify(|loaded| {
            let newest_version = loaded.last().map(|model| model.get_version()).unwrap_or_default();
            loaded.retain(|model| model.get_version() >= version.min(newest_version));
        });
    }

    pub(crate) async fn run_model_loader(self: Arc<Self>) -> Result<()> {
        loop {
            let loaded_version = self.get_loaded_version();
            let locations = wait_for_value(&self.announced, |locations| {
                locations.clone().filter(|locations| Some(get_located_version(locations)) > loaded_version)
            })
            .await;
            let version = get_located_version(&locations);
            // Free the tables that this version makes obsolete, so that it takes one of them.
            self.loading.send_replace(None);
            self.release_before(version);
            self.accumulators.discard_rounds(|round| round.get_output_version() <= version);
            let table = RwLock::new(self.compute.run_with(&self, Priority::Evaluation, Self::take_table).await?);
            let loaded_shards = locations.manifest.shards.iter().map(|_| OnceCell::new()).collect();
            let model = Arc::new(Model { locations, table, loaded_shards });
            self.loading.send_replace(Some(model.clone()));
            // Two publications later the shards may have been deleted.
            let is_superseded = |locations: &Option<Arc<ModelLocations>>| {
                locations.as_ref().filter(|locations| get_located_version(locations).0 > version.0 + 1).map(|_| ())
            };
            let start_time = Instant::now();
            tokio::select! {
                () = self.load_model(&model) => {
                    tracing::info!(%version, elapsed_ms = start_time.elapsed().as_millis() as u64, "loaded a version");
                    self.loaded.send_modify(|loaded| loaded.push(model.clone()));
                    self.events.flush();
                }
                () = wait_for_value(&self.announced, is_superseded) => {}
            }
        }
    }

    pub(crate) async fn handle_read_model_shard(self: Arc<Self>, request: ReadModelShard) -> Result<Payload> {
        let ReadModelShard { version, shard_index } = request;
        let select = |model: &Option<Arc<Model>>| model.clone().filter(|model| model.get_version() >= version);
        let model = wait_for_value(&self.loading, select).await;
        ensure!(model.get_version() == version, "this worker has moved on from version {version}");
        self.load_shard(&model, shard_index, None).await?;
        Ok(model.copy_rows(self.identity.deployment.get_parameters().get_shard_rows(shard_index)))
    }

    async fn load_model(&self, model: &Model) {
        let directory = self.view.get_directory(Side::Own);
        let group_size = get_group_size(directory.members.len());
        let mut groups = directory.members.chunks(group_size).filter(|_| group_size < directory.members.len());
        let group = groups.find(|group| group.iter().any(|member| member.id == self.identity.id)).unwrap_or_default();
        let relays: Vec<WorkerId> = group.iter().filter(|member| member.weight > 0).map(|member| member.id).collect();
        let load_with_retry = async |index: u32| {
            let is_usable = |relay: &WorkerId| {
                *relay != self.identity.id && !self.network.reachability.is_broken((Side::Own, *relay))
            };
            let mut relay = relays.get(index as usize % relays.len().max(1)).copied().filter(is_usable);
            while let Err(error) = self.load_shard(model, index, relay).await {
                tracing::warn!(index, error = format!("{error:#}"), "cannot load a shard");
                if relay.take().is_none() {
                    sleep(RETRY_DELAY).await;
                }
            }
        };
        // Each worker starts at another shard, so that they do not all call the same relay at once.
        let shard_count = model.loaded_shards.len() as u32;
        let first_index = (self.identity.id.0 % u64::from(shard_count)) as u32;
        let loads: Vec<_> = (first_index..shard_count).chain(0..first_index).map(load_with_retry).collect();
        stream::iter(loads).buffer_unordered(LOAD_CONCURRENCY).count().await;
    }

    async fn load_shard(&self, model: &Model, index: u32, relay: Option<WorkerId>) -> Result<()> {
        let (locations, version) = (&model.locations, model.get_version());
        let cell = model.loaded_shards.get(index as usize).with_context(|| format!("there is no shard {index}"))?;
        let id = BlobId::Shard { version, index, hash: locations.manifest.shards[index as usize] };
        let read = async || match relay.filter(|_| !self.storage.store.contains(&id)) {
            Some(relay) => check_hash(
                id,
                self.network
                    .call_worker(Side::Own, relay, ReadModelShard { version, shard_index: index }, RELAY_TIMEOUT)
                    .await?,
            ),
            None => self.storage.load_blob(id, &locations.holders[index as usize]).await,
        };
        let load =
            async || model.write_rows(self.identity.deployment.get_parameters().get_shard_rows(index), &read().await?);
        cell.get_or_try_init(load).await.copied()
    }
}

fn get_located_version(locations: &ModelLocations) -> Version {
    locations.version.record.version
}

fn create_version_failure(version: Version) -> Failure {
    Failure::new(
        ErrorCode::UnknownVersion,
        format!("version {version} is not published, or a worker does not have it in memory"),
    )
}
