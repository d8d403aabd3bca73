//! A phone's report for the quality signal: whether the fetched version finds one of its tracks from the others.

use std::hint::black_box;
use std::iter;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngExt};

use super::taste::TRAINING_RIDGE;
use super::update::PADDING_ROW;
use crate::gram::Whitening;
use crate::linear::{add_scaled, dot, normalize};
use crate::quality::FLIP_PROBABILITY;
use crate::ranking_row::RankedTrack;
use crate::row::{ACTIVITY_LANE, COUNT_LANE, DIMENSION, LANE_COUNT, Row};
use crate::session::{MAX_RATING_COUNT, SessionInput};
use crate::settings::Settings;
use crate::status::is_available;

/// The most unrated tracks that the held-out one must beat.
const MAX_NEGATIVE_COUNT: usize = 8;
/// The hit rate of a model that has learned nothing.
pub const CHANCE_HIT_RATE: f64 = 1.0 / (MAX_NEGATIVE_COUNT + 1) as f64;

/// Returns the lanes of a report, after randomized response. `unsent_indices` are the ratings that the model cannot have
/// learned from.
pub(super) fn create_report(
    settings: &Settings,
    input: &SessionInput,
    unsent_indices: &[usize],
    rng: &mut dyn Rng,
) -> Row {
    let is_hit = measure_hit(settings, input, unsent_indices, rng).unwrap_or(rng.random_bool(CHANCE_HIT_RATE));
    let mut lanes = [0; LANE_COUNT];
    (lanes[COUNT_LANE], lanes[ACTIVITY_LANE]) = ((is_hit ^ rng.random_bool(FLIP_PROBABILITY)).into(), 1);
    lanes
}

/// Holds out one rating, which is unsent if any is. Returns whether its track has a higher cosine with the other rated
/// tracks than each of some cover candidates, or `None` without two ratings and a candidate. The work is the same either way.
///
/// Popularity has no part, because in a large catalog it alone beats nearly every random track.
fn measure_hit(settings: &Settings, input: &SessionInput, unsent_indices: &[usize], rng: &mut dyn Rng) -> Option<bool> {
    let is_usable = |&index: &usize| is_available(&input.rated_rows[index]);
    let usable_indices = Vec::from_iter((0..input.rated_rows.len()).filter(is_usable));
    let held_out_index =
        unsent_indices.iter().copied().filter(is_usable).choose(rng).or(usable_indices.choose(rng).copied());
    let candidates = Vec::from_iter(input.cover_rows.iter().map(|(_, row)| row).filter(|row| is_available(row)));
    let negatives = candidates.sample(rng, MAX_NEGATIVE_COUNT).map(|&row| (row, true));

    let others = usable_indices.iter().filter(|&&index| Some(index) != held_out_index);
    let others = others.map(|&index| (&input.rated_rows[index], 1.0)).chain(iter::repeat((&PADDING_ROW, 0.0)));
    let mut taste = [0.0; DIMENSION];
    for (row, weight) in others.take(if input.skips_padding { usable_indices.len() } else { MAX_RATING_COUNT }) {
        add_scaled(&mut taste, weight, &RankedTrack::decode(settings, black_box(row)).embedding);
    }
    let whitening = Whitening::new(input.gram, TRAINING_RIDGE);
    let taste = whitening.whiten(taste);
    let compute_score = |row: &Row| {
        black_box(dot(&normalize(&whitening.whiten(RankedTrack::decode(settings, black_box(row)).embedding)), &taste))
    };
    let score = compute_score(held_out_index.map_or(&PADDING_ROW, |index| &input.rated_rows[index]));
    let negatives = negatives.chain(iter::repeat((&PADDING_ROW, false))).take(MAX_NEGATIVE_COUNT);
    let better_count = negatives.filter(|&(row, is_negative)| (compute_score(row) >= score) & is_negative).count();
    // Against fewer negatives a hit is likelier, so only as many count as keep chance at `CHANCE_HIT_RATE`.
    let is_counted = rng.random_range(0..=MAX_NEGATIVE_COUNT) <= candidates.len();
    (usable_indices.len() >= 2 && !candidates.is_empty()).then_some(better_count == 0 && is_counted)
}
