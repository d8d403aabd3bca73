//! Sinkhorn scales, which are small for a track in a dense region of the catalog.
//!
//! Without them, a listener's few tracks in a popular cluster outvote all the others, and that cluster fills the list.

use super::record::compute_similarities;
use crate::linear::{BLOCK_VECTOR_COUNT, Vector, VectorBlock};

/// The size of the popularity-weighted sample by which densities are estimated.
const LANDMARK_COUNT: usize = 4_096;
pub(super) const ITERATION_COUNT: usize = 3;
/// Added to a relative density, so that an isolated track has a bounded scale.
const MIN_DENSITY: f32 = 0.05;

/// For each iteration, a landmark's weight times its scale, divided by the landmarks' mean density.
type Masses = [f32; ITERATION_COUNT];

/// A sample of the catalog.
pub(super) struct Landmarks {
    pub members: Vec<Landmark>,
    /// The directions of `members`.
    blocks: Vec<VectorBlock>,
}

pub(super) struct Landmark {
    /// A track does not count toward its own density.
    pub id: u32,
    pub direction: Vector,
    pub masses: Masses,
}

impl Landmarks {
    /// Samples the tracks that have `popularities`. A track's ID is its position in that sequence.
    pub fn new(popularities: impl Iterator<Item = f32> + Clone, get_direction: impl Fn(u32) -> Vector) -> Self {
        let (ids, weights) = sample_landmarks(popularities);
        let create_landmark = |id| Landmark { id, direction: get_direction(id), masses: Masses::default() };
        let mut landmarks = Self::from_members(ids.into_iter().map(create_landmark).collect());
        let mut scales = vec![1.0; weights.len()];
        for iteration in 0..ITERATION_COUNT {
            for (landmark, (weight, scale)) in landmarks.members.iter_mut().zip(weights.iter().zip(&scales)) {
                landmark.masses[iteration] = weight * scale;
            }
            let get_density = |own: &Landmark| landmarks.compute_densities(own.id, &own.direction)[iteration];
            let densities = Vec::from_iter(landmarks.members.iter().map(get_density));
            let total: f32 = densities.iter().zip(&weights).map(|(density, weight)| density * weight).sum();
            let mean_density = (total / LANDMARK_COUNT as f32).max(1e-12);
            landmarks.members.iter_mut().for_each(|landmark| landmark.masses[iteration] /= mean_density);
            for (scale, density) in scales.iter_mut().zip(densities) {
                *scale = refine_scale(*scale, density / mean_density);
            }
        }
        landmarks
    }

    pub fn from_members(members: Vec<Landmark>) -> Self {
        Self { blocks: VectorBlock::from_vectors(members.iter().map(|landmark| landmark.direction)), members }
    }

    /// Returns the scale of the track `id`, rounded down to the 16 bits that an index stores.
    pub fn compute_scale(&self, id: u32, direction: &Vector) -> f32 {
        let scale = self.compute_densities(id, direction).into_iter().fold(1.0, refine_scale);
        f32::from_bits(scale.to_bits() & 0xffff_0000)
    }

    fn compute_densities(&self, id: u32, direction: &Vector) -> Masses {
        let mut densities = Masses::default();
        for (block, landmarks) in self.blocks.iter().zip(self.members.chunks(BLOCK_VECTOR_COUNT)) {
            for (landmark, similarity) in landmarks.iter().zip(compute_similarities(direction, block)) {
                let similarity = similarity * f32::from(landmark.id != id);
                densities.iter_mut().zip(landmark.masses).for_each(|(density, mass)| *density += mass * similarity);
            }
        }
        densities
    }
}

fn refine_scale(scale: f32, relative_density: f32) -> f32 {
    (scale / (relative_density + MIN_DENSITY)).sqrt()
}

/// Returns the tracks at [`LANDMARK_COUNT`] evenly spaced quantiles of popularity, and how many quantiles each has.
fn sample_landmarks(popularities: impl Iterator<Item = f32> + Clone) -> (Vec<u32>, Vec<f32>) {
    let total: f64 = popularities.clone().map(f64::from).sum();
    let (mut cumulative, mut previous_count) = (0.0, 0);
    let landmarks = (0..).zip(popularities).filter_map(|(id, popularity)| {
        cumulative += f64::from(popularity);
        let count = (cumulative / total * LANDMARK_COUNT as f64 + 0.5) as usize;
        let weight = count - std::mem::replace(&mut previous_count, count);
        (weight > 0).then_some((id, weight as f32))
    });
    landmarks.unzip()
}
