//! The rating rule: from a phone's ratings and fetched rows to its update.
//!
//! Each step is divided by the row's rater count when it is decoded, so one epoch is about one step of
//! expectation-maximization for every row, whatever its popularity. `docs/reference/learning.md` has the formulas.

use std::hint::black_box;

use rand::rngs::ChaCha12Rng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::StandardNormal;

use crate::cover::select_cover_rows;
use crate::disclosure::{Disclosure, Policy, choose_disclosures};
use crate::linear::{Vector, add_scaled, clip_norm, dot};
use crate::mark::{awaits_reversal, replace_pending_lanes};
use crate::participation::Role;
use crate::regression::Regression;
use crate::row::{ACTIVITY_LANE, BIAS_LANE, BIAS_PRIOR, COUNT_LANE, limit_increment};
use crate::session::{MAX_RATING_COUNT, Rating, RowSelection, SessionInput, TrainingRule, Update};
use crate::status::{TrackStatus, is_removed};
use crate::{
    DIMENSION, LANE_COUNT, Participation, PendingUpdate, Row, Settings, Track, UploadClass, differential_privacy,
};

/// The embedding step of a first repeat. At 2, rounds that hold every phone oscillate.
pub(crate) const EMBEDDING_STEP: f32 = 1.7;
/// After `n` repeats the step is divided by `1 + n * STEP_DECAY`, for up to `MAX_DECAY_REPEAT_COUNT` repeats.
const STEP_DECAY: f32 = 0.1;
const MAX_DECAY_REPEAT_COUNT: u32 = 30;
/// The most that concurrent steps move an embedding, as a multiple of its distance to their optimum. From 2 on it oscillates.
const MAX_RELAXATION: f32 = 1.8;
/// The penalty on an embedding's squared norm, which its raters share.
pub(crate) const WEIGHT_DECAY: f32 = 50.0;

/// The largest norm of a gradient, and of one that gets noise.
pub(crate) const MAX_GRADIENT_NORM: f32 = 4.0;
const MAX_NOISY_GRADIENT_NORM: f32 = 1.5;
/// A noisy gradient is weighted by its signal share times `GAIN + rater_count / RATERS_PER_GAIN`, up to 1. The noise of
/// many raters averages out, so their row tolerates more of it.
const GAIN: f32 = 3.0;
const RATERS_PER_GAIN: f32 = 10.0;
/// The standard deviation of the noise on a bias residual with no signal share. Without it, the residuals of one phone
/// differ by whole rating steps, which identifies them.
const RESIDUAL_NOISE: f32 = 0.4;

pub(crate) struct RatingRule;

/// One row's update before it is multiplied by the unit and rounded.
pub(crate) struct Contribution {
    pub embedding: Vector,
    pub bias: f32,
    /// Whether the phone adds itself to the rater count.
    pub is_first: bool,
}

impl TrainingRule for RatingRule {
    /// Samples the ratings uniformly.
    fn select_rows(
        &self,
        participation: &Participation,
        ratings: &[Rating],
        catalog_row_count: u32,
        mut rng: &mut dyn Rng,
    ) -> RowSelection {
        let ratings = match ratings.len() {
            ..=MAX_RATING_COUNT => ratings.to_vec(),
            _ => ratings.sample(rng, MAX_RATING_COUNT).copied().collect(),
        };
        RowSelection { cover_indices: select_cover_rows(participation, &ratings, catalog_row_count, &mut rng), ratings }
    }

    fn compute_update(
        &self,
        settings: &Settings,
        participation: &Participation,
        input: SessionInput,
        class: UploadClass,
        mut rng: &mut dyn Rng,
    ) -> Update {
        compute_update(settings, participation, input, class, &mut rng)
    }
}

/// A repeat on a row that awaits a reversal is only noise.
fn compute_update(
    settings: &Settings,
    participation: &Participation,
    input: SessionInput,
    class: UploadClass,
    rng: &mut impl Rng,
) -> Update {
    let (ratings, is_sampled) = (input.ratings, input.ratings.len() == MAX_RATING_COUNT);
    let prepare_row = |row| defer_removal(settings, input.version, replace_pending_lanes(row));
    let rated_rows = &Vec::from_iter(input.rated_rows.iter().map(prepare_row));
    // Every selection with a free slot has the quality row, so cover on it would show which libraries fill a selection.
    let cover_rows = input.cover_rows.iter().filter(|(index, _)| Some(*index) != input.quality_row);
    let cover_rows = &Vec::from_iter(cover_rows.map(|(index, row)| (*index, replace_pending_lanes(row))));
    let input = SessionInput { rated_rows, cover_rows, ..input };
    let (usable_ratings, usable_rows) = &select_usable_rows(ratings, rated_rows);
    let regression = Regression::solve(settings, usable_ratings, usable_rows);
    let mut usable_indices = 0..usable_ratings.len();
    let session = participation.session_count;
    let mut pending = PendingUpdate { session_count: session.saturating_add(1), ..PendingUpdate::default() };
    let (mut targets, mut contributions, mut gradient_count) = (Vec::new(), Vec::new(), 0);
    let choices = choose_disclosures(settings, participation, &input, (class, is_sampled), rng);
    for (index, ((row_index, row), (disclosure, mut history))) in input.list_rows().zip(choices).enumerate() {
        let is_rated = index < ratings.len();
        let usable_index = if is_usable(row) { usable_indices.next() } else { None };
        let previous_role = history.role;
        if let Some(disclosure) = disclosure {
            let is_first = history.is_countable(row);
            gradient_count += usize::from(usable_index.is_some());
            let (bias, embedding) = match usable_index {
                Some(index) => regression.compute_gradient(index),
                None if is_rated && is_first && !is_removed(row) => {
                    regression.compute_initial_gradient(settings.standardize_rating(ratings[index].value))
                }
                None => regression.sample_cover_gradient(rng),
            };
            let mut contribution = Contribution { embedding, bias, is_first };
            contribution.convert_to_step(settings, row, disclosure, &regression.vector, rng);
            history.role = match (is_rated, contribution.is_first, history.role) {
                (true, true, _) => Role::RaterSince(input.version),
                (false, true, _) => Role::Cover,
                (true, false, Role::Cover) => Role::Rater,
                // The row's count is at its cap, and a rare row is sent once.
                (true, false, Role::Uncounted | Role::Reversed) if disclosure.rate == 0.0 => Role::Rater,
                (_, false, role) => role,
            };
            targets.push((row_index, row));
            contributions.push(contribution);
        }
        let has_changed = !awaits_reversal(row) || history.role != previous_role;
        if has_changed && (is_rated || history.role == Role::Cover) {
            pending.histories.push((row_index, history));
        }
    }
    if !input.skips_padding {
        pad_work(settings, usable_ratings.len(), gradient_count, contributions.len());
    }
    if settings.noise.is_some() {
        differential_privacy::clip_contributions(&mut contributions);
    }
    let rows = (targets.into_iter().zip(&contributions))
        .map(|((row_index, row), contribution)| (row_index, contribution.quantize(settings, row, rng)));
    Update { rows: rows.collect(), pending }
}

/// Does the work by which a session with these counts falls short of one with [`MAX_RATING_COUNT`] of each, and discards
/// the results. The time of the upload then shows none of them, even on a phone that outlasts its delay.
fn pad_work(settings: &Settings, rating_count: usize, gradient_count: usize, contribution_count: usize) {
    let (row, rating) = (std::array::from_fn(|lane| lane as i32), Rating { row: 0, value: 0.0 });
    let (missing_count, rng) = (MAX_RATING_COUNT + 1 - rating_count, &mut ChaCha12Rng::seed_from_u64(0));
    let regression = Regression::solve(settings, &vec![rating; missing_count], &vec![row; missing_count]);
    for _ in gradient_count..MAX_RATING_COUNT {
        black_box(regression.compute_gradient(black_box(0)));
    }
    for _ in contribution_count..MAX_RATING_COUNT {
        let mut contribution = Contribution { embedding: black_box(regression.center), bias: 0.0, is_first: true };
        contribution.convert_to_step(settings, &row, Disclosure::create_rare(settings), &regression.vector, rng);
        black_box(contribution.quantize(settings, &row, rng));
    }
}

/// Returns the ratings whose rows are usable, and those rows. `fetched[i]` is the row of `ratings[i]`.
pub(crate) fn select_usable_rows(ratings: &[Rating], fetched: &[Row]) -> (Vec<Rating>, Vec<Row>) {
    ratings.iter().zip(fetched).filter(|(_, row)| is_usable(row)).map(|(rating, row)| (*rating, *row)).unzip()
}

/// Returns `row` without its removal while its lanes allow repeats. A repeat has little noise, and only the other raters'
/// gradients hide it. If those were cover, the sum would show the gradient of an upload from before the removal.
fn defer_removal(settings: &Settings, version: u64, row: Row) -> Row {
    let policy = Policy::new(settings.rounds_per_epoch, version);
    let is_frequent = policy.has_enough_raters(row[COUNT_LANE].max(0).cast_unsigned(), row[ACTIVITY_LANE]);
    if is_removed(&row) && is_frequent && settings.noise.is_none() {
        TrackStatus::Active.attach_to_row(row)
    } else {
        row
    }
}

fn is_usable(row: &Row) -> bool {
    !awaits_reversal(row) && !is_removed(row)
}

/// Returns the divisor of the step on a frequent row after `repeat_count` repeats.
pub fn compute_step_decay(repeat_count: u32) -> f32 {
    1.0 + STEP_DECAY * repeat_count.min(MAX_DECAY_REPEAT_COUNT) as f32
}

/// Returns the typical norm of the embedding step, divided by the unit, that any phone adds to a rare row with
/// `rater_count` raters. It is public knowledge, which the leakage evaluation compares lengths with.
pub fn compute_rare_update_norm(settings: &Settings, rater_count: u32) -> f32 {
    let disclosure = Disclosure::create_rare(settings);
    if disclosure.signal_share == 0.0 {
        return 0.0;
    }
    compute_step(disclosure, rater_count) * MAX_NOISY_GRADIENT_NORM * (1.0 / disclosure.signal_share - 1.0).sqrt()
}

fn compute_step(disclosure: Disclosure, rater_count: u32) -> f32 {
    let gain = (disclosure.signal_share * (GAIN + rater_count as f32 / RATERS_PER_GAIN)).min(1.0);
    gain * EMBEDDING_STEP / compute_step_decay(disclosure.repeat_count)
}

/// Returns the factor, at most 1, that keeps `step` within [`MAX_RELAXATION`] on a row with `rater_count` raters.
///
/// The curvature of a rating's squared error in the embedding is the squared norm of the listener's `vector`. The
/// curvatures of all raters add up if their vectors are parallel, as on polarized ratings.
fn compute_stability_factor(settings: &Settings, rater_count: u32, step: f32, vector: &Vector) -> f32 {
    // Steps are concurrent if none was trained on another's result. This allows for the uploads of sqrt(rounds_per_epoch)
    // rounds: the whole epoch if that is one round, and 14 of 200 rounds.
    let concurrent_count = rater_count as f32 / (settings.rounds_per_epoch as f32).sqrt();
    let (weight, _) = Track::compute_weights(settings, rater_count);
    let relaxation = step * dot(vector, vector) * concurrent_count / weight;
    MAX_RELAXATION / relaxation.max(MAX_RELAXATION)
}

impl Contribution {
    /// Clips the gradient, and adds noise to it and to the residual unless `signal_share` is 1.
    fn add_noise(&mut self, signal_share: f32, rng: &mut impl Rng) {
        if signal_share >= 1.0 {
            clip_norm(&mut self.embedding, MAX_GRADIENT_NORM);
            return;
        }
        let mut sample_normal = || rng.sample::<f32, _>(StandardNormal);
        self.bias += RESIDUAL_NOISE * (1.0 - signal_share) * sample_normal();
        if signal_share > 0.0 {
            // The noise does not depend on the gradient's norm, which is similar in all rows of one phone.
            clip_norm(&mut self.embedding, MAX_NOISY_GRADIENT_NORM);
            let deviation = MAX_NOISY_GRADIENT_NORM * ((1.0 / signal_share - 1.0) / DIMENSION as f32).sqrt();
            self.embedding.iter_mut().for_each(|value| *value += deviation * sample_normal());
        }
    }

    /// Turns the gradient and the residual of the listener with `vector` into noisy increments to the sums of `fetched`.
    fn convert_to_step(
        &mut self,
        settings: &Settings,
        fetched: &Row,
        disclosure: Disclosure,
        vector: &Vector,
        rng: &mut impl Rng,
    ) {
        let track = Track::decode(settings, fetched);
        let step = compute_step(disclosure, track.rater_count);
        // The factor depends on the listener, so the size of the noise must not depend on it.
        let stability_factor = compute_stability_factor(settings, track.rater_count, step, vector);
        self.embedding = self.embedding.map(|value| stability_factor * value);
        self.add_noise(disclosure.signal_share, rng);
        if self.is_first {
            // The divisor grows by one, so the sums grow by the current parameters as well as by the step.
            self.embedding = self.embedding.map(|value| step * value);
            add_scaled(&mut self.embedding, 1.0, &track.embedding);
            self.bias += track.bias;
        } else {
            let (rater_count, damping) = compute_sharing(settings, &track, disclosure.rate);
            add_scaled(&mut self.embedding, -stability_factor * WEIGHT_DECAY / rater_count, &track.embedding);
            self.embedding = self.embedding.map(|value| damping * step * value);
            self.bias = damping * (self.bias - BIAS_PRIOR / rater_count * track.bias);
        }
    }

    fn quantize(&self, settings: &Settings, fetched: &Row, rng: &mut impl Rng) -> Row {
        let has_operator_noise = settings.noise.is_some();
        let unit = settings.get_effective_unit();
        let mut lanes = [0; LANE_COUNT];
        for (lane, value) in self.embedding.into_iter().enumerate().chain([(BIAS_LANE, self.bias)]) {
            // Random rounding keeps small steps unbiased. Truncation keeps a clipped norm within its bound.
            let scaled = unit as f32 * value;
            let rounded = if has_operator_noise { scaled } else { (scaled + rng.random::<f32>()).floor() };
            lanes[lane] = limit_increment(unit, rounded as i32, fetched[lane]);
        }
        lanes[COUNT_LANE] = self.is_first.into();
        lanes[ACTIVITY_LANE] = (!has_operator_noise).into();
        lanes
    }
}

/// Returns the number of raters who share the row's penalties, and the factor on each one's repeated step.
fn compute_sharing(settings: &Settings, track: &Track, rate: f32) -> (f32, f32) {
    if settings.noise.is_some() {
        // A noisy count can be zero, so the divisor of the embedding stands in for it.
        return (Track::compute_weights(settings, track.rater_count).0, 1.0);
    }
    // A row gets at most one full step in an epoch. Otherwise stale uploads to a row that has more
    // contributors than its capped count would overshoot.
    let rater_count = track.rater_count.max(1) as f32;
    // Without a rate no step is safe, and the contribution only lets phones measure the rate.
    let damping = if rate > 0.0 { (rater_count / (rate * settings.rounds_per_epoch as f32)).min(1.0) } else { 0.0 };
    (rater_count, damping)
}
