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
/// The slot of an entry that is in no page.
const NO_SLOT: u32 = u32::MAX;
/// Replaces the slot of an entry once another has been moved to its index.
const FILLED: u32 = u32::MAX - 1;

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
        Self::from_entries(gram, Self::encode_rows(settings, gram, (0..).zip(rows)), 1)
    }

    /// Returns the entry of each of `rows`, which are served rows with their indices.
    pub fn encode_rows(settings: &Settings, gram: &Gram, rows: impl Iterator<Item = (u32, Row)>) -> Vec<Entry> {
        encode_rows(settings, gram, rows)
    }

    /// Returns `row_count` zero entries, with the capacity in which [`Self::from_entries`] can arrange their pages.
    pub fn allocate_entries(row_count: u32) -> Vec<Entry> {
        let slot_count = IndexShape::new(row_count).page_count as usize * PAGE_ENTRY_COUNT;
        let mut entries = bytemuck::zeroed_vec(slot_count.max(row_count as usize));
        entries.truncate(row_count as usize);
        entries
    }

    /// `entries` has one entry for each row, in order. The pages take its memory, and the build needs 16 more bytes a row.
    /// Its longest step runs on `thread_count` threads, which does not change the result.
    pub fn from_entries(gram: &Gram, mut entries: Vec<Entry>, thread_count: usize) -> Self {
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
            train_centroids(&sample_directions(&entries, &rows, SAMPLES_PER_CLUSTER * cluster_count), cluster_count);
        let members = list_members(&centroids, &entries, rows, thread_count);

        let (mut clusters, mut slots, mut first_slot) = (Vec::new(), vec![NO_SLOT; entries.len()], 0);
        for (centroid, mut rows) in centroids.into_iter().zip(members).filter(|(_, rows)| !rows.is_empty()) {
            // No fetch could reach the later pages of a larger cluster.
            rows.truncate(FETCHED_PAGE_COUNT * PAGE_ENTRY_COUNT);
            let pages = Vec::from_iter(rows.chunks(PAGE_ENTRY_COUNT).map(|rows| -> Page {
                std::array::from_fn(|index| rows.get(index).map_or(Entry::zeroed(), |&row| entries[row as usize]))
            }));
            rows.iter().zip(first_slot..).for_each(|(&row, slot)| slots[row as usize] = slot);
            first_slot += (pages.len() * PAGE_ENTRY_COUNT) as u32;
            clusters.push(Cluster::new(centroid, &pages));
        }
        let landmarks =
            Landmarks::new(entries.iter().map(Entry::get_popularity), |row| entries[row as usize].direction.decode());
        let public = PublicIndex::new(gram, &entries, &public_rows, &landmarks, clusters);
        move_to_slots(&mut entries, slots, shape.page_count as usize * PAGE_ENTRY_COUNT);
        Self { public, pages: bytemuck::cast_slice_box(entries.into_boxed_slice()).into_vec() }
    }
}

/// Returns those of `rows` that are nearest to each of `centroids`, in their order.
fn list_members(centroids: &[Direction], entries: &[Entry], rows: Vec<u32>, thread_count: usize) -> Vec<Vec<u32>> {
    let search = ClusterSearch::new(centroids);
    let find_clusters = |rows: &[u32]| {
        Vec::from_iter(rows.iter().map(|&row| search.find_cluster(&entries[row as usize].direction) as u16))
    };
    let clusters = std::thread::scope(|scope| {
        let mut parts = rows.chunks(rows.len().div_ceil(thread_count).max(1));
        let first_part = parts.next().unwrap_or_default();
        let threads = Vec::from_iter(parts.map(|rows| scope.spawn(move || find_clusters(rows))));
        let mut clusters = vec![find_clusters(first_part)];
        clusters.extend(threads.into_iter().map(|thread| thread.join().expect("a search does not panic")));
        clusters
    });
    let mut sizes = vec![0; centroids.len()];
    clusters.iter().flatten().for_each(|&cluster| sizes[usize::from(cluster)] += 1);
    let mut members = Vec::from_iter(sizes.into_iter().map(Vec::with_capacity));
    rows.into_iter().zip(clusters.iter().flatten()).for_each(|(row, &cluster)| members[usize::from(cluster)].push(row));
    members
}

/// Moves each of `entries` to its index in `slots`, in place, and leaves `slot_count` entries. The others become zero.
fn move_to_slots(entries: &mut Vec<Entry>, mut slots: Vec<u32>, slot_count: usize) {
    entries.resize(slot_count.max(slots.len()), Entry::zeroed());
    for index in 0..slots.len() {
        let mut slot = std::mem::replace(&mut slots[index], NO_SLOT);
        if slot == FILLED {
            continue;
        }
        let mut entry = std::mem::replace(&mut entries[index], Entry::zeroed());
        while slot != NO_SLOT {
            entry = std::mem::replace(&mut entries[slot as usize], entry);
            slot = slots.get_mut(slot as usize).map_or(NO_SLOT, |next| std::mem::replace(next, FILLED));
        }
    }
    entries.truncate(slot_count);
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
