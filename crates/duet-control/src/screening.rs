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
    /// It is in a round, so its ID suffices for its ack.
    Listed,
    /// Its device has reached a limit.
    DeviceLimit,
    /// Its device reaches its limit if the checks in progress fail.
    TooManyChecks,
}

/// The uploads whose checks have been permitted, and whose outcomes no block has counted yet.
#[derive(Clone, Default)]
pub(crate) struct PendingChecks {
    /// The ledger's epoch at each upload's last permit.
    permit_epochs: BTreeMap<(DeviceId, UploadId), u64>,
    epoch: u64,
}

impl PendingChecks {
    /// Drops the uploads whose segments can no longer enter a block in `epoch`.
    pub(crate) fn set_epoch(&mut self, epoch: u64) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.permit_epochs.retain(|_, permit_epoch| epoch < *permit_epoch + OPEN_EPOCH_COUNT);
        }
    }

    /// Returns the number of uploads of `device` other than `id`.
    pub(crate) fn count_other_uploads(&self, device: DeviceId, id: UploadId) -> u32 {
        let keys = (device, UploadId([0; _]))..=(device, UploadId([u8::MAX; _]));
        self.permit_epochs.range(keys).filter(|((_, other_id), _)| *other_id != id).count() as u32
    }

    pub(crate) fn insert_upload(&mut self, device: DeviceId, id: UploadId) {
        self.permit_epochs.insert((device, id), self.epoch);
    }

    pub(crate) fn remove_upload(&mut self, device: DeviceId, id: UploadId) {
        self.permit_epochs.remove(&(device, id));
    }
}
