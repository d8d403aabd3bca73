//! Ranks for many listeners exactly as each one's [`TrackCache`](super::TrackCache) would, without a cache for each.

use std::sync::Arc;

use super::build::{Index, encode_rows};
use super::entry::Entry;
use super::public::get_weight;
use crate::gram::Gram;
use crate::library::Library;
use crate::linear::Vector;
use crate::predictor::{Predictor, Recommendation};
use crate::ranking::TrackIndex;
use crate::row::Row;
use crate::settings::Settings;

/// An index with the decoded entries of all rows, whose scales the listeners share.
pub struct IndexedPredictor {
    settings: Settings,
    index: Index,
    centroids: Vec<Vector>,
    entries: Vec<Entry>,
    scorer: Arc<TrackIndex>,
    predictor: Predictor,
}

impl IndexedPredictor {
    /// Takes the arguments of [`Index::build`].
    pub fn new(settings: &Settings, gram: &Gram, rows: impl Iterator<Item = Row>) -> Self {
        let entries = encode_rows(settings, gram, (0..).zip(rows));
        let index = Index::from_entries(gram, entries.clone(), 1);
        let records = entries.iter().map(|entry| (entry.decode(), None));
        let scorer = Arc::new(TrackIndex::from_records(settings, records, Some(index.public.decode_landmarks())));
        let predictor = Predictor::from_scorer((0..entries.len() as u32).collect(), scorer.clone());
        Self {
            settings: settings.clone(),
            centroids: index.public.decode_centroids(),
            index,
            entries,
            scorer,
            predictor,
        }
    }

    /// Does the same as [`Predictor::rank_tracks`], among the tracks that a refresh for `library` caches.
    pub fn rank_tracks(
        &self,
        library: &Library,
        is_candidate: impl Fn(u32) -> bool,
        count: usize,
    ) -> Vec<Recommendation> {
        let Index { public, pages } = &self.index;
        let rated_tracks = library.ratings.iter().enumerate().map(|(index, rating)| {
            let position = rating.row as usize;
            (
                self.entries[position].direction.decode(),
                get_weight(&self.settings, library, index) * self.scorer.get_scale(position),
            )
        });
        let paged = public
            .select_pages(&self.centroids, &Vec::from_iter(rated_tracks))
            .into_iter()
            .flat_map(|index| &pages[index as usize]);
        let rows = public.tracks.iter().map(|(entry, _)| entry).chain(paged).filter_map(Entry::get_row);
        self.predictor.rank_positions(
            library,
            rows.filter(|&row| is_candidate(row)).map(|row| row as usize).collect(),
            count,
        )
    }
}
