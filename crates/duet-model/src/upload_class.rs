//! Which sessions send a *library*: all unsent ratings under the ranking rule, and many rare rows under the rating rule.
//!
//! Only other libraries hide a library in a round's sum. So every upload declares its class, and the ledger seals a round
//! with libraries only if they are at least half of it. A class follows from the phone's earlier classes and from the
//! [`LibraryPhase`], and never from its ratings.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ranking::MAX_SESSION_ROW_COUNT;
use crate::{MAX_RATING_COUNT, Participation, Rule, Settings};

/// Whether the open round takes libraries. It is unsigned advice, because the ledger refuses an upload of the wrong class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LibraryPhase {
    /// Every phone that has not sent its library sends it.
    Open,
    /// The round has lacked libraries for a day, so every phone sends one.
    Required,
    /// No phone sends one. A phase of a later version reads as this.
    #[default]
    #[serde(other)]
    Closed,
}

/// What an upload declares about its content. The encodings of requests and receipts hold the discriminant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum UploadClass {
    /// An upload of release 0.5.0 or earlier, or for the operators of such a release.
    Undeclared = 0,
    /// No library, from a phone that has none left to send.
    Ordinary = 1,
    /// A phone's first upload, which defers its library.
    FirstDeferral = 2,
    /// A later upload that defers the library.
    LaterDeferral = 3,
    /// A library that was not deferred.
    Library = 4,
    /// A library that earlier uploads have deferred.
    DeferredLibrary = 5,
}

impl UploadClass {
    /// Returns the class that has `discriminant`.
    pub fn from_discriminant(discriminant: u8) -> Option<Self> {
        use UploadClass::*;
        let classes = [Undeclared, Ordinary, FirstDeferral, LaterDeferral, Library, DeferredLibrary];
        classes.into_iter().find(|class| *class as u8 == discriminant)
    }

    /// Returns the class of the next upload of `participation`. In the differential-privacy mode no session differs from another.
    pub fn choose_for_session(settings: &Settings, participation: &Participation, phase: LibraryPhase) -> Self {
        let (is_first, is_deferred) = (participation.session_count == 0, participation.has_deferred_library());
        match phase {
            _ if settings.noise.is_some() => Self::Ordinary,
            LibraryPhase::Closed if is_first => Self::FirstDeferral,
            LibraryPhase::Closed if is_deferred => Self::LaterDeferral,
            _ if is_first => Self::Library,
            _ if is_deferred => Self::DeferredLibrary,
            LibraryPhase::Required => Self::Library,
            _ => Self::Ordinary,
        }
    }

    /// Returns the most rows that any upload of this class updates.
    pub fn get_max_row_count(self, settings: &Settings) -> usize {
        let is_limited = settings.rule == Rule::Ranking && settings.noise.is_none() && !self.is_library();
        if is_limited { MAX_SESSION_ROW_COUNT as usize } else { MAX_RATING_COUNT }
    }

    /// Returns whether the upload holds a library.
    pub fn is_library(self) -> bool {
        matches!(self, Self::Library | Self::DeferredLibrary)
    }

    /// Returns whether the phone would have sent its library in an open phase.
    pub fn is_deferral(self) -> bool {
        matches!(self, Self::FirstDeferral | Self::LaterDeferral)
    }
}
