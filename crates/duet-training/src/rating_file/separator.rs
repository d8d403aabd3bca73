//! Chooses the field separator of a table.

use super::columns::Columns;
use super::error::ParseError;
use super::header::names_user_and_track;
use super::options::{ReadOptions, SEPARATORS};
use super::quotes::QuoteEvidence;
use super::records::{COMMENT_MARKERS, Dialect, Record, SAMPLE_RECORD_COUNT, is_number};

/// The leading lines of a table that one separator splits.
struct Reading {
    delimiter: u8,
    name: &'static str,
    records: Vec<Record>,
}

/// Returns the delimiter that splits most leading lines into the expected columns, and refuses a table for which two do.
pub(super) fn detect_delimiter(text: &str, options: ReadOptions) -> Result<u8, ParseError> {
    let lines = (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty());
    let is_comment = |line: &str| line.starts_with(COMMENT_MARKERS);
    let has_other_lines = lines.clone().any(|(_, line)| !is_comment(line));
    let (line_numbers, lines): (Vec<usize>, Vec<&str>) =
        lines.filter(|(_, line)| !has_other_lines || !is_comment(line)).take(SAMPLE_RECORD_COUNT).unzip();
    let sample = lines.join("\n").replace("::", "\x1f");
    let readings = SEPARATORS.map(|(delimiter, name)| {
        let has_quoting = QuoteEvidence::collect(&sample, delimiter).has_enclosing_quotes().then_some(true);
        let records = Dialect::new(delimiter, has_quoting).split_text(&sample).map(|(record, _)| record);
        Reading { delimiter, name, records: records.filter(|record| record.fields.len() > 1).collect() }
    });

    let max_count = readings.iter().map(|reading| reading.records.len()).max().unwrap_or_default();
    let is_majority = |count: usize| 2 * count > max_count;
    let mut candidates = Vec::from_iter(readings.iter().filter(|reading| is_majority(reading.records.len())));
    // No ID holds a tab.
    retain_if_any(&mut candidates, |reading| reading.delimiter == b'\t');
    if retain_if_any(&mut candidates, |reading| reading.records.iter().any(names_user_and_track)) {
        return Ok(candidates[0].delimiter);
    }
    // A wrong separator leaves the right one inside the IDs. A space is no such sign, because titles have spaces.
    let delimiters = candidates.iter().map(|reading| char::from(reading.delimiter));
    let delimiters = Vec::from_iter(delimiters.filter(|&delimiter| delimiter != ' '));
    let first_delimiter = candidates.first().map_or(b',', |reading| reading.delimiter);
    candidates.retain(|reading| is_majority(reading.list_ids(options).count()));
    // Titles that end with a number do not make a table with another separator into one with spaces.
    let has_clean_ids = |reading: &Reading| !reading.list_ids(options).flatten().any(|id| id.contains(&delimiters[..]));
    candidates.retain(|reading| reading.delimiter != b' ' || has_clean_ids(reading));
    retain_if_any(&mut candidates, has_clean_ids);
    match candidates[..] {
        // The table is invalid, and the next steps name the cause.
        [] => Ok(first_delimiter),
        [reading] => Ok(reading.delimiter),
        [first, second, ..] => {
            let reason = format!(
                "two separators split the lines into ratings; pass --separator {} or --separator {}",
                first.name, second.name
            );
            Err(ParseError::Line(*line_numbers.get(first.records[0].line - 1).unwrap_or(&1), reason))
        }
    }
}

impl Reading {
    /// Returns the user and the track of each record that has the expected columns.
    fn list_ids(&self, options: ReadOptions) -> impl Iterator<Item = [&str; 2]> {
        self.records.iter().filter_map(move |record| {
            // Further columns make a reading invalid, but do not show that another separator is right.
            let contract = Columns::from_contract(record, options.is_rating_optional).unwrap_or(Columns::FIRST_THREE);
            let Columns { user, track, rating } = options.columns.unwrap_or(contract);
            let is_rating =
                |column| record.fields.get(column).is_some_and(|text| !text.ends_with(',') && is_number(text));
            rating.is_none_or(is_rating).then_some([record.fields.get(user)?, record.fields.get(track)?])
        })
    }
}

/// Keeps the candidates that match `predicate`, unless none does. Returns whether any does.
fn retain_if_any(candidates: &mut Vec<&Reading>, predicate: impl Fn(&Reading) -> bool) -> bool {
    let has_match = candidates.iter().any(|reading| predicate(reading));
    candidates.retain(|reading| !has_match || predicate(reading));
    has_match
}
