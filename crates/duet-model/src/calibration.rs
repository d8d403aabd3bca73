//! Corrects the tracks' biases for one listener's predictions.
//!
//! A row's bias is shrunk toward zero, although tracks with few raters need not be average ones, and it holds cover and
//! noise. The listener's own ratings show how far to trust the biases, and what a low rater count implies.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Track;

/// The rater count at which a track's popularity is one half. Popularity stays below 1, even if the count is forged.
const HALF_POPULARITY_COUNT: f32 = 30.0;
/// The penalties on the squared distances of the two slopes from their priors (`journal/embedding-noise-in-predictions.md`).
const SLOPE_PENALTIES: [f32; 2] = [15.0, 2.5];

/// A ridge regression of a listener's ratings on the bias and the popularity of their tracks.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Calibration {
    /// The mean features of the rated tracks.
    center: [f32; 2],
    /// The change of a track's bias for each unit of a feature.
    slopes: [f32; 2],
}

impl Calibration {
    /// Leaves every bias unchanged.
    pub const IDENTITY: Self = Self { center: [0.0; 2], slopes: [0.0; 2] };

    /// `targets[i]` is the standardized rating of `tracks[i]`, less that track's bias. `variance_ratio` is their variance
    /// divided by a typical listener's. A listener whose ratings vary less is expected to follow the biases less.
    pub fn fit(tracks: &[Track], targets: &[f32], variance_ratio: f32) -> Self {
        let features = Vec::from_iter(tracks.iter().map(compute_features));
        let center = [0, 1].map(|index| features.iter().map(|pair| pair[index] / tracks.len() as f32).sum::<f32>());
        let (mut squares, mut product) = (SLOPE_PENALTIES, 0.0);
        let mut moments = [SLOPE_PENALTIES[0] * (variance_ratio.cbrt() - 1.0), 0.0];
        for (pair, target) in features.iter().zip(targets) {
            let centered = [pair[0] - center[0], pair[1] - center[1]];
            product += centered[0] * centered[1];
            for index in [0, 1] {
                squares[index] += centered[index] * centered[index];
                moments[index] += centered[index] * target;
            }
        }
        let determinant = squares[0] * squares[1] - product * product;
        let slopes =
            [0, 1].map(|index| (squares[1 - index] * moments[index] - product * moments[1 - index]) / determinant);
        Self { center, slopes }
    }

    /// Returns what the listener adds to the bias of `track`.
    pub fn compute_correction(&self, track: &Track) -> f32 {
        let [bias, popularity] = compute_features(track);
        self.slopes[0] * (bias - self.center[0]) + self.slopes[1] * (popularity - self.center[1])
    }
}

/// Returns the bias and the popularity of `track`.
fn compute_features(track: &Track) -> [f32; 2] {
    let rater_count = track.rater_count as f32;
    [track.bias, rater_count / (rater_count + HALF_POPULARITY_COUNT)]
}
