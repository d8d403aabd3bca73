//! Reissues an index after a growth or a change of parameters that has altered none of its tracks.
//!
//! A phone uses an index only with rows of the same `change_count`, and a growth changes the number of pages. Copying the
//! pages under a new record takes a fraction of a build, during which no refresh would succeed.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use duet_control::{RangeId, TIMING, WorkerId};
use duet_model::Page;
use duet_protocol::{Digest, IndexRecord, PLANE_COUNT, Payload, SignedIndex, Version, VersionRecord, hash_bytes};
use duet_transport::Side;
use futures::future::join_all;

use super::loaded::LoadedIndex;
use super::replication::{IndexReplicator, POLL_TIMEOUT, READ_TIMEOUT};
use super::store::{Build, IndexStore};
use crate::api::{GetIndexSource, GetVersion, ReadIndexChunk, ReadPublicIndex};
use crate::gateway::Uplink;
use crate::worker::compute::{Compute, Priority};
use crate::worker::network::Network;
use crate::worker::view::View;
use crate::worker::{Identity, Shared};

pub(super) struct IndexReissuer {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    view: Arc<View>,
    network: Arc<Network>,
    uplink: Arc<Uplink>,
    store: Arc<IndexStore>,
    replicator: Arc<IndexReplicator>,
}

/// The memory of this worker or of another, which holds some planes of an index.
enum Holder {
    Local(Arc<LoadedIndex>),
    Remote(WorkerId),
}

/// Returns the version of the index that replaces `source`. It is not the latest, so that later removals still apply to it.
pub(super) fn get_reissued_version(source: &IndexRecord) -> Version {
    Version(source.version.0 + 1)
}

impl IndexReissuer {
    pub(super) fn new(shared: &Shared, store: Arc<IndexStore>, replicator: Arc<IndexReplicator>) -> Self {
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            view: shared.view.clone(),
            network: shared.network.clone(),
            uplink: shared.uplink.clone(),
            store,
            replicator,
        }
    }

    /// Returns this operator's newest index, if it can be reissued for `version`.
    pub(super) async fn find_source(&self, version: Version) -> Option<SignedIndex> {
        let indexes = self.list_holders().await.into_iter().map(|(_, signed, _)| signed);
        let source = indexes.max_by_key(|signed| signed.record.version)?;
        let log_cause = |error: &_| tracing::debug!(error = format!("{error:#}"), "an index is not reissued");
        self.derive_record(&source, version).await.inspect_err(log_cause).ok().map(|_| source)
    }

    /// Returns the tracks of `source` as an index for the rows of `version`.
    pub(super) async fn reissue_index(&self, source: &SignedIndex, version: Version) -> Result<Arc<Build>> {
        let record = self.derive_record(source, version).await?;
        let mut holders = self.list_holders().await;
        holders.retain(|(_, signed, _)| signed.record == source.record);
        let (public_part, source_hashes) = match &holders.first().context("no worker has the earlier index")?.0 {
            Holder::Local(index) => (index.public_part.clone(), index.chunk_hashes.clone()),
            Holder::Remote(id) => {
                let request = ReadPublicIndex { hash: record.public_hash };
                self.network.call_worker(Side::Own, *id, request, READ_TIMEOUT).await?
            }
        };
        let hashes = (hash_bytes(&public_part), IndexRecord::compute_pages_hash(&source_hashes));
        ensure!(
            hashes == (record.public_hash, record.pages_hash),
            "a copy of the earlier index differs from its record"
        );

        let mut pages: Vec<Page> = bytemuck::zeroed_vec(self.store.get_catalog().row_count() as usize);
        let plane_chunk_count = source_hashes.len() / PLANE_COUNT;
        for (chunk_index, hash) in source_hashes.into_iter().enumerate() {
            let (plane, position) = (chunk_index / plane_chunk_count, chunk_index % plane_chunk_count);
            let holder = holders.iter().find(|(_, _, range)| range.get_planes().contains(&plane));
            let (holder, ..) = holder.with_context(|| format!("no worker has plane {plane} of the earlier index"))?;
            let bytes = self.read_chunk(holder, source.record.version, chunk_index).await?;
            let insert = move || {
                ensure!(hash_bytes(&bytes) == hash, "chunk {chunk_index} of the earlier index differs from its record");
                IndexRecord::insert_chunk(&mut pages, (plane, position), &bytes);
                Ok(pages)
            };
            pages = self.compute.run(Priority::Fetch, insert).await?;
        }
        let create_build = move || {
            let chunk_hashes = IndexRecord::compute_chunk_hashes(&pages);
            let record = IndexRecord { pages_hash: IndexRecord::compute_pages_hash(&chunk_hashes), ..record };
            Build { record, public_part, chunk_hashes, pages }
        };
        let build = self.compute.run(Priority::Index, create_build).await;
        tracing::info!(version = %build.record.version, "reissued an index");
        Ok(Arc::new(build))
    }

    /// Returns the new record, with the `pages_hash` of `source`. Fails unless every change up to `version` keeps the tracks.
    async fn derive_record(&self, source: &SignedIndex, version: Version) -> Result<IndexRecord> {
        let (deployment, source) = (&self.identity.deployment, source.verify(&self.identity.deployment)?);
        let (first, latest) = (self.get_record(source.version).await?, self.get_record(version).await?);
        let change_count = latest.changes.change_count;
        ensure!(source.change_count < change_count, "no change follows index {}", source.version);
        ensure!(latest.get_geometry(deployment) == deployment.get_geometry(), "version {version} has another geometry");
        let get_track_settings = |record: &VersionRecord| {
            let parameters = deployment.get_first_parameters().apply_changes(record.changes.parameters);
            (parameters.learning.rule, parameters.options.assigned_rows, parameters.options.quality_row)
        };
        for count in source.change_count + 1..=change_count {
            let change = self.find_change(count, source.version, latest.clone()).await?;
            ensure!(
                change.changes.restore.is_none() && get_track_settings(&change) == get_track_settings(&first),
                "version {} has changed the tracks",
                change.version
            );
        }
        let next = self.get_record(get_reissued_version(source)).await?;
        ensure!(next.find_catalog_update().is_none(), "version {} has added or removed tracks", next.version);
        Ok(IndexRecord { version: next.version, record_hash: Digest::default(), change_count, ..source.clone() })
    }

    /// Returns the first record with `change_count`, which lies after `start` and up to `end`.
    async fn find_change(
        &self,
        change_count: u64,
        mut start: Version,
        mut end: VersionRecord,
    ) -> Result<VersionRecord> {
        while start.0 + 1 < end.version.0 {
            match self.get_record(Version(start.0.midpoint(end.version.0))).await? {
                record if record.changes.change_count >= change_count => end = record,
                record => start = record.version,
            }
        }
        Ok(end)
    }

    async fn get_record(&self, version: Version) -> Result<VersionRecord> {
        let signed = self.uplink.call_with_retry(GetVersion { version }, TIMING.query_timeout).await?;
        Ok(signed.with_context(|| format!("the record of version {version} is not retained"))?.record)
    }

    /// Returns the newest index of this worker and of a few of each range, with the range whose planes each has. A growth may
    /// have changed the ranges since.
    async fn list_holders(&self) -> Vec<(Holder, SignedIndex, RangeId)> {
        let poll_worker = async |id: WorkerId| {
            let (signed, range) =
                self.network.call_worker(Side::Own, id, GetIndexSource {}, POLL_TIMEOUT).await.ok()??;
            Some((Holder::Remote(id), signed, range))
        };
        let ranges = RangeId::list_all(self.view.get_range().count);
        let ids = ranges.flat_map(|range| self.replicator.list_polled_neighbors(Side::Own, Some(range)));
        let calls = Vec::from_iter(ids.map(poll_worker));
        let own = self
            .store
            .find_source(|_| true)
            .map(|index| (Holder::Local(index.clone()), index.signed.clone(), index.range));
        own.into_iter().chain(join_all(calls).await.into_iter().flatten()).collect()
    }

    async fn read_chunk(&self, holder: &Holder, version: Version, chunk_index: usize) -> Result<Payload> {
        Ok(match holder {
            Holder::Local(index) => self.store.read_chunk(index.clone(), chunk_index).await?,
            Holder::Remote(id) => {
                let request = ReadIndexChunk { version, chunk_index: chunk_index as u32 };
                self.network.call_worker(Side::Own, *id, request, READ_TIMEOUT).await?
            }
        })
    }
}
