//! Records an operator's view of a training run, together with the true contributors.

use duet_model::{BIAS_LANE, COUNT_LANE, RankedTrack, Row, Rule, Settings, Track, Vector, add_scaled, dot};
use rand::seq::index;
use rayon::prelude::*;

use crate::plan::derive_rng;
use crate::{PlaintextBackend, Plan, Progress};

/// Every change of a row is kept for at least this many rows. At 2,000 rounds they take at most 1.2 GB.
const MIN_TRACKED_ROW_COUNT: usize = 2_000;
/// Naming scores every upload against every tracked row. More rows are tracked while that takes under a minute.
const MAX_SCORE_COUNT: usize = 2_000_000_000;

/// What an operator saw.
pub(super) struct Transcript<'a> {
    pub plan: &'a Plan,
    /// The number of times that a row truly had one contributor in a round. No guess uses it.
    pub singleton_update_count: usize,
    /// For each round, the changes whose `visible_count` is 1.
    pub singleton_updates: Vec<Vec<Change>>,
    /// For each round, the rows whose activity lane has changed, each with that change.
    pub contribution_counts: Vec<Vec<(u32, u32)>>,
    /// For each row of a uniform sample, all of its changes.
    pub histories: Vec<Vec<Change>>,
}

/// The change of one row in one round, less the part that follows from the previous version.
#[derive(Clone)]
pub(super) struct Change {
    pub round: usize,
    pub row: u32,
    /// Whether a contributor has rated the row. Otherwise the change is cover. It only scores guesses.
    pub is_rated: bool,
    /// The embedding change as a unit vector, or zero.
    pub direction: Vector,
    /// The length of the embedding change.
    pub norm: f32,
    /// The row's rater count before the round.
    pub previous_rater_count: u32,
    /// The sum of the contributors' bias residuals.
    pub residual: f32,
    /// The number of contributors as an operator sees it. The differential-privacy mode has no activity lane, so
    /// there it is the noisy change of the rater count.
    pub visible_count: i32,
    /// The true contributors. They only score guesses.
    pub contributors: Vec<u32>,
}

impl<'a> Transcript<'a> {
    /// Runs the plan of `backend`, and returns the transcript and the last version.
    pub fn record(mut backend: PlaintextBackend<'a>, mut report_progress: impl FnMut(Progress)) -> (Self, Vec<Row>) {
        let plan = backend.plan;
        let row_count = plan.get_row_count() as usize;
        let mut rng = derive_rng(plan.seed, "tracked rows", [0, 0]);
        let upload_count: usize = plan.schedule.rounds.iter().map(Vec::len).sum();
        let tracked_row_count = (MAX_SCORE_COUNT / upload_count.max(1)).max(MIN_TRACKED_ROW_COUNT);
        let tracked_rows = index::sample(&mut rng, row_count, row_count.min(tracked_row_count));
        let mut transcript = Self {
            plan,
            singleton_update_count: 0,
            singleton_updates: Vec::new(),
            contribution_counts: Vec::new(),
            histories: vec![Vec::new(); tracked_rows.len()],
        };
        for (round, users) in plan.schedule.rounds.iter().enumerate() {
            let previous_rows = backend.get_latest_rows().to_vec();
            let mut contributors = vec![Vec::new(); row_count];
            backend.run_observed_round(round as u64, users, |user, update| {
                update.rows.iter().for_each(|(row, _)| contributors[*row as usize].push(user));
            });
            transcript.singleton_update_count += contributors.iter().filter(|users| users.len() == 1).count();
            let counts = (0..).zip(&contributors).map(|(row, users)| (row, users.len() as u32));
            let is_visible = |&(_, count): &(u32, u32)| count > 0 && plan.settings.noise.is_none();
            transcript.contribution_counts.push(counts.filter(is_visible).collect());
            let mut changes: Vec<Option<Change>> = (contributors, &previous_rows, backend.get_latest_rows())
                .into_par_iter()
                .enumerate()
                .map(|(row, (users, before, after))| {
                    // The operators' noise changes every row.
                    (!users.is_empty() || plan.settings.noise.is_some())
                        .then(|| Change::new(plan, round, row as u32, [before, after], users))
                })
                .collect();
            let singleton_updates = changes.iter().flatten().filter(|change| change.visible_count == 1);
            transcript.singleton_updates.push(singleton_updates.cloned().collect());
            for (history, row) in transcript.histories.iter_mut().zip(tracked_rows.iter()) {
                history.extend(changes[row].take());
            }
            report_progress(Progress::Published { version: round as u64 + 1 });
        }
        (transcript, backend.get_latest_rows().to_vec())
    }

    /// Returns the rounds whose lists have each device, in ascending order.
    pub fn list_rounds_by_device(&self) -> Vec<Vec<usize>> {
        let mut rounds_by_device = vec![Vec::new(); self.plan.dataset.ratings.len()];
        for (round, devices) in self.plan.schedule.rounds.iter().enumerate() {
            devices.iter().for_each(|&device| rounds_by_device[device as usize].push(round));
        }
        rounds_by_device
    }
}

impl Change {
    fn new(plan: &Plan, round: usize, row: u32, versions: [&Row; 2], contributors: Vec<u32>) -> Self {
        let Plan { settings, dataset, .. } = plan;
        let has_rated =
            |&user: &u32| dataset.ratings[user as usize].binary_search_by_key(&row, |rating| rating.row).is_ok();
        let (step, residual) = match settings.rule {
            Rule::Ranking => decode_ranking_change(settings, versions, contributors.len()),
            Rule::BuiltIn | Rule::AppSupplied => decode_rating_change(settings, versions),
        };
        let norm = dot(&step, &step).sqrt().max(f32::MIN_POSITIVE);
        Self {
            round,
            row,
            is_rated: contributors.iter().any(has_rated),
            direction: step.map(|value| value / norm),
            norm,
            previous_rater_count: versions[0][COUNT_LANE].max(0).cast_unsigned(),
            residual,
            visible_count: match settings.noise {
                Some(_) => versions[1][COUNT_LANE].wrapping_sub(versions[0][COUNT_LANE]),
                None => contributors.len() as i32,
            },
            contributors,
        }
    }
}

/// Returns the embedding step and the sum of the residuals between two `versions` of a row.
fn decode_rating_change(settings: &Settings, versions: [&Row; 2]) -> (Vector, f32) {
    let [before, after] = versions.map(|lanes| Track::decode(settings, lanes));
    let (embedding_weight, bias_weight) = Track::compute_weights(settings, after.rater_count);
    // Every term of an update that the operator can predict is parallel to the old embedding.
    let mut step = after.embedding;
    let squared_norm = dot(&before.embedding, &before.embedding).max(f32::MIN_POSITIVE);
    add_scaled(&mut step, -dot(&after.embedding, &before.embedding) / squared_norm, &before.embedding);
    (step.map(|value| value * embedding_weight), (after.bias - before.bias) * bias_weight)
}

/// Like [`decode_rating_change`]. Each phone has subtracted the row's mean contribution from its signal, so the operator adds
/// that back, which leaves the direction of the phone's other tracks.
fn decode_ranking_change(settings: &Settings, [before, after]: [&Row; 2], contribution_count: usize) -> (Vector, f32) {
    let get_change = |lane: usize| after[lane].wrapping_sub(before[lane]) as f32;
    let mut step = std::array::from_fn(get_change);
    add_scaled(&mut step, contribution_count as f32, &RankedTrack::decode(settings, before).mean_contribution);
    (step, get_change(BIAS_LANE) / settings.unit as f32)
}
