//! The part of an index that every phone downloads, and the choice of pages that it allows.

use std::collections::BinaryHeap;
use std::hint::black_box;

use borsh::{BorshDeserialize, BorshSerialize};

use super::build::encode_rows;
use super::entry::{Direction, Entry, Page, ShortFloat, decode_length};
use super::shape::FETCHED_PAGE_COUNT;
use crate::gram::Gram;
use crate::library::Library;
use crate::linear::{BLOCK_VECTOR_COUNT, Vector, VectorBlock, dot_slices};
use crate::ranking::density::{ITERATION_COUNT, Landmark, Landmarks};
use crate::ranking::record::compute_similarities;
use crate::ranking::taste::compute_weight;
use crate::row::Row;
use crate::session::MAX_RATING_COUNT;
use crate::settings::Settings;
use crate::status::is_available;

/// A cluster states the longest length in its pages at these offsets.
const STATED_OFFSETS: [u32; 4] = [0, 2, 8, 32];
/// Gives a listener without ratings the pages with the longest embeddings.
const MIN_TOTAL: f32 = 1e-20;

/// The longest embeddings of a version, and a summary of the pages that hold the others.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct PublicIndex {
    gram: Gram,
    /// In ascending order of rows, each with its scale.
    pub(super) tracks: Vec<(Entry, ShortFloat)>,
    /// Each landmark's row, direction and masses.
    landmarks: Vec<(u32, Direction, [ShortFloat; ITERATION_COUNT])>,
    /// In the order of their pages.
    clusters: Vec<Cluster>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Cluster {
    centroid: Direction,
    page_count: u16,
    length_levels: [u8; STATED_OFFSETS.len()],
}

/// The entries of a listener's rated tracks, and the pages that are nearest to them.
pub struct OwnTracks {
    pub(super) tracks: Vec<(Entry, ShortFloat)>,
    /// At most [`FETCHED_PAGE_COUNT`] indices of pages. They reveal the listener's taste.
    pub page_indices: Vec<u32>,
}

impl PublicIndex {
    /// No encoding is longer.
    pub const MAX_SIZE_BYTES: usize = 1_000_000;

    pub(super) fn new(
        gram: &Gram,
        entries: &[Entry],
        public_rows: &[u32],
        landmarks: &Landmarks,
        clusters: Vec<Cluster>,
    ) -> Self {
        let encode_landmark = |landmark: &Landmark| {
            (landmark.id, entries[landmark.id as usize].direction, landmark.masses.map(ShortFloat::new))
        };
        let landmarks = landmarks.members.iter().map(encode_landmark).collect();
        let public = Self { gram: gram.clone(), tracks: Vec::new(), landmarks, clusters };
        // A phone computes the scales of other tracks from the rounded landmarks too.
        let landmarks = public.decode_landmarks();
        Self {
            tracks: public_rows.iter().map(|&row| attach_scale(&landmarks, entries[row as usize])).collect(),
            ..public
        }
    }

    /// Returns the rows of the public tracks.
    pub fn list_rows(&self) -> impl Iterator<Item = u32> {
        self.tracks.iter().map(|(entry, _)| entry.row)
    }

    /// Encodes the fetched `rows` of the ratings in `library`, and selects their pages. A row is `None` if the fetch lacks it.
    /// A removed track counts as absent.
    ///
    /// It computes the same number of products for any library, because the page fetch follows it.
    pub fn locate_tracks(&self, settings: &Settings, library: &Library, rows: &[Option<Row>]) -> OwnTracks {
        let get_row = |index: usize| Some((library.ratings.get(index)?.row, rows.get(index)?.filter(is_available)?));
        let padded_rows = (0..MAX_RATING_COUNT).map(|index| get_row(index).unwrap_or((0, [1; _])));
        let landmarks = self.decode_landmarks();
        let entries = encode_rows(settings, &self.gram, padded_rows);
        let tracks = black_box(Vec::from_iter(entries.into_iter().map(|entry| attach_scale(&landmarks, entry))));
        let weighted_tracks = tracks.iter().enumerate().map(|(index, (entry, scale))| {
            (
                entry.direction.decode(),
                get_row(index).map_or(0.0, |_| get_weight(settings, library, index)) * scale.decode(),
            )
        });
        let page_indices = self.select_pages(&self.decode_centroids(), &Vec::from_iter(weighted_tracks));
        let tracks = tracks.iter().enumerate().filter_map(|(index, track)| get_row(index).map(|_| *track));
        OwnTracks { tracks: tracks.collect(), page_indices }
    }

    /// Returns the pages with the highest priority for rated `tracks`, each of which has its rating's weight times its scale.
    /// `centroids` are the result of [`Self::decode_centroids`].
    pub(super) fn select_pages(&self, centroids: &[Vector], tracks: &[(Vector, f32)]) -> Vec<u32> {
        let page_count: u32 = self.clusters.iter().map(|cluster| u32::from(cluster.page_count)).sum();
        if page_count as usize <= FETCHED_PAGE_COUNT {
            return (0..page_count).collect();
        }
        let affinities = Self::compute_affinities(centroids, tracks);
        // The bits of positive numbers have their order.
        let describe_page = |cluster: usize, offset: u32, page_index: u32| {
            (
                (affinities[cluster] * self.clusters[cluster].estimate_length(offset)).to_bits(),
                page_index,
                cluster,
                offset,
            )
        };
        let first_pages = self.clusters.iter().enumerate().scan(0_u32, |next_page, (index, cluster)| {
            Some(describe_page(index, 0, std::mem::replace(next_page, *next_page + u32::from(cluster.page_count))))
        });
        let (mut next_pages, mut page_indices) = (BinaryHeap::from_iter(first_pages), Vec::new());
        while page_indices.len() < FETCHED_PAGE_COUNT
            && let Some((_, page_index, cluster, offset)) = next_pages.pop()
        {
            page_indices.push(page_index);
            if offset + 1 < self.clusters[cluster].page_count.into() {
                next_pages.push(describe_page(cluster, offset + 1, page_index + 1));
            }
        }
        page_indices
    }

    /// Each track divides its weight among the clusters by their similarity to it. Returns the root of each cluster's total.
    fn compute_affinities(centroids: &[Vector], tracks: &[(Vector, f32)]) -> Vec<f32> {
        let mut totals = vec![MIN_TOTAL; centroids.len()];
        let mut similarities = vec![[0.0; BLOCK_VECTOR_COUNT]; centroids.len()];
        let blocks = VectorBlock::from_vectors(tracks.iter().map(|(direction, _)| *direction));
        for (block, tracks) in blocks.iter().zip(tracks.chunks(BLOCK_VECTOR_COUNT)) {
            let (mut sums, mut factors) = ([0.0; BLOCK_VECTOR_COUNT], [0.0; BLOCK_VECTOR_COUNT]);
            for (centroid, similarities) in centroids.iter().zip(&mut similarities) {
                *similarities = compute_similarities(centroid, block);
                sums.iter_mut().zip(similarities).for_each(|(sum, similarity)| *sum += *similarity);
            }
            for (index, (_, weight)) in tracks.iter().enumerate() {
                factors[index] = weight / sums[index];
            }
            totals
                .iter_mut()
                .zip(&similarities)
                .for_each(|(total, similarities)| *total += dot_slices(&factors, similarities));
        }
        totals.into_iter().map(f32::sqrt).collect()
    }

    pub(super) fn decode_centroids(&self) -> Vec<Vector> {
        self.clusters.iter().map(|cluster| cluster.centroid.decode()).collect()
    }

    pub(super) fn decode_landmarks(&self) -> Landmarks {
        let decode = |&(id, direction, masses): &(u32, Direction, [ShortFloat; ITERATION_COUNT])| Landmark {
            id,
            direction: direction.decode(),
            masses: masses.map(ShortFloat::decode),
        };
        Landmarks::from_members(self.landmarks.iter().map(decode).collect())
    }
}

impl Cluster {
    /// Summarizes `pages`, of which there are 1 to [`FETCHED_PAGE_COUNT`].
    pub fn new(centroid: Direction, pages: &[Page]) -> Self {
        let get_level = |offset: u32| pages[(offset as usize).min(pages.len() - 1)][0].length_level;
        Self { centroid, page_count: pages.len() as u16, length_levels: STATED_OFFSETS.map(get_level) }
    }

    /// Returns about the longest length in the page at `offset`, by interpolation.
    fn estimate_length(&self, offset: u32) -> f32 {
        let end = STATED_OFFSETS.partition_point(|&stated| stated <= offset).min(STATED_OFFSETS.len() - 1);
        let [start_length, end_length] = [end - 1, end].map(|index| decode_length(self.length_levels[index]));
        let fraction =
            (offset - STATED_OFFSETS[end - 1]) as f32 / (STATED_OFFSETS[end] - STATED_OFFSETS[end - 1]) as f32;
        start_length + (end_length - start_length) * fraction.min(1.0)
    }
}

pub(super) fn attach_scale(landmarks: &Landmarks, entry: Entry) -> (Entry, ShortFloat) {
    (entry, ShortFloat::new(landmarks.compute_scale(entry.row, &entry.direction.decode())))
}

/// Returns the weight of the rating at `index` in `library`.
pub(super) fn get_weight(settings: &Settings, library: &Library, index: usize) -> f32 {
    compute_weight(settings.standardize_rating(library.ratings[index].value), library.ages[index])
}

#[cfg(test)]
mod tests {
    use bytemuck::Zeroable;

    use super::super::shape::{IndexShape, count_clusters};
    use super::*;
    use crate::linear::PRODUCT_COUNT;
    use crate::{GramSums, Rating, RatingSessions};

    /// Returns a public part of the greatest length.
    fn create_public_index(row_count: u32) -> PublicIndex {
        let (public_count, zero) = (IndexShape::new(row_count).public_count, ShortFloat::zeroed());
        PublicIndex {
            gram: GramSums::default().compute_gram(),
            tracks: vec![(Entry::zeroed(), zero); public_count as usize],
            landmarks: vec![(u32::MAX, Direction::zeroed(), [zero; _]); 4_096],
            clusters: vec![
                Cluster::new(Direction::zeroed(), &[Page::zeroed()]);
                count_clusters(row_count - public_count) as usize
            ],
        }
    }

    #[test]
    fn no_catalog_has_a_public_part_above_the_limit() {
        for row_count in (0..=26).map(|power| 1 << power).chain([480_000]) {
            let size_bytes = borsh::object_length(&create_public_index(row_count)).unwrap();
            assert!(size_bytes <= PublicIndex::MAX_SIZE_BYTES, "size_bytes={size_bytes} at row_count={row_count}");
        }
    }

    #[test]
    fn locating_tracks_takes_the_same_products_for_any_library() {
        let public = create_public_index(40_000);
        let counts = [0, 1, 300].map(|rating_count| {
            let ratings = Vec::from_iter((0..rating_count).map(|row| Rating { row, value: 4.0 }));
            let (library, start_count) = (RatingSessions::default().select_library(&ratings), PRODUCT_COUNT.get());
            let own = public.locate_tracks(&Settings::default(), &library, &vec![Some([7; _]); ratings.len()]);
            (PRODUCT_COUNT.get() - start_count, own.page_indices.len())
        });
        assert_eq!(counts, [(counts[0].0, FETCHED_PAGE_COUNT); 3]);
    }
}
