//! Parses rating files as data sets are published and as spreadsheets save them.
//!
//! Only known column names, or the contract of a file without a header, select the columns. Any other file is refused, and
//! the error names the option that settles it.

mod columns;
mod container;
mod error;
mod header;
mod layout;
mod names;
mod number;
mod options;
mod quotes;
mod records;
mod separator;
mod text;

use std::fmt;
use std::path::{Path, PathBuf};

pub use self::columns::Columns;
use self::columns::{MIN_TIMESTAMP, advise_columns};
use self::error::ParseError;
pub use self::error::ReadError;
use self::layout::Layout;
pub use self::number::DecimalSeparator;
use self::number::NumberParser;
pub use self::options::{ReadOptions, Separator};
use self::records::{Record, Table};

/// From this many lines on, a first column without any repeat holds row numbers and not users.
const MIN_INDEXED_LINE_COUNT: usize = 100;

/// How one file was read.
#[derive(Clone, Debug)]
pub struct FileSummary {
    path: PathBuf,
    column_description: String,
    columns: Columns,
    header_line: Option<usize>,
    /// The first line of data, if neither a header nor the caller has chosen the columns.
    unnamed_row: Option<Record>,
    /// See [`Table::inferred_quoting`].
    inferred_quoting: Option<bool>,
    /// The smallest and the largest value, before the log transform.
    range: [f32; 2],
    pub(crate) rating_count: usize,
}

/// One data line.
pub(crate) struct RatingLine<'a> {
    /// The one-based line number.
    pub line: usize,
    pub user: &'a str,
    pub track: &'a str,
    /// The rating, or `None` in a log.
    pub value: Option<f32>,
}

/// Calls `visit` for each data line of the file. The lines are valid only if the result is `Ok`.
pub(crate) fn read_ratings(
    path: &Path,
    options: ReadOptions,
    visit: impl FnMut(RatingLine),
) -> Result<FileSummary, ReadError> {
    let bytes = std::fs::read(path).map_err(|source| ReadError::Io { path: path.into(), source })?;
    let result = container::unpack_table(bytes, options).and_then(|(bytes, options)| {
        let text = text::decode_text(bytes)?;
        let delimiter = match options.separator {
            Some(Separator(delimiter)) => delimiter,
            None => separator::detect_delimiter(&text, options)?,
        };
        parse_table(path, &Table::new(text, delimiter, options.has_quoting, options.has_comments)?, options, visit)
    });
    result.map_err(|error| match error {
        ParseError::File(reason) => ReadError::InvalidFile { path: path.into(), reason },
        ParseError::Line(line, reason) => ReadError::InvalidLine { path: path.into(), line, reason },
    })
}

fn parse_table(
    path: &Path,
    table: &Table,
    options: ReadOptions,
    mut visit: impl FnMut(RatingLine),
) -> Result<FileSummary, ParseError> {
    let layout = Layout::detect(table, options)?;
    let mut numbers = NumberParser::new(options.decimal_separator);
    let (mut rating_count, mut range) = (0, [f32::INFINITY, f32::NEG_INFINITY]);
    for record in table.split_records() {
        let record = record?;
        let mut parse_rating = |field| {
            let value = numbers.parse_rating(field, record.line)?;
            if options.log_transform && value <= 0.0 {
                return Err(format!("the play count {value} has no logarithm; remove the line or --log-transform"));
            }
            range = [range[0].min(value), range[1].max(value)];
            Ok(if options.log_transform { value.ln() } else { value })
        };
        let mut parse_record = || {
            if !layout.is_data(&record)? {
                return Ok(());
            }
            let (user, track, rating) = layout.select_fields(&record)?;
            let value = rating.map(&mut parse_rating).transpose().map_err(|reason| match layout.reference {
                Some(_) if rating.is_some_and(columns::is_time) => advise_columns(&reason, &record),
                _ => reason,
            })?;
            layout.check_record(&record)?;
            visit(RatingLine { line: record.line, user, track, value });
            rating_count += 1;
            Ok(())
        };
        parse_record().map_err(|reason| ParseError::Line(record.line, reason))?;
    }
    layout.check_rating_count(rating_count)?;
    numbers.check_points(options.log_transform || table.dialect.delimiter == b';')?;
    if let Some(reference) = layout.reference.as_ref().filter(|_| range[0].is_finite() && range[0] >= MIN_TIMESTAMP) {
        let reason = format!("every rating is at least {}, like a date or a timestamp", range[0]);
        return Err(ParseError::Line(reference.line, advise_columns(&reason, reference)));
    }
    Ok(FileSummary {
        path: path.into(),
        column_description: layout.describe_columns(),
        columns: layout.columns,
        header_line: layout.header.as_ref().map(|header| header.line),
        unnamed_row: layout.reference.filter(|_| layout.header.is_none()),
        inferred_quoting: table.inferred_quoting,
        range,
        rating_count,
    })
}

impl FileSummary {
    /// Returns whether the file has no rating column.
    pub(crate) fn is_log(&self) -> bool {
        self.columns.rating.is_none()
    }

    /// Refuses a file without a header whose first column, with `user_count` distinct values, holds row numbers.
    pub(crate) fn check_user_count(&self, user_count: usize) -> Result<(), ReadError> {
        match &self.unnamed_row {
            Some(row) if user_count == self.rating_count && user_count >= MIN_INDEXED_LINE_COUNT => {
                let reason = advise_columns("the user in column 1 is different on every line, like a row number", row);
                Err(ReadError::InvalidLine { path: self.path.clone(), line: row.line, reason })
            }
            _ => Ok(()),
        }
    }

    /// Refuses this file if its quotes were read differently from those of `other`, so that equal fields give different IDs.
    pub(crate) fn check_quoting(&self, other: &Self) -> Result<(), ReadError> {
        if self.inferred_quoting.zip(other.inferred_quoting).is_none_or(|(left, right)| left == right) {
            return Ok(());
        }
        let reason =
            format!("seems to use quotes differently from {}; {}", other.path.display(), quotes::QUOTES_ADVICE);
        Err(ReadError::InvalidFile { path: self.path.clone(), reason })
    }

    /// Refuses this file if only `other` has ratings. Also refuses it if it has no header and fits the different columns
    /// that the header of `other` names, as happens when one table is split in two.
    pub(crate) fn check_columns(&self, other: &Self, options: ReadOptions) -> Result<(), ReadError> {
        let (other_path, other_options) =
            (other.path.display(), ReadOptions { columns: Some(other.columns), ..options });
        let reason = if self.is_log() && !other.is_log() {
            format!("has no rating column, but {other_path} has one; give both files the same columns")
        } else if self.header_line.is_none()
            && self.is_log() == other.is_log()
            && self.columns != other.columns
            && read_ratings(&self.path, other_options, |_| {}).is_ok()
        {
            format!(
                "has no header, so its columns can be {}, or {1} as in {other_path}; add a header, \
                 or pass --columns {1} if both files have that layout",
                self.columns, other.columns
            )
        } else {
            return Ok(());
        };
        Err(ReadError::InvalidFile { path: self.path.clone(), reason })
    }
}

impl fmt::Display for FileSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { path, column_description, range: [min, max], rating_count, .. } = self;
        let header = self.header_line.map_or("no header".into(), |line| format!("header on line {line}"));
        let content = if self.is_log() { "plays or likes".into() } else { format!("ratings from {min} to {max}") };
        writeln!(formatter, "{}: {rating_count} {content}; {header}", path.display())?;
        writeln!(formatter, "  {column_description}")
    }
}
