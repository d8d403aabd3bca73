//! What the operators decide before an ack, on plaintext rows: the range check and the device limit.

use duet_dpf::{Catalog, Verdict};
use duet_model::{DeviceCounts, Row};
use duet_protocol::Parameters;
use rand::RngExt;

use crate::plan::derive_rng;

/// The phone that sends an upload.
#[derive(Clone, Copy)]
pub(crate) enum Device {
    User(u32),
    Faulty(u32),
}

/// The numbers of uploads that have entered no round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UnlistedCounts {
    /// Those that failed the sparsity check or the range check.
    pub rejected_count: u64,
    /// Those whose device had reached its limit.
    pub deferred_count: u64,
}

/// The operators' record of devices.
#[derive(Clone, Default)]
pub(crate) struct Admission {
    pub unlisted_counts: UnlistedCounts,
    device_counts: DeviceCounts,
}

impl Admission {
    /// Call this before the uploads of each round.
    pub fn start_round(&mut self, parameters: &Parameters, round: u64) {
        self.device_counts.start_round(round, parameters.learning.rounds_per_epoch);
    }

    /// Returns whether the upload of `rows` enters the round. It was trained on `version`, whose public checked rows
    /// `list_public_rows` returns.
    ///
    /// A cluster has other secrets. It decides alike unless they matter, as for values near a limit or in a row that only the
    /// secret sample covers.
    pub fn admit_upload(
        &mut self,
        parameters: &Parameters,
        device: Device,
        version: u64,
        rows: &[(u32, Row)],
        list_public_rows: impl FnOnce() -> Vec<u32>,
    ) -> bool {
        let (Some(range_limits), Some(device_limits)) = (parameters.get_range_limits(), parameters.get_device_limits())
        else {
            return true;
        };
        let device = match device {
            Device::User(index) => u64::from(index),
            Device::Faulty(index) => !u64::from(index),
        };
        if self.device_counts.is_limited(device_limits, device, 0) {
            self.unlisted_counts.deferred_count += 1;
            return false;
        }
        // A challenge takes as long as several sessions, and no upload that follows a rule needs one.
        let follows_rule =
            rows.len() <= duet_dpf::MAX_ROWS && rows.iter().all(|(_, row)| range_limits.contains_row(row));
        let check_rows = || {
            let catalog = Catalog::new(parameters.catalog_rows, [0; _]).expect("a plan has a valid number of rows");
            let secret = derive_rng(parameters.seed, "range secret", [version, 0]).random();
            let challenge = parameters.create_range_challenge(&catalog, &secret, list_public_rows(), true);
            challenge.check_rows(rows, &mut derive_rng(parameters.seed, "shares", [version, device]))
        };
        let is_valid = follows_rule || check_rows() == Verdict::Valid;
        if is_valid {
            self.device_counts.record_listing(device);
        } else {
            self.unlisted_counts.rejected_count += 1;
            self.device_counts.record_failure(device, self.unlisted_counts.rejected_count.into());
        }
        is_valid
    }
}
