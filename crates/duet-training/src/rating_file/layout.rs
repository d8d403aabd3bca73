//! Decides which lines of a table hold data, and which of their fields to read.

use super::columns::{Columns, TIME_COLUMN, advise_columns, is_time};
use super::error::ParseError;
use super::header::find_header;
use super::names::has_rating_word;
use super::options::ReadOptions;
use super::records::{
    AMBIGUOUS_COMMENT, COMMENT_MARKERS, Record, SAMPLE_RECORD_COUNT, Table, is_missing_value, is_number,
};

/// What SQL, pandas and spreadsheets write for a missing ID.
const MISSING_IDS: [&str; 3] = ["\\N", "<NA>", "#N/A"];
/// The same, but these can also be names.
const POSSIBLY_MISSING_IDS: [&str; 3] = ["NA", "NULL", "NaN"];

/// The structure of a table.
pub(super) struct Layout {
    pub header: Option<Record>,
    pub columns: Columns,
    /// The header or the first line of data, whose number of fields every data line must have. `None` if the caller
    /// chose the columns.
    pub reference: Option<Record>,
    /// The last line that precedes the data.
    preamble_end: usize,
    /// The line of the header, or else the first line of data.
    first_line: usize,
    /// The number of columns before the IDs that can hold row numbers.
    index_column_count: usize,
    /// The number of entries that a Matrix Market file declares.
    declared_count: Option<usize>,
    /// See [`ReadOptions::has_comments`].
    has_comments: Option<bool>,
}

impl Layout {
    pub fn detect(table: &Table, options: ReadOptions) -> Result<Self, ParseError> {
        let sample: Vec<Record> = table.split_records().take(SAMPLE_RECORD_COUNT).collect::<Result<_, _>>()?;
        let (header, declared_count, preamble_end) = if table.is_matrix_market() {
            let (line, entry_count) = parse_matrix_preamble(&sample)?;
            (None, Some(entry_count), line)
        } else {
            let header = find_header(&sample, options)?;
            let line = header.as_ref().map_or(0, |header| header.line);
            (header, None, line)
        };
        let first_row = table.split_records().flatten().find(|record| record.line > preamble_end && !record.is_comment);
        let first_row = first_row.ok_or_else(|| ParseError::File("has no ratings".into()))?;
        let reference = header.as_ref().unwrap_or(&first_row);
        let columns = match options.columns {
            Some(columns) => Ok(columns),
            None if header.is_some() => Columns::from_header(reference, options.is_rating_optional),
            None => Columns::from_contract(reference, options.is_rating_optional),
        };
        let columns = columns.map_err(|reason| ParseError::Line(reference.line, advise_columns(&reason, reference)))?;
        let (first_line, reference) = (reference.line, options.columns.is_none().then(|| reference.clone()));
        let names = header.iter().flat_map(|header| &header.fields);
        let index_column_count =
            names.take(columns.user.min(columns.track)).take_while(|name| !has_rating_word(name)).count();
        Ok(Self {
            header,
            columns,
            reference,
            preamble_end,
            first_line,
            index_column_count,
            declared_count,
            has_comments: options.has_comments,
        })
    }

    /// Returns whether `record` holds a rating. Concatenated files repeat the header.
    pub fn is_data(&self, record: &Record) -> Result<bool, String> {
        let is_header =
            self.header.as_ref().is_some_and(|header| header.fields == record.fields && !header.has_number());
        if record.line <= self.preamble_end || is_header {
            return Ok(false);
        }
        // A line of a log, such as `#1fan,Home`, has no number that distinguishes it from a comment.
        let first_word = record.fields[0].trim_start_matches(COMMENT_MARKERS);
        let has_ids = self.columns.list_indices().all(|column| column < record.count_used_fields());
        if record.is_comment && self.columns.rating.is_none() && has_ids {
            let is_note = first_word.is_empty() || record.line < self.first_line && first_word.starts_with(' ');
            let is_comment = self.has_comments.or(is_note.then_some(true));
            return is_comment.map(|is_comment| !is_comment).ok_or_else(|| AMBIGUOUS_COMMENT.into());
        }
        Ok(!record.is_comment)
    }

    /// Returns the user, the track and any rating.
    pub fn select_fields<'a>(&self, record: &'a Record) -> Result<(&'a str, &'a str, Option<&'a str>), String> {
        if record.count_used_fields() == 1 {
            return Err("found one field, but expected a user, a track and a rating; remove a title or a note".into());
        }
        let get_field = |role: &str, index: usize| {
            let (column, field_count) = (index + 1, record.fields.len());
            match record.fields.get(index) {
                None => Err(format!("expected the {role} in column {column}, but found {field_count} column(s)")),
                Some("") => Err(format!("the {role} in column {column} is empty")),
                Some(field) if field.contains('\n') => Err(format!("the {role} in column {column} has a line break")),
                Some(field) => Ok(field),
            }
        };
        let get_id = |role: &str, index: usize| match (get_field(role, index)?, index + 1) {
            (id, column) if MISSING_IDS.contains(&id) => {
                Err(format!("the {role} in column {column} is {id}, which marks a missing value; remove the line"))
            }
            (id, column) if self.reference.is_some() && POSSIBLY_MISSING_IDS.contains(&id) => Err(format!(
                "the {role} in column {column} is {id}; remove the line, or read it as an ID with --columns {}",
                self.columns
            )),
            (id, _) if is_rounded_id(id) => {
                Err(format!("the {role} {id:?} was rounded when it was saved; export the column as text"))
            }
            (id, _) => Ok(id),
        };
        let Columns { user, track, rating } = self.columns;
        Ok((
            get_id("user", user)?,
            get_id("track", track)?,
            rating.map(|index| get_field("rating", index)).transpose()?,
        ))
    }

    /// Refuses a record with a missing field or an unquoted separator, either of which shifts the later columns.
    pub fn check_record(&self, record: &Record) -> Result<(), String> {
        let Some(reference) = &self.reference else { return Ok(()) };
        // Without a header, no earlier line can show that stray quotes have joined the first lines.
        if record.line == reference.line && record.fields.as_slice().contains('\n') {
            return Err("a quoted field spans several lines; remove a stray quote, or confirm with --columns".into());
        }
        let (count, expected) = (record.count_used_fields(), reference.count_used_fields());
        if count > reference.fields.len() || expected > record.fields.len() {
            return Err(format!(
                "found {count} columns, but line {} has {expected}; quote any field that holds the separator, \
                 or confirm the columns with --columns {}",
                reference.line, self.columns
            ));
        }
        let is_time_or_missing = |field: &str| field.is_empty() || is_time(field) || is_missing_value(field);
        if self.header.is_none() && !record.fields.iter().skip(TIME_COLUMN).all(is_time_or_missing) {
            return Err(advise_columns("a file without a header has only a time after the rating", record));
        }
        // Row numbers come first. Any other column can have the name of a time or of an index, and still hold ratings.
        let Columns { user, track, rating: None } = self.columns else { return Ok(()) };
        let mut other_fields = record
            .fields
            .iter()
            .enumerate()
            .skip(self.index_column_count)
            .filter(|(index, _)| ![user, track].contains(index));
        match other_fields.find(|(_, field)| is_number(field) && !is_time(field)) {
            Some((index, _)) => {
                Err(advise_columns(&format!("column {} is no time, and may hold ratings", index + 1), record))
            }
            None => Ok(()),
        }
    }

    pub fn check_rating_count(&self, count: usize) -> Result<(), ParseError> {
        match self.declared_count {
            Some(expected) if expected != count => {
                Err(ParseError::File(format!("has {count} entries, but its size line declares {expected}")))
            }
            _ if count == 0 => Err(ParseError::File("has no ratings".into())),
            _ => Ok(()),
        }
    }

    /// Returns the number and the name of each column that is read.
    pub fn describe_columns(&self) -> String {
        let roles = ["user", "track", "rating"].into_iter().zip(self.columns.list_indices());
        let labels =
            roles.map(|(role, index)| match self.header.as_ref().and_then(|header| header.fields.get(index)) {
                Some(name) => format!("{role} in column {} ({name})", index + 1),
                None => format!("{role} in column {}", index + 1),
            });
        Vec::from_iter(labels).join(", ")
    }
}

/// Spreadsheets write a number of 12 or more digits as `9.78044E+12`, and `%g` one of 7 or more as `1.23456e+07`. Both merge
/// different IDs. R writes the exact `1e+05`, which has fewer digits than `%g` keeps.
fn is_rounded_id(field: &str) -> bool {
    const DEFAULT_PRECISION: usize = 6;
    let Some((mantissa, _)) = field.split_once("E+").or_else(|| field.split_once("e+")) else { return false };
    let Ok(number) = field.replace(',', ".").parse::<f64>() else { return false };
    let digit_count = mantissa.bytes().filter(u8::is_ascii_digit).count();
    field.contains('E') && number >= 1e11 || digit_count >= DEFAULT_PRECISION && number.log10() >= digit_count as f64
}

/// Returns the line number of the size line of a Matrix Market file, and the number of entries that it declares.
fn parse_matrix_preamble(sample: &[Record]) -> Result<(usize, usize), ParseError> {
    let banner: Vec<String> = sample[0].fields.iter().flat_map(str::split_whitespace).map(str::to_lowercase).collect();
    if !matches!(&*banner[1..].join(" "), "matrix coordinate real general" | "matrix coordinate integer general") {
        let reason = "expected a Matrix Market file of the type `matrix coordinate real general`, or `integer general`";
        return Err(ParseError::Line(1, reason.into()));
    }
    let size = sample.iter().find(|record| !record.is_comment).unwrap_or(&sample[0]);
    let entry_count = size.fields.get(2).and_then(|field| field.parse().ok());
    let reason = "expected the numbers of rows, columns and entries";
    Ok((size.line, entry_count.ok_or_else(|| ParseError::Line(size.line, reason.into()))?))
}
