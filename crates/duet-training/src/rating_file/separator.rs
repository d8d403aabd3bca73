//! Chooses the field separator of a table.

use std::str::FromStr;

use super::columns::ColumnNames;
use super::quotes::QuoteEvidence;
use super::records::{COMMENT_MARKERS, Dialect, MIN_FIELD_COUNT, Record, SAMPLE_RECORD_COUNT, UNIT_SEPARATOR};
use super::{Columns, ParseError};

/// The separators with their names, in order of preference. `::` is rewritten to the unit separator before parsing.
const SEPARATORS: [(u8, &str); 6] = [
    (UNIT_SEPARATOR, "double-colon"),
    (b'\t', "tab"),
    (b';', "semicolon"),
    (b',', "comma"),
    (b'|', "pipe"),
    (b' ', "space"),
];

/// A field separator. Parsed from `comma`, `tab`, `semicolon`, `double-colon`, `pipe` or `space`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Separator(pub(super) u8);

/// The leading lines of a table, split by one separator.
struct Reading {
    delimiter: u8,
    name: &'static str,
    records: Vec<Record>,
}

impl FromStr for Separator {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let entry = SEPARATORS.iter().find(|(_, name)| *name == text);
        entry
            .map(|&(delimiter, _)| Self(delimiter))
            .ok_or("expected comma, tab, semicolon, double-colon, pipe or space")
    }
}

impl Separator {
    /// Returns the separator that splits most leading lines into ratings, and refuses a table for which two do.
    pub(super) fn detect(text: &str, columns: Option<Columns>) -> Result<Self, ParseError> {
        let lines = (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty());
        let is_comment = |line: &str| line.starts_with(COMMENT_MARKERS);
        let has_other_lines = lines.clone().any(|(_, line)| !is_comment(line));
        let (line_numbers, lines): (Vec<usize>, Vec<&str>) =
            lines.filter(|(_, line)| !has_other_lines || !is_comment(line)).take(SAMPLE_RECORD_COUNT).unzip();
        let sample = lines.join("\n").replace("::", "\x1f");
        let readings = SEPARATORS.map(|(delimiter, name)| {
            let has_quoting = QuoteEvidence::collect(&sample, delimiter).has_enclosing_quotes().then_some(true);
            let records = Dialect::new(delimiter, has_quoting).split_text(&sample).map(|(record, _)| record).collect();
            Reading { delimiter, name, records }
        });

        let max_data_count = readings.iter().map(|reading| reading.list_data().count()).max().unwrap_or_default();
        let is_majority = |count: usize| 2 * count > max_data_count;
        let mut candidates: Vec<_> =
            readings.iter().filter(|reading| is_majority(reading.list_data().count())).collect();
        let has_header = retain_if_any(&mut candidates, Reading::has_named_header);
        let Columns([user, track, rating]) = columns.unwrap_or(Columns::FIRST_THREE);
        let has_ratings =
            !has_header && retain_if_any(&mut candidates, |reading| is_majority(reading.count_numbers(rating)));
        // A wrong separator leaves the right one inside the IDs. A space is no such sign, because titles have spaces.
        let delimiters = Vec::from_iter(
            candidates.iter().map(|reading| char::from(reading.delimiter)).filter(|&delimiter| delimiter != ' '),
        );
        retain_if_any(&mut candidates, |reading| {
            let mut ids = reading.list_data().flat_map(|record| [user, track].map(|column| record.fields.get(column)));
            !ids.any(|id| id.is_some_and(|id| id.contains(&delimiters[..])))
        });

        if let (true, [first, second, ..]) = (has_ratings, &candidates[..]) {
            let line = first.list_data().next().and_then(|record| line_numbers.get(record.line - 1));
            let reason = format!(
                "two separators split the lines into ratings; pass --separator {} or --separator {}",
                first.name, second.name
            );
            return Err(ParseError::Line(*line.unwrap_or(&1), reason));
        }
        // With no candidate the table is invalid, and the separator that splits the most lines gives the right error.
        let choices = if candidates.is_empty() { readings.iter().collect() } else { candidates };
        // `max_by_key` returns the last maximum.
        let best = choices.into_iter().rev().max_by_key(|reading| {
            (
                reading.list_data().count(),
                reading.list_records(MIN_FIELD_COUNT).count(),
                reading.list_records(2).count(),
            )
        });
        Ok(Self(best.map_or(b',', |reading| reading.delimiter)))
    }
}

impl Reading {
    fn list_records(&self, min_field_count: usize) -> impl Iterator<Item = &Record> {
        self.records.iter().filter(move |record| record.fields.len() >= min_field_count)
    }

    fn list_data(&self) -> impl Iterator<Item = &Record> {
        self.list_records(MIN_FIELD_COUNT).filter(|record| record.has_number())
    }

    /// Returns the number of records that have a number in `column`.
    fn count_numbers(&self, column: usize) -> usize {
        let is_number = |field: &str| !field.ends_with(',') && super::records::is_number(field);
        self.list_data().filter(|record| record.fields.get(column).is_some_and(is_number)).count()
    }

    fn has_named_header(&self) -> bool {
        (self.list_records(MIN_FIELD_COUNT).take_while(|record| !record.has_number()))
            .any(|record| ColumnNames::new(&record.fields).count_named_roles() > 1)
    }
}

/// Keeps the candidates that match `predicate`, unless none does. Returns whether any does.
fn retain_if_any(candidates: &mut Vec<&Reading>, predicate: impl Fn(&Reading) -> bool) -> bool {
    let has_match = candidates.iter().any(|reading| predicate(reading));
    candidates.retain(|reading| !has_match || predicate(reading));
    has_match
}
