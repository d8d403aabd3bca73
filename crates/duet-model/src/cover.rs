//! Cover rows of the rating rule: rows that a phone contributes noise to as if it had rated them.
//!
//! Without cover, only the phones with rare rows left would make singleton updates: the few large libraries, or the newest
//! devices. Two singleton updates would then often be from one phone, and the lists would show which phones are candidates.

use rand::{Rng, RngExt};

use crate::participation::Role;
use crate::{MAX_RATING_COUNT, Participation, Rating};

/// The most cover rows of one phone. It bounds the share of cover in the model, however long training lasts.
const MAX_COVER_ROW_COUNT: usize = 16;

/// Returns the unrated rows that a session fetches besides the selected `ratings`: the phone's
/// cover rows and a candidate for a new one. Together they are at most [`MAX_RATING_COUNT`] distinct rows.
pub fn select_cover_rows(
    participation: &Participation,
    ratings: &[Rating],
    catalog_row_count: u32,
    rng: &mut impl Rng,
) -> Vec<u32> {
    let histories = &participation.histories;
    let mut rows: Vec<u32> =
        histories.iter().filter(|(_, history)| history.role == Role::Cover).map(|(&row, _)| row).collect();
    let candidate = rng.random_range(0..catalog_row_count.max(1));
    if rows.len() < MAX_COVER_ROW_COUNT && candidate < catalog_row_count && !histories.contains_key(&candidate) {
        rows.push(candidate);
    }
    rows.retain(|&row| ratings.iter().all(|rating| rating.row != row));
    rows.truncate(MAX_RATING_COUNT.saturating_sub(ratings.len()));
    rows
}
