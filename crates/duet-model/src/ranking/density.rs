//! Sinkhorn scales, which are small for a track in a dense region of the catalog.
//!
//! Without them, a listener's few tracks in a popular cluster outvote all the others, and that cluster fills the list.

use super::record::Record;

/// The size of the popularity-weighted sample by which densities are estimated.
const LANDMARK_COUNT: usize = 4_096;
const ITERATION_COUNT: usize = 3;
/// Added to a relative density, so that an isolated track has a bounded scale.
const MIN_DENSITY: f32 = 0.05;

/// A sample of the records, with its masses in each iteration.
pub(super) struct Landmarks {
    positions: Vec<usize>,
    /// Each landmark's weight times its scale, divided by the landmarks' mean density.
    masses: Vec<[f32; ITERATION_COUNT]>,
}

impl Landmarks {
    pub fn new(records: &[Record]) -> Self {
        let (positions, weights) = sample_landmarks(records);
        let mut landmarks = Self { masses: vec![[0.0; ITERATION_COUNT]; positions.len()], positions };
        let mut scales = vec![1.0; weights.len()];
        for iteration in 0..ITERATION_COUNT {
            for (masses, (weight, scale)) in landmarks.masses.iter_mut().zip(weights.iter().zip(&scales)) {
                masses[iteration] = weight * scale;
            }
            let get_density = |&position: &usize| landmarks.compute_densities(records, position)[iteration];
            let densities = Vec::from_iter(landmarks.positions.iter().map(get_density));
            let total: f32 = densities.iter().zip(&weights).map(|(density, weight)| density * weight).sum();
            let mean_density = (total / LANDMARK_COUNT as f32).max(1e-12);
            landmarks.masses.iter_mut().for_each(|masses| masses[iteration] /= mean_density);
            for (scale, density) in scales.iter_mut().zip(densities) {
                *scale = refine_scale(*scale, density / mean_density);
            }
        }
        landmarks
    }

    /// Returns the scale of `records[position]`. `records` are those of [`Self::new`].
    pub fn compute_scale(&self, records: &[Record], position: usize) -> f32 {
        self.compute_densities(records, position).into_iter().fold(1.0, refine_scale)
    }

    fn compute_densities(&self, records: &[Record], position: usize) -> [f32; ITERATION_COUNT] {
        let mut densities = [0.0; ITERATION_COUNT];
        for (&other, masses) in self.positions.iter().zip(&self.masses).filter(|(other, _)| **other != position) {
            let similarity = records[position].compute_similarity(&records[other]);
            densities.iter_mut().zip(masses).for_each(|(density, mass)| *density += mass * similarity);
        }
        densities
    }
}

fn refine_scale(scale: f32, relative_density: f32) -> f32 {
    (scale / (relative_density + MIN_DENSITY)).sqrt()
}

/// Returns the records at [`LANDMARK_COUNT`] evenly spaced quantiles of popularity, and how many quantiles each has.
fn sample_landmarks(records: &[Record]) -> (Vec<usize>, Vec<f32>) {
    let total: f64 = records.iter().map(|record| f64::from(record.popularity)).sum();
    let (mut cumulative, mut previous_count) = (0.0, 0);
    let landmarks = records.iter().enumerate().filter_map(|(position, record)| {
        cumulative += f64::from(record.popularity);
        let count = (cumulative / total * LANDMARK_COUNT as f64 + 0.5) as usize;
        let weight = count - std::mem::replace(&mut previous_count, count);
        (weight > 0).then_some((position, weight as f32))
    });
    landmarks.unzip()
}
