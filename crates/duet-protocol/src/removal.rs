//! The proof that both operators have removed some tracks, with which a phone filters an index from before that removal.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Deployment, Error, OperatorUpdate, Payload, SignedVersion, UpdatePart, Version, hash_bytes};

/// The limit on the encoded removals since one index. It holds one removal of the largest size, and nearly two.
pub const MAX_REMOVAL_BYTES: usize = 8 << 20;

/// One published removal of tracks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedRemoval {
    /// The version whose round applied it.
    pub version: SignedVersion,
    /// The catalog update in that record.
    pub update: OperatorUpdate,
    /// The encoded parts of `update`, in the order of their shards.
    pub parts: Vec<Payload>,
}

/// What some verified removals have removed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RemovedRows {
    /// In ascending order.
    pub rows: Vec<u32>,
    /// The first version in which all of them are removed.
    pub version: Version,
}

impl SignedRemoval {
    /// Returns the path of the removals after `index_version`, up to at least `min_version`.
    pub fn get_path(index_version: Version, min_version: Version) -> String {
        format!("{}/{index_version}?min_version={min_version}", crate::http::REMOVALS_PATH)
    }

    /// Verifies the removals whose encodings are concatenated in `bytes`.
    pub fn open_all(deployment: &Deployment, mut bytes: &[u8]) -> Result<RemovedRows, Error> {
        let mut removed = RemovedRows::default();
        while !bytes.is_empty() {
            let removal = Self::deserialize(&mut bytes)?;
            removed.rows.extend(removal.open_rows(deployment)?);
            removed.version = removed.version.max(removal.version.record.version);
        }
        removed.rows.sort_unstable();
        Ok(removed)
    }

    fn open_rows(&self, deployment: &Deployment) -> Result<Vec<u32>, Error> {
        let record = self.version.verify(deployment)?;
        let is_listed =
            record.find_catalog_update().is_some_and(|catalog| catalog.last_update == self.update.compute_hash());
        if !is_listed || !self.parts.iter().map(|part| hash_bytes(part)).eq(self.update.parts.values().copied()) {
            return Err(Error::CatalogUpdate(format!("its rows are not those of version {}", record.version)));
        }
        let row_count = record.get_geometry(deployment).row_count;
        let parts = self.parts.iter().map(|part| Ok(UpdatePart::decode(part, 0..row_count)?.removed_rows));
        Ok(parts.collect::<Result<Vec<_>, Error>>()?.concat())
    }
}
