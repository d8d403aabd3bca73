//! Spherical k-means in integers. A search visits only the centroids of a few groups, so it takes time in the square root
//! of their number.

use super::entry::Direction;
use crate::row::DIMENSION;

/// These trade the time of a build against recall. `journal/index.md` compares other values.
const ITERATION_COUNT: usize = 4;
const SEARCHED_GROUP_COUNT: usize = 5;
const GROUP_ITERATION_COUNT: usize = 4;
/// The norm of an expanded centroid. An inner product with an expanded direction or centroid then fits in 25 bits.
const CENTROID_NORM: f32 = 4096.0;

type IntegerVector = [i16; DIMENSION];

/// Finds a near centroid for any direction.
pub(super) struct ClusterSearch {
    group_centroids: Vec<IntegerVector>,
    /// The centroids of each group, and their indices.
    groups: Vec<(Vec<IntegerVector>, Vec<u32>)>,
}

/// Returns `count` centroids for `sample`, or fewer if that is shorter.
pub(super) fn train_centroids(sample: &[Direction], count: usize) -> Vec<Direction> {
    let mut centroids = select_evenly(sample, count);
    for _ in 0..ITERATION_COUNT {
        let search = ClusterSearch::new(&centroids);
        centroids = move_centroids(&centroids, sample, |point| search.find_cluster(point) as usize);
    }
    centroids
}

impl ClusterSearch {
    pub fn new(centroids: &[Direction]) -> Self {
        let mut group_directions = select_evenly(centroids, centroids.len().isqrt());
        for _ in 0..GROUP_ITERATION_COUNT {
            let expanded = Vec::from_iter(group_directions.iter().map(expand_centroid));
            group_directions =
                move_centroids(&group_directions, centroids, |point| find_nearest(&expanded, &point.expand()).1);
        }
        let group_centroids = Vec::from_iter(group_directions.iter().map(expand_centroid));
        let mut groups = vec![(Vec::new(), Vec::new()); group_centroids.len()];
        for (index, centroid) in (0..).zip(centroids) {
            let (members, indices) = &mut groups[find_nearest(&group_centroids, &centroid.expand()).1];
            members.push(expand_centroid(centroid));
            indices.push(index);
        }
        let (group_centroids, groups) =
            group_centroids.into_iter().zip(groups).filter(|(_, group)| !group.0.is_empty()).unzip();
        Self { group_centroids, groups }
    }

    /// Returns the index of the nearest centroid in the nearest groups. There must be a centroid.
    pub fn find_cluster(&self, direction: &Direction) -> u32 {
        let point = direction.expand();
        let mut nearest_groups =
            Vec::from_iter(self.group_centroids.iter().map(|centroid| -multiply(centroid, &point)).zip(0_u32..));
        if nearest_groups.len() > SEARCHED_GROUP_COUNT {
            nearest_groups.select_nth_unstable(SEARCHED_GROUP_COUNT);
            nearest_groups.truncate(SEARCHED_GROUP_COUNT);
        }
        let search_group = |(_, group): (i32, u32)| {
            let (members, indices) = &self.groups[group as usize];
            let (product, offset) = find_nearest(members, &point);
            (product, indices[offset])
        };
        nearest_groups.into_iter().map(search_group).max().expect("there is a centroid").1
    }
}

fn select_evenly(values: &[Direction], max_count: usize) -> Vec<Direction> {
    let count = max_count.min(values.len()) as u64;
    (0..count).map(|index| values[(index * values.len() as u64 / count) as usize]).collect()
}

/// Returns the mean of each centroid and the `points` that `assign` gives it.
fn move_centroids(
    centroids: &[Direction],
    points: &[Direction],
    assign: impl Fn(&Direction) -> usize,
) -> Vec<Direction> {
    let mut sums = Vec::from_iter(centroids.iter().map(|centroid| expand_centroid(centroid).map(i64::from)));
    for point in points {
        sums[assign(point)].iter_mut().zip(expand_centroid(point)).for_each(|(sum, value)| *sum += i64::from(value));
    }
    sums.iter().map(|sum| Direction::new(&sum.map(|value| value as f32))).collect()
}

fn expand_centroid(direction: &Direction) -> IntegerVector {
    direction.decode().map(|value| (CENTROID_NORM * value) as i16)
}

/// Returns the highest inner product of `point` with one of `centroids`, and the index of the first that has it.
fn find_nearest(centroids: &[IntegerVector], point: &IntegerVector) -> (i32, usize) {
    let products = centroids.iter().map(|centroid| multiply(centroid, point)).zip(0..);
    products.fold((i32::MIN, 0), |best, next| if next.0 > best.0 { next } else { best })
}

#[inline(always)]
fn multiply(left: &IntegerVector, right: &IntegerVector) -> i32 {
    let mut sum = 0_i32;
    for index in 0..DIMENSION {
        sum = sum.wrapping_add(i32::from(left[index]).wrapping_mul(right[index].into()));
    }
    sum
}
