//! The input and the output of a training session, and the interface that each built-in rule implements.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng, RngExt};

use crate::gram::Gram;
use crate::participation::{Participation, PendingUpdate};
use crate::row::Row;
use crate::settings::{DEFAULT_MIN_ROUND_SIZE, Settings};
use crate::upload_class::{LibraryPhase, UploadClass};

/// The most rows that one session fetches and updates.
pub const MAX_RATING_COUNT: usize = 300;

/// A listener's rating of the track in one row.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Rating {
    /// The track's row index.
    pub row: u32,
    /// The rating, in the units of [`Settings`].
    pub value: f32,
}

/// The rows that a session fetches: at most [`MAX_RATING_COUNT`] distinct ones. It has no `Debug` output.
#[derive(Clone)]
pub struct RowSelection {
    /// The ratings that the session trains on.
    pub ratings: Vec<Rating>,
    /// Unrated rows that the phone may contribute noise to.
    pub cover_indices: Vec<u32>,
}

/// A [`RowSelection`] with its fetched rows, whose fields are those of a [`SessionInput`]. It has no `Debug` output.
#[derive(Clone)]
pub struct FetchedSelection {
    /// The selected ratings whose rows were fetched.
    pub ratings: Vec<Rating>,
    /// `rated_rows[i]` is the row of `ratings[i]`.
    pub rated_rows: Vec<Row>,
    /// The cover candidates that were fetched, each index with its row.
    pub cover_rows: Vec<(u32, Row)>,
}

/// The rows that a session fetched, and the public data of their model version. It has no `Debug` output.
#[derive(Clone, Copy)]
pub struct SessionInput<'a> {
    /// The model version.
    pub version: u64,
    /// Whether the open round takes libraries. It decides the [`UploadClass`].
    pub library_phase: LibraryPhase,
    /// The co-signed minimum number of devices in a round. The ranking rule discloses less if it is lower.
    pub min_round_size: u32,
    /// The version's Gram matrix. Version 0 has none, nor has a version that was built under another rule than ranking.
    pub gram: Option<&'a Gram>,
    /// The row that is reserved for the quality signal. See [`RowSelection::add_quality_row`].
    pub quality_row: Option<u32>,
    /// The selected ratings.
    pub ratings: &'a [Rating],
    /// `rated_rows[i]` is the row of `ratings[i]`.
    pub rated_rows: &'a [Row],
    /// The selected cover candidates, each index with its row.
    pub cover_rows: &'a [(u32, Row)],
    /// Omits the work that makes training take equally long for any number of ratings. The update is the same, and is
    /// computed up to 100 times faster. Only a simulation, whose timing nobody observes, sets it (`journal/ranking-rule.md`).
    pub skips_padding: bool,
}

/// The result of one training session.
#[derive(Clone)]
pub struct Update {
    /// The row indices and the lanes to add to them. Withheld rows are absent; an empty update is uploaded too.
    pub rows: Vec<(u32, Row)>,
    /// To be passed to [`Participation::record_update`] when the upload is sealed.
    pub pending: PendingUpdate,
}

/// What a built-in rule does in a session. All rules share the [`Participation`], so a deployment can switch between them.
pub(crate) trait TrainingRule {
    /// Selects the rows to fetch from `ratings`, whose rows are distinct, and from the catalog. The fetch can show that the
    /// rule has changed, so every rule must accept every other rule's selection.
    fn select_rows(
        &self,
        participation: &Participation,
        ratings: &[Rating],
        catalog_row_count: u32,
        rng: &mut dyn Rng,
    ) -> RowSelection;

    /// Computes an update of `class`. `input` has as many rated rows as ratings, and at most [`MAX_RATING_COUNT`] rows in all.
    fn compute_update(
        &self,
        settings: &Settings,
        participation: &Participation,
        input: SessionInput,
        class: UploadClass,
        rng: &mut dyn Rng,
    ) -> Update;
}

impl RowSelection {
    /// Returns the indices to fetch: the rated rows, and then the cover candidates.
    pub fn list_row_indices(&self) -> Vec<u32> {
        self.ratings.iter().map(|rating| rating.row).chain(self.cover_indices.iter().copied()).collect()
    }

    /// Adds the `quality_row` with which the deployment started to the cover candidates, in place of a random one if the
    /// selection is full. A library can change only fetched rows.
    pub fn add_quality_row(&mut self, quality_row: Option<u32>, rng: &mut impl Rng) {
        let row_indices = self.list_row_indices();
        let Some(quality_row) = quality_row.filter(|row| !row_indices.contains(row)) else { return };
        match self.cover_indices.len() {
            _ if row_indices.len() < MAX_RATING_COUNT => self.cover_indices.push(quality_row),
            0 => {}
            candidate_count => self.cover_indices[rng.random_range(0..candidate_count)] = quality_row,
        }
    }

    /// Pairs the selection with `rows`, which are in the order of [`Self::list_row_indices`]. A row that is `None` is omitted.
    pub fn attach_rows(self, rows: impl IntoIterator<Item = Option<Row>>) -> FetchedSelection {
        let mut rows = rows.into_iter();
        let (ratings, rated_rows) = self.ratings.into_iter().filter_map(|rating| Some((rating, rows.next()??))).unzip();
        let cover_rows = self.cover_indices.into_iter().filter_map(|index| Some((index, rows.next()??))).collect();
        FetchedSelection { ratings, rated_rows, cover_rows }
    }
}

impl SessionInput<'_> {
    /// Returns the index and the lanes of the rated rows, and then of the cover rows.
    pub(crate) fn list_rows(&self) -> impl Iterator<Item = (u32, &Row)> {
        let rated_rows = self.ratings.iter().map(|rating| rating.row).zip(self.rated_rows);
        rated_rows.chain(self.cover_rows.iter().map(|(index, row)| (*index, row)))
    }

    /// Returns the quality row if the session can report to it. Only a compact key can change a row that was not fetched.
    pub(crate) fn find_report_row(&self, settings: &Settings, class: UploadClass) -> Option<u32> {
        let is_compact = class.get_max_row_count(settings) < MAX_RATING_COUNT;
        let can_change = |&row: &u32| is_compact || self.list_rows().any(|(index, _)| index == row);
        self.quality_row.filter(|row| settings.noise.is_none() && can_change(row))
    }
}

/// A session without rows on version 0 of a deployment with the default parameters.
impl Default for SessionInput<'_> {
    fn default() -> Self {
        Self {
            version: 0,
            library_phase: LibraryPhase::Open,
            min_round_size: DEFAULT_MIN_ROUND_SIZE,
            gram: None,
            quality_row: None,
            ratings: &[],
            rated_rows: &[],
            cover_rows: &[],
            skips_padding: false,
        }
    }
}

impl std::fmt::Debug for Rating {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Rating").finish_non_exhaustive()
    }
}
