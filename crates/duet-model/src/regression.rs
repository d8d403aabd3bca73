//! The ridge regression of one listener's ratings on the track embeddings.

use rand::{Rng, RngExt};
use rand_distr::StandardNormal;

use crate::linear::{Matrix, Vector, add_scaled, dot, invert, multiply};
use crate::{DIMENSION, Rating, Row, Settings, Track};

/// The penalty on the squared norm of the listener's vector.
const RIDGE: f32 = 0.7;
/// The penalty on the listener's squared bias.
const LISTENER_BIAS_PRIOR: f32 = 2.0;
/// The variance of a typical listener's standardized ratings, and the weight of that guess in ratings.
const VARIANCE_PRIOR: (f32, f32) = (0.7, 8.0);
/// The largest magnitude of a residual that is trained on, in standard deviations.
const MAX_RESIDUAL: f32 = 3.0;

/// The posterior of a listener's parameters.
pub(crate) struct Regression {
    /// The decoded row of each rating.
    tracks: Vec<Track>,
    pub vector: Vector,
    pub bias: f32,
    /// The mean of the rated embeddings, shrunk toward zero. Centering on it eliminates the bias from the system.
    pub center: Vector,
    /// Each standardized rating, less its track's bias.
    targets: Vec<f32>,
    /// The inverse of the regularized Gram matrix.
    inverse: Matrix,
    /// The variance of this listener's targets.
    variance: f32,
}

impl Regression {
    /// Fits the ratings. `fetched[i]` is the row of `ratings[i]`.
    pub fn solve(settings: &Settings, ratings: &[Rating], fetched: &[Row]) -> Self {
        let (tracks, targets): (Vec<Track>, Vec<f32>) = (ratings.iter().zip(fetched))
            .map(|(rating, row)| {
                let track = Track::decode(settings, row);
                let target = settings.standardize_rating(rating.value) - track.bias;
                (track, target)
            })
            .unzip();
        let weight = tracks.len() as f32 + LISTENER_BIAS_PRIOR;
        let mut center = [0.0; DIMENSION];
        for track in &tracks {
            add_scaled(&mut center, 1.0 / weight, &track.embedding);
        }
        let mut gram = center.map(|left| center.map(|right| LISTENER_BIAS_PRIOR * left * right));
        let mut moment = [0.0; DIMENSION];
        for (track, &target) in tracks.iter().zip(&targets) {
            let centered = subtract(&track.embedding, &center);
            for (row, &factor) in gram.iter_mut().zip(&centered) {
                add_scaled(row, factor, &centered);
            }
            add_scaled(&mut moment, target, &centered);
        }
        for (index, row) in gram.iter_mut().enumerate() {
            row[index] += RIDGE;
        }
        invert(&mut gram);
        let vector = multiply(&gram, &moment);
        let bias = targets.iter().sum::<f32>() / weight - dot(&center, &vector);
        Self { tracks, vector, bias, center, variance: estimate_variance(&targets), targets, inverse: gram }
    }

    /// Returns the residual of rating `index`, and the gradient of its expected log-likelihood with respect to the
    /// track's embedding. The gradient's second term is the uncertainty of the listener's vector.
    pub fn compute_gradient(&self, index: usize) -> (f32, Vector) {
        let embedding = &self.tracks[index].embedding;
        let residual =
            (self.targets[index] - self.bias - dot(embedding, &self.vector)).clamp(-MAX_RESIDUAL, MAX_RESIDUAL);
        let mut gradient = self.vector.map(|value| value * residual);
        add_scaled(&mut gradient, -self.variance, &multiply(&self.inverse, &subtract(embedding, &self.center)));
        (residual, gradient)
    }

    /// Like [`Self::compute_gradient`] for the standardized rating `target` of a track whose parameters are taken as zero.
    pub fn compute_initial_gradient(&self, target: f32) -> (f32, Vector) {
        let residual = (target - self.bias).clamp(-MAX_RESIDUAL, MAX_RESIDUAL);
        (residual, self.vector.map(|value| value * residual))
    }

    /// Like [`Self::compute_gradient`] for a cover row: a random residual of this listener's size, and no gradient.
    pub fn sample_cover_gradient(&self, rng: &mut impl Rng) -> (f32, Vector) {
        let residual = self.variance.sqrt() * rng.sample::<f32, _>(StandardNormal);
        (residual.clamp(-MAX_RESIDUAL, MAX_RESIDUAL), [0.0; DIMENSION])
    }
}

fn subtract(left: &Vector, right: &Vector) -> Vector {
    std::array::from_fn(|index| left[index] - right[index])
}

fn estimate_variance(targets: &[f32]) -> f32 {
    let (prior_variance, prior_weight) = VARIANCE_PRIOR;
    let count = targets.len().max(1) as f32;
    let mean = targets.iter().sum::<f32>() / count;
    let squares: f32 = targets.iter().map(|target| (target - mean) * (target - mean)).sum();
    (squares + prior_variance * prior_weight) / (count - 1.0 + prior_weight)
}
