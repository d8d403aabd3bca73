//! What recommendations and predictions need of one track.

use crate::gram::Whitening;
use crate::linear::{BLOCK_VECTOR_COUNT, Vector, VectorBlock, dot, normalize};
use crate::ranking_row::RankedTrack;
use crate::row::Row;
use crate::settings::Settings;

/// A track with its whitened embedding.
pub(super) struct Record {
    /// The whitened embedding divided by `length`.
    pub direction: Vector,
    pub length: f32,
    pub bias: f32,
    /// The rater count plus 1.
    pub popularity: f32,
}

impl Record {
    pub fn new(settings: &Settings, whitening: &Whitening, row: &Row) -> Self {
        let track = RankedTrack::decode_for_recommendation(settings, row);
        let whitened = whitening.whiten(track.embedding);
        Self {
            direction: normalize(&whitened),
            length: dot(&whitened, &whitened).sqrt(),
            bias: RankedTrack::decode_bias(settings, row),
            popularity: track.rater_count as f32 + 1.0,
        }
    }
}

/// Returns `max(cosine, 0)^8` of `direction` and each one in `block`, which is near zero unless their tracks are close neighbors.
#[inline]
pub(super) fn compute_similarities(direction: &Vector, block: &VectorBlock) -> [f32; BLOCK_VECTOR_COUNT] {
    /// Keeps the power out of the subnormal numbers, on which processors are slow.
    const MIN_COSINE: f32 = 0.01;
    let mut values = block.compute_products(direction);
    for value in &mut values {
        let cosine = value.max(MIN_COSINE);
        let square = cosine * cosine;
        *value = (square * square) * (square * square);
    }
    values
}
