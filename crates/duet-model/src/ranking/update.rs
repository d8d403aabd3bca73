//! Which rows a session of the ranking rule fetches, and which of them it contributes to.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::hint::black_box;
use std::iter;

use rand::rngs::ChaCha12Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt, SeedableRng};

use super::contribution::{Contribution, encode_contribution, encode_within_sensitivity};
use super::policy::Policy;
use super::report::create_report;
use super::taste::{Taste, compute_weight};
use crate::mark::awaits_reversal;
use crate::participation::{Participation, PendingUpdate, Role, RowHistory};
use crate::ranking_row::{RankedTrack, get_usable_lanes};
use crate::row::{COUNT_LANE, LANE_COUNT, Row, count_local_raters};
use crate::session::{MAX_RATING_COUNT, Rating, RowSelection, SessionInput, TrainingRule, Update};
use crate::settings::Settings;
use crate::status::is_removed;
use crate::upload_class::UploadClass;

/// The fewest and the most cover candidates that a session fetches.
const COVER_CANDIDATE_COUNTS: (usize, usize) = (4, 16);
/// The most rated rows that a session of the ranking rule fetches.
pub const MAX_RANKING_RATING_COUNT: usize = MAX_RATING_COUNT - COVER_CANDIDATE_COUNTS.0;
/// A phone covers more often until it has this many cover rows.
const INITIAL_COVER_ROW_COUNT: usize = 16;
/// The contributions in a round, on average over an epoch, from which few of them are alone.
const FREQUENT_RATE: f32 = 7.0;
/// The weight, in ratings, of the guess that a listener's ratings have no offset.
const OFFSET_PRIOR: f32 = 2.0;
/// Stands in for the rows that a session lacks. Its lanes are ordinary, so that no operation on them is faster or slower.
pub(super) const PADDING_ROW: Row = [2; LANE_COUNT];

pub(crate) struct RankingRule;

impl TrainingRule for RankingRule {
    /// Selects the newest ratings, and breaks ties at random.
    fn select_rows(
        &self,
        participation: &Participation,
        ratings: &[Rating],
        catalog_row_count: u32,
        rng: &mut dyn Rng,
    ) -> RowSelection {
        let (_, max_candidate_count) = COVER_CANDIDATE_COUNTS;
        let mut selected_ratings = ratings.to_vec();
        if ratings.len() > MAX_RANKING_RATING_COUNT {
            selected_ratings.shuffle(rng);
            selected_ratings.sort_by_cached_key(|rating| Reverse(participation.get_rating_session(rating.row)));
            selected_ratings.truncate(MAX_RANKING_RATING_COUNT);
        }
        let candidate_count = max_candidate_count.min(MAX_RATING_COUNT - selected_ratings.len());
        let mut cover_indices =
            Vec::from_iter((0..candidate_count).map(|_| rng.random_range(0..catalog_row_count.max(1))));
        cover_indices.sort_unstable();
        cover_indices.dedup();
        cover_indices.retain(|&row| {
            row < catalog_row_count
                && !participation.histories.contains_key(&row)
                && ratings.iter().all(|rating| rating.row != row)
        });
        RowSelection { ratings: selected_ratings, cover_indices }
    }

    fn compute_update(
        &self,
        settings: &Settings,
        participation: &Participation,
        input: SessionInput,
        class: UploadClass,
        rng: &mut dyn Rng,
    ) -> Update {
        let (policy, session) = (Policy::new(input.min_round_size), participation.session_count);
        // Whether a phone reports must not depend on its ratings, or the number of reports would say something about them.
        let report_row = input.find_report_row(settings, class);
        let is_reporting = report_row.is_some() && rng.random_bool(policy.report_probability);
        let is_track = |row_index: u32| Some(row_index) != input.quality_row;
        let cover_rows = &Vec::from_iter(input.cover_rows.iter().copied().filter(|(index, _)| is_track(*index)));
        let input = SessionInput { cover_rows, ..input };
        let slot_count = match &settings.noise {
            Some(noise) if session >= noise.max_session_count => 0,
            None if !class.is_library() => policy.max_row_count,
            _ => MAX_RATING_COUNT,
        };
        let slot_count = slot_count.min(class.get_max_row_count(settings) - usize::from(is_reporting));
        let mut histories = Vec::from_iter(input.ratings.iter().map(|rating| get_rated_history(participation, rating)));
        let is_unsent = |&index: &usize| {
            is_track(input.ratings[index].row) && is_sendable(settings, &histories[index], &input.rated_rows[index])
        };
        let unsent_indices = Vec::from_iter((0..histories.len()).filter(is_unsent));
        let mut targets = unsent_indices.clone();
        targets.shuffle(rng);
        targets.sort_by_key(|&index| Reverse(histories[index].first_session));
        targets.truncate(slot_count);

        let mut contributions = compute_contributions(settings, &input, &histories, &targets, slot_count);
        for contribution in contributions.iter_mut().filter(|contribution| is_removed(contribution.fetched)) {
            let cover = Contribution::sample_cover(settings, contribution.fetched, rng);
            *contribution = Contribution { is_uncounted: contribution.is_uncounted, ..cover };
        }
        let lanes = encode_contributions(settings, &contributions, targets.len(), rng);
        let mut rows = Vec::from_iter(targets.iter().map(|&index| input.ratings[index].row).zip(lanes));
        targets
            .iter()
            .for_each(|&index| histories[index] = create_history(histories[index].first_session, Role::Rater));
        let mut histories = Vec::from_iter(input.ratings.iter().map(|rating| rating.row).zip(histories));
        histories.retain(|(row, history)| participation.histories.get(row) != Some(history));
        let is_empty_library = class.is_library() && targets.is_empty();
        if class.is_library() && (is_empty_library || !input.skips_padding) {
            // An empty library would hide no other, so it has all the cover that the phone has fetched.
            let mut padding_rng = ChaCha12Rng::seed_from_u64(0);
            let cover_rng: &mut dyn Rng = if is_empty_library { &mut *rng } else { &mut padding_rng };
            let candidates = input.cover_rows.iter().filter(|(index, _)| !participation.histories.contains_key(index));
            for (index, row) in candidates.take(slot_count) {
                let lanes =
                    encode_contribution(settings, &Contribution::sample_cover(settings, row, cover_rng), cover_rng);
                if black_box((lanes, is_empty_library)).1 {
                    rows.push((*index, lanes));
                    histories.push((*index, create_history(session, Role::Cover)));
                }
            }
        }
        if settings.noise.is_none()
            && !is_empty_library
            && rows.len() < slot_count
            && rng.random::<f32>()
                < compute_initial_cover(settings, participation, input.cover_rows).max(policy.cover_probability)
            && let Some((index, row)) = choose_cover_row(settings, participation, input.cover_rows, rng)
        {
            rows.push((index, encode_contribution(settings, &Contribution::sample_cover(settings, &row, rng), rng)));
            histories.push((index, create_history(session, Role::Cover)));
        }
        let report = report_row.map(|index| (index, create_report(settings, &input, &unsent_indices, rng)));
        rows.extend(black_box(report).filter(|_| is_reporting));
        let pending = PendingUpdate { histories, session_count: session.saturating_add(1), ..Default::default() };
        Update { rows, pending }
    }
}

/// Returns the history of a rated row before this session's contribution.
fn get_rated_history(participation: &Participation, rating: &Rating) -> RowHistory {
    match participation.histories.get(&rating.row) {
        None => create_history(participation.session_count, Role::Uncounted),
        Some(history) if history.role == Role::Cover => create_history(participation.session_count, Role::Rater),
        Some(history) => *history,
    }
}

/// This rule measures no rates, so its histories have no version.
fn create_history(first_session: u32, role: Role) -> RowHistory {
    RowHistory { first_session, version: RowHistory::NO_VERSION, activity: 0, role }
}

/// Returns whether the phone has never contributed to the row. After a switch from the rating rule, which repeats on
/// frequent rows, it also sends each of those once more. In the differential-privacy mode every session sends every row.
fn is_sendable(settings: &Settings, history: &RowHistory, row: &Row) -> bool {
    let is_frequent = || count_local_raters(row) as f32 >= FREQUENT_RATE * settings.rounds_per_epoch as f32;
    settings.noise.is_some()
        || history.role == Role::Uncounted
        || history.version != RowHistory::NO_VERSION && !awaits_reversal(row) && is_frequent()
}

/// Returns a contribution to each rated row in `targets`. Padding follows them, so that the work depends on `slot_count` alone.
fn compute_contributions<'a>(
    settings: &Settings,
    input: &SessionInput<'a>,
    histories: &[RowHistory],
    targets: &[usize],
    slot_count: usize,
) -> Vec<Contribution<'a>> {
    if input.skips_padding && targets.is_empty() {
        return Vec::new();
    }
    let values = Vec::from_iter(input.ratings.iter().map(|rating| settings.standardize_rating(rating.value)));
    let usable_ratings = values.iter().zip(input.rated_rows).filter(|(_, row)| !is_removed(row));
    let residuals = usable_ratings.clone().map(|(value, row)| value - RankedTrack::decode_bias(settings, row));
    let offset = residuals.sum::<f32>() / (usable_ratings.count() as f32 + OFFSET_PRIOR);
    let newest_session = histories.iter().map(|history| history.first_session).max().unwrap_or_default();
    let weights = values
        .iter()
        .zip(histories)
        .map(|(&value, history)| compute_weight(value, newest_session - history.first_session));
    let (row_count, signal_count) =
        if input.skips_padding { (values.len(), targets.len()) } else { (MAX_RATING_COUNT, slot_count) };
    let rows = input.rated_rows.iter().zip(weights).map(|(row, weight)| (row, weight * f32::from(!is_removed(row))));
    let rows = rows.chain(iter::repeat((&PADDING_ROW, 0.0)));
    let taste = Taste::new(settings, input.gram, rows.take(row_count));
    let signal_norm = Policy::new(input.min_round_size).signal_norm;
    let create_contribution = |&index: &usize| Contribution {
        fetched: &input.rated_rows[index],
        signal: taste.compute_signal(index, signal_norm),
        residual: values[index] - offset,
        is_uncounted: histories[index].role == Role::Uncounted,
    };
    let padding = (targets.len()..signal_count).map(|_| Contribution {
        fetched: &PADDING_ROW,
        signal: taste.compute_signal(black_box(0), signal_norm),
        residual: 0.0,
        is_uncounted: false,
    });
    targets.iter().map(create_contribution).chain(padding).collect()
}

/// Returns the lanes of all `contributions`, of which those from `row_count` on are padding, and take nothing from `rng`.
fn encode_contributions(
    settings: &Settings,
    contributions: &[Contribution],
    row_count: usize,
    rng: &mut dyn Rng,
) -> Vec<Row> {
    if settings.noise.is_some() {
        return black_box(encode_within_sensitivity(contributions, row_count));
    }
    let mut padding_rng = ChaCha12Rng::seed_from_u64(0);
    let encode_row = |(index, contribution)| {
        encode_contribution(settings, contribution, if index < row_count { &mut *rng } else { &mut padding_rng })
    };
    black_box(contributions.iter().enumerate().map(encode_row).collect())
}

/// Returns the probability of cover early in a phone's life. In a young deployment many devices have ratings left, and the
/// lists show which. Without this cover, those would be several times likelier than others to have made a given change.
///
/// A row that could have a single rater always takes such cover. Others take it in proportion to their raters, who thus
/// outnumber it.
fn compute_initial_cover(settings: &Settings, participation: &Participation, candidates: &[(u32, Row)]) -> f32 {
    // The cover of an empty library counts once, because it does not hide the phone's later sessions.
    let cover_histories = participation.histories.values().filter(|history| history.role == Role::Cover);
    let cover_row_count = BTreeSet::from_iter(cover_histories.map(|history| history.first_session)).len();
    let probabilities = candidates.iter().map(|(_, row)| match count_local_raters(get_usable_lanes(row)) {
        ..=1 => 1.0,
        rater_count => (rater_count as f32 / (FREQUENT_RATE * settings.rounds_per_epoch as f32)).min(1.0),
    });
    let mean = probabilities.sum::<f32>() / candidates.len().max(1) as f32;
    if cover_row_count < INITIAL_COVER_ROW_COUNT { mean } else { 0.0 }
}

/// Chooses among `candidates` in proportion to their raters, as a listener would. A frequent row hides its
/// contributions anyway, so the weight stops growing there.
fn choose_cover_row(
    settings: &Settings,
    participation: &Participation,
    candidates: &[(u32, Row)],
    rng: &mut dyn Rng,
) -> Option<(u32, Row)> {
    let get_weight = |(index, row): &(u32, Row)| {
        let rater_count = get_usable_lanes(row)[COUNT_LANE].max(0);
        let weight = 1.0 + (rater_count as f32).min(FREQUENT_RATE * settings.rounds_per_epoch as f32);
        if participation.histories.contains_key(index) { 0.0 } else { weight }
    };
    candidates.choose_weighted(rng, get_weight).ok().copied()
}
