//! Decides which rounds take [libraries](UploadClass). These constants are part of the execution rules.
//!
//! **The guarantee.** A round with a library is sealed only when libraries are at least half of its list.
//!
//! **Progress.** An ack cannot be withdrawn, so the first library commits its round to that. A round therefore takes one only
//! while most recent uploads have or defer a library, and while a *reserve* of devices has deferred theirs. If the newcomers
//! stop, those devices complete the round. If they have not after a day, every phone sends what it has left.
//!
//! A development deployment gets the advice from the recent uploads alone, and no guarantee.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_model::{LibraryPhase, Rule, UploadClass};
use duet_protocol::{MutableParameters, Parameters, Round, Version};

use super::Chain;
use super::round_size::{compute_min_round_size, is_development};
use super::summary::Summary;
use crate::{CheckedUpload, Decline, Verdict};

/// The reserve that a round needs, in rounds of the minimum size. It lasts if a quarter of its devices return.
const RESERVE_ROUND_COUNT: u32 = 2;
/// Each day takes the reserve divided by this off it, because a device that has left never says so.
const DAILY_DECAY_DIVISOR: u32 = 8;
/// The deferrals from which a round's own uploads are evidence that it can fill with libraries.
const MIN_DEFERRAL_COUNT: u32 = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct LibraryState {
    /// The last round that took an upload, and the one before it that took any.
    latest: RoundCounts,
    previous: RoundCounts,
    /// The devices that have deferred their library and not sent it yet.
    reserve_count: u32,
    /// The round that was open when the chain got these rules.
    upgrade_round: Round,
    /// A phone of 0.5.0 may have put a library into an undeclared upload on any earlier version.
    undeclared_end: Version,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct RoundCounts {
    round: Round,
    library_count: u32,
    /// The uploads without a library, of which `deferral_count` defer one.
    other_count: u32,
    deferral_count: u32,
}

/// The open round, as the rules of this module see it.
pub(super) struct OpenRound {
    counts: RoundCounts,
    /// A lower bound on its libraries. It is below that of `counts` after an abandonment.
    library_count: u32,
    /// Half of its minimum size: the uploads without a library that it takes before the libraries have caught up.
    other_quota: u32,
    phase: LibraryPhase,
    is_enforced: bool,
    /// Whether no earlier round has an upload, so that every upload is its device's first.
    is_first: bool,
}

impl RoundCounts {
    fn count_uploads(self) -> u64 {
        u64::from(self.library_count) + u64::from(self.other_count)
    }

    /// Returns whether there are uploads, and at least `numerator / denominator` of them have or defer a library.
    fn has_demand(self, numerator: u64, denominator: u64) -> bool {
        let demand_count = u64::from(self.library_count) + u64::from(self.deferral_count);
        demand_count > 0 && demand_count * denominator >= self.count_uploads() * numerator
    }
}

impl LibraryState {
    /// Returns the state of a chain that gets these rules with `summary`.
    pub(super) fn new(summary: &Summary, first_parameters: &Parameters) -> Self {
        let (round, other_count) = (summary.counters.open_round, summary.counters.open_upload_count);
        let has_earlier_uploads = other_count > 0 || summary.extension.round_sizes.get_recent_size() > 0;
        let has_first_epoch = summary.extension.changes.parameters.is_none()
            && has_libraries(first_parameters)
            && !is_development(first_parameters);
        let first_epoch_end =
            Version(if has_first_epoch { first_parameters.learning.rounds_per_epoch.into() } else { 0 });
        Self {
            latest: RoundCounts { round, other_count, ..RoundCounts::default() },
            previous: RoundCounts { other_count: has_earlier_uploads.into(), ..RoundCounts::default() },
            reserve_count: 0,
            upgrade_round: round,
            undeclared_end: first_epoch_end.min(round.get_output_version()),
        }
    }

    /// Returns the size at which the libraries of the unpublished `round` are half of it, or 0 if it has none.
    pub(super) fn get_min_round_size(&self, round: Round, parameters: &Parameters) -> u32 {
        let counts = [self.latest, self.previous].into_iter().find(|counts| counts.round == round);
        let counts = counts.filter(|counts| counts.library_count > 0 && !is_development(parameters));
        counts.map_or(0, |counts| counts.other_count.saturating_mul(2))
    }

    /// Counts `upload`, which [`Self::find_refusal`] has admitted to `open`.
    pub(super) fn record_upload(&mut self, open: &OpenRound, upload: &CheckedUpload) {
        let has_library = self.counts_as_library(open, upload);
        (self.latest, self.previous) = self.get_counts(open.counts.round);
        self.latest.library_count += u32::from(has_library);
        self.latest.other_count += u32::from(!has_library);
        self.latest.deferral_count += u32::from(upload.class.is_deferral());
        self.reserve_count = match upload.class {
            _ if open.phase == LibraryPhase::Required => 0,
            UploadClass::FirstDeferral => self.reserve_count.saturating_add(1),
            UploadClass::DeferredLibrary => self.reserve_count.saturating_sub(1),
            _ => self.reserve_count,
        };
    }

    /// Forgets the counts after lost blocks, whose rounds may have had any device's first upload or its library.
    pub(super) fn forget_counts(&mut self) {
        (self.latest, self.reserve_count) = (RoundCounts::default(), 0);
        self.previous = RoundCounts { other_count: 1, ..RoundCounts::default() };
    }

    pub(super) fn start_day(&mut self) {
        self.reserve_count -= self.reserve_count / DAILY_DECAY_DIVISOR;
    }

    /// Returns the verdict of an `upload` that must not enter `open`.
    pub(super) fn find_refusal(&self, open: &OpenRound, upload: &CheckedUpload) -> Option<Verdict> {
        if self.may_hide_library(upload) && !self.takes_undeclared_libraries(open.counts.round) {
            return Some(Verdict::LateLibrary);
        }
        let decline = match open.phase {
            _ if !open.is_enforced => return None,
            LibraryPhase::Closed if upload.class.is_library() => Decline::LibraryRefused,
            LibraryPhase::Closed => return None,
            _ if self.counts_as_library(open, upload) => return None,
            // Deferrals that were trained before the phase opened must leave room for the phones that have no library.
            _ if upload.class.is_deferral() && !open.has_room(open.other_quota / 2) => Decline::LibraryRequired,
            _ if open.has_room(open.other_quota) => return None,
            LibraryPhase::Required if upload.class != UploadClass::Undeclared => Decline::LibraryRequired,
            _ => Decline::AwaitsLibraries,
        };
        Some(Verdict::Declined(decline))
    }

    /// In the first round, a phone of 0.5.0 sends its library, and a declared ordinary upload comes from a load generator.
    fn counts_as_library(&self, open: &OpenRound, upload: &CheckedUpload) -> bool {
        let is_first_session = self.may_hide_library(upload) || upload.class == UploadClass::Ordinary;
        upload.class.is_library() || open.is_first && open.phase != LibraryPhase::Closed && is_first_session
    }

    fn may_hide_library(&self, upload: &CheckedUpload) -> bool {
        upload.class == UploadClass::Undeclared && upload.base_version < self.undeclared_end
    }

    /// Phones of 0.5.0 could not fill the round of the upgrade otherwise, because only its record ends their first epoch.
    fn takes_undeclared_libraries(&self, round: Round) -> bool {
        round == self.upgrade_round && self.has_upgraded_in_first_epoch()
    }

    fn has_upgraded_in_first_epoch(&self) -> bool {
        self.upgrade_round.get_input_version() < self.undeclared_end
    }

    /// Returns the counts of `open_round`, and those of the last earlier round that has uploads.
    fn get_counts(&self, open_round: Round) -> (RoundCounts, RoundCounts) {
        if self.latest.round == open_round {
            return (self.latest, self.previous);
        }
        let previous = if self.latest.count_uploads() > 0 { self.latest } else { self.previous };
        (RoundCounts { round: open_round, ..RoundCounts::default() }, previous)
    }
}

impl OpenRound {
    /// Returns whether the round has libraries, and takes no other upload until it has more of them.
    pub(super) fn awaits_libraries(&self) -> bool {
        self.is_enforced && self.counts.library_count > 0 && !self.has_room(self.other_quota)
    }

    fn has_room(&self, quota: u32) -> bool {
        self.counts.other_count < self.library_count.max(quota)
    }
}

impl Summary {
    pub(super) fn describe_open_round(&self, first_parameters: &Parameters) -> OpenRound {
        let (state, parameters) =
            (&self.extension_v5.libraries, first_parameters.apply_changes(self.extension.changes.parameters));
        let (counts, previous) = state.get_counts(self.counters.open_round);
        let min_round_size = compute_min_round_size(&parameters, self.extension.round_sizes.get_recent_size())
            .min(parameters.max_round_size);
        let mut open = OpenRound {
            counts,
            library_count: self.counters.open_upload_count.saturating_sub(counts.other_count),
            other_quota: min_round_size / 2,
            phase: LibraryPhase::Closed,
            is_enforced: !is_development(&parameters),
            is_first: previous.count_uploads() == 0,
        };
        let has_demand = previous.library_count > 0 && previous.has_demand(2, 3)
            || counts.deferral_count >= MIN_DEFERRAL_COUNT && counts.has_demand(2, 3);
        let has_reserve = state.reserve_count >= min_round_size.saturating_mul(RESERVE_ROUND_COUNT);
        // Unless phones of 0.5.0 send libraries too, one other phone must not commit the first round to waiting for more.
        let can_fill = open.is_first && state.takes_undeclared_libraries(counts.round)
            || has_demand && (open.is_first || has_reserve);
        let is_open = match counts.library_count {
            _ if !has_libraries(&parameters) => false,
            _ if !open.is_enforced => open.is_first || previous.has_demand(1, 2) || counts.has_demand(1, 2),
            0 => open.has_room(open.other_quota) && can_fill,
            _ => true,
        };
        if is_open {
            let is_overdue = open.awaits_libraries() && self.has_open_round_waited();
            open.phase = if is_overdue { LibraryPhase::Required } else { LibraryPhase::Open };
        }
        open
    }
}

impl Chain {
    /// Returns whether phones should send their libraries now.
    pub fn get_library_phase(&self) -> LibraryPhase {
        match self.get_rules() >= crate::Rules::V5 {
            true => self.state.summary.describe_open_round(self.deployment.get_parameters()).phase,
            false => LibraryPhase::Closed,
        }
    }

    /// Returns whether the open round takes no upload without a library.
    pub fn awaits_libraries(&self) -> bool {
        self.state.summary.describe_open_round(self.deployment.get_parameters()).awaits_libraries()
    }

    /// Returns the unchanged parameters if the next record must show them. A phone of 0.5.0 takes any parameters in a record
    /// for the end of the first epoch, and then sends no undeclared library.
    pub(super) fn find_restated_parameters(&self) -> Option<MutableParameters> {
        let state = &self.state.summary.extension_v5.libraries;
        let is_due = state.has_upgraded_in_first_epoch() && self.get_next_version() >= state.undeclared_end;
        is_due.then(|| self.deployment.get_parameters().into())
    }
}

/// With noise every session sends every row, and an app's own rule decides what it discloses.
fn has_libraries(parameters: &Parameters) -> bool {
    parameters.learning.noise.is_none() && parameters.learning.rule != Rule::AppSupplied
}
