//! Opens the update keys of stored segments.

use std::sync::Arc;

use anyhow::{Context, Result};
use duet_control::WorkerId;
use duet_control::aggregation::UploadSet;
use duet_dpf::{LegacyUpdateKey, UpdateKey};
use duet_ledger::BlobId;
use duet_protocol::OpeningKey;
use rayon::iter::Either;
use rayon::prelude::*;

use crate::Segment;
use crate::segment::StoredUpload;
use crate::worker::compute::{Compute, Priority};
use crate::worker::keyring::Keyring;
use crate::worker::memory_faults::MemoryFaults;
use crate::worker::storage::Storage;
use crate::worker::{Identity, Shared};

/// The keys of one segment by their index in it, with `None` for those that are not open. It is cheap to clone.
#[derive(Clone)]
pub(crate) struct SegmentKeys(Arc<[Option<UpdateKey>]>);

impl SegmentKeys {
    pub(crate) fn new(mut keys: Vec<Option<UpdateKey>>, faults: &MemoryFaults) -> Self {
        if let Some(key) = keys.iter_mut().flatten().next() {
            faults.corrupt_key(key);
        }
        Self(keys.into())
    }

    /// Returns the mask of the open keys.
    pub(crate) fn get_mask(&self) -> u64 {
        self.0.iter().rev().fold(0, |mask, key| mask << 1 | u64::from(key.is_some()))
    }

    /// Returns the open keys among `uploads`.
    pub(crate) fn select_keys(&self, uploads: UploadSet) -> impl Iterator<Item = &UpdateKey> {
        uploads.list_indices().filter_map(|index| self.0.get(index)?.as_ref())
    }
}

/// The keys of some uploads of one segment, which all have the segment's format.
pub(super) enum LoadedKeys {
    Current(SegmentKeys),
    Legacy(Vec<LegacyUpdateKey>),
}

impl LoadedKeys {
    pub(super) fn into_current(self) -> Result<SegmentKeys> {
        match self {
            Self::Current(keys) => Ok(keys),
            Self::Legacy(_) => anyhow::bail!("a legacy upload has no first pass"),
        }
    }
}

pub(super) struct KeyLoader {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    keyring: Arc<Keyring>,
    faults: Arc<MemoryFaults>,
    storage: Arc<Storage>,
}

impl KeyLoader {
    pub(super) fn new(shared: &Shared, storage: Arc<Storage>) -> Self {
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            keyring: shared.keyring.clone(),
            faults: shared.faults.clone(),
            storage,
        }
    }

    /// Opens all of `uploads`. The segment's hash shows that they are the bytes that were checked.
    pub(super) async fn load_keys(
        self: &Arc<Self>,
        uploads: UploadSet,
        likely_holder: Option<WorkerId>,
    ) -> Result<LoadedKeys> {
        let bytes = self.storage.load_blob(BlobId::Segment(uploads.segment), likely_holder.as_slice()).await?;
        let (segment, priority) = (Segment { id: uploads.segment, bytes }, Priority::Publication);
        let decode = move |loader: &Self| -> Result<Vec<(usize, StoredUpload)>> {
            let encodings = segment.split_uploads(&loader.identity.deployment)?;
            let decode_one = |index: usize| {
                let bytes = encodings.get(index).with_context(|| format!("the segment has no upload {index}"))?;
                Ok((index, segment.decode_upload(&loader.identity.deployment, bytes.clone())?))
            };
            Vec::from_iter(uploads.list_indices()).into_par_iter().map(decode_one).collect()
        };
        let mut sealed = Vec::new();
        for (index, upload) in self.compute.run_with(self, priority, decode).await? {
            sealed.push((index, self.keyring.get_opening_key(upload.get_key_id(self.identity.party)).await?, upload));
        }
        self.compute.run_with(self, priority, move |loader| loader.open_keys(&sealed)).await
    }

    fn open_keys(&self, sealed: &[(usize, Arc<OpeningKey>, StoredUpload)]) -> Result<LoadedKeys> {
        let (catalog, party) = (self.identity.deployment.get_catalog(), self.identity.party);
        let (current, legacy): (Vec<_>, Vec<_>) =
            sealed.par_iter().partition_map(|(index, key, upload)| match upload {
                StoredUpload::Current(request) => Either::Left((*index, request.open_update(catalog, party, key))),
                StoredUpload::Legacy(upload) => Either::Right(upload.open_update(catalog, party, key)),
            });
        if !legacy.is_empty() {
            return Ok(LoadedKeys::Legacy(legacy.into_iter().collect::<Result<_, _>>()?));
        }
        let mut keys = Vec::new();
        for (index, key) in current {
            keys.resize_with(index, || None);
            keys.push(Some(key.with_context(|| format!("cannot open upload {index} of its segment"))?));
        }
        Ok(LoadedKeys::Current(SegmentKeys::new(keys, &self.faults)))
    }
}
