//! Decides whether the quotes in a file belong to its IDs.
//!
//! Data sets that are separated by tab or `::` do not quote, and their titles may hold quotes. A spreadsheet or a
//! statistics program quotes either all text in a column, or only fields that hold a quote, which it doubles, or a comma.

use std::collections::HashMap;

use super::error::ParseError;
use super::records::{COMMENT_MARKERS, UNIT_SEPARATOR, is_number};

pub(super) const QUOTES_ADVICE: &str =
    "pass --quotes true if quotes enclose fields as in CSV, or --quotes false if they are part of the IDs";

/// The first line that supports each reading of a file's quotes. Whether one exists does not depend on the order of lines.
#[derive(Default)]
pub(super) struct QuoteEvidence {
    /// A field that a program has quoted.
    enclosing_line: Option<usize>,
    /// A field that starts with a quote that no program would have added.
    literal_line: Option<usize>,
}

/// The text fields of one column, in the lines that have a number.
#[derive(Default)]
struct ColumnQuotes {
    /// The first line with a field that is quoted although it holds no quote and no comma.
    optional_quotes_line: Option<usize>,
    has_unquoted_text: bool,
}

/// Returns whether files with this delimiter exist both with and without the quoting of CSV.
pub(super) fn is_quoting_optional(delimiter: u8) -> bool {
    [b'\t', UNIT_SEPARATOR].contains(&delimiter)
}

impl QuoteEvidence {
    pub fn collect(text: &str, delimiter: u8) -> Self {
        let mut evidence = Self::default();
        if !is_quoting_optional(delimiter) || !text.contains('"') {
            return evidence;
        }
        let mut columns = HashMap::<usize, ColumnQuotes>::new();
        for (line, source) in (1..).zip(text.lines()).filter(|(_, source)| !source.starts_with(COMMENT_MARKERS)) {
            let fields = source.split(char::from(delimiter));
            let is_data = fields.clone().any(|field| is_number(field.trim_matches('"')));
            for (index, field) in fields.enumerate().filter(|(_, field)| !field.is_empty() && !is_number(field)) {
                let column = columns.entry(index).or_default();
                let Some(rest) = field.strip_prefix('"') else {
                    // R quotes all text, but not its missing value.
                    column.has_unquoted_text |= is_data && field != "NA";
                    continue;
                };
                let first_line =
                    match rest.strip_suffix('"').filter(|content| !content.replace("\"\"", "").contains('"')) {
                        Some(content) if content.contains(['"', ',']) => &mut evidence.enclosing_line,
                        Some(_) => &mut column.optional_quotes_line,
                        None => &mut evidence.literal_line,
                    };
                first_line.get_or_insert(line);
            }
        }
        for column in columns.into_values() {
            let first_line =
                if column.has_unquoted_text { &mut evidence.literal_line } else { &mut evidence.enclosing_line };
            *first_line = first_line.iter().copied().chain(column.optional_quotes_line).min();
        }
        evidence
    }

    /// Returns whether quotes enclose fields, or `None` if no field starts with one. Refuses a file that supports both readings.
    pub fn decide_quoting(&self) -> Result<Option<bool>, ParseError> {
        match (self.enclosing_line, self.literal_line) {
            (Some(enclosing_line), Some(literal_line)) => Err(ParseError::Line(
                literal_line,
                format!(
                    "a quote seems to be part of an ID here, but to enclose a field on line {enclosing_line}; {QUOTES_ADVICE}"
                ),
            )),
            (None, None) => Ok(None),
            _ => Ok(Some(self.has_enclosing_quotes())),
        }
    }

    pub fn has_enclosing_quotes(&self) -> bool {
        self.enclosing_line.is_some()
    }
}
