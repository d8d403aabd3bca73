//! Keeps a superseded upload out of every round: one whose subject has another upload that its base version lacks.
//!
//! A phone checks its history before it seals an upload. If another state of its subject, such as a reinstallation or a
//! restored backup, has an upload listed after that check, both can hold the same ratings.

use std::collections::BTreeMap;
use std::sync::Arc;

use duet_model::Rule;
use duet_protocol::{DeviceId, Digest, Domain, Parameters, Round, Version, hash_value};

use super::summary::Summary;
use super::{Chain, Checkpoint};
use crate::Rules;

/// The first 8 bytes of each [`DeviceId`] in one published round, in ascending order.
pub(crate) type RoundDevices = Arc<Vec<[u8; 8]>>;

impl Chain {
    /// Returns whether a published round that `base_version` lacks has an upload of `device`. If so, that remains true for as
    /// long as an upload of `base_version` is within `max_staleness`.
    pub(super) fn is_published_since(&self, device: DeviceId, base_version: Version) -> bool {
        let key = get_device_key(device);
        self.state.devices.range(Round(base_version.0)..).any(|(_, keys)| keys.binary_search(&key).is_ok())
    }

    /// Returns the devices of `round`, which is about to be published, and commits to them in `summary`.
    pub(super) fn record_devices(&self, round: Round, summary: &mut Summary) -> (Round, RoundDevices) {
        let uploads = self.state.batches.get(&round).into_iter().flatten().flat_map(|batch| &batch.uploads);
        let mut keys = Vec::from_iter(uploads.map(|(_, device)| get_device_key(*device)));
        keys.sort_unstable_by_key(|key| u64::from_be_bytes(*key));
        let (keys, hashes) = (Arc::new(keys), &mut summary.extension_v5.device_hashes);
        let max_staleness = u64::from(self.deployment.get_parameters().max_staleness);
        hashes.retain(|listed, _| listed.0 + max_staleness > round.0);
        hashes.insert(round, hash_devices(&keys));
        (round, keys)
    }
}

impl Summary {
    /// Returns whether superseded uploads are kept out. An app's own rule has no history that they could contradict.
    pub(super) fn excludes_superseded(&self, first_parameters: &Parameters) -> bool {
        self.rules >= Rules::V5
            && first_parameters.apply_changes(self.extension.changes.parameters).learning.rule != Rule::AppSupplied
    }

    /// Expires the uploads that a round of earlier rules may have superseded, because its devices are not recorded.
    pub(super) fn expire_unverifiable_uploads(&mut self, first_parameters: &Parameters) {
        if first_parameters.apply_changes(self.extension.changes.parameters).learning.rule != Rule::AppSupplied {
            let latest_version = self.counters.get_oldest_unpublished_round().get_input_version();
            self.extension_v3.min_base_version = self.extension_v3.min_base_version.max(latest_version);
        }
    }
}

impl Checkpoint {
    /// Stores the result of [`Chain::record_devices`], whose summary this state has.
    pub(super) fn insert_devices(&mut self, (round, keys): (Round, RoundDevices)) {
        self.devices.insert(round, keys);
        self.devices.retain(|round, _| self.summary.extension_v5.device_hashes.contains_key(round));
    }

    pub(super) fn has_valid_devices(&self) -> bool {
        BTreeMap::from_iter(self.devices.iter().map(|(round, keys)| (*round, hash_devices(keys))))
            == self.summary.extension_v5.device_hashes
    }
}

/// Among 3 million uploads, another device has the same key with a probability of 2e-13.
fn get_device_key(device: DeviceId) -> [u8; 8] {
    *device.0.first_chunk().expect("a device ID has 16 bytes")
}

fn hash_devices(keys: &RoundDevices) -> Digest {
    hash_value(Domain::LedgerDevices, keys)
}
