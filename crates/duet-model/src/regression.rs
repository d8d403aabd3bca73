//! The ridge regression of one listener's ratings on the track embeddings.

use rand::{Rng, RngExt};
use rand_distr::StandardNormal;

use crate::calibration::Calibration;
use crate::linear::{Matrix, Vector, add_scaled, dot, invert, multiply};
use crate::{DIMENSION, Rating, Row, Settings, Track};

/// The penalty on the squared norm of the listener's vector in training.
const RIDGE: f32 = 0.7;
/// The penalty on the listener's squared bias in training.
const LISTENER_BIAS_PRIOR: f32 = 2.0;
/// In a prediction, the penalty on the vector is this times the sampled share of the ratings, plus the mean eigenvalue
/// of the Gram matrix.
const MIN_PREDICTION_RIDGE: f32 = 0.12;
/// In a prediction, the prior variance of the listener's bias is the first value plus the second times the squared mean
/// of the targets. A large bias is thus shrunk less, as under a heavy-tailed prior.
const BIAS_VARIANCE_PRIOR: (f32, f32) = (0.25, 0.1);
/// The share of the embeddings' term that a prediction keeps without evidence, and the weight of that guess in ratings.
const RELIABILITY_PRIOR: (f32, f32) = (0.6, 3.0);
/// Undoes the shrinkage that the mean eigenvalue causes if all embeddings are parallel, and so have no noise.
const MAX_RELIABILITY: f32 = 1.0 + 2.0 / DIMENSION as f32;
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
    pub calibration: Calibration,
    /// Each standardized rating, less its track's calibrated bias.
    targets: Vec<f32>,
    /// The inverse of the regularized Gram matrix.
    inverse: Matrix,
    /// The variance of this listener's targets.
    variance: f32,
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Training,
    Prediction { sample_share: f32 },
}

impl Regression {
    /// Fits the ratings for a training step. `fetched[i]` is the row of `ratings[i]`.
    pub fn solve(settings: &Settings, ratings: &[Rating], fetched: &[Row]) -> Self {
        Self::fit_ratings(settings, ratings, fetched, Purpose::Training)
    }

    /// Like [`Self::solve`], but keeps the privacy noise in the embeddings out of the listener's vector. Training
    /// cannot do that, because a direction that it has only begun to learn looks like noise. `ratings` are the
    /// fraction `sample_share` of the listener's ratings.
    pub fn solve_for_prediction(settings: &Settings, ratings: &[Rating], fetched: &[Row], sample_share: f32) -> Self {
        Self::fit_ratings(settings, ratings, fetched, Purpose::Prediction { sample_share })
    }

    fn fit_ratings(settings: &Settings, ratings: &[Rating], fetched: &[Row], purpose: Purpose) -> Self {
        let (tracks, mut targets): (Vec<Track>, Vec<f32>) = (ratings.iter().zip(fetched))
            .map(|(rating, row)| {
                let track = Track::decode(settings, row);
                let target = settings.standardize_rating(rating.value) - track.bias;
                (track, target)
            })
            .unzip();
        let (mean, variance) = estimate_moments(&targets);
        let mut calibration = Calibration::IDENTITY;
        // With the operators' noise, a low rater count says little about a track.
        if purpose != Purpose::Training && settings.noise.is_none() {
            calibration = Calibration::fit(&tracks, &targets, variance / VARIANCE_PRIOR.0);
            targets
                .iter_mut()
                .zip(&tracks)
                .for_each(|(target, track)| *target -= calibration.compute_correction(track));
        }
        let bias_prior = match purpose {
            Purpose::Training => LISTENER_BIAS_PRIOR,
            Purpose::Prediction { .. } => variance / (BIAS_VARIANCE_PRIOR.0 + BIAS_VARIANCE_PRIOR.1 * mean * mean),
        };
        let weight = tracks.len() as f32 + bias_prior;
        let mut center = [0.0; DIMENSION];
        for track in &tracks {
            add_scaled(&mut center, 1.0 / weight, &track.embedding);
        }
        let mut gram = center.map(|left| center.map(|right| bias_prior * left * right));
        let mut moment = [0.0; DIMENSION];
        for (track, &target) in tracks.iter().zip(&targets) {
            let centered = subtract(&track.embedding, &center);
            for (row, &factor) in gram.iter_mut().zip(&centered) {
                add_scaled(row, factor, &centered);
            }
            add_scaled(&mut moment, target, &centered);
        }
        let mean_eigenvalue = (0..DIMENSION).map(|index| gram[index][index]).sum::<f32>() / DIMENSION as f32;
        let ridge = match purpose {
            Purpose::Training => RIDGE,
            Purpose::Prediction { sample_share } => sample_share * MIN_PREDICTION_RIDGE + mean_eigenvalue,
        };
        for (index, row) in gram.iter_mut().enumerate() {
            row[index] += ridge;
        }
        invert(&mut gram);
        let (vector, bias) = (multiply(&gram, &moment), targets.iter().sum::<f32>() / weight);
        let mut regression = Self { tracks, vector, bias, center, calibration, variance, targets, inverse: gram };
        if purpose != Purpose::Training {
            regression.vector = regression.shrink_vector(ridge, bias, weight);
        }
        regression.bias -= dot(&center, &regression.vector);
        regression
    }

    /// Returns the vector for predictions. `offset` is the fit without embeddings: the targets' sum divided by `weight`.
    ///
    /// Noise spreads evenly over the eigenvectors of the Gram matrix, whereas taste is in the few with large eigenvalues.
    /// So the factor `eigenvalue / (eigenvalue + ridge)` is applied twice. The result is then scaled by how well it
    /// predicts each of the listener's ratings from the others.
    fn shrink_vector(&self, ridge: f32, offset: f32, weight: f32) -> Vector {
        let mut vector = self.vector;
        add_scaled(&mut vector, -ridge, &multiply(&self.inverse, &self.vector));
        let (prior_reliability, prior_weight) = RELIABILITY_PRIOR;
        let mut square_sum = prior_weight * self.variance;
        let mut product_sum = prior_reliability * square_sum;
        for (track, target) in self.tracks.iter().zip(&self.targets) {
            let centered = subtract(&track.embedding, &self.center);
            let solved = multiply(&self.inverse, &centered);
            let leverage = 1.0 / weight + dot(&centered, &solved) - ridge * dot(&solved, &solved);
            // The leave-one-out residuals without the embeddings and with them.
            let offset_residual = (target - offset) / (1.0 - 1.0 / weight);
            let residual = (target - offset - dot(&centered, &vector)) / (1.0 - leverage);
            let embedding_term = offset_residual - residual;
            square_sum += embedding_term * embedding_term;
            product_sum += embedding_term * offset_residual;
        }
        let reliability = (product_sum / square_sum).clamp(0.0, MAX_RELIABILITY);
        vector.map(|value| reliability * value)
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

/// Returns the mean of `targets`, and their variance shrunk toward [`VARIANCE_PRIOR`].
fn estimate_moments(targets: &[f32]) -> (f32, f32) {
    let (prior_variance, prior_weight) = VARIANCE_PRIOR;
    let count = targets.len().max(1) as f32;
    let mean = targets.iter().sum::<f32>() / count;
    let squares: f32 = targets.iter().map(|target| (target - mean) * (target - mean)).sum();
    (mean, (squares + prior_variance * prior_weight) / (count - 1.0 + prior_weight))
}
