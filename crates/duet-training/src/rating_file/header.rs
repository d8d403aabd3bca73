//! Finds the header among the leading records of a table.

use super::columns::{Columns, advise_columns, is_time};
use super::error::ParseError;
use super::names::Meaning;
use super::options::ReadOptions;
use super::records::{COMMENT_MARKERS, MIN_FIELD_COUNT, Record, is_missing_value};

/// Returns the header, or `None` if the first line that is no comment holds data.
pub(super) fn find_header(sample: &[Record], options: ReadOptions) -> Result<Option<Record>, ParseError> {
    if options.has_header == Some(false) {
        return Ok(None);
    }
    let preamble = Vec::from_iter(sample.iter().take_while(|record| record.is_comment || !resembles_rating(record)));
    if let Some(header) = preamble.iter().find(|record| !record.is_comment && names_user_and_track(record)) {
        return Ok(Some((*header).clone()));
    }
    let min_field_count = if preamble.len() < sample.len() { MIN_FIELD_COUNT } else { 2 };
    let Some(row) = sample.iter().find(|record| !record.is_comment && record.count_used_fields() >= min_field_count)
    else {
        return Ok(None);
    };
    let comments = Vec::from_iter(preamble.iter().filter(|record| record.is_comment && record.line < row.line));
    let commented_header = (comments.iter().rev().map(|comment| remove_comment_marker(comment)))
        .find(|names| names_user_and_track(names) && names.count_used_fields() == row.count_used_fields());
    let refuse_row = |reason: &str| {
        Err(ParseError::Line(row.line, format!("{reason}; pass --header true if it is a header, or --header false")))
    };
    let has_names = has_no_values(row, options.columns);
    match (options.has_header, commented_header) {
        (Some(_), Some(comment)) if !has_names => {
            let reason = format!(
                "the header can be this comment or line {0}; omit --header if line {0} is a rating, or remove the comment",
                row.line
            );
            return Err(ParseError::Line(comment.line, reason));
        }
        (Some(_), _) => return Ok(Some(row.clone())),
        (None, Some(comment)) => return Ok(Some(comment)),
        (None, None) => {}
    }
    if has_numbered_columns(row) {
        return refuse_row("the line can be a rating, or the column numbers that pandas writes as a header");
    }
    if has_names {
        let is_log = options.columns.map_or(row.fields.len() == 2, |columns| columns.rating.is_none());
        return match is_log || resembles_data(row, sample) {
            true => refuse_row("the line has no number, but can be a line of data"),
            false => Ok(Some(row.clone())),
        };
    }
    if options.columns.is_some() {
        return Ok(None);
    }
    if let Some(comment) = comments.iter().find(|comment| mentions_role(comment)) {
        let reason = format!("the comment may describe the columns of line {}, but is no header", row.line);
        return Err(ParseError::Line(comment.line, advise_columns(&reason, row)));
    }
    let first_field = &row.fields[0];
    if first_field.eq_ignore_ascii_case("id") || !first_field.contains(':') && Meaning::from_name(first_field).is_role()
    {
        let reason = "the first field is a column name, as in a matrix with one column for each track or user, \
                      but each line must hold one rating";
        return Err(ParseError::Line(row.line, advise_columns(reason, row)));
    }
    Ok(None)
}

pub(super) fn names_user_and_track(record: &Record) -> bool {
    let meanings = || record.fields.iter().map(Meaning::from_name);
    !record.has_number() && meanings().any(Meaning::is_user) && meanings().any(Meaning::is_track)
}

fn resembles_rating(record: &Record) -> bool {
    !record.has_few_fields() && record.has_number()
}

/// Returns whether `row` has no number and no time or, in a log, whose IDs can be any text, no digit in its IDs.
fn has_no_values(row: &Record, columns: Option<Columns>) -> bool {
    let has_digit = |column: usize| row.fields.get(column).is_some_and(|id| id.contains(char::is_numeric));
    match columns {
        Some(Columns { user, track, rating: None }) => !has_digit(user) && !has_digit(track),
        None if row.fields.len() == 2 => !has_digit(0) && !has_digit(1),
        _ => !row.has_number() && !row.fields.iter().any(is_time),
    }
}

/// Returns the names in a comment such as `# user,track,rating`, which is how NumPy writes a header.
fn remove_comment_marker(comment: &Record) -> Record {
    let first_name = comment.fields[0].trim_start_matches(COMMENT_MARKERS).trim_start();
    let names = Some(first_name).filter(|name| !name.is_empty()).into_iter().chain(comment.fields.iter().skip(1));
    Record { fields: names.collect(), ..*comment }
}

fn mentions_role(comment: &Record) -> bool {
    let mut words = comment.fields.iter().flat_map(|field| field.split(|character: char| !character.is_alphabetic()));
    words.any(|word| Meaning::from_name(word).is_role())
}

/// Returns whether the fields are 0, 1, 2 and so on, after the empty name of an index column.
fn has_numbered_columns(record: &Record) -> bool {
    record.fields.iter().filter(|field| !field.is_empty()).enumerate().all(|(index, field)| field == index.to_string())
}

/// Returns whether `row` has a missing value, or shares its user or its track with a line of ratings.
fn resembles_data(row: &Record, sample: &[Record]) -> bool {
    let shares_id = |record: &Record| record.fields.iter().zip(&row.fields).take(2).any(|(left, right)| left == right);
    row.fields.iter().any(is_missing_value) || sample.iter().any(|record| record.has_number() && shares_id(record))
}
