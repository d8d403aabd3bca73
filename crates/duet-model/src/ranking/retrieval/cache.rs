//! What a phone keeps of an index between two refreshes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::entry::{Entry, Page, ShortFloat};
use super::public::{OwnTracks, PublicIndex, attach_scale};
use crate::library::{Library, RatingSessions};
use crate::linear::dot;
use crate::predictor::{Predictor, Recommendation};
use crate::ranking::TrackIndex;
use crate::scorer::retain_best;
use crate::session::Rating;
use crate::settings::Settings;

/// The public tracks, the listener's own tracks and those of the fetched pages. It has no `Debug` output.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct TrackCache {
    /// In ascending order of rows, each with its scale.
    tracks: Vec<(Entry, ShortFloat)>,
    sessions: RatingSessions,
    /// The rated rows for which the library of the refresh had no room, in ascending order.
    omitted_rows: Vec<u32>,
}

impl TrackCache {
    /// Combines the results of one refresh for `ratings`.
    pub fn new(
        public: &PublicIndex,
        own: OwnTracks,
        pages: &[Page],
        ratings: &[Rating],
        sessions: RatingSessions,
    ) -> Self {
        let is_omitted = |row: &u32| own.tracks.binary_search_by_key(row, |(entry, _)| entry.row).is_err();
        let mut omitted_rows = Vec::from_iter(ratings.iter().map(|rating| rating.row).filter(is_omitted));
        omitted_rows.sort_unstable();
        let landmarks = public.decode_landmarks();
        let paged = pages.iter().flatten().filter(|entry| entry.get_row().is_some());
        let mut tracks = own.tracks;
        tracks.extend(public.tracks.iter().copied().chain(paged.map(|&entry| attach_scale(&landmarks, entry))));
        // An own track's row can be newer than the index, so that entry is the one to keep.
        tracks.sort_by_key(|(entry, _)| entry.row);
        tracks.dedup_by_key(|(entry, _)| entry.row);
        Self { tracks, sessions, omitted_rows }
    }

    /// Returns the cache without the tracks in `rows`, which are ascending.
    pub fn exclude_rows(mut self, rows: &[u32]) -> Self {
        self.tracks.retain(|(entry, _)| rows.binary_search(&entry.row).is_err());
        self
    }

    /// Selects from those of `ratings` whose tracks are in the cache. Unchanged ratings give the library of the refresh.
    pub fn select_library(&self, ratings: &[Rating]) -> Library {
        let is_usable = |rating: &Rating| {
            self.find_entry(rating.row).is_some() && self.omitted_rows.binary_search(&rating.row).is_err()
        };
        self.sessions.select_library(&Vec::from_iter(ratings.iter().copied().filter(is_usable)))
    }

    /// Decodes the tracks, in order to rank them and to predict their ratings.
    pub fn create_predictor(&self, settings: &Settings) -> Predictor {
        let tracks = self.tracks.iter().map(|(entry, scale)| (entry.decode(), Some(scale.decode())));
        let scorer = TrackIndex::from_records(settings, tracks, None);
        Predictor::from_scorer(self.tracks.iter().map(|(entry, _)| entry.row).collect(), Arc::new(scorer))
    }

    /// Returns the `count` other tracks that satisfy `is_candidate` and are nearest to the track `row`, nearest first. A score
    /// is a cosine. The result is empty if `row` is not in the cache.
    pub fn find_similar_tracks(
        &self,
        row: u32,
        is_candidate: impl Fn(u32) -> bool,
        count: usize,
    ) -> Vec<Recommendation> {
        let Some(direction) = self.find_entry(row).map(|entry| entry.direction.decode()) else { return Vec::new() };
        let candidates = self.tracks.iter().filter(|(entry, _)| entry.row != row && is_candidate(entry.row));
        let mut scored = Vec::from_iter(
            candidates.map(|(entry, _)| (entry.row as usize, dot(&direction, &entry.direction.decode()))),
        );
        retain_best(&mut scored, count);
        scored.into_iter().map(|(row, score)| Recommendation { row: row as u32, score }).collect()
    }

    fn find_entry(&self, row: u32) -> Option<&Entry> {
        self.tracks.binary_search_by_key(&row, |(entry, _)| entry.row).ok().map(|position| &self.tracks[position].0)
    }
}
