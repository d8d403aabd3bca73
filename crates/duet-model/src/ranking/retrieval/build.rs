//! Builds an index from the served rows of one version, in time and memory that are linear in their number.

use std::cmp::Reverse;

use bytemuck::Zeroable;

use super::clusters::{ClusterSearch, train_centroids};
use super::entry::{Direction, Entry, Page, decode_length};
use super::public::{Cluster, PublicIndex};
use super::shape::{FETCHED_PAGE_COUNT, IndexShape, PAGE_ENTRY_COUNT, count_clusters};
use crate::gram::{Gram, Whitening};
use crate::ranking::density::Landmarks;
use crate::ranking::index::INDEX_RIDGE;
use crate::ranking::record::Record;
use crate::row::Row;
use crate::settings::Settings;
use crate::status::is_available;

/// The centroids are trained on this many tracks each.
const SAMPLES_PER_CLUSTER: usize = 20;

/// Both parts of an index.
pub struct Index {
    /// What every phone downloads.
    pub public: PublicIndex,
    /// [`IndexShape::page_count`] pages, cluster by cluster and longest embeddings first. The last ones are unused.
    pub pages: Vec<Page>,
}

impl Index {
    /// Builds the index of all served `rows` of a version, whose Gram matrix is `gram`.
    pub fn build(settings: &Settings, gram: &Gram, rows: impl Iterator<Item = Row>) -> Self {
        Self::from_entries(gram, &encode_rows(settings, gram, (0..).zip(rows)))
    }

    /// `entries` has one entry for each row, in order.
    pub(super) fn from_entries(gram: &Gram, entries: &[Entry]) -> Self {
        let shape = IndexShape::new(entries.len() as u32);
        let mut order =
            Vec::from_iter(entries.iter().filter_map(|entry| Some((Reverse(entry.length_level), entry.get_row()?))));
        order.sort_unstable();
        let mut rows = Vec::from_iter(order.into_iter().map(|(_, row)| row));
        let mut public_rows = Vec::from_iter(rows.drain(..rows.len().min(shape.public_count as usize)));
        public_rows.sort_unstable();
        // The embedding of a track without a rater or a seed is its random initial value.
        rows.retain(|&row| entries[row as usize].get_popularity() > 1.0);

        let cluster_count = count_clusters(rows.len() as u32) as usize;
        let centroids =
            train_centroids(&sample_directions(entries, &rows, SAMPLES_PER_CLUSTER * cluster_count), cluster_count);
        let (search, mut members) = (ClusterSearch::new(&centroids), vec![Vec::new(); centroids.len()]);
        for row in rows {
            members[search.find_cluster(&entries[row as usize].direction) as usize].push(row);
        }

        let (mut clusters, mut pages) = (Vec::new(), Vec::with_capacity(shape.page_count as usize));
        for (centroid, rows) in centroids.into_iter().zip(members).filter(|(_, rows)| !rows.is_empty()) {
            let first_page = pages.len();
            // No fetch could reach the later pages of a larger cluster.
            pages.extend(rows.chunks(PAGE_ENTRY_COUNT).take(FETCHED_PAGE_COUNT).map(|rows| -> Page {
                std::array::from_fn(|index| rows.get(index).map_or(Entry::zeroed(), |&row| entries[row as usize]))
            }));
            clusters.push(Cluster::new(centroid, &pages[first_page..]));
        }
        pages.resize(shape.page_count as usize, Page::zeroed());
        let landmarks =
            Landmarks::new(entries.iter().map(Entry::get_popularity), |row| entries[row as usize].direction.decode());
        Self { public: PublicIndex::new(gram, entries, &public_rows, &landmarks, clusters), pages }
    }
}

pub(super) fn encode_rows(settings: &Settings, gram: &Gram, rows: impl Iterator<Item = (u32, Row)>) -> Vec<Entry> {
    let whitening = Whitening::new(Some(gram), INDEX_RIDGE);
    let encode_row = |(index, row)| {
        let entry = Entry::new(index, &Record::new(settings, &whitening, &row));
        if is_available(&row) { entry } else { Entry::create_unused(index) }
    };
    rows.map(encode_row).collect()
}

/// Returns the directions of up to `max_count` of `rows`. Long embeddings are preferred, because they are recommended most.
fn sample_directions(entries: &[Entry], rows: &[u32], max_count: usize) -> Vec<Direction> {
    let get_weight = |row: u32| {
        let length = f64::from(decode_length(entries[row as usize].length_level));
        (length * length) * (length * length)
    };
    let step = rows.iter().map(|&row| get_weight(row)).sum::<f64>() / max_count as f64;
    let mut cumulative = 0.0;
    let sample = rows.iter().filter(|&&row| {
        cumulative += get_weight(row).min(step);
        let is_selected = cumulative >= step;
        cumulative -= if is_selected { step } else { 0.0 };
        is_selected
    });
    sample.map(|&row| entries[row as usize].direction).collect()
}
