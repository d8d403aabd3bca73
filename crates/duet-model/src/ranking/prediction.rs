//! Predicts ratings by Gaussian-process regression on the listener's own ratings.
//!
//! The embeddings are not trained on the ratings' values. They only say which tracks are likely to be rated alike.

use super::record::Record;
use crate::linear::{Cholesky, dot, dot_slices};

/// The prior deviations of a listener's slopes on a track's bias and on the logarithm of its popularity. Like the other
/// terms of the kernel, they are relative to the rating noise.
const SLOPE_DEVIATIONS: [f32; 2] = [0.55, 0.06];
/// The prior variance of a listener's offset, in squared standard deviations of a rating.
const OFFSET_VARIANCE: f32 = 0.6;
/// The weights in the kernel of the cosine, and of the fourth power of its positive part.
const LINEAR_WEIGHT: f32 = 0.2;
const NEIGHBOR_WEIGHT: f32 = 0.6;
/// The variance of a typical listener's residuals, and the weight of that guess in ratings.
const VARIANCE_PRIOR: (f32, f32) = (0.7, 10.0);

/// Returns the standardized rating of each of `targets`, given the listener's standardized ratings in `rated`.
pub(super) fn predict_standardized<'a>(
    rated: &[(&Record, f32)],
    targets: impl Iterator<Item = &'a Record>,
) -> Vec<f32> {
    let count = rated.len().max(1) as f32;
    let get_features = |record: &Record| [record.bias, libm::logf(record.popularity)];
    let center = [0, 1].map(|index| rated.iter().map(|(record, _)| get_features(record)[index]).sum::<f32>() / count);
    let scale_features = |record: &Record| {
        let features = get_features(record);
        [0, 1].map(|index| SLOPE_DEVIATIONS[index] * (features[index] - center[index]))
    };
    let features = Vec::from_iter(rated.iter().map(|(record, _)| scale_features(record)));
    let mut coefficients = Vec::from_iter(rated.iter().map(|(record, value)| value - record.bias));
    let mean = coefficients.iter().sum::<f32>() / count;
    let squares: f32 = coefficients.iter().map(|residual| (residual - mean) * (residual - mean)).sum();
    let variance = (squares + VARIANCE_PRIOR.0 * VARIANCE_PRIOR.1) / (rated.len() as f32 + VARIANCE_PRIOR.1);
    let compute_kernel = |record: &Record, record_features: [f32; 2], index: usize| {
        let cosine = dot(&record.direction, &rated[index].0.direction);
        let square = cosine.max(0.0) * cosine;
        OFFSET_VARIANCE / variance
            + dot_slices(&record_features, &features[index])
            + LINEAR_WEIGHT * cosine
            + NEIGHBOR_WEIGHT * square * square
    };
    let factor = Cholesky::new(rated.len(), |row, column| {
        compute_kernel(rated[row].0, features[row], column) + f32::from(row == column)
    });
    factor.solve_lower(&mut coefficients);
    factor.solve_upper(&mut coefficients);
    let predict = |record: &Record| {
        let record_features = scale_features(record);
        let terms = coefficients.iter().enumerate();
        record.bias + terms.map(|(index, weight)| weight * compute_kernel(record, record_features, index)).sum::<f32>()
    };
    targets.map(predict).collect()
}
