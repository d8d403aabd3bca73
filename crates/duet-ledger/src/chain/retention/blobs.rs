//! Which blobs must have copies, and which are garbage.

use std::ops::Range;

use duet_protocol::{Digest, ParameterOptions, Version};

use crate::{BlobId, Chain};

impl Chain {
    /// Returns the oldest version whose list or model is required.
    pub fn find_first_required_version(&self) -> Version {
        let first_listed = self.get_listed_versions().start;
        self.list_manifests(Version(0)..first_listed).next().map_or(first_listed, |(version, _)| version)
    }

    /// Returns every blob that the chain depends on.
    pub fn list_required_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.list_active_blobs().chain(self.list_archived_blobs(Version(0)..self.get_next_version()))
    }

    /// Returns the required blobs that rounds and fetches use, the irreplaceable ones first.
    pub fn list_active_blobs(&self) -> impl Iterator<Item = BlobId> {
        let sealed_lists =
            self.index.sealed_rounds.iter().map(|(&round, sealed)| BlobId::List { round, hash: sealed.summary.hash });
        let served = self.state.manifests.range(self.get_first_served_version()..).rev();
        let shards = served.clone().flat_map(|(&version, manifest)| BlobId::list_shards(version, &manifest.shards));
        let segments = self.state.batches.values().flatten().map(|batch| BlobId::Segment(batch.segment));
        let serving_shards = served.flat_map(|(&version, manifest)| manifest.list_serving_shards(version));
        let update_parts =
            self.list_pending_updates().flat_map(|update| Vec::from_iter(BlobId::list_update_parts(&update)));
        let update_parts = update_parts.chain(self.list_replacement_parts());
        let blobs = sealed_lists.chain(shards).chain(update_parts).chain(segments).chain(serving_shards);
        blobs.filter(|blob| !self.is_blob_abandoned(blob))
    }

    /// Returns the other required blobs of `versions`: their lists and operator updates, and the shards of those that
    /// are no longer served. Those of all versions can be hundreds of thousands.
    pub fn list_archived_blobs(&self, versions: Range<Version>) -> impl Iterator<Item = BlobId> {
        let first_listed_version = self.get_listed_versions().start;
        let first_updated_version = self.retention.kept.find_first_updated_version(&self.state);
        let updates = (self.state.operator_updates.range(versions.clone()))
            .filter(move |(version, _)| **version >= first_updated_version)
            .flat_map(|(_, updates)| updates.iter());
        // A model that is restored or exported needs its reversal. Those of the latest rounds are listed with their updates.
        let is_reversal_listed = |version: Version| {
            let successor = Version(version.0 + 1);
            successor == self.get_next_version() || self.get_operator_updates(successor).is_some()
        };
        let reversal_parts = (self.list_manifests(versions.clone()))
            .filter_map(move |(version, manifest)| {
                manifest.get_reversal(version).filter(|_| !is_reversal_listed(version))
            })
            .flat_map(|reversal| Vec::from_iter(BlobId::list_update_parts(&reversal)));
        let lists_and_shards = self.state.history.range(versions).rev().flat_map(move |(&version, signed)| {
            let round = version.get_source_round().filter(|_| version >= first_listed_version);
            let manifest = self.get_manifest(version).filter(|_| version < self.get_first_served_version());
            let shards = manifest.into_iter().flat_map(move |manifest| BlobId::list_shards(version, &manifest.shards));
            round.map(|round| BlobId::List { round, hash: signed.record.list.hash }).into_iter().chain(shards)
        });
        let blobs = lists_and_shards.chain(updates.flat_map(BlobId::list_update_parts)).chain(reversal_parts);
        blobs.filter(|blob| !self.is_blob_abandoned(blob))
    }

    /// Returns whether `blob` is not to be stored. No later state of the chain then uses or serves it, so it is safe to act
    /// on the answer of a coordinator that is out of date.
    pub fn is_garbage(&self, blob: &BlobId) -> bool {
        let held = &self.retention.held;
        let lacks_hash = |hashes: &[Digest], index: u32| hashes.get(index as usize) != Some(&blob.get_hash());
        match *blob {
            _ if self.is_blob_abandoned(blob) => true,
            BlobId::Segment(segment) => self.is_closed(segment) && !self.index.needed_segments.contains_key(&segment),
            BlobId::Shard { version, index, .. } => {
                !held.keeps_model(version)
                    || self.state.manifests.get(&version).is_some_and(|manifest| lacks_hash(&manifest.shards, index))
            }
            BlobId::ServingShard { version, index, .. } => {
                version < self.get_first_served_version()
                    || self.get_manifest(version).is_some_and(|manifest| lacks_hash(&manifest.serving_shards, index))
            }
            BlobId::UpdatePart { origin, index, hash } => self.is_update_part_garbage(held, origin, index, hash),
            BlobId::List { round, hash } => {
                let version = round.get_output_version();
                version < held.first_listed_version
                    || self.get_version(version).is_some_and(|signed| {
                        signed.record.find_summed_list() != Some(hash) && signed.record.list.hash != hash
                    })
            }
        }
    }

    /// Returns whether the reversal of the published `version` may be retained, but awaits the backfill.
    pub(in crate::chain) fn is_reversal_unknown(&self, version: Version) -> bool {
        let (held, successor) = (&self.retention.held, Version(version.0 + 1));
        let are_updates_held =
            (held.find_first_updated_version(&self.state)..self.get_next_version()).contains(&successor);
        held.keeps_model(version) && !self.state.manifests.contains_key(&version)
            || are_updates_held && (self.get_version(successor).is_none() || self.lacks_operator_updates(successor))
    }

    fn get_first_served_version(&self) -> Version {
        Version(self.get_next_version().0.saturating_sub(ParameterOptions::MIN_RETAINED_MODELS))
    }
}
