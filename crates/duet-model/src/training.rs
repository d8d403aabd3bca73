//! The steps of a training session, for whichever rule is in force.

use rand::Rng;

use crate::limits::UploadLimits;
use crate::participation::Participation;
use crate::ranking::RankingRule;
use crate::rule::RatingRule;
use crate::seed::clip_seed;
use crate::session::{MAX_RATING_COUNT, Rating, RowSelection, SessionInput, TrainingRule, Update};
use crate::settings::{Rule, Settings};
use crate::status::TrackStatus;
use crate::upload_class::UploadClass;

/// Selects the rows that a session fetches. The rows of `ratings` must be distinct.
///
/// Only that fetch shows the rule in force, so this follows the rule of the phone's last session. For the first one it
/// follows `first_settings`, those with which the deployment started.
pub fn select_rows(
    first_settings: &Settings,
    participation: &Participation,
    ratings: &[Rating],
    catalog_row_count: u32,
    rng: &mut impl Rng,
) -> RowSelection {
    let rule = participation.rule.unwrap_or(first_settings.rule);
    get_training_rule(rule).select_rows(participation, ratings, catalog_row_count, rng)
}

/// Computes a phone's update under `settings`, those in force at the version of `input`. The privacy noise comes from
/// `rng`, so a real phone must seed it secretly.
///
/// The lanes of a row with a pending [`Mark`](crate::Mark) have no effect. The phone still contributes to that row,
/// because an upload from an earlier version would otherwise be alone in it. For the same reason it sends cover in place of
/// its rating of a removed track.
pub fn train(settings: &Settings, participation: &Participation, input: SessionInput, rng: &mut impl Rng) -> Update {
    let rating_count = input.ratings.len().min(input.rated_rows.len()).min(MAX_RATING_COUNT);
    let rated_rows = &Vec::from_iter(input.rated_rows[..rating_count].iter().map(|row| clip_seed(settings, row)));
    let cover_rows = (input.cover_rows.iter().take(MAX_RATING_COUNT - rating_count))
        .filter(|(_, row)| TrackStatus::from_fetched_row(row) != TrackStatus::Unassigned);
    let cover_rows = &Vec::from_iter(cover_rows.map(|(index, row)| (*index, clip_seed(settings, row))));
    let input = SessionInput { ratings: &input.ratings[..rating_count], rated_rows, cover_rows, ..input };
    let class = UploadClass::choose_for_session(settings, participation, input.library_phase);
    let mut update = get_training_rule(settings.rule).compute_update(settings, participation, input, class, rng);
    if let Some(limits) = UploadLimits::from_settings(settings) {
        update.rows.iter_mut().for_each(|(_, row)| limits.clip_row(row));
    }
    update.pending.rule = Some(settings.rule);
    update.pending.class = Some(class);
    update
}

fn get_training_rule(rule: Rule) -> &'static dyn TrainingRule {
    match rule {
        Rule::Ranking => &RankingRule,
        Rule::BuiltIn | Rule::AppSupplied => &RatingRule,
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::ChaCha12Rng;

    use super::*;
    use crate::LibraryPhase;
    use crate::linear::PRODUCT_COUNT;

    /// Counts the multiplications in vector operations, which are nearly all of a session's work.
    fn count_products(rule: Rule, library_phase: LibraryPhase, rating_count: u32, skips_padding: bool) -> f64 {
        let ratings = &Vec::from_iter((0..rating_count).map(|row| Rating { row, value: (1 + row % 5) as f32 }));
        let mut rows = vec![[0; _]; ratings.len()];
        crate::generate_initial_rows(&Settings::default(), 1, 0, &mut rows);
        rows.iter_mut().for_each(|row| row[crate::COUNT_LANE..crate::MARK_LANE].fill(50_000));
        let (rated_rows, quality_row) = (&rows, Some(1_000));
        let input = SessionInput {
            version: 10,
            library_phase,
            ratings,
            rated_rows,
            quality_row,
            skips_padding,
            ..SessionInput::default()
        };
        let (settings, rng) = (Settings { rule, ..Settings::default() }, &mut ChaCha12Rng::seed_from_u64(1));
        PRODUCT_COUNT.set(0);
        train(&settings, &Participation::default(), input, rng);
        PRODUCT_COUNT.get() as f64
    }

    #[test]
    fn the_work_of_training_does_not_depend_on_the_number_of_ratings() {
        let list_cases = |rule| [(rule, LibraryPhase::Open), (rule, LibraryPhase::Closed)];
        for (rule, phase) in [Rule::BuiltIn, Rule::Ranking].into_iter().flat_map(list_cases) {
            let expected = count_products(rule, phase, 300, false);
            for rating_count in [0, 1, 150] {
                let ratio = count_products(rule, phase, rating_count, false) / expected;
                assert!((ratio - 1.0).abs() < 0.001, "{rule}, {phase:?}, {rating_count} ratings: {ratio}");
            }
            assert!(count_products(rule, phase, 1, true) < expected / 4.0);
        }
    }
}
