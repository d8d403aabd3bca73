//! Predicts the round that will list a segment, so that its checks and its evaluation share one pass.
//!
//! Segments reach the ledger roughly in the order of their screenings. A wrong prediction costs a subtraction and an addition,
//! and changes no total.

use std::collections::VecDeque;
use std::time::Duration;

use duet_ledger::{Chain, UploadStatus};
use duet_protocol::Round;

use crate::ScreenedUpload;
use crate::aggregation::CLAIM_LIFETIME;

/// The segments that have been screened, and that the ledger may not have listed yet.
#[derive(Default)]
pub struct RoundPredictor {
    /// Oldest first.
    segments: VecDeque<ScreenedSegment>,
    /// The uploads of `segments`.
    upload_count: u64,
    /// The chain's height when the listed segments were last removed.
    height: u64,
}

struct ScreenedSegment {
    first_upload: ScreenedUpload,
    upload_count: u64,
    /// A segment that has failed is counted until then.
    expiry_time: Duration,
}

impl RoundPredictor {
    /// Counts `uploads` as one segment, and returns the round into which to evaluate it if rounds are sealed at `round_size`.
    ///
    /// After `None` the segment is only checked, and is added once it is listed. With a check of every row that costs half as
    /// much as a wrong prediction, and otherwise a tenth.
    pub fn predict_round(
        &mut self,
        now: Duration,
        chain: &Chain,
        round_size: u32,
        uploads: &[ScreenedUpload],
    ) -> Option<Round> {
        let (first_upload, upload_count) = (*uploads.first()?, uploads.len() as u64);
        while let Some(segment) = self.segments.pop_front_if(|segment| now >= segment.expiry_time) {
            self.upload_count -= segment.upload_count;
        }
        let round_size = u64::from(chain.clamp_round_size(round_size));
        let remaining_count = round_size.saturating_sub(chain.get_open_upload_count().into());
        // Far from the seal, the listed segments change no prediction.
        if 2 * (self.upload_count + upload_count) > remaining_count {
            self.remove_decided_segments(chain);
        }
        let earlier_count = self.upload_count;
        self.segments.push_back(ScreenedSegment { first_upload, upload_count, expiry_time: now + CLAIM_LIFETIME });
        self.upload_count += upload_count;

        // The uploads that precede the middle of the segment. Up to half of those in flight can change their order with it.
        let position = earlier_count + upload_count / 2;
        let is_near_seal = 2 * position.abs_diff(remaining_count) < earlier_count;
        let parameters = chain.get_parameters();
        let is_check_cheap = parameters.get_range_limits().is_none() || !parameters.is_every_row_checked();
        let is_uncertain = position >= round_size || is_near_seal && is_check_cheap;
        let round = Round(chain.get_open_round().0 + u64::from(position >= remaining_count));
        (!is_uncertain && chain.has_first_pass(round)).then_some(round)
    }

    fn remove_decided_segments(&mut self, chain: &Chain) {
        if std::mem::replace(&mut self.height, chain.get_height()) != chain.get_height() {
            self.segments.retain(|ScreenedSegment { first_upload: upload, .. }| {
                chain.get_upload_status(upload.id, upload.device, upload.base_version) == UploadStatus::Undecided
            });
            self.upload_count = self.segments.iter().map(|segment| segment.upload_count).sum();
        }
    }
}
