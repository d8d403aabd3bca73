//! Finds the columns whose values depend on the track, and not on the user.

use std::collections::{HashMap, HashSet};

use super::Columns;
use super::columns::ColumnNames;
use super::records::Record;

/// With fewer repeats of tracks than this, the users can agree on every value by chance.
const MIN_REPEAT_COUNT: usize = 10;
/// A column with an unknown name describes the track if it is constant for this many titles per title that varies.
const MIN_CONSTANT_TITLE_RATIO: usize = 4;

/// What the lines of one title have in common. `None` stands for a field that varies.
struct SharedFields {
    user: Option<String>,
    values: Vec<Option<String>>,
}

/// Returns the `candidates` that vary for some title, but are constant for most titles with several users. A column
/// such as `duration_ms` also qualifies if most of its values have one title and several users.
pub(super) fn find_distinguishing_columns(
    rows: impl Iterator<Item = Record>,
    names: &ColumnNames,
    columns: Columns,
    candidates: &[usize],
) -> Vec<usize> {
    if candidates.is_empty() {
        return Vec::new();
    }
    let mut titles = HashMap::new();
    let (mut row_count, mut id_count) = (0, 0);
    // For each value, its only user and its only title.
    let mut owners =
        Vec::from_iter(candidates.iter().map(|&column| names.suggests_track_attribute(column).then(HashMap::new)));
    for row in rows {
        let get_field = |column| row.fields.get(column).unwrap_or_default();
        let [user, track, _] = columns.0.map(get_field);
        let is_id = track.contains(char::is_numeric) && !track.contains(' ');
        row_count += 1;
        if is_id {
            id_count += usize::from(track.contains(char::is_alphabetic));
            continue;
        }
        let shared = titles.entry(track.to_owned()).or_insert_with(|| SharedFields {
            user: Some(user.into()),
            values: candidates.iter().map(|&column| Some(get_field(column).into())).collect(),
        });
        shared.user.take_if(|first_user| first_user != user);
        for (index, &column) in candidates.iter().enumerate() {
            shared.values[index].take_if(|value| value != get_field(column));
            if let Some(owners) = &mut owners[index] {
                let (only_user, only_title) = owners
                    .entry(get_field(column).to_owned())
                    .or_insert_with(|| (Some(user.to_owned()), Some(track.to_owned())));
                only_user.take_if(|only_user| only_user != user);
                only_title.take_if(|only_title| only_title != track);
            }
        }
    }
    if 2 * id_count > row_count {
        return Vec::new();
    }
    let distinguishes_tracks = |&index: &usize| {
        let varying_count = titles.values().filter(|shared| shared.values[index].is_none()).count();
        let repeated_titles = titles.values().filter(|shared| shared.user.is_none());
        let mut counts = HashMap::<_, usize>::new();
        for value in repeated_titles.filter_map(|shared| shared.values[index].as_ref()) {
            *counts.entry(value).or_default() += 1;
        }
        // The most frequent value, such as the usual device, is shared by chance.
        let constant_count = counts.values().sum::<usize>() - counts.values().max().unwrap_or(&0);
        match &owners[index] {
            _ if varying_count == 0 => false,
            Some(owners) => {
                let track_count = owners.values().filter(|(user, title)| user.is_none() && title.is_some()).count();
                constant_count + usize::from(titles.len() == 1) >= varying_count || 2 * track_count > owners.len()
            }
            None => constant_count >= MIN_REPEAT_COUNT.max(MIN_CONSTANT_TITLE_RATIO * varying_count),
        }
    };
    (0..candidates.len()).filter(distinguishes_tracks).map(|index| candidates[index]).collect()
}

/// Returns whether the rating differs between tracks but never between users. If few tracks repeat, a value such as
/// 3.85 is evidence enough with `has_preference_column`.
pub(super) fn is_track_mean(rows: impl Iterator<Item = Record>, columns: Columns, has_preference_column: bool) -> bool {
    let (mut first_lines, mut repeated_ratings) = (HashMap::new(), HashSet::new());
    let (mut repeat_count, mut has_fraction) = (0, false);
    for row in rows {
        let [user, track, rating] = columns.0.map(|column| row.fields.get(column).unwrap_or_default());
        let (first_user, first_rating) =
            first_lines.entry(track.to_owned()).or_insert_with(|| (user.to_owned(), rating.to_owned()));
        if first_rating != rating {
            return false;
        }
        if first_user != user {
            repeat_count += 1;
            repeated_ratings.insert(rating.to_owned());
        }
        has_fraction |= rating.replace(',', ".").parse::<f32>().is_ok_and(|value| value % 0.5 > 0.0);
    }
    repeat_count >= MIN_REPEAT_COUNT && repeated_ratings.len() > 1 || has_preference_column && has_fraction
}
