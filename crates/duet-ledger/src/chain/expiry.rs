//! Decides whether an upload is in no round and can enter none, from published versions only.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{DeviceId, Round, UploadId, Version};

use super::Chain;

/// What a chain knows about one upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum UploadStatus {
    /// The upload is in a round.
    Listed,
    /// A round that is not published may yet hold the upload.
    Undecided,
    /// The upload can never enter a round, and is in none that the chain remembers. It may be in the published list of a round
    /// from its base version up to `end`, exclusive.
    Closed {
        /// The first round that need not be searched.
        end: Round,
    },
    /// The upload is [`Self::Closed`] for this device only. An upload names no subject, so another one can still have it listed.
    Superseded {
        /// The first round that need not be searched.
        end: Round,
    },
}

impl Chain {
    /// Returns the status of an upload. A seal or a scheduled change does not close it, because its block may be voided.
    pub fn get_upload_status(&self, upload_id: UploadId, device: DeviceId, base_version: Version) -> UploadStatus {
        let (summary, max_staleness) = (&self.state.summary, self.deployment.get_parameters().max_staleness);
        let window = Round(base_version.0)..Round(base_version.0.saturating_add(max_staleness.into()));
        if self.index.uploads.range(window.clone()).any(|(_, ids)| ids.contains(&upload_id)) {
            return UploadStatus::Listed;
        }
        let min_base_version = summary.extension_v3.min_base_version;
        let precedes_change = base_version < min_base_version && min_base_version < self.get_next_version();
        // The rule in force is that of `base_version` only if no change follows that version.
        let is_superseded = base_version >= min_base_version
            && summary.excludes_superseded(self.deployment.get_parameters())
            && self.is_published_since(device, base_version);
        let is_window_open = summary.counters.get_oldest_unpublished_round() < window.end && !precedes_change;
        if is_window_open && !is_superseded {
            return UploadStatus::Undecided;
        }
        // The search must reach a void round, whose record shows that an operator may have seen the upload in a sum.
        let void_round = (window.start.0..window.end.0).map(Round).rfind(|round| self.is_round_void(*round));
        let end = void_round.map_or(Round(0), |round| Round(round.0 + 1));
        let end = window.end.min(summary.get_oldest_listed_round(max_staleness)).max(end);
        if is_window_open { UploadStatus::Superseded { end } } else { UploadStatus::Closed { end } }
    }
}
