//! Checks the choice of columns by its result, against the values in the columns that were not read.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::columns::ColumnNames;
use super::layout::MAX_MATRIX_RATING;
use super::{FileSummary, MIN_TIMESTAMP, RatingLine, ReadError};

/// With fewer lines than this, a different user on every line is no sign of row IDs.
const MIN_ROW_ID_COUNT: usize = 4;
/// Fewer values or replaced ratings than this can fit a pattern by chance.
const MIN_EVIDENCE_COUNT: usize = 10;
/// Replaced ratings are exceptions if more than this many ratings are kept for each of them.
const MAX_KEPT_RATING_RATIO: usize = 100;
/// The track column describes the user if it is constant for this many users per user for whom it varies.
const MIN_CONSTANT_USER_RATIO: usize = 20;
/// With fewer such users per track, the file can be a short log in which each user repeats a track.
const MIN_USERS_PER_ATTRIBUTE: usize = 5;

/// The fields of a training file that were not read, with the user and the track of each line.
#[derive(Default)]
pub(crate) struct UnusedColumns {
    rows: Vec<Row>,
    columns: Vec<UnusedColumn>,
}

struct Row {
    line: usize,
    user: u32,
    track: u32,
}

struct UnusedColumn {
    index: usize,
    /// The hash of the field in each row.
    values: Vec<u64>,
    /// Whether some field is a number that is too small for a timestamp.
    can_hold_ratings: bool,
}

/// What the rows with an equal key have in common. `None` stands for a field that varies.
struct RowGroup {
    row_count: usize,
    user: Option<u32>,
    track: Option<u32>,
}

impl UnusedColumns {
    pub fn add_line(&mut self, rating: &RatingLine, user: u32, track: u32) {
        if rating.unused_columns.is_empty() {
            return;
        }
        if self.rows.is_empty() {
            let create_column = |&index| UnusedColumn { index, values: Vec::new(), can_hold_ratings: false };
            self.columns = rating.unused_columns.iter().map(create_column).collect();
        }
        self.rows.push(Row { line: rating.line, user, track });
        for column in &mut self.columns {
            let field = rating.fields.get(column.index).unwrap_or_default();
            column.values.push(BuildHasherDefault::<DefaultHasher>::default().hash_one(field));
            column.can_hold_ratings = column.can_hold_ratings
                || field.replace(',', ".").parse::<f32>().is_ok_and(|number| number < MIN_TIMESTAMP);
        }
    }

    /// Refuses `file` if its user column identifies the line, or its track column is an attribute of another column.
    /// `kept_count` is the number of ratings that no later line replaces.
    pub fn check_result(&self, file: &FileSummary, user_count: usize, kept_count: usize) -> Result<(), ReadError> {
        let [user_label, track_label, _] = &file.column_labels;
        let refuse_line = |line, cause| {
            let reason = format!("{cause}; select the user, track and rating with --columns");
            Err(ReadError::InvalidLine { path: file.path.clone(), line, reason })
        };
        // After a row ID, the third column holds the track, and the rating, if any, is unused.
        let can_be_shifted =
            file.range[1] > MAX_MATRIX_RATING || self.columns.iter().any(|column| column.can_hold_ratings);
        if file.has_assumed_columns && can_be_shifted && user_count == self.rows.len() && user_count >= MIN_ROW_ID_COUNT
        {
            let cause = format!("the user in {user_label} is different on every line, like a row ID");
            return refuse_line(self.rows[0].line, cause);
        }
        let min_merged_count = MIN_EVIDENCE_COUNT.max(kept_count / MAX_KEPT_RATING_RATIO);
        let has_track_id =
            file.header.as_ref().is_some_and(|header| ColumnNames::new(&header.fields).has_track_id(file.columns));
        if has_track_id || self.rows.len() < kept_count + min_merged_count {
            return Ok(());
        }
        let is_user_attribute = self.is_track_a_user_attribute();
        for column in &self.columns {
            let merged_lines = self.list_merged_lines(column, is_user_attribute);
            if merged_lines.len() >= min_merged_count {
                let [first_line, line] = merged_lines[0];
                let cause = format!(
                    "this line repeats the user and the track of line {first_line}, but column {} distinguishes {} \
                     such ratings, so the track can be in that column instead of {track_label}",
                    column.index + 1,
                    merged_lines.len()
                );
                return refuse_line(line, cause);
            }
        }
        Ok(())
    }

    /// Returns whether nearly all users with several lines have one track, and share it like a subscription.
    fn is_track_a_user_attribute(&self) -> bool {
        let users = self.group_rows(self.rows.iter().map(|row| row.user.into()));
        let constant_count = users.values().filter(|group| group.row_count > 1 && group.track.is_some()).count();
        let tracks: HashSet<u32> = self.rows.iter().map(|row| row.track).collect();
        constant_count >= MIN_USERS_PER_ATTRIBUTE * tracks.len()
            && constant_count > MIN_CONSTANT_USER_RATIO * users.values().filter(|group| group.track.is_none()).count()
    }

    /// Returns the pairs of lines that have an equal user and track, and two possible track IDs in `column`. A possible
    /// track ID has several users, unlike an event ID. It also determines the track column, unlike a device or a date,
    /// unless the user does that.
    fn list_merged_lines(&self, column: &UnusedColumn, is_user_attribute: bool) -> Vec<[usize; 2]> {
        let mut ids = self.group_rows(column.values.iter().copied());
        ids.retain(|_, group| group.user.is_none());
        let shared_count = ids.len();
        ids.retain(|_, group| is_user_attribute || group.track.is_some());
        if ids.len() < MIN_EVIDENCE_COUNT || !(is_user_attribute || subdivides_tracks(&ids, shared_count)) {
            return Vec::new();
        }
        let (mut first_lines, mut seen_ratings) = (HashMap::new(), HashSet::new());
        (self.rows.iter().zip(&column.values))
            .filter(|&(row, value)| ids.contains_key(value) && seen_ratings.insert((row.user, row.track, value)))
            .map(|(row, _)| [*first_lines.entry((row.user, row.track)).or_insert(row.line), row.line])
            .filter(|[first_line, line]| first_line != line)
            .collect()
    }

    /// Groups the rows by `keys`, which has one key for each row.
    fn group_rows(&self, keys: impl Iterator<Item = u64>) -> HashMap<u64, RowGroup> {
        let mut groups = HashMap::new();
        for (key, &Row { user, track, .. }) in keys.zip(&self.rows) {
            let group = groups.entry(key).or_insert(RowGroup { row_count: 0, user: Some(user), track: Some(track) });
            group.row_count += 1;
            group.user.take_if(|first_user| *first_user != user);
            group.track.take_if(|first_track| *first_track != track);
        }
        groups
    }
}

/// Returns whether `ids`, each of which has one track, are most of a column's `shared_count` values with several users,
/// and at least two for each of their tracks.
fn subdivides_tracks(ids: &HashMap<u64, RowGroup>, shared_count: usize) -> bool {
    let mut counts_by_track = HashMap::<_, usize>::new();
    for group in ids.values() {
        *counts_by_track.entry(group.track).or_default() += 1;
    }
    // A track that is on most lines is the only one of many values by chance.
    let evidence_count = ids.len() - counts_by_track.values().max().unwrap_or(&0);
    evidence_count >= MIN_EVIDENCE_COUNT.max(shared_count - ids.len()) && ids.len() >= 2 * counts_by_track.len()
}
