//! What the leader's primary tells a worker about an upload before its evaluation.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::OPEN_EPOCH_COUNT;
use duet_protocol::{DeviceId, UploadId, Version};

/// An authenticated upload that has not been evaluated.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ScreenedUpload {
    /// The hash of its bytes.
    pub id: UploadId,
    /// The subject of its token.
    pub device: DeviceId,
    /// The version that it was trained on.
    pub base_version: Version,
}

/// How a worker continues with a [`ScreenedUpload`]. It does not depend on the upload's values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Screening {
    /// It is stored, checked and submitted.
    Check,
    /// It is in a round, so it has passed its checks, and repeats them without a permit.
    Listed,
    /// Its device has reached a limit.
    DeviceLimit,
    /// Its device reaches its limit if the checks in progress fail.
    TooManyChecks,
}

/// The uploads whose checks have been permitted, and whose outcomes no block has counted yet.
#[derive(Clone, Default)]
pub(crate) struct PendingChecks {
    /// The ledger's epoch at each upload's last permit, and the upload's base version.
    permits: BTreeMap<(DeviceId, UploadId), (u64, Version)>,
    epoch: u64,
}

impl PendingChecks {
    /// Drops the uploads whose segments can no longer enter a block in `epoch`.
    pub(crate) fn set_epoch(&mut self, epoch: u64) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.permits.retain(|_, (permit_epoch, _)| epoch < *permit_epoch + OPEN_EPOCH_COUNT);
        }
    }

    /// Returns the other uploads of the device of `upload`.
    pub(crate) fn list_other_uploads(&self, upload: &ScreenedUpload) -> impl Iterator<Item = ScreenedUpload> {
        let device = upload.device;
        let keys = (device, UploadId([0; _]))..=(device, UploadId([u8::MAX; _]));
        let permits = self.permits.range(keys).filter(|((_, id), _)| *id != upload.id);
        permits.map(|(&(device, id), &(_, base_version))| ScreenedUpload { id, device, base_version })
    }

    pub(crate) fn insert_upload(&mut self, upload: &ScreenedUpload) {
        self.permits.insert((upload.device, upload.id), (self.epoch, upload.base_version));
    }

    pub(crate) fn remove_upload(&mut self, device: DeviceId, id: UploadId) {
        self.permits.remove(&(device, id));
    }
}
