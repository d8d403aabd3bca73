//! Defers the devices that have reached their co-signed limits.
//!
//! The counts are not part of the ledger's state. Each of the leader's coordinators derives them from the blocks that it
//! applies, and the primary withholds an upload by making its two check shares differ. The ledger then still acks a retry of
//! a listed upload, and lists no new one.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{
    BlockBody, Chain, CheckShare, CheckedUpload, Decline, EPOCHS_PER_HOUR, Ledger, Submission, SubmissionResult,
    UploadStatus, Verdict,
};
use duet_model::DeviceCounts;
use duet_protocol::Round;

use crate::screening::{PendingChecks, ScreenedUpload, Screening};

/// The leader's decision on a checked upload. A block holds it as the difference of the upload's two check shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckOutcome {
    /// The upload may be listed.
    Valid,
    /// It failed the sparsity check.
    Malformed,
    /// It failed the range check.
    OutOfRange,
    /// Its device has reached a limit. This hides whether the upload passed the range check.
    DeviceLimit,
    /// Its device reaches a limit if its other uploads in the same block are listed.
    DeviceBusy,
}

impl CheckOutcome {
    const ALL: [Self; 5] = [Self::Valid, Self::Malformed, Self::OutOfRange, Self::DeviceLimit, Self::DeviceBusy];

    /// Returns the leader's share of an upload that has this outcome.
    pub fn create_leader_share(self, upload: &CheckedUpload) -> CheckShare {
        (u64::from_le_bytes(upload.helper_share) ^ self as u64).to_le_bytes()
    }

    /// Returns the outcome of the upload at `index`, or `None` for an outcome query or an upload that was not checked.
    fn find(submission: &Submission, index: usize) -> Option<(&CheckedUpload, Self)> {
        let (upload, share) =
            (submission.receipt.value.uploads.get(index)?.as_ref()?, submission.leader_shares.get(index)?);
        Some((upload, Self::ALL.into_iter().find(|outcome| outcome.create_leader_share(upload) == *share)?))
    }
}

/// The counts of each device, as of one position in the chain. It is cheap to clone.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct DeviceLimiter {
    /// Every block after this height is counted.
    start_height: u64,
    /// The round of the next batch to count, and the truncated segment hashes of its counted batches. An index would not
    /// outlast an abandonment, which removes batches.
    position: (Round, BTreeSet<u64>),
    /// The ledger's epoch at the last listing, or when the counts were last cleared for lack of one.
    listing_epoch: u64,
    counts: DeviceCounts,
    /// Only a primary has any.
    #[borsh(skip)]
    pending_checks: PendingChecks,
}

impl DeviceLimiter {
    /// Returns a limiter that knows only the unpublished rounds of `chain`.
    pub fn new(chain: &Chain) -> Self {
        let round = chain.get_batches().keys().next().copied().unwrap_or(chain.get_open_round());
        Self {
            start_height: chain.get_height(),
            position: (round, BTreeSet::new()),
            listing_epoch: chain.get_epoch(),
            counts: DeviceCounts::default(),
            pending_checks: PendingChecks::default(),
        }
    }

    /// Returns the height after which every block is counted. Of two limiters, the one with the lower value knows more.
    pub fn get_start_height(&self) -> u64 {
        self.start_height
    }

    /// Counts what `ledger` has added since the last call. Call it after each command.
    pub fn observe_ledger(&mut self, ledger: &Ledger) {
        let (chain, parameters) = (ledger.get_chain(), ledger.get_chain().get_parameters());
        if parameters.get_device_limits().is_none() {
            (self.position, self.counts) = ((chain.get_open_round(), BTreeSet::new()), DeviceCounts::default());
            return;
        }
        self.count_listings(chain);
        while self.position.0 < chain.get_open_round() {
            self.position = (Round(self.position.0.0 + 1), BTreeSet::new());
            self.counts.start_round(self.position.0.0, parameters.learning.rounds_per_epoch);
            self.count_listings(chain);
        }
        // Only a seal ends a period otherwise, and the open round may need the deferred devices.
        if chain.get_epoch() >= self.listing_epoch + EPOCHS_PER_HOUR {
            (self.listing_epoch, self.counts) = (chain.get_epoch(), DeviceCounts::default());
        }
        for submission in ledger.get_pending().iter().flat_map(|pending| &pending.0.body.submissions) {
            for index in 0..submission.leader_shares.len() {
                if let Some((upload, CheckOutcome::OutOfRange)) = CheckOutcome::find(submission, index) {
                    self.counts.record_failure(truncate_id(upload.device.0), u128::from_le_bytes(upload.id.0));
                }
            }
        }
    }

    /// Permits the checks of `upload` only if its device has a failure left for it, and for each of its checks in progress.
    pub fn screen_upload(&mut self, chain: &Chain, upload: &ScreenedUpload) -> Screening {
        let get_status =
            |upload: &ScreenedUpload| chain.get_upload_status(upload.id, upload.device, upload.base_version);
        let status = get_status(upload);
        if status == UploadStatus::Listed {
            return Screening::Listed;
        }
        let Some(limits) = chain.get_parameters().get_device_limits() else { return Screening::Check };
        let device = truncate_id(upload.device.0);
        if self.counts.has_failed(device, u128::from_le_bytes(upload.id.0)) {
            return Screening::Check;
        }
        if self.counts.is_limited(limits, device, 0) {
            return Screening::DeviceLimit;
        }
        self.pending_checks.set_epoch(chain.get_epoch());
        // A failed attempt leaves its permit, and no retry ends it once the upload is listed or closed. All permits count
        // against a closed `upload`, which would otherwise allow any number of concurrent checks.
        let is_pending =
            |other: &ScreenedUpload| status != UploadStatus::Undecided || get_status(other) == UploadStatus::Undecided;
        let pending_count = self.pending_checks.list_other_uploads(upload).filter(is_pending).count() as u32;
        if limits.max_failures > 0 && self.counts.count_failures(device) + pending_count >= limits.max_failures.into() {
            return Screening::TooManyChecks;
        }
        self.pending_checks.insert_upload(upload);
        Screening::Check
    }

    /// Ends the permit of an upload that the helper has not checked, and that no block therefore names.
    pub fn cancel_check(&mut self, upload: &ScreenedUpload) {
        self.pending_checks.remove_upload(upload.device, upload.id);
    }

    /// Withholds the uploads in `body` whose devices have reached a limit. `body` is to be the next block of `chain`.
    pub fn limit_block(&mut self, chain: &Chain, body: &mut BlockBody) {
        let Some(limits) = chain.get_parameters().get_device_limits() else { return };
        let mut pending_uploads = BTreeMap::<u64, BTreeSet<u128>>::new();
        for submission in &mut body.submissions {
            for index in 0..submission.leader_shares.len() {
                let Some((upload, outcome)) = CheckOutcome::find(submission, index) else { continue };
                self.pending_checks.remove_upload(upload.device, upload.id);
                let (device, id) = (truncate_id(upload.device.0), u128::from_le_bytes(upload.id.0));
                let pending_ids = pending_uploads.entry(device).or_default();
                let outcome = match outcome {
                    CheckOutcome::Malformed => continue,
                    CheckOutcome::OutOfRange if self.counts.has_failed(device, id) => continue,
                    CheckOutcome::Valid if pending_ids.contains(&id) => continue,
                    _ if self.counts.is_limited(limits, device, 0) => CheckOutcome::DeviceLimit,
                    _ if self.counts.is_limited(limits, device, pending_ids.len() as u32) => CheckOutcome::DeviceBusy,
                    outcome => outcome,
                };
                match outcome {
                    CheckOutcome::Valid => _ = pending_ids.insert(id),
                    CheckOutcome::OutOfRange => self.counts.record_failure(device, id),
                    _ => {}
                }
                submission.leader_shares[index] = outcome.create_leader_share(upload);
            }
        }
    }

    /// Turns the ledger's verdict on each upload that [`Self::limit_block`] has withheld into a refusal, unless it is final.
    pub fn mark_deferrals(submission: &Submission, mut result: SubmissionResult) -> SubmissionResult {
        for (index, verdict) in result.verdicts.iter_mut().enumerate() {
            *verdict = match (*verdict, CheckOutcome::find(submission, index)) {
                (Verdict::Invalid, Some((_, CheckOutcome::DeviceLimit))) => Verdict::Declined(Decline::DeviceLimit),
                (Verdict::Invalid, Some((_, CheckOutcome::DeviceBusy))) => Verdict::Declined(Decline::DeviceBusy),
                (verdict, _) => verdict,
            };
        }
        result
    }

    fn count_listings(&mut self, chain: &Chain) {
        let (round, counted_segments) = &mut self.position;
        let latest_batches = chain.get_batches().get(round).into_iter().flatten().rev();
        for batch in
            latest_batches.take_while(|batch| counted_segments.insert(truncate_id(batch.segment.hash.truncate())))
        {
            batch.uploads.iter().for_each(|(_, device)| self.counts.record_listing(truncate_id(device.0)));
            self.listing_epoch = chain.get_epoch();
        }
    }
}

fn truncate_id(id: [u8; 16]) -> u64 {
    u128::from_le_bytes(id) as u64
}
