//! What a phone remembers between training sessions.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Rule, Settings, UploadClass};

/// Precedes a [`LibraryHistory`] in the encoding of a [`Participation`]. No `Option`, such as the `rule` after it, starts with this.
const LIBRARY_TAG: u8 = 2;

/// A phone's durable training state. It names rated rows, so it has no `Debug` output.
#[derive(Clone, Default, PartialEq)]
pub struct Participation {
    pub(crate) histories: BTreeMap<u32, RowHistory>,
    /// Number of sealed uploads.
    pub(crate) session_count: u32,
    min_version: u64,
    /// It is `None` before the first session, after lost sessions, and in a state from release 0.5.0 or earlier.
    library: Option<LibraryHistory>,
    /// The rule of the last session, if it is known.
    pub(crate) rule: Option<Rule>,
}

/// What has become of the phone's one library.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
enum LibraryHistory {
    Deferred,
    /// It is in the upload that gave this session count.
    Sent(u32),
}

/// The change to a [`Participation`] that takes effect when an upload is sealed.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PendingUpdate {
    pub(crate) histories: Vec<(u32, RowHistory)>,
    /// The session count with this upload.
    pub(crate) session_count: u32,
    /// The rule that computed the update, if it is known.
    pub(crate) rule: Option<Rule>,
    /// It is needed only until the upload is sealed, and is `None` for an update that no built-in rule has computed.
    #[borsh(skip)]
    pub(crate) class: Option<UploadClass>,
}

/// What [`Participation::undo_update`] needs to forget one recorded update. It names rated rows, so it has no `Debug` output.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct UpdateUndo {
    role_changes: Vec<RoleChange>,
    /// The session count with the update.
    session_count: u32,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct RoleChange {
    row_index: u32,
    previous: Role,
    recorded: Role,
}

/// The encoding of a [`Participation`] up to version 0.4.0.
#[derive(BorshDeserialize)]
pub struct LegacyParticipation {
    histories: BTreeMap<u32, RowHistory>,
    session_count: u32,
    min_version: u64,
}

/// The encoding of a [`PendingUpdate`] up to version 0.4.0.
#[derive(BorshDeserialize)]
pub struct LegacyPendingUpdate {
    histories: Vec<(u32, RowHistory)>,
    session_count: u32,
}

/// A phone's record of one row that it has trained on.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RowHistory {
    /// The index of the first session that could have included the row.
    pub first_session: u32,
    /// The version of the last fetch, and the row's activity lane in it. Fetches of a row that awaits a reversal do not
    /// count, and the version is [`Self::NO_VERSION`] if there was no other.
    pub version: u64,
    pub activity: i32,
    pub role: Role,
}

/// Whether a row's rater count includes the phone, and why. Version 0.1.0 stored the first two variants as a `bool`,
/// which has the same encoding.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Role {
    /// The count does not include the phone.
    Uncounted,
    /// The phone has contributed a rating, and the round that counted it, if any, is not recorded.
    Rater,
    /// The phone has contributed noise, and has not rated the row.
    Cover,
    /// The phone has counted itself in this round. Until the ack, it is the version that the phone trained on.
    RaterSince(u64),
    /// The phone has contributed a rating, and the guard has reversed that round's change to the row.
    Reversed,
}

impl RowHistory {
    pub const NO_VERSION: u64 = u64::MAX;
}

impl PendingUpdate {
    /// Returns what the upload must declare.
    pub fn get_class(&self) -> UploadClass {
        self.class.unwrap_or(UploadClass::Ordinary)
    }
}

impl BorshSerialize for Participation {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { histories, session_count, min_version, library, rule } = self;
        (histories, session_count, min_version).serialize(writer)?;
        library.iter().try_for_each(|library| (LIBRARY_TAG, library).serialize(writer))?;
        rule.serialize(writer)
    }
}

impl BorshDeserialize for Participation {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (histories, session_count, min_version, tag) = BorshDeserialize::deserialize_reader(reader)?;
        let (library, rule) = match tag {
            LIBRARY_TAG => (Some(LibraryHistory::deserialize_reader(reader)?), Option::deserialize_reader(reader)?),
            option_tag => (None, Option::deserialize_reader(&mut [option_tag].chain(reader))?),
        };
        Ok(Self { histories, session_count, min_version, library, rule })
    }
}

impl Participation {
    /// Returns whether the phone has had sessions, and has yet to send its library.
    pub(crate) fn has_deferred_library(&self) -> bool {
        self.library == Some(LibraryHistory::Deferred)
    }

    /// Returns the first version that includes the subject's last known upload. The phone fetches at least
    /// this version before it trains again.
    pub fn get_min_version(&self) -> u64 {
        self.min_version
    }

    /// Returns the index of the session that first saw a rating of the row. For a new rating that is the next session.
    pub(crate) fn get_rating_session(&self, row_index: u32) -> u32 {
        let history = self.histories.get(&row_index).filter(|history| history.role != Role::Cover);
        history.map_or(self.session_count, |history| history.first_session)
    }

    /// Records an update that may reach the operators, whatever they answer, and returns how to undo that. Recording it
    /// again has no further effect, and returns `None`.
    pub fn record_update(&mut self, pending: &PendingUpdate) -> Option<UpdateUndo> {
        if pending.session_count <= self.session_count {
            return None;
        }
        let undo = UpdateUndo::new(pending, |row_index, _| {
            self.histories.get(&row_index).map_or(Role::Uncounted, |previous| previous.role)
        });
        self.histories.extend(pending.histories.iter().copied());
        match pending.get_class() {
            class if class.is_deferral() => self.library = Some(LibraryHistory::Deferred),
            class if class.is_library() && (self.session_count == 0 || self.has_deferred_library()) => {
                self.library = Some(LibraryHistory::Sent(pending.session_count));
            }
            _ => {}
        }
        (self.session_count, self.rule) = (pending.session_count, pending.rule.or(self.rule));
        Some(undo)
    }

    /// Lets the phone send the rows of an update again. The caller must have proof that the update is in no sum and can
    /// enter none. A role that a later session has changed stays, and so does the session count after such a session,
    /// unless the update has spent a part of the privacy budget in `settings`.
    pub fn undo_update(&mut self, undo: &UpdateUndo, settings: &Settings) {
        for &RoleChange { row_index, previous, recorded } in &undo.role_changes {
            let Entry::Occupied(mut entry) = self.histories.entry(row_index) else { continue };
            match entry.get().role {
                role if role != recorded => {}
                // Only rated rows have an uncounted history.
                Role::Cover => drop(entry.remove()),
                _ => entry.get_mut().role = previous,
            }
        }
        if self.library == Some(LibraryHistory::Sent(undo.session_count)) {
            self.library = Some(LibraryHistory::Deferred);
        }
        match &settings.noise {
            // The sessions beyond the budget have sent no row.
            Some(noise) if undo.session_count <= noise.max_session_count => {
                self.session_count = self.session_count.min(noise.max_session_count).saturating_sub(1);
                for history in self.histories.values_mut() {
                    history.first_session = history.first_session.min(self.session_count);
                }
            }
            Some(_) => {}
            None => self.session_count -= u32::from(self.session_count == undo.session_count),
        }
    }

    /// Records that the phone has run sessions whose history it has lost, `min_session_count` in all at least. Any of
    /// `rated_row_indices` and of the rows in the history may be in their uploads, so none is counted or sent as a rare row again.
    /// Returns the number of `rated_row_indices` that the history had not recorded as sent.
    pub fn record_lost_sessions(&mut self, min_session_count: u32, rated_row_indices: &[u32]) -> u32 {
        let is_unsent = |index: &&u32| self.histories.get(index).is_none_or(|history| history.role == Role::Uncounted);
        let unsent_count = rated_row_indices.iter().filter(is_unsent).count() as u32;
        self.session_count = self.session_count.saturating_add(1).max(min_session_count);
        self.library = None;
        let unknown = RowHistory { first_session: 0, version: RowHistory::NO_VERSION, activity: 0, role: Role::Rater };
        for &row_index in rated_row_indices {
            self.histories.entry(row_index).or_insert(unknown).role = Role::Rater;
        }
        self.histories
            .values_mut()
            .filter(|history| history.role != Role::Cover)
            .for_each(|history| history.role = Role::Rater);
        unsent_count
    }

    /// Records that the history accounts for every upload of the phone's subject up to `round`, which holds one.
    pub fn record_listing(&mut self, round: u64) {
        self.min_version = self.min_version.max(round.saturating_add(1));
    }

    /// Does the same as [`Self::record_update`], and records that the upload was acked for `round`.
    pub fn record_ack(&mut self, pending: &PendingUpdate, round: u64) {
        self.record_update(pending);
        for (row_index, history) in &pending.histories {
            if history.role == Role::RaterSince(history.version)
                && let Some(current) = self.histories.get_mut(row_index).filter(|current| current.role == history.role)
            {
                current.role = Role::RaterSince(round);
            }
        }
        self.record_listing(round);
    }
}

impl UpdateUndo {
    /// Removes the rows from the recorded `pending` whose role it has not changed. Its ack would otherwise also date the role
    /// that an unacked update of the same version has set, which could then no longer be undone.
    pub fn retain_changed_rows(&self, pending: &mut PendingUpdate) {
        pending
            .histories
            .retain(|(row_index, _)| self.role_changes.iter().any(|change| change.row_index == *row_index));
    }

    fn new(pending: &PendingUpdate, get_previous_role: impl Fn(u32, &RowHistory) -> Role) -> Self {
        let changes = pending.histories.iter().map(|&(row_index, history)| RoleChange {
            row_index,
            previous: get_previous_role(row_index, &history),
            recorded: history.role,
        });
        let role_changes = changes.filter(|change| change.previous != change.recorded).collect();
        Self { role_changes, session_count: pending.session_count }
    }
}

impl From<LegacyParticipation> for Participation {
    fn from(LegacyParticipation { histories, session_count, min_version }: LegacyParticipation) -> Self {
        Self { histories, session_count, min_version, ..Self::default() }
    }
}

impl LegacyPendingUpdate {
    /// Returns the update of an outbox and how to undo it. Versions up to 0.2.2 had not yet recorded it in `participation`.
    ///
    /// Later versions had, and kept no replaced role. Only a row that was new in that session, or that it has counted, is
    /// known not to be in an earlier upload, so no other row is undone.
    pub fn migrate(self, participation: &mut Participation) -> (PendingUpdate, Option<UpdateUndo>) {
        let pending =
            PendingUpdate { histories: self.histories, session_count: self.session_count, ..PendingUpdate::default() };
        let undo = participation.record_update(&pending).or_else(|| {
            let session = pending.session_count.checked_sub(1)?;
            Some(UpdateUndo::new(&pending, |_, history| {
                let is_first = history.first_session == session || history.role == Role::RaterSince(history.version);
                if is_first { Role::Uncounted } else { history.role }
            }))
        });
        (pending, undo)
    }
}
